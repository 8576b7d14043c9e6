//! One thread's event loop over its share of the clients.
//!
//! A request costs one read and one write, and a whole pipeline no more. A sync of the log wakes the thread once,
//! however many of its clients wait for it, and not at all while the thread is busy.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};
use std::task::{Wake, Waker};
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::{Lsn, Refusal, Replica};
use cellmesh_session::Connection;
use mio::{Events, Interest, Poll, Token};
use parking_lot::Mutex;
use slab::Slab;

use super::socket::Socket;
use crate::{Clock, Storage};

const READ_BYTES: usize = 128 << 10;
const EVENTS_MAX: usize = 1024;
/// Closing a socket with unread bytes resets it, and the client may lose the error that says why. So after the last
/// reply its input is thrown away for this long, unless it closes first.
const CLOSING_TIME: Duration = Duration::from_secs(2);
const BELL: Token = Token(usize::MAX);
const NO_LSN: Lsn = Lsn(u64::MAX);

/// What other threads see of a worker.
pub(super) struct Worker {
    bell: mio::Waker,
    is_asleep: AtomicBool,
    /// The earliest place in the log that one of its clients waits for.
    awaited_lsn: AtomicU64,
    client_count: AtomicUsize,
    arrivals: Mutex<Vec<(Socket, Connection)>>,
    woken: Mutex<Vec<usize>>,
}

impl Worker {
    pub fn start(storage: &Storage, clock: Clock) -> io::Result<Arc<Self>> {
        let poll = Poll::new()?;
        let worker = Arc::new(Self {
            bell: mio::Waker::new(poll.registry(), BELL)?,
            is_asleep: AtomicBool::new(false),
            awaited_lsn: AtomicU64::new(NO_LSN.0),
            client_count: AtomicUsize::new(0),
            arrivals: Mutex::default(),
            woken: Mutex::default(),
        });
        let (listener, replica) = (worker.clone(), storage.replica().clone());
        storage.listen(move || {
            fence(SeqCst);
            if has_news(&replica, Lsn(listener.awaited_lsn.load(SeqCst))) {
                listener.ring();
            }
        });
        let (clients, due, unsynced, timers) = Default::default();
        let replica = storage.replica().clone();
        let event_loop = EventLoop { worker: worker.clone(), poll, replica, clock, clients, due, unsynced, timers };
        std::thread::Builder::new().name("clients".into()).spawn(|| event_loop.run())?;
        Ok(worker)
    }

    pub fn client_count(&self) -> usize {
        self.client_count.load(SeqCst)
    }

    pub fn adopt(&self, socket: Socket, connection: Connection) {
        self.client_count.fetch_add(1, SeqCst);
        self.arrivals.lock().push((socket, connection));
        self.ring();
    }

    fn ring(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.bell.wake().expect("an event counter takes a write");
        }
    }
}

/// Whether a client that waits for this place in the log need wait no longer, for better or worse.
fn has_news(replica: &Replica, awaited: Lsn) -> bool {
    awaited != NO_LSN && (replica.synced() >= awaited || has_stopped(replica))
}

fn has_stopped(replica: &Replica) -> bool {
    matches!(replica.health(), Err(Refusal::Stopped(_)))
}

struct ClientWaker {
    worker: Arc<Worker>,
    key: usize,
}

impl Wake for ClientWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.worker.woken.lock().push(self.key);
        self.worker.ring();
    }
}

struct Client {
    socket: Socket,
    connection: Connection,
    waker: Waker,
    /// Epoll reports changes only, so these stay true until a call shows otherwise.
    is_readable: bool,
    is_writable: bool,
    /// Once the client has closed its side, only a read that returns nothing shows that all has come.
    has_hung_up: bool,
    is_due: bool,
    is_unsynced: bool,
    wake_at: Option<Duration>,
    /// Set once the last reply has gone.
    closes_at: Option<Duration>,
}

struct EventLoop {
    worker: Arc<Worker>,
    poll: Poll,
    replica: Arc<Replica>,
    clock: Clock,
    clients: Slab<Client>,
    /// The clients that get a turn in the next round.
    due: Vec<usize>,
    /// The clients whose output waits for the log, each with the first place that it waited for.
    unsynced: Vec<(usize, Lsn)>,
    timers: BTreeSet<(Duration, usize)>,
}

impl EventLoop {
    fn run(mut self) {
        let (mut events, mut buffer, mut round) = (Events::with_capacity(EVENTS_MAX), vec![0; READ_BYTES], Vec::new());
        loop {
            self.wait(&mut events);
            self.gather(&events);
            std::mem::swap(&mut round, &mut self.due);
            let mut synced = self.release_synced();
            for key in round.drain(..) {
                let now = self.clock.now();
                self.attend(key, |client| client.take_turn(&mut buffer, now));
                // Clients that are answered now send their next writes in time for the next sync.
                if self.replica.synced() > synced {
                    synced = self.release_synced();
                }
            }
        }
    }

