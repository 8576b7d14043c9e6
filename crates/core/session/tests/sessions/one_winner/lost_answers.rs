//! A decision whose answer is lost holds up its own reply, and no other connection's plain write to a held key.

use super::{SECOND, homes_of};
use crate::world::{Client, STEP, World};

/// A home's decision runs at the leader, which then falls silent or is cut off. Returns the leader, that home and its client.
fn lose_answer(is_cut: bool) -> (World, [&'static str; 2], Client) {
    let mut world = World::new();
    let [leader, home] = homes_of(&world, "k");
    let client = world.connect(home);
    assert_eq!(world.run(client, "GETDEL k"), "nil");
    world.muted.insert(leader);
    world.send(client, "SET k lost NX");
    world.pass(STEP * 4);
    match is_cut {
        true => world.isolate(leader),
        false => world[home].service.handle_link_stall(&leader.into(), true, world.clock(home)),
    }
    (world, [leader, home], client)
}

#[test]
fn no_plain_write_of_another_connection_waits_for_it() {
    for is_cut in [false, true] {
        let (mut world, [_, home], client) = lose_answer(is_cut);
        let other = world.connect(home);
        for turn in 0..80 {
            world.send(other, "SET k plain; DEL k");
            world.pass(STEP * 10);
            assert_eq!(world.take(other), "OK; 1", "turn {turn}, {is_cut}");
        }
        assert_eq!(world.take(client), "-UNCERTAIN");
    }
}

#[test]
fn a_write_that_follows_its_uncertain_reply_still_takes_it() {
    for is_shared in [false, true] {
        let (mut world, [leader, home], client) = lose_answer(false);
        world.pass(SECOND / 5);
        is_shared.then(|| world.send(client, "PING"));
        world.pass(SECOND / 5);
        let early = world.take(client);
        assert_eq!(early, if is_shared { "-UNCERTAIN; PONG" } else { "" });
        let remover = world.connect(home);
        is_shared.then(|| world.send(remover, "DEL k"));
        world.pass(SECOND);
        world.muted.clear();
        world[home].service.handle_link_stall(&leader.into(), false, world.clock(home));
        if !is_shared {
            assert_eq!(world.receive(client, 1), "-UNCERTAIN");
            world.send(remover, "DEL k");
        }
        world.pass(SECOND / 5);
        world.replicate(leader, home);
        assert_eq!(world.receive(remover, 1), "1", "{is_shared}");
    }
}
