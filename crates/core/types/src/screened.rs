//! A key without what was erased or has expired, worked out unit by unit as it is read.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::{Actor, Blob, Closing, Closings, Dot, Index, Key, Memo, NAME_BYTES, Step, Unit, Vector, Version};

use crate::erasure::{ERASURE_UNIT, Erasure};
use crate::expiry::Ended;
use crate::index::{self, Occupied};
use crate::kind::{Kind, Tags, for_each_unit, is_member};

/// What is taken out of a key.
#[derive(Clone)]
pub(crate) enum Screen {
    /// A write first sweeps the unit that it changes.
    Erased(Arc<Erasure>),
    /// Nothing is written through it.
    Ended(Arc<Ended>),
}

impl Screen {
    fn apply<'a>(&self, unit: &'a Unit, closings: &[Closing]) -> Option<Cow<'a, Unit>> {
        match self {
            Self::Erased(erasure) => erasure.screen(unit, closings),
            Self::Ended(ended) => ended.screen(unit),
        }
    }

    fn or_absent<'a>(&self, unit: &'a Unit, closings: &[Closing]) -> Cow<'a, Unit> {
        self.apply(unit, closings).unwrap_or_else(|| Cow::Owned(Unit::named(unit.name.clone())))
    }

    /// Whether what was derived through one holds for the other. A change of erasures drops that by itself.
    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Erased(_), Self::Erased(_)) => true,
            (Self::Ended(left), Self::Ended(right)) => left.is_like(right),
            _ => false,
        }
    }
}

/// The key behind a screen.
pub(crate) trait Under {
    fn get(&self) -> &dyn Key;
    fn key(&mut self) -> &mut dyn Key;
}

impl Under for &mut (dyn Key + '_) {
    fn get(&self) -> &dyn Key {
        *self
    }

    fn key(&mut self) -> &mut dyn Key {
        *self
    }
}

impl<K: Under> Under for Screened<K> {
    fn get(&self) -> &dyn Key {
        self
    }

    fn key(&mut self) -> &mut dyn Key {
        self
    }
}

/// A key behind a screen. With none, it is that key.
pub(crate) struct Screened<K> {
    pub(crate) under: K,
    screen: Option<Screen>,
    /// The unit that was read last, if it is not as stored.
    last_read: Option<Box<Unit>>,
}

/// What is derived from a screened key. It is kept with the indexes of the key under it, and follows that key's changes.
pub(crate) struct Screening {
    screen: Screen,
    memo: Option<Box<dyn Memo>>,
    left: Option<Left>,
}

/// The members that a screen leaves, so that a scan need not pass all the others.
enum Left {
    Few(Occupied),
    /// None comes before this name.
    Many(Blob),
}

impl Screening {
    pub(crate) fn before_change(&mut self, unit: &Unit, closings: &[Closing]) {
        self.memo.iter_mut().for_each(|memo| memo.before_change(&self.screen.or_absent(unit, closings)));
    }

    pub(crate) fn after_change(&mut self, unit: &Unit, closings: &[Closing]) {
        let unit = self.screen.or_absent(unit, closings);
        self.memo.iter_mut().for_each(|memo| memo.after_change(&unit));
        self.left.iter_mut().for_each(|left| left.note(&unit));
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let names = if let Some(Left::Few(names)) = &self.left { names.len() } else { 0 };
        self.memo.as_ref().map_or(0, |memo| memo.memory_bytes()) + names * 2 * size_of::<Blob>()
    }
}

impl Left {
    fn note(&mut self, unit: &Unit) {
        match self {
            _ if !is_member(unit) => {}
            Self::Few(names) => {
                if !names.note(unit) {
                    *self = Self::Many(names.first_from(b"").unwrap_or_default());
                }
            }
            Self::Many(first) if unit.name < *first && !unit.parts.is_empty() => *first = unit.name.clone(),
            Self::Many(_) => {}
        }
    }

    /// The first name at or after `from` that may have a unit, and whether any after it may have one too.
    fn next(&self, from: &[u8]) -> Option<(Blob, bool)> {
        let member = match self {
            Self::Few(names) => names.first_from(from).map(|name| (name, false)),
            Self::Many(first) => Some((Blob::new(from.max(first)), true)),
        };
        let is_single = |tag: &u8| Kind::ALL.iter().all(|kind| kind.tag() != *tag || !kind.is_collection());
        let single = (0..=ERASURE_UNIT[0]).filter(is_single).find(|tag| [*tag].as_slice() >= from);
        member.into_iter().chain(single.map(|tag| (Blob::new(&[tag]), false))).min()
    }
}

fn screening<'a>(under: &'a mut dyn Key, screen: &Screen) -> &'a mut Screening {
    let kept = &mut index::of(under).screening;
    kept.take_if(|kept| !kept.screen.is_like(screen));
    kept.get_or_insert_with(|| Box::new(Screening { screen: screen.clone(), memo: None, left: None }))
}

fn left<'a>(under: &'a mut dyn Key, screen: &Screen) -> &'a Left {
    let left = screening(under, screen).left.take().unwrap_or_else(|| {
        let (closings, mut left) = (under.closings(), Left::Few(Occupied::default()));
        for_each_unit(under, b"", |unit| screen.apply(unit, &closings).into_iter().for_each(|unit| left.note(&unit)));
        left
    });
    screening(under, screen).left.insert(left)
}

