//! What the kernel knows of a connection.

use std::io;
use std::time::Duration;

use tokio::net::TcpStream;

/// The start of the kernel's `tcp_info`, as words.
type Words = [u32; 49];

mod option {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, super::Words);
}

#[derive(Default)]
pub(crate) struct TcpInfo {
    pub(crate) segment_bytes: u32,
    pub(crate) least_round_trip: Duration,
    /// The segments that have reached the peer, in order or not. It wraps around.
    pub(crate) delivered_segments: u32,
    /// The same for those that have come from it.
    pub(crate) received_segments: u32,
    /// Whether the peer has segments that wait behind a lost one.
    pub(crate) peer_has_gap: bool,
    pub(crate) since_last_packet: Duration,
}

impl TcpInfo {
    pub(crate) fn of(stream: &TcpStream) -> io::Result<Self> {
        let words = nix::sys::socket::getsockopt(stream, option::TcpInfo)?;
        Ok(Self {
            segment_bytes: words[4],
            least_round_trip: Duration::from_micros(words[37].into()),
            delivered_segments: words[48],
            received_segments: words[38],
            peer_has_gap: words[7] > 0,
            since_last_packet: Duration::from_millis(words[14].into()),
        })
    }
}
