//! Pops in a hash tag that a slot's border has parted for a while.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_forward::succession_at;
use cellmesh_map::Change;

use crate::world::{CORES, FIELD, World};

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
