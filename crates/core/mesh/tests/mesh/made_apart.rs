//! Longer lives at a dark cell, for keys that the core cannot know it to have.

use std::time::Duration;

use cellmesh_crdt::Key;
use cellmesh_map::{CellSpec, Change};
use cellmesh_mesh::RoundsConfig;
use cellmesh_replica::Access;
use cellmesh_types::testing::show;
use cellmesh_types::{Command, EXPIRY_UNIT};

use crate::world::{World, field};

fn with_key<T>(world: &mut World, cell: &str, key: &str, work: impl FnOnce(&mut dyn Key) -> T) -> T {
    let (now, replica) = (world.clock(cell), &world.cell(cell).replica);
    let ran = replica.execute(&[key.as_bytes()], Access::Write, now, |keys, _| work(keys[0]));
    replica.settle().unwrap();
    ran.unwrap().value
}

fn run(world: &mut World, cell: &str, words: [&str; 3]) -> String {
    let args = words.map(str::as_bytes);
    show(&with_key(world, cell, words[1], |key| Command::find(args[0]).unwrap().run(&args, &mut [key])))
}

/// The core and a dark ship each make these counters, and only the ship's have a long life. They meet after this long.
/// Returns how many the core had kept, how many then have both counts, and how many it says that it gave up.
fn count_apart(count: usize, rounds: RoundsConfig, dark_for: Duration) -> [usize; 3] {
    count_apart_in(World::new(1, 1, &[field("ship", &["{east}"])]), count, rounds, dark_for)
}

fn count_apart_in(mut world: World, count: usize, rounds: RoundsConfig, dark_for: Duration) -> [usize; 3] {
    world.limits.mesh.as_mut().unwrap().rounds = rounds;
    world.restart("c0");
    world.settle();
    world.dark.insert("ship".into());
    world.run_for(Duration::from_mins(1));
    let keys = Vec::from_iter((0..count).map(|index| format!("{{east}}{index}")));
    for key in &keys {
        for (cell, life) in [("c0", "5"), ("ship", "1000000")] {
            run(&mut world, cell, ["INCRBY", key, "1"]);
            run(&mut world, cell, ["EXPIRE", key, life]);
        }
    }
    world.run_for(dark_for);
    let kept = keys.iter().filter(|key| with_key(&mut world, "c0", key, |key| key.unit(EXPIRY_UNIT).is_some())).count();
    world.dark.clear();
    world.run_for(Duration::from_mins(3));
    let whole = keys.iter().filter(|key| run(&mut world, "c0", ["INCRBY", key, "0"]) == "2").count();
    [kept, whole, world.view("c0").given_up_keys as usize]
}

#[test]
fn a_dark_cells_longer_life_keeps_keys_that_were_made_apart_however_often_the_keeper_has_passed() {
    assert_eq!(count_apart(20, RoundsConfig::default(), Duration::from_mins(20)), [20, 20, 0]);
}

#[test]
fn keys_that_a_dark_cell_never_had_wait_for_it_only_within_the_horizon_and_a_budget() {
    let rounds = RoundsConfig::for_horizon(Duration::from_mins(10));
    assert_eq!(count_apart(20, rounds.clone(), Duration::from_mins(14))[0], 0);
    let [kept, whole, _] = count_apart(100, RoundsConfig { spared_bytes: 1_000, ..rounds }, Duration::from_mins(5));
    assert!((1..30).contains(&kept) && whole == kept, "{kept} were kept, and {whole} are whole");
}

/// No cell can keep them all in bounded space. See `journal/bugs/values-3-longer-life-loses-when-made-apart.md`.
#[test]
fn each_key_that_lacks_the_longer_life_beyond_the_budget_is_counted() {
    let rounds = RoundsConfig { spared_bytes: 1_000, ..RoundsConfig::default() };
    let [_, whole, given_up] = count_apart(100, rounds, Duration::from_mins(5));
    assert!(given_up > 0 && whole + given_up == 100, "{whole} are whole, and {given_up} were given up");
}

#[test]
fn a_large_range_keeps_more_expired_keys_for_a_dark_cell_than_the_least_budget() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.settle();
    // A range's size is that of its compressed values, so these must not repeat themselves.
    let manifest: String = (1..=625_u32).map(|word| format!("{:08x}", word.wrapping_mul(0x9e37_79b9))).collect();
    for index in 0..100 {
        run(&mut world, "c0", ["SET", &format!("{{east}}manifest-{index}"), &format!("{index}{manifest}")]);
    }
    let rounds = RoundsConfig { spared_bytes: 1_000, ..RoundsConfig::default() };
    assert_eq!(count_apart_in(world, 100, rounds, Duration::from_mins(5)), [100, 100, 0]);
}

#[test]
fn a_core_that_has_forgotten_a_hold_keeps_the_expired_keys_that_the_ship_may_have() {
    const KEY: &str = "{east}permit";
    for is_founded_again in [false, true] {
        let mut world = World::new(1, 1, &[field("ship", &[])]);
        run(&mut world, "c0", ["SADD", KEY, "old"]);
        run(&mut world, "c0", ["EXPIRE", KEY, "60"]);
        let (backup, map) = (world.backup("c0"), world.map.clone());
        world.propose("c0", Change::Hold("ship".into(), "{east}".parse().unwrap())).unwrap();
        world.settle();
        world.dark.insert("ship".into());
        assert_eq!(run(&mut world, "ship", ["EXPIRE", KEY, "1000000"]), "1");
        world.map = map;
        match is_founded_again {
            true => world.map.refound(vec!["c0".into()]),
            false => world.cell("c0").place += 1,
        }
        world.start_on("c0", backup);
        world.run_for(Duration::from_mins(1));
        world.restart("c0");
        world.run_for(Duration::from_mins(6));
        assert!(with_key(&mut world, "c0", KEY, |key| key.unit(EXPIRY_UNIT).is_some()), "the key was deleted");
        world.dark.clear();
        world.run_for(Duration::from_mins(2));
        assert_eq!(run(&mut world, "c0", ["SISMEMBER", KEY, "old"]), "1");
    }
}

