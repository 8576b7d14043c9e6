//! Keys that must first be read from a slow disk.

use cellmesh_session::Config;

use crate::world::{FIELD, STEP, World};

#[test]
fn a_connection_that_waits_for_the_disk_holds_up_no_other_and_reads_its_pipeline_at_once() {
    let mut world = World::new();
    world.run_at(FIELD, "MSET {own}a 1 {own}b 2 {own}c 3 {own}hot 4");
    world[FIELD].replica.trim_log().unwrap();
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, "GET {own}hot"), "4");
    let (disk, waiting) = (world[FIELD].disk.clone(), world.connect(FIELD));
    disk.hold_reads();

    world.send(waiting, "GET {own}a\nINCR {own}b\nGET {own}hot\nMGET {own}c {own}none");
    world.pass(STEP * 10);
    assert_eq!((world.run_at(FIELD, "INCR {own}hot"), world.take(waiting)), ("5".into(), String::new()));
    assert_eq!(disk.hold_reads(), 4);
    assert_eq!(world.receive(waiting, 4), "1; 3; 5; [3 nil]");
    assert_eq!(disk.hold_reads(), 0);
}

#[test]
fn a_home_reads_the_keys_of_forwarded_requests_together() {
    let mut world = World::new();
    world.run_at(FIELD, "MSET {far}a 1 {far}b 2");
    let homes = world.homes("{far}a");
    world.replicate(homes[0], homes[1]);
    world.replicate(homes[1], homes[0]);
    for home in homes {
        world[home].replica.trim_log().unwrap();
        world.restart(home);
        world[home].disk.hold_reads();
    }
    let client = world.connect(FIELD);
    world.send(client, "INCR {far}a\nGET {far}b");
    world.pass(STEP * 10);
    assert_eq!(world.take(client), "");
    assert_eq!(homes.iter().map(|home| world[home].disk.hold_reads()).sum::<usize>(), 2);
    assert_eq!(world.receive(client, 2), "2; 2");
}

#[test]
fn a_member_of_a_large_key_is_read_first_too() {
    let mut world = World::new();
    let fields: Vec<_> = (0..100).map(|index| format!("f{index} {index}")).collect();
    world.run_at(FIELD, &format!("HSET {{own}}h {}", fields.join(" ")));
    world[FIELD].replica.trim_log().unwrap();
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, "HGET {own}h f1"), "1");
    let (disk, waiting) = (world[FIELD].disk.clone(), world.connect(FIELD));
    disk.hold_reads();

    world.send(waiting, "HGET {own}h f2");
    world.pass(STEP * 10);
    assert_eq!((world.run_at(FIELD, "HGET {own}h f1"), world.take(waiting)), ("1".into(), String::new()));
    assert_eq!((disk.hold_reads(), world.receive(waiting, 1)), (1, "2".into()));
}

/// A known bug: see `journal/bugs/P27-leaving-the-cache-trips-a-watch.md`.
#[test]
#[should_panic(expected = "the watch is tripped")]
fn a_watched_key_that_only_leaves_the_cache_trips_nothing() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET {own}k 1; WATCH {own}k"), "OK; OK");
    world[FIELD].replica.set_cache_share(0.0);
    for number in 0..20 {
        world.run_at(FIELD, &format!("SET {{own}}{number} {}", "x".repeat(50_000)));
        while world[FIELD].replica.write_back().unwrap() {}
    }
    assert_eq!(world.run(client, "MULTI; SET {own}k 2; EXEC"), "OK; QUEUED; [OK]", "the watch is tripped");
}

/// Has the field cell run these commands, and then have their keys only in its store.
fn stored(mut world: World, commands: impl Iterator<Item = String>) -> World {
    commands.for_each(|command| assert!(!world.run_at(FIELD, &command).contains("ERR"), "{command}"));
    world[FIELD].replica.trim_log().unwrap();
    world.restart(FIELD);
    world
}

#[test]
fn listings_read_each_row_once_and_no_large_value() {
    let large = "x".repeat(3000);
    let writes = [
        format!("SET K {large}"),
        format!("SET K {large} EX 1000"),
        format!("JSON.SET K $ [1,{}]; JSON.NUMINCRBY K $[0] 1", "1,".repeat(1500) + "1"),
        format!("HSET K field {large}"),
        format!("RPUSH K {large}"),
        format!("XADD K * field {large}"),
        "INCR K".to_owned(),
        "ZADD K 1 member".to_owned(),
    ];
    let keys = 10 * writes.len();
    let command = |number: usize| writes[number % writes.len()].replace(" K", &format!(" {{own}}{number}"));
    let mut world = stored(World::new(), (0..keys).map(command));
    let disk = world[FIELD].disk.clone();
    let kinds = [("string", 30), ("ReJSON-RL", 10), ("hash", 10), ("list", 10), ("stream", 10), ("zset", 10)];
    for (kind, count) in kinds {
        let (rows, lookups) = (disk.rows_read(), disk.lookups());
        let found = world.run_at(FIELD, &format!("SCAN 0 MATCH {{own}}* COUNT 1000 TYPE {kind}"));
        assert_eq!(found.matches("{own}").count(), count, "{found}");
        assert_eq!((disk.rows_read() - rows, disk.lookups() - lookups), (keys, 0));
    }
    assert!(world.run_at(FIELD, "INFO keyspace").contains(&format!("keys={keys},expires=10,")));
    assert_eq!(world[FIELD].replica.cache_bytes(), 0, "they push other keys out of the cache");
}

#[test]
fn a_listing_leaves_out_a_stored_large_value_that_has_expired() {
    let set = |(key, seconds)| format!("SET {{own}}{key} {} EX {seconds}", "x".repeat(3000));
    let mut world = stored(World::new(), [("brief", 1), ("lasting", 1000)].into_iter().map(set));
    world.pass(std::time::Duration::from_secs(2));
    assert_eq!(world.run_at(FIELD, "KEYS {own}*"), "[{own}lasting]");
}

#[test]
fn info_counts_a_large_store_from_samples() {
    const KEYS: usize = 40_000;
    let mut world = World::new();
    world.set_config(Config { counted_row_bytes_max: 512 << 10, ..world.config });
    let pairs = |first| (first..first + 500).map(|number| format!(" {{own}}{number} 1")).collect::<String>();
    let mut world = stored(world, (0..KEYS).step_by(500).map(|first| format!("MSET{}", pairs(first))));
    let before = world[FIELD].disk.rows_read();
    let info = world.run_at(FIELD, "INFO keyspace");
    let count: usize = info.split(['=', ',']).nth(1).and_then(|count| count.parse().ok()).expect(&info);
    assert!(count.abs_diff(KEYS) < KEYS / 50, "it counted {count}");
    assert!(world[FIELD].disk.rows_read() - before < KEYS / 8);
}
