//! The state of one map range at the cell that takes its requests.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Knowledge;
use cellmesh_map::Stretch;

use super::peer::PeerIndex;
use super::router::Request;
use super::wire::Sight;

/// The first and the longest time before a route tries to go back to its best home.
pub(super) const DETOUR_MIN: Duration = Duration::from_secs(2);
const DETOUR_MAX: Duration = Duration::from_secs(300);

/// The replica that runs a range's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Server {
    Here,
    Peer(PeerIndex),
}

/// What this cell's own disk can do for a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Own {
    Serves,
    /// It will serve once the check at start has passed, or it has no map yet.
    Loading,
    Nothing,
}

/// Another replica of a range, by the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Holder {
    pub peer: PeerIndex,
    /// Only homes are dialed. A field cell is used if it happens to be linked.
    pub is_home: bool,
    pub is_active: bool,
}

#[derive(Debug)]
pub(super) struct Route {
    pub stretch: Stretch,
    pub own: Own,
    /// Best first.
    pub holders: Vec<Holder>,
    pub phase: Phase,
    /// Changes whenever the route leaves a server, and is never taken up again by any route.
    pub epoch: u64,
    /// Requests that wait for a server, by their order of arrival.
    pub parked: BTreeMap<u64, Request>,
    /// How many requests were sent and wait for an answer.
    pub in_flight: usize,
    pub wish: Option<Wish>,
    /// Whether a replica that the map lists as active has refused, so that the map alone is not to be trusted.
    pub was_refused: bool,
    pub survey: Survey,
    pub detour: Option<Detour>,
}

/// The server that a request over several ranges needs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wish {
    pub server: Server,
    /// The order of that request.
    pub order: u64,
}

/// A core cell's route opened on another home than its best. Were it to stay there, each restart would leave the
/// homes loaded more unevenly.
#[derive(Clone, Copy, Debug)]
pub(super) struct Detour {
    /// When the next answer makes it look at the best home again.
    pub review_at: Duration,
    /// It doubles with each return that fails, since requests wait while one is tried.
    pub length: Duration,
}

impl Detour {
    /// The one that begins now, perhaps after another.
    pub fn after(last: Option<Self>, now: Duration) -> Self {
        let length = last.map_or(DETOUR_MIN, |last| (last.length * 2).min(DETOUR_MAX));
        Self { review_at: now + length, length }
    }
}

#[derive(Debug)]
pub(super) enum Phase {
    /// It has no server, and looks for one when a request comes.
    Idle,
    /// It waits for the last server's answers, then for a replica that has all that the clients were told.
    Settling {
        since: Duration,
    },
    Open {
        server: Server,
        gap: Option<Gap>,
    },
    /// It sends no more to a server that still serves, so as to go to a better one. If the answers are slow it stays.
    Draining {
        server: Server,
        until: Duration,
    },
}

/// The server lacks something that clients were told, and no cell in reach has it.
///
/// The sessions that saw it must wait. The others go on. A route to a field cell counts as having a gap too, so that
/// it keeps looking for a home.
#[derive(Clone, Debug)]
pub(super) struct Gap {
    /// All that other replicas had answered when the route opened.
    pub answered: Knowledge,
    /// What the server is known to have.
    pub known: Knowledge,
    pub since: Duration,
}

/// What the other replicas said when they were last asked.
#[derive(Debug, Default)]
pub(super) struct Survey {
    pub sights: BTreeMap<PeerIndex, Sight>,
    /// When each unanswered probe was sent.
    pub asked: BTreeMap<PeerIndex, Duration>,
    pub last_round: Option<Duration>,
}

impl Route {
    pub fn new(stretch: Stretch, own: Own, holders: Vec<Holder>, epoch: u64) -> Self {
        Self {
            stretch,
            own,
            holders,
            phase: Phase::Idle,
            epoch,
            parked: BTreeMap::new(),
            in_flight: 0,
            wish: None,
            was_refused: false,
            survey: Survey::default(),
            detour: None,
        }
    }

    /// Stays on the server of the route that this one was, or was a part of, if that server still serves it. A move
    /// changes a replica list four times, and all of a cell's pipelines wait while one route looks for a server.
    pub fn inherit(&mut self, old: &Self, is_field: bool) {
        let (Some(server), gap) = (old.last_server(), old.gap()) else { return };
        if gap.is_some() && !(is_field && server == Server::Here) {
            return;
        }
        let may_forward = self.own == Own::Nothing || (self.own == Own::Serves && !is_field);
        let is_active_home = |peer| self.holders.contains(&Holder { peer, is_home: true, is_active: true });
        match server {
            Server::Here if self.own == Own::Serves => {}
            Server::Peer(peer) if may_forward && is_active_home(peer) => {
                // If the server refuses a request that is under way, it must refuse the later ones too.
                self.epoch = old.epoch;
                let first = Detour { review_at: Duration::ZERO, length: Duration::from_secs(1) };
                let detour = old.detour.filter(|_| old.own == self.own).unwrap_or(first);
                self.detour = (!is_field && self.is_second_best(server)).then_some(detour);
            }
            _ => return,
        }
        let span = self.stretch.span();
        let gap = gap.map(|gap| Gap { answered: gap.answered.within(&span), ..gap.clone() });
        if gap.is_some() {
            self.survey.sights.clone_from(&old.survey.sights);
        }
        self.phase = Phase::Open { server, gap };
    }

    pub fn wished(&self) -> Option<Server> {
        self.wish.map(|wish| wish.server)
    }

    pub fn server(&self) -> Option<Server> {
        match self.phase {
            Phase::Open { server, .. } => Some(server),
            _ => None,
        }
    }

    /// The same, or the server that it is about to leave.
    pub fn last_server(&self) -> Option<Server> {
        if let Phase::Draining { server, .. } = self.phase { Some(server) } else { self.server() }
    }

    pub fn is_second_best(&self, server: Server) -> bool {
        matches!(server, Server::Peer(peer) if self.own == Own::Serves || self.holders[0].peer != peer)
    }

    pub fn gap(&self) -> Option<&Gap> {
        match &self.phase {
            Phase::Open { gap, .. } => gap.as_ref(),
            _ => None,
        }
    }

    /// Whether connections may run its requests themselves, without the router.
    pub fn is_local(&self) -> bool {
        matches!(self.phase, Phase::Open { server: Server::Here, gap: None })
    }

    pub fn is_detour_due(&self, uptime: Duration) -> bool {
        self.detour.is_some_and(|detour| uptime >= detour.review_at)
            && matches!(self.phase, Phase::Open { gap: None, .. })
    }

    pub fn is_field_peer(&self, server: Server) -> bool {
        self.holders.iter().any(|holder| Server::Peer(holder.peer) == server && !holder.is_home)
    }

    pub fn lists(&self, peer: PeerIndex) -> bool {
        self.holders.iter().any(|holder| holder.peer == peer)
    }
}
