//! What a number's increments are worth, and which of them are in doubt.

use std::cell::OnceCell;

use cellmesh_crdt::{Closing, Dot, Unit, Vector, Version};
use smallvec::SmallVec;

use super::parts::{Fold, Item, Role, Run, is_number_part, number_parts};
use super::{Amount, Estate, Increment, Terms, Void, voids};
use crate::kind::Kind;
use crate::payload::Buffer;

/// The sum of the increments at one place, or `None` if none counts.
pub(crate) fn sum(unit: &Unit, place: &[u8], closings: &[Closing]) -> Option<Amount> {
    unit.parts.last().filter(|part| is_number_part(part))?;
    Number::read(unit, place, closings).counted().map(|(_, worth)| worth).reduce(|sum, worth| &sum + &worth)
}

/// The decoded increments at one place.
pub(crate) struct Number<'a> {
    pub(super) unit: &'a Unit,
    pub(super) place: Buffer,
    closings: &'a [Closing],
    pub(crate) runs: SmallVec<[Run<'a>; 2]>,
    pub(crate) folds: Vec<Fold<'a>>,
    pub(crate) anchors: Vec<Item<'a>>,
    has_cut: bool,
    has_stub: bool,
    has_void: bool,
    witnessed: OnceCell<Vector>,
}

impl<'a> Number<'a> {
    pub(crate) fn read(unit: &'a Unit, place: &[u8], closings: &'a [Closing]) -> Self {
        let (runs, folds, anchors, has_cut, has_stub, has_void, witnessed) = Default::default();
        let mut number = Self {
            unit,
            place: Buffer::from_slice(place),
            closings,
            runs,
            folds,
            anchors,
            has_cut,
            has_stub,
            has_void,
            witnessed,
        };
        for item in Item::at(unit, place, b"") {
            match item.role {
                Role::Run => number.runs.extend(Run::decode(item)),
                Role::Fold => number.folds.extend(Fold::decode(item)),
                Role::Anchor => number.anchors.push(item),
                Role::Cut => number.has_cut = true,
                Role::Stub => number.has_stub = true,
                Role::Void | Role::Pairing => number.has_void = true,
                Role::Mark | Role::Notch | Role::Pledge | Role::Rerun | Role::Tie | Role::Forfeit | Role::OwnStub => {}
            }
        }
        number
    }

    /// The worth of each run and fold that adds to the number.
    pub(crate) fn counted(&self) -> impl Iterator<Item = (&'a Version, Amount)> {
        let runs = self.unfolded_runs().filter_map(|run| Some((run.item.version, self.worth(run)?)));
        runs.chain(self.counted_folds().map(|fold| (fold.item.version, fold.total.clone())))
    }

