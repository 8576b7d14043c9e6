//! Cells that are listed anew with their data, and ranges that have no active home.

use std::time::Duration;

use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change, Stretch};
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(30);

fn east() -> Stretch {
    "{east}".parse().unwrap()
}

fn has_the_map(world: &World, cell: &str, version: u64) -> bool {
    world.view(cell).map.as_ref().is_some_and(|map| map.version() >= version)
}

#[test]
fn a_field_cell_that_is_listed_anew_serves_what_it_has_whenever_it_is_dark() {
    let undone = [
        [Change::Release("ship".into(), east()), Change::Hold("ship".into(), east())],
        [Change::RetireByForce("ship".into()), Change::Admit("ship".into())],
    ];
    for changes in undone {
        let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
        world.dark.insert("ship".into());
        let [_, version] = changes.map(|change| world.propose("c0", change).unwrap());
        world.write("c0", KEY);
        world.clogged.insert("ship".into());
        world.dark.clear();
        world.run_until(|world| has_the_map(world, "ship", version));
        for restarts in [false, true, false] {
            world.dark.insert("ship".into());
            restarts.then(|| world.restart("ship"));
            assert!(world.run_until(|world| world.serves("ship", KEY)) < Duration::from_secs(2));
            assert!(world.write("ship", KEY));
            restarts.then(|| world.dark.clear());
            world.run_for(A_WHILE);
            assert_eq!(world.serves("ship", KEY), !restarts);
        }
        (world.dark, world.clogged) = Default::default();
        world.settle();
        assert_eq!(["ship", "c1"].map(|cell| world.known_writes(cell, KEY)), [4, 4]);
    }
}

#[test]
fn a_field_cell_that_has_dropped_a_range_serves_none_of_it_until_it_is_filled_again() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.write("c0", KEY);
    world.propose("c0", Change::Release("ship".into(), east())).unwrap();
    world.settle();
    world.clogged.insert("ship".into());
    world.propose("c0", Change::Hold("ship".into(), east())).unwrap();
    world.run_for(A_WHILE);
    world.dark.insert("ship".into());
    world.run_for(A_WHILE);
    assert!(!world.serves("ship", KEY));
}

#[test]
fn an_admitted_core_cell_is_waited_for_at_once_and_hands_its_writes_over_without_a_majority() {
    for cores in [3, 5] {
        let mut world = World::new(cores, 3, &[]);
        let [home, _, retired] = world.homes(KEY).try_into().unwrap();
        world.dark.insert(retired.as_str().into());
        assert!(world.write(&retired, KEY));
        for change in [Change::RetireByForce, Change::Admit, Change::RetireByForce, Change::Admit] {
            let version = world.propose(&home, change(retired.as_str().into())).unwrap();
            world.run_until(|world| has_the_map(world, &home, version));
        }
        // Rounds wait for every listed cell.
        assert!(world.map.range_at(east().start).member(&retired.as_str().into()).is_some());
        let others = (0..cores).map(|index| format!("c{index}")).filter(|cell| ![&home, &retired].contains(&cell));
        others.for_each(|cell| world.kill(&cell));
        world.dark.clear();
        world.run_until(|world| world.known_writes(&home, KEY) == 1);
        assert_eq!(world.map.cell(&retired.as_str().into()).unwrap().disk, None, "the map has changed");
    }
}

#[test]
fn the_only_home_serves_from_its_backup_after_a_start_on_an_empty_disk() {
    let mut world = World::new(3, 1, &[field("ship", &["{east}"])]);
    let home = world.homes(KEY).remove(0);
    world.write(&home, KEY);
    world.dark.insert("ship".into());
    let backup = world.backup(&home);
    world.start_on(&home, MemoryDisk::default());
    world.run_for(A_WHILE);
    assert!(!world.serves(&home, KEY));
    world.start_on(&home, backup);
    world.run_for(A_WHILE);
    world.settle();
    assert_eq!(world.known_writes(&home, KEY), 1);
}

