//! The commands about the whole cluster: `MESH FLEET`, `MESH SLOTS` and `MESH ACCEPTLOSS`.

use std::sync::Arc;

use cellmesh_crdt::{CellId, Now};
use cellmesh_map::{Map, Slot};
use cellmesh_mesh::Fleet;
use cellmesh_resp::Reply;
use itertools::Itertools;
use serde_json::{Value, json};

use super::error;
use crate::connection::{Ending, Next, Port, Session};
use crate::forward::{Failure, Job};
use crate::work::Work;

/// Only a core cell knows which homes are linked.
pub(super) fn slots(map: &Map, fleet: &Fleet, is_core: bool) -> Value {
    let describe = |slot: &Slot| {
        json!({
            "id": slot.id,
            "start": slot.stretch.start.to_string(),
            "end": slot.stretch.end.to_string(),
            "homes": slot.homes,
            "moving": fleet.is_moving(map, slot),
            "joining": slot.homes.iter().filter(|home| !map.is_current(slot, home)).collect_vec(),
            "leaving": map.former_homes(slot),
            "copies": is_core.then(|| fleet.copies_of(map, slot)),
            "short_of_copies": is_core.then(|| fleet.is_short_of_copies(map, slot)),
        })
    };
    map.slots().map(describe).collect()
}

pub(super) fn cells(map: &Map, fleet: &Fleet, now: Now) -> Value {
    json!(fleet.rows(map, now.unix_ms))
}

/// A field cell asks a core cell. If none answers, every cell that it has no link to counts as dark.
pub(super) async fn all_cells(port: Port, map: Arc<Map>) -> Result<Ending, Failure> {
    let executor = &port.service.executor;
    if let Some(core) = linked_core_cell(&port, &map).filter(|_| executor.is_field())
        && let Ok(cells) = port.fetch::<String>(Job::ask(Work::Fleet, core)).await
    {
        return Ok(Reply::bulk(cells).into());
    }
    let mut fleet = Fleet::clone(&executor.host.fleet_as_shown());
    map.cells().for_each(|cell| _ = fleet.cells.entry(cell.name().clone()).or_default());
    Ok(Reply::bulk(cells(&map, &fleet, port.now()).to_string()).into())
}

pub(super) fn core_cell_in_reach(port: &Port, map: &Map) -> Result<CellId, Failure> {
    Ok(linked_core_cell(port, map).ok_or("NOREPLICA this cell reaches no core cell".to_owned())?)
}

fn linked_core_cell(port: &Port, map: &Map) -> Option<CellId> {
    let view = port.service.executor.view.load();
    view.linked.iter().find(|name| map.cell(name).is_some_and(|cell| cell.is_core())).cloned()
}

/// It is answered once this cell's sessions have it. The other cells hear of it by their links.
pub(super) fn accept_loss(session: &Session, cell: CellId) -> Result<Next, Reply> {
    let executor = &session.service.executor;
    if executor.is_field() {
        return Err(error("ERR run this on a core cell"));
    }
    if !executor.view.load().lost_disks.iter().any(|(disk, _)| disk.cell == cell) {
        return Err(Reply::error(format!("ERR {cell} is not known to have lost a disk")));
    }
    Ok(session.task(async move |port| {
        let executor = &port.service.executor;
        while executor.view.load().lost_disks.unaccepted().any(|(disk, _)| disk.cell == cell) {
            executor.host.accept_loss(&cell);
            port.sleep(port.service.config.tick).await;
        }
        Ok(Reply::OK.into())
    }))
}
