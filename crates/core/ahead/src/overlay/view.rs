//! A locked key as it would be if its fetched state were merged, and writes that need not merge it.
//!
//! Most writes, such as an increment or a new member, change only items that the fetch left as they were. Such a write
//! is tried on the key with and without that state. If it does the same to both, the replica takes it as it is, and
//! ends up just as if it had merged first.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Border, Closings, Dot, Gathered, Key, KeyDelta, Knowledge, Memo, NAME_BYTES, Step};
use cellmesh_crdt::{Part, Unit, Vector, Version};

use super::Fetched;

/// Runs a write on `local` if the fetched state makes no difference to what it writes. Returns its merged reply.
pub(super) fn write_beside<R>(local: &mut dyn Key, merger: Merger, command: impl Fn(&mut dyn Key) -> R) -> Option<R> {
    let time_ms = local.hybrid_time_ms();
    // A write must be later than all that was read, and only a merge moves the cell's clock on.
    (merger.fetched.latest_ms < time_ms).then_some(())?;
    let (reply, merged) = View::new(local, Some(merger)).try_write(time_ms, Vec::new(), &command)?;
    let (_, plain) = View::new(local, None).try_write(time_ms, merged.names, &command)?;
    (plain.edits == merged.edits).then_some(())?;
    for ((unit, part), Edit { after, .. }) in plain.edits {
        match after.iter().find(|version| version.dot.is_pending()) {
            Some(new) => local.put(&unit, &part, new.time_ms, new.payload.clone()),
            None => local.retain(&unit, &part, &|version| after.contains(version)),
        }
    }
    Some(reply)
}

/// A fetched state, and the knowledge that the key under it amounts to.
pub(super) struct Merger<'a> {
    pub fetched: &'a Fetched,
    pub known: Knowledge,
}

impl Merger<'_> {
    fn merge(&self, mine: &Unit) -> Unit {
        let KeyDelta { position, key, units, .. } = self.fetched.delta();
        let unlisted = Unit::named(mine.name.clone());
        let listed = units.binary_search_by(|unit| unit.name.cmp(&mine.name)).map_or(&unlisted, |index| &units[index]);
        let known = self.known.at(&Border::At { position: *position, key: key.clone(), unit: mine.name.clone() });
        self.fetched.frame.merged_whole(&known, mine, listed)
    }
}

/// What a write does to one item.
#[derive(PartialEq)]
struct Edit {
    before: Vec<Dot>,
    after: Vec<Version>,
}

/// What a command has done to a view.
#[derive(Default)]
struct Draft {
    /// The units that were read or changed, and the changes since the last read.
    units: BTreeMap<Blob, Unit>,
    gathered: Gathered,
    /// By unit and part.
    edits: BTreeMap<(Blob, Blob), Edit>,
    /// The time and the fresh names that both tries of a write share, and how many names this one has used.
    time_ms: Option<u64>,
    names: Vec<[u8; NAME_BYTES]>,
    names_used: usize,
    is_cleared: bool,
    needs_several_dots: bool,
    memo: Option<Box<dyn Memo>>,
}

/// A key that merges a fetched state in as it is read, and keeps a command's changes to itself.
pub(super) struct View<'a> {
    under: &'a mut dyn Key,
    merger: Option<Merger<'a>>,
    draft: Draft,
}

impl<'a> View<'a> {
    pub fn new(under: &'a mut dyn Key, merger: Option<Merger<'a>>) -> Self {
        Self { under, merger, draft: Draft::default() }
    }

    /// None if the command clears the key, or its edits cannot be repeated under one dot.
    fn try_write<R>(
        mut self,
        time_ms: u64,
        names: Vec<[u8; NAME_BYTES]>,
        command: impl Fn(&mut dyn Key) -> R,
    ) -> Option<(R, Draft)> {
        (self.draft.time_ms, self.draft.names) = (Some(time_ms), names);
        let reply = command(&mut self);
        (!self.draft.is_cleared && !self.draft.needs_several_dots).then_some((reply, self.draft))
    }

    fn load(&mut self, name: &[u8]) {
        if !self.draft.units.contains_key(name) {
            let absent = Unit::named(name.into());
            let mine = self.under.unit(name).filter(|_| !self.draft.is_cleared).unwrap_or(&absent);
            let unit = self.merger.as_ref().map_or_else(|| mine.clone(), |merger| merger.merge(mine));
            self.draft.units.insert(name.into(), unit);
        }
    }

