//! How a vector lies in memory.
//!
//! An actor never leaves a vector, and each stretch of the ring has a vector at each end of each link. Nearly all their
//! entries are those of ended actors, and the same. So a long vector has two layers. The *still* one is kept once in the
//! process, and an entry leaves it for the *moving* one when it first changes. Vectors that follow the same writes thus
//! come to have one still layer, and their work follows the live actors alone. The layers change no meaning.
//!
//! A vector with no more entries than a cluster may have live actors has no still layer. Looking its chunks up, and moving
//! its entries, would cost far more than any operation on it.

use std::sync::Arc;

use internment::ArcIntern;

use crate::chunks::{self, Reader, cut, merge};
use crate::{Actor, Dot};

/// Up to this many entries are cheaper to copy than to look up.
const FLAT_DOTS_MAX: usize = 32;
/// Up to this many all start in the moving layer.
const LIVE_DOTS_MAX: usize = 1024;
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
    still: Option<ArcIntern<Vec<StillChunk>>>,
    moving: Vec<MovingChunk>,
    /// How many actors have been added since no entry was moving.
    newcomers: usize,
    /// The entries in both layers.
    count: usize,
}

impl Default for Dots {
    fn default() -> Self {
        Self::Flat(Arc::default())
    }
}

impl Layers {
    fn all_still(chunks: Vec<StillChunk>) -> Self {
        Self { count: Reader::of(&chunks).len(), still: Some(chunks.into()), moving: Vec::new(), newcomers: 0 }
    }

    #[inline]
    fn still(&self) -> &[StillChunk] {
        self.still.as_ref().map_or(&[], |chunks| chunks)
    }

    fn changed(&self, changes: &[Dot]) -> Self {
        let (mut still, moving) = (Reader::of(self.still()), Reader::of(&self.moving));
        let (mut leavers, mut newcomers, mut all_count) = (Vec::new(), self.newcomers, self.count);
        let mut unread = moving.clone();
        for change in changes {
            let is_moving = unread.seek(change.actor).is_some();
            let is_still = !is_moving && still.seek(change.actor).is_some();
            leavers.extend(is_still.then_some(Dot { sequence: 0, ..*change }));
            match (is_moving || is_still, change.sequence) {
                (true, 0) => all_count -= 1,
                (false, 1..) => (all_count, newcomers) = (all_count + 1, newcomers + 1),
                _ => {}
            }
        }
        let count = moving.len() + leavers.len();
        let moving = chunks::changed(&self.moving, changes);
        let still =
            if leavers.is_empty() { self.still.clone() } else { Some(chunks::changed(self.still(), &leavers).into()) };
        let changed = Self { still, moving, newcomers, count: all_count };
        let have_ended = newcomers > FLAT_DOTS_MAX.max(count / MOVING_PER_NEWCOMER) || count > MOVING_DOTS_MAX;
        match have_ended && all_count > LIVE_DOTS_MAX {
            true => Self::all_still(chunks::changed(changed.still(), &changed.moving.concat())),
            false => changed,
        }
    }
}

impl Dots {
    /// They must be in order of actor.
    pub fn new(dots: &[Dot]) -> Self {
        let layers = match dots.len() {
            ..=FLAT_DOTS_MAX => return Self::Flat(dots.into()),
            count if count <= LIVE_DOTS_MAX => Layers { still: None, moving: cut(dots).collect(), newcomers: 0, count },
            _ => Layers::all_still(cut(dots).collect()),
        };
        Self::Layered(Arc::new(layers))
    }

    #[inline]
    pub fn reader(&self) -> Readers<'_> {
        match self {
            Self::Flat(dots) => Readers { still: Reader::of(&[]), moving: Reader { dots, chunks: &[] } },
            Self::Layered(layers) => Readers { still: Reader::of(layers.still()), moving: Reader::of(&layers.moving) },
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Flat(dots) => dots.len(),
            Self::Layered(layers) => layers.count,
        }
    }

    pub fn is_far_shorter_than(&self, other: &Self) -> bool {
        self.len() * 2 < other.len()
    }

    /// Those that the others lack, in order of actor.
    #[inline]
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Dot> + 'a {
        let (mut mine, mut theirs) = (self.reader(), other.reader());
        let have_one_still_layer = self.still() == other.still();
        let mut layer_by_layer = (!have_one_still_layer).then(|| self.beyond_by_layers(other));
        std::iter::from_fn(move || match &mut layer_by_layer {
            None => mine.moving.next_beyond(&mut theirs.moving),
            Some(dots) => dots.next(),
        })
    }

    fn beyond_by_layers<'a>(&'a self, other: &'a Self) -> Box<dyn Iterator<Item = Dot> + Send + 'a> {
        if self.is_far_shorter_than(other) {
            return Box::new(self.sought_in(other).filter_map(|(dot, theirs)| (dot.sequence > theirs).then_some(dot)));
        }
        let higher = self.differences(other).filter(|(_, mine, theirs)| mine > theirs);
        Box::new(higher.map(|(actor, sequence, _)| Dot { actor, sequence }))
    }

    #[inline]
    fn still(&self) -> Option<&ArcIntern<Vec<StillChunk>>> {
        if let Self::Layered(layers) = self { layers.still.as_ref() } else { None }
    }

    /// Each of these, with the others' entry for its actor.
    #[inline]
    pub fn sought_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Dot, u64)> + 'a {
        let mut theirs = other.reader();
        self.reader().map(move |dot| (dot, theirs.seek(dot.actor)))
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

    /// Picks each actor's entry from the two, if that is quick to do.
    pub fn combined(&self, other: &Self, pick: impl Fn(u64, u64) -> u64) -> Option<Self> {
        let (mine, theirs) = self.alike(other)?;
        let (still, moving) = (mine.still.clone(), chunks::combined(&mine.moving, &theirs.moving, pick));
        let count = mine.count + Reader::of(&moving).len() - Reader::of(&mine.moving).len();
        let newcomers = |one: &Layers| one.newcomers + count.saturating_sub(one.count);
        Some(Self::Layered(Arc::new(Layers {
            still,
            moving,
            newcomers: newcomers(mine).max(newcomers(theirs)),
            count,
        })))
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
            _ => self.len() == other.len() && self.differences(other).next().is_none(),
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

impl Readers<'_> {
    /// The actor's entry, or 0. Actors must be sought in order, and nothing else read.
    #[inline]
    pub fn seek(&mut self, actor: Actor) -> u64 {
        self.moving.seek(actor).or_else(|| self.still.seek(actor)).unwrap_or(0)
    }

    pub fn skip_to(mut self, actor: Actor) -> Self {
        self.still.skip_to(actor);
        self.moving.skip_to(actor);
        self
    }

    /// Passes the dots that come before the actor, and returns how many that was.
    pub fn count_to(&mut self, actor: Actor) -> usize {
        self.still.pass(usize::MAX, Some(actor)) + self.moving.pass(usize::MAX, Some(actor))
    }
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
