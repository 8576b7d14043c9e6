//! Keeps a stream from making replies long before a thin link can carry them. By then nobody would be waiting for them.

use std::time::Duration;

use cellmesh_net::{Lane, Link};

/// A lane is crowded with more than its link carries in this time.
const QUEUE_TIME: Duration = Duration::from_millis(200);
/// One session's replies hold the link for about this long, before another has its turn.
const MESSAGE_TIME: Duration = Duration::from_millis(50);
const MESSAGE_BYTES_MIN: usize = 8 << 10;
/// The estimate of the rate may be far too low, so a stream that waits looks again this often, and waits this long at most.
const LOOK_PERIOD: Duration = Duration::from_millis(10);
const WAIT_MAX: Duration = Duration::from_secs(1);
/// What is sent can wait on the line itself for a round trip, and for this long or these bytes more.
const LINE_QUEUE: Duration = Duration::from_millis(500);
const LINE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Pace {
    /// When the stream's last message will have left. It then has a turn, whatever else fills the lane.
    free_at: Duration,
    /// If that message found the lane crowded: about the most that a request and such a reply spend on the way.
    pub transit: Option<Duration>,
    /// When a message last found it so. Requests that waited before then have waited for the link, and not for this cell.
    pub crowded_at: Duration,
}

fn bytes_in(time: Duration, link: &Link) -> usize {
    ((link.rate_bytes_per_second() as f64 * time.as_secs_f64()) as usize).max(MESSAGE_BYTES_MIN)
}

pub(super) fn message_bytes(link: &Link) -> usize {
    bytes_in(MESSAGE_TIME, link)
}

fn is_crowded(link: &Link) -> bool {
    link.queued_bytes(Lane::Forward) > bytes_in(QUEUE_TIME, link)
}

impl Pace {
    pub fn note_sent(&mut self, link: &Link, now: Duration) {
        let time_for = |bytes| Duration::from_secs_f64(bytes as f64 / link.rate_bytes_per_second().max(1) as f64);
        let in_lane = time_for(link.queued_bytes(Lane::Forward));
        self.free_at = now + in_lane.min(WAIT_MAX);
        self.transit = is_crowded(link).then(|| in_lane + link.round_trip() * 2 + LINE_QUEUE.max(time_for(LINE_BYTES)));
        self.crowded_at = self.transit.map_or(self.crowded_at, |_| self.free_at);
    }

    /// When to look again, if the stream must run nothing now.
    pub fn held_until(&self, link: &Link, now: Duration) -> Option<Duration> {
        (now < self.free_at && is_crowded(link)).then_some(now + LOOK_PERIOD)
    }
}
