//! Reads behind a backlog: each one that a cell would answer is held against the promise of its mode.
//!
//! What is in reach is worked out from the links and the disks alone, with no look at what the cells have told each other.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode, Read};
use cellmesh_crdt::{Border, Span, Vector, probe};
use cellmesh_map::Status;
use cellmesh_sync::Half;
use itertools::Itertools;
use rand::RngExt;

use crate::Action;
use crate::driver::Task;
use crate::keys::Key;
use crate::network::SimLane;
use crate::oracle::{Effect, Operation};
use crate::world::World;

const STEP: Duration = Duration::from_millis(250);
const STEPS: usize = 100;
const TRICKLES_BYTES_PER_SECOND: [u64; 2] = [10, 60];
const FETCH_DELAY_MAX: Duration = Duration::from_secs(4);

/// A link that works joins two replicas of a key, and any two cells for this long after it has stopped syncing the key.
const HANDOVER: Duration = Duration::from_secs(1);

const CHANGES: [Action; 5] = [Action::Move, Action::Move, Action::Split, Action::Hold, Action::Release];
const FAULTS: [Action; 8] = {
    use Action::*;
    [Reset, Reset, Restart, Restart, Cut, Heal, Fill, FailSync]
};

/// A time, the writes in reach then, and the most links on their way.
type Sample = (Duration, Vector, u32);

#[derive(Default)]
struct Reach {
    /// By the two cells and the key: when their link last synced it.
    synced_at: BTreeMap<(usize, usize, usize), Duration>,
    /// By cell and key.
    samples: BTreeMap<(usize, usize), VecDeque<Sample>>,
}

/// Makes the bounds short enough for a run to outlast them.
pub fn shorten(config: &mut cellmesh_ahead::Config) {
    [config.merged, config.strict, config.silence] = [12_000, 1500, 1000].map(Duration::from_millis);
}

impl World {
    /// Lets the cells return over links that carry next to nothing, while keys are written, the map changes and
    /// things fail.
    pub(crate) fn read_behind_backlogs(&mut self) {
        self.trace(format_args!("BACKLOGS"));
        (0..self.cells.len()).for_each(|cell| self.burst(cell, 8));
        self.network.blocked.clear();
        (0..self.cells.len()).for_each(|cell| self.start(cell));
        let (mut reach, is_core_slow) = (Reach::default(), self.random.random_ratio(1, 3));
        // Frequent reads keep keys fetched, and rare ones leave them to lists.
        let [change_odds, read_odds] = [[100, 15], [40, 8]].map(|odds| odds[self.random.random_range(0..2)]);
        let trickle = TRICKLES_BYTES_PER_SECOND[self.random.random_range(0..2)];
        for _ in 0..STEPS {
            self.limit_links(trickle, is_core_slow);
            let [cell, second, third] = [self.cells.len(), 840, 840].map(|most| self.random.random_range(0..most));
            match CHANGES.get(self.random.random_range(0..change_odds)) {
                Some(action) => self.operate(*action, cell, second, third),
                None => self.burst(cell, second % 3),
            }
            if let Some(fault) = FAULTS.get(self.random.random_range(0..FAULTS.len() + 2 * change_odds)) {
                self.trace(format_args!("FAULT {fault:?} {cell} {}", second % self.cells.len()));
                self.inflict(*fault, cell, second, third);
            }
            self.ping();
            if self.random.random_ratio(1, 4) {
                let (until, peer) = (self.now + self.up_to(FETCH_DELAY_MAX), third % self.cells.len());
                self.cells[cell].ends.contains_key(&peer).then(|| self.hold_back(peer, cell, &[SimLane::Fetch], until));
            }
            self.run_for(STEP);
            for (cell, key) in (0..self.cells.len()).cartesian_product(0..self.keys.all.len()) {
                let sample = self.in_reach(&mut reach, cell, key);
                let samples = reach.samples.entry((cell, key)).or_default();
                samples.push_back(sample);
                match self.random.random_range(0..read_odds) {
                    0 => self.check_read(cell, key, Mode::Strict, samples),
                    1..3 => self.check_read(cell, key, Mode::Merged, samples),
                    _ => (),
                }
            }
        }
        // A link would still pay off what it sent at that rate.
        (0..self.cells.len()).for_each(|cell| self.inflict(Action::Reset, cell, 0, 0));
    }

    fn limit_links(&mut self, bytes_per_second: u64, in_core_too: bool) {
        for (cell, peer) in (0..self.cells.len()).cartesian_product(0..self.cells.len()) {
            let end = self.cells[cell].process.as_ref().and_then(|process| process.ends.get(&peer));
            if let Some(end) = end.filter(|end| in_core_too || !end.link.is_in_core()) {
                end.link.set_rate_limit(Some(bytes_per_second));
                self.run_soon(cell, Task::of(Half::Send, peer));
            }
        }
    }

    /// A real link that works is never silent for long.
    fn ping(&mut self) {
        for (cell, peer) in self.all().cartesian_product(self.all()) {
            if self.has_working_link(cell, peer) {
                let now = self.now;
                self.process(cell).ends.entry(peer).and_modify(|end| end.heard_at = now);
            }
        }
    }

