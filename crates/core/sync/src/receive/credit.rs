//! Keeps the batches that wait here to about a second's work, since every new write on the link waits behind them.

use std::time::Duration;

/// Credit grows while batches wait less than the first, and shrinks while they wait longer than the second.
const WAIT_SHORT: Duration = Duration::from_millis(250);
const WAIT_LONG: Duration = Duration::from_secs(1);

/// Less would cut batches so small that a receiver which is behind fell further behind.
const SHRUNK_BYTES_MIN: usize = 512 << 10;

pub(super) struct Credit {
    bytes: usize,
}

impl Credit {
    pub fn new(bytes: usize) -> Self {
        Self { bytes }
    }

    /// Notes how long a batch that used this much credit waited to be unpacked.
    pub fn note_batch(&mut self, bytes: usize, waited: Duration) {
        if waited < WAIT_SHORT {
            self.bytes = self.bytes.saturating_add(bytes);
        } else if waited > WAIT_LONG {
            self.bytes = self.bytes.saturating_sub(bytes).max(SHRUNK_BYTES_MIN);
        }
    }

    /// The credit to grant, which grows from no more than this afterwards.
    pub fn grant(&mut self, bytes_max: usize) -> usize {
        self.bytes = self.bytes.min(bytes_max);
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The credit and the last wait after a minute in which the sender always uses all its credit.
    fn settle(time_per_batch: Duration) -> (usize, Duration) {
        const BATCH_BYTES: usize = 64 << 10;
        let (mut credit, mut queue, mut now, mut waited) =
            (Credit::new(2 << 20), VecDeque::new(), Duration::ZERO, Duration::ZERO);
        loop {
            let bytes = credit.grant(12 << 20);
            if now > Duration::from_secs(60) {
                return (bytes, waited);
            }
            queue.resize(queue.len().max(bytes / BATCH_BYTES), now);
            waited = now - queue.pop_front().expect("there is always some credit");
            credit.note_batch(BATCH_BYTES, waited);
            now += time_per_batch;
        }
    }

    #[test]
    fn a_slow_receiver_keeps_its_queue_short_and_a_fast_one_gets_all_its_share() {
        assert!(settle(Duration::from_millis(100)).1 <= WAIT_LONG);
        assert_eq!(settle(Duration::from_millis(1)).0, 12 << 20);
    }
}
