//! Passes the map on. Each end of a link knows the other's version, and sends a diff when it is ahead.
//!
//! A field cell can be stolen, so a map is taken from one only under the core's seal. A core cell asks one only when
//! its disk is empty, or the map is of a later group of voters than its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier, probe};
use cellmesh_map::{Diff, DiffError, DiskId, Map, Status, Version, generation_of};

use crate::lineage::Stamp;
use crate::marks::Mark;
use crate::message::Message;
use crate::peers::Peer;
use crate::seal::Seal;
use crate::{Effect, Mesh};

/// Most peers are at one of a few versions.
const DIFFS_KEPT_MAX: usize = 4;

/// A peer has one or two requests open for each map range. One counts for each stretch of knowledge in it.
const REQUESTS_MAX: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Gossip {
    next_push_at: Duration,
    /// A version that a core cell has told of and that has not come, and since when.
    missing: Option<(Version, Duration)>,
    /// Encoded diffs to the present map, by the version that they start from and whether they are for a field cell.
    diffs: BTreeMap<(Version, bool), Vec<u8>>,
}

impl Mesh {
    /// Consensus has committed this map. An older one than this cell has is ignored.
    pub fn handle_committed(&mut self, map: Arc<Map>) {
        if self.lineage.committed.is_none_or(|committed| committed.version < map.version()) {
            let stamp = Stamp::of(&map);
            self.lineage.committed = Some(stamp);
            if self.notebook.stamp.is_none_or(|known| known.cluster == stamp.cluster && known.version < stamp.version) {
                self.adopt(map, stamp, None);
            }
        }
    }

    fn adopt(&mut self, map: Arc<Map>, stamp: Stamp, seal: Option<Seal>) {
        self.lost_maps.review(&map, &self.replica);
        self.notebook.stamp = Some(stamp);
        let earlier_seal = std::mem::replace(&mut self.notebook.seal, seal);
        if let Some(earlier) = self.notebook.map.replace(map).filter(|_| self.is_core() || earlier_seal.is_some())
            && self.offer_lost_map(&earlier, earlier_seal.as_ref())
        {
            probe!("mesh: its map had decisions that the voters had lost");
            Vec::from_iter(self.peers.keys().cloned()).iter().for_each(|cell| self.show_lost_maps(cell));
        }
        self.gossip.diffs.clear();
        self.review_listings();
    }

    fn offer_lost_map(&mut self, lost: &Map, seal: Option<&Seal>) -> bool {
        let present = self.notebook.map.as_deref().filter(|present| present.cluster() == lost.cluster());
        present.is_some_and(|present| self.lost_maps.offer(lost, seal, present, &self.replica))
    }

    pub(crate) fn show_lost_maps(&mut self, to: &CellId) {
        if self.peers[to].tier == Tier::Core {
            self.lost_maps.messages().iter().for_each(|message| self.send(to, message));
        }
    }

    pub(crate) fn on_lost_map(&mut self, from: &CellId, whole: &Diff, seal: Option<&Seal>) {
        let is_sealed = |map: &Map| seal.is_some_and(|seal| self.identity.proof.is_genuine(map, seal, None));
        match whole.apply_to(None) {
            Ok(map) if self.is_core() && (self.peers[from].tier == Tier::Core || is_sealed(&map)) => {
                self.offer_lost_map(&map, None);
            }
            _ => self.close(from, "it sent a malformed or forged map".into()),
        }
    }

    /// Finds this cell's ranges in a new map, and forgets what the map no longer bears out.
    pub(crate) fn review_listings(&mut self) {
        let Some(map) = self.map().cloned() else { return };
        let name = self.name().clone();
        self.listed = map.ranges_of(&name).map(|(range, _)| range.stretch).collect();
        self.notebook.needed_version = map.ranges_of(&name).map(|(range, _)| range.list_version).max().unwrap_or(0);
        let has_disk = self.own_map().is_some();
        let state = &mut self.notebook.state;
        let filled = std::mem::take(&mut state.filled);
        for (range, member) in map.ranges_of(&name) {
            let span = range.span();
            if state.handed.overlapping(&span).any(|(_, version)| *version != range.list_version) {
                state.handed.remove(span.clone());
            }
            let was_filled = filled.get_key_value(&span.start);
            let was_filled = was_filled.is_some_and(|(done, since)| done.end >= span.end && *since == member.since);
            let is_founder = member.founded.is_some_and(|version| version > state.dropped_at);
            if has_disk && member.status != Status::Leaving {
                state.kept.insert(span.clone());
                if was_filled || is_founder {
                    state.filled.insert(span, member.since);
                }
            }
        }
    }

    pub(crate) fn send_hello(&mut self, to: &CellId) {
        // A cell that knows this one as retired may listen no further than the hello.
        self.show_lost_maps(to);
        let hello =
            Message::Hello { disk: self.notebook.state.disk, map: self.notebook.stamp, your_mark: self.mark_of(to) };
        self.send(to, &hello);
    }

