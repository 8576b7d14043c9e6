//! The steps that a range's keeper takes, in their order.

use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Vector, probe};
use cellmesh_map::{Claim, Range, RoundStep, Stretch};
use cellmesh_replica::Refusal;

use super::RoundStatus;
use super::pass::{Pass, Work};
use super::progress::Progress;
use super::surveys::{Settlement, Surveys};
use crate::Mesh;

/// The wait is saved this many times on its way, so a restart makes it only a little longer.
const SAVES_PER_WAIT: u32 = 64;
/// The most cells that the map names for one roll call.
const LATE_CELLS_MAX: usize = 8;

pub(super) struct Keeper {
    pub stretch: Stretch,
    pub progress: Option<Progress>,
    /// Lost at a restart. So a round that has closed is folded at most once, by the run that closed it.
    pub step: Step,
    /// Since when running time has not been added to the wait.
    waiting_since: Duration,
    next_round_at: Duration,
    /// The last round whose anchors this run has reviewed.
    reviewed_round: Option<u64>,
    pub surveys: Surveys,
}

pub(super) enum Step {
    Resting,
    Passing(Box<Pass>),
    Opening(u64),
    Calling(RollCall),
}

pub(super) struct RollCall {
    purpose: Purpose,
    /// The call is repeated with a later dot for the sake of expired keys. An answer to any of its dots serves a round.
    first_dot: Dot,
    dot: Dot,
    /// Whether the answers to that dot have been used to delete keys that the dark cells lack.
    is_partly_settled: bool,
    waiting_for: Vec<CellId>,
    /// Those of them that the map is to name, and since when.
    named: Vec<CellId>,
    named_at: Duration,
    has_all_reports: bool,
    is_covering_linked: bool,
    has_asked_to_close: bool,
}

/// What follows a roll call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Expire,
    Anchor,
    Wait,
    Close,
}

impl Keeper {
    /// Whether only this cell's own knowledge is missing for the next step.
    pub fn is_covering(&self) -> bool {
        matches!(&self.step, Step::Calling(call) if call.has_all_reports || call.is_covering_linked)
    }

    pub fn status(&self) -> Option<RoundStatus> {
        let round = self.progress.as_ref().map(|progress| progress.round);
        let (step, waiting_for) = match &self.step {
            Step::Calling(call) => ("waiting for reports", call.waiting_for.clone()),
            Step::Passing(_) => ("collecting", Vec::new()),
            _ if self.surveys.pass.as_ref().is_some_and(|pass| pass.work != Work::Survey) => ("collecting", Vec::new()),
            _ => (round.map(|_| "waiting for the horizon")?, Vec::new()),
        };
        Some(RoundStatus { stretch: self.stretch, round, step, waiting_for })
    }
}

impl Mesh {
    pub(super) fn begin_keeping(&self, range: &Range) -> Keeper {
        Keeper {
            stretch: range.stretch,
            progress: self.saved_progress(range),
            step: Step::Resting,
            waiting_since: self.now.uptime,
            next_round_at: self.started_at + self.config.rounds.rest,
            reviewed_round: None,
            surveys: Surveys::new(self.now.uptime + self.config.rounds.survey_gap),
        }
    }

    /// Takes the steps that are due, and returns the one that the map must take next.
    pub(super) fn keep(&mut self, keeper: &mut Keeper, range: &Range) -> Option<(Claim, RoundStep)> {
        self.follow_map(keeper, range);
        if !self.catch_up.serves(range.stretch) {
            (keeper.step, keeper.surveys.pass) = (Step::Resting, None);
            return None;
        }
        self.count_wait(keeper);
        let step = self.advance(keeper, range).unwrap_or_else(|_| {
            self.wake_by(self.now.uptime + self.config.retry_pause_max);
            None
        });
        match keeper.step {
            // A survey must not judge closings by numbers that a round is changing.
            Step::Passing(_) => keeper.surveys.pass = None,
            _ => self.survey(&mut keeper.surveys, range),
        }
        let step = step.or_else(|| self.announce_call(&mut keeper.step, range))?;
        Some((Claim { stretch: range.stretch, version: range.list_version }, step))
    }

