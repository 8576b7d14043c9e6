//! A leader's clean restart on long links. See `journal/bugs/found-dcore-3-a-far-leaders-return-loses-popped-jobs.md`.

use super::*;

/// How long a server that stops waits for its peers to turn to other homes.
const TURNING_TIME_MAX: Duration = Duration::from_secs(6);
const JOB_COUNT: usize = 500;

/// Gives a world with this round trip on all links, and the leader of `{q}`, which has run these commands.
fn far_world(round_trip_ms: u64, commands: &str) -> (World, &'static str) {
    let (mut world, round_trip) = (World::meshed(3), Duration::from_millis(round_trip_ms));
    (world.sim.limits.delay_max, world.sim.limits.round_trip) = (round_trip / 2, round_trip);
    for (one, other) in CORES.into_iter().cartesian_product(CORES).filter(|(one, other)| one != other) {
        world[one].service.note_round_trip(&other.into(), round_trip);
    }
    pass(&mut world, SECOND * 10);
    let [leader] = homes_of(&world, "{q}");
    assert!(!world.run_at(leader, commands).contains('-'));
    pass(&mut world, SECOND * 3);
    (world, leader)
}

/// Has the other homes take turns to send a command every 100 ms, each on its own connection. Returns the replies.
fn ask_while_the_leader_restarts(world: &mut World, command: fn(usize) -> String) -> Vec<String> {
    let [leader, askers @ ..] = homes_of::<3>(world, "{q}");
    let mut clients = Vec::new();
    let mut ask_for = |world: &mut World, time: Duration| {
        for _ in 0..time.as_millis() / 100 {
            let client = world.connect(askers[clients.len() % 2]);
            world.send(client, &command(clients.len()));
            clients.push(client);
            if world[leader].process.is_some() {
                world.tell_fleets();
            }
            world.pass(SECOND / 10);
        }
    };
    ask_for(world, SECOND * 5);
    world[leader].service.begin_stop();
    let (began_at, round_trip) = (world.sim.now, world.sim.limits.round_trip);
    while !world[leader].service.have_peers_parted() && world.sim.now < began_at + TURNING_TIME_MAX {
        ask_for(world, SECOND / 10);
    }
    // The other homes confirm its last writes.
    ask_for(world, round_trip);
    world.crash(leader);
    ask_for(world, SECOND * 21 / 10);
    world.start_meshed_apart(leader, &[]);
    ask_for(world, SECOND * 12);
    pass(world, SECOND * 10);
    clients.into_iter().map(|client| world.take(client)).collect()
}

/// How many jobs are neither given to a plain pop nor left in their list.
fn lost_jobs(round_trip_ms: u64) -> usize {
    let (mut world, leader) =
        far_world(round_trip_ms, &format!("RPUSH {{q}} {}; LPOP {{q}}", (0..=JOB_COUNT).join(" ")));
    let replies = ask_while_the_leader_restarts(&mut world, |_| "BRPOP {q} 0".into());
    let given = replies.iter().filter(|reply| reply.starts_with("[{q} ")).count();
    JOB_COUNT - given - world.run_at(leader, "LLEN {q}").parse::<usize>().unwrap()
}

/// The replies to requests for free locks that have not won them.
fn failed_locks(round_trip_ms: u64) -> Vec<String> {
    let (mut world, _) = far_world(round_trip_ms, "SET {q}before 1 NX");
    let replies = ask_while_the_leader_restarts(&mut world, |number| format!("SET {{q}}{number} 1 NX"));
    replies.into_iter().filter(|reply| reply != "OK").collect()
}

#[test]
fn no_job_is_lost_at_a_round_trip_of_700_ms() {
    assert_eq!(lost_jobs(600), 0);
    assert_eq!(lost_jobs(700), 0, "jobs are lost");
}

#[test]
#[should_panic(expected = "locks have failed")]
fn no_lock_fails_at_a_round_trip_of_600_or_700_ms() {
    assert_eq!(failed_locks(200), [""; 0]);
    assert_eq!([600, 700].map(failed_locks), [[""; 0]; 2], "locks have failed");
}
