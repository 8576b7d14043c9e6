//! What a home has promised to other homes. Each position is promised to one cell at a time.

use std::ops::RangeInclusive;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId};
use cellmesh_map::Stretch;
use itertools::Itertools;
use rangemap::RangeInclusiveMap;

use crate::wire::Bids;

/// Far more than two clocks drift apart in one term.
pub(super) const DRIFT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Promises {
    /// The last for each position, also if it has ended.
    last: RangeInclusiveMap<u64, Promise>,
    streak_count: u64,
}

#[derive(Clone, PartialEq, Eq)]
struct Promise {
    cell: CellId,
    run: Actor,
    /// That of the latest message that asked for it.
    number: u64,
    streak: u64,
    until: Duration,
}

fn range_of(stretch: Stretch) -> RangeInclusive<u64> {
    stretch.start.0..=stretch.end.0
}

impl Promises {
    /// The cells to which some of the stretch is promised.
    pub fn holders(&self, stretch: Stretch, now: Duration) -> impl Iterator<Item = &CellId> {
        self.last.overlapping(range_of(stretch)).filter(move |(_, it)| now < it.until).map(|(_, it)| &it.cell)
    }

    /// Promises a stretch that no other cell holds. Returns the number of the streak, and whether that begins here.
    pub fn give(&mut self, stretch: Stretch, cell: &CellId, bids: &Bids, now: Duration) -> (u64, bool) {
        let range = range_of(stretch);
        let earlier = || self.last.overlapping(&range).map(|(_, promise)| promise);
        assert!(earlier().all(|it| it.cell == *cell || it.until <= now), "a position is promised twice");
        let streaks = earlier().map(|it| (it.cell == *cell && it.run == bids.run).then_some(it.streak));
        let kept = { streaks }.all_equal_value().ok().flatten().filter(|_| self.last.gaps(&range).next().is_none());
        let until = earlier().map(|it| it.until).fold(now + bids.term + DRIFT, Duration::max);
        let number = earlier().filter(|it| it.run == bids.run).map(|it| it.number).fold(bids.number, u64::max);
        self.streak_count += 1;
        let streak = kept.unwrap_or(self.streak_count);
        self.last.insert(range, Promise { cell: cell.clone(), run: bids.run, number, streak, until });
        (streak, kept.is_none())
    }

    /// This home has held the stretch itself, so no streak goes on there.
    pub fn break_streaks(&mut self, stretch: Stretch, now: Duration) {
        let ended = self.last.overlapping(range_of(stretch)).filter(|(_, it)| it.until <= now);
        ended.map(|(range, _)| range.clone()).collect_vec().into_iter().for_each(|range| self.last.remove(range));
    }

    /// Ends what the cell's earlier messages were promised there. A message can outlast its link, and so come after a later one.
    pub fn release(&mut self, stretch: Stretch, cell: &CellId, bids: &Bids) {
        let is_meant = |it: &Promise| it.cell == *cell && it.run == bids.run && it.number < bids.number;
        let ended = self.last.overlapping(range_of(stretch)).filter(|(_, it)| is_meant(it)).map(|(range, it)| {
            let part = stretch.start.0.max(*range.start())..=stretch.end.0.min(*range.end());
            (part, Promise { until: Duration::ZERO, ..it.clone() })
        });
        self.last.extend(ended.collect_vec());
    }
}
