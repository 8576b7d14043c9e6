//! What a cell's clients have been shown of one range, and so what each request needs wherever it runs.
//!
//! An answer shows only its own keys, and no more of them than its replica had reported when they last changed. That report is a
//! *sighting*, and becomes those keys' *floor*. What may have been shown of any key is the range's *base*.
//!
//! - The base and a key's floors together cover all that was shown of the key.
//! - They only rise, but for a [loss](Floors::waive), whose witnesses are ended first, and when the cell's own replica has
//!   all that was shown and takes the range over.
//! - An old sighting is *folded* into the base. That is always safe, and only makes more keys need it.
//!
//! While one replica gives all the answers, nobody asks for a floor. So answers are only listed, and sorted by key when somebody does.

use std::cell::{Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug, Chore};
use cellmesh_crdt::{Knowledge, Position, Spans, Vector};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;
use itertools::{Either, Itertools};
use smallvec::SmallVec;

use super::ledger::{Loss, Stamp};
use super::link::{LinkForwarder, OWN_LINK};
use super::place::Place;
use crate::config::steering::FLOOR_LIFE;

/// With more than these, the older half of the sightings is folded.
const SIGHTINGS_MAX: usize = 1024;
const KEYS_MAX: usize = 16_384;
const UNSORTED_MAX: usize = 4 * KEYS_MAX;
/// With fewer than these, none is folded for its age.
const SIGHTINGS_FEW: usize = 64;
/// A floor crosses with each request that needs it, and the base only once.
pub(super) const DOTS_MAX: usize = 32;
/// A need names up to this many keys one by one.
const KEYS_NAMED_MAX: usize = 16;
/// Reading ahead can cut a replica's knowledge into thousands of stretches. A sighting is then only of its answer's keys.
const STRETCHES_MAX: usize = 8;
/// A base of more stretches is not compared with each new report.
const STRETCHES_COMPARED_MAX: usize = 64;

/// A request has this many sightings compared with what its replica has.
const COMPARED_MAX: usize = 4;

const NO_LINK: u64 = OWN_LINK - 1;

type SightingId = u64;

/// What a replica was known to have of the range when it gave some answers.
#[derive(Clone, Debug)]
struct Sighting {
    id: SightingId,
    /// Its entries beyond the base.
    known: Entries,
    /// The link that it came over, and when.
    link: u64,
    at: Duration,
    /// Without this, no later answer may share it.
    extent: Option<Extent>,
}

/// Most sightings are the same all over their range, and then take one small allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Entries {
    Even(Stretch, Vector),
    Uneven(Knowledge),
}

impl Entries {
    /// What is shown beyond the base.
    #[inline]
    fn of(shown: &Knowledge, base: &Knowledge, stretch: Stretch) -> Self {
        let span = stretch.span();
        match (shown.even_over(&span), base.even_over(&span)) {
            (Some(shown), Some(base)) => Self::Even(stretch, shown.lacked_by(base)),
            (Some(shown), None) if base.stretch_count_over(&span) == 0 => Self::Even(stretch, shown.clone()),
            _ => Self::Uneven(shown.within(&span).beyond(base)),
        }
    }

    /// How many actors it names at most in one place.
    fn width(&self) -> usize {
        match self {
            Self::Even(_, vector) => vector.len(),
            Self::Uneven(known) => known.iter().map(|(_, vector)| vector.len()).max().unwrap_or(0),
        }
    }

    /// Joins in the part that lies in the stretch.
    fn add_to(&self, all: &mut Knowledge, stretch: Stretch) {
        match self {
            Self::Even(its, vector) if its.start <= stretch.end && stretch.start <= its.end => {
                all.raise(
                    &Stretch { start: its.start.max(stretch.start), end: its.end.min(stretch.end) }.span(),
                    vector,
                );
            }
            Self::Even(..) => {}
            Self::Uneven(known) => all.join(&known.within(&stretch.span())),
        }
    }

    fn lie_in(&self, shown: &Knowledge) -> bool {
        match self {
            Self::Even(stretch, vector) => shown.covers(&stretch.span(), vector),
            Self::Uneven(known) => shown.covers_all(known),
        }
    }

    fn within(&self, stretch: Stretch) -> Knowledge {
        let mut part = Knowledge::default();
        self.add_to(&mut part, stretch);
        part
    }
}

