//! `PUBLISH` across cells.

use std::task::Waker;
use std::time::Duration;

use cellmesh_map::Change;
use cellmesh_session::Config;
use itertools::Itertools;

use crate::world::{CORES, Client, FIELD, World, core_besides};

fn numbered(numbers: std::ops::Range<usize>) -> String {
    numbers.map(|number| format!("[message news {number}]")).join("; ")
}

#[test]
fn messages_of_transactions_that_ran_elsewhere_keep_their_publishers_order() {
    let mut world = World::new();
    let far = world.key_where(|key| !world.homes(key).contains(&"a"));
    let near = world.key_where(|key| world.homes(key).contains(&"a"));
    let listeners = ["a", "b", "c", FIELD].map(|cell| world.connect(cell));
    listeners.iter().for_each(|listener| _ = world.run(*listener, "SUBSCRIBE news"));
    let within = |key: &str, number: usize| format!("MULTI; INCR {key}; PUBLISH news {number}; EXEC");
    let calls = ["PUBLISH news 0".into(), within(&far, 1), within(&near, 2), within(&far, 3), "PUBLISH news 4".into()];
    assert!(world.run_at("a", &calls.join(";")).ends_with("[2 1]; 1"));
    world.pass(Duration::from_secs(1));
    listeners.iter().for_each(|listener| assert_eq!(world.take(*listener), numbered(0..5)));
}

#[test]
fn a_ship_that_changes_its_uplink_loses_and_repeats_no_message() {
    for (from, to) in [(FIELD, "c"), ("c", FIELD), (FIELD, FIELD)] {
        let mut world = World::new();
        let (publisher, listener) = (world.connect(from), world.connect(to));
        world.run(publisher, "PUBLISH news early");
        world.pass(Duration::from_secs(1));
        world.run(listener, "SUBSCRIBE news");
        for number in 0..30 {
            world.send(publisher, &format!("PUBLISH news {number}"));
            world.step();
            if number % 10 == 9 && number < 20 {
                world.crash(CORES[number / 10]);
            }
        }
        world.pass(Duration::from_secs(1));
        assert_eq!(world.take(listener), numbered(0..30), "from {from} to {to}");
    }
}

#[test]
fn a_forwarded_transaction_publishes_though_its_connection_is_killed() {
    let mut world = World::new();
    let listener = world.connect("c");
    world.run(listener, "SUBSCRIBE news");
    let (home, mut publisher) = (world.homes("k")[0], world.connection(FIELD));
    world.hold_answers(home, FIELD, Duration::from_millis(300));
    publisher.poll(b"CLIENT ID\nMULTI\nINCR k\nPUBLISH news 0\nEXEC\n", Waker::noop(), world.clock(FIELD));
    let id = String::from_utf8_lossy(publisher.output()).lines().next().unwrap()[1..].to_owned();
    world.pass(Duration::from_millis(100));
    assert_eq!([world.run_at(home, "GET k"), world.run_at(FIELD, &format!("CLIENT KILL ID {id}"))], ["1", "1"]);
    while !publisher.is_finished() {
        world.step();
        publisher.poll(&[], Waker::noop(), world.clock(FIELD));
    }
    drop(publisher);
    world.pass(Duration::from_secs(1));
    assert_eq!(world.take(listener), numbered(0..1));
}

/// Has the field cell forward a transaction that publishes, and the answer wait. Returns the subscriber and the publisher.
fn publish_with_a_late_answer(world: &mut World, delay: Duration) -> [Client; 2] {
    let [listener, publisher] = ["c", FIELD].map(|cell| world.connect(cell));
    world.run(listener, "SUBSCRIBE news");
    let home = world.homes("k")[0];
    world.hold_answers(home, FIELD, delay);
    world.send(publisher, "MULTI; INCR k; PUBLISH news 0; EXEC");
    world.pass(Duration::from_millis(100));
    assert_eq!(world.run_at(home, "GET k"), "1");
    [listener, publisher]
}

