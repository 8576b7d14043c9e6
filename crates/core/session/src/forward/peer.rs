//! Another cell as the router sees it: its link, what is outstanding there, and what it has answered.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;
use itertools::Itertools;
use slab::Slab;

use super::ledger::Ledgers;
use super::router::{Request, SessionId};
use super::wire::{self, Ask, Epochs, STREAMS};
use crate::access::User;

/// A link with nothing outstanding keeps room for this many asks.
const IDLE_ASKS_MAX: usize = 8192;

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
    /// The ranges that it has stopped answering for, each with the last session that it may have answered there.
    pub last_sessions: BTreeMap<Stretch, SessionId>,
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
    sent: Slab<Sent>,
    abandoned_count: usize,
    /// When the peer last answered or was nudged, unless it owes nothing.
    quiet_since: Option<Duration>,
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
    Probe {
        start: Position,
        epoch: u64,
    },
    /// It was given up, and keeps its number in case the answer still comes.
    Abandoned,
}

impl Peer {
    pub fn new(name: CellId) -> Self {
        Self {
            name,
            link: None,
            silent_link: None,
            stalled_since: None,
            want: None,
            ledgers: Ledgers::default(),
            last_sessions: BTreeMap::new(),
        }
    }

    /// The link while it is up, in use or not.
    pub fn any_link(&mut self) -> Option<&mut Link> {
        self.link.as_mut().or(self.silent_link.as_mut())
    }

    pub fn is_dialing(&self, now: Duration) -> bool {
        self.link.is_none() && self.want.is_some_and(|want| now < want.dialing_until)
    }
}

impl Link {
    pub fn new(facts: LinkFacts) -> Self {
        Self { facts, streams: Default::default(), sent: Slab::new(), abandoned_count: 0, quiet_since: None }
    }

    /// Queues a request, on behalf of `user` if the peer has to check that for itself.
    pub fn send(&mut self, request: Request, stream: usize, epochs: Epochs, user: Option<&User>, now: Duration) {
        // Field cells get stolen, so passwords go to the core alone.
        let user = user.filter(|_| self.facts.tier == Tier::Core);
        if let Some(user) = user
            && self.streams[stream].logins.insert(user.index)
        {
            self.push(stream, &Ask::Login { login: user.index, credentials: user.credentials() });
        }
        let (number, login, resp3) =
            (self.next_number(), user.map(|user| user.index), request.protocol == Protocol::Resp3);
        let waited_ms = u16::try_from(now.saturating_sub(request.clocks.for_fetch).as_millis()).unwrap_or(u16::MAX);
        self.push(
            stream,
            &Ask::Run { number, waited_ms, epochs, login, resp3, work: Cow::Borrowed(&request.job.work) },
        );
        self.sent.insert(Sent::Request(request));
    }

    pub fn probe(&mut self, stretch: Stretch, epoch: u64) {
        self.push(0, &Ask::Probe { number: self.next_number(), stretch });
        self.sent.insert(Sent::Probe { start: stretch.start, epoch });
    }

    fn push(&mut self, stream: usize, ask: &Ask) {
        wire::start_asks(&mut self.streams[stream].outgoing, stream);
        wire::push(&mut self.streams[stream].outgoing, ask);
    }

    fn next_number(&self) -> u64 {
        self.sent.vacant_key() as u64
    }

    /// Sends an empty message if answers are overdue, and returns when to call again.
    ///
    /// A link finds its peer silent only while bytes are unacknowledged. A peer that stops between acknowledging a
    /// request and answering it would otherwise hold its clients until the idle link's next ping had failed.
    pub fn nudge(&mut self, wait: Duration, now: Duration) -> Option<Duration> {
        if self.sent.len() == self.abandoned_count {
            self.quiet_since = None;
            return None;
        }
        let (since, wait) = (self.quiet_since.get_or_insert(now), wait + self.facts.round_trip * 2);
        if now >= *since + wait {
            *since = now;
            wire::start_asks(&mut self.streams[0].outgoing, 0);
        }
        Some(*since + wait)
    }

    pub fn note_answers(&mut self, now: Duration) {
        self.quiet_since = (self.sent.len() > self.abandoned_count).then_some(now);
    }

    /// Takes the messages that have been filled.
    pub fn take_messages(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.streams.iter_mut().map(|stream| take(&mut stream.outgoing)).filter(|message| !message.is_empty())
    }

    /// Takes the ask that an answer names.
    pub fn take(&mut self, number: u64) -> Option<Sent> {
        let sent = self.sent.try_remove(usize::try_from(number).ok()?)?;
        self.abandoned_count -= usize::from(matches!(sent, Sent::Abandoned));
        if self.sent.is_empty() && self.sent.capacity() > IDLE_ASKS_MAX {
            self.sent = Slab::new();
        }
        Some(sent)
    }

    /// The requests that wait for an answer, in no order.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.sent.iter().filter_map(|(_, sent)| match sent {
            Sent::Request(request) => Some(request),
            Sent::Probe { .. } | Sent::Abandoned => None,
        })
    }

    /// Asks the peer not to start these requests.
    pub fn withdraw(&mut self, is_chosen: impl Fn(&Request) -> bool) {
        for (number, stream) in (self.chosen(is_chosen).into_iter()).cartesian_product(0..STREAMS) {
            self.push(stream, &Ask::Withdraw(number as u64));
        }
    }

    /// The same, and expects no answer to them.
    pub fn give_up_on(&mut self, is_chosen: impl Fn(&Request) -> bool) -> Vec<Request> {
        self.withdraw(&is_chosen);
        let numbers = self.chosen(is_chosen);
        self.abandoned_count += numbers.len();
        let requests = numbers.into_iter().map(|number| replace(&mut self.sent[number], Sent::Abandoned));
        requests.filter_map(|sent| if let Sent::Request(request) = sent { Some(request) } else { None }).collect()
    }

    fn chosen(&self, is_chosen: impl Fn(&Request) -> bool) -> Vec<usize> {
        let chosen = self.sent.iter().filter(|(_, sent)| matches!(sent, Sent::Request(request) if is_chosen(request)));
        chosen.map(|(number, _)| number).collect()
    }

    /// Gives up on all that is unanswered, and returns its requests in the order in which they arrived.
    pub fn abandon(&mut self) -> impl DoubleEndedIterator<Item = Request> + use<> {
        self.abandoned_count = self.sent.len();
        let requests = self.sent.iter_mut().filter_map(|(_, sent)| match replace(sent, Sent::Abandoned) {
            Sent::Request(request) => Some(request),
            Sent::Probe { .. } | Sent::Abandoned => None,
        });
        requests.sorted_unstable_by_key(|request| request.order)
    }
}
