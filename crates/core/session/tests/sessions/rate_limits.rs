//! `INCR`, and `EXPIRE` if that gave 1, at several cells.

use std::time::Duration;

use cellmesh_map::Change;
use cellmesh_sim::SimLane;
use itertools::iproduct;

use crate::world::{CORES, FIELD, STEP, World, core_besides};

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

const FORMS: [(&str, &str); 5] = [
    ("EXPIRE KEY 20", "1"),
    ("PEXPIRE KEY 20000 NX", "1"),
    ("MESH ONCE KEY EXPIRE KEY 20", "1"),
    ("MULTI; EXPIRE KEY 20; EXEC", "OK; QUEUED; [1]"),
    ("INCRBY KEY 0; INCRBY KEY 0; INCRBY KEY 0; EXPIRE KEY 20", ""),
];

#[test]
fn a_counter_keeps_the_deadline_that_its_first_writer_gave_it() {
    for copies in [2, 3] {
        let (mut world, mut keys) = (World::meshed(copies), Vec::new());
        // The other cells count from a little before the deadline is set until after that is answered.
        for (first, (form, expected), lead, count) in iproduct!(CORES, FORMS, [0, 3], [1, 12]) {
            let key = format!("hits{}", keys.len());
            assert_eq!(world.run_at(first, &format!("INCR {key}")), "1");
            world.pass(SECOND / 2);
            let (setter, others) = (world.connect(first), CORES.map(|cell| world.connect(cell)));
            for step in 0..count.max(lead + 1) {
                others.iter().filter(|_| step < count).for_each(|client| world.send(*client, &format!("INCR {key}")));
                if step == lead {
                    world.send(setter, &form.replace("KEY", &key));
                }
                world.step();
            }
            let (began_at, reply) = (world.sim.now, world.receive(setter, form.split(';').count()));
            assert!(reply.ends_with(expected) && !reply.contains('-'), "{reply}");
            assert!(world.sim.now <= began_at + STEP * 20, "{form} took {:?}", world.sim.now - began_at);
            keys.push(key);
        }
        world.pass(SECOND * 22);
        for (cell, key) in iproduct!(CORES, &keys) {
            assert_eq!(world.run_at(cell, &format!("GET {key}")), "nil", "{key} has no deadline at {cell}");
        }
    }
}

/// Each way to count, with each way to set a deadline after it.
const LIMITS: [(&str, &str); 6] = [
    ("INCR KEY", "EXPIRE KEY 20"),
    ("INCR KEY", "GETEX KEY EX 20"),
    ("INCRBYFLOAT KEY 1", "MESH ONCE KEY getex KEY PX 20000"),
    ("HINCRBY KEY hits 1", "EXPIRE KEY 20"),
    ("HINCRBYFLOAT KEY hits 1", "MULTI; HSET KEY plan free; PEXPIRE KEY 20000; EXEC"),
    ("ZINCRBY KEY 1 hits", "EXPIRE KEY 20 NX"),
];

/// One cell counts 1. All count again as it sets the deadline, and once more when that is answered.
fn race(world: &mut World, first: &str, key: &str, (count, end): (&str, &str), meanwhile: impl FnOnce(&mut World)) {
    let (count, end) = (count.replace("KEY", key), end.replace("KEY", key));
    assert_eq!(world.run_at(first, &count), "1");
    world.pass(SECOND / 2);
    let (setter, others) = (world.connect(first), CORES.map(|cell| world.connect(cell)));
    meanwhile(world);
    world.send(setter, &end);
    others.iter().for_each(|client| world.send(*client, &count));
    assert!(!world.receive(setter, end.split(';').count()).contains('-'));
    others.iter().for_each(|client| world.send(*client, &count));
    others.iter().for_each(|client| assert!(!world.receive(*client, 2).contains('-')));
}

#[track_caller]
fn assert_all_end(world: &mut World, mut keys: Vec<String>) {
    world.pass(SECOND * 22);
    keys.retain(|key| CORES.map(|cell| world.run_at(cell, &format!("EXISTS {key}"))) != ["0"; 3]);
    assert_eq!(keys, [""; 0], "these have no deadline");
}

#[test]
fn so_does_a_field_or_a_score_and_a_deadline_that_getex_sets() {
    let (mut world, mut keys) = (World::meshed(3), Vec::new());
    for (first, limit) in iproduct!(CORES, LIMITS) {
        keys.push(format!("hits{}", keys.len()));
        race(&mut world, first, &keys[keys.len() - 1], limit, |_| ());
    }
    assert_all_end(&mut world, keys);
}

#[test]
fn a_counter_keeps_its_deadline_at_each_moment_of_a_move() {
    let (mut world, mut keys) = (World::meshed(2), Vec::new());
    iproduct!(CORES, CORES).filter(|(one, other)| one != other).for_each(|(one, other)| world.delay(one, other, STEP));
    for (lead, role) in iproduct!(0..24, 0..3) {
        let (slot, homes) = (world.slot_of("{far}"), world.homes("{far}"));
        let (from, to) = (homes[lead % 2], core_besides(homes));
        keys.push(format!("{{far}}hits{}", keys.len()));
        race(&mut world, [homes[0], homes[1], to][role], &keys[keys.len() - 1], LIMITS[0], |world| {
            world.command(Change::Move { slot, from: from.into(), to: to.into() });
            world.pass(STEP * lead as u32);
        });
        world.pass(SECOND * 3);
    }
    assert_all_end(&mut world, keys);
}

