//! Cluster clients see one leader at a time, and each leader shows what the last one did.

use std::time::Duration;

use cellmesh_crdt::Tier;
use cellmesh_map::{CellSpec, Change, ClusterId, Map, first_voters};
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, FIELD, STEP, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_millis(1200);

pub fn run_at_cluster_port(world: &mut World, cell: &str, commands: &str) -> String {
    let client = world.connect_to_cluster_port(cell);
    world.run(client, commands)
}

/// The first of these cells that answers for the key.
pub fn leader_among(world: &mut World, cells: &[&'static str], key: &str) -> &'static str {
    for cell in cells.iter().cycle().take(300) {
        if !run_at_cluster_port(world, cell, &format!("TYPE {key}")).starts_with('-') {
            return cell;
        }
        world.pass(SECOND / 10);
    }
    panic!("none of {cells:?} leads {key}");
}

pub fn others(cell: &str) -> Vec<&'static str> {
    CORES.into_iter().filter(|core| *core != cell).collect()
}

#[test]
fn a_leader_that_is_cut_off_stops_before_the_next_begins_and_answers_again_once_it_is_dark() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, old, "SET k old; WAIT 2 0"), "OK; 2");
    // The others find its links gone at once, and it notices nothing.
    world.cut(old, &others(old));
    others(old).into_iter().for_each(|other| world.tell_link_down(other, old));
    let new = leader_among(&mut world, &others(old), "k");
    assert_eq!(run_at_cluster_port(&mut world, new, "SET k new"), "OK");
    let [reader, lister] = [(); 2].map(|()| world.connect_to_cluster_port(old));
    world.send(reader, "GET k");
    world.send(lister, "DBSIZE");
    world.pass(SECOND);
    assert_eq!([world.take(reader), world.take(lister)], ["", ""]);
    world.pass(SECOND * 5);
    assert_eq!(run_at_cluster_port(&mut world, old, "APPEND k er"), "5");
}

#[test]
fn a_reader_that_waits_at_an_earlier_leader_wakes_once_that_has_merged_the_entry() {
    let mut world = World::meshed(3);
    let first = leader_among(&mut world, &CORES, "log");
    world.crash(first);
    world.pass(SECOND * 10);
    let next = leader_among(&mut world, &others(first), "log");
    let reader = world.connect_to_cluster_port(next);
    world.send(reader, "XREAD BLOCK 0 STREAMS log $");
    world.pass(SECOND);
    world.start_meshed(first);
    world.pass(SECOND * 30);
    assert_eq!(leader_among(&mut world, &CORES, "log"), first);
    world.hold(next, cellmesh_sim::TaskKind::Receive, true);
    assert_eq!(run_at_cluster_port(&mut world, first, "XADD log 1-1 a b"), "1-1");
    world.pass(SECOND / 2);
    world.hold(next, cellmesh_sim::TaskKind::Receive, false);
    assert!(world.receive(reader, 1).contains("1-1"));
}

#[test]
fn time_spent_paused_does_not_make_a_leader_dark() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    world.cut(leader, &others(leader));
    others(leader).into_iter().for_each(|other| world.tell_link_down(leader, other));
    world.sleep(SECOND * 60);
    assert_eq!(run_at_cluster_port(&mut world, leader, "GET k"), "-BEHIND");
}

#[test]
fn a_transaction_ends_with_a_refused_exec_and_with_no_other_refusal() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    let long_token = format!("MULTI; INCR k; MESH ONCE {} EXEC; GET k", "t".repeat(300));
    assert_eq!(world.run_at(leader, &long_token), "OK; QUEUED; -ERR; nil");
    world.cut(leader, &others(leader));
    others(leader).into_iter().for_each(|other| world.tell_link_down(leader, other));
    world.sleep(SECOND * 60);
    let replies = run_at_cluster_port(&mut world, leader, "MULTI; SET k exec; PING; EXEC; PING");
    assert_eq!(replies, "OK; -BEHIND; QUEUED; -EXECABORT; PONG");
}

#[test]
fn a_leader_in_use_waits_for_no_home_and_not_when_one_falls_silent() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    let client = world.connect_to_cluster_port(leader);
    for tenth in 0..100 {
        (tenth == 30).then(|| world.cut(leader, &others(leader)[..1]));
        world.pass(SECOND / 10);
        world.send(client, "GET k");
        world.step();
        assert_eq!(world.take(client), "nil", "after {tenth} tenths");
    }
}

