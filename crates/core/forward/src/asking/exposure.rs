//! How much of what a peer has this cell's clients may have seen.
//!
//! An answer shows only its own keys. So when a range's requests go elsewhere, the keys that were not asked for need not wait
//! for the old server's last writes. If few were, only those are owed. Otherwise all is owed, and a [`Usage`] goes with it.
//!
//! Nor does an answer show more than the reports before it, or than the first report after its key's last change. So a key waits
//! only while the new server lacks one of those. When a home dies, that leaves the keys that changed in its last milliseconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;

use super::ledger::{Loss, Reports, Stamp};
use super::place::Place;

/// With more than these on a link, what the older ones have shown counts as seen of every key.
const POSITIONS_MAX: usize = 16_384;
const STRETCHES_MAX: usize = 1024;
/// Positions are then counted afresh after this long.
const RENEWAL: Duration = Duration::from_secs(10);
/// Each position is a stretch of a debt, which has to cross with each need and be walked by each check.
const POSITIONS_OWED_MAX: usize = 16;

/// Narrows some knowledge down to what was seen of it: more than `general` only at these positions.
#[derive(Clone, Debug)]
pub(super) struct Usage {
    general: Knowledge,
    /// Each with the stamp of the last report that its answers may have shown.
    positions: BTreeMap<Place, Stamp>,
    /// The reports from the first on that the server is not known to have, in order.
    reports: Vec<(Stamp, Knowledge)>,
}

impl Usage {
    /// All of this was seen.
    pub fn all_of(general: &Knowledge) -> Self {
        Self { general: general.clone(), positions: BTreeMap::new(), reports: Vec::new() }
    }

    /// What either has seen, unless that is too much to remember.
    pub fn join(mut self, other: Self) -> Option<Self> {
        self.general.join(&other.general);
        for (position, stamp) in other.positions {
            self.positions.entry(position).and_modify(|known| *known = stamp.max(*known)).or_insert(stamp);
        }
        self.reports.extend(other.reports);
        self.reports.sort_by_key(|(stamp, _)| *stamp);
        (self.positions.len().max(self.reports.len()) <= POSITIONS_MAX).then_some(self)
    }

    pub fn within(&self, stretch: Stretch) -> Self {
        let (span, positions) = (stretch.span(), meeting(&self.positions, stretch));
        let reports = self.reports.iter().map(|(stamp, report)| (*stamp, report.within(&span))).collect();
        Self {
            general: self.general.within(&span),
            positions: positions.map(|(at, stamp)| (*at, *stamp)).collect(),
            reports,
        }
    }

    /// Forgets what the server has. Returns whether more keys need nothing now.
    pub fn pay(&mut self, shown: &Knowledge) -> bool {
        let before = (self.general.is_empty(), self.positions.len());
        self.general = self.general.beyond(shown);
        let paid_count = self.reports.iter().take_while(|(_, report)| shown.covers_all(report)).count();
        if self.reports.drain(..paid_count).count() > 0 {
            let first = self.reports.first().map_or(Stamp::MAX, |(stamp, _)| *stamp);
            self.positions.retain(|_, stamp| *stamp >= first);
        }
        before != (self.general.is_empty(), self.positions.len())
    }

    /// Takes out what is lost. Returns the only positions where that may have been seen, unless it may have been anywhere.
    pub fn waive(&mut self, loss: &Loss) -> Option<BTreeSet<Place>> {
        let first = self.reports.iter_mut().filter_map(|(stamp, report)| loss.cut(report).then_some(*stamp)).min();
        let later = self.positions.iter().filter(|(_, stamp)| first.is_some_and(|first| **stamp >= first));
        (!loss.cut(&mut self.general)).then(|| later.map(|(position, _)| *position).collect())
    }

    /// Whether the server has all that was seen at this place.
    pub fn is_free_at(&self, Place { stretch, .. }: Place) -> bool {
        meeting(&self.positions, stretch).next().is_none()
            && (self.general.is_empty() || self.general.stretches_over(stretch.span()).next().is_none())
    }
}

/// The entries that concern a stretch. None is wide.
fn meeting<T>(all: &BTreeMap<Place, T>, stretch: Stretch) -> impl Iterator<Item = (&Place, &T)> {
    Place::near(stretch).flat_map(|near| all.range(near))
}

/// What the answers for one position may have shown.
#[derive(Clone, Copy, Debug, Default)]
struct Use {
    /// The last report before any of them, and before one that did not give its key's age.
    stamp: Stamp,
    undated: Stamp,
    /// The latest place in the peer's log at which the others' keys had changed.
    changed_at: Lsn,
}

