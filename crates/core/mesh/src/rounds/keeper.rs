//! The steps that a range's keeper takes, in their order.

use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Vector, probe};
use cellmesh_map::{Claim, Range, RoundStep, Stretch};
use cellmesh_replica::Refusal;
use itertools::Itertools;

use super::RoundStatus;
use super::calendar::Calendar;
use super::pass::{Pass, Work, begin_pass};
use super::progress::{Progress, SavedRounds};
use super::reports::{Report, Reports};
use super::surveys::{Settlement, Surveys};
use crate::catch_up::CatchUp;
use crate::fleet::Roster;
use crate::local::Local;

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

    /// Whether it does no more than survey.
    pub fn is_at_rest(&self) -> bool {
        matches!(self.step, Step::Resting) && self.status().is_none()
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

    /// Takes the steps that are due, and returns the one that the map must take next.
    pub fn keep(
        &mut self,
        range: &Range,
        catch_up: &CatchUp,
        reports: &Reports,
        roster: &Roster,
        local: &mut Local,
    ) -> Option<(Claim, RoundStep)> {
        self.follow_map(range, local);
        if !catch_up.serves(range.stretch) {
            self.step = Step::Resting;
            self.surveys.give_up_pass();
            return None;
        }
        self.count_wait(local);
        let step = self.advance(range, reports, roster, local).unwrap_or_else(|_| {
            local.wake_by(local.now.uptime + local.config.retry_pause_max);
            None
        });
        match self.step {
            // A survey must not judge closings by numbers that a round is changing.
            Step::Passing(_) => self.surveys.give_up_pass(),
            _ => self.surveys.survey(range, local),
        }
        let step = step.or_else(|| announce_call(&mut self.step, range, local))?;
        Some((Claim { stretch: range.stretch, version: range.list_version }, step))
    }

    /// Takes up the round that this run asked for, and gives up one that the map no longer bears out.
    fn follow_map(&mut self, range: &Range, local: &Local) {
        let since = range.member(local.name()).expect("a keeper is listed").since;
        let rounds = &range.rounds;
        let is_own = |round: u64| rounds.latest == round && rounds.keeper.as_ref() == Some(local.name());
        if let Step::Opening(round) = self.step
            && rounds.latest >= round
        {
            let progress = Progress { stretch: range.stretch, round, since, stable: None, waited: None };
            (self.progress, self.step) = (Some(progress), Step::Resting);
        }
        let may_be_closed = match &self.step {
            Step::Calling(call) => call.has_asked_to_close,
            Step::Passing(pass) => matches!(pass.work, Work::Fold { .. }),
            Step::Resting | Step::Opening(_) => false,
        };
        let is_valid = |own: &Progress| is_own(own.round) && own.since == since && (rounds.is_open || may_be_closed);
        if self.progress.take_if(|progress| !is_valid(progress)).is_some() {
            probe!("rounds: gave up a round");
            self.step = Step::Resting;
        }
    }

    fn count_wait(&mut self, local: &mut Local) {
        let horizon = local.config.rounds.horizon;
        let waited = self.progress.as_mut().and_then(|progress| progress.waited.as_mut());
        if let Some(waited) = waited.filter(|waited| **waited < horizon) {
            let stride = (horizon / SAVES_PER_WAIT).max(local.config.rounds.survey_gap);
            if local.now.uptime >= self.waiting_since + stride.min(horizon - *waited) {
                *waited += local.now.uptime - std::mem::replace(&mut self.waiting_since, local.now.uptime);
            }
            local.wake_by(self.waiting_since + stride.min(horizon.saturating_sub(*waited)));
        }
    }

    fn advance(
        &mut self,
        range: &Range,
        reports: &Reports,
        roster: &Roster,
        local: &mut Local,
    ) -> Result<Option<RoundStep>, Refusal> {
        if let Step::Resting = self.step {
            self.step = self.next_step(range, local)?;
        }
        let call = match &mut self.step {
            Step::Resting | Step::Passing(_) => return Ok(None),
            Step::Opening(round) => return Ok(Some(RoundStep::Open(*round))),
            Step::Calling(call) => call,
        };
        if let Some(Progress { round, stable: Some(stable), .. }) = &self.progress
            && !range.rounds.is_open
        {
            local.replica.close_round(&range.stretch.positions(), *round)?;
            probe!("rounds: closed a round");
            self.step = begin_round_pass(range, Work::Fold { round: *round, stable: stable.clone() }, local);
            return Ok(None);
        }
        let Some(before_ms) = call.hear_roll_call(range, reports, local) else {
            // A replica that gave a short answer may have merged more by now.
            let is_calling = !call.has_all_answers(range, reports);
            if call.awaits_only_dark_replicas(range, reports, roster) && self.surveys.wants_roll_call(is_calling, local)
            {
                probe!("rounds: repeated a roll call");
                (call.dot, call.is_partly_settled) = (local.replica.write_nothing(&range.stretch.positions())?, false);
                call.first_dot = Some(call.first_dot).filter(|first| first.actor == call.dot.actor).unwrap_or(call.dot);
            } else if let Some(settlement) = call.hear_linked_replicas(range, reports, local) {
                self.surveys.settle(range, settlement, local);
            }
            return Ok(None);
        };
        if self.progress.take_if(|progress| last_closed_round(range, local) >= progress.round).is_some() {
            probe!("rounds: a round's number had been used");
        }
        self.step = match (call.purpose, &mut self.progress) {
            (Purpose::Expire, _) | (_, None) => {
                let reported = reported(range.members().iter().filter_map(|it| reports.get(range, &it.cell)));
                self.surveys.settle(range, Settlement { before_ms, exposed: None, reported, short: Vec::new() }, local);
                Step::Resting
            }
            (Purpose::Anchor, Some(progress)) => begin_round_pass(range, Work::Anchor { round: progress.round }, local),
            (Purpose::Wait, Some(progress)) => {
                (progress.waited, self.waiting_since) = (Some(Duration::ZERO), local.now.uptime);
                local.wake_by(local.now.uptime);
                Step::Resting
            }
            (Purpose::Close, Some(_)) if awaits_field_cells(local) => Step::Resting,
            (Purpose::Close, Some(progress)) => {
                call.has_asked_to_close = true;
                return Ok(Some(RoundStep::Close(progress.round)));
            }
        };
        Ok(None)
    }

    /// What a resting keeper does next.
    fn next_step(&mut self, range: &Range, local: &mut Local) -> Result<Step, Refusal> {
        match &self.progress {
            Some(Progress { stable: None, round, .. }) => {
                local.replica.open_round(&range.span(), *round)?;
                return call_roll(range, Purpose::Anchor, local);
            }
            Some(Progress { waited: None, .. }) => return call_roll(range, Purpose::Wait, local),
            Some(Progress { waited: Some(waited), round, .. })
                if *waited >= local.config.rounds.horizon && !awaits_field_cells(local) =>
            {
                return match self.reviewed_round == Some(*round) {
                    true => call_roll(range, Purpose::Close, local),
                    false => Ok(begin_round_pass(range, Work::Review { round: *round }, local)),
                };
            }
            _ => {}
        }
        if self.surveys.wants_roll_call(false, local) {
            return call_roll(range, Purpose::Expire, local);
        }
        if let Some(findings) = self.surveys.findings.as_ref().filter(|_| self.surveys.pass.is_none()) {
            let is_due = |at_ms: u64| at_ms < local.now.unix_ms;
            let is_round_due = self.progress.is_none() && findings.round_due_ms.is_some_and(is_due);
            if is_round_due && local.has_passed(self.next_round_at) {
                // A map that was restored from a backup may have forgotten rounds that the data has been through.
                let known = local.replica.published().knowledge.within(&range.span());
                let known = known.iter().map(|(_, vector)| vector.get(Actor::ROUND));
                let latest = known.fold(range.rounds.latest, u64::max).max(last_closed_round(range, local));
                return Ok(Step::Opening(latest.saturating_add(1)));
            }
        }
        Ok(Step::Resting)
    }

    pub fn end_pass(&mut self, pass: Pass, local: &mut Local) {
        match (&pass.work, &mut self.progress) {
            (Work::Survey | Work::Expire(_), _) => {
                if !pass.findings.needs_old_closings && !pass.findings.is_partial && pass.places.is_none() {
                    // If this is refused, a later survey does it.
                    let _ = local.replica.sum_up_closings(&self.stretch.positions(), &pass.findings.known);
                }
                self.surveys.end(pass, local.now.uptime, &local.config.rounds);
            }
            (Work::Anchor { .. }, Some(progress)) => {
                progress.stable = Some(local.replica.latest(&self.stretch.span()).0)
            }
            (Work::Review { round }, _) => self.reviewed_round = Some(*round),
            (Work::Fold { .. }, _) => {
                (self.progress, self.surveys.findings) = (None, None);
                self.next_round_at = local.now.uptime + local.config.rounds.rest;
            }
            _ => {}
        }
        local.wake_by(local.now.uptime);
    }
}

