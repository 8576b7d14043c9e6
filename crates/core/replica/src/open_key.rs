//! One locked key as a command sees it, and the record of what the command did to it.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering;

use cellmesh_crdt::{
    Actor, Blob, Border, Closings, Dot, Gathered, Index, Key, Memo, NAME_BYTES, Now, Part, Removal, Unit, Vector,
    Version,
};
use smallvec::{SmallVec, smallvec};

use crate::cache::Epoch;
use crate::cache::entry::{Changing, Entry};
use crate::scope::Served;
use crate::store::put;
use crate::{Lsn, Replica, StorageError};

/// A command's changes are made one by one until there are this many.
const UNGATHERED_MAX: usize = 4;

/// Where an open key's content is. While its shard is locked, the store's copy of a key that is not cached stays as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Residence {
    Cached,
    /// Only in the store, and the entry is blank.
    Away,
    /// In the entry until the key rests, unless it changes.
    Visiting,
}

pub(crate) struct OpenKey<'a> {
    replica: &'a Replica,
    pub entry: &'a mut Entry,
    pub served: Served,
    pub residence: Residence,
    epoch: Epoch,
    clock_ms: u64,
    /// The unit and part of each item that was changed.
    touched: SmallVec<[(Blob, Blob); 1]>,
    gathered: Gathered,
    cleared: bool,
}

impl<'a> OpenKey<'a> {
    pub fn new(replica: &'a Replica, entry: &'a mut Entry, served: Served, epoch: Epoch, now: Now) -> Self {
        entry.usage.count_use();
        let (touched, gathered) = Default::default();
        let residence = Residence::Cached;
        Self { replica, entry, served, residence, epoch, clock_ms: now.unix_ms, touched, gathered, cleared: false }
    }

    pub fn is_changed(&self) -> bool {
        self.cleared || !self.touched.is_empty()
    }

    /// Changes one item's versions.
    fn change(&mut self, unit: &[u8], part: &[u8], change: impl FnOnce(&mut Unit)) {
        let changing = (unit, Changing::One(part));
        let changed = self.entry.change_parts(&self.replica.cache.backing, self.epoch, changing, |unit| {
            change(unit);
            self.touched.push((unit.name.clone(), part.into()));
        });
        or_stop(self.replica, changed);
    }

    /// Whether the next change to this unit is put off.
    #[inline]
    fn gathers(&mut self, unit: &[u8]) -> bool {
        self.touched.len() >= UNGATHERED_MAX
            && or_stop(self.replica, self.entry.unit(&self.replica.cache.backing, unit))
                .flatten()
                .is_some_and(Gathered::suits)
    }

    fn gather(&mut self, unit: &[u8], part: Part) {
        self.touched.push((unit.into(), part.name.clone()));
        self.gathered.set(unit, part);
    }

    #[inline]
    fn load(&mut self) {
        if self.residence == Residence::Away {
            self.residence = Residence::Visiting;
            or_stop(self.replica, self.entry.load(&self.replica.cache.backing));
        }
    }

    /// Makes the entry ready to be read.
    #[inline]
    fn prepare(&mut self) {
        self.load();
        self.catch_up();
    }

    /// Makes the changes that were put off. The entry may be used only after this.
    #[inline]
    pub fn catch_up(&mut self) {
        if !self.gathered.is_empty() {
            for listed in self.gathered.take() {
                or_stop(self.replica, self.entry.set_parts(&self.replica.cache.backing, self.epoch, &listed));
            }
        }
    }

    /// Appends the state of every touched item, exactly as a [`KeyDelta`](cellmesh_crdt::KeyDelta) is encoded.
    pub fn encode_delta(&mut self, body: &mut Vec<u8>) {
        if self.touched.len() > 1 {
            self.touched.sort_unstable();
            self.touched.dedup();
        }
        let units = self.touched.chunk_by(|left, right| left.0 == right.0);
        put(body, &(self.entry.position, &self.entry.key, self.cleared, units.clone().count()));
        for items in units {
            put(body, &(&items[0].0, items.len()));
            let state = self.entry.changed_unit(&items[0].0);
            for (_, part) in items {
                put(body, &(part, state.as_ref().map_or(&[][..], |state| state.versions(part))));
            }
        }
    }

