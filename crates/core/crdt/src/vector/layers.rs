//! How a vector lies in memory.
//!
//! An actor never leaves a vector, and each stretch of the ring has a vector at each end of each link. Nearly all their
//! entries are those of ended actors, and the same. So a long vector has two layers. The *still* one is kept once in the
//! process, and an entry leaves it for the *moving* one when it first changes. Vectors that follow the same writes thus
//! come to have one still layer, and their work follows the live actors alone. The layers change no meaning.

use std::sync::Arc;

use internment::ArcIntern;

use crate::chunks::{self, Reader, cut, merge};
use crate::{Actor, Dot};

/// Up to this many entries are cheaper to copy than to look up.
const FLAT_DOTS_MAX: usize = 32;
/// A new actor usually means that another has ended. All entries count as still again once one in this many is new.
const MOVING_PER_NEWCOMER: usize = 4;
/// The same if far more entries have changed than a cluster has cells.
const MOVING_DOTS_MAX: usize = 4096;

type StillChunk = ArcIntern<[Dot]>;
type MovingChunk = Arc<[Dot]>;

/// Dots with no actor twice and no sequence number of 0.
#[derive(Clone)]
pub(crate) enum Dots {
    /// In order of actor.
    Flat(Arc<[Dot]>),
    Layered(Arc<Layers>),
}

pub(crate) struct Layers {
    still: ArcIntern<Vec<StillChunk>>,
    moving: Vec<MovingChunk>,
    /// How many actors have been added since no entry was moving.
    newcomers: usize,
}

impl Default for Dots {
    fn default() -> Self {
        Self::Flat(Arc::default())
    }
}

impl Layers {
    fn all_still(chunks: Vec<StillChunk>) -> Self {
        Self { still: ArcIntern::new(chunks), moving: Vec::new(), newcomers: 0 }
    }

    fn changed(&self, changes: &[Dot]) -> Self {
        let (still, moving) = (Reader::of(&self.still), Reader::of(&self.moving));
        let (mut leavers, mut newcomers) = (Vec::new(), self.newcomers);
        let mut unread = moving.clone();
        let mut is_moving = |change: &Dot| {
            unread.pass(usize::MAX, Some(change.actor));
            unread.peek().is_some_and(|dot| dot.actor == change.actor)
        };
        for change in changes.iter().filter(|change| !is_moving(change)) {
            match still.get(change.actor) {
                Some(_) => leavers.push(Dot { sequence: 0, ..*change }),
                None => newcomers += usize::from(change.sequence > 0),
            }
        }
        let count = moving.len() + leavers.len();
        let moving = chunks::changed(&self.moving, changes);
        let still = if leavers.is_empty() { self.still.clone() } else { chunks::changed(&self.still, &leavers).into() };
        if newcomers > FLAT_DOTS_MAX.max(count / MOVING_PER_NEWCOMER) || count > MOVING_DOTS_MAX {
            return Self::all_still(chunks::changed(&still, &moving.concat()));
        }
        Self { still, moving, newcomers }
    }
}

impl Dots {
    /// They must be in order of actor.
    pub fn new(dots: &[Dot]) -> Self {
        match dots.len() <= FLAT_DOTS_MAX {
            true => Self::Flat(dots.into()),
            false => Self::Layered(Arc::new(Layers::all_still(cut(dots).collect()))),
        }
    }

