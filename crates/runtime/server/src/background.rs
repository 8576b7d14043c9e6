//! Threads of low priority for a backlog's heavy work. They exist only while there is some.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use cellmesh_sync::{Background, MIND_EVERY};
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Handle;

use crate::clock::processor_time;
use crate::scheduling::Work;

/// The threads end after this long without work, so that an idle cell keeps none.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// How much of the earlier jobs' times counts after each new job.
const KEPT: f32 = 0.95;

/// The threads, and when they last got a job.
type Pool = (Arc<ThreadPool>, Instant);

pub(crate) struct NiceThreads {
    count: usize,
    runtime: Handle,
    pool: Arc<Mutex<Option<Pool>>>,
    /// The time that recent jobs ran for, and the time that they took in all.
    recent: Mutex<(Duration, Duration)>,
}

impl NiceThreads {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { count, runtime: Handle::current(), pool: Arc::default(), recent: Mutex::default() })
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
    }
}

impl Background for NiceThreads {
    fn run(&self, job: &mut (dyn FnMut() + Send), meanwhile: &mut dyn FnMut()) {
        let Some(pool) = self.pool() else {
            job();
            return meanwhile();
        };
        let asked_at = Instant::now();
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
}

#[cfg(test)]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[tokio::test]
    async fn the_waiting_thread_goes_on_with_its_chore() {
        let (tell, told) = mpsc::channel();
        let (mut chores, mut seen) = (0, Err(RecvTimeoutError::Timeout));
        let seen_there = &mut seen;
        let mut job = move || *seen_there = told.recv_timeout(Duration::from_secs(60));
        NiceThreads::new(1).run(&mut job, &mut || {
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
        NiceThreads::new(1).run(&mut job, &mut || here = Some(getpriority_process(None)));
        assert_eq!((there, here), (Some(own.map(|own| (own + 4).min(19))), Some(own)));
    }
}
