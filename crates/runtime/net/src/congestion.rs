//! Runs a socket on BBR, and mends what BBR does badly on a long link that is full.
//!
//! BBR overruns a short queue, and the repairs then hold up the stream for seconds. So once the rate stops growing, and
//! a queue or heavy loss shows that the line is why, it is capped just above the best that was delivered.
//!
//! Every ten seconds BBR also stops for a round trip or more to measure it, which costs a ship's link a tenth of its time,
//! and it needs dozens of round trips to take a line that has become free. A new start has neither fault.

use std::io;
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::SockRef;

use crate::tcp::Tcp;
use crate::tcp_info::TcpInfo;

/// On a shorter link, such as that to a relay, BBR's pauses cost little and it soon takes what it can get.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(20);
/// Just short of BBR's own pause.
const RESTART_EVERY: Duration = Duration::from_secs(9);
/// The rate is measured over a round trip and this much more.
const PERIOD_SLACK: Duration = Duration::from_millis(100);
/// A connection that had room for this many periods has rested, and its line may have changed.
const REST_PERIODS: u32 = 3;
/// The cap, over the best rate.
const CAP_GAIN: f64 = 1.12;
/// A rate that passes the best by this much is still growing. Headers and losses take half of what the cap leaves, so a
/// capped link that has the line to itself shows only 5%.
const GROWTH_MIN: f64 = 1.03;
/// A full line shows such a queue. If it has none, it loses this share of the bytes, and a few packets more than chance would.
const QUEUE_MIN: Duration = Duration::from_millis(15);
const OVERRUN_SHARE_MIN: f64 = 0.05;
const OVERRUN_BYTES_MIN: f64 = 4500.0;
/// While it makes [`Room`]: the least gain, its change in each period, and the part that this connection always keeps.
const ROOM_GAIN_MIN: f64 = 1.0;
const ROOM_STEP: f64 = 1.01;
const SHARE_MIN: f64 = 0.25;

mod option {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(PacingRateMax, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);
}

/// What to do to the socket.
#[derive(Debug, PartialEq)]
struct Order {
    cap_bytes_per_second: Option<u32>,
    restart: bool,
}

pub(crate) struct Bbr {
    started_at: Instant,
    full_at: Instant,
    /// When this period began, and the bytes delivered by then.
    period: (Instant, u64),
    /// The best bytes a second before the last start, and since.
    best_rates: [f64; 2],
    is_capped: bool,
    /// The kernel's count when this period began.
    resent_bytes: u32,
    room: Option<Room>,
}

/// While a client waits on the link's other connection, both together stay just below what fills the line's queue.
struct Room {
    /// That connection's bytes when this period began, and now.
    other_bytes: (u64, u64),
    /// Their rate, over the best that this one had alone.
    gain: f64,
}

impl Room {
    fn cap(&mut self, best: f64, is_line_full: bool, seconds: f64) -> f64 {
        let (before, sent) = &mut self.other_bytes;
        let other_rate = (*sent - std::mem::replace(before, *sent)) as f64 / seconds;
        self.gain = (if is_line_full { self.gain / ROOM_STEP } else { self.gain * ROOM_STEP }).max(ROOM_GAIN_MIN);
        (best * self.gain - other_rate).max(best * SHARE_MIN)
    }
}

impl Bbr {
    /// Loss-based congestion control takes a satellite link's random loss for congestion, and crawls.
    pub(crate) fn start(stream: &Tcp) -> Option<Self> {
        if let Err(error) = SockRef::from(stream).set_tcp_congestion(b"bbr") {
            static WARNED: Once = Once::new();
            WARNED.call_once(|| tracing::warn!(%error, "this kernel does not offer BBR, so lossy links will be slow"));
            return None;
        }
        Some(Self::new(Instant::now(), &TcpInfo::default()))
    }

    fn new(now: Instant, info: &TcpInfo) -> Self {
        let (period, resent_bytes) = ((now, info.delivered_bytes), info.resent_bytes);
        Self { started_at: now, full_at: now, period, best_rates: [0.0; 2], is_capped: false, resent_bytes, room: None }
    }

    /// Leaves room on the line for another connection, which has sent so many bytes by now, or no longer does.
    pub(crate) fn make_room(&mut self, other_bytes: Option<u64>) {
        let Some(bytes) = other_bytes.filter(|_| self.is_capped) else { return self.room = None };
        self.room.get_or_insert(Room { other_bytes: (bytes, bytes), gain: ROOM_GAIN_MIN }).other_bytes.1 = bytes;
    }