    pub(crate) fn on_hello(&mut self, from: &CellId, disk: DiskId, map: Option<Stamp>, your_mark: Option<Mark>) {
        let peer = self.peer_mut(from);
        (peer.disk, peer.map) = (Some(disk), map);
        peer.first_version = peer.version();
        self.check_mark(from, your_mark);
        self.offer_marks(from);
        if !self.is_stranger(from) {
            self.push_map_to(from, true);
        }
    }

    pub(crate) fn on_diff(&mut self, from: &CellId, stamp: Stamp, diff: &Diff, seal: Option<Seal>) {
        self.peer_mut(from).map = Some(stamp);
        let is_from_core = self.peers[from].tier == Tier::Core;
        if is_from_core && self.notebook.stamp == Some(stamp) && self.notebook.seal.is_none() {
            self.notebook.seal.clone_from(&seal);
        }
        let is_wanted = stamp.version > self.notebook.version() && self.takes_maps_from(from);
        let is_genuine = |map: &Map| {
            let is_sealed = |seal| self.identity.proof.is_genuine(map, seal, self.notebook.seal.as_ref());
            is_from_core || seal.as_ref().is_some_and(is_sealed)
        };
        if !is_wanted {
            let is_proof = |map: Map| Stamp::of(&map) == stamp && is_genuine(&map);
            if self.peers[from].asked_for_map.is_some() && diff.apply_to(None).is_ok_and(is_proof) {
                self.peer_mut(from).proven = Some(stamp);
            }
            return;
        }
        match diff.apply_to(self.map().map(Arc::as_ref)) {
            Ok(map) if Stamp::of(&map) == stamp && is_genuine(&map) => {
                if self.hearing().contains(from) {
                    probe!("mesh: took a map from a cell that it knew as retired");
                }
                self.adopt(Arc::new(map), stamp, seal.filter(|_| !self.is_core()));
            }
            Err(error @ DiffError::OtherCluster) => self.close(from, error.to_string()),
            _ if diff.is_whole() => self.close(from, "it sent a malformed or forged map".into()),
            _ => {
                probe!("mesh: had a map from a lost history");
                self.send(from, &Message::Resend);
            }
        }
    }

    pub(crate) fn on_resend(&mut self, from: &CellId) {
        self.peer_mut(from).needs_whole_map = true;
    }

    pub(crate) fn takes_maps_from(&self, cell: &CellId) -> bool {
        let peer = &self.peers[cell];
        peer.tier == Tier::Core || self.notebook.seal.is_some() || self.needs_map_of(peer)
    }

    /// No voter can outlive a later group's versions.
    fn needs_map_of(&self, peer: &Peer) -> bool {
        let is_of_later_group = generation_of(peer.version()) > generation_of(self.notebook.version());
        self.is_core() && (is_of_later_group || self.own_map().is_none())
    }

    /// A core cell that has lost its map asks for the latest in reach. A field cell whose map has no seal asks for that.
    pub(crate) fn ask_for_lost_map(&mut self) {
        let lacks_seal = !self.is_core() && self.map().is_some() && self.notebook.seal.is_none();
        if !lacks_seal && !self.peers.values().any(|peer| self.needs_map_of(peer)) {
            return;
        }
        // A field cell that names a version and does not show it must not keep the others from being asked.
        let (now, patience) = (self.now.uptime, self.config.attempt_timeout);
        let may_answer = |peer: &Peer| peer.asked_for_map.is_none_or(|(at, _)| now < at + patience);
        let sources = self.peers.iter().filter(|(cell, peer)| self.takes_maps_from(cell) && may_answer(peer));
        let best =
            sources.max_by_key(|(_, peer)| (peer.version(), peer.tier == Tier::Core, peer.asked_for_map.is_some()));
        let Some((cell, peer)) = best else { return };
        // A core cell sends a later map unasked.
        let is_needed = match peer.tier {
            Tier::Core => lacks_seal && peer.map == self.notebook.stamp,
            Tier::Field => peer.version() > self.notebook.version(),
        };
        if is_needed {
            let (cell, asked_at) = (cell.clone(), peer.asked_for_map.map(|(at, _)| at));
            if asked_at.is_none() {
                self.ask_for_whole_map(&cell);
            }
            self.wake_by(asked_at.unwrap_or(now) + patience);
        }
    }

    pub(crate) fn ask_for_whole_map(&mut self, cell: &CellId) {
        let now = self.now.uptime;
        let peer = self.peer_mut(cell);
        peer.asked_for_map = Some((now, peer.map));
        self.send(cell, &Message::Resend);
    }

    /// Until the map names this disk: the linked cells that have said that they have no later map.
    pub fn canvassed(&self) -> BTreeSet<CellId> {
        if self.own_map().is_some() {
            return BTreeSet::new();
        }
        let has_no_later = |peer: &Peer| peer.disk.is_some() && peer.version() <= self.notebook.version();
        self.peers.iter().filter(|(_, peer)| has_no_later(peer)).map(|(cell, _)| cell.clone()).collect()
    }

    fn is_stranger(&self, cell: &CellId) -> bool {
        self.map().zip(self.peers[cell].map).is_some_and(|(map, stamp)| map.cluster() != stamp.cluster)
    }

