//! Finds the difference between two sets of 64-bit fingerprints, in bytes that follow the difference.
//!
//! This is a rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, 2024). Each fingerprint is added to
//! an endless, thinning sequence of symbols. Subtracting one side's symbols from the other's cancels all that they
//! share, and about 1.4 symbols for each difference are enough to peel off the rest.

use std::ops::Range;

pub(crate) use crate::wire::parts::{Evidence, FINGERPRINT_BYTES, Need, Summary, Supply, Symbol};

/// The number of tallies in a summary. They estimate the size of a difference to about 18%.
const TALLIES: usize = 64;

const SYMBOL_BYTES: usize = 12;
/// What the symbols for one difference take, as they are asked for.
pub(crate) const BYTES_PER_DIFFERENCE: usize = SYMBOL_BYTES * 7 / 4;

/// The symbols to ask for. A round trip costs more than a few too many.
pub(crate) fn symbols_for(differences: usize) -> usize {
    differences * BYTES_PER_DIFFERENCE / SYMBOL_BYTES + 8
}

impl Symbol {
    fn of(fingerprint: u64) -> Self {
        Self { sum: fingerprint, checksum: xxhash_rust::xxh3::xxh3_64(&fingerprint.to_le_bytes()) as u32 }
    }

    fn toggle(&mut self, other: Self) {
        self.sum ^= other.sum;
        self.checksum ^= other.checksum;
    }

    fn holds_just_one(self) -> bool {
        self == Self::of(self.sum)
    }
}

impl Summary {
    /// What its sender keeps until the comparison is over.
    pub fn kept_bytes(&self) -> usize {
        self.count.saturating_mul(FINGERPRINT_BYTES)
    }

    /// Sums up a set with this many symbols, and at least one: the first is a digest of the whole set.
    pub fn of(set: &[u64], symbols: usize) -> Self {
        let list_is_shorter =
            set.len() * FINGERPRINT_BYTES <= TALLIES + symbols.saturating_mul(SYMBOL_BYTES).min(usize::MAX / 2);
        let (tallies, evidence) = match list_is_shorter {
            true => (Vec::new(), Evidence::list(set)),
            false => (tallies(set).into(), Evidence::of(set, 0..symbols.max(1))),
        };
        Self { count: set.len(), tallies, evidence, of_blocks: None }
    }
}

impl Evidence {
    /// These symbols, or the list where they would be longer.
    pub fn of(set: &[u64], range: Range<usize>) -> Self {
        if range.end > set.len() * FINGERPRINT_BYTES / SYMBOL_BYTES {
            return Self::list(set);
        }
        let mut symbols = vec![Symbol::default(); range.end];
        set.iter().for_each(|fingerprint| toggle_all(&mut symbols, *fingerprint, |_, _| ()));
        Self::Symbols(symbols.split_off(range.start.min(range.end)))
    }

    pub fn list(set: &[u64]) -> Self {
        Self::List(set.iter().map(|fingerprint| fingerprint.to_le_bytes()).collect())
    }
}

/// The fingerprints that only one side has, in order, if the symbols are enough.
pub(crate) fn difference(mine: &[u64], their_symbols: &[Symbol]) -> Option<Vec<u64>> {
    let mut symbols = their_symbols.to_vec();
    mine.iter().for_each(|fingerprint| toggle_all(&mut symbols, *fingerprint, |_, _| ()));
    let (mut found, mut candidates) = (Vec::new(), Vec::from_iter(0..symbols.len()));
    // Each fingerprint uses up a symbol, so only forged symbols could yield more than there are.
    while let Some(index) = candidates.pop().filter(|_| found.len() <= symbols.len()) {
        let symbol = symbols[index];
        if symbol.holds_just_one() {
            found.push(symbol.sum);
            toggle_all(&mut symbols, symbol.sum, |index, left| {
                candidates.extend(left.holds_just_one().then_some(index))
            });
        }
    }
    found.sort_unstable();
    (symbols.first() == Some(&Symbol::default())).then_some(found)
}

/// About how many fingerprints only one side has.
pub(crate) fn estimate(mine: &[u64], their_tallies: &[i8]) -> usize {
    let gaps = tallies(mine).into_iter().zip(their_tallies).map(|(mine, theirs)| mine.wrapping_sub(*theirs));
    gaps.map(|gap| usize::from(gap.unsigned_abs()).pow(2)).sum()
}

/// The symbols to ask for after so many have not been enough.
pub(crate) fn more_symbols(had: usize, differences: usize) -> Range<usize> {
    had..symbols_for(differences).max(had * 3 / 2 + 8)
}

/// Each fingerprint moves one tally up or down, so the squared gaps between two sets add up to their difference.
fn tallies(set: &[u64]) -> [i8; TALLIES] {
    let mut tallies = [0_i8; TALLIES];
    for fingerprint in set {
        let tally = &mut tallies[(fingerprint >> 1) as usize % TALLIES];
        *tally = tally.wrapping_add(if fingerprint & 1 == 1 { 1 } else { -1 });
    }
    tallies
}

/// Toggles a fingerprint in each of its symbols. Symbol i has it with a chance of 1 / (1 + i / 2).
fn toggle_all(symbols: &mut [Symbol], fingerprint: u64, mut changed: impl FnMut(usize, Symbol)) {
    const MULTIPLIER: u64 = 0xda94_2042_e4dd_58b5;
    let (own, mut index, mut random) = (Symbol::of(fingerprint), 0, fingerprint | 1);
    while let Some(symbol) = symbols.get_mut(index) {
        symbol.toggle(own);
        changed(index, *symbol);
        random = random.wrapping_mul(MULTIPLIER);
        // Only operations that IEEE 754 rounds exactly, so that every machine finds the same symbols.
        let stretch = 65_536.0 / (f64::from((random >> 32) as u32) + 1.0).sqrt() - 1.0;
        index = index.saturating_add(((index as f64 + 1.5) * stretch) as usize + 1);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Reconciles two sets, and returns the difference and the symbols that it took.
    fn reconcile(theirs: &[u64], mine: &[u64]) -> (Vec<u64>, usize) {
        let Summary { tallies, evidence: Evidence::Symbols(mut symbols), .. } = Summary::of(theirs, 1) else {
            panic!("a large set is summed up by symbols")
        };
        loop {
            let more = || Evidence::of(theirs, more_symbols(symbols.len(), estimate(mine, &tallies)));
            match difference(mine, &symbols).ok_or_else(more) {
                Ok(found) => return (found, symbols.len()),
                Err(Evidence::Symbols(more)) => symbols.extend(more),
                Err(Evidence::List(_)) => panic!("a small difference needs no list"),
            }
        }
    }

    #[test]
    fn symbols_follow_the_difference() {
        let mut random = StdRng::seed_from_u64(1);
        let all: Vec<u64> = (0..20_000).map(|_| random.random()).collect();
        for each_side in [0, 1, 5, 100, 1000] {
            let (found, symbols) = reconcile(&all[each_side..], &all[..all.len() - each_side]);
            let mut expected = [&all[..each_side], &all[all.len() - each_side..]].concat();
            expected.sort_unstable();
            assert_eq!(found, expected);
            assert!(symbols <= 6 * each_side + 30, "{symbols} symbols for {each_side} on each side");
        }
    }

    #[test]
    fn a_list_answers_where_it_is_shorter() {
        let set: Vec<u64> = (1..=30).collect();
        assert!(matches!(Evidence::of(&set, 1..20), Evidence::Symbols(more) if more.len() == 19));
        assert!(matches!(Evidence::of(&set, 1..21), Evidence::List(list) if list.len() == 30));
    }
}