    /// The step that brings the map's roll call in line with the keeper's, unless it is already.
    fn announce_call(&mut self, step: &mut Step, range: &Range) -> Option<RoundStep> {
        let Step::Calling(call) = step else { return range.rounds.roll_call.map(|_| RoundStep::Call(None)) };
        if range.rounds.roll_call != Some(call.dot) {
            return Some(RoundStep::Call(Some(call.dot)));
        }
        // Every cell hears of each change to the map, so the names change seldom.
        let late = &call.waiting_for[..call.waiting_for.len().min(LATE_CELLS_MAX)];
        if range.rounds.late != call.named {
            return Some(RoundStep::Late(call.named.clone()));
        }
        if late != call.named && self.has_passed(call.named_at + self.config.rounds.survey_gap) {
            (call.named, call.named_at) = (late.to_vec(), self.now.uptime);
            return Some(RoundStep::Late(call.named.clone()));
        }
        None
    }

    /// Takes up the round that this run asked for, and gives up one that the map no longer bears out.
    fn follow_map(&mut self, keeper: &mut Keeper, range: &Range) {
        let since = range.member(self.name()).expect("a keeper is listed").since;
        let rounds = &range.rounds;
        let is_own = |round: u64| rounds.latest == round && rounds.keeper.as_ref() == Some(self.name());
        if let Step::Opening(round) = keeper.step
            && rounds.latest >= round
        {
            let progress = Progress { stretch: range.stretch, round, since, stable: None, waited: None };
            (keeper.progress, keeper.step) = (Some(progress), Step::Resting);
        }
        let may_be_closed = match &keeper.step {
            Step::Calling(call) => call.has_asked_to_close,
            Step::Passing(pass) => matches!(pass.work, Work::Fold { .. }),
            Step::Resting | Step::Opening(_) => false,
        };
        let is_valid = |own: &Progress| is_own(own.round) && own.since == since && (rounds.is_open || may_be_closed);
        if keeper.progress.take_if(|progress| !is_valid(progress)).is_some() {
            probe!("rounds: gave up a round");
            keeper.step = Step::Resting;
        }
    }

    fn count_wait(&mut self, keeper: &mut Keeper) {
        let horizon = self.config.rounds.horizon;
        let waited = keeper.progress.as_mut().and_then(|progress| progress.waited.as_mut());
        if let Some(waited) = waited.filter(|waited| **waited < horizon) {
            let stride = (horizon / SAVES_PER_WAIT).max(self.config.rounds.survey_gap);
            if self.now.uptime >= keeper.waiting_since + stride.min(horizon - *waited) {
                *waited += self.now.uptime - std::mem::replace(&mut keeper.waiting_since, self.now.uptime);
            }
            self.wake_by(keeper.waiting_since + stride.min(horizon.saturating_sub(*waited)));
        }
    }