#[test]
fn a_slot_whose_move_the_voters_have_forgotten_goes_back_to_its_old_homes() {
    for copies in [1, 2] {
        let mut world = World::new(5, copies, &[]);
        let (homes, mut map) = (world.homes(KEY), world.map.clone());
        world.write(&homes[0], KEY);
        world.move_all(KEY);
        world.settle();
        world.run_for(A_WHILE);
        map.refound(map.voters().to_vec());
        world.map = map;
        world.settle();
        assert!(homes.iter().all(|home| world.serves(home, KEY) && world.known_writes(home, KEY) == 1));
    }
}

#[test]
fn a_slot_whose_homes_are_destroyed_is_refilled_from_a_field_cell() {
    for is_recovered in [true, false] {
        let mut world = World::new(5, 2, &[field("ship", &["*"])]);
        world.write("ship", KEY);
        world.settle();
        let (homes, slot) = (world.homes(KEY), world.map.slot_at(Position::of(KEY.as_bytes())).id);
        let asked = (0..5).map(|index| format!("c{index}")).find(|cell| !homes.contains(cell)).unwrap();
        assert!(world.order(&asked, Change::Recover(slot)).is_err());
        homes.iter().for_each(|home| world.kill(home));
        world.run_for(A_WHILE);
        if is_recovered {
            world.order(&asked, Change::Recover(slot)).unwrap();
        } else {
            world.propose(&asked, Change::RetireByForce(homes[0].as_str().into())).unwrap();
            world.start_on(&homes[1], MemoryDisk::default());
        }
        let heir = world.homes(KEY).into_iter().find(|home| !homes.contains(home)).unwrap();
        world.run_until(|world| world.serves(&heir, KEY));
        assert_eq!(world.known_writes(&heir, KEY), 1);
    }
}

#[test]
fn a_field_cell_whose_core_was_replaced_in_the_dark_finds_the_new_one_in_its_settings() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.write("ship", KEY);
    let unsent = std::mem::take(&mut world.oracle);
    world.add(CellSpec::new("c1", Tier::Core));
    world.settle();
    world.propose("c1", Change::Drain("c0".into())).unwrap();
    world.settle();
    world.propose("c1", Change::Retire("c0".into())).unwrap();
    world.kill("c0");
    world.restart("ship");
    (world.oracle, world.dark) = (unsent, Default::default());
    world.run_until(|world| world.known_writes("c1", KEY) == 1);
}

/// A ship that wrote in the dark, and was retired and admitted there.
fn with_an_admitted_ship() -> World {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    assert!(world.write("ship", KEY));
    for change in [Change::RetireByForce, Change::Admit] {
        world.propose("c0", change("ship".into())).unwrap();
        world.run_for(A_WHILE);
    }
    world
}

fn lost_disk_counts(world: &World) -> [usize; 4] {
    ["c0", "c1", "c2", "ship"].map(|cell| world.view(cell).lost_disks.unaccepted().count())
}

#[test]
fn an_admitted_ship_whose_writes_have_arrived_has_lost_no_disk() {
    let mut world = with_an_admitted_ship();
    for core in ["c0", "c1", "c2"] {
        world.restart(core);
    }
    world.run_for(A_WHILE);
    assert_eq!(lost_disk_counts(&world)[..3], [1; 3]);
    world.dark.clear();
    world.run_until(|world| {
        let has_arrived = ["c0", "c1", "c2"].into_iter().any(|core| world.known_writes(core, KEY) == 1);
        assert!(has_arrived || lost_disk_counts(world)[..3] == [1; 3], "the notice ended before the write arrived");
        has_arrived && world.serves("ship", KEY)
    });
    world.run_for(A_WHILE);
    assert_eq!(lost_disk_counts(&world), [0; 4], "its disk is still listed as lost");
}

#[test]
fn a_ship_that_is_admitted_on_a_new_disk_has_still_lost_its_old_one() {
    let mut world = with_an_admitted_ship();
    world.oracle = Default::default();
    world.start_on("ship", Default::default());
    world.dark.clear();
    world.run_until(|world| world.serves("ship", KEY));
    world.run_for(A_WHILE);
    assert_eq!(lost_disk_counts(&world), [1; 4]);
}
