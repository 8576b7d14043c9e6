//! The versions whose payloads are lost: listing them, refusing the commands that need them, and putting them back.
//!
//! Each version with a [stand-in](Version::stand_in) has a note, which is logged before the version is and deleted after
//! it has gone. A crash can leave a note of nothing, so each is checked against its key before it is believed. Notes change
//! only while their key is locked.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use cellmesh_crdt::{Actor, Blob, Border, Dot, KeyDelta, Now, Part, Position, Removals, Unit, Vector, Version, probe};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::cache::entry::Entry;
use crate::health::StopOnPanic;
use crate::log::entry::Head;
use crate::log::tail::Merged;
use crate::store::put;
use crate::{Access, Lsn, Note, Origin, Positions, Refusal, Replica, Source, StorageError};

/// Starts the name of each note. The position follows, and then a hash of the [`LostValue`].
const PREFIX: &[u8] = b"replica/lost/";
/// How many notes are read at a time.
const PAGE: usize = 256;

/// One version of one item, whose payload a replica lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostValue {
    /// The key.
    pub key: Blob,
    /// The unit's name.
    pub unit: Blob,
    /// The part's name.
    pub part: Blob,
    /// The write that made the version.
    pub dot: Dot,
}

/// What a replica has of a version that another has lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    /// Its payload.
    Payload(Blob),
    /// A stand-in.
    StandIn,
    /// Nothing, since it was replaced or removed.
    Gone,
    /// Nothing, since its write has not come.
    Unseen,
}

/// A place in the list of lost values, which is in order of position.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LostCursor(Blob);

/// How often the list of lost values has changed in this run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LostChanges {
    /// By gaining some, or by a new [doubt](Replica::doubt_payloads).
    pub listed: u64,
    /// By a payload that came back.
    pub restored: u64,
}

/// What memory keeps of the notes, so that a command on any other key reads none.
#[derive(Default)]
pub(crate) struct LostList {
    has_any: AtomicBool,
    /// No other lock is taken under this one.
    positions: RwLock<BTreeSet<Position>>,
    listed: AtomicU64,
    restored: AtomicU64,
}

impl LostList {
    #[inline]
    pub fn has(&self, position: Position) -> bool {
        self.has_any.load(Ordering::Acquire) && self.positions.read().contains(&position)
    }

    /// So many of the first positions, and the last.
    pub fn first_and_last(&self, count: usize) -> Vec<Position> {
        let positions = self.positions.read();
        positions.iter().take(count).chain(positions.last()).copied().collect()
    }

    pub fn count_listed(&self) {
        self.listed.fetch_add(1, Ordering::Release);
    }

    fn change(&self, change: impl FnOnce(&mut BTreeSet<Position>)) {
        let mut positions = self.positions.write();
        change(&mut positions);
        self.has_any.store(!positions.is_empty(), Ordering::Release);
    }
}

impl LostCursor {
    /// Before all at this position.
    pub fn before(position: Position) -> Self {
        Self(Blob::fused(PREFIX, &position.0.to_be_bytes()))
    }

    pub(crate) fn at(value: &LostValue) -> Self {
        Self(value.note_name())
    }

    /// Just after this one.
    pub fn after(value: &LostValue) -> Self {
        Self(Blob::fused(&value.note_name(), &[0]))
    }
}

impl LostValue {
    /// The position of its key.
    pub fn position(&self) -> Position {
        Position::of(&self.key)
    }

    /// The versions of a unit that are chosen.
    pub(crate) fn all_in<'a>(
        key: &'a Blob,
        unit: &'a Unit,
        is_chosen: fn(&Version) -> bool,
    ) -> impl Iterator<Item = Self> + 'a {
        unit.parts.iter().flat_map(move |part| {
            let chosen = part.versions.iter().filter(move |version| is_chosen(version));
            chosen.map(|it| Self { key: key.clone(), unit: unit.name.clone(), part: part.name.clone(), dot: it.dot })
        })
    }

    /// The versions of a change that have stand-ins.
    pub(crate) fn stand_ins_of(delta: &KeyDelta) -> impl Iterator<Item = Self> {
        delta.units.iter().flat_map(|unit| Self::all_in(&delta.key, unit, Version::is_lost))
    }

    /// The note that lists it.
    pub(crate) fn note(&self) -> Note {
        Note::encoding(&self.note_name(), self)
    }

    fn version_in<'a>(&self, unit: Option<&'a Unit>) -> Option<&'a Version> {
        unit?.versions(&self.part).iter().find(|version| version.dot == self.dot)
    }

    fn note_name(&self) -> Blob {
        let mut bytes = Vec::new();
        put(&mut bytes, self);
        Blob::fused(&LostCursor::before(self.position()).0, &xxh3_128(&bytes).to_be_bytes())
    }
}

impl Replica {
    /// About how many keys have a lost value.
    pub fn lost_key_count(&self) -> usize {
        if self.lost.has_any.load(Ordering::Acquire) { self.lost.positions.read().len() } else { 0 }
    }

