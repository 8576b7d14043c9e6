//! Requests over links that work, but slowly.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_forward::succession_at;
use cellmesh_sim::{SimLane, TaskKind};

use crate::world::{FIELD, World};

const SECOND: Duration = Duration::from_secs(1);

/// A known bug: see `journal/bugs/found-aclients-5-a-listed-id-comes-before-its-job.md`.
#[test]
#[should_panic(expected = "the job of a listed id is refused")]
fn a_scheduler_can_read_the_job_of_each_id_that_it_has_listed() {
    let mut world = World::meshed(2);
    world.return_with("HSET {own}job:17 state queued; ZADD {own}due 1 17");
    let [home, _] = world.homes("{own}");
    assert_eq!(world.run_at(home, "MESH READS STRICT; ZCARD {own}due"), "OK; 1");
    world.hold(FIELD, TaskKind::Ahead, true);
    let scheduler = world.connect(home);
    assert_eq!(world.run(scheduler, "ZRANGEBYSCORE {own}due 0 9"), "[17]");
    let job = world.run(scheduler, "HGET {own}job:17 state");
    assert_ne!(job, "-BEHIND", "the job of a listed id is refused");
    assert_eq!(job, "queued");
}

/// A known bug: see `journal/bugs/limits-2-a-large-read-crossed-twice.md`.
#[test]
#[should_panic(expected = "the value has crossed twice")]
fn a_large_read_crosses_once_though_its_home_is_a_second_late() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("photo"), world.connect(FIELD));
    world.send_bytes(
        client,
        format!("*3\r\n$3\r\nSET\r\n$5\r\nphoto\r\n$500000\r\n{}\r\n", "x".repeat(500_000)).as_bytes(),
    );
    assert_eq!(world.receive(client, 1), "OK");
    world.replicate(first, second);
    let served = |world: &World| [first, second].map(|it| world[it].service.status()["served_for_peers"].as_u64());
    let before = served(&world);
    world.hold_answers(first, FIELD, SECOND);
    world.send(client, "GET photo");
    for (time, is_stalled) in [(SECOND * 3 / 4, true), (SECOND / 4, false)] {
        world.pass(time);
        world[FIELD].service.handle_link_stall(&first.into(), is_stalled, world.clock(FIELD));
    }
    assert_eq!(world.receive(client, 1).len(), 500_000);
    let after = served(&world);
    assert!(after[0] == before[0] || after[1] == before[1], "the value has crossed twice");
}

