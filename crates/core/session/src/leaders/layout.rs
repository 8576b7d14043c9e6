//! Which core cell leads each of Redis' hash slots.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Spans, overlap};
use cellmesh_forward::successions;
use cellmesh_map::{Cell, Map, Slot, Stretch};
use itertools::Itertools;

use super::debt::Debt;

/// A cell, and where cluster clients reach it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Node {
    pub cell: CellId,
    pub host: String,
    pub port: u16,
}

/// Neighbouring hash slots with one leader.
#[derive(Debug)]
pub(crate) struct Lead {
    pub hash_slots: RangeInclusive<u16>,
    pub leader: Node,
    /// The cells that led any of them when this one last let a client pass.
    pub former: BTreeSet<CellId>,
    /// The uptime since which this cell has named no other leader for them. After consent to a long lease, it may lie ahead.
    pub named_at: Duration,
    /// In milliseconds of uptime. The leases that this cell has consented to end within one [`LEASE`](super::lease::LEASE) from then.
    bound_until: AtomicU64,
    pub debt: Debt,
    /// In milliseconds of uptime, or 0 before the handover. For this cell's own lead, it is the end of its lease.
    confirmed_until: AtomicU64,
}

impl Lead {
    pub fn stretch(&self) -> Stretch {
        Position::of_hash_slots(self.hash_slots.clone()).into()
    }

    /// Whether the handover is over, as far as this cell has a part in it, and no other can have begun.
    #[inline]
    pub fn is_confirmed(&self, now: Duration) -> bool {
        (now.as_millis() as u64) < self.confirmed_until_ms()
    }

    pub fn confirm_until(&self, end: Duration) {
        self.confirmed_until.fetch_max(end.as_millis().try_into().unwrap_or(u64::MAX), Ordering::AcqRel);
    }

    pub fn bind_until(&self, end: Duration) {
        self.bound_until.fetch_max(end.as_millis() as u64, Ordering::AcqRel);
    }

    fn bound_until(&self) -> Duration {
        Duration::from_millis(self.bound_until.load(Ordering::Acquire))
    }

    /// A debt is not carried into a new layout, since the cell that has it may be gone. The handover is done again.
    fn settled_until_ms(&self) -> u64 {
        Some(self.confirmed_until_ms()).filter(|_| !self.debt.is_owed()).unwrap_or(0)
    }

    #[inline]
    fn confirmed_until_ms(&self) -> u64 {
        self.confirmed_until.load(Ordering::Acquire)
    }
}

/// The leads in order. It has none while no core cell is known to have a cluster port.
#[derive(Debug, Default)]
pub(crate) struct Layout {
    pub leads: Vec<Lead>,
    /// How many came before it in this run.
    pub number: u64,
}

impl Layout {
    /// Cells with the same map that take the same cells for up come to the same leaders.
    pub fn new(map: &Map, up: &BTreeSet<CellId>) -> Self {
        let node = |cell: &Cell| {
            let (host, port) = cell.spec.cluster_address.clone().filter(|_| cell.is_core() && !cell.is_retired())?;
            up.contains(cell.name()).then(|| Node { cell: cell.name().clone(), host, port })
        };
        let spares = map.cells().filter_map(node).collect_vec();
        let shares = map.slots().flat_map(|slot| {
            let homes = map.range_at(slot.stretch.start).active_homes().map(|home| map.cell(home).and_then(node));
            share_out(slot, &homes.collect_vec(), &spares)
        });
        let shares = shares.collect_vec();
        let runs = shares.chunk_by(|first, next| first.1 == next.1);
        let joined = runs.map(|run| (*run[0].0.start()..=*run[run.len() - 1].0.end(), run[0].1.clone()));
        let lead = |(hash_slots, leader)| {
            let (former, named_at, bound_until, debt, confirmed_until) = Default::default();
            Lead { hash_slots, leader, former, named_at, bound_until, debt, confirmed_until }
        };
        Self { leads: joined.map(lead).collect(), number: 0 }
    }

    /// Keeps what an earlier layout had confirmed, where the leader is the same and `may_keep` agrees.
    pub fn follow(&mut self, earlier: &Self, may_keep: impl Fn(&Lead) -> bool, now: Duration) {
        self.number = earlier.number + 1;
        for lead in &mut self.leads {
            let before = earlier.leads_in(&lead.hash_slots);
            let unconfirmed = before.iter().filter(|old| old.settled_until_ms() == 0).flat_map(|old| &old.former);
            lead.former = before.iter().map(|old| &old.leader.cell).chain(unconfirmed).cloned().collect();
            let kept = || before.iter().map(|old| Some(old).filter(|old| old.leader == lead.leader));
            let named_at = |old: &Lead| match old.leader == lead.leader {
                true => old.named_at,
                false => now.max(old.named_at).max(old.bound_until()),
            };
            lead.named_at = before.iter().map(named_at).max().unwrap_or(now);
            kept().flatten().for_each(|old| lead.bind_until(old.bound_until()));
            let until_ms = kept().map(|old| old.map_or(0, Lead::settled_until_ms)).min().filter(|_| may_keep(lead));
            *lead.confirmed_until.get_mut() = until_ms.unwrap_or(0);
        }
    }