impl RollCall {
    /// Once every replica has reported and this cell covers the reports, returns the earliest of their clocks.
    fn hear_roll_call(&mut self, range: &Range, reports: &Reports, local: &Local) -> Option<u64> {
        let counts = |report: &&Report| (self.first_dot..=self.dot).contains(&report.roll_call) && !report.is_short();
        let report_of = |cell| reports.get(range, cell).filter(counts);
        let cells = range.members().iter().map(|member| &member.cell);
        self.waiting_for = cells.clone().filter(|cell| report_of(cell).is_none()).cloned().collect();
        self.has_all_reports = self.waiting_for.is_empty();
        if self.has_all_reports {
            let known = local.replica.published().knowledge;
            let uncovered = cells.clone().filter_map(report_of).filter(|report| !known.covers_all(&report.known));
            self.waiting_for = uncovered.map(|report| report.cell.clone()).collect();
        }
        cells.filter_map(report_of).map(|report| report.clock_ms).min().filter(|_| self.waiting_for.is_empty())
    }

    /// Whether every replica has answered its last dot, if only with a short answer.
    fn has_all_answers(&self, range: &Range, reports: &Reports) -> bool {
        range.members().iter().all(|it| reports.get(range, &it.cell).is_some_and(|it| it.roll_call == self.dot))
    }

