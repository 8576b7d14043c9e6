//! Picks how hard to compress by what holds a backlog back: the link or the CPU.
//!
//! Each byte saved shortens the merge, so the effort rises until packing takes half the time, with its waits for a
//! processor. It falls when the link has room though the sender never rests, as on a slow machine.
//!
//! It goes by the bytes that really left. The network's own figure is the best burst, which a shaper lets through.

use std::time::Duration;

use crate::wire::Effort;

/// A change of effort starts the stream anew, so it is judged over some time and some batches.
const PERIOD: Duration = Duration::from_millis(250);
const BATCHES_MIN: u32 = 6;
/// An effort that is far too high makes few batches, and must not wait for more.
const PERIOD_MAX: Duration = Duration::from_secs(2);
/// How much a rate may still grow after the first period of a backlog.
const FIRST_GROWTH: f64 = 4.0;
/// About what a new connection carries in a round trip while its first period lasts.
const FIRST_BYTES_PER_ROUND_TRIP: f64 = 128e3;
/// An effort is kept until the rate passes its limit by this factor.
const HYSTERESIS: f64 = 1.5;
/// How long the effort does not rise after the link was found with room. It doubles each time.
const HOLD_MIN: Duration = Duration::from_secs(1);
const HOLD_MAX: Duration = Duration::from_secs(60);
/// A link that has had no backlog for this long forgets the last.
const CALM_AFTER: Duration = Duration::from_secs(10);
/// The strongest effort takes this much more memory than the others.
const STRONGEST_BYTES: usize = 4 << 20;

/// Each effort, with the bytes a second on the wire at which it takes about half a core. No satellite or mobile link
/// passes that of `Usual`, so beyond it bytes are not billed.
const LADDER: [(Effort, f64); 6] = [
    (Effort::Lightest, f64::INFINITY),
    (Effort::Light, 100e6),
    (Effort::Usual, 12e6),
    (Effort::Firm, 8e6),
    (Effort::Strong, 3.5e6),
    (Effort::Strongest, 1e6),
];

pub(super) struct Level {
    /// Whether the link may be billed, unless it proves fast.
    bytes_are_dear: bool,
    effort: Effort,
    round_trip: Duration,
    period: Option<Period>,
    /// The last batch's bytes, until the network's queue has been looked at since.
    unseen_bytes: Option<usize>,
    /// When the last period ended, and its rate.
    last_period: Option<(Duration, f64)>,
    hold: Duration,
    held_until: Duration,
    /// Since when the sender has had nothing that it may do.
    resting_since: Option<Duration>,
}

#[derive(Default)]
struct Period {
    started: Duration,
    bytes: usize,
    batches: u32,
    /// The bytes of the batches that were ready before the link had run dry.
    timely_bytes: usize,
    rested: Duration,
}

/// What the cell can spend on a backlog.
#[derive(Clone, Copy)]
pub(super) struct Means {
    /// By what factor its heavy work is slowed by waiting for processors.
    pub slowdown: f32,
    /// The memory that this half of the link may use.
    pub bytes: usize,
}

impl Means {
    /// The strongest effort that keeps up with this rate.
    fn effort_for(self, bytes_per_second: f64) -> Effort {
        let affordable = if self.bytes < STRONGEST_BYTES { Effort::Strong } else { Effort::Strongest };
        strongest_for(bytes_per_second * f64::from(self.slowdown)).clamp(Effort::Light, affordable)
    }
}

impl Level {
    pub fn new(bytes_are_dear: bool) -> Self {
        let effort = if bytes_are_dear { Effort::Usual } else { Effort::Lightest };
        let (round_trip, period, unseen_bytes, last_period, held_until, resting_since) = Default::default();
        let hold = HOLD_MIN;
        Self { bytes_are_dear, effort, round_trip, period, unseen_bytes, last_period, hold, held_until, resting_since }
    }

