//! How long the voters take to answer, links and disks included. Every wait grows with that.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// An answer from a cell that was frozen says nothing of the next one.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// A time limit: a fixed part, and how many exchanges in a row it must leave room for.
#[derive(Clone, Copy)]
pub struct Wait(pub Duration, pub u32);

/// The slowest of the recent answers.
#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<Duration>>);

impl Pace {
    pub fn note_answer(&self, took: Duration) {
        let mut slowest = self.0.lock();
        *slowest = took.min(ANSWER_TIME_MAX).max(*slowest * 7 / 8);
    }

    pub fn of(&self, Wait(fixed, exchanges): Wait) -> Duration {
        fixed + *self.0.lock() * exchanges
    }
}
