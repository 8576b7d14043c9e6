//! The writes that came before what this cell's clients were handed: a popped element, or a message.
//!
//! No client has seen those writes, so they are no [debt](super::debt): they turn no route, end no session and hold up no plain
//! write. Each read takes along those that lie at its keys, and its replica waits for them while they may still come.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Knowledge, Position, Span, Spans, Vector};
use cellmesh_map::Stretch;
use foldhash::HashMap;
use parking_lot::{RwLock, RwLockWriteGuard};

use super::peers::{Destinations, PeerIndex};
use super::routes::{Routes, around};
use super::session::Request;
use super::soundings::Unsounded;
use crate::{Cause, Failure, Handout, Job, Origin, SessionId, Table, Work};

/// By this age, a replica has a write or has had word that it is in reach.
pub(super) const UNDER_WAY_TIME: Duration = Duration::from_secs(5);
/// A guess may name writes that were never made there, so no read is refused for one.
const GUESS_TIME: Duration = Duration::from_secs(2);
/// What other replicas get to pass on the writes of a cell whose link has ended.
const RELAY_TIME: Duration = Duration::from_millis(500);
/// By this age, every default read shows a write that is in reach.
pub const CAUSE_LIFE: Duration = Duration::from_secs(60);
/// Writes whose times end within this share one entry.
const GRAIN_MS: u64 = 250;
/// With this many stretches beyond one for each range, writes count for their whole ranges.
const STRETCHES_MAX: usize = 4096;
const SECTOR_BITS: u32 = 10;
/// With 100,000 keys in it, a filter of this size lets one other key in 400 pass.
const FILTER_BITS: u32 = 21;

/// The causes of one cell.
#[derive(Debug)]
pub struct Causes {
    state: RwLock<State>,
    /// Those at single keys.
    of_keys: RwLock<State>,
    /// These can cost a fetch for each key of a tag, so only the `takers` follow them.
    guesses: RwLock<State>,
    /// The sessions that were handed an element with a guess, each until an uptime.
    takers: RwLock<HashMap<SessionId, Duration>>,
    /// The queues that such elements came from, likewise.
    guessed_queues: RwLock<BTreeMap<Position, Duration>>,
    pub(super) unsounded: Unsounded,
    /// For each part of the ring, the uptime from which on it has none. Most reads look no further.
    ends_at_ms: Vec<AtomicU64>,
    horizon_ms: AtomicU64,
}

#[derive(Debug, Default)]
struct State {
    /// Those since `turned_at`, and those of the period before.
    kept: [Knowledge; 2],
    turned_at: Duration,
    /// Those that may be under way unannounced, each until an uptime.
    expected: Vec<(Duration, Knowledge)>,
    /// For each of `kept`, the only keys that it concerns, if it is of single keys. They still tell once those count for their ranges.
    keys: [Option<KeyFilter>; 2],
}

/// A Bloom filter of positions.
#[derive(Debug)]
struct KeyFilter(Vec<u8>);

impl Default for KeyFilter {
    fn default() -> Self {
        Self(vec![0; 1 << (FILTER_BITS - 3)])
    }
}

impl KeyFilter {
    fn bits(position: Position) -> [(usize, u8); 3] {
        let hash = foldhash::quality::FixedState::default().hash_one(position);
        [0, 1, 2]
            .map(|part| (hash >> (part * FILTER_BITS)) as usize % (1 << FILTER_BITS))
            .map(|at| (at / 8, 1 << (at % 8)))
    }

    fn add(&mut self, position: Position) {
        Self::bits(position).into_iter().for_each(|(byte, bit)| self.0[byte] |= bit);
    }

    fn may_have(&self, position: Position) -> bool {
        Self::bits(position).into_iter().all(|(byte, bit)| self.0[byte] & bit != 0)
    }
}

impl Default for Causes {
    fn default() -> Self {
        Self {
            state: RwLock::default(),
            of_keys: RwLock::default(),
            guesses: RwLock::default(),
            takers: RwLock::default(),
            guessed_queues: RwLock::default(),
            unsounded: Unsounded::default(),
            ends_at_ms: (0..1 << SECTOR_BITS).map(|_| AtomicU64::new(0)).collect(),
            horizon_ms: AtomicU64::new(0),
        }
    }
}

