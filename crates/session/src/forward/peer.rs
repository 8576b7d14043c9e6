//! Another cell as the router sees it: its link, what is outstanding there, and what it has answered.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;

use super::ledger::Ledgers;
use super::router::Request;
use super::wire::{self, Ask, Direction};
use crate::access::User;

/// A peer's place in the router's list. Peers are never removed.
pub(super) type PeerIndex = usize;

/// What the driver knows of a link that has come up.
#[derive(Clone, Debug)]
pub struct LinkFacts {
    /// Names this connection, and no other of this process.
    pub id: u64,
    /// The cell at the other end.
    pub peer: CellId,
    /// Its tier, as its certificate has it.
    pub tier: Tier,
    /// The round trip. Waits on this link grow with it.
    pub round_trip: Duration,
}

#[derive(Debug)]
pub(super) struct Peer {
    pub name: CellId,
    /// The link, while it is in use.
    pub link: Option<Link>,
    /// The link, while it is up but given up for its silence.
    pub silent_link: Option<Link>,
    pub stalled_since: Option<Duration>,
    pub want: Option<Want>,
    pub ledgers: Ledgers,
}

/// The router's wish for a link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Want {
    /// Until then a missing link counts as about to come up, not as out of reach.
    pub dialing_until: Duration,
    pub last_used: Duration,
}

#[derive(Debug)]
pub(super) struct Link {
    pub facts: LinkFacts,
    /// The message being filled.
    pub outgoing: Vec<u8>,
    /// The asks from number `first` on.
    sent: VecDeque<Sent>,
    first: u64,
    /// The asks below this number were given up.
    abandoned: u64,
    /// Earlier asks that are still unanswered, such as a change that waits for the map's voters.
    overtaken: BTreeMap<u64, Sent>,
    logins: BTreeSet<u16>,
}

#[derive(Debug)]
pub(super) enum Sent {
    Request(Request),
    Probe { start: Position, epoch: u64 },
}

impl Peer {
    pub fn new(name: CellId) -> Self {
        Self { name, link: None, silent_link: None, stalled_since: None, want: None, ledgers: Ledgers::default() }
    }

    pub fn is_dialing(&self, now: Duration) -> bool {
        self.link.is_none() && self.want.is_some_and(|want| now < want.dialing_until)
    }
}

impl Link {
    pub fn new(facts: LinkFacts) -> Self {
        let (sent, overtaken, logins) = Default::default();
        Self { facts, outgoing: Vec::new(), sent, first: 0, abandoned: 0, overtaken, logins }
    }

    /// Queues a request, on behalf of `user` if the peer has to check that for itself.
    pub fn send(&mut self, request: Request, epoch: Option<u64>, user: Option<&User>) {
        // Field cells get stolen, so passwords go to the core alone.
        let user = user.filter(|_| self.facts.tier == Tier::Core);
        if let Some(user) = user
            && self.logins.insert(user.index)
        {
            self.push(&Ask::Login { login: user.index, credentials: user.credentials() });
        }
        let (login, resp3) = (user.map(|user| user.index), request.protocol == Protocol::Resp3);
        self.push(&Ask::Run { epoch, login, resp3, work: Cow::Borrowed(&request.job.work) });
        self.sent.push_back(Sent::Request(request));
    }

    pub fn probe(&mut self, stretch: Stretch, epoch: u64) {
        self.push(&Ask::Probe(stretch));
        self.sent.push_back(Sent::Probe { start: stretch.start, epoch });
    }

    fn push(&mut self, ask: &Ask) {
        wire::push(&mut self.outgoing, Direction::Asks, ask);
    }

    /// Takes the ask that an answer names.
    pub fn take(&mut self, number: u64) -> Option<Sent> {
        let Some(offset) = number.checked_sub(self.first) else { return self.overtaken.remove(&number) };
        let offset = usize::try_from(offset).ok().filter(|offset| *offset < self.sent.len())?;
        if offset > 0 {
            self.overtaken.extend((self.first..).zip(self.sent.drain(..offset)));
        }
        self.first = number + 1;
        self.sent.pop_front()
    }

    /// The requests that wait for an answer.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.overtaken.values().chain(&self.sent).filter_map(|sent| match sent {
            Sent::Request(request) => Some(request),
            Sent::Probe { .. } => None,
        })
    }

    pub fn is_abandoned(&self, number: u64) -> bool {
        number < self.abandoned
    }

    /// Gives up on all that is unanswered, and returns its requests in the order in which they were sent.
    pub fn abandon(&mut self) -> impl DoubleEndedIterator<Item = Request> + use<> {
        self.first += self.sent.len() as u64;
        self.abandoned = self.first;
        take(&mut self.overtaken).into_values().chain(take(&mut self.sent)).filter_map(|sent| match sent {
            Sent::Request(request) => Some(request),
            Sent::Probe { .. } => None,
        })
    }
}
