//! A leader does not serve a key that it leads, and forwards its cluster clients' writes to a home that then dies.
//!
//! These are known bugs: see `journal/bugs/leaders-1-a-forwarded-write-has-one-copy.md`.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, World};

const SECOND: Duration = Duration::from_secs(1);
const FILLING: [TaskKind; 2] = [TaskKind::Receive, TaskKind::Fill];

/// Increments a new key while sync stands still, and kills the home that has run that. The next leader may refuse, but not forget.
fn outlive_the_writer(mut world: World, leader: &str, key: &str) {
    others(leader).into_iter().for_each(|home| world.hold(home, TaskKind::Send, true));
    let reply = run_at_cluster_port(&mut world, leader, &format!("INCR {key}"));
    if reply != "1" {
        return assert!(["-BEHIND", "-MOVED", "-UNCERTAIN"].contains(&&*reply), "{reply}");
    }
    let has_it = |home: &&str| world.run_at(home, &format!("MESH READS LOCAL; GET {key}")) == "OK; 1";
    let writer = others(leader).into_iter().filter(has_it).exactly_one().unwrap();
    world.crash(writer);
    FILLING.into_iter().for_each(|kind| world.hold(leader, kind, false));
    others(writer).into_iter().for_each(|home| world.hold(home, TaskKind::Send, false));
    world.pass(SECOND * 10);
    let next = leader_among(&mut world, &others(writer), "{t}none");
    let read = run_at_cluster_port(&mut world, next, &format!("GET {key}"));
    assert!(read == "1" || read == "-BEHIND", "an answered write is missing: {read}");
}

#[test]
#[should_panic(expected = "an answered write is missing")]
fn a_write_to_the_far_part_of_a_split_tag_outlives_its_home() {
    let mut world = World::meshed(2);
    let (key, at) = ("{t}k", Position::of(b"{t}k"));
    world.command(Change::Split { slot: world.slot_of(key), at });
    world.pass(SECOND * 5);
    world.map = world.sim.map.clone();
    let leader = leader_among(&mut world, &CORES, key);
    let is_home = |cell: &&str| world.map.range_at(at).active_homes().any(|home| *home == (*cell).into());
    let to = CORES.into_iter().find(|cell| !is_home(cell)).unwrap().into();
    world.command(Change::Move { slot: world.slot_of(key), from: leader.into(), to });
    world.pass(SECOND * 30);
    leader_among(&mut world, &[leader], key);
    outlive_the_writer(world, leader, key);
}

#[test]
#[should_panic(expected = "an answered write is missing")]
fn a_write_at_a_leader_that_is_catching_up_outlives_its_home() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{t}none");
    let backup = world[leader].disk.copy();
    assert_eq!(world.run_at(leader, "SET {t}later 1; WAIT 2 0"), "OK; 2");
    // A home that has had cluster clients itself sends carbons, which no reply here waits for.
    world.pass(SECOND * 60);
    world.reboot_on(leader, backup);
    FILLING.into_iter().for_each(|kind| world.hold(leader, kind, true));
    leader_among(&mut world, &[leader], "{t}none");
    outlive_the_writer(world, leader, "{t}k");
}
