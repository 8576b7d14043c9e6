//! The roll calls that delete expired keys.

use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Frame, Key, KeyDelta, Position, Vector, protocol};
use cellmesh_map::{CellSpec, Change};
use cellmesh_mesh::RoundsConfig;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Source, Space};
use cellmesh_types::{Command, EXPIRY_UNIT};

use crate::world::{World, field};

const KEY: &[u8] = b"{east}lease";
const OTHER_KEY: &[u8] = b"{east}other";

fn run(world: &mut World, cell: &str, args: [&[u8]; 3]) {
    let (now, cell) = (world.clock(cell), world.cell(cell));
    let (command, site) = (Command::find(args[0]).unwrap(), &**cell.view());
    cell.replica.execute(&[args[1]], Access::Write, now, |keys, _| command.run_at(site, &args, keys)).unwrap();
    cell.replica.settle().unwrap();
}

fn set_for_a_second(world: &mut World, cell: &str, key: &[u8]) {
    run(world, cell, [b"SET", key, b"text"]);
    run(world, cell, [b"PEXPIRE", key, b"1000"]);
}

/// The key's deadlines as a frame that ends before its value, if it has any.
fn deadlines(world: &mut World, cell: &str, key: &[u8]) -> Option<Frame> {
    let (now, replica, position) = (world.clock(cell), &world.cell(cell).replica, Position::of(key));
    let unit = replica.execute(&[key], Access::Relay, now, |keys, _| keys[0].unit(EXPIRY_UNIT).cloned());
    let units = [unit.unwrap().value?].into();
    let span = Border::around_key(position, key).start..Border::at(position, key, &[EXPIRY_UNIT, &[0]].concat());
    let delta = KeyDelta { position, key: key.into(), whole: true, units };
    let upto = replica.published().knowledge.least(&span);
    Some(Frame { keys: vec![delta], ..Frame::rise(span, Vector::default(), upto) })
}

fn merge_in_part(world: &mut World, cell: &str, frame: &Frame) {
    let index = world.index_of(&cell.into());
    world.merge_in_part(index, frame);
}

#[test]
fn calls_die_down_for_a_key_that_waits_for_lost_writes_and_hold_up_no_other() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.tick();
    set_for_a_second(&mut world, "ship", KEY);
    let frame = deadlines(&mut world, "ship", KEY).unwrap();
    merge_in_part(&mut world, "c0", &frame);
    world.start_on("ship", MemoryDisk::default());
    world.dark.clear();
    let [before, after] = [10, 10].map(|minutes| {
        world.run_for(Duration::from_mins(minutes));
        world.map.version()
    });
    assert!(after - before <= 2, "the map went from {before} to {after}");

    set_for_a_second(&mut world, "c0", OTHER_KEY);
    world.run_for(Duration::from_mins(3));
    assert!(deadlines(&mut world, "c0", OTHER_KEY).is_none());
}

#[test]
fn a_tie_that_an_earlier_release_has_stored_starts_no_rounds() {
    const VALUE_UNIT: &[u8] = &[1];
    const TIE: u8 = 11;
    let mut world = World::new(1, 1, &[]);
    world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_secs(10));
    world.restart("c0");
    world.settle();
    run(&mut world, "c0", [b"SET", KEY, b"text"]);
    let (now, replica) = (world.clock("c0"), &world.cell("c0").replica);
    let tie = |key: &mut dyn Key| {
        let dot = key.unit(VALUE_UNIT).unwrap().parts[0].versions[0].dot;
        let name = [&[u8::MAX][..], &dot.actor.0.to_be_bytes(), &dot.sequence.to_be_bytes(), &[TIE]].concat();
        key.put(VALUE_UNIT, &name, 0, Default::default());
    };
    replica.execute(&[KEY], Access::Write, now, |keys, _| tie(keys[0])).unwrap();
    let [before, after] = [3, 3].map(|minutes| {
        world.run_for(Duration::from_mins(minutes));
        world.map.version()
    });
    assert_eq!(after, before, "rounds go on in an idle cluster");
}

