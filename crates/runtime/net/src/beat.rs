//! Makes a cell with many busy links send on a common beat.
//!
//! Among dozens of cells each link carries few requests, so each would have a packet and its wake-ups to itself. On the beat the
//! cell routes all that has come since the last, and a link's requests, answers and acknowledgements share one packet. A link
//! that gets no request sends the rest half a beat later.
//!
//! The beat is twice as long while commands take much of a processor, or answers take many beats anyway. That spares half the packets.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A link is busy if it sends this many batches with clients' requests or answers within one period.
const BUSY_BATCHES: u32 = 8;
const PERIOD_MS: u64 = 32;
/// The beat goes on for this many more. A cell that is held up sends few batches, and needs it most.
const KEPT_PERIODS: u64 = 30;
/// Fewer links gather their messages well enough by themselves.
const BUSY_LINKS_MIN: u32 = 8;
/// A beat is about one round trip, so a message waits half of one on average. The timer counts whole milliseconds.
const BEAT_MAX_MS: usize = 2;
/// A beat is doubled while answers take this many times as long as it.
const BEATS_PER_SLOW_ANSWER: u32 = 8;
/// And while commands take this many processors.
const BUSY_LOAD: f64 = 0.6;

/// A socket that has brought this much at once waits for no beat, since its sender may be waiting for room.
pub const BULK_BYTES: usize = 32 << 10;

/// Counts the busy links of one cell.
pub struct Beat {
    start: Instant,
    /// For each length of a beat, from 1 ms on: the period, and how many links that could bear it were busy in that.
    counts: Mutex<[(u64, u32); BEAT_MAX_MS]>,
    /// For the same lengths, the first period after the last in which the cell keeps it.
    ends: [AtomicU64; BEAT_MAX_MS],
    /// The same for doubling it.
    doubling_end: AtomicU64,
}

impl Beat {
    /// A beat that no link keeps yet.
    pub fn new(start: Instant) -> Arc<Self> {
        Arc::new(Self { start, counts: Mutex::default(), ends: Default::default(), doubling_end: 0.into() })
    }

    fn elapsed_ms(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.start).as_millis() as u64
    }

    fn count_busy_link(&self, period: u64, round_trip: Duration) {
        let borne_ms = (round_trip + Duration::from_micros(500)).as_millis() as usize;
        for ((its_period, count), end) in self.counts.lock().iter_mut().zip(&self.ends).take(borne_ms) {
            *count = if std::mem::replace(its_period, period) == period { *count + 1 } else { 1 };
            (*count >= BUSY_LINKS_MIN).then(|| end.store(period + 1 + KEPT_PERIODS, Relaxed));
        }
    }

    fn plain_ms(&self, period: u64) -> Option<u64> {
        self.ends.iter().rposition(|end| period < end.load(Relaxed)).map(|index| index as u64 + 1)
    }

    fn factor(&self, period: u64) -> u32 {
        if period < self.doubling_end.load(Relaxed) { 2 } else { 1 }
    }

    /// Takes the time that other cells' answers have lately taken.
    pub fn note_answer_time(&self, time: Duration, now: Instant) {
        let period = self.elapsed_ms(now) / PERIOD_MS;
        if self.plain_ms(period).is_some_and(|ms| time >= Duration::from_millis(ms) * BEATS_PER_SLOW_ANSWER) {
            self.doubling_end.fetch_max(period + 2, Relaxed);
        }
    }

    /// Takes how many processors the cell's commands have lately taken.
    pub fn note_load(&self, load: f64, now: Instant) {
        let period = self.elapsed_ms(now) / PERIOD_MS;
        if load >= BUSY_LOAD && self.plain_ms(period).is_some() {
            self.doubling_end.fetch_max(period + 3, Relaxed);
        }
    }

    /// The time until the next beat and its length, if the cell keeps one.
    pub fn wait(&self) -> Option<(Duration, Duration)> {
        let now = Instant::now();
        self.next(now).map(|(at, length)| (at - now, length))
    }

    /// The next beat and its length, if the cell keeps one.
    pub fn next(&self, now: Instant) -> Option<(Instant, Duration)> {
        let elapsed_ms = self.elapsed_ms(now);
        let beat_ms = self.plain_ms(elapsed_ms / PERIOD_MS)? * u64::from(self.factor(elapsed_ms / PERIOD_MS));
        let at_ms = (elapsed_ms + 1).next_multiple_of(beat_ms);
        Some((self.start + Duration::from_millis(at_ms), Duration::from_millis(beat_ms)))
    }
}

