//! The one core cell that answers cluster clients for each hash slot, and the one that runs each key's [`deciding`] commands.
//!
//! Such a client changes cells without a word, so its session cannot travel with it. Instead a slot passes from one
//! leader to the next by a [`handover`], and a leader keeps it by a [`lease`]. It runs commands like any cell, and forwards those that it must.

mod carbons;
mod copies;
mod debt;
mod deciding;
pub(crate) mod handover;
mod layout;
mod lease;
mod missing;
mod notices;
pub(crate) mod relay;
pub(crate) mod roll;
pub(crate) mod scans;
mod silence;
pub(crate) mod walks;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use arc_swap::ArcSwap;
use cellmesh_crdt::{Actor, CellId, Span, Spans, overlap};
use cellmesh_map::{Cell, Map};
use cellmesh_mesh::Fleet;
use cellmesh_replica::Replica;
use copies::Copies;
pub(crate) use copies::{Awaited, COPY_TIME, LOOK_GAP, Uncopied};
use deciding::Deciding;
pub(crate) use deciding::{
    Decision, Doubt, Motion, Pledged, Popping, Removed, Returns, Rounds, Stake, TakeBacks, Unconfirmed, is_of_pledge,
    is_unconfirmed,
};
pub(crate) use layout::{Layout, Lead, Node};
pub(crate) use lease::{Leases, Line};
pub(crate) use missing::{Missing, WITH_A_LOST_LEADER};
pub(crate) use notices::Answers;
use parking_lot::Mutex;
use silence::Silence;

pub(crate) const NOT_TAKEN_OVER: &str = "BEHIND this key's leader has not taken over yet";

/// Slow cells give up their leads only while they are no more than one in this many.
const CORES_PER_SLOW_MIN: usize = 3;

/// A core cell that has started has by then linked to those that are running.
const LINKING_TIME: Duration = Duration::from_secs(2);

/// For this long after a cell has stopped, other cells' reports may still have it as linked.
const OLD_REPORTS_TIME: Duration = Duration::from_secs(3);

pub(crate) struct Leaders {
    cell: CellId,
    /// A session holds on to it for as long as commands that it let pass are under way.
    pub layout: ArcSwap<Layout>,
    pub copies: Copies,
    notices: Mutex<Option<notices::Batch>>,
    pub deciding: Deciding,
    pub silence: Mutex<Silence>,
    pub roll: roll::Roll,
    is_stopping: AtomicBool,
    facts: Mutex<Facts>,
    /// Whether a cluster client has come since the leases were last polled, and whether one waits for a lease.
    is_used: AtomicBool,
    is_awaited: AtomicBool,
    waker: Mutex<Option<Waker>>,
}

#[derive(Default)]
struct Facts {
    map: Option<Arc<Map>>,
    /// When this run first had one.
    mapped_at: Option<Duration>,
    linked: BTreeSet<CellId>,
    /// The cells that other core cells have links to.
    reported: BTreeSet<CellId>,
    /// The core cells that are either, and this one.
    up: BTreeSet<CellId>,
    /// The cells whose disks take no writes, or that are slow. They lead only if no other can.
    unfit: BTreeSet<CellId>,
    /// The first kind alone. A slow cell still decides.
    unwritable: BTreeSet<CellId>,
    /// Those of the linked cells and this one that have begun to stop. They too are passed over.
    stopping: BTreeSet<CellId>,
    /// Those whose link has ended since, until they are back.
    stopped: BTreeSet<CellId>,
    /// Until when each of those is still passed over.
    passed_over: BTreeMap<CellId, Duration>,
    /// The cells that were heard soon after this one's start.
    greeted: BTreeSet<CellId>,
    earlier: Vec<Weak<Layout>>,
    /// All that this cell has led since its start.
    led: Spans,
    /// It is woken for each new layout.
    watcher: Option<Waker>,
}

impl Leaders {
    pub fn new(cell: CellId, run: Actor) -> Self {
        let (layout, copies, silence, roll, is_stopping, facts, is_used, is_awaited, waker) = Default::default();
        let (deciding, notices) = (Deciding::new(run), Mutex::default());
        Self { cell, layout, copies, notices, deciding, silence, roll, is_stopping, facts, is_used, is_awaited, waker }
    }

    /// Has this cell's leases kept for a while longer.
    #[inline]
    pub fn note_use(&self, replica: &Replica) {
        if !self.is_used.load(Ordering::Relaxed) {
            replica.note_last_writes();
            self.is_used.store(true, Ordering::Relaxed);
        }
    }

    /// Says that a client waits for a lease.
    pub fn await_lease(&self) {
        if !self.is_awaited.swap(true, Ordering::AcqRel) {
            self.wake();
        }
    }

