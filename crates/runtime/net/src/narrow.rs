//! Smaller packets for a field cell whose links come up and then stall.
//!
//! A tunnel may drop packets that are too large for it, and tell nobody. Handshakes are small, so each link then dies on its first
//! full packet, in whichever direction. The size that a dialer asks for holds for both.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cellmesh_crdt::CellId;

/// After so many such links in a row, a segment has at most so many bytes. The first fits any path of IPv6, the second any of IPv4.
const SEGMENT_BYTES: [(u32, u32); 2] = [(2, 1200), (4, 536)];
/// A link that lasts for less was refused or reset, and one that lasts for longer has worked.
const STALLED_LIFE: std::ops::Range<Duration> = Duration::from_millis(1500)..Duration::from_secs(20);
/// The cell may be on another line after this long.
const MEMORY: Duration = Duration::from_secs(600);

/// For each peer, how many links in a row have stalled, and when the last did.
#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<CellId, (u32, Instant)>);

impl Stalls {
    /// A link has ended. `has_stalled` says that it fell silent, or that the peer never got its last bytes.
    /// Returns the size that dials ask for from now on, if that has changed.
    pub(crate) fn note_end(&mut self, peer: &CellId, life: Duration, has_stalled: bool, now: Instant) -> Option<u32> {
        let before = self.segment_bytes(peer, now);
        self.0.retain(|_, (_, at)| now < *at + MEMORY);
        if has_stalled && STALLED_LIFE.contains(&life) {
            let (count, at) = self.0.entry(peer.clone()).or_insert((0, now));
            (*count, *at) = (*count + 1, now);
        } else if life >= STALLED_LIFE.end && before.is_none() {
            self.0.remove(peer);
        }
        self.segment_bytes(peer, now).filter(|bytes| Some(*bytes) != before)
    }

    pub(crate) fn segment_bytes(&self, peer: &CellId, now: Instant) -> Option<u32> {
        let (count, _) = self.0.get(peer).filter(|(_, at)| now < *at + MEMORY)?;
        SEGMENT_BYTES.iter().rfind(|(count_min, _)| count >= count_min).map(|(_, bytes)| *bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_short_links_that_stall_makes_packets_smaller_and_not_for_ever() {
        let (mut stalls, peer, mut now) = (Stalls::default(), CellId::from("depot"), Instant::now());
        let ends =
            [(4, true), (60, true), (4, true), (4, false), (1, true), (4, true), (4, true), (8, true), (60, true)];
        let sizes = ends.into_iter().chain([(600, true)]).map(|(seconds, has_stalled)| {
            now += Duration::from_secs(seconds);
            stalls.note_end(&peer, Duration::from_secs(seconds), has_stalled, now);
            stalls.segment_bytes(&peer, now).unwrap_or(0)
        });
        assert_eq!(Vec::from_iter(sizes), [0, 0, 0, 0, 0, 1200, 1200, 536, 536, 0]);
    }
}
