//! Notices within milliseconds that a depot which owes answers has stopped sending, long before it is given up.
//!
//! A depot that is only busy must not be suspected again and again. So the link pings it first, and bears with twice the
//! longest silence that has lately ended well.

use std::time::{Duration, Instant};

use crate::Contact;

/// A peer is pinged after this long, beyond a round trip, if so many batches of requests have left since it was heard.
const BUSY_GAP: Duration = Duration::from_millis(5);
const BUSY_BATCHES: u32 = 3;
/// The time that a ping has, and that passes before one on a less busy link.
const PATIENCE_MIN: Duration = Duration::from_millis(20);
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// The patience that a silence has earned halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
enum State {
    Heard { batches_since: u32 },
    Late { pinged_at: Instant },
    Quiet { pinged_at: Instant },
}

pub(crate) struct LullWatch {
    state: State,
    /// The patience that was last earned, and when.
    earned: (Duration, Instant),
}

impl LullWatch {
    pub(crate) fn new(now: Instant) -> Self {
        Self { state: State::Heard { batches_since: 0 }, earned: (Duration::ZERO, now) }
    }

    pub(crate) fn contact(&self) -> Contact {
        match self.state {
            State::Heard { .. } => Contact::Heard,
            State::Late { .. } => Contact::Late,
            State::Quiet { .. } => Contact::Quiet,
        }
    }

    fn patience(&self, now: Instant) -> Duration {
        let halvings = now.saturating_duration_since(self.earned.1).as_secs() / HALF_LIFE.as_secs();
        (self.earned.0 / (1 << halvings.min(8))).max(PATIENCE_MIN)
    }

    pub(crate) fn handle_requests(&mut self) {
        if let State::Heard { batches_since } = &mut self.state {
            *batches_since = batches_since.saturating_add(1);
        }
    }

    #[inline]
    pub(crate) fn handle_heard(&mut self, now: Instant) {
        let before = std::mem::replace(&mut self.state, State::Heard { batches_since: 0 });
        if let State::Late { pinged_at } | State::Quiet { pinged_at } = before
            && let earned = (now.saturating_duration_since(pinged_at) * 2).min(PATIENCE_MAX)
            && earned >= self.patience(now)
        {
            self.earned = (earned, now);
        }
    }

    /// When a silence that began then calls for the next step.
    pub(crate) fn due_at(&self, silent_since: Instant, round_trip: Duration) -> Option<Instant> {
        let (since, wait) = match self.state {
            State::Heard { batches_since: BUSY_BATCHES.. } => (silent_since, BUSY_GAP),
            State::Heard { .. } => (silent_since, self.patience(silent_since)),
            State::Late { pinged_at } => (pinged_at, self.patience(pinged_at)),
            State::Quiet { .. } => return None,
        };
        Some(since + wait + round_trip + round_trip / 4)
    }

    /// Takes that step. Returns whether it is to send a ping.
    pub(crate) fn handle_due(&mut self, now: Instant) -> bool {
        self.state = match self.state {
            State::Heard { .. } => State::Late { pinged_at: now },
            State::Late { pinged_at } | State::Quiet { pinged_at } => State::Quiet { pinged_at },
        };
        matches!(self.state, State::Late { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds from the start of a silence to its ping, and to the peer counting as quiet.
    fn steps_ms(watch: &mut LullWatch, since: Instant, batches: u32) -> [u128; 2] {
        (0..batches).for_each(|_| watch.handle_requests());
        [(true, Contact::Late), (false, Contact::Quiet)].map(|expected| {
            let due_at = watch.due_at(since, Duration::ZERO).unwrap();
            assert_eq!((watch.handle_due(due_at), watch.contact()), expected);
            (due_at - since).as_millis()
        })
    }

    #[test]
    fn a_busy_link_pings_its_silent_peer_sooner() {
        let start = Instant::now();
        assert_eq!([1, 3].map(|batches| steps_ms(&mut LullWatch::new(start), start, batches)), [[20, 40], [5, 25]]);
    }

    #[test]
    fn a_silence_that_ends_well_earns_patience_for_a_while() {
        let start = Instant::now();
        let later = [1, 5, 20].map(|seconds| {
            let mut watch = LullWatch::new(start);
            steps_ms(&mut watch, start, 3);
            watch.handle_heard(start + Duration::from_millis(105));
            assert_eq!(watch.contact(), Contact::Heard);
            steps_ms(&mut watch, start + Duration::from_secs(seconds), 3)[1]
        });
        assert_eq!(later, [205, 105, 25]);
    }
}
