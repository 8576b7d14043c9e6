//! Holds one kind of message to a part of its link, so that the backlog keeps the rest.

use std::time::Duration;

use cellmesh_sync::Path;

/// A new link shows far less than its rate, and a message that was paid for at that would stop others for minutes.
const BYTES_PER_SECOND_MIN: u64 = 50_000;

/// What a link has not spent for this long, it may spend at once.
const BURST: Duration = Duration::from_secs(1);

/// One part in `PARTS`.
#[derive(Default)]
pub(crate) struct Share<const PARTS: u32> {
    paid_at: Duration,
}

impl<const PARTS: u32> Share<PARTS> {
    pub fn has_room(&self, now: Duration) -> bool {
        now >= self.paid_at
    }

    pub fn pay(&mut self, bytes: usize, path: Path, now: Duration) {
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_second(path) as f64);
        self.paid_at = self.paid_at.max(now.saturating_sub(BURST)) + time * PARTS;
    }
}

pub(crate) fn bytes_per_second(path: Path) -> usize {
    path.bytes_per_second.max(BYTES_PER_SECOND_MIN) as usize
}
