//! When things happen: by chance, on ticks, or only by hand. A test may also slow or hold one kind of task at a cell.

use std::time::Duration;

use itertools::Itertools;
use rand::RngExt;

use crate::driver::{Task, TaskKind};
use crate::world::World;

/// Longer than any run.
const NEVER: Duration = Duration::from_hours(100 * 365 * 24);

/// What decides when a task runs or a message arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// Each delay is drawn up to its limit, and the voters and dials fail now and then.
    Random,
    /// A message and a write to the log take exactly their limits, and all else no time. Events fall on ticks of this length.
    Ticks(Duration),
    /// Nothing happens by itself. The test polls the cells and delivers their messages.
    ByHand,
}

pub(crate) fn round_up(time: Duration, step: Duration) -> Duration {
    Duration::from_nanos_u128(time.as_nanos().max(1).next_multiple_of(step.as_nanos()))
}

impl World {
    /// The length of a tick, or none in a run without ticks.
    pub(crate) fn tick_time(&self) -> Duration {
        if let Timing::Ticks(tick) = self.timing { tick } else { Duration::ZERO }
    }

    /// A random time up to `most`, or none in a run without chance.
    pub(crate) fn up_to(&mut self, most: Duration) -> Duration {
        match self.timing {
            Timing::Random => Duration::from_micros(self.random.random_range(0..=most.as_micros() as u64)),
            _ => Duration::ZERO,
        }
    }

    /// The time at which something ends that begins now and has this limit.
    pub(crate) fn end_within(&mut self, limit: Duration) -> Duration {
        self.now + if self.timing == Timing::Random { self.up_to(limit) } else { limit }
    }

    /// The time at which a message sent now arrives.
    pub(crate) fn arrival(&mut self) -> Duration {
        self.end_within(self.limits.delay_max)
    }

    /// Whether something happens that has these odds. It never does in a run without chance.
    pub(crate) fn happens(&mut self, times: u32, out_of: u32) -> bool {
        self.timing == Timing::Random && self.random.random_ratio(times, out_of)
    }

    /// Whether a failure is noticed at once. It always is in a run without chance.
    pub(crate) fn is_noticed_at_once(&mut self) -> bool {
        self.timing != Timing::Random || self.random.random()
    }

    /// The first time from `at` on at which the task may run.
    pub(crate) fn next_turn(&self, cell: usize, task: Task, at: Duration) -> Duration {
        self.cells[cell].gaps.get(&task.into()).map_or(at, |gap| round_up(at, *gap))
    }

    /// Whether the cell's tasks of this kind run by themselves.
    pub(crate) fn runs(&self, cell: usize, kind: TaskKind) -> bool {
        self.timing != Timing::ByHand && self.cells[cell].gaps.get(&kind) != Some(&NEVER)
    }

    /// Goes on to the next tick. Every running cell follows what the test has done to it, and runs these tasks.
    pub fn tick(&mut self, tasks: &[Task]) {
        let Timing::Ticks(tick) = self.timing else { panic!("{:?} has no ticks", self.timing) };
        let running = self.all().filter(|cell| self.cells[*cell].process.is_some()).collect_vec();
        running.iter().for_each(|cell| self.follow_replica(*cell));
        self.now += tick;
        running.into_iter().cartesian_product(tasks).for_each(|(cell, task)| self.run_soon(cell, *task));
        self.run_for(Duration::ZERO);
    }

    /// Gives these tasks of a cell a turn only this often, or with `None` whenever they ask. It outlasts restarts.
    pub fn slow(&mut self, cell: usize, kind: TaskKind, gap: Option<Duration>) {
        let gaps = &mut self.cells[cell].gaps;
        let before = if let Some(gap) = gap { gaps.insert(kind, gap) } else { gaps.remove(&kind) };
        if let Some(process) = self.cells[cell].process.as_mut().filter(|_| before != gap) {
            let waiting = process.due.extract_if(.., |task, _| TaskKind::from(task) == kind).collect_vec();
            waiting.into_iter().for_each(|(task, _)| self.run_soon(cell, task));
        }
    }

    /// Keeps these tasks of a cell from running, or lets them go on.
    pub fn hold(&mut self, cell: usize, kind: TaskKind, is_held: bool) {
        self.slow(cell, kind, is_held.then_some(NEVER));
    }
}
