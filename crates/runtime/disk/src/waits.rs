//! Tells whether reads of the store wait for the disk enough to be worth handing to other threads.
//!
//! RocksDB cannot say whether the page cache has a block, so every read that its own cache misses must then be handed
//! over, at the price of two thread switches.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// A read that takes less holds its thread no longer than a large command does.
const SLOW_READ_US: u64 = 100;
const LOOK_GAP_US: u64 = 10_000;
const BOUND_US_MAX: u64 = 2_000_000;

pub(crate) struct Waits {
    started: Instant,
    /// For how long the reads since the last look make the store count as bound by the disk.
    slow_us: AtomicU64,
    next_look_us: AtomicU64,
    read_bytes: AtomicU64,
    bound_until_us: AtomicU64,
}

/// How much the process has read from disks, as opposed to the page cache.
pub(crate) fn read_bytes() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

impl Waits {
    pub fn new() -> Self {
        let (slow_us, next_look_us, read_bytes, bound_until_us) = Default::default();
        Self { started: Instant::now(), slow_us, next_look_us, read_bytes, bound_until_us }
    }

    pub fn time<R>(&self, read: impl FnOnce() -> R) -> R {
        let (started, result) = (Instant::now(), read());
        self.count(started.elapsed().as_micros() as u64);
        result
    }

    /// The harm grows with the square: a longer wait holds up more requests, and each for longer.
    fn count(&self, took_us: u64) {
        if took_us >= SLOW_READ_US {
            self.slow_us.fetch_add(took_us.min(BOUND_US_MAX).pow(2) / SLOW_READ_US, Relaxed);
        }
    }

    pub fn is_disk_bound(&self) -> bool {
        self.is_bound_at(self.started.elapsed().as_micros() as u64, read_bytes)
    }

    fn is_bound_at(&self, now_us: u64, read_bytes: impl FnOnce() -> u64) -> bool {
        if now_us >= self.next_look_us.load(Relaxed) {
            self.next_look_us.store(now_us + LOOK_GAP_US, Relaxed);
            let slow_us = self.slow_us.swap(0, Relaxed);
            let bytes = if slow_us > 0 { read_bytes() } else { 0 };
            // A read is also slow when its thread loses the processor, and more threads would only make that worse.
            if self.read_bytes.fetch_max(bytes, Relaxed) < bytes {
                let until_us = self.bound_until_us.load(Relaxed).max(now_us) + slow_us;
                self.bound_until_us.store(until_us.min(now_us + BOUND_US_MAX), Relaxed);
            }
        }
        now_us < self.bound_until_us.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_reads_from_the_disk_count_and_only_for_a_while() {
        let waits = Waits::new();
        let look = |ms: u64, took_us, read_bytes| {
            waits.count(took_us);
            waits.is_bound_at(ms * 1000, || read_bytes)
        };
        assert_eq!([look(0, 5000, 0), look(10, 99, 4096), look(20, 5000, 8192)], [false, false, true]);
        assert_eq!([look(260, 0, 8192), look(280, 0, 8192)], [true, false]);
        assert_eq!([look(300, 9_000_000, 9000), look(2400, 0, 9000)], [true, false]);
    }
}
