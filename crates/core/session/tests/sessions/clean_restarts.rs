//! A restart by the runbook is no fault, so it fails no request while a home of the key is running.

use std::time::Duration;

use crate::leaders::{leader_among, run_at_cluster_port};
use crate::world::{CORES, FIELD, STEP, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_cell_that_has_just_started_waits_for_a_slow_first_dial() {
    for is_field in [true, false] {
        let mut world = World::new();
        let cell = if is_field { FIELD } else { core_besides(world.homes("k")) };
        world.start_unlinked(cell);
        let clients = ["GET k", "SET {k}lock 1 NX"].map(|command| {
            let client = world.connect(cell);
            world.send(client, command);
            client
        });
        world.pass(SECOND * 2);
        world.rejoin(cell);
        assert_eq!(clients.map(|client| world.receive(client, 1)), ["nil", "OK"]);
    }
}

#[test]
fn a_depot_whose_links_have_just_been_closed_waits_for_the_next() {
    let mut world = World::new();
    let depot = core_besides(world.homes("k"));
    let client = world.connect(depot);
    assert_eq!(world.run(client, "GET k"), "nil");
    for _ in 0..2 {
        world.pass(SECOND * 5);
        world.isolate(depot);
        world.send(client, "GET k");
        world.pass(SECOND / 5);
        world.rejoin(depot);
        assert_eq!(world.receive(client, 1), "nil");
    }
}

#[test]
fn a_cell_that_has_started_in_the_dark_soon_refuses_other_keys_at_once() {
    let mut world = World::new();
    world.start_unlinked(FIELD);
    assert_eq!(world.run_at(FIELD, "GET k; INCR {own}k"), "-NOREPLICA; 1");
    world.pass(SECOND * 2);
    let client = world.connect(FIELD);
    world.send(client, "GET k");
    world.pass(STEP * 2);
    assert_eq!(world.take(client), "-NOREPLICA");
}

#[test]
fn a_home_that_stops_serves_until_the_one_that_was_restarted_before_it_is_dialed_again() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(client, "GET k"), "nil");
    world.crash(first);
    assert_eq!(world.run(client, "INCR k"), "1");
    world.pass(SECOND * 5);
    world.start_unlinked(first);
    world[second].service.begin_stop();
    world.pass(SECOND / 2);
    assert_eq!(world.run(client, "INCR k"), "2");
    world.rejoin(first);
    world.replicate(second, first);
    world.pass(SECOND / 2);
    assert!(world[second].service.have_peers_parted());
    world.crash(second);
    assert_eq!(world.run(client, "INCR k"), "3");
}

#[test]
fn the_second_of_two_homes_answers_cluster_clients_as_soon_as_the_first_has_stopped() {
    for is_leader_stopped in [true, false] {
        let mut world = World::meshed(2);
        let leader = leader_among(&mut world, &CORES, "k");
        let other = world.homes("k").into_iter().find(|home| *home != leader).unwrap();
        let [stopped, stays] = if is_leader_stopped { [leader, other] } else { [other, leader] };
        assert_eq!(run_at_cluster_port(&mut world, leader, "INCR k"), "1");
        world[stopped].service.begin_stop();
        world.pass(SECOND / 2);
        world.crash(stopped);
        for sum in 2..12 {
            let began_at = world.clock(stays).uptime;
            assert_eq!(run_at_cluster_port(&mut world, stays, "INCR k"), sum.to_string());
            assert!(world.clock(stays).uptime < began_at + SECOND * 3 / 2);
            world.pass(SECOND / 2);
        }
    }
}

#[test]
fn only_a_transaction_over_two_tags_needs_their_common_home() {
    let mut world = World::new();
    let [first, common] = world.homes("k");
    let other = world.key_where(|key| world.homes(key).contains(&common) && !world.homes(key).contains(&first));
    world.crash(common);
    for cell in [first, core_besides([first, common]), FIELD] {
        let replies = world.run_at(cell, &format!("SET k 1; SET {other} 1; MSET k 2 {other} 2; MGET k {other}"));
        assert_eq!(replies, "OK; OK; OK; [2 2]");
        let replies = world.run_at(cell, &format!("MULTI; INCR k; INCR {other}; EXEC"));
        assert_eq!(replies, "OK; QUEUED; QUEUED; -NOREPLICA");
    }
}

#[test]
fn a_home_that_has_stopped_is_not_named_again_on_old_news_of_its_links() {
    let mut world = World::meshed(2);
    let stopped = leader_among(&mut world, &CORES, "k");
    let stays = world.homes("k").into_iter().find(|home| *home != stopped).unwrap();
    world.tell_fleets();
    world[stopped].service.begin_stop();
    world.pass(SECOND / 2);
    assert_eq!(run_at_cluster_port(&mut world, stays, "INCR k"), "1");
    world.crash(stopped);
    for sum in 2..12 {
        assert_eq!(run_at_cluster_port(&mut world, stays, "INCR k"), sum.to_string());
        world.pass(SECOND / 4);
    }
}

#[test]
fn a_far_ship_takes_a_lock_while_it_dials_a_leader_that_has_just_come_back() {
    let mut world = World::meshed(2);
    let leader = leader_among(&mut world, &CORES, "k");
    let other = world.homes("k").into_iter().find(|home| *home != leader).unwrap();
    world.link(FIELD, other);
    world.hold(FIELD, cellmesh_sim::TaskKind::Dial, true);
    world.cut(FIELD, &[leader]);
    world.tell_link_down(FIELD, leader);
    assert_eq!(world.run_at(FIELD, "SET {k}earlier 1 NX"), "OK");
    world.pass(SECOND * 20);
    assert_eq!(world.run_at(leader, "SET {k}second 1 NX"), "OK");
    for (one, another, delay) in [(FIELD, other, STEP * 60), (leader, other, STEP * 20)] {
        world.delay(one, another, delay);
        world.delay(another, one, delay);
    }
    assert_eq!(world.run_at(FIELD, "SET k 1 NX"), "OK", "it was sent back until it was late");
}
