//! Routes turn away from a home that stops or is slow, and fail no request over it.

use std::time::Duration;

use cellmesh_session::Lull;
use cellmesh_sim::TaskKind;

use crate::world::{CORES, Client, FIELD, STEP, World};

/// Has a client increment and read `k` without pause, while the first home's writes reach the second.
fn count_while(world: &mut World, client: Client, mut goes_on: impl FnMut(&World) -> bool) -> usize {
    let ([first, second], mut count) = (world.homes("k"), 0);
    let start: usize = world.run(client, "INCR k").parse().unwrap();
    while goes_on(world) {
        world.send(client, "INCR k; GET k");
        world.step();
        world.replicate(first, second);
        count += 1;
        assert!(count < 1000, "the routes did not turn");
    }
    world.pass(STEP * 10);
    world.replicate(first, second);
    let expected = Vec::from_iter((start + 1..=start + count).map(|sum| format!("{sum}; {sum}")));
    assert_eq!(world.receive(client, count * 2), expected.join("; "));
    start + count
}

fn served_count(world: &World, home: &str) -> u64 {
    world[home].service.status()["served_for_peers"].as_u64().unwrap()
}

#[test]
fn a_home_that_stops_is_left_before_it_goes_and_no_request_fails() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world[first].service.begin_stop();
    let sum = count_while(&mut world, client, |world| !world[first].service.have_peers_parted());
    world.send(client, "INCR k");
    world.crash(first);
    assert_eq!(world.receive(client, 1), (sum + 1).to_string());
    assert!(!world.is_closed(client));
}

#[test]
fn a_home_that_stops_serves_until_another_has_caught_up() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world[first].service.begin_stop();
    world.pass(Duration::from_secs(1));
    assert!(!world[first].service.have_peers_parted());
    assert_eq!(world.run(client, "INCR k"), "2");
}

#[test]
fn a_route_does_not_turn_back_to_a_home_that_stops() {
    let mut world = World::new();
    let is_always_first = |home: &&str| (0..100).all(|number| world.homes(&format!("k{number}"))[1] != *home);
    let first = CORES.into_iter().find(is_always_first).unwrap();
    let key = world.key_where(|key| world.homes(key)[0] == first);
    let ([_, second], client, increment) = (world.homes(&key), world.connect(FIELD), format!("INCR {key}"));
    // This key's other home never catches up, so the first goes on serving.
    let other = world.key_where(|key| world.homes(key) == [first, crate::world::core_besides([first, second])]);
    assert_eq!(world.run(client, &format!("{increment}; INCR {other}")), "1; 1");
    world.replicate(first, second);
    world[first].service.begin_stop();
    world.pass(STEP * 6);
    // The check has its goal by now, so the route turns although the second home lacks this.
    assert_eq!(world.run(client, &increment), "2");
    world.pass(Duration::from_millis(800));
    world.send(client, &increment);
    world.pass(STEP * 20);
    assert!(!world[first].service.have_peers_parted());
    assert_eq!(world.take(client), "", "it ran at the first home, so the second lacks still more");
    world.replicate(first, second);
    assert_eq!(world.receive(client, 1), "3");
    world.crash(first);
    assert_eq!(world.run(client, &format!("GET {key}")), "3");
}

#[test]
fn the_last_home_that_stops_answers_what_it_was_sent_and_gets_no_more() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    world.crash(second);
    assert_eq!(world.run(client, "INCR k"), "1");
    world.pass(Duration::from_secs(2));
    world.stick_disk(first, true);
    world.send(client, "INCR k");
    world[first].service.begin_stop();
    world.pass(Duration::from_millis(1500));
    assert!(!world[first].service.have_peers_parted());
    world.stick_disk(first, false);
    world.pass(STEP * 20);
    assert!(world[first].service.have_peers_parted());
    assert_eq!(world.take(client), "2");
    assert_eq!(world.run(client, "INCR k"), "-NOREPLICA");
}

#[test]
fn a_slow_home_is_left_and_is_used_again_once_it_is_sound() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world[first].service.announce_lag(Duration::from_secs(1));
    let until = world.clock(FIELD).uptime + Duration::from_millis(500);
    let sum = count_while(&mut world, client, |world| world.clock(FIELD).uptime < until);
    world.stick_disk(first, true);
    assert_eq!(world.run(client, "INCR k"), (sum + 1).to_string());

    world.stick_disk(first, false);
    world.replicate(second, first);
    world[first].service.announce_lag(Duration::ZERO);
    world[second].service.announce_lag(Duration::from_secs(1));
    for _ in 0..50 {
        assert_eq!(world.run(client, "GET k"), (sum + 1).to_string());
    }
    let before = served_count(&world, second);
    world.run(client, "GET k");
    assert_eq!(served_count(&world, second), before);
}

