//! Has the loops run on a tick, while that costs no throughput.
//!
//! Waking a loop, and each packet that it sends, cost more than most requests. On a tick a loop reads all its sockets, runs what has
//! come, and writes each link once. That adds a little to each wait, so it would slow down clients that wait for one reply before they
//! send the next request. Only a trial tells those from clients that keep their own pace. See `journal/loops-on-a-tick.md`.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;

pub(super) const TICK: Duration = Duration::from_millis(1);
/// The rate is judged over at least this long.
const WINDOW: Duration = Duration::from_millis(100);
/// The time between trials doubles with each that fails, up to this.
const PAUSE_MAX: Duration = Duration::from_millis(6400);
/// After this long on the tick, the rate without it is measured anew.
const TRIAL_MAX: Duration = Duration::from_secs(3);
/// Fewer requests would share no wake-ups.
const REQUESTS_PER_SECOND_MIN: f64 = 1500.0;
/// A trial needs one request in this many to have come while its connection had another unanswered.
const REQUESTS_PER_OVERLAP_MAX: u64 = 50;
/// It ends when less than this share of the requests come.
const RATE_SHARE_MIN: f64 = 0.9;

/// What had been counted at some uptime.
#[derive(Clone, Copy, Default)]
struct Sample {
    at: Duration,
    requests: u64,
    overlaps: u64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Free,
    Ticking {
        free_requests_per_second: f64,
    },
}

#[derive(Default)]
struct Judge {
    state: State,
    since: Sample,
    pause: Duration,
}

impl Judge {
    /// Returns whether the loops are to tick.
    fn judge(&mut self, now: Sample) -> bool {
        let (age, requests) = (now.at.saturating_sub(self.since.at), now.requests - self.since.requests);
        let rate = requests as f64 / age.as_secs_f64();
        let may_gain = rate >= REQUESTS_PER_SECOND_MIN
            && requests <= (now.overlaps - self.since.overlaps) * REQUESTS_PER_OVERLAP_MAX;
        let next = match self.state {
            _ if age < WINDOW => None,
            State::Free if age < self.pause => None,
            State::Free if may_gain => Some(State::Ticking { free_requests_per_second: rate }),
            State::Ticking { free_requests_per_second } if rate < free_requests_per_second * RATE_SHARE_MIN => {
                self.pause = if age < WINDOW * 2 { (self.pause * 2).clamp(WINDOW, PAUSE_MAX) } else { Duration::ZERO };
                Some(State::Free)
            }
            State::Ticking { .. } if age < TRIAL_MAX => None,
            State::Free | State::Ticking { .. } => {
                self.pause = Duration::ZERO;
                Some(State::Free)
            }
        };
        if let Some(next) = next {
            (self.state, self.since) = (next, now);
        }
        matches!(self.state, State::Ticking { .. })
    }
}

/// Whether a cell's loops tick.
#[derive(Default)]
pub(crate) struct Tempo {
    is_ticking: AtomicBool,
    overlaps: AtomicU64,
    count_requests: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    judge: Mutex<Judge>,
}

impl Tempo {
    /// Goes by this count of the clients' requests.
    pub fn follow(&self, count_requests: impl Fn() -> u64 + Send + Sync + 'static) {
        self.count_requests.get_or_init(|| Box::new(count_requests));
    }

    /// A client has sent more before it had a reply.
    pub fn note_overlap(&self) {
        self.overlaps.fetch_add(1, Relaxed);
    }

    /// Busy loops call it many times a second.
    pub(super) fn review(&self, now: Duration) {
        if let Some((mut judge, count)) = self.judge.try_lock().zip(self.count_requests.get()) {
            let sample = Sample { at: now, requests: count(), overlaps: self.overlaps.load(Relaxed) };
            self.is_ticking.store(judge.judge(sample), Relaxed);
        }
    }

    /// The uptime of the first tick after this one, if the loops tick.
    #[inline]
    pub(super) fn tick_after(&self, uptime: Duration) -> Option<Duration> {
        let micros = || (uptime.as_micros() + 1).next_multiple_of(TICK.as_micros()) as u64;
        self.is_ticking.load(Relaxed).then(|| Duration::from_micros(micros()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of a minute that is spent on the tick, with so many requests in 25 ms off it and on it.
    fn percent_ticking(requests: [u64; 2], overlaps: u64) -> usize {
        let (mut judge, mut sample, mut is_ticking) = (Judge::default(), Sample::default(), false);
        let step = |_: &u32| {
            sample.at += Duration::from_millis(25);
            sample.requests += requests[usize::from(is_ticking)];
            sample.overlaps += overlaps;
            is_ticking = judge.judge(sample);
            is_ticking
        };
        (0..2400).filter(step).count() / 24
    }

    #[test]
    fn loops_tick_for_busy_clients_that_keep_their_own_pace() {
        assert_eq!([percent_ticking([250, 245], 50), percent_ticking([20, 20], 10)], [96, 0]);
    }

    #[test]
    fn loops_hardly_tick_for_clients_that_wait_for_their_replies() {
        assert_eq!([percent_ticking([2500, 1000], 500), percent_ticking([2500, 2500], 0)], [2, 0]);
    }
}
