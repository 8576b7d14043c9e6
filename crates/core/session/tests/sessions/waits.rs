//! How long a pipeline waits, whatever it waits for.

use std::task::Waker;
use std::time::Duration;

use cellmesh_map::Change;
use cellmesh_mesh::View;
use cellmesh_session::Connection;
use itertools::Itertools;

use crate::world::{Client, FIELD, STEP, World};

/// What go-redis gives a whole pipeline.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

/// A session whose cell has begun to hold `{new}k`, and lacks the session's own write to it. The one home that has that serves nothing.
fn session_ahead_of_its_cell(world: &mut World) -> Client {
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "INCR {new}k"), "1");
    world.map.apply(&Change::Hold(FIELD.into(), "{new}".parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
    let [home, _] = world.homes("{new}k");
    world.tell_view(home, View { map: Some(world.map.clone().into()), ..View::empty(home.into()) });
    client
}

#[test]
fn a_pipeline_waits_once_for_a_range_and_a_retry_waits_anew() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("{new}k"), session_ahead_of_its_cell(&mut world));
    // A write with a token starts only when all before it have ended.
    let pipeline = (0..4).map(|token| format!("GET {{new}}k; MESH ONCE t{token} INCR {{new}}k")).join(";");
    world.send(client, &format!("{pipeline}; INCR other"));
    world.pass(world.config.forward.wait_max + STEP * 100);
    assert_eq!(world.take(client), "-BEHIND; ".repeat(8) + "1");

    world.send(client, "INCR {new}k");
    world.pass(world.config.forward.wait_max / 2);
    world.replicate(home, FIELD);
    assert_eq!(world.receive(client, 1), "2");
}

#[test]
fn a_pipeline_of_commands_over_several_ranges_waits_once() {
    let mut world = World::new();
    let client = session_ahead_of_its_cell(&mut world);
    world.send(client, &["COPY {new}k {own}k"; 3].join(";"));
    world.pass(world.config.forward.wait_max + STEP * 100);
    assert_eq!(world.take(client), "-BEHIND; -BEHIND; -BEHIND");
}

#[test]
fn a_command_that_is_late_in_a_long_pipeline_has_its_whole_wait() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("{new}k"), session_ahead_of_its_cell(&mut world));
    world.send(client, "WAIT 5 10000; INCR {new}k");
    assert_eq!(world.receive(client, 1), "0");
    world.pass(world.config.forward.wait_max / 2);
    world.replicate(home, FIELD);
    assert_eq!(world.receive(client, 1), "2");
}

#[test]
fn a_handshake_that_was_held_up_does_not_stretch_every_later_wait() {
    let mut world = World::new();
    world.isolate(FIELD);
    world.handshake = Duration::from_secs(5);
    world.rejoin(FIELD);
    let client = session_ahead_of_its_cell(&mut world);
    world.send(client, "GET {new}k");
    world.pass(world.config.forward.wait_max + Duration::from_secs(4) + STEP * 10);
    assert_eq!(world.take(client), "-BEHIND");
}

#[test]
fn a_home_that_holds_its_writers_back_refuses_a_pipeline_at_the_deadline() {
    let mut world = World::new();
    let [home, _] = world.homes("k");
    let (client, hold) = (world.connect(home), world[home].replica.hold_writes());
    world.send(client, "INCR k; MULTI; INCR k; EXEC; GET k");
    world.pass(world.config.forward.wait_max + STEP * 10);
    assert_eq!(world.take(client), "-BEHIND; OK; QUEUED; -BEHIND; nil");
    drop(hold);
    assert_eq!(world.run(client, "INCR k"), "1");
}

#[test]
fn a_question_that_wait_has_left_unanswered_holds_up_no_later_command() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    world.muted.extend(crate::world::CORES);
    assert_eq!(world.run(client, "INCR {own}k; WAIT 1 100"), "1; 0");
    world.muted.clear();
    world.send(client, "MESH ONCE t INCR k");
    world.pass(STEP * 20);
    assert_eq!(world.take(client), "1");
}

/// Gives the connection only the turns that it asks for, while the rest of its cell stands still, until it has output.
fn first_output(world: &mut World, connection: &mut Connection, mut turn_at: Option<Duration>) -> String {
    while connection.output().is_empty() {
        world.sleep(turn_at.expect("a reply is owed, and no alarm is set").saturating_sub(world.clock(FIELD).uptime));
        // It wakes itself between the steps of a command.
        (0..8).for_each(|_| turn_at = connection.poll(&[], Waker::noop(), world.clock(FIELD)));
    }
    let output = String::from_utf8_lossy(connection.output()).into_owned();
    connection.sent(output.len());
    output.lines().map(|line| line.split(' ').next().unwrap()).join(" ")
}

