//! When the replication thread takes its next turn.
//!
//! A turn costs much the same however little it has to do, and so does all that it wakes. So what nobody waits for is done on a
//! *beat*, of which there is at most one in each gap. After a quiet spell that is at once, and the gaps then grow for as long as
//! there is work for each beat.

use std::time::{Duration, Instant};

use cellmesh_sync::Pace;
use parking_lot::{Condvar, Mutex};

/// The gaps until a syncer tells of others.
const FIRST_GAPS: Gaps = Gaps {
    least: Pace::CORE.least,
    most: Pace::CORE.steady,
    loaded: Pace::CORE.steady,
    growing_time: Pace::STEADY_AFTER,
};
/// A shorter wait for a beat is no quiet spell, but a lack of processors.
const PAUSE_MIN: Duration = Duration::from_millis(250);
/// Under load, a gap is this many times what the turns of the last one took.
const GAP_PER_WORK: u32 = 50;
/// Each turn uses up this many times what it took, up to the limit, and the next waits for that. A thread that has been idle has
/// some time in hand, so the few turns of a lone decision follow each other at once.
const REST_PER_TURN: u32 = 4;
const REST_IN_HAND: Duration = Duration::from_millis(1);
const REST_MAX: Duration = Duration::from_millis(20);

/// How soon something is to be done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Turn {
    /// With all else, on a beat.
    Beat,
    /// Between beats, since somebody waits for it.
    Urgent,
}

/// The least time from one beat to the next.
#[derive(Clone, Copy)]
pub(crate) struct Gaps {
    pub least: Duration,
    /// It holds once beats have followed each other for the growing time.
    pub most: Duration,
    /// It grows on to this while beats take much processor time.
    pub loaded: Duration,
    pub growing_time: Duration,
}

pub(crate) struct Beat {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    gaps: Gaps,
    /// Since when there has been no pause between beats.
    unbroken_since: Instant,
    last_beat_at: Instant,
    /// The least time from that to the next.
    gap: Duration,
    /// The processor time of the turns since.
    work: Duration,
    /// The earliest that the next turn of either kind can be.
    turn_from: Instant,
    /// The earliest time for which a beat has been asked.
    beat_asked_at: Option<Instant>,
    is_urgent: bool,
    /// When the thread wakes by itself, if it is asleep.
    sleeps_until: Option<Instant>,
    is_closed: bool,
}

impl State {
    fn beat_from(&self) -> Instant {
        self.last_beat_at + self.gap
    }

    fn beat_at(&self) -> Option<Instant> {
        self.beat_asked_at.map(|at| at.max(self.beat_from()).max(self.turn_from))
    }

    fn begin_beat(&mut self, now: Instant) {
        let Gaps { least, most, loaded, growing_time } = self.gaps;
        if now > self.beat_from() + most.max(PAUSE_MIN) {
            self.unbroken_since = now;
        }
        let work = std::mem::take(&mut self.work);
        let is_steady = now >= self.unbroken_since + Pace::STEADY_AFTER;
        let most = if is_steady { (work * GAP_PER_WORK).clamp(most, loaded) } else { most };
        let grown = (now - self.unbroken_since).div_duration_f64(growing_time).min(1.0);
        (self.beat_asked_at, self.last_beat_at, self.gap) = (None, now, most.mul_f64(grown).max(least));
    }

    fn next_at(&self) -> Option<Instant> {
        if self.is_urgent { Some(self.turn_from) } else { self.beat_at() }
    }
}

impl Default for Beat {
    fn default() -> Self {
        let now = Instant::now();
        let state = State {
            gaps: FIRST_GAPS,
            unbroken_since: now,
            last_beat_at: now,
            gap: Duration::ZERO,
            work: Duration::ZERO,
            turn_from: now,
            beat_asked_at: None,
            is_urgent: false,
            sleeps_until: None,
            is_closed: false,
        };
        Self { state: state.into(), changed: Condvar::new() }
    }
}