#[test]
fn a_new_leader_shows_what_the_last_had_read_ahead_of_a_backlog() {
    let mut world = World::meshed(2);
    let (homes, old) = (world.homes("{own}k"), leader_among(&mut world, &CORES, "{own}k"));
    world.return_with("INCRBY {own}k 10");
    assert_eq!(run_at_cluster_port(&mut world, old, "MESH READS STRICT; GET {own}k; INCR {own}k"), "OK; 10; 11");
    world.command(Change::Move { slot: world.slot_of("{own}k"), from: old.into(), to: core_besides(homes).into() });
    world.pass_behind_backlog(SECOND * 10);
    let mut values = others(old).into_iter().map(|cell| {
        let client = world.connect_to_cluster_port(cell);
        world.send(client, "MESH READS LOCAL; GET {own}k");
        world.pass_behind_backlog(SECOND * 3);
        world.take(client)
    });
    assert_eq!(values.find(|value| value != "OK; -MOVED").as_deref(), Some("OK; 11"));
    assert_eq!(world.run_at(FIELD, "GET {own}k"), "11");
}

#[test]
fn a_new_leader_shows_what_a_dead_one_had_read_ahead_of_a_backlog() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "{own}k");
    world.cut(FIELD, &CORES);
    world.pass(SECOND * 15);
    world.run_at(FIELD, "INCRBY {own}k 10");
    world.cut(FIELD, &others(old));
    world.pass_behind_backlog(SECOND * 20);
    assert_eq!(run_at_cluster_port(&mut world, old, "MESH READS STRICT; GET {own}k"), "OK; 10");
    world.cut(FIELD, &[]);
    world.crash(old);
    world.pass_behind_backlog(SECOND * 3);
    for cell in others(old) {
        let client = world.connect(cell);
        world.send(client, "MESH READS LOCAL; GET {own}k");
        world.pass_behind_backlog(SECOND / 10);
        assert_eq!(world.take(client), "OK; nil");
    }
    let mut values = others(old).into_iter().map(|cell| {
        let client = world.connect_to_cluster_port(cell);
        world.send(client, "MESH READS LOCAL; GET {own}k");
        world.pass_behind_backlog(SECOND * 3);
        world.take(client)
    });
    assert_eq!(values.find(|value| value != "OK; -MOVED").as_deref(), Some("OK; 10"));
}

#[test]
fn a_new_leaders_writes_follow_what_a_dead_one_had_read_ahead_of_a_backlog() {
    for (write, replies) in [("INCR {own}k", "11; 11"), ("DEL {own}k", "1; nil"), ("SET {own}k 5", "OK; 5")] {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "{own}k");
        world.cut(FIELD, &CORES);
        world.pass(SECOND * 15);
        world.run_at(FIELD, "INCRBY {own}k 10");
        world.cut(FIELD, &others(old));
        world.pass_behind_backlog(SECOND * 20);
        assert_eq!(run_at_cluster_port(&mut world, old, "MESH READS STRICT; GET {own}k"), "OK; 10");
        world.cut(FIELD, &[]);
        world.crash(old);
        world.pass_behind_backlog(SECOND * 3);
        let mut all = others(old).into_iter().map(|cell| {
            let client = world.connect_to_cluster_port(cell);
            world.send(client, &format!("{write}; GET {{own}}k"));
            world.pass_behind_backlog(SECOND * 3);
            world.take(client)
        });
        assert_eq!(all.find(|it| !it.starts_with("-MOVED")).as_deref(), Some(replies), "{write}");
    }
}

