//! A peer's asks: those that wait for their turn, and those that are held until the replica can run them.
//!
//! A held request holds up only the later ones of its own session on the same keys, or all of them if it finds its keys as it runs.
//! A held decision also holds up its session's later decisions on the same hash tags.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Now, Position};

use crate::wire::{self, FlightId, Order};
use crate::{Answer, Ask, Cause, Run, STREAMS, WireError, Work};

/// With this many held, no other request has a turn until some have ended.
const HELD_MAX: usize = 4096;
/// Looking at a held request takes some microseconds. With more than a few, that is kept to a small share of the thread.
const HELD_FEW: usize = 32;
const REST_PER_HELD: Duration = Duration::from_micros(20);
const QUEUE_SHORT: usize = 4096;
/// An ask takes up to forty times its bytes, so further messages wait as they came.
const QUEUE_MAX: usize = 1 << 15;
/// A cell stops using a flight within a round trip of the first request that is sent back.
const REFUSED_FLIGHTS_MAX: usize = 4096;

/// A request that has queued for this long, and has less than the margin left, is not started.
const QUEUE_TIME_FREE: Duration = Duration::from_millis(100);
const ANSWER_MARGIN: Duration = Duration::from_millis(200);
/// How often a queue that stands is searched for such requests.
const SWEEP_GAP: Duration = Duration::from_millis(50);

/// An ask, and how it came.
#[derive(Debug)]
pub struct Asked<W> {
    /// What is asked.
    pub ask: Ask<W>,
    /// The stream that it came on.
    pub stream: usize,
    /// The uptime at which it came, or at which its session last had a turn on a crowded link.
    pub arrived_at: Duration,
    /// For a write, the uptime from which on it must not start. Its cell may then let later writes to its keys run.
    pub starts_by: Option<Duration>,
    /// Whether it has had to wait for anything but other work: for knowledge, for the disk or for a crowded link.
    pub was_held: bool,
    /// Since when it has waited only for other work. On a crowded link that cannot be told.
    queued_at: Option<Duration>,
    /// What it is to show, beside its stream's need.
    pub causes: Vec<Cause>,
}

/// The order of sessions on a crowded link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Next,
    Served,
    Late(Duration),
}

/// The asks of one link, or of some of its streams.
#[derive(Debug)]
pub struct Inbox<W> {
    wait_max: Duration,
    queue: VecDeque<Asked<W>>,
    /// In order. All came before those in the queue.
    held: Vec<Asked<W>>,
    held_keys: BTreeSet<(FlightId, Position)>,
    held_whole: BTreeSet<FlightId>,
    /// The first position of each hash tag that a held decision has a key of.
    held_tags: BTreeSet<(FlightId, Position)>,
    holds_token: bool,
    /// Whether the peer has said something that may free a held request.
    is_stirred: bool,
    rewound_at: Duration,
    swept_at: Duration,
    /// What each stream's requests need.
    needs: [Knowledge; STREAMS],
    refused_flights: BTreeSet<FlightId>,
    /// The same, oldest first.
    refusals: VecDeque<FlightId>,
    /// The time that writes are to be later than, unless it has been taken.
    after_ms: Option<u64>,
    /// The numbers of withdrawn requests that have yet to be sent back.
    withdrawn: Vec<u64>,
    /// The flight of the request that was taken last, unless it has passed its turn on.
    in_turn: Option<FlightId>,
}

impl<W> Run<W> {
    fn flight(&self) -> FlightId {
        (self.session, self.flight)
    }
}

impl<W: Work> Run<W> {
    /// The hash tags of these keys, if it is a decision.
    fn decided_tags(&self, positions: &[Position]) -> impl Iterator<Item = (FlightId, Position)> {
        let (flight, decides) = (self.flight(), self.work.decided_at().is_some());
        positions.iter().filter(move |_| decides).map(move |at| (flight, *at.tag_range().start()))
    }
}

