//! How long a frame is kept that is too large for the disk.
//!
//! Its value may have been deleted or replaced since, and that news waits behind it. So it is rejected after a while, and
//! the sender starts again from what it has then. Each time may cost the value's bytes again, so the waits double.
//! They begin anew when the replica awaits removals.
//!
//! A frame that comes in pieces waits as an offer, where all others pass it.

use std::time::Duration;

const WAIT_MIN: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Unfit {
    /// The length and the end of the last wait.
    last: Option<(Duration, Duration)>,
    awaited_removal_count: u64,
    /// How many batches had come when a frame's wait last ended.
    pub waited_batches: u64,
}

impl Unfit {
    /// Takes the replica's count of awaited removals, and returns whether the present wait is to begin again as a short one.
    pub fn begins_anew(&mut self, awaited_removal_count: u64) -> bool {
        let is_news =
            std::mem::replace(&mut self.awaited_removal_count, awaited_removal_count) != awaited_removal_count;
        self.last.take_if(|(wait, _)| is_news && *wait > WAIT_MIN).is_some()
    }

    /// Begins a frame's wait, and returns its end.
    pub fn begin_wait(&mut self, now: Duration) -> Duration {
        let recent = self.last.filter(|(_, end)| now < *end + WAIT_MAX);
        let wait = recent.map_or(WAIT_MIN, |(wait, end)| if now < end { wait } else { WAIT_MAX.min(2 * wait) });
        self.last = Some((wait, now + wait));
        now + wait
    }
}
