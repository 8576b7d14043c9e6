//! A home that has given a counter its first deadline looks at it a few more times, and
//! [claims](cellmesh_types::claim_stragglers) what the linked homes added before they had heard of that.
//!
//! One server would have ended those increments in any order of the commands. One that is missed outlives the deadline, as a dark cell's does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Now, Position};
use cellmesh_replica::Access;
use cellmesh_types::claim_stragglers;
use itertools::Itertools;
use parking_lot::Mutex;

use super::Executor;

/// Each comes just before a usual window ends. After the last, a link that has brought nothing is about to count as down.
const LOOKS_MS: [u64; 5] = [80, 400, 900, 1900, 3500];
/// For so long after a link has ended, its cell may bring what it wrote while it was cut off.
const RETURN_TIME: Duration = Duration::from_secs(10);
const BYTES_MAX: usize = 16 << 20;
const LOOKS_PER_TURN_MAX: usize = 256;

struct Counter {
    key: Blob,
    set_at: Duration,
    /// The core cells that were in reach at the first look.
    in_reach: Option<Arc<BTreeSet<CellId>>>,
}

impl Counter {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.key.len()
    }
}

/// The counters that may have stragglers.
#[derive(Default)]
pub(crate) struct Stragglers(Mutex<State>);

#[derive(Default)]
struct State {
    new: Vec<Counter>,
    /// Those that wait for each look, in order.
    waiting: [VecDeque<Counter>; LOOKS_MS.len()],
    bytes: usize,
    links_ended_at: BTreeMap<CellId, Duration>,
    driver: Option<Waker>,
}

impl State {
    /// The next look's uptime and number.
    fn next_look(&self) -> Option<(Duration, usize)> {
        let due_at = |look: usize| Some(self.waiting[look].front()?.set_at + Duration::from_millis(LOOKS_MS[look]));
        (0..LOOKS_MS.len()).filter_map(|look| Some((due_at(look)?, look))).min()
    }
}

impl Stragglers {
    pub(super) fn note_first_deadline(&self, key: &[u8]) {
        let (state, counter) =
            (&mut *self.0.lock(), Counter { key: key.into(), set_at: Duration::ZERO, in_reach: None });
        if state.bytes < BYTES_MAX {
            state.bytes += counter.bytes();
            state.new.push(counter);
            state.driver.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn handle_link_down(&self, cell: &CellId, now: Duration) {
        self.0.lock().links_ended_at.insert(cell.clone(), now);
    }
}

impl Executor {
    /// Takes the looks that are due, and returns the uptime of the next. It may read the disk.
    pub fn look_for_stragglers(&self, waker: &Waker, now: Now) -> Option<Duration> {
        let (mut state, mut in_reach) = (self.stragglers.0.lock(), None);
        for _ in 0..LOOKS_PER_TURN_MAX {
            let Some((_, look)) = state.next_look().filter(|(due_at, _)| *due_at <= now.uptime) else { break };
            let mut counter = state.waiting[look].pop_front()?;
            let view = self.view.load();
            let homes = view.map.iter().flat_map(|map| map.range_at(Position::of(&counter.key)).active_homes());
            let homes = homes.collect_vec();
            let mut ends = homes.iter().filter_map(|home| state.links_ended_at.get(home));
            // A cell that has been paused may have been cut off meanwhile.
            let is_in_time = now.uptime < counter.set_at + RETURN_TIME / 2;
            let goes_on = homes.len() > 1 && is_in_time && ends.all(|at| *at + RETURN_TIME <= counter.set_at);
            if goes_on {
                // A command takes this lock with its key locked.
                parking_lot::MutexGuard::unlocked(&mut state, || {
                    let present = || in_reach.get_or_insert_with(|| Arc::new(self.leaders.up())).clone();
                    let up = counter.in_reach.get_or_insert_with(present);
                    self.claim_from(
                        &counter.key,
                        &homes.into_iter().filter(|home| up.contains(home)).collect_vec(),
                        now,
                    );
                });
            }
            match state.waiting.get_mut(look + 1).filter(|_| goes_on) {
                Some(waiting) => waiting.push_back(counter),
                None => state.bytes -= counter.bytes(),
            }
        }
        let State { new, waiting, driver, .. } = &mut *state;
        waiting[0].extend(new.drain(..).map(|counter| Counter { set_at: now.uptime, ..counter }));
        // While first looks are coming, new counters wait for one of those.
        *driver = waiting[0].is_empty().then(|| waker.clone());
        state.next_look().map(|(due_at, _)| due_at)
    }

    fn claim_from(&self, key: &[u8], homes: &[&CellId], now: Now) {
        let span = Border::around_key(Position::of(key), key);
        let backlog = self.ahead.goal(&span).most(&span);
        let is_linked = |actor: Actor| backlog.get(actor) == 0 && homes.iter().any(|home| actor.is_of(home));
        // After a refusal, the next look tries again.
        drop(self.ahead.execute(&[key], Access::Write, now, |locked, _| claim_stragglers(locked[0], is_linked)));
    }
}
