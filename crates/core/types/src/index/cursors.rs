//! Where the scans of a collection are to go on.
//!
//! A scan goes in byte order, and its cursor is the hash of the next unit's name. So it means the same at any replica,
//! and this table only saves looking for that unit.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Key, Unit};
use xxhash_rust::xxh3::xxh3_64;

use crate::kind::Kind;

/// Scans that are given up leave their cursors behind, so the table starts anew at this size.
const CURSORS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Cursors {
    /// Each with its unit's name, and how many scans stand there.
    open: BTreeMap<u64, (Blob, usize)>,
    /// The last that was given out. A client that asks several replicas in turn comes back a little after it.
    latest: Blob,
}

/// Never 0, and within the 53 bits of the float that some clients keep it in.
fn cursor_of(unit_name: &[u8]) -> u64 {
    (xxh3_64(unit_name) >> (u64::BITS - f64::MANTISSA_DIGITS)).max(1)
}

impl Cursors {
    pub(crate) fn open(&mut self, unit_name: Blob) -> u64 {
        if self.open.len() >= CURSORS_MAX {
            self.open.clear();
        }
        let cursor = cursor_of(&unit_name);
        self.open.entry(cursor).or_insert_with(|| (unit_name.clone(), 0)).1 += 1;
        self.latest = unit_name;
        cursor
    }

    fn close(&mut self, cursor: u64) -> Option<Blob> {
        let (name, scans) = self.open.get_mut(&cursor)?;
        *scans -= 1;
        if *scans > 0 { Some(name.clone()) } else { self.open.remove(&cursor).map(|(name, _)| name) }
    }

    pub(super) fn len(&self) -> usize {
        self.open.len()
    }
}

/// The name that a scan goes on from. If its unit is neither remembered nor there, the scan starts again: a member may
/// come twice, but none is missed.
pub(crate) fn resume(key: &mut dyn Key, kind: Kind, cursor: u64) -> Blob {
    let start = Blob::new(&[kind.tag()]);
    if cursor == 0 {
        return start;
    }
    let cursors = super::of(key).cursors.get_or_insert_default();
    let latest = cursors.latest.clone().max(start.clone());
    let found = cursors.close(cursor).or_else(|| {
        let find = |key: &mut dyn Key, from: &[u8], end: &[u8]| {
            let mut found = None;
            key.scan(from, &mut |unit: &Unit| {
                found = (cursor_of(&unit.name) == cursor).then(|| unit.name.clone());
                if found.is_none() && *unit.name < *end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            found
        };
        find(key, &latest, &[kind.tag() + 1]).or_else(|| find(key, &start, &latest))
    });
    found.filter(|name| name.first() == start.first()).unwrap_or(start)
}
