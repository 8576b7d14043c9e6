//! Running a command: lock its keys, let it read and change them, and log the change as one entry.

use std::cell::RefCell;
use std::mem::take;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{
    Actor, Blob, Border, Dot, Key, KeyDelta, Memo, NAME_BYTES, Now, Part, Position, Unit, Vector, Version,
};
use smallvec::{SmallVec, smallvec};

use crate::cache::entry::Entry;
use crate::cache::{Epoch, Locked};
use crate::health::StopOnPanic;
use crate::log::entry::Head;
use crate::log::tail::Appended;
use crate::scope::Served;
use crate::{Lsn, Note, Notes, Refusal, Replica, StorageError};

/// A buffer that has grown beyond this is freed after use.
const BODY_BYTES_KEPT: usize = 64 << 10;

thread_local! {
    /// Where a log entry is encoded before the log is locked.
    static BODY: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Whether a command may write. Nothing can be undone, so a write that cannot be saved is refused before it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It may change its keys.
    Write,
}

/// The outcome of a command.
#[derive(Debug)]
pub struct Executed<R> {
    /// What the command returned. It may leave the cell once `lsn` is synced.
    pub value: R,
    /// The last entry that the command wrote, or whose effect it may have seen.
    pub lsn: Lsn,
    /// The write's dot, if it changed a key.
    pub dot: Option<Dot>,
}

impl Replica {
    /// Runs a command on keys that all differ, with no other command or merge touching them meanwhile.
    ///
    /// All its changes are saved together or not at all.
    pub fn execute<R>(
        &self,
        keys: &[&[u8]],
        access: Access,
        now: Now,
        command: impl FnOnce(&mut [&mut dyn Key], &mut Notes) -> R,
    ) -> Result<Executed<R>, Refusal> {
        let positions: SmallVec<[Position; 4]> = keys.iter().map(|key| Position::of(key)).collect();
        assert!(keys.len() < 2 || itertools::Itertools::all_unique(&mut keys.iter()), "a command names a key twice");
        self.cache.set_second(now.uptime.as_secs() as u32);

        let mut locked = self.cache.lock(positions.iter().copied());
        let stop_on_panic = StopOnPanic(&self.health);
        let mut open = self.open_keys(&mut locked, keys, &positions, access, now)?;
        let mut notes = Notes::new(self);
        let mut handles: SmallVec<[&mut dyn Key; 4]> = open.iter_mut().map(|key| key as &mut dyn Key).collect();
        let value = command(&mut handles, &mut notes);
        drop(handles);
        self.health.check_readable()?;

        let committed = self.commit(&mut open, notes.written);
        let mut lsn = committed.as_ref().map_or(notes.read_lsn.get(), |(appended, _)| appended.lsn);
        for key in open {
            lsn = lsn.max(key.entry.lsn);
            locked.shard(key.entry.position).put_back(&self.cache, key.entry);
        }
        drop((stop_on_panic, locked));
        if planted::on(Bug::ReplyBeforeSync) {
            lsn = Lsn::default();
        }
        Ok(Executed { value, lsn, dot: committed.and_then(|(_, dot)| dot) })
    }

    fn open_keys(
        &self,
        locked: &mut Locked,
        keys: &[&[u8]],
        positions: &[Position],
        access: Access,
        now: Now,
    ) -> Result<SmallVec<[OpenKey<'_>; 1]>, Refusal> {
        let served = positions.iter().map(|&position| locked.shard(position).layout.served(position));
        let served: SmallVec<[Served; 1]> = served.collect::<Option<_>>().ok_or(Refusal::NotServed)?;
        match access {
            Access::Read => self.health.check_readable()?,
            Access::Write => self.check_writable()?,
        }
        let mut open = SmallVec::with_capacity(keys.len());
        for ((key, &position), served) in keys.iter().zip(positions).zip(served) {
            let shard = locked.shard(position);
            let entry = shard.take(&self.cache, position, key, None).map_err(|error| self.health.read_failed(error))?;
            let (epoch, touched) = (shard.epoch, SmallVec::new());
            open.push(OpenKey { replica: self, entry, served, epoch, clock_ms: now.unix_ms, touched, cleared: false });
        }
        Ok(open)
    }

