//! How fit each linked cell is to be sent requests, and how a cell that stops is left.
//!
//! Each cell tells its links its [`Condition`]. A route leaves a server that is slow or stopping as it turns to any better
//! one: once a check has found that the other has caught up. So no request waits for the change.
//!
//! A depot that has [fallen silent](super::silence) can say nothing. Its routes turn with their next request, and with no check.
//!
//! | the cell that stops | each linked cell |
//! | --- | --- |
//! | says so, and goes on serving | dials other homes, and turns its routes to them |
//! | | sends it no more requests, and waits for the last answers |
//! | waits until all have parted | says that it has parted |

use std::time::Duration;

use cellmesh_crdt::Tier;

use super::peers::{Destinations, HERE, PeerIndex};
use super::silence::Stage;
use crate::Work;
use crate::wire::{Condition, Item};

/// A home is slow if it lags this many times as much as most cells in sight. If all lag, nothing is gained by moving.
const SLOW_FACTOR: u32 = 4;
/// With this lag a cell shows as slow, whatever the others have.
const SLOW_ANYWHERE: Duration = Duration::from_millis(350);

/// The fitter, the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// Nothing is known against it.
    Sound,
    /// Its disk or processor holds up requests far longer than those of other cells.
    Slow,
    /// It has been silent for far longer than is usual.
    Quiet,
    /// It serves until the routes have left it.
    Stopping,
    /// Its disk takes no writes, so it falls behind.
    Unwritable,
    /// It is about to stop, and gets no more requests.
    Left,
}

impl Standing {
    /// Whether its answers may take seconds.
    pub fn is_late(self) -> bool {
        matches!(self, Self::Slow | Self::Quiet)
    }
}

/// How far this cell has come in leaving a peer that stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Parting {
    /// Routes look for other servers, up to this uptime.
    Looking(Duration),
    /// Only answers are awaited.
    Draining,
    /// The peer has been told.
    Done,
}

/// What a link has said of its peer's state, and what it has been told of this cell's.
#[derive(Debug, Default)]
pub(super) struct Health {
    pub lag: Duration,
    pub is_slow: bool,
    pub is_unwritable: bool,
    pub parting: Option<Parting>,
    /// Whether the peer has left this cell, which is stopping.
    pub has_parted: bool,
    told: Condition,
}

impl Health {
    /// The item that brings the peer up to date, unless it is.
    #[inline]
    pub fn tell(&mut self, own: Condition) -> Option<Item> {
        (std::mem::replace(&mut self.told, own) != own).then_some(Item::Condition(own))
    }
}

impl<W> Destinations<W> {
    #[inline]
    pub fn standing(&self, peer: PeerIndex) -> Standing {
        match self[peer].link.as_ref().filter(|_| peer != HERE).map(|link| &link.health) {
            Some(Health { parting: Some(Parting::Draining | Parting::Done), .. }) => Standing::Left,
            Some(Health { is_unwritable: true, .. }) => Standing::Unwritable,
            Some(Health { parting: Some(_), .. }) => Standing::Stopping,
            Some(_) if self[peer].silence.is_some_and(|it| it.stage >= Stage::Quiet) => Standing::Quiet,
            Some(Health { is_slow: true, .. }) => Standing::Slow,
            _ => Standing::Sound,
        }
    }

    /// Whether it has a flaw whose end it will announce, so that no check need ask about that.
    #[inline]
    pub fn is_shunned(&self, peer: PeerIndex) -> bool {
        !matches!(self.standing(peer), Standing::Sound | Standing::Unwritable)
    }

    /// Whether both it and this cell keep being held up.
    pub fn lag_together(&self, peer: PeerIndex) -> bool {
        !self.condition.lag.is_zero() && (peer == HERE || self[peer].link.iter().any(|link| !link.health.lag.is_zero()))
    }

    /// Whether requests can be sent to it.
    #[inline]
    pub fn takes_requests(&self, peer: PeerIndex) -> bool {
        self[peer].link.is_some() && self.standing(peer) != Standing::Left
    }
}

impl<W: Work> Destinations<W> {
    /// The least lag that makes a cell slow among those in sight.
    fn slow_lag(&mut self) -> Duration {
        let own = self.condition.lag;
        let cores = self.links().filter(|(peer, link)| *peer != HERE && link.facts.tier == Tier::Core);
        let mut lags = Vec::from_iter(cores.map(|(_, link)| link.health.lag).chain([own]));
        lags.sort_unstable();
        lags[(lags.len() - 1) / 2].saturating_mul(SLOW_FACTOR).max(Duration::from_millis(1))
    }

    /// Whether other cells avoid this one.
    pub fn is_slower_than_others(&mut self) -> bool {
        self.slow_lag() <= self.condition.lag
    }

    /// Whether other cells avoid this one, or it lags so much that they would if they could.
    pub fn is_slow_here(&mut self) -> bool {
        self.is_slower_than_others() || SLOW_ANYWHERE <= self.condition.lag
    }

    /// Compares the lags anew. Returns the peers that have come to be slow.
    pub fn judge_lags(&mut self) -> Vec<PeerIndex> {
        let slow_lag = self.slow_lag();
        let newly_slow = self.links().filter_map(|(peer, link)| {
            let is_slow = link.health.lag >= slow_lag;
            (!std::mem::replace(&mut link.health.is_slow, is_slow) && is_slow).then_some(peer)
        });
        newly_slow.collect()
    }

    /// Whether every cell that could send this one requests has said that it will not.
    pub fn have_parted(&mut self) -> bool {
        self.links().all(|(peer, link)| peer == HERE || link.health.has_parted)
    }
}