    pub fn get(&self) -> Effort {
        self.effort
    }

    /// Notes what waits in the network. Right after a batch, only what is older shows that the link was still busy.
    pub fn note_path(&mut self, queued_bytes: usize, round_trip: Duration, now: Duration) {
        self.round_trip = round_trip;
        if let Some((since, period)) = self.resting_since.take().zip(self.period.as_mut()) {
            period.rested += now.saturating_sub(since);
        }
        if let Some((bytes, period)) = self.unseen_bytes.take().zip(self.period.as_mut()) {
            period.timely_bytes += if queued_bytes > bytes { bytes } else { 0 };
        }
    }

    /// Notes that the sender waits for its link, its peer or more data.
    pub fn note_rest(&mut self, now: Duration) {
        self.resting_since = Some(now);
    }

    /// Notes a batch, and the means if a backlog waits behind it. Only then does a link show what it can carry.
    pub fn note_batch(&mut self, wire_bytes: usize, backlog: Option<Means>, now: Duration) {
        let Some((period, means)) = self.period.as_mut().zip(backlog) else {
            if self.last_period.is_some_and(|(ended, _)| now >= ended + CALM_AFTER) {
                *self = Self { round_trip: self.round_trip, ..Self::new(self.bytes_are_dear) };
            }
            self.period = backlog.map(|_| Period { started: now, ..Period::default() });
            self.effort = match backlog {
                Some(means) => self.for_new_backlog(means),
                None if self.bytes_are_dear => self.effort.max(Effort::Light),
                None => self.effort,
            };
            return;
        };
        period.bytes += wire_bytes;
        period.batches += 1;
        self.unseen_bytes = Some(wire_bytes);
        let lasted = now - period.started;
        if lasted < PERIOD || (period.batches < BATCHES_MIN && (lasted < PERIOD_MAX || period.batches < 2)) {
            return;
        }
        let rate = period.bytes as f64 / lasted.as_secs_f64();
        self.effort = if 2 * period.timely_bytes >= period.bytes {
            self.for_full_link(rate, means, now)
        } else if self.bytes_are_dear && 2 * period.rested >= lasted {
            // It waits for its peer or its turn on the line, so the rate says little about the link.
            self.effort.min(means.effort_for(rate / HYSTERESIS))
        } else {
            self.for_link_with_room(rate, now)
        };
        self.last_period = Some((now, rate));
        self.period = Some(Period { started: now, ..Period::default() });
    }

    /// A long link is slow at first whatever its rate. One that drops often would never get past those first periods.
    fn for_new_backlog(&self, means: Means) -> Effort {
        let first = means.effort_for(FIRST_BYTES_PER_ROUND_TRIP / self.round_trip.as_secs_f64());
        if self.bytes_are_dear && self.last_period.is_none() { first.max(self.effort) } else { self.effort }
    }

    fn for_full_link(&self, rate: f64, means: Means, now: Duration) -> Effort {
        // A new connection's rate doubles with each round trip, and a slow compressor would stop that.
        let growth = self.last_period.map_or(FIRST_GROWTH, |(_, earlier)| (rate / earlier).clamp(1.0, FIRST_GROWTH));
        let rising = if now < self.held_until { Effort::Light } else { means.effort_for(rate * growth) };
        rising.max(self.effort).min(means.effort_for(rate / HYSTERESIS)).min(strongest_for(rate / HYSTERESIS))
    }

    fn for_link_with_room(&mut self, rate: f64, now: Duration) -> Effort {
        if now >= self.held_until {
            self.held_until = now + self.hold;
            self.hold = (2 * self.hold).min(HOLD_MAX);
        }
        if !self.bytes_are_dear || strongest_for(rate) < Effort::Usual {
            return Effort::Lightest;
        }
        let lighter = LADDER.iter().map(|(effort, _)| *effort).rfind(|effort| *effort < self.effort);
        lighter.unwrap_or(self.effort).max(Effort::Light)
    }
}

