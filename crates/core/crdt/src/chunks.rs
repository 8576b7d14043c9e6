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

/// How many come before the first that fails the test. The fewer they are, the less it costs.
#[inline]
pub(crate) fn gallop<T>(sorted: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut at, mut stride) = (0, 1);
    while sorted.get(at + stride - 1).is_some_and(&is_before) {
        (at, stride) = (at + stride, stride * 2);
    }
    at + sorted[at..sorted.len().min(at + stride - 1)].partition_point(is_before)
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

/// Picks each actor's entry from the two, where an absent one is 0. It shares each chunk that either has already.
pub(crate) fn combined<'a, C: Chunk>(mut mine: &'a [C], mut theirs: &'a [C], pick: impl Fn(u64, u64) -> u64) -> Vec<C> {
    let (mut combined, mut picked) = (Vec::with_capacity(mine.len().max(theirs.len()) + 1), Vec::new());
    let (mut left, mut right) = (Reader::of(mine), Reader::of(theirs));
    loop {
        while let ([], [], [one, ones @ ..], [other, others @ ..]) = (left.dots, right.dots, left.chunks, right.chunks)
            && picked.is_empty()
            && let Some(chunk) = combined_if_alike(one, other, &pick, &mut picked)
        {
            combined.push(chunk);
            picked.clear();
            (left.chunks, right.chunks) = (ones, others);
        }
        let is_over = left.peek().or(right.peek()).is_none();
        pick_until_either_ends(&mut left.dots, &mut right.dots, &pick, &mut picked);
        if let Some(last) = picked.last().filter(|last| is_over || ends_chunk(last)) {
            let alike = [&mut theirs, &mut mine].into_iter().find_map(|chunks| {
                *chunks = &chunks[gallop(chunks, |chunk| last_actor(chunk) < last.actor)..];
                chunks.first().filter(|chunk| ***chunk == *picked).cloned()
            });
            combined.push(alike.unwrap_or_else(|| C::from(&picked)));
            picked.clear();
        }
        if is_over {
            return combined;
        }
    }
}

/// The same for two chunks, if they name the same actors, as nearly all do.
#[inline]
fn combined_if_alike<C: Chunk>(one: &C, other: &C, pick: impl Fn(u64, u64) -> u64, picked: &mut Vec<Dot>) -> Option<C> {
    if is_shared(one, other) {
        return Some(one.clone());
    }
    let pairs = || one.iter().zip(other.iter());
    let (mut are_alike, mut is_one, mut is_other) = (one.len() == other.len(), true, true);
    for (mine, theirs) in pairs() {
        let sequence = pick(mine.sequence, theirs.sequence);
        are_alike &= mine.actor == theirs.actor;
        (is_one, is_other) = (is_one & (sequence == mine.sequence), is_other & (sequence == theirs.sequence));
    }
    if !are_alike || is_one || is_other {
        return are_alike.then(|| if is_other { other } else { one }.clone());
    }
    picked.extend(pairs().map(|(mine, theirs)| Dot { sequence: pick(mine.sequence, theirs.sequence), ..*mine }));
    Some(C::from(picked))
}

/// A list that is empty from the start has no more dots at all.
#[inline]
fn pick_until_either_ends<'a>(
    left: &mut &'a [Dot],
    right: &mut &'a [Dot],
    pick: impl Fn(u64, u64) -> u64,
    picked: &mut Vec<Dot>,
) {
    picked.reserve((left.len() + right.len()).max(4 * CHUNK_DOTS_MEAN as usize));
    let mut push = |actor, sequence| (sequence > 0).then(|| picked.push(Dot { actor, sequence }));
    let (mut ones, mut others) = (*left, *right);
    if ones.is_empty() || others.is_empty() {
        ones.iter().chain(others).for_each(|dot| _ = push(dot.actor, pick(dot.sequence, 0)));
        (ones, others) = (&[], &[]);
    }
    while let ([one, ..], [other, ..]) = (ones, others) {
        let actor = one.actor.min(other.actor);
        let [(mine, my_count), (theirs, their_count)] =
            [one, other].map(|dot| if dot.actor == actor { (dot.sequence, 1) } else { (0, 0) });
        push(actor, pick(mine, theirs));
        (ones, others) = (&ones[my_count..], &others[their_count..]);
    }
    (*left, *right) = (ones, others);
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

    /// Reads up to the actor and its entry, if it has one.
    #[inline]
    pub fn seek(&mut self, actor: Actor) -> Option<u64> {
        if self.dots.first().is_none_or(|first| first.actor < actor) {
            self.skip_to(actor);
        }
        Some(self.take_entry(actor)).filter(|sequence| *sequence > 0)
    }

    /// Passes all that come before the actor.
    pub fn skip_to(&mut self, actor: Actor) {
        if self.dots.last().is_none_or(|last| last.actor < actor) {
            self.chunks = &self.chunks[gallop(self.chunks, |chunk| last_actor(chunk) < actor)..];
            self.dots = self.chunks.split_off_first().map_or(&[], |chunk| chunk);
        }
        self.dots = &self.dots[gallop(self.dots, |dot| dot.actor < actor)..];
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

    /// Reads up to the next of these dots that the others lack.
    #[inline]
    pub fn next_beyond(&mut self, other: &mut Self) -> Option<Dot> {
        loop {
            let is_covered =
                |(mine, theirs): &(&Dot, &Dot)| mine.actor == theirs.actor && mine.sequence <= theirs.sequence;
            let covered = self.dots.iter().zip(other.dots).take_while(is_covered).count();
            (self.dots, other.dots) = (&self.dots[covered..], &other.dots[covered..]);
            if let Some(mine) = self.dots.split_off_first() {
                if other.seek(mine.actor) < Some(mine.sequence) {
                    return Some(*mine);
                }
                continue;
            }
            let chunk = self.chunks.split_off_first()?;
            match other.chunks {
                [theirs, rest @ ..] if is_shared(chunk, theirs) => *other = Self::of(rest),
                _ => self.dots = chunk,
            }
        }
    }

    #[inline]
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
