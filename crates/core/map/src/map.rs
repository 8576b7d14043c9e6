//! The map's contents, and the questions that it answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cellmesh_crdt::{CellId, Position, Span, Spans, overlap};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::policy::Policy;
use crate::{Cell, Member, Range, Status, Stretch};

/// Counts the changes to a map. The first map has version 1.
pub type Version = u64;

const GENERATION_SHIFT: u32 = 32;

/// Versions that differ above this bit may come from different histories, so no diff leads from one to the other.
pub(crate) const BRANCH_SHIFT: u32 = 20;

/// The start of 2026, from which foundings are dated.
const FIRST_UNIX_SECOND: u64 = 1_767_225_600;
/// Each second has a branch. That leaves half of a generation's branches for [`Change::Outlive`](crate::Change::Outlive).
const SECONDS_PER_GENERATION: u64 = 1024;

/// The least generation of voters that are founded again at this time.
pub fn generation_at(unix_seconds: u64) -> u64 {
    unix_seconds.saturating_sub(FIRST_UNIX_SECOND) / SECONDS_PER_GENERATION
}

/// The [generation](Map::generation) of the map with this version.
pub fn generation_of(version: Version) -> u64 {
    version >> GENERATION_SHIFT
}

/// Names a slot. The lower half of a split keeps the name.
pub type SlotId = u32;

/// The most core cells that vote on the map.
pub const VOTERS_MAX: usize = 5;

/// What each step of the operator's priority adds in [`Map::send_order`].
pub const RANKS_PER_PRIORITY: i64 = 32;

/// Differs from cluster to cluster, so that cells of different clusters never mix their data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// A stretch of the ring and the core cells that are meant to keep it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Its name.
    pub id: SlotId,
    /// Its positions.
    pub stretch: Stretch,
    /// Its homes once every move has ended. The replica lists of its ranges say how far the moves have come.
    pub homes: Vec<CellId>,
    /// The version in which an operator last moved it.
    pub(crate) moved_by_hand: Version,
    pub(crate) changed: Version,
}

/// One version of the map. Clones share nearly all their memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    pub(crate) cluster: ClusterId,
    pub(crate) version: Version,
    pub(crate) policy: Arc<Policy>,
    pub(crate) cells: BTreeMap<CellId, Arc<Cell>>,
    /// By first position. They tile the ring.
    pub(crate) slots: BTreeMap<Position, Arc<Slot>>,
    /// By first position. They tile each slot.
    pub(crate) ranges: BTreeMap<Position, Arc<Range>>,
    /// The hash slots in which `MULTI` has run on some tag, with the versions that noted so.
    pub(crate) pins: Arc<BTreeMap<u16, Version>>,
    /// The [remembered](crate::tokens) tokens of [`Change::Once`](crate::Change::Once), oldest first, with the versions that they made.
    pub(crate) tokens: VecDeque<(u64, Version)>,
}

impl Map {
    /// The cluster that it describes.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Its version.
    pub fn version(&self) -> Version {
        self.version
    }

    /// How often the voters were restored after the loss of their majority.
    pub fn generation(&self) -> u64 {
        generation_of(self.version)
    }

    /// The version at which this generation began.
    pub fn founded_at(&self) -> Version {
        self.generation() << GENERATION_SHIFT
    }

    /// Starts the next generation with these voters. Its versions beat all that the lost majority may have made.
    pub fn refound(&mut self, voters: Vec<CellId>) {
        self.refound_as(voters, self.generation() + 1, 0);
    }

    /// Starts a later generation, at a branch that rises with the time.
    ///
    /// Voters that are restored twice from the same backups must not number their maps alike, since versions name purses.
    pub fn refound_as(&mut self, voters: Vec<CellId>, generation: u64, unix_seconds: u64) {
        // A founding soon after another is one generation ahead of the time.
        let begins_at = FIRST_UNIX_SECOND + (generation - 1) * SECONDS_PER_GENERATION;
        let branch = unix_seconds.saturating_sub(begins_at).min(2 * SECONDS_PER_GENERATION);
        self.version = (generation << GENERATION_SHIFT) + (branch << BRANCH_SHIFT);
        self.policy_mut().voters = voters;
        self.await_field_cells();
    }