#[test]
fn homes_that_all_lag_keep_their_routes() {
    let mut world = World::new();
    let ([_, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET k"), "nil");
    crate::world::CORES.into_iter().for_each(|home| world[home].service.announce_lag(Duration::from_secs(1)));
    world.pass(Duration::from_secs(3));
    let (served, before) = (served_count(&world, second), world.message_count());
    (0..50).for_each(|_| assert_eq!(world.run(client, "GET k"), "nil"));
    assert_eq!((served_count(&world, second), world.message_count() - before), (served, 100));
}

#[test]
fn a_read_that_waits_for_a_slow_homes_disk_is_answered_by_another() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "SET k old"), "OK");
    world.replicate(first, second);
    world.stick_disk(first, true);
    let writer = world.connect(first);
    world.send(writer, "SET k unsaved");
    world.send(client, "GET k");
    world.pass(Duration::from_secs(1));
    world[first].service.announce_lag(Duration::from_secs(1));
    assert_eq!(world.receive(client, 1), "old");
}

#[test]
fn a_home_that_dies_fails_no_read_for_a_write_to_another_key() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    let other = world.key_where(|key| world.slot_of(key) == world.slot_of("k"));
    assert_eq!(world.run(client, "GET k"), "nil");
    world.muted.insert(first);
    world.send(client, &format!("GET k; GET {other}; INCR {other}"));
    world.pass(STEP * 4);
    world.isolate(first);
    assert_eq!(world.receive(client, 3), "nil; -BEHIND; -UNCERTAIN");
}

/// A depot has forwarded `{t}old`, which both homes have, and `{t}last`, which only its server has. That then freezes.
fn freeze_a_depots_server() -> (World, &'static str, &'static str) {
    let mut world = World::new();
    let homes = world.homes("{t}");
    let depot = crate::world::core_besides(homes);
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run_at(depot, "INCR {t}old"), "1");
    let [server, other] = if served_count(&world, homes[0]) > 0 { homes } else { [homes[1], homes[0]] };
    world.replicate(server, other);
    assert_eq!(world.run_at(depot, "INCR {t}last; GET {t}old"), "1; 1");
    world.muted.insert(server);
    (world, depot, server)
}

fn lull(world: &World, depot: &str, server: &str, lull: Lull) {
    world[depot].service.handle_link_lull(&server.into(), lull, cellmesh_session::Uptake::AtOnce, world.clock(depot));
}

#[test]
fn a_depot_keeps_back_writes_while_their_home_is_late() {
    let (mut world, depot, server) = freeze_a_depots_server();
    let client = world.connect(depot);
    lull(&world, depot, server, Lull::Short);
    world.send(client, "INCR {t}old");
    world.pass(Duration::from_millis(500));
    world.isolate(server);
    assert_eq!(world.receive(client, 1), "2");
}

#[test]
fn a_write_that_was_kept_back_leaves_as_soon_as_its_home_is_heard() {
    let (mut world, depot, server) = freeze_a_depots_server();
    let client = world.connect(depot);
    lull(&world, depot, server, Lull::Short);
    world.send(client, "INCR {t}last");
    world.step();
    world.muted.clear();
    lull(&world, depot, server, Lull::None);
    world.pass(STEP * 3);
    assert_eq!(world.take(client), "2");
}

#[test]
fn a_quiet_home_is_left_at_once_and_the_writes_that_it_has_are_still_waited_for() {
    let (mut world, depot, server) = freeze_a_depots_server();
    let [reader, writer, later] = [(); 3].map(|()| world.connect(depot));
    world.muted.clear();
    world.hold_answers(server, depot, Duration::from_millis(600));
    world.send(reader, "GET {t}old");
    world.send(writer, "INCR {t}sent");
    world.pass(STEP * 4);
    lull(&world, depot, server, Lull::Long);
    world.send(later, "INCR {t}new");
    world.pass(STEP * 10);
    assert_eq!([reader, writer, later].map(|client| world.take(client)), ["1", "", "1"]);
    assert_eq!(world.receive(writer, 1), "1");
    lull(&world, depot, server, Lull::None);
    assert_eq!(world.run(reader, "GET {t}sent; GET {t}last"), "1; 1", "each key is read at the home that has it");
    assert_eq!(world.run(reader, "GET {t}new"), "1");
    assert_eq!(world.run(reader, "MGET {t}sent {t}new"), "-BEHIND", "neither home has both");
    let other = world.homes("{t}").into_iter().find(|home| *home != server).unwrap();
    world.replicate(server, other);
    assert_eq!(world.run(reader, "GET {t}sent; GET {t}last; GET {t}new"), "1; 1; 1");
}

