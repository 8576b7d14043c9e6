//! How a step with a thread of its own is woken.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Wakes one thread. A ring is kept until the thread has heard it.
#[derive(Default)]
pub(crate) struct Bell {
    state: Mutex<BellState>,
    rung: Condvar,
}

#[derive(Default)]
struct BellState {
    pending: bool,
    closed: bool,
}

impl Bell {
    pub fn ring(&self) {
        self.state.lock().pending = true;
        self.rung.notify_one();
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.rung.notify_one();
    }

    /// Waits for a ring, or until the timeout. Returns whether it rang, or none once the bell is closed.
    pub fn wait(&self, timeout: Option<Duration>) -> Option<bool> {
        crate::tidy_if_asked();
        let mut state = self.state.lock();
        let is_silent = |state: &mut BellState| !state.pending && !state.closed;
        match timeout {
            Some(timeout) => _ = self.rung.wait_while_for(&mut state, is_silent, timeout),
            None => self.rung.wait_while(&mut state, is_silent),
        }
        (!state.closed).then(|| std::mem::take(&mut state.pending))
    }
}
