//! Each replica knows the memory of the smaller cells that share its data.

use std::time::Duration;

use cellmesh_crdt::{Actor, Border, Dot, Position, Vector};
use cellmesh_map::{CellSpec, Change};
use cellmesh_replica::{MemoryLimit, Replica};

use crate::trust::know_here_and_there;
use crate::world::{World, field};

const CELLS: [&str; 6] = ["c0", "c1", "c2", "ship", "camp", "truck"];

fn restart_with(world: &mut World, cell: &str, mebibytes: u64) {
    world.limits.mesh.as_mut().unwrap().memory_bytes = Some(mebibytes << 20);
    world.restart(cell);
    world.run_for(Duration::from_secs(10));
}

/// The truck is small, and reaches the core only by way of the camp.
fn with_small_truck() -> World {
    let truck = CellSpec { neighbors: vec!["camp".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(3, 3, &[field("ship", &["{east}", "{west}"]), field("camp", &["{east}"]), truck]);
    world.cut.extend(CELLS[..3].iter().map(|core| ((*core).into(), "truck".into())));
    CELLS.iter().for_each(|cell| restart_with(&mut world, cell, if *cell == "truck" { 64 } else { 1024 }));
    world
}

fn least_mebibytes(world: &mut World, key: &str) -> [u64; 6] {
    CELLS.map(|cell| {
        let (limits, border) = (world.cell(cell).replica.memory_limits(), Border::before(Position::of(key.as_bytes())));
        limits.iter().filter(|limit| limit.spans.contains(&border)).map(|limit| limit.bytes >> 20).min().unwrap()
    })
}

#[test]
fn a_small_cell_limits_only_what_it_holds_and_only_while_it_is_small() {
    let mut world = with_small_truck();
    assert_eq!(least_mebibytes(&mut world, "{east}"), [64; 6]);
    assert_eq!(least_mebibytes(&mut world, "{west}")[..5], [1024; 5]);
    restart_with(&mut world, "truck", 512);
    assert_eq!(least_mebibytes(&mut world, "{east}"), [512; 6]);
}

#[test]
fn a_small_cell_that_is_dark_counts_across_restarts_until_it_is_retired() {
    let mut world = with_small_truck();
    world.dark.extend(["truck".into(), "ship".into()]);
    CELLS[..5].iter().for_each(|cell| world.kill(cell));
    CELLS[..5].iter().for_each(|cell| restart_with(&mut world, cell, 1024));
    assert_eq!(least_mebibytes(&mut world, "{east}"), [64; 6]);
    world.dark.remove(&"ship".into());
    world.propose("c0", Change::RetireByForce("truck".into())).unwrap();
    world.run_for(Duration::from_secs(30));
    assert_eq!(least_mebibytes(&mut world, "{east}")[..5], [1024; 5]);
}

fn stretches_max(world: &mut World, cell: &str, key: &str) -> usize {
    let (limits, border) = (world.cell(cell).replica.memory_limits(), Border::before(Position::of(key.as_bytes())));
    limits.iter().filter(|limit| limit.spans.contains(&border)).map(|limit| limit.stretches_max).min().unwrap()
}

#[test]
fn the_homes_of_a_small_cell_that_is_stopped_share_its_room_for_thousands_of_fetched_keys() {
    let mut world = with_small_truck();
    assert_eq!(stretches_max(&mut world, "c0", "{east}"), 1024);
    world.kill("truck");
    world.run_for(Duration::from_secs(30));
    let [all, elsewhere] = ["{east}", "{west}"].map(|key| stretches_max(&mut world, "c0", key));
    assert!(all >= 10_000, "{all}");
    for (taken, left) in [(all / 4, all / 2), (all, all / 8), (0, all)] {
        let marks = vec![Position::of(b"{east}"); taken / Replica::STRETCHES_PER_MARK];
        ["c1", "c2"].iter().for_each(|home| world.cell(home).replica.set_fetched_marks(marks.clone()));
        world.run_for(Duration::from_secs(10));
        assert_eq!(["{east}", "{west}"].map(|key| stretches_max(&mut world, "c0", key)), [left, elsewhere]);
    }
}

/// A known bug: see `journal/bugs/found-wroom-limits-that-refused-too-much.md`.
#[test]
#[should_panic(expected = "one small cell limits all readers")]
fn a_small_cell_that_is_linked_leaves_its_homes_room_for_thousands_of_fetched_keys() {
    assert!(stretches_max(&mut with_small_truck(), "c0", "{east}") >= 10_000, "one small cell limits all readers");
}

/// A known bug: see `journal/bugs/guards-8-floods-on-two-lanes.md`.
#[test]
#[should_panic(expected = "the small cell keeps")]
fn a_thief_cuts_no_more_stretches_than_the_smallest_replica_can_bear() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field("truck", &["{east}"])]);
    [("c0", 1024), ("truck", 64)].into_iter().for_each(|(cell, mebibytes)| restart_with(&mut world, cell, mebibytes));
    let most = MemoryLimit::stretches_left(64 << 20, true, 0);
    let write = Dot { actor: Actor::of_cell(&"thief".into(), 1), sequence: 1 };
    know_here_and_there(&mut world, "thief", &Vector::from_iter([write]), 2 * most as u64);
    world.run_for(Duration::from_secs(30));
    let stretches = world.cell("truck").replica.published().knowledge.stretch_count();
    assert!(stretches <= most * 3 / 2, "the small cell keeps {stretches} stretches, and can bear {most}");
}
