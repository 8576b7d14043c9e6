//! What libraries conclude from one reply or message about writes that came before it.

use std::time::Duration;

use cellmesh_crdt::{Border, Position};
use cellmesh_forward::succession_at;
use cellmesh_replica::Source;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, FIELD, World, core_besides};

const MOMENT: Duration = Duration::from_millis(50);

/// The homes of a key, its leader first.
pub fn homes_in_order(world: &World, key: &str) -> [&'static str; 2] {
    let (mut homes, leader) = (world.homes(key), succession_at(&world.map, Position::of(key.as_bytes()))[0]);
    homes.sort_by_key(|home| *home != leader.as_str());
    homes
}

/// Sends a read on a new connection, and only then lets these replicas exchange their writes.
pub fn read_before_sync(world: &mut World, (cell, read): (&str, &str), replicas: &[&str]) -> String {
    let reader = world.connect(cell);
    world.send(reader, read);
    world.pass(MOMENT * 10);
    replicas.iter().permutations(2).for_each(|pair| world.replicate(pair[0], pair[1]));
    world.receive(reader, 1)
}

#[test]
fn who_subscribes_too_late_for_a_message_reads_the_write_before_it() {
    let many = (0..20).map(|number| format!("SET {{own}}{number} x")).join("; ");
    let publishers = [
        "MULTI; SET KEY done; PUBLISH news done; EXEC".to_owned(),
        "SET KEY done; PUBLISH other done; PUBLISH news done".to_owned(),
        format!("SET KEY done; {many}; PUBLISH news done"),
        r#"EVAL "redis.call('set', KEYS[1], 'done') redis.call('publish', 'news', 'done')" 1 KEY"#.to_owned(),
    ];
    for (publisher, key) in publishers.iter().cartesian_product(["result", "{own}result"]) {
        for cell in CORES.into_iter().chain([FIELD]) {
            let mut world = World::new();
            let [first, second] = world.homes(key);
            world.run_at(second, &publisher.replace("KEY ", &format!("{key} ")).replace("1 KEY", &format!("1 {key}")));
            world.pass(MOMENT);
            world.run_at(cell, "SUBSCRIBE news");
            let read = read_before_sync(&mut world, (cell, &format!("GET {key}")), &[first, second, FIELD]);
            assert_eq!(read, "done", "{key} at {cell} after {publisher}");
        }
    }
}

#[test]
fn who_has_got_a_message_reads_the_write_before_it() {
    let home = World::new().homes("{own}")[0];
    for (from, to) in [(home, FIELD), (FIELD, home)] {
        let mut world = World::new();
        let listener = world.connect(to);
        world.run(listener, "SUBSCRIBE news");
        world.run_at(from, "SET {own}k new; PUBLISH news k");
        assert_eq!(world.receive(listener, 1), "[message news k]");
        assert_eq!(read_before_sync(&mut world, (to, "GET {own}k"), &[from, to]), "new", "at {to}");
    }
}

#[test]
fn a_read_that_is_sent_again_waits_for_the_writes_of_earlier_messages_only() {
    for (index, has_earlier_write) in [0, 1].into_iter().cartesian_product([true, false]) {
        let mut world = World::new();
        let homes = world.homes("{own}");
        let (lost, next, cell) = (homes[index], homes[1 - index], core_besides(homes));
        let (listener, reader) = (world.connect(cell), world.connect(cell));
        world.run(listener, "SUBSCRIBE news");
        world.run_at(FIELD, "INCR {own}k; PUBLISH news 1");
        assert_eq!(world.receive(listener, 1), "[message news 1]");
        has_earlier_write.then(|| world.replicate(FIELD, next));
        world.pass(MOMENT * 10);
        world.send(reader, "GET {own}k");
        world.step();
        world.run_at(FIELD, "INCR {own}k; PUBLISH news 2");
        assert_eq!(world.receive(listener, 1), "[message news 2]");
        world.crash(lost);
        assert_eq!(world.receive(reader, 1), if has_earlier_write { "1" } else { "-BEHIND" }, "without {lost}");
        assert_eq!(world.run(reader, "GET {own}k"), "-BEHIND");
    }
}

#[test]
fn a_pop_finds_the_element_that_a_message_has_announced() {
    let mut world = World::new();
    let [leader, other] = homes_in_order(&world, "queue");
    // Taking the lease would bring the push too.
    world.run_at(leader, "LPOP queue");
    let listener = world.connect(leader);
    world.run(listener, "SUBSCRIBE news");
    world.run_at(other, "RPUSH queue job; PUBLISH news wake");
    world.pass(MOMENT);
    let worker = world.connect(leader);
    world.send(worker, "LPOP queue");
    for (from, to) in [(other, leader), (leader, other)] {
        world.pass(MOMENT * 3);
        world.replicate(from, to);
    }
    assert_eq!(world.receive(worker, 1), "job");
}

#[test]
fn a_cause_that_never_comes_holds_up_only_reads_of_its_key_and_not_for_long() {
    let mut world = World::new();
    let ([home, _], listener, client) = (world.homes("{own}"), world.connect(FIELD), world.connect(FIELD));
    world.run(listener, "SUBSCRIBE news");
    world.run_at(home, "INCR {own}k; PUBLISH news k");
    world.receive(listener, 1);
    world.send(client, "INCRBY {own}k 5; GET {own}other");
    world.pass(MOMENT);
    assert_eq!(world.take(client), "5; nil");
    assert_eq!(world.run_at(FIELD, "MESH READS LOCAL; GET {own}k"), "OK; 5");
    assert_eq!(world.run(client, "GET {own}k"), "-BEHIND");
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run(client, "GET {own}k"), "5");
}

