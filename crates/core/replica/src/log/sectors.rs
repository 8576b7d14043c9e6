//! Each sector of the log ends in a mark, which tells damage from a write that a crash has torn.
//!
//! A disk writes a sector whole or not at all. So a torn block has only new sectors and stale ones, and any other is damage.
//! That shows a damaged last block where the saved progress does not: if that is lost too, or 0.6.0 has left it unsynced.

use xxhash_rust::xxh3::xxh3_64;

pub(crate) const SECTOR_BYTES: usize = 512;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sector {
    /// It was written under the segment's present number.
    New,
    /// It is blank, or was written under an earlier one.
    Stale,
    Damaged,
}

impl Sector {
    fn of(bytes: &[u8], segment: u64) -> Self {
        let Some((payload, mark)) = bytes.split_last_chunk().filter(|_| bytes.iter().any(|byte| *byte != 0)) else {
            return Self::Stale;
        };
        match (u32::from_le_bytes(*mark) ^ xxh3_64(payload) as u32).cmp(&(segment as u32)) {
            std::cmp::Ordering::Less => Self::Stale,
            std::cmp::Ordering::Equal => Self::New,
            std::cmp::Ordering::Greater => Self::Damaged,
        }
    }
}

/// What so many bytes take on the device.
pub(crate) fn device_bytes(payload_bytes: usize) -> usize {
    payload_bytes.div_ceil(PAYLOAD_BYTES).saturating_mul(SECTOR_BYTES)
}

/// What fits in so many bytes of the device.
pub(crate) fn payload_bytes(device_bytes: usize) -> usize {
    device_bytes / SECTOR_BYTES * PAYLOAD_BYTES
}

/// Replaces `sectors` by those that hold a whole number of payloads.
pub(crate) fn fill(sectors: &mut Vec<u8>, payloads: &[u8], segment: u64) {
    sectors.clear();
    for payload in payloads.chunks_exact(PAYLOAD_BYTES) {
        sectors.extend_from_slice(payload);
        sectors.extend_from_slice(&(xxh3_64(payload) as u32 ^ segment as u32).to_le_bytes());
    }
}

/// The parts of a range of the payloads that these sectors hold, unless they end before it does.
pub(crate) fn read(sectors: &[u8], range: std::ops::Range<usize>) -> Option<impl Iterator<Item = &[u8]> + Clone> {
    let sectors = sectors.get(..device_bytes(range.end))?.chunks_exact(SECTOR_BYTES);
    Some(sectors.enumerate().map(move |(index, sector)| {
        let [start, end] =
            [range.start, range.end].map(|at| at.saturating_sub(index * PAYLOAD_BYTES).min(PAYLOAD_BYTES));
        &sector[start..end]
    }))
}

/// Whether what was last written from this offset on is damaged. `bytes` is the size of the segment, whose content may lack
/// its blank end.
pub(crate) fn is_damaged_at(offset: usize, (segment, bytes): (u64, usize), content: &[u8]) -> bool {
    let sectors = content.get(offset..).unwrap_or_default().chunks(SECTOR_BYTES);
    let first_other = sectors.map(|sector| Sector::of(sector, segment)).find(|sector| *sector != Sector::New);
    first_other == Some(Sector::Damaged) || offset >= bytes
}

/// Whether no later write that is torn could be taken for damage.
pub(crate) fn are_sound(segment: u64, content: &[u8]) -> bool {
    content.chunks(SECTOR_BYTES).all(|sector| Sector::of(sector, segment) != Sector::Damaged)
}
