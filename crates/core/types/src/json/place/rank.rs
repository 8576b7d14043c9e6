//! Ranks for new elements of an array or a list.
//!
//! A rank reads as a fraction, whose digits end with the name of its write. A new one lies between its neighbours', so
//! ranks grow where many inserts meet. Halving the room costs a bit for each insert. But inserts at one index, at a rising
//! one or in the middle follow a pattern, and a rank that leaves its room where the next will go costs almost nothing.

use bigdecimal::num_bigint::BigUint;
use cellmesh_crdt::NAME_BYTES;
use itertools::Itertools;

use super::{LAST_GAP, LEVEL, LEVEL_BYTES, Name, Place, Step, extended};

/// How many neighbours on each side show the pattern of the last inserts.
pub const NEIGHBOURS: usize = 16;
/// The digits of a level. The last level of a stem lacks those of the name.
const DIGITS: usize = LEVEL_BYTES - 1;
const STEM_DIGITS_MIN: usize = DIGITS - NAME_BYTES;
/// The room left beside the first or the last rank, in bits.
const STRIDE_BITS: usize = 32;
/// What a wrong guess of the next insert's side costs, in bits.
const GUESS_BITS: usize = 16;
/// Fewer inserts than this show no pattern.
const PATTERN_MIN: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    Before,
    After,
}

/// A spot between two neighbours in an array, where any number of new elements fit in the order of their names.
#[derive(Debug)]
pub struct Opening {
    gap: u32,
    /// The neighbours' ranks, if they are in that gap.
    low: Option<Place>,
    high: Option<Place>,
    likely: Option<Side>,
}

impl Opening {
    /// The spot between two runs of neighbours, each in the array's order. An empty one is the array's end.
    pub fn between(before: &[Step<'_>], after: &[Step<'_>]) -> Self {
        let gap = match after.first() {
            Some(Step::Added { gap, .. } | Step::Original { index: gap, .. }) => *gap,
            Some(Step::Field(_)) | None => LAST_GAP,
        };
        let lows = before.iter().rev().map_while(|step| rank_in(*step, gap));
        let highs = after.iter().map_while(|step| rank_in(*step, gap));
        Self { gap, ..Self::among(lows, highs) }
    }

    /// The spot between the neighbours with these ranks, which come nearest first.
    pub fn among<'a>(
        lows: impl Iterator<Item = &'a [u8]> + Clone,
        highs: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Self {
        let (low, high) = (lows.clone().next().map(Place::from), highs.clone().next().map(Place::from));
        Self {
            gap: LAST_GAP,
            likely: low.as_ref().and(high.as_ref()).and_then(|_| likely_side(lows, highs)),
            low,
            high,
        }
    }

    /// The places of new elements, in order, given a rising name for each.
    pub fn places(&self, array: &[u8], names: &[Name]) -> Vec<Place> {
        let stem = names.first().map(|first| self.stem(first)).unwrap_or_default();
        names.iter().map(|name| Step::Added { gap: self.gap, rank: &extended(&stem, name) }.from(array)).collect()
    }

    /// What the new ranks start with, given the first of the rising names that end them.
    pub fn stem(&self, first: &Name) -> Vec<u8> {
        let (low, high) = (self.low.as_deref(), self.high.as_deref());
        // Appends share their neighbour's stem, so that those of one actor stay together.
        let last = low.filter(|_| high.is_none()).and_then(<[u8]>::split_last_chunk);
        let shared = last.filter(|(_, left)| first > *left);
        shared.map_or_else(|| stem_between(low, high, self.likely), |(stem, _)| stem.to_vec())
    }
}

/// Whether bytes from outside are a rank with room on both sides.
pub fn is_well_formed(rank: &[u8]) -> bool {
    let (levels, rest) = rank.as_chunks::<LEVEL_BYTES>();
    let has_room = levels.last().is_some_and(|last| last[1..].iter().any(|digit| *digit > 0));
    rest.is_empty() && has_room && levels.iter().all(|level| level[0] == LEVEL)
}

/// A rank that is the same at every cell, and rises with the index.
pub fn of_index(index: u32) -> Vec<u8> {
    [&[LEVEL][..], &(1 << 63 | u64::from(index) << 16).to_be_bytes(), &[0; NAME_BYTES]].concat()
}

fn rank_in(step: Step<'_>, wanted: u32) -> Option<&[u8]> {
    if let Step::Added { gap, rank } = step { (gap == wanted).then_some(rank) } else { None }
}

/// The side of the new element that the next insert will go to, if the last ones repeat. Neighbours come nearest first.
fn likely_side<'a>(lows: impl Iterator<Item = &'a [u8]>, highs: impl Iterator<Item = &'a [u8]>) -> Option<Side> {
    let name = |rank: &'a [u8]| rank.last_chunk::<NAME_BYTES>();
    let earlier = lows.map(|rank| (name(rank), Side::After)).chain(highs.map(|rank| (name(rank), Side::Before)));
    // Names rise, so this is where each insert's successor went, latest first.
    let sides =
        earlier.sorted_by(|left, right| right.0.cmp(&left.0)).map(|(_, side)| side).take(NEIGHBOURS).collect_vec();
    let repeats =
        |period: &usize| sides.len() >= PATTERN_MIN && sides[*period..].iter().zip(&sides).all(|(a, b)| a == b);
    (1..=sides.len() / 2).find(repeats).map(|period| sides[period - 1])
}

/// The shortest stem whose ranks all lie between these, if there are any.
fn stem_between(low: Option<&[u8]>, high: Option<&[u8]>, likely: Option<Side>) -> Vec<u8> {
    let digits = |rank: &[u8]| rank.chunks(LEVEL_BYTES).flat_map(|level| &level[1..]).copied().collect_vec();
    let (lows, highs) = (low.map(digits).unwrap_or_default(), high.map(digits));
    let shared = lows.iter().zip(highs.iter().flatten()).take_while(|(low, high)| low == high).count();
    let longest = lows.len().max(highs.as_ref().map_or(0, Vec::len));
    for length in (shared / DIGITS * DIGITS + STEM_DIGITS_MIN..=longest + STEM_DIGITS_MIN).step_by(DIGITS) {
        let number = |digits: &[u8]| {
            BigUint::from_bytes_be(&digits.iter().copied().pad_using(length, |_| 0).take(length).collect_vec())
        };
        let (floor, ceiling) = (number(&lows), highs.as_deref().map_or_else(|| number(&vec![u8::MAX; length]), number));
        if ceiling <= &floor + 1_u8 {
            continue;
        }
        let room = &ceiling - &floor;
        let stride = || (&room >> 1_u8).min(BigUint::from(1_u64 << STRIDE_BITS));
        let sliver = || (&room >> GUESS_BITS).max(BigUint::from(1_u8));
        let chosen = match (low, high, likely) {
            (Some(_), None, _) => floor + stride(),
            (None, Some(_), _) => ceiling - stride(),
            (_, _, Some(Side::After)) => floor + sliver(),
            (_, _, Some(Side::Before)) => ceiling - sliver(),
            (_, _, None) => floor + (&room >> 1_u8),
        };
        let mut digits = chosen.to_bytes_le();
        digits.resize(length, 0);
        digits.reverse();
        return digits.chunks(DIGITS).flat_map(|level| [LEVEL].iter().chain(level)).copied().collect();
    }
    // Only damaged ranks leave no room between them.
    [low.unwrap_or_default(), &[LEVEL], &[0; STEM_DIGITS_MIN]].concat()
}