/// How many commit, of the end of a job at one home and a dependent job that is enqueued at a cell which is chosen by the other.
fn commits_of_a_parent_and_its_dependent(choose: fn(&'static str) -> &'static str) -> usize {
    let mut world = World::meshed(2);
    let [home, other_home] = world.homes("{own}");
    let cell = choose(other_home);
    assert_eq!(world.run_at(cell, "HSET {own}parent status queued"), "1");
    world.pass(SECOND * 3);
    let [producer, worker] = [cell, home].map(|cell| world.connect(cell));
    assert_eq!(world.run(producer, "WATCH {own}parent; HGET {own}parent status"), "OK; queued");
    assert_eq!(world.run(worker, "WATCH {own}dependents; SMEMBERS {own}dependents"), "OK; []");
    world.send(worker, "MULTI; HSET {own}parent status finished; EXEC");
    world.send(producer, "MULTI; SADD {own}dependents child; EXEC");
    let replies = [worker, producer].map(|client| world.receive(client, 3));
    assert!(replies.iter().all(|reply| reply.ends_with(']') || reply.ends_with("nil")), "{replies:?}");
    replies.iter().filter(|reply| reply.ends_with(']')).count()
}

#[test]
fn a_job_that_a_depot_makes_depend_on_another_is_queued_or_seen_by_that_ones_worker() {
    assert_eq!(commits_of_a_parent_and_its_dependent(|other_home| other_home), 1);
}

/// A known bug: see `journal/bugs/found-cclients-2-a-ships-dependent-job-never-runs.md`.
#[test]
#[should_panic(expected = "the job waits for a parent that has finished")]
fn so_is_one_that_a_linked_ship_makes_depend_on_another() {
    assert_eq!(commits_of_a_parent_and_its_dependent(|_| FIELD), 1, "the job waits for a parent that has finished");
}

/// A queue's leader, and a script that ends one job and then waits for the next one's keys.
fn with_a_job_behind_a_slow_link() -> (World, String, String) {
    let mut world = World::meshed(2);
    let home = succession_at(&world.sim.map, Position::of(b"{own}"))[0].to_string();
    assert_eq!(world.run_at(&home, "RPUSH {own}active 16"), "1");
    world.return_with("HSET {own}job:17 state queued; RPUSH {own}wait 17");
    assert_eq!(world.run_at(&home, "MESH READS STRICT; LLEN {own}wait"), "OK; 1");
    world.hold(FIELD, TaskKind::Ahead, true);
    let script = "local done = redis.call('lrem', KEYS[1], 1, 16) local id = redis.call('rpop', KEYS[2]) \
        if id then redis.call('hgetall', '{own}job:' .. id) end return done";
    let script = format!("EVAL \"{script}\" 2 {{own}}active {{own}}wait");
    (world, home, script)
}

/// See `journal/bugs/found-cclients-7-a-finished-job-is-marked-failed.md`.
#[test]
fn a_script_that_finishes_a_job_is_not_refused_for_the_next_jobs_slow_link() {
    let (mut world, home, script) = with_a_job_behind_a_slow_link();
    let [alone, followed, again] = [(); 3].map(|()| world.connect(&home));
    [alone, followed, again].into_iter().for_each(|it| _ = world.run(it, "CLIENT SETINFO LIB-NAME ioredis"));
    world.send(alone, &script);
    world.send(followed, &format!("{script}; INCR count"));
    world.pass(SECOND * 3);
    assert_eq!((world.take(alone).as_str(), world.is_closed(alone)), ("", true), "the script is refused");
    // The increment would be sent again too.
    assert_eq!(world.receive(followed, 2), "-BEHIND; 1");
    world.hold(FIELD, TaskKind::Ahead, false);
    assert_eq!(world.run(again, &script), "1");
}

#[test]
fn ioredis_is_not_closed_for_a_refused_script_if_it_would_lose_a_watch_or_a_read_mode() {
    for state in ["WATCH balance", "MESH READS STRICT"] {
        let (mut world, home, script) = with_a_job_behind_a_slow_link();
        let client = world.connect(&home);
        assert_eq!(world.run(client, &format!("CLIENT SETINFO LIB-NAME ioredis; {state}")), "OK; OK");
        assert_eq!(world.run(client, &script), "-BEHIND", "{state}");
    }
}

/// A known bug: see `journal/bugs/found-cclients-7-a-finished-job-is-marked-failed.md`.
#[test]
#[should_panic(expected = "the job is marked as failed")]
fn a_script_that_finishes_a_job_is_not_refused_though_its_worker_has_another_request_under_way() {
    let (mut world, home, script) = with_a_job_behind_a_slow_link();
    let worker = world.connect(&home);
    world.run(worker, "CLIENT SETINFO LIB-NAME ioredis");
    world.send(worker, &format!("{script}; INCR count"));
    world.pass(SECOND * 3);
    assert!(!world.take(worker).contains("BEHIND"), "the job is marked as failed");
}

/// A known bug: see `journal/bugs/found-dclients-3-a-ships-hung-disk-has-reads-refused.md`.
#[test]
#[should_panic(expected = "the core refuses a key that nobody has written")]
fn a_linked_ship_whose_disk_hangs_has_no_other_key_refused_at_the_core() {
    let mut world = World::meshed(2);
    let [home, _] = world.homes("{own}");
    // No simulated task can block, so this holds what a real ship then no longer sends: its last write and its lists.
    world.hold(FIELD, TaskKind::Send, true);
    let ship = world.sim.index_of(&FIELD.into());
    for core in Vec::from_iter(world.sim.cells[ship].ends.keys().copied()) {
        world.sim.hold_back(ship, core, &[SimLane::Fetch], world.sim.now + SECOND * 3600);
    }
    assert_eq!(world.run_at(FIELD, "INCR {own}k"), "1");
    world.pass(SECOND / 10);
    world.stick_disk(FIELD, true);
    world.pass(SECOND * 70);
    let reply = world.run_at(home, "GET {own}other");
    assert_ne!(reply, "-BEHIND", "the core refuses a key that nobody has written");
    assert_eq!(reply, "nil");
}
