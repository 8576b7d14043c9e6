//! Sends operations to one cell, tells the oracle of each write, and checks and times the replies.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Client, Command, Findings, PATIENCE, Replies, Reply, ReplyExt, Requests, render};
use foldhash::quality::RandomState;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Latencies;
use crate::held::shelf_value;
use crate::homes::Homes;
use crate::mix::{Contents, Operation, Tag};
use crate::oracle::{Moment, Oracle, Reader, Write};

/// Requests in flight when there is no schedule to keep.
const CLOSED_LOOP_DEPTH: usize = 512;
/// Requests in flight at which even a schedule waits. Latency still counts from when each was due.
const OPEN_LOOP_DEPTH: usize = 100_000;
/// Requests gathered at most before they are sent.
const BATCH_MAX: usize = 128;
/// A load that goes to each leader gathers this many for each, if that is more, and has two such batches in flight. Otherwise
/// nearly every request would take a packet of its own, and the network's rate of packets is all that it would measure.
const BATCH_PER_LEADER: usize = 16;
/// Checking a read costs time for each write that its key has had, so reads of the hottest keys are only parsed. Those
/// keys are checked in full at the end.
const CHECKED_WRITES_MAX: usize = 256;
/// The promise: this long after the links are back, a default read shows every earlier write or is refused.
pub const FRESH_AFTER: Duration = Duration::from_secs(60);
/// The first words of the errors that a fault may cause.
pub const REFUSALS: [&str; 5] = ["BEHIND", "OVERLOAD", "NOTREADY", "NOREPLICA", "UNCERTAIN"];

/// A read that lacks a write, though [`FRESH_AFTER`] has passed.
#[derive(Debug, thiserror::Error)]
#[error("it lacks a write from the blackout")]
struct OlderValue;

/// What became of some requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub writes: Latencies,
    pub reads: Latencies,
    /// The reads sent once [`FRESH_AFTER`] had passed since the return. They are not among `reads`.
    pub late_reads: Latencies,
    /// The requests on [`Load::watched_tags`], once more.
    pub watched_writes: Latencies,
    pub watched_reads: Latencies,
    pub reads_checked: u64,
    /// Reads that lacked a write from before the links came back, which is legal at first, and when the last of them was sent.
    pub reads_behind: u64,
    pub last_behind_ns: u64,
    /// Requests that got `MOVED`. They have not run, and count nowhere else.
    pub redirected: u64,
    /// Requests answered with `BEHIND`, `UNCERTAIN` and the like, where that is allowed.
    pub refusals: Findings,
    /// The same where it is not, and any other error. These fail a run, as wrong answers do.
    pub forbidden_refusals: Findings,
    /// Replies with a value that breaks a promise.
    pub wrong: Findings,
}

/// No replica may refuse a check.
impl From<crate::check::Faults> for Tally {
    fn from(faults: crate::check::Faults) -> Self {
        Self { wrong: faults.wrong, forbidden_refusals: faults.refused, ..Self::default() }
    }
}

impl Tally {
    /// Those of all its requests.
    pub fn latencies(&self) -> Latencies {
        let mut all = self.writes.clone();
        [&self.reads, &self.late_reads].into_iter().for_each(|reads| all.absorb(reads));
        all
    }

    pub fn absorb(&mut self, other: Self) {
        self.writes.absorb(&other.writes);
        self.reads.absorb(&other.reads);
        self.late_reads.absorb(&other.late_reads);
        self.watched_writes.absorb(&other.watched_writes);
        self.watched_reads.absorb(&other.watched_reads);
        self.reads_checked += other.reads_checked;
        self.reads_behind += other.reads_behind;
        self.last_behind_ns = self.last_behind_ns.max(other.last_behind_ns);
        self.redirected += other.redirected;
        self.refusals.absorb(other.refusals);
        self.forbidden_refusals.absorb(other.forbidden_refusals);
        self.wrong.absorb(other.wrong);
    }
}

