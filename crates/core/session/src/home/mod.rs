//! The serving side of one link: it runs the peer's requests, and answers once the log is synced.

mod in_time;
mod led;
mod logins;
mod own;
mod preload;
mod readiness;
mod stock;
mod summons;
pub(crate) mod waits;
mod withheld;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug, Chore};
use cellmesh_crdt::{Blob, CellId, Knowledge, Now, Position, Spans, Tier};
use cellmesh_forward::{Answer, Ask, Asked, Batch, Batches, Failure, Inbox, Outbox, Run, SessionId, Sight, WireError};
use cellmesh_map::{Change, Stretch};
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply};
use led::LedSteps;
use logins::Logins;
pub use own::OwnHome;
use preload::Preload;
use readiness::Readiness;
use stock::{Fetches, Supply};
use summons::Summons;
use withheld::Withheld;
use xxhash_rust::xxh3::xxh3_64;

use crate::access::User;
use crate::commands::changes::has_kept_replicas;
use crate::commands::{Builtin, MapCommand, acl, far_homes, propose, voters};
use crate::leaders::{Unconfirmed, handover, relay};
use crate::work::{Caller, Executor, Ran, Stop, Stream, Term, Work, is_short};
use crate::{Pending, Service};

/// Changes to the map, and questions that are passed on, that one link may have waiting.
const CHANGES_MAX: usize = 64;

/// A queue that has taken turns for this long without an end is no mere pause of the cell. One turn counts for less.
const SPELL_MIN: Duration = Duration::from_millis(250);

/// One of the peer's sessions, and whether it is a cluster client's.
type Asker = (SessionId, bool);

/// What held requests wait for. A later one calls for more looks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Nothing,
    /// An event of the replica, which wakes the home. It still looks now and then, since the cell may give their range up.
    Event,
    /// Something that is over in a moment, and wakes nobody.
    Moment,
}

/// Answers the requests that one peer forwards over one link. A new link needs a new one.
pub struct Home {
    service: Arc<Service>,
    peer: CellId,
    peer_hash: u64,
    peer_tier: Tier,
    /// Whether the peer is this cell itself.
    is_own: bool,
    inbox: Inbox<Work>,
    outbox: Outbox,
    stream: Arc<Stream>,
    /// When the first asks came.
    linked_at: Option<Duration>,
    preload: Preload,
    logins: Logins,
    stock: Fetches,
    led: LedSteps,
    /// By the number of a held request, the keys that its programs have found and that it waits for.
    found: BTreeMap<u64, Vec<Blob>>,
    /// The user of a field cell's requests that have no login.
    anonymous: Option<Arc<User>>,
    /// Each with the number of its ask.
    changes: Vec<(u64, Pending<Reply>)>,
    /// Each with the number of its ask, its session, and the keys that it may show from ahead of a backlog.
    unconfirmed: Unconfirmed<(u64, Asker, Vec<Blob>, Ran)>,
    withheld: Withheld,
    /// What the held requests wait for, beyond what wakes them by itself.
    awaited: Awaited,
    summons: Summons,
    /// They get no turn before this. One that waits for memory does a part of its work at each try, and undoing that wakes the home.
    rests_until: Duration,
    /// For how long it has worked with requests left over, and when the last of those turns ended.
    spell: Option<(Duration, Duration)>,
    /// The answers in the present batch that are for no client.
    lease_answer_count: usize,
    /// Where a walk has been turned away since the disk last took writes.
    turned_away: Spans,
}

