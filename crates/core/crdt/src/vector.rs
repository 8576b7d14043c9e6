//! Actors, dots and version vectors.

mod layers;

use std::fmt;

use itertools::Itertools;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use self::layers::Dots;
use crate::CellId;

/// One run of one cell's process. Its id is random, so a restored or cloned disk never reuses a dot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Actor(#[serde(with = "postcard::fixint::le")] pub u64);

impl Actor {
    /// Not an actor: the vector entry that holds the collection round.
    pub const ROUND: Self = Self(0);

    const NAME_SHIFT: u32 = 44;
    /// A *late* actor, made by a release after 0.5.1, has this bit of its cell's name inverted. Its writes have vouchers.
    const LATE_BIT: u64 = 1 << 63;
    /// It also has this bit set, which early releases left clear in the entries that they made for no cell.
    const LATE_MARK: u64 = 1 << 31;
    const CELL_MASK: u64 = u64::MAX << Self::NAME_SHIFT;
    const TWIN_MASK: u64 = u64::MAX << 36;

    /// An actor from random bits.
    pub fn from_random(bits: u64) -> Self {
        Self(bits.max(1))
    }

    /// A new actor of a cell: a hash of the cell's name, then 43 random bits. So a conflict can name its writer.
    pub fn of_cell(cell: &CellId, random_bits: u64) -> Self {
        Self(hash_of(cell) ^ Self::LATE_BIT).successor(random_bits)
    }

    /// The same as releases up to 0.5.1 made it.
    pub fn early_of_cell(cell: &CellId, random_bits: u64) -> Self {
        Self::from_random(hash_of(cell) & Self::CELL_MASK | random_bits & !Self::CELL_MASK)
    }

    /// The bits that come from its cell's name. A cell's early and late actors differ in them.
    pub fn name_bits(self) -> u32 {
        (self.0 >> Self::NAME_SHIFT) as u32
    }

    /// The lowest id with its cell's bits.
    pub fn first_of_cell(self) -> Self {
        Self(self.0 & Self::CELL_MASK)
    }

    /// Those of the same cell's early actors if this is a late one, and the other way round.
    pub fn other_name_bits(self) -> u32 {
        Self(self.0 ^ Self::LATE_BIT).name_bits()
    }

    /// It holds for every late actor, and for half of the early ones.
    pub fn has_late_mark(self) -> bool {
        self.0 & Self::LATE_MARK != 0
    }

    /// Another actor of the same cell.
    #[must_use]
    pub fn successor(self, random_bits: u64) -> Self {
        Self(self.0 & Self::CELL_MASK | random_bits & !Self::CELL_MASK | Self::LATE_MARK)
    }

    /// Whether any release made it for this cell. It is wrong for one other name in half a million.
    pub fn is_of(self, cell: &CellId) -> bool {
        (self.0 ^ hash_of(cell)) & Self::CELL_MASK & !Self::LATE_BIT == 0
    }

    /// A new actor of a *twin*: a cell for whose actors [`Actor::is_of`] holds of another cell too. It has 8 more bits of the name.
    pub fn of_twin(cell: &CellId, random_bits: u64) -> Self {
        Self::of_cell(cell, hash_of(cell) & Self::TWIN_MASK | random_bits & !Self::TWIN_MASK)
    }

    /// Whether it has all the bits that [`Actor::of_twin`] takes from this name.
    pub fn is_of_twin(self, cell: &CellId) -> bool {
        (self.0 ^ hash_of(cell)) & Self::TWIN_MASK & !Self::LATE_BIT == 0
    }

    /// Its cell among these, unless it does not tell which.
    pub fn writer<'a>(self, cells: impl Iterator<Item = &'a CellId>) -> Option<&'a CellId> {
        let alike = cells.filter(|cell| self.is_of(cell)).exactly_one();
        alike.or_else(|twins| twins.filter(|cell| self.is_of_twin(cell)).exactly_one()).ok()
    }
}

