//! Keeps one long turn from holding up the other duties of its thread.
//!
//! Nothing says in advance that a turn will be long: its command may be broad, or wait for a key or for the disk. So an
//! event loop is left on a [`Bench`] during each turn, and one thread looks at all benches. A loop that it finds there
//! twice in the same turn goes on in a new thread, and the old thread ends with its turn. A thread that has only lost its
//! processor is left alone, since a new one would wait for it too.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::scheduling::{Watched, Work};
use crate::storage::Bell;

/// The time between two looks. A turn holds up others for at most twice this. Most take a thousandth of it.
const LOOK_GAP: Duration = Duration::from_millis(4);
/// The same while no look finds a turn under way, and no thread was relieved within `ALERT_TIME`.
const CALM_LOOK_GAP: Duration = Duration::from_millis(25);
const ALERT_TIME: Duration = Duration::from_secs(60);
/// A turn that has had this much processor time since a look first found it is long.
const LONG_TURN: Duration = Duration::from_millis(3);

/// Where a `T` waits while its thread takes a turn.
pub(super) struct Bench<T> {
    waiting: Mutex<Option<Box<T>>>,
    /// The number of the latest turn. It changes only while `waiting` is locked.
    turn: AtomicU64,
    /// The thread that takes the turns.
    thread: Mutex<Option<Watched>>,
    relief: Arc<Relief<T>>,
}

impl<T> Bench<T> {
    /// The calling thread takes the turns from now on.
    pub fn take_seat(&self) {
        *self.thread.lock() = Some(Watched::this_thread());
    }

    /// Runs a turn. Gives `waiting` back too, unless another thread has taken it over meanwhile.
    #[inline]
    pub fn during<R>(&self, waiting: Box<T>, turn: impl FnOnce() -> R) -> (R, Option<Box<T>>) {
        let number = {
            let mut seat = self.waiting.lock();
            *seat = Some(waiting);
            self.turn.fetch_add(1, SeqCst) + 1
        };
        if self.relief.is_resting.load(SeqCst) && self.relief.is_resting.swap(false, SeqCst) {
            self.relief.bell.ring();
        }
        (turn(), self.take(number, |_| true))
    }

    fn take(&self, turn: u64, is_wanted: impl FnOnce(&T) -> bool) -> Option<Box<T>> {
        self.waiting.lock().take_if(|waiting| self.turn.load(SeqCst) == turn && is_wanted(waiting))
    }
}

/// What can be taken over.
pub(super) trait Relieved: Send + 'static {
    /// Whether a new thread should take it over from one that is held up.
    fn wants_relief(&self) -> bool;

    /// Goes on in a thread of its own.
    fn run(self: Box<Self>);
}

/// A bench's turn at the last look, and its thread's processor time when that turn was first found under way.
#[derive(Default)]
struct Seen {
    turn: u64,
    used: Duration,
}

/// The most that a look has found.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    Nothing,
    PastTurns,
    Turn,
    LongTurn,
}

/// The thread that looks at the benches. It sleeps while no turn is taken.
pub(super) struct Relief<T> {
    benches: Mutex<Vec<(Arc<Bench<T>>, Seen)>>,
    is_resting: AtomicBool,
    bell: Bell,
}

impl<T: Relieved> Relief<T> {
    pub fn start() -> io::Result<Arc<Self>> {
        let relief = Arc::new(Self { benches: Mutex::default(), is_resting: false.into(), bell: Bell::default() });
        let own = relief.clone();
        std::thread::Builder::new().name("relief".into()).spawn(move || own.watch())?;
        Ok(relief)
    }

    pub fn add_bench(self: &Arc<Self>) -> Arc<Bench<T>> {
        let bench = Arc::new(Bench {
            waiting: Mutex::default(),
            turn: 0.into(),
            thread: Mutex::default(),
            relief: self.clone(),
        });
        self.benches.lock().push((bench.clone(), Seen::default()));
        bench
    }

    fn watch(&self) {
        Work::Urgent.take_up();
        let mut alert_until = Instant::now();
        loop {
            // A turn that begins after this sees the flag, and one that began before is seen by the look.
            self.is_resting.store(true, SeqCst);
            let mut found = self.look();
            if found == Found::Nothing {
                self.bell.wait(None);
                found = self.look();
            }
            self.is_resting.store(false, SeqCst);
            if found == Found::LongTurn {
                alert_until = Instant::now() + ALERT_TIME;
            }
            let is_calm = found < Found::Turn && Instant::now() >= alert_until;
            std::thread::sleep(if is_calm { CALM_LOOK_GAP } else { LOOK_GAP });
        }
    }

    fn look(&self) -> Found {
        self.benches.lock().iter_mut().map(|(bench, seen)| Self::look_at(bench, seen)).max().unwrap_or(Found::Nothing)
    }

    fn look_at(bench: &Arc<Bench<T>>, seen: &mut Seen) -> Found {
        let (turn, wants_relief) = {
            let waiting = bench.waiting.lock();
            (bench.turn.load(SeqCst), waiting.as_deref().map(T::wants_relief))
        };
        let is_same = std::mem::replace(&mut seen.turn, turn) == turn;
        let Some((wants_relief, thread)) = wants_relief.zip(*bench.thread.lock()) else {
            return if is_same { Found::Nothing } else { Found::PastTurns };
        };
        if !is_same {
            seen.used = thread.used();
        }
        if !is_same || !wants_relief || (thread.used() < seen.used + LONG_TURN && !thread.is_blocked()) {
            return Found::Turn;
        }
        // It is taken only by a thread that has started, so it stays where it is if none can be.
        let bench = bench.clone();
        let _ = start_thread(move || bench.take(turn, T::wants_relief).map_or((), T::run));
        Found::LongTurn
    }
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

    use super::*;

    struct Waiting(mpsc::Sender<()>);

    impl Relieved for Waiting {
        fn wants_relief(&self) -> bool {
            true
        }

        fn run(self: Box<Self>) {
            self.0.send(()).unwrap();
        }
    }

    /// Takes a turn that may look at its own bench. Returns whether it was relieved.
    fn is_relieved(turn: impl FnOnce(&dyn Fn() -> Found, &mpsc::Receiver<()>)) -> bool {
        let relief = Arc::new(Relief { benches: Mutex::default(), is_resting: false.into(), bell: Bell::default() });
        let (bench, (sender, relieved)) = (relief.add_bench(), mpsc::channel());
        bench.take_seat();
        bench.during(Box::new(Waiting(sender)), || turn(&|| relief.look(), &relieved)).1.is_none()
    }

    #[test]
    fn a_thread_that_could_run_and_has_had_no_time_is_not_relieved() {
        assert!(!is_relieved(|look, _| assert!([look(), look(), look()] == [Found::Turn; 3])));
    }

    #[test]
    fn a_thread_that_computes_for_long_is_relieved() {
        assert!(is_relieved(|look, relieved| {
            while look() != Found::LongTurn {}
            relieved.recv().unwrap();
        }));
    }

    #[test]
    fn a_thread_that_is_blocked_is_relieved() {
        let (bench, (sender, relieved)) = (Relief::start().unwrap().add_bench(), mpsc::channel());
        bench.take_seat();
        assert!(bench.during(Box::new(Waiting(sender)), || relieved.recv().unwrap()).1.is_none());
    }
}
