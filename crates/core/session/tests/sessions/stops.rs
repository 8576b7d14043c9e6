//! A cell that stops answers the pipelines that have begun, since their clients would send them again whole.

use std::task::Waker;

use crate::world::{CORES, FIELD, STEP, World};

#[test]
fn a_stop_ends_a_wait_and_answers_the_rest_of_its_pipeline() {
    for wait in ["WAIT 1 0", "MESH CHANGES 0 MATCH {own}none* BLOCK 0"] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        world.send(client, &format!("INCR {{own}}k; {wait}; INCR {{own}}k"));
        world.pass(STEP * 100);
        assert_eq!(world.take(client), "1");
        world[FIELD].service.begin_stop();
        while !world[FIELD].service.may_stop() {
            world.step();
        }
        let replies = world.take(client);
        assert!(replies.ends_with("; 2") && !replies.starts_with('-'), "{wait}: {replies}");
    }
}

#[test]
fn a_stop_answers_all_of_a_pipeline_that_is_slow_to_arrive() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py; INCR {own}k"), "OK; 1");
    world[FIELD].service.begin_stop();
    for _ in 0..100 {
        world.send(client, "INCR {own}k");
        world.pass(STEP * 4);
    }
    world.pass(STEP * 100);
    assert_eq!(world.take(client), Vec::from_iter((2..=101).map(|count| count.to_string())).join("; "));
    assert!(world.is_closed(client));
}

/// Sends `parts` of a pipeline to a stopping cell, `gap` steps apart. Each increments `key`, which may be padded,
/// `per_part` times. Checks that each gets a reply and that the stored sum fits them, and returns how many were refused.
fn refusals_at_a_stop(key: &str, parts: usize, per_part: usize, gap: usize) -> usize {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"CLIENT SETINFO LIB-NAME redis-py\n", Waker::noop(), world.clock(FIELD));
    world[FIELD].service.begin_stop();
    let (mut unsent, mut replies) = (vec![format!("INCR {key}\n").repeat(per_part); parts], Vec::new());
    for step in 0..parts * gap + 700 {
        let part = unsent.pop_if(|_| step % gap == 0 && connection.wants_input()).unwrap_or_default();
        connection.poll(part.as_bytes(), Waker::noop(), world.clock(FIELD));
        world.step();
        let output = connection.output();
        let count = output.len();
        replies.extend_from_slice(output);
        connection.sent(count);
        assert!(unsent.is_empty() || !connection.is_finished(), "closed in mid-pipeline");
    }
    let replies = String::from_utf8(replies).unwrap();
    let (sums, refusals) = (replies.matches("\n:").count(), replies.matches("\n-BEHIND").count());
    assert!(connection.is_finished() && replies.ends_with("\r\n"));
    assert_eq!(sums + refusals, parts * per_part, "{key}, {gap}");
    let key = key.trim_end();
    let home = if key == "k" { world.homes(key)[0] } else { FIELD };
    drop(connection);
    if home == FIELD {
        world.restart(FIELD);
    }
    assert_eq!(world.run_at(home, &format!("GET {key}")), sums.to_string());
    refusals
}

#[test]
fn a_stop_answers_all_of_a_long_pipeline_that_is_slow_to_arrive() {
    assert_eq!(refusals_at_a_stop("{own}k", 80, 200, 4), 0);
    for key in ["{own}k", "k"].map(|key| format!("{key:20}")) {
        assert_eq!(refusals_at_a_stop(&key, 40, 100, 4), 0);
        // This outlasts the time in which writes may start, and has gaps as after a lost packet.
        assert!(refusals_at_a_stop(&key, 40, 100, 50) > 0);
    }
}

#[test]
fn a_stop_answers_all_of_a_pipeline_with_a_gap_of_up_to_two_seconds() {
    for gap in [100, 390] {
        assert_eq!(refusals_at_a_stop("{own}k", 2, 100, gap), 0);
    }
}

/// No cell can tell a longer gap from the end. See `journal/bugs/sess-4-clean-stop-doubles-a-pipeline.md`.
#[test]
fn a_stop_answers_what_has_come_and_closes_a_connection_that_then_stays_silent() {
    assert_eq!(refusals_at_a_stop("{own}k", 1, 100, 1), 0);
}

#[test]
fn a_stop_answers_a_pipeline_that_waits_for_a_change_of_the_map() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    world.muted.extend(CORES);
    world.send(client, "INCR {own}k; MESH BALANCE OFF; INCR {own}k");
    world.pass(STEP * 10);
    world[FIELD].service.begin_stop();
    while !world[FIELD].service.may_stop() {
        world.step();
    }
    assert_eq!(world.take(client), "1; -UNCERTAIN; 2");
}

#[test]
fn a_stop_refuses_the_part_of_a_pipeline_that_a_link_is_too_slow_for() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py; INCR k"), "OK; 1");
    world.send(client, &Vec::from_iter((0..12).map(|token| format!("MESH ONCE t{token} INCR k; GET k"))).join(";"));
    world[FIELD].service.begin_stop();
    for _ in 0..7 {
        CORES.into_iter().for_each(|home| world.hold_answers(home, FIELD, STEP * 90));
        world.pass(STEP * 92);
    }
    assert!(world[FIELD].service.may_stop());
    assert_eq!(world.take(client).split(';').count(), 24);
}

#[test]
fn a_stop_sees_progress_while_replies_are_read() {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"CLIENT SETINFO LIB-NAME redis-py\nPING\n", Waker::noop(), world.clock(FIELD));
    world[FIELD].service.begin_stop();
    world.pass(STEP * 100);
    for _ in 0..10 {
        connection.poll(&[], Waker::noop(), world.clock(FIELD));
        let before = world[FIELD].service.parting_progress();
        assert!(!connection.output().is_empty());
        connection.sent(1);
        assert!(world[FIELD].service.parting_progress() > before);
    }
}

#[test]
fn a_stop_waits_until_the_socket_of_ioredis_is_closed() {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"CLIENT SETINFO LIB-NAME ioredis\n", Waker::noop(), world.clock(FIELD));
    world[FIELD].service.begin_stop();
    while !connection.is_finished() {
        world.step();
        connection.poll(&[], Waker::noop(), world.clock(FIELD));
        let count = connection.output().len();
        connection.sent(count);
    }
    assert!(!world[FIELD].service.may_stop());
    drop(connection);
    assert!(world[FIELD].service.may_stop());
}

#[test]
fn a_stop_keeps_the_last_reply_from_go_redis_only_for_a_moment() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME go-redis"), "OK");
    world.send(client, &["INCR {own}k"; 100].join(";"));
    world[FIELD].service.begin_stop();
    world.pass(STEP * 100);
    assert!(world.take(client).ends_with("; 100") && world.is_closed(client));
}