    /// Jumps to a new branch past this version, if the map had not reached it. A later generation is left to win.
    pub(crate) fn outlive(&mut self, seen: Version) {
        let next = ((seen >> BRANCH_SHIFT) + 1).saturating_mul(1 << BRANCH_SHIFT);
        if self.version <= seen && next >> GENERATION_SHIFT == self.generation() {
            self.version = next;
            self.policy_mut();
        }
    }

    /// How many homes each slot should have, where there are that many core cells.
    pub fn copies(&self) -> usize {
        self.policy.copies
    }

    /// The core cells that vote on changes.
    pub fn voters(&self) -> &[CellId] {
        &self.policy.voters
    }

    /// Whether the balancer may split and move slots.
    pub fn is_balancing(&self) -> bool {
        self.policy.balancing
    }

    /// The order in which backlogs cross links, highest first. All that is not listed has priority 0.
    pub fn priorities(&self) -> impl Iterator<Item = (&Span, i64)> {
        self.policy.priorities.iter().map(|(span, priority)| (span, *priority))
    }

    /// The rank of each stretch when a backlog crosses a link, highest first, and 0 where none is listed.
    /// Later entries win.
    ///
    /// The operator's priority decides. At equal priority, what more field cells hold goes first: they can only start
    /// to download it once it is uploaded, and their links would idle meanwhile.
    pub fn send_order(&self) -> Vec<(Span, i64)> {
        let mut order = Vec::new();
        for range in self.ranges() {
            let holders = range.members().len() - range.homes().len();
            let (span, reach) = (range.span(), i64::from(holders.max(1).ilog2()));
            order.extend((reach > 0).then(|| (span.clone(), reach)));
            let set = self.policy.priorities.overlapping(&span);
            order.extend(set.filter_map(|(piece, priority)| {
                Some((overlap(piece, &span)?, priority.saturating_mul(RANKS_PER_PRIORITY).saturating_add(reach)))
            }));
        }
        order
    }

