//! A cell that is offered more than it can run.

use std::task::Waker;
use std::time::Duration;

use cellmesh_session::{Config, Connection};
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, Client, FIELD, STEP, World};

/// Each connection runs one command in a turn, and has a turn for each step and each send.
fn slow_world(connections: usize) -> (World, Vec<Client>) {
    let mut world = World::with(Config { commands_per_poll_max: 1, ..Config::default() }, &[]);
    let clients = (0..connections).map(|_| world.connect(FIELD)).collect();
    (world, clients)
}

fn repeated(command: &str, count: usize) -> String {
    vec![command; count].join(";")
}

/// Keeps so many connections waiting that the cell is overloaded, until 2.2 s after these commands came.
fn overload_until_due(commands: &str) -> (World, Client) {
    let (mut world, clients) = slow_world(16);
    clients[1..].iter().for_each(|client| world.send(*client, &repeated("GET {own}", 1000)));
    world.send(clients[0], &(repeated("PING", 439) + ";" + commands));
    (world, clients[0])
}

fn after_pings(replies: &str) -> String {
    replies.split("; ").skip(439).join(" ")
}

#[test]
fn a_few_bulk_pipelines_are_only_slowed() {
    let (mut world, clients) = slow_world(8);
    clients.iter().for_each(|client| world.send(*client, &repeated("INCR {own}", 1500)));
    clients.iter().for_each(|client| assert!(!world.receive(*client, 1500).contains('-')));
    assert_eq!(world.run_at(FIELD, "GET {own}"), "12000");
}

#[test]
fn at_three_times_its_capacity_a_cell_runs_nothing_late_and_stays_busy() {
    let mut world = World::with(Config { commands_per_poll_max: 4, ..Config::default() }, &[]);
    let clients = (0..16).map(|_| world.connect(FIELD)).collect_vec();
    let (mut answered, mut saved) = (vec![0; clients.len()], 0);
    let (steps, patience) = (2000, (Duration::from_millis(2600).as_millis() / STEP.as_millis()) as usize);
    for step in 0..steps {
        clients.iter().for_each(|client| world.send(*client, &repeated("PING", 24)));
        world.step();
        for (client, answered) in clients.iter().zip(&mut answered) {
            for reply in world.take(*client).split("; ").filter(|reply| !reply.is_empty()) {
                assert!(["PONG", "-OVERLOAD"].contains(&reply), "{reply}");
                assert!(step - *answered / 24 <= patience, "a reply took {} steps", step - *answered / 24);
                (*answered, saved) = (*answered + 1, saved + usize::from(reply == "PONG"));
            }
        }
    }
    assert!(saved >= steps * clients.len() * 8 * 95 / 100, "only {saved} ran");
    let refusals = &world[FIELD].service.status()["refusals"];
    assert!(refusals["OVERLOAD"].as_u64().unwrap() as usize >= answered.iter().sum::<usize>() - saved);
    assert_eq!(refusals["BEHIND"], 0);
}

#[test]
fn a_refusal_takes_all_that_had_arrived_and_nothing_that_comes_later() {
    let (mut world, client) = overload_until_due(&repeated("INCR {own}n", 4));
    world.pass(Duration::from_secs(2));
    world.send(client, "INCR {own}n");
    assert_eq!(after_pings(&world.receive(client, 444)), "1 2 -OVERLOAD -OVERLOAD -OVERLOAD");
    assert_eq!(world.run(client, "INCR {own}n"), "3");
}

#[test]
fn the_rest_of_a_refused_transaction_is_refused_however_late_it_comes() {
    for start in ["MULTI; INCR {own}n; INCR {own}n", "PING; PING; MULTI", "PING; WATCH {own}n; MULTI"] {
        let (mut world, client) = overload_until_due(start);
        assert!(world.receive(client, 442).ends_with("-OVERLOAD"));
        world.pass(Duration::from_secs(10));
        assert_eq!(world.run(client, "INCR {own}n"), "-OVERLOAD", "{start}");
        assert_eq!(world.run(client, "EXEC; GET {own}n"), "-OVERLOAD; nil", "{start}");
    }
}

