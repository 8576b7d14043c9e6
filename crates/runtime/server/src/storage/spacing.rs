//! Spaces commits out while that costs no throughput.
//!
//! A commit takes as much processor time as a dozen requests, and so do the replies that it sets free. Where writes come at their
//! own pace, fewer commits only add a little to each wait. Where clients wait for one reply before they write again, they would
//! lower the rate. Only a trial tells the two apart, so spacing ends as soon as fewer writes come than came without it.
//! See `journal/spacing-commits.md`.

use std::time::{Duration, Instant};

/// The least time from the start of one spaced commit to the next.
const GAP: Duration = Duration::from_millis(3);
/// Commits must come this many times as often as that for a trial to be worth it.
const GAIN_MIN: f64 = 1.2;
/// How long the rate is measured before a trial. It doubles after each that fails, up to the second.
const MEASURING_MIN: Duration = Duration::from_millis(150);
const MEASURING_MAX: Duration = Duration::from_millis(4800);
/// A trial that ends sooner than the first has failed. After the second, the rate is measured anew.
const TRIAL_MIN: Duration = Duration::from_millis(300);
const TRIAL_MAX: Duration = Duration::from_secs(4);
/// A trial ends once so many gaps' worth of writes are missing from this share of the rate. Chance or one stall seldom does that.
const SHORTFALL_MAX: f64 = 5.0;
const RATE_SHARE_MIN: f64 = 0.88;
/// After a pause of this length, the clients may be others.
const PAUSE: Duration = Duration::from_millis(500);

enum State {
    Measuring { commits: u32, writes: u64 },
    Spaced { writes_per_second: f64, shortfall: f64 },
}

const UNMEASURED: State = State::Measuring { commits: 0, writes: 0 };

pub(super) struct Spacing {
    state: State,
    since: Instant,
    last_commit_at: Instant,
    measuring_time: Duration,
}

impl Spacing {
    pub fn new(now: Instant) -> Self {
        Self { state: UNMEASURED, since: now, last_commit_at: now, measuring_time: MEASURING_MIN }
    }

    /// Takes note of a commit of so many writes that began then, and returns the earliest time for the next.
    pub fn after_commit(&mut self, began_at: Instant, count: u64) -> Instant {
        let (passed, age) = (began_at - std::mem::replace(&mut self.last_commit_at, began_at), began_at - self.since);
        let next = match &mut self.state {
            _ if passed >= PAUSE => {
                self.measuring_time = MEASURING_MIN;
                Some(UNMEASURED)
            }
            State::Measuring { commits, writes } => {
                (*commits, *writes) = (*commits + 1, *writes + count);
                let is_worth_it = GAP * *commits > age.mul_f64(GAIN_MIN);
                let spaced = || State::Spaced { writes_per_second: *writes as f64 / age.as_secs_f64(), shortfall: 0.0 };
                (age >= self.measuring_time).then(|| if is_worth_it { spaced() } else { UNMEASURED })
            }
            State::Spaced { writes_per_second, shortfall } => {
                let expected = *writes_per_second * RATE_SHARE_MIN * GAP.as_secs_f64();
                *shortfall = (*shortfall + 1.0 - count as f64 / expected).max(-SHORTFALL_MAX);
                (*shortfall > SHORTFALL_MAX || age >= TRIAL_MAX).then(|| {
                    self.measuring_time =
                        if age < TRIAL_MIN { MEASURING_MAX.min(2 * self.measuring_time) } else { MEASURING_MIN };
                    UNMEASURED
                })
            }
        };
        if let Some(next) = next {
            (self.state, self.since) = (next, began_at);
        }
        if matches!(self.state, State::Spaced { .. }) { began_at + GAP } else { began_at }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SYNC: Duration = Duration::from_micros(500);
    const SECONDS: u32 = 60;

    /// The commits in a second, if this many writes come in the time from one to the next.
    fn commits_per_second(mut writes_in: impl FnMut(Duration) -> u64) -> u32 {
        let start = Instant::now();
        let (mut spacing, mut last, mut now, mut commits) = (Spacing::new(start), start, start + SYNC, 0);
        while now < start + Duration::from_secs(SECONDS.into()) {
            let next = spacing.after_commit(now, writes_in(now - last));
            (last, now, commits) = (now, next.max(now + SYNC), commits + 1);
        }
        commits / SECONDS
    }

    #[test]
    fn writes_that_come_at_their_own_pace_share_few_commits() {
        let mut random = StdRng::seed_from_u64(1);
        let by_chance =
            |time: Duration| (0..time.as_micros() / 10).filter(|_| random.random_ratio(1, 20)).count() as u64;
        let commits = commits_per_second(by_chance);
        assert!(commits < 500, "{commits}");
    }

    #[test]
    fn stalls_of_the_machine_do_not_end_the_spacing() {
        let (mut cycle, mut owed) = (0, 0);
        let commits = commits_per_second(|time| {
            (cycle, owed) = (cycle + 1, owed + time.as_micros() as u64 / 50);
            if cycle % 20 < 3 { 1 } else { std::mem::take(&mut owed) }
        });
        assert!(commits < 500, "{commits}");
    }

    #[test]
    fn clients_that_wait_for_their_replies_keep_their_rate() {
        for clients in [1, 8, 256] {
            let commits = commits_per_second(|_| clients);
            assert!(commits > 1980, "{commits} with {clients}");
        }
    }
}
