//! What a field cell in a thief's hands cannot make other cells believe.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change, Stretch};
use cellmesh_mesh::Proof;
use cellmesh_replica::Note;
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{World, field};

const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_neighbour_takes_no_map_that_the_core_did_not_seal() {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(1, 1, &[field("ship", &["{east}", "{west}"]), truck]);
    world.dark.extend(["ship".into(), "truck".into()]);
    let mut forged = world.map.clone();
    forged.apply(&Change::Hold("truck".into(), Stretch::RING)).unwrap();
    world.cell("truck").mesh().handle_committed(Arc::new(forged));
    world.write("ship", "{west}stock");
    world.run_for(A_WHILE);
    assert_eq!(world.view("ship").map.as_deref(), Some(&world.map));
    assert_eq!(world.known_writes("truck", "{west}stock"), 0);
}

#[test]
fn the_voters_ignore_a_map_version_that_the_core_did_not_seal() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.run_for(A_WHILE);
    let (before, mut forged) = (world.map.clone(), world.map.clone());
    forged.apply(&Change::Outlive(u64::from(u32::MAX) - (2 << 20))).unwrap();
    world.cell("ship").mesh().handle_committed(Arc::new(forged));
    world.run_for(A_WHILE);
    assert_eq!(world.map, before);
}

#[test]
fn a_field_cell_pins_only_what_it_holds_and_cannot_bloat_the_map() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let positions = [b"{east}", b"{west}"].map(|tag| Position::of(tag));
    positions.into_iter().for_each(|position| world.cell("ship").mesh().handle_transaction(position));
    world.add(CellSpec { zone: Some("z".repeat(100_000)), ..field("truck", &[]) });
    world.run_for(A_WHILE);
    assert_eq!(positions.map(|position| world.map.is_pinned(position.hash_slot())), [true, false]);
    assert!(world.map.cell(&"truck".into()).is_none());
}

#[test]
fn a_field_cell_whose_map_was_saved_with_no_seal_gets_one_and_can_pass_the_map_on() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let replica = world.cell("ship").replica.clone();
    replica.put_notes(vec![Note { name: "mesh/map-seal".into(), value: None }]).unwrap();
    replica.settle().unwrap();
    world.restart("ship");
    world.run_for(A_WHILE);
    let lost_map = world.map.clone();
    world.map = world.first_map.clone();
    world.is_formed = false;
    world.restart("ship");
    world.start_on("c0", MemoryDisk::default());
    world.run_until(|world| world.map == lost_map);
}

#[test]
fn a_field_cell_that_joins_later_gets_only_holds_that_it_has_a_permit_for() {
    let mut world = World::new(1, 1, &[]);
    let held = |world: &World, cell: &str| world.map.range_at(Position::of(b"{west}")).member(&cell.into()).is_some();
    world.add(field("ship", &["{west}"]));
    world.add(field("truck", &["{east}"]));
    world.cell("truck").spec = field("truck", &["*"]);
    world.start_on("truck", MemoryDisk::default());
    world.add(field("camp", &["*"]));
    world.cell("camp").proof = Proof::Permit(Vec::new());
    world.start_on("camp", MemoryDisk::default());
    world.settle();
    assert_eq!(world.map.cells().filter(|cell| cell.spec.tier == Tier::Field).count(), 3);
    assert_eq!(["ship", "truck", "camp"].map(|cell| held(&world, cell)), [true, false, false]);
}