impl Home {
    /// Serves a link to this cell, whose tier is that of its certificate.
    pub fn new(service: Arc<Service>, peer: CellId, peer_tier: Tier) -> Self {
        Self {
            inbox: Inbox::new(service.config.forward.wait_max),
            outbox: Outbox::new(service.config.forward.disk_wait),
            stream: service.executor.running.open_stream(&peer),
            linked_at: None,
            anonymous: None,
            peer_hash: xxh3_64(peer.as_str().as_bytes()),
            service,
            peer,
            peer_tier,
            is_own: false,
            preload: Preload::default(),
            logins: Logins::default(),
            stock: Fetches::default(),
            led: LedSteps::default(),
            found: BTreeMap::new(),
            changes: Vec::new(),
            unconfirmed: Unconfirmed::default(),
            withheld: Withheld::default(),
            awaited: Awaited::Nothing,
            summons: Summons::default(),
            rests_until: Duration::ZERO,
            spell: None,
            lease_answer_count: 0,
            turned_away: Spans::new(),
        }
    }

    /// Takes a message whose [`Direction`](crate::Direction) is `Asks`, with the time at which the link brought it. After an
    /// error the link must be closed.
    pub fn handle_asks(&mut self, message: &[u8], now: Now) -> Result<(), WireError> {
        self.linked_at.get_or_insert(now.uptime);
        self.inbox.handle_asks(message, now.uptime)?;
        self.inbox.take_time_to_pass().inspect(|time_ms| self.service.executor.replica.pass_time(*time_ms, now));
        Ok(())
    }

    /// Whether to give it the next messages.
    pub fn wants_input(&self) -> bool {
        self.inbox.wants_input()
    }

    /// Whether it has room for messages that it does not need yet.
    pub fn takes_early_input(&self) -> bool {
        self.inbox.is_short()
    }

    /// Limits the next messages to about this size. A crowded link has a `transit` time, and the peer's sessions then take
    /// turns, one message each.
    pub fn share_line(&mut self, message_bytes: usize, transit: Option<Duration>, now: Now) {
        self.outbox.limit_messages(message_bytes);
        if let Some(transit) = transit {
            self.inbox.pass_turn(transit, now);
        }
    }