#[test]
fn a_refused_watch_stops_the_next_transaction_and_nothing_else() {
    for (then, due) in [
        ("PING; MULTI; INCR {own}n; EXEC", "PONG; -OVERLOAD; -OVERLOAD; -OVERLOAD; 1"),
        ("WATCH {own}m; MULTI; UNWATCH; INCR {own}n; EXEC", "OK; OK; QUEUED; QUEUED; nil; 1"),
        ("WATCH {own}m; MULTI; INCR {own}n; EXEC", "OK; OK; QUEUED; nil; 1"),
        ("WATCH {own}m; MULTI; INCR {own}n; MESH ONCE t EXEC", "OK; OK; QUEUED; -OVERLOAD; 1"),
        ("UNWATCH; MULTI; INCR {own}n; EXEC", "OK; OK; QUEUED; [1]; 2"),
        ("INCR {own}n; MULTI; DISCARD", "1; -OVERLOAD; -OVERLOAD; 2"),
    ] {
        let (mut world, client) = overload_until_due("PING; PING; WATCH {own}n");
        assert!(world.receive(client, 442).ends_with("-OVERLOAD"));
        world.pass(Duration::from_secs(10));
        assert_eq!(world.run(client, &format!("{then}; INCR {{own}}n")), due, "{then}");
        assert_eq!(world.run(client, "MULTI; INCR {own}m; EXEC"), "OK; QUEUED; [1]", "{then}");
    }
}

#[test]
fn requests_behind_a_wait_that_the_client_asked_for_are_no_overload() {
    let (mut world, clients) = slow_world(16);
    clients.iter().for_each(|client| world.send(*client, "SET {own} 1; WAIT 3 5000; GET {own}"));
    clients.iter().for_each(|client| assert_eq!(world.receive(*client, 3), "OK; 0; 1"));
}

#[test]
fn connections_whose_turns_are_far_apart_make_a_crowd_too() {
    let mut world = World::new();
    let mut connections = (0..40).map(|_| world.connection(FIELD)).collect_vec();
    let sent_at = world.clock(FIELD).uptime;
    let first_replies = connections.iter_mut().map(|connection| {
        world.sleep(Duration::from_millis(700));
        connection.note_arrival(sent_at);
        connection.poll(b"PING\n", Waker::noop(), world.clock(FIELD));
        connection.output().starts_with(b"+PONG")
    });
    assert_eq!(first_replies.filter(|has_run| *has_run).count(), 12);
}

#[test]
fn a_cell_that_was_paused_does_not_take_the_requests_that_it_finds_for_overload() {
    let mut world = World::new();
    let connections = (0..40).map(|_| world.connection(FIELD)).collect_vec();
    let sent_at = world.clock(FIELD).uptime;
    world.sleep(Duration::from_millis(2500));
    for mut connection in connections {
        connection.note_arrival(sent_at);
        connection.poll(b"PING\n", Waker::noop(), world.clock(FIELD));
        assert!(connection.output().starts_with(b"+PONG"));
    }
}

#[test]
fn requests_are_no_overload_after_one_standstill_whenever_they_were_read_and_are_after_two() {
    let pings = &b"PING\nPING\nPING\n"[..];
    // Each connection's turns, with the milliseconds for which the cell stands still before them.
    for (turns, is_refused) in [
        ([(2500, &b""[..]), (0, pings), (0, b"")], false),
        ([(0, pings), (2500, b""), (0, b"")], false),
        ([(0, pings), (1500, b""), (1500, b"")], true),
    ] {
        let mut world = World::with(Config { commands_per_poll_max: 1, ..Config::default() }, &[]);
        let mut connections = (0..16).map(|_| world.connection(FIELD)).collect_vec();
        let sent_at = world.clock(FIELD).uptime;
        for (standstill_ms, input) in turns {
            world.sleep(Duration::from_millis(standstill_ms));
            for connection in &mut connections {
                connection.note_arrival(sent_at);
                connection.poll(input, Waker::noop(), world.clock(FIELD));
            }
        }
        let replies = String::from_utf8_lossy(connections[15].output());
        assert_eq!(replies.contains("OVERLOAD"), is_refused, "{replies}");
    }
}

