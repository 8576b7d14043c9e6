//! Dots in order of actor, cut into chunks that lists with the same entries can share.

use std::ops::Deref;

use crate::{Actor, Dot};

/// One actor in this many ends a chunk.
const CHUNK_DOTS_MEAN: u64 = 32;

/// A shared pointer to some dots. None is empty, has an actor twice, or has a sequence number of 0.
pub(crate) trait Chunk: Clone + Deref<Target = [Dot]> + for<'a> From<&'a [Dot]> {}

impl<C: Clone + Deref<Target = [Dot]> + for<'a> From<&'a [Dot]>> Chunk for C {}

/// The actor alone decides this, so two lists are cut alike wherever they are alike.
fn ends_chunk(dot: &Dot) -> bool {
    const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
    dot.actor.0.wrapping_mul(MIXER) < u64::MAX / CHUNK_DOTS_MEAN
}

pub(crate) fn cut<C: Chunk>(dots: &[Dot]) -> impl Iterator<Item = C> {
    dots.split_inclusive(ends_chunk).map(C::from)
}

fn last_actor(chunk: &[Dot]) -> Actor {
    chunk[chunk.len() - 1].actor
}

fn is_shared<C: Chunk>(one: &C, other: &C) -> bool {
    std::ptr::eq::<[Dot]>(&**one, &**other)
}

/// Appends the dots with these changes made. A change to 0 removes an entry.
pub(crate) fn merge(mut dots: &[Dot], changes: &[Dot], merged: &mut Vec<Dot>) {
    merged.reserve(dots.len() + changes.len());
    for change in changes {
        while let [first, rest @ ..] = dots
            && first.actor <= change.actor
        {
            merged.extend((first.actor < change.actor).then_some(first));
            dots = rest;
        }
        merged.extend(Some(change).filter(|change| change.sequence > 0));
    }
    merged.extend_from_slice(dots);
}

/// The chunks with some entries replaced. The changes are in order of actor.
pub(crate) fn changed<C: Chunk>(chunks: &[C], mut changes: &[Dot]) -> Vec<C> {
    let (mut changed, mut open) = (Vec::with_capacity(chunks.len()), Vec::new());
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
    merge(&[], changes, &mut open);
    changed.extend(cut(&open));
    changed
}

/// Picks each actor's entry from the two, if they have the same actors. It shares each chunk that either has already.
pub(crate) fn combined<C: Chunk>(mine: &[C], theirs: &[C], pick: impl Fn(u64, u64) -> u64) -> Option<Vec<C>> {
    let mut picked = Vec::new();
    let combine = |(mine, theirs): (&C, &C)| {
        if is_shared(mine, theirs) {
            return Some(mine.clone());
        }
        let pairs = || mine.iter().zip(theirs.iter());
        (mine.len() == theirs.len() && pairs().all(|(mine, theirs)| mine.actor == theirs.actor)).then_some(())?;
        picked.clear();
        picked.extend(pairs().map(|(mine, theirs)| Dot { sequence: pick(mine.sequence, theirs.sequence), ..*mine }));
        Some([theirs, mine].into_iter().find(|chunk| ***chunk == *picked).cloned().unwrap_or_else(|| C::from(&picked)))
    };
    (mine.len() == theirs.len()).then(|| mine.iter().zip(theirs).map(combine).collect())?
}

/// The dots that are still to be read: some of one chunk, and the chunks after it.
#[derive(Clone)]
pub(crate) struct Reader<'a, C> {
    pub dots: &'a [Dot],
    pub chunks: &'a [C],
}

impl<'a, C: Chunk> Reader<'a, C> {
    pub fn of(chunks: &'a [C]) -> Self {
        Self { dots: &[], chunks }
    }

    pub fn len(&self) -> usize {
        self.dots.len() + self.chunks.iter().map(|chunk| chunk.len()).sum::<usize>()
    }

