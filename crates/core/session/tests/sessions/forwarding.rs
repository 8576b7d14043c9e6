//! The session guarantees while the replica that answers changes.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_crdt::planted::{self, Bug};
use cellmesh_map::Change;

use crate::world::{FIELD, STEP, World, core_besides};

#[test]
fn no_reply_leaves_before_its_sync() {
    let mut world = World::new();
    let [home, _] = world.homes("k");
    world.stick_disk(home, true);
    let (writer, reader, far) = (world.connect(home), world.connect(home), world.connect(FIELD));
    world.send(writer, "SET k 1; PING");
    world.send(reader, "GET k");
    world.send(far, "INCR k");
    world.pass(Duration::from_secs(1));
    assert_eq!([writer, reader, far].map(|client| world.take(client)), ["", "", ""]);
    world.stick_disk(home, false);
    assert_eq!(
        [(writer, 2), (reader, 1), (far, 1)].map(|(client, count)| world.receive(client, count)),
        ["OK; PONG", "1", "2"]
    );
}

#[test]
fn a_forwarded_read_of_a_quiet_key_waits_for_no_other_write() {
    let mut world = World::new();
    let [home, _] = world.homes("k");
    let neighbour = world.key_where(|key| world.slot_of(key) == world.slot_of("k"));
    assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
    world.stick_disk(home, true);
    let (writer, reader) = (world.connect(home), world.connect(FIELD));
    world.send(writer, &format!("SET {neighbour} 2"));
    assert_eq!(world.run(reader, "GET k"), "1");
    world.send(reader, &format!("GET {neighbour}"));
    world.pass(Duration::from_secs(1));
    assert_eq!(world.take(reader), "");
}

#[test]
fn a_read_on_copies_keeps_its_place_in_a_pipeline() {
    let mut world = World::new();
    let other = world.key_where(|key| world.homes(key)[0] != world.homes("k")[0]);
    let both = format!("SUNION k {other} {{own}}k");
    let replies = world.run_at(FIELD, &format!("SADD k a; {both}; SADD {other} b; {both}; SADD {{own}}k c; {both}"));
    assert_eq!(replies, "1; [a]; 1; [a b]; 1; [a b c]");
}

#[test]
fn local_and_forwarded_replies_keep_their_order() {
    let mut world = World::new();
    let replies = world.run_at(FIELD, "INCR k; INCRBY {own}k 10; INCR j; PING; INCR k; GET {own}k; HELLO 2 BAD; GET k");
    assert_eq!(replies, "1; 10; 1; PONG; 2; 10; -ERR; 2");
}

#[test]
fn a_dark_cell_serves_what_it_holds_and_refuses_the_rest() {
    let mut world = World::new();
    world.isolate(FIELD);
    let replies =
        world.run_at(FIELD, "SET {own}k 1; SET k 1; GET k; MSET {own}j 1 k 1; EXISTS {own}j; SCAN 0; KEYS {own}*");
    assert_eq!(replies, "OK; -NOREPLICA; -NOREPLICA; -NOREPLICA; 0; -NOREPLICA; [{own}k]");
}

#[test]
fn a_read_waits_for_the_connection_that_replaces_its_only_link() {
    let mut world = World::new();
    let [first, _] = world.homes("k");
    // The other home has been dialed in vain.
    world.isolate(FIELD);
    assert_eq!(world.run_at(FIELD, "GET k"), "-NOREPLICA");
    world.link(FIELD, first);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET k 1"), "OK");
    world.send(client, "GET k");
    world[FIELD].service.handle_link_replaced(&first.into(), world.clock(FIELD));
    world.pass(Duration::from_millis(300));
    world.link(FIELD, first);
    assert_eq!(world.receive(client, 1), "1");

    // That connection may fail too.
    world[FIELD].service.handle_link_replaced(&first.into(), world.clock(FIELD));
    world.isolate(first);
    world.pass(Duration::from_secs(2));
    assert_eq!(world.run_at(FIELD, "GET k"), "-NOREPLICA");
}

