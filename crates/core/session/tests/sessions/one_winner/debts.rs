//! A leader decides on no key before it has what the homes in reach have decided there.

use super::*;

/// Has the other homes give out a lock while the first is cut off, and lets that one lead again with no way to learn of it.
fn leader_that_lacks_a_lock() -> (World, &'static str, [&'static str; 3]) {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{t}");
    let rest = [second, third, FIELD];
    world.cut(first, &rest);
    pass(&mut world, SECOND * 12);
    assert_eq!(world.run_at(second, "SET {t}lock first NX"), "OK");
    [TaskKind::Receive, TaskKind::Ahead].into_iter().for_each(|kind| world.hold(first, kind, true));
    world.cut(first, &[]);
    pass(&mut world, SECOND * 12);
    assert_eq!(world.run_at(first, "SET {t}lock second NX"), "-BEHIND");
    (world, first, rest)
}

fn assert_lock_stays_taken(world: &mut World, leader: &str) {
    assert_ne!(world.run_at(leader, "SET {t}lock second NX"), "OK", "a confirmed lock was won again");
    [TaskKind::Receive, TaskKind::Ahead].into_iter().for_each(|kind| world.hold(leader, kind, false));
    pass(world, SECOND * 3);
    assert_eq!(world.run_at(leader, "SET {t}lock second NX; SET {t}free 1 NX"), "nil; OK");
}

#[test]
fn a_leader_that_was_cut_off_still_owes_what_it_lacked() {
    // In the longer cut its lease idles out, and it takes a new one by itself.
    for seconds in [12, 80] {
        let (mut world, first, rest) = leader_that_lacks_a_lock();
        world.cut(first, &rest);
        // A cell that takes no turn of words refuses every decision, whatever it owes.
        world.hold(first, TaskKind::Ahead, false);
        pass(&mut world, SECOND * seconds);
        assert_eq!(world.run_at(first, "SET {t}dark 1 NX"), "OK");
        world.hold(first, TaskKind::Ahead, true);
        world.cut(first, &[]);
        pass(&mut world, SECOND * 12);
        assert_lock_stays_taken(&mut world, first);
    }
}

#[test]
fn a_leader_hears_what_a_home_has_decided_that_took_no_copies_when_it_came_back() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{t}");
    let others = [first, core_besides([first, second]), FIELD];
    world.cut(second, &others);
    pass(&mut world, SECOND * 12);
    assert_eq!(world.run_at(second, "SET {t}lock first NX"), "OK");
    assert_eq!(world.run_at(first, "SET {t}other 1 NX"), "OK");
    [TaskKind::Receive, TaskKind::Ahead].into_iter().for_each(|kind| world.hold(first, kind, true));
    world.fill_disk(second);
    world.cut(second, &[]);
    pass(&mut world, SECOND * 12);
    world[second].disk.set_fault(cellmesh_replica::memory::Fault::None);
    world[second].replica.prepare_log().unwrap();
    pass(&mut world, SECOND * 12);
    assert!(world[second].replica.health().is_ok());
    assert_lock_stays_taken(&mut world, first);
}
