//! Counts and paces the links between a field cell and the core, which share one line that may be billed by the megabyte.
//!
//! The field cell's links have one meter. It holds back what they send. What they receive it cannot hold back without making
//! words late too, so it tells each core cell a rate for its link, and lowers that while they send too much together.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// What a line has not carried for this long, it may carry at once.
const BURST: Duration = Duration::from_millis(200);
/// A turn takes the line for this long.
const TURN: Duration = Duration::from_millis(100);
const TURN_BYTES_MIN: usize = 512;
/// Control messages are never held back. What they take beyond this much of the line is not made up for.
const DEBT_MAX: Duration = Duration::from_secs(10);
/// One core cell that keeps to the rate can seem this far ahead of it.
const DEBT_OF_ONE: Duration = Duration::from_millis(500);
/// What comes this soon after a new rate was sent before its sender had heard of that.
const TELLING_TIME: Duration = Duration::from_secs(2);
const SHARE_MIN: u64 = 250;

#[derive(Default)]
pub(crate) struct Meter {
    /// Both ways, since the cell started.
    bytes: AtomicU64,
    /// The count that somebody waits for, or 0.
    awaited_bytes: AtomicU64,
    reached: Notify,
    limit: Mutex<Option<Limit>>,
}

#[derive(Clone, Copy)]
struct Limit {
    bytes_per_second: u64,
    since: Instant,
    /// When the line will have carried all so far at that rate.
    sent_by: Instant,
    received_by: Instant,
}

/// When a connection may next send, and how much.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub at: Instant,
    pub bytes: usize,
}

impl Meter {
    pub(crate) fn set_rate(&self, bytes_per_second: Option<u64>, now: Instant) {
        let mut limit = self.limit.lock();
        let new = Limit { bytes_per_second: 0, since: now, sent_by: now, received_by: now };
        *limit = bytes_per_second.map(|bytes_per_second| match *limit {
            Some(same) if same.bytes_per_second == bytes_per_second => same,
            earlier => Limit { bytes_per_second, since: now, ..earlier.unwrap_or(new) },
        });
    }

    pub(crate) fn rate(&self) -> Option<u64> {
        self.limit.lock().map(|limit| limit.bytes_per_second)
    }

    pub(crate) fn count(&self, sent_bytes: u64, received_bytes: u64, now: Instant) {
        let bytes = self.bytes.fetch_add(sent_bytes + received_bytes, Ordering::SeqCst) + sent_bytes + received_bytes;
        if (1..=bytes).contains(&self.awaited_bytes.load(Ordering::SeqCst)) {
            self.reached.notify_one();
        }
        if let Some(Limit { bytes_per_second, since, sent_by, received_by }) = &mut *self.limit.lock() {
            let received_bytes = if now < *since + TELLING_TIME { 0 } else { received_bytes };
            for (by, bytes) in [(sent_by, sent_bytes), (received_by, received_bytes)] {
                let time = Duration::from_secs_f64(bytes as f64 / *bytes_per_second as f64);
                *by = (now.checked_sub(BURST).unwrap_or(now).max(*by) + time).min(now + DEBT_MAX);
            }
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::SeqCst)
    }

    /// Only one task may wait at a time.
    pub(crate) async fn reach(&self, bytes: u64) {
        self.awaited_bytes.store(bytes, Ordering::SeqCst);
        while self.bytes() < bytes {
            self.reached.notified().await;
        }
    }

    /// For a connection that asks now. It keeps the turn whatever others send meanwhile, so that none is starved.
    pub(crate) fn next_turn(&self) -> Option<Turn> {
        let bytes = |limit: Limit| ((limit.bytes_per_second as f64 * TURN.as_secs_f64()) as usize).max(TURN_BYTES_MIN);
        self.limit.lock().map(|limit| Turn { at: limit.sent_by, bytes: bytes(limit) })
    }

    /// The rate for each core cell. It falls with the square of the debt, so four that all send settle one second ahead.
    pub(crate) fn share(&self, now: Instant) -> Option<u64> {
        self.limit.lock().map(|limit| {
            let debt = limit.received_by.saturating_duration_since(now + DEBT_OF_ONE);
            ((limit.bytes_per_second as f64 / (1.0 + debt.as_secs_f64()).powi(2)) as u64).max(SHARE_MIN)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn any_number_of_distant_core_cells_come_to_share_the_rate() {
        const RATE: u64 = 50_000;
        for senders in [1, 2, 5, 40] {
            let (meter, start) = (Meter::default(), Instant::now());
            meter.set_rate(Some(RATE), start);
            // A share takes effect 1.2 s after it was worked out.
            let (mut shares, mut late_bytes) = (VecDeque::from([RATE; 12]), 0);
            for step in 0..2400 {
                let (now, bytes) = (start + TURN * step, shares.pop_front().unwrap() * senders / 10);
                meter.count(0, bytes, now);
                shares.extend(meter.share(now));
                late_bytes += if step < 400 { 0 } else { bytes };
            }
            assert!((RATE * 9 / 10..RATE * 21 / 20).contains(&(late_bytes / 200)), "{senders}: {}", late_bytes / 200);
        }
    }
}