#[test]
fn lone_requests_that_wait_for_the_disk_get_all_their_time_however_many_they_are() {
    let (mut world, clients) = slow_world(20);
    let hold = world[FIELD].replica.hold_writes();
    clients.iter().for_each(|client| world.send(*client, "SET {own} 1"));
    world.pass(Duration::from_millis(2500));
    drop(hold);
    clients.iter().for_each(|client| assert_eq!(world.receive(*client, 1), "OK"));
}

#[test]
fn a_command_that_may_wait_for_ever_ends_soon_after_its_client_hangs_up() {
    for command in ["MESH CHANGES $ MATCH none* BLOCK 0\n", "SET k 1\nWAIT 9 0\n"] {
        let mut world = World::meshed(2);
        let mut connection = world.connection(CORES[0]);
        let mut pass = |connection: &mut Connection, input: &str, seconds: usize| {
            connection.poll(input.as_bytes(), Waker::noop(), world.clock(CORES[0]));
            for _ in 0..seconds * 200 {
                world.step();
                connection.poll(&[], Waker::noop(), world.clock(CORES[0]));
                let count = connection.output().len();
                connection.sent(count);
            }
        };
        pass(&mut connection, command, 1);
        connection.handle_hang_up(Duration::from_secs(1));
        connection.handle_end();
        pass(&mut connection, "", 4);
        assert!(connection.is_finished(), "{command}");
    }
}

#[test]
fn a_pipeline_that_has_only_yielded_its_turn_does_not_run_on_late() {
    let mut world = World::with(Config { commands_per_poll_max: 1, ..Config::default() }, &[]);
    let (mut connections, mut other) =
        ((0..16).map(|_| world.connection(FIELD)).collect_vec(), world.connection(FIELD));
    for input in [&b"PING\nPING\n"[..], b""] {
        connections.iter_mut().for_each(|connection| _ = connection.poll(input, Waker::noop(), world.clock(FIELD)));
        for _ in 0..6 {
            world.sleep(Duration::from_millis(500));
            other.poll(b"PING\n", Waker::noop(), world.clock(FIELD));
        }
    }
    assert!(connections[15].output().starts_with(b"+PONG\r\n-OVERLOAD"));
}

#[test]
fn a_glance_runs_nothing_and_refuses_what_is_too_late() {
    let mut world = World::new();
    let mut connections = (0..16).map(|_| world.connection(FIELD)).collect_vec();
    for input in [&b"INCR {own}\n"[..], b"", b"", b"", b""] {
        assert!(connections.iter_mut().all(|connection| connection.output().is_empty()));
        connections.iter_mut().for_each(|it| _ = it.glance(input, Waker::noop(), world.clock(FIELD)));
        world.sleep(Duration::from_millis(575));
    }
    assert!(connections.iter_mut().all(|connection| connection.output().starts_with(b"-OVERLOAD")));
    assert_eq!(world.run_at(FIELD, "GET {own}"), "nil");
}

#[test]
fn a_home_with_costly_requests_sends_its_first_answers_before_it_runs_the_rest() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world.hold(home, TaskKind::Home, true);
    world.send(client, &repeated("INCR k", 100));
    world.pass(STEP * 4);
    let mut requests = world.take_requests(home, FIELD);
    world[home].surroundings.turn_clock.lock().0 = Duration::from_millis(5);
    let again_at = requests.poll(Waker::noop(), world.clock(home));
    world[home].surroundings.turn_clock.lock().0 = Duration::ZERO;
    assert!(again_at.is_some_and(|at| at < world.clock(home).uptime + Duration::from_millis(50)));
    assert_eq!(world.run_at(home, "GET k"), "2");
}

