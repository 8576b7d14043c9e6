//! How long a forwarded write may still start at its replica.
//!
//! Each message of asks names an uptime of the *replica*, after which its writes are sent back. The replica checks that by
//! its own clock, so it holds however long the message or the replica is held up. The asking cell knows a time on its own
//! clock by which that has passed.

use std::time::Duration;

use crate::Config;
use crate::wire::Reading;

/// Two clocks drift apart by no more than one part in this many.
const DRIFT_PARTS: u32 = 1000;
/// What the slowest link that cells are built for carries.
const BYTES_PER_SECOND_MIN: f64 = 50_000.0;

/// What a link has shown of its peer's clock, and of its own speed.
#[derive(Debug, Default)]
pub(super) struct Leases {
    /// The reading that says most, and when it came.
    reading: Option<(Reading, Duration)>,
    /// The bytes of all messages, and of those that are known to have arrived.
    sent_bytes: u64,
    arrived_bytes: u64,
    /// The lease of the last write that was answered, and when that was.
    answered: Option<(Lease, Duration)>,
}

/// The terms on which a request left, in this cell's uptime.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lease {
    /// From then on it cannot start.
    pub ends_at: Duration,
    sent_at: Duration,
    /// Where its message ends among the link's bytes, and how many of those were on their way.
    end_bytes: u64,
    queued_bytes: u64,
}

/// No lease on a link with this round trip is longer.
pub(super) fn longest(round_trip: Duration, config: &Config) -> Duration {
    config.wait_max + round_trip
}

impl Leases {
    pub fn knows_clock(&self) -> bool {
        self.reading.is_some()
    }

    pub fn hear(&mut self, reading: Reading, now: Duration) {
        if reading.uptime >= self.peer_uptime_at(now) {
            self.reading = Some((reading, now));
        }
    }

    /// The least that the peer's uptime will be when this cell's is `at`.
    pub fn peer_uptime_at(&self, at: Duration) -> Duration {
        self.reading.map_or(Duration::ZERO, |(reading, heard_at)| {
            let since = at.saturating_sub(heard_at);
            reading.uptime.saturating_add(since - since / DRIFT_PARTS)
        })
    }

    /// The same for its wall clock.
    pub fn peer_unix_ms_at(&self, at: Duration) -> u64 {
        let ms_since = |heard_at: Duration| at.saturating_sub(heard_at).as_millis() as u64;
        self.reading.map_or(0, |(reading, heard_at)| reading.unix_ms.saturating_add(ms_since(heard_at)))
    }

    /// The lease of a message with this many bytes that leaves now.
    ///
    /// A write that outlasts it is only sent again, but one that is given up holds up its keys until it ends. So it is
    /// short, but for what the link and its queue are known to need, and never outlasts the wait for a reply.
    pub fn grant(&mut self, bytes: usize, round_trip: Duration, config: &Config, now: Duration) -> Lease {
        self.sent_bytes += bytes as u64;
        let ((took, rate), queued_bytes) = (self.pace(config, now), self.sent_bytes - self.arrived_bytes);
        let transit = Duration::from_secs_f64(queued_bytes as f64 / rate);
        let wait = (config.write_lease + took.max(round_trip) * 2 + transit).min(longest(round_trip, config));
        Lease { ends_at: now + wait, sent_at: now, end_bytes: self.sent_bytes, queued_bytes }
    }

    /// Whether a write behind this many more bytes might not arrive within the longest lease.
    #[inline]
    pub fn is_crowded(&self, unsent_bytes: usize, round_trip: Duration, config: &Config, now: Duration) -> bool {
        let queued_bytes = (self.sent_bytes - self.arrived_bytes) as f64 + unsent_bytes as f64;
        queued_bytes > self.pace(config, now).1 * longest(round_trip, config).as_secs_f64()
    }

    /// How long a write has lately taken, and half of the bytes a second that the link carried meanwhile.
    #[inline]
    fn pace(&self, config: &Config, now: Duration) -> (Duration, f64) {
        let recent = self.answered.filter(|(_, at)| now < *at + config.wait_max);
        let (took, carried) = recent.map(|(lease, at)| (at - lease.sent_at, lease.queued_bytes)).unwrap_or_default();
        (took, (carried as f64 / took.max(Duration::from_millis(1)).as_secs_f64()).max(BYTES_PER_SECOND_MIN) / 2.0)
    }

    #[inline]
    pub fn note_answer(&mut self, lease: Lease, is_write: bool, now: Duration) {
        self.arrived_bytes = self.arrived_bytes.max(lease.end_bytes);
        if is_write {
            self.answered = Some((lease, now.max(lease.sent_at)));
        }
    }

    /// Every ask has been answered.
    pub fn note_idle(&mut self) {
        self.arrived_bytes = self.sent_bytes;
    }
}
