//! What the roster keeps for one link: its backlog, and the peer's writes that this home is waiting for.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Knowledge, Tier, without};
use cellmesh_map::{Revision, Version};

use super::links::{LinkBacklog, LinkState, Usage};
use super::telling::Told;
use super::unsent::{Unsent, own_writes_beyond};
use super::{Program, Surroundings};

/// New writes cross a link that keeps up within so many readings.
const OWED_READINGS_MAX: u32 = 5;

#[derive(Default)]
pub(super) struct Line {
    pub backlog: LinkBacklog,
    /// When the peer's part of the backlog last changed.
    pub moved_ms: u64,
    /// When its last byte came, once the link has ended.
    pub heard_ms: Option<u64>,
    /// The field cells that reach this one by way of the peer.
    pub relayed: BTreeSet<CellId>,
    /// What the peer has told of its own settings and program, and of those of the cells behind it.
    pub versions: BTreeMap<CellId, (Revision, Program)>,
    usage: Option<Usage>,
    /// What the peer has to send in the ranges that its quota has paused.
    pub held_back_bytes: u64,
    pub told: Told,
    readings: u32,
    /// The peer's own writes that it has told of since the last reading, and those that were missing then.
    fresh: Knowledge,
    waiting: Knowledge,
    is_overdue: bool,
    is_put_off: bool,
    /// The writes of this home that a field cell lacked at one reading, and the number of that. A peer that has no room for
    /// them has been sent all that it may be, so the link's backlog does not show them.
    owed: Option<(Knowledge, u32)>,
    /// A backlog's size may come before the peer has said which of its writes are in it, if any. Shown that early, it
    /// would vanish if the link ended.
    is_incoming_known: bool,
    had_incoming: bool,
    /// The version that announced its disk, once the map has that.
    pub announced: Option<Version>,
}

impl Line {
    /// A new link has yet to show that it has no backlog.
    pub fn link(&self) -> LinkState {
        let is_merging = self.readings < 2 || self.is_overdue || self.backlog.seconds > 0;
        let is_merging =
            is_merging || self.owed.as_ref().is_some_and(|(_, at)| self.readings >= at + OWED_READINGS_MAX);
        let incoming_bytes = if self.is_incoming_known { self.backlog.incoming_bytes } else { 0 };
        let backlog =
            LinkBacklog { incoming_bytes: incoming_bytes.saturating_add(self.held_back_bytes), ..self.backlog };
        LinkState { is_merging, backlog, is_put_off: self.is_put_off, usage: self.usage, ..LinkState::default() }
    }

    /// The way to a cell behind the peer, whose quota holds that one's writes back too.
    pub fn link_behind(&self) -> LinkState {
        LinkState { usage: self.is_at_quota().then_some(Usage { bytes: 0, is_at_quota: true }), ..LinkState::default() }
    }

    pub fn is_at_quota(&self) -> bool {
        self.usage.is_some_and(|usage| usage.is_at_quota)
    }

    /// Returns whether the peer has reached its quota with this, or no longer has.
    pub fn note_usage(&mut self, usage: Option<Usage>) -> bool {
        let was_at_quota = self.is_at_quota();
        self.usage = usage;
        if !self.is_at_quota() {
            self.held_back_bytes = 0;
        }
        self.is_at_quota() != was_at_quota
    }

    pub fn needs_reading(&self) -> bool {
        let is_waiting = self.owed.is_some() || self.fresh.stretch_count() + self.waiting.stretch_count() > 0;
        self.link().is_merging || self.announced.is_none() || self.is_put_off || is_waiting
    }

    /// The peer has this on its disk.
    pub fn note_known(&mut self, peer: &CellId, theirs: &Knowledge, around: &Surroundings) {
        self.fresh.join(&own_writes_beyond(peer, theirs, around));
        self.announced = around.announced(peer).or(self.announced);
    }

    /// The peer has confirmed all this on its link.
    pub fn note_confirmed(&mut self, peer: &CellId, theirs: &Knowledge, around: &Surroundings) {
        let Some(peer) = around.peers.get(peer).filter(|peer| peer.tier == Tier::Field) else { return };
        let sent = without(&peer.synced, &peer.withheld);
        let lacked = |writes: &Knowledge| Some(writes.over(sent.iter())).filter(|writes| !theirs.covers_all(writes));
        let still_owed = self.owed.take().and_then(|(writes, at)| Some((lacked(&writes)?, at)));
        self.owed = still_owed.or_else(|| Some((lacked(&around.known)?, self.readings)));
    }

    /// Notes the writes that were missing at the last reading and still are. Steady writes arrive sooner.
    pub fn take_reading(&mut self, peer: &CellId, unsent: &mut Unsent, around: &Surroundings) {
        self.readings = self.readings.saturating_add(1);
        self.announced = around.announced(peer).or(self.announced);
        self.is_put_off = around.replica.has_put_off(peer);
        let overdue = self.note_missing(peer, unsent, around);
        self.is_overdue = overdue.stretch_count() > 0;
        self.waiting = std::mem::take(&mut self.fresh);
        self.waiting.join(&overdue);
        let had_incoming = std::mem::replace(&mut self.had_incoming, self.backlog.incoming_bytes > 0);
        self.is_incoming_known = had_incoming || own_writes_beyond(peer, &self.waiting, around).stretch_count() > 0;
    }

    /// The link has ended, so all that is still missing stays so.
    pub fn end(&mut self, peer: &CellId, unsent: &mut Unsent, around: &Surroundings) {
        self.waiting.join(&self.fresh);
        self.note_missing(peer, unsent, around);
    }

    fn note_missing(&self, peer: &CellId, unsent: &mut Unsent, around: &Surroundings) -> Knowledge {
        let missing = own_writes_beyond(peer, &self.waiting, around);
        self.announced.inspect(|announced| unsent.note_saved(peer, *announced, &missing, around));
        missing
    }
}
