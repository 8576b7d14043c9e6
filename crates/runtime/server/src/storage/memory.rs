//! Shares out `--memory`, and keeps the process inside it.
//!
//! Budgets count what is in use. The kernel also counts what the allocator has not given back, the unused parts of
//! huge pages, and buffers that grow with the clients. So the key cache gives way by what the kernel counts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use cellmesh_replica::Replica;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_generic_collect, mi_option_purge_delay, mi_option_remap_threshold,
};

use crate::{allow_huge_pages, tidying};

const MIB: usize = 1 << 20;
/// A cache of this size is worth huge pages, if the budget is large enough to bear their slack.
const HUGE_PAGES_CACHE_BYTES: usize = 8 * MIB;
const HUGE_PAGES_MEMORY_BYTES_MIN: usize = 512 * MIB;
/// Reading the resident size takes a system call, so looks slow down from the first gap to the second while it holds.
const LOOK_GAP: Duration = Duration::from_millis(10);
const LOOK_GAP_MAX: Duration = Duration::from_millis(500);
/// Most pages that are given back are soon needed again, so this is the gap unless the budget is nearly used up.
const GIVE_BACK_GAP: Duration = Duration::from_millis(250);
/// Near the budget, threads [tidy](crate::tidying) this often.
const TIDYING_GAP: Duration = Duration::from_millis(100);
/// That frees tens of megabytes, so a large cell is not near with this much left. Its threads have many more pages to look at.
const TIDYING_FREE_BYTES_MAX: usize = 128 * MIB;
/// Libraries' threads do so only after so many of their slower allocations: the allocator's default, and its least near the budget.
const TIDYING_ALLOCATIONS: [std::ffi::c_long; 2] = [10_000, 1000];
/// A cell counts as handling large values for this long after it has lent much. A look may fall between two of them.
const LENDING_TIME: Duration = Duration::from_secs(1);
const FREE_BYTES_MIN: usize = 24 * MIB;
/// The least share of its budget that the key cache keeps, and how much of it comes or goes in a second.
const CACHE_SHARE_MIN: f64 = 0.25;
const CACHE_SHARE_FALL: f64 = 1.0;
const CACHE_SHARE_RISE: f64 = 0.05;

/// What is left of a budget for caches, links and the allocator's slack, after code, stacks, heaps and buffers.
pub(super) fn scalable_bytes(budget_bytes: usize) -> usize {
    budget_bytes.saturating_sub((20 * MIB + budget_bytes / 16 * 9).min(152 * MIB))
}

/// What links may fill with frames. Most of a small budget goes to what does not shrink with it.
pub(crate) fn link_bytes(budget_bytes: usize) -> usize {
    (budget_bytes / 8).min(scalable_bytes(budget_bytes) / 4)
}

/// For how long the allocator keeps the pages that are freed.
#[derive(Clone, Copy)]
enum Keeping {
    /// Large buffers come and go faster than the looks do, so near the budget their pages go back as they are freed.
    Never,
    /// The allocator's default.
    Briefly,
    /// A busy cell frees its batches and memtables every few seconds. With room to spare it need not fault those pages in again.
    Long,
}

impl Keeping {
    fn apply(self) {
        // The allocator waits four times the delay, but not at all for a piece of this size.
        let (delay_ms, unkept_kib) = match self {
            Self::Never => (0, 32 << 10),
            Self::Briefly => (1000, 32 << 10),
            Self::Long => (15_000, 1 << 20),
        };
        mimalloc::option_set(mi_option_purge_delay, delay_ms);
        mimalloc::option_set(mi_option_arena_purge_immediate_size, unkept_kib);
        mimalloc::option_set(mi_option_remap_threshold, unkept_kib);
    }
}

pub(super) struct Governor {
    budget_bytes: usize,
    looked_at: Instant,
    resident_bytes: usize,
    patience: Duration,
    gave_back_at: Instant,
    asked_to_tidy_at: Instant,
    /// Whether the process was near its budget even after that.
    is_over: bool,
    lends_until: Instant,
    cache_share: f64,
    has_huge_pages: bool,
}

fn resident_bytes() -> usize {
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut text = [0; 128];
    let length = SIZES.as_ref().and_then(|file| file.read_at(&mut text, 0).ok()).unwrap_or(0);
    let sizes = str::from_utf8(&text[..length]).unwrap_or_default();
    sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * rustix::param::page_size()
}

/// What a batch of the store may take between two looks is kept free.
fn margin_bytes(budget_bytes: usize) -> usize {
    (budget_bytes / 8 + 8 * MIB).min(512 * MIB)
}

/// Near the budget, a command that takes much memory gives free pages back itself. The next look may come too late.
pub(super) fn make_room(budget_bytes: usize) {
    if resident_bytes() + margin_bytes(budget_bytes) > budget_bytes {
        Keeping::Never.apply();
        mimalloc::collect(true);
    }
}

