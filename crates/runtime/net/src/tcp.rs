//! A TCP stream that the runtime watches, or else the thread that it is [lent](crate::Loan) to.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

pub(crate) enum Tcp {
    Watched(TcpStream),
    /// Nothing is woken. Its borrower says when bytes have come, so that no read is in vain.
    Lent {
        stream: std::net::TcpStream,
        is_readable: bool,
    },
}

impl AsFd for Tcp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Watched(stream) => stream.as_fd(),
            Self::Lent { stream, .. } => stream.as_fd(),
        }
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}

impl Tcp {
    /// Takes it from the runtime, or gives it back.
    pub(crate) fn set_lent(&mut self, is_lent: bool) -> io::Result<()> {
        let stream = self.as_fd().try_clone_to_owned()?.into();
        *self = if is_lent {
            Self::Lent { stream, is_readable: true }
        } else {
            Self::Watched(TcpStream::from_std(stream)?)
        };
        Ok(())
    }

    pub(crate) fn note_readable(&mut self) {
        if let Self::Lent { is_readable, .. } = self {
            *is_readable = true;
        }
    }

    pub(crate) fn poll_read(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Watched(stream) => Pin::new(stream).poll_read(context, buffer),
            Self::Lent { is_readable: false, .. } => Poll::Pending,
            Self::Lent { stream, is_readable } => {
                *is_readable = false;
                let count = ready!(unless_blocked(io::Read::read(stream, buffer.initialize_unfilled())))?;
                buffer.advance(count);
                *is_readable = buffer.remaining() == 0;
                Poll::Ready(Ok(()))
            }
        }
    }

    /// Fills the spare capacity with what has come. It wakes nobody.
    pub(crate) fn try_read(&mut self, buffer: &mut Vec<u8>) -> Poll<io::Result<usize>> {
        match self {
            Self::Watched(stream) => unless_blocked(stream.try_read_buf(buffer)),
            Self::Lent { is_readable: false, .. } => Poll::Pending,
            Self::Lent { stream, is_readable } => {
                let read = rustix::io::read(&*stream, rustix::buffer::spare_capacity(buffer));
                *is_readable = buffer.len() == buffer.capacity();
                unless_blocked(read.map_err(io::Error::from))
            }
        }
    }

    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        match self {
            Self::Watched(stream) => Pin::new(stream).poll_write_vectored(context, slices),
            Self::Lent { stream, .. } => unless_blocked(stream.write_vectored(slices)),
        }
    }

    /// The kernel applies its limit of unsent bytes only when it starts a new buffer, and small writes can add 64 KB to the
    /// last one. Asking whether the socket is writable applies it at once.
    pub(crate) fn poll_room(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let has_room = || loop {
            match poll(&mut [PollFd::new(self, PollFlags::OUT)], Some(&Timespec::default())) {
                Err(rustix::io::Errno::INTR) => {}
                Ok(0) => return Err(ErrorKind::WouldBlock.into()),
                result => return result.map(drop).map_err(io::Error::from),
            }
        };
        let Self::Watched(stream) = self else { return unless_blocked(has_room()) };
        loop {
            ready!(stream.poll_write_ready(context))?;
            if let Poll::Ready(result) = unless_blocked(stream.try_io(Interest::WRITABLE, has_room)) {
                return Poll::Ready(result);
            }
        }
    }
}
