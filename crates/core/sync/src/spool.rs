//! Where a cell keeps oversize frames while they arrive, and what has arrived of those whose link was cut or whose cell stopped.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Cursor, Read, Seek, Write};
use std::sync::{Arc, Weak};

use cellmesh_crdt::{Blob, Border, Dot, Position};
use cellmesh_replica::{Replica, Source};
use parking_lot::Mutex;

/// Each takes two files. The oldest gives way.
const SHELVED_MAX: usize = 64;

/// Bytes outside the cell's memory, which are gone once this is dropped.
pub trait Scratch: Read + Write + Seek + Send {}

impl<T: Read + Write + Seek + Send> Scratch for T {}

/// The two files of one frame: what it is built from, and what has arrived.
pub type Scratches = [Box<dyn Scratch>; 2];

/// It is given a label, which a driver with a disk keeps for [`Spool::recall`].
type NewScratches = Box<dyn Fn(&[u8]) -> io::Result<Scratches> + Send + Sync>;

/// The room for oversize frames, over all the links of one cell.
pub struct Spool {
    new_scratches: NewScratches,
    unpacked_bytes_max: usize,
    unpacked_bytes: Arc<Mutex<usize>>,
    shelf: Mutex<VecDeque<Partial>>,
    /// The latest to be given out for each peer.
    turns: Mutex<BTreeMap<u64, Weak<()>>>,
}

/// A link's place after the one before it to the same peer, which has ended but may not have shelved its pieces yet.
pub(crate) struct Turn {
    earlier: Weak<()>,
    _own: Arc<()>,
}

impl Turn {
    pub fn has_come(&self) -> bool {
        self.earlier.strong_count() == 0
    }
}

/// What has arrived of the frame for one unit.
pub(crate) struct Partial {
    pub key: Blob,
    pub unit: Blob,
    /// A write that the frame brings.
    pub dot: Option<Dot>,
    pub basis: Box<dyn Scratch>,
    pub arrived: Box<dyn Scratch>,
}

/// Memory for one oversize frame, from its unpacking until it is merged.
pub(crate) struct Reserved {
    bytes: usize,
    total: Arc<Mutex<usize>>,
}

impl Drop for Reserved {
    fn drop(&mut self) {
        *self.total.lock() -= self.bytes;
    }
}

impl Default for Spool {
    fn default() -> Self {
        Self::in_memory(64 << 20)
    }
}

impl Spool {
    /// Whole frames are taken into memory up to `unpacked_bytes_max` together, or else one at a time.
    pub fn new(
        new_scratches: impl Fn(&[u8]) -> io::Result<Scratches> + Send + Sync + 'static,
        unpacked_bytes_max: usize,
    ) -> Self {
        let (unpacked_bytes, shelf, turns) = Default::default();
        Self { new_scratches: Box::new(new_scratches), unpacked_bytes_max, unpacked_bytes, shelf, turns }
    }

    /// The same for a driver with no disk.
    pub fn in_memory(unpacked_bytes_max: usize) -> Self {
        Self::new(|_| Ok([(); 2].map(|()| Box::new(Cursor::new(Vec::new())) as _)), unpacked_bytes_max)
    }

    /// Takes back the files of an earlier run. They need not be whole, since every frame has a checksum.
    pub fn recall(&self, label: &[u8], [basis, arrived]: Scratches) {
        if let Ok((key, unit, dot)) = postcard::from_bytes(label) {
            self.shelve(Partial { key, unit, dot, basis, arrived });
        }
    }

    pub(crate) fn turn_for(&self, peer: Source) -> Turn {
        let own = Arc::new(());
        Turn { earlier: self.turns.lock().insert(peer.0, Arc::downgrade(&own)).unwrap_or_default(), _own: own }
    }

    pub(crate) fn begin(&self, key: Blob, unit: Blob, dot: Option<Dot>) -> io::Result<Partial> {
        let label = postcard::to_stdvec(&(&key, &unit, dot)).map_err(io::Error::other)?;
        let [basis, arrived] = (self.new_scratches)(&label)?;
        Ok(Partial { key, unit, dot, basis, arrived })
    }

    pub(crate) fn reserve(&self, bytes: usize) -> Option<Reserved> {
        let mut total = self.unpacked_bytes.lock();
        (*total == 0 || *total + bytes <= self.unpacked_bytes_max).then(|| {
            *total += bytes;
            Reserved { bytes, total: self.unpacked_bytes.clone() }
        })
    }

    pub(crate) fn shelve(&self, partial: Partial) {
        let mut shelf = self.shelf.lock();
        if shelf.len() == SHELVED_MAX {
            shelf.pop_front();
        }
        shelf.push_back(partial);
    }

    /// Whichever link brought it, since the next may lead to another home.
    pub(crate) fn unshelve(&self, key: &[u8], unit: &[u8]) -> Option<Partial> {
        let mut shelf = self.shelf.lock();
        let index = shelf.iter().rposition(|partial| (&*partial.key, &*partial.unit) == (key, unit))?;
        shelf.remove(index)
    }

    /// Frees what the replica has got another way, or no longer wants.
    pub(crate) fn tidy(&self, replica: &Replica) {
        self.shelf.lock().retain(|Partial { key, unit, dot, .. }| {
            let position = Position::of(key);
            let place = Border::at(position, key, unit);
            let is_lacked = |dot| !replica.latest(&Border::around_key(position, key)).0.at(&place).has(dot);
            replica.accepted().contains(&place) && dot.is_some_and(is_lacked)
        });
    }
}
