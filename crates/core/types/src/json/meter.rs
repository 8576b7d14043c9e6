//! The work and the memory of one command on a document. A short path can ask for any amount of both.

use std::cell::{Cell, OnceCell};

use crate::failure::{Failure, Outcome};

/// Paths such as `$..*..*..*` multiply their matches, so the values that one command may visit are bounded.
const VISITS_MAX: usize = 2_000_000;
/// A command may pass over this many bytes, and over its document this many times besides.
const PASSED_BYTES_FREE: usize = super::BYTES_MAX * 2;
const PASSES_MAX: usize = 64;

pub const TOO_BROAD: Failure = Failure::new("ERR the path visits too many values");

/// What a command has used so far.
#[derive(Default)]
pub struct Meter {
    visits: Cell<usize>,
    passed_bytes: Cell<usize>,
    document_bytes: OnceCell<usize>,
    held_bytes: Cell<usize>,
    room_bytes: usize,
}

impl Meter {
    pub fn with_room(room_bytes: usize) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    /// Starts the counts of work again. Memory stays held.
    pub fn forget_work(&self) {
        self.visits.set(0);
        self.passed_bytes.set(0);
    }

    pub fn visit(&self, count: usize) -> Outcome<()> {
        if add(&self.visits, count) <= VISITS_MAX { Ok(()) } else { Err(TOO_BROAD) }
    }

    /// Counts bytes that are read or copied.
    pub fn pass(&self, bytes: usize, document_bytes: impl FnOnce() -> usize) -> Outcome<()> {
        let beyond = add(&self.passed_bytes, bytes).saturating_sub(PASSED_BYTES_FREE);
        let fits = beyond == 0 || beyond / PASSES_MAX <= *self.document_bytes.get_or_init(document_bytes);
        if fits { Ok(()) } else { Err(TOO_BROAD) }
    }

    /// Counts memory that is kept until the command ends. After an error it must start again with more room.
    pub fn hold(&self, bytes: usize) -> Outcome<()> {
        if add(&self.held_bytes, bytes) <= self.room_bytes { Ok(()) } else { Err(Failure::new("OOM")) }
    }

    /// The room to start again with, if this was too little.
    pub fn room_needed(&self) -> Option<usize> {
        (self.held_bytes.get() > self.room_bytes).then(|| self.held_bytes.get().max(2 * self.room_bytes))
    }
}

fn add(sum: &Cell<usize>, amount: usize) -> usize {
    sum.set(sum.get().saturating_add(amount));
    sum.get()
}
