//! Keyspace notifications.

use cellmesh_session::Config;

use crate::world::{FIELD, STEP, World};

#[test]
fn each_kind_of_change_has_its_event() {
    let mut world = World::new();
    let listener = world.connect(FIELD);
    assert_eq!(world.run(listener, "SUBSCRIBE __keyspace@0__:{own}k"), "[subscribe __keyspace@0__:{own}k 1]");
    let cases = [
        ("SET # 1", "set"),
        ("INCR #", "incrby"),
        ("EXPIRE # 100", "expire"),
        ("DEL #", "del"),
        ("HSET # a 1 b 2", "hset"),
        ("HDEL # a", "hdel"),
        ("DEL #", "del"),
        ("SADD # a", "sadd"),
        ("SREM # a", "srem del"),
        ("JSON.SET # $ [1]", "json.set"),
        ("JSON.NUMINCRBY # $[0] 1", "json.numincrby"),
        ("JSON.DEL #", "del"),
        ("GET #", ""),
    ];
    for (command, events) in cases {
        world.run_at(FIELD, &command.replace('#', "{own}k"));
        world.step();
        let heard = world.take(listener).replace("[message __keyspace@0__:{own}k ", "").replace([']', ';'], "");
        assert_eq!(heard, events, "{command}");
    }
}

#[test]
fn a_merged_write_is_announced_to_those_who_may_read_its_key() {
    let users = [("default", "x", "~* &* +@all"), ("clerk", "x", "~{own}stock &* +@all")];
    let mut world = World::with(Config::default(), &users);
    let ([home, _], listener) = (world.homes("{own}k"), world.connect(FIELD));
    let replies = world.run(listener, "AUTH clerk x; PSUBSCRIBE __keyevent*; GET {own}stock; PING");
    assert_eq!(replies, "OK; [psubscribe __keyevent* 1]; -ERR; [pong ]");
    world.run_at(home, "AUTH x; INCR {own}pay; INCR {own}stock");
    world.replicate(home, FIELD);
    assert_eq!(world.receive(listener, 1), "[pmessage __keyevent* __keyevent@0__:incrby {own}stock]");
    assert_eq!(world.run(listener, "PUNSUBSCRIBE; GET {own}stock"), "[punsubscribe __keyevent* 0]; 1");
}

#[test]
fn a_subscriber_that_falls_behind_is_closed() {
    let mut world = World::with(Config { notification_bytes_max: 200, ..Config::default() }, &[]);
    let listener = world.connect(FIELD);
    world.run(listener, "PSUBSCRIBE *");
    world.run_at(FIELD, "MSET {own}a 1 {own}b 2 {own}c 3");
    world.pass(STEP * 2);
    assert_eq!((&*world.take(listener), world.is_closed(listener)), ("-ERR", true));
}