/// Which connection takes a request. All writes to a key go through one, so that their order is known.
#[derive(Clone)]
pub enum Routing {
    /// So do its reads.
    Sessions,
    /// This many of the connections take all the reads, so that a read that waits for a link holds up nothing else.
    Pool(usize),
    /// The same, but only for keys that field cells hold. The other reads are pipelined with the writes.
    FieldPool(usize),
    /// The connections go to each leader in turn, and a request to one of its key's leader, as from a cluster client.
    Homes(Arc<Homes>),
}

impl Routing {
    pub fn pool_size(&self) -> usize {
        match self {
            Self::Pool(size) | Self::FieldPool(size) => *size,
            Self::Sessions | Self::Homes(_) => 0,
        }
    }

    fn is_pooled(&self, operation: Operation) -> bool {
        let is_in_field = !matches!(operation.key.tag, Tag::Core | Tag::Shelf(_));
        operation.effect.is_none() && (matches!(self, Self::Pool(_)) || is_in_field && self.pool_size() > 0)
    }
}

/// The clients of one cell.
#[derive(Clone)]
pub struct Load {
    pub oracle: Arc<Oracle>,
    pub cell: u16,
    pub name: String,
    /// The cell holds every key that it is sent, so it may refuse only a read that a backlog holds up.
    pub holds_its_keys: bool,
    pub routing: Routing,
    /// The tags whose latencies are also given apart.
    pub watched_tags: BTreeSet<Tag>,
    /// Whether its reads are held to [`FRESH_AFTER`].
    pub must_be_fresh: bool,
    /// A home will fail after the return, upon which the cell may close the connections that have seen its last writes.
    pub may_be_closed: bool,
    /// The load may be more than the cell can serve.
    pub may_be_overloaded: bool,
}

struct Pending {
    operation: Operation,
    moment: Moment,
    due: Instant,
    _in_flight: OwnedSemaphorePermit,
    _in_session: Arc<()>,
}

/// The sending side of one connection.
struct Session {
    requests: Requests,
    /// The semaphore of requests in flight bounds this channel.
    pending: mpsc::UnboundedSender<Pending>,
    /// Each unanswered request has a clone of it.
    in_session: Arc<()>,
}

impl Load {
    pub fn new(oracle: Arc<Oracle>, cell: u16, name: &str, holds_its_keys: bool) -> Self {
        let (name, routing, watched_tags) = (name.to_owned(), Routing::Sessions, BTreeSet::new());
        let (must_be_fresh, may_be_closed, may_be_overloaded) = (false, false, true);
        Self {
            oracle,
            cell,
            name,
            holds_its_keys,
            routing,
            watched_tags,
            must_be_fresh,
            may_be_closed,
            may_be_overloaded,
        }
    }

    /// Sends `requests` on a schedule of `per_second`, or else as fast as they are answered.
    pub async fn run(
        &self,
        clients: Vec<Client>,
        requests: impl Iterator<Item = (Operation, Command)>,
        per_second: Option<f64>,
    ) -> Result<Tally> {
        let tally = Mutex::default();
        self.run_into(&tally, clients, requests, per_second).await?;
        Ok(tally.into_inner())
    }

    /// The same, with a tally that can be read meanwhile.
    pub async fn run_into(
        &self,
        tally: &Mutex<Tally>,
        clients: Vec<Client>,
        requests: impl Iterator<Item = (Operation, Command)>,
        per_second: Option<f64>,
    ) -> Result<()> {
        let (senders, receivers): (Vec<_>, Vec<_>) = (clients.into_iter().map(Client::split))
            .map(|(requests, replies)| {
                let (pending, announced) = mpsc::unbounded_channel();
                (Session { requests, pending, in_session: Arc::default() }, self.receive(replies, announced, tally))
            })
            .unzip();
        // The senders outlive the receivers, since a server may take a half-closed connection as gone.
        tokio::try_join!(self.send(senders, requests, per_second), try_join_all(receivers))
            .with_context(|| format!("load on {} failed", self.name))?;
        Ok(())
    }

