//! Says some bytes as their difference from a *basis*: similar bytes that only the other end has.
//!
//! It is the method of rsync (Tridgell and Mackerras, 1996). The end with the basis sends a hash of each block of it.
//! The other looks for those blocks at every offset of its bytes, and sends the rest. So neither needs the other's
//! version, nor a common ancestor. Hashes are short and may match falsely, so the result must pass a [`checksum`].

use std::io::{self, Read, Seek, SeekFrom, Write};

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use crate::wire::parts::{Run, Signature};

/// A stored value starts with a header that changes with each write, which would spoil a whole block.
const HEAD_BYTES: u64 = 24;
/// A basis up to this size has short hashes, and a block that is found by searching counts only with the next.
/// A last block of a few bytes matches nearly anywhere, so that one must end the new bytes too.
const SHORT_BASIS_BYTES_MAX: u64 = 32 << 10;
/// Its blocks are looked for only this far into the new bytes, since each offset is another chance of a false match.
const SHORT_SEARCH_BYTES_MAX: usize = 128 << 10;
const BLOCK_BYTES_MIN: u64 = 16;
/// Equal blocks have equal hashes, so a search tries only the first few.
const CANDIDATES_MAX: usize = 4;

pub(crate) fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxh3_64(bytes).to_le_bytes()
}

/// How a basis of some length is cut into blocks. Only the last may be shorter.
#[derive(Clone, Copy)]
struct Layout {
    body_bytes: u64,
    block_bytes: u64,
    is_short: bool,
}

impl Layout {
    /// The hashes take about as many bytes as two changed blocks do once they are compressed.
    fn of(basis_bytes: u64) -> Self {
        let is_short = basis_bytes <= SHORT_BASIS_BYTES_MAX;
        let block_bytes = (basis_bytes.isqrt() * if is_short { 2 } else { 4 }).max(BLOCK_BYTES_MIN);
        Self { body_bytes: basis_bytes.saturating_sub(HEAD_BYTES), block_bytes, is_short }
    }

    fn blocks(self) -> usize {
        self.body_bytes.div_ceil(self.block_bytes) as usize
    }

    fn hash_bytes(self) -> usize {
        if self.is_short { 2 } else { 8 }
    }

    /// Where a block starts in the basis, or else where the basis ends.
    fn start_of(self, block: u64) -> u64 {
        HEAD_BYTES + block.saturating_mul(self.block_bytes).min(self.body_bytes)
    }

    fn length_of(self, block: usize) -> usize {
        (self.start_of(block as u64 + 1) - self.start_of(block as u64)) as usize
    }
}

/// The hashes of one exchange. Each exchange has its own seed, so a false match does not come again.
#[derive(Clone, Copy)]
struct Hasher {
    multiplier: u64,
    is_short: bool,
}

impl Hasher {
    fn new(seed: u32, layout: Layout) -> Self {
        Self { multiplier: xxh3_64(&seed.to_le_bytes()) | 1, is_short: layout.is_short }
    }

    fn push(self, sum: u64, byte: u8) -> u64 {
        sum.wrapping_add(byte.into()).wrapping_mul(self.multiplier)
    }

    /// A polynomial, so that it can be moved along by one byte at little cost.
    fn sum(self, block: &[u8]) -> u64 {
        block.iter().fold(0, |sum, byte| self.push(sum, *byte))
    }

    fn weak(self, sum: u64) -> u32 {
        (sum >> if self.is_short { 48 } else { 32 }) as u32
    }

    fn strong(self, block: &[u8]) -> [u8; 4] {
        (xxh3_64_with_seed(block, self.multiplier) as u32).to_le_bytes()
    }
}

