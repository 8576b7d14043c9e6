//! Who may write while the disk is behind.
//!
//! A *spell* lasts from when the disk falls behind until it has caught up, which takes at most two write-backs. Each spell
//! has a fixed headroom for clients, and a smaller one for merges if clients have caused it.
//!
//! A client's write runs if what its writer has had, and several times its own size, are still free. So one bulk writer gets
//! half of the headroom, each further one less, and some is always left for a smaller write by somebody else. The writes
//! that do not run are woken in order at the spell's end. Half of the headroom comes free only by and by, so that bulk
//! writers who ask again are slowed through a long spell, and not refused.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::Log;
use super::tail::Tail;
use crate::Event;

/// About what a write leaves for the store beside its arguments.
const WRITE_BYTES: usize = 256;
/// A write needs this many times its size to be free.
const SIZE_FACTOR: usize = 8;
/// All of the headroom is free after this long.
const RELEASE_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Headroom {
    is_behind: AtomicBool,
    stops_clients: AtomicBool,
    stops_merges: AtomicBool,
    /// Whether a large write has run in this spell. It takes no headroom, and there is no second.
    has_large_write: AtomicBool,
    /// How much of the clients' headroom their writes have taken.
    taken_bytes: AtomicUsize,
    shares: Mutex<Shares>,
}

/// What each writer has asked for in this spell, by the size of its requests.
#[derive(Default)]
struct Shares {
    by_writer: BTreeMap<u64, usize>,
    all_bytes: usize,
    first_asked_at: Option<Duration>,
    has_turned_away: bool,
}

impl Log {
    /// Whether the disk is behind.
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.headroom.is_behind.load(Relaxed)
    }

    /// Whether no client may write until it has caught up.
    #[inline]
    pub fn is_outrun(&self) -> bool {
        self.headroom.stops_clients.load(Relaxed)
    }

    /// The same for merges.
    pub fn stops_merges(&self) -> bool {
        self.headroom.stops_merges.load(Relaxed)
    }

    /// Whether some client's write waits for the end of this spell.
    pub fn has_turned_away(&self) -> bool {
        self.is_busy() && self.headroom.shares.lock().has_turned_away
    }

    /// A write that takes more memory than this is large.
    pub fn large_write_bytes(&self) -> usize {
        (self.config.unwritten_bytes_max / 4).min(self.config.unpublished_bytes_max)
    }

    fn headroom_bytes(&self) -> usize {
        (self.config.unwritten_bytes_max / 2).min(self.config.unpublished_bytes_max.saturating_mul(3))
    }

    /// During a spell, gives a writer its share for a request of this size, if that is free.
    #[cold]
    pub fn take_share(&self, writer: u64, request_bytes: usize, now: Duration) -> bool {
        let (headroom_bytes, taken_bytes) = (self.headroom_bytes(), self.headroom.taken_bytes.load(Relaxed));
        // A larger one is judged by what it changes.
        let bytes = (WRITE_BYTES + request_bytes).min(headroom_bytes / SIZE_FACTOR / 3);
        let shares = &mut *self.headroom.shares.lock();
        // A short request may change a large row.
        let taken_bytes = taken_bytes.max(shares.all_bytes);
        let asked_bytes = shares.by_writer.get(&writer).copied().unwrap_or(0);
        let had_bytes = (asked_bytes as u128 * taken_bytes as u128 / shares.all_bytes.max(1) as u128) as usize;
        let age = now.saturating_sub(*shares.first_asked_at.get_or_insert(now)).min(RELEASE_TIME);
        let free_bytes = headroom_bytes as f64 * f64::midpoint(age.div_duration_f64(RELEASE_TIME), 1.0);
        let fits = taken_bytes + had_bytes + bytes * SIZE_FACTOR <= free_bytes as usize;
        if fits {
            shares.by_writer.insert(writer, asked_bytes + bytes);
            shares.all_bytes += bytes;
        }
        shares.has_turned_away |= !fits;
        fits
    }

    /// Whether another large write must wait.
    pub fn has_large_write(&self) -> bool {
        self.headroom.has_large_write.load(Relaxed)
    }

    /// A large write has run. Small ones go on after it.
    pub fn note_large_write(&self) {
        let mut tail = self.lock_tail();
        if self.is_busy() {
            self.headroom.has_large_write.store(true, Relaxed);
            tail.begin_spell();
            self.follow(&mut tail);
        }
    }

    /// Takes note of what the disk has yet to do. Returns whether that lets anybody write who could not.
    #[inline]
    pub(super) fn follow(&self, tail: &mut Tail) -> bool {
        let is_behind = self.is_behind(tail);
        (is_behind || self.is_busy()) && self.follow_spell(tail, is_behind)
    }

    fn follow_spell(&self, tail: &mut Tail, is_behind: bool) -> bool {
        let (config, headroom) = (&self.config, &self.headroom);
        if headroom.is_behind.swap(is_behind, Relaxed) != is_behind {
            tail.begin_spell();
            *headroom.shares.lock() = Shares::default();
            headroom.has_large_write.store(false, Relaxed);
        }
        let (taken_bytes, written_bytes) = (tail.written_in_spell(), tail.count_written(0));
        headroom.taken_bytes.store(taken_bytes, Relaxed);
        let is_log_behind = tail.unpublished_bytes > config.unpublished_bytes_max;
        // A write that the log cannot sync in time would be uncertain, where a refusal is not.
        let stops_clients = taken_bytes > self.headroom_bytes()
            || self.is_log_too_long()
            || (is_log_behind && written_bytes > self.large_write_bytes());
        let merged_bytes = (tail.dirty_bytes + tail.cut_bytes).saturating_sub(config.unwritten_bytes_max + taken_bytes);
        let stops_merges = is_log_behind
            || self.is_log_too_long()
            || written_bytes <= config.unwritten_bytes_max / 2
            || merged_bytes >= config.unwritten_bytes_max / 4;
        let opens = |stop: &AtomicBool, stops: bool| stop.swap(is_behind && stops, Relaxed) && !stops;
        opens(&headroom.stops_clients, stops_clients) | opens(&headroom.stops_merges, stops_merges) | !is_behind
    }

    fn is_behind(&self, tail: &Tail) -> bool {
        tail.dirty_bytes + tail.cut_bytes > self.config.unwritten_bytes_max
            || tail.unpublished_bytes > self.config.unpublished_bytes_max
            || self.is_log_too_long()
    }

    fn is_log_too_long(&self) -> bool {
        self.segments.closed_bytes() / 8 > self.config.log_trim_bytes
    }

    pub fn is_crowded(&self) -> bool {
        /// A client's write waits for all that shares its commit, and a disk takes a millisecond or two for this much.
        const COMMIT_BYTES_MAX: usize = 768 << 10;
        let tail = self.tail.lock();
        tail.dirty_bytes + tail.cut_bytes > self.config.unwritten_bytes_max / 4 * 3
            || tail.unpublished_bytes > self.config.unpublished_bytes_max / 2
            || tail.pending_bytes() > COMMIT_BYTES_MAX
            || self.segments.closed_bytes() / 6 > self.config.log_trim_bytes
    }

    /// Lets writes in again, if a step has caught up far enough.
    pub fn relieve(&self, mut tail: MutexGuard<Tail>) {
        let is_relieved = self.follow(&mut tail);
        drop(tail);
        if is_relieved {
            self.health.announce(Event::Relieved);
        }
    }
}
