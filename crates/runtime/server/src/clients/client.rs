//! One client: its socket, and the connection that the bytes belong to.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_net::BULK_BYTES;
use cellmesh_session::Connection;
use mio::event::Event;

use super::arrivals::{Arrivals, NOTABLE_WAIT};
use super::pulse::{BEAT, Pulse};
use super::socket::Socket;
use crate::workers::{Duty, Rank, Timer, Wait};

/// Closing a socket with unread bytes resets it, and the client may lose the error that says why. So after the last
/// reply its input is thrown away for this long, unless it closes first.
const CLOSING_TIME: Duration = Duration::from_secs(2);
/// The most reads of one turn, while the cell reads ahead. They must bring more than a turn can run.
const READS_AHEAD_MAX: usize = 32;

type Turn = fn(&mut Connection, &[u8], &Waker, Now) -> Option<Duration>;

pub(super) struct Client {
    socket: Socket,
    connection: Connection,
    /// Epoll reports changes only, so these stay true until a call shows otherwise.
    is_readable: bool,
    is_writable: bool,
    /// Once the client has closed its side, only a read that returns nothing shows that all has come.
    has_hung_up: bool,
    has_just_hung_up: bool,
    /// Whether the socket has failed, and only the connection goes on.
    is_broken: bool,
    timer: Timer,
    /// Set once the last reply has gone.
    closes_at: Option<Duration>,
    arrivals: Arrivals,
    pulse: Arc<Pulse>,
    /// When it last had a turn, or could send.
    served_at: Duration,
    last_read_bytes: usize,
}

impl Duty for Client {
    fn rank(&self) -> Rank {
        Rank::Client
    }

    fn socket(&self) -> Option<RawFd> {
        Some(self.socket.stream.as_raw_fd())
    }

    fn is_patient(&self) -> bool {
        self.connection.is_patient() && self.is_writable && self.last_read_bytes < BULK_BYTES
    }

    fn handle_event(&mut self, event: &Event) {
        self.has_just_hung_up |= !self.has_hung_up && (event.is_read_closed() || event.is_error());
        self.has_hung_up |= self.has_just_hung_up;
        self.is_readable |= event.is_readable() || self.has_hung_up;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    fn take_turn(&mut self, buffer: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
        self.serve(Connection::poll, buffer, waker, now);
        Ok(())
    }

    fn glance(&mut self, buffer: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
        self.serve(Connection::glance, buffer, waker, now);
        Ok(())
    }

    /// A stock client would answer a broken connection by sending the write again.
    fn handle_failed_log(&mut self) -> io::Result<()> {
        self.connection.handle_failed_log();
        self.timer.at = Some(Duration::ZERO);
        Ok(())
    }

    fn send(&mut self, now: Now) -> Option<Wait> {
        self.follow_pulse(now);
        let must_poll = self.unless_broken(|client| client.write(now));
        if self.connection.is_dismissed() {
            return None;
        }
        if self.is_broken {
            return (!self.connection.is_finished()).then_some(Wait { turn_at: self.timer.at, synced: None });
        }
        if self.connection.is_finished() && self.finish(now) {
            return None;
        }
        let is_due = must_poll || (self.is_readable && self.connection.wants_input());
        Some(Wait { turn_at: is_due.then_some(now.uptime).or(self.timer.at), synced: self.connection.awaited_lsn() })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.socket.end_output();
    }
}

impl Client {
    pub fn new(socket: Socket, connection: Connection, pulse: Arc<Pulse>) -> Self {
        let (is_readable, is_writable, has_hung_up, has_just_hung_up, timer, closes_at, arrivals) = Default::default();
        Self {
            socket,
            connection,
            is_readable,
            is_writable,
            has_hung_up,
            has_just_hung_up,
            is_broken: false,
            timer,
            closes_at,
            arrivals,
            pulse,
            served_at: Duration::ZERO,
            last_read_bytes: 0,
        }
    }

    /// Reads, and hands on what has come.
    fn serve(&mut self, turn: Turn, buffer: &mut [u8], waker: &Waker, now: Now) {
        self.follow_pulse(now);
        let count = self.unless_broken(|client| client.take_input(buffer, now));
        self.timer.set(turn(&mut self.connection, &buffer[..count], waker, now), now.uptime);
    }