#[test]
fn a_key_that_only_a_silent_home_has_does_not_hold_up_a_shared_connection() {
    let (mut world, depot, server) = freeze_a_depots_server();
    let [shared, lone] = [(); 2].map(|()| world.connect(depot));
    world[depot].service.handle_link_stall(&server.into(), true, world.clock(depot));
    [shared, lone].into_iter().for_each(|client| world.send(client, "GET {t}last; GET {t}old"));
    world.pass(Duration::from_millis(100));
    world.send(shared, "GET {t}old");
    world.pass(Duration::from_millis(100));
    assert_eq!([world.take(shared), world.take(lone)], ["-BEHIND; 1; 1", ""]);
    world.muted.clear();
    world[depot].service.handle_link_stall(&server.into(), false, world.clock(depot));
    assert_eq!(world.receive(lone, 2), "1; 1");
    assert!(!world.is_closed(shared));
}

#[test]
fn a_pipeline_that_leaves_in_parts_is_not_taken_for_a_shared_connection() {
    let (mut world, depot, server) = freeze_a_depots_server();
    let (client, other) = (world.connect(depot), world.homes("{t}").into_iter().find(|it| *it != server).unwrap());
    world[depot].service.handle_link_stall(&server.into(), true, world.clock(depot));
    world.delay(other, depot, Duration::from_millis(80));
    world.send(client, &["GET {t}old; GET {t}old; GET {t}old; GET {t}last"; 2].join("; "));
    world.pass(Duration::from_secs(1));
    world.muted.clear();
    world[depot].service.handle_link_stall(&server.into(), false, world.clock(depot));
    assert_eq!(world.receive(client, 8), ["1"; 8].join("; "));
}

#[test]
fn a_forwarded_read_passes_another_clients_forwarded_write_that_waits_for_the_disk() {
    let mut world = World::new();
    let ([home, _], [writer, reader]) = (world.homes("k"), [(); 2].map(|()| world.connect(FIELD)));
    let other = world.key_where(|key| world.slot_of(key) == world.slot_of("k"));
    assert_eq!(world.run(writer, "SET k 1"), "OK");
    world.stick_disk(home, true);
    world.send(writer, &format!("SET {other} 2; GET k"));
    assert_eq!([world.run(reader, "GET k"), world.run(reader, "GET k")], ["1", "1"]);
    world.stick_disk(home, false);
    assert_eq!(world.receive(writer, 2), "OK; 1");
}

/// The ship has used many keys of a tag, and the second home has those. Only `{t}last` was written after that.
fn use_keys_and_write_one_more() -> (World, Client) {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("{t}k"), world.connect(FIELD));
    world.run(client, &Vec::from_iter((0..100).map(|key| format!("INCR {{t}}k{key}"))).join(";"));
    world.replicate(first, second);
    assert_eq!(world.run(client, "INCR {t}last; GET {t}k0"), "1; 1");
    (world, client)
}

#[test]
fn a_home_that_freezes_holds_up_only_the_keys_that_changed_since_its_last_write_that_crossed() {
    let (mut world, client) = use_keys_and_write_one_more();
    let ([first, _], other) = (world.homes("{t}k"), world.connect(FIELD));
    world.muted.insert(first);
    world.send(client, "GET {t}k0; GET {t}k99");
    world.send(other, "GET {t}last");
    world.pass(Duration::from_millis(750));
    world[FIELD].service.handle_link_stall(&first.into(), true, world.clock(FIELD));
    world.pass(STEP * 20);
    assert_eq!([world.take(client), world.take(other)], ["1; 1", ""]);
}

#[test]
fn a_session_that_saw_a_dead_homes_last_write_is_refused_only_the_keys_that_could_go_back() {
    let (mut world, client) = use_keys_and_write_one_more();
    world.isolate(world.homes("{t}k")[0]);
    let replies = world.run(client, "GET {t}last; GET {t}k1; INCR {t}k2; GET {t}k0; KEYS {t}*");
    assert_eq!(replies, "-BEHIND; 1; 2; 1; -BEHIND");
    world.pass(Duration::from_millis(200));
    assert!(world.is_closed(client));
}

#[test]
fn a_write_that_waits_for_a_hung_disk_fails_nothing_behind_it() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("{t}"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET {t}read"), "nil");
    world.stick_disk(first, true);
    world.send(client, "INCR {t}stuck; GET {t}read");
    world.pass(Duration::from_secs(1));
    world[first].service.announce_lag(Duration::from_secs(1));
    world.pass(Duration::from_millis(500));
    world.send(client, "INCR {t}later; GET {t}later");
    assert_eq!(world.receive(client, 4), "-UNCERTAIN; nil; 1; 1");
}

