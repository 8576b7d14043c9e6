//! How soon a home is expected to answer, by what this cell has seen of it. A cell that is short of processors cannot tell that itself.
//!
//! A request's time counts from its *turn*. So a flood from this cell does not make a sound home look slow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::config::steering::{CAUTIOUS_HALF_LIFE, HALF_LIFE, LATE};

/// No look at a link judges more requests.
const JUDGED_MAX: usize = 32;

/// A request that has left.
#[derive(Clone, Copy, Debug)]
pub(super) struct Watched {
    pub sent_at: Duration,
    /// When a sound home would have come to it, behind what this cell had sent it before.
    pub turn_at: Duration,
    /// Its number on the link, and its place among all requests.
    pub number: usize,
    pub order: u64,
}

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// What answers have lately taken, and when the last came.
    usual: Duration,
    sampled_at: Duration,
    /// Oldest first. The first is still under way.
    watched: VecDeque<Watched>,
    /// How many of the first have been judged as late, and when all are judged anew.
    judged_count: usize,
    sweeps_at: Duration,
    /// When the first left of those that were given up, until all of those are answered.
    given_up_at: Option<Duration>,
}

impl Pace {
    #[inline]
    pub fn watch(&mut self, request: Watched) {
        self.watched.push_back(request);
    }

    /// Notes how long a request has taken, or had when it was given up. Bad news counts for more than good.
    #[inline]
    pub fn add(&mut self, time: Duration, now: Duration) {
        let usual = self.usual(HALF_LIFE, now);
        self.usual = if time > usual { usual + (time - usual) / 2 } else { usual - (usual - time) / 4 };
        self.sampled_at = now;
    }

    #[inline]
    pub fn forget_ended(&mut self, is_under_way: impl Fn(&Watched) -> bool) {
        while self.watched.pop_front_if(|first| !is_under_way(first)).is_some() {
            self.judged_count = self.judged_count.saturating_sub(1);
        }
    }

    /// Takes the requests whose turn should have come by this time, and that are to be judged now. Some may have ended.
    ///
    /// Each is judged when it becomes late, and again only when the oldest has waited half as long again.
    pub fn take_due(&mut self, time: Duration, now: Duration) -> Vec<Watched> {
        if now >= self.sweeps_at {
            let waited = self.first_turn_at().map_or(Duration::ZERO, |at| now.saturating_sub(at));
            (self.judged_count, self.sweeps_at) = (0, now + (waited / 2).max(LATE / 2));
        }
        let due = Vec::from_iter(
            self.watched.range(self.judged_count..).copied().take(JUDGED_MAX).take_while(|it| it.turn_at <= time),
        );
        self.judged_count += due.len();
        due
    }

    #[inline]
    pub fn first_turn_at(&self) -> Option<Duration> {
        self.watched.front().map(|first| first.turn_at)
    }

    /// A request that left then has gone to another home. This one still owes its answer.
    pub fn give_up(&mut self, sent_at: Duration) {
        self.given_up_at = Some(self.given_up_at.map_or(sent_at, |at| at.min(sent_at)));
    }

    /// All that was given up has been answered.
    pub fn catch_up(&mut self, now: Duration) {
        if let Some(sent_at) = self.given_up_at.take() {
            self.add(now.saturating_sub(sent_at), now);
        }
    }

    /// The next answer comes no sooner than the usual one, or than the one that has been awaited longest.
    #[inline]
    pub fn expected(&self, is_write: bool, now: Duration) -> Duration {
        let awaited_since = self.given_up_at.into_iter().chain(self.first_turn_at()).min();
        let half_life = if is_write || awaited_since.is_some() { CAUTIOUS_HALF_LIFE } else { HALF_LIFE };
        self.usual(half_life, now).max(awaited_since.map_or(Duration::ZERO, |at| now.saturating_sub(at)))
    }

    /// What answers have lately taken.
    pub fn last_usual(&self) -> Duration {
        self.usual
    }

    #[inline]
    fn usual(&self, half_life: Duration, now: Duration) -> Duration {
        if now < self.sampled_at + half_life {
            return self.usual;
        }
        let halvings = (now - self.sampled_at).as_millis() / half_life.as_millis();
        self.usual / (1 << halvings.min(31))
    }
}

/// Lets one read in twenty go to a second home, so that lateness everywhere adds little work.
#[derive(Debug, Default)]
pub(super) struct SecondTries(usize);

impl SecondTries {
    const READS_PER_TRY: usize = 20;
    const SAVED_MAX: usize = 100 * Self::READS_PER_TRY;

    #[inline]
    pub fn earn(&mut self) {
        self.0 = (self.0 + 1).min(Self::SAVED_MAX);
    }

    /// Returns whether there were this many.
    pub fn spend(&mut self, count: usize) -> bool {
        self.0.checked_sub(count * Self::READS_PER_TRY).map(|left| self.0 = left).is_some()
    }
}