    async fn send(
        &self,
        mut sessions: Vec<Session>,
        requests: impl Iterator<Item = (Operation, Command)>,
        per_second: Option<f64>,
    ) -> Result<Vec<Requests>> {
        let spread =
            if let Routing::Homes(homes) = &self.routing { homes.addresses.len() * BATCH_PER_LEADER } else { 0 };
        let depth = per_second.map_or(CLOSED_LOOP_DEPTH.max(2 * spread), |_| OPEN_LOOP_DEPTH);
        let in_flight = Arc::new(Semaphore::new(depth));
        let (start, hasher) = (Instant::now(), RandomState::default());
        let mut sent_ns = 0;
        for (index, (operation, command)) in requests.enumerate() {
            let now = Instant::now();
            let due = per_second.map_or(now, |rate| start + Duration::from_secs_f64(index as f64 / rate));
            if due > now || in_flight.available_permits() == 0 || index.is_multiple_of(BATCH_MAX.max(spread)) {
                flush(&mut sessions).await?;
            }
            if in_flight.available_permits() == 0 {
                drop(in_flight.acquire_many(spread.min(depth) as u32).await?);
            }
            if due > now {
                sleep_until(due).await;
            }
            let permit = Arc::clone(&in_flight).acquire_owned().await?;
            sent_ns = self.oracle.now_ns().max(sent_ns + 1);
            let moment = Moment { cell: self.cell, sent_ns, answered_ns: Moment::NEVER };
            if let Some(effect) = operation.effect {
                self.oracle.note_sent(operation.key, Write { moment, item: operation.item, effect });
            }
            let (pool, others) = sessions.split_at_mut(self.routing.pool_size());
            let pool = if self.routing.is_pooled(operation) { pool } else { &mut [] };
            let least_busy = pool.iter_mut().min_by_key(|session| Arc::strong_count(&session.in_session));
            let session = match (least_busy, &self.routing) {
                (Some(session), _) => session,
                (None, Routing::Homes(homes)) => {
                    let (leaders, key) = (homes.addresses.len(), operation.key);
                    let round = hasher.hash_one(key) as usize % (others.len() / leaders);
                    &mut others[round * leaders + homes.of(&key.to_string())]
                }
                (None, _) => &mut others[hasher.hash_one(operation.key) as usize % others.len()],
            };
            session.requests.push(&command);
            let _in_session = Arc::clone(&session.in_session);
            session.pending.send(Pending { operation, moment, due, _in_flight: permit, _in_session })?;
        }
        flush(&mut sessions).await?;
        Ok(sessions.into_iter().map(|session| session.requests).collect())
    }

    async fn receive(
        &self,
        mut replies: Replies,
        mut pending: mpsc::UnboundedReceiver<Pending>,
        tally: &Mutex<Tally>,
    ) -> Result<()> {
        while let Some(request) = pending.recv().await {
            let reply = timeout(PATIENCE, replies.next()).await;
            let reply = reply.with_context(|| format!("no reply to {:?}", request.operation.command()))??;
            if let Routing::Homes(homes) = &self.routing
                && homes.follow(&reply).await?
            {
                request
                    .operation
                    .effect
                    .inspect(|_| self.oracle.note_answer(request.operation.key, request.moment, false));
                tally.lock().redirected += 1;
                continue;
            }
            let tally = &mut *tally.lock();
            let (latencies, watched) = match request.operation.effect {
                Some(_) => (&mut tally.writes, &mut tally.watched_writes),
                None if self.is_late(request.moment) => (&mut tally.late_reads, &mut tally.watched_reads),
                None => (&mut tally.reads, &mut tally.watched_reads),
            };
            latencies.record(request.due.elapsed());
            if self.watched_tags.contains(&request.operation.key.tag) {
                watched.record(request.due.elapsed());
            }
            if let Err(fault) = self.judge(&request, &reply, tally) {
                let cause = if fault.is::<OlderValue>() { "older than the return" } else { "not legal" };
                tally
                    .wrong
                    .add_for(cause, format_args!("{:?} at {}: {fault:#}", request.operation.command(), self.name));
            }
        }
        Ok(())
    }

    fn is_late(&self, request: Moment) -> bool {
        self.oracle.return_ns().is_some_and(|return_ns| request.sent_ns >= return_ns + FRESH_AFTER.as_nanos() as u64)
    }