    /// Uses the socket, until that has failed once.
    fn unless_broken<T: Default>(&mut self, call: impl FnOnce(&mut Self) -> io::Result<T>) -> T {
        if self.is_broken {
            return T::default();
        }
        call(self).unwrap_or_else(|_| {
            self.is_broken = true;
            self.connection.handle_break();
            T::default()
        })
    }

    /// Returns how much of the buffer the last read has filled.
    fn take_input(&mut self, buffer: &mut [u8], now: Now) -> io::Result<usize> {
        let mut count = 0;
        if std::mem::take(&mut self.has_just_hung_up) {
            // The kernel has the times, also if the cell was paused and only now finds both the request and the end.
            self.connection.handle_hang_up(cellmesh_net::quiet_time_before_close(&self.socket.stream)?);
        }
        for _ in 0..READS_AHEAD_MAX {
            if !self.is_readable || !self.connection.wants_input() {
                break;
            }
            if count > 0 {
                self.connection.keep(&buffer[..count], now);
            }
            count = self.read(buffer, now)?;
            if !self.connection.reads_ahead() {
                break;
            }
        }
        self.connection.note_socket(self.is_readable, now);
        Ok(count)
    }

    fn read(&mut self, buffer: &mut [u8], now: Now) -> io::Result<usize> {
        let bytes_max = buffer.len().min(self.connection.read_bytes_max());
        let arrived_at = self.date_input(now)?;
        let count = unless_blocked(self.socket.read(&mut buffer[..bytes_max]))?;
        match count {
            None => self.is_readable = false,
            Some(0) => self.connection.handle_end(),
            Some(count) => {
                self.is_readable = count == bytes_max || self.has_hung_up || !self.socket.short_read_drains();
                arrived_at.inspect(|at| self.connection.note_arrival(*at));
                if self.socket.has_met_end {
                    self.connection.handle_hang_up(Duration::ZERO);
                }
                self.last_read_bytes = count;
            }
        }
        self.arrivals.note_read(count.unwrap_or(0), self.is_readable, now.uptime);
        Ok(count.unwrap_or(0))
    }

    /// A cell that is paused or has no processor to spare reads a request long after its client began to wait.
    fn date_input(&mut self, now: Now) -> io::Result<Option<Duration>> {
        if now.uptime < self.arrivals.answered_at + NOTABLE_WAIT {
            return Ok(None);
        }
        let received = cellmesh_net::received_data(&self.socket.stream)?;
        let (arrived_at, has_stood) = self.arrivals.date(received, self.pulse.last_standstill(now.uptime), now.uptime);
        if has_stood {
            self.connection.note_standstill(true, now);
        }
        Ok(Some(arrived_at).filter(|at| *at + NOTABLE_WAIT <= now.uptime))
    }

    /// Tells the connection of a standstill that has caught it in the middle of a pipeline.
    #[inline]
    fn follow_pulse(&mut self, now: Now) {
        let served_at = std::mem::replace(&mut self.served_at, now.uptime);
        if now.uptime >= served_at + BEAT
            && (self.arrivals.has_left_input() || self.connection.is_awaited(now))
            && self.pulse.last_standstill(now.uptime).is_some_and(|it| served_at + BEAT <= it.end)
        {
            // The event that tells of new bytes may come only after the replies have left.
            let has_unread = self.is_readable || self.socket.stream.peek(&mut [0]).is_ok_and(|count| count > 0);
            self.connection.note_standstill(has_unread, now);
        }
    }

    /// Ends a finished connection. Returns whether its socket can be closed.
    fn finish(&mut self, now: Now) -> bool {
        let closes_at = *self.closes_at.get_or_insert(now.uptime + CLOSING_TIME);
        self.timer.at = Some(closes_at);
        if !self.socket.has_unsent() {
            self.socket.end_output();
        }
        now.uptime >= closes_at || (self.has_hung_up && !self.socket.has_unsent())
    }

    /// Writes until the socket is full. Returns whether that let the connection go on with its commands.
    fn write(&mut self, now: Now) -> io::Result<bool> {
        let mut must_poll = false;
        loop {
            let output = self.connection.output();
            if !self.is_writable || (output.is_empty() && !self.socket.has_unsent()) {
                return Ok(must_poll);
            }
            match unless_blocked(self.socket.write(output))? {
                Some(0) if !output.is_empty() => return Err(ErrorKind::WriteZero.into()),
                Some(count) => {
                    must_poll |= self.connection.sent(count);
                    self.arrivals.answered_at = now.uptime;
                }
                None => self.is_writable = false,
            }
        }
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