    fn advance(&mut self, keeper: &mut Keeper, range: &Range) -> Result<Option<RoundStep>, Refusal> {
        if let Step::Resting = keeper.step {
            keeper.step = self.next_step(keeper, range)?;
        }
        let call = match &mut keeper.step {
            Step::Resting | Step::Passing(_) => return Ok(None),
            Step::Opening(round) => return Ok(Some(RoundStep::Open(*round))),
            Step::Calling(call) => call,
        };
        if let Some(Progress { round, stable: Some(stable), .. }) = &keeper.progress
            && !range.rounds.is_open
        {
            if self.replica.close_round(&range.stretch.positions(), *round)? {
                probe!("rounds: closed a round");
                keeper.step = self.begin_round_pass(range, Work::Fold { round: *round, stable: stable.clone() });
            }
            return Ok(None);
        }
        let Some(before_ms) = self.hear_roll_call(call, range) else {
            if self.awaits_only_dark_replicas(call, range) && self.wants_roll_call(&mut keeper.surveys, true) {
                probe!("rounds: repeated a roll call");
                (call.dot, call.is_partly_settled) = (self.replica.write_nothing(&range.stretch.positions())?, false);
                call.first_dot = Some(call.first_dot).filter(|first| first.actor == call.dot.actor).unwrap_or(call.dot);
            } else if let Some(settlement) = self.hear_linked_replicas(call, range) {
                self.settle(&mut keeper.surveys, range, settlement);
            }
            return Ok(None);
        };
        if keeper.progress.take_if(|progress| self.has_closed_before(range, progress.round)).is_some() {
            probe!("rounds: a round's number had been used");
        }
        keeper.step = match (call.purpose, &mut keeper.progress) {
            (Purpose::Expire, _) | (_, None) => {
                self.settle(&mut keeper.surveys, range, Settlement { before_ms, exposed: None });
                Step::Resting
            }
            (Purpose::Anchor, Some(progress)) => self.begin_round_pass(range, Work::Anchor { round: progress.round }),
            (Purpose::Wait, Some(progress)) => {
                (progress.waited, keeper.waiting_since) = (Some(Duration::ZERO), self.now.uptime);
                self.wake_by(self.now.uptime);
                Step::Resting
            }
            (Purpose::Close, Some(progress)) => {
                call.has_asked_to_close = true;
                return Ok(Some(RoundStep::Close(progress.round)));
            }
        };
        Ok(None)
    }

    /// Whether the reports brought a closing of this round or a later one, from before the map was restored.
    fn has_closed_before(&self, range: &Range, round: u64) -> bool {
        let pieces = self.replica.published().knowledge.pieces(&range.span());
        let mut closings =
            pieces.iter().flat_map(|(span, known)| self.replica.closings_between(span, &Vector::default(), known));
        closings.any(|(_, closing)| closing.round >= round)
    }

    /// What a resting keeper does next.
    fn next_step(&mut self, keeper: &mut Keeper, range: &Range) -> Result<Step, Refusal> {
        match &keeper.progress {
            Some(Progress { stable: None, round, .. }) => {
                self.replica.open_round(&range.span(), *round)?;
                return self.call_roll(range, Purpose::Anchor);
            }
            Some(Progress { waited: None, .. }) => return self.call_roll(range, Purpose::Wait),
            Some(Progress { waited: Some(waited), round, .. }) if *waited >= self.config.rounds.horizon => {
                return match keeper.reviewed_round == Some(*round) {
                    true => self.call_roll(range, Purpose::Close),
                    false => Ok(self.begin_round_pass(range, Work::Review { round: *round })),
                };
            }
            _ => {}
        }
        if self.wants_roll_call(&mut keeper.surveys, false) {
            return self.call_roll(range, Purpose::Expire);
        }
        if let Some(findings) = keeper.surveys.findings.as_ref().filter(|_| keeper.surveys.pass.is_none()) {
            let is_due = |at_ms: u64| at_ms < self.now.unix_ms;
            let is_round_due = keeper.progress.is_none() && findings.round_due_ms.is_some_and(is_due);
            if is_round_due && self.has_passed(keeper.next_round_at) {
                // A map that was restored from a backup may have forgotten rounds that the data has been through.
                let known = self.replica.published().knowledge.within(&range.span());
                let known = known.iter().map(|(_, vector)| vector.get(Actor::ROUND));
                return Ok(Step::Opening(known.fold(range.rounds.latest, u64::max) + 1));
            }
        }
        Ok(Step::Resting)
    }

    fn call_roll(&mut self, range: &Range, purpose: Purpose) -> Result<Step, Refusal> {
        let dot = self.replica.write_nothing(&range.stretch.positions())?;
        Ok(Step::Calling(RollCall {
            purpose,
            first_dot: dot,
            dot,
            is_partly_settled: false,
            waiting_for: Vec::new(),
            named: Vec::new(),
            named_at: self.now.uptime,
            has_all_reports: false,
            is_covering_linked: false,
            has_asked_to_close: false,
        }))
    }

