//! When a depot's disk last took a note. A failed one takes none, and after a restart looks like any other.
//!
//! Writes may have been in reach ever since, with no [note](super::overdue) of that. So the time since comes off the minute
//! that the first links after a start give to this depot's own reads. A missing note or a wrong clock can only shorten it.

use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::{Note, Replica};

use super::Reach;
use crate::Neighbor;

const NOTE: &[u8] = b"pulse";

#[derive(Default)]
pub(super) struct Pulse {
    /// By the last run's last note: the wall clock before which no write came in reach that has no date on disk.
    recalled_ms: Option<u64>,
    renew_at: Duration,
}

impl Pulse {
    pub fn recall(replica: &Replica) -> Self {
        // A failed read is in the replica's health.
        let recalled_ms = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes(&note).ok());
        Self { recalled_ms, ..Self::default() }
    }

    /// For how long a write may have been in reach that this run has no date for.
    pub fn unnoted(&self, now: Now) -> Duration {
        let since = |noted_ms: u64| Duration::from_millis(now.unix_ms.abs_diff(noted_ms)).max(now.uptime);
        self.recalled_ms.map_or(Duration::MAX, since)
    }

    /// Renews a linked depot's note, and returns when to call again.
    pub fn follow(&mut self, neighbors: &[Neighbor], reach: &Reach, replica: &Replica, now: Now) -> Option<Duration> {
        let (config, lacks_any) = (&reach.config, reach.lacks_any());
        neighbors.iter().find(|it| it.link.is_in_core() || it.link.is_to_holder())?;
        if now.uptime >= self.renew_at {
            // A write is named within a lag, and its date is noted within two rounds.
            let delay = if lacks_any { config.round() * 2 } else { config.lag() };
            let value = postcard::to_stdvec(&now.unix_ms.saturating_sub(delay.as_millis() as u64));
            let note = Note { name: NOTE.into(), value: Some(value.expect("a number always encodes").into()) };
            // One that the disk refuses only shortens the minute.
            drop(replica.put_notes(vec![note]));
            self.renew_at = now.uptime + if lacks_any { config.round() } else { config.gap() };
        }
        Some(self.renew_at)
    }
}