fn hash_of(cell: &CellId) -> u64 {
    xxh3_64(cell.as_str().as_bytes())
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

/// For each actor, the sequence number up to which all its writes have been seen.
///
/// Clones share their memory, and long vectors share what they have in common. So the work of comparing or changing
/// them follows their differences, and not the number of actors that there have ever been.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Dot>")]
pub struct Vector(Dots);

impl Vector {
    /// The highest dot of each actor, in order of actor.
    pub fn dots(&self) -> impl Iterator<Item = Dot> + Clone + '_ {
        self.0.reader()
    }

    /// Those whose actors are [of this cell](Actor::is_of). No other is read.
    pub fn dots_of(&self, cell: &CellId) -> impl Iterator<Item = Dot> + use<'_> {
        let first = Actor(hash_of(cell) & !Actor::LATE_BIT).first_of_cell();
        [first, Actor(first.0 | Actor::LATE_BIT)]
            .into_iter()
            .flat_map(|first| self.0.reader().skip_to(first).take_while(move |dot| dot.actor.first_of_cell() == first))
    }

    /// How many actors it names.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether nothing has been seen.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The actor's entry, or 0.
    pub fn get(&self, actor: Actor) -> u64 {
        self.0.get(actor)
    }

    /// The same for actors that come in order, each at most once, at about the cost of one.
    pub fn entries(&self) -> impl FnMut(Actor) -> u64 {
        let mut unread = self.0.reader();
        move |actor| unread.seek(actor)
    }

    /// How many entries come before the actor's place.
    pub fn rank(&self, actor: Actor) -> usize {
        self.0.rank(actor)
    }

    /// The same for actors that come in order, at about the cost of one.
    pub fn ranks(&self) -> impl FnMut(Actor) -> usize {
        let (mut unread, mut rank) = (self.0.reader(), 0);
        move |actor| {
            rank += unread.count_to(actor);
            rank
        }
    }

    /// Its entries for the actors that the other names.
    #[must_use]
    pub fn for_actors_of(&self, other: &Self) -> Self {
        other.0.sought_in(&self.0).map(|(dot, sequence)| Dot { sequence, ..dot }).collect()
    }

    /// Whether this write has been seen.
    pub fn has(&self, dot: Dot) -> bool {
        self.get(dot.actor) >= dot.sequence
    }

    /// Whether this vector has every dot of the other.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.is(&other.0) || (self.len() >= other.len() && other.beyond(self).next().is_none())
    }

    /// The entries that the other does not cover, in order of actor.
    #[inline]
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Dot> + 'a {
        self.0.beyond(&other.0)
    }

    /// The same as a vector. If that is all of this one, the two share their memory.
    #[must_use]
    pub fn lacked_by(&self, other: &Self) -> Self {
        let lacked = SmallVec::<[Dot; 32]>::from_iter(self.beyond(other));
        if lacked.len() == self.0.len() { self.clone() } else { Self(Dots::new(&lacked)) }
    }

    /// The dots that either has.
    #[must_use]
    pub fn join(&self, other: &Self) -> Self {
        if let Some((higher, _)) = [(other, self), (self, other)].into_iter().find(|(one, other)| one.covers(other)) {
            return higher.clone();
        }
        let (short, long) = if self.0.is_far_shorter_than(&other.0) { (self, other) } else { (other, self) };
        self.0.combined(&other.0, u64::max).map_or_else(|| long.changed(short.beyond(long)), Self)
    }

    /// The dots that both have.
    #[must_use]
    pub fn meet(&self, other: &Self) -> Self {
        if let Some((lower, _)) = [(self, other), (other, self)].into_iter().find(|(one, other)| other.covers(one)) {
            return lower.clone();
        }
        if let Some(dots) = self.0.combined(&other.0, u64::min) {
            return Self(dots);
        }
        let orders = [(self, other), (other, self)];
        if let Some((short, long)) = orders.into_iter().find(|(one, other)| one.0.is_far_shorter_than(&other.0)) {
            let lower = short.0.sought_in(&long.0).filter(|(dot, theirs)| dot.sequence > *theirs);
            return short.changed(lower.map(|(dot, sequence)| Dot { sequence, ..dot }));
        }
        let lower = self.differences(other).filter(|(_, mine, theirs)| mine > theirs);
        self.changed(lower.map(|(actor, _, sequence)| Dot { actor, sequence }))
    }

    /// This vector, raised to cover one more dot.
    #[must_use]
    pub fn with(&self, dot: Dot) -> Self {
        if self.has(dot) { self.clone() } else { Self(self.0.changed(&[dot])) }
    }

    /// This vector with some entries replaced, also by less or by 0. Of two changes to one entry, the first counts.
    #[must_use]
    pub fn changed(&self, changes: impl IntoIterator<Item = Dot>) -> Self {
        let mut changes = SmallVec::<[Dot; 8]>::from_iter(changes);
        changes.sort_by_key(|dot| dot.actor);
        changes.dedup_by_key(|dot| dot.actor);
        if changes.is_empty() { self.clone() } else { Self(self.0.changed(&changes)) }
    }

    /// Every actor whose entries differ, in order, with its entry here and in the other.
    #[inline]
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Actor, u64, u64)> + 'a {
        self.0.differences(&other.0)
    }

    /// The first of these vectors that differs from this one in the fewest entries, with its place among them.
    pub fn closest<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> (usize, &'a Self) {
        // Two vectors differ in no fewer entries than their lengths do.
        let bounded =
            others.into_iter().enumerate().map(|(index, other)| ((self.len().abs_diff(other.len()), index), other));
        let mut bounded = SmallVec::<[_; 8]>::from_iter(bounded);
        bounded.sort_unstable_by_key(|(bound, _)| *bound);
        let (mut closest, mut fewest) = (None, (usize::MAX - 1, 0));
        for (bound @ (_, index), other) in bounded {
            if bound >= fewest {
                break;
            }
            let count = self.differences(other).take(fewest.0 + usize::from(index < fewest.1)).count();
            if (count, index) < fewest {
                (closest, fewest) = (Some((index, other)), (count, index));
            }
        }
        closest.expect("there is a vector to compare with")
    }

    /// The most memory that this vector takes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes_beside(&Self::default())
    }

    /// The most memory that this vector adds to that of the other.
    pub fn memory_bytes_beside(&self, other: &Self) -> usize {
        self.0.bytes_beside(&other.0)
    }
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut dots = serializer.serialize_seq(Some(self.0.len()))?;
        self.dots().try_for_each(|dot| dots.serialize_element(&dot))?;
        dots.end()
    }
}

impl From<Vec<Dot>> for Vector {
    /// The least vector that has all these dots, in whatever order they come.
    fn from(mut dots: Vec<Dot>) -> Self {
        if !dots.is_sorted_by(|one, next| one.actor < next.actor) {
            dots.sort_unstable_by_key(|dot| (dot.actor, std::cmp::Reverse(dot.sequence)));
            dots.dedup_by_key(|dot| dot.actor);
        }
        dots.retain(|dot| dot.sequence > 0);
        Self(Dots::new(&dots))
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
