//! A key as it will be once it is swept. A write first sweeps the unit that it changes.

use std::borrow::Cow;
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Closing, Closings, Index, Key, Memo, NAME_BYTES, Step, Unit, Vector, Version};

use super::{ERASURE_UNIT, Erasure, is_member};
use crate::index::{self, Occupied};
use crate::kind::{Kind, Tags, for_each_unit};

/// A stored key behind its erasures. With none, it is that key.
pub(crate) struct Screened<'a> {
    stored: &'a mut dyn Key,
    erasure: Option<Box<Erasure>>,
    /// The unit that was read last, if it is not as stored.
    last_read: Option<Box<Unit>>,
}

/// What is derived from a screened key. It is kept with the stored key's indexes, and follows that key's changes.
pub(crate) struct Screening {
    erasure: Erasure,
    memo: Option<Box<dyn Memo>>,
    left: Left,
}

/// The members that an erasure has left.
enum Left {
    Unread,
    Few(Occupied),
    Many,
}

impl Screening {
    pub(crate) fn before_change(&mut self, unit: &Unit, closings: &[Closing]) {
        if let Some(memo) = &mut self.memo {
            memo.before_change(&self.erasure.screen(unit, closings).unwrap_or_else(|| absent(unit)));
        }
    }

    pub(crate) fn after_change(&mut self, unit: &Unit, closings: &[Closing]) {
        let unit = self.erasure.screen(unit, closings).unwrap_or_else(|| absent(unit));
        self.memo.iter_mut().for_each(|memo| memo.after_change(&unit));
        self.left.note(&unit);
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let names = if let Left::Few(names) = &self.left { names.len() } else { 0 };
        self.memo.as_ref().map_or(0, |memo| memo.memory_bytes()) + names * 2 * size_of::<Blob>()
    }
}

impl Left {
    fn note(&mut self, unit: &Unit) {
        if let Self::Few(names) = self
            && is_member(unit)
            && !names.note(unit)
        {
            *self = Self::Many;
        }
    }
}

fn absent(unit: &Unit) -> Cow<'static, Unit> {
    Cow::Owned(Unit::named(unit.name.clone()))
}

fn screening<'a>(stored: &'a mut dyn Key, erasure: &Erasure) -> &'a mut Screening {
    let kept = &mut index::of(stored).screening;
    kept.get_or_insert_with(|| Box::new(Screening { erasure: erasure.clone(), memo: None, left: Left::Unread }))
}

impl<'a> Screened<'a> {
    pub(crate) fn new(stored: &'a mut dyn Key) -> Self {
        let tags = index::tags(stored);
        Self::with_tags(stored, tags)
    }

    /// The same for one who has the stored key's tags.
    #[inline]
    pub(crate) fn with_tags(stored: &'a mut dyn Key, tags: Tags) -> Self {
        let mut screened = Self { stored, erasure: None, last_read: None };
        if tags.has_expiry() && tags.has_collection() {
            screened.read_erasure();
        }
        screened
    }

    fn read_erasure(&mut self) {
        self.erasure = Erasure::read(self.stored).map(Box::new);
        if let Some(erasure) = &self.erasure {
            // A pending dot gets its number without notice.
            screening(self.stored, erasure).erasure.dots.clone_from(&erasure.dots);
        }
    }

    fn sweep(&mut self, unit: &[u8]) {
        if let Some(erasure) = &self.erasure {
            erasure.sweep(self.stored, unit);
        }
    }
}

/// Visits the stored units from a name on, as they will be.
fn scan_stored(stored: &mut dyn Key, erasure: &Erasure, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
    let closings = stored.closings();
    stored.scan(from, &mut |unit| erasure.screen(unit, &closings).map_or(ControlFlow::Continue(()), |it| visit(&it)));
}

/// Finds the members that are left, so that a scan need not pass all that were erased.
fn read_left(stored: &mut dyn Key, erasure: &Erasure) {
    let (closings, mut left) = (stored.closings(), Left::Few(Occupied::default()));
    for_each_unit(stored, b"", |unit| erasure.screen(unit, &closings).into_iter().for_each(|unit| left.note(&unit)));
    screening(stored, erasure).left = left;
}

