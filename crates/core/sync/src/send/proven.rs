//! How large a frame may be and still cross whole, from what the link has lately been seen to carry.
//!
//! Pieces survive a cut, but cost both ends several times the processor time. The network's own estimate of its rate is
//! that of its best burst, so only bytes that the peer has confirmed count here.

use std::time::Duration;

/// What the peer confirms is counted over this long.
const SPELL: Duration = Duration::from_millis(250);
/// A shaper may let this much through in a burst, so a spell with less proves nothing.
const BURST_BYTES_MAX: u64 = 2 << 20;
/// With a full batch before it, such a frame stays well within what a peer unpacks.
const WHOLE_BYTES_MAX: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Proven {
    /// When the spell began, and the bytes that had been confirmed by then.
    began: (Duration, u64),
    /// What the link carried in half of the last spell, or nothing.
    pub whole_bytes: usize,
}

impl Proven {
    pub fn note(&mut self, confirmed_bytes: u64, now: Duration) {
        let (time, bytes) = (now.saturating_sub(self.began.0), confirmed_bytes - self.began.1);
        if time >= SPELL {
            let in_spell = (bytes as f64 * SPELL.div_duration_f64(time)) as u64;
            self.whole_bytes =
                if in_spell > BURST_BYTES_MAX { (in_spell / 2).min(WHOLE_BYTES_MAX) as usize } else { 0 };
            self.began = (now, confirmed_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_link_that_has_just_carried_much_takes_large_frames_whole() {
        let mut proven = Proven::default();
        let mut after = |mebibytes: u64, spells: u32| {
            proven.note(mebibytes << 20, SPELL * spells);
            proven.whole_bytes >> 20
        };
        assert_eq!([after(1, 1), after(5, 2), after(105, 3), after(125, 30)], [0, 2, 4, 0]);
    }
}
