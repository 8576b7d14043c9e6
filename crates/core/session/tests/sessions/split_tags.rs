//! Pops in a hash tag that a slot's border has parted for a while.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_forward::succession_at;
use cellmesh_map::Change;

use itertools::Itertools;

use crate::causes::{homes_in_order, read_before_sync};
use crate::world::{CORES, FIELD, World, core_besides};

const MOMENT: Duration = Duration::from_millis(200);

#[test]
fn who_has_popped_does_not_wait_at_other_keys_for_writes_that_were_never_made_there() {
    for cell in CORES.into_iter().chain([FIELD]) {
        let mut world = World::meshed(3);
        let [queue, job] = [&b"{q}queue"[..], b"{q}job"].map(Position::of);
        world.command(Change::Split { slot: world.slot_of("{q}queue"), at: queue.max(job) });
        world.pass(MOMENT * 25);
        assert_eq!(world.run_at("a", "SET {q}job queued"), "OK");
        CORES.into_iter().for_each(|home| _ = world.run_at(home, "RPUSH {q}queue next"));
        world.pass(MOMENT * 5);
        world.command(Change::Join(queue));
        world.pass(MOMENT * 5);
        assert_eq!(succession_at(&world.map, queue), succession_at(&world.map, job));
        let worker = world.connect(cell);
        assert_eq!(world.run(worker, "LPOP {q}queue"), "next");
        world.send(worker, "GET {q}job");
        world.pass(MOMENT);
        assert_eq!(world.take(worker), "queued", "at {cell}");
    }
}

const QUEUES: [(&str, &str); 4] = [
    ("RPUSH {q}queue next", "LPOP {q}queue"),
    ("ZADD {q}queue 1 next", "ZPOPMIN {q}queue"),
    ("SADD {q}queue next", "SPOP {q}queue"),
    ("XGROUP CREATE {q}queue g 0 MKSTREAM; XADD {q}queue * id next", "XREADGROUP GROUP g one STREAMS {q}queue >"),
];

/// A slot's border lies between `{q}queue` and `{q}job`. With `moves`, the queue's leader is no home of the job.
fn world_with_a_split_tag(moves: bool) -> World {
    let mut world = World::new();
    let at = Position::of(b"{q}queue").max(Position::of(b"{q}job"));
    world.map.apply(&Change::Split { slot: world.slot_of("{q}queue"), at }).unwrap();
    if moves {
        let homes @ [from, _] = homes_in_order(&world, "{q}queue");
        let change = Change::Move { slot: world.slot_of("{q}job"), from: from.into(), to: core_besides(homes).into() };
        world.map.apply(&change).unwrap();
        world.activate_all();
    }
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.tell_map(cell));
    world.pass(MOMENT * 10);
    world
}

#[test]
fn who_has_popped_an_id_finds_its_job_in_the_other_part() {
    for ((push, pop), index, to) in itertools::iproduct!(QUEUES, [0, 1], CORES.into_iter().chain([FIELD])) {
        let mut world = world_with_a_split_tag(false);
        let homes = homes_in_order(&world, "{q}queue");
        world.run_at(homes[index], "SET {q}job queued");
        push.split(';').for_each(|command| _ = world.run_at(homes[0], command));
        assert!(world.run_at(to, pop).contains("next"));
        assert_eq!(read_before_sync(&mut world, (to, "GET {q}job"), &homes), "queued", "{pop} at {to}");
    }
}

#[test]
fn a_read_in_the_other_part_is_refused_while_a_home_may_have_the_job_and_goes_on_once_that_is_out_of_reach() {
    let mut world = world_with_a_split_tag(false);
    let [leader, other] = homes_in_order(&world, "{q}queue");
    world.run_at(other, "SET {q}job queued");
    assert_eq!(world.run_at(leader, "ZADD {q}queue 1 next; ZPOPMIN {q}queue"), "1; [next 1]");
    world.hold_answers(other, leader, MOMENT * 100);
    assert_eq!(world.run_at(leader, "GET {q}job"), "-BEHIND");
    world.crash(other);
    assert_eq!(world.run_at(leader, "GET {q}job"), "nil");
}

#[test]
fn an_id_does_not_pass_the_job_before_it_in_a_pipeline() {
    for pushes in [1, 3].map(|count| vec!["ZADD {q}queue 1 next"; count].into_iter().join("; ")) {
        let mut world = world_with_a_split_tag(true);
        let [leader, _] = homes_in_order(&world, "{q}queue");
        let producer = world.connect(leader);
        world.run(producer, "GET {q}job; DEL {q}queue; DEL {q}queue");
        CORES.into_iter().filter(|it| *it != leader).for_each(|home| world.delay(leader, home, MOMENT));
        world.send(producer, &format!("SET {{q}}job queued; {pushes}"));
        world.pass(MOMENT / 4);
        assert_eq!(world.run_at(leader, "ZCARD {q}queue"), "0");
        assert!(world.receive(producer, 1 + pushes.split(';').count()).starts_with("OK; 1"));
    }
}