    /// Runs requests until a message is full. It may read the disk. Returns the uptime at which to call it again.
    pub fn poll(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        let service = self.service.clone();
        if self.peer_tier == Tier::Field && !self.is_own {
            self.anonymous = service.executor.users.anonymous();
        }
        self.logins.follow(&service.executor.users);
        let executor = &service.executor;
        let (bell, rewound) = (self.summons.waker(waker), self.rewind(now.uptime));
        let mut batches = self.outbox.start(self.inbox.upcoming().len(), &executor.replica);
        batches.prompt.answers.extend(self.inbox.take_withdrawn().into_iter().map(|number| (number, Answer::SentBack)));
        if self.sheds(now) {
            self.inbox.shed(&mut batches.prompt.answers, now);
        }
        self.preload.note_put_back(rewound.ok().flatten().unwrap_or(0));
        let is_disk_bound = self.inbox.upcoming().len() > 0 && executor.replica.is_disk_bound();
        if self.peer_tier == Tier::Core
            && !self.is_own
            && let Some(wait) = self.inbox.queue_wait(now)
            && self.outbox.has_room()
        {
            service.queue_waits.note(self.peer_hash, wait);
        }
        let mut yielded_at = None;
        while self.outbox.has_room()
            && yielded_at.is_none()
            && !batches.is_full()
            && !(is_disk_bound && self.preload.must_wait(self.inbox.upcoming(), executor, waker))
            && self.logins.is_ready_for(
                self.inbox.upcoming().next(),
                &executor.users,
                (&self.peer, self.peer_tier),
                waker,
            )
            && let Some(asked) = self.inbox.pop()
        {
            self.preload.note_taken();
            planted::count_chore(Chore::Look);
            self.take(asked, &mut batches, &bell, now);
            // Answers leave only between turns, and the next requests must be judged by the time as it is then.
            yielded_at = Some(executor.host.uptime(now)).filter(|at| *at >= now.uptime + service.config.turn_time_max);
        }
        let more_at =
            yielded_at.or(batches.is_full().then_some(now.uptime)).filter(|_| self.inbox.upcoming().len() > 0);
        self.spell = more_at.map(|at| {
            let (length, last) = self.spell.unwrap_or((Duration::ZERO, now.uptime));
            (length + at.saturating_sub(last).min(SPELL_MIN / 4), at)
        });
        self.changes.retain_mut(|(number, change)| match change.as_mut().poll(&mut Context::from_waker(waker)) {
            Poll::Ready(reply) => {
                batches.saved.reply(*number, (None, None), |message| reply.write(Protocol::Resp2, message));
                false
            }
            Poll::Pending => true,
        });
        let led_at = self.led.poll(&mut batches, waker, now);
        for ((number, session, keys, ran), verdict) in self.unconfirmed.take_due(executor, waker, now) {
            let batch = self.outbox.batch_for(&mut batches, session, None);
            let ran = match verdict {
                Ok(lsn) => Ran { lsn: lsn.max(ran.lsn), ..ran },
                Err(reply) => Ran { reply, ..ran },
            };
            add(executor, (batch, number), (ran, None), |reply, message| message.extend_from_slice(reply));
            batch.shows_more = true;
            keys.iter().for_each(|key| batch.fetched.join(&executor.ahead.knowledge_of(key)));
        }
        // An answered request's number is used again.
        self.stock.forget(batches.numbers());
        if !self.found.is_empty() {
            batches.numbers().for_each(|number| _ = self.found.remove(&number));
        }
        let served_count = batches.numbers().count() - std::mem::take(&mut self.lease_answer_count);
        if !self.is_own {
            service.counts.served_for_peers.fetch_add(served_count as u64, Ordering::Relaxed);
        }
        let unconfirmed_at = self.unconfirmed.due_at(executor, waker, now);
        self.withheld.add(&batches.led, unconfirmed_at.is_none(), executor, now);
        self.outbox.seal(batches, &executor.replica, &executor.table.load(), executor.ahead.is_active(), now);
        let withheld_at = self.withheld.poll(&mut self.outbox, (executor, &self.peer), waker, now);
        let overdue_at = self.outbox.overdue_at(executor.replica.synced()).filter(|at| *at > now.uptime);
        if self.awaited == Awaited::Moment {
            self.summons.look_by(now.uptime + service.config.tick);
        }
        let spoils_at = self.inbox.spoils_at().inspect(|at| self.summons.look_by(*at));
        let look_at = if self.awaited == Awaited::Nothing { spoils_at } else { Some(self.summons.due_at()) };
        let held_at = rewound.map_or_else(Some, |_| look_at);
        [more_at, held_at, led_at, overdue_at, unconfirmed_at, withheld_at].into_iter().flatten().min()
    }

    /// Gives the held requests another turn if they may have a cause, and returns how many they are. If that is too soon, it returns
    /// when to try again.
    fn rewind(&mut self, now: Duration) -> Result<Option<usize>, Duration> {
        if self.inbox.take_is_stirred() || !self.inbox.holds_any() {
            self.summons.look_by(Duration::ZERO);
        }
        if !self.summons.is_due(now) {
            return Ok(None);
        }
        let count = if now < self.rests_until { Err(self.rests_until) } else { self.inbox.rewind(now) }?;
        self.summons.note_look(now + self.service.config.forward.ask_interval);
        self.awaited = Awaited::Nothing;
        Ok(Some(count))
    }

    /// The next message for the forwarding lane, if the log is synced far enough. Poll again after taking any.
    pub fn poll_transmit(&mut self) -> Option<Vec<u8>> {
        self.outbox.pop(self.service.executor.replica.synced())
    }

