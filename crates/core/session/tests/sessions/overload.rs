//! Cells that are short of processor time, so that their answers are late although no link ends.

use std::time::Duration;

use cellmesh_sim::TaskKind;

use crate::world::{CORES, FIELD, STEP, World};

fn stall(world: &mut World, home: &str, is_stalled: bool) {
    world[FIELD].service.handle_link_stall(&home.into(), is_stalled, world.clock(FIELD));
}

/// A known bug: see `journal/bugs/overload-1-late-reads-and-replies.md`.
#[test]
#[should_panic(expected = "the second home was sound")]
fn a_read_goes_round_a_paused_home_although_every_step_is_slow() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET k"), "nil");
    world.hold_answers(first, FIELD, Duration::from_secs(10));
    world.send(client, "GET k");
    world.pass(Duration::from_millis(1500));
    world.delay(second, FIELD, Duration::from_millis(1500));
    stall(&mut world, first, true);
    assert_eq!(world.receive(client, 1), "nil", "the second home was sound");
}

/// It cannot be told from a dead one. See `journal/bugs/overload-2-uncertain-with-no-link-lost.md`.
#[test]
fn a_write_to_a_home_that_falls_silent_without_warning_is_uncertain_at_once_and_counts_once() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    world.hold_answers(first, FIELD, Duration::from_millis(1500));
    world.send(client, "INCR k");
    world.pass(Duration::from_secs(1));
    stall(&mut world, first, true);
    world.pass(STEP * 2);
    assert_eq!(world.take(client), "-UNCERTAIN");
    world.pass(Duration::from_millis(400));
    stall(&mut world, first, false);
    world.pass(Duration::from_secs(1));
    world.replicate(first, second);
    assert_eq!([world.run(client, "GET k"), world.run_at(second, "GET k")], ["1", "1"]);
}

#[test]
fn a_forwarded_write_outwaits_a_short_silence_of_a_home_that_keeps_being_held_up() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    CORES.into_iter().for_each(|home| world[home].service.announce_lag(Duration::from_millis(200)));
    world.pass(STEP * 4);
    world.hold_answers(first, FIELD, Duration::from_millis(1500));
    world.send(client, "INCR k");
    world.pass(Duration::from_secs(1));
    stall(&mut world, first, true);
    world.pass(Duration::from_millis(400));
    stall(&mut world, first, false);
    assert_eq!(world.receive(client, 1), "1", "its answer would have come in time");
}

#[test]
fn a_write_that_was_waited_for_is_uncertain_as_soon_as_its_link_ends() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    CORES.into_iter().for_each(|home| world[home].service.announce_lag(Duration::from_millis(200)));
    world.pass(STEP * 4);
    world.muted.insert(first);
    world.send(client, "INCR k");
    world.pass(Duration::from_secs(1));
    stall(&mut world, first, true);
    world.pass(STEP * 4);
    assert_eq!(world.take(client), "");
    world.isolate(first);
    world.pass(STEP * 4);
    assert_eq!(world.take(client), "-UNCERTAIN");
}

#[test]
fn a_home_refuses_what_has_queued_until_it_is_late_and_all_behind_it() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world.hold(first, TaskKind::Home, true);
    world.send(client, "INCR k; GET k; INCR k");
    world.pass(Duration::from_millis(2500));
    world.hold(first, TaskKind::Home, false);
    assert_eq!(world.receive(client, 3), "-OVERLOAD; -OVERLOAD; -OVERLOAD");
    assert_eq!(world.run(client, "INCR k"), "2");
}

#[test]
fn a_homes_refusal_after_a_requests_wait_has_run_out_is_no_overload() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world.delay(FIELD, first, Duration::from_millis(50));
    world.hold(first, TaskKind::Home, true);
    world.send(client, "MULTI; GET k; EXEC; MULTI; INCR {own}k; EXEC");
    world.pass(Duration::from_millis(2610));
    world.hold(first, TaskKind::Home, false);
    assert_eq!(world.receive(client, 6), "OK; QUEUED; -BEHIND; OK; QUEUED; [1]");
}

#[test]
fn a_home_runs_a_request_that_has_queued_but_is_still_in_time() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world.hold(first, TaskKind::Home, true);
    world.send(client, "GET k; INCR k");
    world.pass(Duration::from_secs(2));
    world.hold(first, TaskKind::Home, false);
    assert_eq!(world.receive(client, 2), "1; 2");
}

#[test]
fn a_lagging_home_that_freezes_fails_only_the_write_that_was_on_its_way() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("{t}"), world.connect(FIELD));
    CORES.into_iter().for_each(|home| world[home].service.announce_lag(Duration::from_secs(3)));
    world.pass(STEP * 4);
    world.muted.insert(first);
    world.send(client, "INCR {t}sent; GET {t}read");
    world.pass(Duration::from_millis(750));
    stall(&mut world, first, true);
    world.send(client, "INCR {t}later; GET {t}later");
    assert_eq!(world.receive(client, 4), "-UNCERTAIN; nil; 1; 1");
}

/// A known bug: see `journal/bugs/overload-2-uncertain-with-no-link-lost.md`.
#[test]
#[should_panic(expected = "the home was given up")]
fn a_forwarded_write_outwaits_a_first_pause_of_one_second() {
    let mut world = World::meshed(2);
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    world.pause(first, Duration::from_secs(1));
    assert_eq!(world.run(client, "INCR k"), "2", "the home was given up");
}

/// A known bug: see `journal/bugs/overload-3-late-refusals.md`.
#[test]
#[should_panic(expected = "the home has begun it too late")]
fn a_home_that_is_short_of_processor_time_answers_a_forwarded_write_or_refuses_it() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "INCR k"), "1");
    // The write queues for 2 s, and the log's thread then waits a second for its turn.
    world.hold(first, TaskKind::Home, true);
    world.stick_disk(first, true);
    world.send(client, "INCR k");
    world.pass(Duration::from_secs(2));
    world.hold(first, TaskKind::Home, false);
    world.pass(Duration::from_secs(1));
    world.stick_disk(first, false);
    let reply = world.receive(client, 1);
    assert_ne!(reply, "-UNCERTAIN", "the home has begun it too late");
    assert!(["2", "-OVERLOAD"].contains(&reply.as_str()), "{reply}");
}
