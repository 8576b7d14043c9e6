//! What becomes of a `WATCH` that is refused.

use std::time::Duration;

use cellmesh_map::Change;

use crate::leaders::{leader_among, run_at_cluster_port};
use crate::world::{CORES, FIELD, World, core_besides};

const UNRELATED: &str = "MULTI; INCR {own}n; EXEC";

#[test]
fn a_refused_watch_that_its_client_has_waited_for_leaves_the_next_transaction_alone() {
    let mut world = World::new();
    world.isolate(FIELD);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py"), "OK");
    assert_eq!(world.run(client, "WATCH far"), "-NOREPLICA");
    assert_eq!(world.run(client, UNRELATED), "OK; QUEUED; [1]");
    assert_eq!(world.run(client, "WATCH {own}n far"), "-NOREPLICA");
    assert_eq!(world.run(client, &format!("WATCH {{own}}n; {UNRELATED}")), "OK; OK; QUEUED; [2]");
}

#[test]
fn a_transaction_that_counts_on_a_refused_watch_runs_nothing() {
    let mut world = World::new();
    world.isolate(FIELD);
    let cases: [&[&str]; 4] = [
        &["WATCH far", UNRELATED],
        &["WATCH far; MULTI; INCR {own}n; EXEC"],
        &["WATCH far; GET {own}n", UNRELATED],
        &["WATCH {own}n", "WATCH far", UNRELATED],
    ];
    for pipelines in cases {
        let client = world.connect(FIELD);
        // Only a library with a pool is known to wait for the reply to its `WATCH`.
        (pipelines[0] != "WATCH far").then(|| world.run(client, "CLIENT SETINFO LIB-NAME redis-py"));
        pipelines.iter().for_each(|pipeline| _ = world.run(client, pipeline));
        assert_eq!(world.run_at(FIELD, "GET {own}n"), "nil", "{pipelines:?}");
    }
}

#[test]
fn a_cluster_port_runs_no_transaction_that_came_with_a_refused_watch() {
    let mut world = World::meshed(2);
    let leader = leader_among(&mut world, &CORES, "k");
    let far = world.key_where(|key| !world.homes(key).contains(&leader));
    for watch in [format!("WATCH {far}"), format!("WATCH k {far}"), format!("WATCH k; WATCH {far}")] {
        run_at_cluster_port(&mut world, leader, &format!("{watch}; MULTI; INCR k; EXEC"));
        assert_eq!(run_at_cluster_port(&mut world, leader, "GET k"), "nil", "{watch}");
    }
    let client = world.connect_to_cluster_port(leader);
    assert_eq!(world.run(client, &format!("WATCH {far}; GET {far}")), "-MOVED; -MOVED");
    assert_eq!(world.run(client, "MULTI; INCR k; EXEC"), "OK; QUEUED; [1]");
    let apart = world.run(client, &format!("WATCH k; MULTI; INCR {far}; EXEC"));
    assert_eq!(apart, "OK; OK; -CROSSSLOT; -EXECABORT");
}

#[test]
fn a_transaction_whose_watched_key_has_a_new_leader_is_not_sent_there() {
    let mut world = World::meshed(2);
    let leader = leader_among(&mut world, &CORES, "k");
    let [early, late, with_token] = [(); 3].map(|()| world.connect_to_cluster_port(leader));
    assert_eq!(world.run(early, "WATCH k; MULTI; INCR k"), "OK; OK; QUEUED");
    assert_eq!([late, with_token].map(|client| world.run(client, "WATCH k")), ["OK"; 2]);
    let to = core_besides(world.homes("k")).into();
    world.command(Change::Move { slot: world.slot_of("k"), from: leader.into(), to });
    world.pass(Duration::from_secs(30));
    assert_eq!(world.run(early, "EXEC"), "nil");
    assert_eq!(world.run(late, "MULTI; INCR k; INCR k; EXEC"), "OK; QUEUED; QUEUED; nil");
    assert_eq!(world.run(with_token, "MULTI; INCR k; MESH ONCE t EXEC"), "OK; QUEUED; -EXECABORT");
    assert_eq!(world.run(late, "MULTI; INCR k; EXEC"), "OK; -MOVED; -EXECABORT");
}