    /// Once every replica has reported and this cell covers the reports, returns the earliest of their clocks.
    fn hear_roll_call(&self, call: &mut RollCall, range: &Range) -> Option<u64> {
        let report_of = |cell| {
            self.collection
                .reports
                .get(range, cell)
                .filter(|report| (call.first_dot..=call.dot).contains(&report.roll_call))
        };
        let cells = range.members().iter().map(|member| &member.cell);
        call.waiting_for = cells.clone().filter(|cell| report_of(cell).is_none()).cloned().collect();
        call.has_all_reports = call.waiting_for.is_empty();
        if call.has_all_reports {
            let known = self.replica.published().knowledge;
            let uncovered = cells.clone().filter_map(report_of).filter(|report| !known.covers_all(&report.known));
            call.waiting_for = uncovered.map(|report| report.cell.clone()).collect();
        }
        cells.filter_map(report_of).map(|report| report.clock_ms).min().filter(|_| call.waiting_for.is_empty())
    }

    /// Whether the call has had all the answers that it can get for now. Until then a later dot would only void the
    /// answers that are on their way, and add to the backlog that holds them up.
    fn awaits_only_dark_replicas(&self, call: &RollCall, range: &Range) -> bool {
        let may_yet_answer = |cell: &CellId| {
            self.collection.reports.get(range, cell).is_none_or(|report| report.roll_call != call.dot)
                && self.fleet().cells.get(cell).is_some_and(|contact| contact.is_linked)
        };
        let is_under_way = call.is_covering_linked || range.members().iter().any(|it| may_yet_answer(&it.cell));
        !call.has_all_reports && (call.is_partly_settled || !is_under_way)
    }

    /// What the answers of the replicas that are not dark settle, once for each dot. None of those may be linked to a
    /// replica that has not answered.
    fn hear_linked_replicas(&self, call: &mut RollCall, range: &Range) -> Option<Settlement> {
        call.is_covering_linked = false;
        let answer_of = |cell| self.collection.reports.get(range, cell).filter(|report| report.roll_call == call.dot);
        answer_of(self.name()).filter(|_| !call.is_partly_settled && !call.has_all_reports)?;
        let answers = || range.members().iter().filter_map(|member| answer_of(&member.cell));
        answers().flat_map(|answer| &answer.linked).all(|cell| answer_of(cell).is_some()).then_some(())?;
        let known = self.replica.published().knowledge;
        call.is_partly_settled = answers().all(|answer| known.covers_all(&answer.known));
        call.is_covering_linked = !call.is_partly_settled;
        let mut exposed = Knowledge::default();
        answers().for_each(|answer| exposed.join(&answer.exposed));
        let before_ms = answers().map(|answer| answer.clock_ms).min().filter(|_| call.is_partly_settled)?;
        Some(Settlement { before_ms, exposed: Some(exposed) })
    }

    fn begin_round_pass(&self, range: &Range, work: Work) -> Step {
        Step::Passing(self.begin_pass(range, work, 0))
    }

    pub(super) fn end_pass(&mut self, keeper: &mut Keeper, pass: Pass) {
        match (&pass.work, &mut keeper.progress) {
            (Work::Survey | Work::Expire(_), _) => {
                if !pass.findings.needs_old_closings && !pass.findings.is_partial {
                    // If this is refused, a later survey does it.
                    let _ = self.replica.sum_up_closings(&keeper.stretch.positions(), &pass.findings.known);
                }
                keeper.surveys.end(pass, self.now.uptime, &self.config.rounds);
            }
            (Work::Anchor { .. }, Some(progress)) => {
                progress.stable = Some(self.replica.latest(&keeper.stretch.span()).0)
            }
            (Work::Review { round }, _) => keeper.reviewed_round = Some(*round),
            (Work::Fold { .. }, _) => {
                (keeper.progress, keeper.surveys.findings) = (None, None);
                keeper.next_round_at = self.now.uptime + self.config.rounds.rest;
            }
            _ => {}
        }
        self.wake_by(self.now.uptime);
    }
}