    fn judge(&self, request: &Pending, reply: &Reply, tally: &mut Tally) -> Result<()> {
        let Pending { operation, moment, .. } = *request;
        let found_nothing = operation.found_nothing_to_edit(reply);
        if operation.effect.is_some() && reply.error_code() != Some("UNCERTAIN") {
            self.oracle.note_answer(operation.key, moment, !reply.is_error() && !found_nothing);
        }
        let moment = Moment { answered_ns: self.oracle.now_ns(), ..moment };
        let is_apart =
            self.routing.is_pooled(operation) || matches!(&self.routing, Routing::Homes(it) if it.has_changed());
        let read = if is_apart { Reader::Pool(moment) } else { Reader::Session(moment) };
        let is_cheap_to_check =
            || self.oracle.can_judge(operation.key) && self.oracle.write_count(operation.key) <= CHECKED_WRITES_MAX;
        let may_be_behind = operation.effect.is_none() && self.oracle.return_ns().is_some();
        match reply.error_code() {
            _ if found_nothing && is_cheap_to_check() => {
                self.oracle.expect(operation.key, operation.item, read).check(&Default::default())?;
            }
            _ if found_nothing => {}
            Some(code) => {
                let is_late = matches!(code, "BEHIND" | "OVERLOAD");
                let is_refusal = REFUSALS.contains(&code) && (code != "OVERLOAD" || self.may_be_overloaded);
                let is_allowed = is_refusal && (!self.holds_its_keys || (is_late && may_be_behind));
                let findings = if is_allowed { &mut tally.refusals } else { &mut tally.forbidden_refusals };
                findings.add_for(code, format_args!("{:?} at {}: {}", operation.command(), self.name, render(reply)));
            }
            None if operation.effect.is_some() => {}
            None => {
                let contents = operation.contents(reply)?;
                if let Tag::Shelf(_) = operation.key.tag {
                    tally.reads_checked += 1;
                    let stored = Contents::from([(0, shelf_value(&operation.key.to_string()))]);
                    ensure!(contents == stored, "it is {}", render(reply));
                } else if is_cheap_to_check() {
                    tally.reads_checked += 1;
                    self.oracle.expect(operation.key, operation.item, read).check(&contents)?;
                    if self.oracle.is_behind_the_return(operation.key, operation.item, &contents) {
                        tally.reads_behind += 1;
                        tally.last_behind_ns = moment.sent_ns;
                        ensure!(!self.must_be_fresh || !self.is_late(moment), OlderValue);
                    }
                }
            }
        }
        Ok(())
    }
}

async fn flush(sessions: &mut [Session]) -> Result<()> {
    for session in sessions {
        session.requests.flush().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::{Key, Model};

    #[test]
    fn a_refusal_is_counted_by_its_first_word_and_never_as_a_wrong_value() -> Result<()> {
        let load = Load { may_be_overloaded: false, ..Load::new(Arc::default(), 0, "ship", true) };
        let mut tally = Tally::default();
        let key = Key { tag: Tag::Stock, run: 0, model: Model::Counter, number: 0 };
        let request = Pending {
            operation: Operation { key, item: Some(0), effect: None },
            moment: Moment { cell: 0, sent_ns: 0, answered_ns: Moment::NEVER },
            due: Instant::now(),
            _in_flight: Arc::new(Semaphore::new(1)).try_acquire_owned()?,
            _in_session: Arc::default(),
        };
        let mut refuse = |text: &str| load.judge(&request, &Reply::error(text.to_owned()), &mut tally);
        refuse("BEHIND in the dark")?;
        load.oracle.note_dark(0..1);
        load.oracle.note_return();
        refuse("BEHIND a backlog")?;
        refuse("NOREPLICA of a held key")?;
        refuse("OVERLOAD under a light load")?;
        let counts = [tally.refusals, tally.forbidden_refusals, tally.wrong].map(|findings| findings.counts());
        assert_eq!(counts, ["1 (BEHIND: 1)", "3 (BEHIND: 1, NOREPLICA: 1, OVERLOAD: 1)", "0"]);
        Ok(())
    }
}
