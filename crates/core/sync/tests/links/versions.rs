//! Writes and reads versions below the data types, and holds them against the oracle.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, COUNTS, Dot, Key, Knowledge, Position, RING, Span, Unit, Vector};
use cellmesh_replica::Access;
use cellmesh_sim::{Effect, Operation};
use itertools::Itertools;

use crate::net::Net;

/// A write to one key. Units and parts are named by number.
pub enum Change {
    Put(u32, u8, Blob),
    Remove(u32, u8),
    Clear,
    /// Puts these counts of a unit.
    Count(u32, Vec<u8>, Blob),
    /// The same, and removes all its other counts.
    Reset(u32, Vec<u8>, Blob),
}

/// The parts from this number on are counts.
pub const FIRST_COUNT: u8 = 200;

fn part_name(part: u8) -> Blob {
    if part < FIRST_COUNT { [part].into() } else { [COUNTS[0], part].into() }
}

/// A version: where its unit lies, its part and its dot.
type Name = (Border, Blob, Dot);

fn names(key: &[u8], unit: &Unit) -> Vec<(Name, Blob)> {
    let member = Border::at(Position::of(key), key, &unit.name);
    let versions = unit.parts.iter().flat_map(|part| part.versions.iter().map(move |version| (part, version)));
    versions.map(|(part, it)| ((member.clone(), part.name.clone(), it.dot), it.payload.clone())).collect()
}

/// The version that an operation has made.
fn version(operation: &Operation) -> Option<(Name, Blob)> {
    let Effect::Put(part, Some(payload)) = &operation.effect else { return None };
    Some(((operation.member.clone(), part_name(*part), operation.dot), payload.clone()))
}

fn span_of(key: &str) -> Span {
    Border::around_key(Position::of(key.as_bytes()), key.as_bytes())
}

impl Net {
    /// Makes a saved write.
    pub fn write(&mut self, cell: usize, key: &str, change: Change) {
        let (key, position) = (Blob::from(key), Position::of(key.as_bytes()));
        let command = |open: &mut dyn Key| {
            let mut seen = Vec::new();
            match &change {
                Change::Put(unit, part, _) | Change::Remove(unit, part) => {
                    seen = open.unit(&unit.to_be_bytes()).map_or(Vec::new(), |unit| names(&key, unit));
                    seen.retain(|(name, _)| name.1 == part_name(*part));
                }
                Change::Count(unit, parts, _) | Change::Reset(unit, parts, _) => {
                    let is_reset = |name: &Blob| matches!(change, Change::Reset(..)) && name.starts_with(COUNTS);
                    seen = open.unit(&unit.to_be_bytes()).map_or(Vec::new(), |unit| names(&key, unit));
                    seen.retain(|(name, _)| is_reset(&name.1) || parts.iter().any(|part| name.1 == part_name(*part)));
                }
                Change::Clear => open.scan(&[], &mut |unit| {
                    seen.extend(names(&key, unit));
                    ControlFlow::Continue(())
                }),
            }
            let time_ms = open.hybrid_time_ms();
            match &change {
                Change::Put(unit, part, payload) => {
                    open.put(&unit.to_be_bytes(), &part_name(*part), time_ms, payload.clone())
                }
                Change::Remove(unit, part) => open.remove(&unit.to_be_bytes(), &part_name(*part)),
                Change::Count(unit, parts, payload) | Change::Reset(unit, parts, payload) => {
                    seen.iter().for_each(|(name, _)| open.remove(&unit.to_be_bytes(), &name.1));
                    parts.iter().for_each(|part| open.put(&unit.to_be_bytes(), &part_name(*part), 0, payload.clone()));
                }
                Change::Clear => open.clear(),
            }
            seen
        };
        let try_once = || {
            self.wait_for_shut_keys(cell);
            self.cells[cell].ahead.execute_plain(&[&key], Access::Write, self.clock(cell), |keys, _| command(keys[0]))
        };
        // A write merges its key if that was fetched, and then waits for all of it.
        let done = try_once().or_else(|_| try_once());
        let done = done.expect("the write is taken");
        self.cells[cell].replica.settle().expect("the write is saved");
        let Some(dot) = done.dot else { return };
        let mut record = |member, past, effect| {
            self.oracle.record(Operation { position, member, dot, past, effect, is_required: true })
        };
        for ((member, part, replaced), _) in done.value {
            record(member, Vector::from_iter([replaced]), Effect::Put(part[part.len() - 1], None));
        }
        let (unit, parts, payload) = match change {
            Change::Put(unit, part, payload) => (unit, vec![part], payload),
            Change::Count(unit, parts, payload) | Change::Reset(unit, parts, payload) => (unit, parts, payload),
            Change::Remove(..) | Change::Clear => return,
        };
        for part in parts {
            let member = Border::at(position, &key, &unit.to_be_bytes());
            record(member, Vector::default(), Effect::Put(part, Some(payload.clone())));
        }
    }