/// A known bug: see `journal/bugs/tsess-4-a-failover-refuses-writes-beside-a-backlog.md`.
#[test]
#[should_panic(expected = "the write waited for the ship's link")]
fn a_new_leader_takes_a_write_to_a_key_in_a_backlog_that_nobody_has_read() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "{own}k");
    world.cut(FIELD, &CORES);
    world.pass(SECOND * 15);
    assert_eq!(world.run_at(FIELD, "HSET {own}k ship 1"), "1");
    world.cut(FIELD, &[]);
    world.pass_behind_backlog(SECOND * 8);
    CORES.into_iter().for_each(|core| world.hold_fetches(FIELD, core, SECOND * 60));
    let run = |world: &mut World, cell: &str, command: &str| {
        let client = world.connect_to_cluster_port(cell);
        world.send(client, command);
        world.pass_behind_backlog(SECOND * 3);
        world.take(client)
    };
    assert_eq!(run(&mut world, old, "HSET {own}k before 1"), "1");
    world.crash(old);
    world.pass_behind_backlog(SECOND * 3);
    let mut replies = others(old).into_iter().map(|cell| run(&mut world, cell, "HSET {own}k after 1"));
    let reply = replies.find(|reply| reply != "-MOVED").unwrap();
    assert_ne!(reply, "-BEHIND", "the write waited for the ship's link");
    assert_eq!(reply, "1");
}

#[test]
fn what_a_leader_has_shown_outlives_it() {
    for command in ["INCR k", "MULTI; INCR k; EXEC", "MESH ONCE t INCR k", "INCRBY k 0; INCRBY k 0; INCR k", "GET k"] {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "k");
        world.hold(old, TaskKind::Send, true);
        if command == "GET k" {
            let writer = world.connect_to_cluster_port(old);
            world.send(writer, "INCR k");
        }
        let client = world.connect_to_cluster_port(old);
        world.send(client, command);
        world.pass(SECOND / 10);
        // It dies as soon as it has answered.
        let mut replies = world.take(client);
        if replies.is_empty() {
            world.hold(old, TaskKind::Send, false);
            replies = world.receive(client, command.split(';').count());
        }
        assert!(replies.trim_end_matches(']').ends_with('1'), "{command}");
        world.crash(old);
        let new = leader_among(&mut world, &others(old), "k");
        assert_eq!(run_at_cluster_port(&mut world, new, "GET k"), "1", "{command}");
    }
}

#[test]
fn a_leader_shows_a_write_of_another_port_or_cell_only_once_a_second_home_has_it() {
    for is_forwarded in [false, true] {
        let mut world = World::meshed(3);
        let leader = leader_among(&mut world, &CORES, "k");
        world.cut(FIELD, &others(leader));
        world.pass(SECOND * 15);
        others(leader).into_iter().for_each(|home| world.stick_disk(home, true));
        assert_eq!(world.run_at(if is_forwarded { FIELD } else { leader }, "INCR k"), "1");
        let reader = world.connect_to_cluster_port(leader);
        world.send(reader, "GET k");
        world.pass(SECOND / 10);
        assert_eq!(world.take(reader), "");
        others(leader).into_iter().for_each(|home| world.stick_disk(home, false));
        assert_eq!(world.receive(reader, 1), "1");
    }
}

#[test]
fn the_ordinary_port_waits_for_no_second_home() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    let (cluster_client, client) = (world.connect_to_cluster_port(leader), world.connect(leader));
    others(leader).into_iter().for_each(|home| world.stick_disk(home, true));
    world.send(cluster_client, "INCR k");
    world.send(client, "INCR k; MULTI; INCR k; EXEC; MESH ONCE t INCR k; GET k");
    world.pass(STEP * 2);
    assert_eq!([world.take(cluster_client), world.take(client)], ["", "2; OK; QUEUED; [3]; 4; 4"]);
}

#[test]
fn homes_that_confirm_nothing_hold_up_one_reply_for_a_moment_and_no_other() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    let client = world.connect_to_cluster_port(leader);
    others(leader).into_iter().for_each(|home| world.hold(home, TaskKind::Receive, true));
    for (count, wait) in [("1", SECOND / 2), ("2", STEP * 2), ("3", STEP * 2)] {
        world.send(client, "INCR k");
        world.pass(wait);
        assert_eq!(world.take(client), count);
    }
}

