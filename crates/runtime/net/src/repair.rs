//! Tells a stream that waits for a lost packet from a line that has gone dark.
//!
//! On a thin, long line a repair can hold the stream up for longer than a link may be silent. Later segments still reach
//! the kernel meanwhile.

use std::time::{Duration, Instant};

/// Well under the silence after which readers take a link for down.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The last look at a quiet connection: when it was, and the kernel's count of the segments that had come.
#[derive(Default)]
pub(crate) struct RepairWatch(Option<(Instant, u32)>);

impl RepairWatch {
    /// When to look next, if the stream was last heard at this time.
    pub(crate) fn due_at(&self, heard_at: Instant) -> Instant {
        self.0.map_or(heard_at, |(looked_at, _)| looked_at.max(heard_at)) + LOOK_EVERY
    }

    /// Whether segments have come since the last look, though the stream has given nothing.
    pub(crate) fn look(&mut self, heard_at: Instant, received_segments: u32, now: Instant) -> bool {
        let last = self.0.replace((now, received_segments));
        last.is_some_and(|(looked_at, segments)| looked_at > heard_at && segments != received_segments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_segments_that_the_stream_has_not_given_count() {
        let (mut watch, start) = (RepairWatch::default(), Instant::now());
        let mut look = |heard_second: u64, segments| {
            let heard_at = start + Duration::from_millis(1000 * heard_second + 1);
            let due_at = watch.due_at(heard_at);
            watch.look(heard_at, segments, due_at)
        };
        assert_eq!(
            [look(0, 10), look(0, 14), look(0, 14), look(9, 60), look(9, 60)],
            [false, true, false, false, false]
        );
    }
}
