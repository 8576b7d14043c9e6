//! Whose writes a consumer waits for: those before the elements that it was given, wherever they ran, and no others.

use std::time::Duration;

use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::causes::{homes_in_order, read_before_sync};
use crate::world::{CORES, FIELD, World};

const MOMENT: Duration = Duration::from_millis(50);
const GROUP: &str = "XGROUP CREATE {own}queue workers $ MKSTREAM";
const READ_AS_GROUP: &str = "XREADGROUP GROUP workers one STREAMS {own}queue >";

/// The ship has returned with a job and another queue, and the leader has fetched only the queue that this command has changed.
fn world_with_a_fetched_queue(push: &str) -> World {
    let mut world = World::meshed(2);
    world.return_with(&format!("SET {{own}}job queued; RPUSH {{own}}long a b c; {push}"));
    let [leader, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; EXISTS {own}queue"), "OK; 1");
    world
}

#[test]
fn who_was_given_no_element_of_a_ship_does_not_wait_for_its_backlog() {
    let kinds = [
        ("RPUSH {own}queue ships", "LPUSH {own}queue mine", "BLPOP {own}none {own}queue 1"),
        ("RPUSH {own}queue ships", "LPUSH {own}queue mine", "LMOVE {own}queue {own}queue LEFT RIGHT"),
        ("RPUSH {own}queue ships", "LPUSH {own}queue mine", "MESH ONCE t LPOP {own}queue"),
        (
            "RPUSH {own}queue ships",
            "LPUSH {own}queue mine",
            r#"EVAL "return redis.call('lpop', KEYS[1])" 1 {own}queue"#,
        ),
        ("ZADD {own}queue 2 ships", "ZADD {own}queue 1 mine", "ZPOPMIN {own}queue"),
        ("SADD {own}queue ships", "SADD {own}queue mine; SREM {own}queue ships", "SPOP {own}queue"),
        ("XADD {own}queue * of ships", &format!("{GROUP}; XADD {{own}}queue * of mine"), READ_AS_GROUP),
        ("XADD {own}queue * of ships", GROUP, READ_AS_GROUP),
    ];
    for ((ships, push, pop), cell) in kinds.into_iter().cartesian_product(CORES) {
        let mut world = world_with_a_fetched_queue(ships);
        world.run_at(homes_in_order(&world, "{own}")[0], push);
        let worker = world.connect(cell);
        let given = world.run(worker, pop);
        assert_eq!([given.contains("mine"), given.contains("ships")], [push.contains("mine"), false], "{given}");
        world.hold(FIELD, TaskKind::Ahead, true);
        let replies = world.run(worker, "LLEN {own}long; RPOP {own}long; GET {own}job");
        assert!(!replies.contains('-'), "{replies} at {cell} after {pop}");
    }
}

#[test]
fn nor_does_the_consumer_of_another_queue_once_a_ships_element_has_been_given() {
    for cell in CORES {
        let mut world = world_with_a_fetched_queue("RPUSH {own}queue ships");
        world.run_at(homes_in_order(&world, "{own}")[0], "RPUSH {own}other mine");
        assert_eq!(world.run_at(cell, "LPOP {own}queue"), "ships");
        let worker = world.connect(cell);
        assert_eq!(world.run(worker, "LPOP {own}other"), "mine");
        world.hold(FIELD, TaskKind::Ahead, true);
        assert_eq!(world.run(worker, "LLEN {own}long"), "0", "at {cell}");
    }
}

#[test]
fn who_was_given_a_ships_element_finds_a_job_that_it_does_not_name() {
    let stream = format!("{GROUP}; XADD {{own}}queue 1-1 of ships");
    let pending = format!("{stream}; {READ_AS_GROUP}");
    let kinds = [
        ("RPUSH {own}queue ships", "BLPOP {own}none {own}queue 1"),
        ("ZADD {own}queue 2 ships", "ZMPOP 1 {own}queue MAX"),
        ("SADD {own}queue ships", "SPOP {own}queue"),
        (&stream, READ_AS_GROUP),
        (&pending, "XREADGROUP GROUP workers one STREAMS {own}queue 0"),
        (&pending, "XCLAIM {own}queue workers two 0 1-1"),
        (&pending, "XAUTOCLAIM {own}queue workers two 0 0"),
    ];
    for ((ships, pop), cell) in kinds.into_iter().cartesian_product(CORES) {
        let mut world = world_with_a_fetched_queue(ships);
        let worker = world.connect(cell);
        assert!(world.run(worker, pop).contains("ships"), "{pop}");
        assert_eq!(world.run(worker, "GET {own}job"), "queued", "at {cell} after {pop}");
    }
}

#[test]
fn redis_pys_waiting_pop_outlasts_an_overdue_backlog_and_others_are_refused() {
    let mut world = World::meshed(2);
    world.return_with("RPUSH {own}queue ships");
    CORES.into_iter().for_each(|cell| world.hold_fetches(FIELD, cell, Duration::from_secs(90)));
    world.pass_behind_backlog(Duration::from_secs(60));
    let [celery, other] = ["a", "b"].map(|cell| world.connect(cell));
    assert_eq!(world.run(celery, "CLIENT SETINFO LIB-NAME redis-py"), "OK");
    [celery, other].into_iter().for_each(|client| world.send(client, "BRPOP {own}queue 1"));
    world.pass_behind_backlog(Duration::from_secs(20));
    assert_eq!([world.take(celery), world.take(other)], ["", "-BEHIND"]);
    assert_eq!(world.receive(celery, 1), "[{own}queue ships]");
}

/// Adds an id that goes to the leader, and has a worker there read its job as soon as it is given the id.
fn assert_job_comes_first(world: &mut World, (from, tag): (&str, &str), (push, pop): (&str, &str)) {
    let (homes @ [leader, _], tagged) = (homes_in_order(world, tag), |text: &str| text.replace("TAG", tag));
    let (producer, worker) = (world.connect(from), world.connect(leader));
    assert_eq!(world.run(producer, &tagged("SET {TAG}job queued")), "OK");
    world.send(producer, &tagged(push));
    world.pass(MOMENT * 4);
    if !world.run(worker, &tagged(pop)).contains("17") {
        world.replicate(homes[1], leader);
        assert!(!world.receive(producer, 1).starts_with('-'));
        assert!(world.run(worker, &tagged(pop)).contains("17"));
    }
    assert_eq!(world.run(worker, &tagged("GET {TAG}job")), "queued", "from {from} by {push}");
}

const DECIDED_PUSHES: [(&str, &str); 3] = [
    ("XADD {TAG}queue 1-1 job 17", "XREADGROUP GROUP workers one STREAMS {TAG}queue >"),
    ("ZADD {TAG}due NX 1 17", "ZPOPMIN {TAG}due"),
    (r#"EVAL "return redis.call('sadd', KEYS[1], 17)" 1 {TAG}ready"#, "SPOP {TAG}ready"),
];

#[test]
fn an_id_that_a_ship_sends_to_the_leader_comes_after_the_job_that_it_has_sent_to_another_home() {
    for pair in DECIDED_PUSHES {
        let mut world = World::new();
        let tag = world.key_where(|key| world.homes(key) != homes_in_order(&world, key));
        world.run_at(homes_in_order(&world, &tag)[0], &format!("XGROUP CREATE {{{tag}}}queue workers 0 MKSTREAM"));
        assert_job_comes_first(&mut world, (FIELD, &tag), pair);
    }
}

#[test]
fn an_id_that_a_home_sends_to_the_leader_comes_after_its_job_also_while_its_range_is_not_local() {
    for pair in DECIDED_PUSHES {
        let mut world = World::new();
        let [leader, home] = homes_in_order(&world, "t");
        world.run_at(leader, "XGROUP CREATE {t}queue workers 0 MKSTREAM");
        world.replicate(leader, home);
        // The home then lacks what it has shown of the log.
        assert_eq!(world.run_at(home, "XADD {t}log * a b").matches('-').count(), 1);
        assert_job_comes_first(&mut world, (home, "t"), pair);
    }
}

#[test]
fn an_id_comes_after_its_job_though_the_leader_has_only_heard_that_the_job_is_of_another_key() {
    let mut world = World::meshed(3);
    let [leader, home] = homes_in_order(&world, "t");
    world.run_at(leader, "XGROUP CREATE {t}queue workers 0 MKSTREAM");
    world.pass(MOMENT * 10);
    world.hold(leader, TaskKind::Receive, true);
    let (producer, worker) = (world.connect(home), world.connect(leader));
    assert_eq!(world.run(producer, "SET {t}job queued"), "OK");
    world.pass(Duration::from_secs(8));
    assert!(!world.run(producer, "XADD {t}queue * job 17").starts_with('-'));
    assert!(world.run(worker, "XREADGROUP GROUP workers one STREAMS {t}queue >").contains("17"));
    assert_eq!(world.run(worker, "GET {t}job"), "queued");
}

#[test]
fn a_write_before_an_element_of_its_queue_shows_at_the_other_home() {
    let mut world = World::new();
    let homes @ [leader, other] = homes_in_order(&world, "t");
    world.run_at(leader, "RPUSH {t}queue first second");
    assert_eq!(world.run_at(other, "LPOP {t}queue"), "first");
    assert_eq!(read_before_sync(&mut world, (other, "LRANGE {t}queue 0 -1"), &homes), "[second]");
}