/// One link's part in the beat.
pub(crate) struct Rhythm {
    beat: Arc<Beat>,
    period: u64,
    batches: u32,
    /// The least, since on the beat it includes the waits for that.
    round_trip: Duration,
}

impl Rhythm {
    pub(crate) fn new(beat: Arc<Beat>) -> Self {
        Self { beat, period: 0, batches: 0, round_trip: Duration::MAX }
    }

    /// Counts a batch with requests or answers. Returns until when the link is to send nothing more, unless it gets a request.
    pub(crate) fn handle_batch(&mut self, now: Instant, round_trip: Duration) -> Option<Instant> {
        let period = self.beat.elapsed_ms(now) / PERIOD_MS;
        let before = if std::mem::replace(&mut self.period, period) == period { self.batches } else { 0 };
        self.round_trip = self.round_trip.min(round_trip);
        self.batches = before + self.beat.factor(period);
        (before < BUSY_BATCHES && self.batches >= BUSY_BATCHES)
            .then(|| self.beat.count_busy_link(period, self.round_trip));
        self.beat.next(now).map(|(at, length)| at + length / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the last batch holds its link, after each link has sent one every `gap_us` for 100 ms.
    fn hold_us(links: usize, gap_us: usize, round_trip_us: u64) -> Option<u128> {
        let beat = Beat::new(Instant::now());
        let mut rhythms: Vec<_> = (0..links).map(|_| Rhythm::new(beat.clone())).collect();
        let mut hold = None;
        for now in (300..100_400).step_by(gap_us).map(|micros| beat.start + Duration::from_micros(micros)) {
            for rhythm in &mut rhythms {
                hold = rhythm.handle_batch(now, Duration::from_micros(round_trip_us)).map(|until| until - now);
            }
        }
        hold.map(|hold| hold.as_micros())
    }

    #[test]
    fn the_beat_outlasts_a_stall_and_ends_within_a_second() {
        let beat = Beat::new(Instant::now());
        (0..BUSY_LINKS_MIN).for_each(|_| beat.count_busy_link(0, Duration::from_millis(2)));
        assert_eq!([500, 1000].map(|ms| beat.next(beat.start + Duration::from_millis(ms)).is_some()), [true, false]);
    }

    #[test]
    fn slow_answers_double_the_beat_for_as_long_as_they_last() {
        let beat = Beat::new(Instant::now());
        (0..BUSY_LINKS_MIN).for_each(|_| beat.count_busy_link(0, Duration::from_millis(2)));
        let lengths_ms = [(0, 15), (10, 16), (40, 5), (80, 5)].map(|(at_ms, answer_ms)| {
            let now = beat.start + Duration::from_millis(at_ms);
            beat.note_answer_time(Duration::from_millis(answer_ms), now);
            beat.next(now).unwrap().1.as_millis()
        });
        assert_eq!(lengths_ms, [2, 4, 4, 2]);
    }

    #[test]
    fn so_does_a_load_of_most_of_a_processor() {
        let beat = Beat::new(Instant::now());
        (0..BUSY_LINKS_MIN).for_each(|_| beat.count_busy_link(0, Duration::from_millis(2)));
        let lengths_ms = [(0, 0.5), (25, 0.7), (75, 0.5), (100, 0.5)].map(|(at_ms, load)| {
            let now = beat.start + Duration::from_millis(at_ms);
            beat.note_load(load, now);
            beat.next(now).unwrap().1.as_millis()
        });
        assert_eq!(lengths_ms, [2, 4, 4, 2]);
    }

    #[test]
    fn only_many_busy_links_with_some_delay_wait_for_the_beat() {
        assert_eq!([hold_us(13, 1000, 80_000), hold_us(13, 1000, 900)], [Some(2700), Some(1200)]);
        assert_eq!([hold_us(7, 100, 2000), hold_us(39, 10_000, 2000), hold_us(13, 1000, 200)], [None; 3]);
    }
}
