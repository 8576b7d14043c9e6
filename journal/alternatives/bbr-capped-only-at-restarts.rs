//! The steering that lost in `../steering-bbr.md`: a cap for only six round trips after each restart. It took the place
//! of `crates/net/src/congestion.rs`.
//!
//! Runs a socket on BBR, and starts BBR anew where it would leave a long link idle.
//!
//! Every ten seconds BBR stops for a round trip or more to measure it, which costs a ship's link a tenth of its time. And
//! a connection that once had little of its line needs dozens of round trips to take it all. A new start has neither
//! fault. It would overrun a link that is full already, so the rate is then capped until it has settled.

use std::io;
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::net::TcpStream;

use crate::tcp_info::TcpInfo;

/// On a shorter link, such as that to a relay, BBR's pauses cost little and it soon takes what it can get.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(20);
/// Just short of BBR's own pause.
const RESTART_EVERY: Duration = Duration::from_secs(9);
/// The rate is measured over this time and some round trips. A connection that had room for that long has paused.
const PERIOD_MIN: Duration = Duration::from_millis(300);
const PERIOD_ROUND_TRIPS: u32 = 3;
/// BBR ends its start after three round trips with no gain, and drains its queue in another.
const SETTLING_ROUND_TRIPS: u32 = 6;
/// The cap, over the best rate since the last start.
const SETTLING_GAIN: f64 = 1.25;

mod option {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(PacingRateMax, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);
}

/// What to do to the socket.
#[derive(Debug, PartialEq)]
enum Order {
    /// With the cap in bytes a second, if there is one.
    Restart(Option<u32>),
    LiftCap,
}

pub(crate) struct Bbr {
    started_at: Instant,
    full_at: Instant,
    /// When this period began, and the segments delivered by then.
    period: (Instant, u32),
    best_bytes_per_second: f64,
    capped_until: Option<Instant>,
}

impl Bbr {
    /// Loss-based congestion control takes a satellite link's random loss for congestion, and crawls.
    pub(crate) fn start(stream: &TcpStream) -> Option<Self> {
        if let Err(error) = SockRef::from(stream).set_tcp_congestion(b"bbr") {
            static WARNED: Once = Once::new();
            WARNED.call_once(|| tracing::warn!(%error, "this kernel does not offer BBR, so lossy links will be slow"));
            return None;
        }
        Some(Self::new(Instant::now(), 0))
    }

    fn new(now: Instant, delivered_segments: u32) -> Self {
        let period = (now, delivered_segments);
        Self { started_at: now, full_at: now, period, best_bytes_per_second: 0.0, capped_until: None }
    }

    /// The socket has no room for a write, so the link is what holds the cell back.
    pub(crate) fn handle_full(&mut self, stream: &TcpStream) -> io::Result<()> {
        let Some(order) = self.decide(Instant::now(), &TcpInfo::of(stream)?) else { return Ok(()) };
        let cap = if let Order::Restart(Some(cap)) = order { cap } else { u32::MAX };
        nix::sys::socket::setsockopt(stream, option::PacingRateMax, &cap)?;
        if order != Order::LiftCap {
            // Only a change of algorithm resets one, and every kernel has Reno.
            SockRef::from(stream).set_tcp_congestion(b"reno")?;
            SockRef::from(stream).set_tcp_congestion(b"bbr")?;
        }
        Ok(())
    }

    fn decide(&mut self, now: Instant, info: &TcpInfo) -> Option<Order> {
        let round_trip = Some(info.least_round_trip).filter(|time| *time >= ROUND_TRIP_MIN)?;
        let period = PERIOD_MIN + round_trip * PERIOD_ROUND_TRIPS;
        if now - std::mem::replace(&mut self.full_at, now) >= period {
            *self = Self::new(now, info.delivered_segments);
            return Some(Order::Restart(None));
        }
        if now - self.period.0 >= period {
            let (began_at, segments) = std::mem::replace(&mut self.period, (now, info.delivered_segments));
            let bytes = f64::from(info.delivered_segments.wrapping_sub(segments)) * f64::from(info.segment_bytes);
            self.best_bytes_per_second = self.best_bytes_per_second.max(bytes / (now - began_at).as_secs_f64());
        }
        if now - self.started_at >= RESTART_EVERY && self.best_bytes_per_second > 0.0 {
            let cap = (self.best_bytes_per_second * SETTLING_GAIN) as u32;
            *self = Self::new(now, info.delivered_segments);
            self.capped_until = Some(now + round_trip * SETTLING_ROUND_TRIPS);
            return Some(Order::Restart(Some(cap)));
        }
        self.capped_until.take_if(|until| now >= *until).map(|_| Order::LiftCap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The orders for a link that delivers 100 kB a second and is found full at these seconds.
    fn orders(round_trip_ms: u64, seconds: impl Iterator<Item = u32>) -> Vec<(u32, Order)> {
        let (start, least_round_trip) = (Instant::now(), Duration::from_millis(round_trip_ms));
        let mut bbr = Bbr::new(start, 0);
        let order = |second: u32| {
            let delivered_segments = 100 * second;
            let info = TcpInfo { segment_bytes: 1000, least_round_trip, delivered_segments };
            Some((second, bbr.decide(start + Duration::from_secs(second.into()), &info)?))
        };
        seconds.filter_map(order).collect()
    }

    #[test]
    fn a_full_link_is_restarted_under_a_cap_and_a_rested_one_without() {
        let expected = [(9, Order::Restart(Some(125_000))), (13, Order::LiftCap), (40, Order::Restart(None))];
        assert_eq!(orders(600, (1..16).chain(40..45)), expected);
        assert_eq!(orders(1, (1..16).chain(40..45)), []);
    }
}
