//! A cluster client's queries, scans and pages of changes while leaders change.

use std::time::Duration;

use cellmesh_mesh::Fleet;
use cellmesh_sim::TaskKind;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::queries::world_with_index;
use crate::world::{CORES, FIELD, World};

const SECOND: Duration = Duration::from_secs(1);
const QUERY: &str = "FT.SEARCH lots *";
const SCAN: &str = "SCAN 0 MATCH {t}*";

/// A depot takes over when its first cluster client comes, and must then get what the other homes have.
pub fn let_all_take_over(world: &mut World) {
    CORES.into_iter().for_each(|cell| assert!(!run_at_cluster_port(world, cell, "DBSIZE").starts_with('-')));
}

/// Every depot has `{t}k` with a weight of 1. Also gives its leader.
fn world_with_lot() -> (World, &'static str) {
    let mut world = world_with_index(3, "ON HASH PREFIX 1 {t} SCHEMA kg NUMERIC");
    let leader = leader_among(&mut world, &CORES, "{t}k");
    assert_eq!(run_at_cluster_port(&mut world, leader, "HSET {t}k kg 1; WAIT 2 0"), "1; 2");
    (world, leader)
}

/// Kills the lot's leader. Gives the next, whose scans cover the lot from now on.
fn scan_in_place_of(world: &mut World, leader: &'static str) -> &'static str {
    world.crash(leader);
    let heir = leader_among(world, &others(leader), "{t}k");
    assert_eq!(run_at_cluster_port(world, heir, SCAN), "[0 [{t}k]]");
    heir
}

#[test]
fn a_leader_that_has_been_replaced_answers_no_walk_from_its_own_replica() {
    let (mut world, old) = world_with_lot();
    world.cut(old, &others(old));
    others(old).into_iter().for_each(|other| world.tell_link_down(other, old));
    let new = leader_among(&mut world, &others(old), "{t}k");
    assert_eq!(run_at_cluster_port(&mut world, new, "HSET {t}k kg 2"), "0");
    let clients = [QUERY, "MESH CHANGES 0 MATCH {t}*", "MESH CONFLICTS CURSOR 0 MATCH {t}*"].map(|walk| {
        let client = world.connect_to_cluster_port(old);
        world.send(client, walk);
        client
    });
    world.pass(SECOND);
    assert_eq!(clients.map(|client| world.take(client)), [""; 3]);
}

#[test]
fn a_walk_waits_at_any_cell_until_the_next_leader_has_what_the_last_has_answered() {
    let (mut world, old) = world_with_lot();
    others(old).into_iter().for_each(|other| world.hold(other, TaskKind::Receive, true));
    assert_eq!(run_at_cluster_port(&mut world, old, "DEL {t}k; HSET {t}new kg 2"), "1; 1");
    world[old].service.begin_stop();
    world.pass(SECOND / 10);
    let mut clients = Vec::new();
    for (cell, walk) in itertools::iproduct!(others(old), [QUERY, "MESH CHANGES 0 MATCH {t}n*"]) {
        let client = world.connect_to_cluster_port(cell);
        world.send(client, walk);
        clients.push(client);
    }
    world.pass(SECOND * 3 / 2);
    others(old).into_iter().for_each(|other| world.hold(other, TaskKind::Receive, false));
    for client in clients {
        let reply = world.receive(client, 1);
        assert!(reply.contains("{t}new") && !reply.contains("{t}k"), "{reply}");
    }
}

#[test]
fn a_walk_turns_to_the_next_leader_if_the_one_that_its_cell_names_has_gone() {
    for walk in [SCAN, "MESH CHANGES 0 MATCH {t}*"] {
        let (mut world, old) = world_with_lot();
        let heir = scan_in_place_of(&mut world, old);
        world.start_meshed(old);
        let client = world.connect_to_cluster_port(heir);
        assert!(world.run(client, walk).contains("{t}k"));
        // Each of the others still hears that the third has a link to it.
        world.tell_fleets();
        world.crash(old);
        world.send(client, walk);
        world.pass(SECOND);
        others(old).into_iter().for_each(|cell| world[cell].service.handle_fleet(&Fleet::default(), world.clock(cell)));
        let reply = world.receive(client, 1);
        assert!(reply.contains("{t}k"), "{reply}");
    }
}

#[test]
fn a_leader_that_is_still_catching_up_forwards_the_steps_of_another_cells_walk() {
    let (mut world, leader) = world_with_lot();
    let heir = scan_in_place_of(&mut world, leader);
    assert_eq!(run_at_cluster_port(&mut world, heir, "HSET {t}new kg 2"), "1");
    world.hold(leader, TaskKind::Receive, true);
    world.start_meshed_apart(leader, &[]);
    world.pass(SECOND * 2);
    assert_eq!(leader_among(&mut world, &CORES, "{t}k"), leader);
    for walk in [QUERY, SCAN, "MESH CHANGES 0 MATCH {t}*"] {
        let reply = run_at_cluster_port(&mut world, heir, walk);
        assert!(reply.contains("{t}new"), "{walk}: {reply}");
    }
}

#[test]
fn a_query_is_no_older_than_what_a_dead_leader_had_read_ahead_of_a_backlog() {
    let mut world = world_with_index(3, "ON HASH PREFIX 1 {own} SCHEMA kg NUMERIC");
    let old = leader_among(&mut world, &CORES, "{own}k");
    world.cut(FIELD, &CORES);
    world.pass(SECOND * 15);
    world.run_at(FIELD, "HSET {own}k kg 2");
    world.cut(FIELD, &others(old));
    world.pass_behind_backlog(SECOND * 20);
    assert_eq!(run_at_cluster_port(&mut world, old, "MESH READS STRICT; HGET {own}k kg"), "OK; 2");
    world.cut(FIELD, &[]);
    world.crash(old);
    world.pass_behind_backlog(SECOND * 3);
    for cell in others(old) {
        let client = world.connect_to_cluster_port(cell);
        world.send(client, QUERY);
        world.pass_behind_backlog(SECOND * 6);
        let reply = world.take(client);
        assert!(["[1 {own}k [kg 2]]", "-BEHIND", "-NOTREADY"].contains(&&*reply), "{reply}");
    }
}
