//! The disks that are gone or have gone back, with whatever they had not yet sent.
//!
//! No other cell can know what that was, so each of them may have taken writes with it. Such events are rare, and every
//! cell keeps them all and passes them on to each peer.

use cellmesh_crdt::{Actor, CellId, RING, Spans};
use cellmesh_map::Map;
use itertools::Itertools;

pub use crate::wire::fleet::{Fate, Finding, LostDisk, LostDisks};

/// A stolen cell could make up any number.
const KEPT_PER_CELL: usize = 8;

impl Fate {
    /// As operators see it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Replaced(_) => "replaced",
            Self::Retired(_) => "retired",
            Self::Restored(_) => "restored",
            Self::Damaged(_) => "damaged",
        }
    }

    /// Whether only its own cell can tell, and not the map.
    pub(super) fn is_found_by_its_cell(self) -> bool {
        matches!(self, Self::Restored(_) | Self::Damaged(_))
    }
}

impl FromIterator<(LostDisk, Finding)> for LostDisks {
    fn from_iter<I: IntoIterator<Item = (LostDisk, Finding)>>(disks: I) -> Self {
        Self(disks.into_iter().collect())
    }
}

impl LostDisks {
    /// In order of cell.
    pub fn iter(&self) -> impl Iterator<Item = (&LostDisk, &Finding)> {
        self.0.iter()
    }

    /// Those that no operator has accepted yet.
    pub fn unaccepted(&self) -> impl Iterator<Item = (&LostDisk, &Finding)> {
        self.iter().filter(|(_, finding)| !finding.is_accepted)
    }

    /// Whether writes of this actor may have been lost, and are not given up.
    pub fn may_have_taken(&self, actor: Actor) -> bool {
        self.unaccepted().any(|(disk, _)| actor.is_of(&disk.cell))
    }

    /// The runs in which the cell found its disk restored or damaged.
    pub fn setbacks_of(&self, cell: &CellId) -> impl Iterator<Item = Actor> {
        self.0.keys().filter(move |disk| disk.cell == *cell).filter_map(|disk| match disk.fate {
            Fate::Restored(run) | Fate::Damaged(run) => Some(run),
            Fate::Replaced(_) | Fate::Retired(_) => None,
        })
    }

    /// Those that are missing from the others, or differ there.
    pub(super) fn beyond(&self, others: &Self) -> Self {
        let news = self.iter().filter(|(disk, finding)| others.0.get(disk) != Some(finding));
        news.map(|(disk, finding)| (disk.clone(), finding.clone())).collect()
    }

    /// Adds one that this cell has found, as its cell's latest whatever the clocks say. No map says what a
    /// restored cell has held since its backup.
    pub(super) fn find(&mut self, disk: LostDisk, earlier_map: Option<&Map>, heard_ms: Option<u64>, now_ms: u64) {
        let listed = |map: &Map| map.ranges_of(&disk.cell).map(|(range, _)| range.span()).collect();
        let spans = earlier_map.map_or_else(|| Spans::from_iter([RING.clone()]), listed);
        let earlier = self.iter().filter(|(other, _)| other.cell == disk.cell);
        let found_ms = earlier.map(|(_, finding)| finding.found_ms.saturating_add(1)).fold(now_ms, u64::max);
        if !self.0.contains_key(&disk) {
            self.learn(disk, Finding { spans, found_ms, heard_ms, is_accepted: false });
        }
    }

    /// Joins in what another cell says.
    pub(super) fn learn(&mut self, disk: LostDisk, told: Finding) {
        let cell = disk.cell.clone();
        let finding = self.0.entry(disk).or_insert_with(|| told.clone());
        *finding = Finding {
            spans: &finding.spans | &told.spans,
            found_ms: finding.found_ms.min(told.found_ms),
            heard_ms: finding.heard_ms.max(told.heard_ms),
            is_accepted: finding.is_accepted || told.is_accepted,
        };
        let of_cell = self.iter().filter(|(disk, _)| disk.cell == cell).collect_vec();
        let oldest = of_cell.iter().min_by_key(|(_, finding)| finding.found_ms).map(|(disk, _)| (*disk).clone());
        oldest.filter(|_| of_cell.len() > KEPT_PER_CELL).map(|oldest| self.0.remove(&oldest));
    }

    /// The disk has turned up, and took nothing with it.
    pub(super) fn strike(&mut self, disk: &LostDisk) {
        self.0.get_mut(disk).into_iter().for_each(|finding| finding.is_accepted = true);
    }

    pub(super) fn accept(&mut self, cell: &CellId) {
        self.0.iter_mut().filter(|(disk, _)| disk.cell == *cell).for_each(|(_, finding)| finding.is_accepted = true);
    }
}

/// The disks that the earlier map had, and that the later one has no more. One that was in no replica list counts only if its
/// cell stays, since it had the record of the writes that were forwarded.
pub(super) fn dropped_between(earlier: &Map, later: &Map) -> Vec<LostDisk> {
    let dropped = earlier.cells().filter(|was| was.disk.is_some()).filter_map(|was| {
        let now = later.cell(was.name()).filter(|now| now.disk != was.disk)?;
        let fate = if now.disk.is_some() { Fate::Replaced(now.announced) } else { Fate::Retired(now.announced) };
        let was_used = now.disk.is_some() || earlier.ranges_of(was.name()).next().is_some();
        was_used.then(|| LostDisk { cell: was.name().clone(), fate })
    });
    dropped.collect()
}
