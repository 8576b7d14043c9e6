//! A cell that stops answers the pipelines that have begun, since their clients would send them again whole.

use std::task::Waker;

use crate::world::{FIELD, STEP, World};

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

#[test]
#[should_panic(expected = "closed in mid-pipeline")]
fn a_stop_answers_all_of_a_long_pipeline_that_is_slow_to_arrive() {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"CLIENT SETINFO LIB-NAME redis-py\n", Waker::noop(), world.clock(FIELD));
    world[FIELD].service.begin_stop();
    let mut parts = vec!["INCR {own}k\n".repeat(200); 80];
    for step in 0..700 {
        let part = parts.pop_if(|_| step % 4 == 0 && connection.wants_input()).unwrap_or_default();
        connection.poll(part.as_bytes(), Waker::noop(), world.clock(FIELD));
        world.step();
        let count = connection.output().len();
        connection.sent(count);
        assert!(parts.is_empty() || !connection.is_finished(), "closed in mid-pipeline");
    }
}
