//! A courier file from a cell to itself, with the writes that another of its data folders lacks.
//!
//! It lies in that folder until a start there has merged all of it. While its writer runs on, a *trace* beside it says where.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use cellmesh_courier::{CutKeys, Label, Reader, Record, Writer};
use cellmesh_crdt::{CellId, Knowledge, Packed, Position, RING, Spans, Tier};
use cellmesh_durable::{named, persist, sync};
use cellmesh_replica::{Claim, Replica, VoucherChecker, VoucherGiver};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::beneath;
use super::other_data::OtherData;
use crate::control::{Intake, State};

const EXTENSION: &str = "handover";
const TRACE_EXTENSION: &str = "trace";

/// The name of this process's files, less their extensions.
static NAME: LazyLock<String> = LazyLock::new(|| format!("{:016x}", rand::random::<u64>()));

/// Lets a start after a kill fetch the writes that came after the last handover.
#[derive(Serialize, Deserialize)]
struct Trace {
    /// The folder that has them, and its inode. A device's number may change with a reboot.
    folder: (OsString, u64),
    /// What the handover leaves out.
    #[serde(with = "Packed")]
    theirs: Knowledge,
}

pub(super) struct Handovers {
    pub cell: CellId,
    pub key: Vec<u8>,
    pub intake: Intake,
}

impl Handovers {
    /// Adds one to a folder that knows `theirs`, if this cell has more. It replaces only the last one of this process.
    pub fn write(&self, to: &Path, theirs: &Knowledge) -> Result<()> {
        self.write_from(self.intake.storage.replica(), &to.join(&*NAME).with_extension(EXTENSION), theirs)
    }

    fn write_from(&self, replica: &Replica, path: &Path, theirs: &Knowledge) -> Result<()> {
        let state = State::take(replica, Spans::from_iter([RING.clone()]), self.intake.clock.now())?;
        let known = state.known();
        if theirs.covers_all(&known) {
            return Ok(());
        }
        let file = NamedTempFile::new_in(path.parent().context("a handover lies in a folder")?)?;
        let label = Label::new(self.cell.clone(), self.cell.clone(), rand::random(), replica.format_version());
        let mut writer = Writer::new(file.as_file(), &self.key, &label)?;
        writer.write_vouchers(VoucherGiver::new(Tier::Field).give(Claim::all_of(&known), |_, _| false, replica))?;
        let units = state.write(&mut writer, theirs, || Ok(()))?;
        writer.finish()?;
        let is_first = !path.exists();
        persist(file, path)?;
        if is_first {
            tracing::warn!(units, file = named(path.display()), "left a handover for the next start");
        }
        Ok(())
    }

    /// Says in a folder that this process may take more writes in the one that it has opened.
    pub fn leave_trace(opened: &Path, to: &Path, theirs: Knowledge) -> Result<()> {
        let folder = match beneath::bring_in_reach(opened, &NAME) {
            Ok(path) => (path.clone().into(), path.metadata()?.ino()),
            // A folder that is a volume itself cannot be left. The next start then says where the last writes are.
            Err(_) => (fs::read_link(opened)?.into(), opened.metadata()?.ino()),
        };
        let trace = Trace { folder, theirs };
        let mut file = NamedTempFile::new_in(to)?;
        file.write_all(&postcard::to_stdvec(&trace)?)?;
        Ok(persist(file, &to.join(&*NAME).with_extension(TRACE_EXTENSION))?)
    }

    /// Takes that back, once the last handover is written.
    pub fn remove_trace(opened: &Path, from: &Path) -> Result<()> {
        let path = from.join(&*NAME).with_extension(TRACE_EXTENSION);
        if path.exists() {
            fs::remove_file(&path).and_then(|()| sync(from))?;
        }
        Ok(beneath::put_back(opened, &NAME)?)
    }

    /// Brings the handovers of killed runs up to date, or says where their last writes lie.
    pub fn follow_traces(&self, data: &Path) -> Result<()> {
        OtherData::clear(data)?;
        for path in within(data, TRACE_EXTENSION)? {
            if let Err(error) = self.follow(&path, data) {
                tracing::error!(
                    cause = format!("{error:#}"),
                    "this cell was killed while it ran on another folder, which may have writes of its last seconds \
                     that no other cell has; start it on that folder until they are sent"
                );
            }
            fs::remove_file(&path).and_then(|()| sync(data))?;
        }
        Ok(())
    }

