//! The increments of a number that has come [back from a backup](crate::revival).
//!
//! They come back as one run, which is never extended. Its *estate* lists the deleted runs that it stands for, each as a
//! *legacy*. A dark cell's assignment or deadline names only those, and so takes just what it had seen of them.
//!
//! The deletion has left cuts on the same runs. So a cut counts only if it was seen by a *rival*: an assignment that stands
//! beside the estate. A rival or a deadline that is deleted at its end leaves a *forfeit*, which says what it had taken.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Dot, Key, Unit, Vector};
use serde::{Deserialize, Serialize};

use super::parts::{Cut, Item, Role, Run, parts_under};
use super::write::{Edits, edit};
use super::{Amount, Number, Point, voids};
use crate::entry::Entry;
use crate::{payload, value};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Estate {
    /// The time of the assignment that the increments were on. Of concurrent estates, that of the later backup counts.
    assigned_ms: u64,
    /// The first sequence number of the command that brought it back, whose assignments are no rivals.
    since: u64,
    legacies: Vec<Legacy>,
}

/// A stretch of a deleted run, or a fold.
#[derive(Serialize, Deserialize)]
struct Legacy {
    /// The run's first dot, or the fold's anchor.
    run: Dot,
    round: u64,
    from: Point,
    to: Point,
    /// The writes by which a cell may know it instead: the runs of earlier undeletes, and the closings of rounds that may have
    /// folded it.
    heirs: Vec<Dot>,
    /// Whether every replica has seen it.
    is_stable: bool,
}

impl Legacy {
    fn whole(run: Dot, round: u64, total: Amount) -> Self {
        let to = Point { sequence: run.sequence, total };
        Self { run, round, from: Point::default(), to, heirs: Vec::new(), is_stable: true }
    }

    /// One with no increments, whose heirs are the resets that the backup had seen. Release 0.7.0 passes over it.
    fn of_resets(number: &Number) -> Option<Self> {
        let stubs = number.items().filter(|item| matches!(item.role, Role::Stub | Role::OwnStub));
        let resets = stubs.flat_map(|stub| stub.witnessed()).collect::<Vector>();
        let (run, from, to) = (resets.dots().next()?, Point::default(), Point::default());
        Some(Self { run, round: 0, from, to, heirs: resets.dots().collect(), is_stable: true })
    }

    fn is_of_resets(&self) -> bool {
        self.to.sequence == 0
    }

    fn is_left(&self) -> bool {
        self.from.sequence < self.to.sequence
    }

    fn lose_up_to(&mut self, point: Point) {
        if point.sequence > self.from.sequence {
            self.from = if point.sequence < self.to.sequence { point } else { self.to.clone() };
        }
    }

    /// Takes the chosen writes out, as far as one of the points tells their worth.
    fn lose(&mut self, is_chosen: impl Fn(Dot) -> bool, points: &[(Dot, Cut)]) {
        let last = Dot { sequence: self.to.sequence, ..self.run };
        if is_chosen(last) || self.heirs.iter().copied().any(&is_chosen) {
            return self.lose_up_to(self.to.clone());
        }
        let chosen =
            points.iter().map(|(_, point)| point).filter(|point| point.run == self.run && is_chosen(point.seen()));
        if let Some(point) = chosen.max_by_key(|point| point.seen_sequence) {
            self.lose_up_to(Point { sequence: point.seen_sequence, total: point.total.clone() });
        }
    }
}

impl Estate {
    /// For all the increments that a number counts, if there are any.
    pub(crate) fn of(number: &Number, assigned_ms: u64) -> Option<Self> {
        let mut legacies =
            Vec::from_iter(number.counted_folds().map(|it| Legacy::whole(it.anchor, it.round, it.total.clone())));
        for run in number.unfolded_runs() {
            if run.is_heir() {
                let left = Self::left_of(run, number).into_iter().flat_map(|estate| estate.legacies);
                legacies.extend(left.map(|it| Legacy { heirs: [&it.heirs[..], &[run.first]].concat(), ..it }));
                continue;
            }
            let legacy =
                |(from, to)| Legacy { run: run.first, round: run.round, from, to, heirs: Vec::new(), is_stable: false };
            legacies.extend(voids::counted_stretches(run, number).map(legacy));
        }
        legacies.retain(Legacy::is_left);
        legacies.first()?;
        legacies.extend(Legacy::of_resets(number));
        Some(Self { assigned_ms, since: 0, legacies })
    }

