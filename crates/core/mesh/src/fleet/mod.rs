//! Keeps track of every cell: who is linked or dark, who has unsent writes, and whose were lost.
//!
//! Core cells share a board of facts that join in any order, by way of the voters. It needs no majority, and field
//! links carry none of it. A field cell keeps a board of its own links. An idle cluster says nothing.

mod answering;
mod board;
mod calls;
mod cuts;
mod duties;
mod held_back;
mod line;
mod links;
mod lost_disks;
mod memories;
mod orders;
mod parts;
mod quorums;
mod report;
mod retired_disks;
mod roster;
mod rows;
mod sole;
mod table;
mod telling;
mod unsent;
mod versions;
mod vitals;

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{CellId, Knowledge, Now};
use cellmesh_map::{Cell, Map, Member, Range, Version};
use cellmesh_replica::Replica;

pub(crate) use self::answering::Answering;
pub use self::links::{LinkBacklog, Usage};
pub use self::lost_disks::{Fate, Finding, LostDisk, LostDisks};
pub(crate) use self::orders::Orders;
pub use self::parts::TransactionNotes;
pub use self::report::{Contact, Fleet, Loss, Objection};
pub(crate) use self::roster::{LOST_DISKS_NOTE, Roster};
pub use self::rows::Row;
pub use self::versions::{Program, Release, Versions};
pub use self::vitals::{CHECKUP_PERIOD, Checkup};
use crate::notebook::State;
use crate::peers::{Dials, Peer};
pub(crate) use crate::wire::fleet::Message;
pub use crate::wire::fleet::Vitals;

/// The rest of the cell, as the roster needs it.
struct Surroundings<'a> {
    own: &'a Cell,
    release: Release,
    memory_bytes: Option<u64>,
    map: &'a Arc<Map>,
    peers: &'a BTreeMap<CellId, Peer>,
    dials: &'a Dials,
    /// Over how many links it reaches its homes.
    hops: Option<u8>,
    replica: &'a Replica,
    notes: &'a State,
    /// What is on its disk.
    known: Arc<Knowledge>,
    now: Now,
}

impl Surroundings<'_> {
    fn is_home_of(&self, range: &Range) -> bool {
        range.member(self.own.name()).is_some_and(Member::is_staying_home)
    }

    fn has_replaced_disk(&self) -> bool {
        self.own.disk.is_some_and(|disk| disk != self.notes.disk)
    }

    /// The version that announced the disk that the linked cell runs on, if the map has that disk.
    fn announced(&self, cell: &CellId) -> Option<Version> {
        let disk = self.peers.get(cell)?.disk?;
        self.map.cell(cell).filter(|cell| cell.disk == Some(disk)).map(|cell| cell.announced)
    }
}