#[test]
fn only_the_sessions_that_saw_a_lost_homes_last_write_are_ended() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    let [earlier, writer, reader, idle] = [(); 4].map(|()| world.connect(FIELD));
    assert_eq!(world.run(earlier, "SET k old"), "OK");
    world.replicate(first, second);
    assert_eq!([world.run(writer, "SET k new"), world.run(reader, "GET k")], ["OK", "new"]);
    assert_eq!(world.run(idle, "GET k"), "new");

    world.isolate(first);
    world.send(reader, "GET k");
    assert_eq!(world.run(writer, "GET k; INCR k; INCR {own}k"), "-BEHIND; -BEHIND; 1");
    assert_eq!([world.run(earlier, "GET k"), world.run_at(FIELD, "GET k; GET k")], ["old", "old; old"]);
    world.pass(Duration::from_millis(200));
    assert_eq!(world.take(reader), "-BEHIND");
    assert_eq!([earlier, writer, reader, idle].map(|client| world.is_closed(client)), [false, true, true, true]);
}

#[test]
fn an_ended_session_answers_all_of_a_pipeline_that_is_still_arriving() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET k 1"), "OK");
    world.isolate(world.homes("k")[0]);
    for _ in 0..10 {
        world.send(client, "INCR {own}k");
        world.pass(Duration::from_millis(50));
    }
    assert_eq!(world.receive(client, 10), "1; 2; 3; 4; 5; 6; 7; 8; 9; 10");
    world.pass(STEP * 4);
    assert!(world.is_closed(client));
}

#[test]
fn a_cell_that_restarts_asks_the_home_that_ran_its_writes() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
    world.rejoin(first);
    world.restart(FIELD);
    assert_eq!([world.run_at(FIELD, "GET k"), world.run_at(first, "GET k")], ["1", "nil"]);

    world.restart(FIELD);
    world.isolate(second);
    assert_eq!(world.run_at(FIELD, "GET k"), "nil");
    world.rejoin(second);
    assert_eq!(world.run_at(FIELD, "GET k"), "1");
}

#[test]
fn a_core_cell_goes_back_to_its_best_home_once_that_has_what_it_missed() {
    let mut world = World::new();
    let homes = world.homes("k");
    let client = world.connect(core_besides(homes));
    assert_eq!(world.run(client, "INCR k"), "1");
    let [best, other] = if world.run_at(homes[0], "GET k") == "1" { homes } else { [homes[1], homes[0]] };
    world.replicate(best, other);
    world.isolate(best);
    assert_eq!(world.run(client, "INCR k"), "2");
    world.rejoin(best);
    let keep_reading = |world: &mut World| {
        for _ in 0..30 {
            world.pass(Duration::from_secs(1));
            assert_eq!(world.run(client, "GET k"), "2");
        }
    };
    keep_reading(&mut world);
    world.replicate(other, best);
    keep_reading(&mut world);
    assert_eq!(
        [world.run(client, "INCR k"), world.run_at(best, "GET k"), world.run_at(other, "GET k")],
        ["3", "3", "2"]
    );
}

#[test]
fn the_planted_bug_gives_a_stale_read() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET k 1"), "OK");
    planted::plant(Some(Bug::StaleSessionRead));
    world.isolate(world.homes("k")[0]);
    assert_eq!(world.run(client, "GET k"), if planted::ENABLED { "nil" } else { "-BEHIND" });
}

#[test]
fn a_new_connection_sees_an_answered_write_as_soon_as_its_cell_is_in_reach_again() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "GET k"), "nil");
    world.rejoin(first);
    assert_eq!(world.run_at(FIELD, "GET k"), "1");

    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "INCRBY k 10"), "10");
    world.rejoin(first);
    assert_eq!(world.run_at(FIELD, "GET k"), "-BEHIND", "each home lacks a write that the other answered");
    assert_eq!(world.run_at(FIELD, "INCR {k}other"), "1", "that holds up no other key");
    world.replicate(first, second);
    assert_eq!(world.run_at(FIELD, "GET k"), "11");
}

#[test]
fn a_lost_answer_makes_a_write_uncertain_and_a_read_run_again() {
    let mut world = World::new();
    let [first, _] = world.homes("k");
    let (writer, reader) = (world.connect(FIELD), world.connect(FIELD));
    world.muted.insert(first);
    world.send(writer, "GET k; INCR k");
    world.send(reader, "GET k");
    world.pass(STEP * 10);
    world.isolate(first);
    assert_eq!([world.receive(writer, 2), world.receive(reader, 1)], ["-BEHIND; -UNCERTAIN", "nil"]);
    assert_eq!(world.run_at(first, "GET k"), "1");
}

