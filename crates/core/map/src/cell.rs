//! What the map records about one cell.

use cellmesh_crdt::{CellId, Span, Spans, Tier};
use serde::{Deserialize, Serialize};

use crate::{Stretch, Version};

/// Names one life of a cell's data folder. It is drawn at random when the cell starts with none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// A cell as the cluster file describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSpec", into = "StoredSpec")]
pub struct CellSpec {
    /// Its name.
    pub name: CellId,
    /// Core or field.
    pub tier: Tier,
    /// A slot's copies go to different zones where possible, and a field cell prefers a home in its own.
    pub zone: Option<String>,
    /// Where other cells can dial it.
    pub peer: Option<String>,
    /// What a field cell holds when it is added or admitted again. Its present holds are in the replica lists.
    pub holds: Vec<Stretch>,
    /// The field cells that it dials, and syncs with while either reaches no home.
    pub neighbors: Vec<CellId>,
    /// The bytes a second that syncing may use each way on each of its links.
    pub sync_limit: Option<u64>,
    /// The host and port at which a core cell serves cluster clients.
    pub cluster_address: Option<(String, u16)>,
}

#[derive(Serialize, Deserialize)]
struct StoredSpec(CellId, Tier, Option<String>, Option<String>, Vec<Stretch>, Vec<CellId>, Extras);

/// The first two are stored like an `Option`, as releases up to 0.2.0 stored the limit.
#[derive(Serialize, Deserialize)]
enum Extras {
    Nothing,
    Limit(u64),
    LimitAndAddress(Option<u64>, (String, u16)),
}

impl From<CellSpec> for StoredSpec {
    fn from(spec: CellSpec) -> Self {
        let extras = match spec.cluster_address {
            Some(address) => Extras::LimitAndAddress(spec.sync_limit, address),
            None => spec.sync_limit.map_or(Extras::Nothing, Extras::Limit),
        };
        Self(spec.name, spec.tier, spec.zone, spec.peer, spec.holds, spec.neighbors, extras)
    }
}

impl From<StoredSpec> for CellSpec {
    fn from(StoredSpec(name, tier, zone, peer, holds, neighbors, extras): StoredSpec) -> Self {
        let (sync_limit, cluster_address) = match extras {
            Extras::Nothing => (None, None),
            Extras::Limit(limit) => (Some(limit), None),
            Extras::LimitAndAddress(limit, address) => (limit, Some(address)),
        };
        Self { name, tier, zone, peer, holds, neighbors, sync_limit, cluster_address }
    }
}

impl CellSpec {
    /// A cell with no zone, address, holds or neighbours.
    pub fn new(name: &str, tier: Tier) -> Self {
        Self {
            name: name.into(),
            tier,
            zone: None,
            peer: None,
            holds: Vec::new(),
            neighbors: Vec::new(),
            sync_limit: None,
            cluster_address: None,
        }
    }

    /// What the permit for a field cell's first holds covers. Permits are stored, so this text never changes.
    pub fn holds_text(name: &CellId, holds: &[Stretch]) -> String {
        holds.iter().fold(format!("{name} holds"), |text, hold| format!("{text} {}-{}", hold.start, hold.end))
    }
}

/// What operators have decided about a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is in service.
    Admitted,
    /// It is a core cell that is to be the home of nothing.
    Drained,
    /// It is in no replica list, and no cell links to it.
    Retired,
}

/// One cell of the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// Its name, tier and addresses.
    pub spec: CellSpec,
    /// Its place among the cells of its tier, in the order in which they were added.
    pub number: u32,
    /// Whether it is in service.
    pub standing: Standing,
    /// The one disk that may exchange frames under this name. There is none before the cell's first start.
    pub disk: Option<DiskId>,
    /// The version that set `disk`.
    pub announced: Version,
    /// All that it was ever listed for. It may hand over old writes only there.
    pub granted: Spans,
    /// Whether the balancer has yet to give it its share.
    pub(crate) is_new: bool,
    pub(crate) changed: Version,
}

impl Cell {
    /// Its name.
    pub fn name(&self) -> &CellId {
        &self.spec.name
    }

    /// The version that last changed this entry.
    pub fn changed(&self) -> Version {
        self.changed
    }

    /// Whether it may speak of all of this span.
    pub fn was_granted(&self, span: &Span) -> bool {
        self.is_core() || self.granted.gaps(span).next().is_none()
    }

    /// Whether it is a core cell.
    pub fn is_core(&self) -> bool {
        self.spec.tier == Tier::Core
    }

    /// Whether it is shut out.
    pub fn is_retired(&self) -> bool {
        self.standing == Standing::Retired
    }

    /// Whether it was admitted again, and has yet to announce its disk.
    pub fn is_back(&self) -> bool {
        self.disk.is_none() && self.announced > 0 && !self.is_retired()
    }

    /// Whether slots may be placed on it.
    pub fn takes_slots(&self) -> bool {
        self.is_core() && self.standing == Standing::Admitted
    }

    /// Whether the map has what these settings say of the cell. Holds do not count, since operators change them.
    pub fn is_described_by(&self, spec: &CellSpec) -> bool {
        (&self.spec.zone, &self.spec.peer, &self.spec.neighbors) == (&spec.zone, &spec.peer, &spec.neighbors)
            && (self.spec.sync_limit, &self.spec.cluster_address) == (spec.sync_limit, &spec.cluster_address)
    }

    /// Whether both cells name the same zone.
    pub fn shares_zone(&self, other: &Self) -> bool {
        self.spec.zone.is_some() && self.spec.zone == other.spec.zone
    }
}
