//! Space and inodes that a cell keeps for its next start, which must make files even if others have filled the disk.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::room::{OPENING_BYTES, fill};

const SPACE: &str = "ballast";
/// A folder of empty files.
const INODES: &str = "ballast.files";
/// Some starts' worth, since each may keep a few.
const INODE_COUNT: usize = 32;

fn inode_paths(data: &Path) -> impl DoubleEndedIterator<Item = PathBuf> {
    (0..INODE_COUNT).map(|number| data.join(INODES).join(number.to_string()))
}

/// Gives them up. Returns whether there were any.
pub(crate) fn free(data: &Path) -> bool {
    inode_paths(data).chain([data.join(SPACE)]).filter(|path| fs::remove_file(path).is_ok()).count() > 0
}

/// On a full disk it takes back what the opening has left, or the next start would find none.
pub(crate) fn keep(data: &Path) {
    if !fs::metadata(data.join(SPACE)).is_ok_and(|file| file.len() >= OPENING_BYTES) {
        _ = File::create(data.join(SPACE)).and_then(|file| fill(file, OPENING_BYTES));
    }
    if !inode_paths(data).next_back().is_some_and(|last| last.exists()) {
        _ = fs::create_dir_all(data.join(INODES))
            .and_then(|()| inode_paths(data).try_for_each(|it| File::create(it).map(drop)));
    }
}
