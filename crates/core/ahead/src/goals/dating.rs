//! Looks up when writes are due. One turn dates much the same writes for every link, so each writer's steps are walked once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Span, Vector};

use super::timeline::{Dated, Schedule};
use crate::Config;
use crate::knowledge::{Packed, coarsened};

/// One step of a schedule, in a piece of a stretch or all over it.
struct Step {
    time_left: Duration,
    piece: Option<Span>,
    due: Vector,
}

/// A schedule in one stretch of the ring.
struct Stretch {
    steps: Vec<Step>,
    /// For each writer that was looked up: the steps in which more of its writes are due, and up to which.
    rises: BTreeMap<Actor, Vec<(usize, u64)>>,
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

    /// Adds the writer's writes beyond `floor` to their steps. Returns whether some have none.
    fn date(&mut self, dot: Dot, floor: u64, by_step: &mut BTreeMap<usize, Vec<Dot>>) -> bool {
        let rises = self.rises.entry(dot.actor).or_insert_with(|| {
            let (mut rises, mut all_over) = (Vec::new(), 0);
            for (index, step) in self.steps.iter().enumerate() {
                if let Some(sequence) = Some(step.due.get(dot.actor)).filter(|sequence| *sequence > all_over) {
                    rises.push((index, sequence));
                    all_over = if step.piece.is_none() { sequence } else { all_over };
                }
            }
            rises
        });
        rises.iter().filter(|(_, sequence)| *sequence > floor).all(|&(index, sequence)| {
            by_step.entry(index).or_default().push(Dot { sequence: sequence.min(dot.sequence), ..dot });
            sequence < dot.sequence || self.steps[index].piece.is_some()
        })
    }
}

pub(super) struct Dating<'a> {
    schedule: &'a Schedule,
    /// The time until a write is due that the schedule does not have.
    time_left_max: Duration,
    now: Duration,
    stretches: RefCell<BTreeMap<(Border, Border), Stretch>>,
}

impl<'a> Dating<'a> {
    pub fn new(schedule: &'a Schedule, config: &Config, now: Duration) -> Self {
        Self { schedule, time_left_max: config.due(), now, stretches: RefCell::default() }
    }

    /// The time until each of these writes is due, but for those that one of `dated` covers.
    pub fn dates(&self, writes: &Knowledge, dated: &[&Knowledge]) -> Vec<Dated> {
        let (mut dates, mut stretches) = (BTreeMap::<Duration, Packed>::new(), self.stretches.borrow_mut());
        for (span, wanted) in coarsened(writes).iter() {
            let floors = Vec::from_iter(dated.iter().map(|dated| dated.least(span)));
            let floor = |actor| floors.iter().map(|floor| floor.get(actor)).max().unwrap_or(0);
            let undated = wanted.dots().map(|dot| (dot, floor(dot.actor)));
            let mut undated = Vec::from_iter(undated.filter(|(dot, floor)| dot.sequence > *floor));
            if undated.is_empty() {
                continue;
            }
            let stretch = stretches.entry((span.start.clone(), span.end.clone()));
            let stretch = stretch.or_insert_with(|| Stretch::new(self.schedule, span, self.now));
            let mut by_step = BTreeMap::new();
            undated.retain(|(dot, floor)| stretch.date(*dot, *floor, &mut by_step));
            for (step, dots) in by_step.into_iter().map(|(index, dots)| (&stretch.steps[index], dots)) {
                dates.entry(step.time_left).or_default().0.raise(step.piece.as_ref().unwrap_or(span), &dots.into());
            }
            if !undated.is_empty() {
                dates
                    .entry(self.time_left_max)
                    .or_default()
                    .0
                    .raise(span, &undated.into_iter().map(|(dot, _)| dot).collect());
            }
        }
        dates.into_iter().collect()
    }
}