    /// Ends the links to cells of another cluster, and to those that ask without end.
    pub(crate) fn close_strangers(&mut self) {
        let reason = |cell: &CellId| {
            let stranger = self.is_stranger(cell).then_some("its data belongs to another cluster");
            let goals = self.peers[cell].covers.values().map(|(_, goal)| goal.stretch_count().max(1));
            let requests = self.peers[cell].questions.len() + goals.sum::<usize>();
            let flood = (requests > REQUESTS_MAX).then_some("too many of its requests are waiting");
            Some((cell.clone(), stranger.or(flood)?))
        };
        for (cell, reason) in self.peers.keys().filter_map(reason).collect::<Vec<_>>() {
            self.close(&cell, reason.into());
        }
    }

    /// The version that a diff for the peer would start from, if it lacks this cell's map and may take it.
    fn diff_start(&self, peer: &Peer) -> Option<Version> {
        let since = if peer.needs_whole_map { 0 } else { peer.sent_version.max(peer.version()) };
        let may_pass_on = self.notebook.seal.is_some() && (peer.tier == Tier::Field || peer.needs_whole_map);
        let may_send = peer.disk.is_some() && (self.is_core() || may_pass_on);
        (may_send && since < self.notebook.version()).then_some(since)
    }

    /// Brings the peer up to this cell's version if it follows this cell or needs that now, or else tells it the version.
    fn push_map_to(&mut self, cell: &CellId, is_needed: bool) {
        let (Some(map), Some(stamp)) = (self.map().cloned(), self.notebook.stamp) else { return };
        let peer = &self.peers[cell];
        let since = self.diff_start(peer).filter(|_| is_needed || peer.follows || peer.needs_whole_map);
        let peer = self.peer_mut(cell);
        let is_news = std::mem::replace(&mut peer.told_version, stamp.version) < stamp.version;
        let Some(since) = since else {
            if is_news {
                self.send(cell, &Message::Have(stamp));
            }
            return;
        };
        (peer.sent_version, peer.needs_whole_map) = (stamp.version, false);
        let is_for_field = peer.tier == Tier::Field;
        let seal = || self.notebook.seal.clone().or_else(|| is_for_field.then(|| self.identity.proof.seal(&map))?);
        let encode = || Message::Diff(stamp, map.diff_since(since), seal()).encode();
        let diffs = &mut self.gossip.diffs;
        let bytes = diffs.entry((since, is_for_field)).or_insert_with(encode).clone();
        if diffs.len() > DIFFS_KEPT_MAX {
            diffs.pop_first();
        }
        self.effects.push(Effect::Send(cell.clone(), bytes));
    }

    /// Core cells hear of each version at once. Field cells are many, so a burst of changes reaches them as few diffs.
    pub(crate) fn push_map(&mut self) {
        let Some(map) = self.map() else { return };
        let gap = (self.config.push_gap_per_cell * map.cells().len() as u32).min(self.config.push_gap_max);
        let is_due = |peer: &Peer| {
            peer.told_version < map.version()
                || ((peer.follows || peer.needs_whole_map) && self.diff_start(peer).is_some())
        };
        let behind = self.peers.iter().filter(|(_, peer)| is_due(peer));
        let (cores, fields): (Vec<_>, Vec<_>) =
            behind.map(|(cell, _)| cell.clone()).partition(|cell| self.peers[cell].tier == Tier::Core);
        for cell in cores {
            self.push_map_to(&cell, false);
        }
        if !fields.is_empty() && self.has_passed(self.gossip.next_push_at) {
            self.gossip.next_push_at = self.now.uptime + gap;
            for cell in fields {
                self.push_map_to(&cell, false);
            }
        }
    }

    /// A field cell takes its diffs from one core cell, so that each crosses its thin link once. It turns to another if
    /// that one stays behind.
    pub(crate) fn choose_source(&mut self) {
        let uplinks = if self.is_core() { Vec::new() } else { self.uplinks() };
        let Some(newest) = uplinks.iter().rev().max_by_key(|cell| self.peers[*cell].version()) else { return };
        let (newest_version, now) = (self.peers[newest].version(), self.now.uptime);
        let own_version = self.notebook.version();
        self.gossip.missing.take_if(|(version, _)| *version <= own_version);
        if newest_version > own_version {
            self.gossip.missing.get_or_insert((newest_version, now));
        }
        let is_late = self.gossip.missing.is_some_and(|(_, since)| self.has_passed(since + self.config.push_gap_max));
        let present = uplinks.iter().find(|cell| self.peers[*cell].is_followed);
        let source = present.filter(|_| !is_late).unwrap_or(newest);
        for cell in &uplinks {
            if std::mem::replace(&mut self.peer_mut(cell).is_followed, cell == source) != (cell == source) {
                self.send(cell, &Message::Follow(cell == source));
            }
        }
    }

    /// Sends a message that the peer can act on only with this cell's map.
    pub(crate) fn send_after_map(&mut self, to: &CellId, message: &Message) {
        self.push_map_to(to, true);
        self.send(to, message);
    }
}
