//! When a keeper walks its range, to look for work and to delete expired keys.
//!
//! That goes on beside a round's roll call, which a dark cell may hold up for days.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, probe};
use cellmesh_map::Range;

use super::RoundsConfig;
use super::calendar::Calendar;
use super::pass::{Findings, Pass, Work, begin_pass};
use crate::local::Local;

/// After a walk that deleted one key for this many units, keys expire fast, and the next comes sooner.
const UNITS_PER_DELETION_MAX: usize = 8;
/// How many such walks may take the place of one survey.
const BUSY_WALKS_PER_GAP: u32 = 6;

/// Roll calls for keys that earlier ones could not delete come ever more seldom, down to one in this many surveys.
const GAPS_PER_CALL_MAX: u32 = 1_024;

/// What a roll call says of longer lives: the keeper has every one that was set before a time.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Settlement {
    pub before_ms: u64,
    /// If some replicas are dark, the writes that they may have. It says nothing of keys with any of those.
    pub exposed: Option<Knowledge>,
    /// What each replica knew when it answered. One that lacked a deadline has not seen it pass, and may yet overrule it.
    pub reported: Vec<Knowledge>,
    /// The same for those that gave a [short](super::shortage) answer.
    pub short: Vec<Knowledge>,
}

pub(super) struct Surveys {
    pub pass: Option<Box<Pass>>,
    /// A survey that waits for a pass over the calendar's keys.
    suspended: Option<Box<Pass>>,
    calendar: Calendar,
    /// Whether that had keys that were due, when it was last looked at.
    has_noted_keys: bool,
    next_look_at: Duration,
    /// When to call again for its keys, and after how many surveys if that call too frees none of them.
    noted_retry: (Duration, u32),
    /// The size of the keys that wait for a dark cell within its share, since the last walk over all.
    spared_bytes: usize,
    /// What the last one found.
    pub findings: Option<Findings>,
    next_at: Duration,
    next_call_at: Duration,
    /// When the last settlement came, and when to call again for keys that were due by then.
    tried_ms: u64,
    next_retry_at: Duration,
    gaps_per_call: u32,
    /// The time of the last settlement. Keys that had expired by then and are still there wait for a dark cell.
    settled_ms: u64,
    /// Until then they wait for a lost replica, so no roll call can settle them.
    kept_until: Duration,
}

impl Surveys {
    pub fn new(first_at: Duration, calendar: Calendar) -> Self {
        Self {
            pass: None,
            suspended: None,
            calendar,
            has_noted_keys: false,
            next_look_at: first_at,
            noted_retry: (Duration::ZERO, 0),
            spared_bytes: 0,
            findings: None,
            next_at: first_at,
            next_call_at: Duration::ZERO,
            tried_ms: 0,
            next_retry_at: Duration::ZERO,
            gaps_per_call: 1,
            settled_ms: 0,
            kept_until: Duration::ZERO,
        }
    }

    /// The keys that it has taken from the calendar are left to the next walk, which a change of the range brings.
    pub fn give_up_pass(&mut self) {
        if self.pass.take().is_some_and(|pass| pass.places.is_some()) {
            self.findings.iter_mut().for_each(|findings| findings.is_partial = true);
        }
        self.suspended = None;
    }

    pub fn end(&mut self, pass: Pass, uptime: Duration, config: &RoundsConfig) {
        if pass.places.is_some() {
            (self.pass, self.spared_bytes) = (self.suspended.take(), pass.spared_bytes);
            // The keys that it could not delete are left to the walks, which know when to try again.
            let walks = self.pass.iter_mut().map(|survey| &mut survey.findings).chain(&mut self.findings);
            return walks.for_each(|findings| findings.take_deadlines_of(&pass.findings));
        }
        if let Work::Expire(settlement) = &pass.work {
            self.spared_bytes = pass.spared_bytes;
            // A replica's clock may be far behind, so that keys which are due here cannot be settled yet.
            let is_in_vain = pass.deletions == 0 && settlement.exposed.is_none();
            self.gaps_per_call = if is_in_vain { (self.gaps_per_call * 2).min(GAPS_PER_CALL_MAX) } else { 1 };
            let is_busy = pass.units > config.units_per_step && pass.deletions * UNITS_PER_DELETION_MAX >= pass.units;
            let gap = config.survey_gap / if is_busy { BUSY_WALKS_PER_GAP } else { 1 };
            (self.next_call_at, self.next_retry_at) = (uptime + gap, uptime + gap * self.gaps_per_call);
            self.next_at = uptime + config.survey_gap;
            let absent = pass.absent.as_ref().filter(|_| is_in_vain);
            self.kept_until = uptime + absent.map_or(Duration::ZERO, |it| it.time_left.min(gap * GAPS_PER_CALL_MAX));
        }
        self.findings = Some(pass.findings);
    }

