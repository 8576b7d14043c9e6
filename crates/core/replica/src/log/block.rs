//! A block: the entries of one group commit under one checksum.
//!
//! The checksum covers the block's segment and offset, so what is left in a reused segment never passes it.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Lsn;
use crate::StorageError;

const MAGIC: [u8; 3] = *b"CML";
const FORMAT_VERSION: u8 = 1;
/// The checksum, the magic and the version, the first entry's place, and the content's length.
const HEADER_BYTES: usize = 8 + 4 + 8 + 8;
/// Every block starts at a multiple of this, so a reader can find the next one after a bad one.
const ALIGNMENT_BYTES: usize = 512;

/// A block that is being filled or written.
pub(crate) struct Block {
    bytes: Vec<u8>,
    content_end: usize,
    /// The place of the entry before its first.
    after: Lsn,
    /// The place of its last entry.
    pub last: Lsn,
}

impl Block {
    /// An empty block, in a buffer whose content does not matter.
    pub fn new(after: Lsn, mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        bytes.resize(HEADER_BYTES, 0);
        Self { bytes, content_end: HEADER_BYTES, after, last: after }
    }

    pub fn is_empty(&self) -> bool {
        self.last == self.after
    }

    pub fn push(&mut self, sequence: u64, body: &[u8]) -> Lsn {
        super::entry::frame(sequence, body, &mut self.bytes);
        self.content_end = self.bytes.len();
        self.last.0 += 1;
        self.last
    }

    pub fn content(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..self.content_end]
    }

    pub fn padded_bytes(&self, alignment_bytes: usize) -> usize {
        self.content_end.next_multiple_of(alignment_bytes)
    }

    /// The bytes to write at this place on the device.
    pub fn seal(&mut self, segment: u64, offset: usize, alignment_bytes: usize) -> &[u8] {
        let (first, length) = (self.after.0 + 1, self.content().len() as u64);
        let fields = [&MAGIC[..], &[FORMAT_VERSION], &first.to_le_bytes(), &length.to_le_bytes()];
        self.bytes[8..HEADER_BYTES].iter_mut().zip(fields.into_iter().flatten()).for_each(|(to, from)| *to = *from);
        let checksum = checksum(&self.bytes[8..self.content_end], segment, offset);
        self.bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        self.bytes.resize(self.padded_bytes(alignment_bytes), 0);
        &self.bytes
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }
}

fn checksum(bytes: &[u8], segment: u64, offset: usize) -> u64 {
    xxh3_64_with_seed(bytes, segment.rotate_left(40) ^ offset as u64)
}

/// A block that passed its checksum.
pub(crate) struct Found<'a> {
    /// The place of its first entry.
    pub first: Lsn,
    pub content: &'a [u8],
}

/// Every sound block of a segment, in order.
pub(crate) fn find_all(segment: u64, bytes: &[u8]) -> impl Iterator<Item = Result<Found<'_>, StorageError>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        while offset < bytes.len() {
            let found = parse(&bytes[offset..], segment, offset);
            let length = found.as_ref().map_or(0, |(_, found)| found.content.len());
            offset += (HEADER_BYTES + length).next_multiple_of(ALIGNMENT_BYTES);
            match found {
                Some((FORMAT_VERSION, found)) => return Some(Ok(found)),
                Some((found, _)) => {
                    return Some(Err(StorageError::Format { what: "log", found, supported: FORMAT_VERSION }));
                }
                None => {}
            }
        }
        None
    })
}

/// The block at the start of these bytes, with its format version.
fn parse(bytes: &[u8], segment: u64, offset: usize) -> Option<(u8, Found<'_>)> {
    let (stored_checksum, covered) = bytes.split_first_chunk()?;
    let (&version, rest) = covered.strip_prefix(&MAGIC)?.split_first()?;
    let (first, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let content = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    let sound =
        checksum(&covered[..HEADER_BYTES - 8 + content.len()], segment, offset).to_le_bytes() == *stored_checksum;
    sound.then_some((version, Found { first: Lsn(u64::from_le_bytes(*first)), content }))
}