    /// The place in the log that the next message waits for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.outbox.awaited_lsn()
    }

    /// Whether an answer has waited too long for the log. The link must then be closed, so that the peer's clients go to
    /// another replica.
    pub fn is_log_stuck(&self, now: Now) -> bool {
        self.outbox.overdue_at(self.service.executor.replica.synced()).is_some_and(|at| at <= now.uptime)
    }

    /// Whether late requests are refused. This cell's own are not if a pause of the whole cell may be all that was wrong.
    #[inline]
    fn sheds(&self, now: Now) -> bool {
        !self.is_own
            || self.spell.is_some_and(|(length, _)| length >= SPELL_MIN)
            || self.service.late_crowd.is_there(now.uptime)
    }

    /// Answers an ask, or holds it.
    #[inline]
    fn take(&mut self, asked: Asked<Work>, batches: &mut Batches, waker: &Waker, now: Now) {
        let run = match &asked.ask {
            Ask::Run(run) => run,
            Ask::Probe(_, stretch) if !self.has_settled(*stretch, now) => return self.hold(asked, Awaited::Moment),
            Ask::Probe(number, stretch) => return self.probe(*number, *stretch, &mut batches.saved),
            Ask::Login(..) => return,
        };
        if self.sheds(now) && self.inbox.is_overloaded(&asked, run, now) {
            self.inbox.refuse(run);
            return batches.prompt.answers.push((run.number, Answer::Overloaded));
        }
        if self.inbox.is_spoiled(&asked, run, now) {
            return batches.prompt.answers.push((run.number, Answer::SentBack));
        }
        if in_time::would_outlast_its_wait(&asked, run, &self.service.executor, now) {
            return batches.prompt.answers.push((run.number, Answer::Failed(Failure::Behind.to_string())));
        }
        // Fetches are shared out among the connections of all cells.
        let reader = self.peer_hash ^ run.session;
        let executor = &self.service.executor;
        let found = self.found.get(&run.number).map_or(&[][..], Vec::as_slice);
        let check = || readiness::check((&asked, run, found), (&self.peer, reader), &self.inbox, executor, waker, now);
        let mut readiness = check();
        if matches!(readiness, Readiness::Lacks) && self.awaited == Awaited::Nothing {
            executor.replica.wake_when_published(waker);
            // What it lacks may have arrived, and be waiting for a beat.
            for at in readiness::positions(&run.work).into_iter().take(usize::from(!asked.was_held)) {
                executor.hurry_range(Stretch { start: at, end: at }, &self.peer);
            }
            readiness = check();
        }
        let result = match readiness {
            Readiness::Ready(_) if self.turns_away(&run.work) => Err(Stop::NotServed),
            Readiness::Ready(keys) => {
                let result = self.run((&asked, run), keys, batches, (reader, waker), now);
                asked.starts_by.inspect(|_| self.stream.end());
                result
            }
            Readiness::Never(stop) => Err(stop),
            Readiness::Waits | Readiness::Lacks if !run.may_wait => Err(Failure::Behind.to_string().into()),
            Readiness::Waits => return self.hold(asked, Awaited::Nothing),
            Readiness::Lacks => {
                drop(self.service.executor.prepare_mandate(
                    &run.work,
                    &[],
                    (reader, now.uptime.saturating_sub(asked.arrived_at)),
                    now,
                ));
                return self.hold(asked, Awaited::Event);
            }
        };
        let answer = match result {
            Ok(()) => return,
            // A write to a held key does not pay for an earlier command's wait for a link.
            Err(Stop::Busy) if run.may_wait || (self.is_own && self.peer_tier == Tier::Field) => {
                let replica = &self.service.executor.replica;
                if replica.may_wait_for_memory() {
                    let ended_at = self.service.executor.host.uptime(now);
                    self.rests_until = ended_at + self.service.config.tick.max(ended_at.saturating_sub(now.uptime));
                }
                let is_woken = replica.wake_when_relieved(waker);
                if is_woken && !self.is_own {
                    self.service.store_awaited_at_ms.store(now.uptime.as_millis() as u64, Ordering::Relaxed);
                }
                replica.wake_when_published(waker);
                return self.hold(asked, if is_woken { Awaited::Event } else { Awaited::Moment });
            }
            Err(Stop::Busy | Stop::Short(_)) => Answer::Failed(Failure::Busy.to_string()),
            Err(Stop::Beyond(positions)) => {
                self.inbox.refuse(run);
                Answer::Beyond(positions)
            }
            // The session's later requests go back too, or a deletion could overtake it.
            Err(Stop::Failed(reason)) if run.expects_writable && reason.starts_with("MISCONF") => {
                self.inbox.refuse(run);
                Answer::Unwritable
            }
            Err(Stop::Late) if run.expects_writable && self.service.executor.replica.health().is_err() => {
                self.inbox.refuse(run);
                Answer::Unwritable
            }
            Err(Stop::Failed(reason)) => Answer::Failed(reason),
            Err(stop @ (Stop::NotServed | Stop::Late)) => {
                self.inbox.refuse(run);
                if matches!(stop, Stop::Late) { Answer::SentBack } else { Answer::NotServed }
            }
        };
        batches.prompt.answers.push((run.number, answer));
    }

    /// A disk that takes no writes merges nothing, so a walk here would lack what the other homes take. The first in each range
    /// is refused. The peer then asks all replicas, and comes back only if it has no better one.
    #[inline]
    fn turns_away(&mut self, work: &Work) -> bool {
        let stretches =
            if let Work::Changes(step) = work { std::slice::from_ref(&step.stretch) } else { work.scanned() };
        !self.is_own && stretches.iter().filter(|stretch| self.turns_away_from(**stretch)).count() > 0
    }

    fn turns_away_from(&mut self, stretch: Stretch) -> bool {
        let (executor, view) = (&self.service.executor, self.service.executor.view.load());
        let Some(range) = view.map.as_ref().filter(|_| view.is_unwritable).map(|map| map.range_at(stretch.start))
        else {
            self.turned_away.clear();
            return false;
        };
        let is_due = !self.turned_away.contains(&range.span().start)
            && range.active_homes().any(|home| *home != view.cell)
            && !executor.ahead.is_complete(&range.span());
        self.turned_away.extend(is_due.then(|| range.span()));
        is_due
    }

    fn hold(&mut self, asked: Asked<Work>, awaited: Awaited) {
        self.awaited = self.awaited.max(awaited);
        let positions = if let Ask::Run(run) = &asked.ask { readiness::positions(&run.work) } else { Vec::new() };
        self.inbox.hold(asked, &positions);
    }

    /// Whether no write that the peer has given up is still running in a stretch. A probe's answer would lack it, and end its doubt.
    fn has_settled(&self, stretch: Stretch, now: Now) -> bool {
        let (executor, linked_at) = (&self.service.executor, self.linked_at.unwrap_or_default());
        executor.running.has_settled(&self.peer, stretch, linked_at, executor.host.uptime(now))
            || planted::on(Bug::EarlyProbe)
    }

    fn probe(&self, number: u64, stretch: Stretch, batch: &mut Batch) {
        let (executor, span) = (&self.service.executor, stretch.span());
        // Requests may be waiting until another replica has what this one does.
        executor.hurry_range(stretch, &self.peer);
        let (mut known, lsn) = executor.replica.latest(&span);
        if self.is_own {
            // Any other cell has been told of the fetched keys that its clients were shown.
            known.join(&executor.ahead.knowledge(&span));
        }
        batch.lsn = batch.lsn.max(lsn);
        let serves = executor.view.load().served.gaps(&span).next().is_none();
        let is_unwritable = executor.replica.health().is_err();
        let sight = Sight { serves, is_unwritable, known, fetchable: executor.ahead.goal(&span) };
        let answer = match !self.is_own {
            true => Answer::ProbedOn(sight, executor.view.load().own_disk()),
            false => Answer::Probed(sight),
        };
        batch.answers.push((number, answer));
    }

    /// Answers a request, now or later. It may show these keys from ahead of a backlog.
    #[inline]
    fn run(
        &mut self,
        (asked @ &Asked { starts_by, .. }, run): (&Asked<Work>, &Run<Work>),
        mut keys: Vec<Blob>,
        batches: &mut Batches,
        (reader, waker): (u64, &Waker),
        now: Now,
    ) -> Result<(), Stop> {
        let (executor, is_from_core) = (&self.service.executor, self.peer_tier == Tier::Core);
        let signed_in = run.login.and_then(|login| self.logins.user(login));
        let is_trusted = self.is_own || (is_from_core && (signed_in.is_none() || is_among_leaders(&run.work)));
        let user = signed_in.or(self.anonymous.as_deref());
        let waited = now.uptime.saturating_sub(asked.arrived_at);
        let layout = (self.is_own && run.is_led && starts_by.is_some()).then(|| executor.leaders.layout.load_full());
        let term = Term { starts_by, leads: layout.as_deref(), stream: Some((&self.stream, asked.arrived_at)) };
        if layout.is_some() && !term.still_leads(readiness::positions(&run.work).into_iter(), executor, now) {
            executor.leaders.await_lease();
            return Err(Stop::Busy);
        }
        let caller = Caller {
            cell: &self.peer,
            is_trusted,
            user,
            writer: reader,
            term,
            waited,
            awaits_stock: false,
            judged_stock: None,
        };
        let protocol = if run.resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
        // A connection of this cell holds its replies itself.
        let session @ (_, is_withheld) = (run.session, run.is_led && !self.is_own);
        if is_withheld {
            self.withheld.note_request(run.work.has_program(), executor);
        }
        let led = match &run.work {
            Work::Led(step) if is_from_core => {
                match self.led.admit((step, run), waited, &self.service, (reader, waker), now)? {
                    None => return Ok(()),
                    admitted => admitted,
                }
            }
            _ => None,
        };
        let batch = match led.as_ref().map_or(&run.work, |(work, _layout)| work) {
            Work::Command(request) | Work::Read(request, _) if executor.counters_to_end(&run.work, now).is_empty() => {
                let is_fetched = || keys.iter().any(|key| !executor.ahead.knowledge_of(key).is_empty());
                let was_fetched = is_fetched();
                let ran = executor.run_request(request, matches!(run.work, Work::Read(..)), caller, now)?;
                if is_short(&ran.reply) {
                    self.stock.note_short(run, executor, now);
                }
                match ran.reply.is_error().then(|| self.stock.poll((run, &self.inbox), reader, executor, waker, now)) {
                    Some(Supply::Coming) => return Err(Stop::Busy),
                    Some(Supply::Late) => return Err(Failure::Behind.to_string().into()),
                    Some(Supply::Arrived) if is_short(&ran.reply) => return Err(Stop::Busy),
                    _ => {}
                }
                let as_of = (!was_fetched && !is_fetched()).then_some(ran.lsn);
                let is_needed = |need: &Knowledge| ran.positions.iter().any(|at| need.has_any_at(*at));
                let is_doubted = self.inbox.need(asked.stream).is_some_and(is_needed) || !asked.causes.is_empty();
                let batch = self.outbox.batch_for(batches, session, as_of.filter(|_| ran.dot.is_none()));
                let batch =
                    add(executor, (batch, run.number), (ran, as_of), |reply, message| reply.write(protocol, message));
                batch.is_doubted |= is_doubted;
                if as_of.is_some() {
                    return Ok(());
                }
                batch
            }
            Work::Change(args) if is_trusted && relay::is_asked(args) => {
                let service = self.service.clone();
                return self.answer_later(run.number, || relay::pass_on(args, &service, now.uptime));
            }
            Work::Change(args) if executor.is_field() && far_homes::is_asked(args) => {
                let service = self.service.clone();
                return self.answer_later(run.number, || far_homes::pass_on(args, &service, now.uptime));
            }
            Work::Change(args) if !executor.is_field() => {
                let args: Vec<&[u8]> = args.iter().map(Blob::as_ref).collect();
                let is_anonymous = user.zip(self.anonymous.as_deref()).is_some_and(|(it, open)| std::ptr::eq(it, open));
                if is_anonymous && (self.service.config.has_remote_peers || signed_in.is_none()) {
                    return Err("NOPERM with no password, the map can be changed only at a core cell"
                        .to_owned()
                        .into());
                }
                if args == [voters::QUESTION] {
                    executor.permit(caller, None, |_| Ok(()))?;
                    let answer = voters::answer(executor.clone());
                    return self.answer_later(run.number, || Ok(Box::pin(answer)));
                }
                if let Some((edit, action)) = acl::passed_edit(&args) {
                    executor.permit(caller, None, |user| user.check(action))?;
                    let making = edit.make(executor.clone(), now);
                    return self
                        .answer_later(run.number, || Ok(Box::pin(async { acl::answer_for_field_cell(making.await) })));
                }
                let command = MapCommand::parse(&args)?;
                executor.permit(caller, None, |user| user.check(Builtin::mesh_action(args[0])))?;
                let MapCommand::Change(change) = command else {
                    return Err("ERR MESH SPLIT needs a position".to_owned().into());
                };
                return self.propose(run.number, change);
            }
            Work::Join(key) if !executor.is_field() => {
                executor.permit(caller, None, |user| user.check_key(key, false, false))?;
                return self.propose(run.number, Change::Join(Position::of(key)));
            }
            Work::Leads(claims) if is_trusted => {
                self.lease_answer_count += 1;
                let ran = handover::answer(claims, &self.peer, &self.service, now);
                add(executor, (&mut batches.saved, run.number), (ran, None), |reply, message| {
                    message.extend_from_slice(reply)
                })
            }
            work @ Work::Carbon(_) => {
                let ran = executor.run(work, (caller, &mut |_| Ok(())), protocol, now)?;
                self.lease_answer_count += 1;
                add(executor, (&mut batches.saved, run.number), (ran, None), |reply, message| {
                    message.extend_from_slice(reply)
                })
            }
            // They show no key, so they pass the answers that wait for a slow disk.
            work @ (Work::Bids(_)
            | Work::Hurry
            | Work::SendResult(..)
            | Work::Express(_)
            | Work::Notice(_)
            | Work::Stragglers(_)
            | Work::ClaimStragglers(_)
            | Work::Fates(_)) => {
                let ran = executor.run(work, (caller, &mut |_| Ok(())), protocol, now)?;
                self.lease_answer_count += 1;
                add(executor, (&mut batches.prompt, run.number), (ran, None), |reply, message| {
                    message.extend_from_slice(reply)
                })
            }
            Work::KeptReplicas(memory, stretches) => {
                let ran = Ran::value(&has_kept_replicas(&self.service, *memory, stretches), Lsn::default(), &[]);
                add(executor, (&mut batches.saved, run.number), (ran, None), |reply, message| {
                    message.extend_from_slice(reply)
                })
            }
            work => {
                let supply = matches!(work, Work::Script(_))
                    .then(|| self.stock.poll((run, &self.inbox), reader, executor, waker, now));
                let caller = match supply {
                    Some(Supply::Coming) => return Err(Stop::Busy),
                    Some(Supply::Late) => return Err(Failure::Behind.to_string().into()),
                    // Another client may take the stock first.
                    Some(Supply::Enough | Supply::Arrived) => Caller { awaits_stock: true, ..caller },
                    Some(Supply::Short) => Caller { judged_stock: self.stock.judged(run.number), ..caller },
                    None => caller,
                };
                // A program is not run again just to find the same keys.
                self.found
                    .get(&run.number)
                    .map_or(Ok(()), |found| executor.prepare_mandate(work, found, (reader, waited), now))?;
                let mut all_found = Vec::new();
                let mut gate = |found: &[Blob]| {
                    all_found.extend_from_slice(found);
                    work.script().map_or(Ok(()), |script| script.check_reach(&work.keys(), found))?;
                    match readiness::check((asked, run, found), (&self.peer, reader), &self.inbox, executor, waker, now)
                    {
                        Readiness::Ready(shown) if shown.is_empty() => {}
                        Readiness::Ready(_) => keys.extend_from_slice(found),
                        Readiness::Never(stop) => return Err(stop),
                        Readiness::Waits | Readiness::Lacks => {
                            executor.hurry_range(Position::of(&found[0]).tag_range().into(), &self.peer);
                            return Err(Stop::Busy);
                        }
                    }
                    Ok(())
                };
                let time = asked.arrived_at..Inbox::due_at(asked, run);
                let ran = in_time::run(work, time, &executor.config, now, |work| {
                    executor.run(work, (caller, &mut gate), protocol, now)
                });
                if matches!(ran, Err(Stop::Busy)) && !all_found.is_empty() {
                    self.found.insert(run.number, all_found);
                }
                if let Err(Stop::Short(called)) = ran {
                    self.stock.note_called(run.number, called, executor, now);
                    return Err(Stop::Busy);
                }
                let mut ran = ran?;
                if let Some(mut decision) = ran.decision.take() {
                    decision.await_stragglers_until(if run.may_wait { Inbox::due_at(asked, run) } else { now.uptime });
                    self.unconfirmed.push(decision, (run.number, session, keys, ran));
                    return Ok(());
                }
                let batch = self.outbox.batch_for(batches, session, None);
                batch.shows_more = true;
                batch.has_walked |= !work.scanned().is_empty();
                add(executor, (batch, run.number), (ran, None), |reply, message| message.extend_from_slice(reply))
            }
        };
        batch.shows_more |= !keys.is_empty();
        keys.iter().for_each(|key| batch.fetched.join(&executor.ahead.knowledge_of(key)));
        Ok(())
    }

    fn propose(&mut self, number: u64, change: Change) -> Result<(), Stop> {
        let executor = self.service.executor.clone();
        self.answer_later(number, || Ok(Box::pin(propose(executor, change))))
    }

    fn answer_later(
        &mut self,
        number: u64,
        start: impl FnOnce() -> Result<Pending<Reply>, Failure>,
    ) -> Result<(), Stop> {
        if self.changes.len() >= CHANGES_MAX {
            return Err("BEHIND too many changes to the map are waiting".to_owned().into());
        }
        self.changes.push((number, start().map_err(|failure| failure.to_string())?));
        Ok(())
    }
}

