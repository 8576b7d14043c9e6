//! Finds out when a store that has met a full disk needs nothing but a new opening.
//!
//! RocksDB resumes by itself only after some of its calls, and only once a whole memtable would fit, which a small disk may never allow.

use std::fs::{self, File};
use std::io::{self, Write};
use std::time::{Duration, Instant};

use cellmesh_replica::{StorageError, Table};

use crate::rocks::RocksStore;
use crate::volume::{free_bytes, reserve_bytes};

/// What an opening writes.
pub(crate) const OPENING_BYTES: u64 = 1 << 20;
/// RocksDB tries to resume every five seconds.
const LOOK_GAP: Duration = Duration::from_secs(7);

/// The last look at the disk of a store that has refused a write since its last flush.
#[derive(Clone, Copy)]
pub(crate) struct Look {
    at: Instant,
    had_room: bool,
}

/// Page by page, since ext4 takes nothing of a write that does not fit whole.
pub(crate) fn fill(mut file: File, bytes: u64) -> io::Result<()> {
    const PAGE: [u8; 4096] = [0; 4096];
    let filled = (0..bytes).step_by(PAGE.len()).try_for_each(|_| file.write_all(&PAGE));
    file.sync_all().and(filled)
}

impl RocksStore {
    /// Whether the disk takes an opening and a flush. Under a quota or on a thin volume only a trial tells.
    pub(crate) fn has_room_to_reopen(&self) -> bool {
        let unflushed = Table::ALL.map(|table| self.property(table, "rocksdb.cur-size-all-mem-tables"));
        let (folder, bytes) = (self.database().path(), OPENING_BYTES + unflushed.iter().sum::<u64>());
        let trial = || {
            let file = File::create(folder.join("trial"))?;
            fs::remove_file(folder.join("trial")).and_then(|()| fill(file, bytes))
        };
        free_bytes(folder) > bytes + reserve_bytes(folder) / 4 && trial().is_ok()
    }

    /// Gives up on a store that has gone on calling the disk full from one look that found room to the next.
    pub(crate) fn unless_stuck(&self, error: StorageError) -> StorageError {
        if error != StorageError::Full {
            return error;
        }
        let mut last = self.last_look.lock();
        let last = last.get_or_insert(Look { at: Instant::now(), had_room: false });
        if last.at.elapsed() < LOOK_GAP {
            return error;
        }
        let earlier = std::mem::replace(last, Look { had_room: self.has_room_to_reopen(), at: Instant::now() });
        if earlier.had_room && last.had_room { error.cutting_short() } else { error }
    }
}
