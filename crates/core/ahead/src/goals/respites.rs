//! For how long the words that a cell has last had of a span do for `STRICT` reads, while the span only changes links.
//!
//! Each such change leaves a word missing for a round trip or two, and a run of moves leaves no moment with none missing. But the
//! last words are not late yet, as they would not be had the links stayed. So reads that come in that time go by them.

use std::time::Duration;

use cellmesh_crdt::Spans;

use super::words::Expiries;

#[derive(Default)]
pub(super) struct Respites {
    /// Where no word was missing at the last look, and when the oldest would be late.
    sure: (Spans, Duration),
    running: Expiries,
}

impl Respites {
    /// Takes where no word is missing now, and where one is only for a change of links. Returns the latter's respites.
    pub fn follow(&mut self, sure: (Spans, Duration), changing: &Spans) -> Expiries {
        let (was_sure, until) = std::mem::replace(&mut self.sure, sure);
        self.running = self.running.over(changing);
        self.running.add(&(&was_sure & changing), until);
        self.running.clone()
    }
}