/// How far a sighting of the whole range goes on its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Extent {
    /// It has all the reports up to this one.
    report: Stamp,
    /// It has every change up to this place in the replica's log.
    date: Option<Lsn>,
}

impl Extent {
    /// Whether it has all that an answer can show, whose link has come this far.
    fn covers(self, present: Self, as_of: Option<Lsn>) -> bool {
        self.report == present.report || as_of.is_some_and(|as_of| Some(as_of) <= self.date)
    }
}

/// What is known of whether a link's peer has the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Footing {
    Has,
    /// By the reports up to this one.
    MayLack(Stamp),
}

/// The first sighting that a link's peer may lack, by its reports up to one.
#[derive(Clone, Copy, Debug, Default)]
struct Lack {
    first: SightingId,
    compared_at: Option<Stamp>,
}

type Line = VecDeque<(SightingId, Extent)>;
type FloorIds = SmallVec<[SightingId; 2]>;

/// The floors by key.
#[derive(Clone, Debug, Default)]
struct Index {
    keys: BTreeMap<Place, FloorIds>,
    /// Whether any of those has ever been more than one position.
    has_tags: bool,
    /// The answers that have yet to go into them.
    unsorted: Vec<(Place, SightingId)>,
    /// The join of the sightings up to `top_id`.
    top: Knowledge,
    top_id: SightingId,
}

impl Index {
    /// Of a key's sightings on one link, the later has all that the earlier has. So it keeps one for each link.
    fn sort(&mut self, sightings: &VecDeque<Sighting>) {
        let line_of = |id: SightingId| Some(sighting(sightings, id).link).filter(|link| *link != NO_LINK);
        for (place, new) in self.unsorted.drain(..) {
            self.has_tags |= place.stretch.start < place.stretch.end;
            let floors = self.keys.entry(place).or_default();
            let is_in_line = |old: SightingId| old == new || line_of(old).is_some_and(|it| Some(it) == line_of(new));
            match floors.iter_mut().find(|old| is_in_line(**old)) {
                Some(old) => *old = new.max(*old),
                None => floors.push(new),
            }
        }
    }

    fn raise_top(&mut self, sightings: &VecDeque<Sighting>) -> &mut Knowledge {
        // The last has most, so the others seldom change anything.
        for sighting in sightings.iter().rev().take_while(|it| it.id > self.top_id) {
            sighting.known.add_to(&mut self.top, Stretch::RING);
        }
        self.top_id = sightings.back().map_or(self.top_id, |last| last.id);
        &mut self.top
    }

