//! Holds one kind of message to a part of its link, so that the backlog keeps the rest.

use std::time::Duration;

use cellmesh_sync::Path;

/// A new link shows far less than its rate, and a message that was paid for at that would stop others for minutes.
const BYTES_PER_SECOND_MIN: u64 = 50_000;

/// What a link earns in this time, it may always spend at once.
const BURST: Duration = Duration::from_secs(1);

/// One part in `PARTS`.
#[derive(Default)]
pub(crate) struct Share<const PARTS: u32> {
    /// When it will have paid for what it has sent, at this rate.
    paid_at: Duration,
    bytes_per_second: usize,
}

impl<const PARTS: u32> Share<PARTS> {
    /// Whether it will have paid for all by then.
    pub fn has_room(&self, by: Duration) -> bool {
        by + BURST >= self.paid_at
    }

    /// Call it when the rate may have changed.
    pub fn follow(&mut self, path: Path, now: Duration) {
        let before = std::mem::replace(&mut self.bytes_per_second, bytes_per_second(path));
        self.paid_at = now + self.paid_at.saturating_sub(now).mul_f64(before as f64 / self.bytes_per_second as f64);
    }

    pub fn pay(&mut self, bytes: usize, path: Path, now: Duration) {
        self.follow(path, now);
        self.paid_at += Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64) * PARTS;
    }
}

pub(crate) fn bytes_per_second(path: Path) -> usize {
    path.bytes_per_second.max(BYTES_PER_SECOND_MIN) as usize
}
