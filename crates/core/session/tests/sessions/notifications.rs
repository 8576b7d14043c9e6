//! Keyspace notifications.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, Dot, Frame, Position, Removals, Vector};
use cellmesh_map::Change;
use cellmesh_mesh::View;
use cellmesh_replica::Source;
use cellmesh_replica::memory::Fault;
use cellmesh_session::Config;
use itertools::Itertools;

use crate::witnesses::silence;
use crate::world::{CORES, Client, FIELD, STEP, World, core_besides};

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
    let (cell, map) = (&world[FIELD], Some(Arc::new(world.map.clone())));
    cell.replica.set_served(Vec::new());
    world.tell_view(FIELD, View { map, ..View::empty(FIELD.into()) });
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

const WATCH: &str = "SUBSCRIBE __keyspace@0__:k";

fn heard(world: &mut World, listener: Client) -> String {
    world.pass(STEP * 100);
    world.take(listener).replace("[message __keyspace@0__:k ", "").replace([']', ';'], "")
}

fn move_slot(world: &mut World, from: &'static str, to: &'static str) {
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: from.into(), to: to.into() }).unwrap();
    world.tell_map(to);
    world.replicate(from, to);
    world.activate_all();
}

#[test]
fn each_change_is_heard_once_while_its_slot_moves_in_or_away() {
    let mut world = World::new();
    let homes = world.homes("k");
    let heir = core_besides(homes);
    let listeners = [heir, homes[0], homes[1], FIELD].map(|cell| world.connect(cell));
    listeners.iter().for_each(|listener| drop(world.run(*listener, WATCH)));
    world.run_at(homes[0], "SET k 1");
    world.replicate(homes[0], homes[1]);
    assert_eq!(listeners.map(|listener| heard(&mut world, listener)), ["set"; 4]);

    move_slot(&mut world, homes[0], heir);
    world.tell_map(homes[1]);
    world.run_at(homes[1], "INCR k");
    world.replicate(homes[1], heir);
    // The old home stops before it has the increment, and the others hear of the move later.
    world.tell_map(homes[0]);
    world.pass(STEP * 10);
    [heir, FIELD].into_iter().for_each(|cell| world.tell_map(cell));
    assert_eq!(listeners.map(|listener| heard(&mut world, listener)), ["incrby"; 4]);

    world.run_at(heir, "DEL k");
    world.replicate(heir, homes[1]);
    assert_eq!(listeners.map(|listener| heard(&mut world, listener)), ["del"; 4]);
}