impl Causes {
    /// Adds writes that were made where they are said to lie.
    pub fn add(&self, writes: &Knowledge, table: &Table, now: Duration) {
        self.add_for((&self.state, UNDER_WAY_TIME), writes, table, now);
    }

    /// The same for writes to single keys. However many there are, they hold up hardly any other key.
    pub fn add_keys(&self, writes: &[(Position, Dot)], table: &Table, now: Duration) {
        self.add_keys_for(UNDER_WAY_TIME, writes, table, now);
    }

    fn add_keys_for(&self, time: Duration, writes: &[(Position, Dot)], table: &Table, now: Duration) {
        let mut all = Knowledge::default();
        writes.iter().for_each(|(position, dot)| all.raise(&around(*position), &Vector::from_iter([*dot])));
        if let Some(mut state) = self.add_for((&self.of_keys, time), &all, table, now) {
            let keys = state.keys[0].get_or_insert_default();
            writes.iter().for_each(|(position, _)| keys.add(*position));
        }
    }

    /// Adds what came with some elements.
    pub fn add_handout(&self, handout: &Handout, table: &Table, now: Duration) {
        self.add_keys(&handout.writes, table, now);
        self.add_keys_for(Duration::ZERO, &handout.old_writes, table, now);
        handout.origins.iter().for_each(|origin| self.add_origin(origin, table, now));
    }

    /// Adds what may have come before some elements. Their queue has what was written to itself, and so never waits for it.
    pub fn add_origin(&self, origin: &Origin, table: &Table, now: Duration) {
        let mut guess = Knowledge::default();
        if !origin.ahead.is_empty() {
            guess.raise(&table.tag_around(origin.queue).span(), &origin.ahead);
            guess.set(around(origin.queue), Vector::default());
        }
        for part in table.other_parts_of_tag(origin.queue) {
            guess.raise(&part.span(), &origin.of_field_cells);
            if origin.is_of_core {
                self.unsounded.add(part, now);
                self.note_concern(part, now);
            }
        }
        if !guess.is_empty() {
            self.add_guess(&guess, table, now);
            let mut queues = self.guessed_queues.write();
            if queues.insert(origin.queue, now + CAUSE_LIFE).is_none() && queues.len().is_power_of_two() {
                queues.retain(|_, until| now < *until);
            }
        }
    }

    /// Adds what one key has ahead of its neighbours, as after a part of a backlog.
    pub fn add_guess(&self, writes: &Knowledge, table: &Table, now: Duration) {
        self.add_for((&self.guesses, GUESS_TIME), writes, table, now);
    }

    /// Says that a session has popped from these keys, or by a program from any of their tags. It follows the guesses if that queue has made one.
    #[inline]
    pub fn note_taker(&self, session: SessionId, (positions, is_program): (&[Position], bool), now: Duration) {
        let has_guessed = |at: &Position| {
            let reach = if is_program { at.tag_range() } else { *at..=*at };
            self.guessed_queues.read().range(reach).any(|(_, until)| now < *until)
        };
        if positions.iter().any(has_guessed) {
            self.add_taker(session, now);
        }
    }

    /// Has a session follow the guesses.
    pub fn add_taker(&self, session: SessionId, now: Duration) {
        let mut takers = self.takers.write();
        if takers.insert(session, now + CAUSE_LIFE).is_none() {
            takers.retain(|_, until| now < *until);
        }
    }

