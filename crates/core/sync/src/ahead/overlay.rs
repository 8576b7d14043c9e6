//! A key's fetched state, and the key as it would be if that were merged.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{
    Actor, Blob, Border, Closing, Closings, Frame, Key, KeyDelta, Knowledge, Memo, NAME_BYTES, Part, Position, Reach,
    Span, Unit, Vector, Version, Versions,
};
use cellmesh_replica::Replica;

use crate::fingerprint::Fingerprinter;
use crate::weight;

/// All of one key as of some knowledge, as a frame that touches it whole.
#[derive(Debug)]
pub(super) struct Fetched {
    pub frame: Frame,
    /// The closings that came with it.
    pub closings: Vec<(Span, Closing)>,
    /// The time of its latest version.
    pub latest_ms: u64,
}

impl Fetched {
    /// Versions that `base` covers need no payload, so only a key that covers it can be merged with this.
    pub fn new(key: Blob, base: Vector, upto: Vector, units: Vec<Unit>) -> Self {
        let position = Position::of(&key);
        let span = Border::around_key(position, &key);
        let latest_ms = versions(&units).map(|version| version.time_ms).max().unwrap_or(0);
        let keys = vec![KeyDelta { position, key, whole: true, units: units.into() }];
        Self { frame: Frame { span, base, upto, swept: false, keys }, closings: Vec::new(), latest_ms }
    }

    /// All of a key, unless it weighs more than this or the knowledge changes inside it.
    pub fn of(name: &Blob, key: &mut dyn Key, replica: &Replica, weight_max: usize) -> Option<Self> {
        let span = Border::around_key(Position::of(name), name);
        if replica.latest(&span).0.pieces(&span).len() > 1 {
            return None;
        }
        let (units, is_whole) = first_units(key, weight_max);
        is_whole.then(|| Self::new(name.clone(), Vector::default(), key.seen(), units))
    }

    pub fn delta(&self) -> &KeyDelta {
        &self.frame.keys[0]
    }

    pub fn knowledge(&self) -> (Span, Vector) {
        (self.frame.span.clone(), self.frame.upto.clone())
    }

    pub fn weight(&self) -> usize {
        weight::of_frame(&self.frame)
    }

    /// Equal for two states with the same live versions.
    pub fn digest(&self) -> u64 {
        let of_unit = |unit: &Unit| {
            let fingerprinter = Fingerprinter::new(&[], &unit.name);
            let versions =
                unit.parts.iter().flat_map(|part| part.versions.iter().map(|version| (&part.name, version.dot)));
            versions.fold(0, |digest, (part, dot)| digest ^ fingerprinter.of(part, dot))
        };
        self.delta().units.iter().fold(0, |digest, unit| digest ^ of_unit(unit))
    }

    /// The same for a peer that knows `base`, without the payloads that it has or has seen removed.
    pub fn for_peer(mut self, base: Vector) -> Frame {
        let parts = self.frame.keys.iter_mut().flat_map(|delta| &mut delta.units).flat_map(|unit| &mut unit.parts);
        for version in parts.flat_map(|part| &mut part.versions).filter(|version| base.has(version.dot)) {
            (version.time_ms, version.payload) = (0, Blob::default());
        }
        Frame { base, ..self.frame }
    }

    /// A frame with just the items in which the key may differ, so that the others are not passed on to every peer.
    pub fn changes_to(&self, local: &mut dyn Key) -> Frame {
        let Frame { span, upto, .. } = &self.frame;
        let (base, mut units) = (local.seen().meet(upto), BTreeMap::new());
        units.extend(self.delta().units.iter().map(|unit| (unit.name.clone(), unit.clone())));
        local.scan(&[], &mut |mine| {
            let listed = units.entry(mine.name.clone()).or_insert_with(|| Unit::named(mine.name.clone()));
            let (mut same, mut removed) = (Vec::new(), Vec::new());
            for Part { name, versions } in &mine.parts {
                let theirs = listed.versions(name);
                let is_same = versions.iter().map(|it| it.dot).eq(theirs.iter().map(|it| it.dot));
                if is_same && theirs.iter().all(|version| base.has(version.dot)) {
                    same.push(Part { name: name.clone(), versions: Versions::new() });
                } else if theirs.is_empty() && versions.iter().any(|version| upto.has(version.dot)) {
                    removed.push(Part { name: name.clone(), versions: Versions::new() });
                }
            }
            listed.set_all(same);
            listed.list_all(removed);
            ControlFlow::Continue(())
        });
        let (KeyDelta { position, key, .. }, units) = (self.delta(), units.into_values());
        let units = units.filter(|unit| !unit.parts.is_empty()).collect();
        let delta = KeyDelta { position: *position, key: key.clone(), whole: false, units };
        let keys = Vec::from_iter((!delta.units.is_empty()).then_some(delta));
        Frame { span: span.clone(), base, upto: upto.clone(), swept: true, keys }
    }
}