impl<W: Work> Inbox<W> {
    /// An inbox that keeps no request for longer than this. By then its client has had an error, and only a link that
    /// has failed can have kept the withdrawal from coming.
    pub fn new(wait_max: Duration) -> Self {
        let (queue, held, held_keys, holds_token, rewound_at, needs) = Default::default();
        let (refused_flights, refusals, after_ms, withdrawn) = Default::default();
        Self {
            wait_max,
            queue,
            held,
            held_keys,
            held_whole: BTreeSet::new(),
            held_tags: BTreeSet::new(),
            holds_token,
            is_stirred: false,
            rewound_at,
            swept_at: Duration::ZERO,
            needs,
            refused_flights,
            refusals,
            after_ms,
            withdrawn,
            in_turn: None,
        }
    }

    /// Takes a message whose [`Direction`](crate::Direction) is `Asks`, and the uptime at which the link brought it. After an
    /// error the link must be closed.
    pub fn handle_asks(&mut self, message: &[u8], arrived_at: Duration) -> Result<(), WireError> {
        let (mut causes, mut is_led) = (Vec::new(), false);
        wire::read_asks(message, |stream, lease_end, order| match order {
            Order::Ask(login @ Ask::Login(..)) => self.enqueue((login, Vec::new()), stream, lease_end, arrived_at),
            Order::Ask(Ask::Run(run)) => {
                let ask = Ask::Run(Run { is_led: take(&mut is_led), ..run });
                self.enqueue((ask, take(&mut causes)), stream, lease_end, arrived_at);
            }
            Order::Led => is_led = true,
            Order::Ask(ask) => self.enqueue((ask, take(&mut causes)), stream, lease_end, arrived_at),
            Order::Causes(new) => causes = new,
            Order::RunIfWritable(run) => {
                let ask = Ask::Run(Run { expects_writable: true, is_led: take(&mut is_led), ..run });
                self.enqueue((ask, take(&mut causes)), stream, lease_end, arrived_at);
            }
            Order::After(time_ms) => self.after_ms = self.after_ms.max(Some(time_ms)),
            Order::Need { stretch, floor, rest } => {
                let earlier = self.holds_any().then(|| self.needs[stream].within(&stretch.span()));
                self.needs[stream].set(stretch.span(), floor);
                self.needs[stream].join(&rest.within(&stretch.span()));
                self.is_stirred |= earlier.is_some_and(|earlier| !self.needs[stream].covers_all(&earlier));
            }
            Order::Free(number) => {
                self.is_stirred = true;
                for asked in self.held.iter_mut().chain(&mut self.queue).filter(|asked| asked.stream == stream) {
                    if let Ask::Run(run) = &mut asked.ask {
                        run.is_free |= run.number == number;
                    }
                }
            }
            Order::Withdraw(flight) => {
                let mut stays = |asked: &Asked<W>| match &asked.ask {
                    Ask::Run(run) if run.flight() == flight => {
                        self.withdrawn.push(run.number);
                        false
                    }
                    _ => true,
                };
                let held_count = self.held.len();
                self.held.retain(&mut stays);
                self.is_stirred |= self.held.len() < held_count;
                self.queue.retain(stays);
            }
        })
    }

    #[inline]
    fn enqueue(
        &mut self,
        (ask, causes): (Ask<W>, Vec<Cause>),
        stream: usize,
        lease_end: Duration,
        arrived_at: Duration,
    ) {
        let grace_ms = if let Ask::Run(run) = &ask { run.grace_ms } else { None };
        let starts_by = grace_ms.map(|grace_ms| lease_end + Duration::from_millis(grace_ms.into()));
        let queued_at = Some(arrived_at);
        self.queue.push_back(Asked { ask, stream, arrived_at, starts_by, was_held: false, queued_at, causes });
    }

    /// Whether to give it the next messages. While it is stuck they may be what frees it.
    pub fn wants_input(&self) -> bool {
        self.queue.is_empty() || (self.held.len() >= HELD_MAX && self.queue.len() < QUEUE_MAX)
    }

    /// Whether few asks wait for their turn.
    pub fn is_short(&self) -> bool {
        self.queue.len() < QUEUE_SHORT
    }

