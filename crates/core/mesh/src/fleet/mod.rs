//! Keeps track of every cell: who is linked or dark, who has unsent writes, and whose were lost.
//!
//! Core cells share a board of facts that join in any order, by way of the voters. It needs no majority, and field
//! links carry none of it. A field cell keeps a board of its own links. An idle cluster says nothing.

mod board;
mod duties;
mod line;
mod links;
mod lost_disks;
mod parts;
mod report;
mod retired_disks;
mod roster;
mod rows;
mod sole;
mod table;
mod telling;
mod unsent;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Actor, CellId, Knowledge, Now, Packed};
use cellmesh_map::{Cell, Map, Member, Range, Revision, Version};
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

use self::board::Facts;
pub use self::links::LinkBacklog;
pub use self::lost_disks::{Fate, Finding, LostDisk, LostDisks};
pub use self::parts::TransactionNotes;
pub use self::report::{Contact, Fleet, Loss, Objection};
pub(crate) use self::roster::Roster;
pub use self::roster::UNSENT_WRITES_KNOWN_AFTER;
pub use self::rows::Row;
use self::unsent::Hearsay;
pub use self::versions::{Program, Release, Versions};
use crate::peers::{Dials, Peer};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// From one core cell to another.
    Facts(Facts),
    /// The sender has saved these writes of its own.
    Saved(#[serde(with = "Packed")] Knowledge),
    /// At the start of a link: all the writes of its own that the sender has.
    Own(#[serde(with = "Packed")] Knowledge),
    /// From a field cell: the writes that it knows itself or its neighbours to have saved, and does not have.
    Hearsay(Hearsay),
    /// The sender has noted those.
    Noted(Hearsay),
    /// You once had these writes of your own, and I lack them.
    Expected(#[serde(with = "Packed")] Knowledge),
    /// The sender no longer has all of those, of these runs.
    Forgotten(Vec<Actor>),
    /// The field cells that reach the core by way of the sender.
    Relayed(BTreeSet<CellId>),
    /// The names of the tags that the sender, a field cell, holds.
    Tags(Vec<String>),
    /// To a field cell: all the losses in what it holds.
    Losses(Vec<Loss>),
    /// Those that the sender has not told on this link yet.
    LostDisks(LostDisks),
    /// In place of those, from a field cell to a core cell: the disks that their own cells found to be a copy or damaged.
    Found(Vec<LostDisk>),
    /// From a field cell: the revision of its settings and its program, and those of the cells that reach the core by way of it.
    Versions(BTreeMap<CellId, (Revision, Program)>),
}

/// The rest of the cell, as the roster needs it.
struct Surroundings<'a> {
    own: &'a Cell,
    release: Release,
    map: &'a Arc<Map>,
    peers: &'a BTreeMap<CellId, Peer>,
    dials: &'a Dials,
    /// Over how many links it reaches its homes.
    hops: Option<u8>,
    replica: &'a Replica,
    /// What is on its disk.
    known: Arc<Knowledge>,
    now: Now,
}

impl Surroundings<'_> {
    fn is_home_of(&self, range: &Range) -> bool {
        range.member(self.own.name()).is_some_and(Member::is_staying_home)
    }

    /// The version that announced the disk that the linked cell runs on, if the map has that disk.
    fn announced(&self, cell: &CellId) -> Option<Version> {
        let disk = self.peers.get(cell)?.disk?;
        self.map.cell(cell).filter(|cell| cell.disk == Some(disk)).map(|cell| cell.announced)
    }
}
