//! What connections read without a lock: the borders of the map ranges, but for those inside a tag that is whole again, and which ranges they may run here.

use cellmesh_crdt::{Knowledge, Position};
use cellmesh_map::Stretch;

/// One immutable edition. A new one is published whenever a range starts or stops running here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// The first position of each range, in order. The first is 0.
    pub starts: Vec<Position>,
    /// For each range, whether this cell answers for it and owes its clients nothing there.
    pub local: Vec<bool>,
}

impl Table {
    /// The table of a cell with no map.
    pub fn empty() -> Self {
        Self { starts: vec![Position(0)], local: vec![false] }
    }

    /// The range that a position lies in.
    #[inline]
    pub fn index_of(&self, position: Position) -> usize {
        self.starts.partition_point(|start| *start <= position) - 1
    }

    /// Whether a connection may run commands on the position itself.
    #[inline]
    pub fn is_local(&self, position: Position) -> bool {
        self.local[self.index_of(position)]
    }

    /// Whether a connection may run commands anywhere in the stretch.
    pub fn has_local(&self, stretch: Stretch) -> bool {
        self.local[self.index_of(stretch.start)..=self.index_of(stretch.end)].contains(&true)
    }

    /// This table, but with only those ranges local that were so all over by an earlier one.
    #[must_use]
    pub fn narrowed(&self, earlier: &Self) -> Self {
        let was_local =
            |at: Stretch| !earlier.local[earlier.index_of(at.start)..=earlier.index_of(at.end)].contains(&false);
        let local = self.local.iter().enumerate().map(|(index, is_local)| *is_local && was_local(self.stretch(index)));
        Self { starts: self.starts.clone(), local: local.collect() }
    }

    /// The positions of a range.
    pub fn stretch(&self, index: usize) -> Stretch {
        let end = self.starts.get(index + 1).map_or(u64::MAX, |next| next.0 - 1);
        Stretch { start: self.starts[index], end: Position(end) }
    }

    /// The part of a position's hash tag that lies in its range. A write raises the knowledge of all that alike.
    pub fn tag_around(&self, position: Position) -> Stretch {
        let (range, tag) = (self.stretch(self.index_of(position)), Stretch::from(position.tag_range()));
        Stretch { start: range.start.max(tag.start), end: range.end.min(tag.end) }
    }

    /// The parts of that tag which lie in other ranges, as they do once it has been split.
    #[inline]
    pub fn other_parts_of_tag(&self, position: Position) -> impl Iterator<Item = Stretch> {
        let (tag, own) = (Stretch::from(position.tag_range()), self.index_of(position));
        let others = (self.index_of(tag.start)..=self.index_of(tag.end)).filter(move |index| *index != own);
        others.map(move |index| self.tag_around(self.starts[index].max(tag.start)))
    }

    /// Whether that tag lies in several ranges.
    #[inline]
    pub fn splits_tag_of(&self, position: Position) -> bool {
        self.tag_around(position) != position.tag_range().into()
    }

    /// The writes, each over its whole range.
    pub fn spread(&self, writes: &Knowledge) -> Knowledge {
        let ranges = (0..self.starts.len()).map(|index| self.stretch(index).span());
        Vec::from_iter(ranges.map(|range| (range.clone(), writes.most(&range)))).into()
    }

    /// The start of `stretch`, up to where its first range ends.
    pub fn clip(&self, stretch: Stretch) -> Stretch {
        Stretch { end: stretch.end.min(self.stretch(self.index_of(stretch.start)).end), ..stretch }
    }
}
