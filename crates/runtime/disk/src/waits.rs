//! Tells whether reads of the store wait for the disk enough to be worth keeping from commands' threads.
//!
//! Each request is then looked at twice: once to [try](crate::impatient) its keys, and once to run it.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

/// A read that takes less holds its thread no longer than a large command does.
const SLOW_READ_US: u64 = 100;
const BOUND_US_MAX: u64 = 2_000_000;
/// A look at what a thread has read takes tens of microseconds.
const HARM_US_PER_LOOK: u64 = 5000;

thread_local! {
    /// For how long this thread's reads since its last look would make the store count as bound by the disk.
    static HARM_US: Cell<u64> = const { Cell::new(0) };
    static READ_BYTES: Cell<u64> = const { Cell::new(0) };
}

pub(crate) struct Waits {
    started: Instant,
    bound_until_us: AtomicU64,
    /// Whether a try has started a read since the last look. The kernel does not count it for the thread that waits.
    has_started_read: AtomicBool,
}

/// How much the process has read from disks, as opposed to the page cache.
pub(crate) fn read_bytes() -> u64 {
    read_bytes_in("/proc/self/io")
}

fn read_bytes_in(path: &str) -> u64 {
    let counts = std::fs::read_to_string(path).unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

/// Whether this thread has read from a disk since it last asked.
fn has_thread_read() -> bool {
    let bytes = read_bytes_in("/proc/thread-self/io");
    READ_BYTES.replace(bytes) < bytes
}

impl Waits {
    pub fn new() -> Self {
        Self { started: Instant::now(), bound_until_us: 0.into(), has_started_read: false.into() }
    }

    pub fn note_started_read(&self) {
        self.has_started_read.store(true, Relaxed);
    }

    pub fn time<R>(&self, read: impl FnOnce() -> R) -> R {
        let (started, result) = (Instant::now(), read());
        let took_us = started.elapsed().as_micros() as u64;
        // The harm grows with the square: a longer wait holds up more requests, and each for longer.
        if took_us >= SLOW_READ_US {
            HARM_US.set(HARM_US.get() + took_us.min(BOUND_US_MAX).pow(2) / SLOW_READ_US);
            if HARM_US.get() >= HARM_US_PER_LOOK {
                let has_read = || self.has_started_read.swap(false, Relaxed) || has_thread_read();
                self.count(self.now_us(), HARM_US.take(), has_read);
            }
        }
        result
    }

    /// A read is also slow when its thread loses the processor, and more threads would only make that worse. So harm counts
    /// only if that thread went to the disk. Some other thread of a large store nearly always has.
    fn count(&self, now_us: u64, harm_us: u64, has_read: impl FnOnce() -> bool) {
        if !self.is_bound_at(now_us + BOUND_US_MAX / 2) && has_read() {
            let extend = |until_us: u64| Some((until_us.max(now_us) + harm_us).min(now_us + BOUND_US_MAX));
            _ = self.bound_until_us.fetch_update(Relaxed, Relaxed, extend);
        }
    }

    pub fn is_disk_bound(&self) -> bool {
        self.is_bound_at(self.now_us())
    }

    fn is_bound_at(&self, at_us: u64) -> bool {
        at_us < self.bound_until_us.load(Relaxed)
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use rustix::fs::{Advice, fadvise};

    use super::*;

    #[test]
    fn only_slow_reads_from_the_disk_count_and_only_for_a_while() {
        let waits = Waits::new();
        let read = |ms: u64, harm_us, has_read| waits.count(ms * 1000, harm_us, || has_read);
        let bound_at = |times: [u64; 2]| times.map(|ms| waits.is_bound_at(ms * 1000));
        read(0, 250_000, false);
        assert_eq!(bound_at([0, 10]), [false, false]);
        read(20, 250_000, true);
        assert_eq!(bound_at([260, 280]), [true, false]);
        read(300, 9_000_000, true);
        assert_eq!(bound_at([2200, 2400]), [true, false]);
    }

    #[test]
    fn a_read_that_lost_its_processor_does_not_count_though_another_thread_went_to_the_disk() {
        let (waits, mut file) = (Waits::new(), tempfile::NamedTempFile::new().unwrap());
        file.write_all(&[1; 1 << 16]).and_then(|()| file.as_file().sync_all()).unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        std::thread::spawn(move || std::fs::read(file).unwrap()).join().unwrap();
        // The code of this test may have come from the disk.
        has_thread_read();
        waits.time(|| std::thread::sleep(Duration::from_millis(20)));
        assert!(!waits.is_disk_bound());
    }
}
