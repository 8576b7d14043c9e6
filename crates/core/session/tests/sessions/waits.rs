//! How long a pipeline waits for a range that no replica is current for.

use std::time::Duration;

use cellmesh_map::Change;
use itertools::Itertools;

use crate::world::{Client, FIELD, STEP, World};

/// A session whose cell has begun to hold `{new}k`, and lacks the session's own write to it.
fn session_ahead_of_its_cell(world: &mut World) -> Client {
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "INCR {new}k"), "1");
    world.map.apply(&Change::Hold(FIELD.into(), "{new}".parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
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
    let (client, hold) = (world.connect(home), world.cells[home].replica.hold_writes());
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
