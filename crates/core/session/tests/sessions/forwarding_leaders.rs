//! A leader does not serve a key that it leads, and forwards its cluster clients' writes to a home that then dies.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_sim::TaskKind;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, World};

const SECOND: Duration = Duration::from_secs(1);
const FILLING: [TaskKind; 2] = [TaskKind::Receive, TaskKind::Fill];

/// Shows a new key as 1 while sync stands still, and kills the home that has written it. The next leader may refuse, but not forget.
fn outlive_the_writer(mut world: World, leader: &str, key: &str, show: impl FnOnce(&mut World) -> String) {
    others(leader).into_iter().for_each(|home| world.hold(home, TaskKind::Send, true));
    let reply = show(&mut world);
    assert!(reply.trim_end_matches(']').ends_with('1'), "late sync has cost a reply: {reply}");
    let has_it = |home: &&str| world.run_at(home, &format!("MESH READS LOCAL; GET {key}")) == "OK; 1";
    // A script is a decision, which reaches a second home without sync.
    let writer = others(leader).into_iter().find(has_it).unwrap();
    world.crash(writer);
    FILLING.into_iter().for_each(|kind| world.hold(leader, kind, false));
    others(writer).into_iter().for_each(|home| world.hold(home, TaskKind::Send, false));
    world.pass(SECOND * 10);
    let next = leader_among(&mut world, &others(writer), "{t}none");
    let read = run_at_cluster_port(&mut world, next, &format!("GET {key}"));
    assert!(read == "1" || read == "-BEHIND", "an answered write is missing: {read}");
}

/// The leader of `{t}k` is no home of it.
fn with_a_split_tag() -> (World, &'static str) {
    split_and_move(|leader, _| leader)
}

/// Moves the part of `{t}` that has `{t}k` away from one of its homes, given the leader and the other. Returns the leader.
fn split_and_move(choose: impl Fn(&'static str, &'static str) -> &'static str) -> (World, &'static str) {
    let mut world = World::meshed(2);
    let (key, at) = ("{t}k", Position::of(b"{t}k"));
    world.command(Change::Split { slot: world.slot_of(key), at });
    world.pass(SECOND * 5);
    world.map = world.sim.map.clone();
    let leader = leader_among(&mut world, &CORES, key);
    let is_home = |cell: &&str| world.map.range_at(at).active_homes().any(|home| *home == (*cell).into());
    let to = CORES.into_iter().find(|cell| !is_home(cell)).unwrap().into();
    let from = choose(leader, others(leader).into_iter().find(is_home).unwrap()).into();
    world.command(Change::Move { slot: world.slot_of(key), from, to });
    world.pass(SECOND * 30);
    leader_among(&mut world, &[leader], key);
    (world, leader)
}

#[test]
fn a_write_to_the_far_part_of_a_split_tag_outlives_its_home() {
    for write in ["INCR {t}k", "MULTI; INCR {t}k; EXEC", r#"EVAL "return redis.call('INCR', KEYS[1])" 1 {t}k"#] {
        let (world, leader) = with_a_split_tag();
        outlive_the_writer(world, leader, "{t}k", |world| run_at_cluster_port(world, leader, write));
    }
}

#[test]
fn a_write_that_a_forwarded_read_has_shown_outlives_its_home() {
    let (world, leader) = with_a_split_tag();
    outlive_the_writer(world, leader, "{t}k", |world| {
        // Only a home that has had a cluster client's request keeps track of its writes.
        run_at_cluster_port(world, leader, "GET {t}k");
        assert_eq!(world.run_at(leader, "INCR {t}k"), "1");
        run_at_cluster_port(world, leader, "GET {t}k")
    });
}

#[test]
fn a_forwarded_write_is_read_from_the_next_home() {
    let (mut world, leader) = with_a_split_tag();
    assert_eq!(run_at_cluster_port(&mut world, leader, "INCR {t}k; INCR {t}k"), "1; 2");
    for home in others(leader) {
        let count = run_at_cluster_port(&mut world, leader, "INCR {t}k");
        world.crash(home);
        world.pass(SECOND * 10);
        let next = leader_among(&mut world, &others(home), "{t}k");
        assert_eq!(run_at_cluster_port(&mut world, next, "GET {t}k"), count);
        world.reboot_on(home, world[home].disk.copy());
        world.pass(SECOND * 10);
        leader_among(&mut world, &[leader], "{t}k");
    }
}

#[test]
fn a_new_leader_that_is_no_home_of_a_key_passes_over_no_write_that_is_only_in_a_carbon() {
    let (mut world, old) = split_and_move(|_, other| other);
    run_at_cluster_port(&mut world, old, "GET {t}k");
    world.pass(SECOND);
    world.hold(old, TaskKind::Send, true);
    assert_eq!(run_at_cluster_port(&mut world, old, "INCR {t}k"), "1");
    let keeper = others(old).into_iter().find(|home| world[*home].replica.has_carbons()).unwrap();
    world.hold(keeper, TaskKind::MergeStaged, true);
    world.crash(old);
    world.pass(SECOND * 10);
    let new = leader_among(&mut world, &others(old), "{t}none");
    assert_ne!(new, keeper);
    for _ in 0..3 {
        assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k; INCR {t}k"), "-BEHIND; -BEHIND");
        world.pass(SECOND * 2);
    }
    world.hold(keeper, TaskKind::MergeStaged, false);
    world.pass(SECOND * 2);
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "1");
}

#[test]
fn a_home_that_reaches_only_the_leader_takes_its_writes() {
    let (mut world, leader) = with_a_split_tag();
    others(leader).into_iter().skip(1).for_each(|home| world.crash(home));
    world.pass(SECOND * 10);
    leader_among(&mut world, &[leader], "{t}k");
    assert_eq!(run_at_cluster_port(&mut world, leader, "INCR {t}k"), "1");
}

#[test]
fn a_write_at_a_leader_that_is_catching_up_outlives_its_home() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{t}none");
    let backup = world[leader].disk.copy();
    assert_eq!(world.run_at(leader, "SET {t}later 1; WAIT 2 0"), "OK; 2");
    // A home that has had cluster clients itself sends carbons, which would hide a reply that came too soon.
    world.pass(SECOND * 60);
    world.reboot_on(leader, backup);
    FILLING.into_iter().for_each(|kind| world.hold(leader, kind, true));
    leader_among(&mut world, &[leader], "{t}none");
    outlive_the_writer(world, leader, "{t}k", |world| run_at_cluster_port(world, leader, "INCR {t}k"));
}
