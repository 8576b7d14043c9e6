//! The threads that run commands, for this cell's clients and for other cells alike.
//!
//! Commands may wait on the disk, so they run apart from the threads that keep links alive. One set of threads does
//! both jobs because waking a thread costs more than most commands do, and a busy one needs no waking.

mod event_loop;
mod relief;

use std::io;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::Lsn;
use event_loop::{EventLoop, Worker};
use mio::event::Event;
use mio::net::TcpStream;
use parking_lot::Mutex;
use relief::Relief;

use crate::{Clock, Storage};

/// Something that one thread looks after until it ends.
pub(crate) trait Duty: Send {
    /// The socket whose events give it a turn.
    fn socket(&mut self) -> Option<&mut TcpStream> {
        None
    }

    fn handle_event(&mut self, _: &Event) {}

    /// Takes input, with `buffer` as scratch space, and runs what has come. `waker` gives it another turn.
    fn take_turn(&mut self, buffer: &mut [u8], waker: &Waker, now: Now) -> io::Result<()>;

    /// The log that it waits for has failed. An error ends it.
    fn handle_failed_log(&mut self) -> io::Result<()> {
        Err(io::ErrorKind::Other.into())
    }

    /// Sends the output that may go. Returns what it waits for now, or none if it has ended.
    fn send(&mut self, now: Now) -> Option<Wait>;
}

/// What a [`Duty`] waits for, besides its socket and its waker.
pub(crate) struct Wait {
    /// The uptime of its next turn.
    pub turn_at: Option<Duration>,
    /// The place in the log from which on it has more to send.
    pub synced: Option<Lsn>,
}

/// At most so many threads, beside those that are held up in a long turn. Each starts only when all others have a duty.
pub(crate) struct Workers {
    storage: Storage,
    clock: Clock,
    threads_max: usize,
    relief: Arc<Relief<EventLoop>>,
    started: Mutex<Vec<Arc<Worker>>>,
}

impl Workers {
    pub fn new(storage: Storage, clock: Clock, threads_max: usize) -> io::Result<Self> {
        Ok(Self { storage, clock, threads_max, relief: Relief::start()?, started: Mutex::default() })
    }

    /// Gives every duty a turn.
    pub fn wake_all(&self) {
        self.started.lock().iter().for_each(|worker| worker.wake_all());
    }

    /// Whether the log has failed, and every duty that was waiting for it has been told. Wake them all before asking.
    pub fn have_told_of_failure(&self) -> bool {
        self.started.lock().iter().all(|worker| worker.has_told_of_failure())
    }

    /// Gives the duty to the thread that has fewest of its kind.
    pub fn adopt(&self, mut duty: Box<dyn Duty>) -> io::Result<()> {
        let mut started = self.started.lock();
        let has_socket = duty.socket().is_some();
        if started.len() < self.threads_max && started.iter().all(|worker| worker.duty_count(has_socket) > 0) {
            match Worker::start(&self.storage, self.clock, self.relief.add_bench()) {
                Ok(worker) => started.push(worker),
                Err(error) if started.is_empty() => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot start another thread for commands"),
            }
        }
        let worker = started.iter().min_by_key(|worker| worker.duty_count(has_socket));
        worker.expect("a cell has at least one thread").adopt(duty);
        Ok(())
    }
}
