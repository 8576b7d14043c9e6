//! Where a backlog's heavy work runs, so that clients get the processors first.
//!
//! Only scanning, packing and unpacking go there. They hold no lock that a command needs, so it does no harm however
//! long they wait. The rest of a merge cannot run ahead of them.

use std::time::Duration;

/// How often a sending half reads history while it waits for its turn or for a job. A busy cell turns history over
/// in less time than a starved one takes for either, and each span that it loses would have to be swept again.
pub const MIND_EVERY: Duration = Duration::from_millis(25);

/// Threads that yield to other work.
pub trait Background: Send + Sync {
    /// Calls `job` on one of them. This thread calls `meanwhile`, and again every [`MIND_EVERY`] until the job is done.
    fn run(&self, job: &mut (dyn FnMut() + Send), meanwhile: &mut dyn FnMut());

    /// How many times as long as they ran recent jobs took, with their waits for a processor.
    fn slowdown(&self) -> f32;

    /// How many processors the cell can spare for packing backlogs harder than it must.
    fn processors(&self) -> f64 {
        f64::INFINITY
    }
}

/// For a driver with no threads to spare.
pub(crate) struct Inline;

impl Background for Inline {
    fn run(&self, job: &mut (dyn FnMut() + Send), meanwhile: &mut dyn FnMut()) {
        job();
        meanwhile();
    }

    fn slowdown(&self) -> f32 {
        1.0
    }
}

impl dyn Background + '_ {
    /// The result of a job.
    pub(crate) fn get<T: Send>(&self, job: impl FnOnce() -> T + Send) -> T {
        self.beside(job, || ()).0
    }

    /// The results of a job, and of what this thread does meanwhile.
    pub(crate) fn beside<T: Send, U>(&self, job: impl FnOnce() -> T + Send, meanwhile: impl FnOnce() -> U) -> (T, U) {
        self.minding(&mut (), job, |()| meanwhile(), |()| ())
    }

    /// The same, with a chore that is repeated for as long as the job takes longer.
    pub(crate) fn minding<S, T: Send, U>(
        &self,
        state: &mut S,
        job: impl FnOnce() -> T + Send,
        meanwhile: impl FnOnce(&mut S) -> U,
        chore: impl Fn(&mut S),
    ) -> (T, U) {
        let (mut job, mut meanwhile, mut there, mut here) = (Some(job), Some(meanwhile), None, None);
        self.run(&mut || there = job.take().map(|job| job()), &mut || match meanwhile.take() {
            Some(meanwhile) => here = Some(meanwhile(state)),
            None => chore(state),
        });
        there.zip(here).expect("each is called")
    }
}
