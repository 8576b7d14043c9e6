//! Numbers and byte strings in a run of bytes. Integers are postcard's varints.

use cellmesh_crdt::Blob;
use serde::{Deserialize, Serialize};

use super::Malformed;

/// A run of bytes being written.
#[derive(Default)]
pub(crate) struct Column(pub Vec<u8>);

impl Column {
    pub fn put(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.0).expect("writing to memory cannot fail");
    }

    #[inline]
    pub fn number(&mut self, number: u64) {
        match number {
            ..0x80 => self.0.push(number as u8),
            _ => self.put(&number),
        }
    }

    #[inline]
    pub fn count(&mut self, count: usize) {
        self.number(count as u64);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }
}

/// A run of bytes being read.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn get<T: Deserialize<'a>>(&mut self) -> Result<T, Malformed> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Malformed("a field is cut short"))?;
        self.0 = rest;
        Ok(value)
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed("a field is cut short"))
    }

    #[inline]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        if let [..0x80, ..] = self.0 { self.byte().map(u64::from) } else { self.get() }
    }

    #[inline]
    pub fn count(&mut self) -> Result<usize, Malformed> {
        usize::try_from(self.number()?).map_err(|_| Malformed("a count is too large"))
    }

    #[inline]
    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        let (taken, rest) = self.0.split_at_checked(length).ok_or(Malformed("a string is cut short"))?;
        self.0 = rest;
        Ok(taken)
    }
}

/// A column of names, each written as what it shares with the one before and the rest.
#[derive(Default)]
pub(crate) struct Names<'a> {
    pub lengths: Column,
    pub suffixes: Column,
    last: &'a [u8],
}

impl<'a> Names<'a> {
    pub fn put(&mut self, name: &'a [u8]) {
        let words = name.as_chunks::<8>().0.iter().zip(self.last.as_chunks::<8>().0);
        let shared = 8 * words.take_while(|(new, old)| new == old).count();
        let shared =
            shared + name[shared..].iter().zip(&self.last[shared..]).take_while(|(new, old)| new == old).count();
        // Names of one family tend to have one length, so the whole length repeats where the suffix's would not.
        self.lengths.count(name.len());
        self.lengths.count(name.len() - shared);
        self.suffixes.bytes(&name[shared..]);
        self.last = name;
    }
}

/// Reads what [`Names`] wrote.
pub(crate) struct NameCursor<'a> {
    lengths: Cursor<'a>,
    suffixes: Cursor<'a>,
    last: Vec<u8>,
}

impl<'a> NameCursor<'a> {
    pub fn new(lengths: Cursor<'a>, suffixes: Cursor<'a>) -> Self {
        Self { lengths, suffixes, last: Vec::new() }
    }

    pub fn get(&mut self) -> Result<Blob, Malformed> {
        let length = self.lengths.count()?;
        let suffix = self.suffixes.bytes(self.lengths.count()?)?;
        let shared = length.checked_sub(suffix.len()).filter(|shared| *shared <= self.last.len());
        self.last.truncate(shared.ok_or(Malformed("a name shares more than the last one had"))?);
        self.last.extend_from_slice(suffix);
        Ok(Blob::new(&self.last))
    }
}

/// The step from one number to another, folded so that short steps either way are small.
pub(crate) fn step(from: u64, to: u64) -> u64 {
    let signed = to.wrapping_sub(from).cast_signed();
    (signed << 1 ^ signed >> 63).cast_unsigned()
}

/// Where a [`step`] leads.
pub(crate) fn after_step(from: u64, step: u64) -> u64 {
    from.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg())
}
