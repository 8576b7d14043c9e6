//! Closing the connection of a session that has been ended, without making its client send a write again.
//!
//! A stock client whose connection breaks in mid-pipeline sends all of that pipeline again. So the connection first
//! runs nothing until the client has paused, which it does once it has sent all and waits. Then it answers what has
//! come, and closes. Whatever comes later is never run, so sending that again is safe.

use std::time::Duration;

/// Longer than the gaps in one pipeline, and short enough for a pool to be served again at once.
const PAUSE: Duration = Duration::from_millis(100);
/// A client that never pauses multiplexes its callers, and sends again only what was not answered.
const PAUSES_MAX: u32 = 4;
/// For a library that is known to send whole pipelines again. It leaves a cell that stops the time to answer.
const RESENDER_PAUSES_MAX: u32 = 28;

#[derive(Debug)]
pub(super) struct Farewell {
    ends_by: Duration,
    heard_at: Duration,
    has_paused: bool,
}

impl Farewell {
    pub fn new(resends_pipelines: bool, now: Duration) -> Self {
        let ends_by = now + PAUSE * if resends_pipelines { RESENDER_PAUSES_MAX } else { PAUSES_MAX };
        Self { ends_by, heard_at: now, has_paused: false }
    }

    /// Takes a turn, and returns until when commands must wait, if they must.
    pub fn wait(&mut self, has_heard: bool, now: Duration) -> Option<Duration> {
        if has_heard {
            self.heard_at = now;
        }
        let until = (self.heard_at + PAUSE).min(self.ends_by);
        self.has_paused |= now >= until;
        (!self.has_paused).then_some(until)
    }
}
