//! Where a job reads and writes, for all that is remembered of it. Work that finds keys as it runs counts as using all that it may.

use std::ops::RangeInclusive;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;
use smallvec::SmallVec;

use crate::{Job, Work};

/// A key's position, a whole hash tag, or a wider stretch. Those are few, and sort last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub is_wide: bool,
    pub stretch: Stretch,
}

pub(super) type Places = SmallVec<[Place; 2]>;

impl Place {
    #[inline]
    fn narrow(start: Position, end: Position) -> Self {
        Self { is_wide: false, stretch: Stretch { start, end } }
    }

    #[inline]
    pub fn at(position: Position) -> Self {
        Self::narrow(position, position)
    }

    pub fn tag_of(position: Position) -> Self {
        Self { is_wide: false, stretch: position.tag_range().into() }
    }

    pub fn meets(self, other: Stretch) -> bool {
        self.stretch.start <= other.end && other.start <= self.stretch.end
    }

    /// The part that lies in a stretch which it meets.
    pub fn within(self, other: Stretch) -> Stretch {
        Stretch { start: self.stretch.start.max(other.start), end: self.stretch.end.min(other.end) }
    }

    /// Where to look in a sorted collection for all the places that [meet](Self::meets) a stretch.
    pub fn near(stretch: Stretch) -> impl Iterator<Item = RangeInclusive<Self>> {
        let (tag, Stretch { start: first, end: last }) = (Self::tag_of(stretch.start), Stretch::RING);
        let wide = |at| Self { is_wide: true, ..Self::at(at) };
        let inner = Self::at(stretch.start)..=Self::narrow(stretch.end, last);
        (tag.stretch.start < stretch.start).then_some(tag..=tag).into_iter().chain([inner, wide(first)..=wide(last)])
    }
}

impl<W: Work> Job<W> {
    #[inline]
    pub(super) fn places(&self) -> Places {
        let Some(further) = self.work.further_reach() else {
            return self.positions.iter().copied().map(Place::at).collect();
        };
        let tags = self.positions.iter().map(|at| Place::tag_of(*at));
        let tags = tags.filter(|tag| !further.iter().any(|stretch| stretch.encloses(tag.stretch)));
        let further =
            further.iter().map(|&stretch| Place { is_wide: Place::tag_of(stretch.start).stretch != stretch, stretch });
        let mut places = Places::from_iter(tags.chain(further));
        places.sort_unstable();
        places.dedup();
        places
    }
}