    /// Writes it as a run. The command's earlier writes began at this sequence number.
    pub(crate) fn put(mut self, key: &mut dyn Key, unit_name: &[u8], place: &[u8], since: u64) {
        let (actor, round, no_unit) = (key.actor(), key.round(), Unit::default());
        let unit = key.unit(unit_name).unwrap_or(&no_unit);
        let mut names = (0..=u16::MAX).map(|slot| Run::part_name(place, actor, slot));
        let Some(name) = names.find(|name| unit.find(name).is_err()) else { return };
        // An erased unit gets its cuts and its stub only with its next change.
        key.remove(unit_name, &name);
        let (closings, unit) = (key.closings(), key.unit(unit_name).unwrap_or(&no_unit));
        let resets = self.legacies.pop_if(|legacy| legacy.is_of_resets());
        self.leave_out_stored(&Number::read(unit, place, &closings));
        if self.legacies.is_empty() {
            return;
        }
        let items = Vec::from_iter(Item::at(unit, place, b""));
        // A round clears away what a deletion has left only once every replica has seen that.
        let has_stub = items.iter().any(|item| item.role == Role::Stub);
        let witnessed: Vector = items.iter().flat_map(Item::witnessed).collect();
        for legacy in &mut self.legacies {
            let last = Dot { sequence: legacy.to.sequence, ..legacy.run };
            legacy.is_stable |= !has_stub || !witnessed.has(last);
            // Every replica had it when a later round closed, and may since have seen only a fold.
            for closing in closings.iter().filter(|closing| closing.round > legacy.round && closing.known.has(last)) {
                legacy.is_stable = true;
                legacy.heirs.push(closing.dot);
            }
        }
        // A dark cell deletes the cuts on its own ended runs as it goes on counting. Copies outlive that, and tell what rivals had seen.
        let is_needed = |cut: &Cut| cut.run.actor != actor && self.legacies.iter().any(|it| it.run == cut.run);
        let needed =
            items.iter().copied().filter_map(Cut::decode).filter(|it| it.item.role == Role::Cut && is_needed(it));
        let copy = |name: &Blob| Some((name.clone(), Cut::carried_over(&unit.parts[unit.find(name).ok()?])?));
        let copies = BTreeMap::from_iter(needed.filter_map(|cut| copy(cut.item.part)));
        copies.into_iter().for_each(|(name, payload)| key.put(unit_name, &name, 0, payload));
        self.legacies.extend(resets);
        self.since = since;
        let run = Run::payload(round, Dot::pending(actor), &self.worth().unwrap_or_default());
        key.put(unit_name, &name, 0, Blob::new(&payload::join(&[&run, &payload::encode(&self)])));
    }

    /// Leaves out the increments that the deletion had not seen, since their runs still count them.
    fn leave_out_stored(&mut self, number: &Number) {
        for run in number.unfolded_runs() {
            let cut = run.highest(Role::Cut, number.unit);
            let end = cut.map(|cut| Point { sequence: cut.seen_sequence, total: cut.total }).unwrap_or_default();
            let longer = self.legacies.iter_mut().filter(|it| it.run == run.first && it.to.sequence > end.sequence);
            longer.for_each(|legacy| legacy.to = end.clone());
        }
        self.legacies.retain(Legacy::is_left);
    }

    fn decode(run: &Run) -> Option<Self> {
        run.is_heir().then(|| postcard::from_bytes(run.estate).ok())?
    }

    fn all<'n, 'a>(number: &'n Number<'a>) -> impl Iterator<Item = (&'n Run<'a>, Self)> {
        number.runs.iter().filter_map(|run| Some((run, Self::decode(run)?)))
    }

    /// What no rival or forfeit has taken of a run's estate, unless another counts in its place.
    pub(super) fn left_of(run: &Run, number: &Number) -> Option<Self> {
        let reach = |estate: &Self| estate.legacies.iter().map(|it| u128::from(it.to.sequence)).sum::<u128>();
        let (winner, mut estate) = Self::all(number).max_by_key(|(run, it)| (it.assigned_ms, reach(it), run.first))?;
        (winner.first == run.first).then_some(())?;
        for points in number.unit.versions(&run.cut_name(Role::Forfeit)).iter().filter_map(payload::decode::<Vec<_>>) {
            estate.legacies.iter_mut().zip(points).for_each(|(legacy, point)| legacy.lose_up_to(point));
        }
        estate.lose_to(&rivals(number), run.first, number);
        Some(estate)
    }

    fn lose_to(&mut self, rivals: &[Dot], heir: Dot, number: &Number) {
        if !rivals.is_empty() {
            let resets = self.legacies.iter().filter(|legacy| legacy.is_of_resets()).flat_map(|it| &it.heirs);
            let (seen, points) = (seen_by(rivals, heir, &resets.copied().collect(), number), points(number));
            for legacy in &mut self.legacies {
                let is_stable = legacy.is_stable;
                legacy.lose(|dot| is_stable || seen.has(dot), &points);
            }
        }
    }

    /// Takes out what the rivals of an expired number had seen. Deleting that number replaces their stubs and cuts.
    pub(crate) fn lose_to_survivors(&mut self, entry: &mut Entry, unit_name: &[u8], place: &[u8]) {
        let rivals = entry.unit(unit_name).map(|unit| value::replacers(unit, place)).unwrap_or_default();
        let heir = Dot::pending(entry.actor());
        if let Some(unit) = entry.stored_unit(unit_name) {
            self.lose_to(&rivals, heir, &Number::read(unit, place, &[]));
        }
    }

