//! `INCR`, and `EXPIRE` if that gave 1, at several cells.

use std::time::Duration;

use crate::world::{FIELD, World};

const SECOND: Duration = Duration::from_secs(1);

fn exchange(world: &mut World, [one, other]: [&str; 2]) {
    world.replicate(one, other);
    world.replicate(other, one);
}

/// The second cell counts after the first has, and before it has the deadline.
fn count_across_a_deadline(world: &mut World, [first, second]: [&str; 2]) {
    assert_eq!(world.run_at(first, "INCR {own}hits"), "1");
    world.replicate(first, second);
    assert_eq!(world.run_at(first, "EXPIRE {own}hits 20"), "1");
    assert_eq!(world.run_at(second, "INCR {own}hits"), "2");
}

fn after_the_deadline(world: &mut World, cells: [&str; 2]) -> [String; 2] {
    exchange(world, cells);
    world.pass(SECOND * 21);
    exchange(world, cells);
    cells.map(|cell| world.run_at(cell, "GET {own}hits"))
}

/// See `journal/bugs/found-tclients-7-a-rate-limit-loses-its-deadline.md`.
#[test]
#[should_panic(expected = "the counter has no deadline")]
fn a_counter_keeps_the_deadline_that_its_first_writer_gave_it() {
    let mut world = World::new();
    let homes = world.homes("{own}");
    count_across_a_deadline(&mut world, homes);
    assert_eq!(after_the_deadline(&mut world, homes), ["nil"; 2], "the counter has no deadline");
}

#[test]
fn expire_nx_after_each_increment_ends_one_that_has_outlived_a_deadline() {
    let [first, second] = World::new().homes("{own}");
    for cells in [[first, second], [first, FIELD]] {
        let mut world = World::new();
        count_across_a_deadline(&mut world, cells);
        assert_eq!(after_the_deadline(&mut world, cells), ["1"; 2]);
        assert_eq!(world.run_at(first, "INCR {own}hits; EXPIRE {own}hits 20 NX"), "2; 1");
        assert_eq!(after_the_deadline(&mut world, cells), ["nil"; 2]);
    }
}
