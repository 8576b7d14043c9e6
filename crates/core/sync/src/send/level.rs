//! Picks how hard to compress by what holds a backlog back: the link or the CPU.
//!
//! Each byte saved shortens the merge, so the effort rises until packing takes half the time, with its waits for a
//! processor. It falls when the link has room though the sender never rests, and at once if the cell is short of processors.
//!
//! A cell's links share the processors that it can spare, and the thinnest have the first claim: there a processor second saves most time.
//!
//! The model takes as long to unpack as to pack, so it is not used while the receiver is the limit.
//!
//! It goes by the bytes that really left. The network's own figure is the best burst, which a shaper lets through.

use std::time::Duration;

use crate::Path;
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
/// A longer round trip is that of a handshake which began in the dark, or of a starved peer.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
/// No satellite or mobile link has so short a round trip.
const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(3);
/// The lightest effort sends about so many times the bytes of the others.
const LIGHTEST_FACTOR: f64 = 2.0;
/// An effort is kept until the rate passes its limit by this factor.
const HYSTERESIS: f64 = 1.5;
/// How long the effort does not rise after the link was found with room. It doubles each time.
const HOLD_MIN: Duration = Duration::from_secs(1);
const HOLD_MAX: Duration = Duration::from_secs(60);
/// On a link that may be billed, each second of it costs far more than another try does.
const DEAR_HOLD_MAX: Duration = Duration::from_secs(8);
/// The same for the model after the receiver was found behind.
const MODEL_HOLD_MIN: Duration = Duration::from_secs(2);
/// A link that has had no backlog for this long forgets the last.
const CALM_AFTER: Duration = Duration::from_secs(10);
/// A cell whose heavy work is slowed more than this is short of processors. Waking threads alone can double the time.
const SLOWDOWN_SHORT: f32 = 3.0;
/// zstd's harder efforts save a tenth of the bytes for five times the time, so such a cell keeps them for far slower links.
const SHORT_RATE_FACTOR: f64 = 4.0;
/// The model saves a third of the bytes, so waits for a processor count against it only up to this factor. Light jobs wait as long as
/// heavy ones, and so would seem too slowed for ever. A sender that cannot keep up shows that by leaving its link room.
const MODEL_SLOWDOWN_MAX: f64 = 2.0;
/// Beyond this they count in full. The machine is then the limit, and the model takes its time from other links.
const SLOWDOWN_FULL_MACHINE: f32 = 6.0;
/// The processors that an effort takes at its rate in the ladder.
const LADDER_PROCESSORS: f64 = 0.5;
/// Links whose rates are within this factor of each other get equal shares.
const ALIKE_RATE_FACTOR: f64 = 2.0;
/// The first batch of any backlog finds the link dry.
const DRY_BATCHES_MAX: u32 = 1;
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
    /// Whether the link was full in it.
    was_full: bool,
    hold: Duration,
    held_until: Duration,
    model_hold: Duration,
    model_held_until: Duration,
    /// Since when the sender has had nothing that it may do.
    resting_since: Option<Duration>,
    /// Whether nothing waited in the network when it was last looked at, and how many batches in a row were begun so.
    is_dry: bool,
    dry_batches: u32,
    /// The network's own figure.
    best_rate: f64,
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
    /// The processors that its packing may take.
    pub processors: f64,
}

/// What one link's packing takes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Packing {
    bytes_per_second: f64,
    processors: f64,
}

impl Packing {
    /// Its part of the processors that all these links have together. It must be among them.
    pub fn part_of(self, processors: f64, all: &[Self]) -> f64 {
        let rates = self.bytes_per_second / ALIKE_RATE_FACTOR..=self.bytes_per_second * ALIKE_RATE_FACTOR;
        let taken: f64 = all.iter().filter(|it| it.bytes_per_second < *rates.start()).map(|it| it.processors).sum();
        let alike_count = all.iter().filter(|it| rates.contains(&it.bytes_per_second)).count();
        (processors - taken).max(0.0) / alike_count.max(1) as f64
    }
}

impl Means {
    fn is_short(self) -> bool {
        self.slowdown > SLOWDOWN_SHORT
    }

    fn has_full_machine(self) -> bool {
        self.slowdown > SLOWDOWN_FULL_MACHINE
    }