    fn add_for<'a>(
        &self,
        (state, time): (&'a RwLock<State>, Duration),
        writes: &Knowledge,
        table: &Table,
        now: Duration,
    ) -> Option<RwLockWriteGuard<'a, State>> {
        if writes.is_empty() {
            return None;
        }
        let mut locked = state.write();
        let state = &mut *locked;
        if now >= state.turned_at + CAUSE_LIFE {
            (state.kept[1], state.turned_at) = (std::mem::take(&mut state.kept[0]), now);
            state.keys[1] = state.keys[0].take();
        }
        state.expected.retain(|(until, _)| now < *until);
        if !time.is_zero() {
            let until = state.expect(&writes.beyond(&state.kept[0]).beyond(&state.kept[1]), now + time);
            self.horizon_ms.fetch_max(until.as_millis() as u64, Ordering::Release);
        }
        state.kept[0].join(writes);
        if state.kept[0].stretch_count() > table.starts.len() + STRETCHES_MAX {
            let all = state.expected.iter_mut().map(|(_, writes)| writes).chain(&mut state.kept[..1]);
            all.for_each(|writes| *writes = table.spread(writes));
        }
        writes.iter().filter_map(|(span, _)| Stretch::around(span)).for_each(|it| self.note_concern(it, now));
        Some(locked)
    }

    fn note_concern(&self, Stretch { start, end }: Stretch, now: Duration) {
        for ends_at_ms in &self.ends_at_ms[sector(start)..=sector(end)] {
            ends_at_ms.fetch_max((now + CAUSE_LIFE).as_millis() as u64, Ordering::Release);
        }
    }

    /// Soon stops waiting for a cell's own writes, unless a replica hears that they are in reach.
    pub(super) fn handle_link_down(&self, cell: &CellId, now: Duration) {
        [&self.state, &self.of_keys, &self.guesses].iter().for_each(|it| it.write().handle_link_down(cell, now));
    }

    /// No write so far is expected beyond this uptime.
    #[inline]
    pub(super) fn horizon(&self) -> Duration {
        Duration::from_millis(self.horizon_ms.load(Ordering::Acquire))
    }

    /// Whether any may lie in the stretch. It takes no lock.
    #[inline]
    pub fn may_concern(&self, Stretch { start, end }: Stretch, now: Duration) -> bool {
        let mut ends_at_ms = self.ends_at_ms[sector(start)..=sector(end)].iter();
        ends_at_ms.any(|at_ms| now < Duration::from_millis(at_ms.load(Ordering::Acquire)))
    }

    /// Whether a replica with this knowledge may lack any in the stretch that a session follows.
    pub fn may_be_lacked_by(&self, known: &Knowledge, stretch: Stretch, session: SessionId, now: Duration) -> bool {
        // They are kept before their part counts as sounded.
        self.unsounded.meets(stretch, now)
            || self
                .sure_and_guessed(known, &[stretch.span()], (session, Duration::MAX), now)
                .iter()
                .any(|it| !it.is_empty())
    }

    fn sure_and_guessed(
        &self,
        known: &Knowledge,
        spans: &[Span],
        (session, horizon): (SessionId, Duration),
        now: Duration,
    ) -> [Vec<Cause>; 2] {
        let mut lacked = self.state.read().lacked_by(known, spans, horizon, now);
        let of_keys = self.of_keys.read();
        let named = Vec::from_iter(spans.iter().filter(|span| of_keys.may_name_a_key_in(span)).cloned());
        lacked.extend(of_keys.lacked_by(known, &named, horizon, now));
        drop(of_keys);
        let is_taker = self.takers.read().get(&session).is_some_and(|until| now < *until);
        [lacked, if is_taker { self.guesses_lacked_by(known, spans, now) } else { Vec::new() }]
    }

    /// The guesses in the spans that a replica with this knowledge lacks.
    pub fn guesses_lacked_by(&self, known: &Knowledge, spans: &[Span], now: Duration) -> Vec<Cause> {
        self.guesses.read().lacked_by(known, spans, Duration::MAX, now)
    }
}

impl State {
    fn may_name_a_key_in(&self, span: &Span) -> bool {
        let only = span.start.position().filter(|position| around(*position) == *span);
        self.keys.iter().flatten().any(|keys| only.is_none_or(|position| keys.may_have(position)))
    }

    fn handle_link_down(&mut self, cell: &CellId, now: Duration) {
        let mut its = Knowledge::default();
        for (_, writes) in self.expected.iter_mut().filter(|(until, _)| *until > now + RELAY_TIME) {
            let own = Vec::from_iter(writes.iter().map(|(span, all)| (span.clone(), all.dots_of(cell).collect())));
            its.join(&own.into());
            *writes = writes.beyond(&its);
        }
        self.expect(&its, now + RELAY_TIME);
    }

    /// Writes that are expected beyond the `horizon` count only once they are announced.
    fn lacked_by(&self, known: &Knowledge, spans: &[Span], horizon: Duration, now: Duration) -> Vec<Cause> {
        let cause = |until: Duration, writes: &Knowledge| {
            let writes = Some(writes.over(spans).lacked_by(known)).filter(|it| !it.is_empty())?;
            Some(Cause { writes, expected_ms: until.saturating_sub(now).as_millis() as u16 })
        };
        let mut lacked = Vec::from_iter(self.kept.iter().filter_map(|writes| cause(now, writes)));
        if !lacked.is_empty() {
            let expected = self.expected.iter().filter(|(until, _)| now < *until && *until <= horizon);
            lacked.extend(expected.filter_map(|(until, writes)| cause(*until, writes)));
        }
        lacked
    }