/// The heir has not written back since its fill.
pub fn move_by_a_fill(world: &mut World, key: &str, [giver, leaver, heir]: [&'static str; 3]) {
    world.map.apply(&Change::Move { slot: world.slot_of(key), from: leaver.into(), to: heir.into() }).unwrap();

    let (positions, [from, to]) =
        (Position::of(key.as_bytes()).tag_range(), [giver, heir].map(|it| world[it].replica.clone()));
    let span = Border::around(positions.clone());
    to.set_accepted(Default::default());
    to.reserve_for_fills(&[span.clone()].into_iter().collect());
    from.write_back().unwrap();
    let mut rows = from.row_source(positions.clone()).unwrap().unwrap();
    let (mut sink, chunk) = (to.row_sink(positions, rows.actors()), rows.read(1 << 20, 1 << 20).unwrap().unwrap());
    sink.write(&chunk.rows, &[]).unwrap();
    to.fill(sink, rows.knowledge().within(&span), &rows.marks().unwrap(), world.clock(heir)).unwrap();
    to.settle().unwrap();

    world.activate_all();
    [giver, leaver, heir].into_iter().for_each(|cell| world.tell_map(cell));
}

#[test]
fn a_subscriber_is_closed_if_a_change_that_it_has_not_heard_came_to_its_next_home_in_a_fill() {
    let mut world = World::new();
    let homes = world.homes("k");
    let heir = core_besides(homes);
    let listener = world.connect(heir);
    world.run(listener, WATCH);
    world.run_at(homes[1], "SET k 1");
    let (giver, leaver) = if heard(&mut world, listener).is_empty() { (homes[1], homes[0]) } else { homes.into() };
    world.run_at(giver, "SET k 2");
    move_by_a_fill(&mut world, "k", [giver, leaver, heir]);
    assert_eq!((&*heard(&mut world, listener), world.is_closed(listener)), ("-ERR", true));
}

#[test]
fn a_subscriber_whose_home_is_lost_is_closed() {
    let mut world = World::new();
    let (homes, listener) = (world.homes("k"), world.connect(FIELD));
    world.run(listener, WATCH);
    world.isolate(homes[0]);
    assert_eq!((&*heard(&mut world, listener), world.is_closed(listener)), ("-ERR", true));
}

#[test]
fn a_dark_cell_announces_what_it_holds_and_closes_only_those_who_missed_more() {
    let mut world = World::new();
    world.isolate(FIELD);
    let listeners = ["*", "__keyspace@0__:{own}*"].map(|pattern| (world.connect(FIELD), pattern));
    for (listener, pattern) in listeners {
        world.run(listener, &format!("PSUBSCRIBE {pattern}"));
    }
    world.run_at(FIELD, "SET {own}k 1");
    listeners.iter().for_each(|(listener, _)| assert!(heard(&mut world, *listener).contains("{own}k set")));
    world.rejoin(FIELD);
    assert_eq!(listeners.map(|(listener, _)| heard(&mut world, listener)), ["-ERR", ""]);
}

#[test]
fn another_cell_announces_only_what_the_user_may_read() {
    let mut world = World::with(Config::default(), &[("default", "x", "~* &* +@all"), ("clerk", "x", "~k &* +@all")]);
    let ([home, _], listener) = (world.homes("k"), world.connect(FIELD));
    world.run(listener, "AUTH clerk x; SUBSCRIBE __keyevent@0__:set");
    world.run_at(home, "AUTH x; SET {k}secret 1; SET k 1");
    assert_eq!(heard(&mut world, listener), "[message __keyevent@0__:set k");
}

#[test]
fn a_subscriber_that_falls_behind_is_closed() {
    let mut world = World::with(Config { notification_bytes_max: 200, ..Config::default() }, &[]);
    let listener = world.connect(FIELD);
    world.run(listener, "PSUBSCRIBE *");
    world.run_at(FIELD, "MSET {own}a 1 {own}b 2 {own}c 3 {own}d 4 {own}e 5");
    world.pass(STEP * 2);
    assert_eq!((&*world.take(listener), world.is_closed(listener)), ("-ERR", true));
}

#[test]
fn a_subscriber_that_has_missed_events_first_gets_the_reply_to_its_write() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("k"), world.connect(FIELD));
    world.run(client, "HELLO 3; SUBSCRIBE __keyspace@0__:k");
    world.stick_disk(FIELD, true);
    world.send(client, "MESH ONCE t INCR j");
    world.isolate(home);
    world.pass(STEP * 20);
    world.stick_disk(FIELD, false);
    assert_eq!(world.receive(client, 2), "1; -ERR");
}

#[test]
fn a_read_that_follows_an_event_shows_its_change_whichever_home_answered_reads_before() {
    let mut world = World::new();
    let ([first, second], listener, reader) = (world.homes("k"), world.connect(FIELD), world.connect(FIELD));
    world.isolate(first);
    world.run(listener, WATCH);
    world.rejoin(first);
    assert_eq!(world.run(reader, "SET k old"), "OK");
    assert_eq!(world.run_at(first, "GET k"), "old");
    world.replicate(first, second);
    assert_eq!(heard(&mut world, listener), "set");
    world.run_at(second, "SET k new");
    world.receive(listener, 1);
    assert_eq!(world.run(reader, "GET k"), "new");
}

#[test]
fn a_subscriber_is_closed_if_reads_went_on_without_what_a_silent_home_had_announced() {
    for (seconds, expected) in [(2, ("new", false)), (3, ("nil", true))] {
        let mut world = World::new();
        let ([first, _], listener) = (world.homes("k"), world.connect(FIELD));
        world.run(listener, WATCH);
        assert_eq!([world.run_at(FIELD, "GET k"), world.run_at(first, "SET k new")], ["nil", "OK"]);
        assert_eq!(heard(&mut world, listener), "set");
        silence(&mut world, first, true);
        world.pass(Duration::from_secs(seconds - 1));
        let reader = world.connect(FIELD);
        world.send(reader, "GET k");
        world.pass(Duration::from_secs(1));
        silence(&mut world, first, false);
        let read = world.receive(reader, 1);
        world.pass(STEP * 10);
        assert_eq!((&*read, world.is_closed(listener)), expected);
    }
}

#[test]
fn a_read_that_follows_a_subscription_shows_what_its_home_will_not_announce() {
    let mut world = World::new();
    let ([first, _], listener, reader) = (world.homes("k"), world.connect(FIELD), world.connect(FIELD));
    world.isolate(first);
    assert_eq!(world.run(reader, "GET k"), "nil");
    world.rejoin(first);
    world.run_at(first, "SET k new");
    world.run(listener, WATCH);
    assert_eq!(world.run(reader, "GET k"), "new");
}