    /// Has the leases polled.
    fn wake(&self) {
        self.waker.lock().iter().for_each(Waker::wake_by_ref);
    }

    /// Whether a client has come since the last call, and whether one waits. `waker` is woken for the next that does.
    #[inline]
    fn take_use(&self, waker: &Waker) -> (bool, bool) {
        self.waker.lock().get_or_insert_with(|| waker.clone());
        let is_awaited = self.is_awaited.swap(false, Ordering::AcqRel);
        (self.is_used.swap(false, Ordering::Relaxed) || is_awaited, is_awaited)
    }

    /// The layout. `waker` is woken when there is another.
    pub fn watch(&self, waker: &Waker) -> Arc<Layout> {
        self.facts.lock().watcher = Some(waker.clone());
        self.layout.load_full()
    }

    fn note_led(&self, lead: &Lead) {
        self.facts.lock().led.insert(lead.stretch().span());
    }

    fn led_parts(&self, span: &Span) -> Vec<Span> {
        self.facts.lock().led.overlapping(span).filter_map(|led| overlap(led, span)).collect()
    }

    pub fn handle_map(&self, map: Option<Arc<Map>>, now: Duration) {
        let facts = &mut *self.facts.lock();
        facts.mapped_at = facts.mapped_at.or(map.as_ref().map(|_| now));
        facts.map = map;
        self.renew(facts, None, true, now);
    }

    pub fn handle_fleet(&self, fleet: &Fleet, now: Duration) {
        let facts = &mut *self.facts.lock();
        facts.reported = fleet.cells.iter().filter(|(_, it)| it.is_linked).map(|(cell, _)| cell.clone()).collect();
        // Where many are slow the cause is the load, and changing leaders would only add to it.
        let are_few_slow = fleet.cells.values().filter(|it| it.is_slow).count() * CORES_PER_SLOW_MIN <= facts.up.len();
        let unfit = fleet.cells.iter().filter(|(_, it)| it.is_unwritable || (it.is_slow && are_few_slow));
        let unfit = unfit.map(|(cell, _)| cell.clone()).collect();
        let is_changed = std::mem::replace(&mut facts.unfit, unfit) != facts.unfit;
        let unwritable = fleet.cells.iter().filter(|(_, it)| it.is_unwritable);
        facts.unwritable = unwritable.map(|(cell, _)| cell.clone()).collect();
        self.renew(facts, None, is_changed, now);
    }

    pub fn handle_link(&self, peer: &CellId, is_up: bool, now: Duration) {
        let facts = &mut *self.facts.lock();
        _ = if is_up { facts.linked.insert(peer.clone()) } else { facts.linked.remove(peer) };
        let has_stopped = facts.stopping.remove(peer);
        _ = if is_up { facts.stopped.remove(peer) } else { has_stopped && facts.stopped.insert(peer.clone()) };
        facts.passed_over.extend((has_stopped && !is_up).then(|| (peer.clone(), now + OLD_REPORTS_TIME)));
        self.renew(facts, Some(peer).filter(|_| is_up), has_stopped, now);
    }

    /// A cell that is still reported as linked by then has started again.
    fn heed_reports(&self, now: Duration) {
        let facts = &mut *self.facts.lock();
        if facts.passed_over.extract_if(.., |_, until| *until <= now).count() > 0 {
            self.renew(facts, None, true, now);
        }
    }

    /// This cell or a linked one has begun to stop, so its leads pass on while it can still hand them over.
    pub fn handle_stop(&self, cell: &CellId, now: Duration) {
        let facts = &mut *self.facts.lock();
        if (*cell == self.cell || facts.linked.contains(cell))
            && facts.up.contains(cell)
            && facts.stopping.insert(cell.clone())
        {
            self.is_stopping.fetch_or(*cell == self.cell, Ordering::AcqRel);
            self.deciding.stir();
            self.renew(facts, None, true, now);
        }
    }

    /// Whether that cell is heard, stays and takes writes.
    fn is_fit(&self, cell: &CellId) -> bool {
        let (is_heard, _) = self.silence.lock().of_link(cell);
        let facts = self.facts.lock();
        is_heard && !facts.stopping.contains(cell) && !facts.unwritable.contains(cell)
    }

    fn is_dark(&self, cell: &CellId) -> bool {
        let has_stopped = self.has_stopped(cell);
        self.silence.lock().is_dark(cell, has_stopped)
    }

    fn has_stopped(&self, cell: &CellId) -> bool {
        self.facts.lock().stopped.contains(cell)
    }

    /// A peer has answered, so it has given up the leases that an earlier run of this cell consented to.
    #[inline]
    pub fn note_heard(&self, peer: &CellId, now: Duration) {
        if now < handover::EARLIER_RUNS_BIND_UNTIL {
            self.facts.lock().greeted.insert(peer.clone());
        }
    }

