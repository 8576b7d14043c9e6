//! A cell's processors. Its tasks take no time unless it is given some, or is starved.
//!
//! A task is charged for the work that it is counted to do, and never by the clock, so a run still replays. That work is spread
//! evenly over the processors, and the next task starts when it is done.

use std::time::Duration;

use cellmesh_crdt::planted::{self, Chore};
use cellmesh_session::LagGauge;
use rand::RngExt;

use crate::driver::Task;
use crate::world::World;

/// What each piece of work takes on one processor.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Any task, however little it does.
    pub task: Duration,
    /// A message that is sent or received.
    pub message: Duration,
    /// Each thousand of its bytes.
    pub kilobyte: Duration,
    /// A home's look at a forwarded request, whether it then runs it, holds it or sends it back.
    pub look: Duration,
    /// A command that runs.
    pub command: Duration,
}

/// What a cell can do in a given time.
#[derive(Clone, Copy, Debug)]
pub struct Processors {
    /// A part of one stands for a machine whose host withholds the rest.
    pub count: f64,
    /// What work takes.
    pub costs: Costs,
}

impl Processors {
    /// How long the chores of the present task have taken so far.
    pub(crate) fn time_of_chores(self) -> Duration {
        let [looks, commands] = [Chore::Look, Chore::Command].map(planted::chore_count);
        (self.costs.look * looks + self.costs.command * commands).div_f64(self.count)
    }
}

/// How busy a cell is.
#[derive(Default)]
pub(crate) struct Load {
    starved_until: Duration,
    /// What each task takes until then. They run one after another.
    task_time: Duration,
    busy_until: Duration,
    /// For how long it has been busy in all.
    pub worked: Duration,
    gauge: LagGauge,
    /// When its gauge is next to look, unless it has none.
    gauge_due_at: Option<Duration>,
}

impl World {
    /// Has the tasks of a cell that is awake run one after another for this long, and each take `task_time`.
    pub fn starve_tasks(&mut self, cell: usize, time: Duration, task_time: Duration) {
        if self.awake(cell).is_some() {
            let (until, load) = (self.now + time, &mut self.process(cell).load);
            (load.starved_until, load.task_time) = (until, task_time);
        }
    }

    /// Charges a running cell for its work from now on. It then also gauges its lag, as a server does.
    pub fn give_processors(&mut self, cell: usize, processors: Processors) {
        *self.cells[cell].surroundings.processors.lock() = Some(processors);
        if self.cells[cell].load.gauge_due_at.is_none() {
            self.gauge_lag(cell);
        }
    }

    /// Starts a task, or says when the work before it ends.
    pub(crate) fn start_task(&mut self, cell: usize) -> Result<(), Duration> {
        let (now, tick, load) = (self.now, self.tick_time(), &mut self.process(cell).load);
        // Many short tasks fit into one tick.
        let slack = if now < load.starved_until { Duration::ZERO } else { tick };
        if now + slack < load.busy_until {
            return Err(load.busy_until - slack);
        }
        load.busy_until = load.busy_until.max((now + load.task_time).min(load.starved_until));
        planted::forget_chores(&[Chore::Look, Chore::Command]);
        Ok(())
    }

    pub(crate) fn end_task(&mut self, cell: usize) {
        self.charge(cell, |it| it.costs.task.div_f64(it.count) + it.time_of_chores());
    }

    pub(crate) fn charge_message(&mut self, cell: usize, bytes: usize) {
        self.charge(cell, |it| (it.costs.message + it.costs.kilobyte * bytes as u32 / 1000).div_f64(it.count));
    }

    fn charge(&mut self, cell: usize, time: impl FnOnce(Processors) -> Duration) {
        let (now, process) = (self.now, self.process(cell));
        if let Some(time) = process.surroundings.processors.lock().map(time) {
            process.load.busy_until = process.load.busy_until.max(now) + time;
            process.load.worked += time;
        }
    }

    pub(crate) fn gauge_lag(&mut self, cell: usize) {
        let (now, gap) = (self.now, Duration::from_millis(self.random.random_range(LagGauge::GAP_MS)));
        let process = self.process(cell);
        let late = now.saturating_sub(process.load.gauge_due_at.replace(now + gap).unwrap_or(now));
        if let Some(lag) = process.load.gauge.add(late.max(process.service.take_queue_wait()), now) {
            process.service.announce_lag(lag);
        }
        self.run_at(cell, Task::Gauge, now + gap);
    }
}