/// A key's units until they weigh more than this, and whether they never did.
pub(super) fn first_units(key: &mut dyn Key, weight_max: usize) -> (Vec<Unit>, bool) {
    let (mut units, mut weight) = (Vec::new(), 0);
    key.scan(&[], &mut |unit| {
        weight += weight::of_unit(unit);
        units.push(unit.clone());
        if weight > weight_max { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    (units, weight <= weight_max)
}

/// A frame that only names a key and carries a vector.
pub(super) fn bare(key: Blob, known: Vector) -> Frame {
    Fetched::new(key, known.clone(), known, Vec::new()).frame
}

/// The entries of a vector that another does not cover.
pub(super) fn beyond(vector: &Vector, known: &Vector) -> Vector {
    vector.beyond(known).collect()
}

/// All the versions of some units.
pub(super) fn versions(units: &[Unit]) -> impl Iterator<Item = &Version> {
    units.iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions)
}

/// A locked key with a fetched state merged in, unit by unit as it is read. It cannot be written.
pub(super) struct MergedKey<'a> {
    local: &'a mut dyn Key,
    merger: Merger<'a>,
    last_read: Unit,
    memo: Option<Box<dyn Memo>>,
}

struct Merger<'a> {
    fetched: &'a Fetched,
    known: Knowledge,
}

impl<'a> MergedKey<'a> {
    pub fn new(local: &'a mut dyn Key, replica: &Replica, fetched: &'a Fetched) -> Self {
        let known = replica.latest(&fetched.frame.span).0;
        Self::over(local, known, fetched)
    }

    /// `known` is the knowledge that `local` amounts to.
    pub fn over(local: &'a mut dyn Key, known: Knowledge, fetched: &'a Fetched) -> Self {
        Self { local, merger: Merger { fetched, known }, last_read: Unit::default(), memo: None }
    }
}

impl Merger<'_> {
    fn merge(&self, mut mine: Unit) -> Unit {
        let KeyDelta { position, key, units, .. } = self.fetched.delta();
        let unlisted = Unit::named(mine.name.clone());
        let listed = units.binary_search_by(|unit| unit.name.cmp(&mine.name)).map_or(&unlisted, |index| &units[index]);
        let known = self.known.at(&Border::At { position: *position, key: key.clone(), unit: mine.name.clone() });
        self.fetched.frame.merge_unit(&known, &mut mine, listed, Reach::Whole);
        mine
    }
}

impl Key for MergedKey<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.last_read = self.merger.merge(self.local.unit(name).cloned().unwrap_or_else(|| Unit::named(name.into())));
        Some(&self.last_read).filter(|unit| !unit.parts.is_empty())
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        let (merger, listed) = (&self.merger, &self.merger.fetched.delta().units);
        let mut listed = listed[listed.partition_point(|unit| *unit.name < *from)..].iter().peekable();
        let mut flow = ControlFlow::Continue(());
        let mut show = |mine: Unit| {
            let unit = merger.merge(mine);
            if unit.parts.is_empty() { ControlFlow::Continue(()) } else { visit(&unit) }
        };
        self.local.scan(from, &mut |mine| {
            let only_listed = std::iter::from_fn(|| listed.next_if(|unit| unit.name <= mine.name));
            let only_listed =
                only_listed.filter(|unit| unit.name != mine.name).map(|unit| Unit::named(unit.name.clone()));
            flow = only_listed.chain([mine.clone()]).try_for_each(&mut show);
            flow
        });
        if flow.is_continue() {
            let _ = listed.try_for_each(|unit| show(Unit::named(unit.name.clone())));
        }
    }

    fn put(&mut self, _: &[u8], _: &[u8], _: u64, _: Blob) {
        unreachable!("a read writes nothing")
    }

    fn retain(&mut self, _: &[u8], _: &[u8], _: &dyn Fn(&Version) -> bool) {
        unreachable!("a read writes nothing")
    }

    fn clear(&mut self) {
        unreachable!("a read writes nothing")
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        &mut self.memo
    }

    fn actor(&self) -> Actor {
        self.local.actor()
    }

    fn round(&mut self) -> u64 {
        self.local.round()
    }

    fn closings(&mut self) -> Closings {
        self.local.closings()
    }

    fn seen(&mut self) -> Vector {
        let Frame { span, upto, .. } = &self.merger.fetched.frame;
        self.merger.known.least(span).join(upto)
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.local.hybrid_time_ms()
    }

    fn clock_ms(&self) -> u64 {
        self.local.clock_ms()
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.local.fresh_name()
    }
}