/// Has a cell merge writes around `k` whose removals are forgotten.
fn merge_forgotten(world: &mut World, cell: &str) {
    merge_forgotten_at(world, cell, b"k");
}

pub fn merge_forgotten_at(world: &mut World, cell: &str, key: &[u8]) {
    let (at, writes) = (Position::of(key), Vector::from_iter([Dot { actor: Actor(77), sequence: 2 }]));
    let removals = Removals::unknown(&writes);
    let frame = Frame { removals, ..Frame::rise(Border::around(at..=at), Vector::default(), writes) };
    world[cell].replica.accept(&frame, Source(1), world.clock(cell)).unwrap();
}

#[test]
fn a_subscriber_is_closed_if_a_value_may_have_come_and_gone_unseen_while_it_listened() {
    for was_listening in [true, false] {
        let mut world = World::new();
        let home = world.homes("k")[0];
        let [listener, bystander] = [(); 2].map(|()| world.connect(home));
        world.run(bystander, "SUBSCRIBE __keyspace@0__:{k}other");
        was_listening.then(|| world.run(listener, WATCH));
        merge_forgotten(&mut world, home);
        world.pass(STEP * 10);
        (!was_listening).then(|| world.run(listener, WATCH));
        world.pass(Duration::from_secs(31));
        let heard = if was_listening { "-ERR" } else { "" };
        assert_eq!((&*world.take(listener), world.is_closed(listener)), (heard, was_listening));
    }
}

#[test]
fn a_large_decision_that_passes_a_backlog_closes_no_subscriber() {
    let mut world = World::meshed(2);
    let [leader, other] = world.homes("k");
    let listener = world.connect(other);
    world.run(listener, WATCH);
    world.hold(leader, cellmesh_sim::TaskKind::Send, true);
    let script = "EVAL \"return redis.call('set', KEYS[1], ('x'):rep(300000), 'NX')\" 1 k";
    assert_eq!(world.run_at(leader, script), "OK");
    assert_eq!(world.receive(listener, 1), "[message __keyspace@0__:k set]");
    world.hold(leader, cellmesh_sim::TaskKind::Send, false);
    world.pass(Duration::from_secs(31));
    assert_eq!((&*world.take(listener), world.is_closed(listener)), ("", false));
}

#[test]
fn a_single_key_that_may_have_come_and_gone_unseen_is_announced() {
    let mut world = World::new();
    let home = world.homes("k")[0];
    let listener = world.connect(home);
    world.run(listener, WATCH);
    let (span, writes) =
        (Border::around_key(Position::of(b"k"), b"k"), Vector::from_iter([Dot { actor: Actor(77), sequence: 2 }]));
    let frame = Frame { removals: Removals::unknown(&writes), ..Frame::rise(span, Vector::default(), writes) };
    world[home].replica.accept(&frame, Source(1), world.clock(home)).unwrap();
    world.pass(Duration::from_secs(31));
    assert_eq!((&*world.take(listener), world.is_closed(listener)), ("[message __keyspace@0__:k del]", false));
}

#[test]
fn a_subscriber_goes_on_at_another_home_while_its_own_has_a_full_disk() {
    let mut world = World::meshed(2);
    let (homes, listener) = (world.homes("k"), world.connect(FIELD));
    world.run(listener, WATCH);
    for [full, sound] in [homes, [homes[1], homes[0]]] {
        world.fill_disk(full);
        world.pass(Duration::from_secs(2));
        assert_eq!(world.run_at(sound, &format!("SET k {sound}")), "OK");
        assert_eq!(world.receive(listener, 1), "[message __keyspace@0__:k set]");
        world[full].disk.set_fault(Fault::None);
        world[full].replica.prepare_log().unwrap();
        world.pass(Duration::from_secs(5));
    }
}

#[test]
fn a_listing_has_what_a_sound_home_took_while_the_other_has_a_full_disk() {
    for full in [0, 1] {
        let mut world = World::meshed(2);
        let homes = world.homes("{t}k");
        assert_eq!(world.run_at(FIELD, "KEYS {t}*"), "[]");
        world.fill_disk(homes[full]);
        assert_eq!(world.run_at(homes[1 - full], "SET {t}k 1"), "OK");
        world.pass(Duration::from_secs(70));
        assert_eq!(world.run_at(FIELD, "KEYS {t}*"), "[{t}k]", "the listing lacks it");
    }
}

