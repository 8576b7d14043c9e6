//! A courier file from a cell to itself, with the writes that another of its data folders lacks.
//!
//! It lies in that folder until a start there has merged all of it.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cellmesh_courier::{Label, Reader, Record, Writer};
use cellmesh_crdt::{CellId, Knowledge, RING, Spans, Tier};
use cellmesh_durable::{named, persist, sync};
use cellmesh_replica::{Claim, VoucherChecker, VoucherGiver};
use tempfile::NamedTempFile;

use crate::control::{Intake, State};

const EXTENSION: &str = "handover";

pub(super) struct Handovers {
    pub cell: CellId,
    pub key: Vec<u8>,
    pub intake: Intake,
}

impl Handovers {
    /// Adds one to a folder that knows `theirs`, if this cell has more. It replaces only the last one of this process.
    pub fn write(&self, to: &Path, theirs: &Knowledge) -> Result<()> {
        static NAME: std::sync::LazyLock<u64> = std::sync::LazyLock::new(rand::random);
        let (replica, name) = (self.intake.storage.replica(), format!("{:016x}.{EXTENSION}", *NAME));
        let state = State::take(replica, Spans::from_iter([RING.clone()]), self.intake.clock.now())?;
        let known = state.known();
        if theirs.covers_all(&known) {
            return Ok(());
        }
        let file = NamedTempFile::new_in(to)?;
        let label = Label::new(self.cell.clone(), self.cell.clone(), rand::random(), replica.format_version());
        let mut writer = Writer::new(file.as_file(), &self.key, &label)?;
        writer.write_vouchers(VoucherGiver::new(Tier::Field).give(Claim::all_of(&known), |_, _| false, replica))?;
        let units = state.write(&mut writer, theirs, || Ok(()))?;
        writer.finish()?;
        let is_first = !to.join(&name).exists();
        persist(file, &to.join(&name))?;
        if is_first {
            tracing::warn!(units, file = named(to.join(name).display()), "left a handover for the next start");
        }
        Ok(())
    }

    /// Copies those that still wait in one folder to another.
    pub fn pass_on(from: &Path, to: &Path) -> Result<()> {
        within(from)?.iter().try_for_each(|path| {
            let mut copy = NamedTempFile::new_in(to)?;
            std::io::copy(&mut File::open(path)?, &mut copy)?;
            Ok(persist(copy, &to.join(path.file_name().unwrap_or_default()))?)
        })
    }

    /// Merges and deletes those in this cell's data folder. Returns how many must wait.
    pub fn merge_all(&self, data: &Path) -> Result<usize> {
        let mut waiting = 0;
        for path in within(data)? {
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
        let (mut reader, mut is_whole) = (Reader::new(file, &self.key, &label), true);
        let source = cellmesh_sync::source_of(&self.cell);
        loop {
            let record = reader.read()?;
            // The label is known to be genuine only now.
            replica.allow_format(label.version)?;
            match record {
                Record::End => break,
                Record::Vouchers(all) => VoucherChecker::new(self.cell.clone(), Tier::Field).take(all, replica),
                record => {
                    let spans = record.spans();
                    let merged = self.intake.merge_granted(&map, (&spans, &spans), source, &record)?;
                    is_whole &= merged.left_out.is_empty() || !matches!(record, Record::Chunk(_));
                }
            }
        }
        ensure!(is_whole, "it has writes to ranges that this cell does not hold yet, or any more");
        Ok(())
    }
}

pub(crate) fn has_handovers(data: &Path) -> Result<bool> {
    Ok(!within(data)?.is_empty())
}

fn within(data: &Path) -> Result<Vec<std::path::PathBuf>> {
    let paths = fs::read_dir(data)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == EXTENSION)).collect())
}