    /// The keys and tags that meet a stretch, each with its floors.
    fn meeting(&self, stretch: Stretch) -> impl Iterator<Item = (&Place, &FloorIds)> {
        if stretch.start == stretch.end && !self.has_tags {
            return Either::Left(self.keys.get_key_value(&Place::at(stretch.start)).into_iter());
        }
        let near = Place::near(stretch).flat_map(|near| self.keys.range(near));
        Either::Right(near.filter(move |(place, _)| place.meets(stretch)))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Floors {
    base: Knowledge,
    /// It changes with the base.
    edition: u64,
    /// The link whose reports made all its last changes, and the edition before those. That link's peer needs no later one.
    spared: Option<(u64, u64)>,
    /// Oldest first.
    sightings: VecDeque<Sighting>,
    /// For each link that any came over, those that have an extent. Both their ids and their extents rise.
    lines: SmallVec<[(u64, Line); 1]>,
    index: RefCell<Index>,
    /// By link: how far the base goes on it, and whether its peer has the base.
    folded: SmallVec<[(u64, Extent); 3]>,
    footings: SmallVec<[(u64, Footing); 3]>,
    lacks: SmallVec<[(u64, Lack); 3]>,
    /// The link and the time of the youngest sighting in the base.
    last_folded: Option<(u64, Duration)>,
    last_id: SightingId,
}

impl Floors {
    pub fn with_base(base: Knowledge, edition: u64) -> Self {
        Self { base, edition, ..Self::default() }
    }

    pub fn base(&self) -> &Knowledge {
        &self.base
    }

    /// Any key may have shown this.
    pub fn raise_base(&mut self, shown: &Knowledge, edition: u64) {
        self.raise_base_from(NO_LINK, shown, edition);
    }

    /// The same for what this link has reported, and so has.
    fn raise_base_from(&mut self, link: u64, shown: &Knowledge, edition: u64) {
        if !self.base.covers_all(shown) {
            let had_base = self.base.is_empty() || find(&self.footings, link) == Some(Footing::Has);
            self.base.join(shown);
            let before = std::mem::replace(&mut self.edition, edition);
            self.spared = self.spared.filter(|(its, _)| *its == link).or((before != 0).then_some((link, before)));
            self.footings.clear();
            self.footings.extend(had_base.then_some((link, Footing::Has)));
        }
    }

    /// The edition of the base, or 0 if the link's peer is known to have it.
    #[inline]
    pub fn base_lacked<W>(&mut self, link: &LinkForwarder<W>) -> u64 {
        let is_long = self.base.stretch_count() > STRETCHES_COMPARED_MAX;
        let footing = match find(&self.footings, link.facts.id) {
            _ if self.base.is_empty() || planted::on(Bug::StaleSessionRead) => Footing::Has,
            Some(known @ Footing::MayLack(report)) if is_long || report == link.last_report => known,
            Some(Footing::Has) => Footing::Has,
            _ => {
                let has_it = link.shown.covers_all(&self.base);
                let footing = if has_it { Footing::Has } else { Footing::MayLack(link.last_report) };
                put(&mut self.footings, link.facts.id, footing);
                footing
            }
        };
        if footing == Footing::Has { 0 } else { self.edition_for(link.facts.id) }
    }

    fn edition_for(&self, link: u64) -> u64 {
        self.spared.filter(|(its, _)| *its == link).map_or(self.edition, |(_, edition)| edition)
    }

    /// A replica is known to have more than it has reported.
    pub fn compare_again(&mut self) {
        self.footings.retain(|(_, footing)| *footing == Footing::Has);
    }

    /// Notes an answer at a place in this range. With `as_of`, its keys have not changed since that place in the replica's log.
    #[inline]
    pub fn note<W>(
        &mut self,
        (place, range): (Place, Stretch),
        (link, as_of): (&LinkForwarder<W>, Option<Lsn>),
        edition: u64,
        now: Duration,
    ) {
        let (id, present) = (link.facts.id, Extent { report: link.last_report, date: link.date_of(range) });
        if find(&self.folded, id).is_some_and(|folded| folded.covers(present, as_of)) {
            return;
        }
        let falls_short = |(_, extent): &(SightingId, Extent)| !extent.covers(present, as_of);
        let line = self.lines.iter().find(|(link, _)| *link == id).map(|(_, line)| line);
        // Most keys have not changed for long, or have just now.
        let oldest = line
            .filter(|line| !line.back().is_none_or(falls_short))
            .map(|line| line[if falls_short(&line[0]) { line.partition_point(falls_short) } else { 0 }].0);
        if let Some(sighting) = oldest.or_else(|| self.sight((place, range), (link, present), edition, now)) {
            self.index.get_mut().unsorted.push((place, sighting));
        }
        let is_old = |sighting: &Sighting| now >= sighting.at + FLOOR_LIFE;
        let Index { keys, unsorted, .. } = self.index.get_mut();
        let is_full = self.sightings.len() > SIGHTINGS_MAX || keys.len() > KEYS_MAX || unsorted.len() > UNSORTED_MAX;
        if is_full || (self.sightings.len() > SIGHTINGS_FEW && is_old(&self.sightings[self.sightings.len() / 2])) {
            self.fold(self.sightings.len().div_ceil(2), edition);
        }
    }

    /// Returns a sighting of all that the link has reported, unless the base has that.
    fn sight<W>(
        &mut self,
        (place, range): (Place, Stretch),
        (link, present): (&LinkForwarder<W>, Extent),
        edition: u64,
        now: Duration,
    ) -> Option<SightingId> {
        let (shown, link) = (&link.shown, link.facts.id);
        let is_whole = shown.stretches_over(range.span()).nth(STRETCHES_MAX).is_none();
        let known = Entries::of(shown, &self.base, if is_whole { range } else { place.within(range) });
        let extent = is_whole.then_some(present);
        if !(1..=DOTS_MAX).contains(&known.width()) || (place.is_wide && is_whole) {
            self.last_folded = if known.width() > 0 { Some((link, now)) } else { self.last_folded };
            self.raise_base_from(link, &known.within(range), edition);
            extent.into_iter().for_each(|extent| put(&mut self.folded, link, extent));
            return None;
        }
        let last = self.lines.iter_mut().find(|(its, _)| *its == link).and_then(|(_, line)| line.back_mut());
        if let Some((id, its)) = last.filter(|(id, _)| is_whole && sighting(&self.sightings, *id).known == known) {
            let index = (*id - self.sightings[0].id) as usize;
            (*its, self.sightings[index].extent) = (present, extent);
            return Some(*id);
        }
        self.last_id += 1;
        self.sightings.push_back(Sighting { id: self.last_id, known, link, at: now, extent });
        self.add_to_line(self.sightings.len() - 1);
        Some(self.last_id)
    }

    fn add_to_line(&mut self, index: usize) {
        let Sighting { id, link, extent, .. } = self.sightings[index];
        let line = self.lines.iter().position(|(its, _)| *its == link).unwrap_or_else(|| {
            self.lines.push((link, VecDeque::new()));
            self.lines.len() - 1
        });
        self.lines[line].1.extend(extent.map(|extent| (id, extent)));
    }

    fn draw_lines(&mut self) {
        self.lines.clear();
        (0..self.sightings.len()).for_each(|index| self.add_to_line(index));
    }

    /// Folds this many of the oldest sightings.
    #[cold]
    fn fold(&mut self, count: usize, edition: u64) {
        let mut known = Knowledge::default();
        let source = self.sightings.range(..count).map(|it| it.link).all_equal_value().unwrap_or(NO_LINK);
        for Sighting { known: its, link, extent, .. } in self.sightings.drain(..count).rev() {
            its.add_to(&mut known, Stretch::RING);
            let is_later = |extent: &Extent| find(&self.folded, link).is_none_or(|it| it.report < extent.report);
            extent.filter(is_later).into_iter().for_each(|extent| put(&mut self.folded, link, extent));
        }
        // Only a link in use is compared, so this forgets those that had ended before.
        self.folded.retain(|(link, _)| {
            *link == source || find(&self.footings, *link).is_some() || find(&self.lacks, *link).is_some()
        });
        self.raise_base_from(source, &known, edition);
        self.draw_lines();
        let first = self.sightings.front().map_or(SightingId::MAX, |it| it.id);
        let index = self.index.get_mut();
        index.top = index.top.beyond(&self.base);
        index.unsorted.retain(|(_, id)| *id >= first);
        index.keys.retain(|_, floors| {
            floors.retain(|id| *id >= first);
            !floors.is_empty()
        });
    }

    #[inline]
    fn index(&self) -> Ref<'_, Index> {
        self.index.borrow_mut().sort(&self.sightings);
        self.index.borrow()
    }

    /// What may have been shown in a stretch beyond the base.
    pub fn over(&self, stretch: Stretch) -> Knowledge {
        self.join_over(stretch, |_| true)
    }

    /// The same, less most of what the link's peer is known to have.
    #[inline]
    pub fn lacked_over(&self, stretch: Stretch, link: u64) -> Knowledge {
        let Some(first) = self.first_lacked(link) else { return Knowledge::default() };
        self.join_over(stretch, |id| id >= first && sighting(&self.sightings, id).link != link)
    }

    /// What was shown anywhere in a stretch, as far as it was also reported at this position. The parts of a tag that was split
    /// have their writes apart, so a need for any more might never be met there.
    pub fn lacked_at(&self, position: Position, stretch: Stretch, link: u64) -> Vector {
        let (lacked, key) = (self.lacked_over(stretch, link), Place::at(position).stretch.span());
        let (most, own) = (lacked.most(&stretch.span()), lacked.least(&key));
        if own.covers(&most) { own } else { most.meet(&self.index.borrow_mut().raise_top(&self.sightings).least(&key)) }
    }

    fn join_over(&self, stretch: Stretch, counts: impl Fn(SightingId) -> bool) -> Knowledge {
        let mut need = Knowledge::default();
        if planted::on(Bug::StaleSessionRead) {
            return need;
        }
        if stretch.start < stretch.end && self.index().meeting(stretch).nth(KEYS_NAMED_MAX).is_some() {
            return self.index.borrow_mut().raise_top(&self.sightings).within(&stretch.span());
        }
        for (place, floors) in self.index().meeting(stretch) {
            for id in floors.iter().filter(|id| counts(**id)) {
                sighting(&self.sightings, *id).known.add_to(&mut need, place.within(stretch));
            }
        }
        need
    }

    /// The first sighting that the link's peer may lack, as far as they have been compared.
    #[inline]
    pub fn first_lacked(&self, link: u64) -> Option<SightingId> {
        if self.lines.iter().all(|(its, _)| *its == link) {
            return None;
        }
        let first = find(&self.lacks, link).map_or(0, |lack| lack.first).max(self.sightings.front()?.id);
        (first <= self.last_id).then_some(first)
    }

    /// Compares a few more with what the link has reported. Each is found there only once, so after a spell of steering
    /// a range soon costs no more than in the calm.
    #[inline]
    pub fn compare<W>(&mut self, link: &LinkForwarder<W>) {
        let id = link.facts.id;
        let is_stuck = || find(&self.lacks, id).is_some_and(|lack| lack.compared_at == Some(link.last_report));
        let Some(first) = self.first_lacked(id).filter(|_| !is_stuck()) else { return };
        let (mut lack, mut compared_count) = (Lack { first, compared_at: None }, 0);
        while lack.first <= self.last_id && compared_count < COMPARED_MAX {
            let next = sighting(&self.sightings, lack.first);
            if next.link != id {
                planted::count_chore(Chore::Weighing);
                compared_count += 1;
                if !next.known.lie_in(&link.shown) {
                    lack.compared_at = Some(link.last_report);
                    break;
                }
            }
            lack.first += 1;
        }
        put(&mut self.lacks, id, lack);
    }

    /// When another replica last showed something in a stretch that the link's peer may lack.
    #[inline]
    pub fn last_lacked(&self, stretch: impl FnOnce() -> Stretch, id: u64) -> Option<Duration> {
        let in_base = self.last_folded.filter(|(its, _)| *its != id && find(&self.footings, id) != Some(Footing::Has));
        let in_base = in_base.map(|(_, at)| at);
        let Some(first) = self.first_lacked(id) else { return in_base };
        let (stretch, index) = (stretch(), self.index());
        let is_wide = stretch.start < stretch.end && index.meeting(stretch).nth(KEYS_NAMED_MAX).is_some();
        let ids = match is_wide {
            true => Either::Left(self.lines.iter().filter_map(|(_, line)| line.back()).map(|(id, _)| id)),
            false => Either::Right(index.meeting(stretch).flat_map(|(_, floors)| floors)),
        };
        let lacked = ids.filter(|its| **its >= first).map(|its| sighting(&self.sightings, *its));
        lacked.filter(|it| it.link != id).map(|it| it.at).max().max(in_base)
    }

    /// Whether some floor in a stretch came over this link.
    pub fn has_any_from(&self, stretch: Stretch, link: u64) -> bool {
        let index = self.index();
        let mut floors = index.meeting(stretch).flat_map(|(_, floors)| floors);
        floors.any(|id| sighting(&self.sightings, *id).link == link)
    }

    /// All that may have been shown in a stretch.
    pub fn shown(&self, stretch: Stretch) -> Knowledge {
        if planted::on(Bug::StaleSessionRead) {
            return Knowledge::default();
        }
        Knowledge::joined([&self.base.within(&stretch.span()), &self.over(stretch)])
    }

    /// Takes out what is lost. Returns the only places where that may have been seen, unless it may have been anywhere.
    pub fn waive(&mut self, loss: &Loss, range: Stretch, edition: u64) -> Option<BTreeSet<Place>> {
        let cut = BTreeSet::from_iter(self.sightings.iter_mut().filter_map(|it| {
            let mut known = it.known.within(Stretch::RING);
            loss.cut(&mut known).then(|| it.known = Entries::Uneven(known)).map(|()| it.id)
        }));
        // A replica that returns on the same link reports none of it again.
        self.forget_links();
        self.confine(&loss.all_over(range));
        self.edition = edition;
        let (lost, keys) =
            (Spans::from_iter(loss.lost.iter().map(|(span, _)| span.clone())), self.index.get_mut().keys.iter());
        let concerned =
            keys.filter(|(at, floors)| lost.overlaps(&at.stretch.span()) && floors.iter().any(|id| cut.contains(id)));
        (!loss.cut(&mut self.base)).then(|| concerned.map(|(place, _)| *place).collect())
    }

    /// Takes this out of the sightings wherever they are no key's floor. A check looks only at the floors, so a fold would bring it back.
    fn confine(&mut self, remnants: &Loss) {
        let mut wholes = BTreeMap::new();
        for it in &mut self.sightings {
            let mut known = it.known.within(Stretch::RING);
            if remnants.cut(&mut known) {
                wholes.insert(it.id, (std::mem::replace(&mut it.known, Entries::Uneven(Knowledge::default())), known));
            }
        }
        let index = self.index.get_mut();
        for (place, id) in index.keys.iter().flat_map(|(place, floors)| floors.iter().map(move |id| (place, id))) {
            wholes.entry(*id).and_modify(|(whole, known)| whole.add_to(known, place.stretch));
        }
        (index.top, index.top_id) = Default::default();
        for it in &mut self.sightings {
            wholes.remove(&it.id).into_iter().for_each(|(_, known)| it.known = Entries::Uneven(known));
        }
    }

    /// The link's peer may no longer have what it has shown.
    pub fn disown(&mut self, link: u64) {
        self.index.get_mut().sort(&self.sightings);
        self.sightings.iter_mut().filter(|it| it.link == link).for_each(|it| it.link = NO_LINK);
        self.forget_link(link);
        self.draw_lines();
    }

    /// The link has ended.
    pub fn forget_link(&mut self, link: u64) {
        self.lacks.retain(|(its, _)| *its != link);
        self.spared.take_if(|(its, _)| *its == link);
        self.footings.retain(|(its, _)| *its != link);
        self.folded.retain(|(its, _)| *its != link);
    }

    fn forget_links(&mut self) {
        self.index.get_mut().sort(&self.sightings);
        self.sightings.iter_mut().for_each(|it| it.extent = None);
        (self.folded, self.footings, self.spared) = Default::default();
        self.draw_lines();
    }

    /// Those of a part of the range, or of the same range under other replicas.
    pub fn within(&self, stretch: Stretch) -> Self {
        let (span, index) = (stretch.span(), self.index());
        let part = |it: &Sighting| Sighting { known: Entries::Uneven(it.known.within(stretch)), extent: None, ..*it };
        let keys = index.meeting(stretch).map(|(place, floors)| (*place, floors.clone())).collect();
        Self {
            base: self.base.within(&span),
            sightings: self.sightings.iter().map(part).collect(),
            lines: self.lines.iter().map(|(link, _)| (*link, VecDeque::new())).collect(),
            index: RefCell::new(Index { keys, has_tags: index.has_tags, ..Index::default() }),
            folded: SmallVec::new(),
            footings: SmallVec::new(),
            spared: None,
            lacks: self.lacks.clone(),
            ..*self
        }
    }

    /// Takes in those of the next range.
    pub fn absorb(&mut self, next: &Self, stretch: Stretch, edition: u64) {
        self.raise_base(&next.shown(stretch), edition);
        self.forget_links();
        self.edition = edition;
    }
}

/// Their ids follow each other with no gap.
#[inline]
fn sighting(all: &VecDeque<Sighting>, id: SightingId) -> &Sighting {
    let found = &all[(id - all[0].id) as usize];
    assert_eq!(found.id, id, "a floor names a sighting that is kept");
    found
}

#[inline]
fn find<T: Copy>(list: &[(u64, T)], link: u64) -> Option<T> {
    list.iter().find(|(id, _)| *id == link).map(|(_, value)| *value)
}

fn put<T: Copy>(list: &mut SmallVec<[(u64, T); 3]>, link: u64, value: T) {
    match list.iter_mut().find(|(id, _)| *id == link) {
        Some((_, old)) => *old = value,
        None => list.push((link, value)),
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot};

    use super::*;

    #[test]
    fn a_home_that_lacks_the_base_is_told_again_only_what_others_add_or_it_may_have_lost() {
        let mut floors = Floors::default();
        let raise = |floors: &mut Floors, from: u64, sequence: u64| {
            let shown = Vector::from_iter([Dot { actor: Actor(from), sequence }]);
            floors.raise_base_from(from, &vec![(Stretch::RING.span(), shown)].into(), sequence);
            floors.edition_for(1)
        };
        let steps = [(2, 1), (1, 2), (1, 3), (2, 4), (1, 5)];
        assert_eq!(steps.map(|(from, sequence)| raise(&mut floors, from, sequence)), [1, 1, 1, 4, 4]);
        floors.disown(1);
        assert_eq!(floors.edition_for(1), 5);
    }
}
