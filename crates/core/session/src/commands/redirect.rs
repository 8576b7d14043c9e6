//! What a connection to the cluster port does before it runs a command: it sends the client to the keys' leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Knowledge, Now, Position, Span};
use cellmesh_map::Stretch;
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use itertools::Itertools;
use smallvec::SmallVec;

use super::{Builtin, Transaction, error, transaction, without_token};
use crate::connection::{Ending, Next, ReadMode, Session, Task};
use crate::leaders::roll::{Call, LEADER_IS_SILENT};
use crate::leaders::{Layout, Lead, NOT_TAKEN_OVER, WITH_A_LOST_LEADER, handover};

/// The commands that cover all the hash slots that a cell leads.
const LISTINGS: [&str; 4] = ["scan", "keys", "dbsize", "randomkey"];

const SEVERAL_LEADERS: &str = "CROSSSLOT these keys have several leaders; give them a common hash tag";

/// Enough for a pipeline to wait out a change of leader.
const REDIRECT_TIME_MAX: Duration = Duration::from_secs(10);
/// Each chunk of a pipeline but the last has more bytes than this, and the next follows sooner than that.
const CHUNK_BYTES_MIN: u64 = 4096;
const CHUNK_GAP_MAX: Duration = Duration::from_millis(100);

/// The port that a client has connected to, with this cell's end of the connection.
#[derive(Clone, Copy, Debug)]
pub enum Entrance {
    /// The one that has every key.
    Client(SocketAddr),
    /// The same, with TLS where cluster ports have none or the other way round. Its clients are not referred to those.
    Apart(SocketAddr),
    /// The one that has only the keys which this cell leads.
    Cluster(SocketAddr),
}

/// Why a command cannot run here now.
pub(crate) enum Detour {
    Refusal(Reply),
    /// The lead with this index has to be confirmed first.
    Handover(usize),
    /// This leader lacks some of what the keys have shown before.
    Debt,
    /// The other leaders have to answer first.
    RollCall(Call),
    /// Commands that passed under an older layout have to end first.
    Later,
    /// One of those, for a `WATCH` with this first key.
    OfWatch(Blob, Box<Self>),
}

impl Detour {
    fn is_refusal(&self) -> bool {
        matches!(self, Self::Refusal(_))
    }
}

/// The layout that a session's commands have passed under.
#[derive(Default)]
pub(crate) struct Pass {
    layout: Option<Arc<Layout>>,
    /// When it was compared with the latest in this turn. The turn's requests had all been read by then.
    checked_at: Option<Duration>,
    redirects: Redirects,
}

/// The hash slots for which the present pipeline has had `MOVED`. Its client sends those commands again after all the others, so
/// none that follows them on such a slot may run, even if this cell has come to lead it.
#[derive(Default)]
struct Redirects {
    errors: BTreeMap<u16, String>,
    /// They hold for this [burst](Session::burst) and any chunks that follow it, and until this uptime, since that of a shared connection may never end.
    burst: u64,
    ends_at: Duration,
    /// How many commands of that burst have been judged, and when the last was.
    command_count: usize,
    judged_at: Duration,
}

impl Redirects {
    #[inline]
    fn earlier(&mut self, positions: &[Position], (burst, in_chunks): (u64, bool), now: Duration) -> Option<&String> {
        let was_chunk = in_chunks && self.command_count > 1 && burst >= self.burst + CHUNK_BYTES_MIN;
        let goes_on = burst == self.burst || (was_chunk && now < self.judged_at + CHUNK_GAP_MAX);
        if !goes_on || now >= self.ends_at {
            self.errors.clear();
        }
        self.command_count = if burst == self.burst { self.command_count + 1 } else { 1 };
        (self.burst, self.judged_at) = (burst, now);
        positions.iter().find_map(|at| self.errors.get(&at.hash_slot()))
    }

    fn note(&mut self, positions: &[Position], error: &str, now: Duration) {
        if self.errors.is_empty() {
            self.ends_at = now + REDIRECT_TIME_MAX;
        }
        self.errors.extend(positions.iter().map(|at| (at.hash_slot(), error.to_owned())));
    }
}

impl Session {
    #[inline]
    pub fn is_on_cluster_port(&self) -> bool {
        matches!(self.entrance, Some(Entrance::Cluster(_)))
    }

