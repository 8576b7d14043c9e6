//! What all dials of a field cell may put on its line together.
//!
//! A handshake and the first words of its link take some kilobytes. Dozens at once fill a thin line for longer than any of them
//! waits, so each is given up and begun again. So only a *window* of attempts goes at a time. It grows while handshakes are as
//! quick as the quickest, and shrinks while they queue. An attempt that stays silent gives up its place, and goes on without.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::dial::HANDSHAKE_TIME_MAX;

const FIRST_WINDOW: usize = 4;
const WINDOW_MAX: usize = 64;
/// What a quick handshake adds.
const WINDOW_STEP: usize = 2;
/// A handshake is quick, or has queued, if it took this much longer than the quickest.
const QUICK_SLACK: Duration = Duration::from_millis(100);
const QUEUED_SLACK: Duration = Duration::from_millis(500);
/// The *patience* is the silence for which an attempt keeps its place: so many of the last round trip, within these bounds.
const PATIENCE_ROUND_TRIPS: u32 = 3;
const PATIENCE_MIN: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(20);
/// One late answer may have been held up by a cut or a pause, so it raises the patience only so many times.
const PATIENCE_GROWTH_MAX: u32 = 4;
/// An attempt that has no answer at all ends after so many patiences, if an older one goes on. The kernel repeats its first packet.
const UNANSWERED_PATIENCES: u32 = 3;
/// The cell may be on another line after this long without an answer, or after two patiences.
const MEMORY: Duration = Duration::from_secs(10);
/// The longest that a connection may take to be secured, on the thinnest line.
pub(crate) const SLOW_HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(60);

const _: () = assert!(PATIENCE_MAX.as_secs() * UNANSWERED_PATIENCES as u64 <= SLOW_HANDSHAKE_TIME_MAX.as_secs());

/// Why an attempt is made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// Nothing says that the peer is out of reach.
    First,
    /// Until it is answered, it holds up only its like.
    Retry,
    /// The same, while an older one goes on.
    Extra,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Securing,
    Connecting,
}

struct Attempt {
    peer: CellId,
    purpose: Purpose,
    stage: Stage,
    /// When it began that stage, and the patience then. None while it waits for a place.
    began: Option<(Instant, Duration)>,
}

impl Attempt {
    fn is_probe(&self) -> bool {
        self.stage == Stage::Connecting && self.purpose != Purpose::First
    }
}

/// The rules, which do no IO.
struct Line {
    window: usize,
    quickest: Duration,
    /// What the last connection and the last handshake call for.
    patiences: [Duration; 2],
    answered_at: Option<Instant>,
    link_count: usize,
    /// By their numbers, which grow.
    attempts: BTreeMap<u64, Attempt>,
    next_number: u64,
    /// The peers that matter most, and those of them that have had a place. One goes first only once, since it may be out of reach.
    order: Vec<CellId>,
    tried: Vec<CellId>,
}

impl Line {
    fn new() -> Self {
        Self {
            window: FIRST_WINDOW,
            quickest: Duration::MAX,
            patiences: [PATIENCE_MIN; 2],
            answered_at: None,
            link_count: 0,
            attempts: BTreeMap::new(),
            next_number: 0,
            order: Vec::new(),
            tried: Vec::new(),
        }
    }

    fn patience(&self) -> Duration {
        self.patiences[0].max(self.patiences[1])
    }

    fn forget_old_line(&mut self, now: Instant) {
        if self.answered_at.is_none_or(|at| now > at + MEMORY.max(2 * self.patience())) {
            (self.window, self.quickest, self.answered_at) = (FIRST_WINDOW, Duration::MAX, None);
            if self.link_count == 0 {
                self.patiences = [PATIENCE_MIN; 2];
            }
        }
    }

    fn add(&mut self, peer: &CellId, purpose: Purpose) -> u64 {
        self.next_number += 1;
        self.attempts
            .insert(self.next_number, Attempt { peer: peer.clone(), purpose, stage: Stage::Connecting, began: None });
        self.next_number
    }

    fn attempt(&mut self, number: u64) -> &mut Attempt {
        self.attempts.get_mut(&number).expect("an attempt is listed while its pass lasts")
    }

    fn has_place(&self, attempt: &Attempt, now: Instant) -> bool {
        attempt.began.is_some_and(|(at, _)| now < at + self.patience())
    }

