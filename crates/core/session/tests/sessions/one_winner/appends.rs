//! `XADD *` gets its ids in order while a home is down, and waits for none that is out of reach.

use super::*;

fn id_of(reply: &str) -> (u64, u64) {
    reply.split('-').map(|part| part.parse().expect(reply)).collect_tuple().unwrap()
}

#[test]
fn a_new_leader_adds_only_once_it_has_the_last_ones_entries_while_a_third_home_is_down() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "log");
    world.crash(third);
    world.pass(SECOND * 10);
    assert_eq!(world.run_at(first, "XADD log 1-1 a 1"), "1-1");
    world.hold(first, TaskKind::Send, true);
    world.put_clock_ahead(first, SECOND * 30);
    let earlier = world.run_at(first, "XADD log * a 1");
    world[first].service.begin_stop();
    world.pass(SECOND / 10);
    let later = world.run_at(second, "XADD log * a 1");
    assert!(id_of(&earlier) < id_of(&later), "{later} was added after {earlier}");
}

#[test]
fn adding_does_not_wait_for_a_dead_leaders_lease() {
    let mut world = World::meshed(3);
    let [first, second] = homes_of(&world, "log");
    assert_eq!(world.run_at(first, "XADD log 1-1 a 1"), "1-1");
    world.crash(first);
    let client = world.connect(second);
    for _ in 0..40 {
        world.pass(SECOND / 20);
        let began_at = world.sim.now;
        id_of(&world.run(client, "XADD log * a 1"));
        assert!(world.sim.now < began_at + SECOND / 4, "{:?}", world.sim.now - began_at);
    }
}
