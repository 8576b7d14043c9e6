//! Dates a client's unread input by its oldest byte.
//!
//! The kernel knows only when the last packet came. That is the date if no other is waiting, and near enough while the cell
//! runs. Several that have met a standstill are dated by its start, since the last may be a TLS client's goodbye.

use std::ops::Range;
use std::time::Duration;

/// A shorter wait in the socket is not worth asking the kernel about.
pub(super) const NOTABLE_WAIT: Duration = Duration::from_millis(20);
/// The kernel keeps its times no more exactly.
const KERNEL_TICK_MAX: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Arrivals {
    /// When the client was last sent anything. No wait counts from earlier.
    pub answered_at: Duration,
    /// When the socket was last read, unless that emptied it.
    left_at: Option<Duration>,
    /// At least so many packets have been read whole, and so many had come at the last look. Both wrap around.
    read_packets: u32,
    seen_packets: u32,
}

impl Arrivals {
    /// Follows a read that gave so many bytes.
    #[inline]
    pub fn note_read(&mut self, count: usize, has_more: bool, now: Duration) {
        if !has_more && (count > 0 || self.left_at.is_some()) {
            self.read_packets =
                self.read_packets.wrapping_add(self.seen_packets.wrapping_sub(self.read_packets).max(1));
            self.seen_packets = self.read_packets;
        }
        self.left_at = has_more.then_some(now);
    }

    pub fn has_left_input(&self) -> bool {
        self.left_at.is_some()
    }

    /// Takes the kernel's word before a read, since that lets new bytes in. Returns since when the input has waited,
    /// and whether it has through this standstill.
    pub fn date(
        &mut self,
        (since_last_data, packets): (Duration, u32),
        standstill: Option<Range<Duration>>,
        now: Duration,
    ) -> (Duration, bool) {
        self.seen_packets = packets;
        let last_at = now.saturating_sub(since_last_data);
        let came_by = self.left_at.map_or(last_at, |at| at.min(last_at));
        let met = standstill.filter(|it| came_by.max(self.answered_at) <= it.end + KERNEL_TICK_MAX);
        let are_several = packets.wrapping_sub(self.read_packets) > 1;
        let first_at = met.as_ref().filter(|_| are_several).map_or(last_at, |it| it.start.min(last_at));
        (first_at.max(self.answered_at), met.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::super::pulse::Pulse;
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The date of input whose last packet came at 9 s, after three requests of one packet each and a standstill from 2 s on.
    fn date(packets: u32, standstill_end: u32, is_left: bool) -> (Duration, bool) {
        let mut arrivals = Arrivals { answered_at: SECOND, ..Arrivals::default() };
        arrivals.date((Duration::ZERO, 1), None, SECOND);
        (0..3).for_each(|_| arrivals.note_read(10, false, SECOND));
        arrivals.note_read(usize::from(is_left), is_left, SECOND);
        arrivals.date((SECOND, 3 + packets), Some(SECOND * 2..SECOND * standstill_end), SECOND * 10)
    }

    #[test]
    fn only_several_packets_that_have_met_a_standstill_are_dated_by_its_start() {
        assert_eq!(date(1, 10, false), (SECOND * 9, true));
        assert_eq!(date(2, 10, false), (SECOND * 2, true));
        assert_eq!(date(2, 8, false), (SECOND * 9, false));
        assert_eq!(date(2, 8, true), (SECOND * 2, true));
    }

    #[test]
    fn a_standstill_is_known_before_and_after_the_pulse_has_woken() {
        let (pulse, at) = (Pulse::default(), Duration::from_millis);
        pulse.beat(at(200));
        assert_eq!(pulse.last_standstill(at(450)), None);
        assert_eq!(pulse.last_standstill(at(5000)), Some(at(200)..at(5000)));
        [5001, 7000, 7200].into_iter().for_each(|ms| pulse.beat(at(ms)));
        assert_eq!(pulse.last_standstill(at(7300)), Some(at(200)..at(7000)));
    }
}