#[test]
fn the_pieces_of_a_lost_disk_are_deleted_in_the_end_however_short_the_horizon() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let rounds = RoundsConfig::for_horizon(Duration::from_mins(1));
    assert!(rounds.staged_patience > Duration::from_hours(72));
    world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig { staged_patience: Duration::from_mins(10), ..rounds };
    world.restart("c0");
    world.settle();
    world.dark.insert("ship".into());
    world.tick();
    set_for_a_second(&mut world, "ship", KEY);
    let (piece, now) = (deadlines(&mut world, "ship", KEY).unwrap(), world.clock("c0"));
    world.cell("c0").replica.accept(&piece, Source(7), now).unwrap();
    world.propose("c0", Change::Retire("ship".into())).unwrap();
    let is_staged = [9, 2].map(|minutes| {
        world.run_for(Duration::from_mins(minutes));
        world.cell("c0").replica.staged_bytes() > 0
    });
    assert_eq!(is_staged, [true, false]);
}

#[test]
fn a_key_that_a_lost_replica_had_is_kept_for_the_horizon() {
    for is_retired in [true, false] {
        let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
        world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_mins(10));
        world.restart("c0");
        world.settle();
        world.dark.insert("ship".into());
        world.tick();
        set_for_a_second(&mut world, "c0", KEY);
        if is_retired {
            world.propose("c0", Change::Retire("ship".into())).unwrap();
        } else {
            world.start_on("ship", MemoryDisk::default());
            world.dark.clear();
        }
        world.run_for(Duration::from_mins(3));
        set_for_a_second(&mut world, "c0", OTHER_KEY);
        world.run_for(Duration::from_mins(3));
        assert!(deadlines(&mut world, "c0", OTHER_KEY).is_none());
        world.restart("c0");
        world.run_for(Duration::from_mins(3));
        assert!(deadlines(&mut world, "c0", KEY).is_some());
        world.run_for(Duration::from_mins(12));
        assert!(deadlines(&mut world, "c0", KEY).is_none());
    }
}

#[test]
fn no_roll_is_called_for_a_key_that_is_kept_for_a_lost_replica() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.tick();
    set_for_a_second(&mut world, "c0", KEY);
    world.propose("c0", Change::Retire("ship".into())).unwrap();
    let [before, after] = [3, 15].map(|minutes| {
        world.run_for(Duration::from_mins(minutes));
        world.map.version()
    });
    assert!(deadlines(&mut world, "c0", KEY).is_some());
    assert_eq!(after, before);
}

#[test]
fn a_clock_that_no_other_core_cell_confirms_deletes_nothing() {
    for (cores, fields) in [(2, vec![]), (1, vec![field("ship", &["{east}"])])] {
        let mut world = World::new(cores, 1, &fields);
        let home = world.homes("{east}").remove(0);
        run(&mut world, &home, [b"SET", KEY, b"text"]);
        run(&mut world, &home, [b"EXPIRE", KEY, b"3600"]);
        let names = Vec::from_iter((0..cores).map(|index| format!("c{index}")));
        world.run_for(Duration::from_secs(5));
        names.iter().for_each(|name| world.kill(name));
        world.cell(&home).clock_error_ms = 86_400_000;
        for name in &names {
            world.cell(name).keeps_running = false;
            world.restart(name);
        }
        world.run_for(Duration::from_mins(5));
        assert!(deadlines(&mut world, &home, KEY).is_some());
    }
}

