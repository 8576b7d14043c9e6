//! A block: the entries of one group commit and the [recap](super::recap) of those before, under one checksum.
//!
//! The checksum covers the block's segment and offset, so what is left in a reused segment never passes it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use itertools::Itertools;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::Lsn;
use super::recap::Recap;
use super::sectors::{self, SECTOR_BYTES};
use crate::StorageError;
use crate::store::malformed;

const MAGIC: [u8; 3] = *b"CML";
const FORMAT_VERSION: u8 = 2;
/// Releases up to 0.5.1 wrote only the entries, in sectors with no marks.
const BARE: u8 = 1;
/// The checksum, the magic and the version, the first entry's place, and the length of the rest.
const HEADER_BYTES: usize = 8 + 4 + 8 + 8;
/// The length of the recap, and the places of the next block.
const TRAILER_BYTES: usize = 3 * size_of::<u32>();

/// The offsets in a segment of a block and of its twin.
pub(crate) type Places = [usize; 2];

/// A block that is being filled or written.
pub(crate) struct Block {
    bytes: Vec<u8>,
    content_end: usize,
    /// Where its padding starts, once it is finished.
    end: usize,
    /// The place of the entry before its first.
    pub after: Lsn,
    /// The place of its last entry.
    pub last: Lsn,
}

impl Block {
    /// An empty block in a reused buffer, to follow this entry.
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
    pub fn finish(&mut self, recap: &Recap, alignment_bytes: usize) -> usize {
        let recap_bytes: usize = recap.lines_upto(self.after).map(<[u8]>::len).sum();
        self.end = self.content_end + recap_bytes + TRAILER_BYTES;
        let (first, length) = (self.after.0 + 1, (self.end - HEADER_BYTES) as u64);
        let fields = [&MAGIC[..], &[FORMAT_VERSION], &first.to_le_bytes(), &length.to_le_bytes()];
        self.bytes[8..HEADER_BYTES].iter_mut().zip(fields.into_iter().flatten()).for_each(|(to, from)| *to = *from);
        let device_bytes = sectors::device_bytes(self.end).next_multiple_of(alignment_bytes);
        self.bytes.truncate(self.content_end);
        self.bytes.reserve_exact(sectors::payload_bytes(device_bytes) - self.content_end);
        recap.lines_upto(self.after).for_each(|lines| self.bytes.extend_from_slice(lines));
        self.bytes.extend_from_slice(&(recap_bytes as u32).to_le_bytes());
        self.bytes.resize(sectors::payload_bytes(device_bytes), 0);
        device_bytes
    }

    /// The payloads of the sectors of a finished block at this place on the device. `next` is where the next one will go.
    pub fn seal(&mut self, segment: u64, offset: usize, next: Option<Places>) -> &[u8] {
        let next = next.unwrap_or_default().map(|offset| ((offset / SECTOR_BYTES) as u32).to_le_bytes());
        self.bytes[self.end - size_of_val(&next)..self.end].copy_from_slice(next.as_flattened());
        let checksum = xxh3_64_with_seed(&self.bytes[8..self.end], seed(segment, offset));
        self.bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        &self.bytes
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }
}

/// All versions have the same.
fn seed(segment: u64, offset: usize) -> u64 {
    segment.rotate_left(40) ^ offset as u64
}

/// A sound block on the device.
pub(crate) struct Found<'a> {
    /// The place of its first entry.
    pub first: Lsn,
    /// Where the next block went, if it had room there.
    pub next: Option<Places>,
    bytes: Cow<'a, [u8]>,
    content_bytes: usize,
}

impl<'a> Found<'a> {
    fn new(version: u8, first: Lsn, parts: &[&'a [u8]]) -> Result<Self, StorageError> {
        match (version, parts) {
            (BARE, &[content]) => Ok(Self { first, next: None, bytes: content.into(), content_bytes: content.len() }),
            (FORMAT_VERSION, _) => {
                Self::with_trailer(first, parts.concat()).ok_or_else(|| malformed("a log block's end"))
            }
            (found, _) => Err(StorageError::Format { what: "log", found, supported: FORMAT_VERSION }),
        }
    }

    fn with_trailer(first: Lsn, mut bytes: Vec<u8>) -> Option<Self> {
        let trailer = bytes.split_off(bytes.len().checked_sub(TRAILER_BYTES)?);
        let words = trailer.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word) as usize);
        let [recap_bytes, block, twin] = words.collect_array()?;
        let next = (twin > 0).then_some([block * SECTOR_BYTES, twin * SECTOR_BYTES]);
        Some(Self { first, next, content_bytes: bytes.len().checked_sub(recap_bytes)?, bytes: bytes.into() })
    }

    pub fn content(&self) -> &[u8] {
        &self.bytes[..self.content_bytes]
    }

    /// The recap of so many entries before its own as that has lines.
    pub fn recap(&self) -> &[u8] {
        &self.bytes[self.content_bytes..]
    }
}

/// The sound blocks of a segment in the order of the log, wherever they lie, and each once.
pub(crate) fn find_all(segment: u64, bytes: &[u8]) -> Result<Vec<Found<'_>>, StorageError> {
    let (mut offset, mut blocks) = (0, BTreeMap::new());
    while offset < bytes.len() {
        let Some(Parsed { version, first, parts, device_bytes }) = parse(&bytes[offset..], seed(segment, offset))
        else {
            offset += SECTOR_BYTES;
            continue;
        };
        offset += device_bytes;
        if let std::collections::btree_map::Entry::Vacant(entry) = blocks.entry((first, device_bytes)) {
            entry.insert(Found::new(version, first, &parts)?);
        }
    }
    Ok(blocks.into_values().collect())
}

struct Parsed<'a> {
    version: u8,
    first: Lsn,
    /// What follows the header.
    parts: Vec<&'a [u8]>,
    device_bytes: usize,
}

/// The block at the start of these bytes.
fn parse(bytes: &[u8], seed: u64) -> Option<Parsed<'_>> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (&version, rest) = rest.strip_prefix(&MAGIC)?.split_first()?;
    let (first, rest) = rest.split_first_chunk()?;
    let end = HEADER_BYTES.checked_add(usize::try_from(u64::from_le_bytes(*rest.first_chunk()?)).ok()?)?;
    let (parts, device_bytes) = match version {
        FORMAT_VERSION => (sectors::read(bytes, HEADER_BYTES..end)?.collect(), sectors::device_bytes(end)),
        _ => (vec![bytes.get(HEADER_BYTES..end)?], end.next_multiple_of(SECTOR_BYTES)),
    };
    let mut hasher = Xxh3::with_seed(seed);
    [&bytes[8..HEADER_BYTES]].iter().chain(&parts).for_each(|part| hasher.update(part));
    let first = Lsn(u64::from_le_bytes(*first));
    (hasher.digest().to_le_bytes() == *checksum).then_some(Parsed { version, first, parts, device_bytes })
}
