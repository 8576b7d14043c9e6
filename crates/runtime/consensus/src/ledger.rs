//! The one file that holds a cell's Raft state. The map is small, so each write replaces it whole.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use atomic_write_file::AtomicWriteFile;
use cellmesh_crdt::CellId;
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, VoteOf};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use crate::types::{Group, MapState, Stamps, Types, VoterId};

/// Raise it whenever a change to the map comes to have another effect, since a stored log is run again at each start.
const FORMAT: u8 = 2;

/// The file's content.
#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub id: VoterId,
    pub group: Option<Group>,
    /// This disk's own count, and the highest that it has heard of for the others. They reveal an old disk.
    pub stamps: Stamps,
    pub vote: Option<VoteOf<Types>>,
    pub purged: Option<LogIdOf<Types>>,
    pub entries: BTreeMap<u64, EntryOf<Types>>,
    pub snapshot: Option<(SnapshotMetaOf<Types>, MapState)>,
    /// The [`place`](crate::Options::place) where Raft last ran on it.
    pub place: Option<u64>,
}

impl Saved {
    /// A disk that has promised nothing.
    pub fn stranger(cell: CellId) -> Self {
        let id = VoterId { cell, disk: rand::random() };
        Self {
            id,
            group: None,
            stamps: Stamps::new(),
            vote: None,
            purged: None,
            entries: BTreeMap::new(),
            snapshot: None,
            place: None,
        }
    }

    /// Another disk in the same group, for one that may have forgotten its promises.
    pub fn estranged(&self) -> Self {
        Self { group: self.group, ..Self::stranger(self.id.cell.clone()) }
    }

    /// The same disk, with an empty log in a later group.
    pub fn regrouped(&self, group: Group) -> Self {
        Self {
            id: self.id.clone(),
            group: Some(group),
            stamps: self.stamps.clone(),
            ..Self::stranger(self.id.cell.clone())
        }
    }

    /// Reads the file. A damaged one counts as an empty disk, since the other voters can refill it.
    pub fn read(file: &Path, cell: CellId) -> io::Result<Self> {
        let bytes = match std::fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::stranger(cell)),
            read => read?,
        };
        match bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum)) {
            Some(([FORMAT, body @ ..], _)) => postcard::from_bytes(body).map_err(io::Error::other),
            // Its log would now lead to another map. The voters are founded again from the map that it once led to.
            Some(([..FORMAT, body @ ..], _)) => {
                let (_, group): (VoterId, _) = postcard::from_bytes(body).map_err(io::Error::other)?;
                Ok(Self { group, ..Self::stranger(cell) })
            }
            Some(_) => Err(io::Error::other(format!("{} was written by a later release", file.display()))),
            None => {
                tracing::warn!(file = %file.display(), "the Raft file is damaged; this cell rejoins as a learner");
                Ok(Self::stranger(cell))
            }
        }
    }

    fn write(&self, file: &Path) -> io::Result<()> {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).map_err(io::Error::other)?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let mut replacement = AtomicWriteFile::open(file)?;
        replacement.write_all(&bytes)?;
        replacement.commit()
    }

    /// The number of writes that this disk has made.
    pub fn stamp(&self) -> u64 {
        self.stamps.get(&self.id).copied().unwrap_or(0)
    }
}

/// A change that waits for the next write, and who is to hear of that.
type Waiting = (Box<dyn FnOnce(&mut Saved) + Send>, oneshot::Sender<io::Result<()>>);

/// The file, for one life of the Raft node. Readers see only what is on disk.
pub struct Ledger {
    file: Arc<Mutex<PathBuf>>,
    saved: Mutex<Arc<Saved>>,
    waiting: Mutex<Vec<Waiting>>,
    closed: AtomicBool,
    has_failed: AtomicBool,
    /// When this life last began to save a vote, for itself or another.
    pub voted_at: Mutex<Option<Instant>>,
}

impl Ledger {
    pub fn new(file: PathBuf, saved: Saved) -> Arc<Self> {
        Self::sharing(Arc::new(Mutex::new(file)), saved)
    }

    fn sharing(file: Arc<Mutex<PathBuf>>, saved: Saved) -> Arc<Self> {
        Arc::new(Self {
            file,
            saved: Mutex::new(Arc::new(saved)),
            waiting: Mutex::default(),
            closed: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            voted_at: Mutex::new(None),
        })
    }

    pub fn saved(&self) -> Arc<Saved> {
        self.saved.lock().clone()
    }

    /// Refuses all later writes, so that tasks left over from an ended life cannot touch the file.
    pub fn close(&self) {
        self.closed.store(true, Ordering::SeqCst);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    /// Whether its last write was refused.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    /// The ledger of the next life. It waits for a write that is under way.
    pub fn succeed(&self, next: impl FnOnce(&Saved) -> Saved) -> Arc<Self> {
        self.close();
        let _idle = self.file.lock();
        Self::sharing(self.file.clone(), next(&self.saved()))
    }

    /// Saves a change to the vote or the log, which an old disk would forget.
    pub async fn promise(self: &Arc<Self>, change: impl FnOnce(&mut Saved) + Send + 'static) -> io::Result<()> {
        self.update(|saved| {
            change(saved);
            saved.stamps.insert(saved.id.clone(), saved.stamp() + 1);
        })
        .await
    }

    /// Saves a change. All that come during one write share the next.
    pub async fn update(self: &Arc<Self>, change: impl FnOnce(&mut Saved) + Send + 'static) -> io::Result<()> {
        let (ledger, (caller, outcome)) = (self.clone(), oneshot::channel());
        self.waiting.lock().push((Box::new(change), caller));
        tokio::task::spawn_blocking(move || ledger.save_waiting());
        outcome.await.map_err(io::Error::other)?
    }

    fn save_waiting(&self) {
        let file = self.file.lock();
        let (changes, callers): (Vec<_>, Vec<_>) = std::mem::take(&mut *self.waiting.lock()).into_iter().unzip();
        if changes.is_empty() {
            return;
        }
        let mut saved = Saved::clone(&self.saved());
        changes.into_iter().for_each(|change| change(&mut saved));
        let written = match self.is_closed() {
            true => Err(io::Error::other("the Raft node has started over")),
            false => saved.write(&file).map(|()| *self.saved.lock() = Arc::new(saved)),
        };
        self.has_failed.store(written.is_err(), Ordering::SeqCst);
        for caller in callers {
            caller
                .send(written.as_ref().copied().map_err(|error| io::Error::new(error.kind(), error.to_string())))
                .ok();
        }
    }
}

/// Raises each count to what the other side has heard.
pub fn join_stamps(mine: &mut Stamps, theirs: &Stamps) {
    for (id, &stamp) in theirs {
        let known = mine.entry(id.clone()).or_default();
        *known = stamp.max(*known);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn changes_that_wait_together_are_saved_by_one_write() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("raft");
        let ledger = Ledger::new(file.clone(), Saved::stranger("depot".into()));
        let seen_on_disk = Arc::new(Mutex::new(Vec::new()));
        let promise = |_| {
            let (file, seen) = (file.clone(), seen_on_disk.clone());
            ledger.promise(move |_| seen.lock().push(file.exists()))
        };
        let mut all = Box::pin(try_join_all((0..20).map(promise)));
        {
            let _busy = ledger.file.lock();
            assert!(futures_util::FutureExt::now_or_never(&mut all).is_none());
        }
        all.await.unwrap();
        assert_eq!(*seen_on_disk.lock(), [false; 20]);
        assert_eq!(Saved::read(&file, "depot".into()).unwrap().stamp(), 20);
    }
}