#[test]
fn a_counter_keeps_its_deadline_while_no_frame_crosses_between_its_homes() {
    let (mut world, key) = (World::meshed(2), "{far}hits");
    let homes = world.homes(key);
    let [first, second] = homes.map(|home| world.sim.index_of(&home.into()));
    race(&mut world, homes[0], key, LIMITS[0], |world| {
        let until = world.sim.now + SECOND * 15;
        for (home, from, to) in [(homes[0], first, second), (homes[1], second, first)] {
            world.sim.hold_back(from, to, &[SimLane::SyncBulk], until);
            world.run_at(home, &format!("SET {{far}}{home} 1"));
        }
        world.pass(SECOND * 5);
    });
    assert_all_end(&mut world, vec![key.into()]);
}

/// What each depot shows of a counter that one has given this life, while another counted.
fn left_by_a_life_that_is_shorter_than_the_wait(life_ms: u32) -> [String; 3] {
    let mut world = World::meshed(2);
    let [first, second] = world.homes("{far}");
    assert_eq!(world.run_at(first, "INCR {far}hits"), "1");
    world.pass(SECOND);
    world.delay(first, second, SECOND / 10);
    world.delay(second, first, SECOND / 10);
    let other = world.connect(second);
    world.send(other, "INCR {far}hits");
    assert_eq!(world.run_at(first, &format!("PEXPIRE {{far}}hits {life_ms}")), "1");
    assert_eq!(world.receive(other, 1), "2");
    world.pass(SECOND * 2);
    CORES.map(|cell| world.run_at(cell, "GET {far}hits"))
}

#[test]
fn a_deadline_in_the_past_is_a_deletion_which_an_unseen_increment_outlives() {
    assert_eq!(left_by_a_life_that_is_shorter_than_the_wait(0), ["1"; 3]);
}

/// A known bug: see `journal/bugs/open-clients-12-a-short-rate-limit-never-ends.md`.
#[test]
#[should_panic(expected = "the counter has no deadline")]
fn a_life_that_is_shorter_than_the_wait_ends_too() {
    assert_eq!(left_by_a_life_that_is_shorter_than_the_wait(1), ["nil"; 3], "the counter has no deadline");
}

#[test]
fn an_increment_that_follows_such_a_life_stays_though_it_comes_before_the_reply() {
    let mut world = World::meshed(3);
    let [first, second, ..] = CORES;
    world.delay(first, second, SECOND / 10);
    world.delay(second, first, SECOND / 10);
    let mut fresh_count = 0;
    for pause_ms in (10..200).step_by(10) {
        let key = format!("{{own}}hits{pause_ms}");
        assert_eq!(world.run_at(first, &format!("INCR {key}")), "1");
        world.pass(SECOND);
        let setter = world.connect(first);
        world.send(setter, &format!("PEXPIRE {key} 1"));
        world.pass(Duration::from_millis(pause_ms));
        let is_fresh = world.run_at(second, &format!("INCRBY {key} 7")) == "7";
        assert_eq!(world.receive(setter, 1), "1");
        world.pass(SECOND * 2);
        if is_fresh {
            fresh_count += 1;
            assert_eq!(CORES.map(|cell| world.run_at(cell, &format!("GET {key}"))), ["7"; 3], "after {pause_ms} ms");
        }
    }
    assert!(fresh_count > 0);
}

/// A known bug: see `journal/bugs/open-clients-12-a-short-rate-limit-never-ends.md`.
#[test]
#[should_panic(expected = "the counter has no deadline")]
fn such_a_life_ends_though_a_third_request_comes_before_the_claim() {
    let mut world = World::meshed(2);
    let [first, second] = world.homes("{far}");
    assert_eq!(world.run_at(first, "INCR {far}hits"), "1");
    world.pass(SECOND);
    world.delay(first, second, SECOND / 10);
    world.delay(second, first, SECOND / 10);
    let (setter, other) = (world.connect(first), world.connect(second));
    world.send(other, "INCR {far}hits");
    world.send(setter, "PEXPIRE {far}hits 1");
    world.pass(SECOND * 3 / 20);
    assert_eq!((world.take(other), world.take(setter)), ("2".into(), "".into()));
    let third = world.run(other, "INCR {far}hits");
    if third == "1" {
        assert_eq!(world.run(other, "PEXPIRE {far}hits 1"), "1");
    }
    assert_eq!(world.receive(setter, 1), "1");
    world.pass(SECOND * 2);
    let left = CORES.map(|cell| world.run_at(cell, "GET {far}hits"));
    assert_eq!(left, ["nil"; 3], "the counter has no deadline, and its last request got {third}");
}

