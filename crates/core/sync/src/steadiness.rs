//! Tells whether a link keeps up with writes that never pause.
//!
//! Its two ends then never know quite the same. But one look cannot tell such a link from one whose last window is
//! still on its way after the writes have stopped, and a client that waits for that must not be told too soon. So it
//! takes a run of looks, in which the knowledge keeps growing and both ends cover what an earlier one saw.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans};

use crate::spans::without;

/// How far the ends may trail each other, and so how long a run must last.
const LAG_MAX: Duration = Duration::from_secs(3);
/// The least time between two looks that are kept as goals.
const GOAL_EVERY: Duration = Duration::from_millis(500);
/// A longer gap between looks ends a run, since the writes may have stopped in it.
const LOOK_GAP_MAX: Duration = Duration::from_millis(2500);
/// Knowledge that stands still for longer ends a run.
const STILL_MAX: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct Steadiness(Option<Run>);

struct Run {
    /// All that either end knew at some looks, from the last that is [`LAG_MAX`] old.
    goals: VecDeque<(Duration, Knowledge)>,
    spans: Spans,
    looked_at: Duration,
    grew_at: Duration,
    mine: Knowledge,
}

impl Steadiness {
    pub fn end_run(&mut self) {
        self.0 = None;
    }

    /// Takes a look at a link with no backlog, whose ends both want the spans. Returns whether it is keeping up.
    pub fn look(&mut self, spans: Spans, mine: &Knowledge, theirs: &Knowledge, now: Duration) -> bool {
        let mine = mine.over(spans.iter());
        let mut both = theirs.over(spans.iter());
        both.join(&mine);
        let goes_on = |run: &&mut Run| {
            now <= run.looked_at + LOOK_GAP_MAX && (run.mine != mine || now <= run.grew_at + STILL_MAX)
        };
        let Some(run) = self.0.as_mut().filter(goes_on) else {
            self.0 = Some(Run { goals: [(now, both)].into(), spans, looked_at: now, grew_at: now, mine });
            return false;
        };
        if run.spans != spans {
            // Nothing says how old the writes in a new span are.
            let added = both.over(without(&spans, &run.spans).iter());
            for (_, goal) in &mut run.goals {
                *goal = goal.over(spans.iter());
                goal.join(&added);
            }
        }
        if run.goals.back().is_some_and(|(at, _)| now >= *at + GOAL_EVERY) {
            run.goals.push_back((now, both));
        }
        let due = run.goals.partition_point(|(at, _)| now >= *at + LAG_MAX);
        run.goals.drain(..due.saturating_sub(1));
        let (grew, (_, goal)) = (run.mine != mine, &run.goals[0]);
        let keeps_up = grew && due > 0 && mine.covers_all(goal) && theirs.covers_all(goal);
        (run.looked_at, run.grew_at, run.spans, run.mine) = (now, if grew { now } else { run.grew_at }, spans, mine);
        keeps_up
    }
}
