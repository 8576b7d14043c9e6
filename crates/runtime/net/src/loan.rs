//! Lends a busy link's connection to a thread that runs commands.
//!
//! Waking a thread costs more than most requests do. So while a link between core cells carries many, the thread that makes
//! and runs them also reads and writes its socket. The link's task takes the connection back once it has few, or as soon as
//! that thread gives it no turns. So no load on commands can make a link fall silent.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use crate::connection::Connection;
use crate::{Lane, Link, LinkId, NetError};

/// A connection is lent once it has brought this many messages of forwarding in one period.
const BUSY_MESSAGES: u32 = 6;
const PERIOD: Duration = Duration::from_millis(200);
/// It stays so while it has a turn in each, and brings as many in this time.
const LOAN_PERIOD: Duration = Duration::from_secs(1);

/// Counts the messages of forwarding that a connection brings.
pub(crate) struct Bustle {
    since: Instant,
    count: u32,
    has_had_turn: bool,
}

impl Bustle {
    pub(crate) fn new(now: Instant) -> Self {
        Self { since: now, count: 0, has_had_turn: true }
    }

    pub(crate) fn note_message(&mut self) {
        self.count = self.count.saturating_add(1);
    }

    /// Whether the connection is worth lending.
    pub(crate) fn is_busy(&mut self, now: Instant) -> bool {
        if now >= self.since + PERIOD {
            *self = Self::new(now);
        }
        self.count >= BUSY_MESSAGES
    }

    /// Ends a period of a loan, and returns whether that is to go on.
    fn stays_busy(&mut self, now: Instant) -> bool {
        let has_had_turn = self.has_had_turn;
        let is_busy = now < self.since + LOAN_PERIOD || std::mem::replace(self, Self::new(now)).count >= BUSY_MESSAGES;
        self.has_had_turn = false;
        is_busy && has_had_turn
    }
}

/// The right to move a link's bytes, and the duty to. It ends by itself, and may be dropped at any time.
pub struct Loan {
    seat: Arc<Seat>,
    link: Link,
    socket: OwnedFd,
    runtime: Handle,
    is_light: bool,
}

struct Seat {
    /// It is empty once the loan has ended.
    connection: Mutex<Option<Connection>>,
    failure: Mutex<Option<NetError>>,
    has_failed: Notify,
}

impl AsFd for Loan {
    /// The socket, whose every edge calls for a [read](Self::read).
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Loan {
    /// The link whose bytes these are.
    pub fn link_id(&self) -> LinkId {
        self.link.id()
    }

    /// Reads if the socket may have bytes, and calls the handlers. A [write](Self::write) must follow. Returns whether the loan goes on.
    pub fn read(&self, is_readable: bool) -> bool {
        self.link.wake_nobody();
        !is_readable || self.with_connection(Connection::read_lent).is_some()
    }

    /// Writes what is queued, and does what is due. Returns when to read and write again at the latest, or none if the loan
    /// has ended. `waker` is woken for more to write.
    pub fn write(&mut self, waker: &Waker) -> Option<Instant> {
        let (due_at, is_light) = self.with_connection(|connection| {
            self.link.wake_next_by(waker);
            connection.bustle.has_had_turn = true;
            Ok((connection.write_lent()?, connection.is_light()))
        })?;
        self.is_light = is_light;
        Some(due_at)
    }

    /// Whether the link carried so little at the last write that its socket's edges may wait for the [beat](crate::Beat).
    pub fn is_light(&self) -> bool {
        self.is_light
    }

    fn with_connection<T>(&self, work: impl FnOnce(&mut Connection) -> Result<T, NetError>) -> Option<T> {
        let (mut seat, _entered) = (self.seat.connection.lock(), self.runtime.enter());
        work(seat.as_mut()?).map_err(|error| self.fail(error)).ok()
    }

    fn fail(&self, error: NetError) {
        self.seat.failure.lock().get_or_insert(error);
        self.seat.has_failed.notify_one();
    }
}

/// Ends the loan however the link's task goes on, so that no handler is called after the link is down.
struct Lender(Arc<Seat>, Link);

impl Lender {
    fn recall(&self) -> Option<Connection> {
        let connection = self.0.connection.lock().take();
        self.1.wake_next_by_task();
        connection
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.recall();
    }
}

/// Offers the connection to the handler of forwarding, and returns it when the loan has ended.
pub(crate) async fn lend(
    mut connection: Connection,
    wants: &mut watch::Receiver<usize>,
) -> Result<Connection, NetError> {
    let (link, handlers) = (connection.link.clone(), connection.handlers.clone());
    // A cell that is out of files does without.
    let Ok(socket) = detach(&mut connection) else { return Ok(connection) };
    let seat = Seat { connection: Mutex::new(Some(connection)), failure: Mutex::default(), has_failed: Notify::new() };
    let lender = Lender(Arc::new(seat), link.clone());
    let loan = Loan { seat: lender.0.clone(), link: link.clone(), socket, runtime: Handle::current(), is_light: false };
    handlers.of(Lane::Forward).inspect(|handler| handler.borrow(loan));
    while Arc::strong_count(&lender.0) > 1
        && tokio::time::timeout_at(link.pulse().next_multiple_of(PERIOD).into(), lender.0.has_failed.notified())
            .await
            .is_err()
    {
        // A turn that is under way shows that it gets some.
        if let Some(Some(connection)) = lender.0.connection.try_lock().as_deref_mut() {
            connection.is_wanted = *wants.borrow_and_update() > 0;
            if !connection.bustle.stays_busy(Instant::now()) || !connection.may_be_lent() {
                break;
            }
        }
    }
    let mut connection = lender.recall().expect("only the lender takes it");
    if let Some(error) = lender.0.failure.lock().take() {
        return Err(error);
    }
    connection.bustle = Bustle::new(Instant::now());
    connection.tcp().set_lent(false)?;
    Ok(connection)
}

fn detach(connection: &mut Connection) -> io::Result<OwnedFd> {
    connection.bustle = Bustle::new(Instant::now());
    let socket = connection.tcp().as_fd().try_clone_to_owned()?;
    connection.tcp().set_lent(true)?;
    Ok(socket)
}
