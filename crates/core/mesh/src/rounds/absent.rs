//! The replicas that answer no roll call, and may yet bring a longer life: the dark ones, and those that were lost.
//!
//! A retired cell may be admitted, and a replaced disk restored, within the horizon. No roll call waits for either. So
//! each home keeps the expired keys that the range had at the loss, for that much running time.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Position, Vector};
use cellmesh_map::{Map, Range, Stretch, Version};
use cellmesh_replica::{Note, Replica};
use serde::{Deserialize, Serialize};

use super::reports::Reports;
use crate::NotebookError;
use crate::local::Local;
use crate::notebook::{decode, encode};

const NOTE_PREFIX: &str = "mesh/lost-replica/";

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
}

/// By the first position of their range, each with the uptime until which its wait has been counted.
pub(super) struct Losses(BTreeMap<Position, (Loss, Duration)>);

impl Losses {
    pub fn read(replica: &Replica) -> Result<Self, NotebookError> {
        let notes = replica.notes(NOTE_PREFIX.as_bytes(), &[], usize::MAX)?;
        let losses = notes.iter().map(|(_, value)| decode::<Loss>(value, NOTE_PREFIX));
        let losses = losses.map(|loss| loss.map(|loss| (loss.stretch.start, (loss, Duration::ZERO))));
        losses.collect::<Result<_, _>>().map(Self)
    }

    /// Notes new losses in this cell's ranges, and counts the waits. What the log refuses is tried again.
    pub fn follow(&mut self, map: &Map, local: &Local) {
        let (horizon, uptime) = (local.config.rounds.horizon, local.now.uptime);
        let ranges = local.listed.iter().map(|stretch| map.range_at(stretch.start)).filter(|range| range.wiped > 0);
        let mut changed = Vec::new();
        for range in ranges {
            let (stretch, wiped) = (range.stretch, range.wiped);
            match self.of(range) {
                Some((loss, _)) if loss.waited >= horizon && loss.known.is_some() => {
                    changed.push(Loss { stretch, known: None, ..*loss })
                }
                Some((loss, at)) if loss.waited < horizon && uptime >= *at + horizon / SAVES_PER_WAIT => {
                    changed.push(Loss { stretch, waited: loss.waited + (uptime - *at), ..loss.clone() })
                }
                Some((loss, _)) if loss.stretch != stretch => changed.push(Loss { stretch, ..loss.clone() }),
                Some(_) => {}
                None => changed.push(Loss { stretch, wiped, waited: Duration::ZERO, known: None }),
            }
        }
        self.save(changed, local);
    }

    /// The absent replicas of a range whose roll call has just been settled.
    pub fn absent(&mut self, map: &Map, range: &Range, reports: &Reports, local: &Local) -> Absent {
        let has_answered =
            |cell| reports.get(range, cell).is_some_and(|it| Some(it.roll_call) == range.rounds.roll_call);
        let dark = range.members().iter().map(|member| &member.cell).filter(|cell| !has_answered(cell));
        let mut absent = Absent { cells: dark.cloned().collect(), ..Absent::default() };
        let loss = self.of(range).map(|(loss, _)| loss.clone());
        if range.wiped > 0 && loss.as_ref().is_none_or(|loss| loss.waited < local.config.rounds.horizon) {
            absent.time_left = local.config.rounds.horizon - loss.as_ref().map_or(Duration::ZERO, |loss| loss.waited);
            let known = loss.as_ref().and_then(|loss| loss.known.clone());
            absent.lost = known.unwrap_or_else(|| local.replica.latest(&range.span()).0.most(&range.span()));
            absent.cells.extend(map.cells().filter(|cell| cell.is_retired()).map(|cell| cell.name().clone()));
            let news = loss.filter(|loss| loss.known.is_none());
            let news = news.map(|loss| Loss { stretch: range.stretch, known: Some(absent.lost.clone()), ..loss });
            self.save(Vec::from_iter(news), local);
        }
        absent
    }

    /// The loss of this range, or of the one that it was split from.
    fn of(&self, range: &Range) -> Option<&(Loss, Duration)> {
        let (_, found) = self.0.range(..=range.stretch.start).next_back()?;
        (found.0.stretch.end >= range.stretch.end && found.0.wiped == range.wiped).then_some(found)
    }

    fn save(&mut self, losses: Vec<Loss>, local: &Local) {
        let name = |start: &Position| format!("{NOTE_PREFIX}{start}").into();
        let within = |loss: &Loss| self.0.range(loss.stretch.start..=loss.stretch.end).map(|(start, _)| *start);
        let replaced = losses.iter().flat_map(|loss| within(loss).filter(|start| *start != loss.stretch.start));
        let replaced = Vec::from_iter(replaced);
        let removals = replaced.iter().map(|start| Note { name: name(start), value: None });
        let notes =
            losses.iter().map(|loss| Note { name: name(&loss.stretch.start), value: Some(encode(loss).into()) });
        if !losses.is_empty() && local.replica.put_notes(removals.chain(notes).collect()).is_ok() {
            replaced.iter().for_each(|start| _ = self.0.remove(start));
            self.0.extend(losses.into_iter().map(|loss| (loss.stretch.start, (loss, local.now.uptime))));
        }
    }
}
