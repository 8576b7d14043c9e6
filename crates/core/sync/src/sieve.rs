//! Shrinks a large difference between two sets before a [sketch](crate::sketch) finds the rest of it.
//!
//! A sketch costs 21 bytes for each difference, and a sieve about 5 bits for each member. The sender hashes its set into
//! a sparse row of cells. What the receiver has in an empty cell, the sender lacks. The receiver answers with the full
//! cells that it has nothing in, and the sender leaves those out. Only differences that share a cell are left.

use crate::sketch::{BYTES_PER_DIFFERENCE, FINGERPRINT_BYTES};
use crate::wire::Malformed;
pub(crate) use crate::wire::parts::{Bits, Sieve};

const CELLS_PER_MEMBER: std::ops::RangeInclusive<usize> = 4..=64;

impl Bits {
    fn pack(count: usize, set: impl Iterator<Item = usize>) -> Self {
        let mut bytes = vec![0_u8; count.div_ceil(8)];
        set.for_each(|at| bytes[at / 8] |= 1 << (at % 8));
        // Sparse bits have no repeats worth finding, and searching for them spoils the entropy coding.
        let mut packer = zstd::bulk::Compressor::new(1).expect("the level is valid");
        packer.set_parameter(zstd::zstd_safe::CParameter::MinMatch(7)).expect("the length is valid");
        Self(packer.compress(&bytes).expect("writing to memory cannot fail"))
    }

    /// The places of those that are set, in order.
    fn unpack(&self, count: usize) -> Result<Vec<usize>, Malformed> {
        let bytes =
            zstd::bulk::decompress(&self.0, count.div_ceil(8)).map_err(|_| Malformed("a sieve does not unpack"))?;
        let of_byte =
            |(at, byte): (usize, u8)| (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| at * 8 + bit);
        Ok(bytes.into_iter().enumerate().filter(|(_, byte)| *byte != 0).flat_map(of_byte).collect())
    }
}

/// What a receiver learns from a sieve.
pub(crate) struct Sifted {
    /// For each of its fingerprints, whether the sender may have it.
    pub is_kept: Vec<bool>,
    /// The full cells that it has nothing in, by their order.
    pub unmatched: Bits,
    /// About how many differences are left.
    pub left: usize,
}

impl Sieve {
    /// The best one for a sender's set of this size, if it saves at least this many bytes.
    pub fn choose(members: usize, differences: usize, saved_bytes_min: usize) -> Option<Self> {
        let each = (100 * differences / members.max(1)).clamp(*CELLS_PER_MEMBER.start(), *CELLS_PER_MEMBER.end());
        let bytes = members * (each.ilog2() as usize + 2) / 8 + differences + differences * BYTES_PER_DIFFERENCE / each;
        let is_worth = bytes + saved_bytes_min < (differences * BYTES_PER_DIFFERENCE).min(members * FINGERPRINT_BYTES);
        is_worth.then_some(Self { cells: members * each })
    }

    fn cell(self, fingerprint: u64) -> usize {
        ((u128::from(fingerprint) * self.cells as u128) >> 64) as usize
    }

    fn full_cells(self, set: &[u64]) -> Result<Vec<usize>, Malformed> {
        if !(1..=set.len() * CELLS_PER_MEMBER.end()).contains(&self.cells) {
            return Err(Malformed("a sieve is too large"));
        }
        let mut cells = Vec::from_iter(set.iter().map(|fingerprint| self.cell(*fingerprint)));
        cells.sort_unstable();
        cells.dedup();
        Ok(cells)
    }

    /// The sender's first step.
    pub fn fill(self, set: &[u64]) -> Result<Bits, Malformed> {
        Ok(Bits::pack(self.cells, self.full_cells(set)?.into_iter()))
    }

    /// The receiver's step.
    pub fn sift(self, full: &Bits, mine: &[u64]) -> Result<Sifted, Malformed> {
        let full = full.unpack(self.cells)?;
        let mut is_matched = vec![false; full.len()];
        let matches = |fingerprint: &u64| full.binary_search(&self.cell(*fingerprint)).map(|at| is_matched[at] = true);
        let is_kept = Vec::from_iter(mine.iter().map(matches).map(|found| found.is_ok()));
        let found = is_kept.iter().chain(&is_matched).filter(|is_common| !**is_common).count();
        Ok(Sifted {
            left: found * full.len() / self.cells.saturating_sub(full.len()).max(full.len()).max(1),
            unmatched: Bits::pack(full.len(), (0..full.len()).filter(|at| !is_matched[*at])),
            is_kept,
        })
    }

    /// The sender's second step: its set without what the receiver cannot have.
    pub fn rest(self, set: &[u64], unmatched: &Bits) -> Result<Vec<u64>, Malformed> {
        let full = self.full_cells(set)?;
        let unmatched = Vec::from_iter(unmatched.unpack(full.len())?.into_iter().filter_map(|at| full.get(at)));
        Ok(set.iter().copied().filter(|it| unmatched.binary_search(&&self.cell(*it)).is_err()).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn both_sides_keep_all_that_they_share_and_little_else() {
        let mut random = StdRng::seed_from_u64(1);
        let all: Vec<u64> = (0..66_000).map(|_| random.random()).collect();
        let (theirs, mine, shared) = (&all[..63_000], &all[6_000..], &all[6_000..63_000]);
        assert_eq!(Sieve::choose(theirs.len(), 1000, 0), None);
        let sieve = Sieve::choose(theirs.len(), 9_000, 0).unwrap();
        let full = sieve.fill(theirs).unwrap();
        let Sifted { is_kept, unmatched, left } = sieve.sift(&full, mine).unwrap();
        let rest = sieve.rest(theirs, &unmatched).unwrap();
        assert!(rest.ends_with(shared) && !is_kept[..shared.len()].contains(&false));
        let differences = rest.len() + is_kept.iter().filter(|is_kept| **is_kept).count() - 2 * shared.len();
        assert!(differences < 700 && differences.abs_diff(left) < 100, "{differences} are left, and {left} foreseen");
        let bytes = full.0.len() + unmatched.0.len();
        assert!(bytes < 50_000, "it took {bytes} bytes");
    }
}