#[test]
fn a_disk_that_is_lost_in_the_middle_of_a_key_stops_no_round_and_no_deletion() {
    const COUNTER: &[u8] = b"{east}counter";
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_mins(1));
    run(&mut world, "c0", [b"INCRBY", COUNTER, b"1"]);
    world.restart("c0");
    world.settle();
    world.dark.insert("ship".into());
    world.tick();
    run(&mut world, "c0", [b"INCRBY", COUNTER, b"1"]);
    set_for_a_second(&mut world, "ship", KEY);
    let frame = deadlines(&mut world, "ship", KEY).unwrap();
    merge_in_part(&mut world, "c0", &frame);
    world.propose("c0", Change::Retire("ship".into())).unwrap();
    world.run_for(Duration::from_mins(4));
    assert!(!world.cell("c0").replica.closings_of(Position::of(COUNTER), COUNTER).is_empty(), "no round has closed");
    set_for_a_second(&mut world, "c0", OTHER_KEY);
    world.run_for(Duration::from_mins(3));
    assert!(deadlines(&mut world, "c0", OTHER_KEY).is_none());
}

#[test]
fn a_lost_replica_may_have_had_the_keys_of_a_home_that_was_dark() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    let keeper = world.map.keeper(world.map.range_at(Position::of(KEY))).unwrap().to_string();
    let dark = world.homes("{east}").into_iter().find(|home| *home != keeper).unwrap();
    world.dark.extend([dark.as_str().into(), "ship".into()]);
    world.tick();
    set_for_a_second(&mut world, &dark, KEY);
    set_for_a_second(&mut world, &keeper, b"{east}early");
    world.propose(&keeper, Change::Retire("ship".into())).unwrap();
    world.run_for(Duration::from_mins(3));
    world.dark.clear();
    world.run_for(Duration::from_mins(4));
    assert!(deadlines(&mut world, &keeper, KEY).is_some());
    set_for_a_second(&mut world, &dark, OTHER_KEY);
    world.run_for(Duration::from_mins(3));
    assert!(deadlines(&mut world, &keeper, OTHER_KEY).is_none());
}

#[test]
fn a_lost_disk_has_its_own_keys_that_only_a_dark_home_had_got() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    let keeper = world.map.keeper(world.map.range_at(Position::of(KEY))).unwrap().to_string();
    let dark = world.homes("{east}").into_iter().find(|home| *home != keeper).unwrap();
    let others = world.homes("{east}").into_iter().filter(|home| *home != dark);
    let cut = others.flat_map(|home| [dark.as_str(), "ship"].map(|cell| (home.as_str().into(), cell.into())));
    world.cut.extend(cut.flat_map(|(home, cell): (CellId, CellId)| [(home.clone(), cell.clone()), (cell, home)]));
    world.run_for(Duration::from_secs(30));
    set_for_a_second(&mut world, "ship", KEY);
    world.run_for(Duration::from_secs(10));
    assert!(deadlines(&mut world, &dark, KEY).is_some() && deadlines(&mut world, &keeper, KEY).is_none());
    world.dark.insert(dark.as_str().into());
    world.start_on("ship", MemoryDisk::default());
    world.cut.clear();
    set_for_a_second(&mut world, &keeper, b"{east}early");
    world.run_for(Duration::from_mins(3));
    world.dark.clear();
    world.run_for(Duration::from_mins(4));
    assert!(deadlines(&mut world, &keeper, KEY).is_some());
}

