//! The serving side of one link: it runs the peer's requests in order, and answers once the log is synced.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Span, Spans, Tier, overlap};
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply};
use itertools::Itertools;

use super::deferral::{Deferral, Lookahead};
use super::job::Failure;
use super::logins::Logins;
use super::preload::Preload;
use super::wire::{self, Answer, Ask, Item, Sight, WireError};
use crate::access::User;
use crate::commands::{Builtin, MapCommand, propose};
use crate::work::{Caller, Ran, Stop, Work};
use crate::{Pending, Service};

/// A forwarding cell stops using an epoch within a round trip of its first refusal.
const REFUSED_EPOCHS_MAX: usize = 4096;
/// A range with more stretches of knowledge is not reported whole.
const STRETCHES_MAX: usize = 64;
/// Changes to the map that one link may have waiting.
const CHANGES_MAX: usize = 64;

/// Answers the requests that one peer forwards over one link. A new link needs a new one.
pub struct Home {
    service: Arc<Service>,
    peer: CellId,
    peer_tier: Tier,
    asks: VecDeque<Ask<'static>>,
    deferral: Deferral,
    preload: Preload,
    logins: Logins,
    /// The user of a field cell's requests that have no login.
    anonymous: Option<Arc<User>>,
    refused_epochs: BTreeSet<u64>,
    /// The join of all its reports.
    reported: Knowledge,
    changes: Vec<(u64, Pending<Reply>)>,
    outgoing: VecDeque<Outgoing>,
    outgoing_bytes: usize,
    /// The mean size of the last message's answers. The next are likely as large.
    answer_bytes: usize,
    /// Since when the disk has been too far behind to take a write.
    busy_since: Option<Duration>,
}

struct Outgoing {
    message: Vec<u8>,
    /// The place in the log that it waits for.
    lsn: Lsn,
    overdue_at: Duration,
}

/// The answers that will share one message.
#[derive(Default)]
struct Batch {
    answers: Vec<(u64, Answer)>,
    positions: Vec<Position>,
    /// What they may show of keys that were read ahead.
    fetched: Knowledge,
    lsn: Lsn,
    /// Whether some answer may show more than the log holds up to `lsn`.
    shows_more: bool,
    /// Whether some answer shows more keys than those at `positions`.
    has_walked: bool,
    /// Its start, with the replies so far.
    message: Vec<u8>,
}

impl Batch {
    fn reply(&mut self, dot: Option<Dot>, write: impl FnOnce(&mut Vec<u8>)) -> Answer {
        let start = self.message.len();
        write(&mut self.message);
        Answer::Done { reply_bytes: self.message.len() - start, dot }
    }

    fn add<R>(&mut self, ran: Ran<R>, write: impl FnOnce(&R, &mut Vec<u8>)) -> Answer {
        self.lsn = self.lsn.max(ran.lsn);
        self.positions.extend_from_slice(&ran.positions);
        self.reply(ran.dot, |message| write(&ran.reply, message))
    }
}

impl Home {
    /// Serves a link to this cell, whose tier is that of its certificate.
    pub fn new(service: Arc<Service>, peer: CellId, peer_tier: Tier) -> Self {
        let (asks, logins, refused_epochs, reported, changes, outgoing) = Default::default();
        Self {
            anonymous: service.executor.users.anonymous(),
            service,
            peer,
            peer_tier,
            asks,
            deferral: Deferral::default(),
            preload: Preload::default(),
            logins,
            refused_epochs,
            reported,
            changes,
            outgoing,
            outgoing_bytes: 0,
            answer_bytes: 0,
            busy_since: None,
        }
    }

    /// Takes a message whose [`Direction`](crate::Direction) is `Asks`. After an error the link must be closed.
    pub fn handle_asks(&mut self, message: &[u8]) -> Result<(), WireError> {
        let mut asks = Vec::new();
        wire::read_asks(message, &mut asks)?;
        for ask in asks {
            let Ask::Withdraw(withdrawn) = ask else {
                self.asks.push_back(ask);
                continue;
            };
            for ask in self.asks.iter_mut().chain(self.deferral.asks_mut()) {
                if matches!(ask, Ask::Run { number, .. } if *number == withdrawn) {
                    *ask = Ask::Withdraw(withdrawn);
                }
            }
        }
        Ok(())
    }

    /// Whether it has run all that it was given.
    pub fn wants_input(&self) -> bool {
        self.asks.is_empty()
    }

