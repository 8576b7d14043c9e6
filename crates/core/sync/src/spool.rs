//! Where a cell keeps oversize frames while they leave or arrive, and what has arrived of those whose link was cut or whose cell stopped.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::{Arc, Weak};

use cellmesh_crdt::{Blob, Border, Dot, Position};
use cellmesh_replica::{Replica, Source, Space};
use parking_lot::Mutex;

/// Each takes two files. The oldest gives way.
const SHELVED_MAX: usize = 64;
/// A copy leaves the disk room to take further values of its size.
const FREE_COPIES_MIN: u64 = 8;

/// Bytes outside the cell's memory, which are gone once this is dropped.
pub trait Scratch: Read + Write + Seek + Send {}

impl<T: Read + Write + Seek + Send> Scratch for T {}

/// The two files of one frame: what it is built from, and what has arrived.
pub type Scratches = [Box<dyn Scratch>; 2];

/// It is given a label, which a driver with a disk keeps for [`Spool::recall`]. A frame that leaves has an empty one.
type NewScratches = Box<dyn Fn(&[u8]) -> io::Result<Scratches> + Send + Sync>;

/// The room for oversize frames, over all the links of one cell.
pub struct Spool {
    new_scratches: NewScratches,
    unpacked_bytes_max: usize,
    unpacked_bytes: Arc<Mutex<usize>>,
    leaving_bytes: Arc<Mutex<usize>>,
    /// What links have borrowed from the replica's room.
    borrowed_bytes: Arc<Mutex<usize>>,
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

/// One frame's part of a total, such as its memory from its unpacking until it is merged.
pub(crate) struct Reserved {
    bytes: usize,
    total: Arc<Mutex<usize>>,
}

impl Reserved {
    fn take(total: &Arc<Mutex<usize>>, bytes: usize, fits_beside: impl FnOnce(usize) -> bool) -> Option<Self> {
        let mut others = total.lock();
        fits_beside(*others).then(|| {
            *others += bytes;
            Self { bytes, total: total.clone() }
        })
    }
}

/// The bytes of a frame until they have crossed, which may take hours.
pub(crate) enum Leaving {
    InMemory { bytes: Vec<u8>, _reserved: Reserved },
    OnDisk(Box<dyn Scratch>),
}

impl Leaving {
    pub fn read(&mut self, part: Range<usize>) -> io::Result<Cow<'_, [u8]>> {
        Ok(match self {
            Self::InMemory { bytes, .. } => bytes[part].into(),
            Self::OnDisk(file) => {
                let mut bytes = vec![0; part.len()];
                file.seek(SeekFrom::Start(part.start as u64))?;
                file.read_exact(&mut bytes)?;
                bytes.into()
            }
        })
    }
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
        let (unpacked_bytes, leaving_bytes, borrowed_bytes, shelf, turns) = Default::default();
        Self {
            new_scratches: Box::new(new_scratches),
            unpacked_bytes_max,
            unpacked_bytes,
            leaving_bytes,
            borrowed_bytes,
            shelf,
            turns,
        }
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
        Reserved::take(&self.unpacked_bytes, bytes, |others| others == 0 || others + bytes <= self.unpacked_bytes_max)
    }

    pub(crate) fn note_loan(&self, bytes: usize, fits_beside: impl FnOnce(usize) -> bool) -> Option<Reserved> {
        Reserved::take(&self.borrowed_bytes, bytes, fits_beside)
    }

    /// Keeps a frame in memory while all that leave fit, and else on disk. If the disk has no room, one at a time goes beyond that.
    pub(crate) fn keep(&self, bytes: Vec<u8>, replica: &Replica) -> Option<Leaving> {
        let (length, most) = (bytes.len(), self.unpacked_bytes_max);
        let reserved = Reserved::take(&self.leaving_bytes, length, |others| others + length <= most);
        if reserved.is_none()
            && has_room_for_copy(length, replica)
            && let Ok([_, mut file]) = (self.new_scratches)(&[])
            && file.write_all(&bytes).is_ok()
        {
            return Some(Leaving::OnDisk(file));
        }
        let reserved = reserved.or_else(|| Reserved::take(&self.leaving_bytes, length, |others| others <= most))?;
        Some(Leaving::InMemory { bytes, _reserved: reserved })
    }

    /// Whether [`Self::keep`] is likely to take so much.
    pub(crate) fn may_keep(&self, bytes: usize, replica: &Replica) -> bool {
        *self.leaving_bytes.lock() <= self.unpacked_bytes_max || has_room_for_copy(bytes, replica)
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

/// Copies of what leaves never bring a disk near to being full.
fn has_room_for_copy(bytes: usize, replica: &Replica) -> bool {
    let is_ample = |space: Space| space.free_bytes > 2 * space.reserve_bytes + FREE_COPIES_MIN * bytes as u64;
    replica.health().is_ok() && replica.space().is_none_or(is_ample)
}