    /// What keeps a command on the cluster port from running. One that is wrong anyway is left to get its error.
    ///
    /// A transaction with watches is never redirected, since its client would send it where nothing is watched.
    #[inline]
    pub fn detour(&mut self, args: &[&[u8]], waker: &Waker, now: Now) -> Option<Detour> {
        if self.transaction.as_ref().is_some_and(Transaction::is_tripped) {
            return None;
        }
        let detour = self.detour_for_command(args, waker, now)?;
        let Some(open) = &self.transaction else {
            return Some(match args {
                [name, key, ..] if name.eq_ignore_ascii_case(b"watch") => {
                    Detour::OfWatch(Blob::new(key), detour.into())
                }
                _ => detour,
            });
        };
        let (Detour::Refusal(reply), Some(watched_at)) = (&detour, open.watched_at()) else { return Some(detour) };
        if !is_moved(reply) {
            return Some(detour);
        }
        // After a nil the client begins again, which is no use if its keys have several leaders.
        let layout = self.service.executor.leaders.layout.load_full();
        let lead = layout.leads.get(layout.index_of(watched_at.hash_slot()));
        if lead.is_some_and(|lead| lead.leader.cell == self.service.executor.cell) {
            return Some(Detour::Refusal(error(SEVERAL_LEADERS)));
        }
        transaction::trip(self);
        None
    }

    fn detour_for_command(&mut self, args: &[&[u8]], waker: &Waker, now: Now) -> Option<Detour> {
        self.user.as_ref()?;
        let call = without_token(args);
        let name = call.first()?;
        if let Some(command) = Command::find(name) {
            command.check_arity(call.len()).ok()?;
            let positions: SmallVec<[_; 2]> = command.key_positions(call).map(|at| Position::of(call[at])).collect();
            let keys = |_: &Self| command.keys(call).into_iter().map(Blob::from).collect();
            return self.detour_for_keys((&positions, || command.reads(call)), keys, waker, now);
        }
        if let Some((builtin, keys @ [_, ..])) = Builtin::find(name).map(|builtin| (builtin, builtin.keys(call))) {
            let positions = keys.iter().map(|key| Position::of(key)).collect_vec();
            if builtin.runs_script() {
                return self.detour_for_tags(&positions, waker, now);
            }
            return self.detour_for_keys(
                (&positions, || true),
                |_| keys.iter().map(|&key| key.into()).collect(),
                waker,
                now,
            );
        }
        let script = Builtin::find(name).filter(|builtin| builtin.runs_script());
        if let Some(key) = script.and_then(|script| super::scripts::first_key(self, script, call, now)) {
            return self.detour_for_tags(&[Position::of(&key)], waker, now);
        }
        if self.transaction.is_none() {
            let is_listing = LISTINGS.iter().any(|listing| name.eq_ignore_ascii_case(listing.as_bytes()));
            let detour = is_listing.then(|| self.detour_for_listing(call, now)).flatten();
            // A walk whose steps go to their leaders may wait for the next one, which waits for this pass.
            let needs_pass = detour.is_some() || (is_listing && !name.eq_ignore_ascii_case(b"scan"));
            if !needs_pass && self.is_settled() && self.once_batch.is_empty() {
                self.return_pass(false);
            }
            return detour;
        }
        let positions = self.transaction.as_ref().filter(|_| name.eq_ignore_ascii_case(b"exec"))?.positions()?.to_vec();
        if self.transaction.as_ref().is_some_and(Transaction::has_program) {
            return self.detour_for_tags(&positions, waker, now);
        }
        let keys = |session: &Self| session.transaction.iter().flat_map(Transaction::keys).collect();
        let reads = self.transaction.as_ref().is_some_and(Transaction::reads);
        self.detour_for_keys((&positions, || reads), keys, waker, now)
    }

    fn detour_for_listing(&mut self, call: &[&[u8]], now: Now) -> Option<Detour> {
        let Some(checked_at) = self.check_pass(now) else { return Some(Detour::Later) };
        let is_own = |lead: &Lead| lead.leader.cell == self.service.executor.cell;
        let leads = &self.pass.layout.as_ref()?.leads;
        let debt = || leads.iter().any(|lead| lead.debt.holds_up_listings()).then_some(Detour::Debt);
        let spans = leads.iter().filter(|lead| is_own(lead)).map(|lead| lead.stretch().span());
        // A scan's steps ask for themselves, and may keep to one hash tag.
        let mut spans = spans.filter(|_| !call[0].eq_ignore_ascii_case(b"scan"));
        let missing = || spans.find_map(|span| self.missing_in(&span)).map(|(_, detour)| detour);
        let handover = self.handover_among(leads.iter().positions(is_own), checked_at);
        handover.or_else(debt).or_else(missing).or_else(|| self.roll_call(call))
    }