    /// Whether a key in this range may have a lost value.
    pub fn has_lost_values(&self, positions: Positions) -> bool {
        self.lost_key_count() > 0 && self.lost.positions.read().range(positions).next().is_some()
    }

    /// Whether a payload of this write is listed as lost at this position. Keys may be locked meanwhile.
    pub fn has_lost_payload_of(&self, position: Position, dot: Dot) -> bool {
        let listed = || self.read_lost(&LostCursor::before(position).0, &LostCursor::default(), usize::MAX);
        self.lost.has(position) && !listed().is_ok_and(|values| values.iter().all(|value| value.dot != dot))
    }

    /// Tells when other cells should be asked again, or may ask again.
    pub fn lost_changes(&self) -> LostChanges {
        let [listed, restored] = [&self.lost.listed, &self.lost.restored].map(|count| count.load(Ordering::Acquire));
        LostChanges { listed, restored }
    }

    /// The first of the lost values from this place on. A few may have gone: [`Replica::finder_of`] tells.
    pub fn lost_values(&self, from: &LostCursor, count_max: usize) -> Result<Vec<LostValue>, Refusal> {
        self.read_lost(PREFIX, from, count_max)
    }

    /// The run that found this value to be lost. If it is no longer lost, that takes it off the list.
    pub fn finder_of(&self, value: &LostValue) -> Result<Option<Actor>, Refusal> {
        self.with_entry(value, |entry| {
            let finder = self.version_of(entry, value)?.and_then(Version::finder);
            if finder.is_none() {
                self.unlist(value.position(), std::slice::from_ref(value))?;
            }
            Ok(finder)
        })
    }

    /// What this replica has of a version, whether or not it serves the key.
    pub fn kept_of(&self, value: &LostValue, now: Now) -> Result<Kept, Refusal> {
        let found = self.execute(&[&value.key], Access::Relay, now, |keys, _| {
            let place = Border::at(value.position(), &value.key, &value.unit);
            let known = self.knowledge_of_locked(&Border::around_key(value.position(), &value.key));
            match value.version_in(keys[0].unit(&value.unit)) {
                Some(version) if version.is_lost() => Kept::StandIn,
                Some(version) => Kept::Payload(version.payload.clone()),
                None if known.at(&place).has(value.dot) => Kept::Gone,
                None => Kept::Unseen,
            }
        });
        Ok(found?.value)
    }

    /// Puts a payload back, if the version still lacks it. That is no write: it takes no dot, and nothing is sent.
    pub fn restore_payload(&self, value: &LostValue, payload: Blob) -> Result<Lsn, Refusal> {
        self.health()?;
        if let Some(lsn) = self.replace_payload(value, Version::is_lost, payload)? {
            probe!("a lost payload is restored");
            self.lost.restored.fetch_add(1, Ordering::Release);
            self.finder_of(value)?;
            return Ok(lsn);
        }
        Ok(self.appended())
    }

    /// Gives a version another payload, if it is there and is chosen.
    pub(crate) fn replace_payload(
        &self,
        value: &LostValue,
        is_chosen: fn(&Version) -> bool,
        payload: Blob,
    ) -> Result<Option<Lsn>, Refusal> {
        let (cache, position) = (&self.cache, value.position());
        let mut shard = cache.lock(position);
        let _stop_on_panic = StopOnPanic(&self.health);
        self.health.check_not_stopped()?;
        let failed = |error| self.health.read_failed(error);
        let (entry, ledger) = shard.open(cache, position, &value.key, None).map_err(failed)?;
        let unit = entry.unit(&cache.backing, &value.unit).map_err(failed)?;
        let mut part = Part { name: value.part.clone(), ..Part::default() };
        part.versions.extend(unit.iter().flat_map(|unit| unit.versions(&value.part)).cloned());
        let Some(version) = part.versions.iter_mut().find(|it| it.dot == value.dot && is_chosen(it)) else {
            ledger.account(entry);
            return Ok(None);
        };
        version.payload = payload;
        let units = [Unit { name: value.unit.clone(), parts: [part].into() }].into();
        let delta = KeyDelta { position, key: value.key.clone(), whole: false, units };
        // What the data types remember may go by dots alone.
        entry.memo = None;
        entry.set_parts(&cache.backing, ledger.epoch, &delta.units[0]).map_err(failed)?;
        entry.settle(&cache.backing);
        self.list_lost(std::slice::from_ref(&delta));

        // It is logged as a merge that adds no knowledge, and leaves no record in history.
        let (span, mut body) = (Border::around_key(position, &value.key), Vec::new());
        Head::Merge { span, gain: Vector::default(), removals: Removals::default() }.encode([&delta], &mut body);
        let origin = Origin::Frame { source: Source(u64::MAX), upto: Vector::default(), swept: false };
        let mut tail = self.log.lock_tail();
        tail.keep_merged(Merged { origin, keys: Vec::new() });
        entry.lsn = self.log.append(tail, &body, take(&mut entry.dirtied_bytes)).lsn;
        ledger.account(entry);
        Ok(Some(entry.lsn))
    }