#[test]
fn the_keys_of_a_restored_replica_wait_for_what_its_lost_disk_had() {
    const KEY: &str = "{east}permit";
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    run(&mut world, "c0", ["SADD", KEY, "old"]);
    run(&mut world, "c0", ["EXPIRE", KEY, "60"]);
    world.settle();
    let backup = world.backup("ship");
    world.dark.insert("ship".into());
    // The keeper's roll call is waiting when the ship returns.
    world.run_for(Duration::from_mins(5));
    world.cell("ship").place += 1;
    world.start_on("ship", backup);
    world.dark.clear();
    world.run_for(Duration::from_mins(6));
    assert!(with_key(&mut world, "c0", KEY, |key| key.unit(EXPIRY_UNIT).is_some()), "the key was deleted");
}

#[test]
fn a_range_that_leaves_a_restored_home_keeps_its_expired_keys() {
    const KEY: &str = "{east}permit";
    let mut world = World::new(2, 1, &[]);
    let old = world.homes(KEY).remove(0);
    let new = if old == "c0" { "c1" } else { "c0" };
    run(&mut world, &old, ["SADD", KEY, "old"]);
    run(&mut world, &old, ["EXPIRE", KEY, "600"]);
    let backup = world.backup(&old);
    world.cell(&old).place += 1;
    world.start_on(&old, backup);
    world.run_for(Duration::from_mins(1));
    world.propose(new, Change::Drain(old.as_str().into())).unwrap();
    world.run_until(|world| world.serves(new, KEY));
    world.run_for(Duration::from_mins(15));
    assert!(with_key(&mut world, new, KEY, |key| key.unit(EXPIRY_UNIT).is_some()), "the key was deleted");
}

const FORGOTTEN_KEYS: [&str; 2] = ["{east}permit", "{east}count"];

/// A lone depot is put back to a backup from before it gave the dark ship a hold, and runs for several horizons.
fn forget_a_hold(is_founded_again: bool) -> World {
    let [permit, count] = FORGOTTEN_KEYS;
    let truck = CellSpec { neighbors: vec!["barge".into()], ..field("truck", &["{west}"]) };
    let mut world = World::new(1, 1, &[field("ship", &[]), truck, field("barge", &["{west}"])]);
    world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_mins(2));
    run(&mut world, "c0", ["SADD", permit, "old"]);
    run(&mut world, "c0", ["EXPIRE", permit, "60"]);
    // Each run leaves a share, so there is work for a round.
    for _ in 0..4 {
        run(&mut world, "c0", ["INCRBY", count, "1"]);
        world.restart("c0");
        world.settle();
    }
    let (backup, map) = (world.backup("c0"), world.map.clone());
    // These never hear of the hold.
    world.dark.extend(["truck".into(), "barge".into()]);
    world.propose("c0", Change::Hold("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.settle();
    world.dark = ["ship".into()].into();
    assert_eq!(run(&mut world, "ship", ["EXPIRE", permit, "1000000"]), "1");
    run(&mut world, "ship", ["SET", count, "100"]);
    world.cut.insert(("c0".into(), "truck".into()));
    world.map = map;
    match is_founded_again {
        true => world.map.refound(vec!["c0".into()]),
        false => world.cell("c0").place += 1,
    }
    world.start_on("c0", backup);
    world.run_for(Duration::from_mins(1));
    world.restart("c0");
    world.run_for(Duration::from_mins(8));
    world
}

fn open_rounds(world: &World) -> usize {
    world.map.ranges().filter(|range| range.rounds.is_open).count()
}

#[test]
fn a_forgotten_ship_that_stays_dark_beyond_the_horizon_merges_exactly() {
    let [permit, count] = FORGOTTEN_KEYS;
    for is_founded_again in [false, true] {
        let mut world = forget_a_hold(is_founded_again);
        let (late, open) = (world.map.late_cells().into_iter().cloned().collect::<Vec<_>>(), open_rounds(&world));
        world.dark.clear();
        world.run_for(Duration::from_mins(6));
        assert_eq!(run(&mut world, "c0", ["SISMEMBER", permit, "old"]), "1", "the longer life is lost");
        assert_eq!(run(&mut world, "c0", ["INCRBY", count, "0"]), "100");
        assert_eq!((late, open, open_rounds(&world)), (vec!["ship".into()], 1, 0));
    }
}

#[test]
fn collection_goes_on_once_such_a_ship_is_retired_and_waits_for_no_cell_behind_a_neighbour() {
    let mut world = forget_a_hold(true);
    world.propose("c0", Change::RetireByForce("ship".into())).unwrap();
    world.run_for(Duration::from_mins(6));
    assert_eq!((world.map.late_cells().len(), open_rounds(&world)), (0, 0));
    assert!(with_key(&mut world, "c0", FORGOTTEN_KEYS[0], |key| key.unit(EXPIRY_UNIT).is_none()), "the key stays");
}
