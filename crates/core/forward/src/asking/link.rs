//! One link as the router sees it: what is outstanding on it, what it has been told, and what it has shown.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Knowledge, Position, Tier};
use cellmesh_map::{DiskId, Stretch};
use cellmesh_replica::Lsn;
use cellmesh_resp::Protocol;
use itertools::Itertools;
use rangemap::RangeMap;
use slab::Slab;
use smallvec::SmallVec;

use super::fences::{self, DoubtId, Fence, Fences};
use super::lease::Leases;
use super::ledger::Stamp;
use super::pace::{Pace, Watched};
use super::peers::PeerIndex;
use super::place::Place;
use super::session::{Course, Request};
use super::soundings::Sounding;
use super::standing::Health;
use super::tally::Report;
use crate::config::steering::{LATE, TURN};
use crate::wire::{self, FlightId, Item, Order, QUICK_STREAMS};
use crate::{Ask, Cause, Config, Failure, Login, Nature, Run, STREAMS, Work};

/// The id of the link to this cell's own replica.
pub(super) const OWN_LINK: u64 = u64::MAX;

/// A link with nothing outstanding keeps room for this many asks.
const IDLE_ASKS_MAX: usize = 8192;

/// Far more than a cell has ranges. Those of earlier maps are forgotten then.
const DATES_MAX: usize = 4096;

/// A replica starts no request until all of its message has come, and the replies of a long pipeline must keep coming.
const MESSAGE_BYTES_ENOUGH: usize = 16 << 10;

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
    /// The stamp of its last report.
    pub last_report: Stamp,
    /// For each range that has been told whole, up to which place in the peer's log.
    dates: HashMap<Stretch, Lsn, foldhash::fast::FixedState>,
    /// Whether its answers have broken the protocol, so that it is about to be closed.
    pub is_broken: bool,
    /// What the peer has said that it has memory for.
    pub request_bytes_max: Option<usize>,
    pub health: Health,
    /// When it came up, and how much later the peer's greeting came. For the side that dialed that is one round trip, while the handshake can take two.
    pub up_at: Duration,
    pub greeting_time: Duration,
    pub leases: Leases,
    pub soundings: BTreeMap<Stretch, Sounding>,
    /// Whether its peer says where the elements that it hands out have come from, as all do from protocol 9 on.
    pub tells_origins: bool,
    pub pace: Pace,
    /// The keys that steerable writes are under way to, and how many.
    writes: HashMap<Position, usize, foldhash::fast::FixedState>,
    streams: [Stream; STREAMS],
    request_count: usize,
    /// The messages that have ended, and those that also have their lease.
    ended: Vec<Draft>,
    sealed: Vec<Vec<u8>>,
    ended_bytes: usize,
    /// The unanswered asks by number.
    sent: Slab<Sent<W>>,
    abandoned_count: usize,
    /// When the peer last answered or was nudged, unless it owes nothing.
    quiet_since: Option<Duration>,
}

/// A message with no lease yet, and the numbers of its requests.
#[derive(Default)]
struct Draft {
    message: Vec<u8>,
    requests: SmallVec<[usize; 8]>,
}

#[derive(Default)]
struct Stream {
    outgoing: Draft,
    logins: BTreeMap<u16, u64>,
    /// The time that it has been told its writes are to be later than.
    after_ms: u64,
    /// Where its requests have a need, and which edition of it.
    needs: RangeMap<Border, u64>,
}

pub(super) enum Sent<W> {
    Request(Box<Request<W>>),
    /// For a round of the check of the range that starts there.
    Probe(Position, u64),
    /// It was given up, and keeps its number in case the answer still comes. A write has its fences, and whether it is a sum.
    Abandoned(Vec<Option<Place>>, bool),
    /// A probe that is to settle these.
    Doubts(Vec<DoubtId>),
    /// A probe for the writes that an earlier run sent there.
    Unheard(Stretch),
    /// A [sounding](super::soundings), with its number.
    Sounding(Stretch, u64),
}

