//! One link as the router sees it: what is outstanding on it, what it has been told, and what it has shown.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Knowledge, Position, Tier};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;
use itertools::Itertools;
use rangemap::RangeMap;
use slab::Slab;

use super::session::Request;
use crate::wire::{self, FlightId, Order};
use crate::{Ask, Failure, Login, Run, STREAMS, Work};

/// The id of the link to this cell's own replica.
pub(super) const OWN_LINK: u64 = u64::MAX;

/// A link with nothing outstanding keeps room for this many asks.
const IDLE_ASKS_MAX: usize = 8192;

/// What the driver knows of a link that has come up.
#[derive(Clone, Debug)]
pub struct LinkFacts {
    /// Names this connection, and no other of this process.
    pub id: u64,
    /// The cell at the other end.
    pub peer: CellId,
    /// Its tier, as its certificate has it.
    pub tier: Tier,
    /// The round trip.
    pub round_trip: Duration,
}

pub(super) struct LinkForwarder<W> {
    pub facts: LinkFacts,
    /// What the peer is known to have: all that its answers may have shown. A peer may come back with an older disk, so
    /// this ends with the link.
    pub shown: Knowledge,
    /// What the peer has said that it has memory for.
    pub request_bytes_max: Option<usize>,
    streams: [Stream; STREAMS],
    /// The unanswered asks by number.
    sent: Slab<Sent<W>>,
    abandoned_count: usize,
    /// When the peer last answered or was nudged, unless it owes nothing.
    quiet_since: Option<Duration>,
}

#[derive(Default)]
struct Stream {
    /// The message being filled.
    outgoing: Vec<u8>,
    logins: BTreeSet<u16>,
    /// Where its requests have a need, and which edition of it.
    needs: RangeMap<Border, u64>,
}

pub(super) enum Sent<W> {
    Request(Request<W>),
    /// For a round of the check of the range that starts there.
    Probe(Position, u64),
    /// It was given up, and keeps its number in case the answer still comes.
    Abandoned,
}

impl<W: Work> LinkForwarder<W> {
    pub fn new(facts: LinkFacts) -> Self {
        let (shown, streams, sent) = Default::default();
        Self { facts, shown, request_bytes_max: None, streams, sent, abandoned_count: 0, quiet_since: None }
    }

    /// Fails for a request that the peer has no memory for.
    #[inline]
    pub fn check_size(&self, work: &W) -> Result<(), Failure> {
        let Some(bytes_max) = self.request_bytes_max else { return Ok(()) };
        let bytes = postcard::serialize_with_flavor(work, postcard::ser_flavors::Size::default());
        bytes.is_ok_and(|bytes| bytes <= bytes_max).then_some(()).ok_or_else(|| {
            format!("ERR the request is larger than the {bytes_max} bytes that {} has memory for", self.facts.peer)
                .into()
        })
    }

    /// Queues a request, on behalf of `user` if the peer has to check that for itself.
    #[inline]
    pub fn send(
        &mut self,
        request: Request<W>,
        (stream, flight): (usize, u32),
        is_spared: bool,
        user: Option<&dyn Login>,
    ) {
        // Field cells get stolen, so passwords go to the core alone.
        let user = user.filter(|_| self.facts.tier == Tier::Core);
        if let Some(user) = user
            && self.streams[stream].logins.insert(user.index())
        {
            self.push(stream, &Order::Ask(Ask::Login(user.index(), user.credentials())));
        }
        let run = Run {
            number: self.sent.vacant_key() as u64,
            session: request.session,
            flight,
            may_wait: request.may_wait,
            is_spared,
            login: user.map(Login::index),
            resp3: request.protocol == Protocol::Resp3,
            work: &request.job.work,
        };
        self.push(stream, &Order::Ask(Ask::Run(run)));
        self.sent.insert(Sent::Request(request));
    }

    /// The edition of the need that a stream was last told for the stretch, or 0 if it has none. None if its parts differ.
    #[inline]
    pub fn need_edition(&self, stream: usize, stretch: Stretch) -> Option<u64> {
        let needs = &self.streams[stream].needs;
        let span = if needs.is_empty() { return Some(0) } else { stretch.span() };
        let Some((told, edition)) = needs.overlapping(&span).next() else { return Some(0) };
        (told.start <= span.start && span.end <= told.end).then_some(*edition)
    }

    /// Tells a stream what its requests in the stretch need.
    pub fn tell_need(&mut self, stream: usize, stretch: Stretch, need: &Knowledge, edition: u64) {
        let (span, need) = (stretch.span(), need.beyond(&self.shown));
        let floor = need.least(&span);
        let rest = need.beyond(&vec![(span.clone(), floor.clone())].into());
        self.push(stream, &Order::Need { stretch, floor, rest });
        match edition {
            0 => self.streams[stream].needs.remove(span),
            _ => self.streams[stream].needs.insert(span, edition),
        }
    }

    pub fn withdraw(&mut self, stream: usize, flight: FlightId) {
        self.push(stream, &Order::Withdraw(flight));
    }

    pub fn probe(&mut self, stretch: Stretch, round: u64) {
        let number = self.sent.insert(Sent::Probe(stretch.start, round));
        self.push(0, &Order::Ask(Ask::Probe(number as u64, stretch)));
    }

    #[inline]
    fn push(&mut self, stream: usize, order: &Order<&W>) {
        wire::start_asks(&mut self.streams[stream].outgoing, stream);
        wire::push(&mut self.streams[stream].outgoing, order);
    }

    /// Sends an empty message if answers are overdue, and returns when to call again.
    ///
    /// A link finds its peer silent only while bytes are unacknowledged. A peer that stops between acknowledging a
    /// request and answering it would otherwise hold its clients until the idle link's next ping had failed.
    pub fn nudge(&mut self, interval: Duration, now: Duration) -> Option<Duration> {
        if self.sent.len() == self.abandoned_count || self.facts.id == OWN_LINK {
            self.quiet_since = None;
            return None;
        }
        let (since, wait) = (self.quiet_since.get_or_insert(now), interval + self.facts.round_trip * 2);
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
    #[inline]
    pub fn take(&mut self, number: u64) -> Option<Sent<W>> {
        let sent = self.sent.try_remove(usize::try_from(number).ok()?)?;
        self.abandoned_count -= usize::from(matches!(sent, Sent::Abandoned));
        if self.sent.is_empty() && self.sent.capacity() > IDLE_ASKS_MAX {
            self.sent = Slab::new();
        }
        Some(sent)
    }

    /// The requests that wait for an answer, in no order.
    pub fn requests(&mut self) -> impl Iterator<Item = &mut Request<W>> {
        self.sent
            .iter_mut()
            .filter_map(|(_, sent)| if let Sent::Request(request) = sent { Some(request) } else { None })
    }

    /// Expects no answer to these asks, and returns their requests in order.
    pub fn abandon(&mut self, is_chosen: impl Fn(&Sent<W>) -> bool) -> Vec<Request<W>> {
        let chosen = self.sent.iter_mut().filter(|(_, sent)| !matches!(sent, Sent::Abandoned) && is_chosen(sent));
        let requests = chosen.filter_map(|(_, sent)| {
            self.abandoned_count += 1;
            if let Sent::Request(request) = std::mem::replace(sent, Sent::Abandoned) { Some(request) } else { None }
        });
        requests.sorted_unstable_by_key(|request| request.order).collect()
    }
}
