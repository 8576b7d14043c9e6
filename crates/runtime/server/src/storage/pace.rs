//! Spaces commits out while commands keep every thread busy.
//!
//! A commit takes as much processor time as dozens of pipelined writes, however little it holds. While every thread has
//! other commands to run, an early one only takes that time from them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use super::bell::Bell;

pub(crate) struct Pace {
    idle_threads: AtomicUsize,
    went_idle: Bell,
}

impl Pace {
    /// All the threads for commands start idle.
    pub fn new(threads: usize) -> Self {
        Self { idle_threads: threads.into(), went_idle: Bell::default() }
    }

    pub fn note_busy(&self) {
        self.idle_threads.fetch_sub(1, SeqCst);
    }

    pub fn note_idle(&self) {
        if self.idle_threads.fetch_add(1, SeqCst) == 0 {
            self.went_idle.ring();
        }
    }

    /// Waits until some thread is idle, or the deadline.
    pub fn wait(&self, deadline: Instant) {
        while self.idle_threads.load(SeqCst) == 0
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            self.went_idle.wait(Some(left));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_commit_waits_only_while_every_thread_is_busy_and_only_until_its_deadline() {
        let (pace, [soon, never]) = (Pace::new(2), [20, 3_600_000].map(Duration::from_millis));
        pace.note_busy();
        pace.wait(Instant::now() + never);
        pace.note_busy();
        let deadline = Instant::now() + soon;
        pace.wait(deadline);
        assert!(Instant::now() >= deadline);
        std::thread::scope(|scope| {
            scope.spawn(|| pace.wait(Instant::now() + never));
            std::thread::sleep(soon);
            pace.note_idle();
        });
    }
}
