//! A set of writes, as stretches of each actor's dots.

use cellmesh_crdt::Dot;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// One actor's writes, from a first sequence number to a last dot.
pub(super) type Stretch = (u64, Dot);

/// The stretches are in order of dot, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stretches(Vec<Stretch>);

impl FromIterator<Stretch> for Stretches {
    fn from_iter<T: IntoIterator<Item = Stretch>>(stretches: T) -> Self {
        let stretches = stretches.into_iter().filter(|(first, last)| *first <= last.sequence);
        let joined = stretches.sorted_by_key(|(first, last)| (last.actor, *first)).coalesce(|left, right| {
            let touch = left.1.actor == right.1.actor && right.0 <= left.1.sequence.saturating_add(1);
            if touch { Ok((left.0, left.1.max(right.1))) } else { Err((left, right)) }
        });
        Self(joined.collect())
    }
}

impl Stretches {
    pub(super) fn iter(&self) -> impl Iterator<Item = Stretch> + Clone {
        self.0.iter().copied()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has(&self, dot: Dot) -> bool {
        self.has_all((dot.sequence, dot))
    }

    pub(super) fn has_all(&self, (first, last): Stretch) -> bool {
        let found = self.0.get(self.0.partition_point(|(_, own_last)| *own_last < last));
        found.is_some_and(|(own_first, own_last)| own_last.actor == last.actor && *own_first <= first)
    }

    pub(super) fn covers(&self, other: &Self) -> bool {
        other.iter().all(|stretch| self.has_all(stretch))
    }

    pub(super) fn common(&self, other: &Self) -> Self {
        let pairs = self.iter().cartesian_product(other.iter()).filter(|(own, theirs)| own.1.actor == theirs.1.actor);
        pairs.map(|(own, theirs)| (own.0.max(theirs.0), own.1.min(theirs.1))).collect()
    }
}