impl Use {
    /// The last report that a server needs, by the [dates](Reports::dates) of the reports on its range.
    fn last_needed(&self, dates: &[(Stamp, Lsn)]) -> Stamp {
        let covering = dates.get(dates.partition_point(|(_, lsn)| *lsn < self.changed_at));
        covering.map_or(self.stamp, |(stamp, _)| self.stamp.min(*stamp).max(self.undated))
    }
}

#[derive(Debug, Default)]
pub(super) struct Exposure {
    /// What may have been seen of any key.
    general: Knowledge,
    /// Where more may have been seen, as in a [`Usage`]. Without it, that is everywhere.
    positions: Option<BTreeMap<Place, Use>>,
    /// Earlier reports came over other links, and perhaps from another log.
    first_stamp: Stamp,
    renews_at: Duration,
}

impl Exposure {
    pub fn nothing(first_stamp: Stamp) -> Self {
        Self { positions: Some(BTreeMap::new()), first_stamp, ..Self::default() }
    }

    /// What the peer has reported up to this stamp may have been seen at these positions, unless it came after `as_of`.
    #[inline]
    pub fn add_positions(&mut self, new: &[Place], (stamp, as_of): (Stamp, Option<Lsn>), reports: &Reports) {
        self.positions.take_if(|_| new.iter().any(|place| place.is_wide));
        let Some(positions) = &mut self.positions else { return };
        for position in new.iter().take(POSITIONS_MAX + 1) {
            let used = positions.entry(*position).or_default();
            used.stamp = stamp;
            match as_of {
                Some(lsn) => used.changed_at = used.changed_at.max(lsn),
                None => used.undated = stamp,
            }
        }
        if positions.len() > POSITIONS_MAX {
            let (until, older) = reports.older();
            positions.retain(|_, used| used.stamp >= until);
            self.positions.take_if(|positions| positions.len() > POSITIONS_MAX / 2 || new.len() > POSITIONS_MAX);
            self.add(&older);
        }
    }

    pub fn add(&mut self, seen: &Knowledge) {
        if self.positions.is_some() {
            let count = self.general.stretch_count();
            self.general.join(seen);
            self.positions.take_if(|_| self.general.stretch_count() > count.max(STRETCHES_MAX));
        }
    }

    pub fn add_all(&mut self) {
        self.positions = None;
    }

    /// Counts afresh, if that is due, from all that the peer is known to have.
    #[inline]
    pub fn renew(&mut self, shown: impl FnOnce() -> Knowledge, now: Duration) {
        if self.positions.is_none() && now >= self.renews_at {
            *self = Self { general: shown(), renews_at: now + RENEWAL, ..Self::nothing(self.first_stamp) };
        }
    }

    /// What may have been seen of that, in a span.
    pub fn within(&self, shown: &Knowledge, span: &Span) -> Knowledge {
        let (Some(positions), Some(stretch)) = (&self.positions, Stretch::around(span)) else {
            return shown.within(span);
        };
        let spans = Vec::from_iter(
            meeting(positions, stretch).take(POSITIONS_OWED_MAX + 1).map(|(at, _)| at.within(stretch).span()),
        );
        let shown = shown.within(span);
        if spans.len() > POSITIONS_OWED_MAX {
            return shown;
        }
        // A tag may lie over some of its keys.
        let spans = Vec::from_iter(Spans::from_iter(spans));
        Knowledge::joined([&self.general.within(span).meet(&shown), &shown.over(&spans)])
    }

    /// What narrows down `seen`, which is [`Self::within`] the span, if anything.
    pub fn usage(&self, seen: &Knowledge, span: &Span, reports: &Reports) -> Option<Usage> {
        let stretch = Stretch::around(span).filter(|stretch| stretch.start < stretch.end)?;
        meeting(self.positions.as_ref()?, stretch).next()?;
        let mut dates = reports.dates(self.first_stamp);
        dates.retain(|range, _| range.start <= stretch.end && stretch.start <= range.end);
        let positions = meeting(self.positions.as_ref()?, stretch).map(|(at, used)| {
            let of_position = dates.iter().filter(|(range, _)| range.encloses(at.within(stretch)));
            (*at, of_position.map(|(_, dates)| used.last_needed(dates)).min().unwrap_or(used.stamp))
        });
        let positions = Some(BTreeMap::from_iter(positions)).filter(|positions| !positions.is_empty())?;
        let reports = reports.over(stretch).map(|(stamp, report)| (stamp, report.meet(seen))).collect();
        Some(Usage { general: self.general.within(span).meet(seen), positions, reports })
    }
}
