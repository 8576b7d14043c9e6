//! Counts the keys that a cell serves, for `INFO keyspace`.
//!
//! Whether a key exists depends on its deadline and its type, so only a walk can tell. `INFO` starts one and takes its first
//! steps, which is all of it in a small store. The rest goes on in the background, and the last count is given meanwhile.

use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Border, Now, Position};
use cellmesh_map::Stretch;
use cellmesh_replica::{Access, Refusal};
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use parking_lot::Mutex;

use crate::work::Executor;

/// One call walks for this long, or for so many pages of so many keys.
const STEP_TIME: Duration = Duration::from_millis(4);
const STEP_PAGES: usize = 256;
const PAGE_KEYS: usize = 32;
/// After a walk, none begins for this many times the time that it worked.
const REST_FACTOR: u32 = 50;

#[derive(Clone, Copy, Default)]
pub(crate) struct Keys {
    pub count: u64,
    /// Those with a deadline, and the time that they have left together.
    pub expiring: u64,
    pub left_ms: u128,
}

#[derive(Clone, Copy, Default)]
struct Walk {
    next: Position,
    keys: Keys,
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
            *under_way = self.step(Walk::default(), executor, now);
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
    /// Returns whether any of the ring is left.
    fn count_page(&mut self, executor: &Executor, now: Now) -> Result<bool, Refusal> {
        let view = executor.view.load();
        let span = view.served.iter().find(|span| span.end > Border::before(self.next));
        let Some(stretch) = span.and_then(Stretch::around) else { return Ok(false) };
        let page = executor.replica.scan_keys(stretch.start.max(self.next)..=stretch.end, PAGE_KEYS)?;
        let time_left = Command::find(b"pttl").expect("PTTL is a data command");
        for (_, key) in &page.keys {
            let found =
                executor.replica.execute(&[key], Access::Browse, now, |keys, _| time_left.run(&[b"pttl", key], keys));
            match found.map(|executed| executed.value) {
                Ok(Reply::Integer(-2)) | Err(Refusal::NotServed) => continue,
                Ok(Reply::Integer(left_ms @ 0..)) => {
                    self.keys.expiring += 1;
                    self.keys.left_ms += left_ms as u128;
                }
                // A key that is damaged, or in the middle of a merge, is there.
                _ => {}
            }
            self.keys.count += 1;
        }
        Ok(page.next.or(stretch.next()).map(|next| self.next = next).is_some())
    }
}
