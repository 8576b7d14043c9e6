//! A paced walk over one range's units: to look for work, or to do it.
//!
//! It finds its keys in a snapshot, which reads no large value and disturbs no cache, and changes them as commands do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Key, Knowledge, Position, Span, Unit, probe};
use cellmesh_map::Range;
use cellmesh_replica::{Access, Refusal, Snapshot, StoredUnit};
use cellmesh_types::{
    ERASURE_UNIT, EXPIRY_UNIT, KEY_SEAL_UNIT, LONG_BEFORE, SEALED_MEMBERS_UNIT, collect, deadline_ms, delete_expired,
    delete_some_expired, forget_unsealed, is_sealed, key_rests_on, passed_deadlines, refuse_lost_records, rests_on,
    sweep_some,
};

use super::absent::Absent;
use super::calendar::Calendar;
use super::keeper::{Keeper, Step};
use super::surveys::Settlement;
use crate::local::Local;

/// Deleting a key pays for passing this many units without a pause. Clients set the pace of that work, and it must
/// keep up with them.
const FREE_UNITS_PER_DELETION: usize = 4;

/// Finding a key's row counts as passing this many units.
const UNITS_PER_PLACE: usize = 8;

/// The expired keys that wait for a dark cell which never had them may take one part in this many of their range.
const SPARED_SHARE: u64 = 16;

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
    /// The keys that wait, which had expired by the last settlement, are due once more after the horizon.
    pub deadline_ms: Option<u64>,
    pub has_waiting_keys: bool,
    /// Whether some number rests on a closing before the last.
    pub needs_old_closings: bool,
    /// Whether it stopped at an expired key, and left the rest to the walk that deletes it.
    pub is_partial: bool,
}

impl Findings {
    pub fn take_deadlines_of(&mut self, other: &Self) {
        earliest(&mut self.deadline_ms, other.deadline_ms);
        self.has_waiting_keys |= other.has_waiting_keys;
    }
}

pub(super) struct Pass {
    pub work: Work,
    pub findings: Findings,
    /// A walk that deletes is told this before its first step.
    pub absent: Option<Absent>,
    /// How many units it has passed, and in how many keys it deleted something.
    pub units: usize,
    pub deletions: usize,
    /// The size of the expired keys that it has left only because a dark cell may have made one of the same name.
    pub spared_bytes: usize,
    spared_bytes_max: usize,
    /// How many such keys it has deleted all the same.
    given_up_keys: u64,
    settled_ms: u64,
    stepped_at: Option<Duration>,
    /// What is left to walk.
    rest: Span,
    /// If it keeps to some positions, those that come after that, the last first.
    pub places: Option<Vec<Position>>,
    /// It takes the deadlines that it has room for off the findings.
    pub calendar: Option<Calendar>,
    /// The last unit of deadlines that was passed, with its key.
    expiry: Option<(Blob, Unit)>,
    /// The last key that was passed with a seal, and the last with a sealed member.
    sealed_key: Option<Blob>,
    key_of_sealed_member: Option<Blob>,
    /// The deadlines or erasures whose members are being deleted in steps, and where the next step starts.
    next_member: Option<(Border, Blob)>,
}

/// When the next step of a pass that writes may run, and that of a survey.
#[derive(Default)]
pub(super) struct Pace {
    next_step_at: Duration,
    next_survey_step_at: Duration,
    /// The expired keys that the ended passes have deleted while a replica was dark.
    pub given_up_keys: u64,
}

fn earliest(known: &mut Option<u64>, found: Option<u64>) {
    *known = known.iter().copied().chain(found).min();
}

impl Keeper {
    fn pass(&self) -> Option<&Pass> {
        if let Step::Passing(pass) = &self.step { Some(pass) } else { self.surveys.pass.as_deref() }
    }

