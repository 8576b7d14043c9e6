//! Whose turn it is in a link's next batch. What is most urgent goes first, but it may never end, so the rest has a share.

use std::time::Duration;

/// One batch in so many is for what is outranked.
pub(super) const BATCHES_PER_RELIEF: u32 = 8;
/// A link whose line another has taken sends a batch after this long.
const OUTRANKED_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Turns {
    /// At equal priority, the tail and the sweep take turns.
    pub sweep_is_next: bool,
    /// So do frames and the pieces of oversize ones.
    pub piece_is_next: bool,
    /// The batches since something outranked had one, and its priority.
    batches: u32,
    relieved: Option<i64>,
    outranked_since: Option<Duration>,
}

impl Turns {
    /// The priority of the next batch. `best_up_to` gives the highest that waits, of those up to a ceiling.
    pub fn next_priority(&mut self, best_up_to: impl Fn(i64) -> Option<i64>) -> Option<i64> {
        let (best, below) = (best_up_to(i64::MAX)?, |priority: i64| best_up_to(priority.checked_sub(1)?));
        let Some(second) = below(best) else {
            self.batches = 0;
            return Some(best);
        };
        self.batches = (self.batches + 1) % BATCHES_PER_RELIEF;
        if self.batches > 0 {
            return Some(best);
        }
        self.relieved = self.relieved.filter(|last| *last <= second).and_then(below).or(Some(second));
        self.relieved
    }

    /// Whether the link must leave its line to another that outranks it.
    pub fn yields_line(&mut self, is_outranked: bool, now: Duration) -> bool {
        self.outranked_since = is_outranked.then(|| self.outranked_since.unwrap_or(now));
        self.outranked_since.is_some_and(|since| now < since + OUTRANKED_TIME_MAX)
    }

    pub fn note_batch(&mut self) {
        self.outranked_since = None;
    }
}
