//! Finds out whether this cell keeps holding up requests, for want of a quick disk or of a processor.
//!
//! A few times a second it does what a write does: it waits for its turn, for the store and then for the log. What forwarded
//! requests have waited for a command loop counts too. Other cells are told a figure that changes seldom, since their routes follow it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_session::Service;
use tokio::time::{sleep, timeout};

use crate::{Clock, Storage};

/// The gap between samples varies, so that it cannot fall in step with pauses.
const GAP_MS: Range<u64> = 150..450;
const SAMPLES: usize = 5;
/// A disk that has not answered after this many looks counts at once. A pause of the process uses up only one.
const STUCK_LOOKS: u32 = 4;
const LOOK_GAP: Duration = Duration::from_millis(250);
const STORE_LOOK_GAP: Duration = Duration::from_millis(20);
/// Less is not told.
const LAG_MIN_MS: u64 = 48;
/// A lag is taken back once it has been lower for this long.
const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Gauge {
    samples: VecDeque<Duration>,
    told: Duration,
    /// When the lag was last as high as it was told to be.
    confirmed_at: Duration,
}

impl Gauge {
    /// Takes a sample, and returns what to tell if that has changed.
    fn add(&mut self, sample: Duration, now: Duration) -> Option<Duration> {
        self.samples.push_front(sample);
        self.samples.resize(SAMPLES, Duration::ZERO);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.note(sorted[SAMPLES / 2], now)
    }

    /// The same for a lag that is certain. It is rounded down to the least that is told, doubled some times.
    fn note(&mut self, lag: Duration, now: Duration) -> Option<Duration> {
        let doublings = (lag.as_millis() as u64 / LAG_MIN_MS).checked_ilog2();
        let lag = Duration::from_millis(doublings.map_or(0, |count| LAG_MIN_MS << count));
        if lag < self.told && now < self.confirmed_at + RECOVERY {
            return None;
        }
        self.confirmed_at = now;
        (std::mem::replace(&mut self.told, lag) != lag).then_some(lag)
    }
}

/// Run it where the links run.
pub(super) async fn watch(service: Arc<Service>, storage: Storage, clock: Clock, tell_fleet: impl Fn(bool)) {
    let (mut gauge, mut was_slow) = (Gauge::default(), false);
    let mut tell = |new_lag: Option<Duration>, gauge: &Gauge| {
        new_lag.inspect(|lag| service.announce_lag(*lag));
        // It also depends on the other cells' lags.
        let is_slow = !gauge.told.is_zero() && service.is_slow();
        match (std::mem::replace(&mut was_slow, is_slow), is_slow) {
            (false, true) => {
                tracing::warn!(lag = ?gauge.told, "this cell is slow: its disk or processor holds up requests")
            }
            (true, false) => tracing::info!("this cell is no longer slow"),
            _ => return,
        }
        tell_fleet(is_slow);
    };
    loop {
        let gap = Duration::from_millis(rand::random_range(GAP_MS));
        let due_at = clock.uptime() + gap;
        sleep(gap).await;
        let (lsn, mut looks) = (storage.replica().appended(), 0);
        let save = async || {
            while service.is_store_awaited(clock.now()) {
                sleep(STORE_LOOK_GAP).await;
            }
            storage.synced(lsn).await
        };
        while timeout(LOOK_GAP, save()).await.is_err() {
            looks += 1;
            (looks >= STUCK_LOOKS).then(|| tell(gauge.note(LOOK_GAP * looks, clock.uptime()), &gauge));
        }
        let now = clock.uptime();
        tell(gauge.add(now.saturating_sub(due_at).max(service.take_queue_wait()), now), &gauge);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lag_that_lasts_is_told_and_it_is_taken_back_late() {
        let (mut gauge, mut now) = (Gauge::default(), Duration::ZERO);
        let mut told_after = |sample_ms: u64, count: usize| {
            for _ in 0..count {
                now += Duration::from_millis(300 + sample_ms);
                gauge.add(Duration::from_millis(sample_ms), now);
            }
            gauge.told.as_millis()
        };
        let steps = [(5000, 1), (40, 20), (200, 2), (200, 1), (2, 30), (2, 10)];
        assert_eq!(steps.map(|(sample_ms, count)| told_after(sample_ms, count)), [0, 0, 0, 192, 192, 0]);
    }
}
