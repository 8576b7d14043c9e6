//! A step that blocks for long but is seldom due, and so has a thread only while it runs.

use std::io;
use std::mem::take;
use std::thread::JoinHandle;

use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct Chore(Mutex<State>);

#[derive(Default)]
struct State {
    is_due: bool,
    is_running: bool,
    is_closed: bool,
    thread: Option<JoinHandle<()>>,
}

impl Chore {
    /// Makes the chore due. Unless it is running, `spawn` is to start a thread that calls [`Self::work_off`].
    pub fn request(&self, spawn: impl FnOnce() -> io::Result<JoinHandle<()>>) -> io::Result<()> {
        let mut state = self.0.lock();
        state.is_due = true;
        if !state.is_running && !state.is_closed {
            (state.thread, state.is_running) = (Some(spawn()?), true);
        }
        Ok(())
    }

    /// Whether the chore is due and has no thread. The caller must then call [`Self::work_off`].
    pub fn adopt(&self) -> bool {
        let mut state = self.0.lock();
        let is_orphan = state.is_due && !state.is_running;
        state.is_running |= is_orphan;
        is_orphan
    }

    /// Does the work until no request has come since it last began.
    pub fn work_off(&self, work: impl Fn()) {
        let goes_on = || {
            let mut state = self.0.lock();
            state.is_running = take(&mut state.is_due) && !state.is_closed;
            state.is_running
        };
        while goes_on() {
            work();
        }
    }

    /// Starts no more work, and returns the thread that may still be at it.
    pub fn close(&self) -> Option<JoinHandle<()>> {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.thread.take()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_chore_that_got_no_thread_is_adopted_and_misses_no_request() {
        let (chore, runs) = (Chore::default(), Cell::new(0));
        assert!(!chore.adopt());
        assert!(chore.request(|| Err(io::ErrorKind::WouldBlock.into())).is_err());
        assert_eq!([chore.adopt(), chore.adopt()], [true, false]);
        chore.work_off(|| {
            if runs.replace(runs.get() + 1) == 0 {
                chore.request(|| panic!("it is running")).unwrap();
            }
        });
        assert_eq!((runs.get(), chore.adopt()), (2, false));
    }
}