#[track_caller]
fn assert_hears_or_is_closed(world: &mut World, listener: Client) {
    world.pass(Duration::from_secs(20));
    assert!(world.take(listener) == numbered(0..1) || world.is_closed(listener), "the message is lost untold");
}

#[test]
fn a_subscriber_learns_of_the_message_of_a_transaction_that_ran_and_got_uncertain() {
    let mut world = World::new();
    let [listener, publisher] = publish_with_a_late_answer(&mut world, Duration::from_secs(5));
    assert_eq!(world.receive(publisher, 4), "OK; QUEUED; QUEUED; -UNCERTAIN");
    assert_hears_or_is_closed(&mut world, listener);
}

#[test]
fn a_subscriber_learns_of_the_message_of_a_transaction_whose_connection_is_ended_for_memory() {
    let mut world = World::with(Config { buffered_bytes_max: 1 << 20, ..Config::default() }, &[]);
    let [listener, publisher] = publish_with_a_late_answer(&mut world, Duration::from_millis(500));
    world.send_bytes(publisher, format!("*2\r\n$4\r\nECHO\r\n$4000000\r\n{}", "x".repeat(2 << 20)).as_bytes());
    world.pass(Duration::from_secs(1));
    assert!(world.is_closed(publisher));
    assert_hears_or_is_closed(&mut world, listener);
}

