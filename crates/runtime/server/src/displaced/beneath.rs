//! Keeps a data folder that a mount has covered within reach of the next start.
//!
//! No path leads beneath a mount, but the running cell has that folder open. So it moves its store and log to a new folder beside
//! `data/`. Links take their places in the same step, so the covered folder stays whole. A stop moves them back.
//! After a kill they stay there through later runs, since the killed run's trace names that folder.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use cellmesh_durable::{named, sync, sync_name};
use rustix::fs::{CWD, RenameFlags, renameat_with};

const PARTS: [&str; 2] = ["store", "log"];
const MARK: &str = "covered-";

fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
}

/// There is no such place for a folder that is a volume itself, or has been unmounted.
fn beside(opened: &Path, name: &str) -> Option<PathBuf> {
    let path = fs::read_link(opened).ok()?;
    let is_near = path.parent()?.metadata().ok()?.dev() == opened.metadata().ok()?.dev();
    is_near.then(|| path.with_added_extension(format!("{MARK}{name}")))
}

/// The folder to which this run or an earlier one has moved a part.
fn moved_to(opened: &Path, part: &str) -> Option<PathBuf> {
    let target = fs::read_link(opened.join(part)).ok()?;
    let aside = target.parent()?;
    (aside.is_absolute() && aside.extension()?.to_str()?.starts_with(MARK)).then(|| aside.to_owned())
}

/// Removes the links to such a folder if that has been deleted. The operator could not, as they lay beneath the mount.
pub(crate) fn drop_dead_links(opened: &Path) -> io::Result<()> {
    for part in PARTS {
        let Some(aside) = moved_to(opened, part) else { continue };
        // If the cell's folder has only been renamed, it is still beside `data/`.
        let renamed = fs::read_link(opened)?.with_file_name(aside.file_name().unwrap_or_default());
        if !aside.join(part).try_exists()? && !renamed.join(part).try_exists()? {
            tracing::warn!(folder = named(aside.display()), "starting without the {part} that was in a deleted folder");
            fs::remove_file(opened.join(part)).and_then(|()| sync(opened))?;
        }
    }
    Ok(())
}

/// A path to the opened folder's store and log. `name` tells this process from others.
pub(super) fn bring_in_reach(opened: &Path, name: &str) -> io::Result<PathBuf> {
    let (path, own) = (fs::read_link(opened)?, opened.metadata()?);
    if path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino())) {
        return Ok(path);
    }
    let earlier = PARTS.into_iter().find_map(|part| moved_to(opened, part));
    let aside = earlier.or_else(|| beside(opened, name)).ok_or(io::ErrorKind::CrossesDevices)?;
    // A kill may have come between the two.
    let left = Vec::from_iter(PARTS.into_iter().filter(|part| moved_to(opened, part).as_ref() != Some(&aside)));
    if !left.is_empty() {
        // A link of the operator's may be relative.
        if left.iter().any(|part| opened.join(part).is_symlink()) {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        fs::create_dir_all(&aside)?;
        let move_out = |part| {
            let moved = aside.join(part);
            if !moved.is_symlink() {
                symlink(&moved, &moved)?;
            }
            sync(&aside).and_then(|()| exchange(&opened.join(part), &moved))
        };
        let moved = sync_name(&aside).and_then(|()| left.into_iter().try_for_each(move_out));
        if let Err(error) = moved.and_then(|()| sync(&aside)).and_then(|()| sync(opened)) {
            return put_back(opened, name).and(Err(error));
        }
    }
    Ok(aside)
}

/// Undoes that, as far as this process has done it.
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
