//! Brings the duties that steady writes keep renewing into step, so that one poll does them all.

use std::time::Duration;

/// When a duty that was done at this uptime is next due: after its period, less up to a tenth, until it falls on a whole period.
pub(crate) fn next_beat(uptime: Duration, period: Duration) -> Duration {
    let past = Duration::from_nanos(uptime.as_nanos().checked_rem(period.as_nanos()).unwrap_or(0) as u64);
    uptime + period - past.min(period / 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duties_fall_into_step_and_none_waits_longer_than_its_period() {
        let period = Duration::from_secs(1);
        for start in (0..1000).step_by(37).map(Duration::from_millis) {
            let beats = Vec::from_iter(std::iter::successors(Some(start), |at| Some(next_beat(*at, period))).take(12));
            assert!(beats.windows(2).all(|pair| (period * 9 / 10..=period).contains(&(pair[1] - pair[0]))));
            assert_eq!(beats[11], period * 11);
        }
    }
}
