//! The protocol by which one home at a time may decide for a stretch. It knows no keys, links or map.
//!
//! A home that is sent deciding work *bids* for its stretch, and renews that while it has use for it. Each home [promises](super::promises)
//! a position to one cell at a time, and to none while a bid of its own can win. A lease ends one term after it was *asked* for, so before any promise does.
//!
//! | a bid | needs, with its own home's |
//! | --- | --- |
//! | while the lease holds | the promises of most homes |
//! | after it has lapsed | the same, from homes that have promised it to no other cell meanwhile |
//! | any other, a *takeover* | those of most homes and of all but one, and no refusal. So it hears of each write that two homes have. |
//!
//! The promises of all homes that are not [away](Reach::Away) do as well, so a home that is cut off goes on by itself. That alone can give two leases.
//! Timers only say when to ask again or give up.
//!
//! A home gives way to a bidder that comes before it: it lets no more work in, waits for what it has begun, also through a lapse, and releases the promises.
//! So it does to one that *needs* the lease, as for work over several. The home whose work has waited longest goes first, so no two wait for each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, CellId, Dot, Knowledge, Position, Spans};
use cellmesh_map::{Stretch, Version};
use itertools::Itertools;
use parking_lot::Mutex;

use super::express::Express;
use super::promises::{DRIFT, Promises};
use crate::leaders::lease::{LEASE_MAX, RENEWAL, Term};
use crate::wire::{Bid, BidKind, Bids, Grant};

/// The time between two looks at a bid that has not won, or a lease that is being given up.
const RETRY: Duration = Duration::from_millis(10);
/// A takeover waits this long for the last home, if that is in reach.
const LAST_HOME_WAIT: Duration = Duration::from_millis(500);
/// A new leader waits only this long for the writes of a home that has never led. They may be a backlog.
const PLAIN_WAIT: Duration = Duration::from_millis(200);
/// A home that has refused a bid for this long is taken to stand by one that is out of reach.
const REFUSAL_TIME: Duration = Duration::from_millis(400);
/// Work that waits tries again well within this.
const TRY_GAP: Duration = Duration::from_millis(50);
/// A lease is kept for this long after its last use, and a bid that has not won for the second time.
const IDLE_TIME: Duration = Duration::from_secs(60);
const IDLE_BID_TIME: Duration = Duration::from_secs(5);

/// How another home stands to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Heard,
    /// It has no working link, but may only be slow, or be reached by way of another core cell.
    Unheard,
    /// It has stopped, or no path has led to it for a link's timeout.
    Away,
}

/// One unbroken lease. Work holds on to it until its reply may leave, and it is not given up before.
pub(super) struct Seat {
    /// The other homes.
    pub others: Vec<CellId>,
    pub state: Mutex<SeatState>,
    pub express: Arc<Mutex<Express>>,
}

#[derive(Clone, Default)]
pub(super) struct SeatState {
    pub until: Duration,
    /// Whether it has lapsed, and another home may have decided since.
    pub is_void: bool,
    /// Until when each home's own promise holds.
    promised: BTreeMap<CellId, Duration>,
    /// How long the first answer to the last round took.
    pub round_trip: Duration,
    /// What each home had when it promised, unless this one is known to have that too. It counts while that home is not away.
    pub owed: BTreeMap<CellId, Knowledge>,
    /// The runs that have made only plain writes there, each with the time from which on those are owed no longer.
    bystanders: BTreeMap<Actor, Duration>,
    /// The homes that have said that they merge nothing for now.
    pub without_copies: BTreeSet<CellId>,
    /// Those that have said that they have [doubts](super::doubts) there, and where decisions have been noted for their sake.
    pub with_doubts: BTreeSet<CellId>,
    pub noted: BTreeSet<Stretch>,
    /// By hash slot, how many [takes](super::takes) have been noted since.
    pub take_counts: BTreeMap<u16, usize>,
    /// How far the runs of this home and of those that have promised had written then. No earlier leader had their later writes.
    pub written_before: BTreeMap<Actor, u64>,
    /// By the last byte of their keys' positions, how many decisions have written and were not confirmed.
    pub unconfirmed_counts: BTreeMap<u8, usize>,
    /// A write that no second home has confirmed in good time, with its key.
    pub uncopied: Option<(Blob, Dot)>,
}

