//! The timing rules of one link: acknowledgements, pings, giving up, and the window that paces bulk data.
//!
//! A receiver reports its progress whenever bytes reach it, so a link is dead only if *nothing* comes back, however
//! long one message takes. The same reports measure the round trip and the rate from end to end, through any relay or
//! satellite proxy that hides them from TCP.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::wire::{self, Ack};

/// An acknowledgement waits this long for data to travel with.
const ACK_DELAY_MAX: Duration = Duration::from_millis(400);
/// The same for a client's request, whose sender soon takes silence for a stall.
const ACK_DELAY_MAX_URGENT: Duration = Duration::from_millis(100);
/// This many unacknowledged bytes are acknowledged at once, as the sender's window may be waiting.
const ACK_BYTES: u64 = 8 * 1024;
/// A ping and its answer take about 210 bytes of IP, so an idle link costs 4.5 MB a day.
const PING_INTERVAL: Duration = Duration::from_secs(4);
/// The side that accepted pings a little later, and so only when the dialer has stopped.
const PING_INTERVAL_ACCEPTOR: Duration = Duration::from_secs(5);
/// Silence that ends a link, beyond a few round trips. TCP's retries back off, so after a longer cut a new
/// connection is in use sooner than the old one.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// Silence that marks a link as stalled while a client's request is unacknowledged.
const STALL_AFTER: Duration = Duration::from_millis(500);
/// Enough for TCP to repair two losses of the same packet.
const SILENCE_ROUND_TRIPS: u32 = 4;
/// A link that nothing is heard on is one that neither side pings, so neither wants it.
const UNUSED_AFTER: Duration = Duration::from_secs(20);

const WINDOW_BYTES_MIN: u64 = 32 * 1024;
const WINDOW_BYTES_MAX: u64 = 64 * 1024 * 1024;
/// One round trip of data fills the link; the rest keeps it full while TCP repairs a loss, and lets the rate grow.
const WINDOW_ROUND_TRIPS: f64 = 2.5;
/// Covers the time that a busy receiver takes to be scheduled.
const WINDOW_SLACK: Duration = Duration::from_millis(30);
/// A bulk piece holds the link for about this long, so that an urgent one never waits much longer.
const PIECE_TIME: Duration = Duration::from_millis(50);
const PIECE_BYTES_MIN: usize = 2048;
const RATE_MEMORY: Duration = Duration::from_secs(10);
const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(60);
const FLIGHTS_MAX: usize = 4096;

/// What is due on the link.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    Ack,
    Ping,
    Stalled,
    Silent,
    Unused,
}

/// A batch of bytes that was sent and is not acknowledged yet.
struct Flight {
    end_bytes: u64,
    sent_at: Instant,
    acked_bytes_then: u64,
}

pub(crate) struct Flow {
    ping_interval: Duration,
    heard_at: Instant,
    /// The start of the last silence that was put down to a pause of this process.
    forgiven_silence: Option<Instant>,
    /// The start of the last silence that counted as a stall.
    stalled_silence: Option<Instant>,

    received_bytes: u64,
    received_at: Instant,
    reported_bytes: u64,
    ack_due_at: Option<Instant>,

    sent_bytes: u64,
    acked_bytes: u64,
    /// The end of the last urgent batch, and since when urgent bytes have been unacknowledged.
    urgent_end_bytes: u64,
    urgent_since: Instant,
    /// When the oldest unacknowledged byte was sent, or later.
    waiting_since: Instant,
    flights: VecDeque<Flight>,
    round_trip: Best<Duration>,
    rate_bytes_per_second: Best<u64>,
}

impl Flow {
    pub(crate) fn new(now: Instant, dialed: bool, round_trip: Duration) -> Self {
        Self {
            ping_interval: if dialed { PING_INTERVAL } else { PING_INTERVAL_ACCEPTOR + round_trip },
            heard_at: now,
            forgiven_silence: None,
            stalled_silence: None,
            received_bytes: 0,
            received_at: now,
            reported_bytes: 0,
            ack_due_at: None,
            sent_bytes: 0,
            acked_bytes: 0,
            urgent_end_bytes: 0,
            urgent_since: now,
            waiting_since: now,
            flights: VecDeque::new(),
            round_trip: Best::new(now, round_trip, ROUND_TRIP_MEMORY, Ord::min),
            rate_bytes_per_second: Best::new(now, 0, RATE_MEMORY, Ord::max),
        }
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip.get()
    }

    pub(crate) fn rate_bytes_per_second(&self) -> u64 {
        self.rate_bytes_per_second.get()
    }

    /// The socket delivered bytes that complete no piece yet. The sender must hear that they move.
    pub(crate) fn handle_progress(&mut self, now: Instant) {
        self.heard_at = now;
        self.ack_due_at.get_or_insert(now + ACK_DELAY_MAX);
    }

    pub(crate) fn handle_data(&mut self, now: Instant, wire_bytes: usize, urgent: bool) {
        self.handle_progress(now);
        if urgent {
            self.ack_due_at = self.ack_due_at.min(Some(now + ACK_DELAY_MAX_URGENT));
        }
        self.received_bytes += wire_bytes as u64;
        self.received_at = now;
        if self.received_bytes - self.reported_bytes >= ACK_BYTES {
            self.ack_due_at = Some(now);
        }
    }