    /// The socket has no room for a write, so the link is what holds the cell back.
    pub(crate) fn handle_full(&mut self, stream: &Tcp) -> io::Result<()> {
        let Some(order) = self.decide(Instant::now(), &TcpInfo::of(stream)?) else { return Ok(()) };
        nix::sys::socket::setsockopt(stream, option::PacingRateMax, &order.cap_bytes_per_second.unwrap_or(u32::MAX))?;
        if order.restart {
            // Only a change of algorithm resets one, and every kernel has Reno.
            SockRef::from(stream).set_tcp_congestion(b"reno")?;
            SockRef::from(stream).set_tcp_congestion(b"bbr")?;
        }
        Ok(())
    }

    fn decide(&mut self, now: Instant, info: &TcpInfo) -> Option<Order> {
        // A link that began behind a long queue shows that it is short only once that has gone, and may be capped by then.
        let (is_short, period) = (info.least_round_trip < ROUND_TRIP_MIN, info.least_round_trip + PERIOD_SLACK);
        if is_short && !self.is_capped {
            return None;
        }
        if is_short || now - std::mem::replace(&mut self.full_at, now) >= period * REST_PERIODS {
            *self = Self::new(now, info);
            return Some(Order { cap_bytes_per_second: None, restart: true });
        }
        if now - self.period.0 < period {
            return None;
        }
        let (began_at, before) = std::mem::replace(&mut self.period, (now, info.delivered_bytes));
        let bytes = info.delivered_bytes.saturating_sub(before) as f64;
        let (rate, best) = (bytes / (now - began_at).as_secs_f64(), self.best_rates[0].max(self.best_rates[1]));
        let resent_bytes = info.resent_bytes.wrapping_sub(std::mem::replace(&mut self.resent_bytes, info.resent_bytes));
        let is_line_full = info.smoothed_round_trip >= info.least_round_trip + QUEUE_MIN
            || f64::from(resent_bytes) > OVERRUN_SHARE_MIN * bytes + OVERRUN_BYTES_MIN;
        let is_restart_due = now - self.started_at + period >= RESTART_EVERY;
        if let Some(room) = &mut self.room {
            // The best rate does not age meanwhile, or it would sink with the cap.
            let cap = room.cap(best, is_line_full, (now - began_at).as_secs_f64());
            self.started_at = if is_restart_due { now } else { self.started_at };
            return Some(Order { cap_bytes_per_second: Some(cap as u32), restart: is_restart_due });
        }
        // One lost packet can stop a new connection's growth for a period.
        let is_growing = rate >= best * GROWTH_MIN || !(is_line_full || self.is_capped);
        let was_capped = std::mem::replace(&mut self.is_capped, !is_growing);
        self.best_rates[1] = self.best_rates[1].max(rate);
        let restart = (is_growing && was_capped) || is_restart_due;
        if restart {
            (self.started_at, self.best_rates) = (now, [self.best_rates[1], 0.0]);
        }
        Some(Order { cap_bytes_per_second: self.is_capped.then(|| (best.max(rate) * CAP_GAIN) as u32), restart })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The orders for a link that is found full at these seconds, having delivered so many kilobytes since the last.
    fn orders(round_trip_ms: u64, moments: &[(u64, u32)]) -> Vec<(Option<u32>, bool)> {
        let (start, least_round_trip) = (Instant::now(), Duration::from_millis(round_trip_ms));
        let (mut bbr, mut delivered_bytes) = (Bbr::new(start, &TcpInfo::default()), 0);
        let order = |&(second, kilobytes): &(u64, u32)| {
            delivered_bytes += u64::from(kilobytes) * 1000;
            let smoothed_round_trip = least_round_trip + QUEUE_MIN;
            let info = TcpInfo { least_round_trip, smoothed_round_trip, delivered_bytes, ..TcpInfo::default() };
            let order = bbr.decide(start + Duration::from_secs(second), &info)?;
            Some((order.cap_bytes_per_second.map(|cap| cap / 1000), order.restart))
        };
        moments.iter().filter_map(order).collect()
    }

    #[test]
    fn a_link_is_capped_while_its_rate_stands_still() {
        let moments = [(1, 50), (2, 100), (3, 100), (4, 60), (5, 112), (6, 200), (7, 200), (30, 0)];
        let (free, restarted, capped) = ((None, false), (None, true), |cap| (Some(cap), false));
        assert_eq!(
            orders(600, &moments),
            [free, free, capped(112), capped(112), restarted, free, capped(224), restarted]
        );
        assert_eq!(orders(1, &moments), []);
    }

    #[test]
    fn a_rate_that_stands_still_with_no_queue_is_capped_only_under_heavy_loss() {
        let is_capped = |resent_bytes_per_second: u32| {
            let (start, round_trip) = (Instant::now(), Duration::from_millis(600));
            let mut bbr = Bbr::new(start, &TcpInfo::default());
            let orders = [1, 2].map(|second: u32| {
                let info = TcpInfo {
                    least_round_trip: round_trip,
                    smoothed_round_trip: round_trip,
                    delivered_bytes: 100_000 * u64::from(second),
                    resent_bytes: resent_bytes_per_second * second,
                    ..TcpInfo::default()
                };
                bbr.decide(start + Duration::from_secs(second.into()), &info).unwrap()
            });
            orders[1].cap_bytes_per_second.is_some()
        };
        assert_eq!([1500, 15_000].map(is_capped), [false, true]);
    }

    #[test]
    fn a_capped_link_leaves_room_for_another_connection() {
        let (start, least_round_trip) = (Instant::now(), Duration::from_millis(600));
        let mut bbr = Bbr::new(start, &TcpInfo::default());
        let mut cap = |second: u64, kilobytes: u64, other_kilobytes: Option<u64>, queue: Duration| {
            let (smoothed_round_trip, delivered_bytes) = (least_round_trip + queue, kilobytes * 1000);
            let info = TcpInfo { least_round_trip, smoothed_round_trip, delivered_bytes, ..TcpInfo::default() };
            bbr.make_room(other_kilobytes.map(|kilobytes| kilobytes * 1000));
            bbr.decide(start + Duration::from_secs(second), &info)?.cap_bytes_per_second.map(|cap| cap / 1000)
        };
        assert_eq!([cap(1, 100, Some(0), QUEUE_MIN), cap(2, 200, Some(0), QUEUE_MIN)], [None, Some(112)]);
        let full =
            [cap(3, 290, Some(0), QUEUE_MIN), cap(4, 360, Some(20), QUEUE_MIN), cap(5, 385, Some(120), QUEUE_MIN)];
        assert_eq!(full, [100, 80, 25].map(Some));
        let freed = (6..36).map(|second| cap(second, second * 100, Some(120), Duration::ZERO));
        assert_eq!(freed.last(), Some(Some(134)));
    }

    #[test]
    fn a_link_that_reaches_its_cap_is_set_free() {
        // Headers and losses count against the cap of 112.
        assert_eq!(orders(600, &[(1, 100), (2, 100), (3, 105)])[1..], [(Some(112), false), (None, true)]);
    }

    #[test]
    fn a_capped_link_that_turns_out_to_be_short_is_set_free() {
        let start = Instant::now();
        let mut bbr = Bbr::new(start, &TcpInfo::default());
        let orders = [(1, 600), (2, 600), (3, 1), (4, 1)].map(|(second, round_trip_ms)| {
            let (least_round_trip, delivered_bytes) = (Duration::from_millis(round_trip_ms), second * 10_000);
            let smoothed_round_trip = least_round_trip + QUEUE_MIN;
            let info = TcpInfo { least_round_trip, smoothed_round_trip, delivered_bytes, ..TcpInfo::default() };
            bbr.decide(start + Duration::from_secs(second), &info).map(|order| order.cap_bytes_per_second)
        });
        assert_eq!(orders, [Some(None), Some(Some(11_200)), Some(None), None]);
    }

    #[test]
    fn a_full_link_is_restarted_under_its_cap_before_bbr_would_pause() {
        let moments: Vec<_> = (1..=20).map(|second| (second, 100)).collect();
        let restarts = (1..).zip(orders(600, &moments)).filter(|(_, (_, restart))| *restart);
        assert_eq!(Vec::from_iter(restarts.map(|(second, (cap, _))| (second, cap))), [(9, Some(112)), (18, Some(112))]);
    }
}
