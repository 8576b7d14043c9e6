//! How a long vector lies in memory: in chunks, of which the process keeps each distinct one once.
//!
//! An actor never leaves a vector, and each stretch of the ring has a vector at each end of each link. Nearly all their
//! entries are those of ended actors, and the same. Sharing them changes no meaning: the form follows from the entries.

use std::mem::take;
use std::sync::Arc;

use internment::ArcIntern;

use crate::{Actor, Dot};

/// Up to this many entries are cheaper to copy than to look up.
const FLAT_DOTS_MAX: usize = 32;
/// One actor in this many ends a chunk.
const CHUNK_DOTS_MEAN: u64 = 32;

type Chunk = ArcIntern<[Dot]>;

/// Dots in order of actor, with no actor twice and no sequence number of 0.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Dots {
    Flat(Arc<[Dot]>),
    Chunked(ArcIntern<Vec<Chunk>>),
}

impl Default for Dots {
    fn default() -> Self {
        Self::Flat(Arc::default())
    }
}

/// The actor alone decides this, so two vectors are cut alike wherever they are alike.
fn ends_chunk(dot: &Dot) -> bool {
    const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
    dot.actor.0.wrapping_mul(MIXER) < u64::MAX / CHUNK_DOTS_MEAN
}

fn cut(dots: &[Dot]) -> impl Iterator<Item = Chunk> {
    dots.split_inclusive(ends_chunk).map(Chunk::from)
}

fn count(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.len()).sum()
}

fn last_actor(chunk: &Chunk) -> Actor {
    chunk[chunk.len() - 1].actor
}

/// Appends the dots with these changes made. A change to 0 removes an entry.
fn merge(mut dots: &[Dot], changes: &[Dot], merged: &mut Vec<Dot>) {
    for change in changes {
        let (before, rest) = dots.split_at(dots.iter().take_while(|dot| dot.actor < change.actor).count());
        merged.extend_from_slice(before);
        merged.extend(Some(change).filter(|change| change.sequence > 0));
        dots = &rest[usize::from(rest.first().is_some_and(|dot| dot.actor == change.actor))..];
    }
    merged.extend_from_slice(dots);
}

impl Dots {
    pub fn new(dots: &[Dot]) -> Self {
        if dots.len() <= FLAT_DOTS_MAX { Self::Flat(dots.into()) } else { Self::of_chunks(cut(dots).collect()) }
    }

    fn of_chunks(chunks: Vec<Chunk>) -> Self {
        if count(&chunks) <= FLAT_DOTS_MAX {
            return Self::Flat(chunks.iter().flat_map(|chunk| chunk.iter()).copied().collect());
        }
        Self::Chunked(ArcIntern::new(chunks))
    }