    /// Lists the stand-ins in a change that is about to be logged. Its keys must be locked.
    pub(crate) fn list_lost(&self, deltas: &[KeyDelta]) {
        let lost = Vec::from_iter(deltas.iter().flat_map(LostValue::stand_ins_of));
        if !lost.is_empty() {
            self.log_notes(lost.iter().map(LostValue::note).collect());
            self.lost.change(|positions| positions.extend(lost.iter().map(LostValue::position)));
            self.lost.count_listed();
        }
    }

    /// Takes off the list what a logged change has replaced or removed in a locked key.
    pub(crate) fn review_lost(&self, entry: &mut Entry) -> Result<(), Refusal> {
        let mut gone = Vec::new();
        self.find_listed(entry, &mut |entry, value| {
            let is_lost = self.version_of(entry, value)?.is_some_and(Version::is_lost);
            gone.extend((!is_lost).then(|| value.clone()));
            Ok(false)
        })?;
        self.unlist(entry.position, &gone)
    }

    /// The first lost value of a locked key whose unit and part are needed.
    pub(crate) fn needed_lost(
        &self,
        entry: &mut Entry,
        is_needed: &dyn Fn(&[u8], &[u8]) -> bool,
    ) -> Result<Option<LostValue>, Refusal> {
        self.find_listed(entry, &mut |entry, value| {
            Ok(is_needed(&value.unit, &value.part) && self.version_of(entry, value)?.is_some_and(Version::is_lost))
        })
    }

    /// Takes all of a dropped range off the list. Its keys must be locked.
    pub(crate) fn forget_lost(&self, positions: &Positions) -> Result<(), Refusal> {
        let listed = Vec::from_iter(self.lost.positions.read().range(positions.clone()).copied());
        listed.into_iter().try_for_each(|position| {
            self.unlist(position, &self.read_lost(&LostCursor::before(position).0, &LostCursor::default(), usize::MAX)?)
        })?;
        self.forget_doubts(positions);
        Ok(())
    }

    /// Reads which positions have notes, at a start.
    pub(crate) fn recall_lost(&self) -> Result<(), Refusal> {
        let mut page = self.lost_values(&LostCursor::default(), PAGE)?;
        while let Some(last) = page.last() {
            self.lost.change(|positions| positions.extend(page.iter().map(LostValue::position)));
            page = self.lost_values(&LostCursor::after(last), PAGE)?;
        }
        Ok(())
    }

    fn read_lost(&self, prefix: &[u8], from: &LostCursor, count_max: usize) -> Result<Vec<LostValue>, Refusal> {
        let notes = self.notes(prefix, &from.0, count_max)?.into_iter();
        Ok(notes.map(|(_, note)| postcard::from_bytes(&note)).collect::<Result<_, _>>().map_err(StorageError::from)?)
    }

    fn find_listed(
        &self,
        entry: &mut Entry,
        is_wanted: &mut dyn FnMut(&mut Entry, &LostValue) -> Result<bool, Refusal>,
    ) -> Result<Option<LostValue>, Refusal> {
        let (prefix, mut from) = (LostCursor::before(entry.position).0, LostCursor::default());
        loop {
            let page = self.read_lost(&prefix, &from, PAGE)?;
            for value in &page {
                if value.key == entry.key && is_wanted(entry, value)? {
                    return Ok(Some(value.clone()));
                }
            }
            let Some(last) = page.last().filter(|_| page.len() == PAGE) else { return Ok(None) };
            from = LostCursor::after(last);
        }
    }

    /// A full disk takes these notes too, since each deletes one that it has.
    fn unlist(&self, position: Position, values: &[LostValue]) -> Result<(), Refusal> {
        if values.is_empty() {
            return Ok(());
        }
        self.health.check_not_stopped()?;
        self.doubt_payloads(values);
        self.put_notes_in_reserve(values.iter().map(|value| Note { name: value.note_name(), value: None }).collect())?;
        if self.read_lost(&LostCursor::before(position).0, &LostCursor::default(), 1)?.is_empty() {
            self.lost.change(|positions| _ = positions.remove(&position));
        }
        Ok(())
    }

    fn version_of<'a>(&self, entry: &'a mut Entry, value: &LostValue) -> Result<Option<&'a Version>, Refusal> {
        let unit = entry.unit(&self.cache.backing, &value.unit).map_err(|error| self.health.read_failed(error))?;
        Ok(value.version_in(unit))
    }

    fn with_entry<T>(
        &self,
        value: &LostValue,
        work: impl FnOnce(&mut Entry) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut shard = self.cache.lock(value.position());
        self.health.check_readable()?;
        let opened = shard.open(&self.cache, value.position(), &value.key, None);
        let (entry, ledger) = opened.map_err(|error| self.health.read_failed(error))?;
        let result = work(entry);
        ledger.account(entry);
        result
    }
}
