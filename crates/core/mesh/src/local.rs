//! What every part of the mesh works with: the cell's settings, notes and map, its links, the time, and the effects.
//!
//! It knows nothing of the parts. Each of them keeps its own state, and is handed this and any other part that it needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Now, Span, Spans, Tier, overlap};
use cellmesh_map::{Cell, Limits, Map, Member, Range, Status, Stretch, Version, generation_of};
use cellmesh_replica::{Replica, Signature};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::message::Message;
use crate::notebook::Notebook;
use crate::peers::{Dials, Peer};
use crate::view::affinity;
use crate::{Config, Effect, Identity, View};

/// Most peers are at one of a few versions.
const DIFFS_KEPT_MAX: usize = 4;

pub(crate) struct Local {
    pub config: Config,
    pub identity: Identity,
    pub replica: Arc<Replica>,
    pub notebook: Notebook,
    /// A later map that a field cell has shown under the core's seal, and that this cell could not serve on under. Links
    /// to field cells go by it too.
    pub declined_map: Option<Arc<Map>>,
    /// The map ranges that list this cell.
    pub listed: Vec<Stretch>,
    /// The cells that the map has retired.
    pub retired: Vec<CellId>,
    /// Encoded diffs to the present map, by the version that they start from and whether they are for a field cell.
    diffs: BTreeMap<(Version, bool), Vec<u8>>,
    pub peers: BTreeMap<CellId, Peer>,
    /// The cells whose links have ended, and that the parts have yet to forget.
    pub ended: Vec<CellId>,
    pub dials: Dials,
    /// The retired core cells that may have a link now.
    pub hearing: BTreeSet<CellId>,
    /// Whether any link has a backlog.
    pub has_backlog: bool,
    /// What an operator has set for this cell, and the ranges that its links to the core do not carry for that.
    pub limits: Limits,
    pub paused: Spans,
    /// Where it neither serves nor takes frames, since it is about to be retired.
    pub stood_down: Spans,
    pub started_at: Duration,
    pub now: Now,
    pub wake_at: Option<Duration>,
    pub effects: Vec<Effect>,
    /// The one that was last published.
    pub view: Arc<View>,
    draws: u64,
}

impl Local {
    pub fn new(config: Config, identity: Identity, replica: Arc<Replica>, notebook: Notebook, now: Now) -> Self {
        let mut local = Self {
            view: Arc::new(View::empty(identity.spec.name.clone())),
            config,
            identity,
            replica,
            notebook,
            declined_map: None,
            listed: Vec::new(),
            retired: Vec::new(),
            diffs: BTreeMap::new(),
            peers: BTreeMap::new(),
            ended: Vec::new(),
            dials: Dials::default(),
            hearing: BTreeSet::new(),
            has_backlog: false,
            limits: Limits::default(),
            paused: Spans::new(),
            stood_down: Spans::new(),
            started_at: now.uptime,
            now,
            wake_at: Some(now.uptime),
            effects: Vec::new(),
            draws: 0,
        };
        local.review_listings();
        local
    }

    /// Whether the first dial to this cell has neither failed nor outlasted the patience.
    pub fn is_worth_waiting_for(&mut self, cell: &CellId, patience: Duration) -> bool {
        self.dials.deadline(cell, patience, self.now.uptime).is_some_and(|deadline| !self.has_passed(deadline))
    }

