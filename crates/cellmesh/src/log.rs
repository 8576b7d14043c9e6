//! A cell's log. Lines go to standard error by a thread of their own, so that a reader that stops holds up nothing else.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// Lines beyond so many waiting bytes are dropped.
const WAITING_BYTES_MAX: usize = 1 << 20;
/// How long a process that ends waits for its last lines.
const END_TIME_MAX: Duration = Duration::from_secs(2);

struct Queue {
    waiting: Vec<u8>,
    dropped_lines: u64,
    is_writing: bool,
    is_closed: bool,
}

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { waiting: Vec::new(), dropped_lines: 0, is_writing: false, is_closed: false });
static CHANGED: Condvar = Condvar::new();

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().expect("a panic ends the process")
}

/// Takes one whole line in each write.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if queue.waiting.len() >= WAITING_BYTES_MAX {
            queue.dropped_lines += 1;
        } else if !queue.is_closed {
            queue.waiting.extend_from_slice(line);
            CHANGED.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread.
pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("stderr".into()).spawn(write_out).map(drop)
}

fn write_out() {
    loop {
        let mut queue = CHANGED.wait_while(lock(), |queue| queue.waiting.is_empty()).expect("a panic ends the process");
        let (lines, count) = (std::mem::take(&mut queue.waiting), std::mem::take(&mut queue.dropped_lines));
        queue.is_writing = true;
        drop(queue);
        if count > 0 {
            tracing::warn!(count, "lines of the log were dropped here, since nothing read it");
        }
        // One at a time, since a pipe mixes longer writes with those of other cells. A full disk takes none.
        lines.split_inclusive(|byte| *byte == b'\n').for_each(|line| _ = io::stderr().write_all(line));
        lock().is_writing = false;
        CHANGED.notify_all();
    }
}

/// Takes no lines after these, and drains. The links' threads run until the process ends.
pub fn end(last_lines: &str) {
    let mut queue = lock();
    queue.waiting.extend_from_slice(last_lines.as_bytes());
    queue.is_closed = true;
    drop(queue);
    CHANGED.notify_all();
    drain();
}

/// Waits a while for all lines to be written.
pub fn drain() {
    drop(CHANGED.wait_timeout_while(lock(), END_TIME_MAX, |queue| queue.is_writing || !queue.waiting.is_empty()));
}