    /// Where each leader answers from its own replica. Only that replica knows when a cluster client can read a change.
    pub fn own_parts(&self, map: &Map) -> BTreeMap<CellId, Spans> {
        let mut parts = BTreeMap::<CellId, Spans>::new();
        for lead in &self.leads {
            let (cell, span) = (&lead.leader.cell, lead.stretch().span());
            let held = map.ranges_in(lead.stretch()).filter(|range| range.active_homes().contains(cell));
            parts.entry(cell.clone()).or_default().extend(held.filter_map(|range| overlap(&range.span(), &span)));
        }
        parts
    }

    /// The start of `stretch`, up to where its first lead ends.
    pub fn clip(&self, stretch: Stretch) -> Stretch {
        let lead = self.lead_at(stretch.start);
        Stretch { end: lead.map_or(stretch.end, |lead| lead.stretch().end.min(stretch.end)), ..stretch }
    }

    pub fn lead_at(&self, position: Position) -> Option<&Lead> {
        self.leads.get(self.index_of(position.hash_slot()))
    }

    /// The uptime until which this cell's lease for a position holds, if it leads that.
    #[inline]
    pub fn led_until(&self, position: Position, own: &CellId) -> Option<Duration> {
        let lead = self.lead_at(position).filter(|lead| lead.leader.cell == *own)?;
        Some(Duration::from_millis(lead.confirmed_until_ms()))
    }

    pub fn leader_at(&self, position: Position) -> Option<&CellId> {
        self.lead_at(position).map(|lead| &lead.leader.cell)
    }

    /// All that a cell leads, in order.
    pub fn stretches_of(&self, cell: &CellId) -> Vec<Stretch> {
        self.leads.iter().filter(|lead| lead.leader.cell == *cell).map(Lead::stretch).collect()
    }

    pub fn has_same_leaders(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|layout| layout.leads.iter().map(|lead| (&lead.hash_slots, &lead.leader)));
        own.eq(other)
    }

    #[inline]
    pub fn index_of(&self, hash_slot: u16) -> usize {
        self.leads.partition_point(|lead| *lead.hash_slots.end() < hash_slot)
    }

    pub fn leads_in(&self, hash_slots: &RangeInclusive<u16>) -> &[Lead] {
        self.leads.get(self.index_of(*hash_slots.start())..=self.index_of(*hash_slots.end())).unwrap_or_default()
    }
}

/// The leaders of the hash slots that begin in a slot. A home that cannot lead is `None`.
fn share_out(slot: &Slot, homes: &[Option<Node>], spares: &[Node]) -> Vec<(RangeInclusive<u16>, Node)> {
    let spare = spares.get(slot.id as usize % spares.len().max(1));
    let pieces = successions(slot, homes.len()).filter_map(|(hash_slots, mut order)| {
        Some((hash_slots, order.find_map(|index| homes[index].as_ref()).or(spare)?.clone()))
    });
    pieces.collect()
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::HASH_SLOTS;
    use cellmesh_crdt::Tier;
    use cellmesh_map::{CellSpec, Change, ClusterId, DiskId, first_voters};

    use super::*;

    /// Three core cells that are homes of everything.
    fn map() -> Map {
        let spec =
            |name| CellSpec { cluster_address: Some((String::from(name), 1)), ..CellSpec::new(name, Tier::Core) };
        let specs = ["a", "b", "c"].map(spec);
        let mut map = Map::first(ClusterId(1), 3, &specs, &first_voters(&specs));
        for (disk, spec) in (0..).zip(specs) {
            let name = spec.name.clone();
            map.apply(&Change::Announce { spec, disk: DiskId(disk), replaces: 0 }).unwrap();
            let claims = map
                .ranges_of(&name)
                .map(|(range, own)| cellmesh_map::Claim { stretch: range.stretch, version: own.since });
            map.apply(&Change::Activate(name.clone(), claims.collect())).unwrap();
        }
        map
    }

    fn leaders(map: &Map, up: &[&str]) -> Vec<String> {
        let layout = Layout::new(map, &up.iter().map(|name| CellId::from(*name)).collect());
        assert!(layout.leads.iter().flat_map(|lead| lead.hash_slots.clone()).eq(0..HASH_SLOTS));
        (0..HASH_SLOTS).map(|hash_slot| layout.leads[layout.index_of(hash_slot)].leader.host.clone()).collect()
    }

    #[test]
    fn homes_lead_equal_parts_and_share_only_the_part_of_one_that_is_down() {
        let mut map = map();
        // Borders inside hash slots, and slots that have the start of none.
        for at in [5, 9, 1 << 50, (7 << 60) + 1, u64::MAX].map(Position) {
            map.apply(&Change::Split { slot: map.slot_at(at).id, at }).unwrap();
        }
        let (all, two) = (leaders(&map, &["a", "b", "c"]), leaders(&map, &["a", "c"]));
        for (leaders, count) in [(&all, 3), (&two, 2)] {
            let shares = leaders.iter().counts();
            assert!(shares.values().all(|share| share.abs_diff(usize::from(HASH_SLOTS) / count) < 30), "{shares:?}");
        }
        assert!(all.iter().zip(&two).all(|(before, after)| before == after || before == "b"));
    }
}
