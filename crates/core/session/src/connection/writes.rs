//! What a session has written, in the little detail that `WAIT` needs.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, CellId, Dot, Position};
use cellmesh_map::Stretch;

use crate::forward::{Table, Written};

/// For each actor and map range, the session's last write and the stretch that all its writes there lie in.
#[derive(Debug, Default)]
pub(crate) struct Writes(BTreeMap<(Position, Actor), Entry>);

#[derive(Debug)]
struct Entry {
    written: Written,
    /// How many other cells are known to have it.
    copies: usize,
}

/// The writes that a `WAIT` still has to follow.
#[derive(Debug)]
pub(crate) struct Unconfirmed {
    pub writes: Vec<Written>,
    /// The fewest copies of any other write, if there is one.
    pub other_copies: Option<usize>,
}

impl Writes {
    #[inline]
    pub fn note(&mut self, writer: &CellId, dot: Dot, hull: Stretch, table: &Table) {
        let first = || Entry { written: Written { writer: writer.clone(), dot, hull }, copies: 0 };
        let entry = self.0.entry((table.starts[table.index_of(hull.start)], dot.actor)).or_insert_with(first);
        let written = &mut entry.written;
        written.dot = written.dot.max(dot);
        written.hull = Stretch { start: written.hull.start.min(hull.start), end: written.hull.end.max(hull.end) };
        entry.copies = 0;
    }

    pub fn with_fewer_copies_than(&self, copies: usize) -> Unconfirmed {
        let writes = self.0.values().filter(|entry| entry.copies < copies).map(|entry| entry.written.clone()).collect();
        Unconfirmed {
            writes,
            other_copies: self.0.values().map(|entry| entry.copies).filter(|had| *had >= copies).min(),
        }
    }

    /// Every write so far has at least this many copies.
    pub fn confirm(&mut self, copies: usize) {
        self.0.values_mut().for_each(|entry| entry.copies = entry.copies.max(copies));
    }
}