impl Signature {
    pub fn of(basis: &mut (impl Read + Seek + ?Sized), seed: u32) -> io::Result<Self> {
        let basis_bytes = basis.seek(SeekFrom::End(0))?;
        let layout = Layout::of(basis_bytes);
        let (hasher, mut buffer) = (Hasher::new(seed, layout), vec![0; layout.block_bytes as usize]);
        let mut hashes = Vec::with_capacity(layout.blocks() * layout.hash_bytes());
        basis.seek(SeekFrom::Start(HEAD_BYTES))?;
        for index in 0..layout.blocks() {
            let block = &mut buffer[..layout.length_of(index)];
            basis.read_exact(block)?;
            let weak = hasher.weak(hasher.sum(block)).to_le_bytes();
            match layout.is_short {
                true => hashes.extend(&weak[..2]),
                false => hashes.extend(weak.into_iter().chain(hasher.strong(block))),
            }
        }
        Ok(Self { basis_bytes, hashes: hashes.into() })
    }
}

/// Walks the new bytes from their start, and says them in runs.
pub(crate) struct Matcher {
    layout: Layout,
    hasher: Hasher,
    hashes: Bytes,
    /// Each block's weak hash and number, in order.
    index: Vec<(u32, u32)>,
    /// A bit for the low end of each weak hash, which spares nearly every offset a search of the index.
    filter: Vec<u64>,
    done_bytes: usize,
    /// The block after the last that matched.
    expected: Option<usize>,
}

impl Matcher {
    /// A signature that makes no sense counts as that of no basis.
    pub fn new(signature: Signature, seed: u32) -> Self {
        const FILTER_BITS_PER_BLOCK: usize = 64;
        let claimed = Layout::of(signature.basis_bytes);
        let is_sound = signature.hashes.len() == claimed.blocks() * claimed.hash_bytes();
        let (layout, hashes) = if is_sound { (claimed, signature.hashes) } else { (Layout::of(0), Bytes::new()) };
        let filter = vec![0; (layout.blocks() * FILTER_BITS_PER_BLOCK / 64).next_power_of_two()];
        let hasher = Hasher::new(seed, layout);
        let mut matcher = Self { layout, hasher, hashes, index: Vec::new(), filter, done_bytes: 0, expected: None };
        for block in 0..layout.blocks() {
            let weak = matcher.weak_of(block);
            let (word, bit) = matcher.filter_bit(weak);
            matcher.filter[word] |= bit;
            matcher.index.push((weak, block as u32));
        }
        matcher.index.sort_unstable();
        matcher
    }

    pub fn done_bytes(&self) -> usize {
        self.done_bytes
    }

    /// How far it looks beyond the bytes that it is to pass.
    pub fn foresight_bytes(&self) -> usize {
        3 * self.layout.block_bytes as usize
    }

    /// Whether the bytes that come next are likely to match.
    pub fn is_matching(&self) -> bool {
        self.expected.is_some() || (self.done_bytes == 0 && self.layout.blocks() > 0)
    }

    /// The next runs and their given bytes, until it has given or passed about so many.
    pub fn advance(&mut self, new: &[u8], given_bytes_max: usize, passed_bytes_max: usize) -> (Vec<Run>, Vec<u8>) {
        self.advance_in(&new[self.done_bytes..], given_bytes_max, passed_bytes_max)
    }

    /// The same for the bytes that are not done yet. They may stop short, at its foresight.
    pub fn advance_in(&mut self, new: &[u8], given_bytes_max: usize, passed_bytes_max: usize) -> (Vec<Run>, Vec<u8>) {
        let (mut runs, mut given) = (Vec::<Run>::new(), Vec::new());
        let (start, end) = (self.done_bytes, new.len().min(passed_bytes_max));
        while self.done_bytes - start < end && given.len() < given_bytes_max {
            let at = self.done_bytes - start;
            let (offset, block) = match self.expected.filter(|block| self.matches(*block, &new[at..])) {
                Some(block) => (at, Some(block)),
                None => self.search(new, at, end.min(at.saturating_add(given_bytes_max - given.len()))),
            };
            given.extend_from_slice(&new[at..offset]);
            match runs.last_mut() {
                Some(run) if offset == at && block == Some((run.first_block + run.blocks) as usize) => run.blocks += 1,
                _ => runs.push(Run {
                    given_bytes: (offset - at) as u32,
                    first_block: block.unwrap_or(0) as u32,
                    blocks: block.is_some().into(),
                }),
            }
            self.done_bytes = start + offset + block.map_or(0, |block| self.layout.length_of(block));
            self.expected = block.map(|block| block + 1);
        }
        (runs, given)
    }