#[test]
fn the_feed_and_a_listing_of_the_ring_have_what_a_sound_home_took_beside_a_full_one() {
    for (full, walk) in CORES.into_iter().cartesian_product(["KEYS *", "MESH CHANGES 0"]) {
        let mut world = World::meshed(2);
        world.run_at(FIELD, walk);
        world.fill_disk(full);
        let keys = Vec::from_iter((0..60).map(|number| format!("key:{number:02}")));
        for key in &keys {
            let sound = world.homes(key).into_iter().find(|home| *home != full).unwrap();
            assert_eq!(world.run_at(sound, &format!("SET {key} 1")), "OK");
        }
        world.pass(Duration::from_secs(10));
        let listed = world.run_at(FIELD, walk);
        assert!(keys.iter().all(|key| listed.contains(key)), "{full}: {listed}");
    }
}

#[test]
fn a_full_home_refuses_no_listing_to_a_ship_that_is_cut_from_the_other() {
    let mut world = World::meshed(2);
    let [full, sound] = world.homes("{t}k");
    world.run_at(full, "SET {t}old 1");
    world.cut(FIELD, &CORES.into_iter().filter(|core| *core != full).collect_vec());
    world.pass(Duration::from_secs(30));
    assert_eq!(world.run_at(FIELD, "KEYS {t}*"), "[{t}old]");
    world.fill_disk(full);
    assert_eq!(world.run_at(sound, "SET {t}k 1"), "OK");
    for _ in 0..3 {
        world.pass(Duration::from_secs(10));
        let listed = world.run_at(FIELD, "KEYS {t}*");
        assert!(listed.contains("{t}old"), "{listed}");
    }
}

#[test]
fn a_full_homes_own_clients_miss_nothing_once_it_has_room() {
    let mut world = World::meshed(2);
    let [full, sound] = world.homes("k");
    let listener = world.connect(full);
    world.run(listener, WATCH);
    world.fill_disk(full);
    assert_eq!(world.run_at(sound, "SET k 1"), "OK");
    world.pass(Duration::from_secs(70));
    assert_eq!(world.run_at(full, "MESH READS STRICT; KEYS *"), "OK; -BEHIND");
    let page: serde_json::Value = serde_json::from_str(&world.run_at(full, "MESH CHANGES 0")).unwrap();
    world[full].disk.set_fault(Fault::None);
    world[full].replica.prepare_log().unwrap();
    assert_eq!(world.receive(listener, 1), "[message __keyspace@0__:k set]");
    let next = world.run_at(full, &format!("MESH CHANGES {}", page["cursor"].as_str().unwrap()));
    assert!(next.contains(r#""keys":["k"]"#), "{next}");
}

/// A known bug: see `journal/bugs/uclients-6-a-full-home-silences-subscribers.md`.
#[test]
#[should_panic(expected = "the subscriber has not heard")]
fn a_full_homes_own_subscriber_hears_at_once_what_the_other_home_takes() {
    let mut world = World::meshed(2);
    let [full, sound] = world.homes("k");
    let listener = world.connect(full);
    world.run(listener, WATCH);
    world.fill_disk(full);
    assert_eq!(world.run_at(sound, "SET k 1"), "OK");
    world.pass(Duration::from_secs(10));
    assert!(world.take(listener).contains("__keyspace@0__:k"), "the subscriber has not heard");
}

#[test]
fn a_subscriber_hears_a_ship_while_no_home_is_in_reach() {
    let mut world = World::meshed(2);
    let homes = world.homes("{own}k");
    let depot = core_besides(homes);
    world.link(depot, FIELD);
    world.cut(depot, &homes);
    world.pass(Duration::from_secs(30));
    world.run_at(FIELD, &format!("GET {}", world.key_where(|key| world.homes(key).contains(&depot))));
    let listener = world.connect(depot);
    world.run(listener, "SUBSCRIBE __keyspace@0__:{own}k");
    world.run_at(FIELD, "SET {own}k 1");
    assert_eq!(world.run_at(depot, "GET {own}k"), "1");
    assert_eq!(world.receive(listener, 1), "[message __keyspace@0__:{own}k set]");
}

#[test]
fn a_listing_at_a_home_with_a_full_disk_is_refused_once_it_lacks_an_overdue_write() {
    let mut world = World::meshed(2);
    let [full, sound] = world.homes("{t}k");
    world.fill_disk(full);
    assert_eq!(world.run_at(sound, "SET {t}k 1"), "OK");
    world.pass(Duration::from_secs(60));
    assert_eq!(world.run_at(full, "KEYS {t}*; MESH QUERIES PARTIAL; KEYS {t}*"), "-BEHIND; OK; []");
}
