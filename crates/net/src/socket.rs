//! A TCP socket tuned for long, lossy links, which counts the bytes that really cross it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// TCP payload of all links since the cell started, handshakes and TLS overhead included.
#[derive(Default)]
pub(crate) struct Traffic {
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) received_bytes: AtomicU64,
}

pub(crate) struct Socket {
    stream: TcpStream,
    traffic: Arc<Traffic>,
    /// Whether bytes arrived since this was last cleared. On a slow link they do long before a TLS record is whole.
    pub(crate) progressed: bool,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, traffic: Arc<Traffic>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        tune(&stream)?;
        Ok(Self { stream, traffic, progressed: false })
    }

    fn count_sent(&self, result: io::Result<usize>) -> io::Result<usize> {
        result.inspect(|&bytes| _ = self.traffic.sent_bytes.fetch_add(bytes as u64, Ordering::Relaxed))
    }
}

#[cfg(target_os = "linux")]
fn tune(stream: &TcpStream) -> io::Result<()> {
    /// Bytes that wait in the kernel can no longer be overtaken, so few may.
    const UNSENT_BYTES_MAX: u32 = 32 * 1024;

    let socket = socket2::SockRef::from(stream);
    // Loss-based congestion control takes a satellite link's random loss for congestion, and crawls.
    if let Err(error) = socket.set_tcp_congestion(b"bbr") {
        static WARNED: std::sync::Once = std::sync::Once::new();
        WARNED.call_once(|| tracing::warn!(%error, "this kernel does not offer BBR, so lossy links will be slow"));
    }
    socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.traffic.received_bytes.fetch_add((buffer.filled().len() - before) as u64, Ordering::Relaxed);
        self.progressed = true;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes).map(|result| self.count_sent(result))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices).map(|result| self.count_sent(result))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
