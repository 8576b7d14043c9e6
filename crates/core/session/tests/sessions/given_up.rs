//! A write that was given up runs before the later writes to its key, or never.

use std::time::Duration;

use cellmesh_map::{Change, DiskId};
use cellmesh_mesh::Fate;
use cellmesh_sim::TaskKind;

use crate::once::tell_of_fate;
use crate::world::{Client, FIELD, STEP, World};

/// Gives up on the first home of `{t}k`, which has yet to look at the write.
fn give_up(world: &mut World, client: Client, write: &str) -> [&'static str; 2] {
    let [first, second] = world.homes("{t}k");
    assert_eq!(world.run(client, "SET {t}k start"), "OK");
    world.replicate(first, second);
    world.hold(first, TaskKind::Home, true);
    world.send(client, write);
    world.pass(Duration::from_millis(100));
    world[FIELD].service.handle_link_stall(&first.into(), true, world.clock(FIELD));
    assert!(world.receive(client, write.split(';').count()).ends_with("-UNCERTAIN"), "{write}");
    [first, second]
}

/// Lets the first home go on, and returns what the key is in the end.
fn resume(world: &mut World, [first, second]: [&'static str; 2]) -> String {
    world.hold(first, TaskKind::Home, false);
    world[FIELD].service.handle_link_stall(&first.into(), false, world.clock(FIELD));
    world.pass(STEP * 10);
    world.replicate(first, second);
    world.run_at(second, "GET {t}k")
}

#[test]
fn a_given_up_write_does_not_run_after_the_next_write_of_any_connection() {
    let writes = ["SET {t}k late", "APPEND {t}k late", "MULTI; SET {t}k late; EXEC", "MESH ONCE t SET {t}k late"];
    for (write, is_same_session) in writes.into_iter().flat_map(|write| [(write, true), (write, false)]) {
        let mut world = World::new();
        let client = world.connect(FIELD);
        let homes = give_up(&mut world, client, write);
        let client = if is_same_session { client } else { world.connect(FIELD) };
        assert_eq!(world.run(client, "SET {t}k next; GET {t}k"), "OK; next");
        assert_eq!(resume(&mut world, homes), "next", "{write}");
    }
}

#[test]
fn a_given_up_write_holds_up_no_other_key_and_no_read() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    give_up(&mut world, client, "SET {t}k late");
    world.send(client, "SET {t}other 1; GET {t}k; SET {own}k 1");
    world.pass(STEP * 10);
    assert_eq!(world.take(client), "OK; start; OK");
}

#[test]
fn a_given_up_write_does_not_run_after_one_at_the_cell_that_has_come_to_hold_its_key() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    let [first, second] = give_up(&mut world, client, "SET {t}k late");
    world.replicate(second, FIELD);
    world.map.apply(&Change::Hold(FIELD.into(), "{t}".parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
    assert_eq!(world.run(client, "SET {t}k next"), "OK");
    world.replicate(FIELD, second);
    assert_eq!(resume(&mut world, [first, second]), "next");
}

#[test]
fn one_that_ran_in_time_is_replaced_by_the_next() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    let [first, second] = give_up(&mut world, client, "SET {t}k late");
    assert_eq!(world.run(client, "GET {t}k"), "start");
    world.hold(first, TaskKind::Home, false);
    world[FIELD].service.handle_link_stall(&first.into(), false, world.clock(FIELD));
    world.pass(STEP * 10);
    assert_eq!(world.run(client, "DEL {t}k"), "1");
    world.replicate(second, first);
    assert_eq!(resume(&mut world, [first, second]), "nil");
}

#[test]
fn one_that_ran_unheard_loses_to_the_next_though_its_homes_clock_is_ahead() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("{t}k"), world.connect(FIELD));
    world.put_clock_ahead(first, Duration::from_secs(30));
    assert_eq!(world.run(client, "GET {t}k"), "nil");
    world.muted.insert(first);
    world.send(client, "SET {t}k late");
    world.pass(STEP * 10);
    world.isolate(first);
    assert_eq!([world.receive(client, 1), world.run(client, "SET {t}k next")], ["-UNCERTAIN", "OK"]);
    world.replicate(first, second);
    assert_eq!(world.run_at(second, "GET {t}k"), "next");
}

#[test]
fn a_write_that_outlasts_its_lease_at_a_home_in_reach_runs_once() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("k"), world.connect(FIELD));
    let hold = world[home].replica.hold_writes();
    world.send(client, "APPEND k a; APPEND k b; GET k");
    world.pass(world.config.forward.wait_max - STEP * 20);
    drop(hold);
    assert_eq!(world.receive(client, 3), "1; 2; ab");
}

/// A write runs at the first home of `k`, whose link ends before the answer.
fn lose_answer(world: &mut World, client: Client, write: &str) -> [&'static str; 2] {
    let [first, second] = world.homes("k");
    assert_eq!(world.run(client, "EXISTS k"), "0");
    world.muted.insert(first);
    world.send(client, write);
    world.pass(STEP * 10);
    world.isolate(first);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    [first, second]
}

