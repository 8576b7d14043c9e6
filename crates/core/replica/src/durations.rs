//! The deadlines that were set by a duration while the cell only guessed the time, so that they can be moved once it knows.
//!
//! They are kept in memory, and within a bound: see `journal/bugs/values-8-fast-clock-set-right-loses-a-write.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now};
use parking_lot::Mutex;

/// The most memory that the notes take. That is enough for 100,000 keys with names of 64 bytes.
const BYTES_MAX: usize = 16 << 20;
const NOTE_BYTES: usize = 96;

/// A full table is searched for ended lives at most this often.
const PRUNE_PERIOD: Duration = Duration::from_secs(1);

/// A deadline that a command has counted from the cell's clock.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    /// When the command ran.
    pub from: Now,
    /// The deadline by that clock.
    pub deadline_ms: u64,
}

impl Counted {
    /// The reading of that clock at a later uptime.
    pub fn clock_at(&self, uptime: Duration) -> Now {
        Now { uptime, unix_ms: self.from.unix_ms + uptime.saturating_sub(self.from.uptime).as_millis() as u64 }
    }
}

/// Each key's latest such deadline.
#[derive(Default)]
pub struct Durations {
    is_noting: AtomicBool,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_key: BTreeMap<Blob, Counted>,
    bytes: usize,
    next_prune_at: Duration,
}

impl Durations {
    /// Says whether commands' deadlines are noted from now on.
    pub fn set_noting(&self, is_noting: bool) {
        self.is_noting.store(is_noting, Ordering::Relaxed);
    }

    /// Whether no deadline is noted.
    pub fn is_empty(&self) -> bool {
        self.table.lock().by_key.is_empty()
    }

    /// Some key that has a note.
    pub fn first(&self) -> Option<(Blob, Counted)> {
        self.table.lock().by_key.first_key_value().map(|(key, counted)| (key.clone(), *counted))
    }

    /// Drops this note, unless a later one has replaced it.
    pub fn forget(&self, key: &[u8], counted: Counted) {
        let mut table = self.table.lock();
        if table.by_key.get(key).is_some_and(|it| (it.from, it.deadline_ms) == (counted.from, counted.deadline_ms)) {
            table.by_key.remove(key);
            table.bytes -= NOTE_BYTES + key.len();
        }
    }

    pub(crate) fn of(&self, key: &[u8]) -> Option<Counted> {
        self.is_noting.load(Ordering::Relaxed).then(|| self.table.lock().by_key.get(key).copied())?
    }

    pub(crate) fn note(&self, key: &[u8], counted: Counted) {
        if !self.is_noting.load(Ordering::Relaxed) {
            return;
        }
        let (table, uptime, bytes) = (&mut *self.table.lock(), counted.from.uptime, NOTE_BYTES + key.len());
        if let Some(earlier) = table.by_key.get_mut(key) {
            *earlier = counted;
            return;
        }
        if table.bytes + bytes > BYTES_MAX && uptime >= table.next_prune_at {
            table.by_key.retain(|_, it| it.deadline_ms >= it.clock_at(uptime).unix_ms);
            table.bytes = table.by_key.keys().map(|key| NOTE_BYTES + key.len()).sum();
            table.next_prune_at = uptime + PRUNE_PERIOD;
        }
        if table.bytes + bytes <= BYTES_MAX {
            table.by_key.insert(key.into(), counted);
            table.bytes += bytes;
        }
    }
}
