//! How much room a file system has, from what `statvfs` says of it.
//!
//! POSIX lets any of those figures be meaningless. Where the room cannot be told, the writes themselves will tell.

use std::fs::{self, File};
use std::path::Path;

use cellmesh_replica::{Inflow, Space};

/// Writes are refused below this much free space, or a twentieth of the disk if that is less. It leaves room for
/// the writes that are under way, for the store to flush them, and for deleting.
const RESERVE_BYTES: u64 = 256 << 20;
/// On a disk with few inodes left, so many stand for the reserve, so that it counts as full before a file cannot be made.
const RESERVE_INODES: u64 = 128;
const FEW_INODES: u64 = 32 * RESERVE_INODES;
/// No size counts as more, so that sums of sizes do not overflow.
const BYTES_MAX: u64 = 1 << 60;

/// The figures of `statvfs`.
#[derive(Clone, Copy, Debug)]
struct Figures {
    /// The unit of the blocks, and the size that stands for it if it is 0.
    fragment_bytes: u64,
    block_bytes: u64,
    blocks: u64,
    free_blocks: u64,
    inodes: u64,
    free_inodes: u64,
}

impl Figures {
    fn space(self, can_make_file: impl FnOnce() -> bool) -> Option<Space> {
        let unit_bytes = if self.fragment_bytes > 0 { self.fragment_bytes } else { self.block_bytes };
        let bytes = |blocks: u64| blocks.saturating_mul(unit_bytes).min(BYTES_MAX);
        // A figure that is not defined is 0 or -1, as for `ramfs` or a `tmpfs` with no limit.
        if bytes(self.blocks) == 0 || self.blocks == u64::MAX || self.free_blocks == u64::MAX {
            return None;
        }
        // Some file servers count below zero once the blocks that are kept for root are in use.
        let mut free_bytes = if self.free_blocks.cast_signed() < 0 { 0 } else { bytes(self.free_blocks) };
        let total_bytes = bytes(self.blocks).max(free_bytes);
        let reserve_bytes = RESERVE_BYTES.min(total_bytes / 20);
        // A file system that makes inodes as it needs them counts none at all, or only those in use.
        if self.inodes > 0 && self.free_inodes < FEW_INODES && (self.free_inodes > 0 || !can_make_file()) {
            free_bytes = free_bytes.min(self.free_inodes * reserve_bytes / RESERVE_INODES);
        }
        Some(Space { free_bytes, reserve_bytes, total_bytes })
    }
}

pub(crate) fn space_of(folder: &Path) -> Option<Space> {
    let disk = rustix::io::retry_on_intr(|| rustix::fs::statvfs(folder)).ok()?;
    let figures = Figures {
        fragment_bytes: disk.f_frsize,
        block_bytes: disk.f_bsize,
        blocks: disk.f_blocks,
        free_blocks: disk.f_bavail,
        inodes: disk.f_files,
        free_inodes: disk.f_favail,
    };
    figures.space(|| {
        let trial = folder.join("inode-trial");
        // Another thread may have removed it.
        File::create(&trial).inspect(|_| _ = fs::remove_file(&trial)).is_ok()
    })
}

/// It is more than any disk has, if it cannot be told.
pub(crate) fn free_bytes(folder: &Path) -> u64 {
    space_of(folder).map_or(BYTES_MAX, |space| space.free_bytes)
}

/// The free space below which the disk counts as full.
pub(crate) fn reserve_bytes(folder: &Path) -> u64 {
    space_of(folder).map_or(RESERVE_BYTES, |space| space.reserve_bytes)
}

/// Whether a field cell with this disk would soon merge no more. Room that can be given back is then worth any work.
pub(crate) fn is_short_of_room(folder: &Path, upkeep_bytes: u64) -> bool {
    space_of(folder).is_some_and(|space| space.free_bytes < space.floor_for(Inflow::Merged) / 2 * 3 + upkeep_bytes)
}

/// Whether so many more bytes would leave the reserve free.
pub(crate) fn has_room_for(folder: &Path, bytes: u64) -> bool {
    space_of(folder).is_none_or(|space| space.free_bytes >= bytes + space.reserve_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;
    const HALF_FREE: Figures = Figures {
        fragment_bytes: 1024,
        block_bytes: 4096,
        blocks: 16 << 20,
        free_blocks: 8 << 20,
        inodes: 1 << 20,
        free_inodes: 1 << 19,
    };

    #[test]
    fn each_answer_of_a_sound_volume_gives_its_room_or_none() {
        for (figures, free_bytes) in [
            (HALF_FREE, Some(8 * GIB)),
            (Figures { fragment_bytes: 0, ..HALF_FREE }, Some(32 * GIB)),
            (Figures { fragment_bytes: 0, block_bytes: 0, ..HALF_FREE }, None),
            (Figures { blocks: 0, free_blocks: 0, inodes: 0, free_inodes: 0, ..HALF_FREE }, None),
            (Figures { blocks: u64::MAX, free_blocks: u64::MAX, ..HALF_FREE }, None),
            (Figures { blocks: 1 << 62, free_blocks: 1 << 62, ..HALF_FREE }, Some(BYTES_MAX)),
            (Figures { free_blocks: (-5_i64).cast_unsigned(), ..HALF_FREE }, Some(0)),
            (Figures { inodes: 0, free_inodes: 0, ..HALF_FREE }, Some(8 * GIB)),
            (Figures { free_inodes: 0, ..HALF_FREE }, Some(8 * GIB)),
            (Figures { free_inodes: u64::MAX, ..HALF_FREE }, Some(8 * GIB)),
            (Figures { free_inodes: RESERVE_INODES, ..HALF_FREE }, Some(RESERVE_BYTES)),
        ] {
            assert_eq!(figures.space(|| true).map(|space| space.free_bytes), free_bytes, "{figures:?}");
        }
    }

    #[test]
    fn a_volume_that_counts_no_free_inode_and_makes_no_file_has_no_room() {
        assert_eq!(Figures { free_inodes: 0, ..HALF_FREE }.space(|| false).map(|space| space.free_bytes), Some(0));
    }
}
