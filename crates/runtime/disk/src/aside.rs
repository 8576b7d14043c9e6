//! Sets files aside that may hold the only copy of a write. Only an operator deletes them.

use std::fs;
use std::io;
use std::io::ErrorKind::{AlreadyExists, NotFound, PermissionDenied, Unsupported};
use std::path::{Path, PathBuf};

use cellmesh_durable::{named, sync, sync_name};

use crate::folder::ignore_missing;
use crate::manifest::holds_rows;

/// Links to the store's tables, while it is not known whether its manifest lists them all.
const OPENING: &str = "store.opening";
/// The same, once data has turned out to be missing.
const AS_FOUND: &str = "store.as-found";

/// The names in a folder, which may be missing.
pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    if !folder.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Frees a name, by adding a number to whatever has it.
pub(crate) fn make_way(path: &Path) -> io::Result<()> {
    let mut numbered = (1..).map(|number: u32| path.with_added_extension(number.to_string()));
    ignore_missing(fs::rename(path, numbered.find(|path| !path.exists()).expect("some number is free")))
}

/// What the store was before an opening that may delete some of it.
pub(crate) struct AsFound(PathBuf);

impl AsFound {
    pub fn within(data_folder: &Path) -> Self {
        Self(data_folder.join(OPENING))
    }

    pub fn keep_tables(&self, store: &Path, files: &[String]) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        for name in files.iter().filter(|name| holds_rows(name)) {
            match fs::hard_link(store.join(name), self.0.join(name)) {
                // It is there already, or is gone, or the file system has no links.
                Err(error) if matches!(error.kind(), AlreadyExists | NotFound | PermissionDenied | Unsupported) => {}
                linked => linked?,
            }
        }
        sync(&self.0).and_then(|()| sync_name(&self.0))
    }

    pub fn let_go(&self, files: &[String]) -> io::Result<()> {
        files.iter().try_for_each(|name| ignore_missing(fs::remove_file(self.0.join(name))))
    }

    pub fn keep_bytes(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.0.join(name), bytes)
    }

    /// Ends the opening.
    pub fn settle(&self, is_whole: bool) -> io::Result<()> {
        if is_whole || !self.0.exists() {
            return ignore_missing(fs::remove_dir_all(&self.0));
        }
        let kept = self.0.with_file_name(AS_FOUND);
        tracing::warn!(folder = %named(kept.display()), "the store's tables are kept here as they were found");
        make_way(&kept).and_then(|()| fs::rename(&self.0, &kept))
    }
}