    fn edit(&mut self, name: &[u8], part: &[u8], change: impl FnOnce(&[Version]) -> Vec<Version>) {
        self.load(name);
        let Draft { units, gathered, edits, .. } = &mut self.draft;
        let before = gathered.versions(&units[name], part);
        let after = change(before);
        if before == after {
            return;
        }
        let before = before.iter().map(|version| version.dot).collect();
        let edit = edits.entry((name.into(), part.into())).or_insert(Edit { before, after: Vec::new() });
        edit.after.clone_from(&after);
        gathered.set(name, Part { name: part.into(), versions: after.into() });
    }

    /// Makes the changes since the last read.
    fn catch_up(&mut self) {
        let Draft { units, gathered, memo, .. } = &mut self.draft;
        for changed in gathered.take() {
            let unit = units.get_mut(&changed.name).expect("a unit is copied before it is changed");
            memo.iter_mut().for_each(|memo| memo.before_change(unit));
            unit.set_all(changed.parts);
            memo.iter_mut().for_each(|memo| memo.after_change(unit));
        }
    }
}

impl Key for View<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.catch_up();
        self.load(name);
        self.draft.units.get(name).filter(|unit| !unit.parts.is_empty())
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.catch_up();
        let listed = self.merger.as_ref().map_or(&[][..], |merger| &merger.fetched.delta().units);
        listed.iter().filter(|unit| *unit.name >= *from).for_each(|unit| self.load(&unit.name));
        let mut changed = self.draft.units.range(Blob::from(from)..).map(|(_, unit)| unit).peekable();
        let mut show = |unit: &Unit| if unit.parts.is_empty() { ControlFlow::Continue(()) } else { visit(unit) };
        let mut flow = ControlFlow::Continue(());
        if !self.draft.is_cleared {
            self.under.scan(from, &mut |unit| {
                flow = std::iter::from_fn(|| changed.next_if(|first| first.name < unit.name)).try_for_each(&mut show);
                flow?;
                flow = match (changed.next_if(|first| first.name == unit.name), &self.merger) {
                    (None, Some(merger)) => show(&merger.merge(unit)),
                    (changed, _) => show(changed.unwrap_or(unit)),
                };
                flow
            });
        }
        if flow.is_continue() {
            let _ = changed.try_for_each(show);
        }
    }

    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        let version = Version { dot: Dot::pending(self.actor()), time_ms, payload };
        self.edit(unit, part, |_| vec![version]);
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.edit(unit, part, |versions| versions.iter().filter(|version| keep(version)).cloned().collect());
    }

    fn clear(&mut self) {
        (self.draft.units, self.draft.gathered, self.draft.memo, self.merger) = Default::default();
        self.draft.is_cleared = true;
    }

    fn number_pending(&mut self) -> Dot {
        self.draft.needs_several_dots = true;
        Dot::pending(self.actor())
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.catch_up();
        &mut self.draft.memo
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.under.take_room(count, bytes);
    }

    fn set_deleting(&mut self, is_deleting: bool) {
        self.under.set_deleting(is_deleting);
    }

    fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        self.under.has_room_to_delete(count, bytes)
    }

    fn put_off(&mut self, step: Step) -> bool {
        self.under.put_off(step)
    }

    fn refuse_lost(&mut self, is_needed: &dyn Fn(&[u8], &[u8]) -> bool) {
        self.under.refuse_lost(is_needed);
    }

    fn actor(&self) -> Actor {
        self.under.actor()
    }

    fn round(&mut self) -> u64 {
        self.under.round()
    }

    fn closings(&mut self) -> Closings {
        self.under.closings()
    }

    fn seen(&mut self) -> Vector {
        let merged = |Merger { fetched, known }: &Merger| known.least(&fetched.frame.span).join(&fetched.frame.upto);
        self.merger.as_ref().map_or_else(|| self.under.seen(), merged)
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        *self.draft.time_ms.get_or_insert_with(|| self.under.hybrid_time_ms())
    }

    fn clock_ms(&self) -> u64 {
        self.under.clock_ms()
    }

    fn allows(&self, protocol: u8) -> bool {
        self.under.allows(protocol)
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        let Draft { names, names_used: used, .. } = &mut self.draft;
        names.extend((*used == names.len()).then(|| self.under.fresh_name()));
        *used += 1;
        names[*used - 1]
    }
}
