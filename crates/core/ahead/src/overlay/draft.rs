//! Writes to a fetched key that need not merge it.
//!
//! Most writes, such as an increment or a new member, change only items that the fetch left as they were. Such a write
//! is tried on the key with and without the overlay. If both drafts are the same, the replica takes it as it is, and
//! ends up just as if it had merged first.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Closings, Dot, Gathered, Key, Memo, NAME_BYTES, Part, Unit, Vector, Version};
use cellmesh_replica::Replica;

use super::Fetched;
use super::merged::MergedKey;

/// Runs a write on `local` if the fetched state makes no difference to what it writes. Returns its merged reply.
pub(super) fn write_beside<R>(
    local: &mut dyn Key,
    replica: &Replica,
    fetched: &Fetched,
    command: impl Fn(&mut dyn Key) -> R,
) -> Option<R> {
    let time_ms = local.hybrid_time_ms();
    // A write must be later than all that was read, and only a merge moves the cell's clock on.
    (fetched.latest_ms < time_ms).then_some(())?;
    let mut names = Vec::new();
    let (reply, edits) = Draft::run(&mut MergedKey::new(local, replica, fetched), time_ms, &mut names, &command)?;
    (Draft::run(local, time_ms, &mut names, &command)?.1 == edits).then_some(())?;
    for ((unit, part), Edit { after, .. }) in edits {
        match after.iter().find(|version| version.dot.is_pending()) {
            Some(new) => local.put(&unit, &part, new.time_ms, new.payload.clone()),
            None => local.retain(&unit, &part, &|version| after.contains(version)),
        }
    }
    Some(reply)
}

/// What a write does to one item.
#[derive(PartialEq)]
struct Edit {
    before: Vec<Dot>,
    after: Vec<Version>,
}

/// By unit and part.
type Edits = BTreeMap<(Blob, Blob), Edit>;

/// A key that keeps a command's changes to itself.
struct Draft<'a> {
    under: &'a mut dyn Key,
    units: BTreeMap<Blob, Unit>,
    gathered: Gathered,
    edits: Edits,
    time_ms: u64,
    /// The fresh names, which both drafts share, and how many of them this one has used.
    names: (&'a mut Vec<[u8; NAME_BYTES]>, usize),
    is_cleared: bool,
    memo: Option<Box<dyn Memo>>,
}

impl<'a> Draft<'a> {
    /// The reply and the edits, unless the command clears the key.
    fn run<R>(
        under: &'a mut dyn Key,
        time_ms: u64,
        names: &'a mut Vec<[u8; NAME_BYTES]>,
        command: impl Fn(&mut dyn Key) -> R,
    ) -> Option<(R, Edits)> {
        let (units, gathered, edits, memo) = Default::default();
        let mut draft = Self { under, units, gathered, edits, time_ms, names: (names, 0), is_cleared: false, memo };
        let reply = command(&mut draft);
        (!draft.is_cleared).then_some((reply, draft.edits))
    }

    fn edit(&mut self, name: &[u8], part: &[u8], change: impl FnOnce(&[Version]) -> Vec<Version>) {
        let unit = self.units.entry(name.into()).or_insert_with(|| {
            self.under.unit(name).filter(|_| !self.is_cleared).cloned().unwrap_or_else(|| Unit::named(name.into()))
        });
        let before = self.gathered.versions(unit, part);
        let after = change(before);
        if before == after {
            return;
        }
        let before = before.iter().map(|version| version.dot).collect();
        let edit = self.edits.entry((name.into(), part.into())).or_insert(Edit { before, after: Vec::new() });
        edit.after.clone_from(&after);
        self.gathered.set(name, Part { name: part.into(), versions: after.into() });
    }

    /// Makes the changes since the last read.
    fn catch_up(&mut self) {
        for changed in self.gathered.take() {
            let unit = self.units.get_mut(&changed.name).expect("a unit is copied before it is changed");
            self.memo.iter_mut().for_each(|memo| memo.before_change(unit));
            unit.set_all(changed.parts);
            self.memo.iter_mut().for_each(|memo| memo.after_change(unit));
        }
    }
}

impl Key for Draft<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.catch_up();
        match self.units.get(name) {
            Some(unit) => Some(unit).filter(|unit| !unit.parts.is_empty()),
            None if self.is_cleared => None,
            None => self.under.unit(name),
        }
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.catch_up();
        let mut changed = self.units.range(Blob::from(from)..).map(|(_, unit)| unit).peekable();
        let mut show = |unit: &Unit| if unit.parts.is_empty() { ControlFlow::Continue(()) } else { visit(unit) };
        let mut flow = ControlFlow::Continue(());
        if !self.is_cleared {
            self.under.scan(from, &mut |unit| {
                flow = std::iter::from_fn(|| changed.next_if(|first| first.name < unit.name)).try_for_each(&mut show);
                flow?;
                flow = show(changed.next_if(|first| first.name == unit.name).unwrap_or(unit));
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
        (self.units, self.gathered, self.memo) = Default::default();
        self.is_cleared = true;
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.catch_up();
        &mut self.memo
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
        self.under.seen()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.time_ms
    }

    fn clock_ms(&self) -> u64 {
        self.under.clock_ms()
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        let (names, used) = &mut self.names;
        names.extend((*used == names.len()).then(|| self.under.fresh_name()));
        *used += 1;
        names[*used - 1]
    }
}
