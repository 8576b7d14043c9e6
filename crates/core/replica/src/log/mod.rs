//! The cell's one log: entries, gathered into checksummed blocks, in reused segments.

pub(crate) mod block;
pub(crate) mod commit;
pub(crate) mod entry;
mod headroom;
pub(crate) mod inlets;
mod lanes;
pub(crate) mod recap;
pub(crate) mod sectors;
pub(crate) mod segments;
pub(crate) mod tail;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::Actor;
use crossbeam_utils::CachePadded;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::commit::LogWriter;
use self::entry::Entry;
use self::headroom::Headroom;
use self::inlets::Inlets;
use self::recap::Recap;
use self::segments::Segments;
use self::tail::{Commit, Tail};
use crate::carbons::Tap;
use crate::health::Health;
use crate::latest::Saved;
use crate::{Config, StorageError};

/// An entry's way: through an inlet to the tail, and from there with its commit to a segment.
pub(crate) struct Log {
    config: Config,
    health: Arc<Health>,
    inlets: Inlets,
    /// It lacks what is still in the inlets: use [`Log::lock_tail`] for anything but its counts of bytes.
    pub tail: CachePadded<Mutex<Tail>>,
    writer: Mutex<LogWriter>,
    pub segments: Segments,
    synced: AtomicU64,
    /// The place of the first pending entry, if all are merges and no commit has been asked for. Otherwise the last there is.
    riders_from: AtomicU64,
    /// The knowledge at the end of some synced commit, which is nearly always the last.
    pub saved: Mutex<Option<Arc<Saved>>>,
    synced_commits: Mutex<Vec<Commit>>,
    headroom: Headroom,
    pub tap: Tap,
}

impl Log {
    /// A log that this actor goes on with after the store's place.
    pub fn new(config: Config, health: Arc<Health>, segments: Segments, actor: Actor, stored: Lsn) -> Self {
        let (inlets, writer, synced_commits, headroom, tap) = Default::default();
        let (tail, synced) = (Mutex::new(Tail::new(actor, stored)).into(), stored.0.into());
        let (riders_from, saved) = (u64::MAX.into(), Mutex::default());
        Self {
            config,
            health,
            inlets,
            tail,
            writer,
            segments,
            synced,
            riders_from,
            saved,
            synced_commits,
            headroom,
            tap,
        }
    }

    /// Goes on after the entries that were recovered, of which the last are in this recap.
    pub fn resume_after(&self, lsn: Lsn, recap: Recap) {
        self.writer.lock().recap = recap;
        // After damage the place has gone back, and the next start must not take that for new damage.
        // A disk that fails here still serves reads, and no commit passes until it has saved its own place.
        _ = self.segments.device.save_progress(lsn);
        self.synced.store(lsn.0, Ordering::Release);
        self.lock_tail().resume_after(lsn);
    }

    #[inline]
    pub fn synced(&self) -> Lsn {
        Lsn(self.synced.load(Ordering::Acquire))
    }

    /// Reads the synced entries after one place and up to another back from the disk.
    pub fn reread(
        &self,
        mut after: Lsn,
        upto: Lsn,
        mut visit: impl FnMut(Entry) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let device = &self.segments.device;
        for (number, _) in device.list()?.into_iter().sorted() {
            for block in block::find_all(number, &device.read(number)?)? {
                let (mut lsn, mut content) = (block.first, block.content());
                while !content.is_empty() && lsn <= upto {
                    let entry = Entry::take(&mut content)?;
                    if lsn.0 == after.0 + 1 {
                        after = lsn;
                        visit(entry)?;
                    }
                    lsn.0 += 1;
                }
            }
        }
        if after >= upto { Ok(()) } else { Err(StorageError::Damaged("the log lacks synced entries".to_owned())) }
    }

    /// The commits that were synced since the last call.
    pub fn take_synced(&self) -> Vec<Commit> {
        std::mem::take(&mut self.synced_commits.lock())
    }
}

/// A place in the log: the number of entries up to and including one. The default is synced from the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    /// After all entries.
    pub const MAX: Self = Self(u64::MAX);
}

/// Numbered files for the log. Only [`LogDevice::write`] is not durable when it returns.
pub trait LogDevice: Send + Sync {
    /// The numbers and sizes of all segments, in any order.
    fn list(&self) -> Result<Vec<(u64, usize)>, StorageError>;

    /// The whole content of a segment.
    fn read(&self, segment: u64) -> Result<Vec<u8>, StorageError>;

    /// Makes a segment of zeros, with its space allocated.
    fn create(&self, segment: u64, bytes: usize) -> Result<(), StorageError>;

    /// Gives a segment a new number. Its content stays.
    fn renumber(&self, segment: u64, new_number: u64) -> Result<(), StorageError>;

    /// Deletes a segment.
    fn remove(&self, segment: u64) -> Result<(), StorageError>;

    /// Takes every segment out of the log, and keeps it where an operator can find it.
    fn set_all_aside(&self) -> Result<(), StorageError>;

    /// What the offset and length of each write must be a multiple of. It is itself a multiple of 512.
    fn alignment_bytes(&self) -> usize;

    /// Overwrites or extends a segment. A crash before the next sync may keep any part of the bytes.
    fn write(&self, segment: u64, offset: usize, bytes: &[u8]) -> Result<(), StorageError>;

    /// Makes all writes to a segment durable.
    fn sync(&self, segment: u64) -> Result<(), StorageError>;

    /// The place that an earlier run last saved, if that has survived.
    fn progress(&self) -> Option<Lsn>;

    /// Saves, apart from the segments, that the log is synced up to here.
    fn save_progress(&self, synced: Lsn) -> Result<(), StorageError>;

    /// Whether the disk has room for so many more bytes, and then to finish the writes that are under way.
    fn has_room(&self, bytes: usize) -> bool;

    /// How much room it has, if that can be told.
    fn space(&self) -> Option<crate::Space> {
        None
    }
}