    /// Logs what the command changed, if anything, and numbers its dot.
    fn commit(&self, open: &mut [OpenKey], notes: Vec<Note>) -> Option<(Appended<'_>, Option<Dot>)> {
        let mut changed: SmallVec<[&mut OpenKey; 1]> = open.iter_mut().filter(|key| key.is_changed()).collect();
        if changed.is_empty() && notes.is_empty() {
            return None;
        }
        let actor = changed.first().map_or_else(|| self.actor(), |key| key.served.actor);
        let ranges = changed.iter().map(|key| key.served.positions.clone()).collect();
        let head = Head::Write { actor, ranges, notes };
        let deltas: SmallVec<[KeyDelta; 1]> = changed.iter_mut().map(|key| key.delta()).collect();
        let dirtied_bytes: usize = changed.iter_mut().map(|key| take(&mut key.entry.dirtied_bytes)).sum();

        let (appended, dot) = BODY.with_borrow_mut(|body| {
            head.encode(&deltas, body);
            let Head::Write { notes, .. } = head else { unreachable!("the head was made above") };
            let unstored_notes = (!notes.is_empty()).then(|| self.notes.lock());
            let note_bytes = if notes.is_empty() { 0 } else { body.len() };
            let mut tail = self.tail.lock();
            let dot = (!changed.is_empty()).then(|| tail.next_dot(changed.iter().map(|key| key.served.index)));
            let appended = self.append(tail, body, dirtied_bytes + note_bytes);
            if let Some(mut unstored_notes) = unstored_notes {
                unstored_notes.record(notes, appended.lsn);
            }
            body.clear();
            body.shrink_to(BODY_BYTES_KEPT);
            (appended, dot)
        });
        if let Some(dot) = dot {
            changed.iter_mut().for_each(|key| key.stamp(dot, appended.lsn));
        }
        Some((appended, dot))
    }
}

/// One key while a command has it.
struct OpenKey<'a> {
    replica: &'a Replica,
    entry: Box<Entry>,
    served: Served,
    epoch: Epoch,
    clock_ms: u64,
    /// The unit and part of each item that was changed.
    touched: SmallVec<[(Blob, Blob); 1]>,
    cleared: bool,
}

impl OpenKey<'_> {
    fn is_changed(&self) -> bool {
        self.cleared || !self.touched.is_empty()
    }

    fn set(&mut self, unit: &[u8], part: Part) {
        let part_name = part.name.clone();
        let changed = self.entry.change(&self.replica.cache.backing, self.epoch, unit, |unit| {
            unit.set(part);
            unit.name.clone()
        });
        self.touched.extend(or_stop(self.replica, changed).map(|unit_name| (unit_name, part_name)));
    }

    /// The state of every touched item.
    fn delta(&mut self) -> KeyDelta {
        self.touched.sort_unstable();
        self.touched.dedup();
        let (position, key) = (self.entry.position, self.entry.key.clone());
        let mut delta = KeyDelta { position, key, whole: self.cleared, units: SmallVec::new() };
        for items in self.touched.chunk_by(|left, right| left.0 == right.0) {
            let state = self.entry.changed_unit(&items[0].0);
            let versions = |part: &Blob| state.as_ref().map_or(&[][..], |state| state.versions(part));
            let parts = items.iter().map(|(_, part)| Part { name: part.clone(), versions: versions(part).into() });
            delta.units.push(Unit { name: items[0].0.clone(), parts: parts.collect() });
        }
        delta
    }

    fn stamp(&mut self, dot: Dot, lsn: Lsn) {
        self.entry.lsn = lsn;
        for (unit, part) in &self.touched {
            if let Some(unit) = self.entry.changed_unit(unit)
                && let Ok(index) = unit.find(part)
            {
                let versions = unit.parts[index].versions.iter_mut();
                versions.filter(|version| version.dot.is_pending()).for_each(|version| version.dot = dot);
            }
        }
    }
}

/// A command cannot be told that a read failed. It runs on, and its outcome is thrown away.
fn or_stop<T>(replica: &Replica, result: Result<T, StorageError>) -> Option<T> {
    result.map_err(|error| replica.health.read_failed(error)).ok()
}

impl Key for OpenKey<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        or_stop(self.replica, self.entry.unit(&self.replica.cache.backing, name)).flatten()
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        or_stop(self.replica, self.entry.scan(&self.replica.cache.backing, from, visit));
    }

    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        let version = Version { dot: Dot::pending(self.served.actor), time_ms, payload };
        self.set(unit, Part { name: part.into(), versions: smallvec![version] });
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        let versions = self.unit(unit).map_or(&[][..], |unit| unit.versions(part));
        if !versions.iter().all(keep) {
            let versions = versions.iter().filter(|version| keep(version)).cloned().collect();
            self.set(unit, Part { name: part.into(), versions });
        }
    }

    fn clear(&mut self) {
        self.entry.clear(self.epoch);
        self.touched.clear();
        self.cleared = true;
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        &mut self.entry.memo
    }

    fn actor(&self) -> Actor {
        self.served.actor
    }

    fn round(&mut self) -> u64 {
        self.served.round
    }

    fn seen(&mut self) -> Vector {
        self.replica.lock_knowledge().0.least(&Border::around_key(self.entry.position, &self.entry.key))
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