    /// The dots among which the actor's would be, with the chunks before them. Nothing must have been read.
    fn around(&self, actor: Actor) -> (&'a [C], &'a [Dot]) {
        let (before, rest) = self.chunks.split_at(self.chunks.partition_point(|chunk| last_actor(chunk) < actor));
        (before, rest.first().map_or(self.dots, |chunk| chunk))
    }

    pub fn get(&self, actor: Actor) -> Option<u64> {
        let (_, dots) = self.around(actor);
        dots.binary_search_by_key(&actor, |dot| dot.actor).ok().map(|index| dots[index].sequence)
    }

    pub fn rank(&self, actor: Actor) -> usize {
        let (before, dots) = self.around(actor);
        Self::of(before).len() + dots.partition_point(|dot| dot.actor < actor)
    }

    /// The memory that these dots do not share with the others.
    pub fn bytes_beside(&self, other: &Self) -> usize {
        let mut theirs = other.chunks.iter().peekable();
        let is_own = |chunk: &&C| {
            while theirs.next_if(|other| last_actor(other) < last_actor(chunk)).is_some() {}
            theirs.next_if(|other| is_shared(*other, chunk)).is_none()
        };
        let own_bytes: usize = self.chunks.iter().filter(is_own).map(|chunk| size_of_val::<[Dot]>(chunk)).sum();
        size_of_val(self.dots) + size_of_val(self.chunks) + own_bytes
    }

    #[inline]
    pub fn peek(&mut self) -> Option<Dot> {
        if self.dots.is_empty() {
            self.dots = self.chunks.split_off_first()?;
        }
        self.dots.first().copied()
    }

    /// Passes up to `most` dots that come before this actor, if one is given. Returns how many that was.
    pub fn pass(&mut self, most: usize, end: Option<Actor>) -> usize {
        let mut left = most;
        while left > 0 && self.peek().is_some() {
            let count = match end {
                Some(end) if end <= last_actor(self.dots) => self.dots.partition_point(|dot| dot.actor < end),
                _ => self.dots.len(),
            };
            self.dots = &self.dots[count.min(left)..];
            left -= count.min(left);
            if !self.dots.is_empty() {
                break;
            }
        }
        most - left
    }

    /// Reads both up to the next actor whose entries differ, and returns it with this one's entry and the other's.
    #[inline]
    pub fn next_difference(&mut self, other: &mut Self) -> Option<(Actor, u64, u64)> {
        loop {
            while let ([mine, my_rest @ ..], [theirs, their_rest @ ..]) = (self.dots, other.dots)
                && mine.actor == theirs.actor
            {
                (self.dots, other.dots) = (my_rest, their_rest);
                if mine.sequence != theirs.sequence {
                    return Some((mine.actor, mine.sequence, theirs.sequence));
                }
            }
            if self.dots.is_empty() && other.dots.is_empty() {
                let shared = match std::ptr::eq(self.chunks, other.chunks) {
                    true => self.chunks.len(),
                    false => self.chunks.iter().zip(other.chunks).take_while(|(a, b)| is_shared(*a, b)).count(),
                };
                (self.chunks, other.chunks) = (&self.chunks[shared..], &other.chunks[shared..]);
            }
            let actor = match (self.peek(), other.peek()) {
                (Some(mine), Some(theirs)) if mine.actor == theirs.actor => continue,
                (Some(mine), Some(theirs)) => mine.actor.min(theirs.actor),
                (mine, theirs) => mine.or(theirs)?.actor,
            };
            return Some((actor, self.take_entry(actor), other.take_entry(actor)));
        }
    }

    /// Whether no entry of the others is higher than here.
    pub fn covers(mut self, mut other: Self) -> bool {
        while let Some((_, mine, theirs)) = self.next_difference(&mut other) {
            if mine < theirs {
                return false;
            }
            let is_covered =
                |(mine, theirs): &(&Dot, &Dot)| mine.actor == theirs.actor && mine.sequence >= theirs.sequence;
            let covered = self.dots.iter().zip(other.dots).take_while(is_covered).count();
            (self.dots, other.dots) = (&self.dots[covered..], &other.dots[covered..]);
        }
        true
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
