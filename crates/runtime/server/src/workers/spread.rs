//! Which loop runs a duty: one is filled before the next is used.
//!
//! A loop that sleeps between requests pays more for waking than for them, and a request that crosses between two loops
//! wakes both. So duties start together. A full loop gives half of its work to the emptiest, and a loop whose work
//! would fit an earlier one gives it all back.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A loop's load is measured over at least this long.
pub(super) const WINDOW: Duration = Duration::from_millis(25);
/// The share of a processor from which on a loop gives work away. Two loops wake more often than one, so it is nearly all.
const FULL: f64 = 0.9;
/// A loop that is awake for this share of the time is behind with its work.
const SLEEPLESS: f64 = 0.95;
/// Two loops are joined if together they stay under this for `JOIN_PATIENCE`.
const JOINED_MAX: f64 = 0.7;
const JOIN_PATIENCE: Duration = Duration::from_secs(1);
/// Loads that differ by less are left as they are.
const DIFFERENCE_MIN: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Move {
    /// This part of its work goes to that loop.
    Share { part: f64, to: usize },
    /// All of it does.
    Join { to: usize },
}

/// The loop for a new duty.
pub(super) fn place(loads: &[f64]) -> usize {
    loads.iter().position(|load| *load < FULL).unwrap_or_else(|| emptiest(loads))
}

fn emptiest(loads: &[f64]) -> usize {
    (0..loads.len()).min_by(|a, b| loads[*a].total_cmp(&loads[*b])).expect("a cell has at least one loop")
}

/// One loop's measure of itself.
#[derive(Default)]
pub(super) struct Meter {
    /// The number of the present window, and the uptime and the thread's processor time at its start.
    pub window: u64,
    began_at: Duration,
    used_before: Duration,
    slept: Duration,
    /// How long the thread had waited for a processor by then, if the window before was a busy one.
    queued_before: Option<Duration>,
    /// Since when its work would have fitted an earlier loop.
    fits_since: Option<Duration>,
}

impl Meter {
    /// Goes on with the thread that runs the loop now. The window stays, or a loop that is often relieved would never be measured.
    pub fn follow_thread(&mut self, now: Duration) {
        if self.window == 0 {
            self.begin(now);
        }
        (self.used_before, self.queued_before) = (thread_time(), None);
    }

    fn begin(&mut self, now: Duration) {
        (self.window, self.began_at, self.slept) = (self.window + 1, now, Duration::ZERO);
        (self.used_before, self.queued_before) = (thread_time(), None);
    }

    /// Starts the window after one that was read.
    pub fn go_on(&mut self, now: Duration) {
        let queued = self.queued_before;
        self.begin(now);
        self.queued_before = queued;
    }

    pub fn note_sleep(&mut self, time: Duration) {
        self.slept += time;
    }

    /// The load, once the window is over. Waiting for the disk counts, since another loop could work meanwhile. Waiting for
    /// a processor does not, since another would wait too, unless the loop is behind. One thread gets only one thread's share.
    #[inline]
    pub fn read(&mut self, now: Duration) -> Option<f64> {
        let length = now.checked_sub(self.began_at).filter(|length| *length >= WINDOW)?;
        let awake = length.saturating_sub(self.slept);
        let queued = (awake > length.mul_f64(FULL)).then(time_queued).flatten();
        let waited =
            queued.zip(std::mem::replace(&mut self.queued_before, queued)).map(|(now, then)| now.saturating_sub(then));
        let used = thread_time().saturating_sub(self.used_before);
        let busy = waited.map_or(used, |waited| used.max(awake.saturating_sub(waited)));
        Some(if awake >= length.mul_f64(SLEEPLESS) { awake } else { busy }.div_duration_f64(length))
    }

    /// What the loop with the index `own` should give away.
    pub fn choose(&mut self, own: usize, loads: &[f64], now: Duration) -> Option<Move> {
        let earlier = loads[..own].iter().position(|load| load + loads[own] < JOINED_MAX);
        self.fits_since = earlier.map(|_| self.fits_since.unwrap_or(now));
        if let Some(to) = earlier {
            return self.fits_since.take_if(|since| now >= *since + JOIN_PATIENCE).map(|_| Move::Join { to });
        }
        let to = emptiest(loads);
        let difference = loads[own] - loads[to];
        (loads[own] > FULL && difference > DIFFERENCE_MIN)
            .then(|| Move::Share { part: difference / 2.0 / loads[own], to })
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

/// How long the calling thread has waited for a processor, if the kernel says.
fn time_queued() -> Option<Duration> {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counts.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_duty_goes_to_the_first_loop_with_room() {
        assert_eq!([[0.8, 0.0, 0.0], [0.95, 0.8, 0.0], [1.0, 0.92, 0.95]].map(|loads| place(&loads)), [0, 1, 1]);
    }

    #[test]
    fn only_a_full_loop_shares_and_only_with_a_much_emptier_one() {
        let choose = |loads: [f64; 3]| Meter::default().choose(0, &loads, Duration::ZERO);
        assert_eq!(choose([1.0, 0.5, 0.0]), Some(Move::Share { part: 0.5, to: 2 }));
        assert_eq!([[0.8, 0.0, 0.0], [1.0, 0.9, 0.8]].map(choose), [None; 2]);
    }

    #[test]
    fn a_loop_that_never_sleeps_is_full_however_little_it_has_run() {
        let mut meter = Meter::default();
        [0, 99].into_iter().for_each(|seconds| meter.follow_thread(Duration::from_secs(seconds)));
        meter.note_sleep(Duration::from_secs(1));
        assert_eq!(meter.read(Duration::from_secs(100)), Some(0.99));
    }

    #[test]
    fn a_lull_does_not_join_two_loops() {
        let mut meter = Meter::default();
        let steps = [(0, 0.1), (900, 0.8), (1000, 0.1), (1900, 0.1), (2000, 0.1)];
        let moves = steps.map(|(ms, load)| meter.choose(1, &[0.1, load], Duration::from_millis(ms)));
        assert_eq!(moves, [None, None, None, None, Some(Move::Join { to: 0 })]);
    }
}
