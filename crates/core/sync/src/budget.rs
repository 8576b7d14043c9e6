//! Shares one cell's memory for syncing among its links, and a field cell's one line among its links to the core.
//!
//! A storm is admitted by shrinking every share, not by queueing links: each link is slow, so one that waits its
//! turn wastes time that it can never make up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::background::Inline;
use crate::{Background, Config, Spool};

/// The memory for frames that wait to be sent, confirmed or merged, over all the links of one cell.
pub struct Budget {
    bytes: usize,
    background: Arc<dyn Background>,
    spool: Arc<Spool>,
    busy_halves: AtomicUsize,
    /// The priority of each backlog that is filling the cell's line.
    pressing: Mutex<Vec<i64>>,
    /// Since when each link has held writers that does so now.
    holding_since: Mutex<Vec<Duration>>,
}

impl Budget {
    /// A budget of this many bytes, for links that do all their work on the thread that polls them.
    pub fn new(bytes: usize) -> Arc<Self> {
        Self::with(bytes, Arc::new(Inline), Spool::default())
    }

    /// A budget of this many bytes, for links that hand a backlog's heavy work to these threads, and keep
    /// oversize frames there.
    pub fn with(bytes: usize, background: Arc<dyn Background>, spool: Spool) -> Arc<Self> {
        Arc::new(Self {
            bytes,
            background,
            spool: Arc::new(spool),
            busy_halves: AtomicUsize::new(0),
            pressing: Mutex::default(),
            holding_since: Mutex::default(),
        })
    }

    /// Since when some link has held writers for a home that is behind.
    pub(crate) fn holding_since(&self) -> Option<Duration> {
        self.holding_since.lock().iter().min().copied()
    }
}

/// The part of the budget that one half of a link may use.
pub(crate) struct Share {
    budget: Arc<Budget>,
    busy: bool,
    pressing: Option<i64>,
    holding_since: Option<Duration>,
}

impl Share {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, busy: false, pressing: None, holding_since: None }
    }

    /// Only halves with a backlog divide the budget.
    pub fn set_busy(&mut self, busy: bool) {
        match (std::mem::replace(&mut self.busy, busy), busy) {
            (false, true) => drop(self.budget.busy_halves.fetch_add(1, Ordering::Relaxed)),
            (true, false) => drop(self.budget.busy_halves.fetch_sub(1, Ordering::Relaxed)),
            _ => (),
        }
    }

    /// Where a job runs. A light one is not worth the wait.
    pub fn threads_for(&self, is_heavy: bool) -> Arc<dyn Background> {
        if is_heavy { self.budget.background.clone() } else { Arc::new(Inline) }
    }

    pub fn spool(&self) -> Arc<Spool> {
        self.budget.spool.clone()
    }

    pub fn slowdown(&self) -> f32 {
        self.budget.background.slowdown()
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// Says whether this half is filling the cell's line, and with what priority.
    pub fn set_pressing(&mut self, priority: Option<i64>) {
        replace_entry(&self.budget.pressing, &mut self.pressing, priority);
    }

    pub fn set_holding_since(&mut self, since: Option<Duration>) {
        replace_entry(&self.budget.holding_since, &mut self.holding_since, since);
    }

    /// Whether another link is filling the cell's line with something more urgent.
    pub fn is_outranked(&self, priority: Option<i64>) -> bool {
        self.budget.pressing.lock().iter().any(|other| Some(*other) > priority && Some(*other) != self.pressing)
    }

    /// The share that this half has, or would have if it were busy.
    pub fn bytes(&self, config: &Config) -> usize {
        let halves = self.budget.busy_halves.load(Ordering::Relaxed) + usize::from(!self.busy);
        (self.budget.bytes / halves.max(1)).min(config.share_bytes_max).max(config.share_bytes_min)
    }
}

/// Changes one half's entry in a list of the cell's.
fn replace_entry<T: Copy + PartialEq>(all: &Mutex<Vec<T>>, own: &mut Option<T>, new: Option<T>) {
    if *own != new {
        let mut all = all.lock();
        all.iter().position(|other| Some(*other) == *own).map(|index| all.swap_remove(index));
        all.extend(new);
        *own = new;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set_busy(false);
        self.set_pressing(None);
        self.set_holding_since(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_of_a_storm_fit_the_budget() {
        let (budget, config) = (Budget::new(128 << 20), Config::default());
        let mut halves = Vec::from_iter((0..2 * 64).map(|_| Share::new(budget.clone())));
        halves.iter_mut().for_each(|half| half.set_busy(true));
        assert_eq!(halves.iter().map(|half| half.bytes(&config)).sum::<usize>(), 128 << 20);
        halves.truncate(4);
        assert_eq!(halves[0].bytes(&config), 32 << 20);
    }
}
