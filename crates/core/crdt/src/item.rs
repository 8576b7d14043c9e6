//! The shapes that carry both state and deltas: keys hold units, units hold parts, and parts hold versions.

use std::cmp::Ordering;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::chunks::gallop;
use crate::{Blob, Border, Dot, Position, Span, overlap};

/// The byte order of two names, mostly without a call of `memcmp`. The commonest name is empty, on which glibc's for AVX-512 is very
/// slow, and those of a counter's hundreds of parts differ in their first word.
#[inline]
pub fn compare_names(left: &[u8], right: &[u8]) -> Ordering {
    match (left.first_chunk(), right.first_chunk()) {
        (Some(one), Some(other)) if one != other => u64::from_be_bytes(*one).cmp(&u64::from_be_bytes(*other)),
        _ if left.is_empty() || right.is_empty() => left.len().cmp(&right.len()),
        _ => left.cmp(right),
    }
}

/// One live value of an item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The write that made it.
    pub dot: Dot,
    /// Hybrid time in milliseconds, or 0 where no tie needs breaking.
    pub time_ms: u64,
    /// Bytes that only the data types understand.
    pub payload: Blob,
}

/// An item's concurrent versions in order of dot: nearly always one.
pub type Versions = SmallVec<[Version; 1]>;

/// One item of a unit, such as an assignment, a counter's run or a document's edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Its name within the unit.
    pub name: Blob,
    /// Its live versions. Only a delta lists a part with none, to say that it was removed.
    pub versions: Versions,
}

/// What the names of a unit's *counts* start with. They are its last parts: small ones, and some for each writer.
///
/// No part has just this name. A delta lists it to say that it lists all the unit's counts, and that the others were removed.
pub const COUNTS: &[u8] = &[0xFF];

/// A count with so many concurrent versions is *crowded*.
pub const CROWDED_VERSIONS: usize = 5;

/// Whether this is the name of one of a unit's [counts](COUNTS).
#[inline]
pub(crate) fn is_count(part: &[u8]) -> bool {
    part.first() == COUNTS.first()
}

/// Parts to be inserted, each with the index of the old part that will follow it.
type NewParts = SmallVec<[(usize, Part); 1]>;

/// Moves an index on to where a part is or belongs among sorted ones. The nearer that is, the less it costs.
pub(crate) fn seek<'a>(parts: &'a [Part], at: &mut usize, name: &[u8]) -> Option<&'a Part> {
    *at += gallop(&parts[*at..], |part| compare_names(&part.name, name).is_lt());
    parts.get(*at).filter(|part| compare_names(&part.name, name).is_eq())
}

/// Items that only make sense together, such as one member with its score or one document.
///
/// A frame is never cut inside a unit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unit {
    /// Its name within the key.
    pub name: Blob,
    /// Its parts, in order of name. A delta lists only the touched ones.
    pub parts: SmallVec<[Part; 1]>,
}

impl Unit {
    /// A unit with no parts.
    pub fn named(name: Blob) -> Self {
        Self { name, parts: SmallVec::new() }
    }

    /// The live versions of one part, perhaps none.
    #[inline]
    pub fn versions(&self, part: &[u8]) -> &[Version] {
        self.find(part).map_or(&[], |index| &self.parts[index].versions)
    }

    /// The index of a part, or else the index where it belongs.
    #[inline]
    pub fn find(&self, part: &[u8]) -> Result<usize, usize> {
        self.parts.binary_search_by(|candidate| compare_names(&candidate.name, part))
    }

    /// Those of its parts that have the names of these, which come in order of name.
    #[inline]
    pub fn parts_like<'a>(&'a self, listed: &'a [Part]) -> impl Iterator<Item = &'a Part> {
        let mut at = 0;
        listed.iter().filter_map(move |part| seek(&self.parts, &mut at, &part.name))
    }

    /// Its [counts](COUNTS).
    #[inline]
    pub fn counts(&self) -> &[Part] {
        &self.parts[gallop(&self.parts, |part| !is_count(&part.name))..]
    }

