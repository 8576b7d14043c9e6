//! Keyspace notifications.

use std::sync::Arc;

use cellmesh_map::Change;
use cellmesh_mesh::View;
use cellmesh_session::Config;

use crate::world::{FIELD, STEP, World, core_besides};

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
fn a_write_that_merges_before_a_restarted_cell_serves_is_announced() {
    let mut world = World::new();
    let ([home, _], listener) = (world.homes("{own}k"), world.connect(FIELD));
    let (cell, map) = (&world.cells[FIELD], Some(Arc::new(world.map.clone())));
    cell.replica.set_served(Vec::new());
    cell.service.handle_view(Arc::new(View { map, ..View::empty(FIELD.into()) }), world.now);
    world.run(listener, "SUBSCRIBE __keyspace@0__:{own}k");
    world.run_at(home, "SADD {own}k a b; SREM {own}k a");
    world.replicate(home, FIELD);
    world.step();
    let heard = world.take(listener);
    assert!(heard.contains("sadd") && !heard.contains("del"), "{heard}");
}

#[test]
fn a_deletion_that_a_concurrent_write_outlives_is_announced() {
    let mut world = World::new();
    let ([home, _], listener) = (world.homes("{own}k"), world.connect(FIELD));
    world.run_at(home, "SET {own}k 10");
    world.replicate(home, FIELD);
    assert_eq!([world.run_at(FIELD, "INCRBY {own}k 3"), world.run_at(home, "DEL {own}k")], ["13", "1"]);
    world.run(listener, "SUBSCRIBE __keyspace@0__:{own}k");
    world.replicate(home, FIELD);
    assert_eq!(world.run_at(FIELD, "GET {own}k"), "3");
    assert_eq!(world.take(listener), "[message __keyspace@0__:{own}k set]");
}

#[test]
fn a_slot_that_moves_in_is_not_announced() {
    let mut world = World::new();
    let homes = world.homes("k");
    let heir = core_besides(homes);
    let listener = world.connect(heir);
    world.run(listener, "PSUBSCRIBE *");
    world.run_at(homes[0], "SET k 1");
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: homes[1].into(), to: heir.into() }).unwrap();
    world.tell_map(heir);
    world.replicate(homes[0], heir);
    world.step();
    assert_eq!(world.take(listener), "");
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