#[test]
fn a_flood_that_is_forwarded_is_refused_as_overload_and_nothing_of_it_is_uncertain() {
    for (connections, depth, held_steps) in [(8, 100, 0), (32, 500, 0), (16, 100, 40)] {
        let (mut world, pair) = (World::new(), if held_steps > 0 { "INCRBY k 0; INCR k" } else { "GET k; INCR k" });
        let ([home, _], clients) = (world.homes("k"), (0..connections).map(|_| world.connect(FIELD)).collect_vec());
        assert_eq!(world.run_at(FIELD, "SET k 0"), "OK");
        // Requests are also held for a moment by a new home, which lacks the old one's last writes.
        let hold = world[home].replica.hold_writes();
        clients.iter().for_each(|client| world.send(*client, &repeated(pair, depth)));
        world.pass(STEP * held_steps);
        drop(hold);
        world[home].surroundings.turn_clock.lock().0 = Duration::from_millis(2);
        let replies = clients.iter().map(|client| world.receive(*client, 2 * depth)).join("; ");
        let errors = replies.split("; ").filter(|reply| reply.starts_with('-')).unique().collect_vec();
        assert_eq!(errors, ["-OVERLOAD"], "with {connections} connections");
        let saved = replies.split("; ").skip(1).step_by(2).filter(|reply| !reply.starts_with('-')).count();
        assert_eq!(world.run_at(FIELD, "GET k"), saved.to_string());
    }
}

#[test]
fn a_store_that_holds_up_other_cells_writes_counts_as_lag_and_a_hold_does_not() {
    let mut world = World::new();
    world.set_unwritten_bytes_max(4096);
    let ([home, _], client) = (world.homes("{t}"), world.connect(FIELD));
    world.restart(home);
    let is_awaited = |world: &World| world[home].service.is_store_awaited(world.clock(home));
    let hold = world[home].replica.hold_writes();
    world.send(client, "INCR {t}");
    world.pass(STEP * 40);
    assert!(!is_awaited(&world));
    drop(hold);
    assert_eq!(world.receive(client, 1), "1");
    world.stick_disk(home, true);
    world.send(client, &(0..100).map(|key| format!("SET {{t}}{key} {key:0>500}")).join(";"));
    world.pass(STEP * 40);
    assert!(is_awaited(&world));
}

#[test]
fn an_operators_command_is_refused_only_behind_another_refusal() {
    for (commands, replies) in
        [("MESH READS LOCAL; PING", "OK -OVERLOAD"), ("PING; MESH READS LOCAL", "-OVERLOAD -OVERLOAD")]
    {
        let (mut world, client) = overload_until_due(&format!("PING; {commands}"));
        assert_eq!(after_pings(&world.receive(client, 442)), format!("PONG {replies}"));
    }
}

#[test]
fn pipelines_that_have_waited_for_a_ships_link_are_no_overload() {
    let mut world = World::meshed(2);
    world.return_with("SET {own}k 1");
    let ([home, _], wait) = (world.homes("{own}k"), Duration::from_millis(2300));
    CORES.into_iter().for_each(|core| world.hold_fetches(FIELD, core, wait));
    let clients = (0..16).map(|_| world.connect(home)).collect_vec();
    let pipeline = format!("MESH READS STRICT; GET {{own}}k; {}", repeated("PING", 3000));
    clients.iter().for_each(|client| world.send(*client, &pipeline));
    world.pass(wait - STEP * 10);
    assert_eq!(world.take(clients[0]), "OK");
    clients.iter().for_each(|client| assert!(!world.receive(*client, 3001).contains("OVERLOAD")));
}

#[test]
fn a_request_whose_time_has_gone_on_a_silent_home_is_no_overload_at_the_next() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET k"), "nil");
    [first, second].into_iter().for_each(|home| world.hold(home, TaskKind::Home, true));
    world.send(client, "GET k");
    world.pass(Duration::from_millis(2200));
    world.tell_link_down(FIELD, first);
    world.pass(Duration::from_millis(300));
    world.hold(second, TaskKind::Home, false);
    assert_eq!(world.receive(client, 1), "-BEHIND");
}