    /// Runs requests until a message is full. It may read the disk. Returns the uptime at which to call it again.
    pub fn poll(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        let (config, mut wake_at) = (self.service.config, None);
        let expected_bytes = self.asks.len().min(config.answers_per_message_max) * self.answer_bytes * 9 / 8;
        let message = wire::start_answers(expected_bytes.min(config.output_bytes_max * 9 / 8));
        let mut batch = Batch { message, ..Batch::default() };
        let is_disk_bound = !self.asks.is_empty() && self.service.executor.replica.is_disk_bound();
        let deferred = self.deferral.take();
        self.preload.note_put_back(deferred.len());
        deferred.into_iter().rev().for_each(|ask| self.asks.push_front(ask));
        while self.outgoing_bytes < config.output_bytes_max * 4
            && !self.deferral.is_full()
            && !(is_disk_bound && self.preload.must_wait(&self.asks, &self.service.executor, waker))
            && self.logins.is_ready_for(self.asks.front(), &self.service.executor.users, &self.peer, waker)
            && let Some(ask) = self.asks.pop_front()
        {
            self.preload.note_taken();
            if batch.message.len() >= config.output_bytes_max || batch.answers.len() >= config.answers_per_message_max {
                wake_at = Some(now.uptime);
            } else if let Poll::Ready(lookahead) = self.deferral.poll(&ask, &self.service.executor, waker, now) {
                wake_at = (!self.run(&ask, lookahead, &mut batch, now)).then_some(now.uptime + config.tick);
            } else {
                self.deferral.push(ask);
                continue;
            }
            if wake_at.is_some() {
                self.asks.push_front(ask);
                self.preload.note_put_back(1);
                break;
            }
        }
        self.changes.retain_mut(|(number, change)| match change.as_mut().poll(&mut Context::from_waker(waker)) {
            Poll::Ready(reply) => {
                let answer = batch.reply(None, |message| reply.write(Protocol::Resp2, message));
                batch.answers.push((*number, answer));
                false
            }
            Poll::Pending => true,
        });
        self.seal(batch, now);
        wake_at.or(self.overdue_at().filter(|at| *at > now.uptime))
    }

    /// The next message for the forwarding lane, if the log is synced far enough. Poll again after taking any.
    pub fn poll_transmit(&mut self) -> Option<Vec<u8>> {
        let synced = self.service.executor.replica.synced();
        let Outgoing { message, .. } = self.outgoing.pop_front_if(|next| next.lsn <= synced)?;
        self.outgoing_bytes -= message.len();
        Some(message)
    }

