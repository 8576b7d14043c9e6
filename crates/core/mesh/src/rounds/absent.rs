//! The replicas that answer no roll call, and may yet bring a longer life: the dark ones, and those that were lost.
//!
//! A retired cell may be admitted, and a replaced or restored disk come back, within the horizon. No roll call waits for either. So
//! each home keeps the expired keys that the range had at the loss, for that much running time. A restored home, and voters that
//! are founded again, may have forgotten a replica, and do the same. No wait ends while the map awaits field cells.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Position, Vector};
use cellmesh_map::{Map, Range, Stretch, Version};
use cellmesh_replica::{Note, Replica};
use serde::{Deserialize, Serialize};

use super::reports::Reports;
use crate::NotebookError;
use crate::fleet::{Fate, LostDisks, Roster};
use crate::local::Local;
use crate::notebook::{decode, encode};

const NOTE_PREFIX: &str = "mesh/lost-replica/";

/// An empty list. Release 0.4.0 stored a loss without its last field.
const NO_CELLS: &[u8] = &[0];

/// The wait is saved this many times on its way, so a restart makes it only a little longer.
const SAVES_PER_WAIT: u32 = 64;

/// What such replicas may have, besides what the others report to have passed to the dark ones.
#[derive(Clone, Default)]
pub(super) struct Absent {
    /// A cell has its own writes, by whatever way they came here.
    cells: Vec<CellId>,
    lost: Vector,
    /// For how much longer keys are kept for a lost one.
    pub time_left: Duration,
}

impl Absent {
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.lost.is_empty()
    }

    pub fn may_have(&self, dot: Dot) -> bool {
        dot.sequence > 0 && (self.lost.has(dot) || self.cells.iter().any(|cell| dot.actor.is_of(cell)))
    }
}

/// A range's last loss of a replica.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Loss {
    stretch: Stretch,
    wiped: Version,
    waited: Duration,
    /// What the range had at the first roll call after it.
    known: Option<Vector>,
    /// The replicas that have answered none since. The lost one may have had writes from them, which `known` lacks.
    unheard: Vec<CellId>,
}

pub(super) struct Losses {
    /// By the first position of their range, each with the uptime until which its wait has been counted.
    by_start: BTreeMap<Position, (Loss, Duration)>,
    has_noted_restore: bool,
    disks: Arc<LostDisks>,
}

impl Losses {
    pub fn read(replica: &Replica) -> Result<Self, NotebookError> {
        let notes = replica.notes(NOTE_PREFIX.as_bytes(), &[], usize::MAX)?;
        let losses = notes.iter().map(|(_, value)| decode::<Loss>(&[value, NO_CELLS].concat(), NOTE_PREFIX));
        let losses = losses.map(|loss| loss.map(|loss| (loss.stretch.start, (loss, Duration::ZERO))));
        Ok(Self { by_start: losses.collect::<Result<_, _>>()?, has_noted_restore: false, disks: Arc::default() })
    }

    /// Notes new losses in this cell's ranges, and counts the waits. What the log refuses is tried again.
    pub fn follow(&mut self, map: &Map, roster: &Roster, local: &Local) {
        let is_restored = roster.has_noted_restore;
        self.disks = roster.lost_disks.clone();
        let (horizon, uptime) = (local.config.rounds.horizon, local.now.uptime);
        let waited_max = if map.awaits_field_cells() { horizon - horizon / SAVES_PER_WAIT } else { Duration::MAX };
        let ranges = local.listed.iter().map(|stretch| map.range_at(stretch.start));
        let (is_newly_restored, mut changed) = (is_restored && !self.has_noted_restore, Vec::new());
        for range in ranges {
            let (stretch, wiped) = (range.stretch, self.last_loss(map, range));
            match self.of(map, range).filter(|_| !is_newly_restored) {
                Some((loss, _)) if loss.waited >= horizon && loss.known.is_some() => {
                    changed.push(Loss { stretch, known: None, unheard: Vec::new(), ..*loss })
                }
                Some((loss, at)) if loss.waited < horizon && uptime >= *at + horizon / SAVES_PER_WAIT => {
                    changed.push(Loss { stretch, waited: waited_max.min(loss.waited + (uptime - *at)), ..loss.clone() })
                }
                Some((loss, _)) if loss.stretch != stretch => changed.push(Loss { stretch, ..loss.clone() }),
                Some(_) => {}
                None if let Some(waited) = self.waited_in_parts(stretch, wiped).filter(|_| !is_newly_restored) => {
                    changed.push(Loss { stretch, wiped, waited, known: None, unheard: Vec::new() })
                }
                None if wiped == 0 && !is_newly_restored => {}
                None => changed.push(Loss { stretch, wiped, waited: Duration::ZERO, known: None, unheard: Vec::new() }),
            }
        }
        self.has_noted_restore |= self.save(changed, local) && is_restored;
    }

    /// Whether the range keeps expired keys for a lost replica.
    pub fn is_waiting(&self, map: &Map, range: &Range, local: &Local) -> bool {
        let found = self.of(map, range);
        found.map_or_else(|| self.last_loss(map, range) > 0, |(loss, _)| loss.waited < local.config.rounds.horizon)
    }

