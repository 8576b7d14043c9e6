//! A locked key as it would be if its fetched state were merged, and writes that need not merge it.
//!
//! Most writes, such as an increment or a new member, change only items that the fetch left as they were. Such a write
//! is tried on the key with and without that state. If it does the same to both, the replica takes it as it is, and
//! ends up just as if it had merged first.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::{Actor, Blob, Border, Closings, Dot, Gathered, Key, KeyDelta, Knowledge, Memo, NAME_BYTES, Step};
use cellmesh_crdt::{Part, Unit, Vector, Version, planted, probe};

use super::Fetched;
use super::memories::{Basis, Memories, Watershed, Worked};

/// Test builds work a remembered view out again, unless that would hide what remembering gains.
const CHECKED_VERSIONS_MAX: usize = 32;

/// Runs a write on `local` if the fetched state makes no difference to what it writes. Returns its merged reply.
pub(super) fn write_beside<R>(
    local: &mut dyn Key,
    (fetched, known): (&Arc<Fetched>, Knowledge),
    memories: &Memories,
    command: impl Fn(&mut dyn Key) -> R,
) -> Option<R> {
    let (time_ms, key) = (local.hybrid_time_ms(), &fetched.delta().key);
    // A write must be later than all that was read, and only a merge moves the cell's clock on.
    (fetched.latest_ms < time_ms).then_some(())?;
    let view = View::recall(local, key, Some((fetched, known)), memories);
    let (reply, mut merged) = view.try_write(time_ms, Vec::new(), &command)?;
    let names = std::mem::take(&mut merged.names);
    let (_, mut plain) = View::recall(local, key, None, memories).try_write(time_ms, names, &command)?;
    (plain.edits == merged.edits).then_some(())?;
    for ((unit, part), Edit { after, .. }) in std::mem::take(&mut plain.edits) {
        match after.iter().find(|version| version.dot.is_pending()) {
            Some(new) => local.put(&unit, &part, new.time_ms, new.payload.clone()),
            None => local.retain(&unit, &part, &|version| after.contains(version)),
        }
    }
    for (draft, fetched) in [(merged, Some(fetched)), (plain, None)] {
        if let Some(basis) = draft.watershed.and_then(|watershed| Basis::of(local, watershed)) {
            memories.keep(key, fetched, draft.worked, basis);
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
    worked: Worked,
    gathered: Gathered,
    /// By unit and part.
    edits: BTreeMap<(Blob, Blob), Edit>,
    /// The time and the fresh names that both tries of a write share, and how many names this one has used.
    time_ms: Option<u64>,
    names: Vec<[u8; NAME_BYTES]>,
    names_used: usize,
    is_cleared: bool,
    needs_several_dots: bool,
    /// For the [`Basis`], unless the view cannot be remembered. The whole of it, if the view was.
    watershed: Option<Watershed>,
    basis: Option<Basis>,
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

    /// The same, with what the last view of the key worked out, if that still holds.
    pub fn recall(
        under: &'a mut dyn Key,
        key: &Blob,
        fetched: Option<(&'a Arc<Fetched>, Knowledge)>,
        memories: &Memories,
    ) -> Self {
        let memory = memories.take(key, fetched.as_ref().map(|(fetched, _)| *fetched));
        let mut view = Self::new(under, fetched.map(|(fetched, known)| Merger { fetched, known }));
        let known = match &view.merger {
            None => Vector::default(),
            Some(Merger { fetched, known }) => match known.first_piece(&fetched.frame.span) {
                (piece, known) if piece == fetched.frame.span => known,
                _ => return view,
            },
        };
        if let Some((mut worked, mut basis)) = memory
            && basis.holds(&mut worked, view.under, &known)
        {
            if planted::ENABLED && basis.version_count() <= CHECKED_VERSIONS_MAX {
                worked.units.keys().for_each(|name| view.load(name));
                assert_eq!(view.draft.worked.units, worked.units, "a remembered view is what a new one would be");
            }
            view.draft =
                Draft { worked, watershed: Some(basis.watershed().clone()), basis: Some(basis), ..Draft::default() };
        } else {
            probe!("ahead: a view was worked out anew");
            let watershed = view.merger.as_ref().map(|merger| Watershed::of(merger.fetched, &known));
            view.draft.watershed = Some(watershed.unwrap_or_default());
        }
        view
    }

    /// Keeps what a read has worked out.
    pub fn remember(self, fetched: &Arc<Fetched>, memories: &Memories) {
        let Draft { worked, edits, is_cleared, watershed, basis, .. } = self.draft;
        if edits.is_empty()
            && !is_cleared
            && let Some(basis) = basis.or_else(|| Basis::of(self.under, watershed?))
        {
            memories.keep(&fetched.delta().key, Some(fetched), worked, basis);
        }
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
        self.catch_up();
        (!self.draft.is_cleared && !self.draft.needs_several_dots).then_some((reply, self.draft))
    }

    fn load(&mut self, name: &[u8]) {
        if !self.draft.worked.units.contains_key(name) {
            let absent = Unit::named(name.into());
            let mine = self.under.unit(name).filter(|_| !self.draft.is_cleared).unwrap_or(&absent);
            let unit = self.merger.as_ref().map_or_else(|| mine.clone(), |merger| merger.merge(mine));
            self.draft.worked.units.insert(name.into(), unit);
        }
    }

    fn edit(&mut self, name: &[u8], part: &[u8], change: impl FnOnce(&[Version]) -> Vec<Version>) {
        self.load(name);
        let Draft { worked: Worked { units, .. }, gathered, edits, .. } = &mut self.draft;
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
        let Draft { worked: Worked { units, memo }, gathered, .. } = &mut self.draft;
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
        self.draft.worked.units.get(name).filter(|unit| !unit.parts.is_empty())
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.catch_up();
        let listed = self.merger.as_ref().map_or(&[][..], |merger| &merger.fetched.delta().units);
        listed.iter().filter(|unit| *unit.name >= *from).for_each(|unit| self.load(&unit.name));
        let mut changed = self.draft.worked.units.range(Blob::from(from)..).map(|(_, unit)| unit).peekable();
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
        (self.draft.worked, self.draft.gathered, self.merger) = Default::default();
        self.draft.is_cleared = true;
    }

    fn number_pending(&mut self) -> Dot {
        self.draft.needs_several_dots = true;
        Dot::pending(self.actor())
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.catch_up();
        &mut self.draft.worked.memo
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.under.take_room(count, bytes);
    }

    fn note_counted(&mut self, deadline_ms: u64) {
        self.under.note_counted(deadline_ms);
    }

    fn counted_ms(&self) -> Option<u64> {
        self.under.counted_ms()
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
