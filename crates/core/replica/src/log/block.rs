//! A block: the entries of one group commit and the [recap](super::recap) of the one before, under one checksum.
//!
//! The checksum covers the block's segment and offset, so what is left in a reused segment never passes it.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Lsn;
use super::recap::Recap;
use crate::StorageError;
use crate::store::malformed;

const MAGIC: [u8; 3] = *b"CML";
const FORMAT_VERSION: u8 = 2;
/// Releases up to 0.5.1 wrote blocks with no recap.
const WITHOUT_RECAP: u8 = 1;
/// The checksum, the magic and the version, the first entry's place, and the length of the rest.
const HEADER_BYTES: usize = 8 + 4 + 8 + 8;
/// Every block starts at a multiple of this, so a reader can find the next one after a bad one.
const ALIGNMENT_BYTES: usize = 512;

/// A block that is being filled or written.
pub(crate) struct Block {
    bytes: Vec<u8>,
    content_end: usize,
    /// Where its padding starts, once it is finished.
    end: usize,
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
        Self { bytes, content_end: HEADER_BYTES, end: HEADER_BYTES, after, last: after }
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

    /// Ends it with the recap, if that is of the entries just before. Returns how many bytes it takes on the device.
    pub fn finish(&mut self, recap: Option<&Recap>, alignment_bytes: usize) -> usize {
        let recap = recap.filter(|recap| recap.last == self.after).map_or(&[][..], |recap| &recap.bytes);
        let end = self.content_end + recap.len() + size_of::<u64>();
        let (first, length) = (self.after.0 + 1, (end - HEADER_BYTES) as u64);
        let fields = [&MAGIC[..], &[FORMAT_VERSION], &first.to_le_bytes(), &length.to_le_bytes()];
        self.bytes[8..HEADER_BYTES].iter_mut().zip(fields.into_iter().flatten()).for_each(|(to, from)| *to = *from);
        self.bytes.truncate(self.content_end);
        self.bytes.reserve_exact(end.next_multiple_of(alignment_bytes) - self.content_end);
        self.bytes.extend_from_slice(recap);
        self.bytes.extend_from_slice(&(recap.len() as u64).to_le_bytes());
        self.bytes.resize(end.next_multiple_of(alignment_bytes), 0);
        self.end = end;
        self.bytes.len()
    }

    /// The bytes of a finished block to write at this place on the device.
    pub fn seal(&mut self, segment: u64, offset: usize) -> &[u8] {
        let checksum = checksum(&self.bytes[8..self.end], segment, offset);
        self.bytes[..8].copy_from_slice(&checksum.to_le_bytes());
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
    /// Its entries, of which there may be none.
    pub content: &'a [u8],
    /// The recap of so many entries before those as it has lines.
    pub recap: &'a [u8],
}

/// The sound blocks of a segment in the order of the log, wherever they lie, and each once.
pub(crate) fn find_all(segment: u64, bytes: &[u8]) -> Result<Vec<Found<'_>>, StorageError> {
    let (mut offset, mut blocks) = (0, Vec::new());
    while offset < bytes.len() {
        let parsed = parse(&bytes[offset..], segment, offset);
        offset += (HEADER_BYTES + parsed.map_or(0, |(.., rest)| rest.len())).next_multiple_of(ALIGNMENT_BYTES);
        let Some((version, first, rest)) = parsed else { continue };
        let (content, recap) = match version {
            FORMAT_VERSION => split_off_recap(rest).ok_or_else(|| malformed("a log block's recap is too long"))?,
            WITHOUT_RECAP => (rest, &[][..]),
            found => return Err(StorageError::Format { what: "log", found, supported: FORMAT_VERSION }),
        };
        blocks.push(Found { first, content, recap });
    }
    let order = |found: &Found| (found.first, found.content.len());
    blocks.sort_by_key(order);
    blocks.dedup_by_key(|found| order(found));
    Ok(blocks)
}

fn split_off_recap(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (both, length) = bytes.split_last_chunk()?;
    Some(both.split_at(both.len().checked_sub(usize::try_from(u64::from_le_bytes(*length)).ok()?)?))
}

/// The format version and the first place of the block at the start of these bytes, and what follows its header.
fn parse(bytes: &[u8], segment: u64, offset: usize) -> Option<(u8, Lsn, &[u8])> {
    let (stored_checksum, covered) = bytes.split_first_chunk()?;
    let (&version, rest) = covered.strip_prefix(&MAGIC)?.split_first()?;
    let (first, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let rest = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    let sound = checksum(&covered[..HEADER_BYTES - 8 + rest.len()], segment, offset).to_le_bytes() == *stored_checksum;
    sound.then_some((version, Lsn(u64::from_le_bytes(*first)), rest))
}
