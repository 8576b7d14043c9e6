//! Keeps one long turn from holding up the other duties of its thread.
//!
//! Nothing says in advance that a turn will be long: its command may be broad, or wait for a key or for the disk. So an
//! event loop is left on a [`Bench`] during each turn, and one thread looks at all benches. A loop that it finds there
//! twice in the same turn goes on in a new thread, and the old thread ends with its turn.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;

use crate::scheduling::Work;
use crate::storage::Bell;

/// The time between two looks. A turn holds up others for at most twice this. Most take a thousandth of it.
const LOOK_GAP: Duration = Duration::from_millis(4);

/// Where a `T` waits while its thread takes a turn.
pub(super) struct Bench<T> {
    waiting: Mutex<Option<Box<T>>>,
    /// The number of the latest turn. It changes only while `waiting` is locked.
    turn: AtomicU64,
    relief: Arc<Relief<T>>,
}

impl<T> Bench<T> {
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

/// The thread that looks at the benches. It sleeps while no turn is taken.
pub(super) struct Relief<T> {
    /// Each with its turn at the last look.
    benches: Mutex<Vec<(Arc<Bench<T>>, u64)>>,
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
        let bench = Arc::new(Bench { waiting: Mutex::default(), turn: 0.into(), relief: self.clone() });
        self.benches.lock().push((bench.clone(), 0));
        bench
    }

    fn watch(&self) {
        Work::Urgent.take_up();
        loop {
            // A turn that begins after this sees the flag, and one that began before is seen by the look.
            self.is_resting.store(true, SeqCst);
            if !self.look() {
                self.bell.wait(None);
                self.look();
            }
            self.is_resting.store(false, SeqCst);
            std::thread::sleep(LOOK_GAP);
        }
    }

    /// Returns whether any turn was taken since the last look, or still is.
    fn look(&self) -> bool {
        let mut is_busy = false;
        for (bench, seen) in self.benches.lock().iter_mut() {
            let earlier = std::mem::replace(seen, bench.turn.load(SeqCst));
            is_busy |= earlier != *seen || bench.waiting.lock().is_some();
            if earlier == *seen && bench.waiting.lock().as_deref().is_some_and(T::wants_relief) {
                // It is taken only by a thread that has started, so it stays where it is if none can be.
                let bench = bench.clone();
                let _ = start_thread(move || bench.take(earlier, T::wants_relief).map_or((), T::run));
            }
        }
        is_busy
    }
}

pub(super) fn start_thread(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().name("commands".into()).spawn(|| {
        Work::Urgent.take_up();
        run();
    });
    thread.map(drop)
}