    fn in_reach(&self, reach: &mut Reach, cell: usize, index: usize) -> Sample {
        let (span, position) = (span_of(self.keys.get(index)), self.keys.get(index).position);
        let is_replica = |cell: usize| {
            let member = self.map.range_at(position).member(&self.cells[cell].spec.name);
            member.is_some_and(|member| member.status == Status::Active)
                && self.awake(cell).is_some_and(|process| process.view().serves(position))
        };
        let mut joins = |from: usize, to: usize, may_be_idle: bool| {
            let end = |from: usize, to| self.awake(from)?.ends.get(&to);
            let Some((near, far)) = end(from, to).zip(end(to, from)) else { return false };
            if [near, far].iter().all(|end| end.link.shared().contains(&span.start)) {
                reach.synced_at.insert((from, to, index), self.now);
            }
            let has_synced = reach.synced_at.get(&(from, to, index)).is_some_and(|at| self.now <= *at + HANDOVER);
            self.has_working_link(from, to) && (has_synced || (may_be_idle && [from, to].into_iter().all(is_replica)))
        };
        let (mut writes, mut links_max) = (Vector::default(), 0);
        // While links that sync the key join two cells, its writes take that way, though an idle link may be shorter.
        for may_be_idle in [false, true] {
            let (mut found, mut next) = (vec![(cell, 0, false)], 0);
            while let Some(&(from, links, came_from_core)) = found.get(next) {
                next += 1;
                let saved = self.awake(from).map(|process| process.replica.published().knowledge.least(&span));
                (writes, links_max) = (writes.join(&saved.unwrap_or_default()), links_max.max(links));
                for to in 0..self.cells.len() {
                    // A field cell does not relay between two core cells.
                    let is_barred = came_from_core && !self.cells[from].is_core() && self.cells[to].is_core();
                    if joins(from, to, may_be_idle) && !is_barred && found.iter().all(|(other, ..)| *other != to) {
                        found.push((to, links + 1, self.cells[from].is_core()));
                    }
                }
            }
        }
        (self.now, writes, links_max)
    }

    fn check_read(&mut self, cell: usize, index: usize, mode: Mode, samples: &VecDeque<Sample>) {
        let (key, now, config) = (self.keys.get(index), self.cells[cell].now(self.now), self.limits.ahead);
        let Some(process) = self.awake(cell).filter(|process| process.view().serves(key.position)) else { return };
        let read = Read { mode, since: now.uptime, reader: 0, waker: Waker::noop() };
        let poll = process.ahead.poll_current(&[key.name.as_bytes()], read, now);
        let links = samples.iter().map(|(.., links)| *links).max().unwrap_or(0).max(1);
        let bound = if mode == Mode::Strict { config.strict * links } else { config.merged };
        let first = samples.iter().rposition(|(at, ..)| *at + bound <= self.now);
        // A failed disk holds back a reply that shows what it has not synced.
        let is_answered = self.read(cell, &key.count()).is_some();
        if let (Poll::Ready(Freshness::Current), Some(first), true) = (poll, first, is_answered) {
            let due = samples.range(first..).fold(samples[first].1.clone(), |due, (_, writes, _)| due.meet(writes));
            let mut shown = process.ahead.knowledge_of(key.name.as_bytes());
            let known = process.replica.latest(&span_of(key)).0;
            shown.join(&known);
            for member in &key.members {
                if let Some(lacked) = self.lacked_write(member, &due, &shown.at(member)) {
                    let (time, name) = (self.now, &self.cells[cell].spec.name);
                    for other in (0..self.cells.len()).filter_map(|other| Some((other, self.awake(other)?))) {
                        let (known, goal) =
                            (other.1.replica.latest(&span_of(key)).0, other.1.ahead.goal(&span_of(key)));
                        self.trace(format_args!("cell {} has {known:?}, and knows of {goal:?}", other.0));
                    }
                    panic!("stale read: {mode:?} of {} at {name} lacks {lacked:?} at {time:?}", key.name);
                }
                if !known.at(member).covers(&due) {
                    probe!("sim: a read was current though its replica was not");
                }
            }
        }
        self.follow_replica(cell);
    }

    /// A due write that is not shown, and that would change what is.
    fn lacked_write(&self, member: &Border, due: &Vector, shown: &Vector) -> Option<&Operation> {
        let is_reset = |operation: &Operation| !matches!(operation.effect, Effect::Increment(_));
        let is_add = |operation: &Operation| !matches!(operation.effect, Effect::Remove);
        let all = self.oracle.of(member);
        let resets_of = |add: &Operation| all.clone().filter(|it| is_reset(it) && it.past.has(add.dot)).collect_vec();
        let is_live =
            |add: &&Operation| is_add(add) && shown.has(add.dot) && !resets_of(add).iter().any(|it| shown.has(it.dot));
        all.clone().filter(|operation| due.has(operation.dot) && !shown.has(operation.dot)).find(|operation| {
            let still_counts = is_add(operation) && resets_of(operation).is_empty();
            still_counts || (is_reset(operation) && all.clone().filter(is_live).any(|add| operation.past.has(add.dot)))
        })
    }
}

fn span_of(key: &Key) -> Span {
    Border::around_key(key.position, key.name.as_bytes())
}
