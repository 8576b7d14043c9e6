//! A cell that is offered more than it can run.

use std::task::Waker;
use std::time::Duration;

use cellmesh_session::{Config, Connection};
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
    for start in ["MULTI; INCR {own}n; INCR {own}n", "PING; PING; MULTI", "PING; PING; WATCH {own}n"] {
        let (mut world, client) = overload_until_due(start);
        assert!(world.receive(client, 442).ends_with("-OVERLOAD"));
        world.pass(Duration::from_secs(10));
        assert_eq!(world.run(client, "INCR {own}n"), "-OVERLOAD", "{start}");
        assert_eq!(world.run(client, "EXEC; GET {own}n"), "-OVERLOAD; nil", "{start}");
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
    let mut connections = (0..16).map(|_| world.connection(FIELD)).collect_vec();
    for input in [&b"PING\nPING\n"[..], b""] {
        connections.iter_mut().for_each(|connection| _ = connection.poll(input, Waker::noop(), world.clock(FIELD)));
        world.sleep(Duration::from_secs(3));
    }
    assert!(connections[15].output().starts_with(b"+PONG\r\n-OVERLOAD"));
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
