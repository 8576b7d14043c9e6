//! What a replica must hold, given only what it claims to know: each version that it has seen written, unless it
//! has seen a write that replaced it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Border, Dot, Key, Knowledge, Now, Position, RING, Unit};
use cellmesh_replica::{Access, Replica};

use crate::net::Cell;

/// A write to one key. Units and parts are named by number.
pub enum Change {
    Put(u32, u8, Blob),
    Remove(u32, u8),
    Clear,
}

/// A version: its key, unit, part and dot.
type Name = (Blob, Blob, Blob, Dot);

#[derive(Default)]
pub struct Oracle {
    /// Each version's payload, and the writes that removed it.
    versions: BTreeMap<Name, (Blob, Vec<Dot>)>,
}

fn names(key: &Blob, unit: &Unit) -> Vec<(Name, Blob)> {
    let versions = unit.parts.iter().flat_map(|part| part.versions.iter().map(move |version| (part, version)));
    versions
        .map(|(part, it)| ((key.clone(), unit.name.clone(), part.name.clone(), it.dot), it.payload.clone()))
        .collect()
}

impl Oracle {
    pub fn write(&mut self, Cell { replica, ahead, .. }: &Cell, now: Now, key: &str, change: Change) {
        let key = Blob::from(key);
        let command = |open: &mut dyn Key| {
            let mut seen = Vec::new();
            match &change {
                Change::Put(unit, part, _) | Change::Remove(unit, part) => {
                    seen = open.unit(&unit.to_be_bytes()).map_or(Vec::new(), |unit| names(&key, unit));
                    seen.retain(|(name, _)| *name.2 == [*part]);
                }
                Change::Clear => open.scan(&[], &mut |unit| {
                    seen.extend(names(&key, unit));
                    ControlFlow::Continue(())
                }),
            }
            let time_ms = open.hybrid_time_ms();
            match &change {
                Change::Put(unit, part, payload) => open.put(&unit.to_be_bytes(), &[*part], time_ms, payload.clone()),
                Change::Remove(unit, part) => open.remove(&unit.to_be_bytes(), &[*part]),
                Change::Clear => open.clear(),
            }
            seen
        };
        let done =
            ahead.execute_plain(&[&key], Access::Write, now, |keys| command(keys[0])).expect("the write is taken");
        replica.settle().expect("the write is saved");
        let Some(dot) = done.dot else { return };
        for (name, _) in done.value {
            self.versions.get_mut(&name).expect("every version was written").1.push(dot);
        }
        if let Change::Put(unit, part, payload) = change {
            self.versions.insert((key, unit.to_be_bytes().into(), [part].into(), dot), (payload, Vec::new()));
        }
    }

    pub fn check(&self, replica: &Replica) {
        replica.settle().expect("the log is written");
        let (snapshot, mut held) = (replica.snapshot(&RING).expect("the store reads"), BTreeMap::new());
        let scanned = snapshot.scan(&RING, |stored| {
            held.extend(names(&stored.key, &snapshot.load(&stored, |_| true).expect("the store reads")));
            ControlFlow::Continue(())
        });
        scanned.expect("the store reads");
        compare(held, self.versions.iter(), snapshot.knowledge());
    }

    /// Reads a key as a client would, checks it against all that the cell has shown, and returns its payloads.
    pub fn read(&self, cell: &Cell, now: Now, key: &str) -> Vec<Blob> {
        self.read_versions(cell, now, key).into_values().collect()
    }

    /// The same, and checks that the read reflects these writes.
    pub fn check_shows(&self, cell: &Cell, now: Now, key: &str, writes: &Knowledge) {
        let shown = self.read_versions(cell, now, key);
        for (name @ (key, unit, _, dot), (_, removers)) in self.versions_of(key.into()) {
            let due = writes.at(&Border::at(Position::of(key), key, unit));
            let is_removed = removers.iter().any(|remover| due.has(*remover));
            let is_right = if shown.contains_key(name) { !is_removed } else { !due.has(*dot) || !removers.is_empty() };
            assert!(is_right, "{name:?}, removed by {removers:?}, at {now:?} with {due:?} due");
        }
    }

    fn versions_of(&self, key: Blob) -> impl Iterator<Item = (&Name, &(Blob, Vec<Dot>))> {
        let first = (key.clone(), Blob::default(), Blob::default(), Dot { actor: Actor(0), sequence: 0 });
        self.versions.range(first..).take_while(move |(name, _)| name.0 == key)
    }

    fn read_versions(&self, Cell { replica, ahead, .. }: &Cell, now: Now, key: &str) -> BTreeMap<Name, Blob> {
        let (key, mut held) = (Blob::from(key), BTreeMap::new());
        let read = ahead.execute(&[&key], Access::Read, now, |keys, _| {
            keys[0].scan(&[], &mut |unit| {
                held.extend(names(&key, unit));
                ControlFlow::Continue(())
            });
            for (name, payload) in &held {
                assert!(
                    names(&key, keys[0].unit(&name.1).expect("it was scanned"))
                        .contains(&(name.clone(), payload.clone()))
                );
            }
        });
        read.expect("the key is served");
        let span = Border::around_key(Position::of(&key), &key);
        let mut shown = ahead.knowledge(&span);
        shown.join(&replica.latest(&span).0);
        compare(held.clone(), self.versions_of(key), &shown);
        held
    }
}

fn compare<'a>(
    mut held: BTreeMap<Name, Blob>,
    written: impl Iterator<Item = (&'a Name, &'a (Blob, Vec<Dot>))>,
    knowledge: &Knowledge,
) {
    for (name @ (key, unit, _, dot), (payload, removers)) in written {
        let known = knowledge.at(&Border::at(Position::of(key), key, unit));
        let live = known.has(*dot) && !removers.iter().any(|remover| known.has(*remover));
        assert_eq!(held.remove(name).as_ref(), live.then_some(payload), "{name:?} with knowledge {known:?}");
    }
    assert!(held.is_empty(), "versions that nobody wrote: {held:?}");
}