    pub fn reader(&self) -> Reader<'_> {
        match self {
            Self::Flat(dots) => Reader { dots, chunks: &[] },
            Self::Chunked(chunks) => Reader { dots: &[], chunks },
        }
    }

    pub fn len(&self) -> usize {
        let Reader { dots, chunks } = self.reader();
        dots.len() + count(chunks)
    }

    /// Whether it is faster to look each of these up among the others than to walk both.
    pub fn is_far_shorter_than(&self, other: &Self) -> bool {
        matches!(self, Self::Flat(dots) if dots.len() <= 1 || matches!(other, Self::Chunked(_)))
    }

    /// Whether both are the same memory.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Flat(mine), Self::Flat(theirs)) => Arc::ptr_eq(mine, theirs),
            _ => self == other,
        }
    }

    /// The dots among which the actor's would be, with the chunks before them.
    fn around(&self, actor: Actor) -> (&[Chunk], &[Dot]) {
        match self {
            Self::Flat(dots) => (&[], dots),
            Self::Chunked(chunks) => {
                let (before, rest) = chunks.split_at(chunks.partition_point(|chunk| last_actor(chunk) < actor));
                (before, rest.first().map_or(&[], |chunk| chunk))
            }
        }
    }

    pub fn get(&self, actor: Actor) -> u64 {
        let (_, dots) = self.around(actor);
        dots.binary_search_by_key(&actor, |dot| dot.actor).map_or(0, |index| dots[index].sequence)
    }

    pub fn rank(&self, actor: Actor) -> usize {
        let (before, dots) = self.around(actor);
        count(before) + dots.partition_point(|dot| dot.actor < actor)
    }

    /// These dots with some entries replaced. The changes are in order of actor.
    pub fn changed(&self, mut changes: &[Dot]) -> Self {
        let (Reader { dots, chunks }, mut open) = (self.reader(), Vec::new());
        if chunks.is_empty() {
            open.reserve(dots.len() + changes.len());
            merge(dots, changes, &mut open);
            return Self::new(&open);
        }
        let mut changed = Vec::with_capacity(chunks.len());
        for (index, chunk) in chunks.iter().enumerate() {
            let is_here = |change: &&Dot| index + 1 == chunks.len() || change.actor <= last_actor(chunk);
            let here;
            (here, changes) = changes.split_at(changes.iter().take_while(is_here).count());
            if here.is_empty() && open.is_empty() {
                changed.push(chunk.clone());
                continue;
            }
            merge(chunk, here, &mut open);
            // A chunk that lost the actor which ended it runs on into the next.
            if open.last().is_some_and(ends_chunk) {
                changed.extend(cut(&open));
                open.clear();
            }
        }
        changed.extend(cut(&open));
        Self::of_chunks(changed)
    }

    /// The memory that these dots do not share with the others.
    pub fn bytes_beside(&self, other: &Self) -> usize {
        let (mine, mut theirs) = (self.reader(), other.reader().chunks.iter().peekable());
        let is_own = |chunk: &&Chunk| {
            while theirs.next_if(|other| other != chunk && last_actor(other) < last_actor(chunk)).is_some() {}
            theirs.next_if_eq(chunk).is_none()
        };
        let own_bytes: usize = mine.chunks.iter().filter(is_own).map(|chunk| size_of_val(&**chunk)).sum();
        size_of_val(mine.dots) + size_of_val(mine.chunks) + own_bytes
    }
}

/// The dots that are still to be read: some of one chunk, and the chunks after it.
#[derive(Clone)]
pub(crate) struct Reader<'a> {
    dots: &'a [Dot],
    chunks: &'a [Chunk],
}

impl Reader<'_> {
    fn peek(&mut self) -> Option<Dot> {
        if self.dots.is_empty() {
            self.dots = self.chunks.split_off_first()?;
        }
        self.dots.first().copied()
    }

    /// Reads both up to the next actor whose entries differ, and returns it with this one's entry and the other's.
    pub fn next_difference(&mut self, other: &mut Self) -> Option<(Actor, u64, u64)> {
        loop {
            if self.dots.is_empty() && other.dots.is_empty() {
                let shared = self.chunks.iter().zip(other.chunks).take_while(|(mine, theirs)| mine == theirs).count();
                (self.chunks, other.chunks) = (&self.chunks[shared..], &other.chunks[shared..]);
            }
            let actor = match (self.peek(), other.peek()) {
                (Some(mine), Some(theirs)) if mine == theirs => {
                    let equal = self.dots.iter().zip(other.dots).take_while(|(mine, theirs)| mine == theirs).count();
                    (self.dots, other.dots) = (&self.dots[equal..], &other.dots[equal..]);
                    continue;
                }
                (Some(mine), Some(theirs)) => mine.actor.min(theirs.actor),
                (mine, theirs) => mine.or(theirs)?.actor,
            };
            return Some((actor, self.take_entry(actor), other.take_entry(actor)));
        }
    }

    fn take_entry(&mut self, actor: Actor) -> u64 {
        match self.dots {
            [first, rest @ ..] if first.actor == actor => {
                self.dots = rest;
                first.sequence
            }
            _ => 0,
        }
    }
}

impl Iterator for Reader<'_> {
    type Item = Dot;

    fn next(&mut self) -> Option<Dot> {
        self.peek()?;
        self.dots.split_off_first().copied()
    }

    fn nth(&mut self, mut skipped: usize) -> Option<Dot> {
        while skipped >= self.dots.len() {
            skipped -= take(&mut self.dots).len();
            self.peek()?;
        }
        self.dots = &self.dots[skipped..];
        self.next()
    }
}
