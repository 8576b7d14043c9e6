//! A folder with the backups of one cell.
//!
//! A backup is `data/` and a manifest. The manifest is written last and deleted first, so a backup that has one is whole. The
//! first lies in the folder itself, and each later one in a folder of its own within it. They share files by hard links, so
//! any of them can be deleted or copied away by itself.

use std::fmt;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use cellmesh_crdt::CellId;
use cellmesh_durable::{sync, sync_name};
use cellmesh_server::{Archive, Holdings};
use humantime::{format_rfc3339_nanos, format_rfc3339_seconds};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};

use super::files::{FileEntry, is_empty};
use super::inspect;

pub const FORMAT: u32 = 1;
const MANIFEST_FILE: &str = "backup.json";
const UNFINISHED_MANIFEST_FILE: &str = "backup.json.new";
const DATA_FOLDER: &str = "data";
/// Starts the name of each later backup's folder. Its number follows.
const LATER_PREFIX: &str = "backup-";
/// It is locked while a backup is made, and says that an unfinished one beside it may be deleted.
const LOCK_FILE: &str = "backup.lock";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    /// Its place among its folder's backups, which no clock can upset.
    #[serde(default)]
    pub number: u32,
    pub cell: CellId,
    pub cluster: String,
    #[serde(with = "humantime_serde")]
    pub taken: SystemTime,
    pub files: Vec<FileEntry>,
    /// Whether the cell had yet to catch up on some of its ranges.
    #[serde(default)]
    pub is_unfilled: bool,
    /// Whether the store that it copies was damaged.
    #[serde(default)]
    pub is_damaged: bool,
    /// The numbers of the earlier backups that have writes which this one lacks. Releases before 0.7 did not look.
    #[serde(default)]
    pub lacks: Option<Vec<u32>>,
    /// The [payloads that it lacks](Holdings::losses), if it lacks anything of an earlier backup.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<u8>,
}

impl Manifest {
    pub fn warn_if_unfilled(&self) {
        if self.is_unfilled {
            eprintln!("{} had yet to catch up, so this backup lacks keys that other cells had", self.cell);
        }
    }
}

/// A finished backup.
pub struct Backup {
    place: PathBuf,
    pub manifest: Manifest,
}

impl fmt::Display for Backup {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the backup of {} in {}", format_rfc3339_seconds(self.manifest.taken), self.place.display())
    }
}

impl Backup {
    /// The newest of the folder's backups from before that time. One of a damaged store is taken only if there is no other.
    ///
    /// One that lacks writes of an earlier one is passed over if its cell was still filling. Otherwise only the operator can tell
    /// whether those were given up on purpose, and says so with a time.
    pub fn choose(folder: &Path, before: Option<SystemTime>) -> Result<Self> {
        let mut backups = list(folder)?;
        let Some(oldest) = backups.first().map(|backup| format_rfc3339_seconds(backup.manifest.taken)) else {
            bail!("{} is not a finished backup: it has no {MANIFEST_FILE}", folder.display());
        };
        backups.retain(|backup| before.is_none_or(|before| backup.manifest.taken < before));
        ensure!(!backups.is_empty(), "{} has no backup from before then; its oldest is of {oldest}", folder.display());
        while let Some(mut last) = backups.pop() {
            // Release 0.8 took no lost payload for a lack.
            if !backups.is_empty()
                && last.manifest.lacks.as_ref().is_none_or(Vec::is_empty)
                && let Ok(holdings) = last.holdings()
                && (last.manifest.lacks.is_none() || holdings.lost_count > 0)
            {
                last.manifest.is_unfilled |= holdings.is_unfilled;
                last.manifest.lacks = Some(lacked_by(&holdings, &backups));
            }
            match backups.iter().rfind(|earlier| last.lacks_writes_of(earlier)) {
                _ if last.manifest.is_damaged && backups.iter().any(|earlier| !earlier.manifest.is_damaged) => {
                    eprintln!("passing over {}, which is a later backup of a damaged store", last.place.display());
                }
                None => return Ok(last),
                Some(_) if last.manifest.is_unfilled => {
                    eprintln!("passing over {last}, whose cell had yet to catch up")
                }
                Some(earlier) => {
                    let after = |backup: &Self| format_rfc3339_nanos(backup.manifest.taken + Duration::from_nanos(1));
                    let (lack, then, now) =
                        (format!("{last} lacks writes that are in {earlier}"), after(earlier), after(&last));
                    ensure!(
                        before.is_some(),
                        "{lack}; give --before {then} for the earlier one, or --before {now} for the later"
                    );
                    eprintln!("{lack}");
                    return Ok(last);
                }
            }
        }
        unreachable!("the oldest backup lacks nothing of an earlier one")
    }

