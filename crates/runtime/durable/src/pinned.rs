//! A folder that stays the same one, whatever is later mounted, renamed or linked where it was.
//!
//! RocksDB takes only paths, so the folder's descriptor is given as a path too, by way of `/proc`.

use std::fs::{self, File};
use std::io;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const DESCRIPTORS: &str = "/proc/self/fd/";

/// An open folder. Its path holds only in this process, and must not outlast it: the number is used again.
///
/// It does not pin the folders within it.
#[derive(Debug)]
pub struct Pinned {
    folder: File,
    path: PathBuf,
}

impl Pinned {
    /// Opens the folder that has this name now.
    pub fn open(name: &Path) -> io::Result<Self> {
        let folder = File::open(name)?;
        let pinned = Self { path: format!("{DESCRIPTORS}{}", folder.as_raw_fd()).into(), folder };
        if pinned.is_at(&pinned.path) { Ok(pinned) } else { Err(io::Error::other("/proc must be mounted")) }
    }

    /// The same, but it makes a folder that is missing.
    pub fn make(name: &Path) -> io::Result<Self> {
        fs::create_dir_all(name).and_then(|()| Self::open(name))
    }

    /// The folder, as for locking it.
    pub fn as_file(&self) -> &File {
        &self.folder
    }

    /// Whether this name leads to the folder now.
    pub fn is_at(&self, name: &Path) -> bool {
        let identity = |about: io::Result<fs::Metadata>| about.ok().map(|about| (about.dev(), about.ino()));
        identity(name.metadata()).is_some_and(|found| Some(found) == identity(self.folder.metadata()))
    }
}

impl Deref for Pinned {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// A message or a path for people, with the present name of each pinned folder in it.
pub fn named(text: impl ToString) -> String {
    let text = text.to_string();
    let mut parts = text.split(DESCRIPTORS);
    let mut whole = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
        let link = PathBuf::from(format!("{DESCRIPTORS}{}", &part[..part.len() - rest.len()]));
        whole += &fs::read_link(&link).unwrap_or(link).to_string_lossy();
        whole += rest;
    }
    whole
}