    /// Whether it walks its range to change keys.
    pub fn is_collecting(&self) -> bool {
        self.pass().is_some_and(|pass| pass.work != Work::Survey)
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

impl Pace {
    /// Takes one pass that writes a step on, and one survey. The ranges take turns.
    pub fn step(&mut self, keepers: &mut BTreeMap<Position, Keeper>, local: &mut Local) {
        let (step_pause, survey_pause) = (local.config.rounds.step_pause, local.config.rounds.survey_step_pause);
        self.next_step_at = self.step_one(keepers, false, self.next_step_at, step_pause, local);
        self.next_survey_step_at = self.step_one(keepers, true, self.next_survey_step_at, survey_pause, local);
    }

    /// Returns when the next such step is due.
    fn step_one(
        &mut self,
        keepers: &mut BTreeMap<Position, Keeper>,
        is_survey: bool,
        due_at: Duration,
        full_pause: Duration,
        local: &mut Local,
    ) -> Duration {
        let turn =
            |keeper: &Keeper| Some(keeper.pass().filter(|it| (it.work == Work::Survey) == is_survey)?.stepped_at);
        let keeper = keepers.values_mut().filter(|keeper| turn(keeper).is_some()).min_by_key(|keeper| turn(keeper));
        let Some(keeper) = keeper.filter(|_| local.has_passed(due_at)) else { return due_at };
        let Some(pass) = keeper.pass_mut() else { return due_at };
        let pause = pass.step_pass(local).map_or(local.config.retry_pause, |charged| {
            full_pause.mul_f64(charged as f64 / local.config.rounds.units_per_step as f64)
        });
        if (pass.rest.is_empty() || pass.findings.is_partial)
            && let Some(pass) = keeper.take_pass()
        {
            self.given_up_keys += pass.given_up_keys;
            keeper.end_pass(*pass, local);
        }
        local.wake_by(local.now.uptime + pause);
        local.now.uptime + pause
    }
}

impl Pass {
    pub fn waits_for_absent(&self) -> bool {
        matches!(self.work, Work::Expire(_)) && self.absent.is_none()
    }

    /// Has it visit only these positions, which are in order. So much is spared in the range already.
    pub fn keep_to(&mut self, places: &[Position], spared_bytes: usize) {
        (self.places, self.spared_bytes) = (Some(places.iter().rev().copied().collect()), spared_bytes);
        self.go_to_next_place();
    }

    fn go_to_next_place(&mut self) {
        if let Some(place) = self.places.as_mut().and_then(Vec::pop) {
            (self.rest, self.units) = (Border::around(place..=place), self.units + UNITS_PER_PLACE);
        }
    }

    /// Returns for how many units it must pause.
    fn step_pass(&mut self, local: &Local) -> Result<usize, Refusal> {
        let (units_before, deletions_before) = (self.units, self.deletions);
        loop {
            self.pass_units(local)?;
            if self.rest.is_empty() {
                self.go_to_next_place();
            }
            let (units, deletions) = (self.units - units_before, self.deletions - deletions_before);
            let charged =
                units.saturating_sub(deletions * FREE_UNITS_PER_DELETION).max(units / FREE_UNITS_PER_DELETION);
            if charged >= local.config.rounds.units_per_step || self.rest.is_empty() {
                return Ok(charged);
            }
        }
    }

    /// After a refusal, this is done again from the key that was refused.
    fn pass_units(&mut self, local: &Local) -> Result<(), Refusal> {
        // The store only moves on from the first snapshot, and holding that would keep it from freeing space.
        let snapshot = match self.stepped_at {
            None => local.replica.snapshot(&self.rest)?,
            Some(_) => local.replica.stored_snapshot(&self.rest)?,
        };
        self.stepped_at = Some(local.now.uptime);
        let (mut found, mut passed, mut end) = (Vec::new(), 0, self.rest.end.clone());
        snapshot.scan(&self.rest, |stored| {
            if passed == local.config.rounds.units_per_step {
                end = border_before(&stored);
                return ControlFlow::Break(());
            }
            passed += 1;
            let is_of_key = [EXPIRY_UNIT, ERASURE_UNIT, SEALED_MEMBERS_UNIT].contains(&&*stored.unit.name);
            found.extend((is_of_key || stored.unit.parts.iter().any(collect::concerns)).then_some(stored));
            ControlFlow::Continue(())
        })?;
        for stored in found {
            self.rest.start = border_before(&stored);
            self.next_member.take_if(|(at, _)| *at != self.rest.start);
            match &*stored.unit.name {
                EXPIRY_UNIT => self.visit_deadlines(&snapshot, &stored, local)?,
                ERASURE_UNIT => self.sweep(&stored, local)?,
                // That needs no round.
                SEALED_MEMBERS_UNIT if self.key_of_sealed_member.as_ref() != Some(&stored.key) => {
                    write(&stored.key, forget_unsealed, local)?;
                }
                SEALED_MEMBERS_UNIT => {}
                _ => self.visit(&snapshot, &stored, local)?,
            }
            if self.next_member.is_some() {
                self.units += local.config.rounds.units_per_step;
                return Ok(());
            }
        }
        (self.rest.start, self.units) = (end, self.units + passed);
        let has_expired_key = self.findings.deadline_ms.is_some_and(|at_ms| at_ms < local.now.unix_ms);
        self.findings.is_partial = self.work == Work::Survey && has_expired_key && !self.rest.is_empty();
        Ok(())
    }

    fn visit_deadlines(&mut self, snapshot: &Snapshot, stored: &StoredUnit, local: &Local) -> Result<(), Refusal> {
        let expiry = snapshot.load(stored, |_| true)?;
        let next_member = self.next_member.take();
        let (mut next_ms, horizon_ms) = (deadline_ms(&expiry), local.config.rounds.horizon.as_millis() as u64);
        if let Work::Expire(Settlement { before_ms, exposed, reported, short }) = &self.work
            && let Some(absent) = &self.absent
            && let Some(at_ms) = next_ms.filter(|at_ms| at_ms < before_ms)
        {
            let exposed = exposed.as_ref().map(|known| known.within(&Border::around_key(stored.position, &stored.key)));
            let was_passed = |known: &Knowledge, dot| dot == LONG_BEFORE || known.iter().any(|(_, it)| it.has(dot));
            let is_exposed = |dot| absent.may_have(dot) || exposed.as_ref().is_some_and(|it| was_passed(it, dot));
            let is_none_exposed = exposed.is_none() && absent.is_empty();
            let mut is_lacked = exposed.is_some();
            if is_none_exposed || !rests_on(&expiry, &is_exposed) {
                let from = next_member.as_ref().map_or(&[][..], |(_, member)| member);
                let written = local.replica.execute(&[&stored.key], Access::Upkeep, local.now, |keys, _| {
                    let (key, mut next) = (&mut *keys[0], None);
                    refuse_lost_records(key);
                    let passed = key.unit(EXPIRY_UNIT).map(|unit| passed_deadlines(unit, *before_ms));
                    let passed = passed.unwrap_or_default();
                    let has_all =
                        |known: &Knowledge| passed.iter().all(|dot| known.at(&border_before(stored)).has(*dot));
                    // A replica that is short of room may yet merge any write without the later ones. So it can lengthen the
                    // life of a key whose deadline it lacks, unless the key came with that.
                    let is_short = !short.iter().all(has_all);
                    let has_passed_everywhere = reported.iter().all(has_all)
                        && !(is_short
                            && key_rests_on(key, &|dot| dot == LONG_BEFORE || (dot.sequence > 0 && passed != [dot])));
                    is_lacked |= is_short;
                    if has_passed_everywhere && (is_none_exposed || !key_rests_on(key, &is_exposed)) {
                        // A dark cell may have made a key of the same name, with a longer life.
                        let spared_bytes = (is_lacked && from.is_empty())
                            .then(|| self.spared_bytes + stored.key.len() + content_bytes(key))
                            .filter(|bytes| *bytes <= self.spared_bytes_max);
                        self.spared_bytes = spared_bytes.unwrap_or(self.spared_bytes);
                        let settled_ms = before_ms.saturating_sub(spared_bytes.map_or(0, |_| horizon_ms));
                        // A key that is due at 0 does not tell its age.
                        if spared_bytes.is_none() || (1..settled_ms).contains(&at_ms) {
                            probe!("rounds: deleted an expired key");
                            next = delete_some_expired(key, settled_ms, from);
                            next.is_none().then(|| delete_expired(key, settled_ms));
                        }
                    }
                    (key.unit(EXPIRY_UNIT).and_then(deadline_ms), next)
                })?;
                next_ms = written.value.0;
                self.next_member = written.value.1.map(|member| (border_before(stored), member));
                if self.next_member.is_some() {
                    return Ok(());
                }
                // A key stays due while it waits for expired writes that have not come, and may have been lost.
                let has_deleted = written.dot.is_some() && next_ms != deadline_ms(&expiry);
                self.deletions += usize::from(has_deleted);
                self.given_up_keys += u64::from(has_deleted && is_lacked);
            }
        }
        if let Some(calendar) = &self.calendar {
            // One that a settlement has not freed is left to the walks.
            let is_new = |at_ms| at_ms >= self.settled_ms;
            next_ms.take_if(|at_ms| is_new(*at_ms) && calendar.note(stored.position, *at_ms));
        }
        if let Some(at_ms) = next_ms.filter(|at_ms| *at_ms < self.settled_ms) {
            self.findings.has_waiting_keys = true;
            next_ms = Some(at_ms.saturating_add(horizon_ms)).filter(|at_ms| *at_ms >= self.settled_ms);
        }
        earliest(&mut self.findings.deadline_ms, next_ms);
        self.expiry = Some((stored.key.clone(), expiry));
        Ok(())
    }

    /// No longer life can undo an erasure, so any walk sweeps, and none waits for a dark cell.
    fn sweep(&mut self, stored: &StoredUnit, local: &Local) -> Result<(), Refusal> {
        let from = self.next_member.as_ref().map_or(&[][..], |(_, member)| member);
        let next = write(&stored.key, |key| sweep_some(key, from), local)?;
        self.next_member = next.map(|member| (border_before(stored), member));
        Ok(())
    }

    fn visit(&mut self, snapshot: &Snapshot, stored: &StoredUnit, local: &Local) -> Result<(), Refusal> {
        let (needs_all, name) = (collect::concerns_all(&stored.unit), &stored.unit.name);
        let unit = snapshot.load(stored, |part| needs_all || collect::concerns(part))?;
        let closings = local.replica.closings_of(stored.position, &stored.key);
        let expiry = self.expiry.as_ref().filter(|(key, _)| *key == stored.key).map(|(_, expiry)| expiry);
        let is_retired = &|cell: &_| local.map().and_then(|map| map.cell(cell)).is_some_and(|cell| cell.is_retired());
        let is_sealed_key = self.sealed_key.as_ref() == Some(&stored.key);
        let due_ms = collect::due_at_ms(&unit, expiry, &closings, is_retired);
        let due_ms = due_ms.filter(|_| !(is_sealed_key && collect::waits_for_key_seal(&stored.unit)));
        if is_sealed(&unit) {
            let is_of_key = **name == *KEY_SEAL_UNIT;
            *(if is_of_key { &mut self.sealed_key } else { &mut self.key_of_sealed_member }) = Some(stored.key.clone());
        }
        self.findings.needs_old_closings |= collect::needs_old_closings(&unit, &closings);
        earliest(&mut self.findings.round_due_ms, due_ms);
        match &self.work {
            _ if due_ms.is_none_or(|due_ms| due_ms > local.now.unix_ms) => Ok(()),
            Work::Anchor { round } => write(&stored.key, |key| collect::anchor(key, name, *round, is_retired), local),
            Work::Review { round } => write(&stored.key, |key| collect::review(key, name, *round), local),
            Work::Fold { round, stable } => {
                // The closing has only what is known of the whole key.
                let stable = stable.least(&Border::around_key(stored.position, &stored.key));
                write(&stored.key, |key| collect::collect(key, name, *round, &stable), local)
            }
            Work::Survey | Work::Expire(_) => Ok(()),
        }
    }
}

pub(super) fn begin_pass(range: &Range, work: Work, settled_ms: u64, local: &Local) -> Box<Pass> {
    let rest = range.span();
    let findings = Findings { known: local.replica.published().knowledge.within(&rest), ..Findings::default() };
    let share_bytes = match &work {
        Work::Expire(Settlement { exposed, short, .. }) if exposed.is_some() || !short.is_empty() => {
            local.replica.bytes_in(range.stretch.positions()) / SPARED_SHARE
        }
        _ => 0,
    };
    let (absent, units, deletions, spared_bytes, stepped_at, expiry, next_member) = Default::default();
    Box::new(Pass {
        work,
        findings,
        absent,
        units,
        deletions,
        spared_bytes,
        spared_bytes_max: local.config.rounds.spared_bytes.max(share_bytes as usize),
        given_up_keys: 0,
        settled_ms,
        stepped_at,
        rest,
        places: None,
        calendar: None,
        expiry,
        sealed_key: None,
        key_of_sealed_member: None,
        next_member,
    })
}

fn content_bytes(key: &mut dyn Key) -> usize {
    let mut bytes = 0;
    key.scan(b"", &mut |unit| {
        bytes += unit.content_bytes();
        ControlFlow::Continue(())
    });
    bytes
}

fn write<T>(key: &[u8], change: impl FnOnce(&mut dyn Key) -> T, local: &Local) -> Result<T, Refusal> {
    let written = local.replica.execute(&[key], Access::Upkeep, local.now, |keys, _| {
        refuse_lost_records(keys[0]);
        change(keys[0])
    });
    Ok(written?.value)
}

fn border_before(stored: &StoredUnit) -> Border {
    Border::at(stored.position, &stored.key, &stored.unit.name)
}