    /// Whether this unit of a delta lists all its [counts](COUNTS).
    #[inline]
    pub fn lists_all_counts(&self) -> bool {
        self.counts().first().is_some_and(|first| first.name.len() == COUNTS.len())
    }

    /// Whether one of its counts is [crowded](CROWDED_VERSIONS).
    #[inline]
    pub fn has_crowded_count(&self) -> bool {
        self.counts().iter().any(|part| part.versions.len() >= CROWDED_VERSIONS)
    }

    /// Replaces one part of a state, which keeps no part without versions.
    pub fn set(&mut self, part: Part) {
        if !part.versions.is_empty() {
            self.list(part);
        } else if let Ok(index) = self.find(&part.name) {
            self.parts.remove(index);
        }
    }

    /// Replaces one part of a delta, which lists removed parts too.
    pub fn list(&mut self, part: Part) {
        match self.find(&part.name) {
            Ok(index) => self.parts[index] = part,
            Err(index) => self.parts.insert(index, part),
        }
    }

    /// Replaces parts of a state, which come in order of name. It moves the others once, not once for each.
    pub fn set_all(&mut self, parts: impl IntoIterator<Item = Part>) {
        let (mut new, mut first_emptied, mut at) = (NewParts::new(), None, 0);
        for part in parts {
            match self.seek(&mut at, &part.name) {
                Some(old) => {
                    first_emptied = first_emptied.or(part.versions.is_empty().then_some(at));
                    old.versions = part.versions;
                }
                None => new.extend((!part.versions.is_empty()).then_some((at, part))),
            }
        }
        self.insert_all(new);
        if let Some(first) = first_emptied {
            let mut kept = first;
            for index in first..self.parts.len() {
                if !self.parts[index].versions.is_empty() {
                    self.parts.swap(kept, index);
                    kept += 1;
                }
            }
            self.parts.truncate(kept);
        }
    }

    /// The same for a delta, which lists removed parts too.
    pub fn list_all(&mut self, parts: impl IntoIterator<Item = Part>) {
        let (mut new, mut at) = (NewParts::new(), 0);
        for part in parts {
            match self.seek(&mut at, &part.name) {
                Some(old) => *old = part,
                None => new.push((at, part)),
            }
        }
        self.insert_all(new);
    }

    /// The same with copies of a later delta's parts. `note` is given each, and the part that it replaces.
    ///
    /// A busy unit is listed again and again for each link, mostly with the same names, so those are not copied.
    pub fn list_copies<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a Part>,
        mut note: impl FnMut(&Part, Option<&Part>),
    ) {
        let (mut new, mut at) = (NewParts::new(), 0);
        for part in parts {
            let is_next = self.parts.get(at).is_some_and(|next| next.name == part.name);
            if is_next || self.seek(&mut at, &part.name).is_some() {
                let old = &mut self.parts[at];
                note(part, Some(old));
                old.versions.clone_from(&part.versions);
                at += 1;
            } else {
                note(part, None);
                new.push((at, part.clone()));
            }
        }
        self.insert_all(new);
    }

    /// Moves an index on to where a part is or belongs, and gives the part if it is there.
    fn seek(&mut self, at: &mut usize, name: &[u8]) -> Option<&mut Part> {
        seek(&self.parts, at, name).is_some().then(|| &mut self.parts[*at])
    }

    fn insert_all(&mut self, mut new: NewParts) {
        if let [_] = *new {
            return new.into_iter().for_each(|(at, part)| self.parts.insert(at, part));
        }
        let mut end = self.parts.len();
        self.parts.resize_with(end + new.len(), Part::default);
        while let Some((at, part)) = new.pop() {
            let shift = new.len() + 1;
            (at..end).rev().for_each(|index| self.parts.swap(index, index + shift));
            (self.parts[at + shift - 1], end) = (part, at);
        }
    }

    /// The bytes of its names and payloads.
    pub fn content_bytes(&self) -> usize {
        let payloads = |part: &Part| part.versions.iter().map(|version| version.payload.len()).sum::<usize>();
        self.name.len() + self.parts.iter().map(|part| part.name.len() + payloads(part)).sum::<usize>()
    }
}