    /// The strongest effort that keeps up with this rate.
    fn effort_for(self, bytes_per_second: f64) -> Effort {
        let slowdown = f64::from(self.slowdown);
        let slowed_by = |factor: f64| strongest_for(bytes_per_second * factor.max(LADDER_PROCESSORS / self.processors));
        match slowed_by(if self.has_full_machine() { slowdown } else { slowdown.min(MODEL_SLOWDOWN_MAX) }) {
            Effort::Strongest if self.bytes >= STRONGEST_BYTES => Effort::Strongest,
            _ if self.is_short() => slowed_by(slowdown * SHORT_RATE_FACTOR).clamp(Effort::Light, Effort::Strong),
            _ => slowed_by(slowdown).clamp(Effort::Light, Effort::Strong),
        }
    }
}

impl Level {
    pub fn new(bytes_are_dear: bool) -> Self {
        let effort = if bytes_are_dear { Effort::Usual } else { Effort::Lightest };
        let (round_trip, period, unseen_bytes, last_period, held_until, resting_since) = Default::default();
        let (hold, is_dry, dry_batches, best_rate) = (HOLD_MIN, false, 0, 0.0);
        Self {
            bytes_are_dear,
            effort,
            round_trip,
            period,
            unseen_bytes,
            last_period,
            was_full: false,
            hold,
            held_until,
            model_hold: MODEL_HOLD_MIN,
            model_held_until: Duration::ZERO,
            resting_since,
            is_dry,
            dry_batches,
            best_rate,
        }
    }

    /// Whether the link keeps running dry while the cell is short of processors.
    pub fn is_starved(&self, means: Means) -> bool {
        means.is_short() && self.is_dry && self.dry_batches > DRY_BATCHES_MAX
    }

    pub fn get(&self) -> Effort {
        self.effort
    }

    /// What the last period's rate takes at the present effort.
    pub fn packing(&self) -> Option<Packing> {
        let (_, bytes_per_second) = self.last_period?;
        let (_, limit) = LADDER.into_iter().find(|(effort, _)| *effort == self.effort)?;
        Some(Packing { bytes_per_second, processors: LADDER_PROCESSORS * bytes_per_second / limit })
    }

