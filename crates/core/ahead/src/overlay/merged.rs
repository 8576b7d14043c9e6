//! A key as it would be if its fetched state were merged.

use std::ops::ControlFlow;

use cellmesh_crdt::{
    Actor, Blob, Border, Closings, Frame, Key, KeyDelta, Knowledge, Memo, NAME_BYTES, Reach, Unit, Vector, Version,
};
use cellmesh_replica::Replica;

use super::Fetched;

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
