//! The log's segments as files that are filled with zeros ahead of use, so that a sync changes no metadata.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cellmesh_durable::{Pinned, named, sync, sync_name};
use cellmesh_replica::{LogDevice, Lsn, Space, StorageError};
use parking_lot::{Mutex, RwLock};

use crate::aside::make_way;
use crate::folder::ignore_missing;
use crate::progress::Progress;
use crate::volume::{has_room_for, space_of};

pub(crate) const FOLDER: &str = "log";
pub(crate) const DAMAGED_FOLDER: &str = "log.damaged";
const EXTENSION: &str = "segment";
/// A write of whole pages never has to read one first, and never rewrites a block that is already synced.
const PAGE_BYTES: usize = 4096;
/// Zeros are written in pieces of this size, so that no commit waits behind much of them.
const FILL_BYTES: usize = 256 << 10;
/// While a sync has this many bytes on average, a new segment stays a hole. Its zeros would cost the disk more than they save.
const BULK_SYNC_BYTES_MIN: usize = 128 << 10;
/// The most bytes in one write.
const PIECE_BYTES: usize = 2 << 20;
/// Merges ask for the free space several times for each frame. While there is this much, an answer holds for this long.
pub(crate) const AMPLE_BYTES: u64 = 4 << 30;
pub(crate) const AMPLE_TIME: Duration = Duration::from_millis(100);

/// A replica's log device.
pub(crate) struct SegmentFiles {
    name: PathBuf,
    folder: RwLock<Pinned>,
    /// The segment that was last written.
    open: Mutex<Option<(u64, Writer)>>,
    /// The bytes and the syncs since a segment was last made or reused.
    traffic: Mutex<(usize, usize)>,
    progress: Progress,
    ample_space: Mutex<Option<(Instant, Space)>>,
}

/// A segment that is open for writing, past the page cache where the file system allows it.
///
/// The log is read only after a restart, so caching it would cost a copy and push out pages of the store.
struct Writer {
    file: File,
    /// Direct writes must come from memory that starts at a page.
    buffer: Vec<u8>,
}

impl Writer {
    fn open(path: &Path, create: bool) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create(create).truncate(create).open(path)?;
        // Some file systems, such as ZFS, take only whole pages of memory this way.
        if rustix::param::page_size() == PAGE_BYTES {
            let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        }
        Ok(Self { file, buffer: Vec::new() })
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        for (index, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
            self.buffer.resize(self.buffer.len().max(piece.len() + PAGE_BYTES), 0);
            let start = self.buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
            let aligned = &mut self.buffer[start..start + piece.len()];
            aligned.copy_from_slice(piece);
            self.file.write_all_at(aligned, (offset + index * PIECE_BYTES) as u64)?;
        }
        Ok(())
    }
}

/// Reads a file, with zeros for each page that the disk cannot give. Checksums then tell whether those mattered.
pub(crate) fn read_past_bad_sectors(file: &File) -> io::Result<Vec<u8>> {
    read_filling_bad_sectors(file, 0)
}

/// The segment that a file of this name holds.
pub(crate) fn number_of(name: &str) -> Option<u64> {
    name.strip_suffix(EXTENSION)?.strip_suffix('.')?.parse().ok()
}

pub(crate) fn read_segment(path: &Path) -> io::Result<Vec<u8>> {
    // Zeros would pass for sectors that were never written.
    read_filling_bad_sectors(&File::open(path)?, u8::MAX)
}

fn read_filling_bad_sectors(file: &File, filler: u8) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    let is_read = |part: &mut [u8], offset: usize| match file.read_exact_at(part, offset as u64) {
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => Ok(false),
        read => read.map(|()| true),
    };
    if !is_read(&mut bytes, 0)? {
        for (index, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
            if !is_read(page, index * PAGE_BYTES)? {
                page.fill(filler);
            }
        }
    }
    Ok(bytes)
}

impl SegmentFiles {
    /// Opens the log in this data folder, or makes an empty one.
    pub fn open(data_folder: &Path) -> Result<Self, StorageError> {
        let name = data_folder.join(FOLDER);
        Ok(Self {
            folder: Pinned::make(&name)?.into(),
            name,
            open: Mutex::default(),
            traffic: Mutex::default(),
            progress: Progress::open(data_folder)?,
            ample_space: Mutex::default(),
        })
    }

    /// Whether its name has come to lead elsewhere.
    pub fn is_displaced(&self) -> bool {
        !self.folder.read().is_at(&self.name)
    }