    /// Notes what waits in the network. Right after a batch, only what is older shows that the link was still busy.
    pub fn note_path(&mut self, Path { queued_bytes, round_trip, bytes_per_second }: Path, now: Duration) {
        (self.round_trip, self.is_dry, self.best_rate) = (round_trip, queued_bytes == 0, bytes_per_second as f64);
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

    /// Notes that the receiver's credit is used up. The rate is then its own, and says nothing of the link.
    pub fn note_peer_behind(&mut self, now: Duration) {
        if self.effort == Effort::Strongest {
            (self.effort, self.model_hold) = (Effort::Strong, (2 * self.model_hold).min(HOLD_MAX));
        }
        self.model_held_until = now + self.model_hold;
    }

    /// Notes a batch, and the means if a backlog waits behind it. Only then does a link show what it can carry.
    pub fn note_batch(&mut self, wire_bytes: usize, backlog: Option<Means>, now: Duration) {
        self.dry_batches = if self.is_dry && backlog.is_some() { self.dry_batches.saturating_add(1) } else { 0 };
        self.judge(wire_bytes, backlog, now);
        if now < self.model_held_until {
            self.effort = self.effort.min(Effort::Strong);
        }
        // Its rate is then low for want of processors, and must not be taken for that of a slow link.
        if backlog.is_some_and(|it| self.is_starved(it) && (self.effort != Effort::Strongest || it.has_full_machine()))
        {
            self.effort = self.effort.min(if self.bytes_are_dear { Effort::Light } else { Effort::Lightest });
        }
    }

    fn judge(&mut self, wire_bytes: usize, backlog: Option<Means>, now: Duration) {
        let Some((period, means)) = self.period.as_mut().zip(backlog) else {
            if self.last_period.is_some_and(|(ended, _)| now >= ended + CALM_AFTER) {
                *self = Self { round_trip: self.round_trip, ..Self::new(self.bytes_are_dear) };
            }
            self.period = backlog.map(|_| Period { started: now, ..Period::default() });
            self.effort = match backlog {
                Some(means) => self.for_new_backlog(means),
                // A backlog that was over before its link was judged leaves no mark.
                None if self.bytes_are_dear && self.last_period.is_none() => Effort::Usual,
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
        let is_unbilled = self.round_trip < LOCAL_ROUND_TRIP && strongest_for(self.best_rate) < Effort::Usual;
        let is_full = 2 * period.timely_bytes >= period.bytes;
        let was_full = std::mem::replace(&mut self.was_full, is_full);
        self.effort = if is_unbilled && self.best_rate >= LIGHTEST_FACTOR * rate {
            // Compressing costs both ends more than all else, and can itself keep the rate as low as that of a billed link.
            Effort::Lightest
        } else if is_full {
            self.for_full_link(rate, means, now)
        } else if was_full && self.effort == Effort::Strongest {
            // A sender that makes up for one pause does not rest either.
            self.effort.min(means.effort_for(rate / HYSTERESIS))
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
        let is_telling = self.last_period.is_none() && self.round_trip <= ROUND_TRIP_MAX;
        if self.bytes_are_dear && is_telling { first.max(self.effort) } else { self.effort }
    }

    fn for_full_link(&self, rate: f64, means: Means, now: Duration) -> Effort {
        // A fast link looks full while its reader waits for a processor, and would have that squeeze all payloads again.
        let best_effort = strongest_for(self.best_rate * f64::from(means.slowdown));
        if !self.bytes_are_dear && means.is_short() && best_effort == Effort::Lightest {
            return Effort::Lightest;
        }
        // A new connection's rate doubles with each round trip, and a slow compressor would stop that.
        let growth = self.last_period.map_or(FIRST_GROWTH, |(_, earlier)| (rate / earlier).clamp(1.0, FIRST_GROWTH));
        let rising = if now < self.held_until { Effort::Light } else { means.effort_for(rate * growth) };
        rising.max(self.effort).min(means.effort_for(rate / HYSTERESIS)).min(strongest_for(rate / HYSTERESIS))
    }

    fn for_link_with_room(&mut self, rate: f64, now: Duration) -> Effort {
        if now >= self.held_until {
            self.held_until = now + self.hold;
            self.hold = (2 * self.hold).min(if self.bytes_are_dear { DEAR_HOLD_MAX } else { HOLD_MAX });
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
    const AMPLE: Means = Means { slowdown: 1.0, bytes: usize::MAX, processors: 8.0 };

    /// What holds a backlog back.
    #[derive(Clone, Copy, PartialEq)]
    enum Limit {
        LinkSync,
        Sender,
        Receiver,
    }

    /// The effort after each phase of (seconds, bytes a second, limit), on a link that may be billed.
    fn efforts<const N: usize>(means: Means, phases: [(usize, usize, Limit); N]) -> [Effort; N] {
        efforts_over(Path::default(), means, phases)
    }

    fn efforts_over<const N: usize>(path: Path, means: Means, phases: [(usize, usize, Limit); N]) -> [Effort; N] {
        let (mut level, mut now) = (Level::new(true), Duration::ZERO);
        phases.map(|(seconds, bytes_per_second, limit)| {
            for _ in 0..100 * seconds {
                now += STEP;
                let bytes = bytes_per_second / 100;
                level.note_batch(bytes, Some(means), now);
                (limit == Limit::Receiver).then(|| level.note_peer_behind(now));
                (limit != Limit::Sender).then(|| level.note_rest(now));
                let queued_bytes = if limit == Limit::LinkSync { 2 * bytes } else { bytes };
                level.note_path(Path { queued_bytes, ..path }, now + STEP);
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
            level.note_path(Path { round_trip: Duration::from_millis(round_trip_ms), ..Path::default() }, STEP);
            level.note_batch(8000, Some(means), STEP);
            level.get()
        };
        assert_eq!([0, 70, 600].map(|ms| first(ms, AMPLE)), [Effort::Usual, Effort::Strong, Effort::Strongest]);
        assert_eq!(first(7000, AMPLE), Effort::Usual);
        assert_eq!(first(600, Means { slowdown: 5.0, ..AMPLE }), Effort::Strongest);
        assert_eq!(first(70, Means { slowdown: 5.0, ..AMPLE }), Effort::Usual);
    }

    #[test]
    fn windows_are_packed_as_usual_after_a_backlog_of_a_few_batches() {
        let mut level = Level::new(true);
        level.note_path(Path { round_trip: Duration::from_millis(70), ..Path::default() }, STEP);
        let efforts = [Some(AMPLE), None].map(|backlog| {
            level.note_batch(8000, backlog, STEP);
            level.get()
        });
        assert_eq!(efforts, [Effort::Strong, Effort::Usual]);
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
    fn a_ship_on_a_fast_local_network_is_not_kept_slow_by_its_own_compression() {
        for limit in [Limit::Sender, Limit::Receiver, Limit::LinkSync] {
            let is_lightest = |(milliseconds, bytes_per_second)| {
                let path = Path { round_trip: Duration::from_millis(milliseconds), bytes_per_second, queued_bytes: 0 };
                efforts_over(path, AMPLE, [(2, 5_000_000, limit)]) == [Effort::Lightest]
            };
            let paths = [(1, 200_000_000), (40, 200_000_000), (1, 11_000_000)];
            assert_eq!(paths.map(is_lightest), [true, false, false]);
        }
    }

    #[test]
    fn a_receiver_that_is_behind_is_spared_the_model() {
        let phases = [(1, Limit::LinkSync), (9, Limit::Receiver), (1, Limit::LinkSync), (9, Limit::LinkSync)];
        let efforts = efforts(AMPLE, phases.map(|(seconds, limit)| (seconds, 250_000, limit)));
        assert_eq!(efforts, [Effort::Strongest, Effort::Strong, Effort::Strong, Effort::Strongest]);
    }

    #[test]
    fn the_busier_a_cell_the_lighter_it_compresses() {
        let effort = |slowdown, rate| efforts(Means { slowdown, ..AMPLE }, [(1, rate, Limit::LinkSync)])[0];
        let at_14_mbit = [1.8, 2.5, 4.0].map(|slowdown| effort(slowdown, 1_750_000));
        assert_eq!(at_14_mbit, [Effort::Strong, Effort::Firm, Effort::Light]);
        assert_eq!([3.0, 12.0].map(|slowdown| effort(slowdown, 250_000)), [Effort::Strongest, Effort::Usual]);
    }

    #[test]
    fn a_busy_cell_models_a_thin_link_for_as_long_as_it_keeps_that_full() {
        let phases = [(9, 250_000, Limit::LinkSync), (2, 100_000, Limit::Sender), (9, 250_000, Limit::LinkSync)];
        let efforts = efforts(Means { slowdown: 5.0, ..AMPLE }, phases);
        assert_eq!(efforts, [Effort::Strongest, Effort::Light, Effort::Strongest]);
    }

    #[test]
    fn one_pause_does_not_cost_the_model_and_many_cost_it_for_seconds() {
        let mut level = Level::new(true);
        for now in (1..400).map(|steps| STEP * steps) {
            let is_late = (300..320).contains(&now.as_millis().div_ceil(10));
            level.note_batch(2500, Some(AMPLE), now);
            level.note_path(Path { queued_bytes: if is_late { 0 } else { 5000 }, ..Path::default() }, now + STEP);
            assert!(now < 100 * STEP || level.get() == Effort::Strongest, "at {now:?}");
        }
        let phases = [(1, 250_000, Limit::LinkSync), (70, 100_000, Limit::Sender), (9, 250_000, Limit::LinkSync)];
        assert_eq!(efforts(AMPLE, phases), [Effort::Strongest, Effort::Light, Effort::Strongest]);
    }

    #[test]
    fn links_keep_within_the_cells_processors_and_the_thinnest_go_first() {
        let settle = |processors: f64, rates: &[usize]| {
            let mut levels = Vec::from_iter(rates.iter().map(|_| Level::new(true)));
            for now in (1..300).map(|steps| STEP * steps) {
                let all = Vec::from_iter(levels.iter().filter_map(Level::packing));
                for (level, rate) in levels.iter_mut().zip(rates) {
                    let processors = level.packing().map_or(processors, |own| own.part_of(processors, &all));
                    level.note_batch(rate / 100, Some(Means { processors, ..AMPLE }), now);
                    level.note_path(Path { queued_bytes: *rate, ..Path::default() }, now + STEP);
                }
            }
            let taken: f64 = levels.iter().filter_map(Level::packing).map(|packing| packing.processors).sum();
            assert!(taken <= processors * HYSTERESIS, "{taken}");
            Vec::from_iter(levels.iter().map(Level::get))
        };
        let (thin, wide) = (250_000, 1_750_000);
        assert_eq!(settle(8.0, &[wide; 6]), [Effort::Strong; 6]);
        assert_eq!(settle(0.8, &[wide; 6]), [Effort::Firm; 6]);
        assert_eq!(settle(0.8, &[thin; 6]), [Effort::Strongest; 6]);
        let mixed = settle(0.8, &[[thin; 6], [wide; 6]].concat());
        assert_eq!(mixed, [[Effort::Strongest; 6], [Effort::Light; 6]].concat());
    }

    #[test]
    fn a_starved_sender_does_not_take_its_own_trickle_for_a_slow_link() {
        let mut level = Level::new(true);
        let efforts = [1.0, 12.0].map(|slowdown| {
            level.note_path(Path { round_trip: Duration::from_millis(70), ..Path::default() }, STEP);
            level.note_batch(30_000, Some(Means { slowdown, ..AMPLE }), STEP);
            level.get()
        });
        assert_eq!(efforts, [Effort::Strong, Effort::Light]);
    }
}
