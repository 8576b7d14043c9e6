//! The floor: the fewest bytes that any merge must put on each link, from the drill's own writes.
//!
//! It is the key, path and last value of each changed item, in key order, compressed by zstd level 3 in 1 MB blocks.

use std::collections::BTreeSet;
use std::io::{self, Write as _};
use std::ops::Range;

use cellmesh_harness::Traffic;

use crate::mix::{Key, Tag};
use crate::oracle::{Moment, Oracle, Reader};

const BLOCK_BYTES: usize = 1_000_000;
const ZSTD_LEVEL: i32 = 3;

/// The floor for the link of `cell`, which holds `tags`, given the writes to `keys` sent during `period_ns`.
pub fn floor(oracle: &Oracle, keys: &[Key], period_ns: &Range<u64>, cell: u16, tags: [Tag; 3]) -> io::Result<Traffic> {
    let (mut outward, mut inward) = (Blocks::default(), Blocks::default());
    for &key in keys.iter().filter(|key| tags.contains(&key.tag)) {
        let last = oracle.expect(key, None, Reader::Merged { before_ns: Moment::NEVER });
        let mut writes = oracle.writes(key);
        writes.retain(|write| period_ns.contains(&write.moment.sent_ns));
        for (blocks, is_own) in [(&mut outward, true), (&mut inward, false)] {
            let changes: Vec<_> = writes.iter().filter(|write| (write.moment.cell == cell) == is_own).collect();
            let items: BTreeSet<_> = changes.iter().flat_map(|write| write.items()).collect();
            if !changes.is_empty() {
                writeln!(blocks.open, "{key}")?;
            }
            for item in items {
                let value = last.example(item).map(|value| key.value_text(item, value)).unwrap_or_default();
                writeln!(blocks.open, "{} {value}", key.path(item).join(" "))?;
            }
            blocks.close_from(BLOCK_BYTES)?;
        }
    }
    outward.close_from(1)?;
    inward.close_from(1)?;
    Ok(Traffic { sent_bytes: outward.compressed_bytes, received_bytes: inward.compressed_bytes })
}

#[derive(Default)]
struct Blocks {
    open: Vec<u8>,
    compressed_bytes: u64,
}

impl Blocks {
    /// Compresses the open block if it has at least `size_bytes`.
    fn close_from(&mut self, size_bytes: usize) -> io::Result<()> {
        if self.open.len() >= size_bytes {
            self.compressed_bytes += zstd::bulk::compress(&self.open, ZSTD_LEVEL)?.len() as u64;
            self.open.clear();
        }
        Ok(())
    }
}