impl Screened<'_> {
    /// The name of the first unit at or after `from` that may hold anything, if few members are left.
    fn next_name(&mut self, from: &[u8]) -> Option<Blob> {
        let Left::Few(members) = &screening(self.stored, self.erasure.as_ref()?).left else { return None };
        let is_single = |tag: &u8| Kind::ALL.iter().all(|kind| kind.tag() != *tag || !kind.is_collection());
        let single = (0..=ERASURE_UNIT[0]).filter(is_single).find(|tag| [*tag].as_slice() >= from);
        members.first_from(from).into_iter().chain(single.map(|tag| Blob::new(&[tag]))).min()
    }
}

impl Key for Screened<'_> {
    #[inline]
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        let Some(erasure) = &self.erasure else { return self.stored.unit(name) };
        let closings = self.stored.closings();
        Some(match erasure.screen(self.stored.unit(name)?, &closings)? {
            Cow::Borrowed(unit) => unit,
            Cow::Owned(unit) => self.last_read.insert(Box::new(unit)),
        })
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        let Some(erasure) = &self.erasure else { return self.stored.scan(from, visit) };
        if let Left::Unread = screening(self.stored, erasure).left {
            read_left(self.stored, erasure);
        }
        if let Left::Many = screening(self.stored, erasure).left {
            return scan_stored(self.stored, erasure, from, visit);
        }
        let mut next = self.next_name(from);
        while let Some(name) = next.filter(|name| self.unit(name).is_none_or(|unit| visit(unit).is_continue())) {
            next = self.next_name(&Blob::fused(&name, &[0]));
        }
    }

    #[inline]
    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.sweep(unit);
        self.stored.put(unit, part, time_ms, payload);
        if unit == ERASURE_UNIT {
            self.read_erasure();
            // A cell's own erasure leaves nothing.
            self.erasure.iter().for_each(|it| screening(self.stored, it).left = Left::Few(Occupied::default()));
        }
    }

    #[inline]
    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.sweep(unit);
        self.stored.retain(unit, part, keep);
    }

    fn clear(&mut self) {
        assert!(self.erasure.is_none(), "clearing an erased key would lose its cuts");
        self.stored.clear();
    }

    #[inline]
    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        let Some(erasure) = &self.erasure else { return self.stored.memo() };
        if screening(self.stored, erasure).memo.is_none() {
            let tags = index::tags(self.stored);
            screening(self.stored, erasure).memo = Some(index::with_tags(tags, self.stored.closings()));
        }
        &mut screening(self.stored, erasure).memo
    }

    /// The stored index counts what was erased.
    #[inline]
    fn index(&mut self) -> Option<&mut dyn Index> {
        if self.erasure.is_some() { None } else { self.stored.index() }
    }

    fn ensure_index(&mut self) {
        if self.erasure.is_none() {
            self.stored.ensure_index();
        }
    }

    fn prefetch(&mut self, names: &mut dyn Iterator<Item = Blob>) {
        self.stored.prefetch(names);
    }

    fn rest(&mut self) {
        self.stored.rest();
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.stored.take_room(count, bytes);
    }

    fn set_deleting(&mut self, is_deleting: bool) {
        self.stored.set_deleting(is_deleting);
    }

    fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        self.stored.has_room_to_delete(count, bytes)
    }

    fn put_off(&mut self, step: Step) -> bool {
        self.stored.put_off(step)
    }

    fn actor(&self) -> Actor {
        self.stored.actor()
    }

    fn round(&mut self) -> u64 {
        self.stored.round()
    }

    fn closings(&mut self) -> Closings {
        self.stored.closings()
    }

    fn seen(&mut self) -> Vector {
        self.stored.seen()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.stored.hybrid_time_ms()
    }

    fn clock_ms(&self) -> u64 {
        self.stored.clock_ms()
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.stored.fresh_name()
    }
}
