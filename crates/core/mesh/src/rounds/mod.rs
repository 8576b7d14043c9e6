//! Collection: rounds that shrink what many writers leave on a key, and the deletion of expired keys.
//!
//! Each map range has one home as its *keeper*. The keeper learns what all replicas have seen by a *roll call*: it
//! makes a write, puts that write's dot in the map, and each replica reports once it has the dot. So the replicas
//! need not be online together.
//!
//! | step of a round | what happens | without it |
//! | --- | --- | --- |
//! | survey | The keeper walks the range slowly, and opens a round only if one would shrink something. | Idle ranges would gather closings. |
//! | open | The map numbers the round. A cell that has heard of it starts new runs. | A run could grow after it was folded. |
//! | first roll call | The keeper then has every older run in full. It adds an empty *anchor* to each number that a fold would shrink. What it knows then is *stable*. | |
//! | second roll call | Every replica has the anchors. | A delete that missed the anchor would leave the fold standing. |
//! | wait | The horizon passes. Progress up to here survives a restart. | A backup could bring work that the fold missed. |
//! | review | The keeper takes back each anchor that would not expire together with its number. | A deadline could take a fold but not its runs, or the reverse. |
//! | third roll call | The map closes the round, if the replica list is still the same. | A restored or newly listed cell could go unheard. |
//! | closing | The keeper writes down what it knows. Frames carry such *closings*. | Work from an old disk could count twice. |
//! | fold | Stable runs give way to a fold, which counts only while its anchor is live. Garbage goes. | |
//! | summary | If the next survey finds no number that rests on an earlier closing, every replica deletes those. | Closings would pile up. |
//!
//! A keeper that restarts, stops serving the range or hears of a later round after the close gives up folding, and the
//! next round does the work.

mod exposure;
mod keeper;
mod pass;
mod progress;
mod reports;
mod surveys;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::{Change, Stretch};

use self::exposure::Exposure;
use self::keeper::Keeper;
use self::progress::Progress;
pub(crate) use self::reports::Report;
use self::reports::Reports;
use crate::proposals::Origin;
use crate::{Mesh, NotebookError};

/// The waits and limits of collection.
#[derive(Clone, Debug)]
pub struct RoundsConfig {
    /// How much running time a round waits, so that a backup restored within that time merges exactly.
    pub horizon: Duration,
    /// The least time from a start, or from one round, to the next round.
    pub rest: Duration,
    /// The least time between two surveys of a range for work.
    pub survey_gap: Duration,
    /// How many units one step of a pass over a range looks at.
    pub units_per_step: usize,
    /// The pause after a step of a pass that writes.
    pub step_pause: Duration,
    /// The pause after a step of a survey, which nothing waits for.
    pub survey_step_pause: Duration,
}

impl RoundsConfig {
    /// The defaults that go with a horizon.
    pub fn for_horizon(horizon: Duration) -> Self {
        let rest = (horizon / 10).clamp(Duration::from_secs(1), Duration::from_hours(6));
        Self {
            horizon,
            rest,
            survey_gap: rest.min(Duration::from_secs(60)),
            units_per_step: 1_024,
            step_pause: Duration::from_millis(10),
            survey_step_pause: (horizon / 1_000).min(Duration::from_millis(100)),
        }
    }
}

impl Default for RoundsConfig {
    fn default() -> Self {
        Self::for_horizon(Duration::from_hours(10 * 24))
    }
}

/// What a keeper is doing in one range, other than resting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundStatus {
    /// The map range.
    pub stretch: Stretch,
    /// The round, or none while only expired keys are being deleted.
    pub round: Option<u64>,
    /// The step, in words.
    pub step: &'static str,
    /// The replicas whose reports are missing, or have yet to be covered.
    pub waiting_for: Vec<CellId>,
}

pub(crate) struct Collection {
    /// By the first position of their range.
    keepers: BTreeMap<Position, Keeper>,
    reports: Reports,
    /// The rounds that the notes have, by the first position of their range.
    saved: BTreeMap<Position, Progress>,
    exposure: Exposure,
    /// When the next step of a pass that writes may run, and that of a survey.
    next_step_at: Duration,
    next_survey_step_at: Duration,
    next_proposal_at: Duration,
    pub status: Vec<RoundStatus>,
}

impl Collection {
    pub fn open(replica: &cellmesh_replica::Replica) -> Result<Self, NotebookError> {
        Ok(Self {
            keepers: BTreeMap::new(),
            reports: Reports::default(),
            saved: progress::read_all(replica)?,
            exposure: Exposure::at_start(replica),
            next_step_at: Duration::ZERO,
            next_survey_step_at: Duration::ZERO,
            next_proposal_at: Duration::ZERO,
            status: Vec::new(),
        })
    }

    /// Whether a roll call waits for the replica to sync or publish more.
    pub fn watches_replica(&self) -> bool {
        self.reports.is_waiting() || self.keepers.values().any(Keeper::is_covering)
    }

    /// What was sent on a link that ended may not have arrived.
    pub fn forget(&mut self, cell: &CellId) {
        self.reports.forget(cell);
        self.exposure.link_down(cell);
    }
}

impl Mesh {
    pub(crate) fn collect(&mut self) {
        let Some(map) = self.own_map() else { return };
        self.collection.exposure.follow(&self.replica, self.listed.iter().map(|stretch| map.range_at(stretch.start)));
        self.answer_roll_calls(&map);
        self.pass_reports_on(&map);

        let mut earlier = std::mem::take(&mut self.collection.keepers);
        let (mut keepers, mut steps) = (BTreeMap::new(), Vec::new());
        for stretch in self.listed.clone() {
            let range = map.range_at(stretch.start);
            if self.is_core() && map.keeper(range) == Some(self.name()) {
                let same = earlier.remove(&stretch.start).filter(|keeper| keeper.stretch == stretch);
                let mut keeper = same.unwrap_or_else(|| self.begin_keeping(range));
                steps.extend(self.keep(&mut keeper, range));
                keepers.insert(stretch.start, keeper);
            }
        }
        self.step_passes(&mut keepers);
        self.save_progress(keepers.values().filter_map(|keeper| keeper.progress.as_ref()));
        self.collection.status = keepers.values().filter_map(Keeper::status).collect();
        self.collection.keepers = keepers;

        let is_free = !steps.is_empty() && !self.proposals.has_open(&Origin::Rounds);
        if is_free && self.has_passed(self.collection.next_proposal_at) {
            self.collection.next_proposal_at = self.now.uptime + self.config.retry_pause;
            self.open_proposal(Change::Collect(self.name().clone(), steps), Origin::Rounds);
        }
    }
}