/// Whether core cells ask it of each other for their own ends, whichever client gave them cause.
fn is_among_leaders(work: &Work) -> bool {
    matches!(
        work,
        Work::Agrees(_)
            | Work::Leads(_)
            | Work::Share(_)
            | Work::Bids(_)
            | Work::Hurry
            | Work::Express(_)
            | Work::SendResult(..)
    ) || matches!(
        work,
        Work::Rivals(..)
            | Work::SharedOut(_)
            | Work::Notice(_)
            | Work::Carbon(_)
            | Work::Stragglers(_)
            | Work::ClaimStragglers(_)
            | Work::Fates(_)
            | Work::Takes(_)
            | Work::Deletions(_)
            | Work::Pledges(_)
    ) || matches!(work, Work::Change(args) if relay::is_asked(args))
}

#[inline]
fn add<'a, R>(
    executor: &Executor,
    (batch, number): (&'a mut Batch, u64),
    (ran, as_of): (Ran<R>, Option<Lsn>),
    write: impl FnOnce(&R, &mut Vec<u8>),
) -> &'a mut Batch {
    if let Some(dot) = ran.dot {
        executor.answered.note_served(dot, &ran.positions);
    }
    batch.lsn = batch.lsn.max(ran.lsn);
    batch.positions.extend(ran.positions.iter().map(|at| (*at, as_of.unwrap_or(Lsn::MAX))));
    ran.handout.iter().for_each(|handout| batch.handout.join(handout));
    batch.reply(number, (ran.dot, as_of), |message| write(&ran.reply, message));
    batch
}
