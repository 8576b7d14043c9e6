//! A home that was paused takes nothing that it knew before for true. See `journal/bugs/record-3-a-thawed-home-goes-by-old-news.md`.

use super::*;

/// The other home goes away, and comes back and pops while the leader is paused. Their link comes up this long after the pause.
fn pops_of_both(copies: usize, is_stopped_cleanly: bool, linking_time: Duration) -> [String; 2] {
    let mut world = World::meshed(copies);
    let [leader, other] = homes_of(&world, "jobs");
    let third = core_besides([leader, other]);
    assert_eq!(world.run_at(leader, "RPUSH jobs old a b; LPOP jobs"), "3; old");
    pass(&mut world, SECOND);
    let waiting = world.connect(leader);
    for cell in [third, other] {
        if is_stopped_cleanly {
            world[cell].service.begin_stop();
            world.pass(SECOND);
        }
        world.crash(cell);
    }
    world.pass(SECOND * 10);
    world.pause(leader, SECOND * 20);
    world.start_meshed_apart(other, &[leader]);
    world.pass(SECOND * 15);
    let given = world.run_at(other, "LPOP jobs");
    while world.is_paused(leader) {
        world.step();
    }
    world.send(waiting, "LPOP jobs");
    world.pass(linking_time);
    world.cut(other, &[]);
    [given, world.receive(waiting, 1)]
}

#[test]
fn a_thawed_home_gives_no_job_that_one_which_has_come_back_has_given() {
    for (copies, is_stopped_cleanly, linking_ms) in itertools::iproduct!([2, 3], [true, false], [50, 1800]) {
        let [given, again] = pops_of_both(copies, is_stopped_cleanly, Duration::from_millis(linking_ms));
        assert!(given == "a" && again != "a", "{given} and {again}: {copies}, {is_stopped_cleanly}, {linking_ms} ms");
    }
}
