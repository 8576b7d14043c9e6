//! One cell's line to the outside: a rate and a delay in each direction, shared by all its connections.

use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

/// The rate and delay of a line. The default has neither.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// The cap on each direction.
    pub bytes_per_second: Option<f64>,
    /// Half of it is added in each direction.
    pub round_trip: Duration,
}

/// Bytes that crossed a line, as its cell sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Traffic {
    /// From the cell.
    pub sent_bytes: u64,
    /// To the cell.
    pub received_bytes: u64,
}

impl Traffic {
    /// What has crossed since an earlier count.
    #[must_use]
    pub fn since(self, before: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes - before.sent_bytes,
            received_bytes: self.received_bytes - before.received_bytes,
        }
    }
}

#[derive(Default)]
pub(super) struct Line {
    pub(super) outward: Direction,
    pub(super) inward: Direction,
}

impl Line {
    pub(super) fn set_shape(&self, shape: Shape) {
        self.outward.0.lock().shape = shape;
        self.inward.0.lock().shape = shape;
    }

    pub(super) fn traffic(&self) -> Traffic {
        Traffic { sent_bytes: self.outward.0.lock().bytes, received_bytes: self.inward.0.lock().bytes }
    }
}

#[derive(Default)]
pub(super) struct Direction(Mutex<DirectionState>);

#[derive(Default)]
struct DirectionState {
    shape: Shape,
    busy_until: Option<Instant>,
    bytes: u64,
}

/// When some bytes have left the queue, and when they reach the far end.
pub(super) struct Passage {
    pub(super) departure: Instant,
    pub(super) arrival: Instant,
}

impl Direction {
    pub(super) fn shape(&self) -> Shape {
        self.0.lock().shape
    }

    /// Queues `bytes` at `now`, behind those of every connection.
    pub(super) fn book(&self, bytes: usize, now: Instant) -> Passage {
        let mut state = self.0.lock();
        state.bytes += bytes as u64;
        let mut departure = now;
        if let Some(rate) = state.shape.bytes_per_second {
            departure = state.busy_until.unwrap_or(now).max(now) + Duration::from_secs_f64(bytes as f64 / rate);
            state.busy_until = Some(departure);
        }
        Passage { departure, arrival: departure + state.shape.round_trip / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bookings_share_the_rate_and_idle_time_is_not_saved_up() {
        let line = Line::default();
        line.set_shape(Shape { bytes_per_second: Some(1000.0), round_trip: Duration::from_secs(4) });
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(line.outward.book(1000, start).arrival, at(3));
        assert_eq!(line.outward.book(2000, start).arrival, at(5));
        assert_eq!(line.inward.book(1000, start).arrival, at(3));
        assert_eq!(line.outward.book(1000, at(60)).departure, at(61));
        assert_eq!(line.traffic(), Traffic { sent_bytes: 4000, received_bytes: 1000 });
    }
}
