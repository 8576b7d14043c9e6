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

/// A world whose first links have been up for a while.
fn calm_world() -> World {
    let mut world = World::new();
    world.pass(SECOND);
    world
}

#[test]
fn a_counter_keeps_the_deadline_that_its_first_writer_gave_it() {
    let mut world = calm_world();
    let [one, other] = world.homes("{own}");
    for homes in [[one, other], [other, one], [other, one], [one, other]] {
        count_across_a_deadline(&mut world, homes);
        world.replicate(homes[1], homes[0]);
        world.pass(SECOND);
        assert_eq!(world.run_at(homes[1], "INCR {own}hits"), "3");
        assert_eq!(after_the_deadline(&mut world, homes), ["nil"; 2]);
    }
}

#[test]
fn an_increment_keeps_a_deadline_that_a_second_first_writer_sets_again() {
    let mut world = calm_world();
    let homes @ [one, other] = world.homes("{own}");
    world.run_at(one, "INCR {own}hits; EXPIRE {own}hits 20");
    world.replicate(one, other);
    assert_eq!([world.run_at(other, "INCR {own}hits"), world.run_at(one, "EXPIRE {own}hits 20")], ["2", "1"]);
    assert_eq!(after_the_deadline(&mut world, homes), ["nil"; 2]);
}

#[test]
fn the_increment_of_a_ship_or_of_a_depot_that_was_apart_outlives_the_deadline() {
    let [first, second] = World::new().homes("{own}");
    type Fault = fn(&mut World, &'static str);
    let faults: [(_, Fault); 3] = [
        (FIELD, |_, _| {}),
        (second, |world, _| world.pass(SECOND * 4)),
        (second, |world, cell| {
            world.isolate(cell);
            world.rejoin(cell);
        }),
    ];
    for (number, (cell, fault)) in faults.into_iter().enumerate() {
        let mut world = calm_world();
        count_across_a_deadline(&mut world, [first, cell]);
        fault(&mut world, cell);
        assert_eq!(after_the_deadline(&mut world, [first, cell]), ["1"; 2], "case {number}");
    }
}

#[test]
fn what_a_linked_home_was_told_to_keep_outlives_the_deadline() {
    for (command, left) in
        [("PERSIST {own}hits", "2"), ("SET {own}hits 7; INCR {own}hits", "8"), ("DEL {own}hits; INCR {own}hits", "1")]
    {
        let mut world = calm_world();
        let homes = world.homes("{own}");
        count_across_a_deadline(&mut world, homes);
        world.run_at(homes[1], command);
        assert_eq!(after_the_deadline(&mut world, homes), [left; 2], "{command}");
    }
}
