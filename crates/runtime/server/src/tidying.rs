//! Has each thread give up its empty pages while the process is near its budget.
//!
//! The allocator keeps a page of up to 512 KiB for each size of block that a thread has used, and only that thread can free it.
//! See `journal/memory-budget.md`.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static TIMES_ASKED: AtomicU64 = AtomicU64::new(0);

/// Asks every thread to tidy once.
pub(crate) fn ask() {
    TIMES_ASKED.fetch_add(1, Relaxed);
}

/// Frees this thread's empty pages, if that was asked for since it last did. A thread that lives long calls it before it waits.
#[inline]
pub fn tidy_if_asked() {
    thread_local!(static TIMES_SEEN: Cell<u64> = const { Cell::new(0) });
    let times = TIMES_ASKED.load(Relaxed);
    if TIMES_SEEN.replace(times) != times {
        mimalloc::collect(false);
    }
}
