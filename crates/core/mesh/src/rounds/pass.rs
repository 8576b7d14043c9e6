//! A paced walk over one range's units: to look for work, or to do it.
//!
//! It finds its keys in a snapshot, which reads no large value and disturbs no cache, and changes them as commands do.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Key, Knowledge, Position, Span, Unit, probe};
use cellmesh_map::Range;
use cellmesh_replica::{Access, Refusal, Snapshot, StoredUnit};
use cellmesh_types::{EXPIRY_UNIT, collect, deadline_ms, delete_expired};

use super::keeper::{Keeper, Step};
use crate::Mesh;

/// A snapshot keeps the store from freeing space, so a long pass takes a new one this often.
const SNAPSHOT_AGE_MAX: Duration = Duration::from_secs(60);

#[derive(PartialEq, Eq)]
pub(super) enum Work {
    Survey,
    /// Every write that any replica made before this time is here.
    Expire {
        settled_ms: u64,
    },
    Anchor {
        round: u64,
    },
    Review {
        round: u64,
    },
    Fold {
        round: u64,
        stable: Knowledge,
    },
}

/// The earliest times, by this cell's clock, at which a survey saw work coming.
#[derive(Default)]
pub(super) struct Findings {
    /// What the cell knew of the range when the survey began.
    pub known: Knowledge,
    pub round_due_ms: Option<u64>,
    pub deadline_ms: Option<u64>,
    /// Whether some number rests on a closing before the last.
    pub needs_old_closings: bool,
    /// Whether expired keys were looked for since.
    pub is_acted_on: bool,
}

pub(super) struct Pass {
    pub work: Work,
    pub findings: Findings,
    asked_at: Duration,
    /// What is left to walk.
    rest: Span,
    snapshot: Option<(Snapshot, Duration)>,
    /// The last unit of deadlines that was passed, with its key.
    expiry: Option<(Blob, Unit)>,
}

fn earliest(known: &mut Option<u64>, found: Option<u64>) {
    *known = known.iter().copied().chain(found).min();
}

impl Mesh {
    pub(super) fn begin_pass(&self, range: &Range, work: Work) -> Step {
        let rest = range.span();
        let findings = Findings { known: self.replica.published().knowledge.within(&rest), ..Findings::default() };
        Step::Passing(Box::new(Pass { work, findings, asked_at: self.now.uptime, rest, snapshot: None, expiry: None }))
    }

    /// Takes one pass a step on: the one that has waited longest, but one that writes before any survey.
    pub(super) fn step_one_pass(&mut self, keepers: &mut BTreeMap<Position, Keeper>) {
        let rank = |keeper: &Keeper| match &keeper.step {
            Step::Passing(pass) => Some((pass.work != Work::Survey, Reverse(pass.asked_at))),
            _ => None,
        };
        let Some(keeper) = keepers.values_mut().filter(|keeper| rank(keeper).is_some()).max_by_key(|one| rank(one))
        else {
            return;
        };
        if !self.has_passed(self.collection.next_step_at) {
            return;
        }
        let Step::Passing(mut pass) = std::mem::replace(&mut keeper.step, Step::Resting) else { return };
        let config = &self.config.rounds;
        let full_pause = if pass.work == Work::Survey { config.survey_step_pause } else { config.step_pause };
        let pause = match self.step_pass(&mut pass) {
            Ok(units) => full_pause.mul_f64(units as f64 / self.config.rounds.units_per_step as f64),
            Err(_) => self.config.retry_pause,
        };
        self.collection.next_step_at = self.now.uptime + pause;
        self.wake_by(self.collection.next_step_at);
        if pass.rest.is_empty() { self.end_pass(keeper, *pass) } else { keeper.step = Step::Passing(pass) }
    }

    /// Returns how many units it passed. After a refusal, the step is made again from the key that was refused.
    fn step_pass(&self, pass: &mut Pass) -> Result<usize, Refusal> {
        let (snapshot, taken_at) = match pass.snapshot.take() {
            Some((snapshot, taken_at)) if self.now.uptime < taken_at + SNAPSHOT_AGE_MAX => (snapshot, taken_at),
            _ => (self.replica.snapshot(&pass.rest)?, self.now.uptime),
        };
        pass.snapshot = Some((snapshot.clone(), taken_at));
        let (mut found, mut passed, mut end) = (Vec::new(), 0, pass.rest.end.clone());
        snapshot.scan(&pass.rest, |stored| {
            if passed == self.config.rounds.units_per_step {
                end = border_before(&stored);
                return ControlFlow::Break(());
            }
            passed += 1;
            found.extend(
                (*stored.unit.name == *EXPIRY_UNIT || stored.unit.parts.iter().any(collect::concerns))
                    .then_some(stored),
            );
            ControlFlow::Continue(())
        })?;
        for stored in found {
            pass.rest.start = border_before(&stored);
            self.visit(pass, &snapshot, &stored)?;
        }
        pass.rest.start = end;
        Ok(passed)
    }

    fn visit(&self, pass: &mut Pass, snapshot: &Snapshot, stored: &StoredUnit) -> Result<(), Refusal> {
        let write = |change: &dyn Fn(&mut dyn Key)| {
            self.replica.execute(&[&stored.key], Access::Upkeep, self.now, |keys, _| change(keys[0])).map(drop)
        };
        let name = &stored.unit.name;
        if **name == *EXPIRY_UNIT {
            let expiry = snapshot.load(stored, |_| true)?;
            let deadline_ms = deadline_ms(&expiry);
            pass.expiry = Some((stored.key.clone(), expiry));
            earliest(&mut pass.findings.deadline_ms, deadline_ms);
            return match pass.work {
                Work::Expire { settled_ms } if deadline_ms.is_some_and(|deadline| deadline < settled_ms) => {
                    probe!("rounds: deleted an expired key");
                    write(&|key| _ = delete_expired(key, settled_ms))
                }
                _ => Ok(()),
            };
        }
        if matches!(pass.work, Work::Expire { .. }) {
            return Ok(());
        }
        let unit = snapshot.load(stored, collect::concerns)?;
        let closings = self.replica.closings_of(stored.position, &stored.key);
        let expiry = pass.expiry.as_ref().filter(|(key, _)| *key == stored.key).map(|(_, expiry)| expiry);
        let due_ms = collect::due_at_ms(&unit, expiry, &closings);
        pass.findings.needs_old_closings |= collect::needs_old_closings(&unit, &closings);
        earliest(&mut pass.findings.round_due_ms, due_ms);
        match &pass.work {
            _ if due_ms.is_none_or(|due_ms| due_ms > self.now.unix_ms) => Ok(()),
            Work::Anchor { round } => write(&|key| collect::anchor(key, name, *round)),
            Work::Review { round } => write(&|key| collect::review(key, name, *round)),
            Work::Fold { round, stable } => {
                write(&|key| collect::collect(key, name, *round, &stable.at(&border_before(stored))))
            }
            Work::Survey | Work::Expire { .. } => Ok(()),
        }
    }
}

fn border_before(stored: &StoredUnit) -> Border {
    Border::at(stored.position, &stored.key, &stored.unit.name)
}
