//! What libraries conclude from one reply or message about writes that came before it. All these are known bugs.

use std::time::Duration;

use crate::world::World;

/// See `journal/bugs/found-tclients-1-a-message-overtakes-its-write.md`.
#[test]
#[should_panic(expected = "it got neither the message nor the result")]
fn who_subscribes_and_then_reads_gets_a_transactions_message_or_its_write() {
    let mut world = World::new();
    let [first, second] = world.homes("result");
    assert!(world.run_at(first, "MULTI; SET result done; PUBLISH result done; EXEC").ends_with("[OK 0]"));
    world.pass(Duration::from_millis(50));
    let listener = world.connect(second);
    world.run(listener, "SUBSCRIBE result");
    let read = world.run_at(second, "GET result");
    world.replicate(first, second);
    world.pass(Duration::from_secs(1));
    assert!(read != "nil" || !world.take(listener).is_empty(), "it got neither the message nor the result");
}

/// See `journal/bugs/found-tclients-4-an-id-comes-before-its-job.md`.
#[test]
#[should_panic(expected = "the job of a popped id is missing")]
fn who_has_popped_an_id_finds_the_job_of_the_same_transaction() {
    for leader in [0, 1] {
        let mut world = World::new();
        let homes = world.homes("{rq}");
        world.run_at(homes[leader], "MULTI; HSET {rq}job state queued; RPUSH {rq}queue job; EXEC");
        let replies = world.run_at(homes[1 - leader], "LPOP {rq}queue; HGET {rq}job state");
        assert_ne!(replies, "job; nil", "the job of a popped id is missing");
    }
}

/// See `journal/bugs/found-tclients-7-a-rate-limit-loses-its-deadline.md`.
#[test]
#[should_panic(expected = "the counter has no deadline")]
fn a_counter_keeps_the_deadline_that_its_first_writer_gave_it() {
    let mut world = World::new();
    let [first, second] = world.homes("hits");
    assert_eq!(world.run_at(first, "INCR hits"), "1");
    world.replicate(first, second);
    assert_eq!(world.run_at(first, "EXPIRE hits 60"), "1");
    assert_eq!(world.run_at(second, "INCR hits"), "2");
    world.replicate(second, first);
    world.sleep(Duration::from_secs(61));
    assert_ne!(world.run_at(first, "TTL hits"), "-1", "the counter has no deadline");
}