    #[inline]
    pub fn reader(&self) -> Readers<'_> {
        match self {
            Self::Flat(dots) => Readers { still: Reader::of(&[]), moving: Reader { dots, chunks: &[] } },
            Self::Layered(layers) => Readers { still: Reader::of(&layers.still), moving: Reader::of(&layers.moving) },
        }
    }

    pub fn len(&self) -> usize {
        let Readers { still, moving } = self.reader();
        still.len() + moving.len()
    }

    /// Whether it is faster to look each of these up among the others than to walk both.
    pub fn is_far_shorter_than(&self, other: &Self) -> bool {
        matches!(self, Self::Flat(dots) if dots.len() <= 1 || matches!(other, Self::Layered(_)))
    }

    /// Whether both are the same memory.
    #[inline]
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Flat(mine), Self::Flat(theirs)) => Arc::ptr_eq(mine, theirs),
            (Self::Layered(mine), Self::Layered(theirs)) => Arc::ptr_eq(mine, theirs),
            _ => false,
        }
    }

    pub fn get(&self, actor: Actor) -> u64 {
        let Readers { still, moving } = self.reader();
        moving.get(actor).or_else(|| still.get(actor)).unwrap_or(0)
    }

    pub fn rank(&self, actor: Actor) -> usize {
        let Readers { still, moving } = self.reader();
        still.rank(actor) + moving.rank(actor)
    }

    /// These dots with some entries replaced. The changes are in order of actor.
    pub fn changed(&self, changes: &[Dot]) -> Self {
        match self {
            Self::Flat(dots) => {
                let mut merged = Vec::new();
                merge(dots, changes, &mut merged);
                Self::new(&merged)
            }
            Self::Layered(layers) => Self::Layered(Arc::new(layers.changed(changes))),
        }
    }

    /// The layers of both, if they can differ only in their moving entries.
    fn alike<'a>(&'a self, other: &'a Self) -> Option<(&'a Layers, &'a Layers)> {
        match (self, other) {
            (Self::Layered(mine), Self::Layered(theirs)) if mine.still == theirs.still => Some((mine, theirs)),
            _ => None,
        }
    }

    /// Whether no entry of the others is higher than here, if that is quick to tell.
    pub fn covers(&self, other: &Self) -> Option<bool> {
        self.alike(other).map(|(mine, theirs)| Reader::of(&mine.moving).covers(Reader::of(&theirs.moving)))
    }

    /// Picks each actor's entry from the two, if that is quick to do.
    pub fn combined(&self, other: &Self, pick: impl Fn(u64, u64) -> u64) -> Option<Self> {
        let (mine, theirs) = self.alike(other)?;
        let (still, moving) = (mine.still.clone(), chunks::combined(&mine.moving, &theirs.moving, pick)?);
        Some(Self::Layered(Arc::new(Layers { still, moving, newcomers: mine.newcomers.max(theirs.newcomers) })))
    }

    /// Every actor whose entries differ, in order, with its entry here and in the other.
    #[inline]
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Actor, u64, u64)> + 'a {
        let (mut mine, mut theirs) = (self.reader(), other.reader());
        let (mut still, mut moving) = (mine.still.next_difference(&mut theirs.still), None);
        std::iter::from_fn(move || {
            loop {
                moving = moving.or_else(|| mine.moving.next_difference(&mut theirs.moving));
                let Some((actor, here, there)) = still.filter(|still| moving.is_none_or(|it| still.0 <= it.0)) else {
                    return moving.take();
                };
                still = mine.still.next_difference(&mut theirs.still);
                // An entry may be still in one, and moving in the other.
                let (_, more_here, more_there) = moving.take_if(|it| it.0 == actor).unwrap_or((actor, 0, 0));
                if here + more_here != there + more_there {
                    return Some((actor, here + more_here, there + more_there));
                }
            }
        })
    }

    /// The memory that these dots do not share with the others.
    pub fn bytes_beside(&self, other: &Self) -> usize {
        let (mine, theirs) = (self.reader(), other.reader());
        let has_own_still = !std::ptr::eq(mine.still.chunks, theirs.still.chunks);
        mine.moving.bytes_beside(&theirs.moving)
            + if has_own_still { mine.still.bytes_beside(&theirs.still) } else { 0 }
    }
}

impl PartialEq for Dots {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self.is(other) => true,
            (Self::Flat(mine), Self::Flat(theirs)) => mine == theirs,
            _ => self.differences(other).next().is_none(),
        }
    }
}

impl Eq for Dots {}

/// Reads both layers in order of actor.
#[derive(Clone)]
pub(crate) struct Readers<'a> {
    still: Reader<'a, StillChunk>,
    moving: Reader<'a, MovingChunk>,
}

impl Iterator for Readers<'_> {
    type Item = Dot;

    #[inline]
    fn next(&mut self) -> Option<Dot> {
        let moving = self.moving.peek();
        let is_still = self.still.peek().is_some_and(|still| moving.is_none_or(|moving| still.actor < moving.actor));
        if is_still { self.still.dots.split_off_first().copied() } else { self.moving.dots.split_off_first().copied() }
    }

    fn nth(&mut self, mut skipped: usize) -> Option<Dot> {
        while skipped > 0 {
            let passed = self.still.pass(skipped, self.moving.peek().map(|dot| dot.actor));
            let passed = passed + self.moving.pass(skipped - passed, self.still.peek().map(|dot| dot.actor));
            skipped -= Some(passed).filter(|passed| *passed > 0)?;
        }
        self.next()
    }
}
