//! Carries a core cell's question to any linked cell, and the answer back.
//!
//! A cell's own news can stand in a link's queue for any time, so a lack of news shows nothing. An answer is later than its call.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Knowledge, Tier};
use itertools::Itertools;

use super::line::Line;
use super::links::Sightings;
use super::telling::is_nearer_to_core;
use super::{Message, Surroundings};
pub(super) use crate::wire::fleet::{Call, Purpose};

/// What waits at either end of its way.
#[derive(Default)]
pub(crate) struct Calls {
    /// This cell's own calls, until they are sent, and the answers that have come.
    pub(super) unsent: Vec<Call>,
    pub(super) answers: Vec<(Call, Knowledge)>,
    /// The parts of answers that no other home had. They count as unsent, so that a forced retirement lists their loss.
    pub(super) unproven: Vec<(Call, Knowledge)>,
    /// The calls to this cell, and its answers until they are sent.
    pub(super) heard: Vec<Call>,
    pub(super) unsent_answers: Vec<(Call, Knowledge)>,
}

impl Calls {
    /// Whether a call or an answer has come.
    pub fn has_news(&self) -> bool {
        !self.heard.is_empty() || !self.answers.is_empty()
    }

    /// Takes the call if it is to this cell, or else sends it on each way there.
    pub(super) fn pass_on(
        &mut self,
        mut call: Call,
        lines: &BTreeMap<CellId, Line>,
        sightings: &Sightings,
        around: &Surroundings,
    ) -> Vec<(CellId, Message)> {
        if call.cell == *around.own.name() {
            self.heard.push(call);
            return Vec::new();
        }
        let hops = call.way.len();
        call.way.push(around.own.name().clone());
        let is_direct = around.peers.get(&call.cell).is_some_and(|peer| peer.tier == Tier::Core);
        // Every core cell links to the voters, so those lead to it whatever the sightings say.
        let leads_there = |(peer, line): &(&CellId, &Line)| {
            **peer == call.cell
                || line.relayed.contains(&call.cell)
                || (!is_direct && hops <= 1 && sightings.has_link(peer, &call.cell))
                || (!is_direct && hops == 0 && around.map.voters().contains(peer))
        };
        let mut next = lines.iter().filter(leads_there).map(|(peer, _)| peer).collect_vec();
        if hops > 0 && lines.contains_key(&call.cell) {
            next = vec![&call.cell];
        }
        next.retain(|peer| !call.way.contains(peer));
        next.into_iter().map(|peer| (peer.clone(), Message::CallFor(call.clone(), call.purpose.clone()))).collect()
    }

    /// Takes the answer if this cell has made the call, or else sends it a step back.
    pub(super) fn pass_back(&mut self, mut call: Call, known: Knowledge) -> Option<(CellId, Message)> {
        let Some(next) = call.way.pop() else {
            self.answers.push((call, known));
            return None;
        };
        Some((next, Message::Answer(call, known)))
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
}