    fn holdings(&self) -> Result<Holdings> {
        inspect(&self.data(), |archive| archive.holdings(&self.manifest.cell))
    }

    fn lacks_writes_of(&self, earlier: &Self) -> bool {
        self.manifest.lacks.iter().flatten().any(|number| *number == earlier.manifest.number)
    }

    /// Makes the files in this place a backup.
    pub fn finish(place: PathBuf, manifest: Manifest) -> Result<Self> {
        let (unfinished, path) = (place.join(UNFINISHED_MANIFEST_FILE), place.join(MANIFEST_FILE));
        let mut file = File::create(&unfinished)?;
        file.write_all(&serde_json::to_vec_pretty(&manifest)?)?;
        file.sync_all()?;
        sync(&place)?;
        fs::rename(unfinished, &path)?;
        sync_name(&path)?;
        Ok(Self { place, manifest })
    }

    pub fn data_in(place: &Path) -> PathBuf {
        place.join(DATA_FOLDER)
    }

    pub fn data(&self) -> PathBuf {
        Self::data_in(&self.place)
    }

    /// Its files, and the folder that they are in.
    pub fn files(&self) -> (PathBuf, &[FileEntry]) {
        (self.data(), &self.manifest.files)
    }

    fn read(place: PathBuf) -> Result<Self> {
        let path = place.join(MANIFEST_FILE);
        let read = || anyhow::Ok(serde_json::from_slice::<Manifest>(&fs::read(&path)?)?);
        let manifest =
            read().with_context(|| format!("cannot read {}; delete it to give that backup up", path.display()))?;
        ensure!(
            manifest.format == FORMAT,
            "the backup has format {}, and this cellmesh reads {FORMAT}",
            manifest.format
        );
        Ok(Self { place, manifest })
    }
}

/// A folder that is locked for one more backup.
pub struct Shelf {
    folder: PathBuf,
    /// The oldest first.
    backups: Vec<Backup>,
    _lock: File,
}

impl Shelf {
    /// Makes the folder if need be, and deletes what a backup or a pruning that was cut off has left there.
    pub fn take(folder: &Path, cell: &CellId, cluster: &str) -> Result<Self> {
        let (name, lock_path) = (folder.display(), folder.join(LOCK_FILE));
        let is_ours = is_empty(folder) || lock_path.exists() || folder.join(MANIFEST_FILE).exists();
        ensure!(is_ours, "{name} is not empty and has no backup; a cell's backups need a folder of their own");
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)
            .with_context(|| format!("cannot create {name}"))?;
        let lock = File::create(&lock_path).with_context(|| format!("cannot write to {name}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another backup to {name} is under way"),
            locked => locked?,
        }
        sync_name(&lock_path)?;
        let backups = list(folder)?;
        for Backup { manifest, .. } in &backups {
            ensure!(manifest.cell == *cell, "{name} has a backup of {}, not of {cell}", manifest.cell);
            ensure!(manifest.cluster == cluster, "{name} has a backup from another cluster");
        }
        let shelf = Self { folder: folder.to_owned(), backups, _lock: lock };
        let is_unfinished = |place: &PathBuf| shelf.backups.iter().all(|backup| backup.place != *place);
        places(folder)?.into_iter().filter(is_unfinished).try_for_each(|place| shelf.clear(&place))?;
        Ok(shelf)
    }

    pub fn newest(&self) -> Option<&Backup> {
        self.backups.last()
    }

    /// The number of the new backup, and where it goes.
    pub fn next_place(&self) -> (u32, PathBuf) {
        match self.newest().map(|backup| backup.manifest.number + 1) {
            None => (1, self.folder.clone()),
            Some(number) => (number, self.folder.join(format!("{LATER_PREFIX}{number:06}"))),
        }
    }

    /// The numbers of the backups that have writes which a new one with these holdings lacks, and its losses.
    pub fn lacked_by(&self, mut holdings: Holdings) -> Result<(Vec<u32>, Vec<u8>)> {
        if let Some(last) = self.backups.iter().rfind(|backup| !backup.manifest.is_damaged) {
            holdings.inherit_losses(&last.manifest.losses)?;
        }
        let lacks = lacked_by(&holdings, &self.backups);
        let losses = if lacks.is_empty() { Vec::new() } else { holdings.losses()? };
        Ok((lacks, losses))
    }

    pub fn needed_beside<'a>(&'a self, new: &'a Backup) -> impl Iterator<Item = &'a Backup> {
        self.backups.iter().filter(|earlier| new.lacks_writes_of(earlier))
    }

    /// Deletes the earlier backups, but for so many of the newest whole ones and any that has writes which the new one lacks.
    /// Returns when they were taken.
    pub fn prune(&self, new: &Backup, count: usize) -> Result<Vec<SystemTime>> {
        let (mut kept, mut pruned) = (0, Vec::new());
        for earlier @ Backup { place, manifest } in self.backups.iter().rev() {
            if kept < count || new.lacks_writes_of(earlier) {
                kept += usize::from(!manifest.is_damaged && !manifest.is_unfilled);
                continue;
            }
            fs::remove_file(place.join(MANIFEST_FILE))?;
            sync(place)?;
            self.clear(place)?;
            pruned.push(manifest.taken);
        }
        Ok(pruned)
    }

    /// Deletes the files of a backup that has no manifest.
    fn clear(&self, place: &Path) -> Result<()> {
        let path = if place == self.folder { Backup::data_in(place) } else { place.to_owned() };
        match fs::remove_dir_all(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => {
                removed.and_then(|()| sync(&self.folder)).with_context(|| format!("cannot delete {}", path.display()))
            }
        }
    }
}

