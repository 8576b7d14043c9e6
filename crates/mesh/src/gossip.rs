//! Passes the map on. Each end of a link knows the other's version, and sends a diff when it is ahead.
//!
//! A field cell can be stolen, so a core cell never takes a map from one.

use std::sync::Arc;

use cellmesh_crdt::{CellId, Tier, probe};
use cellmesh_map::{Cell, ClusterId, Diff, DiskId, Map, Status, Version};

use crate::Mesh;
use crate::marks::Mark;
use crate::message::Message;

impl Mesh {
    /// Consensus has committed this map. An older one than this cell has is ignored.
    pub fn handle_committed(&mut self, map: Arc<Map>) {
        if self.map().is_none_or(|known| known.cluster() == map.cluster() && known.version() < map.version()) {
            self.notebook.map = Some(map);
            self.review_listings();
        }
    }

    /// Finds this cell's ranges in a new map, and forgets what the map no longer bears out.
    pub(crate) fn review_listings(&mut self) {
        let Some(map) = self.map().cloned() else { return };
        let name = self.name().clone();
        self.listed = map.ranges_of(&name).map(|(range, _)| range.stretch).collect();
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
        let hello = Message::Hello {
            disk: self.notebook.state.disk,
            map: self.map().map(|map| (map.cluster(), map.version())),
            your_mark: self.mark_of(to),
        };
        self.send(to, &hello);
    }

    pub(crate) fn on_hello(
        &mut self,
        from: &CellId,
        disk: DiskId,
        map: Option<(ClusterId, Version)>,
        your_mark: Option<Mark>,
    ) {
        let peer = self.peer_mut(from);
        (peer.disk, peer.map) = (Some(disk), map);
        peer.first_version = peer.version();
        // What the hello said of this cell's version is no diff, so the peer may still need one.
        peer.told_version = peer.told_version.min(peer.version());
        self.check_mark(your_mark);
        if !self.is_stranger(from) {
            self.push_map_to(from);
        }
    }

    pub(crate) fn on_diff(&mut self, from: &CellId, diff: &Diff) {
        if !self.takes_maps_from(from) {
            return self.close(from, "a field cell sent a map".into());
        }
        self.peer_mut(from).map = Some((diff.cluster(), diff.version()));
        if diff.version() > self.notebook.version() {
            match diff.apply_to(self.map().map(Arc::as_ref)) {
                Ok(map) => self.handle_committed(Arc::new(map)),
                Err(error) => self.close(from, error.to_string()),
            }
        }
    }

    pub(crate) fn takes_maps_from(&self, cell: &CellId) -> bool {
        !self.is_core() || self.peers[cell].tier == Tier::Core
    }

    fn is_stranger(&self, cell: &CellId) -> bool {
        self.map().zip(self.peers[cell].map).is_some_and(|(map, (cluster, _))| map.cluster() != cluster)
    }

    /// Ends the links to retired cells and to those of another cluster.
    pub(crate) fn close_strangers(&mut self) {
        let Some(map) = self.map() else { return };
        let reason = |cell: &CellId| {
            let is_retired = map.cell(cell).is_some_and(Cell::is_retired);
            let stranger = self.is_stranger(cell).then_some("its data belongs to another cluster");
            Some((cell.clone(), stranger.or(is_retired.then_some("it is retired"))?))
        };
        for (cell, reason) in self.peers.keys().filter_map(reason).collect::<Vec<_>>() {
            probe!("mesh: closed a link to a retired or foreign cell");
            self.close(&cell, reason.into());
        }
    }

    /// Brings the peer up to this cell's version, or else tells it that version.
    pub(crate) fn push_map_to(&mut self, cell: &CellId) {
        let (Some(map), is_core) = (self.map().cloned(), self.is_core()) else { return };
        let peer = self.peer_mut(cell);
        if peer.disk.is_none() || peer.told_version >= map.version() {
            return;
        }
        let since = std::mem::replace(&mut peer.told_version, map.version()).max(peer.version());
        let message = if since < map.version() && (is_core || peer.tier == Tier::Field) {
            Message::Diff(map.diff_since(since))
        } else {
            Message::Have(map.cluster(), map.version())
        };
        self.send(cell, &message);
    }

    /// Core cells hear of each version at once. Field cells are many, so a burst of changes reaches them as few diffs.
    pub(crate) fn push_map(&mut self) {
        let Some(map) = self.map() else { return };
        let gap = (self.config.push_gap_per_cell * map.cells().len() as u32).min(self.config.push_gap_max);
        let behind = self.peers.iter().filter(|(_, peer)| peer.disk.is_some() && peer.told_version < map.version());
        let (cores, fields): (Vec<_>, Vec<_>) =
            behind.map(|(cell, _)| cell.clone()).partition(|cell| self.peers[cell].tier == Tier::Core);
        for cell in cores {
            self.push_map_to(&cell);
        }
        if !fields.is_empty() && self.has_passed(self.next_push_at) {
            self.next_push_at = self.now.uptime + gap;
            for cell in fields {
                self.push_map_to(&cell);
            }
        }
    }

    /// Sends a message that the peer can act on only with this cell's map.
    pub(crate) fn send_after_map(&mut self, to: &CellId, message: &Message) {
        self.push_map_to(to);
        self.send(to, message);
    }
}
