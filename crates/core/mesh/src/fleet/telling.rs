//! What a cell tells each of its peers about the fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Actor, CellId, Tier};
use cellmesh_map::Revision;
use itertools::Itertools;

use super::board::{Board, Facts};
use super::line::Line;
use super::unsent::{Hearsay, own_writes};
use super::{Fleet, Loss, LostDisks, Message, Program, Surroundings, Usage};
use crate::view::affinity;

/// What one peer has been told on the present link.
#[derive(Default)]
pub(super) struct Told {
    has_board: bool,
    has_tags: bool,
    has_own_writes: bool,
    hearsay: Hearsay,
    expected: BTreeSet<Actor>,
    relayed: BTreeSet<CellId>,
    versions: BTreeMap<CellId, (Revision, Program)>,
    usage: Option<Usage>,
    losses: Vec<Loss>,
    lost_disks: Arc<LostDisks>,
}

/// All that the peers have yet to be told.
pub(super) fn messages(
    lines: &mut BTreeMap<CellId, Line>,
    board: &Board,
    fleet: &Fleet,
    around: &Surroundings,
) -> Vec<(CellId, Message)> {
    let further = lines.iter().filter(|(cell, _)| !is_nearer_to_core(cell, around));
    let relayed: BTreeSet<_> = further.flat_map(|(cell, line)| line.relayed.iter().chain([cell])).cloned().collect();
    let for_peer = |(peer, Line { told, .. }): (&CellId, &mut Line)| {
        let messages = match (around.own.spec.tier, around.peers[peer].tier) {
            (Tier::Core, Tier::Core) => [told.expected(peer, board, around), told.facts(peer, board, around)],
            (Tier::Core, Tier::Field) => [told.expected(peer, board, around), told.losses(peer, fleet, around)],
            (Tier::Field, Tier::Core) => [told.relayed(peer, &relayed, around), told.tags(fleet)],
            (Tier::Field, Tier::Field) => [told.relayed(peer, &relayed, around), None],
        };
        messages
            .into_iter()
            .chain([told.hearsay(peer, board, around), told.versions(peer, &relayed, board, around)])
            .flatten()
            .map(|message| (peer.clone(), message))
            .collect_vec()
    };
    lines.iter_mut().flat_map(for_peer).collect()
}

impl Told {
    /// It must leave ahead of the link's first frames.
    pub fn own_writes(&mut self, peer: &CellId, around: &Surroundings) -> Option<Message> {
        let is_to_holder = around.own.is_core() && around.peers[peer].tier == Tier::Field;
        let writes =
            (!std::mem::replace(&mut self.has_own_writes, true) && !is_to_holder).then(|| own_writes(around))?;
        (writes.stretch_count() > 0).then_some(Message::Own(writes))
    }

    pub fn usage(&mut self, peer: &CellId, usage: Option<Usage>, around: &Surroundings) -> Option<Message> {
        let is_news = std::mem::replace(&mut self.usage, usage) != usage;
        (is_news && around.peers[peer].tier == Tier::Core).then_some(Message::Usage(usage))
    }

    fn hearsay(&mut self, peer: &CellId, board: &Board, around: &Surroundings) -> Option<Message> {
        let hearsay = (!around.own.is_core() && is_nearer_to_core(peer, around))
            .then(|| board.unsent.hearsay_for(peer, around.map))?;
        let is_news = std::mem::replace(&mut self.hearsay, hearsay.clone()) != hearsay && !hearsay.is_empty();
        is_news.then_some(Message::Hearsay(hearsay))
    }

    pub fn lost_disks(&mut self, peer: &CellId, known: &Arc<LostDisks>, around: &Surroundings) -> Option<Message> {
        let told = std::mem::replace(&mut self.lost_disks, known.clone());
        let news = (!Arc::ptr_eq(&told, known)).then(|| known.beyond(&told))?;
        if around.own.is_core() || around.peers[peer].tier == Tier::Field {
            return (news != LostDisks::default()).then_some(Message::LostDisks(news));
        }
        let found = news.unaccepted().map(|(disk, _)| disk.clone()).filter(|disk| disk.fate.is_found_by_its_cell());
        Some(found.collect_vec()).filter(|disks| !disks.is_empty()).map(Message::Found)
    }

