//! The replies that describe the whole cluster: `MESH FLEET` and `MESH SLOTS`.

use cellmesh_crdt::Now;
use cellmesh_map::{Map, Slot};
use cellmesh_mesh::Fleet;
use itertools::Itertools;
use serde_json::{Value, json};

pub(super) fn slots(map: &Map, fleet: &Fleet) -> Value {
    let describe = |slot: &Slot| {
        json!({
            "id": slot.id,
            "start": slot.stretch.start.to_string(),
            "end": slot.stretch.end.to_string(),
            "homes": slot.homes,
            "moving": fleet.is_moving(map, slot),
            "joining": slot.homes.iter().filter(|home| !map.is_current(slot, home)).collect_vec(),
            "leaving": map.former_homes(slot),
        })
    };
    map.slots().map(describe).collect()
}

pub(super) fn cells(map: &Map, fleet: &Fleet, now: Now) -> Value {
    json!(fleet.rows(map, now.unix_ms))
}
