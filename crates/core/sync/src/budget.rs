//! Shares one cell's memory for syncing among its links, and a field cell's one line among its links to the core.
//!
//! A storm is admitted by shrinking every share, not by queueing links: each link is slow, so one that waits its
//! turn wastes time that it can never make up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cellmesh_replica::{Lsn, Source};
use parking_lot::{Mutex, MutexGuard};

use crate::background::Inline;
use crate::ration::Download;
use crate::send::{Crowds, Deliveries, Packing, Passing, Respite};
use crate::{Background, Config, Repair, Spool};

/// The memory for frames that wait to be sent, confirmed or merged, over all the links of one cell.
pub struct Budget {
    bytes: usize,
    background: Arc<dyn Background>,
    spool: Arc<Spool>,
    busy_halves: AtomicUsize,
    /// The priority of each backlog that is filling the cell's line.
    pressing: Mutex<Vec<i64>>,
    deliveries: Mutex<Deliveries>,
    respite: Mutex<Respite>,
    /// When a lot was last stowed or merged, and the links that pass such on.
    lot_at: Mutex<Option<Duration>>,
    passing: Mutex<Vec<Passing>>,
    /// How many halves know of a link between homes that backlogs are to wait for.
    lagging_halves: AtomicUsize,
    /// The peers that send no backlog.
    live_sources: Mutex<Vec<Source>>,
    /// Until when the cell counts as merging one.
    merges_backlog_until: Mutex<Duration>,
    crowds: Mutex<Crowds>,
    /// The links that pack a backlog.
    packings: Mutex<Vec<Packing>>,
    /// The backlogs that come from the core.
    downloads: Mutex<Vec<Download>>,
    /// The repairs that the driver has yet to hear of, and the number of all.
    repairs: Mutex<Vec<Repair>>,
    repair_count: AtomicUsize,
    pub(crate) neighbors: crate::inquiry::Neighbors,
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
            deliveries: Mutex::default(),
            respite: Mutex::default(),
            lot_at: Mutex::default(),
            passing: Mutex::default(),
            lagging_halves: AtomicUsize::new(0),
            live_sources: Mutex::default(),
            merges_backlog_until: Mutex::default(),
            crowds: Mutex::new(Crowds::new(bytes / 8)),
            packings: Mutex::default(),
            downloads: Mutex::default(),
            repairs: Mutex::default(),
            repair_count: AtomicUsize::new(0),
            neighbors: Default::default(),
        })
    }

    /// The repairs that the link to this peer has made since the last call.
    pub fn take_repairs(&self, peer: Source) -> Vec<Repair> {
        self.repairs.lock().extract_if(.., |repair| repair.peer == peer).collect()
    }

    /// How many repairs the cell's links have made.
    pub fn repair_count(&self) -> usize {
        self.repair_count.load(Ordering::Relaxed)
    }

    /// Whether some link's backlog has just been merged.
    pub fn merges_backlog(&self, now: Duration) -> bool {
        now < *self.merges_backlog_until.lock()
    }
}

/// The part of the budget that one half of a link may use.
pub(crate) struct Share {
    budget: Arc<Budget>,
    busy: bool,
    pressing: Option<i64>,
    passing: Option<Passing>,
    is_lagging: bool,
    live_source: Option<Source>,
    download: Option<Download>,
    packing: Option<Packing>,
}

impl Share {
    pub fn note_repair(&self, repair: Repair) {
        self.budget.repair_count.fetch_add(1, Ordering::Relaxed);
        self.budget.repairs.lock().push(repair);
    }

    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            busy: false,
            pressing: None,
            passing: None,
            is_lagging: false,
            live_source: None,
            download: None,
            packing: None,
        }
    }

    /// Only halves with a backlog divide the budget.
    pub fn set_busy(&mut self, busy: bool) {
        count_if(&self.budget.busy_halves, &mut self.busy, busy);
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

    pub fn set_packing(&mut self, packing: Option<Packing>) {
        replace_entry(&self.budget.packings, &mut self.packing, packing);
    }

    /// The processors that this half's packing may take.
    pub fn processors(&self) -> f64 {
        let spare = self.budget.background.processors();
        self.packing.map_or(spare, |own| own.part_of(spare, &self.budget.packings.lock()))
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// Says whether this half is filling the cell's line, and with what priority.
    pub fn set_pressing(&mut self, priority: Option<i64>) {
        replace_entry(&self.budget.pressing, &mut self.pressing, priority);
    }

    pub fn deliveries(&self) -> MutexGuard<'_, Deliveries> {
        self.budget.deliveries.lock()
    }

    pub fn note_lot(&self, now: Duration) {
        *self.budget.lot_at.lock() = Some(now);
    }

    pub fn last_lot_at(&self) -> Option<Duration> {
        *self.budget.lot_at.lock()
    }

    pub fn set_passing(&mut self, passing: Option<Passing>) {
        replace_entry(&self.budget.passing, &mut self.passing, passing);
    }

    /// Whether each link that passes a backlog on has taken all up to this place in the log, and has room for more.
    pub fn is_passed_on(&self, lsn: Lsn) -> bool {
        self.budget.passing.lock().iter().all(|passing| matches!(passing, Passing::Ready(read) if *read >= lsn))
    }

    pub fn respite(&self) -> MutexGuard<'_, Respite> {
        self.budget.respite.lock()
    }

    pub fn crowds(&self) -> MutexGuard<'_, Crowds> {
        self.budget.crowds.lock()
    }

    pub fn download(&self) -> Option<Download> {
        self.download
    }

    pub fn set_download(&mut self, download: Option<Download>) {
        replace_entry(&self.budget.downloads, &mut self.download, download);
    }

    pub fn downloads(&self) -> MutexGuard<'_, Vec<Download>> {
        self.budget.downloads.lock()
    }

    pub fn set_lagging(&mut self, is_lagging: bool) {
        count_if(&self.budget.lagging_halves, &mut self.is_lagging, is_lagging);
    }

    /// Whether a field cell's backlog is to wait, so that writers need not.
    pub fn has_lagging_home(&self) -> bool {
        self.budget.lagging_halves.load(Ordering::Relaxed) > 0
    }

    /// Names the peer, while it sends no backlog.
    pub fn set_live_source(&mut self, source: Option<Source>) {
        replace_entry(&self.budget.live_sources, &mut self.live_source, source);
    }

    pub fn is_live(&self, source: Source) -> bool {
        self.budget.live_sources.lock().contains(&source)
    }

    /// Whether the peer of this receiving half sends a backlog.
    pub fn takes_backlog(&self) -> bool {
        self.live_source.is_none()
    }

    pub fn note_backlog_merged(&self, now: Duration) {
        *self.budget.merges_backlog_until.lock() = now + crate::send::MEMORY;
    }

    pub fn merges_backlog(&self, now: Duration) -> bool {
        self.budget.merges_backlog(now)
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

/// Changes whether one half is among those that the cell counts.
fn count_if(count: &AtomicUsize, own: &mut bool, new: bool) {
    match (std::mem::replace(own, new), new) {
        (false, true) => drop(count.fetch_add(1, Ordering::Relaxed)),
        (true, false) => drop(count.fetch_sub(1, Ordering::Relaxed)),
        _ => (),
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
        self.set_passing(None);
        self.set_lagging(false);
        self.set_live_source(None);
        self.set_download(None);
        self.set_packing(None);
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
