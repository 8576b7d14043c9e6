//! Remembers which disk a cell had when it was retired, which the map forgets, so as to tell when that disk is back.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;
use cellmesh_map::{DiskId, Map};
use cellmesh_replica::Replica;

use super::{Fate, Fleet, LostDisk, LostDisks};
use crate::NotebookError;
use crate::notebook::{read, write};

const NOTE: &str = "mesh/retired-disks";

/// Each cell's last one, as far as this core cell saw the retirement.
#[derive(Default)]
pub(super) struct RetiredDisks(BTreeMap<CellId, (Fate, DiskId)>);

impl RetiredDisks {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        Ok(Self(read(replica, NOTE)?.unwrap_or_default()))
    }

    pub fn note(&mut self, lost: &LostDisk, earlier: &Map, replica: &Replica) {
        if let (Fate::Retired(_), Some(disk)) = (lost.fate, earlier.cell(&lost.cell).and_then(|cell| cell.disk)) {
            self.0.insert(lost.cell.clone(), (lost.fate, disk));
            // If this is forgotten, the disk stays listed until an operator accepts its loss.
            write(replica, NOTE, &self.0).ok();
        }
    }

    /// The listed disks that are in service again, and have nothing left to send.
    pub fn returned(&self, lost: &LostDisks, map: &Map, fleet: &Fleet) -> Vec<LostDisk> {
        let is_back = |LostDisk { cell, fate }: &LostDisk| {
            let disk = map.cell(cell).and_then(|now| now.disk);
            let is_same = disk.is_some_and(|disk| self.0.get(cell) == Some(&(*fate, disk)));
            let is_level = fleet.cells.get(cell).is_some_and(|it| {
                it.is_linked && !(it.is_merging || it.has_unsent_writes || it.has_sole_writes || it.lacks_a_home)
            });
            is_same && is_level && fleet.losses.iter().all(|loss| loss.cell != *cell)
        };
        lost.unaccepted().map(|(disk, _)| disk.clone()).filter(is_back).collect()
    }
}
