//! For how long a write has the right to run. Others go on without it once that has ended, and it must not undo what they do.
//!
//! A thread can be held up anywhere, so the order of these steps is all that counts:
//!
//! 1. The keys are locked, and the write's time is fixed.
//! 2. It [starts](Term::lets_start) only within its term. So its time is earlier than that of any write after the term.
//! 3. A leader's write that has outlasted the lease is undone, before it is logged.
//! 4. A forwarded write is not, since its lease cannot be renewed and it might never end in time. Instead its cell is not told
//!    what this one has while it is [running](Running).

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{CellId, Now, Position, probe};
use cellmesh_map::Stretch;
use cellmesh_replica::{Notes, Refusal};
use itertools::Itertools;
use parking_lot::Mutex;

use super::Executor;
use crate::leaders::Layout;

/// What a write's right rests on, beside a decision's [`Mandate`](crate::leaders::deciding::Mandate). By default it has no end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Term<'a> {
    /// The uptime from which on it must not start.
    pub starts_by: Option<Duration>,
    /// For a cluster client, the layout under which it has passed.
    pub leads: Option<&'a Layout>,
    /// For a forwarded write, the stream that runs it, and the uptime at which it came.
    pub stream: Option<(&'a Stream, Duration)>,
}

impl Term<'_> {
    /// Runs a command whose keys are locked, unless it is too late for that.
    #[inline]
    pub fn run<R>(
        &self,
        keys: &[&[u8]],
        (executor, notes): (&Executor, &Notes),
        now: Now,
        command: impl FnOnce() -> R,
    ) -> Option<R> {
        let outcome = self.lets_start(keys, executor, now).then(command)?;
        undo_unless(self.still_leads(positions(keys), executor, now), notes);
        Some(outcome)
    }

    /// Whether a write may begin. Ask with its keys locked.
    #[inline]
    pub(super) fn lets_start(&self, keys: &[&[u8]], executor: &Executor, now: Now) -> bool {
        // It shows as running before the clock is read, so a question that misses it has come within its term.
        let is_admitted = self.stream.zip(self.starts_by).is_none_or(|((stream, arrived_at), starts_by)| {
            let ends = positions(keys).minmax().into_option();
            let stretch = ends.map_or(Stretch::RING, |(start, end)| Stretch { start, end });
            stream.begin(Write { stretch, arrived_at, starts_by })
        });
        is_admitted
            && self.starts_by.is_none_or(|starts_by| executor.host.uptime(now) < starts_by)
            && self.still_leads(positions(keys), executor, now)
    }

    /// Whether no other cell can have taken over the cluster clients of these positions.
    #[inline]
    pub fn still_leads(&self, positions: impl Iterator<Item = Position>, executor: &Executor, now: Now) -> bool {
        self.leads.is_none_or(|layout| {
            let uptime = executor.host.uptime(now);
            positions.filter_map(|at| layout.led_until(at, &executor.cell)).all(|until| uptime < until)
        })
    }
}

/// Ends a write that has run, by whether its leader's leases still hold.
#[inline]
pub(super) fn undo_unless(holds: bool, notes: &Notes) {
    if !holds && !planted::on(Bug::OutlastedLease) {
        probe!("session: a write that has outlasted its leader's lease is undone");
        notes.abandon(Refusal::Busy);
    }
}

pub(super) fn positions(keys: &[&[u8]]) -> impl Iterator<Item = Position> {
    keys.iter().map(|key| Position::of(key))
}

/// The forwarded writes that are running, by the cells that sent them.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeMap<CellId, Vec<Weak<Stream>>>>);

/// One that runs a cell's writes, one at a time. It may outlive its link.
#[derive(Default)]
pub(crate) struct Stream(Mutex<StreamState>);

#[derive(Default)]
struct StreamState {
    write: Option<Write>,
    /// No write starts that came before this uptime.
    barred_before: Duration,
}

#[derive(Clone, Copy)]
struct Write {
    /// Its keys lie within this.
    stretch: Stretch,
    arrived_at: Duration,
    starts_by: Duration,
}

impl Running {
    pub fn open_stream(&self, cell: &CellId) -> Arc<Stream> {
        let (mut cells, stream) = (self.0.lock(), Arc::default());
        let streams = cells.entry(cell.clone()).or_default();
        streams.retain(|it| it.strong_count() > 0);
        streams.push(Arc::downgrade(&stream));
        stream
    }

    /// Whether the replica has all that will ever come, in a stretch, of the writes that a cell may have given up: those whose
    /// leases have run out by `now`, and those that came before the link that asks, as from an earlier run.
    pub fn has_settled(&self, cell: &CellId, stretch: Stretch, linked_at: Duration, now: Duration) -> bool {
        let cells = self.0.lock();
        let streams = cells.get(cell).into_iter().flatten().filter_map(Weak::upgrade);
        let writes = streams.filter_map(|stream| {
            let mut state = stream.0.lock();
            state.barred_before = state.barred_before.max(linked_at);
            state.write
        });
        let meets = |it: &Write| it.stretch.start <= stretch.end && stretch.start <= it.stretch.end;
        writes.filter(meets).filter(|it| it.starts_by <= now || it.arrived_at < linked_at).count() == 0
    }
}

impl Stream {
    #[inline]
    fn begin(&self, write: Write) -> bool {
        let mut state = self.0.lock();
        state.write = Some(write).filter(|_| write.arrived_at >= state.barred_before);
        state.write.is_some()
    }

    /// Its write is in the log, or will never be.
    #[inline]
    pub fn end(&self) {
        self.0.lock().write = None;
    }
}
