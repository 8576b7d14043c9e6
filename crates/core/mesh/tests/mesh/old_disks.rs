//! Old and empty disks whose nearest replicas lack the latest writes too.

use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::CellSpec;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::TaskKind;

use crate::world::{TICK, World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(30);

fn cluster(cores: usize) -> World {
    let mut world = World::new(cores, 3, &[field("ship", &["{east}"]), field("truck", &["{west}"])]);
    world.run_for(A_WHILE);
    world
}

/// Saves a write everywhere, and puts these cells back to copies from before it. They take no frames yet.
fn restore(world: &mut World, cells: &[&str]) {
    let backups = Vec::from_iter(cells.iter().map(|cell| world.backup(cell)));
    world.write("c0", KEY);
    world.write("c0", "{west}stock");
    world.run_for(A_WHILE);
    cells.iter().for_each(|cell| world.kill(cell));
    for (cell, backup) in cells.iter().zip(backups) {
        world.cell(cell).place += 1;
        world.start_on(cell, backup);
        world.clogged.insert((*cell).into());
    }
}

#[track_caller]
fn serve_only_with_the_write(world: &mut World, cells: &[&str]) {
    let check = |world: &World| {
        for cell in cells {
            assert!(!world.serves(cell, KEY) || world.known_writes(cell, KEY) == 1, "{cell} answers from a bad disk");
        }
    };
    for _ in 0..A_WHILE.div_duration_f64(TICK) as u32 {
        world.tick();
        check(world);
    }
    world.clogged.clear();
    world.run_until(|world| {
        check(world);
        cells.iter().all(|cell| world.serves(cell, KEY))
    });
}

#[test]
fn two_old_homes_do_not_vouch_for_each_other() {
    for is_chain in [false, true] {
        let mut world = cluster(3);
        world.dark.insert("ship".into());
        world.cut.extend(is_chain.then(|| ("c0".into(), "c2".into())));
        restore(&mut world, &["c1", "c2"]);
        serve_only_with_the_write(&mut world, &["c1", "c2"]);
    }
}

#[test]
fn an_empty_home_is_not_filled_by_one_that_is_still_catching_up() {
    for is_chain in [false, true] {
        let mut world = cluster(3);
        world.dark.insert("ship".into());
        world.kill("c2");
        world.write("c0", KEY);
        world.run_for(A_WHILE);
        world.cut.extend(is_chain.then(|| ("c0".into(), "c1".into())));
        world.clogged.extend(["c1".into(), "c2".into()]);
        world.restart("c2");
        world.start_on("c1", MemoryDisk::default());
        serve_only_with_the_write(&mut world, &["c1"]);
    }
}

#[test]
fn an_old_field_cell_waits_for_a_link_that_another_core_cell_carries() {
    for is_snapshot in [false, true] {
        let mut world = cluster(4);
        let homes = world.homes(KEY);
        let backup = world.backup("ship");
        world.write(&homes[0], KEY);
        world.run_for(A_WHILE);
        world.cut.extend(homes.iter().map(|home| ("ship".into(), home.as_str().into())));
        world.cell("ship").place += u64::from(!is_snapshot);
        world.start_on("ship", backup);
        world.clogged.insert("ship".into());
        serve_only_with_the_write(&mut world, &["ship"]);
    }
}

#[test]
fn a_field_cells_snapshot_does_not_serve_while_the_answers_to_its_check_are_slow() {
    let mut world = cluster(3);
    let (backup, homes) = (world.backup("ship"), [0, 1, 2].map(|home| world.index(&format!("c{home}"))));
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    homes.into_iter().for_each(|home| world.hold(home, TaskKind::Mesh, true));
    world.start_on("ship", backup);
    world.clogged.insert("ship".into());
    for _ in 0..Duration::from_secs(9).div_duration_f64(TICK) as u32 {
        world.tick();
        assert!(!world.serves("ship", KEY), "it answers from a bad disk");
    }
    homes.into_iter().for_each(|home| world.hold(home, TaskKind::Mesh, false));
    serve_only_with_the_write(&mut world, &["ship"]);
}

#[test]
fn a_restarted_field_cell_waits_only_until_that_cell_has_failed_to_reach_the_homes() {
    let mut world = cluster(4);
    world.homes(KEY).iter().for_each(|home| world.kill(home));
    world.restart("ship");
    let took = world.run_until(|world| world.serves("ship", KEY));
    assert!(took < Duration::from_secs(2), "{took:?}");
}

#[test]
fn an_old_field_cell_does_not_trust_an_old_home() {
    let mut world = cluster(2);
    world.cut.insert(("c0".into(), "ship".into()));
    restore(&mut world, &["c1", "ship"]);
    serve_only_with_the_write(&mut world, &["c1", "ship"]);
}

#[test]
fn homes_that_are_all_old_catch_up_with_a_field_cell_that_only_one_of_them_reaches() {
    for homes in [&["c0"][..], &["c0", "c1", "c2"]] {
        for links_late in [false, true] {
            let mut world = cluster(homes.len());
            world.cut.extend(homes[..homes.len() - 1].iter().map(|home| ((*home).into(), "ship".into())));
            restore(&mut world, homes);
            if links_late {
                // The truck shows them to be old, and is all that they can catch up with.
                world.dark.insert("ship".into());
                let clogged = std::mem::take(&mut world.clogged);
                world.run_for(A_WHILE);
                assert!(homes.iter().all(|home| world.serves(home, KEY)));
                (world.clogged, world.dark) = (clogged, Default::default());
                world.run_until(|world| homes.iter().all(|home| !world.serves(home, KEY)));
            }
            serve_only_with_the_write(&mut world, homes);
        }
    }
}

/// Restarts these homes one by one, with writes between, so that their disks come further than any ship has seen.
fn restart_in_turn(world: &mut World, homes: &[&str]) {
    for home in homes.iter().cycle().take(2 * homes.len()) {
        for _ in 0..10 {
            assert!(world.write(home, "other"));
            world.run_for(Duration::from_secs(3));
        }
        world.restart(home);
        world.run_until(|world| {
            assert!(homes.iter().all(|other| other == home || world.serves(other, KEY)), "a restart stops the others");
            world.serves(home, KEY) && world.serves(home, "other")
        });
    }
}

#[test]
fn homes_that_were_all_restored_wait_for_a_late_field_cell_however_often_they_restart() {
    for homes in [&["c0"][..], &["c0", "c1", "c2"]] {
        // The truck shows them to be old at once, or nothing does until the ship links.
        for dark in [&["ship"][..], &["ship", "truck"]] {
            let mut world = cluster(homes.len());
            world.cut.extend(homes[..homes.len() - 1].iter().map(|home| ((*home).into(), "ship".into())));
            restore(&mut world, homes);
            world.dark.extend(dark.iter().map(|cell| (*cell).into()));
            let clogged = std::mem::take(&mut world.clogged);
            world.run_for(A_WHILE);
            restart_in_turn(&mut world, homes);
            world.run_for(A_WHILE);
            world.clogged = clogged;
            world.dark.remove(&CellId::from("ship"));
            world.run_until(|world| homes.iter().all(|home| !world.serves(home, KEY)));
            serve_only_with_the_write(&mut world, homes);
        }
    }
}

#[test]
fn a_field_cell_that_one_restored_home_has_heard_stops_none_after_a_restart() {
    let (mut world, homes) = (cluster(3), ["c0", "c1", "c2"]);
    let cut_from = |homes: [&str; 2]| homes.map(|home| (home.into(), "ship".into())).into();
    world.cut = cut_from(["c0", "c1"]);
    restore(&mut world, &homes);
    world.dark.insert("ship".into());
    world.clogged.clear();
    world.run_for(A_WHILE);
    world.dark.clear();
    world.run_for(A_WHILE);
    world.dark.insert("ship".into());
    world.write("ship", KEY);
    restart_in_turn(&mut world, &homes[..1]);
    world.clogged.extend(homes.map(Into::into));
    (world.dark, world.cut) = (Default::default(), cut_from(["c1", "c2"]));
    for _ in 0..400 {
        world.tick();
        assert!(homes.iter().all(|home| world.serves(home, KEY)));
    }
}

#[test]
fn steady_writes_keep_no_old_disk_out_and_a_later_darkness_stops_no_home() {
    let (mut world, homes) = (cluster(3), ["c0", "c1", "c2"]);
    restore(&mut world, &homes);
    world.clogged.clear();
    for _ in 0..200 {
        assert!(world.write("ship", KEY));
        world.tick();
    }
    assert!(homes.iter().all(|home| world.serves(home, KEY)));
    world.dark.insert("ship".into());
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    world.clogged.extend(homes.map(Into::into));
    world.dark.clear();
    for _ in 0..400 {
        world.tick();
        assert!(homes.iter().all(|home| world.serves(home, KEY)));
    }
}

#[test]
fn a_copy_of_a_lone_home_whose_map_wins_catches_up_with_the_cells_that_came_later() {
    let mut world = World::new(1, 2, &[]);
    let (backup, mut map) = (world.backup("c0"), world.map.clone());
    ["c1", "c2"].into_iter().for_each(|name| world.add(CellSpec::new(name, Tier::Core)));
    world.settle();
    world.write(&world.homes(KEY)[1], KEY);
    world.settle();
    world.dark.insert("c0".into());
    map.refound(vec!["c0".into()]);
    world.map = map;
    world.cell("c0").place += 1;
    world.start_on("c0", backup);
    world.run_until(|world| world.serves("c0", KEY));
    world.clogged = std::mem::take(&mut world.dark);
    // It stops as soon as a link has been there and back.
    world.run_until(|world| world.links().any(|(cell, _)| cell == world.index("c0")));
    world.run_for(4 * TICK);
    serve_only_with_the_write(&mut world, &["c0"]);
    world.settle();
}

#[test]
fn a_snapshot_of_a_lone_home_waits_for_the_cells_that_came_later_to_dial_in() {
    let mut world = World::new(1, 2, &[]);
    world.cell("c0").spec.peer = Some("c0".into());
    world.restart("c0");
    world.run_for(A_WHILE);
    let snapshot = world.backup("c0");
    ["c1", "c2"].into_iter().for_each(|name| world.add(CellSpec::new(name, Tier::Core)));
    world.settle();
    world.write(&world.homes(KEY)[1], KEY);
    world.settle();
    world.dark.insert("c0".into());
    world.start_on("c0", snapshot);
    // The longest pause between two dials.
    for _ in 0..30 {
        world.tick();
        assert!(!world.serves("c0", KEY), "c0 answers from its snapshot");
    }
    world.dark.clear();
    world.run_until(|world| {
        assert!(!world.serves("c0", KEY) || world.known_writes("c0", KEY) == 1, "c0 answers from its snapshot");
        world.view("c0").map.as_deref() == Some(&world.map) && world.view("c0").attached
    });
}