#[test]
fn one_that_ran_unheard_is_taken_by_a_later_removal_once_its_home_is_back() {
    for (write, next, read, end) in [
        ("SADD k a", "SREM k a", "SCARD k", "0"),
        ("SET k a", "DEL k", "GET k", "nil"),
        ("INCRBY k 5", "SET k 0", "GET k", "0"),
    ] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        let [first, second] = lose_answer(&mut world, client, write);
        assert_eq!(world.run(client, "EXISTS k"), "0");
        world.rejoin(first);
        assert!(!world.run(client, next).starts_with('-'), "{next}");
        world.replicate(first, second);
        world.replicate(second, first);
        assert_eq!(world.run_at(second, read), end, "{write}");
    }
}

#[test]
fn a_session_that_cannot_follow_its_own_is_closed_and_others_go_on() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    lose_answer(&mut world, client, "SADD k a");
    assert_eq!(world.run(client, "SADD k b; SREM k a"), "1; -BEHIND");
    world.pass(Duration::from_secs(1));
    assert!(world.is_closed(client));
    assert_eq!(world.run_at(FIELD, "SREM k b"), "1");
}

#[test]
fn so_it_is_if_its_home_is_back_on_another_disk_whoever_has_heard_of_that() {
    for (is_restored, has_heard) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new();
        let (client, backup) = (world.connect(FIELD), world[world.homes("k")[0]].disk.copy());
        let [first, _] = lose_answer(&mut world, client, "SADD k a");
        world.muted.clear();
        world.start(first, backup, Vec::new());
        let fate = if is_restored { Fate::Restored(world[first].replica.actor()) } else { Fate::Replaced(1) };
        if !is_restored {
            let listed = world.map.cell(&first.into()).unwrap();
            let (spec, replaces) = (listed.spec.clone(), listed.announced);
            world.map.apply(&Change::Announce { spec, disk: DiskId(77), replaces }).unwrap();
            world.activate_all();
        }
        [first, FIELD].iter().take(1 + usize::from(has_heard)).for_each(|it| tell_of_fate(&mut world, it, first, fate));
        world.rejoin(first);
        world.send(client, "SREM k a");
        world.pass(Duration::from_secs(3));
        assert!(matches!(&*world.take(client), "" | "-BEHIND") && world.is_closed(client), "{is_restored} {has_heard}");
        assert_eq!(world.run_at(FIELD, "SREM k b"), "0");
    }
}

#[test]
fn a_home_that_is_back_on_its_own_disk_closes_no_session() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    let [first, _] = lose_answer(&mut world, client, "SADD k a");
    world.muted.clear();
    world.restart(first);
    world.rejoin(first);
    assert_eq!((world.run(client, "SREM k a").as_str(), world.is_closed(client)), ("1", false));
}

#[test]
fn the_bytes_before_it_on_the_link_do_not_keep_its_key_refused() {
    let set = |size: usize| format!("*3\r\n$3\r\nSET\r\n$6\r\n{{t}}big\r\n${size}\r\n{}\r\n", "v".repeat(size));
    for bulk in [set(2 << 20), set(10_000).repeat(200)] {
        let mut world = World::new();
        let ([first, second], [loader, client]) = (world.homes("{t}k"), [(); 2].map(|()| world.connect(FIELD)));
        assert_eq!(world.run(client, "SET {t}k start"), "OK");
        world.replicate(first, second);
        world.hold(first, TaskKind::Home, true);
        world.send_bytes(loader, bulk.as_bytes());
        world.pass(STEP * 10);
        world.send(client, "SET {t}k late");
        world.pass(STEP * 10);
        world.crash(first);
        assert_eq!(world.receive(client, 1), "-UNCERTAIN");
        world.pass(Duration::from_secs(1));
        assert_eq!(world.run_at(FIELD, "SET {t}k next"), "OK");
    }
}

#[test]
fn one_that_ran_unheard_does_not_undo_a_later_write_of_another_kind() {
    for (write, next, reply) in [
        ("SET k abc", "INCR k", "-ERR"),
        ("SET k 100", "INCR k", "101"),
        ("SET k v", "HSET k g 2", "-WRONGTYPE"),
        ("SET k b", "APPEND k c", "2"),
        ("APPEND k b", "APPEND k c", "2"),
        ("JSON.SET k $ 7", "JSON.NUMINCRBY k $ 5", "[12]"),
    ] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        // A write that decides runs unheard only under a lease that its home has already.
        if write.starts_with("APPEND") {
            assert_eq!(world.run(client, "GETDEL k"), "nil");
        }
        let [first, _] = lose_answer(&mut world, client, write);
        assert_eq!(world.run(client, "EXISTS k"), "0");
        world.rejoin(first);
        assert_eq!(world.run(client, next), reply, "{write}; {next}");
    }
}

