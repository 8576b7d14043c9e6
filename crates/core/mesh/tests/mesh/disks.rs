//! Cells that start on an empty, an old or a full disk.

use std::time::Duration;

use cellmesh_crdt::{Now, Position};
use cellmesh_map::Change;
use cellmesh_replica::memory::{Fault, MemoryDisk};
use itertools::Itertools;

use crate::world::{TICK, World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(30);

fn cluster() -> World {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    measure_round_trips(&mut world, TICK * 2);
    world.run_for(A_WHILE);
    world
}

fn measure_round_trips(world: &mut World, round_trip: Duration) {
    for (cell, peer) in world.links().collect_vec() {
        let [cell, peer] = [cell, peer].map(|cell| world.cells[cell].spec.name.clone());
        world.cell(cell.as_str()).mesh().handle_round_trip(&peer, round_trip);
    }
}

/// Starts the cell on the disk, and checks that it serves at no moment before it has all the writes.
fn waits_for_the_writes(world: &mut World, cell: &str, disk: MemoryDisk) {
    world.start_on(cell, disk);
    world.clogged.insert(cell.into());
    for _ in 0..A_WHILE.div_duration_f64(TICK) as u32 {
        world.tick();
        assert!(!world.serves(cell, KEY), "{cell} answers from a bad disk");
    }
    world.clogged.clear();
    world.run_until(|world| world.serves(cell, KEY));
    assert_eq!(world.known_writes(cell, KEY), world.oracle.operations().len());
}

#[test]
fn an_empty_disk_catches_up_before_it_answers() {
    for cell in ["c0", "c2", "ship"] {
        let mut world = cluster();
        world.write("c1", KEY);
        world.settle();
        waits_for_the_writes(&mut world, cell, MemoryDisk::default());
    }
}

#[test]
fn an_old_disk_that_had_confirmed_more_catches_up_before_it_answers() {
    for cell in ["c0", "c2", "ship"] {
        let mut world = cluster();
        let backup = world.backup(cell);
        world.write("c1", KEY);
        world.run_for(Duration::from_secs(3));
        ["c0", "c1", "c2"].into_iter().for_each(|peer| world.restart(peer));
        world.settle();
        waits_for_the_writes(&mut world, cell, backup);
    }
}

#[test]
fn an_old_disk_is_known_by_its_own_writes_before_any_mark_tells() {
    let mut world = cluster();
    world.write("ship", KEY);
    world.run_for(TICK * 4);
    let backup = world.backup("ship");
    world.write("ship", KEY);
    world.run_for(TICK * 4);
    waits_for_the_writes(&mut world, "ship", backup);
}

#[test]
fn a_copy_that_no_mark_and_no_dot_gives_away_catches_up_before_it_answers() {
    // Its peers know a snapshot by what it had confirmed. If they have restarted too, only a copy's files tell.
    for (cell, is_snapshot) in ["c0", "c2", "ship"].into_iter().cartesian_product([true, false]) {
        let mut world = cluster();
        // The first write takes this second's mark, so the second has none.
        world.write("c1", KEY);
        world.run_for(TICK * 6);
        let backup = world.backup(cell);
        world.write("c1", KEY);
        world.run_for(TICK * 4);
        assert_eq!(world.known_writes(cell, KEY), 2);
        if !is_snapshot {
            world.kill(cell);
            ["c0", "c1", "c2"].into_iter().filter(|peer| *peer != cell).for_each(|peer| world.restart(peer));
            world.cell(cell).place += 1;
        }
        waits_for_the_writes(&mut world, cell, backup);
    }
}

#[test]
fn a_snapshot_is_known_as_old_by_a_home_that_it_never_synced_with() {
    let homes = ["c0", "c1", "c2"];
    for cell in ["ship", "c0", "c1", "c2"] {
        let mut world = cluster();
        let partners = world.partners(cell, KEY).into_iter().map(str::to_owned).collect_vec();
        if homes.iter().all(|home| *home == cell || partners.contains(&home.to_string())) {
            continue;
        }
        let backup = world.backup(cell);
        world.write(&partners[0], KEY);
        world.run_for(Duration::from_secs(5));
        partners.iter().for_each(|partner| world.kill(partner));
        waits_for_the_writes(&mut world, cell, backup);
    }
}

#[test]
fn a_copy_of_a_slots_only_home_does_not_answer_before_it_has_heard_the_map() {
    let mut world = World::new(2, 1, &[]);
    let home = world.homes(KEY).remove(0);
    let backup = world.backup(&home);
    world.move_all(KEY);
    world.settle();
    world.cell(&home).place += 1;
    world.start_on(&home, backup);
    let now = world.clock(&home);
    world.cell(&home).mesh().poll(now);
    assert!(!world.serves(&home, KEY));
    world.restart(&home);
    world.settle();
}

#[test]
fn a_copy_serves_in_the_dark_and_still_catches_up_first_when_a_home_answers() {
    let mut world = cluster();
    world.dark.insert("ship".into());
    world.cell("ship").place += 1;
    world.restart("ship");
    world.run_until(|world| world.serves("ship", KEY));
    world.write("c0", KEY);
    world.dark.clear();
    let disk = world.cell("ship").disk.clone();
    waits_for_the_writes(&mut world, "ship", disk);

    // From then on it is an ordinary disk.
    world.run_for(A_WHILE);
    world.clogged.insert("ship".into());
    world.write("c0", KEY);
    world.restart("ship");
    world.run_until(|world| world.serves("ship", KEY));
    assert_eq!(world.known_writes("ship", KEY), 1);
}

#[test]
fn an_old_disk_serves_whenever_it_is_dark_and_never_while_it_can_catch_up() {
    for cell in ["ship", "c0"] {
        let mut world = cluster();
        let backup = world.backup(cell);
        world.write(cell, KEY);
        world.run_for(A_WHILE);
        world.start_on(cell, backup);
        world.clogged.insert(cell.into());
        for restarts in [false, true, false] {
            world.dark.clear();
            world.run_for(A_WHILE);
            assert!(!world.serves(cell, KEY));
            world.dark.insert(cell.into());
            restarts.then(|| world.restart(cell));
            assert!(world.run_until(|world| world.serves(cell, KEY)) < Duration::from_secs(2));
            assert!(world.write(cell, KEY));
        }
        world.dark.clear();
        world.clogged.clear();
        world.settle();
        assert_eq!([cell, "c1"].map(|cell| world.known_writes(cell, KEY)), [4, 4]);
    }
}

#[test]
fn a_start_in_silence_waits_in_proportion_to_the_last_round_trip_unless_the_disk_is_a_copy() {
    let cases = [(70, false, 1900), (70, true, 8000), (400, false, 2800), (400, true, 8000), (2000, true, 8000)];
    for (cell, (round_trip_ms, is_copy, wait_ms)) in ["ship", "c1"].into_iter().cartesian_product(cases) {
        let mut world = cluster();
        measure_round_trips(&mut world, Duration::from_millis(round_trip_ms));
        world.tick();
        world.cell(cell).place = u64::from(is_copy);
        world.restart(cell);
        // Its dials are neither answered nor refused.
        let mut now = Now { uptime: Duration::ZERO, unix_ms: world.true_ms() };
        loop {
            world.cell(cell).mesh().poll(now);
            if world.serves(cell, KEY) {
                break;
            }
            now.uptime = world.cell(cell).mesh().wake_at().unwrap();
        }
        assert_eq!(now.uptime, Duration::from_millis(wait_ms), "{cell}, {round_trip_ms} ms, a copy: {is_copy}");
    }
}

#[test]
fn a_current_disk_serves_at_once_in_the_dark_and_soon_behind_a_backlog() {
    let mut world = cluster();
    world.dark.insert("ship".into());
    world.restart("ship");
    assert!(world.run_until(|world| world.serves("ship", KEY)) <= TICK * 4);

    world.write("c0", KEY);
    world.dark.clear();
    world.clogged.insert("ship".into());
    world.restart("ship");
    assert!(world.run_until(|world| world.serves("ship", KEY)) < Duration::from_secs(3));
}

#[test]
fn an_old_disk_that_served_in_the_dark_stops_when_it_learns_and_its_writes_merge() {
    let mut world = cluster();
    let backup = world.backup("ship");
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    world.dark.insert("ship".into());
    world.start_on("ship", backup);
    world.run_until(|world| world.serves("ship", KEY));
    world.write("ship", KEY);
    world.clogged.insert("ship".into());
    world.dark.clear();
    world.run_until(|world| !world.serves("ship", KEY));
    world.clogged.clear();
    world.settle();
    assert_eq!(world.known_writes("c0", KEY), 2);
}

#[test]
fn a_replaced_disk_that_starts_again_delivers_its_unsent_writes() {
    let mut world = cluster();
    world.dark.insert("ship".into());
    world.write("ship", KEY);
    let (first_disk, unsent) = (world.backup("ship"), std::mem::take(&mut world.oracle));
    world.start_on("ship", MemoryDisk::default());
    world.dark.clear();
    world.settle();
    world.start_on("ship", first_disk);
    world.oracle = unsent;
    world.settle();
    assert_eq!(world.known_writes("c0", KEY), 1);
}

#[test]
fn an_old_disk_hands_over_again_what_the_map_has_taken_from_it() {
    let mut world = cluster();
    let backup = world.backup("ship");
    world.propose("c0", Change::Release("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.settle();
    world.dark.insert("ship".into());
    world.start_on("ship", backup);
    world.run_until(|world| world.serves("ship", KEY));
    world.write("ship", KEY);
    world.dark.clear();
    world.settle();
    assert_eq!(["ship", "c0", "c1", "c2"].map(|cell| world.known_writes(cell, KEY)), [0, 1, 1, 1]);
}

#[test]
fn a_slot_that_lost_its_only_home_waits_for_the_operator_while_a_holder_is_dark() {
    let mut world = World::new(3, 1, &[field("ship", &["{east}"]), field("truck", &["{east}"])]);
    world.write("ship", KEY);
    world.settle();
    world.dark.insert("truck".into());
    let home = world.homes(KEY).remove(0);
    world.start_on(&home, MemoryDisk::default());
    world.run_for(A_WHILE);
    assert!(!world.serves(&home, KEY));
    world.order("c0", Change::Recover(world.map.slot_at(Position::of(KEY.as_bytes())).id)).unwrap();
    world.run_until(|world| world.serves(&home, KEY));
    assert_eq!(world.known_writes(&home, KEY), 1);
}

#[test]
fn a_former_home_that_recovers_a_slot_does_not_take_its_disk_for_an_old_one() {
    for holders in [Vec::new(), vec![field("ship", &["{east}"])]] {
        check_recovery_at_a_former_home(World::new(3, 1, &holders));
    }
}

fn check_recovery_at_a_former_home(mut world: World) {
    let slot = world.map.slot_at(Position::of(KEY.as_bytes())).id;
    let move_to = |world: &mut World, to: &str| {
        let from = world.homes(KEY).remove(0);
        if from != to {
            world.order("c0", Change::Move { slot, from: from.as_str().into(), to: to.into() }).unwrap();
            world.settle();
        }
    };
    move_to(&mut world, "c0");
    assert!(world.write("c0", KEY));
    move_to(&mut world, "c1");
    world.run_for(A_WHILE);
    world.restart("c0");
    world.settle();
    world.kill("c1");
    world.run_for(A_WHILE);
    world.order("c0", Change::Recover(slot)).unwrap();
    world.run_until(|world| world.serves("c0", KEY));
    world.run_for(A_WHILE);
    world.restart("c1");
    world.settle();
    assert_eq!((world.known_writes("c0", KEY), world.view("c0").lost_disks.iter().count()), (1, 0));
}

#[test]
fn the_only_home_on_a_disk_from_before_it_was_filled_can_be_recovered() {
    let mut world = World::new(2, 1, &[]);
    let heir = if world.homes(KEY) == ["c0"] { "c1" } else { "c0" };
    let backup = world.backup(heir);
    world.move_all(KEY);
    world.settle();
    world.start_on(heir, backup);
    world.run_for(A_WHILE);
    assert!(!world.serves(heir, KEY));
    world.order("c0", Change::Recover(world.map.slot_at(Position::of(KEY.as_bytes())).id)).unwrap();
    world.settle();
}

#[test]
fn a_field_cell_follows_voters_that_forgot_a_part_of_the_map_history() {
    let split = |position| Change::Split { slot: 0, at: Position(position) };
    // The restored voter ends before, at or past the version that the field cell has.
    for later_splits in 1..=3 {
        let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
        let (backup, map) = (world.backup("c0"), world.map.clone());
        [900, 800].into_iter().for_each(|position| _ = world.propose("c0", split(position)).unwrap());
        world.settle();
        world.dark.insert("ship".into());
        world.write("ship", KEY);
        world.map = map;
        world.start_on("c0", backup);
        (0..later_splits).for_each(|count| _ = world.propose("c0", split(700 - count)).unwrap());
        world.dark.clear();
        world.settle();
        assert_eq!(world.known_writes("c0", KEY), 1);
    }
}

#[test]
fn a_restored_voter_gets_a_lost_hold_back_from_the_field_cell_and_the_writes_made_under_it() {
    let mut world = World::new(1, 1, &[field("ship", &[])]);
    let (backup, map) = (world.backup("c0"), world.map.clone());
    world.propose("c0", Change::Hold("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.settle();
    assert!(world.write("ship", KEY));
    world.map = map;
    world.start_on("c0", backup);
    world.settle();
    assert!(world.known_writes("c0", KEY) == 1 && world.serves("ship", KEY));
}

#[test]
fn restored_voters_recall_a_lost_hold_and_retirement_from_a_field_cell_that_returns_late() {
    // The restored voter ends before, at or past the version that the field cell has.
    for later_changes in 0..=6 {
        let mut world = World::new(1, 1, &[field("ship", &[]), field("stolen", &["{west}"])]);
        let (backup, map) = (world.backup("c0"), world.map.clone());
        world.propose("c0", Change::Hold("ship".into(), "{east}".parse().unwrap())).unwrap();
        world.propose("c0", Change::RetireByForce("stolen".into())).unwrap();
        world.dark.insert("stolen".into());
        world.settle();
        world.kill("stolen");
        world.dark.insert("ship".into());
        assert!(world.write("ship", KEY));
        world.map = map;
        world.start_on("c0", backup);
        world.run_for(A_WHILE);
        for count in 0..later_changes {
            world.propose("c0", Change::Split { slot: 0, at: Position(700 - count) }).unwrap();
        }
        world.dark.clear();
        world.run_until(|world| world.known_writes("c0", KEY) == 1);
        world.settle();
        assert!(world.serves("ship", KEY) && world.map.cell(&"stolen".into()).unwrap().is_retired());
    }
}

#[test]
fn restored_voters_take_the_map_of_a_later_group_from_a_field_cell() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let (backup, map) = (world.backup("c0"), world.map.clone());
    world.map.refound(vec!["c0".into()]);
    world.settle();
    world.dark.insert("ship".into());
    world.map = map;
    world.start_on("c0", backup);
    world.run_for(A_WHILE);
    world.dark.clear();
    world.settle();
}

#[test]
fn a_restored_only_voter_recalls_that_it_admitted_the_other_core_cell() {
    for later_changes in 0..=6 {
        let mut world = World::new(2, 2, &[]);
        world.propose("c0", Change::RetireByForce("c1".into())).unwrap();
        world.run_for(Duration::from_secs(2));
        let (backup, map) = (world.backup("c0"), world.map.clone());
        world.propose("c0", Change::Admit("c1".into())).unwrap();
        world.settle();
        world.dark.insert("c1".into());
        assert!(world.write("c1", KEY));
        world.map = map;
        world.start_on("c0", backup);
        for count in 0..later_changes {
            world.propose("c0", Change::Split { slot: 0, at: Position(700 - count) }).unwrap();
        }
        world.dark.clear();
        world.run_until(|world| world.known_writes("c0", KEY) == 1);
        world.settle();
    }
}

#[test]
fn voters_that_are_all_empty_take_a_field_cells_map_and_answer_only_what_every_holder_has_refilled() {
    for cores in [&["c0"][..], &["c0", "c1", "c2"]] {
        let mut world = World::new(cores.len(), 3, &[field("ship", &["{east}"]), field("truck", &[])]);
        world.propose("c0", Change::Hold("truck".into(), "{east}".parse().unwrap())).unwrap();
        world.settle();
        world.dark.insert("truck".into());
        world.write("ship", KEY);
        world.write("truck", KEY);
        world.run_for(A_WHILE);
        let lost_map = world.map.clone();
        world.map = world.first_map.clone();
        world.is_formed = false;
        cores.iter().for_each(|core| world.start_on(core, MemoryDisk::default()));
        world.run_until(|world| world.map == lost_map);
        world.is_formed = true;
        let serves_nothing = |world: &World| cores.iter().all(|core| world.view(core).served.is_empty());
        world.run_for(A_WHILE);
        assert!(serves_nothing(&world));
        world.clogged.extend(cores.iter().map(|core| (*core).into()));
        world.dark.clear();
        world.run_for(A_WHILE);
        assert!(serves_nothing(&world));
        world.clogged.clear();
        world.run_until(|world| cores.iter().all(|core| world.serves(core, KEY)));
        assert!(cores.iter().all(|core| world.known_writes(core, KEY) == 2 && !world.serves(core, "{west}stock")));
    }
}

#[test]
fn a_full_disk_serves_again_after_a_restart() {
    let mut world = cluster();
    world.cell("c0").set_fault(Fault::Full);
    world.restart("c0");
    world.run_until(|world| world.serves("c0", KEY));
    world.restart("c1");
    assert!(world.run_until(|world| world.serves("c1", KEY)) < Duration::from_secs(1));
}

/// A write that it took there once it had room would be stranded by a crash before the note.
#[test]
fn a_full_disk_serves_no_range_that_it_has_no_note_of() {
    let mut world = World::new(3, 3, &[field("ship", &["{west}"])]);
    assert!(world.write("ship", "{west}stock"));
    world.cell("ship").set_fault(Fault::Full);
    assert!(world.cell("ship").replica.write_back().is_err());
    world.propose("c0", Change::Hold("ship".into(), "{empty}".parse().unwrap())).unwrap();
    world.run_for(A_WHILE);
    assert_eq!(["{west}stock", "{empty}stock"].map(|key| world.serves("ship", key)), [true, false]);
    world.cell("ship").set_fault(Fault::None);
    world.cell("ship").replica.prepare_log().unwrap();
    world.run_until(|world| world.serves("ship", "{empty}stock"));
}

#[test]
fn a_full_disk_hands_over_a_range_that_is_released_or_moved_and_drops_it() {
    for is_ship in [true, false] {
        let mut world = World::new(2, 1, &[field("ship", &["*"])]);
        let slot = world.map.slot_at(Position::of(KEY.as_bytes())).clone();
        let (home, other) = if slot.homes[0].as_str() == "c0" { ("c0", "c1") } else { ("c1", "c0") };
        let (full, heir, change) = match is_ship {
            true => ("ship", home, Change::Release("ship".into(), "*".parse().unwrap())),
            false => (home, other, Change::Move { slot: slot.id, from: home.into(), to: other.into() }),
        };
        assert!(world.write(full, KEY));
        world.cell(full).set_fault(Fault::Full);
        assert!(world.cell(full).replica.prepare_log().is_err());
        world.map.apply(&change).unwrap();
        world.run_until(|world| world.serves(heir, KEY) && world.known_writes(full, KEY) == 0);
        assert_eq!(world.known_writes(heir, KEY), 1);
    }
}
