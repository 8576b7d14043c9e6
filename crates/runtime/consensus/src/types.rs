//! What Raft orders, and who takes part.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use cellmesh_crdt::CellId;
use cellmesh_map::{Change, Map, Refusal};
use openraft::type_config::alias::LogIdOf;
use serde::{Deserialize, Serialize};

/// One disk of one cell. An empty or old disk takes a new id, so Raft meets it as a stranger with no promises.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoterId {
    pub cell: CellId,
    pub disk: u64,
}

impl fmt::Display for VoterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:x}", self.cell, self.disk)
    }
}

/// One founding of the Raft group. A cell that hears of a later one forgets its log and joins that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    /// The generation of the maps that it commits.
    pub generation: u64,
    /// Decides between two foundings that did not know of each other.
    pub tie_break: u64,
}

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Changes the map.
    Change(Change),
    /// Takes this map, if it is newer: the first one, or one that a lost majority had committed.
    Adopt(Arc<Map>),
    /// Changes nothing, but needs a leader.
    Wake,
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Change(change) => write!(formatter, "{change:?}"),
            Self::Adopt(map) => write!(formatter, "adopt map {}", map.version()),
            Self::Wake => formatter.write_str("wake"),
        }
    }
}

/// The map's version after a command.
pub type Outcome = Result<u64, Refusal>;

openraft::declare_raft_types!(
    /// Binds openraft to the types above.
    pub Types: D = Command, R = Outcome, NodeId = VoterId, Node = openraft::EmptyNode
);

/// The state machine's whole state, which is also its snapshot.
pub type MapState = Option<Arc<Map>>;

/// For each disk, the number of writes that it is known to have made.
pub type Stamps = BTreeMap<VoterId, u64>;

/// Where a log ends. Of two logs, the one with the later end has every committed entry of the other.
pub type LogEnd = (Option<Group>, Option<LogIdOf<Types>>);
