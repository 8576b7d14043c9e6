//! Wall clocks that are far off.

use std::time::Duration;

use cellmesh_replica::Access;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::World as Simulator;
use cellmesh_types::Command;
use cellmesh_types::testing::show;

use cellmesh_mesh::TimeSource;

use crate::world::{World, field};

const TEN_YEARS_MS: i64 = 10 * 365 * 86_400_000;
const AT_1970_MS: i64 = -(Simulator::FIRST_UNIX_MS as i64);

fn assert_all_on_time(world: &mut World) {
    world.run_for(Duration::from_secs(2));
    for cell in world.running() {
        let name = &cell.spec.name;
        let time_ms = cell.now(world.now).corrected(cell.view().clock_origin_ms).unix_ms;
        assert!(time_ms.abs_diff(world.true_ms()) < 500, "{name} goes by {time_ms}");
    }
}

#[test]
fn one_wrong_clock_is_corrected_and_drags_nobody_along() {
    for (cell, error_ms) in [("ship", TEN_YEARS_MS), ("ship", AT_1970_MS), ("c0", TEN_YEARS_MS), ("c2", AT_1970_MS)] {
        let mut world = World::new(3, 3, &[field("ship", &["*"])]);
        world.cell(cell).clock_error_ms = error_ms;
        assert_all_on_time(&mut world);
        world.dark.insert(cell.into());
        world.restart(cell);
        assert_all_on_time(&mut world);
        world.cell(cell).clock_error_ms = 0;
        assert_all_on_time(&mut world);
        world.restart(cell);
        assert_all_on_time(&mut world);
        assert_eq!(world.view(cell).clock_origin_ms, None);
    }
}

#[test]
fn two_core_cells_that_disagree_keep_the_time_that_they_last_agreed_on() {
    for (cell, restarts) in [("c0", false), ("c1", false), ("c0", true)] {
        let mut world = World::new(2, 2, &[field("ship", &["*"])]);
        world.cell(cell).clock_error_ms = TEN_YEARS_MS;
        restarts.then(|| world.restart(cell));
        assert_all_on_time(&mut world);
        world.cell(cell).clock_error_ms = 0;
        assert_all_on_time(&mut world);
    }
}

#[test]
fn two_core_cells_that_never_agreed_correct_only_a_clock_that_cannot_be_right() {
    let start_with = |error_ms| {
        let mut world = World::new(2, 2, &[]);
        world.kill("c1");
        world.cell("c0").clock_error_ms = error_ms;
        ["c0", "c1"].into_iter().for_each(|cell| world.start_on(cell, MemoryDisk::default()));
        world
    };
    assert_all_on_time(&mut start_with(AT_1970_MS));
    let mut world = start_with(TEN_YEARS_MS);
    world.run_for(Duration::from_secs(2));
    assert_eq!(["c0", "c1"].map(|cell| world.view(cell).clock_origin_ms), [None; 2]);
}

#[test]
fn a_restart_in_the_dark_keeps_the_time() {
    for keeps_running in [true, false] {
        for (before_ms, after_ms) in [
            (-20_000, -20_000),
            (-3_600_000, 0),
            (-3_600_000, -3_600_000),
            (0, AT_1970_MS),
            (TEN_YEARS_MS, 0),
            (AT_1970_MS, 0),
        ] {
            let mut world = World::new(1, 1, &[field("ship", &["*"])]);
            (world.cell("ship").keeps_running, world.cell("ship").clock_error_ms) = (keeps_running, before_ms);
            world.restart("ship");
            world.run_for(Duration::from_secs(30));
            world.dark.insert("ship".into());
            world.run_for(Duration::from_secs(200));
            world.kill("ship");
            world.cell("ship").clock_error_ms = after_ms;
            world.restart("ship");
            world.run_for(Duration::from_secs(2));
            let error_ms =
                world.clock("ship").corrected(world.view("ship").clock_origin_ms).unix_ms.abs_diff(world.true_ms());
            let error_ms_max = if keeps_running || after_ms != AT_1970_MS { 500 } else { 61_000 };
            assert!(error_ms < error_ms_max, "{error_ms} ms off, from {before_ms} to {after_ms}");
        }
    }
}

/// The ship's clock was 20 s fast, and has been set right while its machine was off. It is still dark.
/// It reads the same clock and note as one that is still 20 s fast and was off for 5 s.
fn with_a_clock_set_right() -> World {
    let mut world = World::new(1, 1, &[field("ship", &["*"])]);
    (world.cell("ship").keeps_running, world.cell("ship").clock_error_ms) = (false, 20_000);
    world.restart("ship");
    world.run_for(Duration::from_secs(30));
    world.dark.insert("ship".into());
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.view("ship").time_source, TimeSource::Agreed);
    world.kill("ship");
    world.run_for(Duration::from_secs(25));
    world.cell("ship").clock_error_ms = 0;
    world.restart("ship");
    world.run_for(Duration::from_secs(2));
    world
}

