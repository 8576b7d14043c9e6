//! Lets each run's messages through once and in order, and finds those that are missing.
//!
//! A number is *owed* once a later message or another cell has said that it was sent. Later messages wait for it. If it does not
//! come, a loss on every channel takes its turn. A field cell sends nothing of what it published in the dark, so a gap alone owes nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::{Actor, Dot};
use itertools::Itertools;

use super::recent::GAP_MAX;
use super::wire::{Content, Loss, Publication};

/// An owed message is awaited for this long, and until it is too old for a new link to bring it.
const WAIT_MIN: Duration = Duration::from_secs(2);
const HELD_BYTES_MAX: usize = 16 << 20;
/// A cell tells others of this many runs of each cell, the last ones. It remembers twice as many, so that none is told of one that it forgot.
pub(super) const RUNS_TOLD: usize = 8;
const SKIPS_MAX: usize = 8;

/// A message's place in its run, and the uptime at which it was published. That may lie before this cell's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Point {
    pub sequence: u64,
    published_ms: i64,
}

impl Point {
    pub fn new(sequence: u64, age_ms: u32, now: Duration) -> Self {
        Self { sequence, published_ms: now.as_millis() as i64 - i64::from(age_ms) }
    }

    pub fn age_ms(self, now: Duration) -> u32 {
        (now.as_millis() as i64 - self.published_ms).clamp(0, u32::MAX.into()) as u32
    }

    /// That of it and of all before it.
    pub fn loss(self, actor: Actor, now: Duration) -> Loss {
        Loss { stamp: Dot { actor, sequence: self.sequence }, channel: None, age_ms: self.age_ms(now) }
    }
}

#[derive(Default)]
struct Run {
    /// The last that has had its turn.
    last: Point,
    /// The last that is [kept](super::recent) no more.
    dropped: Point,
    /// The last numbers that were passed over because nobody had said that they were sent.
    skips: VecDeque<Range<u64>>,
    /// Each with the uptime until which it is awaited.
    owed: BTreeMap<Point, Duration>,
    held: BTreeMap<u64, (Point, Publication)>,
    /// Until then nothing is given up, since an owed one has come lately.
    patient_until: Duration,
}

impl Run {
    fn has_skipped(&self, sequence: u64) -> bool {
        self.skips.iter().any(|skip| skip.contains(&sequence))
    }

    fn owe(&mut self, point: Point, now: Duration) {
        if point.sequence > self.last.sequence && !self.held.contains_key(&point.sequence) {
            let wait = GAP_MAX.saturating_sub(Duration::from_millis(point.age_ms(now).into())).max(WAIT_MIN);
            self.owed.entry(point).or_insert(now + wait);
        }
    }

    fn gives_up_at(&self) -> Option<Duration> {
        self.owed.first_key_value().map(|(_, until)| self.patient_until.max(*until))
    }

    fn pass(&mut self, point: Point, content: Content) {
        assert!(point.sequence > self.last.sequence, "a message has had its turn twice");
        if content != Content::LossOfAll && point.sequence > self.last.sequence + 1 {
            self.skips.drain(..usize::from(self.skips.len() == SKIPS_MAX));
            self.skips.push_back(self.last.sequence + 1..point.sequence);
        }
        self.last = point;
        while self.owed.first_key_value().is_some_and(|(first, _)| first.sequence <= point.sequence) {
            self.owed.pop_first();
        }
    }
}

/// What is to become of a message or a loss that has come.
pub(super) enum Verdict {
    Now,
    /// It is a repeat, or [`Turns::take_due`] will give it.
    NotNow,
    /// Later ones have been given without it.
    TooLate,
}

#[derive(Default)]
pub(super) struct Turns {
    runs: BTreeMap<Actor, Run>,
    /// Those that owe or hold any.
    waiting: BTreeSet<Actor>,
    held_bytes: usize,
}

impl Turns {
    fn run(&mut self, actor: Actor) -> &mut Run {
        if !self.runs.contains_key(&actor) {
            let earlier = self.runs.iter().filter(|(it, _)| it.name_bits() == actor.name_bits()).collect_vec();
            let oldest = earlier.iter().min_by_key(|(it, run)| (self.waiting.contains(it), run.last.published_ms));
            if let Some(oldest) = oldest.filter(|_| earlier.len() >= 2 * RUNS_TOLD).map(|(it, _)| **it) {
                let held = self.runs.remove(&oldest).into_iter().flat_map(|run| run.held.into_values());
                self.held_bytes -= held.map(|(_, it)| it.bytes()).sum::<usize>();
                self.waiting.remove(&oldest);
            }
        }
        self.runs.entry(actor).or_default()
    }