impl<W> LinkForwarder<W> {
    /// Notes that the peer's answers from now on may show this.
    #[inline]
    pub fn add_report(&mut self, report: &Report, stamp: Stamp) {
        report.add_to(&mut self.shown);
        self.last_report = stamp;
        if let Report::Rise(range, _, lsn) = report {
            if self.dates.len() > DATES_MAX {
                self.dates.clear();
            }
            self.dates.entry(*range).and_modify(|date| *date = (*lsn).max(*date)).or_insert(*lsn);
        }
    }

    #[inline]
    pub fn date_of(&self, range: Stretch) -> Option<Lsn> {
        self.dates.get(&range).copied()
    }
}

impl<W: Work> LinkForwarder<W> {
    pub fn new(facts: LinkFacts) -> Self {
        let (shown, request_bytes_max, leases, streams, ended, sealed, sent) = Default::default();
        Self {
            last_report: 0,
            dates: HashMap::default(),
            facts,
            shown,
            soundings: BTreeMap::new(),
            tells_origins: false,
            request_bytes_max,
            health: Health::default(),
            up_at: Duration::ZERO,
            greeting_time: Duration::ZERO,
            leases,
            pace: Pace::default(),
            writes: HashMap::default(),
            streams,
            request_count: 0,
            sealed,
            ended,
            ended_bytes: 0,
            sent,
            abandoned_count: 0,
            quiet_since: None,
            is_broken: false,
        }
    }

    /// Whether a write can be given a lease.
    #[inline]
    pub fn takes_writes(&self) -> bool {
        self.leases.knows_clock() || self.facts.id == OWN_LINK
    }

    /// Whether so much is under way that a further write might outlast its lease.
    #[inline]
    pub fn is_crowded(&self, config: &Config, now: Duration) -> bool {
        self.facts.id != OWN_LINK && self.leases.is_crowded(self.ended_bytes, self.facts.round_trip, config, now)
    }

    /// The stream that requests take now if they are free to.
    #[inline]
    pub fn filled_stream(&self, config: &Config) -> usize {
        self.request_count / config.requests_per_stream % QUICK_STREAMS
    }

    /// Has a stream's next writes get a later time than this.
    #[inline]
    pub fn tell_time_to_pass(&mut self, stream: usize, time_ms: u64) {
        if std::mem::replace(&mut self.streams[stream].after_ms, time_ms) < time_ms {
            self.push(stream, &Order::After(time_ms));
        }
    }