/// What deciding work finds at a position.
pub(super) enum Entry {
    Seated(Arc<Seat>),
    /// This home has promised it to that one, which comes before it.
    Elsewhere(CellId),
    Awaited,
}

/// One home's side of the protocol.
pub(super) struct Leases {
    run: Actor,
    promises: Promises,
    /// By the start of their stretches, which do not overlap.
    tenures: BTreeMap<Position, Tenure>,
    /// Where this run has ever been sent deciding work.
    pub ever_wanted: Spans,
    /// What each home has yet to be told is given up.
    released: BTreeMap<CellId, Vec<Stretch>>,
    round_count: u64,
    renews_at: Duration,
    term: Term,
}

/// A stretch that this home bids for or holds.
struct Tenure {
    stretch: Stretch,
    seat: Arc<Seat>,
    rounds: Vec<Round>,
    /// Each home's streak of promises, as of a moment at which the lease held.
    streaks: BTreeMap<CellId, (Actor, u64)>,
    /// The homes that have promised in a streak in which this one has yet to take note of what they have.
    untold: BTreeSet<CellId>,
    wanted_at: Duration,
    /// Until then it has work that some home before it could not run.
    needed_until: Duration,
    /// Until then it does not give way, since the work for which it took over has yet to run.
    kept_until: Duration,
    /// The time at which the oldest work came that waits for it or under it, and until when that counts.
    oldest: (u64, Duration),
    is_closing: bool,
}

struct Round {
    number: u64,
    asked_at: Duration,
    ends_at: Duration,
    /// Whether this home was bound by a promise, so that the round only asks its holder to give way.
    is_plea: bool,
    /// Whether it only asks to go on with a lease that has lapsed. Its answers do not say what the homes have.
    only_resumes: bool,
    refusal_count: usize,
    is_counted: bool,
    /// The streak of each home that has promised, and whether it is sure of its past.
    grants: BTreeMap<CellId, ((Actor, u64), bool)>,
}

/// Whether all that an earlier run of this cell may have promised has ended.
fn is_sure(now: Duration) -> bool {
    now >= LEASE_MAX + DRIFT
}

impl Leases {
    pub fn new(run: Actor) -> Self {
        let (promises, tenures, ever_wanted, released, round_count, renews_at, term) = Default::default();
        Self { run, promises, tenures, ever_wanted, released, round_count, renews_at, term }
    }

