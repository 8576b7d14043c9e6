//! Reads another data folder of this cell.
//!
//! That takes room for a copy of its log. It lies in the folder that the cell has opened, the only one that it is sure to write.

use std::io::ErrorKind;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use tempfile::TempDir;

use crate::Archive;

const SCRATCH: &str = "other-data.scratch";

pub(super) struct OtherData {
    pub archive: Archive,
    /// It comes last, so that it outlasts the archive.
    _scratch: TempDir,
}

impl OtherData {
    /// Only one may be open at a time.
    pub fn open(other: &Path, opened: &Path) -> Result<Self> {
        Self::clear(opened)?;
        let scratch = tempfile::Builder::new().prefix(SCRATCH).rand_bytes(0).tempdir_in(opened)?;
        Ok(Self { archive: Archive::open(other, scratch.path(), 0)?, _scratch: scratch })
    }

    /// Deletes what a kill has left.
    pub fn clear(opened: &Path) -> io::Result<()> {
        match fs::remove_dir_all(opened.join(SCRATCH)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            cleared => cleared,
        }
    }
}