    /// Puts the session that has just been served behind the others. Behind that go those whose reply may come too late
    /// after `transit` on the way, the youngest first. A token keeps its place, since no question about it may pass it.
    pub fn pass_turn(&mut self, transit: Duration, now: Now) {
        let Some(served) = self.in_turn.take() else { return };
        let mut turns = BTreeMap::new();
        for asked in &mut self.queue {
            let Ask::Run(run) = &asked.ask else { continue };
            let is_served = run.flight() == served;
            (asked.was_held, asked.queued_at) = (true, None);
            if is_served {
                asked.arrived_at = now.uptime;
            }
            let waited = now.uptime.saturating_sub(asked.arrived_at);
            let turn = turns.entry(run.flight()).or_insert(match waited + transit >= self.wait_max {
                true => Turn::Late(waited),
                false if is_served => Turn::Served,
                false => Turn::Next,
            });
            if run.work.has_token() {
                *turn = Turn::Next;
            }
        }
        let turn = |asked: &Asked<W>| if let Ask::Run(run) = &asked.ask { turns[&run.flight()] } else { Turn::Next };
        self.queue.make_contiguous().sort_by_cached_key(turn);
    }

    /// Takes the numbers of the requests that have been withdrawn.
    pub fn take_withdrawn(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.withdrawn)
    }

    /// Takes the time that the next writes are to be later than, if the peer has named a new one.
    pub fn take_time_to_pass(&mut self) -> Option<u64> {
        self.after_ms.take()
    }

    /// Whether a held request may have been freed or spoiled since the last call, by anything but the replica or the time.
    pub fn take_is_stirred(&mut self) -> bool {
        take(&mut self.is_stirred)
    }

    /// Gives the held requests another turn, and returns how many they are. If it is too soon, it returns when to try again.
    pub fn rewind(&mut self, now: Duration) -> Result<usize, Duration> {
        let (count, due_at) = (self.held.len(), self.rewound_at + REST_PER_HELD * self.held.len() as u32);
        if count > HELD_FEW && now < due_at {
            return Err(due_at);
        }
        for asked in self.held.drain(..).rev() {
            self.queue.push_front(Asked { queued_at: asked.queued_at.and(Some(now)), ..asked });
        }
        self.held_keys.clear();
        self.held_whole.clear();
        self.held_tags.clear();
        (self.holds_token, self.rewound_at) = (false, now);
        Ok(count)
    }

    /// The asks whose turn may come now, in order.
    pub fn upcoming(&self) -> impl ExactSizeIterator<Item = &Ask<W>> {
        self.queue.iter().take(if self.held.len() >= HELD_MAX { 0 } else { usize::MAX }).map(|asked| &asked.ask)
    }

    /// Takes the first of them.
    #[inline]
    pub fn pop(&mut self) -> Option<Asked<W>> {
        let asked = self.queue.pop_front_if(|_| self.held.len() < HELD_MAX)?;
        if let Ask::Run(run) = &asked.ask {
            self.in_turn = Some(run.flight());
        }
        Some(asked)
    }

    /// How long the next ask has waited, unless that was for anything but other work.
    #[inline]
    pub fn queue_wait(&self, now: Now) -> Option<Duration> {
        self.queue.front().filter(|next| !next.was_held).map(|next| now.uptime.saturating_sub(next.arrived_at))
    }

    /// What a stream's requests need, unless that is nothing.
    #[inline]
    pub fn need(&self, stream: usize) -> Option<&Knowledge> {
        Some(&self.needs[stream]).filter(|need| need.stretch_count() > 0)
    }

    /// Whether other work has kept a request from its turn until its answer would be late. This bounds the queue by its delay.
    #[inline]
    pub fn is_overloaded(&self, asked: &Asked<W>, run: &Run<W>, now: Now) -> bool {
        now.uptime >= Self::due_at(asked, run)
            && asked.queued_at.is_some_and(|at| now.uptime >= at + QUEUE_TIME_FREE)
            && !self.refused_flights.contains(&run.flight())
    }

    /// Answers those requests ahead of their turn, and sends back what follows them. Others may have more time left.
    #[inline]
    pub fn shed(&mut self, answers: &mut Vec<(u64, Answer)>, now: Now) {
        let stands = self.queue.front().is_some_and(|first| now.uptime >= first.arrived_at + QUEUE_TIME_FREE);
        if !stands || now.uptime < self.swept_at + SWEEP_GAP {
            return;
        }
        let mut queue = std::mem::take(&mut self.queue);
        queue.retain(|asked| {
            let Ask::Run(run) = &asked.ask else { return true };
            if self.is_overloaded(asked, run, now) {
                self.refuse(run);
                answers.push((run.number, Answer::Overloaded));
            } else if self.refused_flights.contains(&run.flight()) {
                answers.push((run.number, Answer::SentBack));
            } else {
                return true;
            }
            false
        });
        (self.queue, self.swept_at) = (queue, now.uptime);
    }

    /// Whether a request is too old to start, or follows one that was sent back. Then it is to be sent back too.
    #[inline]
    pub fn is_spoiled(&mut self, asked: &Asked<W>, run: &Run<W>, now: Now) -> bool {
        if now.uptime >= self.time_to_spoil(asked) {
            self.refuse(run);
        }
        self.refused_flights.contains(&run.flight())
    }

    /// The last moment at which a request's answer is of use, unless its client has since had other replies.
    pub fn due_at(asked: &Asked<W>, run: &Run<W>) -> Duration {
        asked.arrived_at + Duration::from_millis(run.patience_ms.into()).saturating_sub(ANSWER_MARGIN)
    }

    /// Notes that a request is sent back.
    pub fn refuse(&mut self, run: &Run<W>) {
        let flight = run.flight();
        self.is_stirred |= self.held_keys.range((flight, Position(0))..=(flight, Position(u64::MAX))).next().is_some();
        if self.refused_flights.insert(run.flight()) {
            self.refusals.push_back(run.flight());
        }
        if self.refusals.len() > REFUSED_FLIGHTS_MAX {
            self.refusals.pop_front().inspect(|oldest| _ = self.refused_flights.remove(oldest));
        }
    }

    /// Whether any request is held.
    #[inline]
    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether a request on these keys must stay behind a held one. One whose keys are unknown passes none of its session's. A
    /// question about a token passes no token, or it could be told that a write which is only held never came.
    pub fn is_behind_held(&self, run: &Run<W>, positions: &[Position]) -> bool {
        let flight = run.flight();
        if positions.is_empty() || run.work.further_reach().is_some() {
            let mut of_flight = self.held_keys.range((flight, Position(0))..=(flight, Position(u64::MAX)));
            return of_flight.next().is_some() || (positions.is_empty() && self.holds_token && run.work.has_token());
        }
        self.held_whole.contains(&flight)
            || positions.iter().any(|position| self.held_keys.contains(&(flight, *position)))
            || run.decided_tags(positions).any(|tag| self.held_tags.contains(&tag))
    }

    /// Keeps a request on these keys for the next turn.
    pub fn hold(&mut self, asked: Asked<W>, positions: &[Position]) {
        if let Ask::Run(run) = &asked.ask {
            self.held_keys.extend(positions.iter().map(|position| (run.flight(), *position)));
            self.held_whole.extend(run.work.further_reach().map(|_| run.flight()));
            self.held_tags.extend(run.decided_tags(positions));
            self.holds_token |= run.work.has_token() && !positions.is_empty();
        }
        self.held.push(Asked { was_held: true, ..asked });
    }

    /// The uptime at which the first of the held requests is spoiled.
    pub fn spoils_at(&self) -> Option<Duration> {
        self.held.iter().filter(|it| matches!(it.ask, Ask::Run(_))).map(|asked| self.time_to_spoil(asked)).min()
    }

    #[inline]
    fn time_to_spoil(&self, asked: &Asked<W>) -> Duration {
        (asked.arrived_at + self.wait_max).min(asked.starts_by.unwrap_or(Duration::MAX))
    }
}