impl<'a> Screened<&'a mut dyn Key> {
    /// A stored key with these tags, behind its erasures.
    #[inline]
    pub(crate) fn erased(stored: &'a mut dyn Key, tags: Tags) -> Self {
        let mut screened = Self::open(stored);
        if tags.has_expiry() && tags.has_collection() {
            screened.read_erasure();
        }
        screened
    }
}

impl<K: Under> Screened<K> {
    #[inline]
    pub(crate) fn open(under: K) -> Self {
        Self { under, screen: None, last_read: None }
    }

    /// Puts it behind this screen.
    pub(crate) fn behind(&mut self, screen: Screen) -> &mut Self {
        // A pending dot gets its number without notice.
        screening(self.under.key(), &screen).screen = screen.clone();
        self.screen = Some(screen);
        self
    }

    fn read_erasure(&mut self) {
        if let Some(erasure) = Erasure::read(self.under.key()) {
            self.behind(Screen::Erased(Arc::new(erasure)));
        }
    }

    #[inline]
    fn sweep(&mut self, unit: &[u8]) {
        if let Some(Screen::Erased(erasure)) = &self.screen {
            erasure.sweep(self.under.key(), unit);
        }
    }
}

impl<K: Under> Key for Screened<K> {
    #[inline]
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        let under = self.under.key();
        let Some(screen) = &self.screen else { return under.unit(name) };
        let closings = under.closings();
        Some(match screen.apply(under.unit(name)?, &closings)? {
            Cow::Borrowed(unit) => unit,
            Cow::Owned(unit) => self.last_read.insert(Box::new(unit)),
        })
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        let under = self.under.key();
        let Some(screen) = &self.screen else { return under.scan(from, visit) };
        let closings = under.closings();
        let mut show = |unit: &Unit| screen.apply(unit, &closings).map_or(ControlFlow::Continue(()), |it| visit(&it));
        let mut next = left(under, screen).next(from);
        while let Some((name, is_any)) = next {
            if is_any {
                return under.scan(&name, &mut show);
            }
            if under.unit(&name).is_some_and(|unit| show(unit).is_break()) {
                return;
            }
            next = left(under, screen).next(&Blob::fused(&name, &[0]));
        }
    }

    #[inline]
    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.sweep(unit);
        self.under.key().put(unit, part, time_ms, payload);
        if unit == ERASURE_UNIT {
            self.read_erasure();
            // A cell's own erasure leaves nothing.
            let nothing = || Some(Left::Few(Occupied::default()));
            self.screen.iter().for_each(|screen| screening(self.under.key(), screen).left = nothing());
        }
    }

    #[inline]
    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.sweep(unit);
        self.under.key().retain(unit, part, keep);
    }

    fn clear(&mut self) {
        assert!(self.screen.is_none(), "clearing an erased key would lose its cuts");
        self.under.key().clear();
    }

    fn number_pending(&mut self) -> Dot {
        self.under.key().number_pending()
    }

    #[inline]
    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        let under = self.under.key();
        let Some(screen) = &self.screen else { return under.memo() };
        if screening(under, screen).memo.is_none() {
            let memo = index::with_tags(index::tags(under), under.closings());
            screening(under, screen).memo = Some(memo);
        }
        &mut screening(under, screen).memo
    }

    /// The stored index counts what is screened out.
    #[inline]
    fn index(&mut self) -> Option<&mut dyn Index> {
        if self.screen.is_some() { None } else { self.under.key().index() }
    }

    fn ensure_index(&mut self) {
        if self.screen.is_none() {
            self.under.key().ensure_index();
        }
    }

    fn prefetch(&mut self, names: &mut dyn Iterator<Item = Blob>) {
        self.under.key().prefetch(names);
    }

    fn rest(&mut self) {
        self.under.key().rest();
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.under.key().take_room(count, bytes);
    }

    fn note_counted(&mut self, deadline_ms: u64) {
        self.under.key().note_counted(deadline_ms);
    }

    fn counted_ms(&self) -> Option<u64> {
        self.under.get().counted_ms()
    }

    fn set_deleting(&mut self, is_deleting: bool) {
        self.under.key().set_deleting(is_deleting);
    }

    fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        self.under.get().has_room_to_delete(count, bytes)
    }

    fn put_off(&mut self, step: Step) -> bool {
        self.under.key().put_off(step)
    }

    fn refuse_lost(&mut self, is_needed: &dyn Fn(&[u8], &[u8]) -> bool) {
        self.under.key().refuse_lost(is_needed);
    }

    fn actor(&self) -> Actor {
        self.under.get().actor()
    }

    fn round(&mut self) -> u64 {
        self.under.key().round()
    }

    fn closings(&mut self) -> Closings {
        self.under.key().closings()
    }

    fn seen(&mut self) -> Vector {
        self.under.key().seen()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.under.key().hybrid_time_ms()
    }

    fn clock_ms(&self) -> u64 {
        self.under.get().clock_ms()
    }

    fn allows(&self, protocol: u8) -> bool {
        self.under.get().allows(protocol)
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.under.key().fresh_name()
    }
}
