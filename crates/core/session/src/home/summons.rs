//! Tells a poll that held requests were woken for from one that other work has caused.
//!
//! A busy home is polled hundreds of times a second for new asks and for its log. Looking at all that it holds each time would make
//! its work grow with its trouble.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;

#[derive(Default)]
struct Bell {
    has_rung: AtomicBool,
    home: Mutex<Option<Waker>>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        let home = self.home.lock().clone();
        home.into_iter().for_each(Waker::wake);
    }
}

#[derive(Default)]
pub(super) struct Summons {
    bell: Arc<Bell>,
    /// Held requests get a look by then even so. Zero once the bell has rung.
    due_at: Duration,
}

impl Summons {
    /// The waker that requests are to wait with.
    pub fn waker(&self, home: &Waker) -> Waker {
        self.bell.home.lock().get_or_insert_with(|| home.clone()).clone_from(home);
        self.bell.clone().into()
    }

    pub fn is_due(&mut self, now: Duration) -> bool {
        if self.bell.has_rung.swap(false, Ordering::AcqRel) {
            self.due_at = Duration::ZERO;
        }
        now >= self.due_at
    }

    /// They are having a look, and need no other before this unless they are woken.
    pub fn note_look(&mut self, next_at: Duration) {
        self.due_at = next_at;
    }

    pub fn look_by(&mut self, at: Duration) {
        self.due_at = self.due_at.min(at);
    }

    pub fn due_at(&self) -> Duration {
        self.due_at
    }
}
