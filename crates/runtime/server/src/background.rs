//! Threads of low priority for a backlog's heavy work. They exist only while there is some.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use cellmesh_sync::{Background, MIND_EVERY};
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Handle;

use crate::clock::{process_time, processor_time};
use crate::scheduling::Work;

/// The threads end after this long without work, so that an idle cell keeps none.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// How much of the earlier jobs' times counts after each new job.
const KEPT: f32 = 0.95;

/// Packing may take what the rest of the cell leaves of its `--threads`, and this share of them in any case.
const SHARE_MIN: f64 = 0.2;
/// The rest of the cell is measured over at least this long.
const USE_PERIOD: Duration = Duration::from_secs(1);

thread_local!(static DOES_WITHOUT: Cell<bool> = const { Cell::new(false) });

/// Has the calling thread do its heavy jobs itself, since it is not to wait for a thread of low priority.
pub(crate) fn do_without() {
    DOES_WITHOUT.set(true);
}

/// The threads, and when they last got a job.
type Pool = (Arc<ThreadPool>, Instant);

pub(crate) struct NiceThreads {
    count: usize,
    runtime: Handle,
    pool: Arc<Mutex<Option<Pool>>>,
    /// The time that recent jobs ran for, and the time that they took in all.
    recent: Mutex<(Duration, Duration)>,
    spare: Mutex<Spare>,
}

/// What the rest of the cell leaves of its processors.
struct Spare {
    threads: f64,
    processors: f64,
    /// When that was measured, the process's processor time then, and what jobs have taken since.
    measured: (Instant, Duration),
    jobs_took: Duration,
}

impl Spare {
    fn follow(&mut self, now: Instant, used: Duration) -> f64 {
        let (measured_at, used_then) = self.measured;
        if now >= measured_at + USE_PERIOD {
            let rest = used.saturating_sub(used_then + std::mem::take(&mut self.jobs_took));
            self.processors = (self.threads - rest.div_duration_f64(now - measured_at)).max(self.threads * SHARE_MIN);
            self.measured = (now, used);
        }
        self.processors
    }
}

impl NiceThreads {
    /// So many, in a cell that is to use about as many processors as it has `threads` for commands.
    pub fn new(count: usize, threads: usize) -> Arc<Self> {
        let (threads, measured) = (threads as f64, (Instant::now(), process_time()));
        let spare = Spare { threads, processors: threads, measured, jobs_took: Duration::ZERO }.into();
        Arc::new(Self { count, runtime: Handle::current(), pool: Arc::default(), recent: Mutex::default(), spare })
    }

    /// None if the system has no more threads to give.
    fn pool(&self) -> Option<Arc<ThreadPool>> {
        let mut slot = self.pool.lock();
        if slot.is_none() {
            let builder = ThreadPoolBuilder::new().num_threads(self.count).thread_name(|_| "background".into());
            let pool = builder.start_handler(|_| Work::Bulk.take_up()).build().ok()?;
            *slot = Some((Arc::new(pool), Instant::now()));
            *self.recent.lock() = Default::default();
            let watched = self.pool.clone();
            self.runtime.spawn(async move {
                while watched.lock().take_if(|(_, used_at)| used_at.elapsed() >= IDLE_TIME).is_none() {
                    tokio::time::sleep(IDLE_TIME).await;
                }
            });
        }
        let (pool, used_at) = slot.as_mut()?;
        *used_at = Instant::now();
        Some(pool.clone())
    }

    /// Runs a job, and gives its result unless it has panicked.
    pub async fn spawn<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let Some(pool) = self.pool() else { return tokio::task::spawn_blocking(job).await.ok() };
        let (tell, told) = tokio::sync::oneshot::channel();
        pool.spawn_fifo(move || _ = tell.send(std::panic::catch_unwind(std::panic::AssertUnwindSafe(job))));
        told.await.ok()?.ok()
    }

    /// Counts time in which jobs could not even be asked for, since others had all the turns.
    pub fn note_waiting(&self, time: Duration) {
        self.recent.lock().1 += time;
    }

    fn time(&self, asked_at: Instant, job: &mut dyn FnMut()) {
        let before = processor_time();
        job();
        let (ran, took, mut recent) = (processor_time() - before, asked_at.elapsed(), self.recent.lock());
        *recent = (recent.0.mul_f32(KEPT) + ran, recent.1.mul_f32(KEPT) + took);
        self.spare.lock().jobs_took += ran;
        drop(recent);
        crate::tidy_if_asked();
    }
}

impl Background for NiceThreads {
    fn run(&self, job: &mut (dyn FnMut() + Send), meanwhile: &mut dyn FnMut()) {
        let asked_at = Instant::now();
        let Some(pool) = (!DOES_WITHOUT.get()).then(|| self.pool()).flatten() else {
            self.time(asked_at, job);
            return meanwhile();
        };
        pool.in_place_scope(|scope| {
            let (running, ended) = mpsc::channel::<()>();
            scope.spawn(move |_| {
                self.time(asked_at, job);
                drop(running);
            });
            meanwhile();
            while ended.recv_timeout(MIND_EVERY) == Err(RecvTimeoutError::Timeout) {
                meanwhile();
            }
        });
    }

    fn slowdown(&self) -> f32 {
        let (ran, took) = *self.recent.lock();
        if ran.is_zero() { 1.0 } else { took.div_duration_f32(ran) }
    }

    fn processors(&self) -> f64 {
        self.spare.lock().follow(Instant::now(), process_time())
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn packing_gets_what_the_rest_of_the_cell_leaves_and_a_share_in_any_case() {
        let (start, zero, second) = (Instant::now(), Duration::ZERO, Duration::from_secs(1));
        let spare = |(used, jobs_took): (u32, u32)| {
            let mut spare =
                Spare { threads: 4.0, processors: 4.0, measured: (start, zero), jobs_took: second * jobs_took };
            spare.follow(start + second, second * used)
        };
        assert_eq!([(1, 0), (4, 3), (6, 1)].map(spare), [3.0, 3.0, 0.8]);
    }

    #[tokio::test]
    async fn the_waiting_thread_goes_on_with_its_chore() {
        let (tell, told) = mpsc::channel();
        let (mut chores, mut seen) = (0, Err(RecvTimeoutError::Timeout));
        let seen_there = &mut seen;
        let mut job = move || *seen_there = told.recv_timeout(Duration::from_secs(60));
        NiceThreads::new(1, 1).run(&mut job, &mut || {
            chores += 1;
            (chores == 3).then(|| tell.send(()));
        });
        assert_eq!(seen, Ok(()));
    }

    #[tokio::test]
    async fn only_the_job_runs_at_low_priority() {
        let own = getpriority_process(None);
        let (mut there, mut here) = (None, None);
        let mut job = || there = Some(getpriority_process(None));
        NiceThreads::new(1, 1).run(&mut job, &mut || here = Some(getpriority_process(None)));
        assert_eq!((there, here), (Some(own.map(|own| (own + 4).min(19))), Some(own)));
    }
}
