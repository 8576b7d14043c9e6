//! Another cell as the router sees it: its link, what is outstanding there, and what it has answered.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::mem::take;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;
use itertools::Itertools;

use super::ledger::Ledgers;
use super::router::Request;
use super::wire::{self, Ask, Direction, STREAMS};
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
    streams: [Stream; STREAMS],
    /// The unanswered asks by number.
    sent: HashMap<u64, Sent, foldhash::fast::FixedState>,
    next_number: u64,
    /// The asks below this number were given up.
    abandoned: u64,
}

#[derive(Debug, Default)]
struct Stream {
    /// The message being filled.
    outgoing: Vec<u8>,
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
        Self { facts, streams: Default::default(), sent: HashMap::default(), next_number: 0, abandoned: 0 }
    }

    /// Queues a request, on behalf of `user` if the peer has to check that for itself.
    pub fn send(&mut self, request: Request, stream: usize, epoch: Option<u64>, user: Option<&User>) {
        // Field cells get stolen, so passwords go to the core alone.
        let user = user.filter(|_| self.facts.tier == Tier::Core);
        if let Some(user) = user
            && self.streams[stream].logins.insert(user.index)
        {
            self.push(stream, &Ask::Login { login: user.index, credentials: user.credentials() });
        }
        let (number, login, resp3) =
            (self.next_number, user.map(|user| user.index), request.protocol == Protocol::Resp3);
        self.push(stream, &Ask::Run { number, epoch, login, resp3, work: Cow::Borrowed(&request.job.work) });
        self.expect(Sent::Request(request));
    }

    pub fn probe(&mut self, stretch: Stretch, epoch: u64) {
        self.push(0, &Ask::Probe { number: self.next_number, stretch });
        self.expect(Sent::Probe { start: stretch.start, epoch });
    }

    fn push(&mut self, stream: usize, ask: &Ask) {
        wire::push(&mut self.streams[stream].outgoing, Direction::Asks(stream), ask);
    }

    fn expect(&mut self, sent: Sent) {
        self.sent.insert(self.next_number, sent);
        self.next_number += 1;
    }

    /// Takes the messages that have been filled.
    pub fn take_messages(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.streams.iter_mut().map(|stream| take(&mut stream.outgoing)).filter(|message| !message.is_empty())
    }

    /// Takes the ask that an answer names.
    pub fn take(&mut self, number: u64) -> Option<Sent> {
        self.sent.remove(&number)
    }

    /// The requests that wait for an answer, in no order.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.sent.values().filter_map(|sent| match sent {
            Sent::Request(request) => Some(request),
            Sent::Probe { .. } => None,
        })
    }

    pub fn is_abandoned(&self, number: u64) -> bool {
        number < self.abandoned
    }

    /// Gives up on all that is unanswered, and returns its requests in the order in which they were sent.
    pub fn abandon(&mut self) -> impl DoubleEndedIterator<Item = Request> + use<> {
        self.abandoned = self.next_number;
        take(&mut self.sent).into_iter().sorted_unstable_by_key(|(number, _)| *number).filter_map(
            |(_, sent)| match sent {
                Sent::Request(request) => Some(request),
                Sent::Probe { .. } => None,
            },
        )
    }
}
