//! Looks up when writes are due. One turn dates much the same writes for every link, so each writer's steps are walked once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Span, Vector};
use itertools::Itertools;

use super::timeline::{Dated, Schedule};
use crate::Config;
use crate::knowledge::Packed;

/// A word that has more dates gives those that lie close together the earliest of them. Lateness would otherwise make words dearer.
const EXACT_DATES_MAX: usize = 4;

/// How many dots a word's dates may have and still stay apart. A new home is told of a whole minute's writes, and passes their
/// dates on to cells that lack only the last.
#[derive(Clone, Copy)]
pub(super) struct ExactDots(usize);

impl ExactDots {
    pub const IN_CORE: Self = Self(8192);
    /// A field cell's line is thin, so only its first word for a span gets any.
    pub const FIRST_WORD: Self = Self(2048);
    pub const NONE: Self = Self(0);
}

/// One step of a schedule, in a piece of a stretch or all over it.
struct Step {
    time_left: Duration,
    piece: Option<Span>,
    due: Vector,
}

/// A schedule in one stretch of the ring.
struct Stretch {
    steps: Vec<Step>,
    /// For each writer that was looked up: a floor, and the steps in which more of its writes beyond that are due, and up to which.
    rises: BTreeMap<Actor, (u64, Vec<(usize, u64)>)>,
}

impl Stretch {
    fn new(schedule: &Schedule, span: &Span, now: Duration) -> Self {
        let mut steps = Vec::new();
        for (time_left, due) in schedule.steps(now).filter(|(_, due)| due.stretches_over(span.clone()).next().is_some())
        {
            let (all_over, pieces) = (due.least(span), due.pieces(span));
            let more = Vec::from_iter(pieces.into_iter().filter(|(_, due)| *due != all_over));
            steps.push(Step { time_left, piece: None, due: all_over });
            steps.extend(more.into_iter().map(|(piece, due)| Step { time_left, piece: Some(piece), due }));
        }
        Self { steps, rises: BTreeMap::new() }
    }

    /// Finds the rises of those of these writers that have none yet, in one walk of each step.
    fn look_up(&mut self, undated: &[Undated]) {
        let start = |&Undated { last: Dot { actor, .. }, floor }: &Undated| match self.rises.get(&actor) {
            None => Some((actor, (floor, Vec::new()), floor)),
            Some((earlier, _)) => (floor < *earlier).then(|| (actor, (0, Vec::new()), 0)),
        };
        let mut found = Vec::from_iter(undated.iter().filter_map(start));
        let writers = Vector::from_iter(found.iter().map(|&(actor, ..)| Dot { actor, sequence: 1 }));
        for (index, Step { piece, due, .. }) in self.steps.iter().enumerate().take_while(|_| !writers.is_empty()) {
            let due = if due.len() > 8 * writers.len() { &due.for_actors_of(&writers) } else { due };
            let mut at = 0;
            for dot in due.dots() {
                if found.get(at).is_some_and(|(actor, ..)| *actor < dot.actor) {
                    at += found[at..].partition_point(|(actor, ..)| *actor < dot.actor);
                }
                let Some((_, (_, rises), all_over)) = found.get_mut(at).filter(|it| it.0 == dot.actor) else {
                    continue;
                };
                if dot.sequence > *all_over {
                    rises.push((index, dot.sequence));
                    *all_over = if piece.is_none() { dot.sequence } else { *all_over };
                }
                at += 1;
            }
        }
        self.rises.extend(found.into_iter().map(|(actor, rises, _)| (actor, rises)));
    }

    /// Adds the writer's writes beyond `floor` to their steps. Returns whether some have none.
    fn date(&self, Undated { last: dot, floor }: Undated, by_step: &mut BTreeMap<usize, Vec<Dot>>) -> bool {
        let (_, rises) = &self.rises[&dot.actor];
        rises.iter().filter(|(_, sequence)| *sequence > floor).all(|&(index, sequence)| {
            by_step.entry(index).or_default().push(Dot { sequence: sequence.min(dot.sequence), ..dot });
            sequence < dot.sequence || self.steps[index].piece.is_some()
        })
    }
}

/// One writer's writes that need a date: those after `floor`, up to `last`.
#[derive(Clone, Copy)]
struct Undated {
    last: Dot,
    floor: u64,
}