#[test]
fn one_that_ran_unheard_is_taken_by_a_removal_at_the_cell_that_has_come_to_hold_its_key() {
    for is_home_back in [false, true] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        let [first, _] = lose_answer(&mut world, client, "SADD k a");
        world.map.apply(&Change::Hold(FIELD.into(), "{k}".parse().unwrap())).unwrap();
        world.activate_all();
        world.tell_map(FIELD);
        world.pass(Duration::from_secs(5));
        assert_eq!(world.run(client, "INCR {k}other"), "1");
        is_home_back.then(|| world.rejoin(first));
        world.send(client, "SREM k a");
        world.pass(STEP * 20);
        is_home_back.then(|| world.replicate(first, FIELD));
        assert_eq!(world.receive(client, 1), if is_home_back { "1" } else { "-BEHIND" });
    }
}

#[test]
fn one_that_ran_unheard_before_a_restart_is_taken_by_a_later_removal() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    let [first, second] = lose_answer(&mut world, client, "SADD k a");
    world.restart(FIELD);
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "EXISTS k"), "0");
    world.rejoin(first);
    assert_eq!(world.run_at(FIELD, "SREM k a"), "1");
    world.replicate(first, second);
    assert_eq!(world.run_at(second, "SCARD k"), "0");
}

#[test]
fn one_from_before_a_restart_does_not_run_after_the_next_write() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("{t}k"), world.connect(FIELD));
    world.hold(first, TaskKind::Home, true);
    world.send(client, "SET {t}k late");
    world.pass(STEP * 10);
    let mut requests = world.take_requests(first, FIELD);
    world.restart(FIELD);
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "SET {t}k next"), "OK");
    world.sleep(STEP);
    requests.poll(std::task::Waker::noop(), world.clock(first));
    world.step();
    world.replicate(first, second);
    assert_eq!(world.run_at(second, "GET {t}k"), "next");
}

#[test]
fn a_short_silence_of_its_home_closes_no_session_and_lets_no_removal_pass_it() {
    for is_same_session in [true, false] {
        let mut world = World::new();
        let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
        let stall = |world: &mut World, is_stalled| {
            world[FIELD].service.handle_link_stall(&first.into(), is_stalled, world.clock(FIELD));
        };
        world.hold_answers(first, FIELD, Duration::from_millis(2400));
        world.send(client, "SADD k a");
        world.pass(Duration::from_millis(200));
        stall(&mut world, true);
        assert_eq!(world.receive(client, 1), "-UNCERTAIN");
        let remover = if is_same_session { client } else { world.connect(FIELD) };
        world.send(remover, "SREM k a");
        world.pass(Duration::from_millis(2200));
        stall(&mut world, false);
        world.replicate(first, second);
        assert_eq!((world.receive(remover, 1).as_str(), world.is_closed(client)), ("1", false));
    }
}

#[test]
fn one_from_a_cell_whose_disk_was_stuck_or_full_does_not_outlive_a_removal_after_its_restart() {
    for is_full in [false, true] {
        let mut world = World::new();
        let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
        assert_eq!(world.run(client, "SET {own}k 1"), "OK");
        if is_full {
            world.fill_disk(FIELD)
        } else {
            world.stick_disk(FIELD, true)
        }
        world.muted.insert(first);
        world.send(client, "SADD k a");
        world.pass(STEP * 10);
        assert!(!is_full || world.run_at(first, "SCARD k") == "1", "a full disk stops no forwarding");
        world.crash(FIELD);
        world.muted.clear();
        world.restart(FIELD);
        // The ship's first link is to the other home.
        world.close_end(FIELD, first);
        let client = world.connect(FIELD);
        world.send(client, "SREM k a");
        world.pass(STEP * 10);
        world.link(FIELD, first);
        world.replicate(first, second);
        assert!(!world.receive(client, 1).starts_with('-'));
        world.replicate(second, first);
        assert_eq!(world.run_at(first, "SCARD k"), "0", "{is_full}");
    }
}

#[test]
fn a_write_that_no_restart_would_know_of_is_refused_and_holds_up_no_other_session() {
    let mut world = World::new();
    world.stick_disk(FIELD, true);
    let (writer, reader) = (world.connect(FIELD), world.connect(FIELD));
    world.send(writer, "INCR k");
    world.send(reader, "GET k");
    world.pass(STEP * 4);
    assert_eq!([world.take(reader), world.receive(writer, 1)], ["nil", "-BEHIND"]);
    world.stick_disk(FIELD, false);
    assert_eq!(world.run(writer, "INCR k"), "1");
}

#[test]
fn a_home_that_stays_away_after_a_restart_holds_up_only_the_first_writes() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    let [first, _] = lose_answer(&mut world, client, "SADD k a");
    world.crash(first);
    world.restart(FIELD);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SADD k b"), "1");
    world.pass(world.config.forward.link_idle_max * 2);
    world.send(client, "SADD k c");
    world.pass(STEP * 10);
    assert_eq!(world.take(client), "1");
}
