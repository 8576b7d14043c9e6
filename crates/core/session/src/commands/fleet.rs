//! The replies that describe the whole cluster: `MESH FLEET` and `MESH SLOTS`.

use cellmesh_crdt::{Now, Position};
use cellmesh_map::{Cell, Map, Slot, Standing, Stretch};
use cellmesh_mesh::{Contact, Fleet};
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
    let describe = |cell: &Cell| {
        let contact = fleet.cells.get(cell.name())?;
        let held = map.held_by(cell.name());
        let holds = held.iter().filter_map(Stretch::around).map(|stretch| name_hold(stretch, fleet));
        let is_listed = map.ranges_of(cell.name()).next().is_some();
        Some(json!({
            "name": cell.name(),
            "tier": cell.spec.tier,
            "state": state(cell, contact),
            "last_heard": if contact.is_linked { Some(now.unix_ms - now.unix_ms % 1000) } else { contact.heard_ms },
            "backlog_bytes": contact.backlog_bytes,
            "seconds_left": contact.is_linked.then_some(contact.seconds_left),
            "holds": holds.collect_vec(),
            "unsent_writes": contact.has_unsent_writes,
            "drain": (cell.standing == Standing::Drained).then_some(if is_listed { "under way" } else { "done" }),
            "zone": cell.spec.zone,
        }))
    };
    map.cells().filter_map(describe).collect()
}

fn state(cell: &Cell, contact: &Contact) -> &'static str {
    match cell.standing {
        Standing::Retired => "retired",
        _ if !contact.is_linked => "dark",
        Standing::Drained => "draining",
        Standing::Admitted if contact.is_merging => "merging",
        Standing::Admitted => "linked",
    }
}

/// As it is written in `holds`, or else by its first and last position.
fn name_hold(stretch: Stretch, fleet: &Fleet) -> String {
    let (first, last) = (stretch.start.hash_slot(), stretch.end.hash_slot());
    match fleet.tags.get(&stretch) {
        Some(tag) => tag.clone(),
        None if stretch == Stretch::RING => "*".into(),
        None if stretch.positions() == Position::of_hash_slots(first..=last) => format!("{first}-{last}"),
        None => format!("{}-{}", stretch.start, stretch.end),
    }
}
