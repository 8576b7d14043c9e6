//! A paced walk over one range's units: to look for work, or to do it.
//!
//! It finds its keys in a snapshot, which reads no large value and disturbs no cache, and changes them as commands do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Key, Knowledge, Position, Span, Unit, probe};
use cellmesh_map::Range;
use cellmesh_replica::{Access, Refusal, Snapshot, StoredUnit};
use cellmesh_types::{EXPIRY_UNIT, collect, deadline_ms, delete_expired, delete_some_expired, key_rests_on, rests_on};

use super::keeper::{Keeper, Step};
use super::surveys::Settlement;
use crate::Mesh;

/// Deleting a key pays for passing this many units without a pause. Clients set the pace of that work, and it must
/// keep up with them.
const FREE_UNITS_PER_DELETION: usize = 4;

#[derive(PartialEq, Eq)]
pub(super) enum Work {
    Survey,
    /// A survey that also deletes expired keys.
    Expire(Settlement),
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
    /// It leaves out the keys that wait: those that had expired by the last settlement.
    pub deadline_ms: Option<u64>,
    pub has_waiting_keys: bool,
    /// Whether some number rests on a closing before the last.
    pub needs_old_closings: bool,
    /// Whether it stopped at an expired key, and left the rest to the walk that deletes it.
    pub is_partial: bool,
}

pub(super) struct Pass {
    pub work: Work,
    pub findings: Findings,
    /// How many units it has passed, and in how many keys it deleted something.
    pub units: usize,
    pub deletions: usize,
    settled_ms: u64,
    stepped_at: Option<Duration>,
    /// What is left to walk.
    rest: Span,
    /// The last unit of deadlines that was passed, with its key.
    expiry: Option<(Blob, Unit)>,
    /// The key whose expired members are being deleted in steps, and where the next step starts.
    next_member: Option<(Blob, Blob)>,
}

fn earliest(known: &mut Option<u64>, found: Option<u64>) {
    *known = known.iter().copied().chain(found).min();
}

impl Keeper {
    fn pass(&self) -> Option<&Pass> {
        if let Step::Passing(pass) = &self.step { Some(pass) } else { self.surveys.pass.as_deref() }
    }

    fn pass_mut(&mut self) -> Option<&mut Pass> {
        if let Step::Passing(pass) = &mut self.step { Some(pass) } else { self.surveys.pass.as_deref_mut() }
    }

    fn take_pass(&mut self) -> Option<Box<Pass>> {
        match std::mem::replace(&mut self.step, Step::Resting) {
            Step::Passing(pass) => Some(pass),
            step => {
                self.step = step;
                self.surveys.pass.take()
            }
        }
    }
}

impl Mesh {
    pub(super) fn begin_pass(&self, range: &Range, work: Work, settled_ms: u64) -> Box<Pass> {
        let rest = range.span();
        let findings = Findings { known: self.replica.published().knowledge.within(&rest), ..Findings::default() };
        let (units, deletions, stepped_at, expiry, next_member) = Default::default();
        Box::new(Pass { work, findings, units, deletions, settled_ms, stepped_at, rest, expiry, next_member })
    }

    /// Takes one pass that writes a step on, and one survey. The ranges take turns.
    pub(super) fn step_passes(&mut self, keepers: &mut BTreeMap<Position, Keeper>) {
        let (step_pause, survey_pause) = (self.config.rounds.step_pause, self.config.rounds.survey_step_pause);
        self.collection.next_step_at = self.step_one(keepers, false, self.collection.next_step_at, step_pause);
        self.collection.next_survey_step_at =
            self.step_one(keepers, true, self.collection.next_survey_step_at, survey_pause);
    }

    /// Returns when the next such step is due.
    fn step_one(
        &mut self,
        keepers: &mut BTreeMap<Position, Keeper>,
        is_survey: bool,
        due_at: Duration,
        full_pause: Duration,
    ) -> Duration {
        let turn =
            |keeper: &Keeper| Some(keeper.pass().filter(|it| (it.work == Work::Survey) == is_survey)?.stepped_at);
        let keeper = keepers.values_mut().filter(|keeper| turn(keeper).is_some()).min_by_key(|keeper| turn(keeper));
        let Some(keeper) = keeper.filter(|_| self.has_passed(due_at)) else { return due_at };
        let Some(pass) = keeper.pass_mut() else { return due_at };
        let pause = self.step_pass(pass).map_or(self.config.retry_pause, |charged| {
            full_pause.mul_f64(charged as f64 / self.config.rounds.units_per_step as f64)
        });
        if (pass.rest.is_empty() || pass.findings.is_partial)
            && let Some(pass) = keeper.take_pass()
        {
            self.end_pass(keeper, *pass);
        }
        self.wake_by(self.now.uptime + pause);
        self.now.uptime + pause
    }

    /// Returns for how many units it must pause.
    fn step_pass(&self, pass: &mut Pass) -> Result<usize, Refusal> {
        let (units_before, deletions_before) = (pass.units, pass.deletions);
        loop {
            self.pass_units(pass)?;
            let (units, deletions) = (pass.units - units_before, pass.deletions - deletions_before);
            let charged =
                units.saturating_sub(deletions * FREE_UNITS_PER_DELETION).max(units / FREE_UNITS_PER_DELETION);
            if charged >= self.config.rounds.units_per_step || pass.rest.is_empty() {
                return Ok(charged);
            }
        }
    }

