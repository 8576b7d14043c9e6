//! `SHORT` tells a cluster client that its token took nothing, so it needs the word of every home that may have run it.

use std::time::Duration;

use cellmesh_sim::TaskKind;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, STEP, World};

/// Sends a take again at the other homes, after its leader has saved it and sent it nowhere.
fn check_retry_after(expected: &str, fault: impl Fn(&mut World, &'static str)) {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "k");
    assert_eq!(run_at_cluster_port(&mut world, old, "STOCK.ADD k 100; WAIT 2 0"), "100; 2");
    let client = world.connect_to_cluster_port(old);
    world.hold(old, TaskKind::Send, true);
    world.send(client, "MESH ONCE t STOCK.TAKE k 70");
    world.pass(STEP * 4);
    assert_eq!(world.run_at(old, "MESH READS LOCAL; STOCK.GET k"), "OK; [30 30]");
    fault(&mut world, old);
    let last_writes = |world: &World| Vec::from_iter(others(old).iter().map(|cell| world[cell].replica.last_dot()));
    let (mut replies, before) = (Vec::new(), last_writes(&world));
    for cell in others(old).repeat(3) {
        world.pass(Duration::from_secs(2));
        world.tell_fleets();
        replies.push(run_at_cluster_port(&mut world, cell, "MESH ONCE t STOCK.TAKE k 70"));
    }
    assert!(
        replies.iter().all(|reply| reply == expected || (reply.starts_with('-') && reply != "-SHORT")),
        "{replies:?}"
    );
    assert!(replies.contains(&expected.into()), "{replies:?}");
    assert_eq!(last_writes(&world), before, "the take has run again");
}

#[test]
fn a_token_is_not_told_short_because_a_third_cell_has_a_link_to_the_home_that_ran_it() {
    check_retry_after("-UNCERTAIN", |world, old| {
        world.crash(old);
        world.pass(Duration::from_secs(20));
        let new = leader_among(world, &others(old), "k");
        world.start_meshed_apart(old, &others(old));
        world.hold(old, TaskKind::Send, true);
        world.cut(old, &[new]);
        world.report_slow(old);
    });
}

#[test]
fn a_token_is_not_told_short_while_the_home_that_ran_it_is_slow() {
    check_retry_after("30", World::report_slow);
}
