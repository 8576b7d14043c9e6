//! The roll calls that delete expired keys.

use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Frame, Key, KeyDelta, Position, Vector};
use cellmesh_map::Change;
use cellmesh_mesh::RoundsConfig;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, LargeKeys, Source};
use cellmesh_types::{Command, EXPIRY_UNIT, delete_expired, delete_some_expired};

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
    first_unit(world, cell, key, EXPIRY_UNIT)
}

/// A frame that ends inside the key, just after its first unit.
fn first_unit(world: &mut World, cell: &str, key: &[u8], name: &[u8]) -> Option<Frame> {
    let (now, replica, position) = (world.clock(cell), &world.cell(cell).replica, Position::of(key));
    let unit = replica.execute(&[key], Access::Relay, now, |keys, _| keys[0].unit(name).cloned());
    let units = [unit.unwrap().value?].into();
    let span = Border::around_key(position, key).start..Border::at(position, key, &[name, &[0]].concat());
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
fn a_deadline_that_was_set_on_a_part_of_a_key_starts_no_rounds() {
    const VALUE_UNIT: &[u8] = &[1];
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_secs(10));
    world.restart("c0");
    world.settle();
    world.dark.insert("ship".into());
    world.tick();
    run(&mut world, "ship", [b"SET", KEY, b"text"]);
    let frame = first_unit(&mut world, "ship", KEY, VALUE_UNIT).unwrap();
    merge_in_part(&mut world, "c0", &frame);
    run(&mut world, "c0", [b"EXPIRE", KEY, b"1000000"]);
    let value = first_unit(&mut world, "c0", KEY, VALUE_UNIT).unwrap();
    assert_eq!(value.keys[0].units[0].parts.len(), 2, "the value is not tied to the deadline");
    world.dark.clear();
    let [before, after] = [3, 3].map(|minutes| {
        world.run_for(Duration::from_mins(minutes));
        world.map.version()
    });
    assert_eq!(after, before, "rounds go on in an idle cluster");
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
fn the_write_that_ends_a_deletion_in_steps_has_a_shroud_of_its_own() {
    let mut world = World::new(1, 1, &[]);
    world.limits.replica.large_keys =
        LargeKeys { units_min: 64, page_bytes_max: 2048, derive: Some(cellmesh_types::derive) };
    world.restart("c0");
    world.settle();
    (0..5_000).for_each(|member: u32| run(&mut world, "c0", [b"SADD", KEY, member.to_string().as_bytes()]));
    run(&mut world, "c0", [b"PEXPIRE", KEY, b"0"]);
    run(&mut world, "c0", [b"SADD", KEY, b"new"]);
    let (now, replica) = (world.clock("c0"), &world.cell("c0").replica);
    let write = |work: &dyn Fn(&mut dyn Key)| {
        replica.execute(&[KEY], Access::Upkeep, now, |keys, _| work(keys[0])).unwrap().dot
    };
    write(&|key| assert!(delete_some_expired(key, u64::MAX, b"").is_some()));
    let last = write(&|key| assert!(delete_expired(key, u64::MAX))).unwrap();
    write(&|key| {
        let parts = &key.unit(EXPIRY_UNIT).unwrap().parts;
        assert_eq!(Vec::from_iter(parts.iter().flat_map(|part| &part.versions).map(|it| it.dot)), [last]);
    });
}

#[test]
fn a_large_key_that_has_shrunk_stays_expired_while_its_removal_arrives() {
    for (left, has_expired_part) in [(0, false), (0, true), (3, false)] {
        let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
        let members = || (0..100).map(|member: u32| member.to_string());
        if has_expired_part {
            run(&mut world, "c0", [b"SADD", KEY, b"old"]);
            run(&mut world, "c0", [b"PEXPIRE", KEY, b"0"]);
        }
        members().for_each(|member| run(&mut world, "c0", [b"SADD", KEY, member.as_bytes()]));
        run(&mut world, "c0", [b"EXPIRE", KEY, b"60"]);
        world.run_for(Duration::from_secs(5));
        assert_eq!(deadlines(&mut world, "ship", KEY).unwrap().keys, deadlines(&mut world, "c0", KEY).unwrap().keys);
        world.dark.insert("ship".into());
        world.tick();
        members().skip(left).for_each(|member| run(&mut world, "c0", [b"SREM", KEY, member.as_bytes()]));
        world.restart("c0");
        world.settle();
        if left > 0 {
            run(&mut world, "c0", [b"DEL", KEY, KEY]);
        }
        world.run_for(Duration::from_secs(61));
        let (start, now) = (deadlines(&mut world, "c0", KEY).expect("it left nothing"), world.clock("ship"));
        let replica = &world.cell("ship").replica;
        replica.accept(&start, Source(0), now).unwrap();
        let args = [b"SCARD", KEY];
        let count =
            replica.execute(&[KEY], Access::Read, now, |keys, _| Command::find(args[0]).unwrap().run(&args, keys));
        assert_eq!(count.unwrap().value, 0.into());
    }
}

/// See `journal/bugs/ucore-2-a-deadline-takes-members-still-to-come.md`.
#[test]
#[should_panic(expected = "NoRoom")]
fn known_bug_a_large_part_of_an_arriving_key_takes_no_deadline() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.limits.replica.room_bytes = 1 << 20;
    world.restart("ship");
    world.settle();
    world.dark.insert("ship".into());
    world.tick();
    (0..3_000).for_each(|member: u32| run(&mut world, "c0", [b"SADD", KEY, member.to_string().as_bytes()]));
    let (now, replica, position) = (world.clock("c0"), &world.cell("c0").replica, Position::of(KEY));
    let mut delta = KeyDelta { position, key: KEY.into(), whole: false, units: Default::default() };
    let mut copy = |unit: &cellmesh_crdt::Unit| {
        delta.units.push(unit.clone());
        std::ops::ControlFlow::Continue(())
    };
    replica.execute(&[KEY], Access::Relay, now, |keys, _| keys[0].scan(b"", &mut copy)).unwrap();
    let span = Border::around_key(position, KEY).start..Border::at(position, KEY, &delta.units.pop().unwrap().name);
    let upto = replica.published().knowledge.least(&span);
    let frame = Frame { keys: vec![delta], ..Frame::rise(span, Vector::default(), upto) };
    merge_in_part(&mut world, "ship", &frame);
    run(&mut world, "ship", [b"EXPIRE", KEY, b"5"]);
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
