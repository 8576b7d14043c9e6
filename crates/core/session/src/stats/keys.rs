//! Counts the keys that a cell serves, for `INFO keyspace`.
//!
//! Whether a key exists depends on its deadline and its type, so only a walk can tell. `INFO` starts one and takes its first
//! steps, which is all of it in a small store. The rest goes on in the background, and the last count is given meanwhile.
//!
//! A walk over a large store would be out of date before it ended. So that is cut into *strata* of equal size, and the keys at
//! the start of each stand for the rest.

use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Border, Now, Part, Position, Unit};
use cellmesh_map::Stretch;
use cellmesh_replica::{Refusal, Replica};
use cellmesh_resp::Reply;
use cellmesh_types::{Command, time_left_needs};
use parking_lot::Mutex;

use crate::work::Executor;

/// One call walks for this long, or for so many pages of so many keys.
const STEP_TIME: Duration = Duration::from_millis(4);
const STEP_PAGES: usize = 32;
const PAGE_KEYS: usize = 256;
/// How much of each stratum's rows is read.
const SAMPLE_BYTES: u64 = 64 << 10;
/// After a walk, none begins for this many times the time that it worked.
const REST_FACTOR: u32 = 50;

#[derive(Clone, Copy, Default)]
pub(crate) struct Keys {
    pub count: u64,
    /// Those with a deadline, and the time that they have left together.
    pub expiring: u64,
    pub left_ms: u128,
}

impl Keys {
    /// Adds these, times a fraction.
    fn add(&mut self, more: Self, (above, below): (u64, u64)) {
        let scaled = |number: u128| (number as f64 * above as f64 / below as f64).round();
        self.count += scaled(more.count.into()) as u64;
        self.expiring += scaled(more.expiring.into()) as u64;
        self.left_ms += scaled(more.left_ms) as u128;
    }
}

#[derive(Clone, Copy, Default)]
struct Walk {
    next: Position,
    keys: Keys,
    /// The size of each stratum's rows, unless the store is counted exactly.
    stratum_bytes: Option<u64>,
    /// Where the present one began, and the keys since then.
    sample: Option<(Position, Keys)>,
    worked: Duration,
}

#[derive(Default)]
pub(crate) struct KeyCount {
    /// The last walk that came to its end, and when.
    last: Mutex<Option<(Walk, Duration)>>,
    under_way: Mutex<Option<Walk>>,
    /// Of whoever takes a walk on.
    waker: Mutex<Option<Waker>>,
}

impl KeyCount {
    /// The latest count, if there is one yet. With `is_wanted_now`, a small store is counted anew however often that is asked.
    pub fn ask(&self, executor: &Executor, is_wanted_now: bool, now: Now) -> Option<Keys> {
        let is_due = self.last.lock().is_none_or(|(walk, ended_at)| {
            now.uptime >= ended_at + walk.worked * REST_FACTOR || (is_wanted_now && walk.worked < STEP_TIME)
        });
        if let Some(mut under_way) = self.under_way.try_lock().filter(|it| is_due && it.is_none()) {
            *under_way = self.step(Walk::new(executor), executor, now);
            under_way.and(self.waker.lock().as_ref()).inspect(|waker| waker.wake_by_ref());
        }
        self.last.lock().map(|(walk, _)| walk.keys)
    }

    /// Takes a walk a step on, and returns whether it needs more. The waker is woken when another does.
    pub fn go_on(&self, executor: &Executor, waker: &Waker, now: Now) -> bool {
        *self.waker.lock() = Some(waker.clone());
        let mut under_way = self.under_way.lock();
        *under_way = under_way.and_then(|walk| self.step(walk, executor, now));
        under_way.is_some()
    }

    /// Returns the walk unless it has ended. One that cannot read is given up.
    fn step(&self, mut walk: Walk, executor: &Executor, now: Now) -> Option<Walk> {
        let (began, worked) = (executor.host.uptime(now), walk.worked);
        for _ in 0..STEP_PAGES {
            let has_more = walk.count_page(executor, now).ok()?;
            let uptime = executor.host.uptime(now);
            walk.worked = worked + (uptime - began);
            if !has_more {
                *self.last.lock() = Some((walk, uptime));
                return None;
            } else if uptime >= began + STEP_TIME {
                break;
            }
        }
        Some(walk)
    }
}

impl Walk {
    fn new(executor: &Executor) -> Self {
        let (view, bytes_max) = (executor.view.load(), executor.config.counted_row_bytes_max);
        let stretches = view.served.iter().filter_map(Stretch::around);
        let bytes: u64 = stretches.map(|stretch| executor.replica.row_bytes_in(stretch.positions())).sum();
        // More samples would hardly make it more exact.
        let strata = (bytes_max / 4).div_ceil(SAMPLE_BYTES).max(1);
        Self { stratum_bytes: (bytes > bytes_max).then_some(bytes / strata), ..Self::default() }
    }

    /// Returns whether any of the ring is left.
    fn count_page(&mut self, executor: &Executor, now: Now) -> Result<bool, Refusal> {
        let (view, replica) = (executor.view.load(), &executor.replica);
        let span = view.served.iter().find(|span| span.end > Border::before(self.next));
        let Some(stretch) = span.and_then(Stretch::around) else { return Ok(false) };
        let from = stretch.start.max(self.next);
        let (page, mut next) = replica.list_keys(from..=stretch.end, PAGE_KEYS)?;
        let (began, mut keys) = self.sample.take().filter(|_| from == self.next).unwrap_or((from, Keys::default()));
        let time_left = Command::find(b"pttl").expect("PTTL is a data command");
        let needs = |units: &[Unit], unit: &Unit, part: &Part| time_left_needs(units, unit, part, now.unix_ms);
        for listed in &page {
            let found = replica.glance(listed, needs, now, |key| time_left.run(&[b"pttl", &listed.key], &mut [key]));
            match found.map(|executed| executed.value) {
                Ok(Reply::Integer(-2)) | Err(Refusal::NotServed) => continue,
                Ok(Reply::Integer(left_ms @ 0..)) => {
                    keys.expiring += 1;
                    keys.left_ms += left_ms as u128;
                }
                // A key that is damaged, or in the middle of a merge, is there.
                _ => {}
            }
            keys.count += 1;
        }
        match next.zip(self.stratum_bytes).map(|(unread, bytes)| (unread, replica.row_bytes_in(began..=unread), bytes))
        {
            Some((_, read_bytes, _)) if read_bytes <= SAMPLE_BYTES => self.sample = Some((began, keys)),
            Some((unread, read_bytes, stratum_bytes)) => {
                let last = end_of_rows(replica, began, unread..=stretch.end, stratum_bytes);
                self.keys.add(keys, (replica.row_bytes_in(began..=last).max(read_bytes), read_bytes));
                next = Some(last).filter(|last| *last < stretch.end).map(|last| Position(last.0 + 1));
            }
            None => self.keys.add(keys, (1, 1)),
        }
        Ok(next.or(stretch.next()).map(|next| self.next = next).is_some())
    }
}

/// The last of these positions up to which the rows from `first` on take at most so much, or else the first of them.
fn end_of_rows(replica: &Replica, first: Position, among: RangeInclusive<Position>, bytes: u64) -> Position {
    let (mut low, mut high) = (among.start().0, among.end().0);
    while low < high {
        let middle = high - (high - low) / 2;
        (low, high) =
            if replica.row_bytes_in(first..=Position(middle)) <= bytes { (middle, high) } else { (low, middle - 1) };
    }
    Position(low)
}