    /// The least wait among the ranges that were joined to this one, unless it has had a later loss.
    fn waited_in_parts(&self, stretch: Stretch, wiped: Version) -> Option<Duration> {
        let parts = self.by_start.range(stretch.positions()).map(|(_, (loss, _))| loss);
        let has_no_later = parts.clone().map(|loss| loss.wiped).max() == Some(wiped);
        parts.map(|loss| loss.waited).min().filter(|_| has_no_later)
    }

    /// The absent replicas of a range whose roll call has just been settled.
    pub fn absent(&mut self, map: &Map, range: &Range, reports: &Reports, local: &Local) -> Absent {
        let has_answered =
            |cell| reports.get(range, cell).is_some_and(|it| Some(it.roll_call) == range.rounds.roll_call);
        let dark = range.members().iter().map(|member| &member.cell).filter(|cell| !has_answered(cell));
        let mut absent = Absent { cells: dark.cloned().collect(), ..Absent::default() };
        let loss = self.of(map, range).map(|(loss, _)| loss.clone());
        if self.is_waiting(map, range, local) {
            absent.time_left = local.config.rounds.horizon - loss.as_ref().map_or(Duration::ZERO, |loss| loss.waited);
            let known = local.replica.latest(&range.span()).0.most(&range.span());
            let (lost, unheard) = match &loss {
                Some(Loss { known: Some(lost), unheard, .. }) => add_heard(lost, unheard, &known, &absent.cells, range),
                _ => (known, absent.cells.clone()),
            };
            absent.lost = lost.clone();
            absent.cells.extend(map.cells().filter(|cell| cell.is_retired()).map(|cell| cell.name().clone()));
            let news = loss.filter(|loss| loss.known.is_none() || loss.unheard != unheard);
            let news = news.map(|loss| Loss { stretch: range.stretch, known: Some(lost), unheard, ..loss });
            self.save(Vec::from_iter(news), local);
        }
        absent
    }

    /// The version at which the range last lost a replica, one was restored or the voters were founded again, or 0.
    fn last_loss(&self, map: &Map, range: &Range) -> Version {
        let restored = range.members().iter().filter(|it| range.field_term(&it.cell) > it.since).map(|it| &it.cell);
        // Once a restored cell has left, the map tells only of that.
        let ever_restored = self.disks.iter().filter(|(disk, _)| matches!(disk.fate, Fate::Restored(_)));
        let terms = restored.chain(ever_restored.map(|(disk, _)| &disk.cell)).map(|cell| range.field_term(cell));
        let of_homes = range.lost_homes().iter().map(|home| home.version);
        terms.chain(of_homes).fold(range.wiped.max(map.founded_at()), Version::max)
    }

    /// The loss of this range, or of the one that it was split from.
    fn of(&self, map: &Map, range: &Range) -> Option<&(Loss, Duration)> {
        let (_, found) = self.by_start.range(..=range.stretch.start).next_back()?;
        (found.0.stretch.end >= range.stretch.end && found.0.wiped == self.last_loss(map, range)).then_some(found)
    }

    /// Returns whether there were any, and the log took them.
    fn save(&mut self, losses: Vec<Loss>, local: &Local) -> bool {
        let name = |start: &Position| format!("{NOTE_PREFIX}{start}").into();
        let within = |loss: &Loss| self.by_start.range(loss.stretch.start..=loss.stretch.end).map(|(start, _)| *start);
        let replaced = losses.iter().flat_map(|loss| within(loss).filter(|start| *start != loss.stretch.start));
        let replaced = Vec::from_iter(replaced);
        let removals = replaced.iter().map(|start| Note { name: name(start), value: None });
        let notes =
            losses.iter().map(|loss| Note { name: name(&loss.stretch.start), value: Some(encode(loss).into()) });
        let is_saved = !losses.is_empty() && local.replica.put_notes(removals.chain(notes).collect()).is_ok();
        if is_saved {
            replaced.iter().for_each(|start| _ = self.by_start.remove(start));
            self.by_start.extend(losses.into_iter().map(|loss| (loss.stretch.start, (loss, local.now.uptime))));
        }
        is_saved
    }
}

/// What a lost replica may have had and who is still unheard, after a roll call that these cells have not answered.
fn add_heard(
    lost: &Vector,
    unheard: &[CellId],
    known: &Vector,
    absent: &[CellId],
    range: &Range,
) -> (Vector, Vec<CellId>) {
    let (dark, heard): (Vec<_>, Vec<_>) = unheard.iter().cloned().partition(|cell| absent.contains(cell));
    if heard.is_empty() {
        return (lost.clone(), dark);
    }
    // A replica that never lost a disk brings all its own writes when it answers. Any other writes may have come just now.
    let members = range.members().iter().map(|member| &member.cell);
    let speakers = Vec::from_iter(members.filter(|cell| !heard.contains(cell) && !range.has_ended_term(cell)));
    let brought = known.dots().filter(|dot| !speakers.iter().any(|cell| dot.actor.is_of(cell)));
    // One that has left without an answer may have handed its writes to a dark home.
    let has_any_left = heard.iter().any(|cell| range.member(cell).is_none());
    (lost.join(&brought.collect()), if has_any_left { absent.to_vec() } else { dark })
}