#[test]
fn a_stalled_home_is_given_up_and_its_late_answer_is_ignored() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    let stall = |world: &mut World, is_stalled| {
        world.stick_disk(first, is_stalled);
        world[FIELD].service.handle_link_stall(&first.into(), is_stalled, world.clock(FIELD));
    };
    world.stick_disk(first, true);
    world.send(client, "INCR k");
    world.pass(STEP * 50);
    stall(&mut world, true);
    let started = world.clock(FIELD).uptime;
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    assert_eq!(world.run(client, "INCRBY k 10"), "10");
    assert!(world.clock(FIELD).uptime - started < STEP * 10);
    stall(&mut world, false);
    world.pass(STEP * 10);
    assert_eq!(world.run(client, "GET k"), "10");
}

#[test]
fn a_home_that_owes_answers_keeps_getting_messages_to_acknowledge() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    let messages_in_a_second = |world: &mut World| {
        let before = world.message_count();
        world.pass(Duration::from_secs(1));
        world.message_count() - before
    };
    world.stick_disk(first, true);
    world.send(client, "INCR k");
    world.pass(STEP * 10);
    assert!((5..=10).contains(&messages_in_a_second(&mut world)));
    world.stick_disk(first, false);
    assert_eq!(world.receive(client, 1), "1");
    assert_eq!(messages_in_a_second(&mut world), 0);
}

#[test]
fn a_read_is_not_sent_for_ever_over_links_that_keep_stalling() {
    let mut world = World::new();
    let (homes, client) = (world.homes("k"), world.connect(FIELD));
    world.muted.extend(homes);
    world.send(client, "GET k");
    for [stalled, heard] in [homes, [homes[1], homes[0]]].repeat(3) {
        world[FIELD].service.handle_link_stall(&heard.into(), false, world.clock(FIELD));
        world[FIELD].service.handle_link_stall(&stalled.into(), true, world.clock(FIELD));
        world.pass(STEP * 54);
    }
    assert_eq!(world.receive(client, 1), "-BEHIND");
}

#[test]
fn a_home_gives_up_on_a_disk_that_takes_nothing() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    world.stick_disk(first, true);
    assert_eq!(world.run(client, "INCR k"), "-UNCERTAIN");
    world.pass(world.config.forward.disk_wait);
    assert_eq!(world.run(client, "INCRBY k 10"), "10");
}

#[test]
fn a_write_that_waited_for_its_homes_disk_until_the_deadline_never_starts() {
    let mut world = World::new();
    let [home, _] = world.homes("k");
    world.stick_disk(home, true);
    let request = format!("*3\r\n$3\r\nSET\r\n$4\r\n{{k}}x\r\n$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let filler = world.connect(home);
    while world[home].replica.check_writable().is_ok() {
        world.send_bytes(filler, request.as_bytes());
    }
    assert_eq!(world.run_at(FIELD, "INCR k"), "-BEHIND");
    world.pass(STEP * 2);
    world.stick_disk(home, false);
    world[home].replica.write_back().unwrap();
    assert_eq!(world.run_at(FIELD, "INCR k"), "1");
}

#[test]
fn what_a_restored_home_has_lost_ends_only_the_session_that_saw_it() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    let backup = world[first].disk.copy();
    assert_eq!(world.run(client, "SET k lost"), "OK");
    world.start(first, backup, Vec::new());
    let later = world.connect(FIELD);
    assert_eq!(
        [world.run(later, "INCR k"), world.run(later, "INCR k"), world.run(client, "GET k")],
        ["1", "2", "-BEHIND"]
    );
}

#[test]
fn a_cell_that_stops_serving_forwards_only_to_a_home_with_its_writes() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET {own}k 1"), "OK");
    world.map.apply(&Change::Release(FIELD.into(), "{own}".parse().unwrap())).unwrap();
    world.tell_map(FIELD);
    assert_eq!([world.run(client, "GET {own}k"), world.run_at(FIELD, "GET {own}k")], ["-BEHIND"; 2]);
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, "GET {own}k"), "-BEHIND");
}

#[test]
fn writes_that_were_handed_over_and_then_lost_hold_up_only_the_sessions_of_their_time() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET {own}k 1"), "OK");
    world.map.apply(&Change::Release(FIELD.into(), "{own}".parse().unwrap())).unwrap();
    world.tell_map(FIELD);
    world[FIELD].replica.drop_range(Position::of_tag(b"own"), Vec::new()).unwrap();
    assert_eq!([world.run(client, "GET {own}k"), world.run_at(FIELD, "GET {own}k")], ["-BEHIND", "nil"]);
}