    /// Whether this cell's daily quota keeps some of the span off its link to that one.
    pub fn is_paused_with(&self, cell: &CellId, span: &Span) -> bool {
        self.paused.overlaps(span) && self.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core)
    }

    /// The linked cells that are a step nearer to the voters, or are voters.
    pub fn uplinks(&self) -> Vec<CellId> {
        let leads_on = |cell: &CellId| !self.is_core() || self.map().is_some_and(|map| map.voters().contains(cell));
        let cores = self.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core && peer.map.is_some());
        let uplinks = cores.map(|(cell, _)| cell).filter(|cell| leads_on(cell) && !self.hearing.contains(cell));
        uplinks.cloned().sorted_by_cached_key(|cell| affinity(self.name(), cell)).collect()
    }

    /// Whether the peer runs on the disk that the map has for it, and any newer map of its has come.
    pub fn is_trusted(&self, map: &Map, cell: &CellId) -> bool {
        self.has_met(map, cell, |known, peer| known.disk == peer.disk)
    }

    /// Whether frames may pass. They do as soon as a cell is admitted, since announcing its disk needs a majority.
    pub fn may_sync(&self, map: &Map, cell: &CellId) -> bool {
        self.has_met(map, cell, |known, peer| known.disk == peer.disk || known.is_back())
    }

    fn has_met(&self, map: &Map, cell: &CellId, has_disk: impl Fn(&Cell, &Peer) -> bool) -> bool {
        self.peers.get(cell).is_some_and(|peer| {
            peer.disk.is_some()
                && map.cell(cell).is_some_and(|cell| has_disk(cell, peer))
                && (map.version() >= peer.first_version || !self.takes_maps_from(cell))
        })
    }

    /// Whether it leaves a range, or is a home of one that another cell joins. Neither ends until this disk has noted it,
    /// and they are how a full disk gets room.
    pub fn hands_on(&self) -> bool {
        let hands_on = |range: &Range| {
            let is_joined = range.members().iter().any(|it| it.status == Status::Joining && it.cell != *self.name());
            range.member(self.name()).is_some_and(|own| own.status == Status::Leaving || (own.home && is_joined))
        };
        self.replica.health().is_err()
            && self.map().is_some_and(|map| self.listed.iter().any(|stretch| hands_on(map.range_at(stretch.start))))
    }

    /// Whether the disk has all of the range as it once was, under whichever listing.
    pub fn is_whole(&self, range: &Range) -> bool {
        self.notebook.state.whole.gaps(&range.span()).next().is_none()
            && !self.replica.damaged().overlaps(&range.span())
    }

    /// The ranges that list this cell as joining or active, each with its entry.
    pub fn staying<'a>(&self, map: &'a Map) -> Vec<(&'a Range, &'a Member)> {
        let ranges = self.listed.iter().map(|stretch| map.range_at(stretch.start));
        let entries = ranges.filter_map(|range| Some((range, range.member(self.name())?)));
        entries.filter(|(_, member)| member.status != Status::Leaving).collect()
    }

    /// A copy may be older than any mark can tell, or meet only a home that has no mark of it.
    pub fn is_copy(&self) -> bool {
        self.notebook.state.place != self.identity.place
    }

    /// Whether the disk must catch up with a replica that is in reach, however long that takes.
    pub fn is_suspect(&self) -> bool {
        self.is_copy() || self.notebook.state.is_behind
    }

    /// Whether a core cell's genuine signature counts. One that the map lacks may have joined while this cell was dark.
    pub fn believes(&self, signer: &CellId, signature: &Signature) -> bool {
        let issued = self.replica.keys().map_or(0, |keys| keys.issued(signature));
        self.map().and_then(|map| map.cell(signer)).is_none_or(|cell| !cell.is_retired())
            && issued >= self.view.settings.oldest_key(signer)
    }

    pub fn reaches_core(&self) -> bool {
        self.peers.values().any(|peer| peer.tier == Tier::Core)
    }

    /// Finds this cell's ranges in a new map, and forgets what the map no longer bears out.
    pub fn review_listings(&mut self) {
        self.diffs.clear();
        let Some(map) = self.map().cloned() else { return };
        self.replica.set_map_version(map.version());
        self.replica.set_cells(map.cells().map(Cell::name));
        let name = self.name().clone();
        self.listed = map.ranges_of(&name).map(|(range, _)| range.stretch).collect();
        self.retired = map.cells().filter(|cell| cell.is_retired()).map(Cell::name).cloned().collect();
        self.notebook.needed_version = map.ranges_of(&name).map(|(range, _)| range.list_version).max().unwrap_or(0);
        let has_disk = self.own_map().is_some();
        let state = &mut self.notebook.state;
        for (span, version) in state.handed.iter() {
            // Rounds have gone on without a cell that the map has removed, also if it is listed again.
            let has_left = |range: &&Range| range.member(&name).is_none_or(|member| member.since > *version);
            for range in map.ranges_over(&Spans::from_iter([span.clone()])).filter(has_left) {
                overlap(span, &range.span()).into_iter().for_each(|left| state.whole.remove(left));
            }
        }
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

    pub fn takes_maps_from(&self, cell: &CellId) -> bool {
        let peer = &self.peers[cell];
        peer.tier == Tier::Core || self.notebook.seal.is_some() || self.needs_map_of(peer)
    }

    /// No voter can outlive a later group's versions.
    pub fn needs_map_of(&self, peer: &Peer) -> bool {
        let is_of_later_group = generation_of(peer.version()) > generation_of(self.notebook.version());
        self.is_core() && (is_of_later_group || self.own_map().is_none())
    }

    /// A core cell that is cut off from the voters must hear what a field cell has come to hold, or their link would not sync it.
    pub fn may_use_map_of(&self, peer: &Peer) -> bool {
        let declined_version = self.declined_map.as_ref().map_or(0, |map| map.version());
        let is_later = peer.version() > declined_version.max(self.notebook.version());
        self.is_core() && peer.tier == Tier::Field && is_later && !self.reaches_most_voters()
    }

    /// Whether a later map takes no range from the core cells that may be cut off with this one. They could not hand it over,
    /// and nobody there would serve it.
    pub fn can_serve_on_under(&self, later: &Map) -> bool {
        let (Some(map), is_alone) = (self.map(), !self.reaches_core()) else { return true };
        let cores = map.cells().filter(|cell| cell.is_core()).map(Cell::name);
        cores.filter(|cell| !is_alone || *cell == self.name()).all(|cell| {
            let keeps = |range: &Range| {
                let listed =
                    |it: &Range| it.member(cell).map(|member| (member.since, member.status == Status::Leaving));
                later.ranges_in(range.stretch).all(|it| listed(it) == listed(range))
            };
            map.ranges_of(cell).all(|(range, member)| member.status == Status::Leaving || keeps(range))
        })
    }

    /// A cell that reaches the voters gets a later map from them, if their history has one.
    pub fn review_declined_map(&mut self) {
        if self
            .declined_map
            .as_ref()
            .is_some_and(|it| it.version() <= self.notebook.version() || self.reaches_most_voters())
        {
            self.declined_map = None;
        }
    }

    /// The declined map, if the link to this cell goes by it too.
    pub fn declined_map_for(&self, cell: &CellId) -> Option<&Arc<Map>> {
        self.declined_map.as_ref().filter(|map| self.peers[cell].tier == Tier::Field && self.may_sync(map, cell))
    }

    fn reaches_most_voters(&self) -> bool {
        let voters = self.map().map_or(&[][..], |map| map.voters());
        let reached = voters.iter().filter(|voter| *voter == self.name() || self.peers.contains_key(*voter));
        2 * reached.count() > voters.len()
    }

    /// The version that a diff for the peer would start from, if it lacks this cell's map and may take it.
    pub fn diff_start(&self, peer: &Peer) -> Option<Version> {
        let since = if peer.needs_whole_map { 0 } else { peer.sent_version.max(peer.version()) };
        let may_pass_on = self.notebook.seal.is_some() && (peer.tier == Tier::Field || peer.needs_whole_map);
        let may_send = peer.disk.is_some() && (self.is_core() || may_pass_on);
        (may_send && since < self.notebook.version()).then_some(since)
    }

    /// Brings the peer up to this cell's version if it follows this cell or needs that now, or else tells it the version.
    pub fn push_map_to(&mut self, cell: &CellId, is_needed: bool) {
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
        let diffs = &mut self.diffs;
        let bytes = diffs.entry((since, is_for_field)).or_insert_with(encode).clone();
        if diffs.len() > DIFFS_KEPT_MAX {
            diffs.pop_first();
        }
        self.effects.push(Effect::Send(cell.clone(), bytes));
    }

    /// Sends a message that the peer can act on only with this cell's map.
    pub fn send_after_map(&mut self, to: &CellId, message: &Message) {
        self.push_map_to(to, true);
        self.send(to, message);
    }

    /// The latest map that this cell has heard.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.notebook.map.as_ref()
    }

    pub fn end_link(&mut self, cell: &CellId) {
        self.peers.remove(cell);
        self.effects.retain(|effect| !matches!(effect, Effect::Send(to, _) | Effect::Close(to, _) if to == cell));
        self.dials.fail(cell);
        self.ended.push(cell.clone());
    }

    pub fn name(&self) -> &CellId {
        &self.identity.spec.name
    }

    pub fn is_core(&self) -> bool {
        self.identity.spec.tier == Tier::Core
    }

    /// The map, if it has this disk for this cell.
    pub fn own_map(&self) -> Option<Arc<Map>> {
        let has_disk =
            |map: &&Arc<Map>| map.cell(self.name()).is_some_and(|cell| cell.disk == Some(self.notebook.state.disk));
        self.map().filter(has_disk).cloned()
    }

    /// The same, or one that has admitted this cell again. Without either it exchanges no frames and serves nothing.
    pub fn admitted_map(&self) -> Option<Arc<Map>> {
        self.own_map().or_else(|| self.map().filter(|map| map.cell(self.name()).is_some_and(Cell::is_back)).cloned())
    }

    pub fn peer_mut(&mut self, cell: &CellId) -> &mut Peer {
        self.peers.get_mut(cell).expect("the link is up")
    }

    pub fn send(&mut self, to: &CellId, message: &Message) {
        let joins_tiers = self.peers.get(to).is_some_and(|peer| peer.tier != self.identity.spec.tier);
        let is_packed = self.config.links_pack && joins_tiers;
        let bytes = if is_packed { message.encode_for_packing() } else { message.encode() };
        self.effects.push(Effect::Send(to.clone(), bytes));
    }

    pub fn close(&mut self, cell: &CellId, reason: String) {
        self.end_link(cell);
        self.effects.push(Effect::Close(cell.clone(), reason));
    }

    pub fn wake_by(&mut self, uptime: Duration) {
        self.wake_at = Some(self.wake_at.map_or(uptime, |earlier| earlier.min(uptime)));
    }

    /// Whether this time has come. If it has not, the mesh asks to be polled then.
    pub fn has_passed(&mut self, uptime: Duration) -> bool {
        if uptime > self.now.uptime {
            self.wake_by(uptime);
        }
        uptime <= self.now.uptime
    }

    /// Whether the map has a cell whose actors could be taken for this one's.
    pub fn has_twin(&self) -> bool {
        let own = Actor::of_cell(self.name(), 0);
        let is_alike = |other: &CellId| own.is_of(other) && other != self.name();
        self.map().is_some_and(|map| map.cells().any(|cell| is_alike(cell.name())))
    }

    /// Makes all later writes in the name of a new actor.
    pub fn renew_actor(&mut self) {
        let make = if self.has_twin() { Actor::of_twin } else { Actor::of_cell };
        let actor = make(&self.name().clone(), self.random());
        self.replica.renew_actor(actor);
        self.notebook.state.actors.push(actor);
    }

    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        xxh3_64_with_seed(&self.draws.to_le_bytes(), self.identity.entropy)
    }
}
