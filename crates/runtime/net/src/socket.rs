//! A TCP socket tuned for long, lossy links, which counts the bytes that really cross it.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::congestion::Bbr;
use crate::pacer::Pacer;
use crate::tcp::Tcp;
use crate::tcp_info::TcpInfo;

/// Enough to keep a fast link busy between two writes.
const UNSENT_BYTES_MAX: usize = 128 * 1024;
/// With less, the kernel runs dry between two writes. BBR then takes the link for idle, and fills its queue to the brim.
const UNSENT_BYTES_MIN: usize = 16 * 1024;
/// While TCP repairs losses, packets come at least this often, beyond a round trip.
const REPAIR_GAP_MAX: Duration = Duration::from_millis(1500);
/// What one system call may read while bytes pour in. TLS by itself asks for only 4 KiB at a time.
const FLOOD_READ_BYTES: usize = 64 * 1024;
/// A link with a shorter round trip counts as fast before its rate is known.
const NEARBY: Duration = Duration::from_millis(10);

/// TCP payload of all links since the cell started, handshakes and TLS overhead included.
#[derive(Default)]
pub(crate) struct Traffic {
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) received_bytes: AtomicU64,
}

pub(crate) struct Socket {
    pub(crate) stream: Tcp,
    bbr: Option<Bbr>,
    is_end_to_end: OnceLock<bool>,
    /// The segments that had come when [`Self::is_repairing`] last looked.
    received_segments: u32,
    traffic: Arc<Traffic>,
    /// What it has sent and received since they were last taken.
    pub(crate) unmetered_bytes: (u64, u64),
    unsent_bytes_max: usize,
    /// Whether it reads ahead, as it does while it is lent, and from a read that filled its buffer until the socket is empty.
    is_flooded: bool,
    /// What was read ahead, and how much of that has been taken.
    flood: (Vec<u8>, usize),
    /// Whether bytes arrived since this was last cleared. On a slow link they do long before a TLS record is whole.
    pub(crate) progressed: bool,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, traffic: Arc<Traffic>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX as u32)?;
        let stream = Tcp::Watched(stream);
        let bbr = Bbr::start(&stream);
        Ok(Self {
            stream,
            bbr,
            is_end_to_end: OnceLock::new(),
            received_segments: 0,
            traffic,
            unmetered_bytes: (0, 0),
            unsent_bytes_max: UNSENT_BYTES_MAX,
            is_flooded: false,
            flood: Default::default(),
            progressed: false,
        })
    }

    /// Bytes that wait in the kernel can no longer be overtaken, so on a thin link few may. Returns how many to write
    /// at a time.
    pub(crate) fn fit_to(&mut self, pacer: &Pacer) -> io::Result<usize> {
        let bytes = if pacer.round_trip < NEARBY { UNSENT_BYTES_MAX } else { pacer.piece_bytes().next_power_of_two() };
        let bytes = bytes.clamp(UNSENT_BYTES_MIN, UNSENT_BYTES_MAX);
        if std::mem::replace(&mut self.unsent_bytes_max, bytes) != bytes {
            SockRef::from(&self.stream).set_tcp_notsent_lowat(bytes as u32)?;
        }
        Ok(bytes / 2)
    }

    /// See [`Bbr::make_room`].
    pub(crate) fn make_room(&mut self, other_bytes: Option<u64>) {
        self.bbr.iter_mut().for_each(|bbr| bbr.make_room(other_bytes));
    }

    /// Whether the kernel forgets its unsent bytes when it is closed. It would otherwise go on sending them, for minutes.
    pub(crate) fn discard_on_close(&self, discards: bool) -> io::Result<()> {
        SockRef::from(&self.stream).set_linger(discards.then_some(Duration::ZERO))
    }

    pub(crate) fn info(&self) -> io::Result<TcpInfo> {
        TcpInfo::of(&self.stream)
    }

    /// Whether TCP runs all the way to the peer. A relay or satellite proxy acknowledges much sooner than the peer can.
    /// It is judged once, since our own round trip later comes to include the queue.
    pub(crate) fn is_end_to_end(&self, round_trip: Duration) -> io::Result<bool> {
        if let Some(verdict) = self.is_end_to_end.get() {
            return Ok(*verdict);
        }
        let least = TcpInfo::of(&self.stream)?.least_round_trip;
        Ok(*self.is_end_to_end.get_or_init(|| least * 2 >= round_trip))
    }

    /// Whether the stream to a distant peer waits for a lost packet now.
    pub(crate) fn has_lost_packets(&self, round_trip: Duration) -> io::Result<bool> {
        Ok(round_trip >= NEARBY
            && TcpInfo::of(&self.stream).map(|info| info.peer_has_gap && info.least_round_trip >= NEARBY)?)
    }

    /// Whether a distant peer is silent only because lost packets hold up the stream, in either direction. Bare
    /// acknowledgements do not count, since the kernel of a paused process sends them too.
    pub(crate) fn is_repairing(&mut self) -> io::Result<bool> {
        let info = TcpInfo::of(&self.stream)?;
        let has_received =
            std::mem::replace(&mut self.received_segments, info.received_segments) != info.received_segments;
        let is_recent = info.since_last_packet < REPAIR_GAP_MAX + info.least_round_trip;
        Ok(info.least_round_trip >= NEARBY && is_recent && (has_received || info.peer_has_gap))
    }

    /// Fills the buffer by way of a larger one. Returns false if there is no flood, or it has ended.
    fn read_flood(&mut self, buffer: &mut ReadBuf<'_>) -> io::Result<bool> {
        // A thread's links take turns with one buffer, which so stays in the cache.
        thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let (flood, taken) = &mut self.flood;
        if flood.is_empty() {
            if !self.is_flooded && !matches!(self.stream, Tcp::Lent { .. }) {
                return Ok(false);
            }
            *flood = SPARE.take();
            flood.reserve(FLOOD_READ_BYTES);
            self.is_flooded = self.stream.try_read(flood)?.is_ready();
        }
        let count = (flood.len() - *taken).min(buffer.remaining());
        buffer.put_slice(&flood[*taken..][..count]);
        *taken += count;
        if *taken == flood.len() {
            flood.clear();
            SPARE.set(std::mem::take(&mut self.flood).0);
        }
        Ok(self.is_flooded)
    }

    fn poll_send(&mut self, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        if self.unsent_bytes_max < UNSENT_BYTES_MAX {
            ready!(self.stream.poll_room(context))?;
        }
        let written = ready!(self.stream.poll_write(context, slices))?;
        self.traffic.sent_bytes.fetch_add(written as u64, Ordering::Relaxed);
        self.unmetered_bytes.0 += written as u64;
        Poll::Ready(Ok(written))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        if !self.read_flood(buffer)? {
            ready!(self.stream.poll_read(context, buffer))?;
            self.is_flooded = buffer.remaining() == 0;
        }
        let read_bytes = (buffer.filled().len() - before) as u64;
        self.traffic.received_bytes.fetch_add(read_bytes, Ordering::Relaxed);
        self.unmetered_bytes.1 += read_bytes;
        self.progressed = true;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (sent, Self { stream, bbr, .. }) = (self.poll_send(context, slices), &mut *self);
        if let (Poll::Pending, Some(bbr)) = (&sent, bbr) {
            bbr.handle_full(stream)?;
        }
        sent
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&self.stream).shutdown(std::net::Shutdown::Write))
    }
}
