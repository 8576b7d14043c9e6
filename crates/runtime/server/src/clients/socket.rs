//! A client's socket, plain or with TLS, that never blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use rustls::{ServerConfig, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

/// A client whose host has vanished gives its place back after this long, and some probes.
const KEEPALIVE_TIME: Duration = Duration::from_secs(300);

pub(super) struct Socket {
    pub stream: TcpStream,
    tls: Option<Box<ServerConnection>>,
    /// Whether TLS has met the client's goodbye, perhaps behind bytes that are still to be read.
    pub has_met_end: bool,
}

impl Socket {
    pub fn new(stream: std::net::TcpStream, tls: Option<Arc<ServerConfig>>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        let tls = tls.map(ServerConnection::new).transpose().map_err(io::Error::other)?;
        Ok(Self { stream: TcpStream::from_std(stream), tls: tls.map(Box::new), has_met_end: false })
    }

    /// Whether a read that did not fill its buffer shows that nothing more has come. That saves a system call.
    pub fn short_read_drains(&self) -> bool {
        self.tls.is_none()
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.stream.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => tls.read_tls(&mut self.stream)?,
                // Many clients close without telling TLS first, and RESP shows a cut request by itself.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(0),
                result => return result,
            };
            self.has_met_end = tls.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
        }
    }

    /// Sends what TLS still holds, and then as much of `bytes` as fits. Returns how much of `bytes` was taken.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.stream.write(bytes) };
        while tls.wants_write() {
            tls.write_tls(&mut self.stream)?;
        }
        tls.writer().write(bytes)
    }

    /// Whether TLS holds bytes that the next write would send.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Tells the client that nothing more will come. TLS says so too, or names its error, if that fits at once.
    pub fn end_output(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            drop(tls.write_tls(&mut self.stream));
        }
        drop(self.stream.shutdown(Shutdown::Write));
    }
}
