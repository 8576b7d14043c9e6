//! A wait that doubles while what it follows keeps failing.

use std::time::Duration;

const DOUBLINGS_MAX: u32 = 4;
/// A failure that comes this long after a wait has ended is a new one.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct BackOff {
    doublings: u32,
    until: Option<Duration>,
}

impl BackOff {
    /// The end of the wait after a failure. One during a wait changes nothing.
    pub fn fail(&mut self, first_wait: Duration, now: Duration) -> Duration {
        self.doublings = match self.until {
            Some(until) if now < until => return until,
            Some(until) if now < until + FORGOTTEN_AFTER => DOUBLINGS_MAX.min(self.doublings + 1),
            _ => 0,
        };
        *self.until.insert(now + first_wait * (1 << self.doublings))
    }
}
