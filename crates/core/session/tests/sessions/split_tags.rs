//! Pops in a hash tag that a slot's border has parted.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_forward::succession_at;
use cellmesh_map::Change;
use cellmesh_sim::TaskKind;

use crate::world::{CORES, FIELD, World};

const MOMENT: Duration = Duration::from_millis(200);

/// Gives a world in which `{q}queue` and `{q}job` lie in two slots, and the queue's leader.
fn split_world() -> (World, String) {
    let mut world = World::meshed(3);
    let [queue, job] = [&b"{q}queue"[..], b"{q}job"].map(Position::of);
    world.command(Change::Split { slot: world.slot_of("{q}queue"), at: queue.max(job) });
    world.pass(MOMENT * 25);
    let leader = succession_at(&world.map, queue)[0].to_string();
    (world, leader)
}

#[test]
fn who_has_popped_does_not_wait_in_the_other_part_for_writes_that_were_never_made_there() {
    for cell in CORES.into_iter().chain([FIELD]) {
        let (mut world, _) = split_world();
        let worker = world.connect(cell);
        assert_eq!(world.run(worker, "SET {q}job queued; RPUSH {q}queue next next"), "OK; 2");
        for _ in 0..2 {
            assert_eq!(world.run(worker, "LPOP {q}queue"), "next");
            world.send(worker, "GET {q}job");
            world.pass(MOMENT);
            assert_eq!(world.take(worker), "queued", "at {cell}");
        }
    }
}

#[test]
fn who_has_popped_waits_in_the_other_part_for_a_job_that_is_on_its_way() {
    let (mut world, leader) = split_world();
    let cell = CORES.into_iter().find(|cell| *cell != leader).unwrap();
    world.hold(cell, TaskKind::Receive, true);
    assert_eq!(world.run_at(&leader, "SET {q}job queued; RPUSH {q}queue next"), "OK; 1");
    let worker = world.connect(cell);
    assert_eq!(world.run(worker, "LPOP {q}queue"), "next");
    world.send(worker, "GET {q}job");
    world.pass(MOMENT * 2);
    world.hold(cell, TaskKind::Receive, false);
    assert_eq!(world.receive(worker, 1), "queued");
}