    /// Gives places to those that wait, while there are any. Returns whether it gave one.
    fn admit(&mut self, now: Instant) -> bool {
        self.forget_old_line(now);
        let rank = |peer| self.order.iter().position(|first| first == peer && !self.tried.contains(peer));
        let waiting = self.attempts.iter().filter(|(_, attempt)| attempt.began.is_none());
        let mut waiting = Vec::from_iter(
            waiting.map(|(number, it)| (rank(&it.peer).unwrap_or(usize::MAX), it.is_probe(), it.stage, *number)),
        );
        waiting.sort_unstable();
        let mut has_admitted = false;
        for (_, is_probe, stage, number) in waiting {
            let peer = self.attempts[&number].peer.clone();
            let rivals = self.attempts.values().filter(|it| self.has_place(it, now) && (is_probe || !it.is_probe()));
            let rivals = Vec::from_iter(rivals);
            let is_double = stage == Stage::Securing && rivals.iter().any(|it| it.peer == peer && it.stage == stage);
            if rivals.len() < self.window && !is_double {
                self.attempt(number).began = Some((now, self.patience()));
                if self.order.contains(&peer) && !self.tried.contains(&peer) && stage == Stage::Connecting {
                    self.tried.push(peer);
                }
                has_admitted = true;
            }
        }
        has_admitted
    }

    /// When a place next falls free by itself.
    fn next_lapse(&self, now: Instant) -> Duration {
        let ends = self.attempts.values().filter_map(|it| (it.began?.0 + self.patience()).checked_duration_since(now));
        ends.min().unwrap_or(PATIENCE_MIN)
    }

    fn note_answer(&mut self, number: u64, round_trip: Duration) {
        let Attempt { stage, began, .. } = *self.attempt(number);
        let most = began.map_or(PATIENCE_MIN, |(_, patience)| patience) * PATIENCE_GROWTH_MAX;
        self.patiences[stage as usize] =
            (round_trip * PATIENCE_ROUND_TRIPS).min(most).clamp(PATIENCE_MIN, PATIENCE_MAX);
    }

    /// One that has kept its place goes on. Any other waits for one.
    fn note_connected(&mut self, number: u64, round_trip: Duration, now: Instant) {
        let attempt = &self.attempts[&number];
        if attempt.stage == Stage::Connecting {
            let has_place = self.has_place(attempt, now) && !attempt.is_probe();
            self.note_answer(number, round_trip);
            // A proxy answers in the dark too, and at once.
            if round_trip > QUICK_SLACK {
                self.note_heard(now);
            }
            let began = has_place.then_some((now, self.patience()));
            let attempt = self.attempt(number);
            (attempt.stage, attempt.began) = (Stage::Securing, began);
        }
    }

    fn note_heard(&mut self, now: Instant) {
        if self.answered_at.replace(now).is_none() {
            self.tried.clear();
        }
    }

    fn note_secured(&mut self, number: u64, round_trip: Duration, now: Instant) {
        self.forget_old_line(now);
        self.note_answer(number, round_trip);
        self.note_heard(now);
        self.quickest = self.quickest.min(round_trip);
        if round_trip <= self.quickest + QUICK_SLACK {
            self.window = (self.window + WINDOW_STEP).min(WINDOW_MAX);
        } else if round_trip > self.quickest + QUEUED_SLACK {
            self.window = (self.window / 2).max(1);
        }
    }

    /// When it is given up, as things stand.
    fn deadline(&self, number: u64) -> Option<Instant> {
        let (attempt, patient) = (&self.attempts[&number], self.patience() * UNANSWERED_PATIENCES);
        let is_brief = (attempt.purpose, attempt.stage) == (Purpose::Extra, Stage::Connecting);
        Some(attempt.began?.0 + if is_brief { patient } else { patient.max(HANDSHAKE_TIME_MAX) })
    }
}

/// A core cell's has no bounds: its lines are wide, and its handshakes are slow only while processors are short.
pub(crate) struct Budget {
    line: Option<Mutex<Line>>,
    changed: Notify,
}

impl Budget {
    pub(crate) fn new(tier: Tier) -> Arc<Self> {
        Arc::new(Self { line: (tier == Tier::Field).then(|| Line::new().into()), changed: Notify::new() })
    }

    fn with_line<R>(&self, action: impl FnOnce(&mut Line) -> R) -> Option<R> {
        self.line.as_ref().map(|line| action(&mut line.lock()))
    }

    /// Changes the line, and hands out the places that this frees.
    fn change(&self, action: impl FnOnce(&mut Line)) {
        let has_admitted = self.with_line(|line| {
            action(line);
            line.admit(Instant::now())
        });
        if has_admitted == Some(true) {
            self.changed.notify_waiters();
        }
    }

    pub(crate) fn set_order(&self, order: Vec<CellId>) {
        self.change(|line| {
            line.tried.retain(|peer| order.contains(peer));
            line.order = order;
        });
    }

    pub(crate) fn set_link_count(&self, count: usize) {
        self.change(|line| line.link_count = count);
    }

    /// Whether another attempt at this peer would only add to one that waits, or may still be answered.
    pub(crate) fn is_busy_with(&self, peer: &CellId) -> bool {
        let is_busy = |line: &mut Line| {
            let mut attempts = line.attempts.values().filter(|it| it.peer == *peer);
            attempts
                .any(|it| it.began.is_none() || (line.patience() > PATIENCE_MIN && line.has_place(it, Instant::now())))
        };
        self.with_line(is_busy) == Some(true)
    }

