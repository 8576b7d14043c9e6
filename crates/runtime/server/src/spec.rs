//! Turns a cell's entry in the cluster file into its entry for the map.

use anyhow::{Context, Result};
use cellmesh_map::CellSpec;
use cellmesh_settings::CellEntry;

/// The cell as the map describes it.
pub fn spec_of(cell: &CellEntry) -> Result<CellSpec> {
    let holds = cell.holds.iter().map(|what| what.parse().with_context(|| format!("the holds of {}", cell.name)));
    Ok(CellSpec {
        name: cell.name.clone(),
        tier: cell.tier,
        zone: cell.zone.clone(),
        peer: cell.peer.as_ref().map(ToString::to_string),
        holds: holds.collect::<Result<_>>()?,
        neighbors: cell.neighbors.clone(),
        sync_limit: cell.sync_limit.map(|limit| limit.0),
        // Only the cell itself knows whether it has got the port.
        cluster_address: None,
    })
}
