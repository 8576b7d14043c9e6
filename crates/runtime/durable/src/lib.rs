//! Makes files and their names outlive a loss of power, and keeps hold of the folders that they are in.
//!
//! Syncing a file saves its content. Its name is on disk only once the folder that lists it is synced.

mod pinned;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{StatVfsMountFlags, fstatvfs, syncfs};
use tempfile::NamedTempFile;
use walkdir::WalkDir;

pub use self::pinned::{Pinned, named};

/// Saves a file's content, or the names in a folder.
pub fn sync(path: &Path) -> io::Result<()> {
    sync_file(&File::open(path)?)
}

/// A read-only image has nothing to save, and may not know the call. A disk that has turned read-only gives another error.
fn sync_file(file: &File) -> io::Result<()> {
    let is_read_only = || fstatvfs(file).is_ok_and(|system| system.f_flag.contains(StatVfsMountFlags::RDONLY));
    match file.sync_all() {
        Err(error) if error.kind() == ErrorKind::InvalidInput && is_read_only() => Ok(()),
        synced => synced,
    }
}

/// Saves the making, renaming or removal of this name, and the names of the folders above it, which may be new too.
pub fn sync_name(path: &Path) -> io::Result<()> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let mut synced = folder.metadata()?;
    sync(&folder)?;
    loop {
        folder.push("..");
        // A folder that this process may not read, or that is on another file system, was not made with the name.
        let Some(above) = if_readable(File::open(&folder))? else { return Ok(()) };
        let found = above.metadata()?;
        if found.dev() != synced.dev() || found.ino() == synced.ino() {
            return Ok(());
        }
        sync_file(&above)?;
        synced = found;
    }
}

/// Saves a temporary file, and then puts it in the place of whatever has this name.
pub fn persist(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_name(path)
}

/// Saves a folder and all that this process may read in it, so many levels down. A copy leaves none of it synced.
pub fn sync_tree(folder: &Path, depth_max: usize) -> io::Result<()> {
    /// Each sync flushes the disk's cache. For more files it is quicker to sync their whole file systems, others' files too.
    const SINGLE_SYNCS_MAX: usize = 2000;
    let mut stored = Vec::new();
    for entry in WalkDir::new(folder).follow_links(true).max_depth(depth_max) {
        // A link to a folder above leads to nothing new.
        if entry.as_ref().is_err_and(|error| error.loop_ancestor().is_some()) {
            continue;
        }
        // Opening a socket would fail, and opening a pipe would wait.
        let is_stored = |entry: &walkdir::DirEntry| entry.file_type().is_file() || entry.file_type().is_dir();
        stored.extend(if_readable(entry.map_err(io::Error::from))?.filter(is_stored));
    }
    if stored.len() <= SINGLE_SYNCS_MAX {
        return stored.iter().try_for_each(|entry| if_readable(sync(entry.path())).map(drop));
    }
    let mut systems = BTreeMap::new();
    for entry in stored.iter().filter(|entry| entry.file_type().is_dir() || entry.path_is_symlink()) {
        if let Some(file) = if_readable(File::open(entry.path()))? {
            systems.insert(file.metadata()?.dev(), file);
        }
    }
    systems.values().try_for_each(|file| Ok(syncfs(file)?))
}

fn if_readable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) => Ok(None),
        other => other.map(Some),
    }
}