    /// The place in the log that the next message waits for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.outgoing.front().map(|next| next.lsn)
    }

    /// Whether an answer has waited too long for the log. The link must then be closed, so that the peer's clients are
    /// told and go to another replica.
    pub fn is_log_stuck(&self, now: Now) -> bool {
        self.overdue_at().is_some_and(|at| at <= now.uptime)
    }

    fn overdue_at(&self) -> Option<Duration> {
        let synced = self.service.executor.replica.synced();
        self.outgoing.iter().find(|outgoing| outgoing.lsn > synced).map(|outgoing| outgoing.overdue_at)
    }

    /// Returns false if the disk is behind and the ask has to wait.
    fn run(&mut self, ask: &Ask, lookahead: Lookahead, batch: &mut Batch, now: Now) -> bool {
        let executor = &self.service.executor;
        let (number, answer) = match ask {
            Ask::Login { .. } => return true,
            Ask::Withdraw(number) => (number, Some(Answer::Failed(Failure::late().to_string()))),
            Ask::Probe { number, stretch } => {
                // Requests wait until the replicas agree.
                executor.host.hurry();
                let (span, view) = (stretch.span(), executor.view.load());
                let (known, lsn) = executor.replica.latest(&span);
                batch.lsn = batch.lsn.max(lsn);
                (number, Some(Answer::Probed(Sight { serves: view.served.gaps(&span).next().is_none(), known })))
            }
            Ask::Run { number, epochs, .. } if epochs.iter().any(|epoch| self.refused_epochs.contains(epoch)) => {
                (number, Some(self.refuse(epochs)))
            }
            Ask::Run { number, epochs, login, resp3, work, .. } => {
                let protocol = if *resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
                let answer = match self.run_work((*number, work, lookahead), *login, protocol, batch, now) {
                    Ok(answer) => answer,
                    Err(Stop::Busy) => {
                        if now.uptime < *self.busy_since.get_or_insert(now.uptime) + self.service.config.disk_wait {
                            return false;
                        }
                        Some(Answer::Failed("BEHIND the disk of the cell that holds the key is too far behind".into()))
                    }
                    Err(Stop::Failed(reason)) => Some(Answer::Failed(reason)),
                    Err(Stop::NotServed) => Some(self.refuse(epochs)),
                };
                (number, answer)
            }
        };
        batch.answers.extend(answer.map(|answer| (*number, answer)));
        true
    }

    fn refuse(&mut self, epochs: &[u64]) -> Answer {
        self.refused_epochs.extend(epochs);
        while self.refused_epochs.len() > REFUSED_EPOCHS_MAX {
            self.refused_epochs.pop_first();
        }
        Answer::NotServed
    }

    /// The answer, unless it comes later.
    fn run_work(
        &mut self,
        (number, work, lookahead): (u64, &Work, Lookahead),
        login: Option<u16>,
        protocol: Protocol,
        batch: &mut Batch,
        now: Now,
    ) -> Result<Option<Answer>, Stop> {
        let (executor, is_trusted) = (&self.service.executor, self.peer_tier == Tier::Core);
        let user = login.and_then(|login| self.logins.user(login)).or(self.anonymous.as_deref());
        let caller = Caller { cell: &self.peer, is_trusted, user };
        if let (Work::Change(args), false) = (work, executor.is_field()) {
            let args: Vec<&[u8]> = args.iter().map(Blob::as_ref).collect();
            let command = MapCommand::parse(&args)?;
            executor.permit(caller, None, |user| user.check(Builtin::mesh_action(args[0])))?;
            let MapCommand::Change(change) = command else {
                return Err("ERR MESH SPLIT needs a position".to_owned().into());
            };
            if self.changes.len() >= CHANGES_MAX {
                return Err("BEHIND too many changes to the map are waiting".to_owned().into());
            }
            self.changes.push((number, Box::pin(propose(executor.host.clone(), change))));
            return Ok(None);
        }
        let keys = match lookahead {
            Lookahead::Idle => Vec::new(),
            Lookahead::NotServed => return Err(Stop::NotServed),
            Lookahead::Ready(keys, freshness) => {
                Work::admit(freshness)?;
                keys
            }
        };
        let answer = if let Work::Command(request) | Work::Read(request, _) = work {
            batch.add(executor.run_request(request, caller, now)?, |reply, message| reply.write(protocol, message))
        } else {
            batch.shows_more = true;
            batch.has_walked |= matches!(work, Work::Scan(_));
            batch.add(executor.run(work, caller, protocol, now)?, |reply, message| message.extend_from_slice(reply))
        };
        batch.shows_more |= !keys.is_empty();
        keys.iter().for_each(|key| batch.fetched.join(&executor.ahead.knowledge_of(key)));
        self.busy_since.take_if(|_| executor.replica.check_writable().is_ok());
        Ok(Some(answer))
    }

    fn seal(&mut self, mut batch: Batch, now: Now) {
        if batch.answers.is_empty() {
            return;
        }
        self.service.counts.served_for_peers.fetch_add(batch.answers.len() as u64, Ordering::Relaxed);
        let (mut message, count) = (std::mem::take(&mut batch.message), batch.answers.len());
        wire::end_replies(&mut message);
        if let Some((report, lsn)) = self.report(&batch) {
            batch.lsn = batch.lsn.max(lsn);
            wire::push(&mut message, &Item::Report(report));
        }
        for (number, answer) in batch.answers {
            wire::push(&mut message, &Item::Answer(number, answer));
        }
        self.answer_bytes = message.len() / count;
        if message.capacity() / 4 > message.len() {
            message.shrink_to_fit();
        }
        self.outgoing_bytes += message.len();
        self.outgoing.push_back(Outgoing {
            message,
            lsn: batch.lsn,
            overdue_at: now.uptime + self.service.config.disk_wait,
        });
    }

    /// The ranges of the answers. Reading ahead can cut one into thousands of stretches, and then only theirs are told.
    fn spans_to_report(&self, batch: &Batch) -> Vec<Span> {
        let executor = &self.service.executor;
        let (table, mut spans) = (executor.table.load(), Vec::new());
        for (index, positions) in &batch.positions.iter().sorted_unstable().chunk_by(|at| table.index_of(**at)) {
            let range = table.stretch(index).span();
            let is_cut_up =
                |knowledge: &Knowledge| knowledge.stretches_over(range.clone()).nth(STRETCHES_MAX).is_some();
            // A report on the whole range is what joins the stretches again.
            let stays_so = || executor.ahead.is_active() || is_cut_up(&executor.replica.published().knowledge);
            if batch.has_walked || !is_cut_up(&self.reported) || !stays_so() {
                spans.push(range);
                continue;
            }
            let around = positions.map(|at| Border::around(*at..=*at));
            let around = around.flat_map(|at| self.reported.stretches_over(at.clone()).cloned().chain([at]));
            spans.extend(Spans::from_iter(around).iter().filter_map(|span| overlap(span, &range)));
        }
        spans
    }

    /// What this cell has learnt in the ranges of these answers since it last told the peer, if anything.
    ///
    /// Reads of keys that did not change just now need only the published knowledge. That is synced already, so they
    /// wait for no other client's write, and is older, so another replica has it sooner.
    fn report(&mut self, batch: &Batch) -> Option<(Knowledge, Lsn)> {
        let executor = &self.service.executor;
        let published = Some(executor.replica.published()).filter(|at| batch.lsn <= at.lsn && !batch.shows_more);
        let (mut report, mut report_lsn) = (Knowledge::default(), None);
        for span in self.spans_to_report(batch) {
            let (mut known, lsn) = match &published {
                Some(published) => (published.knowledge.within(&span), published.lsn),
                None => executor.replica.latest(&span),
            };
            known.join(&batch.fetched.within(&span));
            for (span, vector) in known.iter() {
                for (piece, told) in self.reported.pieces(span).into_iter().filter(|(_, told)| !told.covers(vector)) {
                    report.set(piece.clone(), vector.beyond(&told).collect());
                    self.reported.set(piece, vector.join(&told));
                    report_lsn = Some(lsn);
                }
            }
        }
        Some((report, report_lsn?))
    }
}
