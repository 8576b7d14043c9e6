//! Spaces out frames behind a relay or satellite proxy, at the rate that keeps the line's queue short.
//!
//! A window cannot do that. A cell's links share its line, and each would keep a window for all of it. And with bulk
//! both ways, acknowledgements come in bunches, each of which lets a burst go. So the rate follows what the receiver's
//! clock shows of this direction alone: how fast bytes arrive, and how long they have queued.

use std::time::{Duration, Instant};

/// The queue that keeps a line busy: this time, and this share of the round trip.
const QUEUE_MIN: Duration = Duration::from_millis(10);
const QUEUE_SHARE: f64 = 0.05;
/// A busy relay or receiver delays bytes unevenly, with no queue. The aim has room for this many times that jitter.
const JITTERS: u32 = 2;
const JITTER_SAMPLES: u32 = 16;
/// What each link adds to that, so that those of one line come to share it evenly.
const QUEUE_BYTES: f64 = 2048.0;
/// A queue is brought to its aim over this many round trips. With fewer, the rate swings.
const SETTLING_ROUND_TRIPS: f64 = 1.5;
/// While there is no queue the rate grows ever faster: after this many round trips, it doubles in each.
const DOUBLING_ROUND_TRIPS: f64 = 5.0;
/// A new link grows by this much at once.
const GROWTH_MAX: f64 = 1.5;
/// What a new link may send in a round trip.
const FIRST_BYTES: f64 = 65536.0;
/// A delay counts as a queue once it has lasted about this long. A busy process causes shorter ones.
const LASTING: Duration = Duration::from_millis(80);
/// A sender that is late may catch up on that time, or on this share of the round trip.
const LATENESS_SHARE: f64 = 0.25;
/// One that is later has no processor to keep time with, so only the window holds it back for this long.
const REST: Duration = Duration::from_secs(2);
/// Other lanes hold frames back for at most this many times as long as the last piece of them took.
const YIELDED_PIECES_MAX: u32 = 4;
/// The rate stays above this share of the best, since a longer route looks like a queue that never goes.
const BEST_RATE_SHARE_MIN: f64 = 0.125;

/// What one acknowledgement shows.
pub(crate) struct Sample {
    pub bytes_per_second: f64,
    pub best_bytes_per_second: f64,
    pub queue: Duration,
    pub round_trip: Duration,
}