    /// As a client's command does.
    fn wait_for_shut_keys(&self, cell: usize) {
        self.cells[cell].replica.finish_shut_keys(self.clock(cell)).expect("the disk works");
    }

    /// Every replica holds just the versions that stand, given what it claims to know.
    pub fn check(&self) {
        for replica in self.cells.iter().map(|cell| &cell.replica) {
            replica.settle().expect("the log is written");
            let (snapshot, mut held) = (replica.snapshot(&RING).expect("the store reads"), BTreeMap::new());
            let scanned = snapshot.scan(&RING, |stored| {
                held.extend(names(&stored.key, &snapshot.load(&stored, |_| true).expect("the store reads")));
                ControlFlow::Continue(())
            });
            scanned.expect("the store reads");
            self.compare(held, &RING, snapshot.knowledge());
        }
    }

    /// Reads a key as a client would, checks it against all that the cell has shown, and returns its payloads.
    pub fn payloads(&self, cell: usize, key: &str) -> Vec<Blob> {
        self.read_versions(cell, key).into_values().collect()
    }

    /// The same, and checks that the read reflects these writes.
    pub fn check_shows(&self, cell: usize, key: &str, writes: &Knowledge) {
        let shown = self.read_versions(cell, key);
        for member in self.oracle.members(&span_of(key)) {
            let (due, operations) = (writes.at(member), self.oracle.of(member));
            for (put, (name, _)) in operations.clone().filter_map(|put| Some((put, version(put)?))) {
                let removers = operations.clone().filter(|it| it.part() == put.part() && it.past.has(put.dot));
                let removers = removers.map(|remover| remover.dot).collect_vec();
                let is_removed = removers.iter().any(|remover| due.has(*remover));
                let is_right =
                    if shown.contains_key(&name) { !is_removed } else { !due.has(put.dot) || !removers.is_empty() };
                assert!(is_right, "{name:?}, removed by {removers:?}, at {:?} with {due:?} due", self.now);
            }
        }
    }

    fn read_versions(&self, cell: usize, key: &str) -> BTreeMap<Name, Blob> {
        let (replica, ahead, now) = (&self.cells[cell].replica, &self.cells[cell].ahead, self.clock(cell));
        let (span, key, mut held) = (span_of(key), key.as_bytes(), BTreeMap::new());
        self.wait_for_shut_keys(cell);
        let read = ahead.execute(&[key], Access::Read, now, |keys, _| {
            let mut units = Vec::new();
            keys[0].scan(&[], &mut |unit| {
                units.push(unit.clone());
                ControlFlow::Continue(())
            });
            for unit in units {
                assert_eq!(names(key, keys[0].unit(&unit.name).expect("it was scanned")), names(key, &unit));
                held.extend(names(key, &unit));
            }
        });
        read.expect("the key is served");
        let mut shown = ahead.knowledge(&span);
        shown.join(&replica.latest(&span).0);
        self.compare(held.clone(), &span, &shown);
        held
    }

    fn compare(&self, mut held: BTreeMap<Name, Blob>, span: &Span, knowledge: &Knowledge) {
        for member in self.oracle.members(span) {
            let known = knowledge.at(member);
            for (name, payload) in self.oracle.standing(member, &known).into_iter().filter_map(version) {
                assert_eq!(held.remove(&name), Some(payload), "{name:?} with knowledge {known:?}");
            }
        }
        assert!(held.is_empty(), "versions that are removed, unknown or were never written: {held:?}");
    }
}