    /// Has a stream's next request wait for these.
    #[inline]
    pub fn tell_causes(&mut self, stream: usize, causes: Vec<Cause>) {
        if !causes.is_empty() {
            self.push(stream, &Order::Causes(causes));
        }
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

    /// Queues a request, on behalf of `user` if the peer may have to check that for itself.
    #[inline]
    pub fn send(
        &mut self,
        mut request: Box<Request<W>>,
        (stream, flight): (usize, u32),
        is_spared: bool,
        user: Option<&dyn Login>,
        now: Duration,
    ) {
        // Field cells get stolen, so passwords go to the core alone.
        let user = user.filter(|_| self.facts.tier == Tier::Core && self.facts.id != OWN_LINK);
        if let Some(user) = user
            && let edition = user.edition()
            && self.streams[stream].logins.insert(user.index(), edition) != Some(edition)
        {
            self.push(stream, &Order::Ask(Ask::Login(user.index(), user.credentials())));
        }
        let patience = request.due_at.saturating_sub(now + self.facts.round_trip);
        let run = Run {
            number: self.sent.vacant_key() as u64,
            session: request.session,
            flight,
            may_wait: request.may_wait,
            expects_writable: !self.health.is_unwritable && self.facts.id != OWN_LINK && !request.is_question(),
            is_led: request.is_led && !request.is_question(),
            grace_ms: request.job.is_write.then_some(request.grace.as_millis() as u16),
            patience_ms: u16::try_from(patience.as_millis()).unwrap_or(u16::MAX),
            is_free: request.course == Course::StaysHere,
            is_spared,
            login: user.map(Login::index),
            resp3: request.protocol == Protocol::Resp3,
            work: &request.job.work,
        };
        if run.is_led {
            self.push(stream, &Order::Led);
        }
        self.push(stream, &if run.expects_writable { Order::RunIfWritable(run) } else { Order::Ask(Ask::Run(run)) });
        let draft = &mut self.streams[stream].outgoing;
        draft.requests.push(self.sent.vacant_key());
        if draft.message.len() >= MESSAGE_BYTES_ENOUGH {
            self.ended_bytes += draft.message.len();
            self.ended.push(take(draft));
        }
        (request.stream, self.request_count) = (stream, self.request_count + 1);
        if request.is_watched {
            request.turn_at = now + TURN * (self.sent.len() - self.abandoned_count) as u32;
            self.pace.watch(Watched {
                sent_at: now,
                turn_at: request.turn_at,
                number: self.sent.vacant_key(),
                order: request.order,
            });
        }
        if request.pins {
            request.job.positions.iter().for_each(|position| *self.writes.entry(*position).or_default() += 1);
        }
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

    pub fn probe(&mut self, stretch: Stretch, purpose: Sent<W>) {
        let number = self.sent.insert(purpose);
        self.push(0, &Order::Ask(Ask::Probe(number as u64, stretch)));
    }

    #[inline]
    fn push(&mut self, stream: usize, order: &Order<&W>) {
        wire::start_asks(&mut self.streams[stream].outgoing.message, stream);
        wire::push(&mut self.streams[stream].outgoing.message, order);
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
            wire::start_asks(&mut self.streams[0].outgoing.message, 0);
        }
        Some(*since + wait)
    }

    pub fn note_answers(&mut self, now: Duration) {
        self.quiet_since = (self.sent.len() > self.abandoned_count).then_some(now);
    }

    /// Queues an item for the peer's own router.
    pub fn notify(&mut self, item: &Item) {
        self.sealed.push(wire::notice(item));
    }

    /// Ends the messages that are being filled, and gives them their lease.
    fn seal(&mut self, config: &Config, now: Duration) {
        let open = self.streams.iter_mut().map(|stream| &mut stream.outgoing).filter(|it| !it.message.is_empty());
        self.ended_bytes = 0;
        for Draft { mut message, requests } in self.ended.drain(..).chain(open.map(take)) {
            let lease = self.leases.grant(message.len(), self.facts.round_trip, config, now);
            let is_own = self.facts.id == OWN_LINK;
            wire::set_lease(
                &mut message,
                if is_own { lease.ends_at } else { self.leases.peer_uptime_at(lease.ends_at) },
            );
            self.sealed.push(message);
            for number in requests {
                if let Some(Sent::Request(request)) = self.sent.get_mut(number) {
                    request.lease = lease;
                }
            }
        }
    }

    /// Takes the messages that have been filled.
    pub fn take_messages(&mut self, config: &Config, now: Duration) -> impl Iterator<Item = Vec<u8>> {
        self.seal(config, now);
        self.sealed.drain(..)
    }

    /// Takes the ask that an answer names.
    #[inline]
    pub fn take(&mut self, number: u64, now: Duration) -> Option<Sent<W>> {
        let sent = self.sent.try_remove(usize::try_from(number).ok()?)?;
        self.abandoned_count -= usize::from(matches!(sent, Sent::Abandoned(..)));
        if self.abandoned_count == 0 {
            self.pace.catch_up(now);
        }
        if let Sent::Request(request) = &sent {
            self.leases.note_answer(request.lease, request.job.is_write, now);
            self.note_ended(request, now);
        }
        if self.sent.is_empty() {
            self.leases.note_idle();
        }
        if self.sent.is_empty() && self.sent.capacity() > IDLE_ASKS_MAX {
            self.sent = Slab::new();
        }
        Some(sent)
    }

    /// A request has been answered or given up.
    #[inline]
    fn note_ended(&mut self, request: &Request<W>, now: Duration) {
        if request.is_steerable {
            self.pace.add(now.saturating_sub(request.turn_at), now);
        }
        for position in request.job.positions.iter().filter(|_| request.pins) {
            match self.writes.entry(*position) {
                Entry::Occupied(mut entry) if *entry.get() > 1 => *entry.get_mut() -= 1,
                Entry::Occupied(entry) => _ = entry.remove(),
                Entry::Vacant(_) => unreachable!("a write under way is counted"),
            }
        }
        self.pace.forget_ended(|watched| find(&self.sent, watched).is_some());
    }

    #[inline]
    pub fn is_writing_at(&self, position: Position) -> bool {
        self.writes.contains_key(&position)
    }

    /// After how long an answer is late.
    #[inline]
    pub fn lateness(&self) -> Duration {
        LATE + self.facts.round_trip * 2
    }

    /// When the oldest of the watched requests is late.
    pub fn late_at(&self) -> Option<Duration> {
        self.pace.first_turn_at().map(|at| at + self.lateness())
    }

    /// The request, unless it has ended.
    pub fn watched(&self, watched: &Watched) -> Option<&Request<W>> {
        find(&self.sent, watched)
    }

    /// The requests that wait for an answer, in no order.
    pub fn requests(&mut self) -> impl Iterator<Item = &mut Request<W>> {
        self.sent
            .iter_mut()
            .filter_map(|(_, sent)| if let Sent::Request(request) = sent { Some(&mut **request) } else { None })
    }

    /// The same, only to look at.
    pub fn peek_requests(&self) -> impl Iterator<Item = &Request<W>> {
        self.sent.iter().filter_map(|(_, sent)| if let Sent::Request(request) = sent { Some(&**request) } else { None })
    }

    /// Expects no answer to these asks, fences the writes among them, and returns their requests in order.
    pub fn abandon(
        &mut self,
        is_chosen: impl Fn(&Sent<W>) -> bool,
        (peer, disk_at): (PeerIndex, impl Fn(Duration) -> Option<DiskId>),
        (fences, config): (&mut Fences, &Config),
        now: Duration,
    ) -> Vec<Box<Request<W>>> {
        self.seal(config, now);
        let chosen = self.sent.iter_mut().filter(|(_, sent)| !matches!(sent, Sent::Abandoned(..)) && is_chosen(sent));
        let requests = chosen.filter_map(|(number, sent)| {
            self.abandoned_count += 1;
            let Sent::Request(request) = std::mem::replace(sent, Sent::Abandoned(Vec::new(), false)) else {
                return None;
            };
            if request.job.is_write && !request.job.work.is_undone_if_given_up() {
                let (places, Nature { is_sum, assignment, .. }) = (fences::places(&request.job), request.nature());
                let (ends_at, session) = (request.lease.ends_at + request.grace, request.session);
                let end_ms = self.leases.peer_unix_ms_at(ends_at);
                let (disk, order) = (disk_at(request.sent_at), request.order);
                let fence = Fence { ends_at, end_ms, peer, disk, session, order, is_sum, assignment };
                fences.raise(&places, (self.facts.id, number as u64), fence);
                *sent = Sent::Abandoned(places, is_sum);
            }
            Some(request)
        });
        let requests = Vec::from_iter(requests.sorted_unstable_by_key(|request| request.order));
        requests.iter().for_each(|request| self.note_ended(request, now));
        requests.iter().filter(|it| it.is_steerable).for_each(|request| self.pace.give_up(request.turn_at));
        requests
    }
}

/// A number is used again, and a request may be sent again.
#[inline]
fn find<'a, W>(sent: &'a Slab<Sent<W>>, watched: &Watched) -> Option<&'a Request<W>> {
    let Sent::Request(request) = sent.get(watched.number)? else { return None };
    Some(&**request).filter(|it| (it.order, it.sent_at) == (watched.order, watched.sent_at))
}
