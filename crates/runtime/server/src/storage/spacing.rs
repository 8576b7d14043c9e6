//! Spaces commits out while that costs no throughput.
//!
//! A commit takes as much processor time as a dozen requests, and so do the replies that it sets free. Where writes come at their
//! own pace, fewer commits only add a little to each wait. Where clients wait for one reply before they write again, they would
//! lower the rate. Only a trial tells the two apart, so spacing ends as soon as fewer writes come than came without it.
//! That rate may be out of date, as when it was measured while clients connected. So spacing also ends if writes pause during each
//! commit, which shows that it holds all of their clients.
//!
//! Where commits hold only a write or two and have become slow, others are short of the disk or the processors. The gap then grows.
//! See `journal/spacing-commits.md`.

use std::time::{Duration, Instant};

/// The time from the start of one spaced commit to the next lies between these.
const GAP_MIN: Duration = Duration::from_millis(3);
const GAP_MAX: Duration = Duration::from_millis(48);
/// It is long enough to gather one write for each such time that a commit loses to a crowd, up to so many.
const DELAY_PER_WRITE: Duration = Duration::from_micros(500);
const GATHERED_WRITES_MAX: f64 = 8.0;
/// Commits must come this many times as often as that for a trial to be worth it.
const GAIN_MIN: f64 = 1.2;
/// How long the rate is measured before a trial. It doubles after each that fails, up to the second.
const MEASURING_MIN: Duration = Duration::from_millis(150);
const MEASURING_MAX: Duration = Duration::from_millis(4800);
/// A trial that ends within so many gaps has failed. After the time, the rate is measured anew.
const TRIAL_GAPS_MIN: u32 = 100;
const TRIAL_MAX: Duration = Duration::from_secs(4);
/// A trial ends once so many gaps' worth of writes are missing from this share of the rate. Chance or one stall seldom does that.
const SHORTFALL_MAX: f64 = 5.0;
const RATE_SHARE_MIN: f64 = 0.88;
/// It also ends once so many commits' worth are missing from a quarter of the writes that should come during commits. Bursts seldom do that.
const LULL_MAX: f64 = 8.0;
/// After a pause of this length, the clients may be others.
const PAUSE: Duration = Duration::from_millis(500);
/// A gap grows only if some commit within this time held several writes. Else they may be one client's, who waits for each reply.
const SHARED_WITHIN: Duration = Duration::from_secs(10);

enum State {
    Measuring { commits: u32, writes: u64 },
    Spaced { gap: Duration, writes_per_second: f64, shortfall: f64, lull: f64 },
}

const UNMEASURED: State = State::Measuring { commits: 0, writes: 0 };

/// How long commits have lately taken.
struct Times {
    /// It creeps up, in case the disk has become slower for good.
    least: Duration,
    mean: Duration,
}

impl Times {
    /// A mean of up to twice the least, and this much more, needs no crowd.
    const SCATTER: Duration = Duration::from_micros(500);
    /// About so many commits count for the mean, and for the least.
    const MEAN_COMMITS: u32 = 32;
    const LEAST_COMMITS: u32 = 16_384;

    fn note(&mut self, took: Duration) {
        // One stall is no crowd.
        let took = took.min(GAP_MAX / 6);
        self.least = took.min(self.least + self.least / Self::LEAST_COMMITS);
        self.mean = (self.mean * (Self::MEAN_COMMITS - 1) + took) / Self::MEAN_COMMITS;
    }

    /// What a commit loses by waiting for others.
    fn delay(&self) -> Duration {
        self.mean.saturating_sub(2 * self.least + Self::SCATTER)
    }
}

pub(super) struct Spacing {
    times: Times,
    state: State,
    since: Instant,
    last_commit_at: Instant,
    measuring_time: Duration,
    shared_at: Option<Instant>,
}

impl Spacing {
    pub fn new(now: Instant) -> Self {
        let times = Times { least: GAP_MAX, mean: Duration::ZERO };
        Self {
            times,
            state: UNMEASURED,
            since: now,
            last_commit_at: now,
            measuring_time: MEASURING_MIN,
            shared_at: None,
        }
    }

    /// A backlog slows the cell's commits by itself, and waits for each. So it counts as no crowd, and ends a long gap.
    pub fn note_backlog(&mut self, now: Instant) {
        self.times.mean = Duration::ZERO;
        if matches!(self.state, State::Spaced { gap, .. } if gap > GAP_MIN) {
            (self.state, self.since) = (UNMEASURED, now);
        }
    }

