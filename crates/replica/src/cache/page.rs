//! A few dozen sorted rows in one allocation. They take about a tenth of the memory of decoded units.

use std::ops::{ControlFlow, Range};

use smallvec::SmallVec;

use crate::store::{put, take};

/// What a page costs beyond its bytes: its border, its place in a directory and its allocation.
const PAGE_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Page {
    /// What all names start with, then each row as the rest of its name and its value.
    bytes: Vec<u8>,
    prefix_bytes: usize,
}

struct Row<'a> {
    suffix: &'a [u8],
    value: &'a [u8],
    /// Where it lies in the page.
    at: Range<usize>,
}

/// Where a name is, or belongs.
pub(super) struct Place<'a> {
    /// How many rows come before it.
    pub rank: usize,
    pub value: Option<&'a [u8]>,
    at: Range<usize>,
}

impl Page {
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == self.prefix_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        PAGE_BYTES + self.bytes.capacity()
    }

    fn prefix(&self) -> &[u8] {
        &self.bytes[..self.prefix_bytes]
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let mut rest = &self.bytes[self.prefix_bytes..];
        std::iter::from_fn(move || {
            let start = self.bytes.len() - rest.len();
            let (suffix, value) = (take_bytes(&mut rest)?, take_bytes(&mut rest)?);
            Some(Row { suffix, value, at: start..self.bytes.len() - rest.len() })
        })
    }

    /// Visits the names and values from this rank on.
    pub fn visit<B>(&self, rank: usize, mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>) -> ControlFlow<B> {
        let mut name = SmallVec::<[u8; 64]>::from_slice(self.prefix());
        self.rows().skip(rank).try_for_each(|row| {
            name.truncate(self.prefix_bytes);
            name.extend_from_slice(row.suffix);
            visit(&name, row.value)
        })
    }

    pub fn for_each(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let _ = self.visit(0, |name, value| {
            visit(name, value);
            ControlFlow::<()>::Continue(())
        });
    }

    pub fn find(&self, name: &[u8]) -> Place<'_> {
        let end = self.bytes.len();
        let Some(wanted) = name.strip_prefix(self.prefix()) else {
            let (rank, at) = if name < self.prefix() { (0, self.prefix_bytes) } else { (self.rows().count(), end) };
            return Place { rank, value: None, at: at..at };
        };
        let mut rank = 0;
        for Row { suffix, value, at } in self.rows() {
            // The suffixes are a few bytes long, for which a call of `memcmp` costs most.
            match suffix.iter().cmp(wanted) {
                std::cmp::Ordering::Less => rank += 1,
                std::cmp::Ordering::Equal => return Place { rank, value: Some(value), at },
                std::cmp::Ordering::Greater => return Place { rank, value: None, at: at.start..at.start },
            }
        }
        Place { rank, value: None, at: end..end }
    }

    /// Writes a row, or with no value removes it.
    pub fn set(&mut self, name: &[u8], value: Option<&[u8]>) {
        let mut row = Vec::new();
        if let Some(value) = value {
            if !name.starts_with(self.prefix()) {
                *self = self.part(0..usize::MAX, shared_bytes(name, self.prefix()));
            }
            row.reserve(name.len() + value.len() + 4);
            put(&mut row, &(&name[self.prefix_bytes..], value));
        }
        let at = self.find(name).at;
        if self.bytes.capacity() < self.bytes.len() + row.len() - at.len() {
            self.bytes.reserve_exact(row.len() + self.bytes.len() / 16);
        }
        self.bytes.splice(at, row);
    }

    /// Adds a row after all others to a page that is being built. [`Page::tighten`] ends that.
    pub fn push(&mut self, name: &[u8], value: &[u8]) {
        put(&mut self.bytes, &(&name[self.prefix_bytes..], value));
    }

    /// Leaves out of each name as much as they all share.
    pub fn tighten(self) -> Self {
        self.tight_part(0..usize::MAX)
    }

    /// Takes away the upper half, if there are two rows, with its number of rows and a short border before it.
    pub fn split(&mut self) -> Option<(Vec<u8>, Self, usize)> {
        let rows = Vec::from_iter(self.rows().map(|row| row.suffix));
        let (count, half) = (rows.len(), rows.len() / 2);
        let (last_low, first_high) = (rows[..half].last()?, rows[half]);
        let border = [self.prefix(), &first_high[..=shared_bytes(last_low, first_high)]].concat();
        let upper = self.tight_part(half..count);
        *self = self.tight_part(0..half);
        Some((border, upper, count - half))
    }

    fn tight_part(&self, ranks: Range<usize>) -> Self {
        let mut suffixes = self.rows().skip(ranks.start).take(ranks.len()).map(|row| row.suffix);
        let ends = suffixes.next().zip(suffixes.last());
        self.part(ranks, self.prefix_bytes + ends.map_or(0, |(first, last)| shared_bytes(first, last)))
    }

    fn part(&self, ranks: Range<usize>, prefix_bytes: usize) -> Self {
        let (mut part, mut left) = (Self::default(), ranks.len());
        let _ = self.visit(ranks.start, |name, value| {
            if part.bytes.is_empty() {
                part.bytes.reserve(self.bytes.len());
                part.bytes.extend_from_slice(&name[..prefix_bytes]);
                part.prefix_bytes = prefix_bytes;
            }
            part.push(name, value);
            left -= 1;
            if left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        // A copy, because an allocator may not shrink in place.
        Self { bytes: part.bytes.as_slice().into(), ..part }
    }
}

fn shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// The state of a cache that is over its budget, when its hand comes to a key.
#[derive(Clone, Copy)]
pub(crate) struct Pressure {
    /// The uptime of the latest command.
    pub second: u32,
    pub bytes: usize,
    pub budget_bytes: usize,
}

impl Pressure {
    /// Whether even pages in use must go: nothing else has given way, or they crowd out all other keys. The key's own
    /// slots are no reason, since they go once they are stored.
    pub(super) fn is_high(self, slot_bytes: usize, page_bytes: usize) -> bool {
        self.bytes.saturating_sub(slot_bytes) > self.budget_bytes + self.budget_bytes / 32
            || page_bytes > self.budget_bytes - self.budget_bytes / 16
    }
}

/// Whether a key's pages are used enough to be worth their memory.
#[derive(Default)]
pub(super) struct Demand {
    pub uses: usize,
    since_second: Option<u32>,
    is_low: bool,
}

impl Demand {
    /// Each page must be used about once in this many seconds.
    const PATIENCE_SECONDS: usize = 16;
    const PAGES_PER_VISIT: usize = 16;

    pub fn pages_to_drop(&mut self, pages: usize, second: u32, is_pressed: bool) -> usize {
        let since = self.since_second.replace(second).unwrap_or(second);
        if let seconds @ 1.. = second.saturating_sub(since) as usize {
            self.is_low = std::mem::take(&mut self.uses) * Self::PATIENCE_SECONDS < pages * seconds;
        }
        let wanted = if self.is_low { pages / 64 } else { 0 };
        pages.min(wanted + Self::PAGES_PER_VISIT * usize::from(self.is_low || is_pressed))
    }
}

/// Takes a length and that many bytes. Nearly every length is one byte, and a lookup takes a hundred.
#[inline]
fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    match **rest {
        [length @ ..0x80, ..] => rest.split_off(..=usize::from(length)).map(|taken| &taken[1..]),
        _ => take(rest).ok(),
    }
}
