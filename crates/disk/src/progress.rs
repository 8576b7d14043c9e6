//! A small file with a place that the log has reached, which shows when the store has fallen back to an earlier state.
//!
//! RocksDB takes a manifest whose last record is damaged for one that a crash tore, and opens without that flush. If
//! the log has no entry left, nothing else would tell.

use std::fs;
use std::path::Path;

use cellmesh_replica::Lsn;

const FILE: &str = "progress";

/// Any earlier place, or none, is also true. So the file needs no sync, and a failed write only leaves a warning.
pub(crate) fn note(folder: &Path, synced: Lsn) {
    if let Err(error) = fs::write(folder.join(FILE), [synced.0, !synced.0].map(u64::to_le_bytes).as_flattened()) {
        tracing::warn!(%error, "cannot note how far the log has come");
    }
}

/// The place that was last noted, if the file is whole.
pub(crate) fn noted(folder: &Path) -> Option<Lsn> {
    let bytes = fs::read(folder.join(FILE)).ok()?;
    let ([place, inverted], []) = bytes.as_chunks() else { return None };
    let place = u64::from_le_bytes(*place);
    (place == !u64::from_le_bytes(*inverted)).then_some(Lsn(place))
}