    /// Puts an attempt in the queue.
    pub(crate) fn pass(self: &Arc<Self>, peer: &CellId, purpose: Purpose) -> Arc<Pass> {
        let number = self.with_line(|line| line.add(peer, purpose)).unwrap_or(0);
        Arc::new(Pass { budget: self.clone(), number, made_at: Instant::now() })
    }
}

/// One attempt's part in the budget.
pub(crate) struct Pass {
    budget: Arc<Budget>,
    number: u64,
    made_at: Instant,
}

impl Pass {
    /// Waits for a place.
    pub(crate) async fn turn(&self) {
        loop {
            let changed = pin!(self.budget.changed.notified());
            self.budget.change(|_| ());
            let wait =
                |line: &mut Line| line.attempt(self.number).began.is_none().then(|| line.next_lapse(Instant::now()));
            let Some(time) = self.budget.with_line(wait).flatten() else { return };
            _ = timeout(time, changed).await;
        }
    }

    /// It needs another [turn](Self::turn) after this.
    pub(crate) fn note_connected(&self, round_trip: Duration) {
        self.budget.change(|line| line.note_connected(self.number, round_trip, Instant::now()));
    }

    /// A core cell has answered. A neighbour's answer says nothing of the line.
    pub(crate) fn note_secured(&self, round_trip: Duration) {
        self.budget.with_line(|line| line.note_secured(self.number, round_trip, Instant::now()));
    }

    /// Ends when the attempt is to be given up. Returns whether it has had the time that a failure takes.
    pub(crate) async fn expiry(&self) -> bool {
        loop {
            let deadline = self.budget.with_line(|line| line.deadline(self.number));
            let left = match deadline.unwrap_or(Some(self.made_at + HANDSHAKE_TIME_MAX)) {
                Some(deadline) => deadline.saturating_duration_since(Instant::now()),
                None => PATIENCE_MIN,
            };
            if left.is_zero() {
                return self.made_at.elapsed() >= HANDSHAKE_TIME_MAX;
            }
            sleep(left).await;
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.budget.change(|line| drop(line.attempts.remove(&self.number)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn depot(index: usize) -> CellId {
        CellId::from(&*format!("depot-{index}"))
    }

    fn placed(line: &mut Line, now: Instant) -> Vec<u64> {
        line.admit(now);
        line.attempts.iter().filter(|(_, it)| line.has_place(it, now)).map(|(number, _)| *number).collect()
    }

    /// How many of forty go in each round, if each adds this much to the round trip of those behind it.
    fn rounds(round_trip: Duration, sending_time: Duration) -> Vec<usize> {
        let (mut line, mut now, mut counts) = (Line::new(), Instant::now(), Vec::new());
        (0..40).for_each(|index| _ = line.add(&depot(index), Purpose::First));
        while !line.attempts.is_empty() {
            let numbers = placed(&mut line, now);
            counts.push(numbers.len());
            for (number, place) in numbers.into_iter().zip(1..) {
                line.note_connected(number, round_trip, now);
                line.note_secured(number, round_trip + sending_time * place, now);
                line.attempts.remove(&number);
            }
            now += round_trip;
        }
        counts
    }

    #[test]
    fn a_wide_line_takes_all_dials_in_three_rounds_however_long_it_is_and_a_thin_one_only_a_few_at_a_time() {
        for round_trip in [0, 600, 2200].map(Duration::from_millis) {
            assert_eq!(rounds(round_trip, Duration::from_millis(2)), [4, 12, 24]);
            assert!(rounds(round_trip, Duration::from_secs(1)).iter().all(|count| *count <= FIRST_WINDOW));
        }
    }

    #[test]
    fn peers_out_of_reach_hold_up_no_new_one_and_each_gets_its_turn_even_behind_those_that_matter_most() {
        let (mut line, now) = (Line::new(), Instant::now());
        line.order = (4..8).map(depot).collect();
        (0..8).for_each(|index| _ = line.add(&depot(index), Purpose::Retry));
        assert_eq!(placed(&mut line, now), [5, 6, 7, 8]);
        line.add(&depot(8), Purpose::First);
        assert_eq!(placed(&mut line, now), [5, 6, 7, 8, 9]);
        (4..8).for_each(|index| _ = line.add(&depot(index), Purpose::Extra));
        assert_eq!(placed(&mut line, now + PATIENCE_MIN), [1, 2, 3, 4]);
    }

    #[test]
    fn of_the_attempts_at_one_peer_that_a_returning_line_answers_together_only_one_shakes_hands() {
        let (mut line, mut now) = (Line::new(), Instant::now());
        for _ in 0..3 {
            line.add(&depot(0), Purpose::Extra);
            line.admit(now);
            now += PATIENCE_MIN;
        }
        (1..=3).for_each(|number| line.note_connected(number, Duration::ZERO, now));
        assert_eq!(placed(&mut line, now), [1]);
    }
}