#[test]
fn work_that_sets_no_deadline_ends_no_increment_by_an_earlier_life() {
    let counters = [("INCRBY KEY", "GET KEY"), ("HINCRBY KEY hits", "HGET KEY hits")];
    let idle = ["EXPIRE KEY 100 XX", "EXPIRE KEY 100 GT", "EXPIRE KEY soon", "GETEX KEY"];
    let mut world = World::meshed(3);
    for (number, ((count, read), idle, adds_own)) in iproduct!(counters, idle, [false, true]).enumerate() {
        let on_key = |text: &str| text.replace("KEY", &format!("{{own}}hits{number}"));
        let [first, second, ..] = CORES;
        assert_eq!(world.run_at(first, &on_key(&format!("{count} 1; PEXPIRE KEY 300"))), "1; 1");
        world.pass(SECOND);
        assert_eq!(world.run_at(second, &on_key(&format!("{count} 100"))), "100");
        world.pass(SECOND);
        let write = if adds_own { format!("{count} 1") } else { "INCR {own}other".into() };
        world.run_at(first, &on_key(&format!("MULTI; {write}; {idle}; EXEC")));
        world.pass(SECOND);
        let sum = if adds_own { "101" } else { "100" };
        assert_eq!(CORES.map(|cell| world.run_at(cell, &on_key(read))), [sum; 3], "{write}; {idle}");
    }
}

#[test]
fn a_counter_keeps_a_deadline_if_several_depots_have_counted_its_first() {
    let (mut world, mut keys) = (World::meshed(3), Vec::new());
    for (first, second, third) in iproduct!([0, 8], [0, 1, 2, 3, 5, 8, 20], [0, 2, 6, 21]) {
        let (key, clients) = (format!("hits{}", keys.len()), CORES.map(|cell| [(); 2].map(|()| world.connect(cell))));
        clients.iter().for_each(|[setter, _]| world.send(*setter, &format!("INCR {key}")));
        for step in 0..=first.max(second).max(third) {
            for ([setter, other], due) in clients.into_iter().zip([first, second, third]) {
                if step == due {
                    world.send(setter, &format!("EXPIRE {key} 20"));
                }
                world.send(other, &format!("INCR {key}"));
            }
            world.step();
        }
        clients.into_iter().for_each(|[setter, _]| assert_eq!(world.receive(setter, 2), "1; 1"));
        keys.push(key);
    }
    world.pass(SECOND * 22);
    keys.retain(|key| CORES.map(|cell| world.run_at(cell, &format!("GET {key}"))) != ["nil"; 3]);
    assert_eq!(keys, [""; 0], "these have no deadline");
}

#[test]
fn a_first_deadline_is_not_refused_beside_a_silent_home_whose_increment_outlives_it() {
    let homes @ [first, second] = World::meshed(2).homes("{own}");
    for (cell, pause) in iproduct!([first, core_besides(homes)], [SECOND * 2, SECOND * 10]) {
        let mut world = World::meshed(2);
        world.cut(second, &[core_besides(homes), FIELD]);
        world.pass(SECOND * 10);
        assert_eq!(world.run_at(cell, "INCR {own}hits"), "1");
        world.pass(SECOND);
        world.cut(second, &[first, core_besides(homes), FIELD]);
        assert_eq!(world.run_at(second, "INCR {own}hits"), "2");
        let began_at = world.sim.now;
        assert_eq!(world.run_at(cell, "EXPIRE {own}hits 20"), "1");
        assert!(world.sim.now < began_at + SECOND * 3 / 4);
        world.pass(pause);
        world.cut(second, &[]);
        world.pass(SECOND * 30);
        assert_eq!(CORES.map(|cell| world.run_at(cell, "GET {own}hits")), ["1"; 3]);
    }
}

#[test]
fn what_a_linked_home_was_told_to_keep_outlives_the_deadline() {
    for (command, left) in
        [("PERSIST {own}hits", "2"), ("SET {own}hits 7; INCR {own}hits", "8"), ("DEL {own}hits; INCR {own}hits", "1")]
    {
        let mut world = World::meshed(2);
        let [first, second] = world.homes("{own}");
        assert_eq!(world.run_at(first, "INCR {own}hits"), "1");
        world.pass(SECOND);
        let other = world.connect(second);
        world.send(other, &format!("INCR {{own}}hits; {command}"));
        assert_eq!(world.run_at(first, "EXPIRE {own}hits 20"), "1");
        world.pass(SECOND * 22);
        assert_eq!(CORES.map(|cell| world.run_at(cell, "GET {own}hits")), [left; 3], "{command}");
    }
}

#[test]
fn a_pipeline_of_first_deadlines_shares_its_round_trip_and_a_later_deadline_waits_for_none() {
    let mut world = World::meshed(3);
    let pipeline = Vec::from_iter((0..200).map(|key| format!("INCR k{key}; EXPIRE k{key} 20"))).join(";");
    for steps_max in [20, 4] {
        let began_at = world.sim.now;
        assert!(!world.run_at("a", &pipeline).contains('-'));
        assert!(world.sim.now <= began_at + STEP * steps_max, "{:?}", world.sim.now - began_at);
    }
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