#[test]
fn the_wait_for_a_restored_replicas_lost_disk_outlasts_its_hold() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    run(&mut world, "c0", [b"SET", KEY, b"text"]);
    run(&mut world, "c0", [b"EXPIRE", KEY, b"300"]);
    world.settle();
    let backup = world.backup("ship");
    world.cell("ship").place += 1;
    world.start_on("ship", backup);
    world.run_for(Duration::from_mins(1));
    world.propose("c0", Change::Release("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.run_for(Duration::from_mins(10));
    assert!(deadlines(&mut world, "c0", KEY).is_some());
}

#[test]
fn a_replica_that_reported_before_a_deadline_had_reached_it_can_still_overrule_that() {
    for starts_anew in [false, true] {
        let mut world = World::new(1, 1, &[field("early", &["{east}"]), field("late", &["{east}"])]);
        run(&mut world, "c0", [b"SADD", KEY, b"kept"]);
        world.run_for(Duration::from_secs(5));
        world.dark.insert("late".into());
        world.tick();
        run(&mut world, "late", [b"PEXPIRE", KEY, b"1000"]);
        set_for_a_second(&mut world, "c0", OTHER_KEY);
        world.run_for(Duration::from_mins(3));
        if starts_anew {
            run(&mut world, "late", [b"SADD", KEY, b"new"]);
            run(&mut world, "late", [b"EXPIRE", KEY, b"9999"]);
        }
        world.dark = ["early".into()].into();
        world.run_for(Duration::from_mins(3));
        run(&mut world, "early", [b"EXPIRE", KEY, b"9999"]);
        world.dark.clear();
        world.run_for(Duration::from_mins(3));
        let (now, args) = (world.clock("c0"), [b"SISMEMBER", KEY, b"kept"]);
        let read = |keys: &mut [&mut dyn Key]| Command::find(args[0]).unwrap().run(&args, keys);
        let found = world.cell("c0").replica.execute(&[KEY], Access::Read, now, |keys, _| read(keys));
        assert_eq!(found.unwrap().value, 1.into(), "started anew: {starts_anew}");
    }
}

/// One core cell, whose store counts as large and takes most of an hour to walk.
fn with_large_store(fields: &[CellSpec], cache_bytes: usize) -> World {
    let mut world = World::new(1, 1, fields);
    world.limits.replica.cache_bytes = cache_bytes;
    let rounds = &mut world.limits.mesh.as_mut().unwrap().rounds;
    (rounds.walked_bytes_max, rounds.units_per_step) = (10_000, 10);
    (rounds.step_pause, rounds.survey_step_pause) = (Duration::from_secs(5), Duration::from_secs(10));
    world.restart("c0");
    world.settle();
    (0..3000).for_each(|number| run(&mut world, "c0", [b"SET", format!("{{east}}{number}").as_bytes(), b"text"]));
    world.run_for(Duration::from_mins(2));
    world
}

fn leases(count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|number| format!("{{east}}lease:{number}").into_bytes()).collect()
}

#[test]
fn expired_keys_of_a_large_store_wait_for_no_walk() {
    let mut world = with_large_store(&[], 1 << 20);
    for _ in 0..2 {
        leases(5).iter().for_each(|key| set_for_a_second(&mut world, "c0", key));
        set_for_a_second(&mut world, "c0", KEY);
        run(&mut world, "c0", [b"EXPIRE", KEY, b"100000"]);
        world.run_for(Duration::from_secs(150));
        assert!(leases(5).iter().all(|key| deadlines(&mut world, "c0", key).is_none()));
        assert!(deadlines(&mut world, "c0", KEY).is_some());
    }
}

#[test]
fn roll_calls_for_the_calendars_keys_come_ever_more_seldom_while_a_clock_is_behind() {
    let mut world = with_large_store(&[field("ship", &["{east}"])], 1 << 20);
    // A lone depot's clock corrects nobody's.
    (world.cell("ship").keeps_running, world.cell("ship").clock_error_ms) = (false, -86_400_000);
    world.start_on("ship", Default::default());
    world.run_for(Duration::from_mins(2));
    set_for_a_second(&mut world, "c0", KEY);
    let gap = world.limits.mesh.as_ref().unwrap().rounds.survey_gap;
    world.run_for(gap * 20);
    let version = world.map.version();
    world.run_for(gap * 20);
    assert!(deadlines(&mut world, "c0", KEY).is_some());
    assert!(world.map.version() <= version + 6, "{} changes of the map", world.map.version() - version);
}

