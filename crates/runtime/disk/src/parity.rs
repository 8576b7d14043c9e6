//! The parity of a table that is too large for a whole [spare](crate::spares). It gives back pages that have gone bad.
//!
//! The table is cut into *stripes* of equal size. A parity has an xxh3 of each page (8), and then the XOR of all stripes.
//! So a page comes back if the same page of every other stripe is sound. Only what matches its hash is ever written, so
//! a parity that is damaged, or another file's, does no harm.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64;

const PAGE_BYTES: usize = 4096;
const HASH_BYTES: usize = size_of::<u64>();
/// A stripe is this share of its table, or so many pages if that is more. It is the longest stretch that can be mended.
const STRIPE_SHARE: usize = 32;
const STRIPE_PAGES_MIN: usize = 32;

/// The first so many bytes of a table.
pub(crate) struct Pages<'a> {
    pub table: &'a File,
    pub length: u64,
}

impl Pages<'_> {
    /// Writes their parity.
    pub fn write_parity(&self, to: &mut impl Write) -> io::Result<()> {
        let mut sum = vec![0; stripe_pages(self.length) * PAGE_BYTES];
        let (mut buffer, mut hashes) = (sum.clone(), Vec::new());
        for first in (0..page_count(self.length)).step_by(stripe_pages(self.length)) {
            let stripe = self.read(first, &mut buffer)?;
            hashes.extend(stripe.chunks(PAGE_BYTES).flat_map(hash));
            xor(&mut sum, stripe);
        }
        to.write_all(&hashes).and_then(|()| to.write_all(&sum))
    }

    /// Writes anew each bad page that the parity can give, as far as it lies `within`. Returns whether one was bad, and no longer is.
    pub fn mend(&self, mut parity: Vec<u8>, within: Range<u64>) -> io::Result<bool> {
        if parity.len() as u64 != parity_bytes(self.length) {
            return Ok(false);
        }
        let (hashes, sum) = parity.split_at_mut(page_count(self.length) * HASH_BYTES);
        let (hashes, sums) = (hashes.as_chunks::<HASH_BYTES>().0, sum.as_chunks_mut::<PAGE_BYTES>().0);
        let (mut buffer, mut bad, mut is_mended) = ([0; PAGE_BYTES], Vec::new(), false);
        for (index, wanted) in hashes.iter().enumerate() {
            match self.read(index, &mut buffer) {
                Ok(page) if hash(page) == *wanted => xor(&mut sums[index % sums.len()], page),
                _ => bad.push(index),
            }
        }
        for index in bad {
            let page = &sums[index % sums.len()][..self.bytes_from(index).min(PAGE_BYTES)];
            let start = (index * PAGE_BYTES) as u64;
            let [from, to] = [within.start, within.end].map(|at| (at.saturating_sub(start) as usize).min(page.len()));
            let mut is_there = || self.read(index, &mut buffer).is_ok_and(|found| found[from..to] == page[from..to]);
            if hash(page) == hashes[index] && from < to && !is_there() {
                self.table.write_all_at(&page[from..to], start + from as u64)?;
                self.table.sync_data()?;
                is_mended |= is_there();
            }
        }
        Ok(is_mended)
    }

    fn bytes_from(&self, page: usize) -> usize {
        self.length as usize - page * PAGE_BYTES
    }

    /// Reads from this page on, until the buffer or the table ends.
    fn read<'a>(&self, page: usize, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let bytes = self.bytes_from(page).min(buffer.len());
        self.table.read_exact_at(&mut buffer[..bytes], (page * PAGE_BYTES) as u64)?;
        Ok(&buffer[..bytes])
    }
}

/// The size of the parity of a table of this length.
pub(crate) fn parity_bytes(length: u64) -> u64 {
    (page_count(length) * HASH_BYTES + stripe_pages(length) * PAGE_BYTES) as u64
}

fn page_count(length: u64) -> usize {
    (length as usize).div_ceil(PAGE_BYTES)
}

/// It is odd, since a disk's faults may lie a power of two apart.
fn stripe_pages(length: u64) -> usize {
    page_count(length).div_ceil(STRIPE_SHARE).max(STRIPE_PAGES_MIN) | 1
}

fn hash(page: &[u8]) -> [u8; HASH_BYTES] {
    xxh3_64(page).to_le_bytes()
}

fn xor(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 300 * PAGE_BYTES + 100;
    const STRIPE_BYTES: usize = 33 * PAGE_BYTES;

    /// Harms a table and its parity, and mends. Returns what that said, and how many bytes are still wrong.
    fn mend_after(harm: impl Fn(&mut Vec<u8>, &mut Vec<u8>)) -> io::Result<(bool, usize)> {
        let sound = Vec::from_iter((0..LENGTH).map(|index| xxh3_64(&index.to_le_bytes()) as u8));
        let (table, mut bytes, mut parity) = (tempfile::tempfile()?, sound.clone(), Vec::new());
        let pages = Pages { table: &table, length: LENGTH as u64 };
        table.write_all_at(&sound, 0).and_then(|()| pages.write_parity(&mut parity))?;
        harm(&mut bytes, &mut parity);
        table.set_len(0).and_then(|()| table.write_all_at(&bytes, 0))?;
        let is_mended = pages.mend(parity, 0..LENGTH as u64)?;
        bytes.resize(LENGTH, 0);
        table.read_exact_at(&mut bytes, 0)?;
        Ok((is_mended, bytes.iter().zip(&sound).filter(|(found, wanted)| found != wanted).count()))
    }

    #[test]
    fn scattered_bits_a_whole_stripe_and_a_cut_end_come_back() -> io::Result<()> {
        let flip = |table: &mut Vec<u8>| [0, 500_000, LENGTH - 1].into_iter().for_each(|at| table[at] ^= 1);
        assert_eq!(mend_after(|table, _| flip(table))?, (true, 0));
        assert_eq!(mend_after(|table, _| table[5 * PAGE_BYTES..][..STRIPE_BYTES].fill(0))?, (true, 0));
        assert_eq!(mend_after(|table, _| table.truncate(LENGTH - 50_000))?, (true, 0));
        Ok(())
    }

    #[test]
    fn nothing_is_written_that_the_parity_cannot_prove() -> io::Result<()> {
        assert_eq!(mend_after(|_, _| ())?, (false, 0));
        assert_eq!(mend_after(|_, parity| parity[0] ^= 1)?, (false, 0));
        assert_eq!(mend_after(|_, parity| parity.truncate(9))?, (false, 0));
        assert_eq!(mend_after(|table, _| [7, 9 + STRIPE_BYTES].into_iter().for_each(|at| table[at] ^= 1))?, (false, 2));
        let harm_both = |table: &mut Vec<u8>, parity: &mut Vec<u8>| {
            table[0] ^= 1;
            parity[301 * HASH_BYTES + 1] ^= 1;
        };
        assert_eq!(mend_after(harm_both)?, (false, 1));
        Ok(())
    }
}
