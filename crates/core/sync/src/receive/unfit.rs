//! How long a frame is kept that is too large for a disk which is not full.
//!
//! Its value may have been deleted or replaced since, and that news waits behind it. So it is rejected after a while, and
//! the sender starts again from what it has then. Each time may cost the value's bytes again, so the waits double.
//!
//! A frame that comes in pieces waits as an offer, where all others pass it.

use std::time::Duration;

const WAIT_MIN: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Unfit {
    /// The length and the end of the last wait.
    last: Option<(Duration, Duration)>,
}

impl Unfit {
    /// Begins a frame's wait, and returns its end.
    pub fn begin_wait(&mut self, now: Duration) -> Duration {
        let recent = self.last.filter(|(_, end)| now < *end + WAIT_MAX);
        let wait = recent.map_or(WAIT_MIN, |(wait, end)| if now < end { wait } else { WAIT_MAX.min(2 * wait) });
        self.last = Some((wait, now + wait));
        now + wait
    }
}
