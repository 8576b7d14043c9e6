//! Tells a copy of a folder from the original, by an empty file that is never written.
//!
//! No copy can keep that file's inode and change time. But a new owner or mode moves the change time too, so the first
//! one is kept as the time of modification. A copy can keep that, so it counts only while the file has a *seal*: a block
//! that is reserved beyond its end, which no copy gets, and which writing over the file frees.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use cellmesh_durable::sync_name;
use rustix::fs::{FallocateFlags, fallocate};

/// More than a file system gives an empty file for its attributes.
const SEAL_BYTES: u64 = 64 << 10;

/// The number of the file at this path, which is made if it is missing.
pub(crate) fn of(path: &Path) -> io::Result<u64> {
    let file = File::options().create(true).append(true).open(path)?;
    let found = file.metadata()?;
    if !is_sealed(&found) && can_seal_beside(path).unwrap_or(false) {
        // Without a seal the change time serves.
        _ = file.set_modified(UNIX_EPOCH + Duration::from_nanos(time_ns(&found))).and_then(|()| seal(&file));
    }
    file.sync_all().and_then(|()| sync_name(path))?;
    file.metadata().map(|file| file.ino().rotate_left(32) ^ time_ns(&file))
}

fn time_ns(file: &Metadata) -> u64 {
    let (seconds, nanos) =
        if is_sealed(file) { (file.mtime(), file.mtime_nsec()) } else { (file.ctime(), file.ctime_nsec()) };
    (seconds as u64).wrapping_mul(1_000_000_000).wrapping_add(nanos as u64)
}

fn seal(file: &File) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::KEEP_SIZE, 0, SEAL_BYTES)?)
}

fn is_sealed(file: &Metadata) -> bool {
    file.len() == 0 && file.blocks() * 512 >= SEAL_BYTES
}

/// Whether this file system has seals, and breaks them.
fn can_seal_beside(path: &Path) -> io::Result<bool> {
    let trial = tempfile::tempfile_in(path.parent().unwrap_or(path))?;
    seal(&trial)?;
    let was_sealed = is_sealed(&trial.metadata()?);
    trial.set_len(0)?;
    Ok(was_sealed && !is_sealed(&trial.metadata()?))
}