fn run(world: &mut World, cell: &str, line: &str) -> String {
    let (args, now) = (Vec::from_iter(line.split(' ').map(str::as_bytes)), world.clock(cell));
    let (now, command) = (now.corrected(world.view(cell).clock_origin_ms), Command::find(args[0]).unwrap());
    let (access, replica) = (if command.is_write { Access::Write } else { Access::Read }, &world.cell(cell).replica);
    let reply = replica.execute(&command.keys(&args), access, now, |keys, _| command.run(&args, keys)).unwrap().value;
    replica.settle().unwrap();
    show(&reply)
}

#[test]
fn a_key_lasts_its_time_though_a_dark_ships_fast_clock_was_set_right() {
    let mut world = with_a_clock_set_right();
    assert_eq!([run(&mut world, "ship", "SET k v EX 18"), run(&mut world, "ship", "SET lasting v")], ["OK"; 2]);
    world.dark.clear();
    world.run_for(Duration::from_secs(15));
    assert_eq!(run(&mut world, "c0", "GET lasting"), "v");
    assert_eq!(run(&mut world, "c0", "GET k"), "v", "it has expired early");
    world.run_for(Duration::from_secs(4));
    assert_eq!([run(&mut world, "c0", "EXISTS k"), run(&mut world, "ship", "EXISTS k")], ["0"; 2]);
}

#[test]
fn it_does_so_though_the_ship_restarts_before_it_links() {
    let mut world = with_a_clock_set_right();
    assert_eq!(run(&mut world, "ship", "SET k v EX 18"), "OK");
    world.cell("ship").keeps_running = true;
    world.restart("ship");
    world.dark.clear();
    world.run_for(Duration::from_secs(15));
    assert_eq!(run(&mut world, "c0", "GET k"), "v", "it has expired early");
    world.run_for(Duration::from_secs(4));
    assert_eq!(run(&mut world, "c0", "EXISTS k"), "0");
    assert_eq!(world.cell("ship").replica.notes(b"replica/duration/", b"", 1).unwrap(), []);
}

/// A known bug: see `journal/bugs/values-8-fast-clock-set-right-loses-a-write.md`.
#[test]
#[should_panic(expected = "it has expired early")]
fn it_does_so_though_its_machine_restarts_again() {
    let mut world = with_a_clock_set_right();
    assert_eq!(run(&mut world, "ship", "SET k v EX 18"), "OK");
    world.restart("ship");
    world.dark.clear();
    world.run_for(Duration::from_secs(15));
    assert_eq!(run(&mut world, "c0", "GET k"), "v", "it has expired early");
}

/// There are more keys than one poll lengthens, and the ship's clients go on meanwhile.
#[test]
fn that_ship_takes_no_such_key_for_expired_while_it_links() {
    let mut world = with_a_clock_set_right();
    let mut keys = Vec::from_iter((0..2000).map(|number| format!("k{number}")));
    keys.iter().for_each(|key| assert_eq!(run(&mut world, "ship", &format!("SET {key} v EX 18")), "OK"));
    world.dark.clear();
    for tick in 0..120 {
        keys.push(format!("later{tick}"));
        assert_eq!(run(&mut world, "ship", &format!("SET later{tick} v EX 18")), "OK");
        world.tick();
        for key in keys.iter().rev().step_by(53) {
            assert_eq!(run(&mut world, "ship", &format!("GET {key}")), "v", "{key} at tick {tick}");
        }
    }
    world.run_for(Duration::from_secs(3));
    keys.iter().for_each(|key| assert_eq!(run(&mut world, "c0", &format!("GET {key}")), "v", "{key}"));
}

#[test]
fn a_lengthened_life_takes_no_write_that_the_depot_made_meanwhile() {
    let mut world = with_a_clock_set_right();
    let keys = Vec::from_iter((0..4000).map(|number| format!("k{number}")));
    for key in &keys {
        run(&mut world, "ship", &format!("SADD {key} ship"));
        assert_eq!(run(&mut world, "ship", &format!("EXPIRE {key} 18")), "1");
    }
    keys.iter().step_by(100).for_each(|key| assert_eq!(run(&mut world, "c0", &format!("SADD {key} depot")), "1"));
    world.dark.clear();
    for count in ["2", "1"] {
        world.run_for(Duration::from_secs(12));
        keys.iter().step_by(100).for_each(|key| assert_eq!(run(&mut world, "c0", &format!("SCARD {key}")), count));
    }
}