    pub(crate) fn handle_ping(&mut self, now: Instant) {
        self.handle_data(now, wire::HEADER_BYTES, false);
        self.ack_due_at = Some(now);
    }

    pub(crate) fn handle_ack(&mut self, now: Instant, ack: Ack) {
        self.heard_at = now;
        self.acked_bytes = ack.received_bytes.clamp(self.acked_bytes, self.sent_bytes);
        let landed = self.flights.partition_point(|flight| flight.end_bytes <= self.acked_bytes);
        let Some(flight) = self.flights.drain(..landed).next_back() else { return };
        let took = now.duration_since(flight.sent_at).saturating_sub(ack.delay).max(Duration::from_micros(1));
        self.round_trip.add(now, took);
        let rate = ((self.acked_bytes - flight.acked_bytes_then) as f64 / took.as_secs_f64()) as u64;
        // A lower rate is news about the link only if the link had enough to do.
        if rate > self.rate_bytes_per_second() || self.sent_bytes - flight.end_bytes >= self.window_bytes() / 2 {
            self.rate_bytes_per_second.add(now, rate);
        }
    }

    /// Data or a ping went to the socket.
    pub(crate) fn handle_sent(&mut self, now: Instant, wire_bytes: usize, urgent: bool) {
        if self.sent_bytes == self.acked_bytes {
            self.waiting_since = now;
        }
        self.sent_bytes += wire_bytes as u64;
        if urgent {
            if self.urgent_end_bytes <= self.acked_bytes {
                self.urgent_since = now;
            }
            self.urgent_end_bytes = self.sent_bytes;
        }
        if self.flights.len() < FLIGHTS_MAX {
            self.flights.push_back(Flight {
                end_bytes: self.sent_bytes,
                sent_at: now,
                acked_bytes_then: self.acked_bytes,
            });
        }
    }

    /// This process did not run for a while, so the silence may be its own. Returns whether the peer gets a fresh
    /// chance: only one for each silence, since an overloaded process is late every time.
    pub(crate) fn handle_own_pause(&mut self, now: Instant) -> bool {
        self.waiting_since = now;
        self.forgiven_silence.replace(self.heard_at) != Some(self.heard_at)
    }

    pub(crate) fn handle_stall(&mut self) {
        self.stalled_silence = Some(self.heard_at);
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.stalled_silence == Some(self.heard_at)
    }

    /// Takes the acknowledgement that is owed, due or not.
    pub(crate) fn poll_ack(&mut self, now: Instant) -> Option<Ack> {
        self.ack_due_at.take()?;
        self.reported_bytes = self.received_bytes;
        Some(Ack { received_bytes: self.received_bytes, delay: now.duration_since(self.received_at) })
    }

    /// The size of the next bulk piece, after `batched_bytes` more were sent. Zero while the window is full.
    pub(crate) fn bulk_piece_bytes(&self, batched_bytes: usize) -> usize {
        if self.sent_bytes + batched_bytes as u64 - self.acked_bytes >= self.window_bytes() {
            return 0;
        }
        ((self.rate_bytes_per_second() as f64 * PIECE_TIME.as_secs_f64()) as usize).max(PIECE_BYTES_MIN)
    }

    fn window_bytes(&self) -> u64 {
        let time = self.round_trip().mul_f64(WINDOW_ROUND_TRIPS) + WINDOW_SLACK;
        ((self.rate_bytes_per_second() as f64 * time.as_secs_f64()) as u64).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    /// The next thing that falls due, and when. An acknowledgement counts only if it could be written.
    pub(crate) fn next_due(&self, wanted: bool, writable: bool) -> (Instant, Due) {
        let liveness = if self.acked_bytes < self.sent_bytes {
            let repairs = self.round_trip() * SILENCE_ROUND_TRIPS;
            let silent = (self.heard_at.max(self.waiting_since) + SILENCE_MAX + repairs, Due::Silent);
            let stalled = (self.heard_at.max(self.urgent_since) + STALL_AFTER + repairs, Due::Stalled);
            if self.acked_bytes < self.urgent_end_bytes && !self.is_stalled() { silent.min(stalled) } else { silent }
        } else if wanted && writable {
            (self.heard_at + self.ping_interval, Due::Ping)
        } else {
            (self.heard_at + UNUSED_AFTER, Due::Unused)
        };
        match self.ack_due_at {
            Some(at) if writable && at <= liveness.0 => (at, Due::Ack),
            _ => liveness,
        }
    }
}

/// The best sample of the last one or two periods that had any.
struct Best<T> {
    previous: T,
    current: T,
    period_start: Instant,
    period: Duration,
    better: fn(T, T) -> T,
}

impl<T: Copy> Best<T> {
    fn new(now: Instant, first: T, period: Duration, better: fn(T, T) -> T) -> Self {
        Self { previous: first, current: first, period_start: now, period, better }
    }

    fn add(&mut self, now: Instant, sample: T) {
        if now.duration_since(self.period_start) >= self.period {
            (self.previous, self.current, self.period_start) = (self.current, sample, now);
        }
        self.current = (self.better)(self.current, sample);
    }

    fn get(&self) -> T {
        (self.better)(self.previous, self.current)
    }
}