#[test]
fn a_cluster_client_hears_of_a_change_only_once_it_can_read_it() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    let (other, subscriber) = (others(leader)[0], world.connect_to_cluster_port(others(leader)[0]));
    world.run(subscriber, "SUBSCRIBE __keyspace@0__:k");
    world.hold(leader, TaskKind::Receive, true);
    assert_eq!(world.run_at(other, "SET k 1"), "OK");
    for is_readable in [false, true] {
        world.hold(leader, TaskKind::Receive, !is_readable);
        world.pass(SECOND / 2);
        let page = run_at_cluster_port(&mut world, other, "MESH CHANGES 0");
        let value = run_at_cluster_port(&mut world, leader, "GET k");
        assert_eq!([value == "1", page.contains(r#"["k"]"#), !world.take(subscriber).is_empty()], [is_readable; 3]);
    }
}

#[test]
fn what_a_new_leader_lacks_holds_up_only_cluster_clients() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    // Its lease lapses, and it has to take over anew.
    world.pass(SECOND * 65);
    [TaskKind::Receive, TaskKind::Ahead].into_iter().for_each(|kind| world.hold(leader, kind, true));
    assert_eq!(world.run_at(others(leader)[0], "SET k 1"), "OK");
    assert_eq!(run_at_cluster_port(&mut world, leader, "GET k"), "-BEHIND");
    let client = world.connect(leader);
    world.cut(leader, &others(leader));
    world.send(client, "INCR {k}j");
    world.pass(STEP * 2);
    assert_eq!(world.take(client), "1");
}

/// Has the other homes take this long to answer, this many times, and returns how many of a client's reads had to wait.
fn answer_slowly(world: &mut World, leader: &'static str, delay: Duration, count: usize) -> usize {
    let (client, mut waited_count) = (world.connect_to_cluster_port(leader), 0);
    for _ in 0..count {
        others(leader).into_iter().for_each(|home| world.hold(home, TaskKind::Home, true));
        world.pass(delay);
        world.send(client, "EXISTS k");
        world.step();
        let has_waited = world.take(client).is_empty();
        others(leader).into_iter().for_each(|home| world.hold(home, TaskKind::Home, false));
        world.pass(SECOND / 5);
        has_waited.then(|| world.receive(client, 1));
        waited_count += usize::from(has_waited);
    }
    waited_count
}

#[test]
fn a_leader_whose_homes_answer_slowly_keeps_its_lease() {
    for delay in [SLOW, SECOND * 2, SECOND * 3] {
        let mut world = World::meshed(3);
        let leader = leader_among(&mut world, &CORES, "k");
        answer_slowly(&mut world, leader, delay, 1);
        assert_eq!(answer_slowly(&mut world, leader, delay, 20), 0, "{delay:?}");
    }
}

/// The reply to an idle leader's first client, if each answer of the other homes takes this long.
fn first_reply_at_round_trip(round_trip: Duration, without_queues: Duration) -> String {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "k");
    world.pass(SECOND * 65);
    let client = world.connect_to_cluster_port(leader);
    others(leader).into_iter().for_each(|home| world.delay(home, leader, round_trip));
    others(leader).into_iter().for_each(|home| world[leader].service.note_round_trip(&home.into(), without_queues));
    world.run(client, "EXISTS k")
}

#[test]
fn a_leader_whose_homes_answer_slowly_serves_its_first_client() {
    for round_trip in [SLOW, SECOND * 3 / 2, SECOND * 2] {
        assert_eq!(first_reply_at_round_trip(round_trip, STEP), "0", "{round_trip:?}");
    }
}

/// A known bug: see `journal/bugs/sess-8-a-bulk-load-lapses-the-lease.md`.
#[test]
#[should_panic(expected = "the second question came too late")]
fn a_leader_whose_homes_need_nearly_a_requests_wait_serves_its_first_client() {
    assert_eq!(first_reply_at_round_trip(SECOND * 12 / 5, STEP), "0", "the second question came too late");
}

#[test]
fn a_leader_whose_homes_are_nearly_a_requests_wait_away_serves_its_first_client() {
    assert_eq!(first_reply_at_round_trip(SECOND * 12 / 5, SECOND * 12 / 5), "0", "the second question came too late");
}

#[test]
fn a_long_lease_ends_before_the_next_leader_begins() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    answer_slowly(&mut world, old, SLOW, 2);
    world.cut(old, &others(old));
    others(old).into_iter().for_each(|other| world.close_end(other, old));
    let clients = Vec::from_iter(others(old).into_iter().map(|cell| world.connect_to_cluster_port(cell)));
    clients.iter().for_each(|client| _ = world.run(*client, "MESH READS LOCAL"));
    let (cut_at, mut has_new_leader) = (world.clock(old).uptime, false);
    for _ in 0..100 {
        clients.iter().for_each(|client| world.send(*client, "EXISTS k"));
        world.pass(SECOND / 10);
        has_new_leader = clients.iter().any(|client| world.take(*client).contains('0'));
        if has_new_leader {
            break;
        }
    }
    // The term was 3.6 s, and the last round at most a quarter of a second old.
    assert!(world.clock(old).uptime >= cut_at + SECOND * 3);
    let reader = world.connect_to_cluster_port(old);
    world.send(reader, "MESH READS LOCAL; EXISTS k");
    world.pass(STEP * 2);
    assert_eq!((has_new_leader, world.take(reader).as_str()), (true, "OK"));
}