    /// Whether the call has had all the answers that it can get for now. Until then a later dot would only void the
    /// answers that are on their way, and add to the backlog that holds them up.
    fn awaits_only_dark_replicas(&self, range: &Range, reports: &Reports, roster: &Roster) -> bool {
        let may_yet_answer = |cell: &CellId| {
            reports.get(range, cell).is_none_or(|report| report.roll_call != self.dot)
                && roster.fleet.cells.get(cell).is_some_and(|contact| contact.is_linked)
        };
        let is_under_way = self.is_covering_linked || range.members().iter().any(|it| may_yet_answer(&it.cell));
        !self.has_all_reports && (self.is_partly_settled || !is_under_way)
    }

    /// What the answers of the replicas that are not dark settle, once for each dot. None of those may be linked to a
    /// replica that has not answered.
    fn hear_linked_replicas(&mut self, range: &Range, reports: &Reports, local: &Local) -> Option<Settlement> {
        self.is_covering_linked = false;
        let answer_of = |cell| reports.get(range, cell).filter(|report| report.roll_call == self.dot);
        answer_of(local.name()).filter(|_| !self.is_partly_settled && !self.has_all_reports)?;
        let answers = || range.members().iter().filter_map(|member| answer_of(&member.cell));
        answers().flat_map(|answer| &answer.linked).all(|cell| answer_of(cell).is_some()).then_some(())?;
        let known = local.replica.published().knowledge;
        self.is_partly_settled = answers().all(|answer| known.covers_all(&answer.known));
        self.is_covering_linked = !self.is_partly_settled;
        let mut exposed = Knowledge::default();
        answers().for_each(|answer| exposed.join(&answer.exposed));
        let before_ms = answers().map(|answer| answer.clock_ms).min().filter(|_| self.is_partly_settled)?;
        let [reported, short] =
            [false, true].map(|is_short| reported(answers().filter(|it| it.is_short() == is_short)));
        let exposed = (!self.has_all_answers(range, reports)).then_some(exposed);
        Some(Settlement { before_ms, exposed, reported, short })
    }
}

/// The map closes no round then.
fn awaits_field_cells(local: &Local) -> bool {
    local.map().is_some_and(|map| map.awaits_field_cells())
}

fn reported<'a>(reports: impl Iterator<Item = &'a Report>) -> Vec<Knowledge> {
    reports.map(|report| &report.known).dedup().cloned().collect()
}

pub(super) fn begin_keeping(range: &Range, saved: &SavedRounds, calendar: &Calendar, local: &Local) -> Keeper {
    Keeper {
        stretch: range.stretch,
        progress: saved.of(range),
        step: Step::Resting,
        waiting_since: local.now.uptime,
        next_round_at: local.started_at + local.config.rounds.rest,
        reviewed_round: None,
        surveys: Surveys::new(local.now.uptime + local.config.rounds.survey_gap, calendar.clone()),
    }
}

/// The step that brings the map's roll call in line with the keeper's, unless it is already.
fn announce_call(step: &mut Step, range: &Range, local: &mut Local) -> Option<RoundStep> {
    let Step::Calling(call) = step else { return range.rounds.roll_call.map(|_| RoundStep::Call(None)) };
    if range.rounds.roll_call != Some(call.dot) {
        return Some(RoundStep::Call(Some(call.dot)));
    }
    // Every cell hears of each change to the map, so the names change seldom.
    let late = &call.waiting_for[..call.waiting_for.len().min(LATE_CELLS_MAX)];
    if range.rounds.late != call.named {
        return Some(RoundStep::Late(call.named.clone()));
    }
    if late != call.named && local.has_passed(call.named_at + local.config.rounds.survey_gap) {
        (call.named, call.named_at) = (late.to_vec(), local.now.uptime);
        return Some(RoundStep::Late(call.named.clone()));
    }
    None
}

/// The reports may bring a closing from before the map was restored, or a forged one.
fn last_closed_round(range: &Range, local: &Local) -> u64 {
    let pieces = local.replica.published().knowledge.pieces(&range.span());
    let closings =
        pieces.iter().flat_map(|(span, known)| local.replica.closings_between(span, &Vector::default(), known));
    closings.map(|(_, closing)| closing.round).max().unwrap_or(0)
}

fn call_roll(range: &Range, purpose: Purpose, local: &Local) -> Result<Step, Refusal> {
    let dot = local.replica.write_nothing(&range.stretch.positions())?;
    Ok(Step::Calling(RollCall {
        purpose,
        first_dot: dot,
        dot,
        is_partly_settled: false,
        waiting_for: Vec::new(),
        named: Vec::new(),
        named_at: local.now.uptime,
        has_all_reports: false,
        is_covering_linked: false,
        has_asked_to_close: false,
    }))
}

fn begin_round_pass(range: &Range, work: Work, local: &Local) -> Step {
    Step::Passing(begin_pass(range, work, 0, local))
}