    /// Asks, once for each run, whether the peer still has the writes that this home is waiting for.
    fn expected(&mut self, peer: &CellId, board: &Board, around: &Surroundings) -> Option<Message> {
        around.announced(peer)?;
        let (expected, asked_before) = (board.unsent.expected_of(peer, around), self.expected.len());
        self.expected.extend(expected.iter().flat_map(|(_, vector)| vector.dots()).map(|dot| dot.actor));
        (self.expected.len() > asked_before).then_some(Message::Expected(expected))
    }

    fn facts(&mut self, peer: &CellId, board: &Board, around: &Surroundings) -> Option<Message> {
        let is_used = shares_news_with(peer, board, around);
        let had_board = std::mem::replace(&mut self.has_board, is_used);
        let facts = is_used.then(|| if had_board { board.news_for(peer) } else { board.all() })?;
        (facts != Facts::default()).then_some(Message::Facts(facts))
    }

    fn losses(&mut self, peer: &CellId, fleet: &Fleet, around: &Surroundings) -> Option<Message> {
        let is_held = |loss: &&Loss| around.map.ranges_in(loss.stretch).any(|range| range.member(peer).is_some());
        let losses = fleet.losses.iter().filter(is_held).cloned().collect_vec();
        (std::mem::replace(&mut self.losses, losses.clone()) != losses).then_some(Message::Losses(losses))
    }

    fn relayed(&mut self, peer: &CellId, relayed: &BTreeSet<CellId>, around: &Surroundings) -> Option<Message> {
        let relayed = if is_nearer_to_core(peer, around) { relayed.clone() } else { BTreeSet::new() };
        (std::mem::replace(&mut self.relayed, relayed.clone()) != relayed).then_some(Message::Relayed(relayed))
    }

    fn versions(
        &mut self,
        peer: &CellId,
        relayed: &BTreeSet<CellId>,
        board: &Board,
        around: &Surroundings,
    ) -> Option<Message> {
        (!around.own.is_core() && is_nearer_to_core(peer, around)).then_some(())?;
        let all = relayed.iter().chain([around.own.name()]).map(|cell| (cell, board.versions.of(cell)));
        let versions = BTreeMap::from_iter(all.map(|(cell, it)| (cell.clone(), (it.settings, it.program))));
        (std::mem::replace(&mut self.versions, versions.clone()) != versions).then_some(Message::Versions(versions))
    }

    fn tags(&mut self, fleet: &Fleet) -> Option<Message> {
        let is_due = !std::mem::replace(&mut self.has_tags, true) && !fleet.tags.is_empty();
        is_due.then(|| Message::Tags(fleet.tags.values().cloned().collect()))
    }
}

/// Names pass only towards the core, so no ring of neighbours can keep a dark cell's going round.
pub(super) fn is_nearer_to_core(cell: &CellId, around: &Surroundings) -> bool {
    let peer = &around.peers[cell];
    peer.tier == Tier::Core || peer.attached_in.1.is_some_and(|hops| around.hops.is_none_or(|own| hops < own))
}

/// Whether this core cell and that one tell each other their news.
pub(super) fn shares_news_with(peer: &CellId, board: &Board, around: &Surroundings) -> bool {
    let own = around.own.name();
    needs_news_from(own, peer, board, around) || needs_news_from(peer, own, board, around)
}

/// Voters exchange news with each other, and every other core cell with one voter. It turns to another voter too if
/// those two are not linked, and to all its peers if it reaches none.
fn needs_news_from(cell: &CellId, other: &CellId, board: &Board, around: &Surroundings) -> bool {
    let (voters, sightings) = (around.map.voters(), &board.sightings);
    let linked_voters = voters.iter().filter(|voter| sightings.has_link(cell, voter));
    linked_voters
        .min_by_key(|voter| affinity(cell, voter))
        .is_none_or(|chosen| voters.contains(other) && (voters.contains(cell) || !sightings.has_link(other, chosen)))
}