    /// Takes note of a commit of `count` writes, during which so many more `came`. Returns the earliest time for the next.
    pub fn after_commit(&mut self, began_at: Instant, took: Duration, [count, came]: [u64; 2]) -> Instant {
        self.times.note(took);
        self.shared_at =
            if count > 1 { Some(began_at) } else { self.shared_at.filter(|at| began_at < *at + SHARED_WITHIN) };
        let (passed, age) = (began_at - std::mem::replace(&mut self.last_commit_at, began_at), began_at - self.since);
        let next = match &mut self.state {
            _ if passed >= PAUSE => {
                (self.measuring_time, self.shared_at) = (MEASURING_MIN, None);
                Some(UNMEASURED)
            }
            State::Measuring { commits, writes } => {
                (*commits, *writes) = (*commits + 1, *writes + count);
                let writes_per_second = *writes as f64 / age.as_secs_f64();
                let gathered = self.times.delay().div_duration_f64(DELAY_PER_WRITE).min(GATHERED_WRITES_MAX);
                let gap_max = if self.shared_at.is_some() { GAP_MAX } else { GAP_MIN };
                let gap = age.mul_f64(gathered / (*writes).max(1) as f64).clamp(GAP_MIN, gap_max);
                let is_worth_it = gap * *commits > age.mul_f64(GAIN_MIN);
                let spaced = || State::Spaced { gap, writes_per_second, shortfall: 0.0, lull: 0.0 };
                (age >= self.measuring_time).then(|| if is_worth_it { spaced() } else { UNMEASURED })
            }
            State::Spaced { gap, writes_per_second, shortfall, lull } => {
                let expected = *writes_per_second * RATE_SHARE_MIN * gap.as_secs_f64();
                *shortfall = (*shortfall + 1.0 - count as f64 / expected).max(-SHORTFALL_MAX);
                let due = count as f64 * took.div_duration_f64(passed.max(*gap)).min(1.0);
                *lull = (*lull + (due / 4.0 - came as f64) / due.max(1.0)).max(0.0);
                (*shortfall > SHORTFALL_MAX || *lull > LULL_MAX || age >= TRIAL_MAX).then(|| {
                    self.measuring_time = if age < *gap * TRIAL_GAPS_MIN {
                        MEASURING_MAX.min(2 * self.measuring_time)
                    } else {
                        MEASURING_MIN
                    };
                    UNMEASURED
                })
            }
        };
        if let Some(next) = next {
            (self.state, self.since) = (next, began_at);
        }
        if let State::Spaced { gap, .. } = self.state { began_at + gap } else { began_at }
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
    fn commits_per_second(writes_in: impl FnMut(Duration) -> u64) -> u32 {
        commits_per_second_taking([SYNC; 2], writes_in)
    }

    /// The same if the first commit takes one time, and all others another.
    fn commits_per_second_taking([first, later]: [Duration; 2], mut writes_in: impl FnMut(Duration) -> u64) -> u32 {
        let start = Instant::now();
        let (mut spacing, mut last, mut now, mut commits) = (Spacing::new(start), start, start + SYNC, 0);
        while now < start + Duration::from_secs(SECONDS.into()) {
            let took = if commits == 0 { first } else { later };
            let count = writes_in(now - last);
            let came = (count as f64 * took.div_duration_f64(now - last)).ceil() as u64;
            let next = spacing.after_commit(now, took, [count, came]);
            (last, now, commits) = (now, next.max(now + took), commits + 1);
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
    fn a_trickle_of_writes_shares_commits_only_where_a_crowd_slows_them() {
        let slow = Duration::from_millis(5);
        // A little faster than the commits, so that one now and then holds two.
        let mut due = 0.0;
        let steady = move |time: Duration| {
            due = f64::fract(due) + 1.02 * time.div_duration_f64(slow);
            due as u64
        };
        let in_a_crowd = commits_per_second_taking([SYNC, slow], steady);
        assert!(in_a_crowd < 65, "{in_a_crowd}");
        assert!(commits_per_second_taking([slow, slow], steady) >= 199);
        let of_a_waiting_client = commits_per_second_taking([SYNC, slow], |_| 1);
        assert!(of_a_waiting_client > 190, "{of_a_waiting_client}");
    }

    #[test]
    fn neither_a_backlog_nor_a_lone_client_gets_a_long_gap() {
        for (has_backlog, count) in [(true, 2), (false, 1)] {
            let (start, pace) = (Instant::now(), Duration::from_millis(10));
            let mut spacing = Spacing::new(start);
            spacing.after_commit(start, SYNC, [count; 2]);
            for now in (1..500).map(|index| start + pace * index) {
                has_backlog.then(|| spacing.note_backlog(now));
                assert!(spacing.after_commit(now, pace / 2, [count; 2]) <= now + GAP_MIN);
            }
        }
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
    fn clients_that_wait_are_not_held_to_the_rate_at_which_they_connected() {
        let start = Instant::now();
        let (mut spacing, mut now, mut writes, mut is_spaced) = (Spacing::new(start), start, 0, false);
        while now < start + Duration::from_secs(2) {
            // A spaced commit holds them all. Otherwise half of them write while the other half waits.
            let counts = match now < start + MEASURING_MIN {
                true => [8, 8],
                false if is_spaced => [256, 0],
                false => [128, 128],
            };
            let next = spacing.after_commit(now, SYNC, counts);
            (is_spaced, now, writes) = (next > now, next.max(now + SYNC), writes + counts[0]);
        }
        assert!(writes > 2 * 220_000, "{writes}");
    }

    #[test]
    fn clients_that_wait_for_their_replies_keep_their_rate() {
        for clients in [1, 8, 256] {
            let commits = commits_per_second(|_| clients);
            assert!(commits > 1980, "{commits} with {clients}");
        }
    }
}