    /// The later pages of a scan are sent to named cells, so a client notices if one is gone.
    fn roll_call(&self, call: &[&[u8]]) -> Option<Detour> {
        let (executor, is) = (&self.service.executor, |name: &[u8]| call[0].eq_ignore_ascii_case(name));
        let is_added_up =
            if is(b"scan") { call.get(1).is_some_and(|cursor| *cursor == b"0") } else { !is(b"randomkey") };
        let layout = self.pass.layout.as_ref().filter(|_| is_added_up)?;
        executor.leaders.roll.due(layout, &executor.cell, self.waited_since).map(Detour::RollCall)
    }

    /// Takes the latest layout if it can, and returns since when it is known to have that.
    #[inline]
    fn check_pass(&mut self, now: Now) -> Option<Duration> {
        let executor = &self.service.executor;
        if self.pass.checked_at.is_none() {
            if self.is_settled() && self.once_batch.is_empty() || self.pass.layout.is_none() {
                self.pass.layout = Some(executor.leaders.layout.load_full());
            }
            let is_latest =
                self.pass.layout.as_ref().is_some_and(|it| Arc::ptr_eq(it, &executor.leaders.layout.load()));
            // The cell may have been paused between the start of the turn and the reading of its requests.
            self.pass.checked_at = is_latest.then(|| executor.host.uptime(now));
            executor.leaders.note_use(&executor.replica);
        }
        self.pass.checked_at
    }

    #[inline]
    fn handover_among(&self, mut indexes: impl Iterator<Item = usize>, now: Duration) -> Option<Detour> {
        let leads = &self.pass.layout.as_ref()?.leads;
        indexes.find(|index| !leads[*index].is_confirmed(now)).map(Detour::Handover)
    }

    /// What a command lacks of earlier leaders' last writes, and what becomes of it unless that is fetched.
    fn missing_in(&self, span: &Span) -> Option<(Knowledge, Detour)> {
        let (writes, is_in_reach) =
            self.service.executor.missing_in(span).filter(|_| self.ahead.mode != ReadMode::Local)?;
        Some((writes, if is_in_reach { Detour::Debt } else { Detour::Refusal(error(WITH_A_LOST_LEADER)) }))
    }

    /// Lets keys pass a debt that does not concern them, and has the others fetched.
    #[inline]
    fn detour_for_keys(
        &mut self,
        (positions, reads): (&[Position], impl FnOnce() -> bool),
        keys: impl FnOnce(&Self) -> Vec<Blob>,
        waker: &Waker,
        now: Now,
    ) -> Option<Detour> {
        let detour = self.detour_for(positions, now)?;
        let (Detour::Debt, Some(layout)) = (&detour, &self.pass.layout) else { return Some(detour) };
        // Even an overwrite or a deletion takes away only what it has seen. But a dark cell must take writes.
        let executor = &self.service.executor;
        let needs_missing = reads() || !executor.leaders.is_alone();
        let detours = keys(self).into_iter().filter_map(|key| {
            let position = Position::of(&key);
            let span = Border::around_key(position, &key);
            let lacks = |need: &Knowledge| !executor.poll_cover(&key, need, self.id, waker, now);
            let is_owed = lacks(&layout.leads[layout.index_of(position.hash_slot())].debt.within(&span));
            let missing = needs_missing.then(|| self.missing_in(&span)).flatten().filter(|(writes, _)| lacks(writes));
            missing.map(|(_, detour)| detour).or(is_owed.then_some(Detour::Debt))
        });
        detours.max_by_key(Detour::is_refusal)
    }

    /// The same for a script, which may use any key of their tags.
    fn detour_for_tags(&mut self, positions: &[Position], waker: &Waker, now: Now) -> Option<Detour> {
        self.holding.note_script();
        let detour = self.detour_for(positions, now)?;
        let (Detour::Debt, Some(layout)) = (&detour, &self.pass.layout) else { return Some(detour) };
        let detours = positions.iter().filter_map(|at| {
            let tag = Border::around(at.tag_range());
            let owed = layout.leads[layout.index_of(at.hash_slot())].debt.within(&tag);
            let is_owed = !self.service.executor.poll_cover_span(&tag, &owed, self.id, waker, now);
            self.missing_in(&tag).map(|(_, detour)| detour).or(is_owed.then_some(Detour::Debt))
        });
        detours.max_by_key(Detour::is_refusal)
    }