    /// The only cells that are known to have no such lease, unless none can have one any more.
    fn released_by_earlier_runs(&self, now: Duration) -> Option<BTreeSet<CellId>> {
        (now < handover::EARLIER_RUNS_BIND_UNTIL).then(|| self.facts.lock().greeted.clone())
    }

    /// Whether no cluster port is known, and the map has yet to hear from this cell, which may have one.
    pub fn awaits_ports(&self) -> bool {
        let facts = self.facts.lock();
        let own = facts.map.as_ref().and_then(|map| map.cell(&self.cell));
        self.layout.load().leads.is_empty() && own.is_none_or(|own| own.announced == 0)
    }

    /// Whether this cell has only just started, and has yet to hear of a core cell that may be leading.
    pub fn awaits_links(&self, now: Duration) -> bool {
        let facts = self.facts.lock();
        let may_lead = |cell: &&Cell| cell.is_core() && !cell.is_retired() && cell.spec.cluster_address.is_some();
        let mut leaders = facts.map.iter().flat_map(|map| map.cells()).filter(may_lead);
        facts.mapped_at.is_some_and(|at| now < at + LINKING_TIME) && leaders.any(|it| !facts.up.contains(it.name()))
    }

    /// The core cells that are running, as far as this one knows.
    pub fn up(&self) -> BTreeSet<CellId> {
        self.facts.lock().up.clone()
    }

    /// Whether it knows of no other.
    pub fn is_alone(&self) -> bool {
        self.facts.lock().up.len() <= 1
    }

    /// The core cells that this one has a link to.
    fn linked(&self) -> BTreeSet<CellId> {
        let facts = self.facts.lock();
        &facts.up & &facts.linked
    }

    /// Whether this core cell or another has a link to that one.
    pub fn is_up(&self, cell: &CellId) -> bool {
        self.facts.lock().up.contains(cell)
    }

    /// Since when this cell has named that one for all these hash slots, if it has finished what it began as their leader.
    /// It then counts as naming that one until `bound_until` at least.
    pub fn agree(&self, hash_slots: &RangeInclusive<u16>, leader: &CellId, bound_until: Duration) -> Option<Duration> {
        let (facts, layout) = (self.facts.lock(), self.layout.load());
        let has_led = |old: Arc<Layout>| old.leads_in(hash_slots).iter().any(|lead| lead.leader.cell == self.cell);
        let leads = layout.leads_in(hash_slots);
        let agrees = leads.iter().all(|lead| lead.leader.cell == *leader)
            && (*leader == self.cell || !facts.earlier.iter().filter_map(Weak::upgrade).any(has_led));
        agrees.then_some(())?;
        leads.iter().for_each(|lead| lead.bind_until(bound_until));
        leads.iter().map(|lead| lead.named_at).max()
    }

    fn renew(&self, facts: &mut Facts, just_linked: Option<&CellId>, may_have_other_leaders: bool, now: Duration) {
        let is_core = |map: &&Arc<Map>| map.cell(&self.cell).is_some_and(|own| own.is_core());
        let Some(map) = facts.map.as_ref().filter(is_core) else { return };
        let is_up =
            |cell: &&CellId| **cell == self.cell || facts.linked.contains(cell) || facts.reported.contains(cell);
        let up: BTreeSet<_> =
            map.cells().filter(|it| it.is_core()).map(|it| it.name()).filter(is_up).cloned().collect();
        // A home that was out of reach may have led meanwhile.
        let returned = Vec::from_iter(up.difference(&facts.up).chain(just_linked.filter(|cell| up.contains(cell))));
        if !may_have_other_leaders && returned.is_empty() && up == facts.up {
            return;
        }
        facts.stopped.retain(|cell| !returned.contains(&cell));
        facts.passed_over.retain(|cell, _| facts.stopped.contains(cell));
        let mut staying = &up - &facts.stopping;
        staying.retain(|cell| !facts.passed_over.contains_key(cell));
        let fit = Some(Layout::new(map, &(&staying - &facts.unfit))).filter(|layout| !layout.leads.is_empty());
        let (mut layout, old) = (fit.unwrap_or_else(|| Layout::new(map, &up)), self.layout.load_full());
        let may_keep = |lead: &Lead| {
            map.ranges_in(lead.stretch()).all(|range| returned.iter().all(|it| range.member(it).is_none()))
        };
        if up != facts.up || !layout.has_same_leaders(&old) || !layout.leads.iter().all(may_keep) {
            layout.follow(&old, may_keep, now);
            facts.earlier.retain(|earlier| earlier.strong_count() > 0);
            facts.earlier.push(Arc::downgrade(&old));
            self.layout.store(Arc::new(layout));
            facts.watcher.take().into_iter().for_each(Waker::wake);
        }
        facts.up = up;
    }
}