    pub fn offer(&mut self, stamp: Dot, age_ms: u32, publication: &Publication, now: Duration) -> Verdict {
        let (point, run) = (Point::new(stamp.sequence, age_ms, now), self.run(stamp.actor));
        if point.sequence <= run.last.sequence {
            return if run.has_skipped(point.sequence) { Verdict::TooLate } else { Verdict::NotNow };
        }
        if let Some(pause_ms) = publication.follows_ms {
            run.owe(Point::new(point.sequence - 1, age_ms.saturating_add(pause_ms), now), now);
        }
        let is_behind_owed = run.owed.first_key_value().is_some_and(|(first, _)| first.sequence < point.sequence);
        if !is_behind_owed || publication.content == Content::LossOfAll {
            if !run.owed.is_empty() && publication.content != Content::LossOfAll {
                run.patient_until = now + GAP_MAX;
            }
            run.pass(point, publication.content);
            return Verdict::Now;
        }
        let replaced = run.held.insert(point.sequence, (point, publication.clone()));
        self.held_bytes = self.held_bytes + publication.bytes() - replaced.map_or(0, |(_, it)| it.bytes());
        self.waiting.insert(stamp.actor);
        Verdict::NotNow
    }

    /// Takes another cell's word that it has had this message. Returns whether later ones have been given without it.
    pub fn expect(&mut self, stamp: Dot, age_ms: u32, now: Duration) -> bool {
        let run = self.run(stamp.actor);
        run.owe(Point::new(stamp.sequence, age_ms, now), now);
        let is_too_late = run.has_skipped(stamp.sequence);
        if !run.owed.is_empty() {
            self.waiting.insert(stamp.actor);
        }
        is_too_late
    }

    /// The next held message whose turn has come, or the loss of owed ones that are given up. Each comes with its age.
    pub fn take_due(&mut self, now: Duration) -> Option<(Dot, u32, Publication)> {
        let mut from = Some(Actor(0));
        while let Some(actor) = from.and_then(|from| self.waiting.range(from..).next().copied()) {
            from = actor.0.checked_add(1).map(Actor);
            let run = self.runs.get_mut(&actor).expect("a waiting run is remembered");
            let owed = run.owed.first_key_value().map(|(first, _)| *first);
            let is_free = |sequence: u64| owed.is_none_or(|owed| sequence <= owed.sequence);
            let (point, publication) = if let Some(first) = run.held.first_entry().filter(|it| is_free(*it.key())) {
                let (point, publication) = first.remove();
                self.held_bytes -= publication.bytes();
                (point, publication)
            } else if let Some(owed) = owed {
                let is_full = self.held_bytes > HELD_BYTES_MAX && !run.held.is_empty();
                if !is_full && run.gives_up_at() > Some(now) {
                    continue;
                }
                (owed, Publication::loss(None, ""))
            } else {
                self.waiting.remove(&actor);
                continue;
            };
            if point.sequence > run.last.sequence {
                run.pass(point, publication.content);
                return Some((Dot { actor, sequence: point.sequence }, point.age_ms(now), publication));
            }
            from = Some(actor);
        }
        None
    }

    /// The messages that wait for their turn, each with its age.
    pub fn held(&self, now: Duration) -> impl Iterator<Item = (Dot, &Publication, u32)> {
        self.waiting.iter().flat_map(move |&actor| {
            let held = self.runs[&actor].held.values();
            held.map(move |(point, it)| (Dot { actor, sequence: point.sequence }, it, point.age_ms(now)))
        })
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.waiting.iter().filter_map(|actor| self.runs[actor].gives_up_at()).min()
    }

    pub fn note_dropped(&mut self, actor: Actor, point: Point) {
        self.runs.entry(actor).and_modify(|run| run.dropped = point);
    }

    /// Each run's last message that is kept no more, if it is younger than this.
    pub fn dropped_within(&self, age: Duration, now: Duration) -> impl Iterator<Item = Dot> {
        let runs = self.runs.iter().take_while(move |_| !age.is_zero());
        let young = runs
            .filter(move |(_, run)| run.dropped.sequence > 0 && u128::from(run.dropped.age_ms(now)) < age.as_millis());
        young.map(|(&actor, run)| Dot { actor, sequence: run.dropped.sequence })
    }

    /// Notes how far an earlier run of this cell went.
    pub fn note_ended(&mut self, actor: Actor, last: Point) {
        let run = self.run(actor);
        (run.last, run.dropped) = (last.max(run.last), last.max(run.dropped));
    }

    /// The runs to tell others of, each with the last message that has come and the last that is kept no more.
    pub fn ends(&self) -> Vec<(Actor, Point, Point)> {
        let highest = |run: &Run| run.held.last_key_value().map_or(run.last, |(_, (point, _))| run.last.max(*point));
        let all = self.runs.iter().map(|(actor, run)| (*actor, highest(run), run.dropped));
        let all = all.filter(|(_, last, _)| last.sequence > 0);
        let all = all.sorted_by_key(|(actor, last, _)| (actor.name_bits(), -last.published_ms)).collect_vec();
        let by_cell = all.chunk_by(|left, right| left.0.name_bits() == right.0.name_bits());
        by_cell.flat_map(|runs| runs.iter().take(RUNS_TOLD).copied()).collect()
    }
}