    /// The runs that no counted fold has taken in.
    pub(super) fn unfolded_runs(&self) -> impl Iterator<Item = &Run<'a>> {
        let is_set_aside = |run: &Run| {
            let saw_it_begin = |fold| self.closing_of(fold).is_some_and(|closing| closing.known.has(run.first));
            self.counted_folds().any(|fold| run.round < fold.round && saw_it_begin(fold))
        };
        self.runs.iter().filter(move |run| !is_set_aside(run))
    }

    /// The worth of each run and fold that an old disk has put in doubt.
    pub(crate) fn doubted(&self) -> impl Iterator<Item = (&'a Version, Amount)> {
        let late_folds = self.folds.iter().filter(|fold| self.is_late(fold));
        let overtaken_folds = self.counted_folds().filter(|fold| self.has_stub || self.missed_a_closing(fold));
        let folds = late_folds.chain(overtaken_folds).map(|fold| (fold.item.version, fold.total.clone()));
        // A late run went on after a closing had taken it for ended.
        let is_late = |run: &&Run| self.missed(run.round, run.item.version.dot).any(|late| late.known.has(run.first));
        folds.chain(self.runs.iter().filter(is_late).filter_map(|run| Some((run.item.version, self.worth(run)?))))
    }

    /// Whether a deadline that covers these writes would take anything from the number.
    pub(crate) fn loses_to(&self, is_covered: impl Fn(Dot) -> bool) -> bool {
        let seen_by = |run: &Run, role| run.highest(role, self.unit).map(|cut| cut.seen_sequence);
        let pairings = self.voids().filter(|(item, _)| item.role == Role::Pairing).map(|(_, void)| void);
        self.counted().any(|(version, _)| is_covered(version.dot))
            || self.counted_anchors().any(|anchor| anchor.ends_with().any(&is_covered))
            || self.runs.iter().any(|run| {
                let mut points = run.all(Role::Mark, self.unit).chain(run.notches(self.unit));
                points.any(|point| Some(point.seen_sequence) > seen_by(run, Role::Cut) && is_covered(point.seen()))
            })
            || self.runs.iter().filter(|run| run.is_heir()).filter_map(|run| Estate::left_of(run, self)).any(|mut estate| estate.lose(&is_covered, self))
            || pairings.flat_map(Void::split).any(|void| {
                matches!(void.terms, Terms::WithRemovalOf(twin) if is_covered(twin.dot()) && self.holds_uncut(twin))
            })
    }

    pub(super) fn items(&self) -> impl Iterator<Item = Item<'a>> + use<'a> {
        Item::at(self.unit, &self.place, b"")
    }

    pub(crate) fn voids(&self) -> impl Iterator<Item = (Item<'a>, Void)> + use<'a> {
        let items = self.has_void.then(|| self.items()).into_iter().flatten();
        items.filter_map(|item| Some((item, Void::decode(&item)?)))
    }

    /// Whether the number shows that this write has arrived, even if it has been removed since.
    pub(super) fn has_had(&self, write: Increment) -> bool {
        let witnessed = || {
            // The twin of an addition to stock may lie in another purse.
            let purses = if Kind::of(self.unit) == Some(Kind::Stock) { number_parts(self.unit) } else { &[] };
            Vec::from_iter(self.items().chain(Item::all(purses)).flat_map(|item| item.witnessed())).into()
        };
        write.run_among(&self.runs).is_some() || self.witnessed.get_or_init(witnessed).has(write.dot())
    }

    /// Whether a write that has arrived was then deleted or replaced. Beside a fold, only a cut can show that.
    pub(crate) fn has_removed(&self, write: Increment) -> bool {
        !self.holds_uncut(write) && (self.folds.is_empty() || write.run_among(&self.runs).is_some())
    }

    fn holds_uncut(&self, write: Increment) -> bool {
        let is_uncut =
            |run: &Run| run.highest(Role::Cut, self.unit).is_none_or(|cut| cut.seen_sequence < write.sequence);
        write.run_among(&self.runs).is_some_and(is_uncut)
    }

    /// The last increment before each of the run's notches.
    pub(crate) fn notched(&self, run: &Run<'a>) -> impl Iterator<Item = Dot> + use<'a> {
        run.notches(self.unit).map(|notch| notch.seen())
    }

    /// What the run added beyond its highest cut, unless that cut had seen all of it or the rest is void.
    pub(crate) fn worth(&self, run: &Run) -> Option<Amount> {
        let cut = self.has_cut.then(|| run.highest(Role::Cut, self.unit)).flatten();
        match cut {
            _ if run.is_heir() => Estate::left_of(run, self)?.worth(),
            _ if self.has_void => {
                let worths = voids::counted_stretches(run, self).map(|(from, to)| &to.total - &from.total);
                worths.reduce(|sum, worth| &sum + &worth)
            }
            Some(cut) => (cut.seen_sequence < run.item.version.dot.sequence).then(|| &run.total - &cut.total),
            None => Some(run.total.clone()),
        }
    }

    /// At most one, if the rules of collection hold.
    pub(crate) fn counted_folds(&self) -> impl Iterator<Item = &Fold<'a>> {
        let is_anchored = |fold: &Fold| self.anchors.iter().any(|anchor| anchor.version.dot == fold.anchor);
        self.folds.iter().filter(move |fold| is_anchored(fold) && !self.is_late(fold))
    }

    /// The anchors of the counted folds.
    pub(crate) fn counted_anchors(&self) -> impl Iterator<Item = &Item<'a>> {
        self.anchors.iter().filter(|anchor| self.counted_folds().any(|fold| fold.anchor == anchor.version.dot))
    }

    /// The closing of the fold that rests on an anchor.
    pub(super) fn closing_over(&self, anchor: &Item) -> Option<&Closing> {
        self.closing_of(self.folds.iter().find(|fold| fold.anchor == anchor.version.dot)?)
    }

    fn is_late(&self, fold: &Fold) -> bool {
        self.missed(fold.round, fold.item.version.dot).next().is_some()
    }

    /// Whether the fold's own closing had not seen the closing of an earlier round.
    fn missed_a_closing(&self, fold: &Fold) -> bool {
        let mut earlier = self.closings.iter().filter(|old| old.round < fold.round && !old.is_summary());
        self.closing_of(fold).is_some_and(|own| earlier.any(|old| !own.known.has(old.dot)))
    }

    /// The closings of later rounds that had not seen this dot.
    fn missed(&self, round: u64, dot: Dot) -> impl Iterator<Item = &Closing> {
        let later = self.closings.iter().rev().take_while(move |closing| closing.round > round);
        later.filter(move |closing| !closing.known.has(dot))
    }

    /// The closing of the fold's round, or the summary that has taken its place.
    fn closing_of(&self, fold: &Fold) -> Option<&Closing> {
        let summary = self.closings.iter().rfind(|closing| closing.round > fold.round && closing.is_summary());
        summary.or_else(|| self.closings.iter().find(|closing| closing.round == fold.round))
    }
}