#[test]
fn a_cell_that_starts_serving_first_covers_what_it_was_answered() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("{new}k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR {new}k"), "1");
    world.map.apply(&Change::Hold(FIELD.into(), "{new}".parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
    world.send(client, "INCR {new}k; INCR {new}k");
    world.pass(Duration::from_secs(1));
    world.replicate(first, FIELD);
    assert_eq!(world.receive(client, 2), "2; 3");
    assert_eq!(world.run_at(first, "GET {new}k"), "1");
}

#[test]
fn a_new_home_that_is_behind_forwards_until_it_has_what_it_was_answered() {
    let mut world = World::new();
    let homes = world.homes("k");
    let heir = core_besides(homes);
    let client = world.connect(heir);
    assert_eq!(world.run(client, "INCR k"), "1");
    let [server, other] = if world.run_at(homes[0], "GET k") == "1" { homes } else { [homes[1], homes[0]] };
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: other.into(), to: heir.into() }).unwrap();
    world.activate_all();
    world.tell_map(heir);
    assert_eq!([world.run(client, "INCR k"), world.run_at(server, "GET k")], ["2", "2"]);
    world.replicate(server, heir);
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run(client, "GET k"), "2");
    assert_eq!([world.run(client, "INCR k"), world.run_at(server, "GET k")], ["3", "2"]);
}

#[test]
fn a_route_keeps_its_home_while_other_replicas_come_and_go() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    let third = core_besides([first, second]);
    assert_eq!(world.run(client, "INCR k"), "1");
    let slot = world.slot_of("k");
    world.map.apply(&Change::Move { slot, from: second.into(), to: third.into() }).unwrap();
    world.map.apply(&Change::Split { slot, at: Position::of(b"k") }).unwrap();
    world.tell_map(FIELD);
    let before = world.message_count();
    assert_eq!(world.run(client, "INCR k"), "2");
    assert_eq!(world.message_count() - before, 2, "one request and its answer, with no probes");
}

#[test]
fn a_pipeline_keeps_its_order_when_its_home_hears_of_a_move_first() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    let third = core_besides([first, second]);
    assert_eq!(world.run(client, "APPEND k a"), "1");
    world.replicate(first, second);
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: first.into(), to: third.into() }).unwrap();
    world.activate_all();
    world.tell_map(first);
    assert_eq!(world.run(client, "APPEND k b; APPEND k c; GET k"), "2; 3; abc");
    assert_eq!(world.run_at(second, "GET k"), "abc");
}

#[test]
fn a_command_that_a_split_cuts_in_two_keeps_its_place() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "GET {far}j"), "nil");
    world.send(client, "SET {far}j 1; MSET {far}j 2 {far}k 2; GET {far}j; GET {far}k");
    let at = Position::of(b"{far}j").max(Position::of(b"{far}k"));
    world.map.apply(&Change::Split { slot: world.slot_of("{far}j"), at }).unwrap();
    world.tell_map(FIELD);
    assert_eq!(world.receive(client, 4), "OK; OK; 2; 2");
}

#[test]
fn a_field_cell_answers_for_the_core_only_while_no_home_can() {
    let mut world = World::new();
    let homes = world.homes("{own}k");
    let third = core_besides(homes);
    homes.into_iter().for_each(|home| world.isolate(home));
    assert_eq!(world.run_at(third, "INCR {own}k"), "1");
    world.replicate(FIELD, homes[0]);
    world.rejoin(homes[0]);
    assert_eq!([world.run_at(third, "INCR {own}k"), world.run_at(FIELD, "GET {own}k")], ["2", "1"]);
}

#[test]
fn a_transaction_goes_to_the_one_cell_that_holds_both() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    let other = world.key_where(|key| world.homes(key).contains(&second) && !world.homes(key).contains(&first));
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "INCR k"), "1");
    let transaction = format!("MULTI; INCR k; INCR {other}; EXEC; GET k");
    assert_eq!(world.run(client, &transaction), "OK; QUEUED; QUEUED; -BEHIND; 1");
    world.replicate(first, second);
    assert_eq!(world.run(client, &transaction), "OK; QUEUED; QUEUED; [2 1]; 2");

    let apart = world.key_where(|key| !world.homes(key).contains(&second));
    assert!(world.run(client, &format!("MULTI; INCR k; INCR {other}; INCR {apart}; EXEC")).ends_with("-CROSSSLOT"));
}