    /// After a refusal, this is done again from the key that was refused.
    fn pass_units(&self, pass: &mut Pass) -> Result<(), Refusal> {
        // The store only moves on from the first snapshot, and holding that would keep it from freeing space.
        let snapshot = match pass.stepped_at {
            None => self.replica.snapshot(&pass.rest)?,
            Some(_) => self.replica.stored_snapshot(&pass.rest)?,
        };
        pass.stepped_at = Some(self.now.uptime);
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
            match *stored.unit.name == *EXPIRY_UNIT {
                true => self.visit_deadlines(pass, &snapshot, &stored)?,
                false => self.visit(pass, &snapshot, &stored)?,
            }
            pass.next_member.take_if(|(key, _)| *key != stored.key || *stored.unit.name != *EXPIRY_UNIT);
            if pass.next_member.is_some() {
                pass.units += self.config.rounds.units_per_step;
                return Ok(());
            }
        }
        (pass.rest.start, pass.units) = (end, pass.units + passed);
        let has_expired_key = pass.findings.deadline_ms.is_some_and(|at_ms| at_ms < self.now.unix_ms);
        pass.findings.is_partial = pass.work == Work::Survey && has_expired_key && !pass.rest.is_empty();
        Ok(())
    }

    fn write<T>(&self, key: &[u8], change: impl FnOnce(&mut dyn Key) -> T) -> Result<T, Refusal> {
        Ok(self.replica.execute(&[key], Access::Upkeep, self.now, |keys, _| change(keys[0]))?.value)
    }

    fn visit_deadlines(&self, pass: &mut Pass, snapshot: &Snapshot, stored: &StoredUnit) -> Result<(), Refusal> {
        let expiry = snapshot.load(stored, |_| true)?;
        let mut next_ms = deadline_ms(&expiry);
        if let Work::Expire(Settlement { before_ms, exposed }) = &pass.work
            && next_ms.is_some_and(|at_ms| at_ms < *before_ms)
        {
            let exposed = exposed.as_ref().map(|known| known.within(&Border::around_key(stored.position, &stored.key)));
            let is_exposed = |dot| exposed.iter().flat_map(Knowledge::iter).any(|(_, known)| known.has(dot));
            if exposed.is_none() || !rests_on(&expiry, &is_exposed) {
                let next_member = pass.next_member.as_ref().filter(|(key, _)| *key == stored.key);
                let from = next_member.map_or(&[][..], |(_, member)| member);
                let written = self.replica.execute(&[&stored.key], Access::Upkeep, self.now, |keys, _| {
                    let (key, mut next) = (&mut *keys[0], None);
                    if exposed.is_none() || !key_rests_on(key, &is_exposed) {
                        probe!("rounds: deleted an expired key");
                        next = delete_some_expired(key, *before_ms, from);
                        next.is_none().then(|| delete_expired(key, *before_ms));
                    }
                    (key.unit(EXPIRY_UNIT).and_then(deadline_ms), next)
                })?;
                next_ms = written.value.0;
                pass.next_member = written.value.1.map(|member| (stored.key.clone(), member));
                if pass.next_member.is_some() {
                    return Ok(());
                }
                // A key stays due while it waits for expired writes that have not come, and may have been lost.
                pass.deletions += usize::from(written.dot.is_some() && next_ms != deadline_ms(&expiry));
            }
        }
        pass.findings.has_waiting_keys |= next_ms.take_if(|at_ms| *at_ms < pass.settled_ms).is_some();
        earliest(&mut pass.findings.deadline_ms, next_ms);
        pass.expiry = Some((stored.key.clone(), expiry));
        Ok(())
    }

    fn visit(&self, pass: &mut Pass, snapshot: &Snapshot, stored: &StoredUnit) -> Result<(), Refusal> {
        let (unit, name) = (snapshot.load(stored, collect::concerns)?, &stored.unit.name);
        let closings = self.replica.closings_of(stored.position, &stored.key);
        let expiry = pass.expiry.as_ref().filter(|(key, _)| *key == stored.key).map(|(_, expiry)| expiry);
        let due_ms = collect::due_at_ms(&unit, expiry, &closings);
        pass.findings.needs_old_closings |= collect::needs_old_closings(&unit, &closings);
        earliest(&mut pass.findings.round_due_ms, due_ms);
        match &pass.work {
            _ if due_ms.is_none_or(|due_ms| due_ms > self.now.unix_ms) => Ok(()),
            Work::Anchor { round } => self.write(&stored.key, |key| collect::anchor(key, name, *round)),
            Work::Review { round } => self.write(&stored.key, |key| collect::review(key, name, *round)),
            Work::Fold { round, stable } => {
                self.write(&stored.key, |key| collect::collect(key, name, *round, &stable.at(&border_before(stored))))
            }
            Work::Survey | Work::Expire(_) => Ok(()),
        }
    }
}

fn border_before(stored: &StoredUnit) -> Border {
    Border::at(stored.position, &stored.key, &stored.unit.name)
}
