//! Actors, dots and version vectors.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::CellId;

/// One run of one cell's process. Its id is random, so a restored or cloned disk never reuses a dot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Actor(#[serde(with = "postcard::fixint::le")] pub u64);

impl Actor {
    /// Not an actor: the vector entry that holds the collection round.
    pub const ROUND: Self = Self(0);

    const CELL_MASK: u64 = u64::MAX << 44;

    /// An actor from random bits.
    pub fn from_random(bits: u64) -> Self {
        Self(bits.max(1))
    }

    /// A new actor of a cell: a hash of the cell's name, then 44 random bits. So a conflict can name its writer.
    pub fn of_cell(cell: &CellId, random_bits: u64) -> Self {
        Self::from_random(xxh3_64(cell.as_str().as_bytes()) & Self::CELL_MASK | random_bits & !Self::CELL_MASK)
    }

    /// Whether [`Actor::of_cell`] made it for this cell. It is wrong for one other name in a million.
    pub fn is_of(self, cell: &CellId) -> bool {
        (self.0 ^ Self::of_cell(cell, 0).0) & Self::CELL_MASK == 0
    }
}

impl fmt::Debug for Actor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

/// The name of one write. All versions that the write adds share it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    /// Who wrote.
    pub actor: Actor,
    /// The write's number among the actor's writes, from 1.
    pub sequence: u64,
}

impl Dot {
    /// The sequence number of a write that has not yet taken its place in the log. No vector covers it.
    pub const PENDING: u64 = u64::MAX;

    /// The dot that a write's versions carry until its commit numbers them.
    pub fn pending(actor: Actor) -> Self {
        Self { actor, sequence: Self::PENDING }
    }

    /// Whether the write has no number yet.
    pub fn is_pending(self) -> bool {
        self.sequence == Self::PENDING
    }
}

impl fmt::Debug for Dot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}:{}", self.actor, self.sequence)
    }
}

/// For each actor, the sequence number up to which all its writes have been seen. Clones share their memory.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Dot>")]
pub struct Vector(Arc<[Dot]>);

impl Vector {
    /// The highest dot of each actor, in order of actor.
    pub fn dots(&self) -> &[Dot] {
        &self.0
    }

    /// Whether nothing has been seen.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The actor's entry, or 0.
    pub fn get(&self, actor: Actor) -> u64 {
        self.0.binary_search_by_key(&actor, |dot| dot.actor).map_or(0, |index| self.0[index].sequence)
    }

    /// Whether this write has been seen.
    pub fn has(&self, dot: Dot) -> bool {
        self.get(dot.actor) >= dot.sequence
    }

    /// Whether this vector has every dot of the other.
    pub fn covers(&self, other: &Self) -> bool {
        match self.0.len().cmp(&other.0.len()) {
            Ordering::Less => false,
            // Then they must have the same actors. This is the common case, and a vector may have a thousand.
            Ordering::Equal => {
                let is_covered =
                    |(mine, theirs): (&Dot, &Dot)| mine.actor == theirs.actor && mine.sequence >= theirs.sequence;
                Arc::ptr_eq(&self.0, &other.0) || self.0.iter().zip(other.0.iter()).all(is_covered)
            }
            Ordering::Greater if other.0.len() == 1 => self.has(other.0[0]),
            Ordering::Greater => self.pairs(other).all(|(_, mine, theirs)| mine >= theirs),
        }
    }

    /// The dots that either has.
    #[must_use]
    pub fn join(&self, other: &Self) -> Self {
        if other.covers(self) {
            other.clone()
        } else if self.covers(other) {
            self.clone()
        } else {
            self.combine(other, u64::max)
        }
    }

    /// The dots that both have.
    #[must_use]
    pub fn meet(&self, other: &Self) -> Self {
        if other.covers(self) { self.clone() } else { self.combine(other, u64::min) }
    }

    /// This vector, raised to cover one more dot.
    #[must_use]
    pub fn with(&self, dot: Dot) -> Self {
        match self.0.binary_search_by_key(&dot.actor, |mine| mine.actor) {
            Ok(index) if self.0[index].sequence < dot.sequence => {
                let mut dots = Arc::<[Dot]>::from(&*self.0);
                Arc::make_mut(&mut dots)[index] = dot;
                Self(dots)
            }
            _ => self.join(&Self::from_iter([dot])),
        }
    }

    /// Every actor of either vector in order, with its entry here and in the other.
    pub fn pairs<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Actor, u64, u64)> + 'a {
        let (mut mine, mut theirs) = (&*self.0, &*other.0);
        std::iter::from_fn(move || {
            let actor = match (mine.first(), theirs.first()) {
                (Some(mine), Some(theirs)) => mine.actor.min(theirs.actor),
                (mine, theirs) => mine.or(theirs)?.actor,
            };
            let take = |dots: &mut &[Dot]| match **dots {
                [first, ref rest @ ..] if first.actor == actor => {
                    *dots = rest;
                    first.sequence
                }
                _ => 0,
            };
            Some((actor, take(&mut mine), take(&mut theirs)))
        })
    }

    fn combine(&self, other: &Self, pick: impl Fn(u64, u64) -> u64) -> Self {
        let mut dots = Vec::with_capacity(self.0.len().max(other.0.len()));
        let picked = self.pairs(other).map(|(actor, mine, theirs)| Dot { actor, sequence: pick(mine, theirs) });
        dots.extend(picked.filter(|dot| dot.sequence > 0));
        Self(dots.into())
    }
}

impl From<Vec<Dot>> for Vector {
    /// The least vector that has all these dots, in whatever order they come.
    fn from(mut dots: Vec<Dot>) -> Self {
        dots.retain(|dot| dot.sequence > 0);
        dots.sort_unstable_by_key(|dot| (dot.actor, std::cmp::Reverse(dot.sequence)));
        dots.dedup_by_key(|dot| dot.actor);
        Self(dots.into())
    }
}

impl FromIterator<Dot> for Vector {
    fn from_iter<I: IntoIterator<Item = Dot>>(dots: I) -> Self {
        Vec::from_iter(dots).into()
    }
}

impl fmt::Debug for Vector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.dots()).finish()
    }
}
