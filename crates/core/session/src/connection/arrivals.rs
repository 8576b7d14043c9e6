//! When the commands of a pipeline were received, which may be long before their turn.

use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many pieces, the last one grows and counts as received later than it was.
const PIECES_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// The length and the uptime of each piece of input that has not run.
    pieces: VecDeque<(usize, Duration)>,
    last_used: Duration,
}

impl Arrivals {
    /// Ends a turn in which `added` bytes came and `used` ran. Returns the uptime by which all that has run had come.
    #[inline]
    pub fn end_turn(&mut self, added: usize, mut used: usize, now: Duration) -> Duration {
        if added > 0 && added == used && self.pieces.is_empty() {
            self.last_used = now;
            return now;
        }
        if added > 0 {
            let is_full = self.pieces.len() >= PIECES_MAX;
            let earlier = self.pieces.pop_back_if(|_| is_full).map_or(0, |(length, _)| length);
            self.pieces.push_back((earlier + added, now));
        }
        while let Some((length, at)) = self.pieces.front_mut().filter(|_| used > 0) {
            let taken = used.min(*length);
            (used, *length, self.last_used) = (used - taken, *length - taken, *at);
            self.pieces.pop_front_if(|(length, _)| *length == 0);
        }
        self.last_used
    }
}
