//! What other threads see of an event loop, and how they wake its duties.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::task::{Wake, Waker};
use std::time::Duration;

use cellmesh_replica::{Lsn, Refusal, Replica};
use mio::{Registry, Token};
use parking_lot::Mutex;

use super::Duty;
use super::spread::WINDOW;

const BELL: Token = Token(usize::MAX);
/// Stands for the keys of all duties.
pub(super) const ALL: usize = usize::MAX;
pub(super) const NO_LSN: Lsn = Lsn(u64::MAX);

/// A duty with what goes with it from loop to loop.
pub(super) struct Hired {
    pub duty: Box<dyn Duty>,
    pub waker: Waker,
    pub address: Arc<Address>,
}

impl Hired {
    pub fn new(duty: Box<dyn Duty>) -> Self {
        let address = Arc::<Address>::default();
        Self { duty, waker: address.clone().into(), address }
    }
}

/// A duty's loop, and its key there. A duty gets a turn when it comes to a loop, so a wake on its way there may be lost.
#[derive(Default)]
pub(super) struct Address(pub Mutex<Option<(Arc<Worker>, usize)>>);

/// Names a duty, whichever loop has it.
#[derive(Clone)]
pub(crate) struct Post(pub(super) Arc<Address>);

impl Wake for Address {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.lock().as_ref().inspect(|(worker, key)| worker.post(|mail| mail.woken.push(*key)));
    }
}

/// A duty after a turn, with its key and how the turn went.
pub(super) type Turned = (usize, Hired, io::Result<()>);

#[derive(Default)]
pub(super) struct Mail {
    pub arrivals: Vec<Hired>,
    pub woken: Vec<usize>,
    /// The duties whose long turns have ended.
    pub returns: Vec<Turned>,
}

pub(super) struct Worker {
    bell: mio::Waker,
    is_asleep: AtomicBool,
    /// The earliest place in the log that one of its duties waits for.
    awaited_lsn: AtomicU64,
    pub has_told_of_failure: AtomicBool,
    mail: Mutex<Mail>,
    has_mail: AtomicBool,
    /// The share of a processor that it uses, and when that was measured.
    load: Mutex<(f64, Duration)>,
}

impl Worker {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            bell: mio::Waker::new(registry, BELL)?,
            is_asleep: false.into(),
            awaited_lsn: NO_LSN.0.into(),
            has_told_of_failure: false.into(),
            mail: Mutex::default(),
            has_mail: false.into(),
            load: Mutex::default(),
        })
    }

    /// Leaves something for the loop. That takes a system call only if it sleeps.
    pub fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut mail = self.mail.lock();
        add(&mut mail);
        self.has_mail.store(true, SeqCst);
        drop(mail);
        self.ring();
    }

    /// Swaps the mail for an empty one, if there is any.
    #[inline]
    pub fn take_mail(&self, empty: &mut Mail) {
        if self.has_mail.load(Relaxed) && self.has_mail.swap(false, SeqCst) {
            std::mem::swap(&mut *self.mail.lock(), empty);
        }
    }

    /// The log has gone on, or has failed.
    pub fn follow_log(&self, replica: &Replica) {
        fence(SeqCst);
        if has_news(replica, Lsn(self.awaited_lsn.load(SeqCst))) {
            self.ring();
        }
    }

    /// Has whoever makes work from now on ring. Returns false if there is some already.
    pub fn fall_asleep(&self, replica: &Replica, awaited: Lsn) -> bool {
        self.awaited_lsn.store(awaited.0, SeqCst);
        self.is_asleep.store(true, SeqCst);
        fence(SeqCst);
        !self.has_mail.load(SeqCst) && !has_news(replica, awaited)
    }

    pub fn wake_up(&self) {
        self.is_asleep.store(false, SeqCst);
    }

    fn ring(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.bell.wake().expect("an event counter takes a write");
        }
    }

    /// A loop that has not measured itself lately is asleep.
    pub fn load(&self, now: Duration) -> f64 {
        let (load, measured_at) = *self.load.lock();
        if now < measured_at + WINDOW * 4 { load } else { 0.0 }
    }

    pub fn set_load(&self, load: f64, now: Duration) {
        *self.load.lock() = (load, now);
    }
}

/// Whether a duty that waits for this place in the log need wait no longer, for better or worse.
fn has_news(replica: &Replica, awaited: Lsn) -> bool {
    awaited != NO_LSN && (replica.synced() >= awaited || has_stopped(replica))
}

pub(super) fn has_stopped(replica: &Replica) -> bool {
    matches!(replica.health(), Err(Refusal::Stopped(_)))
}