    pub(super) fn worth(&self) -> Option<Amount> {
        let left = self.legacies.iter().filter(|legacy| legacy.is_left());
        left.map(|legacy| &legacy.to.total - &legacy.from.total).reduce(|sum, worth| &sum + &worth)
    }

    /// Takes out the writes that a deadline covers, and says whether there were any.
    pub(super) fn lose(&mut self, is_covered: impl Fn(Dot) -> bool, number: &Number) -> bool {
        let (before, points) = (self.starts(), points(number));
        self.legacies.iter_mut().for_each(|legacy| legacy.lose(&is_covered, &points));
        self.starts() != before
    }

    fn starts(&self) -> Vec<Point> {
        self.legacies.iter().map(|legacy| legacy.from.clone()).collect()
    }
}

/// Each with the write that made it. One that was carried over counts as that write's and as its originals.
fn points<'a>(number: &Number<'a>) -> Vec<(Dot, Cut<'a>)> {
    let with_originals = |cut: Cut<'a>| {
        let originals = cut.originals().into_iter().filter(|(reset, ..)| *reset != cut.item.version.dot);
        let originals = originals.map(|(reset, seen_sequence, total)| (reset, Cut { seen_sequence, total, ..cut }));
        Vec::from_iter(originals.chain([(cut.item.version.dot, cut.clone())]))
    };
    number.items().filter_map(Cut::decode).flat_map(with_originals).collect()
}

/// Tells the writes of the commands that brought the number back.
fn is_of_revival(number: &Number) -> impl Fn(Dot) -> bool {
    let revivals =
        Vec::from_iter(Estate::all(number).map(|(run, it)| Dot { sequence: it.since, ..run.first }..=run.first));
    move |dot| revivals.iter().any(|dots| dots.contains(&dot))
}

fn rivals(number: &Number) -> Vec<Dot> {
    let is_of_revival = is_of_revival(number);
    let mut rivals = value::replacers(number.unit, &number.place);
    rivals.retain(|dot| !is_of_revival(*dot));
    rivals
}

/// The last of each actor's writes to the number that the rivals had seen. A stub that knows of the heir is later than they are.
///
/// An [overtaken](super::stubs) reset counts as theirs if their own lists are full, since no stub then tells whether they had seen it.
/// But a list that reaches back to the backup's resets has left off only earlier ones.
fn seen_by(rivals: &[Dot], heir: Dot, backup: &Vector, number: &Number) -> Vector {
    let is_of_revival = is_of_revival(number);
    let stubs = number.items().filter(|item| item.role == Role::Stub && !is_of_revival(item.version.dot));
    let stubs = stubs.map(|stub| stub.witnessed().collect::<Vector>());
    let stubs = Vec::from_iter(stubs.filter(|stub| !stub.has(heir) && rivals.iter().any(|rival| stub.has(*rival))));
    let overtaken = super::stubs::overtaken(number.unit, &number.place);
    let has_gap = |stub: &Vector| super::stubs::is_full(stub) && !stub.dots().any(|reset| backup.has(reset));
    let is_unknown = stubs.iter().any(has_gap) || rivals.iter().any(|rival| overtaken.has(*rival));
    let assumed = is_unknown.then_some(&overtaken);
    let seen = stubs.iter().chain(assumed).fold(Vector::from_iter(rivals.iter().copied()), |seen, it| seen.join(it));
    let cuts = points(number).into_iter().filter(|(reset, _)| seen.has(*reset));
    cuts.map(|(_, cut)| cut.seen()).chain(seen.dots()).collect()
}

/// Notes what the estates at and under a place have lost, before their rivals and deadlines are deleted.
pub(crate) fn forfeit(key: &mut dyn Key, unit_name: &[u8], place: &[u8], has_ended: impl Fn(&[u8], Dot) -> bool) {
    edit(key, unit_name, |unit, _| {
        let (mut edits, runs) = (Edits::default(), Item::all(parts_under(&unit.parts, place)).filter_map(Run::decode));
        for run in runs.filter(|run| run.is_heir() && run.item.place.starts_with(place)) {
            let (number, name) = (Number::read(unit, run.item.place, &[]), run.cut_name(Role::Forfeit));
            let Some((whole, mut left)) = Estate::decode(&run).zip(Estate::left_of(&run, &number)) else { continue };
            left.lose(|dot| has_ended(run.item.place, dot), &number);
            let lost = payload::encode(&left.starts());
            if left.starts() != whole.starts() && unit.versions(&name).iter().all(|it| it.payload != lost) {
                edits.puts.insert(name, lost);
            }
        }
        edits
    });
}

/// Has a value that comes back with no increments replace those that another cell brings back from an older backup.
pub(crate) fn renew_stubs(key: &mut dyn Key, unit_name: &[u8]) {
    edit(key, unit_name, |unit, _| {
        let mut edits = Edits::default();
        for stub in Item::all(super::number_parts(unit)).filter(|item| item.role == Role::Stub) {
            if !Item::at(unit, stub.place, b"").any(|item| matches!(item.role, Role::Run | Role::Fold)) {
                edits.leave_stub(stub.place);
            }
        }
        edits
    });
}