impl Beat {
    pub fn set_gaps(&self, gaps: Gaps) {
        self.state.lock().gaps = gaps;
    }

    pub fn ask(&self, turn: Turn) {
        match turn {
            Turn::Beat => self.ask_at(Instant::now()),
            Turn::Urgent => self.change(|state| state.is_urgent = true),
        }
    }

    /// Asks for a beat at this time. An earlier one takes its place, so ask again in each.
    pub fn ask_at(&self, at: Instant) {
        self.change(|state| state.beat_asked_at = Some(state.beat_asked_at.map_or(at, |asked| asked.min(at))));
    }

    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_one();
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let next_at = state.next_at();
        if state.sleeps_until.take_if(|until| next_at.is_some_and(|at| at < *until)).is_some() {
            drop(state);
            self.changed.notify_one();
        }
    }

    /// Waits for the next turn, but not beyond a deadline. Returns none once it is closed.
    pub(super) fn wait(&self, deadline: Instant) -> Option<Option<Turn>> {
        let mut state = self.state.lock();
        loop {
            let (now, next_at) = (Instant::now(), state.next_at());
            if state.is_closed || next_at.is_none_or(|at| now < at) && now >= deadline {
                return (!state.is_closed).then_some(None);
            }
            if next_at.is_some_and(|at| now >= at) {
                let is_beat = state.beat_at().is_some_and(|at| now >= at);
                is_beat.then(|| state.begin_beat(now));
                state.is_urgent = false;
                return Some(Some(if is_beat { Turn::Beat } else { Turn::Urgent }));
            }
            // While beats follow each other, waking for the next one by itself spares the thread being woken to hear of it.
            let next_at = next_at.or(Some(state.beat_from()).filter(|from| now < *from));
            let until = *state.sleeps_until.insert(next_at.map_or(deadline, |at| at.min(deadline)));
            self.changed.wait_until(&mut state, until);
            state.sleeps_until = None;
        }
    }

    /// Ends a turn that began then, and took this much processor time.
    pub(super) fn end(&self, began_at: Instant, took: Duration) {
        let mut state = self.state.lock();
        state.work += took;
        let from = began_at.checked_sub(REST_IN_HAND).map_or(state.turn_from, |at| at.max(state.turn_from));
        state.turn_from = from + (took * REST_PER_TURN).min(REST_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_long_only_while_steady_beats_have_much_work() {
        let (beat, [least, most, loaded]) = (Beat::default(), [4, 25, 75].map(Duration::from_millis));
        beat.set_gaps(Gaps { least, most, loaded, growing_time: most });
        let gap_after = |count: usize, work_us: u64| {
            for _ in 0..count {
                let at = beat.state.lock().beat_from();
                beat.state.lock().begin_beat(at);
                beat.end(at, Duration::from_micros(work_us));
            }
            beat.state.lock().gap
        };
        assert_eq!([gap_after(20, 2000), gap_after(100, 2000), gap_after(2, 100)], [most, loaded, most]);
    }

    #[test]
    fn only_an_urgent_turn_comes_before_the_gap_has_passed() {
        let (beat, hour) = (Beat::default(), Duration::from_secs(3600));
        let soon = || Instant::now() + Duration::from_millis(20);
        beat.set_gaps(Gaps { least: hour, most: hour, loaded: hour, growing_time: hour });
        beat.ask(Turn::Beat);
        assert_eq!(beat.wait(Instant::now() + hour), Some(Some(Turn::Beat)));
        beat.end(Instant::now(), Duration::ZERO);
        beat.ask(Turn::Beat);
        assert_eq!(beat.wait(soon()), Some(None));
        std::thread::scope(|scope| {
            scope.spawn(|| beat.ask(Turn::Urgent));
            assert_eq!(beat.wait(Instant::now() + hour), Some(Some(Turn::Urgent)));
        });
        beat.close();
        assert_eq!(beat.wait(soon()), None);
    }
}
