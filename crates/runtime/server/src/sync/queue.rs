//! The one queue of all halves that wait for a thread, and the threads that serve it.
//!
//! A half gets one poll, or a few brief ones, and then goes to the back. The kinds of poll take turns, and so do the links within each: a link to another
//! home carries what many field cells bring, and would fall behind for good with an equal share.
//!
//! New writes are polled at the commands' priority, and backlogs below it. A thread cannot take back a priority that it has given up,
//! so each serves one class.

use std::collections::VecDeque;
use std::thread::Thread;

use cellmesh_crdt::Tier;
use cellmesh_sync::Half;

use super::agenda::Key;

/// What a poll is expected to work on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    NewWrites,
    Backlog,
}

/// What a thread does with a half.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    Poll(Key),
    /// It only reads history, which would turn over before a backlog's poll comes.
    Mind(Key),
}

#[derive(Default)]
pub(super) struct Queue {
    /// The jobs that other links wait for.
    first: VecDeque<Job>,
    /// By the peer's tier and the half.
    kinds: [VecDeque<Job>; 4],
    last_kind: usize,
    pub threads: Threads,
}

/// The threads of one class.
#[derive(Default)]
pub(super) struct Threads {
    pub count: usize,
    /// How many of them are at a job.
    pub at_work: usize,
    /// The last to fall asleep is woken first, so that those which are not needed end.
    pub asleep: Vec<Thread>,
}

impl Threads {
    pub fn awake(&self) -> usize {
        self.count - self.asleep.len()
    }
}

impl Queue {
    pub fn push(&mut self, job: Job, tier: Tier) {
        let (Job::Poll((_, half)) | Job::Mind((_, half))) = job;
        self.kinds[2 * usize::from(tier == Tier::Field) + usize::from(half == Half::Send)].push_back(job);
    }

    pub fn push_first(&mut self, job: Job) {
        self.remove(job);
        self.first.push_back(job);
    }

    pub fn remove(&mut self, job: Job) {
        self.kinds.iter_mut().chain([&mut self.first]).for_each(|jobs| jobs.retain(|other| *other != job));
    }

    pub fn pop(&mut self) -> Option<Job> {
        self.first.pop_front().or_else(|| {
            let mut kinds = (1..=self.kinds.len()).map(|step| (self.last_kind + step) % self.kinds.len());
            self.last_kind = kinds.find(|kind| !self.kinds[*kind].is_empty())?;
            self.kinds[self.last_kind].pop_front()
        })
    }

    pub fn len(&self) -> usize {
        self.first.len() + self.kinds.iter().map(VecDeque::len).sum::<usize>()
    }

    /// Whether there are more jobs than threads that are about to take one.
    pub fn is_short_of_threads(&self) -> bool {
        self.len() > self.threads.awake() - self.threads.at_work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_between_homes_gets_every_other_poll_however_many_ships_wait() {
        let (mut queue, tier) = (Queue::default(), |link| if link == 0 { Tier::Core } else { Tier::Field });
        (0..4).rev().for_each(|link| queue.push(Job::Poll((link, Half::Receive)), tier(link)));
        let mut next = || {
            let Some(job @ Job::Poll((link, _))) = queue.pop() else { panic!("each is always due") };
            queue.push(job, tier(link));
            link
        };
        assert_eq!([(); 8].map(|()| next()), [3, 0, 2, 0, 1, 0, 3, 0]);
    }

    #[test]
    fn a_job_that_others_wait_for_goes_first_and_only_once() {
        let (mut queue, jobs) = (Queue::default(), [1, 2].map(|link| Job::Poll((link, Half::Receive))));
        jobs.into_iter().for_each(|job| queue.push(job, Tier::Field));
        queue.push_first(jobs[1]);
        assert_eq!([(); 3].map(|()| queue.pop()), [Some(jobs[1]), Some(jobs[0]), None]);
    }
}
