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

mod absent;
mod calendar;
mod exposure;
mod joins;
mod keeper;
mod pass;
mod progress;
mod reports;
mod shortage;
mod surveys;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::{Change, Claim, Range, RoundStep, Stretch};

use self::absent::Losses;
use self::calendar::Calendar;
use self::exposure::Exposure;
pub use self::exposure::note_courier_file;
use self::joins::Joins;
use self::keeper::{Keeper, begin_keeping};
use self::pass::Pace;
use self::progress::SavedRounds;
pub(crate) use self::reports::Report;
use self::reports::Reports;
use self::shortage::Shortage;
use crate::NotebookError;
use crate::catch_up::CatchUp;
use crate::fleet::Roster;
use crate::local::Local;
use crate::message::{Bundle, Footing};
use crate::proposals::{Origin, Proposals};
use crate::stock::Stock;

const CALENDAR_REVIEWS_PER_GAP: u32 = 6;

/// The waits and limits of collection.
#[derive(Clone, Debug)]
pub struct RoundsConfig {
    /// How much running time a round waits, so that a backup restored within that time merges exactly.
    pub horizon: Duration,
    /// How long the pieces of a key wait for their sender's next. A link whose gaps are longer would never carry the key.
    pub staged_patience: Duration,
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
    /// A store with more rows than this finds its expired keys by a calendar, and not only by walks.
    pub walked_bytes_max: u64,
    /// How much of a range's expired keys waits for a dark cell that never had them, and may have made their like.
    /// A large range keeps a share of its size instead.
    pub spared_bytes: usize,
}

impl RoundsConfig {
    /// The defaults that go with a horizon.
    pub fn for_horizon(horizon: Duration) -> Self {
        let rest = (horizon / 10).clamp(Duration::from_secs(1), Duration::from_hours(6));
        Self {
            horizon,
            staged_patience: horizon.max(Duration::from_hours(7 * 24)),
            rest,
            survey_gap: rest.min(Duration::from_secs(60)),
            units_per_step: 1_024,
            step_pause: Duration::from_millis(10),
            survey_step_pause: (horizon / 1_000).min(Duration::from_millis(100)),
            walked_bytes_max: 16 << 20,
            spared_bytes: 1 << 20,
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
    saved: SavedRounds,
    exposure: Exposure,
    losses: Losses,
    joins: Joins,
    shortage: Shortage,
    pace: Pace,
    calendar: Calendar,
    calendar_reviewed_at: Duration,
    next_proposal_at: Duration,
    pub status: Vec<RoundStatus>,
}

impl Collection {
    pub fn open(replica: &cellmesh_replica::Replica) -> Result<Self, NotebookError> {
        Ok(Self {
            keepers: BTreeMap::new(),
            reports: Reports::default(),
            saved: SavedRounds::read(replica)?,
            exposure: Exposure::at_start(replica),
            losses: Losses::read(replica)?,
            joins: Joins::default(),
            shortage: Shortage::default(),
            pace: Pace::default(),
            calendar: Calendar::default(),
            calendar_reviewed_at: Duration::ZERO,
            next_proposal_at: Duration::ZERO,
            status: Vec::new(),
        })
    }

    /// How many expired keys this run has deleted though a dark cell may have made their like, with a longer life.
    pub fn given_up_keys(&self) -> u64 {
        self.pace.given_up_keys
    }

    pub fn is_collecting(&self) -> bool {
        self.keepers.values().any(Keeper::is_collecting)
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

    pub fn on_reports(&mut self, from: &CellId, bundles: Vec<Bundle<Report>>, local: &Local) {
        bundles.into_iter().for_each(|bundle| self.reports.hear(from, bundle, local));
    }

    /// `sure_ms` is a time that has surely come.
    pub fn poll(
        &mut self,
        sure_ms: u64,
        catch_up: &CatchUp,
        proposals: &mut Proposals,
        roster: &Roster,
        stock: &Stock,
        local: &mut Local,
    ) {
        local.replica.give_up_staged(local.config.rounds.staged_patience, local.now);
        let Some(map) = local.own_map() else { return };
        self.exposure.follow(&map, local);
        if local.is_core() {
            self.losses.follow(&map, roster, local);
        }
        self.shortage.follow(local);
        self.reports.answer_roll_calls(&map, (&self.exposure, &self.shortage), sure_ms, stock, local);
        self.reports.pass_reports_on(&map, local);

        let mut earlier = std::mem::take(&mut self.keepers);
        let (mut keepers, mut steps) = (BTreeMap::new(), Vec::new());
        for stretch in local.listed.clone() {
            let range = map.range_at(stretch.start);
            if local.is_core() && map.keeper(range) == Some(local.name()) {
                let same = earlier.remove(&stretch.start).filter(|keeper| keeper.stretch == stretch);
                let mut keeper = same.unwrap_or_else(|| begin_keeping(range, &self.saved, &self.calendar, local));
                let step = keeper.keep(range, catch_up, &self.reports, roster, local);
                let cede =
                    |heir: &CellId| (Claim { stretch, version: range.list_version }, RoundStep::Cede(heir.clone()));
                steps.extend(self.shortage.heir(range, roster, local).map(cede).or(step));
                if let Some(pass) = keeper.surveys.pass.as_mut().filter(|pass| pass.waits_for_absent()) {
                    pass.absent = Some(self.losses.absent(&map, range, &self.reports, local));
                }
                keepers.insert(stretch.start, keeper);
            }
        }
        if local.now.uptime >= self.calendar_reviewed_at + local.config.rounds.survey_gap / CALENDAR_REVIEWS_PER_GAP
            && !keepers.is_empty()
        {
            let is_kept = |at| keepers.range(..=at).next_back().is_some_and(|(_, keeper)| keeper.stretch.contains(at));
            self.calendar.review(is_kept, local);
            self.calendar_reviewed_at = local.now.uptime;
        }
        self.pace.step(&mut keepers, local);
        self.saved.save(keepers.values().filter_map(|keeper| keeper.progress.as_ref()), local);
        self.status = keepers.values().filter_map(Keeper::status).collect();
        self.keepers = keepers;

        let is_free = !steps.is_empty() && !proposals.has_open(&Origin::Rounds);
        if is_free && local.has_passed(self.next_proposal_at) {
            self.next_proposal_at = local.now.uptime + local.config.retry_pause;
            proposals.open(Change::Collect(local.name().clone(), steps), Origin::Rounds, local);
        }

        // What a dark replica writes would not raise its knowledge of the whole range, which tells of its unsent writes.
        let is_calm = |range: &Range, local: &Local| {
            self.keepers.get(&range.stretch.start).is_none_or(Keeper::is_at_rest)
                && catch_up.depth(range) == Footing::SOUND
                && range.members().iter().all(|it| it.cell == *local.name() || roster.fleet.is_linked(&it.cell))
                && !self.losses.is_waiting(&map, range, local)
        };
        let is_kept = |range: &Range| self.keepers.contains_key(&range.stretch.start);
        self.joins.poll(&map, (is_kept, is_calm), proposals, local);
    }
}
