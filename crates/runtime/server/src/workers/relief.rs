//! Keeps one long turn from holding up the other duties of its thread.
//!
//! Nothing says in advance that a turn will be long: its command may be broad, or wait for a key or for the disk. So an
//! event loop is left on a [`Bench`] during each turn, and keeps putting off a timer. If that rings, a watching thread wakes,
//! and the loop goes on in another thread. The old one stands by after its turn, since a new thread must fill a new heap.
//! A thread that has only lost its processor is left alone, since a new one would wait for it too.
//! Nor is one started while another stands by or is on its way, however long that waits for a processor: each keeps megabytes.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

use crate::scheduling::{Watched, Work};

/// The timer is put off this often, by twice as much. A turn that is then blocked or goes on computing is long.
const GAP: Duration = Duration::from_millis(3);
const STAND_BY_TIME: Duration = Duration::from_secs(10);

/// Where a `T` waits while its thread takes a turn.
pub(super) struct Bench<T> {
    seat: Mutex<Seat<T>>,
    timer: OwnedFd,
    /// Gives the number of a long turn to the first of the threads that stand by, if any does.
    calls: SyncSender<u64>,
    stand_by: Mutex<Receiver<u64>>,
    /// How many threads stand by, or have yet to start.
    spare_count: AtomicUsize,
}

struct Seat<T> {
    waiting: Option<Box<T>>,
    /// The number of the latest turn.
    turn: u64,
    /// The thread that takes the turns.
    thread: Option<Watched>,
    /// The uptime from which on a turn must put the timer off.
    renew_at: Duration,
}

/// What can be taken over.
pub(super) trait Relieved: Send + 'static {
    /// Whether a new thread should take it over from one that is held up.
    fn wants_relief(&self) -> bool;

    /// Goes on in a thread of its own.
    fn run(self: Box<Self>);
}

impl<T: Relieved> Bench<T> {
    /// A bench with the thread that watches it.
    pub fn start() -> io::Result<Arc<Self>> {
        let seat = Mutex::new(Seat { waiting: None, turn: 0, thread: None, renew_at: Duration::ZERO });
        let (timer, (calls, stand_by)) =
            (timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?, sync_channel(0));
        let bench = Arc::new(Self { seat, timer, calls, stand_by: stand_by.into(), spare_count: 0.into() });
        let own = bench.clone();
        std::thread::Builder::new().name("relief".into()).spawn(move || own.watch())?;
        Ok(bench)
    }

    /// The calling thread takes the turns from now on.
    pub fn take_seat(&self) {
        self.seat.lock().thread = Some(Watched::this_thread());
    }

    /// Runs a turn that begins at this uptime. Gives `waiting` back too, unless another thread has taken it over meanwhile.
    #[inline]
    pub fn during<R>(&self, waiting: Box<T>, now: Duration, turn: impl FnOnce() -> R) -> (R, Option<Box<T>>) {
        let number = {
            let seat = &mut *self.seat.lock();
            (seat.waiting, seat.turn) = (Some(waiting), seat.turn + 1);
            if now >= seat.renew_at {
                seat.renew_at = now + GAP;
                self.set_timer(GAP * 2);
            }
            seat.turn
        };
        (turn(), self.take(number))
    }

    /// The loop is about to sleep, and did so for this long last time. If it does again, the timer would ring for nothing.
    pub fn rest(&self, last_sleep: Duration) {
        if last_sleep >= GAP && !std::mem::take(&mut self.seat.lock().renew_at).is_zero() {
            self.set_timer(Duration::ZERO);
        }
    }

