//! A key's fetched state.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{
    Blob, Border, Frame, Key, KeyDelta, Part, Position, Removals, Span, Unit, Vector, Version, Versions,
};
use cellmesh_replica::Replica;
use cellmesh_sync::fetch;

/// An answer names every member of its key, so a larger key comes as frames, which bring only what differs.
pub(crate) const UNITS_MAX: usize = 256;

/// All of one key as of some knowledge, as a frame that touches it whole.
#[derive(Clone, Debug)]
pub(crate) struct Fetched {
    pub frame: Frame,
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
        Self { frame: Frame { keys, ..Frame::rise(span, base, upto) }, latest_ms }
    }

    /// All of a key, unless it is large, weighs more than this, has lost a payload, or the knowledge changes inside it.
    pub fn of(name: &Blob, key: &mut dyn Key, replica: &Replica, weight_max: usize) -> Option<Self> {
        let span = Border::around_key(Position::of(name), name);
        if replica.knowledge_of_locked(&span).pieces(&span).len() > 1 {
            return None;
        }
        let (mut units, mut weight) = (Vec::new(), 0);
        let fits = |units: &[Unit], weight| units.len() <= UNITS_MAX && weight <= weight_max;
        key.scan(&[], &mut |unit| {
            weight += fetch::weight(unit);
            units.push(unit.clone());
            if fits(&units, weight) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let is_sound = !versions(&units).any(Version::is_lost);
        (fits(&units, weight) && is_sound).then(|| Self::new(name.clone(), Vector::default(), key.seen(), units))
    }

    pub fn delta(&self) -> &KeyDelta {
        &self.frame.keys[0]
    }

    pub fn knowledge(&self) -> (Span, Vector) {
        (self.frame.span.clone(), self.frame.upto.clone())
    }

    pub fn weight(&self) -> usize {
        size_of::<Self>() + size_of::<KeyDelta>() + self.delta().units.iter().map(fetch::weight).sum::<usize>()
    }

    /// Equal for two states with the same live versions.
    pub fn digest(&self) -> u64 {
        self.delta().units.iter().fold(0, |digest, unit| digest ^ fetch::digest(unit))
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
        // The payloads under its own base may be left out, and the key may have been dropped since it covered that.
        let (base, mut units) = (local.seen().join(&self.frame.base).meet(upto), BTreeMap::new());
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
        Frame { span: span.clone(), base, upto: upto.clone(), swept: true, keys, removals: Removals::unknown(upto) }
    }
}

/// A frame that only names a key and carries a vector.
pub(crate) fn bare(key: Blob, known: Vector) -> Frame {
    Fetched::new(key, known.clone(), known, Vec::new()).frame
}

/// All the versions of some units.
pub(crate) fn versions(units: &[Unit]) -> impl Iterator<Item = &Version> {
    units.iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions)
}