    fn follow(&self, trace: &Path, data: &Path) -> Result<()> {
        let Trace { folder: (folder, inode), theirs } = postcard::from_bytes(&fs::read(trace)?)?;
        let folder = Path::new(&folder);
        let is_there = folder.metadata().is_ok_and(|about| about.ino() == inode);
        let is_this_one = trace.file_name().is_some_and(|name| folder.join(name).exists());
        ensure!(is_there && !is_this_one, "it was {}, and is gone or lies beneath a mount", folder.display());
        let OtherData { archive, .. } = &OtherData::open(folder, data).with_context(|| folder.display().to_string())?;
        ensure!(archive.is_of(&self.cell, None)?, "{} now has the data of another cell", folder.display());
        self.write_from(archive.replica(), &trace.with_extension(EXTENSION), &theirs)
    }

    /// Where those in a folder have writes, in order. A damaged one counts as far as it can be read.
    pub fn positions(&self, data: &Path) -> Result<Vec<Position>> {
        let mut positions = Vec::new();
        let mut add = |path: &Path| -> Result<()> {
            let mut file = File::open(path)?;
            let label = Label::read(&mut file)?;
            let mut reader = Reader::new(file, &self.key, &label);
            loop {
                match reader.read()? {
                    Record::End => return Ok(()),
                    Record::Chunk(chunk) => positions.extend(chunk.positions().dedup()),
                    _ => {}
                }
            }
        };
        within(data, EXTENSION)?.iter().for_each(|path| drop(add(path)));
        Ok(positions.into_iter().sorted().dedup().collect())
    }

    /// Copies those that still wait in one folder to another.
    pub fn pass_on(from: &Path, to: &Path) -> Result<()> {
        within(from, EXTENSION)?.iter().try_for_each(|path| {
            let mut copy = NamedTempFile::new_in(to)?;
            std::io::copy(&mut File::open(path)?, &mut copy)?;
            Ok(persist(copy, &to.join(path.file_name().unwrap_or_default()))?)
        })
    }

    /// Merges and deletes those in this cell's data folder. Returns how many must wait.
    pub fn merge_all(&self, data: &Path) -> Result<usize> {
        let mut waiting = 0;
        for path in within(data, EXTENSION)? {
            let file = named(path.display());
            match self.merge(&path).and_then(|()| Ok(fs::remove_file(&path).and_then(|()| sync(data))?)) {
                Ok(()) => tracing::warn!(file, "merged the writes that this cell had saved in another data folder"),
                Err(error) => {
                    tracing::warn!(file, cause = format!("{error:#}"), "a handover cannot be merged yet");
                    waiting += 1;
                }
            }
        }
        Ok(waiting)
    }

    fn merge(&self, path: &Path) -> Result<()> {
        let map = self.intake.view.borrow().map.clone().context("this cell has no map yet")?;
        let (replica, mut file) = (self.intake.storage.replica(), File::open(path)?);
        let label = Label::read(&mut file)?;
        let (mut reader, mut is_whole, mut cut_keys) = (Reader::new(file, &self.key, &label), true, CutKeys::default());
        let source = cellmesh_sync::source_of(&self.cell);
        let mut merge = |record: Record| {
            let spans = record.spans();
            let merged = self.intake.merge_granted(&map, (&spans, &spans), source, &record)?;
            is_whole &= merged.left_out.is_empty() || !matches!(record, Record::Chunk(_));
            anyhow::Ok(())
        };
        loop {
            let record = reader.read()?;
            // The label is known to be genuine only now.
            replica.allow_format(label.version)?;
            match record {
                Record::End => break,
                Record::Vouchers(all) => VoucherChecker::new(self.cell.clone(), Tier::Field).take(all, replica),
                record => {
                    cut_keys.note(&record);
                    merge(record)?;
                }
            }
        }
        cut_keys.demands().try_for_each(merge)?;
        ensure!(is_whole, "it has writes to ranges that this cell does not hold yet, or any more");
        Ok(())
    }
}

pub(crate) fn has_handovers(data: &Path) -> Result<bool> {
    Ok(!within(data, EXTENSION)?.is_empty() || !within(data, TRACE_EXTENSION)?.is_empty())
}

fn within(data: &Path, extension: &str) -> Result<Vec<std::path::PathBuf>> {
    let paths = fs::read_dir(data)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == extension)).collect())
}