/// The touched items of one key, each with all its live versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDelta {
    /// The key's position.
    pub position: Position,
    /// The key.
    pub key: Blob,
    /// Whether every item of the key within the frame's span is touched, so that unlisted ones were removed.
    pub whole: bool,
    /// The touched units, in order of name.
    pub units: SmallVec<[Unit; 1]>,
}

impl KeyDelta {
    /// What deltas are sorted by.
    pub fn order(&self) -> (Position, &[u8]) {
        (self.position, &self.key)
    }

    /// Lays a later delta of the same key and span over this one.
    pub fn absorb(&mut self, later: Self) {
        if later.whole {
            *self = later;
            return;
        }
        let Some(first) = later.units.first() else { return };
        let overlapping = Vec::from_iter(self.units.drain(self.units.partition_point(|unit| unit.name < first.name)..));
        let pairs = overlapping.into_iter().merge_join_by(later.units, |earlier, later| earlier.name.cmp(&later.name));
        let overlay = |mut earlier: Unit, later: Unit| {
            earlier.list_all(later.parts);
            earlier
        };
        self.units.extend(pairs.map(|pair| pair.reduce(overlay)));
    }

    /// Merges two sorted lists of deltas. The later list's parts win.
    pub fn merge(earlier: Vec<Self>, later: Vec<Self>) -> Vec<Self> {
        if earlier.is_empty() || later.is_empty() {
            return if earlier.is_empty() { later } else { earlier };
        }
        let pairs = earlier.into_iter().merge_join_by(later, |left, right| left.order().cmp(&right.order()));
        let merge = |mut left: Self, right: Self| {
            let units =
                std::mem::take(&mut left.units).into_iter().merge_join_by(right.units, |a, b| a.name.cmp(&b.name));
            let list_all = |mut unit: Unit, other: Unit| {
                unit.list_all(other.parts);
                unit
            };
            left.units = units.map(|pair| pair.reduce(list_all)).collect();
            left
        };
        pairs.map(|pair| pair.reduce(merge)).collect()
    }

    /// What of this delta lies in the span, unless that is nothing: whether it is whole, and its units.
    pub fn units_within(&self, span: &Span) -> Option<(bool, &[Unit])> {
        let units_before =
            |border: &Border| self.units.partition_point(|unit| !border.precedes(self.position, &self.key, &unit.name));
        let units = self.units.get(units_before(&span.start)..units_before(&span.end))?;
        let whole = self.whole && overlap(span, &Border::around_key(self.position, &self.key)).is_some();
        (whole || !units.is_empty()).then_some((whole, units))
    }

    /// A copy of that.
    pub fn within(&self, span: &Span) -> Option<Self> {
        let (whole, units) = self.units_within(span)?;
        Some(Self { position: self.position, key: self.key.clone(), whole, units: units.iter().cloned().collect() })
    }

    /// The parts of sorted deltas that lie in the span.
    pub fn all_within<'a>(sorted: &'a [Self], span: &'a Span) -> impl Iterator<Item = Self> + 'a {
        Self::reaching(sorted, span).filter_map(|delta| delta.within(span))
    }

    /// Those of the sorted deltas that may have something in the span.
    pub fn reaching<'a>(sorted: &'a [Self], span: &'a Span) -> impl Iterator<Item = &'a Self> {
        let before = |position: Position| sorted.partition_point(|delta| delta.position < position);
        let rest = &sorted[span.start.position().map_or(sorted.len(), before)..];
        rest.iter().take_while(|delta| !span.end.precedes(delta.position, &delta.key, &[]))
    }

    /// The bytes of its key, names and payloads.
    pub fn content_bytes(&self) -> usize {
        self.key.len() + self.units.iter().map(Unit::content_bytes).sum::<usize>()
    }
}