pub(crate) struct Throttle {
    /// None until the first acknowledgement.
    bytes_per_second: Option<f64>,
    /// When the next piece of frames may go, and how far other lanes may put that off.
    pub free_at: Instant,
    yields_until: Instant,
    lateness_max: Duration,
    /// Whether frames wait for `free_at`.
    is_holding: bool,
    rests_until: Instant,
    /// The least queue of the last period and of this one, and when this one began.
    least_queues: ([Duration; 2], Instant),
    /// The last sample, and the mean difference from one to the next.
    jitter: (Duration, Duration),
    /// When the link last met a queue.
    queued_at: Option<Instant>,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            free_at: now,
            yields_until: now,
            lateness_max: LASTING,
            is_holding: false,
            rests_until: now,
            least_queues: (Default::default(), now),
            jitter: Default::default(),
            queued_at: None,
        }
    }

    /// Whether the frames that are queued must wait.
    pub fn holds(&mut self, now: Instant) -> bool {
        if self.is_holding && now > self.free_at + self.lateness_max {
            self.rests_until = now + REST;
        }
        self.is_holding = now < self.free_at;
        self.is_holding
    }

    pub fn handle_sent(&mut self, now: Instant, bytes: usize, has_frames: bool) {
        let Some(rate) = self.bytes_per_second.filter(|_| now >= self.rests_until) else { return };
        let took = Duration::from_secs_f64(bytes as f64 / rate);
        let free_at = self.free_at.max(now.checked_sub(self.lateness_max).unwrap_or(now)) + took;
        if has_frames {
            self.yields_until = free_at + took * YIELDED_PIECES_MAX;
        }
        self.free_at = free_at.min(self.yields_until);
    }

    pub fn handle_sample(&mut self, now: Instant, sample: &Sample) {
        let (least, period_start) = &mut self.least_queues;
        if now >= *period_start + LASTING {
            (*least, *period_start) = ([least[1], sample.queue], now);
        }
        least[1] = least[1].min(sample.queue);
        let (last, jitter) = self.jitter;
        self.jitter = (sample.queue, (jitter * (JITTER_SAMPLES - 1) + sample.queue.abs_diff(last)) / JITTER_SAMPLES);
        let aim = QUEUE_MIN + sample.round_trip.mul_f64(QUEUE_SHARE) + jitter * JITTERS;
        let queue = least[0].min(least[1]);
        self.lateness_max = LASTING.max(sample.round_trip.mul_f64(LATENESS_SHARE));
        let is_queued = queue >= aim / 2;
        self.queued_at = is_queued.then_some(now).or(self.queued_at);
        let feedback = (sample.round_trip + queue + LASTING).as_secs_f64();
        let spare = (aim.as_secs_f64() - queue.as_secs_f64()) / (SETTLING_ROUND_TRIPS * feedback);
        let grown = |since: Instant| (now - since).as_secs_f64() / (DOUBLING_ROUND_TRIPS * feedback);
        let growth = self.queued_at.map_or(GROWTH_MAX, grown).min(GROWTH_MAX);
        let fitted = sample.bytes_per_second * (1.0 + spare + growth) + QUEUE_BYTES / feedback;
        let fitted = fitted.max(sample.best_bytes_per_second * BEST_RATE_SHARE_MIN);
        // Bytes also arrive slowly when there are few to send.
        let kept = self.bytes_per_second.unwrap_or(FIRST_BYTES / sample.round_trip.as_secs_f64());
        self.bytes_per_second = Some(if is_queued { fitted } else { fitted.max(kept) });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::pacer::{ACK_BYTES, Pacer};
    use crate::wire::Ack;

    const SECONDS: u64 = 60;

    struct Sender {
        direction: usize,
        pacer: Pacer,
        acks: VecDeque<(Instant, Ack)>,
        told_bytes: u64,
    }

    /// Fills a line with three links one way and two the other, whose senders stop for `pause` in every third of a
    /// second. Returns the share of the less used direction, and the queue that nine bytes in ten stayed under.
    fn share_line(bytes_per_second: f64, round_trip: Duration, pause: Duration, throttles: bool) -> (f64, Duration) {
        let start = Instant::now();
        let sender = |direction| Sender {
            direction,
            pacer: Pacer::new(start, round_trip),
            acks: VecDeque::new(),
            told_bytes: 0,
        };
        let (mut senders, mut free_at, mut queues) = ([0, 0, 0, 1, 1].map(sender), [start; 2], Vec::new());
        let times = (0..1000 * SECONDS).filter(|milliseconds| u128::from(milliseconds % 333) >= pause.as_millis());
        for now in times.map(|milliseconds| start + Duration::from_millis(milliseconds)) {
            for Sender { direction, pacer, acks, told_bytes } in &mut senders {
                while let Some((_, ack)) = acks.pop_front_if(|(at, _)| *at <= now) {
                    pacer.handle_ack(now, ack);
                }
                while let bytes @ 1.. = pacer.bulk_piece_bytes(0).min(16 << 10)
                    && !(throttles && pacer.throttle.holds(now))
                {
                    pacer.handle_sent(now, bytes);
                    pacer.throttle.handle_sent(now, bytes, true);
                    let sent_at = free_at[*direction].max(now);
                    free_at[*direction] = sent_at + Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                    queues.push(sent_at - now);
                    if pacer.sent_bytes >= *told_bytes + ACK_BYTES {
                        *told_bytes = pacer.sent_bytes;
                        let received_at = free_at[*direction] - start;
                        let ack = Ack { received_bytes: *told_bytes, received_at, delay: Duration::ZERO };
                        let return_queue = free_at[1 - *direction].saturating_duration_since(now);
                        acks.push_back((free_at[*direction] + round_trip + return_queue, ack));
                    }
                }
            }
        }
        let carried = |way| senders.iter().filter(|it| it.direction == way).map(|it| it.pacer.acked_bytes).sum::<u64>();
        queues.sort_unstable();
        (carried(0).min(carried(1)) as f64 / (SECONDS as f64 * bytes_per_second), queues[queues.len() * 9 / 10])
    }

    #[test]
    fn links_that_share_a_line_fill_it_and_keep_its_queue_short() {
        for (rate, round_trip_ms, queue_ms) in [(1.75e6, 50, 60), (250e3, 600, 300)] {
            let share = |throttles| share_line(rate, Duration::from_millis(round_trip_ms), Duration::ZERO, throttles);
            let ((used, queue), (_, queue_without)) = (share(true), share(false));
            assert!(used > 0.93 && queue < Duration::from_millis(queue_ms), "{used} with a queue of {queue:?}");
            assert!(queue_without > 2 * queue, "{queue_without:?}");
        }
    }

    #[test]
    fn a_sender_that_is_short_of_processors_fills_the_line_as_its_window_would() {
        let share = |throttles| share_line(250e3, Duration::from_millis(600), Duration::from_millis(200), throttles);
        let ((used, _), (used_without, _)) = (share(true), share(false));
        assert!(used > 0.95 * used_without, "{used} against {used_without}");
    }

    #[test]
    fn other_lanes_cannot_hold_frames_back_for_ever() {
        let now = Instant::now();
        let mut throttle = Throttle { bytes_per_second: Some(1000.0), ..Throttle::new(now) };
        throttle.handle_sent(now, 1000, true);
        throttle.handle_sent(now, 1_000_000, false);
        assert_eq!(throttle.free_at, now + Duration::from_secs(5));
    }
}
