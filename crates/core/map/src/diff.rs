//! Versioned diffs, by which the map reaches the cells that do not vote.
//!
//! Each entry carries the version that last changed it. So the latest map alone gives the diff from any older one: no
//! history is kept, and a cell that was dark for days gets each changed entry once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cellmesh_crdt::Position;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::map::BRANCH_SHIFT;
use crate::policy::Policy;
use crate::{Cell, ClusterId, Map, Range, Slot, Stretch, Version};

/// All that changed in a map after one version. The diff since version 0 is the whole map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diff {
    cluster: ClusterId,
    since: Version,
    version: Version,
    policy: Option<Arc<Policy>>,
    cells: Vec<Arc<Cell>>,
    slots: Vec<Arc<Slot>>,
    /// A range that was not rebuilt lists only its changed members, since hundreds of cells may hold it.
    ranges: Vec<Arc<Range>>,
    pins: Vec<(u16, Version)>,
    tokens: Vec<(u64, Version)>,
}

/// Why a diff cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiffError {
    /// It comes from another cluster.
    #[error("the map is of another cluster")]
    OtherCluster,
    /// It starts from a version that this cell has not reached.
    #[error("the diff starts at version {0}, which this cell does not have")]
    Gap(Version),
    /// Its result breaks one of the map's invariants.
    #[error("the map is malformed: {0}")]
    Malformed(&'static str),
}

impl Diff {
    /// Whether it needs no earlier map.
    pub fn is_whole(&self) -> bool {
        self.since == 0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.policy.is_none()
            && self.cells.is_empty()
            && self.slots.is_empty()
            && self.ranges.is_empty()
            && self.pins.is_empty()
            && self.tokens.is_empty()
    }

    /// The later of the diff's map and the given one, which may be of any version from the diff's start on.
    pub fn apply_to(&self, old: Option<&Map>) -> Result<Map, DiffError> {
        let mut map = match (old, &self.policy) {
            (Some(old), _) if old.cluster != self.cluster => return Err(DiffError::OtherCluster),
            (Some(old), _) if old.version >= self.version => return Ok(old.clone()),
            (_, Some(policy)) if self.since == 0 => Map::blank(self.cluster, 0, policy.clone()),
            (Some(old), _) if old.version >= self.since => old.clone(),
            _ => return Err(DiffError::Gap(self.since)),
        };
        if let Some(policy) = &self.policy {
            map.policy = policy.on_top_of(&map.policy);
        }
        map.cells.extend(self.cells.iter().map(|cell| (cell.name().clone(), cell.clone())));
        self.slots.iter().for_each(|slot| map.put_slot(slot.clone()));
        for range in &self.ranges {
            let mut range = range.clone();
            if let Some(old) = map.ranges.get(&range.stretch.start).filter(|_| range.rebuilt <= self.since) {
                let range = Arc::make_mut(&mut range);
                for member in Vec::from(std::mem::replace(&mut range.members, old.members.clone())) {
                    range.put(member);
                }
            }
            map.put_range(range);
        }
        if !self.pins.is_empty() {
            Arc::make_mut(&mut map.pins).extend(self.pins.iter().copied());
        }
        let old_version = std::mem::replace(&mut map.version, self.version);
        for (token, version) in self.tokens.iter().filter(|(_, version)| *version > old_version) {
            map.remember_token(*token, *version);
        }
        self.check(&map).map_err(DiffError::Malformed)?;
        Ok(map)
    }

    /// Checks what the map's look-ups rely on, so that bad bytes from a peer cannot make one panic.
    fn check(&self, map: &Map) -> Result<(), &'static str> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        require(tiles_ring(map.slots().map(|slot| slot.stretch)), "its slots do not tile the ring")?;
        require(tiles_ring(map.ranges().map(|range| range.stretch)), "its ranges do not tile the ring")?;
        require(map.slots.keys().all(|start| map.ranges.contains_key(start)), "a range crosses a slot's border")?;
        let is_sorted = |range: &Arc<Range>| range.members().iter().tuple_windows().all(|(a, b)| a.cell < b.cell);
        require(self.ranges.iter().all(is_sorted), "a replica list is out of order")?;
        let members = self.ranges.iter().flat_map(|range| range.members()).map(|member| &member.cell);
        let mut names = self.slots.iter().flat_map(|slot| &slot.homes).chain(members).chain(map.voters());
        require(names.all(|name| map.cells.contains_key(name)), "it names a cell that it does not describe")
    }
}

fn tiles_ring(mut stretches: impl Iterator<Item = Stretch>) -> bool {
    let follow = |next: Option<Position>, stretch: Stretch| (next == Some(stretch.start)).then(|| stretch.next());
    stretches.try_fold(Some(Position(0)), follow) == Some(None)
}

impl Map {
    pub(crate) fn blank(cluster: ClusterId, version: Version, policy: Arc<Policy>) -> Self {
        let (cells, slots, ranges) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        Self { cluster, version, policy, cells, slots, ranges, pins: Arc::default(), tokens: VecDeque::new() }
    }

    /// Whether anything has changed after this version but for what field cells hold, and collection.
    pub fn has_news_for_all_since(&self, since: Version) -> bool {
        let is_news = |cell: &Cell| {
            cell.is_core() || cell.disk.is_none() || cell.announced > since || !cell.spec.neighbors.is_empty()
        };
        let has_other_homes = |range: &Range| range.wiped > since || range.homes().any(|home| home.changed > since);
        self.policy.changed > since
            || self.slots().any(|slot| slot.changed > since)
            || self.cells.values().any(|cell| cell.changed > since && is_news(cell))
            || self.ranges().any(|range| range.changed > since && has_other_homes(range))
            || self.pins.values().any(|version| *version > since)
    }

    /// What a cell with that version needs to reach this one.
    pub fn diff_since(&self, since: Version) -> Diff {
        // A map of an earlier branch may have changes that this one never had.
        let since = if since >> BRANCH_SHIFT == self.version >> BRANCH_SHIFT { since } else { 0 };
        let changed_part = |range: &Arc<Range>| {
            if range.rebuilt > since {
                return range.clone();
            }
            let mut range = Range::clone(range);
            range.members.edit(|all| all.retain(|member| member.changed > since));
            Arc::new(range)
        };
        Diff {
            cluster: self.cluster,
            since,
            version: self.version,
            policy: (self.policy.changed > since).then(|| self.policy.news_since(since)),
            cells: self.cells.values().filter(|cell| cell.changed > since).cloned().collect(),
            slots: self.slots.values().filter(|slot| slot.changed > since).cloned().collect(),
            ranges: self.ranges.values().filter(|range| range.changed > since).map(changed_part).collect(),
            pins: self.pins.iter().map(|(slot, version)| (*slot, *version)).filter(|pin| pin.1 > since).collect(),
            tokens: self.tokens.iter().filter(|(_, version)| *version > since).copied().collect(),
        }
    }
}
