//! The one state of a link whose peer owes answers and has fallen silent, and how long silences usually last.
//!
//! The link itself says when a silence begins, when a ping has gone unanswered and when it has stalled. Each step costs work if the
//! peer was only short of a processor. So the router takes it no sooner than silences have lately been ending by themselves.

use std::time::Duration;

use itertools::Itertools;

/// The usual silence is the shortest of this many longest, in the last one or two periods.
const SAMPLES: usize = 4;
const PERIOD: Duration = Duration::from_secs(5);
/// Writes are kept back from the first moment unless links were silent for this long in all, within that time.
const TOTAL_MAX: Duration = Duration::from_millis(500);
/// A peer is left after this many usual silences, and given up that many after its link has stalled.
const USUALS_TO_LEAVE: u32 = 2;
const USUALS_TO_GIVE_UP: u32 = 4;

/// For how long a depot that owes answers has sent nothing, as its link judges that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lull {
    /// No longer than usual.
    #[default]
    None,
    /// Some milliseconds, and it has been pinged.
    Short,
    /// It has left that unanswered for tens of milliseconds.
    Long,
}

/// How far a silence has come. It goes only forward, until the peer is heard or the link ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// Writes are kept back, so that they can go to another home if it has stopped.
    Late,
    /// The same, and a ping has had no answer.
    Unanswered,
    /// Reads and new requests go to another home, while the writes that it has are waited for.
    Quiet,
    /// It is sent nothing. But it had announced a lag, so its writes are waited for up to this uptime.
    Borne { until: Duration },
    /// No answer is expected.
    GivenUp,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Silence {
    pub stage: Stage,
    pub since: Duration,
    /// When the link itself judged that it had stalled.
    pub stalled_at: Option<Duration>,
}

impl Silence {
    pub fn new(now: Duration) -> Self {
        Self { stage: Stage::Late, since: now, stalled_at: None }
    }

    /// Whether time alone takes it further.
    pub fn is_timed(&self) -> bool {
        self.stage == Stage::Unanswered || (self.stalled_at.is_some() && self.stage < Stage::GivenUp)
    }

    /// A write that is kept back holds up its whole session, and among many links some are nearly always late.
    pub fn keeps_writes(&self, alarms: &FalseAlarms, now: Duration) -> bool {
        alarms.total(now) < TOTAL_MAX || now >= self.since + alarms.usual(now) / 2
    }

    pub fn is_due_to_leave(&self, alarms: &FalseAlarms, now: Duration) -> bool {
        self.stage == Stage::Unanswered && now >= self.since + alarms.usual(now) * USUALS_TO_LEAVE
    }

    pub fn is_due_to_give_up(&self, alarms: &FalseAlarms, wait_max: Duration, now: Duration) -> bool {
        let wait = (alarms.usual(now) * USUALS_TO_GIVE_UP).min(wait_max);
        self.stage <= Stage::Quiet && self.stalled_at.is_some_and(|at| now >= at + wait)
    }
}

/// The silences on all of a cell's links that have ended well.
#[derive(Debug, Default)]
pub(super) struct FalseAlarms([Period; 2]);

#[derive(Debug, Default)]
struct Period {
    number: u64,
    /// In rising order.
    longest: [Duration; SAMPLES],
    total: Duration,
}

fn period_at(now: Duration) -> u64 {
    now.as_secs() / PERIOD.as_secs()
}

impl FalseAlarms {
    pub fn add(&mut self, silence: Silence, now: Duration) {
        let (number, length) = (period_at(now), now.saturating_sub(silence.since));
        let period = &mut self.0[number as usize % 2];
        if period.number < number {
            *period = Period { number, ..Period::default() };
        }
        (period.total, period.longest[0]) = (period.total + length, length.max(period.longest[0]));
        period.longest.sort_unstable();
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Period> {
        self.0.iter().filter(move |period| period.number + 1 >= period_at(now))
    }

    fn total(&self, now: Duration) -> Duration {
        self.recent(now).map(|period| period.total).sum()
    }

    fn usual(&self, now: Duration) -> Duration {
        self.recent(now).flat_map(|period| period.longest).k_largest(SAMPLES).next_back().unwrap_or_default()
    }
}