#[test]
fn an_uncertain_write_closes_only_the_subscribers_that_it_may_have_published_to() {
    let script = |text: &str| format!(r#"EVAL "redis.call('incr', KEYS[1]) {text}" 1 k"#);
    let cases = [
        ("MULTI; INCR k; PUBLISH news 0; EXEC".to_owned(), [true, false]),
        (script("redis.call('PUBLISH', 'news', 0)"), [true, true]),
        (script("redis.call(ARGV[1], 'news', 0)") + " PUBLISH", [true, true]),
        (script("return 1"), [false, false]),
    ];
    let homes = World::new().homes("k");
    for ((commands, expected), from) in cases.into_iter().cartesian_product([FIELD, core_besides(homes)]) {
        let mut world = World::new();
        let listeners = CORES.into_iter().chain([FIELD]).map(|cell| {
            ["news", "other"].map(|channel| {
                let listener = world.connect(cell);
                world.run(listener, &format!("SUBSCRIBE {channel}"));
                listener
            })
        });
        let listeners = listeners.collect_vec();
        homes.iter().for_each(|home| world.hold_answers(home, from, Duration::from_secs(5)));
        assert!(world.run_at(from, &commands).ends_with("-UNCERTAIN"));
        // Its number must not be missed.
        world.run_at(from, "PUBLISH third 1");
        world.pass(Duration::from_secs(15));
        for pair in listeners {
            assert_eq!(pair.map(|it| world.is_closed(it)), expected, "{commands} at {from}");
        }
    }
}

#[test]
fn a_ship_that_went_dark_during_a_transaction_tells_of_its_message_when_it_returns() {
    let mut world = World::new();
    let [listener, publisher] = publish_with_a_late_answer(&mut world, Duration::from_secs(5));
    world.isolate(FIELD);
    assert_eq!(world.receive(publisher, 4), "OK; QUEUED; QUEUED; -UNCERTAIN");
    world.sleep(Duration::from_secs(3600));
    world.run_at(FIELD, "PUBLISH other 1");
    world.rejoin(FIELD);
    assert_hears_or_is_closed(&mut world, listener);
}

#[test]
fn a_job_librarys_subscriber_is_closed_with_an_error_that_it_outlives() {
    let cases = [
        ("PSUBSCRIBE {jobs}/0.celery.pidbox", "-LOADING"),
        ("PSUBSCRIBE {jobs}/0.celeryev/worker.*", "-LOADING"),
        ("SUBSCRIBE {jobs}celery-task-meta-7", "-ERR"),
        ("SUBSCRIBE {rq}:pubsub:worker-1", "-LOADING"),
        ("SUBSCRIBE {chat}:pubsub:room", "-ERR"),
    ];
    let mut world = World::meshed(3);
    let listeners = cases.map(|(subscribe, _)| {
        let listener = world.connect("c");
        world.run(listener, subscribe);
        listener
    });
    world.pass(Duration::from_secs(1));
    world.crash("b");
    world.reboot_on("b", Default::default());
    world.pass(Duration::from_secs(20));
    assert_eq!(listeners.map(|it| world.take(it)), cases.map(|(_, error)| error));
    assert!(listeners.iter().all(|it| world.is_closed(*it)));
}

#[test]
fn a_subscriber_learns_of_the_message_of_a_depot_that_is_lost_for_good() {
    for (cell, is_retired) in [("c", true), ("c", false), (FIELD, true)] {
        let mut world = World::meshed(3);
        let listener = world.connect(cell);
        world.run(listener, "SUBSCRIBE news");
        world.pass(Duration::from_secs(1));
        world.cut("b", &["a", "c", FIELD]);
        world.run_at("b", "PUBLISH news 0");
        world.crash("b");
        world.pass(Duration::from_secs(20));
        match is_retired {
            true => world.command(Change::RetireByForce("b".into())),
            false => world.reboot_on("b", Default::default()),
        }
        assert_hears_or_is_closed(&mut world, listener);
    }
}

/// A known bug: see `journal/judging-lost-messages.md`.
#[test]
#[should_panic(expected = "the message is lost untold")]
fn a_subscriber_learns_of_the_message_of_a_depot_that_stays_down() {
    let mut world = World::new();
    let listener = world.connect("c");
    world.run(listener, "SUBSCRIBE news");
    world.muted.insert("b");
    world.run_at("b", "PUBLISH news 0");
    world.crash("b");
    assert_hears_or_is_closed(&mut world, listener);
}

/// Ways to publish that need no other cell, each with its last reply.
const LONE_PUBLISHERS: [(&str, &str); 3] = [
    ("PUBLISH news 0", "0"),
    ("MULTI; PUBLISH news 0; EXEC", "[0]"),
    (r#"EVAL "return redis.call('publish', 'news', 0)" 0"#, "0"),
];

/// A write-back would sync the log too.
fn stop_disk(world: &mut World, is_stopped: bool) {
    world.stick_disk("b", is_stopped);
    world.hold("b", cellmesh_sim::TaskKind::WriteBack, is_stopped);
}

fn meshed_with_a_listener() -> (World, Client) {
    let mut world = World::meshed(3);
    let listener = world.connect("c");
    world.run(listener, "SUBSCRIBE news");
    world.pass(Duration::from_secs(1));
    (world, listener)
}

#[test]
fn a_subscriber_learns_of_each_answered_message_that_its_depot_has_not_sent_when_it_crashes() {
    for ((commands, reply), is_stuck) in LONE_PUBLISHERS.into_iter().cartesian_product([true, false]) {
        let (mut world, listener) = meshed_with_a_listener();
        world.cut("b", &["a", "c", FIELD]);
        stop_disk(&mut world, is_stuck);
        let replies = world.run_at("b", commands);
        assert!(replies.ends_with(if is_stuck { "-UNCERTAIN" } else { reply }), "{commands}: {replies}");
        world.crash("b");
        stop_disk(&mut world, false);
        world.start_meshed("b");
        (!is_stuck).then(|| assert_hears_or_is_closed(&mut world, listener));
    }
}

#[test]
fn only_the_reply_to_the_first_message_of_a_burst_waits_for_the_disk() {
    let (mut world, listener) = meshed_with_a_listener();
    assert_eq!(world.run_at("b", "PUBLISH news 0"), "0");
    stop_disk(&mut world, true);
    assert_eq!(world.run_at("b", "PUBLISH news 1"), "0");
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run_at("b", "PUBLISH news 2"), "-UNCERTAIN");
    assert_eq!(world.take(listener), numbered(0..3));
}

#[test]
fn a_full_disk_takes_messages_and_tells_of_them_after_a_crash() {
    let (mut world, listener) = meshed_with_a_listener();
    world.cut("b", &["a", "c", FIELD]);
    world.fill_disk("b");
    assert_eq!(world.run_at("b", "PUBLISH news 0"), "0");
    world.crash("b");
    world.start_meshed("b");
    assert_hears_or_is_closed(&mut world, listener);
}

/// The field cell's script publishes and gets `UNCERTAIN`.
fn lose_the_answer_of_a_script(rules: &'static str) {
    let mut world = World::with(Config::default(), &[("app", "one", rules), ("all", "two", "~* &* +@all")]);
    let listener = world.connect("c");
    world.run(listener, "AUTH app one; SUBSCRIBE news");
    let [publisher, bystander] = [FIELD, "c"].map(|cell| world.connect(cell));
    world.run(bystander, "AUTH all two; SUBSCRIBE third");
    assert_eq!(world.run(publisher, "AUTH app one; GET k"), "OK; nil");
    let home = world.homes("k")[0];
    world.hold_answers(home, FIELD, Duration::from_secs(5));
    let script = r#"EVAL "redis.call('incr', KEYS[1]) redis.call('publish', 'news', 0)" 1 k"#;
    assert_eq!(world.run(publisher, script), "-UNCERTAIN");
    assert_eq!(world.run_at(home, "AUTH app one; GET k"), "OK; 1");
    assert_hears_or_is_closed(&mut world, listener);
    assert!(rules.contains("&* ") || !world.is_closed(bystander));
}

#[test]
fn a_subscriber_learns_of_the_message_of_an_uncertain_script_that_builds_the_commands_name() {
    // It is sent back once, so the answers are held from each moment on.
    let has_run_unheard = |step_count: u32| {
        let mut world = World::new();
        let ([listener, publisher], home) = (["c", FIELD].map(|cell| world.connect(cell)), world.homes("k")[0]);
        world.run(listener, "SUBSCRIBE news");
        assert_eq!(world.run(publisher, "SET k 0"), "OK");
        world.send(publisher, r#"EVAL "redis.call('incr', KEYS[1]) redis.call('pub' .. 'lish', 'news', 0)" 1 k"#);
        (0..step_count).for_each(|_| world.step());
        world.hold_answers(home, FIELD, Duration::from_secs(5));
        let (reply, has_run) = (world.receive(publisher, 1), world.run_at(home, "GET k") == "1");
        has_run.then(|| assert_hears_or_is_closed(&mut world, listener));
        has_run && reply == "-UNCERTAIN"
    };
    assert!((0..8).filter(|step_count| has_run_unheard(*step_count)).count() > 0);
}

#[test]
fn such_a_script_runs_and_publishes_once_wherever_it_is_sent() {
    let mut world = World::new();
    let listener = world.connect("c");
    world.run(listener, "SUBSCRIBE news");
    let script =
        r#"EVAL "local n = redis.call('incr', KEYS[1]) redis.call('pub' .. 'lish', 'news', n - 1) return n" 1 k"#;
    let mut count = 0;
    for cell in CORES.into_iter().chain([FIELD]) {
        let calls = format!("{script}; MESH ONCE t {script}; MULTI; {script}; EXEC");
        assert_eq!(world.run_at(cell, &calls), format!("{}; {}; OK; QUEUED; [{}]", count + 1, count + 2, count + 3));
        world.pass(Duration::from_secs(1));
        count += 3;
    }
    assert_eq!(world.take(listener), numbered(0..count));
}

#[test]
fn a_subscriber_learns_of_the_message_of_an_uncertain_script_whose_user_has_only_some_channels() {
    for rules in ["~* &other &n* +@all", "~* &other &news +@all", "~* &other &[mn]ews +@all"] {
        lose_the_answer_of_a_script(rules);
    }
}