#[test]
fn a_leader_that_dies_just_after_another_homes_start_is_replaced_within_a_requests_wait() {
    for place in 0..2 {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "k");
        world.reboot(others(old)[place]);
        world.pass(SECOND / 2);
        assert_eq!(run_at_cluster_port(&mut world, old, "SET k 1"), "OK");
        world.crash(old);
        world.pass(SECOND / 10);
        let clients = Vec::from_iter(others(old).into_iter().map(|cell| world.connect_to_cluster_port(cell)));
        clients.iter().for_each(|client| world.send(*client, "GET k"));
        let mut replies = Vec::from_iter(clients.iter().map(|client| world.receive(*client, 1)));
        replies.sort();
        assert_eq!(replies, ["-MOVED", "1"]);
    }
}

#[test]
fn a_long_lease_that_restarted_homes_have_forgotten_ends_before_the_next_leader_begins() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    answer_slowly(&mut world, old, SLOW, 2);
    world.cut(old, &others(old));
    let cut_at = world.clock(old).uptime;
    others(old).into_iter().for_each(|home| world.reboot(home));
    leader_among(&mut world, &others(old), "k");
    assert!(world.clock(old).uptime >= cut_at + SECOND * 4);
}

#[test]
fn a_leader_whose_disk_is_full_gives_way_to_a_home_that_takes_writes() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, old, "INCR k"), "1");
    world.fill_disk(old);
    world.pass(SECOND);
    world.tell_fleets();
    let new = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, new, "INCR k"), "2");

    // With every disk full, reads go on.
    others(old).into_iter().for_each(|home| world.fill_disk(home));
    world.pass(SECOND);
    world.tell_fleets();
    let last = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, last, "GET k; INCR k"), "2; -MISCONF");
}

#[test]
fn a_slow_leader_gives_way_unless_many_are_slow() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, old, "INCR k"), "1");
    for (slow, is_kept, count) in [(old, false, "2"), (others(old)[0], true, "3")] {
        world.report_slow(slow);
        world.pass(SECOND);
        world.tell_fleets();
        let leader = leader_among(&mut world, &CORES, "k");
        assert_eq!((leader == old, run_at_cluster_port(&mut world, leader, "INCR k")), (is_kept, count.into()));
    }
}

#[test]
fn the_next_leader_gets_a_tokens_reply_from_the_last() {
    let mut world = World::meshed(3);
    let (old, writes) = (leader_among(&mut world, &CORES, "k"), "MESH ONCE a RPUSH k x y; MESH ONCE b LPOP k");
    assert_eq!(run_at_cluster_port(&mut world, old, writes), "2; x");
    world.report_slow(old);
    world.pass(SECOND);
    world.tell_fleets();
    let new = leader_among(&mut world, &others(old), "k");
    assert_eq!(run_at_cluster_port(&mut world, new, &format!("{writes}; {writes}; LLEN k")), "2; x; 2; x; 1");
}

#[test]
fn the_next_leader_gets_the_reply_of_a_script_that_found_keys_too() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    let call = r#"MESH ONCE t EVAL "return redis.call('INCR', '{k}found')" 1 {k}"#;
    assert_eq!(run_at_cluster_port(&mut world, old, call), "1");
    world.report_slow(old);
    world.pass(SECOND);
    world.tell_fleets();
    let new = leader_among(&mut world, &others(old), "k");
    assert_eq!(run_at_cluster_port(&mut world, new, call), "1");
}

#[test]
fn a_core_cell_that_has_just_started_names_the_others_or_waits_a_moment_for_them() {
    for is_dark in [false, true] {
        let mut world = World::meshed(3);
        world.cut("c", &["a", "b", FIELD]);
        world.reboot("c");
        world.pass(SECOND / 10);
        let client = world.connect_to_client_port("c");
        world.send(client, "CLUSTER SLOTS");
        world.pass(SECOND / 10);
        (!is_dark).then(|| world.cut("c", &[]));
        let slots = world.receive(client, 1);
        assert_eq!(CORES.map(|cell| slots.contains(&format!("[{cell} 1 "))), [!is_dark, !is_dark, true], "{slots}");
        world.send(client, "CLUSTER INFO");
        world.step();
        assert!(world.take(client).starts_with("cluster_state:ok"));
    }
}

