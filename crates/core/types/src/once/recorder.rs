//! Watches what commands do to a key, to sum it up for a receipt.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Closings, Dot, Index, Key, Memo, NAME_BYTES, Step, Unit, Vector, Version};

use super::{Addition, Rerun, Stage, Summary};
use crate::kind::Kind;
use crate::number::{Point, Run, is_run_name};
use crate::stream::layout::Annex;
use crate::{Command, payload};

/// How much of a unit's name is kept to show where a command ran twice.
const NAME_BYTES_MAX: usize = 64;

/// A unit of no type, which is never stored.
const SCRATCH_UNIT: &[u8] = &[u8::MAX];

/// A locked key that notes what is done to it.
pub struct Recorder<'a> {
    key: &'a mut dyn Key,
    /// By unit and part: each run that was written, with its first dot and state from before.
    runs: BTreeMap<(Blob, Blob), Option<(Dot, Point)>>,
    /// What was added under the write's earlier dots.
    stages: Vec<Stage>,
    /// The first unit of a value that the running command changed, or an empty name if it changed something else.
    changed: Option<Blob>,
    has_added: bool,
    adds_stock: bool,
    /// The first command that did something else than add to a number.
    other: Option<Rerun>,
}

impl<'a> Recorder<'a> {
    /// Starts to watch a key.
    pub fn new(key: &'a mut dyn Key) -> Self {
        Self {
            key,
            runs: BTreeMap::new(),
            stages: Vec::new(),
            changed: None,
            has_added: false,
            adds_stock: false,
            other: None,
        }
    }

    /// Says that this command has run on the key.
    pub fn end_command(&mut self, command: &Command) {
        let is_stock_added = command.name == "stock.add";
        let has_added = std::mem::take(&mut self.has_added) && (is_stock_added || !command.is_of_stock());
        self.adds_stock |= has_added && is_stock_added;
        if let Some(unit) = self.changed.take().filter(|_| !has_added) {
            self.other.get_or_insert_with(|| Rerun { command: command.name.into(), unit });
        }
    }

    /// Whether the commands have changed the key.
    pub fn has_changed(&self) -> bool {
        self.other.is_some() || !self.runs.is_empty() || !self.stages.is_empty()
    }

    /// Has a command that changed nothing count as a write to the key, so that it gets a dot and a receipt.
    pub fn touch(&mut self, command: &Command) {
        self.put(SCRATCH_UNIT, b"", 0, Blob::default());
        self.remove(SCRATCH_UNIT, b"");
        self.end_command(command);
    }

    /// What the commands did, unless they changed nothing. Equal commands must have equal digests.
    pub fn summary(mut self, digest: u64) -> Option<Blob> {
        let additions = self.additions();
        self.has_changed().then_some(())?;
        let (digest, minute) = ((digest as u16).to_le_bytes(), self.key.clock_ms() / 60_000);
        let stages = Annex(self.stages);
        Some(payload::encode(&Summary {
            digest,
            minute,
            additions,
            other: self.other,
            stages,
            true_minute: None,
            age: None,
        }))
    }

    /// What was added under the dot that is pending.
    fn additions(&mut self) -> Vec<Addition> {
        // Stock that was taken or given twice may have been issued since, so that alone is reported and not made void.
        self.runs.retain(|(unit, _), _| self.adds_stock || **unit != [Kind::Stock.tag()]);
        let addition = |((unit, part), before): (&(Blob, Blob), &Option<(Dot, Point)>)| {
            // Only one of a number's estates counts anyway.
            let run = Run::named(self.key.unit(unit)?, part).filter(|run| !run.is_heir())?;
            let before = before.clone().filter(|(first, _)| *first == run.first && !first.is_pending());
            let amount = before.as_ref().map_or_else(|| run.total.clone(), |(_, before)| &run.total - &before.total);
            Some(Addition {
                place: run.item.place.into(),
                before: before.map(|(first, point)| (first.sequence, point)),
                amount,
                unit: unit.clone(),
            })
        };
        self.runs.iter().filter_map(addition).collect()
    }

    fn note_change(&mut self, unit: &[u8]) {
        if self.changed.as_ref().is_none_or(|name| name.is_empty()) {
            let name = Unit::named(unit[..unit.len().min(NAME_BYTES_MAX)].into());
            self.changed = Some(Kind::of(&name).map(|_| name.name).unwrap_or_default());
        }
    }
}

impl Key for Recorder<'_> {
    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.note_change(unit);
        if is_run_name(part) {
            self.has_added = true;
            let before = || {
                Run::named(self.key.unit(unit)?, part)
                    .map(|run| (run.first, Point { sequence: run.item.version.dot.sequence, total: run.total }))
            };
            self.runs.entry((unit.into(), part.into())).or_insert_with(before);
        }
        self.key.put(unit, part, time_ms, payload);
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        if self.key.unit(unit).is_some_and(|unit| !unit.versions(part).iter().all(keep)) {
            self.note_change(unit);
        }
        self.key.retain(unit, part, keep);
    }

    fn clear(&mut self) {
        self.note_change(b"");
        self.key.clear();
    }

    fn number_pending(&mut self) -> Dot {
        let (additions, dot) = (self.additions(), self.key.number_pending());
        self.runs.clear();
        self.stages.extend((!additions.is_empty()).then_some(Stage { sequence: dot.sequence, additions }));
        dot
    }

    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.key.unit(name)
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.key.scan(from, visit);
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.key.memo()
    }

    fn index(&mut self) -> Option<&mut dyn Index> {
        self.key.index()
    }

    fn ensure_index(&mut self) {
        self.key.ensure_index();
    }

    fn prefetch(&mut self, names: &mut dyn Iterator<Item = Blob>) {
        self.key.prefetch(names);
    }

    fn rest(&mut self) {
        self.key.rest();
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.key.take_room(count, bytes);
    }

    fn note_counted(&mut self, deadline_ms: u64) {
        self.key.note_counted(deadline_ms);
    }

    fn counted_ms(&self) -> Option<u64> {
        self.key.counted_ms()
    }

    fn set_deleting(&mut self, is_deleting: bool) {
        self.key.set_deleting(is_deleting);
    }

    fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        self.key.has_room_to_delete(count, bytes)
    }

    fn put_off(&mut self, step: Step) -> bool {
        self.key.put_off(step)
    }

    fn refuse_lost(&mut self, is_needed: &dyn Fn(&[u8], &[u8]) -> bool) {
        self.key.refuse_lost(is_needed);
    }

    fn actor(&self) -> Actor {
        self.key.actor()
    }

    fn round(&mut self) -> u64 {
        self.key.round()
    }

    fn closings(&mut self) -> Closings {
        self.key.closings()
    }

    fn seen(&mut self) -> Vector {
        self.key.seen()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.key.hybrid_time_ms()
    }

    fn clock_ms(&self) -> u64 {
        self.key.clock_ms()
    }

    fn allows(&self, protocol: u8) -> bool {
        self.key.allows(protocol)
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.key.fresh_name()
    }
}
