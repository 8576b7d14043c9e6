//! Inlets in front of the log's tail, so that threads which write at once share one counter and no lock.
//!
//! A write is encoded in its thread's inlet and draws a ticket, which fixes both its place and its dot. Whoever
//! needs the tail first moves all inlets into it, in order of ticket. That holds every inlet for a moment, so no
//! ticket is ever missing.

use std::mem::{swap, take};
use std::sync::atomic::{AtomicUsize, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};

use super::Lsn;

const INLETS: usize = 16;
/// A buffer above this size is cut back after use.
const BYTES_KEPT: usize = 1 << 20;

/// The place and the sequence number that a ticket stands for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    pub lsn: Lsn,
    pub sequence: u64,
}

impl Place {
    fn later_by(self, count: usize) -> Self {
        Self { lsn: Lsn(self.lsn.0 + count as u64), sequence: self.sequence + count as u64 }
    }
}

struct Write {
    ticket: usize,
    /// Where its body ends among the inlet's.
    end: usize,
    /// The index of its served range.
    range: usize,
}

#[derive(Default)]
struct Writes {
    bodies: Vec<u8>,
    list: Vec<Write>,
    dirtied_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Inlet {
    /// The place before the first ticket's.
    base: Place,
    writes: Writes,
}

#[derive(Default)]
pub(crate) struct Inlets {
    inlets: [CachePadded<Mutex<Inlet>>; INLETS],
    tickets: CachePadded<AtomicUsize>,
}

/// What became of a write in an inlet.
pub(crate) struct Entered {
    pub place: Place,
    /// Whether all inlets were empty before it.
    pub is_first: bool,
    /// How much its inlet now holds or has changed, whichever is more.
    pub inlet_bytes: usize,
}

impl Inlets {
    /// Adds a write to the served range with this index.
    pub fn enter(&self, range: usize, dirtied_bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Entered {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static OWN_INLET: usize = THREADS.fetch_add(1, Ordering::Relaxed) % INLETS;
        }
        let Inlet { base, writes } = &mut *self.inlets[OWN_INLET.with(|inlet| *inlet)].lock();
        encode(&mut writes.bodies);
        let ticket = self.tickets.fetch_add(1, Ordering::Relaxed);
        writes.list.push(Write { ticket, end: writes.bodies.len(), range });
        writes.dirtied_bytes += dirtied_bytes;
        let inlet_bytes = writes.bodies.len().max(writes.dirtied_bytes);
        Entered { place: base.later_by(ticket + 1), is_first: ticket == 0, inlet_bytes }
    }

    /// Stops all writes, and moves those that were made into `taken`, which must be empty.
    pub fn hold(&self, taken: &mut Taken) -> Held<'_> {
        let mut held = Held(self.inlets.each_ref().map(|inlet| inlet.lock()));
        taken.count = self.tickets.swap(0, Ordering::Relaxed);
        if taken.count > 0 {
            held.0.iter_mut().zip(&mut taken.inlets).for_each(|(inlet, writes)| swap(&mut inlet.writes, writes));
            held.go_on_after(held.0[0].base.later_by(taken.count));
        }
        held
    }
}

/// Every inlet, locked.
pub(crate) struct Held<'a>([MutexGuard<'a, Inlet>; INLETS]);

impl Held<'_> {
    pub fn go_on_after(&mut self, place: Place) {
        self.0.iter_mut().for_each(|inlet| inlet.base = place);
    }
}

/// Writes on their way from the inlets to the tail.
#[derive(Default)]
pub(crate) struct Taken {
    inlets: [Writes; INLETS],
    count: usize,
}

impl Taken {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Passes on each write's range and body in order, and returns how much they add to the store's next batch.
    pub fn drain(&mut self, mut visit: impl FnMut(usize, &[u8])) -> usize {
        let mut in_order = vec![(0, &[][..]); take(&mut self.count)];
        for Writes { bodies, list, .. } in &self.inlets {
            let mut start = 0;
            for write in list {
                in_order[write.ticket] = (write.range, &bodies[start..write.end]);
                start = write.end;
            }
        }
        in_order.into_iter().for_each(|(range, body)| visit(range, body));
        let empty = |writes: &mut Writes| {
            writes.list.clear();
            writes.bodies.clear();
            writes.bodies.shrink_to(BYTES_KEPT);
            take(&mut writes.dirtied_bytes)
        };
        self.inlets.iter_mut().map(empty).sum()
    }
}