    /// Lets work in, or begins to bid for it. `others` are the position's other homes, and `piece` gives the stretch that has them in the same order.
    #[inline]
    pub fn enter<'a>(
        &mut self,
        (position, is_needed): (Position, bool),
        others: impl Iterator<Item = &'a CellId> + Clone,
        (piece, comes_before): (impl FnOnce() -> Stretch, impl Fn(&CellId) -> bool),
        now: Duration,
    ) -> Entry {
        let point = Stretch { start: position, end: position };
        if let Some(holder) = self.promises.holders(point, now).find(|it| !is_needed && comes_before(it)) {
            return Entry::Elsewhere(holder.clone());
        }
        let start = self.starts_in(point).next();
        let start = start.unwrap_or_else(|| self.begin(position, piece(), others.clone().cloned().collect(), now));
        let tenure = self.tenures.get_mut(&start).expect("it was just found");
        tenure.is_closing |= !others.eq(&tenure.seat.others);
        tenure.wanted_at = now;
        if is_needed {
            tenure.needed_until = now + RENEWAL;
        }
        if tenure.is_closing || !tenure.holds(now) {
            return Entry::Awaited;
        }
        Entry::Seated(tenure.seat.clone())
    }

    fn begin(&mut self, position: Position, piece: Stretch, others: Vec<CellId>, now: Duration) -> Position {
        let after = self.tenures.range(..position).next_back().and_then(|(_, before)| before.stretch.next());
        let before = self.tenures.range(position..).next().map(|(start, _)| Position(start.0 - 1));
        let start = piece.start.max(after.unwrap_or(piece.start));
        let stretch = Stretch { start, end: piece.end.min(before.unwrap_or(piece.end)) };
        assert!(stretch.contains(position), "a bid misses the position that it is for");
        self.ever_wanted.insert(stretch.span());
        let is_alone = others.is_empty() && self.promises.holders(stretch, now).next().is_none();
        let state = SeatState { until: if is_alone { Duration::MAX } else { Duration::ZERO }, ..SeatState::default() };
        let seat = Arc::new(Seat { others, state: Mutex::new(state), express: Arc::default() });
        let (rounds, streaks, untold, wanted_at, needed_until, kept_until, oldest, is_closing) = Default::default();
        let tenure =
            Tenure { stretch, seat, rounds, streaks, untold, wanted_at, needed_until, kept_until, oldest, is_closing };
        self.tenures.insert(start, tenure);
        start
    }

    /// The starts of the tenures that overlap a stretch.
    #[inline]
    fn starts_in(&self, stretch: Stretch) -> impl Iterator<Item = Position> {
        let earlier = self.tenures.range(..=stretch.end).rev();
        earlier.take_while(move |(_, it)| it.stretch.end >= stretch.start).map(|(start, _)| *start)
    }

    /// Work on this position, which came at this time by the cluster's clock, has to wait.
    pub fn note_waiting(&mut self, position: Position, since_ms: u64, now: Duration) {
        let last = self.tenures.range_mut(..=position).next_back().map(|(_, tenure)| tenure);
        // Two readings of one time can differ in their last digit.
        if let Some(tenure) =
            last.filter(|it| it.stretch.contains(position) && since_ms.saturating_sub(1) <= it.waits_since_ms(now))
        {
            tenure.oldest = (since_ms.min(tenure.waits_since_ms(now)), now + TRY_GAP);
        }
    }

    /// How long the first answer to the last bid for a position took.
    pub fn round_trip_at(&self, position: Position) -> Option<Duration> {
        let start = self.starts_in(Stretch { start: position, end: position }).next()?;
        Some(self.tenures[&start].seat.state.lock().round_trip)
    }

    /// Whether this home has promised a position to one that it does not hear.
    pub fn is_bound_to_unheard(&self, position: Position, is_heard: impl Fn(&CellId) -> bool, now: Duration) -> bool {
        !self.promises.holders(Stretch { start: position, end: position }, now).all(is_heard)
    }

    /// The seat of a bid for which nothing more is to be had from the homes that are heard. It gives no right to decide.
    pub fn seat_among_heard(
        &self,
        position: Position,
        is_heard: impl Fn(&CellId) -> bool,
        now: Duration,
    ) -> Option<Arc<Seat>> {
        let Tenure { seat, rounds, .. } =
            &self.tenures[&self.starts_in(Stretch { start: position, end: position }).next()?];
        let is_refused = rounds.iter().any(|it| it.refusal_count > 0 && now >= it.asked_at + REFUSAL_TIME);
        let has_promised = |home: &CellId| seat.state.lock().is_promised_by(home, now);
        (is_refused || seat.others.iter().filter(|home| is_heard(home)).all(has_promised)).then(|| seat.clone())
    }

    /// Takes what another home has given up.
    pub fn hear_releases(&mut self, cell: &CellId, bids: &Bids) {
        bids.released.iter().for_each(|stretch| self.promises.release(*stretch, cell, bids));
    }

    /// Answers one of its bids. `comes_before` says whether it does so at a position, and `has_earlier_name` settles ties.
    /// The caller adds what the replica has to say, and its knowledge if the second value asks for that.
    pub fn answer(
        &mut self,
        (cell, bids): (&CellId, &Bids),
        Bid { stretch, kind, waits_since_ms }: Bid,
        (comes_before, has_earlier_name): (impl Fn(Position) -> bool, bool),
        now: Duration,
    ) -> Option<(Grant, bool)> {
        let mut is_free = self.promises.holders(stretch, now).all(|holder| holder == cell);
        for start in self.starts_in(stretch).collect_vec() {
            let tenure = self.tenures.get_mut(&start).expect("it was just found");
            let (is_first, is_needed) = (comes_before(start.max(stretch.start)), kind == BidKind::Needed);
            let is_older = (waits_since_ms, !has_earlier_name) <= (tenure.waits_since_ms(now), false);
            let is_contested = is_needed || now < tenure.needed_until;
            tenure.is_closing |= (is_first || is_needed)
                && (!is_contested || is_older || now >= tenure.oldest.1)
                && (now >= tenure.kept_until || !tenure.holds(now));
            // A home that only pleads lets the holder finish its work.
            let is_plea = self.promises.holders(tenure.stretch, now).next().is_some();
            // So does one that began to bid before it heard of the holder, as after a start. Its rounds counted on its own promise.
            let steps_back = !is_plea && kind == BidKind::Renewal && tenure.seat.state.lock().until.is_zero();
            if steps_back {
                tenure.rounds.clear();
            }
            is_free &= self.end_if_closed(start, now) || is_plea || steps_back;
        }
        let (streak, is_new) = is_free.then(|| self.promises.give(stretch, cell, bids, now))?;
        let may_have_led = self.ever_wanted.overlaps(&stretch.span());
        let grant = Grant {
            streak: (self.run, streak),
            is_sure: is_sure(now),
            takes_copies: true,
            has_doubts: false,
            may_have_led,
            known: None,
        };
        Some((grant, is_new || kind != BidKind::Renewal))
    }

    /// Ends a tenure that is closing, unless work may still finish under it.
    fn end_if_closed(&mut self, start: Position, now: Duration) -> bool {
        let tenure = &self.tenures[&start];
        let is_over = tenure.is_closing && !tenure.has_work();
        if let Some(Tenure { seat, stretch, .. }) = is_over.then(|| self.tenures.remove(&start)).flatten() {
            let SeatState { until, is_void, .. } = *seat.state.lock();
            if is_void || !until.is_zero() {
                self.promises.break_streaks(stretch, now);
            }
            seat.void();
            seat.others.iter().for_each(|home| self.released.entry(home.clone()).or_default().push(stretch));
        }
        is_over
    }

    /// Takes a home's answer to the bid for a stretch in the round with this number.
    pub fn hear(&mut self, home: &CellId, number: u64, stretch: Stretch, grant: Option<Grant>, now: Duration) {
        let Some(tenure) = self.tenures.get_mut(&stretch.start) else { return };
        let holds = tenure.holds(now);
        let Some(round) = tenure.rounds.iter_mut().find(|round| round.number == number) else { return };
        let Some(Grant { streak, is_sure, takes_copies, has_doubts, may_have_led, known }) = grant else {
            return round.refusal_count += 1;
        };
        round.grants.insert(home.clone(), (streak, is_sure));
        // Most homes have answered, but too late for this term. That holds whether or not the others ever do.
        if round.grants.len() == tenure.seat.others.len().div_ceil(2) && now >= round.ends_at {
            self.term.note_delay(now.saturating_sub(round.asked_at), now);
        }
        // In an unbroken streak it has neither led nor kept another leader's copy, and its plain writes may be a backlog.
        tenure.untold.extend((tenure.streaks.get(home) != Some(&streak)).then(|| home.clone()));
        let known = known.filter(|_| tenure.untold.contains(home));
        tenure.streaks.extend(holds.then(|| (home.clone(), streak)));
        let state = &mut *tenure.seat.state.lock();
        if round.grants.len() == 1 {
            state.round_trip = now.saturating_sub(round.asked_at);
        }
        let promised = state.promised.entry(home.clone()).or_default();
        *promised = round.ends_at.max(*promised);
        match may_have_led {
            true => _ = state.bystanders.remove(&streak.0),
            false => _ = state.bystanders.entry(streak.0).or_insert(round.asked_at + PLAIN_WAIT),
        }
        if let Some(known) = &known {
            state.written_before.insert(streak.0, known.most(&stretch.span()).get(streak.0));
        }
        // One that is back and serves may have decided while it was cut off.
        if let Some(known) = known.as_ref().filter(|_| !holds || takes_copies) {
            state.owed.insert(home.clone(), known.clone());
            tenure.untold.remove(home);
        } else if let Some((known, owed)) = known.zip(state.owed.get_mut(home)) {
            // A restart takes what it had not saved.
            *owed = owed.meet(&known);
        }
        _ = if has_doubts { state.with_doubts.insert(home.clone()) } else { state.with_doubts.remove(home) };
        _ = if takes_copies { state.without_copies.remove(home) } else { state.without_copies.insert(home.clone()) };
    }

    /// Closes the tenures that `may_keep` turns down.
    pub fn review(&mut self, mut may_keep: impl FnMut(Stretch, &Seat) -> bool) {
        self.tenures.values_mut().for_each(|it| it.is_closing |= !may_keep(it.stretch, &it.seat));
    }

    /// Counts the answers and asks again. Returns the message for each home, and the uptime at which to call it next.
    pub fn poll(
        &mut self,
        map_version: Version,
        reach: impl Fn(&CellId) -> Reach,
        now: Duration,
    ) -> (BTreeMap<CellId, Bids>, Option<Duration>) {
        let is_renewal_due = now >= self.renews_at;
        if is_renewal_due {
            self.renews_at = now + RENEWAL;
        }
        self.round_count += 1;
        let (run, number, term) = (self.run, self.round_count, self.term.length());
        let blank = || Bids { run, number, map_version, term, bids: Vec::new(), released: Vec::new() };
        let (mut messages, mut closing) = (BTreeMap::<CellId, Bids>::new(), Vec::new());
        for (start, tenure) in &mut self.tenures {
            tenure.count(&reach, &mut self.term, now);
            let holds = tenure.holds(now);
            tenure.is_closing |= now >= tenure.wanted_at + if holds { IDLE_TIME } else { IDLE_BID_TIME };
            closing.extend(tenure.is_closing.then_some(*start));
        }
        closing.into_iter().for_each(|start| _ = self.end_if_closed(start, now));
        for tenure in self.tenures.values_mut() {
            let holders = self.promises.holders(tenure.stretch, now).unique().collect_vec();
            let (holds, is_plea) = (tenure.holds(now), !holders.is_empty());
            let has_failed =
                |last: &Round| (last.refusal_count > 0 && now >= last.asked_at + RETRY) || (last.is_plea && !is_plea);
            if !is_renewal_due && (holds || !tenure.rounds.last().is_none_or(has_failed)) {
                continue;
            }
            let only_resumes = !holds && tenure.is_closing;
            let kind = match holds || only_resumes {
                true => BidKind::Renewal,
                false if now < tenure.needed_until => BidKind::Needed,
                false => BidKind::Takeover,
            };
            for home in if is_plea { holders } else { tenure.seat.others.iter().collect() } {
                // A home answers a renewal with what it has only once, and that answer may have been lost or come too early.
                let must_tell =
                    holds && tenure.untold.contains(home) && !tenure.seat.state.lock().without_copies.contains(home);
                messages.entry(home.clone()).or_insert_with(blank).bids.push(Bid {
                    stretch: tenure.stretch,
                    kind: if must_tell { BidKind::Takeover } else { kind },
                    waits_since_ms: tenure.waits_since_ms(now),
                });
            }
            let (refusal_count, is_counted, grants) = Default::default();
            let round = Round {
                number,
                asked_at: now,
                ends_at: now + term,
                is_plea,
                only_resumes,
                refusal_count,
                is_counted,
                grants,
            };
            tenure.rounds.push(round);
            tenure.count(&reach, &mut self.term, now);
        }
        for (home, released) in std::mem::take(&mut self.released) {
            messages.entry(home).or_insert_with(blank).released = released;
        }
        let due_at = |it: &Tenure| if it.is_closing || !it.holds(now) { now + RETRY } else { self.renews_at };
        (messages, self.tenures.values().map(due_at).min())
    }
}