/// The writes that none of `dated` covers. Stretches that touch become one.
fn undated_runs(writes: &Knowledge, dated: [&Knowledge; 2]) -> Vec<(Span, Vec<Undated>)> {
    let mut runs = Vec::<(Span, Vec<Undated>)>::new();
    for (span, wanted) in writes.iter() {
        let [one, other] = dated.map(|dated| dated.least(span));
        let with_floor = |last: Dot| Undated { last, floor: one.get(last.actor).max(other.get(last.actor)) };
        let undated = wanted.beyond(&other).map(with_floor).filter(|it| it.last.sequence > it.floor);
        let (start, earlier) = match runs.pop_if(|(run, _)| run.end == span.start) {
            Some((run, earlier)) => (run.start, earlier),
            None => (span.start.clone(), Vec::new()),
        };
        let pairs = earlier.into_iter().merge_join_by(undated, |one, other| one.last.actor.cmp(&other.last.actor));
        let both = |a: Undated, b: Undated| Undated { last: a.last.max(b.last), floor: a.floor.min(b.floor) };
        runs.push((start..span.end.clone(), pairs.map(|pair| pair.reduce(both)).collect()));
    }
    runs.retain(|(_, undated)| !undated.is_empty());
    runs
}

/// Joins each date to the earliest that lies within this time before it.
fn thinned(dates: BTreeMap<Duration, ByPlace>, width: Duration) -> Vec<(Duration, ByPlace)> {
    let mut thinned = Vec::<(Duration, ByPlace)>::new();
    for (time_left, writes) in dates {
        match thinned.last_mut().filter(|(earliest, _)| time_left <= *earliest + width) {
            Some((_, all)) => writes.into_iter().for_each(|(place, dots)| all.entry(place).or_default().extend(dots)),
            None => thinned.push((time_left, writes)),
        }
    }
    thinned
}

/// Writes, by the borders of their spans.
type ByPlace = BTreeMap<(Border, Border), Vec<Dot>>;

pub(super) struct Dating<'a> {
    schedule: &'a Schedule,
    config: &'a Config,
    now: Duration,
    stretches: RefCell<BTreeMap<(Border, Border), Stretch>>,
}

impl<'a> Dating<'a> {
    pub fn new(schedule: &'a Schedule, config: &'a Config, now: Duration) -> Self {
        Self { schedule, config, now, stretches: RefCell::default() }
    }

    /// The time until each of these writes is due, but for those that one of `dated` covers.
    pub fn dates(&self, writes: &Knowledge, dated: [&Knowledge; 2], exact: ExactDots) -> Vec<Dated> {
        let (mut dates, mut stretches) = (BTreeMap::<Duration, ByPlace>::new(), self.stretches.borrow_mut());
        let mut add = |time_left, Span { start, end }, dots: Vec<Dot>| {
            dates.entry(time_left).or_default().entry((start, end)).or_default().extend(dots);
        };
        for (span, mut undated) in undated_runs(writes, dated) {
            let stretch = stretches.entry((span.start.clone(), span.end.clone()));
            let stretch = stretch.or_insert_with(|| Stretch::new(self.schedule, &span, self.now));
            let mut by_step = BTreeMap::new();
            stretch.look_up(&undated);
            undated.retain(|undated| stretch.date(*undated, &mut by_step));
            for (step, dots) in by_step.into_iter().map(|(index, dots)| (&stretch.steps[index], dots)) {
                add(step.time_left, step.piece.as_ref().unwrap_or(&span).clone(), dots);
            }
            // What the schedule does not have is new.
            if !undated.is_empty() {
                add(self.config.due(), span, undated.into_iter().map(|undated| undated.last).collect());
            }
        }
        let dot_count = || dates.values().flat_map(ByPlace::values).map(Vec::len).sum::<usize>();
        let is_exact = dates.len() <= EXACT_DATES_MAX || (exact.0 > 0 && dot_count() <= exact.0);
        let width = if is_exact { Duration::ZERO } else { self.config.lag() };
        let pack = |places: ByPlace| {
            let mut writes = Knowledge::default();
            places.into_iter().for_each(|((start, end), dots)| writes.raise(&(start..end), &dots.into()));
            Packed(writes)
        };
        thinned(dates, width).into_iter().map(|(time_left, places)| (time_left, pack(places))).collect()
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::RING;

    use super::*;

    #[test]
    fn a_word_that_is_half_a_minute_late_has_few_dates_and_none_is_later_than_its_write() {
        let (config, mut schedule) = (Config::default(), Schedule::default());
        let writes =
            |sequence| Knowledge::from(vec![(RING.clone(), Vector::from_iter([Dot { actor: Actor(1), sequence }]))]);
        (1..=60).for_each(|step| schedule.add(config.tick() * step, &writes(step.into()), &config));
        let dates = Dating::new(&schedule, &config, Duration::ZERO).dates(
            &writes(60),
            [&Knowledge::default(); 2],
            ExactDots::NONE,
        );
        assert_eq!(dates.len(), 10);
        for step in 1..=60 {
            let (told, _) = dates.iter().find(|(_, due)| due.0.covers_all(&writes(step.into()))).expect("it is dated");
            assert!(
                (*told..=*told + config.lag()).contains(&(config.tick() * step)),
                "step {step} is due after {told:?}"
            );
        }
    }
}
