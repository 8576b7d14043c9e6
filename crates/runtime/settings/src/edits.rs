//! The edits of a cluster file that cannot take effect, since the map or a certificate has fixed what they change.

use cellmesh_crdt::Spans;
use cellmesh_map::Stretch;

use crate::{CellEntry, CellSettings, ClusterFile};

/// Returns the first such edit, in words for the operator. `earlier` is what the folders of the file's cells have.
pub(crate) fn check(cluster: &ClusterFile, earlier: &[CellSettings]) -> Result<(), String> {
    // The folder of a later cell may be from a file with this very edit.
    let first = earlier.iter().min_by_key(|settings| !settings.founders.contains(&settings.name));
    if let Some(copies) = first.map(|settings| settings.cluster.copies).filter(|copies| *copies != cluster.copies) {
        return Err(format!(
            "`copies` is fixed when the cluster forms, so it cannot become {}; set it to {copies} again. \
             If no cell has started yet, provision into an empty folder",
            cluster.copies
        ));
    }
    for was in earlier.iter().map(CellSettings::cell) {
        let Some(now @ CellEntry { name, .. }) = cluster.cell(&was.name) else { continue };
        if now.tier != was.tier {
            return Err(format!(
                "the `tier` of `{name}` is in its certificate, and cannot change; set it to \"{}\" again, \
                 or add a cell with another name and retire this one",
                was.tier
            ));
        }
        if held(now) != held(was) {
            return Err(format!(
                "the `holds` of `{name}` count only when it joins; set them to {:?} again, and use MESH HOLD and MESH RELEASE. \
                 If it was added later and has never started, delete its folder instead",
                was.holds
            ));
        }
    }
    Ok(())
}

fn held(cell: &CellEntry) -> Spans {
    cell.holds.iter().flat_map(|what| what.parse()).map(Stretch::span).collect()
}
