//! Each reply leaves well before its client's library would send the request again.

use std::time::Duration;

use crate::world::{FIELD, World};

/// It sends no name.
const OLD_GO_REDIS: &str = "go-redis 8";
const REQUESTS: [&str; 7] = [
    "INCR {far}k",
    "GET {far}k",
    "LPOP {far}k",
    "MESH ONCE t INCR {far}k",
    "MULTI; INCR {far}k; EXEC",
    "INCR {far}k; INCR {far}k; INCR {own}k",
    "EVAL return(redis.call('incr',KEYS[1])) 1 {far}k",
];

/// How long a ship whose depots' answers do not come takes to give each reply.
fn reply_time(library: &str, request: &str) -> Duration {
    let mut world = World::new();
    let client = world.connect(FIELD);
    if library == OLD_GO_REDIS {
        assert_eq!(world.run(client, "ping"), "PONG");
    } else if !library.is_empty() {
        assert_eq!(world.run(client, &format!("client setinfo LIB-NAME {library}")), "OK");
    }
    assert_eq!(world.run(client, "GET {far}k"), "nil");
    for home in world.homes("{far}k") {
        world.hold_answers(home, FIELD, Duration::from_secs(60));
    }
    let sent_at = world.sim.now;
    world.send(client, request);
    world.receive(client, request.split("; ").count());
    world.sim.now - sent_at
}

#[test]
fn a_reply_leaves_a_margin_before_the_timeout_of_each_library_that_resends() {
    for (library, most_ms) in [
        ("jedis", 1750),
        ("Jedis(spring)", 1750),
        ("go-redis(,go1.22)", 2450),
        (OLD_GO_REDIS, 2450),
        ("", 2900),
        ("new", 2900),
    ] {
        for request in REQUESTS {
            let time = reply_time(library, request);
            assert!(time <= Duration::from_millis(most_ms), "{library} waited {time:?} for {request}");
        }
    }
}

#[test]
fn a_library_that_waits_longer_keeps_the_whole_wait() {
    for library in ["redis-py", "ioredis", "node-redis"] {
        assert!((2600..2900).contains(&reply_time(library, "INCR {far}k").as_millis()), "{library}");
    }
}

/// A known bug: see `journal/timeouts-of-libraries.md`.
#[test]
#[should_panic(expected = "the margin is too small for a busy machine")]
fn an_unnamed_client_that_writes_capitals_has_the_margin_of_go_redis() {
    assert!(reply_time("", "INCR {far}k").as_millis() <= 2450, "the margin is too small for a busy machine");
}