    fn wait(&mut self, events: &mut Events) {
        let worker = &self.worker;
        let awaited = self.unsynced.iter().map(|(_, lsn)| *lsn).min().unwrap_or(NO_LSN);
        worker.awaited_lsn.store(awaited.0, SeqCst);
        worker.is_asleep.store(self.due.is_empty(), SeqCst);
        // Whoever makes work after this look sees the flag, and rings.
        fence(SeqCst);
        let has_work = !(self.due.is_empty() && worker.woken.lock().is_empty() && worker.arrivals.lock().is_empty());
        let timeout = match has_work || has_news(&self.replica, awaited) {
            true => Some(Duration::ZERO),
            false => self.timers.first().map(|(at, _)| at.saturating_sub(self.clock.now().uptime)),
        };
        if let Err(error) = self.poll.poll(events, timeout) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "waiting for clients failed: {error}");
        }
        worker.is_asleep.store(false, SeqCst);
    }

    /// Finds the clients that have something to do.
    fn gather(&mut self, events: &Events) {
        for event in events {
            if let Some(client) = self.clients.get_mut(event.token().0) {
                client.has_hung_up |= event.is_read_closed() || event.is_error();
                client.is_readable |= event.is_readable() || client.has_hung_up;
                client.is_writable |= event.is_writable() || event.is_error();
                self.make_due(event.token().0);
            }
        }
        let arrivals = std::mem::take(&mut *self.worker.arrivals.lock());
        arrivals.into_iter().for_each(|(socket, connection)| self.admit(socket, connection));
        let woken = std::mem::take(&mut *self.worker.woken.lock());
        woken.into_iter().for_each(|key| self.make_due(key));
        while let Some(&(_, key)) = self.timers.first().filter(|(at, _)| *at <= self.clock.now().uptime) {
            self.timers.pop_first();
            self.clients[key].wake_at = None;
            self.make_due(key);
        }
    }

    fn admit(&mut self, socket: Socket, connection: Connection) {
        let key = self.clients.vacant_key();
        self.clients.insert(Client {
            socket,
            connection,
            waker: Arc::new(ClientWaker { worker: self.worker.clone(), key }).into(),
            is_readable: false,
            is_writable: false,
            has_hung_up: false,
            is_due: false,
            is_unsynced: false,
            wake_at: None,
            closes_at: None,
        });
        let interest = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) = self.poll.registry().register(&mut self.clients[key].socket.stream, Token(key), interest) {
            tracing::warn!(%error, "cannot watch a client's socket");
            self.remove(key);
        }
    }

    fn make_due(&mut self, key: usize) {
        if let Some(client) = self.clients.get_mut(key).filter(|client| !client.is_due) {
            client.is_due = true;
            self.due.push(key);
        }
    }

    /// Sends the replies that no longer wait for the log, and returns how far that was synced.
    fn release_synced(&mut self) -> Lsn {
        // In this order, nothing that was synced before the disk failed is held back.
        let (has_stopped, synced) = (has_stopped(&self.replica), self.replica.synced());
        let released: Vec<_> = self.unsynced.extract_if(.., |(_, lsn)| *lsn <= synced || has_stopped).collect();
        for (key, lsn) in released {
            self.clients[key].is_unsynced = false;
            // Whether the write was saved is unknown, which a broken connection says.
            self.attend(key, |_| if lsn <= synced { Ok(()) } else { Err(ErrorKind::Other.into()) });
        }
        synced
    }

    /// Works on a client, sends what it has, and files it under what it waits for.
    fn attend(&mut self, key: usize, work: impl FnOnce(&mut Client) -> io::Result<()>) {
        let Some(client) = self.clients.get_mut(key) else { return };
        let old_wake_at = client.wake_at;
        let result = work(client).and_then(|()| client.send());
        let is_over = client.connection.is_finished() && client.finish(self.clock.now());
        if client.wake_at != old_wake_at {
            old_wake_at.inspect(|at| _ = self.timers.remove(&(*at, key)));
            self.timers.extend(client.wake_at.map(|at| (at, key)));
        }
        let (Ok(must_poll), false) = (result, is_over) else { return self.remove(key) };
        if let Some(lsn) = client.connection.awaited_lsn().filter(|_| !client.is_unsynced) {
            client.is_unsynced = true;
            self.unsynced.push((key, lsn));
        }
        if must_poll || (client.is_readable && client.connection.wants_input()) {
            self.make_due(key);
        }
    }

    fn remove(&mut self, key: usize) {
        let mut client = self.clients.remove(key);
        client.socket.end_output();
        client.wake_at.inspect(|at| _ = self.timers.remove(&(*at, key)));
        if client.is_unsynced {
            self.unsynced.retain(|(waiting, _)| *waiting != key);
        }
        self.worker.client_count.fetch_sub(1, SeqCst);
    }
}

impl Client {
    /// Reads once, and runs what has come.
    fn take_turn(&mut self, buffer: &mut [u8], now: Now) -> io::Result<()> {
        self.is_due = false;
        let mut count = 0;
        if self.is_readable && self.connection.wants_input() {
            match unless_blocked(self.socket.read(buffer))? {
                None => self.is_readable = false,
                Some(0) => self.connection.handle_end(now),
                Some(read) => {
                    self.is_readable = read == buffer.len() || self.has_hung_up || !self.socket.short_read_drains();
                    count = read;
                }
            }
        }
        self.wake_at = self.connection.poll(&buffer[..count], &self.waker, now);
        Ok(())
    }

    /// Ends a finished connection. Returns whether its socket can be closed.
    fn finish(&mut self, now: Now) -> bool {
        let closes_at = *self.closes_at.get_or_insert(now.uptime + CLOSING_TIME);
        self.wake_at = Some(closes_at);
        if !self.socket.has_unsent() {
            self.socket.end_output();
        }
        now.uptime >= closes_at || (self.has_hung_up && !self.socket.has_unsent())
    }

    /// Writes until the socket is full. Returns whether that let the connection go on with its commands.
    fn send(&mut self) -> io::Result<bool> {
        let mut must_poll = false;
        loop {
            let output = self.connection.output();
            if !self.is_writable || (output.is_empty() && !self.socket.has_unsent()) {
                return Ok(must_poll);
            }
            match unless_blocked(self.socket.write(output))? {
                Some(0) if !output.is_empty() => return Err(ErrorKind::WriteZero.into()),
                Some(count) => must_poll |= self.connection.sent(count),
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
