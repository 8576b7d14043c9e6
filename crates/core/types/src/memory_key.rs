//! A key that lives only in memory: a place to work out what a removal would leave, without making it.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use cellmesh_crdt::{
    Actor, Blob, Closings, Dot, Gathered, Key, Memo, NAME_BYTES, Part, Unit, Vector, Version, protocol,
};
use smallvec::{SmallVec, smallvec};

/// What a cell tells a key about itself.
#[derive(Clone, Debug)]
pub(crate) struct Surroundings {
    pub(crate) actor: Actor,
    pub(crate) seen: Vector,
    pub(crate) closings: Closings,
    pub(crate) clock_ms: u64,
    pub(crate) hybrid_time_ms: u64,
    pub(crate) names_made: u64,
}

impl Surroundings {
    /// What it takes to read and remove as `key` does.
    pub(crate) fn of(key: &mut dyn Key) -> Self {
        let (actor, closings, clock_ms) = (key.actor(), key.closings(), key.clock_ms());
        Self { actor, seen: Vector::default(), closings, clock_ms, hybrid_time_ms: 0, names_made: 0 }
    }
}

pub(crate) struct MemoryKey {
    pub(crate) surroundings: Surroundings,
    /// Ordered by plain bytes, which is how lookups compare.
    units: BTreeMap<Box<[u8]>, Unit>,
    /// The most items that a deletion may change.
    pub(crate) deletions_max: usize,
    /// The latest protocol that it allows.
    pub(crate) protocol: u8,
    gathered: Gathered,
    memo: Option<Box<dyn Memo>>,
    /// The unit and part of each item that holds a pending dot.
    written: SmallVec<[(Blob, Blob); 2]>,
}

impl MemoryKey {
    pub(crate) fn new(surroundings: Surroundings) -> Self {
        Self {
            surroundings,
            units: BTreeMap::new(),
            deletions_max: usize::MAX,
            protocol: u8::MAX,
            gathered: Gathered::default(),
            memo: None,
            written: SmallVec::new(),
        }
    }

    /// An empty key of no cell.
    pub(crate) fn blank() -> Self {
        let (seen, closings, clock_ms, hybrid_time_ms, names_made) = Default::default();
        Self::new(Surroundings { actor: Actor::from_random(0), seen, closings, clock_ms, hybrid_time_ms, names_made })
    }

    /// An empty key that reads and removes as `key` does.
    pub(crate) fn beside(key: &mut dyn Key) -> Self {
        let protocol = (0..=protocol::latest()).rfind(|protocol| key.allows(*protocol)).unwrap_or(0);
        Self { protocol, ..Self::new(Surroundings::of(key)) }
    }

    /// The units as they were at the last read or commit.
    pub(crate) fn units(&self) -> impl ExactSizeIterator<Item = &Unit> {
        self.units.values()
    }

    pub(crate) fn replace_unit(&mut self, unit: Unit) {
        self.catch_up();
        self.change(&unit.name.clone(), |old| *old = unit);
    }

    /// Ends the key, and gives one unit of it.
    pub(crate) fn into_unit(mut self, name: &[u8]) -> Option<Unit> {
        self.catch_up();
        self.units.remove(name)
    }

    /// Numbers the pending versions.
    pub(crate) fn commit(&mut self, dot: Dot) {
        self.catch_up();
        for (name, part) in self.written.drain(..) {
            let part = self.units.get_mut(&*name).and_then(|unit| unit.find(&part).ok().map(|at| &mut unit.parts[at]));
            let pending = part.into_iter().flat_map(|part| &mut part.versions).filter(|it| it.dot.is_pending());
            pending.for_each(|version| version.dot = dot);
        }
    }

    fn set(&mut self, unit: &[u8], part: Part) {
        if self.units.get(unit).is_some_and(Gathered::suits) {
            self.gathered.set(unit, part);
        } else {
            self.change(unit, |unit| unit.set(part));
        }
    }

    fn catch_up(&mut self) {
        self.gathered.take().for_each(|Unit { name, parts }| self.change(&name, |unit| unit.set_all(parts)));
    }

    fn change(&mut self, name: &[u8], change: impl FnOnce(&mut Unit)) {
        let unit = self.units.entry(name.into()).or_insert_with(|| Unit::named(name.into()));
        if let Some(memo) = &mut self.memo {
            memo.before_change(unit);
        }
        change(unit);
        if let Some(memo) = &mut self.memo {
            memo.after_change(unit);
        }
        if unit.parts.is_empty() {
            self.units.remove(name);
        }
    }
}

impl Key for MemoryKey {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.catch_up();
        self.units.get(name)
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.catch_up();
        let _ = self
            .units
            .range::<[u8], _>((Bound::Included(from), Bound::Unbounded))
            .try_for_each(|(_, unit)| visit(unit));
    }

    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.written.push((unit.into(), part.into()));
        let version = Version { dot: Dot::pending(self.surroundings.actor), time_ms, payload };
        self.set(unit, Part { name: part.into(), versions: smallvec![version] });
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        let versions = self.units.get(unit).map_or(&[][..], |unit| self.gathered.versions(unit, part));
        let versions = versions.iter().filter(|version| keep(version)).cloned().collect();
        self.set(unit, Part { name: part.into(), versions });
    }

    fn clear(&mut self) {
        (self.units, self.gathered, self.memo, self.written) = Default::default();
    }

    fn number_pending(&mut self) -> Dot {
        self.catch_up();
        let Surroundings { actor, seen, .. } = &mut self.surroundings;
        let dot = Dot { actor: *actor, sequence: seen.get(*actor) + 1 };
        *seen = seen.with(dot);
        self.commit(dot);
        dot
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.catch_up();
        &mut self.memo
    }

    fn has_room_to_delete(&self, count: usize, _bytes: usize) -> bool {
        count <= self.deletions_max
    }

    /// It is made from a key that has passed that check.
    fn refuse_lost(&mut self, _: &dyn Fn(&[u8], &[u8]) -> bool) {}

    fn actor(&self) -> Actor {
        self.surroundings.actor
    }

    fn round(&mut self) -> u64 {
        self.surroundings.seen.get(Actor::ROUND)
    }

    fn closings(&mut self) -> Closings {
        self.surroundings.closings.clone()
    }

    fn seen(&mut self) -> Vector {
        self.surroundings.seen.clone()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.surroundings.hybrid_time_ms
    }

    fn clock_ms(&self) -> u64 {
        self.surroundings.clock_ms
    }

    fn allows(&self, protocol: u8) -> bool {
        protocol <= self.protocol
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.surroundings.names_made += 1;
        (u128::from(self.surroundings.actor.0) << u64::BITS | u128::from(self.surroundings.names_made)).to_be_bytes()
    }
}