#[test]
fn a_core_cell_with_no_map_names_no_ordinary_port_to_a_cluster_client() {
    let mut world = World::meshed(3);
    world.reboot_on("c", Default::default());
    world.cut("c", &["a", "b", FIELD]);
    let client = world.connect_to_client_port("c");
    assert_eq!(world.run(client, "CLUSTER SLOTS"), "-NOTREADY");
    // A cluster's first map has no ports.
    let specs = CORES.map(|name| CellSpec::new(name, Tier::Core));
    let first = Map::first(ClusterId(1), 3, &specs, &first_voters(&specs));
    let mut forming = World::new();
    forming.map = first;
    forming.restart("c");
    let early = forming.connect_to_client_port("c");
    assert_eq!(forming.run(early, "CLUSTER SLOTS"), "-NOTREADY");

    world.cut("c", &[]);
    let slots = world.run(client, "CLUSTER SLOTS");
    assert!(slots.starts_with("[[0 ") && !slots.contains("127.0.0.1"), "{slots}");
}

#[test]
fn a_pipeline_is_redirected_for_a_key_to_its_end_though_its_cell_comes_to_lead_that() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    let clients = Vec::from_iter(others(old).into_iter().map(|cell| {
        let own = (0..).map(|it| format!("q{it}")).find(|key| leader_among(&mut world, &CORES, key) == cell).unwrap();
        (world.connect_to_cluster_port(cell), own)
    }));
    clients.iter().for_each(|(client, own)| world.send(*client, &format!("GET k; BLPOP {own} 4; SET k 1")));
    world.pass(SECOND / 2);
    world.crash(old);
    let new = leader_among(&mut world, &others(old), "k");
    let (client, _) = clients[others(old).iter().position(|cell| *cell == new).unwrap()];
    // Its client sends the read again, which would then show the write.
    assert_eq!(world.receive(client, 3), "-MOVED; nil; -MOVED");
    assert_eq!(world.run(client, "GET k"), "nil");
}

#[test]
fn a_pipeline_that_redis_py_writes_in_chunks_is_redirected_to_its_end_and_its_resend_is_not() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    let clients = Vec::from_iter(others(old).into_iter().map(|cell| world.connect_to_cluster_port(cell)));
    let chunk = vec![format!("SET k {}", "x".repeat(3000)); 2].join("; ");
    for client in &clients {
        assert_eq!(world.run(*client, &format!("CLIENT SETINFO LIB-NAME redis-py; {chunk}")), "OK; -MOVED; -MOVED");
    }
    world.crash(old);
    for _ in 0..60 {
        clients.iter().for_each(|client| world.send(*client, &chunk));
        world.pass(SECOND / 20);
    }
    let replies = Vec::from_iter(clients.iter().map(|client| world.receive(*client, 120)));
    assert!(!replies.concat().contains("OK"), "a command has run ahead of one that was redirected");
    let resends = clients.iter().map(|client| [(); 2].map(|()| world.run(*client, "SET k 1"))[1].clone());
    assert_eq!(resends.filter(|reply| reply == "OK").count(), 1);
}

/// They look like new pipelines. See `journal/what-merges-define.md`.
#[test]
fn the_later_parts_of_a_pipeline_run_once_their_cell_has_come_to_lead() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    let clients = Vec::from_iter(others(old).into_iter().map(|cell| world.connect_to_cluster_port(cell)));
    clients.iter().for_each(|client| assert_eq!(world.run(*client, "GET k"), "-MOVED"));
    world.crash(old);
    for _ in 0..60 {
        clients.iter().for_each(|client| world.send(*client, "SET k 1"));
        world.pass(SECOND / 20);
    }
    let replies = Vec::from_iter(clients.iter().map(|client| world.receive(*client, 60)));
    let turns = replies.iter().map(|replies| replies.split("; ").dedup().join(" "));
    assert_eq!(Vec::from_iter(turns.sorted()), ["-MOVED", "OK"]);
}