/// The numbers of those of these backups that have writes which the holdings lack. One that a later one takes in is not among them.
fn lacked_by(holdings: &Holdings, backups: &[Backup]) -> Vec<u32> {
    let (mut lacked, mut judged) = (Vec::<(u32, Option<Holdings>)>::new(), None::<&Backup>);
    for backup in backups.iter().rev().filter(|backup| !backup.manifest.is_damaged) {
        if judged.is_some_and(|later| !later.lacks_writes_of(backup)) {
            continue;
        }
        let was_short = judged.is_some_and(|later| !later.manifest.is_unfilled);
        let judge = |archive: &Archive| {
            let later = lacked.iter().flat_map(|(_, later)| later).chain([holdings]);
            let cell = &backup.manifest.cell;
            let verdicts: Vec<bool> =
                later.map(|later| archive.has_writes_beyond(cell, later, was_short)).collect::<Result<_>>()?;
            Ok((!verdicts.contains(&false), archive.holdings(cell)?))
        };
        let Ok((is_lacked, theirs)) = inspect(&backup.data(), judge) else {
            // One that has rotted can be restored no more. Any other may open next time.
            let is_sound = backup.manifest.files.iter().all(|file| file.is_in(&backup.data(), &ProgressBar::hidden()));
            lacked.extend(is_sound.then_some((backup.manifest.number, None)));
            continue;
        };
        judged = judged.or((backup.manifest.lacks.is_some() && theirs.lost_count == 0).then_some(backup));
        lacked.extend(is_lacked.then_some((backup.manifest.number, Some(theirs))));
    }
    lacked.into_iter().map(|(number, _)| number).collect()
}

/// Where the folder may have backups.
fn places(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut places = vec![folder.to_owned()];
    for entry in fs::read_dir(folder).with_context(|| format!("{} is not a finished backup", folder.display()))? {
        let entry = entry?;
        let is_number = |text: &str| text.len() >= 6 && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_later =
            entry.file_name().to_str().and_then(|name| name.strip_prefix(LATER_PREFIX)).is_some_and(is_number);
        places.extend((is_later && entry.file_type()?.is_dir()).then(|| entry.path()));
    }
    Ok(places)
}

/// The finished backups, the oldest first.
fn list(folder: &Path) -> Result<Vec<Backup>> {
    let mut backups = Vec::new();
    for place in places(folder)? {
        if place.join(MANIFEST_FILE).try_exists()? {
            backups.push(Backup::read(place)?);
        }
    }
    backups.sort_by_key(|backup| backup.manifest.number);
    Ok(backups)
}