    fn path(&self, segment: u64) -> PathBuf {
        self.folder.read().join(format!("{segment:012}.{EXTENSION}"))
    }

    fn with_writer(&self, segment: u64, work: impl FnOnce(&mut Writer) -> io::Result<()>) -> io::Result<()> {
        match &mut *self.open.lock() {
            Some((number, writer)) if *number == segment => work(writer),
            open => work(&mut open.insert((segment, Writer::open(&self.path(segment), false)?)).1),
        }
    }

    fn fill(&self, segment: u64, bytes: usize) -> io::Result<()> {
        let mut writer = Writer::open(&self.path(segment), true)?;
        let (zeros, bytes) = (vec![0; FILL_BYTES], bytes.next_multiple_of(PAGE_BYTES));
        let (written_bytes, syncs) = std::mem::take(&mut *self.traffic.lock());
        // On a disk that is nearly full, the zeros also keep the room.
        if written_bytes > syncs * BULK_SYNC_BYTES_MIN && self.space().is_some_and(|it| it.free_bytes >= AMPLE_BYTES) {
            writer.file.set_len(bytes as u64)?;
        } else {
            for offset in (0..bytes).step_by(FILL_BYTES) {
                writer.write(offset, &zeros[..FILL_BYTES.min(bytes - offset)])?;
            }
        }
        writer.file.sync_data()?;
        sync(&self.folder.read())
    }
}

impl LogDevice for SegmentFiles {
    fn list(&self) -> Result<Vec<(u64, usize)>, StorageError> {
        let mut segments = Vec::new();
        for file in fs::read_dir(&**self.folder.read())? {
            let file = file?;
            if let Some(number) = file.file_name().to_str().and_then(number_of) {
                segments.push((number, file.metadata()?.len() as usize));
            }
        }
        Ok(segments)
    }

    fn read(&self, segment: u64) -> Result<Vec<u8>, StorageError> {
        Ok(read_segment(&self.path(segment))?)
    }

    fn create(&self, segment: u64, bytes: usize) -> Result<(), StorageError> {
        // Half a segment would only take up room that is short already.
        Ok(self.fill(segment, bytes).inspect_err(|_| drop(fs::remove_file(self.path(segment))))?)
    }

    fn renumber(&self, segment: u64, new_number: u64) -> Result<(), StorageError> {
        *self.traffic.lock() = (0, 0);
        fs::rename(self.path(segment), self.path(new_number))?;
        sync(&self.folder.read()).map_err(|error| StorageError::from(error).cutting_short())
    }

    fn remove(&self, segment: u64) -> Result<(), StorageError> {
        // An earlier call may have found no room for its sync.
        ignore_missing(fs::remove_file(self.path(segment)))?;
        Ok(sync(&self.folder.read())?)
    }

    fn set_all_aside(&self) -> Result<(), StorageError> {
        let aside = self.name.with_file_name(DAMAGED_FOLDER);
        tracing::error!(folder = %named(aside.display()), "the log is damaged; what follows the damage is kept only here");
        *self.open.lock() = None;
        make_way(&aside)?;
        fs::rename(&self.name, aside)?;
        *self.folder.write() = Pinned::make(&self.name)?;
        Ok(sync_name(&self.name)?)
    }

    fn alignment_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn write(&self, segment: u64, offset: usize, bytes: &[u8]) -> Result<(), StorageError> {
        self.traffic.lock().0 += bytes.len();
        Ok(self.with_writer(segment, |writer| writer.write(offset, bytes))?)
    }

    fn sync(&self, segment: u64) -> Result<(), StorageError> {
        self.traffic.lock().1 += 1;
        Ok(self.with_writer(segment, |writer| writer.file.sync_data())?)
    }

    fn progress(&self) -> Option<Lsn> {
        self.progress.found
    }

    fn save_progress(&self, synced: Lsn) -> Result<(), StorageError> {
        Ok(self.progress.save(synced)?)
    }

    fn space(&self) -> Option<Space> {
        let known = self.ample_space.lock().filter(|(at, _)| at.elapsed() < AMPLE_TIME);
        known.map(|(_, space)| space).or_else(|| {
            let space = space_of(&self.folder.read())?;
            *self.ample_space.lock() = (space.free_bytes >= AMPLE_BYTES).then(|| (Instant::now(), space));
            Some(space)
        })
    }

    fn has_room(&self, bytes: usize) -> bool {
        has_room_for(&self.folder.read(), bytes as u64)
    }
}