    /// The first block that starts before `until`, and where. If there is none, it returns `until`.
    fn search(&self, new: &[u8], from: usize, until: usize) -> (usize, Option<usize>) {
        let short_end = from + SHORT_SEARCH_BYTES_MAX.saturating_sub(self.done_bytes);
        let (length, hasher) = (self.layout.block_bytes as usize, self.hasher);
        let Some(last) = self.layout.blocks().checked_sub(1) else { return (until, None) };
        if let Some(first) = new[from..].get(..length) {
            let (mut sum, power) = (hasher.sum(first), hasher.multiplier.wrapping_pow(length as u32));
            for offset in from..if self.layout.is_short { until.min(short_end) } else { until } {
                if let Some(block) = self.find(hasher.weak(sum), &new[offset..]) {
                    return (offset, Some(block));
                }
                let Some(&entering) = new.get(offset + length) else { break };
                sum = hasher.push(sum.wrapping_sub(power.wrapping_mul(new[offset].into())), entering);
            }
        }
        match new.len().checked_sub(self.layout.length_of(last)) {
            Some(offset) if (from..until).contains(&offset) && self.matches(last, &new[offset..]) => {
                (offset, Some(last))
            }
            _ => (until, None),
        }
    }

    #[inline]
    fn find(&self, weak: u32, rest: &[u8]) -> Option<usize> {
        let (word, bit) = self.filter_bit(weak);
        if self.filter[word] & bit == 0 {
            return None;
        }
        let candidates = self.index[self.index.partition_point(|(other, _)| *other < weak)..].iter();
        let candidates = candidates.take_while(|(other, _)| *other == weak).take(CANDIDATES_MAX);
        let is_confirmed = |block: usize| {
            let (after, length) = (&rest[self.layout.length_of(block)..], self.layout.length_of(block + 1));
            [self.layout.block_bytes as usize, after.len()].contains(&length) && self.matches(block + 1, after)
        };
        candidates
            .map(|(_, block)| *block as usize)
            .find(|block| self.matches(*block, rest) && (!self.layout.is_short || is_confirmed(*block)))
    }

    /// Whether the bytes start with this block.
    fn matches(&self, block: usize, rest: &[u8]) -> bool {
        let Some(bytes) = rest.get(..self.layout.length_of(block)).filter(|bytes| !bytes.is_empty()) else {
            return false;
        };
        match self.layout.is_short {
            true => self.hasher.weak(self.hasher.sum(bytes)) == self.weak_of(block),
            false => {
                self.hasher.strong(bytes) == self.hash_of(block)[4..]
                    && self.hasher.weak(self.hasher.sum(bytes)) == self.weak_of(block)
            }
        }
    }

    fn hash_of(&self, block: usize) -> &[u8] {
        &self.hashes[block * self.layout.hash_bytes()..][..self.layout.hash_bytes()]
    }

    fn weak_of(&self, block: usize) -> u32 {
        self.hash_of(block).iter().take(4).rfold(0, |weak, byte| weak << 8 | u32::from(*byte))
    }

    fn filter_bit(&self, weak: u32) -> (usize, u64) {
        ((weak as usize >> 6) & (self.filter.len() - 1), 1 << (weak & 63))
    }
}

