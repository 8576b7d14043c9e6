//! What `WAIT` follows once the writes are old: across restarts, and after their disk is lost.

use std::sync::Arc;

use cellmesh_crdt::Spans;
use cellmesh_map::{Change, DiskId};
use cellmesh_mesh::{Fate, Finding, LostDisk, LostDisks, View};
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{FIELD, World};

/// Stands for a minute or two.
fn let_writes_age(world: &mut World) {
    (0..2).for_each(|_| world[FIELD].service.maintain(world.clock(FIELD)).unwrap());
    world[FIELD].replica.settle().unwrap();
}

#[test]
fn after_a_restart_only_recent_writes_need_their_writer_to_say_how_far_they_went() {
    for (is_old, copies) in [(false, "0"), (true, "1")] {
        let mut world = World::new();
        let [first, second] = world.homes("k");
        assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
        world.replicate(first, second);
        if is_old {
            let_writes_age(&mut world);
        }
        world.restart(FIELD);
        world.isolate(first);
        assert_eq!(world.run_at(FIELD, "WAIT 1 5000"), copies);
        world.rejoin(first);
        assert_eq!(world.run_at(FIELD, "WAIT 1 5000"), "1");
    }
}

#[test]
fn a_repeat_after_a_restart_hides_no_later_write() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k"), "1");
    world.replicate(first, second);
    assert_eq!(world.run_at(FIELD, "INCR k"), "2");
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k; WAIT 1 200"), "1; 0");
}

#[test]
fn a_write_counts_for_as_long_as_its_home_is_dead_and_until_the_loss_of_its_disk_is_accepted() {
    let mut world = World::new();
    let [first, _] = world.homes("k");
    assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
    world.isolate(first);
    let_writes_age(&mut world);
    assert_eq!(world.run_at(FIELD, "WAIT 1 5000"), "0");

    world.rejoin(first);
    assert_eq!(world.run_at(FIELD, "SET k 2"), "OK");
    let cell = world.map.cell(&first.into()).unwrap().clone();
    world.map.apply(&Change::Announce { spec: cell.spec, disk: DiskId(2), replaces: cell.announced }).unwrap();
    world.activate_all();
    world.start(first, MemoryDisk::default(), Vec::new());
    for (is_accepted, copies) in [(false, "0"), (true, "1")] {
        let disk = LostDisk { cell: first.into(), fate: Fate::Replaced(world.map.version()) };
        let finding = Finding { spans: Spans::new(), found_ms: 0, heard_ms: None, is_accepted };
        let lost_disks = Arc::new(LostDisks::from_iter([(disk, finding)]));
        for cell in [first, FIELD] {
            world.tell_view(cell, View { lost_disks: lost_disks.clone(), ..View::clone(world[cell].view()) });
        }
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), copies);
        let_writes_age(&mut world);
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), copies);
    }
}