#[test]
fn only_the_deadlines_that_were_counted_from_the_guess_are_moved() {
    let mut world = with_a_clock_set_right();
    let (date_ms, in_a_minute_ms) = (world.true_ms() + 100_000, world.true_ms() + 60_000);
    let lines = [
        "SETEX setex 60 v",
        "SET expire v",
        "EXPIRE expire 60",
        "EXPIRE expire 600 NX",
        "INCR counter",
        "PEXPIRE counter 60000",
        "INCR counter",
        "SET old v EX 60",
        "RENAME old renamed",
        "SET kept v EX 60",
        "SET kept w KEEPTTL",
        "SET dated v EX 60",
        &format!("PEXPIREAT dated {date_ms}"),
        "SET endless v EX 60",
        "PERSIST endless",
        "SET deleted v EX 60",
        "DEL deleted",
        "SET ended v EX 1",
    ];
    lines.into_iter().for_each(|line| assert!(!run(&mut world, "ship", line).contains("ERR"), "{line}"));
    world.run_for(Duration::from_secs(2));
    world.dark.clear();
    world.run_for(Duration::from_secs(15));
    for cell in ["ship", "c0"] {
        let mut end_of = |key| run(&mut world, cell, &format!("PEXPIRETIME {key}"));
        for key in ["setex", "expire", "counter", "renamed", "kept"] {
            assert!(end_of(key).parse::<u64>().unwrap().abs_diff(in_a_minute_ms) < 200, "{key} at {cell}");
        }
        assert_eq!(["dated", "endless", "deleted", "ended"].map(end_of), [&date_ms.to_string(), "-1", "-2", "-2"]);
        assert_eq!(run(&mut world, cell, "GET counter"), "2");
    }
}

/// What believing the clock after a reboot would cost.
#[test]
fn a_dark_ship_whose_clock_is_still_fast_takes_no_live_key_for_expired() {
    let mut world = World::new(1, 1, &[field("ship", &["*"])]);
    (world.cell("ship").keeps_running, world.cell("ship").clock_error_ms) = (false, 20_000);
    world.restart("ship");
    world.run_for(Duration::from_secs(30));
    assert_eq!(run(&mut world, "ship", "SET k 5 EX 30"), "OK");
    world.dark.insert("ship".into());
    world.run_for(Duration::from_secs(10));
    world.kill("ship");
    world.run_for(Duration::from_secs(5));
    world.restart("ship");
    world.run_for(Duration::from_secs(2));
    assert_eq!(run(&mut world, "ship", "INCR k"), "6");
}

#[test]
fn a_time_that_is_guessed_after_a_reboot_says_so_and_shows_its_error_once_a_link_tells_it() {
    let mut world = with_a_clock_set_right();
    let time_ms = world.clock("ship").corrected(world.view("ship").clock_origin_ms).unix_ms;
    let lag_ms = world.true_ms().saturating_sub(time_ms);
    assert_eq!((world.view("ship").time_source, world.view("ship").time_guess_lag_ms), (TimeSource::Guessed, None));

    world.dark.clear();
    world.run_for(Duration::from_secs(30));
    assert_all_on_time(&mut world);
    let view = world.view("ship");
    assert_eq!(view.time_source, TimeSource::Agreed);
    assert_eq!((lag_ms, view.time_guess_lag_ms), (20_000, Some(20_000)));
}

#[test]
fn two_core_cells_that_both_restart_keep_the_time() {
    for error_ms in [TEN_YEARS_MS, AT_1970_MS] {
        let mut world = World::new(2, 1, &[]);
        world.run_for(Duration::from_secs(2));
        ["c0", "c1"].into_iter().for_each(|cell| world.kill(cell));
        world.cell("c0").clock_error_ms = error_ms;
        ["c0", "c1"].into_iter().for_each(|cell| world.restart(cell));
        assert_all_on_time(&mut world);
    }
}

#[test]
fn a_sole_home_serves_only_with_the_time_of_the_core_cells_in_reach() {
    let mut world = World::new(3, 1, &[]);
    let home = world.homes("key").remove(0);
    world.kill(&home);
    (world.cell(&home).keeps_running, world.cell(&home).clock_error_ms) = (false, TEN_YEARS_MS);
    world.restart(&home);
    world.run_until(|world| world.serves(&home, "key"));
    assert!(world.view(&home).clock_origin_ms.is_some());
}
