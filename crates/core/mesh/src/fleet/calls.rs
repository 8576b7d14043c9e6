//! Asks a linked cell which writes it has saved.
//!
//! Its own news of them can stand in a link's queue for any time, so a lack of news shows nothing. An answer comes after it.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Dot, Knowledge, Span, Tier, Vector, protocol};

use super::line::Line;
use super::links::Sightings;
use super::telling::is_nearer_to_core;
use super::{Message, Surroundings};
pub(super) use crate::wire::fleet::Call;

/// The calls that this cell has made, each with its random number.
#[derive(Default)]
pub(crate) struct Calls(BTreeMap<CellId, (u64, Stage)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Due,
    Sent,
    Answered,
    /// The fleet shows what the answer said.
    Published,
}

impl Calls {
    /// It replaces an earlier call of that cell, whose answer may be too old.
    pub fn begin(&mut self, cell: CellId, number: u64) {
        self.0.insert(cell, (number, Stage::Due));
    }

    pub fn take_published(&mut self) -> Vec<CellId> {
        self.0.extract_if(.., |_, (_, stage)| *stage == Stage::Published).map(|(cell, _)| cell).collect()
    }

    /// A cell of 0.6 cannot be called. So until the upgrade is finished, a cell is judged by its own news alone.
    pub(super) fn take_due(&mut self, around: &Surroundings) -> Vec<Call> {
        if !around.replica.allows(protocol::V7) {
            self.advance(Stage::Due, Stage::Published);
        }
        self.advance(Stage::Due, Stage::Sent)
    }

    pub(super) fn note_published(&mut self) {
        self.advance(Stage::Answered, Stage::Published);
    }

    /// Returns whether that call was waiting for an answer.
    pub(super) fn note_answer(&mut self, call: &Call) -> bool {
        let open = self.0.get_mut(&call.cell).filter(|open| **open == (call.number, Stage::Sent));
        open.map(|(_, stage)| *stage = Stage::Answered).is_some()
    }

    fn advance(&mut self, from: Stage, to: Stage) -> Vec<Call> {
        let advance = |(cell, (number, stage)): (&CellId, &mut (u64, Stage))| {
            *stage = to;
            Call { cell: cell.clone(), number: *number, way: Vec::new() }
        };
        self.0.iter_mut().filter(|(_, (_, stage))| *stage == from).map(advance).collect()
    }
}

impl Call {
    /// Calls go only away from the core, and through no cell twice.
    pub(super) fn may_come_from(&self, peer: &CellId, around: &Surroundings) -> bool {
        let is_outward =
            around.peers[peer].tier == Tier::Core || (!around.own.is_core() && is_nearer_to_core(peer, around));
        is_outward && self.way.last() == Some(peer) && !self.way.contains(around.own.name())
    }

    /// A field cell can be stolen, so it answers only for itself and its neighbours.
    pub(super) fn may_be_answered_by(&self, peer: &CellId, around: &Surroundings) -> bool {
        around.peers[peer].tier == Tier::Core || around.map.neighborhood(peer).contains(&self.cell)
    }

    /// Those that its cell must bring to the core, in the ranges that list it: its own and its neighbours'.
    pub(super) fn writes_among(&self, known: &Knowledge, around: &Surroundings) -> Knowledge {
        let near = around.map.neighborhood(&self.cell);
        let is_near = |dot: &Dot| near.iter().any(|cell| dot.actor.is_of(cell));
        let within = |span: Span| (span.clone(), Vector::from_iter(known.least(&span).dots().filter(is_near)));
        Vec::from_iter(around.map.ranges_of(&self.cell).map(|(range, _)| within(range.span()))).into()
    }

    /// Answers it, or sends it on each way to its cell.
    pub(super) fn pass_on(
        mut self,
        lines: &BTreeMap<CellId, Line>,
        sightings: &Sightings,
        around: &Surroundings,
    ) -> Vec<(CellId, Message)> {
        if self.cell == *around.own.name() {
            let writes = self.writes_among(&around.known, around);
            return Vec::from_iter(self.pass_back(writes));
        }
        let is_caller = self.way.is_empty();
        self.way.push(around.own.name().clone());
        let leads_there = |(peer, line): &(&CellId, &Line)| {
            **peer == self.cell
                || line.relayed.contains(&self.cell)
                || (is_caller && sightings.has_link(peer, &self.cell))
        };
        lines.iter().filter(leads_there).map(|(peer, _)| (peer.clone(), Message::Call(self.clone()))).collect()
    }

    pub(super) fn pass_back(mut self, writes: Knowledge) -> Option<(CellId, Message)> {
        Some((self.way.pop()?, Message::Answer(self, writes)))
    }
}
