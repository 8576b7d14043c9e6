//! What the kernel knows of a connection.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

/// The start of the kernel's `tcp_info`, as words. Linux has had all of it since 4.6.
type Words = [u32; 39];

mod option {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, super::Words);
}

#[derive(Default)]
pub(crate) struct TcpInfo {
    pub(crate) least_round_trip: Duration,
    pub(crate) smoothed_round_trip: Duration,
    pub(crate) round_trip_variation: Duration,
    /// It wraps around.
    pub(crate) resent_bytes: u32,
    /// The bytes that have reached the peer, in order or not.
    pub(crate) delivered_bytes: u64,
    /// The segments that have come from it. It wraps around.
    pub(crate) received_segments: u32,
    /// Whether the peer has segments that wait behind a lost one.
    pub(crate) peer_has_gap: bool,
    pub(crate) has_unacknowledged: bool,
    pub(crate) since_last_packet: Duration,
    pub(crate) since_last_data: Duration,
}

impl TcpInfo {
    pub(crate) fn of(stream: &impl AsFd) -> io::Result<Self> {
        let words = nix::sys::socket::getsockopt(stream, option::TcpInfo)?;
        let [low, high] = if cfg!(target_endian = "little") { [30, 31] } else { [31, 30] };
        let acknowledged_bytes = u64::from(words[high]) << 32 | u64::from(words[low]);
        Ok(Self {
            least_round_trip: Duration::from_micros(words[37].into()),
            smoothed_round_trip: Duration::from_micros(words[17].into()),
            round_trip_variation: Duration::from_micros(words[18].into()),
            resent_bytes: words[25].wrapping_mul(words[4]),
            delivered_bytes: acknowledged_bytes + u64::from(words[7]) * u64::from(words[4]),
            received_segments: words[38],
            peer_has_gap: words[7] > 0,
            has_unacknowledged: words[6] > 0,
            since_last_packet: Duration::from_millis(words[14].into()),
            since_last_data: Duration::from_millis(words[13].into()),
        })
    }
}

/// For a peer that has just closed its side: the time between its last data and its last packet.
pub fn quiet_time_before_close(socket: &impl AsFd) -> io::Result<Duration> {
    TcpInfo::of(socket).map(|info| info.since_last_data.saturating_sub(info.since_last_packet))
}

/// How long ago the kernel last received data on this connection, and in how many packets it has in all. That wraps around.
pub fn received_data(socket: &impl AsFd) -> io::Result<(Duration, u32)> {
    TcpInfo::of(socket).map(|info| (info.since_last_data, info.received_segments))
}