#[test]
fn a_connection_answers_in_time_though_no_other_thread_runs() {
    let mut world = World::new();
    let (mut connection, sent_at) = (world.connection(FIELD), world.clock(FIELD).uptime);
    let turn_at =
        connection.poll(b"INCR k\nGET j\nPING\nMESH ONCE t INCR k\nDBSIZE\n", Waker::noop(), world.clock(FIELD));
    assert_eq!(first_output(&mut world, &mut connection, turn_at), "-UNCERTAIN -BEHIND +PONG -BEHIND -BEHIND");
    assert!(world.clock(FIELD).uptime < sent_at + CLIENT_TIMEOUT);
    // What comes late is taken for no other reply.
    connection.poll(b"INCR other\n", Waker::noop(), world.clock(FIELD));
    world.pass(STEP * 20);
    connection.poll(&[], Waker::noop(), world.clock(FIELD));
    world.step();
    assert_eq!(connection.output(), b":1\r\n");
}

#[test]
fn a_write_that_is_forwarded_only_as_its_wait_ends_still_has_a_deadline() {
    let mut world = World::new();
    let _hold = world[FIELD].replica.hold_writes();
    let (mut connection, sent_at) = (world.connection(FIELD), world.clock(FIELD).uptime);
    connection.poll(b"INCR {own}k\n", Waker::noop(), world.clock(FIELD));
    world.sleep(world.config.forward.wait_max);
    world.map.apply(&Change::Release(FIELD.into(), "{own}".parse().unwrap())).unwrap();
    world.tell_map(FIELD);
    let turn_at = connection.poll(&[], Waker::noop(), world.clock(FIELD));
    assert_eq!(first_output(&mut world, &mut connection, turn_at), "-UNCERTAIN");
    assert!(world.clock(FIELD).uptime < sent_at + CLIENT_TIMEOUT);
}

/// Sends a pipeline whose first wait ends after two seconds and whose second never does. Returns the replies in time.
fn wait_twice(library: &str, first: &str) -> String {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("{new}k"), session_ahead_of_its_cell(&mut world));
    assert_eq!(world.run(client, &format!("CLIENT SETINFO LIB-NAME {library}")), "OK");
    world.send(client, &format!("{first}; GET {{new}}k; GET k"));
    world.muted.extend(crate::world::CORES);
    world.pass(Duration::from_secs(2));
    world.replicate(home, FIELD);
    world.pass(CLIENT_TIMEOUT - Duration::from_secs(2) - STEP);
    world.take(client)
}

#[test]
fn the_waits_of_a_pipeline_add_up_only_if_no_write_is_then_sent_again() {
    assert_eq!(wait_twice("go-redis(,go1.22)", "INCR {own}k"), "1; 1; -BEHIND");
    assert_eq!(wait_twice("redis-py", "INCR {own}k"), "1; 1");
    assert_eq!(wait_twice("go-redis(,go1.22)", "GET {own}k"), "nil; 1");
}

#[test]
fn a_stalled_disk_costs_only_the_replies_that_rest_on_it() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET {own}j saved; SET j far"), "OK; OK");
    world.stick_disk(FIELD, true);
    world.send(client, "INCR {own}k; GET j; MULTI; INCR {own}k; EXEC; GET {own}k; GET {own}j; MESH ONCE t INCR far");
    world.pass(CLIENT_TIMEOUT - STEP);
    assert_eq!(world.take(client), "-UNCERTAIN; far; OK; QUEUED; -UNCERTAIN; -BEHIND; saved; -BEHIND");
    assert_eq!(world.run(client, "GET {own}j"), "saved");
    world.stick_disk(FIELD, false);
    assert_eq!(world.run(client, "GET {own}k; GET far"), "2; nil");
}

#[test]
fn a_waiting_write_never_starts_however_soon_its_client_hangs_up() {
    for cell in [None, Some(FIELD)] {
        let mut world = World::new();
        let [home, _] = world.homes("k");
        let (mut connection, hold) = (world.connection(cell.unwrap_or(home)), world[home].replica.hold_writes());
        connection.poll(b"INCR k\nMESH ONCE t INCR k\n", Waker::noop(), world.clock(FIELD));
        let mut pass = |world: &mut World, hangs_up: bool| {
            hangs_up.then(|| connection.handle_end());
            for _ in 0..6 {
                world.step();
                connection.poll(&[], Waker::noop(), world.clock(FIELD));
            }
        };
        pass(&mut world, false);
        pass(&mut world, true);
        drop(hold);
        pass(&mut world, false);
        assert_eq!(world.run_at(home, "GET k"), "nil");
    }
}
