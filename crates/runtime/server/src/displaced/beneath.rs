//! Keeps a data folder that a mount has covered within reach of the next start.
//!
//! No path leads beneath a mount, but the running cell has that folder open. So it moves its store and log to a new folder beside
//! `data/`. Links take their places in the same step, so the covered folder stays whole. A stop moves them back.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use cellmesh_durable::{sync, sync_name};
use rustix::fs::{CWD, RenameFlags, renameat_with};

const PARTS: [&str; 2] = ["store", "log"];

fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
}

/// There is no such place for a folder that is a volume itself, or has been unmounted.
fn beside(opened: &Path, name: &str) -> Option<PathBuf> {
    let path = fs::read_link(opened).ok()?;
    let is_near = path.parent()?.metadata().ok()?.dev() == opened.metadata().ok()?.dev();
    is_near.then(|| path.with_added_extension(format!("covered-{name}")))
}

/// A path to the opened folder's store and log. `name` tells this process from others.
pub(super) fn bring_in_reach(opened: &Path, name: &str) -> io::Result<PathBuf> {
    let (path, own) = (fs::read_link(opened)?, opened.metadata()?);
    if path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino())) {
        return Ok(path);
    }
    let aside = beside(opened, name).ok_or(io::ErrorKind::CrossesDevices)?;
    if !aside.exists() {
        // A link of the operator's may be relative.
        if PARTS.iter().any(|part| opened.join(part).is_symlink()) {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        fs::create_dir(&aside)?;
        let move_out = |part| {
            symlink(aside.join(part), aside.join(part))?;
            sync(&aside).and_then(|()| exchange(&opened.join(part), &aside.join(part)))
        };
        let moved = sync_name(&aside).and_then(|()| PARTS.into_iter().try_for_each(move_out));
        if let Err(error) = moved.and_then(|()| sync(&aside)).and_then(|()| sync(opened)) {
            return put_back(opened, name).and(Err(error));
        }
    }
    Ok(aside)
}

/// Undoes that, as far as it was done.
pub(super) fn put_back(opened: &Path, name: &str) -> io::Result<()> {
    let Some(aside) = beside(opened, name).filter(|aside| aside.exists()) else { return Ok(()) };
    for (home, moved) in PARTS.map(|part| (opened.join(part), aside.join(part))) {
        if fs::read_link(&home).is_ok_and(|target| target == moved) {
            exchange(&home, &moved).and_then(|()| sync(opened))?;
        }
        if moved.is_symlink() {
            fs::remove_file(moved)?;
        }
    }
    fs::remove_dir(aside)
}
