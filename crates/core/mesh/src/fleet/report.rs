//! The fleet as one immutable value, and the questions that it answers together with the map.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::CellId;
use cellmesh_map::{Cell, Map, Slot, Standing, Stretch};

use super::{Program, Usage, Versions, Vitals};
pub use crate::wire::fleet::{Loss, Objection};

/// What is known of every cell. Linked core cells agree on it. A field cell knows only the cells that it dials.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    /// By name.
    pub cells: BTreeMap<CellId, Contact>,
    /// A field cell knows those in the ranges that it holds.
    pub losses: Vec<Loss>,
    /// The hash tags that holds were given as, such as `{east}`.
    pub tags: BTreeMap<Stretch, String>,
    /// What each cell has last told of itself.
    pub vitals: Arc<BTreeMap<CellId, Vitals>>,
    /// At a core cell: whether a change that is sent to it would be made.
    pub map_can_change: bool,
}

/// What is known of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// Whether working links lead to it.
    pub is_linked: bool,
    /// Whether those have a backlog.
    pub is_merging: bool,
    /// When a cell that is not linked was last heard, if ever.
    pub heard_ms: Option<u64>,
    /// What has still to cross its links, or what it was known to have unsent when it went dark.
    pub backlog_bytes: u64,
    /// How long its merge will take at the recent rate.
    pub seconds_left: u64,
    /// Whether it is known to have writes that no home has.
    pub has_unsent_writes: bool,
    /// Whether it has any cell's writes that no other home has, or said so just before it went dark.
    pub has_sole_writes: bool,
    /// Whether it is a linked field cell with a range in which it reaches no home, so that nobody hears of its writes there.
    pub lacks_a_home: bool,
    /// As last heard.
    pub versions: Versions,
    /// Whether it is a linked core cell whose disk is full or has failed.
    pub is_unwritable: bool,
    /// Whether it is a linked core cell whose disk or processor keeps holding up requests.
    pub is_slow: bool,
    /// Whether it is a linked field cell whose writes wait for a higher quota of knowledge.
    pub is_put_off: bool,
    /// If it is a linked field cell with a daily quota, or is behind one that has reached its own.
    pub usage: Option<Usage>,
}

impl Contact {
    /// Whether it has reached that.
    pub fn is_at_quota(&self) -> bool {
        self.usage.is_some_and(|usage| usage.is_at_quota)
    }
}

impl Fleet {
    /// The cells in service that are not known to speak this protocol. One that has never run will get the latest release.
    pub fn cells_before<'a>(&self, protocol: u8, map: &'a Map) -> Vec<&'a CellId> {
        let is_old = |cell: &&Cell| match self.cells.get(cell.name()).map(|it| it.versions.program).unwrap_or_default()
        {
            Program::Unknown => cell.announced > 0,
            Program::Outdated => true,
            Program::Of(release) => release.protocol < protocol,
        };
        map.cells().filter(|cell| !cell.is_retired()).filter(is_old).map(Cell::name).collect()
    }

    /// Whether a core cell in service has last been seen with a protocol before this release's.
    pub fn has_earlier_core_cell(&self, map: &Map) -> bool {
        let (latest, is_in_core) =
            (cellmesh_crdt::protocol::latest(), |cell: &Cell| cell.is_core() && !cell.is_retired());
        self.cells.iter().any(|(name, contact)| {
            contact.versions.program.release().is_some_and(|it| it.protocol < latest)
                && map.cell(name).is_some_and(is_in_core)
        })
    }

    /// Whether working links are known to lead to the cell.
    pub fn is_linked(&self, name: &CellId) -> bool {
        self.cells.get(name).is_some_and(|contact| contact.is_linked)
    }

    /// For how long the cell has been heard with unsent writes, of which no piece has arrived.
    pub fn stalled_seconds(&self, name: &CellId) -> u64 {
        self.vitals.get(name).filter(|_| self.is_linked(name)).map_or(0, |vitals| vitals.stalled_seconds)
    }

    /// What is known to stand in the way of retiring the cell. That there is nothing proves nothing.
    pub fn objection_to_retiring(&self, map: &Map, name: &CellId) -> Option<Objection> {
        let contact = self.cells.get(name).copied().unwrap_or_default();
        let is_draining = map.cell(name).is_some_and(is_drained) && map.ranges_of(name).next().is_some();
        if is_draining && !contact.has_unsent_writes {
            return Some(Objection::StillDraining(name.clone()));
        }
        if contact.has_unsent_writes || contact.has_sole_writes {
            return Some(Objection::UnsentWrites(name.clone()));
        }
        contact.lacks_a_home.then(|| Objection::LacksAHome(name.clone()))
    }

    /// Whether a new home of the slot is filling, or an old one is handing over.
    ///
    /// An old home that is dark does not count unless it is being drained or is known to have unsent writes, since
    /// moving a dead cell's slots must end.
    pub fn is_moving(&self, map: &Map, slot: &Slot) -> bool {
        let is_awaited = |name: &CellId| {
            self.cells.get(name).is_none_or(|contact| contact.is_linked || contact.has_unsent_writes)
                || map.cell(name).is_some_and(is_drained)
        };
        map.is_filling(slot) || map.former_homes(slot).into_iter().any(is_awaited)
    }
}

fn is_drained(cell: &Cell) -> bool {
    cell.standing == Standing::Drained
}