    pub fn detour_for(&mut self, positions: &[Position], now: Now) -> Option<Detour> {
        let burst = (self.burst(), self.writes_in_chunks());
        if let Some(error) = self.pass.redirects.earlier(positions, burst, now.uptime).cloned() {
            self.pass.redirects.note(positions, &error, now.uptime);
            return Some(Detour::Refusal(Reply::error(error)));
        }
        let (Some(checked_at), Some(layout)) = (self.check_pass(now), &self.pass.layout) else {
            return Some(Detour::Later);
        };
        let hash_slot = positions.first()?.hash_slot();
        let Some(leader) = layout.leads.get(layout.index_of(hash_slot)).map(|lead| &lead.leader) else {
            return Some(Detour::Refusal(error("NOTREADY this cell does not know its part in the cluster yet")));
        };
        let indexes = || positions.iter().map(|position| layout.index_of(position.hash_slot()));
        if positions.len() > 1 && indexes().any(|index| layout.leads[index].leader != *leader) {
            return Some(Detour::Refusal(error(SEVERAL_LEADERS)));
        }
        if let Some(detour) = self.handover_among(indexes(), checked_at) {
            return Some(detour);
        }
        if leader.cell != self.service.executor.cell {
            let error = moved(hash_slot, layout);
            self.pass.redirects.note(positions, &error, now.uptime);
            return Some(Detour::Refusal(Reply::error(error)));
        }
        self.holding.note_keys(positions);
        let lacks = |at: &Position| self.missing_in(&Border::around(at.tag_range())).is_some();
        let may_lack = self.service.executor.missing.has_any() && positions.iter().any(lacks);
        (may_lack || indexes().any(|index| layout.leads[index].debt.is_owed())).then_some(Detour::Debt)
    }

    /// The error for a script that has found keys of further tags. It has begun, and so cannot wait.
    pub fn refusal_for(&mut self, positions: &[Position], now: Now) -> Option<String> {
        Some(match (self.detour_for(positions, now)?, &self.pass.layout) {
            (Detour::Refusal(Reply::Error(reason)), _) => reason.into(),
            (Detour::Handover(index), Some(layout))
                if layout.leads[index].leader.cell != self.service.executor.cell =>
            {
                moved(positions[0].hash_slot(), layout)
            }
            _ => NOT_TAKEN_OVER.into(),
        })
    }

    pub fn take_detour(&mut self, detour: Detour, now: Now) -> Next {
        if let Detour::OfWatch(key, detour) = detour {
            let next = self.take_detour(*detour, now);
            if let Next::Reply(refusal) = &next {
                self.note_refused_watch(key, is_moved(refusal));
            }
            return next;
        }
        self.awaits_leader = matches!(detour, Detour::Handover(_) | Detour::Debt | Detour::RollCall(_));
        let is_refused = self.awaits_leader && self.is_settled() && self.must_stop_waiting(now);
        match (detour, self.pass.layout.clone()) {
            (Detour::Refusal(reply), _) => transaction::refuse(self, reply).into(),
            (Detour::RollCall(_), _) if is_refused => error(LEADER_IS_SILENT).into(),
            _ if is_refused => transaction::refuse(self, error(NOT_TAKEN_OVER)).into(),
            (Detour::Handover(index), Some(layout)) if self.is_settled() => {
                if layout.leads[index].leader.cell == self.service.executor.cell {
                    self.service.executor.leaders.await_lease();
                    return self.try_again_soon(now);
                }
                Next::Prelude(Task::new(self.service.clone(), self.protocol, async move |port| {
                    handover::confirm_other(layout, index, port).await;
                    Ok(Ending::Nothing)
                }))
            }
            (Detour::RollCall(call), _) if self.is_settled() => {
                self.return_pass(false);
                Next::Prelude(Task::new(self.service.clone(), self.protocol, async move |port| {
                    call.run(&port).await;
                    Ok(Ending::Nothing)
                }))
            }
            _ => self.try_again_soon(now),
        }
    }

    /// The layout under which the commands at hand have passed.
    #[inline]
    pub fn passed_layout(&self) -> Option<&Arc<Layout>> {
        self.pass.layout.as_ref()
    }

    /// Ends a turn. A former leader has stopped once no session holds its layout.
    #[inline]
    pub fn return_pass(&mut self, is_busy: bool) {
        self.pass.checked_at = None;
        self.pass.layout.take_if(|_| !is_busy);
    }

    /// What a listing covers: the whole ring, or what this cell leads, since cluster clients add up all cells' replies.
    pub fn listed_stretches(&self) -> Vec<Stretch> {
        let passed = self.pass.layout.as_ref().filter(|layout| self.is_on_cluster_port() && !layout.leads.is_empty());
        passed.map_or(vec![Stretch::RING], |layout| layout.stretches_of(&self.service.executor.cell))
    }
}

fn is_moved(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(reason) if reason.starts_with("MOVED"))
}

fn moved(hash_slot: u16, layout: &Layout) -> String {
    let leader = &layout.leads[layout.index_of(hash_slot)].leader;
    format!("MOVED {hash_slot} {}:{}", leader.host, leader.port)
}