impl Tenure {
    #[inline]
    fn holds(&self, now: Duration) -> bool {
        now < self.seat.state.lock().until
    }

    /// Whether work may still be confirmed under it. A lapse does not end that, unless another cell has used it.
    fn has_work(&self) -> bool {
        Arc::strong_count(&self.seat) > 1 && !self.seat.state.lock().until.is_zero()
    }

    fn waits_since_ms(&self, now: Duration) -> u64 {
        if now < self.oldest.1 { self.oldest.0 } else { u64::MAX }
    }

    /// Gives the lease the term of each round that has enough promises.
    fn count(&mut self, reach: impl Fn(&CellId) -> Reach, term: &mut Term, now: Duration) {
        let mut rounds = std::mem::take(&mut self.rounds);
        rounds.retain(|round| now < round.asked_at + LEASE_MAX);
        for round in rounds.iter_mut().filter(|round| !round.is_plea && !round.is_counted) {
            let others = &self.seat.others;
            let is_enough = |counts: &dyn Fn(&CellId) -> bool| {
                (others.iter().filter(|home| counts(home)).count() + 1) * 2 > others.len() + 1
                    || others.iter().all(|home| counts(home) || reach(home) == Reach::Away)
            };
            let is_unbroken =
                |home: &CellId| round.grants.get(home).is_some_and(|it| self.streaks.get(home) == Some(&it.0));
            let has_held = !self.seat.state.lock().until.is_zero();
            let goes_on = self.holds(now) || (has_held && is_enough(&is_unbroken));
            let is_contested = round.refusal_count > 0 || !round.grants.keys().all(is_unbroken);
            if round.only_resumes && !goes_on && is_contested {
                self.seat.void();
            }
            if !is_enough(&|home| round.grants.contains_key(home)) {
                continue;
            }
            let missing = others.iter().filter(|home| !round.grants.contains_key(*home)).map(&reach);
            let missing = missing.filter(|it| *it != Reach::Away).collect_vec();
            let may_take_over = round.refusal_count == 0
                && !round.only_resumes
                && match missing[..] {
                    [] => true,
                    [last] => {
                        (last == Reach::Unheard || now >= round.asked_at + LAST_HOME_WAIT)
                            && is_sure(round.asked_at)
                            && round.grants.values().all(|(_, is_sure)| *is_sure)
                    }
                    _ => false,
                };
            round.is_counted = goes_on || may_take_over;
            // A round that has waited for a home to be away says nothing of the links.
            if round.is_counted
                && round.grants.len() * 2 >= others.len()
                && (goes_on || round.grants.len() == others.len())
            {
                term.note_delay(now.saturating_sub(round.asked_at), now);
            }
            if !round.is_counted || now >= round.ends_at {
                continue;
            }
            let until = if others.is_empty() { Duration::MAX } else { round.ends_at };
            if !goes_on {
                let state = Mutex::new(SeatState {
                    noted: BTreeSet::new(),
                    take_counts: BTreeMap::new(),
                    ..self.seat.state.lock().clone()
                });
                // A home that has not answered may have led meanwhile.
                let has_answered = |run: &Actor| round.grants.values().any(|((it, _), _)| it == run);
                state.lock().bystanders.retain(|run, _| has_answered(run));
                state.lock().written_before.retain(|run, _| has_answered(run));
                let seat = Arc::new(Seat { others: others.clone(), state, express: Arc::default() });
                std::mem::replace(&mut self.seat, seat).void();
                (self.streaks, self.kept_until) = (BTreeMap::new(), now + RETRY * 5);
            }
            self.streaks.extend(round.grants.iter().map(|(home, (streak, _))| (home.clone(), *streak)));
            let mut state = self.seat.state.lock();
            state.until = state.until.max(until);
        }
        self.rounds = rounds;
    }
}

