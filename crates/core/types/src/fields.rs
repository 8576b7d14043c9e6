//! Chosen values of documents or hashes, for indexes and queries.
//!
//! What a key shows can change with no write: a deadline passes, or a round's closing shows that a fold came too late. So
//! an index needs a key's [`Prospect`], which is all that its units may come to show.

use std::hash::{Hash, Hasher};

use cellmesh_crdt::{Actor, Blob, Closing, Closings, Dot, Key, Unit, Vector, Version};
use itertools::Itertools;
use smallvec::SmallVec;
use xxhash_rust::xxh3::Xxh3Default;

use crate::entry::Entry;
use crate::json::DocumentPaths;
use crate::kind::Kind;
use crate::memory_key::MemoryKey;
use crate::number::{Item, Number, Role, number_parts};
use crate::{ERASURE_UNIT, EXPIRY_UNIT, KEY_SEAL_UNIT, expiry, value};

/// A key whose writes end at more different times than this is not worked out in advance.
const ENDS_MAX: usize = 8;

/// For each path, the text of that field of a hash, or the JSON of each of its matches in a document.
pub type Found = Vec<SmallVec<[Blob; 1]>>;

/// A path visits more of a document than one command may, so its matches are not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooBroad;

/// Some fields of hashes, or paths into documents.
#[derive(Debug)]
pub struct Fields(Paths);

#[derive(Debug)]
enum Paths {
    /// The names of the fields' units.
    Hash(Vec<Blob>),
    Document(DocumentPaths),
}

/// All that a key may show until it is written again.
#[derive(Debug, PartialEq, Eq)]
pub struct Prospect {
    /// It shows one of these, or no value at all. With none it never shows as a key of that type.
    pub choices: Vec<Found>,
    /// While the clock is before this, it surely exists and has the only choice.
    pub certain_before_ms: u64,
    /// Whether it is gone from then on.
    pub ends_then: bool,
}

impl Fields {
    /// These fields of hashes.
    pub fn of_hash<'a>(names: impl IntoIterator<Item = &'a Blob>) -> Self {
        Self(Paths::Hash(names.into_iter().map(|name| Blob::new(&Kind::Hash.unit_name(name))).collect()))
    }

    /// These paths into documents, unless one is no path.
    pub fn of_document<'a>(paths: impl IntoIterator<Item = &'a Blob>) -> Result<Self, String> {
        DocumentPaths::new(paths.into_iter().cloned().collect()).map(Paths::Document).map(Self)
    }

    /// What a key has, unless it does not exist or is of another type.
    pub fn read(&self, key: &mut dyn Key) -> Result<Option<Found>, TooBroad> {
        Entry::with(key, |entry| match &self.0 {
            Paths::Document(paths) => paths.read(entry),
            Paths::Hash(_) if entry.kind() != Some(Kind::Hash) => Ok(None),
            Paths::Hash(names) => {
                Ok(Some(names.iter().map(|it| entry.read(it, value::text).into_iter().collect()).collect()))
            }
        })
    }

    /// The units of a large key that [`Self::prospect`] needs.
    pub fn unit_names(&self) -> Vec<Blob> {
        let whole_values = Kind::ALL.into_iter().filter(|kind| !kind.is_collection()).map(|kind| [kind.tag()].into());
        let fields = if let Paths::Hash(names) = &self.0 { &names[..] } else { &[] };
        let records = [EXPIRY_UNIT, KEY_SEAL_UNIT, ERASURE_UNIT].map(Blob::new);
        whole_values.chain(fields.iter().cloned()).chain(records).sorted().dedup().collect()
    }

    /// A digest of the writes that the prospect of a whole key depends on. It needs no payloads.
    pub fn stamp(&self, units: &[Unit]) -> Option<u64> {
        let (Paths::Document(paths), [unit]) = (&self.0, units) else { return None };
        let mut digest = Xxh3Default::new();
        for part in paths.parts_in(unit)? {
            part.versions.iter().for_each(|it| (&*part.name, it.dot.actor.0, it.dot.sequence).hash(&mut digest));
        }
        (!unit.all_versions().any(Version::is_lost)).then(|| digest.finish())
    }

    /// That of a key with these units, which are all that it has or those of [`Self::unit_names`], if it can be told.
    pub fn prospect(&self, units: &[Unit], is_whole: bool) -> Option<Prospect> {
        let named = |name: &[u8]| units.iter().find(|unit| *unit.name == *name);
        (!units.iter().flat_map(Unit::all_versions).any(Version::is_lost)).then_some(())?;
        let changes_ms = named(EXPIRY_UNIT).map_or(Some(Vec::new()), expiry::changes_ms)?;
        let has_folds = has_plain_folds(units)?;
        let mixes_numbers = named(EXPIRY_UNIT).or(named(ERASURE_UNIT)).is_some()
            || matches!(&self.0, Paths::Document(paths) if paths.has_filter);
        if changes_ms.len() > ENDS_MAX || (has_folds && mixes_numbers) {
            return None;
        }
        let shown =
            |closings, clock_ms| with_units(units.iter().cloned(), closings, clock_ms, |key| self.read(key)).ok();
        let first = shown(Closings::default(), 0)?;
        let mut others: Vec<_> =
            changes_ms.iter().map(|at_ms| shown(Closings::default(), *at_ms)).collect::<Option<_>>()?;
        let unfolded = if has_folds { Some(shown(closing_that_missed_all(), 0)?) } else { None };
        let unfolded = unfolded.filter(|unfolded| *unfolded != first);
        // The fields that were left out may keep a hash in existence.
        let is_absence_certain = is_whole || matches!(self.0, Paths::Document(_));
        let is_certain = first.is_some() && unfolded.is_none();
        let ends_then = is_absence_certain && others.iter().all(Option::is_none);
        others.extend(unfolded);
        let mut choices = Vec::from_iter(first.into_iter().chain(others.into_iter().flatten()).dedup());
        choices.extend((choices.is_empty() && !is_absence_certain).then(Found::new));
        let is_certain = is_certain && choices.len() == 1;
        let certain_before_ms = if is_certain { changes_ms.first().copied().unwrap_or(u64::MAX) } else { 0 };
        Some(Prospect { choices, certain_before_ms, ends_then: is_certain && ends_then })
    }
}

/// Reads a key that has these units, as a cell with these closings and this clock would.
pub fn with_units<R>(
    units: impl IntoIterator<Item = Unit>,
    closings: Closings,
    clock_ms: u64,
    read: impl FnOnce(&mut dyn Key) -> R,
) -> R {
    let mut key = MemoryKey::blank();
    (key.surroundings.closings, key.surroundings.clock_ms) = (closings, clock_ms);
    units.into_iter().for_each(|unit| key.replace_unit(unit));
    read(&mut key)
}

/// Whether there are folds, unless closings decide more about some number than whether its one fold counts.
fn has_plain_folds(units: &[Unit]) -> Option<bool> {
    let mut folds = units.iter().flat_map(|unit| {
        Item::all(number_parts(unit)).filter(|item| item.role == Role::Fold).map(|it| Number::read(unit, it.place, &[]))
    });
    folds.try_fold(false, |_, number| match &number.folds[..] {
        [fold] => number.runs.iter().all(|run| run.round >= fold.round).then_some(true),
        _ => None,
    })
}

/// Under it every fold is late.
fn closing_that_missed_all() -> Closings {
    let dot = Dot { actor: Actor::ROUND, sequence: 0 };
    Closings::from_iter([Closing { round: u64::MAX, dot, known: Vector::default() }])
}