    /// Returns that uptime, rounded up.
    fn expect(&mut self, writes: &Knowledge, until: Duration) -> Duration {
        let until = Duration::from_millis((until.as_millis() as u64).next_multiple_of(GRAIN_MS));
        match self.expected.iter_mut().find(|(its, _)| *its == until) {
            Some((_, others)) => others.join(writes),
            None => self.expected.extend((!writes.is_empty()).then(|| (until, writes.clone()))),
        }
        until
    }
}

impl<W: Work> Destinations<W> {
    /// What a request has to wait for at a linked replica, unless it must first wait for [soundings](super::soundings).
    #[inline]
    pub(super) fn causes_for(
        &mut self,
        request: &Request<W>,
        peer: PeerIndex,
        routes: &Routes,
        now: Duration,
    ) -> Result<Option<Vec<Cause>>, Failure> {
        let (job, causes) = (&request.job, &self.census.causes);
        let places = job.places();
        if !places.iter().any(|place| causes.may_concern(place.stretch, now)) || !job.work.follows_causes() {
            return Ok(Some(Vec::new()));
        }
        if !self.sound_parts(request, &places, routes, now)? {
            return Ok(None);
        }
        let (causes, Some(link)) = (&self.census.causes, &self[peer].link) else { return Ok(Some(Vec::new())) };
        let spans = Vec::from_iter(Spans::from_iter(places.iter().map(|place| place.stretch.span())));
        let [sure, guessed] = causes.sure_and_guessed(&link.shown, &spans, (request.session, request.horizon), now);
        Ok(self.sound(guessed, (request, peer), routes, now).map(|guessed| [sure, guessed].concat()))
    }

    /// A replica has handed out an element by this write. What it had all over their hash tags is a cause there.
    pub(super) fn note_handed_out(
        &mut self,
        peer: PeerIndex,
        (session, job, dot): (SessionId, &Job<W>, Dot),
        table: &Table,
        now: Duration,
    ) {
        let census = self.census.clone();
        let Some(link) = self.any_link(peer) else { return };
        for position in &job.positions {
            let (shown, tag) = (&link.shown, table.tag_around(*position).span());
            // Its own later writes may not have a copy yet.
            let (least, until_pop) = (shown.least(&tag), |known: &Vector| known.meet(&known.changed([dot])));
            census.causes.add(&vec![(tag, until_pop(&least))].into(), table, now);
            if !link.tells_origins {
                let ahead = until_pop(&shown.most(&around(*position)).lacked_by(&least));
                census.causes.add_origin(&Origin::unknown(*position, ahead), table, now);
            }
        }
        census.causes.note_taker(session, (&job.positions, job.work.further_reach().is_some()), now);
    }
}

impl Origin {
    /// That of elements which any of these writes may have pushed.
    pub fn unknown(queue: Position, ahead: Vector) -> Self {
        Self { queue, of_field_cells: ahead.clone(), ahead, is_of_core: true }
    }
}

fn sector(position: Position) -> usize {
    (position.0 >> (u64::BITS - SECTOR_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Border};

    use super::*;

    #[test]
    fn many_causes_take_bounded_room_and_are_all_still_expected() {
        let (causes, table, now) = (Causes::default(), Table::empty(), Duration::from_secs(1));
        let span = |number: u64| Border::around(Position(number << 40)..=Position(number << 40));
        let write = |sequence| vec![(span(sequence), Vector::from_iter([Dot { actor: Actor(1), sequence }]))].into();
        (1..10_000).for_each(|number| causes.add(&write(number), &table, now));
        assert!(causes.state.read().kept[0].stretch_count() <= STRETCHES_MAX + 1);
        for number in [1, 5000, 9999] {
            let lacked = causes.state.read().lacked_by(&Knowledge::default(), &[span(number)], Duration::MAX, now);
            assert!(lacked.iter().any(|it| it.expected_ms > 0 && it.writes.covers_all(&write(number))), "{number}");
        }
    }
}