impl Governor {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            looked_at: Instant::now(),
            resident_bytes: 0,
            patience: LOOK_GAP,
            gave_back_at: Instant::now(),
            asked_to_tidy_at: Instant::now(),
            is_over: false,
            lends_until: Instant::now(),
            cache_share: 1.0,
            has_huge_pages: false,
        }
    }

    /// How soon to look again if no write comes. Reads fill caches too, but an idle cell must stay asleep.
    pub fn patience(&self) -> Duration {
        if self.resident_bytes > self.budget_bytes / 2 { self.patience } else { LOOK_GAP_MAX * 10 }
    }

    /// Call this often while the cell takes writes.
    pub fn look(&mut self, replica: &Replica) {
        let gap = self.looked_at.elapsed();
        if gap < LOOK_GAP {
            return;
        }
        let earlier_bytes = std::mem::replace(&mut self.resident_bytes, resident_bytes());
        let has_grown = self.resident_bytes > earlier_bytes + MIB / 4;
        self.patience = if has_grown { LOOK_GAP } else { (self.patience * 2).min(LOOK_GAP_MAX) };
        self.give_back_pages(replica.lent_bytes(), self.resident_bytes.saturating_sub(earlier_bytes));
        let rate = if self.is_over { -CACHE_SHARE_FALL } else { CACHE_SHARE_RISE };
        let share = (self.cache_share + rate * gap.as_secs_f64().min(0.1)).clamp(CACHE_SHARE_MIN, 1.0);
        if std::mem::replace(&mut self.cache_share, share) != share {
            replica.set_cache_share(share);
        }
        let wants_huge_pages = self.budget_bytes >= HUGE_PAGES_MEMORY_BYTES_MIN
            && share == 1.0
            && (self.has_huge_pages || replica.cache_bytes() >= HUGE_PAGES_CACHE_BYTES);
        if std::mem::replace(&mut self.has_huge_pages, wants_huge_pages) != wants_huge_pages {
            allow_huge_pages(wants_huge_pages);
        }
        self.looked_at = Instant::now();
    }

    fn give_back_pages(&mut self, lent_bytes: usize, grown_bytes: usize) {
        let margin_bytes = margin_bytes(self.budget_bytes);
        // What is lent may double by then, and its thread cannot use the pages that others have freed.
        // Nor is the next look likely to find less growth than this one.
        let free_bytes = self.budget_bytes.saturating_sub(self.resident_bytes + 2 * (lent_bytes + grown_bytes));
        if lent_bytes >= MIB {
            self.lends_until = Instant::now() + LENDING_TIME;
        }
        // Pages that it kept meanwhile would still be there when a large command comes.
        let has_large_values = !self.has_huge_pages && Instant::now() < self.lends_until;
        let is_tight = free_bytes < if lent_bytes >= MIB { 2 * margin_bytes } else { margin_bytes / 2 }
            || (has_large_values && free_bytes < 3 * margin_bytes);
        match self.has_huge_pages && free_bytes >= 2 * margin_bytes {
            _ if is_tight => Keeping::Never,
            true => Keeping::Long,
            false => Keeping::Briefly,
        }
        .apply();
        let is_near = free_bytes < (margin_bytes / 4 * 5).min(TIDYING_FREE_BYTES_MAX);
        mimalloc::option_set(mi_option_generic_collect, TIDYING_ALLOCATIONS[usize::from(is_near)]);
        if is_near && self.asked_to_tidy_at.elapsed() >= TIDYING_GAP {
            tidying::ask();
            self.asked_to_tidy_at = Instant::now();
        }
        if free_bytes >= margin_bytes {
            self.is_over = false;
        } else if free_bytes < FREE_BYTES_MIN.max(margin_bytes / 2) || self.gave_back_at.elapsed() >= GIVE_BACK_GAP {
            mimalloc::collect(true);
            self.gave_back_at = Instant::now();
            self.is_over = resident_bytes() + margin_bytes / 4 * 5 > self.budget_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::super::bell::Bell;
    use super::*;

    #[test]
    fn near_the_budget_threads_give_up_their_empty_pages_before_they_wait() {
        const THREADS: usize = 16;
        allow_huge_pages(false);
        let (barrier, blocks) = (Barrier::new(THREADS + 1), parking_lot::Mutex::new(Vec::new()));
        let work = || {
            let sizes = (12..80).step_by(12).flat_map(|kib| [kib << 10; 4]);
            blocks.lock().extend(sizes.map(|bytes| vec![1_u8; bytes]));
            (0..2).for_each(|_| _ = barrier.wait());
            Bell::default().wait(Some(Duration::ZERO));
            (0..2).for_each(|_| _ = barrier.wait());
        };
        let freed_bytes = std::thread::scope(|scope| {
            (0..THREADS).for_each(|_| drop(scope.spawn(work)));
            barrier.wait();
            blocks.lock().clear();
            let mut governor = Governor { asked_to_tidy_at: Instant::now() - TIDYING_GAP, ..Governor::new(0) };
            governor.give_back_pages(0, 0);
            let before_bytes = resident_bytes();
            (0..2).for_each(|_| _ = barrier.wait());
            governor.give_back_pages(0, 0);
            let after_bytes = resident_bytes();
            barrier.wait();
            before_bytes.saturating_sub(after_bytes)
        });
        assert!(freed_bytes > THREADS * MIB / 2, "{freed_bytes} bytes came back");
    }
}