fn strongest_for(bytes_per_second: f64) -> Effort {
    LADDER.iter().rfind(|(_, limit)| bytes_per_second <= *limit).map_or(Effort::Lightest, |(effort, _)| *effort)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const AMPLE: Means = Means { slowdown: 1.0, bytes: usize::MAX };

    /// What holds a backlog back.
    #[derive(Clone, Copy, PartialEq)]
    enum Limit {
        LinkSync,
        Sender,
        Receiver,
    }

    /// The effort after each phase of (seconds, bytes a second, limit), on a link that may be billed.
    fn efforts<const N: usize>(means: Means, phases: [(usize, usize, Limit); N]) -> [Effort; N] {
        let (mut level, mut now) = (Level::new(true), Duration::ZERO);
        phases.map(|(seconds, bytes_per_second, limit)| {
            for _ in 0..100 * seconds {
                now += STEP;
                let bytes = bytes_per_second / 100;
                level.note_batch(bytes, Some(means), now);
                (limit != Limit::Sender).then(|| level.note_rest(now));
                level.note_path(if limit == Limit::LinkSync { 2 * bytes } else { bytes }, Duration::ZERO, now + STEP);
            }
            level.get()
        })
    }

    #[test]
    fn the_slower_a_full_link_the_harder_it_is_compressed() {
        let phases = [40_000_000, 6_000_000, 1_750_000, 250_000, 1_750_000].map(|rate| (1, rate, Limit::LinkSync));
        let expected = [Effort::Light, Effort::Firm, Effort::Strong, Effort::Strongest, Effort::Strong];
        assert_eq!(efforts(AMPLE, phases), expected);
        assert_eq!(efforts(Means { bytes: 1 << 20, ..AMPLE }, [(1, 250_000, Limit::LinkSync)]), [Effort::Strong]);
    }

    #[test]
    fn a_long_link_starts_hard() {
        let first = |round_trip_ms, means| {
            let mut level = Level::new(true);
            level.note_path(0, Duration::from_millis(round_trip_ms), STEP);
            level.note_batch(8000, Some(means), STEP);
            level.get()
        };
        assert_eq!([0, 70, 600].map(|ms| first(ms, AMPLE)), [Effort::Usual, Effort::Strong, Effort::Strongest]);
        assert_eq!(first(600, Means { slowdown: 5.0, ..AMPLE }), Effort::Strong);
    }

    #[test]
    fn a_sender_that_leaves_its_link_room_spares_the_processor_and_tries_again_later() {
        let full = |seconds| (seconds, 250_000, Limit::LinkSync);
        let phases = [full(1), (2, 100_000, Limit::Sender), full(1), full(9)];
        assert_eq!(efforts(AMPLE, phases), [Effort::Strongest, Effort::Light, Effort::Light, Effort::Strongest]);
        assert_eq!(efforts(AMPLE, [(1, 40_000_000, Limit::Sender)]), [Effort::Lightest]);
    }

    #[test]
    fn a_sender_that_waits_for_its_peer_keeps_its_effort() {
        assert_eq!(
            efforts(AMPLE, [(1, 1_750_000, Limit::LinkSync), (2, 90_000, Limit::Receiver)]),
            [Effort::Strong; 2]
        );
    }

    #[test]
    fn the_busier_a_cell_the_lighter_it_compresses() {
        let effort = |slowdown, rate| efforts(Means { slowdown, ..AMPLE }, [(1, rate, Limit::LinkSync)])[0];
        let at_14_mbit = [1.8, 4.0, 12.0].map(|slowdown| effort(slowdown, 1_750_000));
        assert_eq!(at_14_mbit, [Effort::Strong, Effort::Firm, Effort::Light]);
        assert_eq!([3.0, 12.0].map(|slowdown| effort(slowdown, 250_000)), [Effort::Strongest, Effort::Strong]);
    }
}