impl SeatState {
    pub fn forgive_bystanders(&mut self, now: Duration) {
        if now >= self.until {
            return;
        }
        let is_owed = |dot: &Dot| self.bystanders.get(&dot.actor).is_none_or(|from| now < *from);
        for owed in self.owed.values_mut().filter(|owed| !owed.iter().all(|(_, all)| all.dots().all(|it| is_owed(&it))))
        {
            *owed = owed
                .iter()
                .map(|(span, all)| (span.clone(), all.dots().filter(is_owed).collect()))
                .collect_vec()
                .into();
        }
    }

    /// Only such a home's copy counts. Any other may have told the next leader what it has already.
    pub fn is_promised_by(&self, home: &CellId, now: Duration) -> bool {
        self.promised.get(home).is_some_and(|until| now < *until)
    }
}

impl Seat {
    /// One that gives no right to decide. It never ends, and any of these homes' copies counts.
    pub fn without_lease(others: &[CellId]) -> Self {
        let promised = others.iter().map(|home| (home.clone(), Duration::MAX)).collect();
        let state = SeatState { until: Duration::MAX, promised, ..SeatState::default() };
        Self { others: others.to_vec(), state: Mutex::new(state), express: Arc::default() }
    }

    fn void(&self) {
        let mut state = self.state.lock();
        (state.until, state.is_void) = (Duration::ZERO, true);
    }
}