    /// Every cell in order of name, retired ones too.
    pub fn cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.values().map(Arc::as_ref).filter(|cell| !self.hides(cell))
    }

    /// The cell with this name.
    pub fn cell(&self, name: &CellId) -> Option<&Cell> {
        self.cells.get(name).map(Arc::as_ref).filter(|cell| !self.hides(cell))
    }

    /// Whether either cell lists the other as a neighbour.
    pub fn are_neighbors(&self, one: &CellId, other: &CellId) -> bool {
        let lists = |from: &CellId, to: &CellId| self.cell(from).is_some_and(|cell| cell.spec.neighbors.contains(to));
        lists(one, other) || lists(other, one)
    }

    /// This cell, and the field cells that chains of neighbours join to it.
    pub fn neighborhood(&self, name: &CellId) -> BTreeSet<CellId> {
        let (mut found, mut unvisited) = (BTreeSet::from([name.clone()]), Vec::from_iter(self.cell(name)));
        while let Some(near) = unvisited.pop() {
            let is_neighbor = |other: &&Cell| {
                near.spec.neighbors.contains(other.name()) || other.spec.neighbors.contains(near.name())
            };
            let neighbors = self.cells().filter(|other| !other.is_core()).filter(is_neighbor);
            unvisited.extend(neighbors.filter(|other| found.insert(other.name().clone())));
        }
        found
    }

    /// Every slot, in ring order.
    pub fn slots(&self) -> impl ExactSizeIterator<Item = &Slot> {
        self.slots.values().map(Arc::as_ref)
    }

    /// The slot with this name.
    pub fn slot(&self, id: SlotId) -> Option<&Slot> {
        self.slots().find(|slot| slot.id == id)
    }

    /// The slot that the position lies in.
    pub fn slot_at(&self, position: Position) -> &Slot {
        self.slots.range(..=position).next_back().expect("slots tile the ring").1
    }

    /// Every map range, in ring order.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = &Range> {
        self.ranges.values().map(Arc::as_ref)
    }

    /// The map range that the position lies in.
    pub fn range_at(&self, position: Position) -> &Range {
        self.ranges.range(..=position).next_back().expect("ranges tile the ring").1
    }

    /// The map ranges that overlap the stretch, in ring order.
    pub fn ranges_in(&self, stretch: Stretch) -> impl Iterator<Item = &Range> {
        let first = self.range_at(stretch.start).stretch.start;
        self.ranges.range(first..=stretch.end).map(|(_, range)| range.as_ref())
    }

    /// The map ranges that overlap any of the spans. One that overlaps several comes once.
    pub fn ranges_over<'a>(&'a self, spans: &'a Spans) -> impl Iterator<Item = &'a Range> {
        let ranges = spans.iter().filter_map(Stretch::around).flat_map(|stretch| self.ranges_in(stretch));
        ranges.dedup_by(|left, right| left.stretch == right.stretch)
    }

    /// The map ranges that list the cell, each with its entry.
    pub fn ranges_of<'a>(&'a self, cell: &'a CellId) -> impl Iterator<Item = (&'a Range, &'a Member)> {
        self.ranges().filter_map(|range| Some((range, range.member(cell)?)))
    }

    /// What the cell holds or is a home of, less what it is leaving.
    pub fn held_by(&self, cell: &CellId) -> Spans {
        let staying = self.ranges_of(cell).filter(|(_, member)| member.status != Status::Leaving);
        staying.map(|(range, _)| range.span()).collect()
    }

    /// The range's homes in the order of its tree: active, joining, then leaving, and as the slot lists them.
    pub fn homes<'a>(&self, range: &'a Range) -> Vec<&'a Member> {
        let wanted = &self.slot_at(range.stretch.start).homes;
        let place = |member: &Member| wanted.iter().position(|home| *home == member.cell).unwrap_or(usize::MAX);
        range.homes().sorted_by_key(|member| (member.status, place(member))).collect()
    }

    /// Whether one of the slot's homes is not current yet.
    pub fn is_filling(&self, slot: &Slot) -> bool {
        slot.homes.iter().any(|home| !self.is_current(slot, home))
    }

    /// The core cells that the slot is leaving. Each may have writes that no other has, until it has handed over.
    pub fn former_homes(&self, slot: &Slot) -> Vec<&CellId> {
        let listed = self.ranges_in(slot.stretch).flat_map(Range::members).map(|member| &member.cell);
        listed.filter(|cell| self.cells[*cell].is_core() && !slot.homes.contains(cell)).unique().collect()
    }

    /// Whether the cell is an active home of all the slot's ranges.
    pub fn is_current(&self, slot: &Slot, cell: &CellId) -> bool {
        self.ranges_in(slot.stretch).all(|range| range.member(cell).is_some_and(Member::is_active_home))
    }

    /// Whether the balancer keeps every tag in this hash slot whole, because `MULTI` has run on one of them.
    pub fn is_pinned(&self, hash_slot: u16) -> bool {
        self.pins.contains_key(&hash_slot)
    }

    // Every edit goes through one of these, which stamp the entry so that diffs find it.

    pub(crate) fn policy_mut(&mut self) -> &mut Policy {
        let policy = Arc::make_mut(&mut self.policy);
        policy.changed = self.version;
        policy
    }

    pub(crate) fn cell_mut(&mut self, name: &CellId) -> &mut Cell {
        let cell = Arc::make_mut(self.cells.get_mut(name).expect("the cell was looked up before"));
        cell.changed = self.version;
        cell
    }

    pub(crate) fn slot_mut(&mut self, start: Position) -> &mut Slot {
        let slot = Arc::make_mut(self.slots.get_mut(&start).expect("a slot starts here"));
        slot.changed = self.version;
        slot
    }

    pub(crate) fn range_mut(&mut self, start: Position) -> &mut Range {
        let range = Arc::make_mut(self.ranges.get_mut(&start).expect("a range starts here"));
        range.changed = self.version;
        range
    }

    /// The first positions of the ranges that overlap the stretch and pass the test.
    pub(crate) fn select(&self, stretch: Stretch, test: impl Fn(&Range) -> bool) -> Vec<Position> {
        self.ranges_in(stretch).filter(|range| test(range)).map(|range| range.stretch.start).collect()
    }

    /// Makes a range start at this position.
    pub(crate) fn add_border(&mut self, at: Position) {
        if let Some((lower, upper)) = self.range_at(at).stretch.split(at) {
            let version = self.version;
            let range = self.range_mut(lower.start);
            (range.stretch, range.rebuilt) = (lower, version);
            let upper = Range { stretch: upper, ..range.clone() };
            self.ranges.insert(at, Arc::new(upper));
        }
    }
}
