//! How long other depots' requests stand in this cell's queues.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Peers share this many notes, by their hashes.
const NOTES: usize = 32;
/// Fewer links may only be waiting behind their own long pipelines, as they would at any home.
const PEERS_MIN: usize = 3;

/// The latest wait of each peer, in milliseconds plus one, or 0 for none.
#[derive(Default)]
pub(crate) struct QueueWaits([AtomicU32; NOTES]);

impl QueueWaits {
    #[inline]
    pub fn note(&self, peer_hash: u64, wait: Duration) {
        self.0[peer_hash as usize % NOTES].store((wait.as_millis() as u32).saturating_add(1), Ordering::Relaxed);
    }

    /// What most of the peers that were served since the last call had to wait.
    pub fn take_usual(&self) -> Duration {
        let mut waits = Vec::from_iter(self.0.iter().filter_map(|note| note.swap(0, Ordering::Relaxed).checked_sub(1)));
        waits.sort_unstable();
        Duration::from_millis(if waits.len() < PEERS_MIN { 0 } else { waits[(waits.len() - 1) / 2].into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_once_and_only_if_most_of_several_peers_have_it() {
        let waits = QueueWaits::default();
        let usual = |all_ms: &[u64]| {
            (0..).zip(all_ms).for_each(|(peer, ms)| waits.note(peer, Duration::from_millis(*ms)));
            waits.take_usual().as_millis()
        };
        assert_eq!([&[900, 900][..], &[900, 0, 1], &[900, 0, 700], &[]].map(usual), [0, 1, 700, 0]);
    }
}
