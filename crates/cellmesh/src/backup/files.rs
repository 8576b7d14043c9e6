//! Copying a folder durably and with checksums, less the files that an earlier copy has.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use cellmesh_durable::sync;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;
use xxhash_rust::xxh3::Xxh3;

use crate::progress;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FileEntry {
    pub path: PathBuf,
    bytes: u64,
    xxh3: String,
}

impl FileEntry {
    /// Whether the folder has this file, with this content.
    pub fn is_in(&self, folder: &Path, bar: &ProgressBar) -> bool {
        let path = folder.join(&self.path);
        path.metadata().is_ok_and(|found| found.len() == self.bytes)
            && copy_bytes(&path, &mut io::sink(), bar).is_ok_and(|(_, xxh3)| xxh3 == self.xxh3)
    }
}

pub struct Copied {
    /// What was read.
    pub files: Vec<FileEntry>,
    /// How much of that is shared with no earlier copy.
    pub new_bytes: u64,
}

/// A mount point has this folder, which belongs to its file system.
fn is_foreign(entry: &walkdir::DirEntry) -> bool {
    entry.depth() == 1 && entry.file_name() == "lost+found"
}

/// All that is in a folder, which may be a link or a mount point.
pub fn contents(folder: &Path) -> impl Iterator<Item = walkdir::Result<walkdir::DirEntry>> {
    WalkDir::new(folder).follow_links(true).sort_by_file_name().into_iter().filter_entry(|entry| !is_foreign(entry))
}

pub fn is_empty(folder: &Path) -> bool {
    !folder.exists() || (folder.is_dir() && contents(folder).nth(1).is_none())
}

pub fn size(files: &[FileEntry]) -> ByteSize {
    ByteSize(files.iter().map(|file| file.bytes).sum())
}

/// A file that the earlier copy has becomes a hard link to that, unless the file system has none.
///
/// A store that was made anew uses the same names again, and the earlier file may have been damaged since. So both are read.
pub fn copy_folder(from: &Path, to: &Path, earlier: Option<(PathBuf, &[FileEntry])>) -> Result<Copied> {
    let (earlier_folder, earlier) = earlier.unwrap_or_default();
    let earlier: HashMap<_, _> = earlier.iter().map(|file| (&file.path, file)).collect();
    let entries = contents(from).collect::<Result<Vec<_>, _>>()?;
    let (folders, files): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.file_type().is_dir());
    let targets =
        folders.iter().map(|folder| Ok(to.join(folder.path().strip_prefix(from)?))).collect::<Result<Vec<_>>>()?;
    for target in &targets {
        let created = DirBuilder::new().recursive(true).mode(0o700).create(target);
        created.with_context(|| format!("cannot create {}", target.display()))?;
    }
    let bar = progress::bytes(Some(files.iter().filter_map(|file| file.metadata().ok()).map(|data| data.len()).sum()));
    let (mut copied, unseen) = (Copied { files: Vec::new(), new_bytes: 0 }, ProgressBar::hidden());
    for file in &files {
        let path = file.path().strip_prefix(from)?.to_owned();
        let same = earlier.get(&path).filter(|it| it.is_in(from, &unseen) && it.is_in(&earlier_folder, &unseen));
        if let Some(same) = same.filter(|_| fs::hard_link(earlier_folder.join(&path), to.join(&path)).is_ok()) {
            sync(&to.join(&path))?;
            bar.inc(same.bytes);
            copied.files.push(FileEntry::clone(same));
            continue;
        }
        let result = copy_file(file.path(), &to.join(&path), &bar);
        let (bytes, xxh3) =
            result.with_context(|| format!("cannot copy {} to {}", file.path().display(), to.display()))?;
        copied.files.push(FileEntry { path, bytes, xxh3 });
        copied.new_bytes += bytes;
    }
    targets.iter().try_for_each(|target| sync(target))?;
    Ok(copied)
}

fn copy_file(from: &Path, to: &Path, bar: &ProgressBar) -> Result<(u64, String)> {
    let mut target = File::create_new(to)?;
    let copied = copy_bytes(from, &mut target, bar)?;
    target.sync_all()?;
    Ok(copied)
}

/// Returns the length and the checksum.
fn copy_bytes(from: &Path, to: &mut impl Write, bar: &ProgressBar) -> Result<(u64, String)> {
    let (mut source, mut bytes) = (bar.wrap_read(File::open(from)?), 0);
    let (mut hash, mut buffer) = (Xxh3::new(), vec![0; 1 << 20]);
    while let length @ 1.. = source.read(&mut buffer)? {
        hash.update(&buffer[..length]);
        to.write_all(&buffer[..length])?;
        bytes += length as u64;
    }
    Ok((bytes, format!("{:032x}", hash.digest128())))
}
