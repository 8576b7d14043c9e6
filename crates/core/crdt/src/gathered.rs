//! Changes to units of many parts, put off so that they can be made in one pass.

use std::collections::BTreeMap;

use crate::{Blob, Part, Unit, Version, Versions};

/// With fewer parts than this, moving them for each change costs less than gathering the changes.
const PARTS_MIN: usize = 256;

/// What a [`Key`](crate::Key) has been told to change, and must change before it is next read.
#[derive(Debug, Default)]
pub struct Gathered(BTreeMap<Blob, BTreeMap<Blob, Versions>>);

impl Gathered {
    /// Whether changes to this unit are worth gathering.
    pub fn suits(unit: &Unit) -> bool {
        unit.parts.len() >= PARTS_MIN
    }

    /// Whether no change waits.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A part's versions as they will be.
    pub fn versions<'a>(&'a self, unit: &'a Unit, part: &[u8]) -> &'a [Version] {
        let gathered = self.0.get(&unit.name).and_then(|parts| parts.get(&Blob::from(part)));
        gathered.map_or_else(|| unit.versions(part), Versions::as_slice)
    }

    /// Notes what a part is to become.
    pub fn set(&mut self, unit: &[u8], part: Part) {
        self.0.entry(unit.into()).or_default().insert(part.name, part.versions);
    }

    /// The changes as deltas, for [`Unit::set_all`].
    pub fn take(&mut self) -> impl Iterator<Item = Unit> + use<> {
        let parts = |parts: BTreeMap<_, _>| parts.into_iter().map(|(name, versions)| Part { name, versions }).collect();
        std::mem::take(&mut self.0).into_iter().map(move |(name, changes)| Unit { name, parts: parts(changes) })
    }
}