#[test]
fn expired_keys_that_the_calendar_lacks_or_that_a_dark_cell_holds_up_are_deleted_in_the_end() {
    for (cache_bytes, restarts, is_dark) in [(1024, false, false), (1 << 20, true, false), (1 << 20, false, true)] {
        let mut world = with_large_store(&[field("ship", &["{east}"])], cache_bytes);
        let keys = leases(5);
        keys.iter().for_each(|key| set_for_a_second(&mut world, "c0", key));
        world.settle();
        if restarts {
            world.restart("c0");
        } else if is_dark {
            world.dark.insert("ship".into());
            world.run_for(Duration::from_mins(5));
            assert!(keys.iter().all(|key| deadlines(&mut world, "c0", key).is_some()));
            world.dark.clear();
        }
        world.run_for(Duration::from_mins(90));
        assert!(keys.iter().all(|key| deadlines(&mut world, "c0", key).is_none()), "{restarts} {is_dark}");
    }
}

/// Leaves the cell room for removals, and none for other cells' values.
fn fill_up(world: &mut World, cell: &str) {
    world.running().for_each(|cell| cell.replica.allow_format(protocol::latest()).unwrap());
    world.cell(cell).disk.set_space(Space { free_bytes: 3 << 20, reserve_bytes: 10 << 20, total_bytes: 200 << 20 });
}

/// Sets a key and its deadline in one write.
fn lease(world: &mut World, cell: &str, key: &[u8], value: &[u8]) {
    let (now, cell, args) = (world.clock(cell), world.cell(cell), [b"SET", key, value, b"EX", b"20"]);
    let set = |keys: &mut [&mut dyn Key]| Command::find(args[0]).unwrap().run(&args, keys);
    cell.replica.execute(&[key], Access::Write, now, |keys, _| set(keys)).unwrap();
    cell.replica.settle().unwrap();
}

#[test]
fn no_replica_that_is_too_full_to_merge_stops_expiry() {
    for full in ["ship", "c0", "c1", "c2"] {
        let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
        let writer = if full == "c0" { "c1" } else { "c0" };
        lease(&mut world, writer, KEY, b"text");
        world.run_for(Duration::from_secs(2));
        assert!(deadlines(&mut world, full, KEY).is_some());
        fill_up(&mut world, full);
        // It is more than may wait for a replica that never had it.
        lease(&mut world, writer, OTHER_KEY, &vec![7; 1100 << 10]);
        world.run_for(Duration::from_mins(6));
        for (cell, key) in [(writer, KEY), (writer, OTHER_KEY), (full, KEY)] {
            assert!(deadlines(&mut world, cell, key).is_none(), "{cell} has {} as {full} is full", key.escape_ascii());
        }
    }
}

#[test]
fn a_full_replica_that_lacks_a_deadline_can_still_overrule_it() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    run(&mut world, "c0", [b"SADD", KEY, b"kept"]);
    lease(&mut world, "c0", OTHER_KEY, b"text");
    world.run_for(Duration::from_secs(2));
    fill_up(&mut world, "ship");
    run(&mut world, "c0", [b"SET", b"{east}unfit", b"text"]);
    run(&mut world, "c0", [b"PEXPIRE", KEY, b"1000"]);
    world.run_for(Duration::from_mins(6));
    assert!(deadlines(&mut world, "c0", OTHER_KEY).is_none() && deadlines(&mut world, "ship", KEY).is_none());
    world.dark.insert("ship".into());
    world.tick();
    world.cell("ship").disk.set_space(Space { free_bytes: 1 << 30, reserve_bytes: 10 << 20, total_bytes: 1 << 30 });
    run(&mut world, "ship", [b"EXPIRE", KEY, b"9999"]);
    world.dark.clear();
    world.run_for(Duration::from_mins(3));
    let (now, args) = (world.clock("c0"), [b"SISMEMBER", KEY, b"kept"]);
    let read = |keys: &mut [&mut dyn Key]| Command::find(args[0]).unwrap().run(&args, keys);
    assert_eq!(
        world.cell("c0").replica.execute(&[KEY], Access::Read, now, |keys, _| read(keys)).unwrap().value,
        1.into()
    );
}