/// Two keys of different slots that the field cell sends to the same home.
fn keys_apart_at_one_home(world: &World) -> [String; 2] {
    let is_apart = |key: &str| world.slot_of(key) != world.slot_of("k") && world.homes(key) == world.homes("k");
    ["k".into(), world.key_where(is_apart)]
}

#[test]
fn pipelined_writes_over_several_ranges_share_a_round_trip() {
    let mut world = World::new();
    let ([from, to], client) = (keys_apart_at_one_home(&world), world.connect(FIELD));
    assert_eq!(world.run(client, &format!("SET {from} 0; SET {to} 0")), "OK; OK");
    let before = world.message_count();
    let replies =
        world.run(client, &vec![format!("COPY {from} {to} REPLACE; INCR {to}; COPY {to} {from} REPLACE"); 3].join(";"));
    assert_eq!(replies, "1; 1; 1; 1; 2; 1; 1; 3; 1");
    assert_eq!(world.message_count() - before, 2);
}

#[test]
fn nothing_overtakes_a_write_over_several_ranges_that_its_home_refuses() {
    for moved in 0..2 {
        let mut world = World::new();
        let (keys, client) = (keys_apart_at_one_home(&world), world.connect(FIELD));
        let ([from, to], [first, second]) = (&keys, world.homes("k"));
        let third = core_besides([first, second]);
        assert_eq!(world.run(client, &format!("SET {from} 5; SET {to} 0")), "OK; OK");
        world.replicate(first, second);
        let slot = world.slot_of(&keys[moved]);
        world.map.apply(&Change::Move { slot, from: first.into(), to: third.into() }).unwrap();
        world.activate_all();
        world.tell_map(first);
        let replies =
            world.run(client, &format!("RENAME {from} {to}; INCR {to}; INCR {from}; RENAME {to} {from}; GET {from}"));
        assert_eq!(replies, "OK; 6; 1; OK; 6");
    }
}

#[test]
fn wait_counts_the_disks_besides_the_one_that_saved() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "SET k 1; WAIT 1 50"), "OK; 0");
    world.send(client, "WAIT 1 0");
    world.pass(Duration::from_secs(1));
    world.replicate(first, second);
    assert_eq!(world.receive(client, 1), "1");
    assert_eq!(world.run(client, "WAIT 2 50; SET {own}k 1; WAIT 1 50"), "1; OK; 0");
    world.replicate(FIELD, world.homes("{own}k")[1]);
    assert_eq!(world.run(client, "WAIT 1 50"), "1");
}

#[test]
fn a_pipeline_over_unused_ranges_takes_one_round_trip_and_a_scan_two() {
    let mut world = World::new();
    let (client, started) = (world.connect(FIELD), world.clock(FIELD).uptime);
    world.run(client, &Vec::from_iter((0..20).map(|index| format!("SET k{index} 1"))).join(";"));
    // One step is for the sync that notes where they go.
    let round_trip = world.clock(FIELD).uptime - started - STEP;
    assert!(round_trip <= STEP * 3, "{round_trip:?}");
    assert!(world.run(client, "SCAN 0 COUNT 100").starts_with("[0 ["));
    assert!(world.clock(FIELD).uptime - started - STEP <= round_trip * 3 + STEP);
    assert_eq!(world.run(client, "DBSIZE"), "20");

    let started = world.clock(FIELD).uptime;
    world.run(client, &Vec::from_iter((0..20).map(|index| format!("SET k{index} 2"))).join(";"));
    assert!(world.clock(FIELD).uptime - started <= STEP * 3, "later writes need no such sync");
}

#[test]
fn a_loss_that_is_found_late_ends_no_session_that_began_after_it() {
    let mut world = World::new();
    let [first, second] = world.homes("{far}j");
    let at = Position::of(b"{far}j").max(Position::of(b"{far}k"));
    world.map.apply(&Change::Split { slot: world.slot_of("{far}j"), at }).unwrap();
    world.tell_map(FIELD);
    assert_eq!(world.run_at(FIELD, "SET {far}j 1"), "OK");
    [first, second].into_iter().for_each(|home| world.isolate(home));
    world.pass(Duration::from_secs(5));
    world.rejoin(second);
    let later = world.connect(FIELD);
    world.isolate(first);
    assert_eq!([world.run(later, "GET {far}k"), world.run(later, "GET {far}j")], ["nil", "nil"]);
}
