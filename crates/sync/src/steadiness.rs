//! Tells whether a link keeps up with writes that never pause.
//!
//! Its two ends then never know quite the same. But one look cannot tell such a link from one whose last window is
//! still on its way after the writes have stopped, and a client that waits for that must not be told too soon. So it
//! takes a run of looks, in which the knowledge keeps growing and both ends come to cover what the first one saw.

use std::time::Duration;

use cellmesh_crdt::Knowledge;

/// How long a run must last.
const RUN: Duration = Duration::from_secs(3);
/// A longer gap between looks ends a run, since the writes may have stopped in it.
const LOOK_GAP_MAX: Duration = Duration::from_millis(2500);
/// Knowledge that stands still for longer ends a run.
const STILL_MAX: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct Steadiness(Option<Run>);

struct Run {
    began: Duration,
    /// All that either end knew then.
    goal: Knowledge,
    looked_at: Duration,
    grew_at: Duration,
    mine: Knowledge,
}

impl Steadiness {
    pub fn end_run(&mut self) {
        self.0 = None;
    }

    /// Takes a look at a link with no backlog, and returns whether it is keeping up.
    pub fn look(&mut self, mine: Knowledge, theirs: &Knowledge, now: Duration) -> bool {
        let goes_on = |run: &&mut Run| {
            now <= run.looked_at + LOOK_GAP_MAX && (run.mine != mine || now <= run.grew_at + STILL_MAX)
        };
        let Some(run) = self.0.as_mut().filter(goes_on) else {
            let mut goal = mine.clone();
            goal.join(theirs);
            self.0 = Some(Run { began: now, goal, looked_at: now, grew_at: now, mine });
            return false;
        };
        let grew = run.mine != mine;
        let keeps_up = grew && now >= run.began + RUN && mine.covers_all(&run.goal) && theirs.covers_all(&run.goal);
        (run.looked_at, run.grew_at, run.mine) = (now, if grew { now } else { run.grew_at }, mine);
        keeps_up
    }
}
