//! A set of writes, as stretches of each actor's dots.

use cellmesh_crdt::Dot;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One actor's writes, from a first sequence number to a last dot.
pub(crate) type Stretch = (u64, Dot);

/// The stretches are in order of dot, and no two touch.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretches(SmallVec<[Stretch; 2]>);

/// One write.
pub(crate) fn only(dot: Dot) -> Stretch {
    (dot.sequence, dot)
}

/// An actor's writes up to this one.
pub(crate) fn up_to(last: Dot) -> Stretch {
    (1, last)
}

impl Clone for Stretches {
    /// One copy, where the derived one would go stretch by stretch.
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl FromIterator<Stretch> for Stretches {
    fn from_iter<T: IntoIterator<Item = Stretch>>(stretches: T) -> Self {
        let mut all = SmallVec::<[Stretch; 2]>::new();
        stretches.into_iter().filter(|(first, last)| *first <= last.sequence).for_each(|stretch| all.push(stretch));
        if all.len() > 1 {
            all.sort_unstable_by_key(|(first, last)| (last.actor, *first));
            all.dedup_by(|right, left| {
                let touch = left.1.actor == right.1.actor && right.0 <= left.1.sequence.saturating_add(1);
                left.1 = if touch { left.1.max(right.1) } else { left.1 };
                touch
            });
        }
        Self(all)
    }
}

impl Stretches {
    pub(crate) fn iter(&self) -> impl Iterator<Item = Stretch> + Clone {
        self.0.iter().copied()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has(&self, dot: Dot) -> bool {
        self.has_all(only(dot))
    }

    pub(crate) fn has_all(&self, (first, last): Stretch) -> bool {
        self.inside((first, last)).next() == Some((first, last))
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        other.iter().all(|stretch| self.has_all(stretch))
    }

    pub(crate) fn meets(&self, other: &Self) -> bool {
        other.iter().any(|stretch| self.inside(stretch).next().is_some())
    }

    pub(crate) fn common(&self, other: &Self) -> Self {
        Self(other.iter().flat_map(|stretch| self.inside(stretch)).collect())
    }

    pub(crate) fn with(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    pub(crate) fn without(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        let mut left = SmallVec::new();
        for (first, last) in self.iter() {
            let mut next = Some(first);
            for (from, to) in other.inside((first, last)) {
                left.extend(next.filter(|next| *next < from).map(|next| (next, Dot { sequence: from - 1, ..last })));
                next = to.sequence.checked_add(1);
            }
            left.extend(next.filter(|next| *next <= last.sequence).map(|next| (next, last)));
        }
        Self(left)
    }

    /// One stretch for each actor, from its first write to its last.
    pub(crate) fn without_gaps(&self) -> Self {
        let join = |left: Stretch, right: Stretch| {
            if left.1.actor == right.1.actor { Ok((left.0, right.1)) } else { Err((left, right)) }
        };
        Self(self.iter().coalesce(join).collect())
    }

    /// The first write of each stretch.
    pub(crate) fn firsts(&self) -> impl Iterator<Item = Dot> {
        self.iter().map(|(sequence, last)| Dot { sequence, ..last })
    }

    /// What lies inside one stretch.
    fn inside(&self, (first, last): Stretch) -> impl Iterator<Item = Stretch> {
        let start = self.0.partition_point(|(_, own)| *own < Dot { sequence: first, ..last });
        let met = self.0[start..].iter().take_while(move |(from, to)| to.actor == last.actor && *from <= last.sequence);
        met.map(move |(from, to)| (first.max(*from), last.min(*to)))
    }
}
