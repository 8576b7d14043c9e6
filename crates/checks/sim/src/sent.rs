//! Checks what field cells say of their keys for `MESH SENT` and `MESH UNSENT`, against the writes and the core's disks.

use std::collections::BTreeMap;

use cellmesh_crdt::{Border, Dot, Knowledge, Position, RING, Vector, probe};
use cellmesh_replica::Lsn;
use itertools::Itertools;

use crate::world::World;

#[derive(Default)]
pub(crate) struct Ticks {
    /// Each key's writes, wherever they were made.
    pub writes: BTreeMap<Position, Vec<Dot>>,
    /// All that any core cell's disk has ever had.
    at_core: Knowledge,
    /// By field cell and key: the writes that it had when it last said that the key was sent, and where its reply stood in the log.
    said: BTreeMap<(usize, usize), (Vec<Dot>, Lsn)>,
}

impl World {
    /// Call it before a core cell's disk can lose anything.
    pub(crate) fn note_core_disk(&mut self, cell: usize) {
        if let Some(process) = self.cells[cell].process.as_ref().filter(|_| self.cells[cell].is_core())
            && !self.ticks.writes.is_empty()
        {
            self.ticks.at_core.join(&process.replica.known_since(&RING, process.replica.synced()).0);
        }
    }

    /// Forgets the replies of a cell that stand after this place in its log.
    pub(crate) fn forget_ticks(&mut self, cell: usize, kept: Option<Lsn>) {
        self.ticks.said.retain(|(other, _), (_, lsn)| *other != cell || Some(*lsn) <= kept);
    }

    /// Panics if a field cell says that a key is sent too early, takes that back, or fails to list it. Returns what it says.
    pub(crate) fn check_sent(&mut self, cell: usize, index: usize) -> Option<bool> {
        self.awake(cell).filter(|_| !self.cells[cell].is_core() && !self.keys.all.is_empty())?;
        self.all().for_each(|core| self.note_core_disk(core));
        let (index, key) = (index % self.keys.all.len(), self.keys.get(index));
        let (process, name) = (&self.cells[cell], key.name.as_bytes());
        let is_sent = process.replica.health().and_then(|()| process.ahead.is_sent(name)).ok()?;
        let span = Border::around_key(key.position, name);
        let fetched = process.ahead.fetched_upto(name);
        let known = process.replica.latest(&span).0.most(&span).join(&fetched);
        let writes = self.ticks.writes.get(&key.position).into_iter().flatten();
        let had = writes.filter(|dot| known.has(**dot)).copied().collect_vec();
        let about = format!("{} at {}", key.name, process.spec.name);
        if is_sent {
            let early = had.iter().find(|dot| !self.ticks.at_core.most(&span).covers(&Vector::from_iter([**dot])));
            assert!(early.is_none(), "wrong answer: {about} is said to be sent, but no home has had {early:?}");
            self.ticks.said.insert((cell, index), (had, process.replica.save_homed()));
            self.follow_replica(cell);
        } else if !process.replica.has_forgotten_unsent(&span) {
            probe!("sim: a key is unsent");
            let is_unchanged = self.ticks.said.get(&(cell, index)).is_some_and(|(earlier, _)| *earlier == had);
            assert!(
                !is_unchanged || !fetched.is_empty(),
                "wrong answer: {about} was sent, and is unsent with no new write"
            );
            let pages = std::iter::successors(Some((Vec::new(), Some(Position(0)))), |(_, next)| {
                let page = process.ahead.unsent_candidates((*next)?..=Position(u64::MAX), 1 + index % 3).ok()?;
                Some((page.keys, page.next))
            });
            let is_listed = pages.flat_map(|(keys, _)| keys).any(|(_, listed)| *listed == *name);
            assert!(is_listed || process.replica.health().is_err(), "wrong answer: {about} is unsent, and not listed");
        }
        Some(is_sent)
    }

    /// Panics unless every field cell says that all its keys are sent.
    pub(crate) fn demand_all_sent(&mut self) {
        for (cell, key) in self.all().cartesian_product(0..self.keys.all.len()) {
            let is_sent = self.check_sent(cell, key);
            assert_ne!(
                is_sent,
                Some(false),
                "{} stays unsent at {}",
                self.keys.get(key).name,
                self.cells[cell].spec.name
            );
        }
    }
}
