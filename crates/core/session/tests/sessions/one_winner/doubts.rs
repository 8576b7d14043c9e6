//! A token's repeat gets the reply of an unconfirmed decision if, and only if, no other leader has decided against it.

use super::*;

/// Has the leader of `{q}` run a command for a cell, and die before any other home has it. Returns the homes and that cell.
fn lose_with_leader(asker: usize, command: &str) -> (World, [&'static str; 4]) {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{q}");
    let asker = [first, second, third, FIELD][asker];
    assert_eq!(world.run_at(asker, "RPUSH {q} old a b; LPOP {q}"), "3; old");
    world.pass(SECOND);
    world.hold(first, TaskKind::Send, true);
    let (client, before) = (world.connect(asker), world[first].replica.published().history.end);
    world.send(client, command);
    while world[first].replica.published().history.end == before {
        world.step();
    }
    world.crash(first);
    world.hold(first, TaskKind::Send, false);
    world.pass(SECOND * 3);
    (world, [first, second, third, asker])
}

#[test]
fn a_repeat_does_not_give_what_the_next_leader_has_given() {
    for (asker, restarts) in (0..4).cartesian_product([false, true]) {
        let (mut world, [first, second, _, asker]) = lose_with_leader(asker, "MESH ONCE t LPOP {q}");
        assert_eq!(world.run_at(second, "LPOP {q}"), "a");
        restarts.then(|| world.reboot(second));
        for _ in 0..2 {
            world.start_meshed(first);
            assert_eq!(world.run_at(asker, "MESH ONCE t LPOP {q}; LRANGE {q} 0 -1"), "-UNCERTAIN; [b]", "{asker}");
            world.crash(first);
        }
    }
}

#[test]
fn a_repeat_gives_what_no_other_leader_has_given() {
    for asker in 0..4 {
        let (mut world, [first, second, _, asker]) = lose_with_leader(asker, "MESH ONCE t LPOP {q}");
        assert_eq!(world.run_at(second, "SET {q}lock 1 NX"), "OK");
        world.start_meshed(first);
        assert_eq!(world.run_at(asker, "LPOP {q}; MESH ONCE t LPOP {q}"), "b; a", "{asker}");
    }
}

#[test]
fn a_repeat_waits_for_a_home_that_may_have_led() {
    let (mut world, [first, second, ..]) = lose_with_leader(0, "MESH ONCE t SET {q}lock 1 NX");
    world.crash(second);
    world.start_meshed(first);
    assert_eq!(world.run_at(first, "MESH ONCE t SET {q}lock 1 NX"), "-UNCERTAIN");
    world.start_meshed(second);
    assert_eq!(world.run_at(first, "MESH ONCE t SET {q}lock 1 NX"), "OK");
}

#[test]
fn a_confirmed_decision_is_repeated_after_a_crash_with_no_other_home() {
    let mut world = World::meshed(3);
    let homes @ [first, ..] = homes_of::<3>(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q} a b; MESH ONCE t LPOP {q}"), "2; a");
    homes.into_iter().for_each(|home| world.crash(home));
    world.start_meshed(first);
    assert_eq!(world.run_at(first, "MESH ONCE t LPOP {q}"), "a");
}

/// Pauses the leader this long once its waiting pop has run, while the next home pops. Returns what each of the two has got, and what is left.
fn pop_beside_a_paused_leader(asker: usize, is_copied: bool, pause: Duration) -> [String; 3] {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{q}");
    let asker = [first, second, third, FIELD][asker];
    assert_eq!(world.run_at(asker, "RPUSH {q} old a b c; LPOP {q}"), "4; old");
    world.pass(SECOND);
    world.hold(first, TaskKind::Send, true);
    let (client, before) = (world.connect(asker), world[first].replica.published().history.end);
    world.send(client, "BLPOP {q} 0");
    while world[first].replica.published().history.end == before {
        world.step();
    }
    // `World::pause` would end its links at once.
    let leader = world.sim.cells.iter_mut().find(|cell| cell.spec.name.as_str() == first).unwrap();
    leader.process.as_mut().unwrap().paused_until = world.sim.now + pause;
    is_copied.then(|| world.replicate(first, second));
    world.pass(SECOND * 3 / 4);
    let stall = |world: &mut World, is_stalled| {
        for cell in [second, third, FIELD] {
            world[cell].service.handle_link_stall(&first.into(), is_stalled, world.clock(cell));
        }
    };
    stall(&mut world, true);
    let other = world.run_at(second, "LPOP {q}");
    while world.is_paused(first) {
        world.step();
    }
    world.hold(first, TaskKind::Send, false);
    stall(&mut world, false);
    world.pass(SECOND * 3);
    [world.take(client), other, world.run_at(second, "LRANGE {q} 0 -1")]
}

#[test]
fn a_waiting_pop_gets_what_its_paused_leader_took_and_the_next_has_not_given() {
    for asker in 0..4 {
        assert_eq!(pop_beside_a_paused_leader(asker, true, SECOND * 2), ["[{q} a]", "b", "[c]"], "{asker}");
    }
}

#[test]
fn a_waiting_pop_does_not_get_what_the_next_leader_has_given() {
    for asker in 0..4 {
        assert_eq!(pop_beside_a_paused_leader(asker, false, SECOND * 2), ["[{q} b]", "a", "[c]"], "{asker}");
    }
}

/// See `journal/bugs/deciding-11-plain-pops-that-lose-their-answers.md`.
#[test]
fn what_a_leader_took_before_a_long_pause_goes_back_and_its_pop_gets_the_next() {
    for asker in 1..4 {
        assert_eq!(pop_beside_a_paused_leader(asker, true, SECOND * 7 / 2), ["[{q} c]", "b", "[a]"], "{asker}");
    }
}