#[test]
fn a_late_write_at_a_slow_home_does_not_take_its_range_back_there() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("{t}"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET {t}read"), "nil");
    world.pass(Duration::from_secs(3));
    world.stick_disk(first, true);
    world.send(client, "INCR {t}late");
    world.pass(STEP * 10);
    world[first].service.announce_lag(Duration::from_secs(1));
    world.pass(Duration::from_secs(1));
    assert_eq!(world.take(client), "");
    world.stick_disk(first, false);
    assert_eq!(world.receive(client, 1), "1");
    world.pass(Duration::from_secs(1));
    world.stick_disk(first, true);
    assert_eq!(world.run(client, "INCR {t}other"), "1");
}

#[test]
fn a_route_that_turns_does_not_make_a_pipeline_wait_for_its_requests_in_other_ranges() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    let elsewhere = world.key_where(|key| !world.homes(key).contains(&first));
    assert_eq!(world.run(client, &format!("DEL k; DEL {elsewhere}")), "0; 0");
    world.muted.insert(world.homes(&elsewhere)[0]);
    world.send(client, &format!("GET {elsewhere}; GET k"));
    world.pass(STEP * 4);
    world.isolate(first);
    world.send(client, "INCR k");
    world.pass(STEP * 10);
    assert_eq!(world.run_at(second, "GET k"), "1");
}

fn raise_false_alarms(world: &mut World, depot: &str, server: &str, length: Duration) {
    for _ in 0..6 {
        lull(world, depot, server, Lull::Long);
        world.sleep(length);
        lull(world, depot, server, Lull::None);
    }
}

#[test]
fn brief_false_alarms_do_not_keep_reads_at_a_home_that_has_frozen() {
    let (mut world, depot, server) = freeze_a_depots_server();
    raise_false_alarms(&mut world, depot, server, Duration::from_millis(50));
    let client = world.connect(depot);
    world.send(client, "GET {t}old");
    lull(&world, depot, server, Lull::Long);
    world.pass(Duration::from_millis(80));
    assert_eq!(world.take(client), "");
    world.pass(Duration::from_millis(100));
    assert_eq!(world.take(client), "1");
}

#[test]
fn a_write_is_not_kept_back_for_a_silence_that_is_usual() {
    let (mut world, depot, server) = freeze_a_depots_server();
    world.muted.clear();
    raise_false_alarms(&mut world, depot, server, Duration::from_millis(100));
    let client = world.connect(depot);
    lull(&world, depot, server, Lull::Short);
    world.send(client, "INCR {t}last");
    world.pass(STEP * 4);
    assert_eq!(world.take(client), "2");
}

#[test]
fn a_depot_whose_peers_keep_falling_silent_and_coming_back_waits_for_them_a_while() {
    for (silence_ms, reply) in [(500, "1"), (1500, "-UNCERTAIN")] {
        let (mut world, depot, server) = freeze_a_depots_server();
        world.muted.clear();
        raise_false_alarms(&mut world, depot, server, Duration::from_millis(300));
        world.hold_answers(server, depot, Duration::from_millis(silence_ms));
        let client = world.connect(depot);
        world.send(client, "INCR {t}sent");
        world.step();
        lull(&world, depot, server, Lull::Long);
        world[depot].service.handle_link_stall(&server.into(), true, world.clock(depot));
        assert_eq!(world.receive(client, 1), reply);
    }
}

#[test]
fn a_repeated_token_is_shown_nothing_by_a_home_that_has_been_left() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "MESH ONCE t INCR k"), "1");
    world[first].service.begin_stop();
    count_while(&mut world, client, |world| !world[first].service.have_peers_parted());
    let before = served_count(&world, first);
    world.run(client, "MESH ONCE t INCR k");
    assert_eq!(served_count(&world, first), before);
}

/// A known bug: see `journal/leaving-a-silent-home.md`.
#[test]
#[should_panic(expected = "a read is refused")]
fn a_depot_that_freezes_fails_no_read_of_a_key_that_changed_there_last() {
    let mut world = World::meshed(2);
    let homes = world.homes("{t}");
    let depot = crate::world::core_besides(homes);
    assert_eq!(world.run_at(depot, "INCR {t}k"), "1");
    world.pass(Duration::from_secs(2));
    // Its home freezes between the answer and its link's next turn.
    homes.into_iter().for_each(|home| world.hold(home, TaskKind::Send, true));
    let client = world.connect(depot);
    assert_eq!(world.run(client, "INCR {t}k"), "2");
    let server = homes.into_iter().find(|home| world.run_at(home, "MESH READS LOCAL; GET {t}k") == "OK; 2").unwrap();
    world.pause(server, Duration::from_secs(10));
    let reply = world.run(client, "GET {t}k");
    assert_ne!(reply, "-BEHIND", "a read is refused");
    assert_eq!(reply, "2");
}
