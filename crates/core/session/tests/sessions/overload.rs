//! Cells that are short of processor time, so that their answers are late although no link ends.

use std::time::Duration;

use crate::world::{FIELD, World};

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

/// A known bug: see `journal/bugs/overload-2-uncertain-with-no-link-lost.md`.
#[test]
#[should_panic(expected = "its answer would have come in time")]
fn a_forwarded_write_outwaits_a_short_silence_of_its_home() {
    let mut world = World::new();
    let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
    world.hold_answers(first, FIELD, Duration::from_millis(1500));
    world.send(client, "INCR k");
    world.pass(Duration::from_secs(1));
    stall(&mut world, first, true);
    world.pass(Duration::from_millis(400));
    stall(&mut world, first, false);
    assert_eq!(world.receive(client, 1), "1", "its answer would have come in time");
}