    /// Numbers the pending dots, and gives the journal the write's removals.
    pub fn stamp(&mut self, dot: Dot, lsn: Lsn) {
        self.entry.lsn = lsn;
        let mut has_added = false;
        let mut removed_from = SmallVec::<[_; 1]>::from_iter(self.cleared.then_some(None));
        for item @ (unit, part) in &self.touched {
            let mut is_put = false;
            if let Some(unit) = self.entry.changed_unit(unit)
                && let Ok(index) = unit.find(part)
            {
                let versions = unit.parts[index].versions.iter_mut();
                for version in versions.filter(|version| version.dot.is_pending()) {
                    version.dot = dot;
                    is_put = true;
                }
            }
            has_added |= is_put;
            removed_from.extend((!is_put).then(|| Some(item.clone())));
        }
        if !removed_from.is_empty() {
            let mut removals = self.replica.removals.lock();
            for item in removed_from {
                let removal = Removal { position: self.entry.position, key: self.entry.key.clone(), item, dot };
                self.entry.dirtied_bytes += removal.memory_bytes();
                removals.add(removal);
            }
        }
        if has_added {
            self.entry.note_writer(dot);
        }
        self.entry.settle(&self.replica.cache.backing);
    }
}

/// A command cannot be told that a read failed. It runs on, and its outcome is thrown away.
fn or_stop<T>(replica: &Replica, result: Result<T, StorageError>) -> Option<T> {
    result.map_err(|error| replica.health.read_failed(error)).ok()
}

impl Key for OpenKey<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.prepare();
        or_stop(self.replica, self.entry.unit(&self.replica.cache.backing, name)).flatten()
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.prepare();
        or_stop(self.replica, self.entry.scan(&self.replica.cache.backing, from, visit));
    }

    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.load();
        let version = Version { dot: Dot::pending(self.served.actor), time_ms, payload };
        if self.gathers(unit) {
            return self.gather(unit, Part { name: part.into(), versions: smallvec![version] });
        }
        self.change(unit, part, |unit| match unit.find(part) {
            Ok(index) => match &mut unit.parts[index].versions[..] {
                [only] => *only = version,
                _ => unit.parts[index].versions = smallvec![version],
            },
            Err(index) => unit.parts.insert(index, Part { name: part.into(), versions: smallvec![version] }),
        });
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.load();
        let stored = or_stop(self.replica, self.entry.unit(&self.replica.cache.backing, unit)).flatten();
        let versions = stored.map_or(&[][..], |unit| self.gathered.versions(unit, part));
        if versions.iter().all(keep) {
            return;
        }
        let left =
            Part { name: part.into(), versions: versions.iter().filter(|version| keep(version)).cloned().collect() };
        if self.gathers(unit) { self.gather(unit, left) } else { self.change(unit, part, |unit| unit.set(left)) }
    }

    fn clear(&mut self) {
        self.load();
        self.entry.clear(self.epoch);
        self.touched.clear();
        self.gathered = Gathered::default();
        self.cleared = true;
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.prepare();
        &mut self.entry.memo
    }

    fn index(&mut self) -> Option<&mut dyn Index> {
        self.prepare();
        self.entry.index().is_some().then_some(self)
    }

    fn ensure_index(&mut self) {
        self.prepare();
        or_stop(self.replica, self.entry.ensure_index(&self.replica.cache.backing, self.epoch));
    }

    fn prefetch(&mut self, names: &mut dyn Iterator<Item = Blob>) {
        self.entry.prefetch(names);
    }

    fn rest(&mut self) {
        if self.residence == Residence::Visiting && !self.is_changed() && !self.entry.unwritten {
            *self.entry = Entry::absent(self.entry.position, &self.entry.key);
            self.residence = Residence::Away;
        }
    }

    fn actor(&self) -> Actor {
        self.served.actor
    }

    fn round(&mut self) -> u64 {
        self.served.round
    }

    fn closings(&mut self) -> Closings {
        self.served.closings.clone()
    }

    fn seen(&mut self) -> Vector {
        let span = Border::around_key(self.entry.position, &self.entry.key);
        self.replica.latest(&span).0.least(&span)
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.clock_ms.max(self.replica.adopted_time_ms.load(Ordering::Relaxed) + 1)
    }

    fn clock_ms(&self) -> u64 {
        self.clock_ms
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        let count = self.replica.fresh_names.fetch_add(1, Ordering::Relaxed);
        (u128::from(self.served.actor.0) << 64 | u128::from(count)).to_be_bytes()
    }
}

impl Index for OpenKey<'_> {
    fn tally(&self, bit: usize) -> usize {
        self.entry.index().map_or(0, |index| index.tallies[bit])
    }

    fn writers(&self) -> Vector {
        self.entry.index().map(|index| index.writers()).unwrap_or_default()
    }

    fn rank(&mut self, entry: &[u8]) -> usize {
        or_stop(self.replica, self.entry.rank(&self.replica.cache.backing, entry)).unwrap_or_default()
    }

    fn entries(&mut self, ranks: Range<usize>, visit: &mut dyn FnMut(&[u8]) -> ControlFlow<()>) {
        or_stop(self.replica, self.entry.entries(&self.replica.cache.backing, ranks, visit));
    }
}