/// Writes what the runs say, but no more than `bytes_max`, and returns how much that was. Runs that make no sense only
/// give wrong bytes.
pub(crate) fn apply(
    runs: &[Run],
    mut given: &[u8],
    basis: &mut (impl Read + Seek + ?Sized),
    out: &mut (impl Write + ?Sized),
    bytes_max: u64,
) -> io::Result<u64> {
    let (layout, mut written) = (Layout::of(basis.seek(SeekFrom::End(0))?), 0);
    for &Run { given_bytes, first_block, blocks } in runs {
        written += io::copy(&mut (&mut given).take(u64::from(given_bytes).min(bytes_max - written)), out)?;
        let [start, end] = [0, blocks].map(|count| layout.start_of(u64::from(first_block) + u64::from(count)));
        basis.seek(SeekFrom::Start(start))?;
        written += io::copy(&mut basis.take((end - start).min(bytes_max - written)), out)?;
    }
    Ok(written)
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// What the other end makes of the new bytes, sent in pieces, and how many were given.
    fn exchange(basis: &[u8], new: &[u8], piece_bytes: usize) -> (Vec<u8>, usize) {
        let mut basis = Cursor::new(basis);
        let mut matcher = Matcher::new(Signature::of(&mut basis, 7).unwrap(), 7);
        let (mut made, mut given_bytes) = (Vec::new(), 0);
        while matcher.done_bytes() < new.len() {
            let (runs, given) = matcher.advance(new, piece_bytes, 4 * piece_bytes);
            apply(&runs, &given, &mut basis, &mut made, u64::MAX).unwrap();
            given_bytes += given.len();
        }
        (made, given_bytes)
    }

    #[test]
    fn an_edit_costs_about_a_block_wherever_it_is() {
        let mut random = StdRng::seed_from_u64(1);
        for size in [5000, 300_000] {
            let basis = Vec::from_iter((0..size).map(|_| random.random::<u8>()));
            let block_bytes = Layout::of(size as u64).block_bytes as usize;
            for at in [0, 30, size / 2, size - block_bytes, size] {
                for removed in [0, 5.min(size - at)] {
                    let new = [&basis[..at], b"an edit", &basis[at + removed..]].concat();
                    let (made, given_bytes) = exchange(&basis, &new, 1000);
                    assert!(made == new && given_bytes <= 2 * block_bytes + 40, "{given_bytes} at {at} of {size}");
                }
            }
        }
    }

    #[test]
    fn a_short_basis_matches_nothing_falsely_in_many_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        let mut text = |bytes| Vec::from_iter((0..bytes).map(|_| random.random_range(b'a'..=b'p')));
        let new = text(4 << 20);
        for size in [41, 42, 57, 509, 5000, SHORT_BASIS_BYTES_MAX] {
            assert!(exchange(&text(size), &new, 1 << 20).0 == new, "a basis of {size} bytes");
        }
    }

    #[test]
    fn a_first_part_and_equal_blocks_serve_as_a_basis() {
        let new = vec![b'x'; 400_000];
        let (made, given_bytes) = exchange(&new[..100_000], &new, 50_000);
        assert!(made == new && given_bytes < 5000, "{given_bytes}");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn any_bytes_come_back(basis in vec(0..3_u8, 0..400), cuts in any::<[usize; 2]>(), added in vec(0..3_u8, 0..60), piece_bytes in 1..200_usize) {
            let [head, tail] = cuts.map(|cut| cut % (basis.len() + 1));
            let new = [&basis[..head], &added, &basis[tail..]].concat();
            prop_assert_eq!(exchange(&basis, &new, piece_bytes).0, new);
        }

        #[test]
        fn nonsense_stays_within_its_bounds(runs in vec(any::<[u32; 3]>(), 0..9), basis_bytes in any::<u64>(), bytes in vec(any::<u8>(), 0..200)) {
            let runs = Vec::from_iter(runs.into_iter().map(|[given_bytes, first, blocks]| Run { given_bytes, first_block: first % 9, blocks }));
            let mut made = Vec::new();
            apply(&runs, &bytes, &mut Cursor::new(&bytes), &mut made, 100)?;
            prop_assert!(made.len() <= 100);
            let mut matcher = Matcher::new(Signature { basis_bytes, hashes: bytes.clone().into() }, 0);
            prop_assert_eq!(matcher.advance(&bytes, 200, 200).1, bytes);
        }
    }
}
