//! Finding the end of a client's pipeline.
//!
//! The connection keeps back the last byte of its replies, without which the client begins no other pipeline. Once the
//! client has paused and all that it sent has run, that byte goes.
//!
//! A stock client whose connection breaks in mid-pipeline sends all of that pipeline again. So a session that has been ended
//! closes its connection only then. Whatever comes later is never run, so sending that again is safe.

use std::time::Duration;

/// Longer than the gaps in one pipeline, and short enough for a pool to be served again at once.
const PAUSE: Duration = Duration::from_millis(100);
/// A client that never pauses multiplexes its callers, and sends again only what was not answered.
const TIME_MAX: Duration = Duration::from_millis(400);
/// The same two for a library that is known to send whole pipelines again. Its pause outlasts a lost packet.
const RESENDER_PAUSE: Duration = Duration::from_millis(400);
/// The pause of one that has sent more than a packet at once, and so may be between two. It must outlast what TCP needs for
/// repeated losses, and end well before redis-py gives up on the last byte. go-redis has no such time to spare.
const BULK_PAUSE: Duration = Duration::from_secs(2);
/// Every link carries this much in one packet.
pub(super) const PACKET_BYTES: usize = 512;
const RESENDER_TIME_MAX: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Lull {
    ends_by: Duration,
    /// When the client will have paused, unless more comes.
    paused_at: Duration,
    /// Whether the last byte is still to be kept back.
    pub is_holding: bool,
}

impl Lull {
    /// How long a client must have sent nothing to be at the end of a pipeline.
    pub fn pause(resends_pipelines: bool, sends_in_bulk: bool) -> Duration {
        match (resends_pipelines, sends_in_bulk) {
            (true, true) => BULK_PAUSE,
            (true, false) => RESENDER_PAUSE,
            (false, _) => PAUSE,
        }
    }

    pub fn new(resends_pipelines: bool, pause: Duration, heard_at: Option<Duration>, now: Duration) -> Self {
        let time_max = if resends_pipelines { RESENDER_TIME_MAX } else { TIME_MAX };
        let paused_at = heard_at.map_or(now, |at| at + pause).max(now + PAUSE);
        Self { ends_by: now + time_max, paused_at, is_holding: true }
    }

    /// Takes a turn, and returns whether the client has made that pause, or has had its time.
    pub fn take_turn(&mut self, may_be_sending: bool, pause: Duration, now: Duration) -> bool {
        if may_be_sending {
            self.paused_at = now + pause;
        }
        self.is_holding = now < self.ends_by;
        now >= self.paused_at || !self.is_holding
    }

    /// When it needs the next turn.
    pub fn due_at(&self, now: Duration) -> Option<Duration> {
        [self.paused_at, self.ends_by].into_iter().filter(|at| *at > now).min()
    }
}