#[test]
fn who_has_popped_an_id_finds_the_job_that_was_saved_with_it() {
    for pop in ["LPOP {TAG}queue", "BLMOVE {TAG}queue {TAG}busy LEFT LEFT 1", "MESH ONCE t LPOP {TAG}queue"] {
        for cell in CORES.into_iter().chain([FIELD]) {
            let mut world = World::new();
            let tag = world.key_where(|key| world.homes(key) != homes_in_order(&world, key));
            let (homes, tagged) = (homes_in_order(&world, &tag), |text: &str| text.replace("TAG", &tag));
            world.run_at(homes[0], &tagged("MULTI; HSET {TAG}job state queued; RPUSH {TAG}queue job; EXEC"));
            assert_eq!(world.run_at(cell, &tagged(pop)), "job");
            let read = read_before_sync(&mut world, (cell, &tagged("HGET {TAG}job state")), &homes);
            assert_eq!(read, "queued", "at {cell} after {pop}");
        }
    }
}

/// The ship has returned with a job, and only its queue has reached the leader.
fn world_with_a_queue_ahead_of_its_job() -> World {
    let mut world = World::meshed(2);
    world.return_with("MULTI; HSET {own}job state queued; RPUSH {own}queue {own}job; EXEC");
    let [leader, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
    world
}

#[test]
fn the_job_of_a_popped_id_is_fetched_from_a_backlog() {
    for cell in CORES {
        let mut world = world_with_a_queue_ahead_of_its_job();
        let worker = world.connect(cell);
        assert_eq!(world.run(worker, "LPOP {own}queue"), "{own}job");
        assert_eq!(world.run(worker, "HGET {own}job state"), "queued", "at {cell}");
    }
}

/// What a new connection has got a moment after it sent a read.
pub fn read_at_once(world: &mut World, cell: &str, read: &str) -> String {
    let reader = world.connect(cell);
    world.send(reader, read);
    world.pass(MOMENT * 2);
    world.take(reader)
}

#[test]
fn a_bystander_does_not_wait_for_the_backlog_of_a_popped_queue() {
    for cell in CORES {
        let mut world = world_with_a_queue_ahead_of_its_job();
        assert_eq!(world.run_at(cell, "LPOP {own}queue"), "{own}job");
        world.hold(FIELD, TaskKind::Ahead, true);
        assert_eq!(read_at_once(&mut world, cell, "GET {own}other"), "nil", "at {cell}");
    }
}

#[test]
fn a_bystander_does_not_wait_for_keys_that_a_publisher_never_wrote() {
    for (key_count, message_count) in [(10, 1), (100, 1), (1, 300)] {
        let mut world = World::new();
        let [early, late] = world.homes("{own}");
        let listeners = [early, late].map(|cell| world.connect(cell));
        world.run(listeners[0], "SUBSCRIBE news");
        for message in 0..message_count {
            let writes = (0..key_count).map(|key| format!("SET {{own}}{message}.{key} x")).join("; ");
            world.run_at(FIELD, &format!("{writes}; PUBLISH news done"));
        }
        world.pass(MOMENT);
        world.run(listeners[1], "SUBSCRIBE news");
        for cell in [early, late] {
            assert_eq!(read_at_once(&mut world, cell, "GET {own}other"), "nil", "{key_count} keys, at {cell}");
        }
    }
}

#[test]
fn a_bystander_does_not_wait_for_a_message_that_nobody_hears() {
    let mut world = World::new();
    let [home, _] = world.homes("{own}");
    world.run_at(FIELD, "SET {own}k new; PUBLISH news k");
    world.pass(MOMENT);
    assert_eq!(read_at_once(&mut world, home, "GET {own}k"), "nil");
}

#[test]
fn a_lock_does_not_wait_for_the_backlog_of_a_popped_queue() {
    let mut world = world_with_a_queue_ahead_of_its_job();
    assert_eq!(world.run_at("a", "LPOP {own}queue"), "{own}job");
    world.hold(FIELD, TaskKind::Ahead, true);
    let began_at = world.sim.now;
    assert_eq!(world.run_at("a", "SET {own}lock me NX"), "OK");
    assert!(world.sim.now < began_at + MOMENT * 10);
}

#[test]
fn a_script_that_pops_an_id_finds_its_job_in_a_backlog() {
    for cell in CORES {
        let script = r#"EVAL "return redis.call('hget', redis.call('lpop', KEYS[1]), 'state')" 1 {own}queue"#;
        assert_eq!(world_with_a_queue_ahead_of_its_job().run_at(cell, script), "queued", "at {cell}");
    }
}

#[test]
fn a_script_waits_a_moment_for_a_job_of_which_no_word_has_come() {
    let queues = [("RPUSH", "lpop"), ("SADD", "spop")].into_iter();
    for ((push, pop), (comes, reply)) in queues.cartesian_product([(true, "queued"), (false, "nil")]) {
        let script =
            &format!(r#"EVAL "return redis.call('hget', redis.call('{pop}', KEYS[1]), 'state')" 1 {{own}}queue"#);
        let mut world = World::new();
        let [home, _] = world.homes("{own}");
        world.run_at(home, &format!("MULTI; HSET {{own}}job state queued; {push} {{own}}queue {{own}}job; EXEC"));
        let (queue, replica) = (Position::of(b"{own}queue"), &world[home].replica);
        let record = replica.history(replica.published().history.end - 1, 1).unwrap().remove(0);
        let frame = record.frame(Border::around(queue..=queue));
        world[FIELD].replica.accept(&frame, Source(1), world.clock(FIELD)).unwrap();
        world[FIELD].replica.settle().unwrap();
        let replicas = if comes { &[home, FIELD][..] } else { &[] };
        // Only a list's element says that it has a job.
        let is_refused = !comes && pop == "lpop";
        assert_eq!(read_before_sync(&mut world, (FIELD, script), replicas), if is_refused { "-BEHIND" } else { reply });
        assert_eq!(world.run_at(FIELD, "EXISTS {own}queue"), u8::from(is_refused).to_string());
    }
}

#[test]
fn who_has_popped_an_id_finds_a_job_with_another_hash_tag() {
    let mut world = World::new();
    let homes @ [leader, other] = homes_in_order(&world, "queue");
    let job = world.key_where(|key| {
        world.slot_of(key) != world.slot_of("queue") && world.homes(key).iter().all(|home| homes.contains(home))
    });
    world.run_at(leader, &format!("MULTI; HSET {job} state queued; RPUSH queue job; EXEC"));
    assert_eq!(world.run_at(other, "LPOP queue"), "job");
    let read = read_before_sync(&mut world, (other, &format!("HGET {job} state")), &homes);
    assert_ne!(read, "nil", "the job of a popped id is missing");
}

#[test]
fn an_id_is_not_popped_while_its_job_is_out_of_reach() {
    let mut world = world_with_a_queue_ahead_of_its_job();
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(30));
    let replies = ["LPOP {own}queue", "HGET {own}job state"].map(|command| world.run_at("a", command));
    assert_ne!(replies, ["{own}job", "nil"], "the job of a popped id is missing");
}

#[test]
fn a_popped_id_has_its_job_whenever_its_ship_goes_dark() {
    for (cell, dark_ms) in CORES.into_iter().cartesian_product([None, Some(0), Some(2000), Some(4000), Some(6000)]) {
        let mut world = world_with_a_queue_ahead_of_its_job();
        world.tell_fleets();
        if let Some(dark_ms) = dark_ms {
            world.cut(FIELD, &CORES);
            world.pass(Duration::from_millis(dark_ms));
        }
        let id = world.run_at(cell, "LPOP {own}queue");
        world.cut(FIELD, &CORES);
        world.pass(Duration::from_secs(15));
        if dark_ms.is_none() || id == "{own}job" {
            let replies = [id, world.run_at(cell, "HGET {own}job state")];
            assert_eq!(replies, ["{own}job", "queued"], "at {cell}, dark for {dark_ms:?} ms");
            continue;
        }
        world.tell_fleets();
        assert_eq!(world.run_at(cell, "LPOP {own}queue"), "nil");
        world.cut(FIELD, &[]);
        world.pass(Duration::from_secs(20));
        assert_eq!(world.run_at(cell, "LPOP {own}queue; HGET {own}job state"), "{own}job; queued");
    }
}

#[test]
fn a_dark_ship_pops_no_id_whose_job_is_still_at_the_core() {
    let mut world = World::meshed(2);
    let [home, _] = homes_in_order(&world, "{own}");
    world.hold(FIELD, TaskKind::Receive, true);
    world.run_at(home, "MULTI; HSET {own}job state queued; RPUSH {own}queue {own}job; EXEC");
    world.pass(Duration::from_secs(8));
    assert_eq!(world.run_at(FIELD, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(15));
    let replies = world.run_at(FIELD, "RPUSH {own}queue own; LPOP {own}queue; LPOP {own}queue; EXISTS {own}job");
    assert_eq!(replies, "2; own; nil; 0");
    world.hold(FIELD, TaskKind::Receive, false);
    world.cut(FIELD, &[]);
    world.pass(Duration::from_secs(20));
    assert_eq!(world.run_at(home, "LLEN {own}queue"), "1");
    assert_eq!(world.run_at(FIELD, "LPOP {own}queue; HGET {own}job state"), "{own}job; queued");
}

#[test]
fn pops_behind_a_backlog_share_the_fetches_of_their_jobs() {
    let mut world = World::meshed(2);
    world.return_with(&(0..16).map(|id| format!("SET {{own}}job:{id} x; RPUSH {{own}}queue {id}")).join("; "));
    let [leader, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 16");
    assert_eq!(world.run_at(leader, "LPOP {own}queue"), "0");
    world.pass_behind_backlog(MOMENT * 4);
    world.hold(FIELD, TaskKind::Ahead, true);
    (1..16).for_each(|id| assert_eq!(world.run_at(leader, "LPOP {own}queue"), id.to_string()));
}

#[test]
fn jobs_that_went_with_their_ships_disk_hold_up_its_queue_only_once() {
    let jobs = (0..5).map(|id| format!("SET {{own}}job:{id} x; RPUSH {{own}}queue {id}")).join("; ");
    let mut world = world_with_a_stranded_queue(&jobs);
    assert_eq!(world.run_at("a", "LPOP {own}queue"), "nil");
    world.reboot_on(FIELD, Default::default());
    world.pass(Duration::from_secs(20));
    let began_at = world.sim.now;
    let replies = (0..10).map(|_| world.run_at("a", "LPOP {own}queue"));
    assert_eq!(replies.filter(|it| it != "-BEHIND").take(5).join(" "), "0 1 2 3 4");
    assert!(world.sim.now < began_at + Duration::from_secs(12));
}

#[test]
fn another_connection_finds_the_job_of_a_popped_id_in_a_backlog() {
    let mut world = world_with_a_queue_ahead_of_its_job();
    let replies = ["LPOP {own}queue", "HGET {own}job state"].map(|command| world.run_at("a", command));
    assert_ne!(replies, ["{own}job", "nil"], "the job of a popped id is missing");
}

#[test]
fn a_job_with_no_tag_is_found_however_it_was_saved_and_wherever_it_is_popped() {
    let producers = [
        "HSET JOB state queued; SET other x; RPUSH queue ID",
        "MESH ONCE a HSET JOB state queued; MESH ONCE b RPUSH queue ID",
        r#"EVAL "return redis.call('hset', KEYS[1], 'state', 'queued')" 1 JOB; RPUSH queue ID"#,
        r#"HSET JOB state queued; EVAL "return redis.call('rpush', KEYS[1], ARGV[1])" 1 queue ID"#,
    ];
    for ((producer, from), to) in producers.into_iter().cartesian_product(CORES).cartesian_product(CORES) {
        let mut world = World::new();
        let [leader, other] = homes_in_order(&world, "queue");
        let id = world.key_where(|id| !world.homes(&format!("job:{id}")).contains(&leader));
        let (job, client) = (format!("job:{id}"), world.connect(from));
        let commands = producer.replace("JOB", &job).replace("ID", &id);
        commands.split(';').for_each(|command| assert!(!world.run(client, command).starts_with('-')));
        world.replicate(other, leader);
        assert_eq!(world.run_at(to, "LMOVE queue {queue}busy LEFT LEFT"), id);
        let replicas = world.homes(&job);
        let read = read_before_sync(&mut world, (to, &format!("HGET {job} state")), &replicas);
        assert_eq!(read, "queued", "from {from} to {to} after {producer}");
    }
}

#[test]
fn a_job_is_found_whatever_its_type_and_wherever_its_command_names_it() {
    let producers = [
        "MSETEX 1 JOB x EX 600",
        "MSETNX {JOB}other x JOB x",
        "JSON.MSET {JOB}other $ 1 JOB $ 1",
        "SETNX {JOB}draft x; RENAME {JOB}draft JOB",
        "SET {JOB}model x; COPY {JOB}model JOB",
        "RPUSH JOB step",
        "XADD JOB 1-1 step one",
        "XGROUP CREATE JOB workers 0 MKSTREAM",
        "SADD {JOB}new x; SMOVE {JOB}new JOB x",
        "SADD {JOB}new x; SUNIONSTORE JOB {JOB}new",
        "RPUSH {JOB}new x; LMOVE {JOB}new JOB LEFT LEFT",
    ];
    for (producer, to) in producers.into_iter().cartesian_product(CORES) {
        let mut world = World::new();
        let [leader, _] = homes_in_order(&world, "queue");
        let id = world.key_where(|id| !world.homes(&format!("job:{id}")).contains(&leader));
        let (job, client) = (format!("job:{id}"), world.connect(leader));
        for command in format!("{}; RPUSH queue {id}", producer.replace("JOB", &job)).split(';') {
            assert!(!world.run(client, command).starts_with('-'), "{command}");
        }
        assert_eq!(world.run_at(to, "LPOP queue"), id);
        let replicas = world.homes(&job);
        assert_eq!(read_before_sync(&mut world, (to, &format!("EXISTS {job}")), &replicas), "1", "{producer} to {to}");
    }
}

/// As when it reaches the core through a neighbour that does not carry that range.
#[test]
fn an_id_stays_parked_while_nothing_is_heard_of_its_linked_ships_job() {
    let mut world = World::new();
    let homes @ [leader, _] = homes_in_order(&world, "{own}");
    world.run_at(FIELD, "MULTI; HSET {own}job:17 state queued; RPUSH {own}queue 17; EXEC");
    let (queue, replica) = (Position::of(b"{own}queue"), &world[FIELD].replica);
    let record = replica.history(replica.published().history.end - 1, 1).unwrap().remove(0);
    for home in homes {
        world[home].replica.accept(&record.frame(Border::around(queue..=queue)), Source(1), world.clock(home)).unwrap();
        world[home].replica.settle().unwrap();
        world.link_only_through_neighbor(home, FIELD);
    }
    let replies = (0..8).map(|_| (world.run_at(leader, "LPOP {own}queue"), world.pass(MOMENT * 40)).0);
    assert_eq!(replies.dedup().collect_vec(), ["-BEHIND", "nil"]);
    world.replicate(FIELD, leader);
    world.pass(MOMENT * 20);
    assert_eq!(world.run_at(leader, "LPOP {own}queue; HGET {own}job:17 state"), "17; queued");
}

/// The ship has gone dark again, and the core has only the queue of what it ran.
fn world_with_a_stranded_queue(commands: &str) -> World {
    let mut world = World::meshed(2);
    world.return_with(commands);
    let [leader, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; EXISTS {own}queue"), "OK; 1");
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(30));
    world
}

#[test]
fn another_connection_finds_a_job_in_a_backlog_however_it_was_saved() {
    for producer in [
        "HSET {own}job17 state queued; RPUSH {own}queue 17",
        "HSET {own}job17 state queued; MULTI; RPUSH {own}queue 17; EXEC",
        "MULTI; RPUSH {own}queue 17; HSET {own}job17 state queued; EXEC",
        r#"EVAL "redis.call('hset', '{own}job17', 'state', 'queued') redis.call('rpush', KEYS[1], 17)" 1 {own}queue"#,
    ] {
        let mut world = World::meshed(2);
        world.return_with(producer);
        let [leader, other] = homes_in_order(&world, "{own}");
        assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
        let replies = ["LPOP {own}queue", "HGET {own}job17 state"].map(|command| world.run_at(other, command));
        assert_eq!(replies, ["17", "queued"], "{producer}");
    }
}

#[test]
fn a_list_that_is_renamed_or_copied_keeps_the_jobs_of_its_elements() {
    let producers =
        [&["HSET JOB state queued", "RPUSH {q}new ID"][..], &["MULTI; HSET JOB state queued; RPUSH {q}new ID; EXEC"]];
    for (producer, change) in producers.into_iter().cartesian_product(["RENAME", "COPY"]) {
        let mut world = World::new();
        let homes @ [leader, other] = homes_in_order(&world, "{q}");
        let id = world.key_where(|id| world.homes(&format!("job:{id}")).iter().all(|home| homes.contains(home)));
        let (job, client) = (format!("job:{id}"), world.connect(leader));
        producer.iter().for_each(|it| _ = world.run(client, &it.replace("JOB", &job).replace("ID", &id)));
        world.run_at(leader, &format!("{change} {{q}}new {{q}}ready"));
        assert_eq!(world.run_at(other, "LPOP {q}ready"), id);
        let read = read_before_sync(&mut world, (other, &format!("HGET {job} state")), &homes);
        assert_eq!(read, "queued", "after {producer:?} and {change}");
    }
}

#[test]
fn jobs_that_are_out_of_reach_neither_hold_up_nor_reorder_pops() {
    let jobs = (0..30).map(|id| format!("SET {{own}}job:{id} x; RPUSH {{own}}queue {id}")).join("; ");
    let mut world = world_with_a_stranded_queue(&jobs);
    assert_eq!(world.run_at("a", &format!("RPUSH {{own}}queue {}", (30..60).join(" "))), "60");
    let pop_all = |world: &mut World, ids: std::ops::Range<usize>| {
        for id in ids {
            let began_at = world.sim.now;
            let replies = world.run_at("a", "MULTI; LINDEX {own}queue 0; LPOP {own}queue; EXEC");
            assert_eq!(replies, format!("OK; QUEUED; QUEUED; [{id} {id}]"));
            assert!(world.sim.now < began_at + MOMENT * 30);
        }
        assert_eq!(world.run_at("a", "LLEN {own}queue; LPOP {own}queue; EXISTS {own}queue"), "0; nil; 0");
    };
    pop_all(&mut world, 30..60);
    world.cut(FIELD, &[]);
    world.pass(Duration::from_secs(20));
    pop_all(&mut world, 0..30);
}

#[test]
fn a_parked_id_outlasts_its_lists_other_elements_and_restarts_and_wakes_a_waiting_pop() {
    let mut world = world_with_a_stranded_queue("SET {own}job:17 x; RPUSH {own}queue 17");
    let uses =
        ["LPOP {own}queue", "RPUSH {own}queue a b", "LTRIM {own}queue 1 0", "RPUSH {own}queue c", "RPOP {own}queue"];
    assert_eq!(uses.map(|it| world.run_at("a", it)), ["nil", "2", "OK", "1", "c"]);
    CORES.into_iter().for_each(|cell| world.reboot(cell));
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(30));
    let worker = world.connect("a");
    world.send(worker, "BLPOP {own}queue 0");
    world.pass(Duration::from_secs(5));
    assert_eq!(world.take(worker), "");
    world.cut(FIELD, &[]);
    assert_eq!(world.receive(worker, 1), "[{own}queue 17]");
    assert_eq!(world.run(worker, "GET {own}job:17"), "x");
}

#[test]
fn a_deletion_takes_no_parked_id() {
    let drain = "MULTI; LRANGE {own}queue 0 -1; DEL {own}queue; EXEC";
    let mut world = world_with_a_stranded_queue("SET {own}job:17 x; RPUSH {own}queue 17");
    let uses = [
        ("LPOP {own}queue", "nil"),
        ("UNLINK {own}queue", "0"),
        ("RPUSH {own}queue a b", "2"),
        ("EXPIRE {own}queue 1000", "1"),
        (drain, "OK; QUEUED; QUEUED; [[a b] 1]"),
        ("EXISTS {own}queue", "0"),
        ("RPUSH {own}queue c", "1"),
        ("TTL {own}queue", "-1"),
    ];
    uses.into_iter().for_each(|(command, reply)| assert_eq!(world.run_at("a", command), reply, "{command}"));
    world.cut(FIELD, &[]);
    world.pass(Duration::from_secs(20));
    let mut left = ["a", FIELD].map(|cell| world.run_at(cell, "LLEN {own}queue")).to_vec();
    left.extend(["LREM {own}queue 0 c", "LPOP {own}queue"].map(|command| world.run_at("a", command)));
    assert_eq!(left, ["2", "2", "1", "17"]);
}

#[test]
fn an_id_that_has_gone_back_to_its_queue_still_waits_for_its_job_at_a_ship() {
    let mut world = World::meshed(2);
    let homes @ [leader, _] = homes_in_order(&world, "{own}");
    let asker = core_besides(homes);
    world.hold(FIELD, TaskKind::Receive, true);
    world.run_at(leader, "MULTI; HSET {own}job state queued; RPUSH {own}queue {own}job; EXEC");
    assert_eq!(world.run_at(asker, "LLEN {own}queue"), "1");
    world.hold_answers(leader, asker, MOMENT * 20);
    let worker = world.connect(asker);
    world.send(worker, "BLPOP {own}queue 0");
    world.pass(MOMENT * 10);
    assert_eq!(world.run_at(leader, "MESH READS LOCAL; LLEN {own}queue"), "OK; 0");
    world.hang_up(worker);
    world.pass(Duration::from_secs(12));
    assert_eq!(world.run_at(FIELD, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(15));
    assert_eq!(world.run_at(FIELD, "LPOP {own}queue; EXISTS {own}job"), "nil; 0", "the job of a popped id is missing");
}

#[test]
fn an_id_that_has_gone_back_to_its_queue_has_its_job_though_its_ship_goes_dark() {
    let mut world = world_with_a_queue_ahead_of_its_job();
    let homes @ [leader, _] = homes_in_order(&world, "{own}");
    let asker = core_besides(homes);
    world.hold_answers(leader, asker, MOMENT * 20);
    let worker = world.connect(asker);
    world.send(worker, "BLPOP {own}queue 0");
    world.pass_behind_backlog(MOMENT * 10);
    assert_eq!(world.run_at(leader, "MESH READS LOCAL; LLEN {own}queue"), "OK; 0");
    world.hang_up(worker);
    world.pass_behind_backlog(Duration::from_secs(4));
    assert_eq!(world.run_at(leader, "LLEN {own}queue"), "1");
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(30));
    let replies = ["LPOP {own}queue", "HGET {own}job state"].map(|command| world.run_at(leader, command));
    assert_eq!(replies, ["{own}job", "queued"]);
}

#[test]
fn a_parked_id_shows_again_once_its_writer_is_retired() {
    let mut world = world_with_a_stranded_queue("SET {own}job:17 x; RPUSH {own}queue 17");
    assert_eq!(world.run_at("a", "LPOP {own}queue"), "nil");
    world.command(cellmesh_map::Change::Retire(FIELD.into()));
    world.pass(Duration::from_secs(5));
    assert_eq!(world.run_at("a", "EXISTS {own}queue; LPOP {own}queue"), "1; 17");
}

#[test]
fn the_job_of_a_listed_id_is_awaited_however_many_members_were_listed() {
    let fill = r#"EVAL "for id = 0, 9000 do redis.call('zadd', KEYS[1], id, id) end" 1 {own}due"#;
    for listings in [&["0 -1"][..], &["-1 -1", "0 2999", "3000 5999", "6000 8999"]] {
        let mut world = World::new();
        let [home, _] = world.homes("{own}");
        assert_eq!(world.run_at(home, &format!("HSET {{own}}job:9000 state queued; {fill}")), "1; nil");
        let (due, replica) = (Position::of(b"{own}due"), &world[home].replica);
        for record in replica.history(replica.published().history.start, usize::MAX).unwrap() {
            let frame = record.frame(Border::around(due..=due));
            world[FIELD].replica.accept(&frame, Source(1), world.clock(FIELD)).unwrap();
        }
        world[FIELD].replica.settle().unwrap();
        listings.iter().for_each(|ranks| assert_ne!(world.run_at(FIELD, &format!("ZRANGE {{own}}due {ranks}")), "[]"));
        let asked_at = world.sim.now;
        assert_eq!(world.run_at(FIELD, "HGET {own}truck:9001 state"), "nil");
        assert!(world.sim.now - asked_at < Duration::from_millis(50), "a key that no member names has waited");
        let job = read_before_sync(&mut world, (FIELD, "HGET {own}job:9000 state"), &[home, FIELD]);
        assert_eq!(job, "queued", "{listings:?}");
    }
}

#[test]
fn the_job_of_a_listed_id_is_fetched_from_a_backlog_and_no_other_key_waits() {
    let listings = ["ZRANGEBYSCORE {own}due 0 9", r#"EVAL "return {redis.call('zpopmin', KEYS[1])[1]}" 1 {own}due"#];
    let reads = [("HGET {own}job:17 state", "queued"), ("MULTI; HGET {own}job:17 state; EXEC", "OK; QUEUED; [queued]")];
    for (listing, (read, job)) in listings.into_iter().cartesian_product(reads) {
        let mut world = World::meshed(2);
        world.return_with("HSET {own}job:17 state queued; ZADD {own}due 1 17");
        let [cell, _] = homes_in_order(&world, "{own}");
        assert_eq!(world.run_at(cell, "MESH READS STRICT; ZCARD {own}due"), "OK; 1");
        world.hold(FIELD, TaskKind::Ahead, true);
        assert_eq!(world.run_at(cell, listing), "[17]");
        assert_eq!(read_at_once(&mut world, cell, "GET {own}job:18"), "nil");
        assert_eq!(read_at_once(&mut world, cell, "MESH READS LOCAL; EXISTS {own}job:17"), "OK; 0");
        let reader = world.connect(cell);
        world.send(reader, read);
        world.pass(MOMENT);
        world.hold(FIELD, TaskKind::Ahead, false);
        assert_eq!(world.receive(reader, read.split(';').count()), job, "after {listing}");
    }
}

/// As the member `1` has only a word of `{site-1}`.
#[test]
fn a_listed_member_holds_up_no_key_by_the_words_of_their_common_tag() {
    let mut world = World::meshed(2);
    world.return_with("SET {own}job:own queued; SET {own}job:17 queued; SADD {own}crew own {own}job:17");
    let [cell, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(cell, "MESH READS STRICT; SCARD {own}crew"), "OK; 2");
    world.hold(FIELD, TaskKind::Ahead, true);
    assert_eq!(world.run_at(cell, "SMEMBERS {own}crew"), "[own {own}job:17]");
    assert_eq!(read_at_once(&mut world, cell, "GET {own}job:18; GET job:18:{own}"), "nil; nil");
    assert_eq!(world.run_at(cell, "GET {own}job:own; GET {own}job:17"), "-BEHIND; -BEHIND");
}

#[test]
fn who_has_popped_by_a_script_finds_a_job_that_the_element_does_not_name() {
    for cell in CORES {
        let mut world = World::meshed(2);
        world.return_with("HSET {own}job state queued; RPUSH {own}queue next");
        let [leader, _] = homes_in_order(&world, "{own}");
        assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
        let worker = world.connect(cell);
        assert_eq!(world.run(worker, r#"EVAL "return redis.call('lpop', KEYS[1])" 1 {own}queue"#), "next");
        assert_eq!(world.run(worker, "HGET {own}job state"), "queued", "at {cell}");
    }
}

#[test]
fn a_push_trips_no_watch_of_a_key_that_its_transaction_left_unchanged() {
    let mut world = World::new();
    let watcher = world.connect(FIELD);
    world.run(watcher, "HSET {own}job:1 state old; WATCH {own}job:1");
    world.run_at(FIELD, "MULTI; HSETNX {own}job:1 state new; RPUSH {own}queue 1; EXEC");
    assert_eq!(world.run(watcher, "MULTI; DEL {own}job:1; EXEC"), "OK; QUEUED; [1]");
}

#[test]
fn a_token_that_repeats_a_pop_on_a_new_connection_finds_its_job() {
    let mut world = World::meshed(2);
    world.return_with("HSET {own}job state queued; RPUSH {own}queue next");
    let [leader, _] = homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
    let workers = [(); 2].map(|()| world.connect(leader));
    assert_eq!(workers.map(|it| world.run(it, "MESH ONCE t LPOP {own}queue")), ["next"; 2]);
    assert_eq!(world.run(workers[1], "HGET {own}job state"), "queued");
}

fn pop_stranded(add: &str, pop: &str) {
    let mut world = world_with_a_stranded_queue(&format!("MULTI; HSET {{own}}job:17 state queued; {add}; EXEC"));
    let [id, job] = [pop, "HGET {own}job:17 state"].map(|command| world.run_at("a", command));
    assert!(!id.contains("17") || job != "nil", "the job of a popped id is missing");
}

/// For these three, see `journal/bugs/causes-1-jobs-that-a-pop-does-not-wait-for.md`.
#[test]
#[should_panic(expected = "the job of a popped id is missing")]
fn a_sorted_sets_id_is_not_popped_while_its_job_is_out_of_reach() {
    pop_stranded("ZADD {own}queue 1 17", "ZPOPMIN {own}queue");
}

#[test]
#[should_panic(expected = "the job of a popped id is missing")]
fn nor_is_a_sets() {
    pop_stranded("SADD {own}queue 17", "SPOP {own}queue");
}

#[test]
#[should_panic(expected = "the job of a popped id is missing")]
fn nor_is_a_group_given_a_streams() {
    let add = "XGROUP CREATE {own}queue workers 0 MKSTREAM; XADD {own}queue 1-1 job 17";
    pop_stranded(add, "XREADGROUP GROUP workers one STREAMS {own}queue >");
}

fn sets(prefix: &str, count: usize) -> String {
    (0..count).map(|key| format!("SET {{own}}{prefix}{key} x")).join("; ")
}

#[test]
fn who_has_got_a_message_or_subscribes_too_late_reads_the_first_of_any_number_of_writes_before_it() {
    let rounds = |count: usize, keys: usize, channel: &str| {
        (0..count).map(|round| format!("{}; PUBLISH {channel} more", sets(&format!("{round}."), keys))).join("; ")
    };
    let script = r#"EVAL "for i = 0, 5000 do redis.call('set', '{own}0.' .. i, 'x') end" 1 {own}"#;
    let histories = [
        sets("0.", 100),
        sets("0.", 1000),
        script.to_owned(),
        rounds(3, 20, "other"),
        rounds(60, 20, "other"),
        rounds(60, 20, "news"),
    ];
    let [home, other_home] = World::new().homes("{own}");
    for ((index, history), (from, to), is_late) in
        itertools::iproduct!(histories.iter().enumerate(), [(home, FIELD), (FIELD, other_home)], [false, true])
    {
        let mut world = World::new();
        let listener = world.connect(to);
        world.run(listener, if is_late { "PING" } else { "SUBSCRIBE news" });
        world.run_at(from, &format!("{history}; PUBLISH news done"));
        world.pass(MOMENT * 4);
        if is_late {
            world.run(listener, "SUBSCRIBE news");
        }
        let read = read_before_sync(&mut world, (to, "GET {own}0.0"), &[home, other_home, FIELD]);
        assert_eq!(read, "x", "history {index} at {to}, late: {is_late}");
    }
}

#[test]
fn causes_that_other_messages_have_crowded_out_still_count() {
    for is_late in [false, true] {
        let mut world = World::new();
        let ([home, _], listener) = (world.homes("{own}"), world.connect(FIELD));
        let publisher = world.connect(home);
        world.run(listener, "SUBSCRIBE news");
        world.run(publisher, &format!("{}; PUBLISH early done", sets("", 20)));
        world.run_at(home, &format!("{}; {}", sets("crowd", 8), ["PUBLISH crowd more"; 12_000].join("; ")));
        match is_late {
            true => world.run(listener, "SUBSCRIBE early"),
            false => world.run(publisher, "PUBLISH news done"),
        };
        world.pass(MOMENT * 4);
        assert_eq!(read_before_sync(&mut world, (FIELD, "GET {own}0"), &[home, FIELD]), "x", "late: {is_late}");
    }
}

#[test]
fn messages_about_thousands_of_keys_hold_up_no_other_key() {
    let mut world = World::new();
    let [home, _] = world.homes("{own}");
    let listener = world.connect(home);
    world.run(listener, "SUBSCRIBE news");
    for message in 0..80 {
        let pairs = (0..60).map(|key| format!("{{own}}{message}.{key} x")).join(" ");
        world.run_at(FIELD, &format!("MSET {pairs}; PUBLISH news done"));
    }
    world.pass(MOMENT);
    assert_ne!(read_at_once(&mut world, home, "GET {own}other"), "", "a bystander waits");
}

#[test]
fn a_read_in_the_pipeline_of_a_pop_finds_its_job() {
    for leader in [0, 1] {
        let mut world = World::new();
        let homes = world.homes("{rq}");
        world.run_at(homes[leader], "MULTI; HSET {rq}job state queued; RPUSH {rq}queue job; EXEC");
        let replies = world.run_at(homes[1 - leader], "LPOP {rq}queue; HGET {rq}job state");
        assert_ne!(replies, "job; nil", "the job of a popped id is missing");
    }
}

#[test]
fn a_script_does_not_wait_for_one_part_of_a_split_tag_to_catch_up_with_the_other() {
    let mut world = World::new();
    let ([home, _], named) = (world.homes("{own}"), Position::of(b"{own}named"));
    let at = named.max(Position::of(b"{own}found"));
    world.map.apply(&cellmesh_map::Change::Split { slot: world.slot_of("{own}named"), at }).unwrap();
    world.map.apply(&cellmesh_map::Change::Join(at)).unwrap();
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.tell_map(cell));
    world.run_at(home, "SET {own}named 1");
    let replica = &world[home].replica;
    let record = replica.history(replica.published().history.end - 1, 1).unwrap().remove(0);
    world[FIELD].replica.accept(&record.frame(Border::around(named..=named)), Source(1), world.clock(FIELD)).unwrap();
    world[FIELD].replica.settle().unwrap();
    let client = world.connect(FIELD);
    world.send(client, r#"EVAL "return redis.call('incr', ARGV[1])" 1 {own}named {own}found"#);
    world.pass(MOMENT * 2);
    assert_eq!(world.take(client), "1");
}

/// What a worker first reads of a job, once it has taken that job's id from a sorted set, a set or a stream.
fn jobs_of_popped_ids(shares_tag: bool) -> [String; 3] {
    let queues = [
        ("ZADD queue 1 JOB", "ZPOPMIN queue"),
        ("SADD queue JOB", "SPOP queue"),
        ("XADD {queue}log * job JOB", "XREADGROUP GROUP workers one STREAMS {queue}log >"),
    ];
    queues.map(|(push, pop)| {
        let mut world = World::new();
        let homes @ [leader, other] = homes_in_order(&world, "queue");
        let apart = world.key_where(|key| {
            world.slot_of(key) != world.slot_of("queue") && world.homes(key).iter().all(|home| homes.contains(home))
        });
        let job = if shares_tag { "{queue}job" } else { &apart };
        world.run_at(leader, "XGROUP CREATE {queue}log workers 0 MKSTREAM");
        let producer = format!("MULTI; HSET JOB state queued; {push}; EXEC").replace("JOB", job);
        assert!(!world.run_at(leader, &producer).contains("-ERR"));
        assert!(world.run_at(other, pop).contains(job));
        let read = format!("HGET {job} state");
        let first = read_before_sync(&mut world, (other, &read), &homes);
        assert_eq!(world.run_at(other, &read), "queued", "{pop}");
        first
    })
}

#[test]
fn an_id_in_a_set_or_stream_comes_after_its_job_of_the_same_tag() {
    assert_eq!(jobs_of_popped_ids(true), ["queued"; 3]);
}

/// A known bug: see `journal/bugs/causes-1-jobs-that-a-pop-does-not-wait-for.md`.
#[test]
#[should_panic(expected = "the job of a popped id is missing")]
fn so_it_does_after_a_job_of_another_tag() {
    assert_eq!(jobs_of_popped_ids(false), ["queued"; 3], "the job of a popped id is missing");
}
