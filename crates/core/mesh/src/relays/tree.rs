//! Which of a range's homes relay between which, so that none has to pass every write on to all the others.
//!
//! Homes are named by their place in [`Map::homes`](cellmesh_map::Map::homes).

use std::iter::successors;

/// How many other homes each syncs with at most, while all is well and none is joining or leaving.
const PARTNERS_MAX: usize = 4;

/// The active homes form a tree below the first. The others come after them, and hang on the first. Where the homes are many, so
/// can the others be, and they take the active ones in turn from the last.
#[derive(Clone, Copy)]
pub(crate) struct HomeTree {
    pub active_count: usize,
}

impl HomeTree {
    fn parent(self, place: usize) -> Option<usize> {
        match place {
            0 => None,
            _ if place >= self.active_count && self.active_count > PARTNERS_MAX => {
                Some(self.active_count - 1 - (place - self.active_count) % (self.active_count - 1))
            }
            _ if place <= PARTNERS_MAX || place >= self.active_count => Some(0),
            _ => Some((place - PARTNERS_MAX - 1) / (PARTNERS_MAX - 1) + 1),
        }
    }

    /// How many active homes this one syncs with.
    pub fn partner_count(self, place: usize) -> usize {
        usize::from(place > 0) + (0..self.active_count).filter(|child| self.parent(*child) == Some(place)).count()
    }

    /// The lower it is, the sooner the two sync directly. The tree's own links come first.
    fn rank(self, one: usize, other: usize) -> (usize, usize, usize) {
        let (first, last) = (one.min(other), one.max(other));
        let climb = |&(earlier, later): &(usize, usize)| {
            self.parent(later).filter(|_| earlier != later).map(|parent| (earlier.min(parent), earlier.max(parent)))
        };
        (successors(Some((first, last)), climb).count(), first, last)
    }

    /// The homes that may relay between these two. Their links to both rank lower, so no two pairs can count on each other.
    pub fn hubs(self, one: usize, other: usize) -> impl Iterator<Item = usize> {
        let rank = self.rank(one, other);
        let third = (0..self.active_count.max(one.min(other))).filter(move |hub| ![one, other].contains(hub));
        third.filter(move |hub| self.rank(*hub, one) < rank && self.rank(*hub, other) < rank)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn no_home_of_a_wide_slot_feeds_all_that_join_and_leave() {
        let (tree, count) = (HomeTree { active_count: 5 }, 17);
        let direct = (0..count).tuple_combinations().filter(|(one, other)| tree.hubs(*one, *other).next().is_none());
        let ends = direct.flat_map(<[usize; 2]>::from).counts();
        assert_eq!((ends.len(), ends.values().sum::<usize>()), (count, 2 * (count - 1)));
        assert!(ends.values().all(|links| *links <= PARTNERS_MAX), "{ends:?}");
    }
}