    /// No time stops it.
    fn set_timer(&self, time: Duration) {
        let [it_value, it_interval] = [time, Duration::ZERO].map(|time| time.try_into().expect("it is short"));
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &Itimerspec { it_interval, it_value })
            .expect("a timer takes a short time");
    }

    fn take(&self, turn: u64) -> Option<Box<T>> {
        let seat = &mut *self.seat.lock();
        seat.waiting.take_if(|_| seat.turn == turn)
    }

    /// Runs the loop on this thread, and again whenever it is called back.
    pub fn serve(&self, waiting: Box<T>) {
        self.spare_count.fetch_add(1, SeqCst);
        self.serve_as_spare(Some(waiting));
    }

    /// The same on a thread that has been counted as a spare.
    fn serve_as_spare(&self, mut waiting: Option<Box<T>>) {
        loop {
            if let Some(waiting) = waiting {
                self.spare_count.fetch_sub(1, SeqCst);
                waiting.run();
                self.spare_count.fetch_add(1, SeqCst);
            }
            crate::tidy_if_asked();
            let Some(Ok(turn)) =
                self.stand_by.try_lock_for(STAND_BY_TIME).map(|calls| calls.recv_timeout(STAND_BY_TIME))
            else {
                self.spare_count.fetch_sub(1, SeqCst);
                return;
            };
            waiting = self.take(turn);
        }
    }

    /// Calls a thread for this turn. A spare that is not listening yet gets a later call.
    fn call(self: &Arc<Self>, turn: u64) {
        if self.calls.try_send(turn).is_err() && self.spare_count.compare_exchange(0, 1, SeqCst, SeqCst).is_ok() {
            // It is taken only by a thread that has started, so it stays where it is if none can be.
            let own = self.clone();
            if start_thread(move || own.serve_as_spare(own.take(turn))).is_err() {
                self.spare_count.fetch_sub(1, SeqCst);
            }
        }
    }

    fn watch(self: Arc<Self>) {
        Work::Urgent.take_up();
        loop {
            let _ = rustix::io::read(&self.timer, &mut [0; 8]);
            let mut seat = self.seat.lock();
            seat.renew_at = Duration::ZERO;
            let (turn, Some(thread)) = (seat.turn, seat.thread) else { continue };
            drop(seat);
            let (used_before, mut gap) = (thread.used(), GAP);
            while let Some(wants_relief) = self.is_in(turn) {
                let is_due = wants_relief && is_held_up(thread, used_before);
                if is_due {
                    self.call(turn);
                }
                // Looking must not add much to a shortage of processors.
                std::thread::sleep(if is_due { GAP } else { gap });
                gap = (gap * 2).min(GAP * 8);
            }
        }
    }

    /// If this turn is still under way, whether its loop wants relief.
    fn is_in(&self, turn: u64) -> Option<bool> {
        let seat = self.seat.lock();
        seat.waiting.as_deref().filter(|_| seat.turn == turn).map(T::wants_relief)
    }
}

/// Whether a thread does anything but wait for a processor.
fn is_held_up(thread: Watched, used_before: Duration) -> bool {
    thread.used() >= used_before + GAP / 2 || thread.is_blocked()
}

pub(super) fn start_thread(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().name("commands".into()).spawn(|| {
        Work::Urgent.take_up();
        run();
    });
    thread.map(drop)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread::{self, ThreadId};

    use super::*;

    struct Waiting(mpsc::Sender<ThreadId>);

    impl Relieved for Waiting {
        fn wants_relief(&self) -> bool {
            true
        }

        fn run(self: Box<Self>) {
            self.0.send(thread::current().id()).unwrap();
        }
    }

    fn is_relieved(turn: impl FnOnce(mpsc::Receiver<ThreadId>)) -> bool {
        let (bench, (sender, relieved)) = (Bench::start().unwrap(), mpsc::channel());
        bench.take_seat();
        bench.during(Box::new(Waiting(sender)), Duration::ZERO, || turn(relieved)).1.is_none()
    }

    #[test]
    fn a_thread_that_could_run_and_has_had_no_time_is_not_held_up() {
        let thread = Watched::this_thread();
        assert!(!is_held_up(thread, thread.used()));
    }

    #[test]
    fn a_thread_that_computes_for_long_is_relieved() {
        assert!(is_relieved(|relieved| while relieved.try_recv().is_err() {}));
    }

    #[test]
    fn a_thread_that_is_blocked_is_relieved() {
        assert!(is_relieved(|relieved| _ = relieved.recv().unwrap()));
    }

    #[test]
    fn no_thread_is_started_while_a_spare_one_waits_for_a_processor() {
        let (bench, (sender, relieved)) = (Bench::start().unwrap(), mpsc::channel());
        let waiting = || Box::new(Waiting(sender.clone()));
        bench.take_seat();
        // No spare can listen meanwhile.
        let stand_by = bench.stand_by.lock();
        bench.during(waiting(), Duration::ZERO, || relieved.recv().unwrap());
        while bench.spare_count.load(SeqCst) == 0 {
            thread::yield_now();
        }
        let (_, kept) = bench.during(waiting(), GAP, || {
            assert!(relieved.recv_timeout(GAP * 50).is_err(), "a new thread has taken over");
            drop(stand_by);
            relieved.recv().unwrap()
        });
        assert!(kept.is_none());
    }
}
