//! Where an expired stretch of a run ends.
//!
//! A counter that starts anew goes on with its old run, so that a rate limit does not gain a run for each window. A
//! *notch* notes the run's total at that point. It counts as a cut for as long as the write that it notes has ended.
//!
//! A longer life may need any notch, but a run keeps only its first few and its last two. So whoever sets a deadline on
//! a run with that many writes the notch that it needs again, and it then arrives together with the deadline.

use cellmesh_crdt::{Blob, Dot, Key, Unit, Version};
use itertools::Itertools;

use super::Amount;
use super::parts::{Cut, Item, Role, Run, number_parts};
use super::write::{Edits, edit, runs};
use crate::payload::{self, Buffer};

/// How many of a run's first notches stay.
const KEPT: usize = 3;

/// From this many on, the next notch may be one that goes.
const CROWDED: usize = KEPT - 1;

impl<'a> Run<'a> {
    /// This run's notches, in their order.
    pub(super) fn notches(&self, unit: &'a Unit) -> impl Iterator<Item = Cut<'a>> + use<'a> {
        let items = Item::at(unit, self.item.place, &self.id());
        items.filter(|item| item.role == Role::Notch).filter_map(Cut::decode)
    }

    /// The name and payload of a notch at this point of the run, or else at its present state.
    pub(super) fn notch(&self, at: Option<&Cut>) -> (Buffer, Blob) {
        self.point(Role::Notch, at)
    }

    /// The same for any role whose parts are named by a point of their run.
    pub(super) fn point(&self, role: Role, at: Option<&Cut>) -> (Buffer, Blob) {
        let (sequence, payload) = match at {
            Some(at) => (at.seen_sequence, at.item.version.payload.clone()),
            None => (self.item.version.dot.sequence, self.cut(Role::Cut).1),
        };
        (role.part_name(self.item.place, &payload::join(&[&self.id(), &sequence.to_be_bytes()])), payload)
    }

    /// The notches that a new one takes the place of.
    pub(super) fn spare_notches(&self, unit: &'a Unit) -> impl Iterator<Item = Blob> + use<'a> {
        self.notches(unit)
            .map(|notch| notch.item.part.clone())
            .dedup()
            .skip(KEPT)
            .tuple_windows()
            .map(|(spare, _)| spare)
    }

    /// The last mark or notch that notes a write which has ended.
    fn last_ended(&self, unit: &'a Unit, has_ended: impl Fn(Dot) -> bool) -> Option<Cut<'a>> {
        let points = self.all(Role::Mark, unit).chain(self.notches(unit));
        points.filter(|point| has_ended(point.seen())).max_by_key(|point| point.seen_sequence)
    }

    fn is_crowded(&self, unit: &Unit) -> bool {
        self.notches(unit).nth(CROWDED - 1).is_some()
    }
}

/// What each run still counts from the windows whose writes these are, if it ran through several.
pub(crate) fn counts_of_windows(unit: &Unit, is_among: impl Fn(Dot) -> bool) -> Vec<(&Version, Amount)> {
    let count_of = |run: Run<'_>| {
        let cut = run.highest(Role::Cut, unit);
        let is_uncut = |notch: &Cut| cut.as_ref().is_none_or(|cut| cut.seen_sequence < notch.seen_sequence);
        let ends = run.notches(unit).filter(|notch| is_uncut(notch) && is_among(notch.seen()));
        let last = ends.dedup_by(|one, next| one.seen_sequence == next.seen_sequence).skip(1).last()?;
        Some(cut.map_or_else(|| last.total.clone(), |cut| &last.total - &cut.total))
    };
    runs(unit).filter_map(|run| Some((run.item.version, count_of(run)?))).collect()
}

/// Whether the unit has an anchor, or a run with many notches.
pub(crate) fn is_watched(unit: &Unit) -> bool {
    let count = |role| Item::all(number_parts(unit)).filter(|item| item.role == role).count();
    count(Role::Anchor) > 0 || count(Role::Notch) >= CROWDED
}

/// Writes the notches that a deadline which is being set would lack, were it to overrule later lapses.
pub(crate) fn renew_notches(key: &mut dyn Key, unit_name: &[u8], has_ended: impl Fn(Dot) -> bool) {
    edit(key, unit_name, |unit, _| {
        let ties = super::Ties::read(unit);
        let has_ended = |dot| has_ended(ties.fate(dot));
        let notch = |run: Run| match has_ended(run.item.version.dot) {
            true => Some(run.notch(None)),
            false => run.last_ended(unit, has_ended).map(|point| run.notch(Some(&point))),
        };
        Edits { puts: runs(unit).filter(|run| run.is_crowded(unit)).filter_map(notch).collect(), ..Edits::default() }
    });
}