    /// Whether some keys wait for reports that the last settlement lacked.
    fn has_waiting_keys(&self) -> bool {
        self.findings.as_ref().is_some_and(|findings| findings.has_waiting_keys)
    }

    /// Begins a survey, if one is due and the range has changed since the last.
    pub fn survey(&mut self, range: &Range, local: &mut Local) {
        if self.calendar.is_in_use() && local.has_passed(self.next_look_at) {
            self.next_look_at = local.now.uptime + local.config.rounds.survey_gap / BUSY_WALKS_PER_GAP;
            self.has_noted_keys = self.calendar.has_due(range.stretch, local.now.unix_ms);
            local.wake_by(if self.has_noted_keys { local.now.uptime } else { self.next_look_at });
        }
        if self.pass.is_some() || !local.has_passed(self.next_at) {
            return;
        }
        self.next_at = local.now.uptime + local.config.rounds.survey_gap;
        local.wake_by(self.next_at);
        let known = local.replica.published().knowledge.within(&range.span());
        if self.findings.as_ref().is_none_or(|findings| findings.known != known || findings.is_partial) {
            self.pass = Some(self.begin(range, Work::Survey, self.settled_ms, local));
        }
    }

    /// Whether keys have expired that a roll call may settle. One that is under way will settle those that wait.
    pub fn wants_roll_call(&mut self, is_calling: bool, local: &mut Local) -> bool {
        let is_deleting = self.pass.as_ref().is_some_and(|pass| pass.work != Work::Survey);
        let is_due = self.has_expired_keys(local)
            || (self.has_waiting_keys() && !is_calling && local.has_passed(self.kept_until));
        let deadline_ms = self.findings.as_ref().and_then(|findings| findings.deadline_ms);
        let is_untried = deadline_ms.is_some_and(|at_ms| (self.tried_ms..local.now.unix_ms).contains(&at_ms));
        let call_at = if is_untried { self.next_call_at } else { self.next_call_at.max(self.next_retry_at) };
        let noted_at = self.has_noted_keys.then(|| self.next_call_at.max(self.noted_retry.0));
        let call_at = is_due.then_some(call_at).into_iter().chain(noted_at).min();
        let wants = !is_deleting && call_at.is_some_and(|at| local.has_passed(at));
        if wants {
            self.next_call_at = local.now.uptime + local.config.rounds.survey_gap;
        }
        wants
    }

    /// Begins to delete what a roll call has settled, if there is any.
    pub fn settle(&mut self, range: &Range, settlement: Settlement, local: &Local) {
        // A replica's clock may be far behind, as for the keys that walks find.
        let is_in_vain = self.calendar.has_due(range.stretch, local.now.unix_ms)
            && !self.calendar.has_due(range.stretch, settlement.before_ms);
        let gap_count = self.noted_retry.1;
        self.noted_retry = match is_in_vain {
            true => (
                local.now.uptime + local.config.rounds.survey_gap * gap_count,
                (gap_count * 2).clamp(1, GAPS_PER_CALL_MAX),
            ),
            false => (Duration::ZERO, 0),
        };
        if self.has_expired_keys(local) || (self.has_waiting_keys() && settlement.exposed.is_none()) {
            (self.settled_ms, self.tried_ms) = (settlement.before_ms, local.now.unix_ms);
            // It meets the calendar's keys too.
            self.calendar.take_due(range.stretch, self.settled_ms);
            (self.pass, self.suspended) =
                (Some(self.begin(range, Work::Expire(settlement), self.settled_ms, local)), None);
        } else if self.pass.as_ref().is_none_or(|pass| pass.work == Work::Survey)
            && let places @ [_, ..] = &self.calendar.take_due(range.stretch, settlement.before_ms)[..]
        {
            probe!("rounds: expired keys were found in the calendar");
            let before_ms = settlement.before_ms;
            let mut pass = self.begin(range, Work::Expire(settlement), before_ms, local);
            pass.keep_to(places, self.spared_bytes);
            self.suspended = self.pass.replace(pass);
        }
        self.has_noted_keys = false;
    }

    fn begin(&self, range: &Range, work: Work, settled_ms: u64, local: &Local) -> Box<Pass> {
        let mut pass = begin_pass(range, work, settled_ms, local);
        pass.calendar = Some(self.calendar.clone());
        pass
    }

    fn has_expired_keys(&self, local: &Local) -> bool {
        self.findings.as_ref().and_then(|findings| findings.deadline_ms).is_some_and(|at_ms| at_ms < local.now.unix_ms)
    }
}
