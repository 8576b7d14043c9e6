//! What reaches a field cell that has only its own room left, and what does not.

use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Key, Position, Tier};
use cellmesh_map::CellSpec;
use cellmesh_replica::{Access, Space};
use cellmesh_types::Command;
use itertools::Itertools;

use crate::queries::{create, indexing_world};
use crate::world::{CORES, FIELD, World};

const MIB: u64 = 1 << 20;
/// Its own room has 20 MiB.
const SHORT: Space = Space { free_bytes: 16 * MIB, reserve_bytes: 10 * MIB, total_bytes: 200 * MIB };
const AMPLE: Space = Space { free_bytes: 190 * MIB, ..SHORT };
const SCHEMA: &str = "ON HASH PREFIX 1 {own} SCHEMA kg NUMERIC";

fn set_space(world: &mut World, space: Space) {
    world[FIELD].disk.set_space(space);
    world[FIELD].replica.prepare_log().unwrap();
}

fn has_merged(world: &World, key: &str) -> bool {
    let [ship, home] = [FIELD, "a"].map(|cell| {
        let now = world.clock(cell);
        let scan = |key: &mut dyn Key| {
            let mut units = Vec::new();
            key.scan(b"", &mut |unit| {
                units.push(unit.clone());
                ControlFlow::Continue(())
            });
            units
        };
        world[cell].replica.execute(&[key.as_bytes()], Access::Relay, now, |keys, _| scan(keys[0])).unwrap().value
    });
    ship == home
}

#[track_caller]
fn run(world: &mut World, cell: &str, commands: &str) {
    let replies = world.run_at(cell, commands);
    assert!(!replies.split("; ").any(|reply| reply.starts_with('-')), "{commands}: {replies}");
    world.pass(Duration::from_secs(1));
}

/// Writes that two homes make one after the other, and the removals that are tried on what they leave.
const REMOVALS: &[(&str, &[&str])] = &[
    ("SET @ 5", &["GETDEL @", "DELIFEQ @ 5", "UNLINK @", "EXPIRE @ 0", "PEXPIRE @ 1", "EXPIREAT @ 1", "PEXPIREAT @ 1"]),
    ("INCRBY @ 5", &["GETDEL @", "EXPIRE @ 0"]),
    ("SET @ 5 EX 5000; EXPIRE @ 6000", &["GETDEL @"]),
    ("HSET @ f 1; HINCRBY @ n 1", &["HDEL @ f n", "HGETDEL @ FIELDS 1 n", "MESH FINAL HDEL @ n"]),
    ("SADD @ x y", &["SREM @ x", "SPOP @", "MESH FINAL SREM @ x"]),
    (
        "ZADD @ 9 y; ZINCRBY @ 1 x",
        &[
            "ZREM @ x",
            "ZPOPMIN @",
            "ZPOPMAX @",
            "ZMPOP 1 @ MIN",
            "BZPOPMIN @ 1",
            "BZPOPMAX @ 1",
            "BZMPOP 1 1 @ MIN",
            "ZREMRANGEBYRANK @ 0 0",
            "ZREMRANGEBYSCORE @ 0 5",
            "ZREMRANGEBYLEX @ - +",
            "MESH FINAL ZREM @ x",
        ],
    ),
    ("EDGE.ADD @ x y 1; EDGE.ADD @ y z 1", &["EDGE.DEL @ x y", "MESH FINAL EDGE.DEL @ x y"]),
    (
        r#"JSON.SET @ $ '{"n":1,"o":{"p":1},"a":[1,2,3]}'; JSON.NUMINCRBY @ $.n 1; JSON.ARRAPPEND @ $.a 4"#,
        &[
            "JSON.DEL @ $.n",
            "JSON.FORGET @ $.o.p",
            "JSON.DEL @",
            "JSON.CLEAR @ $.*",
            "JSON.ARRPOP @ $.a 0",
            "JSON.ARRTRIM @ $.a 1 1",
        ],
    ),
    (
        "RPUSH @ x y",
        &[
            "LPOP @",
            "RPOP @",
            "LMPOP 1 @ LEFT",
            "BLPOP @ 1",
            "BRPOP @ 1",
            "BLMPOP 1 1 @ LEFT",
            "LREM @ 0 x",
            "LTRIM @ 1 1",
        ],
    ),
    ("XADD @ * f 1; XADD @ * f 2", &["XTRIM @ MAXLEN 1"]),
    (
        "DEL @; XADD @ 1-1 f 1; XADD @ 2-1 f 2; XGROUP CREATE @ g 0; XREADGROUP GROUP g c STREAMS @ >",
        &["XDEL @ 2-1", "XACK @ g 1-1", "XTRIM @ MINID 2"],
    ),
];

#[test]
fn every_kind_of_removal_reaches_it() {
    let is_tried = |name: &str| {
        let removals = REMOVALS.iter().flat_map(|(_, removals)| *removals).chain(&["DEL"]);
        removals.flat_map(|removal| removal.split(' ').next()).any(|word| word.eq_ignore_ascii_case(name))
    };
    let untried = Command::all().filter(|it| it.only_removes && it.name == it.word && !is_tried(it.name));
    assert_eq!(untried.map(|command| command.name).collect_vec(), [""; 0]);

    let (mut world, mut count, mut stopped) = (indexing_world(3, Default::default()), 0, Vec::new());
    for (writes, removals) in REMOVALS {
        let removals = removals.iter().chain(&["DEL @", "MESH FINAL DEL @"]);
        for (removal, life) in removals.cartesian_product(["", "; EXPIRE @ 7000"]) {
            count += 1;
            let key = format!("{{own}}{count}");
            set_space(&mut world, AMPLE);
            run(&mut world, "b", &writes.replace('@', &key));
            run(&mut world, "a", &format!("{writes}{life}").replace('@', &key));
            assert!(has_merged(&world, &key));
            set_space(&mut world, SHORT);
            run(&mut world, "a", &removal.replace('@', &key));
            stopped.extend((!has_merged(&world, &key)).then(|| format!("{writes}{life}; {removal}")));
        }
    }
    assert_eq!(stopped, [""; 0]);
    run(&mut world, "a", "SET {own}value 1");
    assert!(!has_merged(&world, "{own}value"));
}

#[test]
fn the_traces_of_removals_that_free_nothing_stop_short_of_its_room() {
    let mut world = indexing_world(3, Default::default());
    set_space(&mut world, Space { free_bytes: MIB, reserve_bytes: MIB / 2, total_bytes: 10 * MIB });
    for hundred in 0..10 {
        run(&mut world, "a", &(0..100).map(|it| format!("MESH FINAL DEL {{own}}{hundred}:{it}")).join("; "));
    }
    assert!(!has_merged(&world, "{own}9:99"));
    set_space(&mut world, AMPLE);
    world.pass(Duration::from_secs(5));
    assert!(has_merged(&world, "{own}9:99"));
}

#[test]
fn an_index_of_others_keys_waits_for_room_and_queries_are_right_meanwhile() {
    const COUNT: &str = "FT.SEARCH lots * LIMIT 0 0";
    let mut world = indexing_world(3, Default::default());
    run(&mut world, "a", &(0..300).map(|lot| format!("HSET {{own}}{lot} kg {lot}")).join("; "));
    world.pass(Duration::from_secs(15));
    let is_built = |world: &World| {
        let schema = cellmesh_query::Schema::parse(&SCHEMA.split(' ').map(str::as_bytes).collect_vec()).unwrap();
        world[FIELD].replica.unindexed(schema.definition()).unwrap().is_empty()
    };
    set_space(&mut world, SHORT);
    create(&mut world, SCHEMA);
    world.pass(Duration::from_secs(15));
    assert!(!is_built(&world));
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(30));
    assert_eq!(world.run_at(FIELD, &format!("HSET {{own}}mine kg 1; DEL {{own}}1 {{own}}2; {COUNT}")), "1; 2; [299]");
    set_space(&mut world, AMPLE);
    world.pass(Duration::from_secs(15));
    assert!(is_built(&world));
    assert_eq!(world.run_at(FIELD, COUNT), "[299]");
}

#[test]
fn keys_that_a_write_back_has_no_room_to_index_are_indexed_later() {
    let mut world = indexing_world(3, Default::default());
    create(&mut world, SCHEMA);
    world.pass(Duration::from_secs(15));
    let postponed_count = |world: &mut World| {
        world.pass(Duration::from_secs(15));
        let schema = cellmesh_query::Schema::parse(&SCHEMA.split(' ').map(str::as_bytes).collect_vec()).unwrap();
        let view = world[FIELD].replica.index_view(schema.definition(), Position(0)..=Position(u64::MAX), |_, _| true);
        view.unwrap().recent.len()
    };
    world.hold(FIELD, cellmesh_sim::TaskKind::WriteBack, true);
    run(&mut world, "a", &(0..300).map(|lot| format!("HSET {{own}}{lot} kg {lot}")).join("; "));
    world[FIELD].disk.set_space(SHORT);
    world[FIELD].replica.write_back().unwrap();
    world.hold(FIELD, cellmesh_sim::TaskKind::WriteBack, false);
    assert_eq!(postponed_count(&mut world), 300);
    run(&mut world, "a", "DEL {own}1 {own}2");
    assert_eq!(world.run_at(FIELD, "FT.SEARCH lots @kg<10 LIMIT 0 0"), "[8]");
    set_space(&mut world, AMPLE);
    assert_eq!(postponed_count(&mut world), 0);
    assert_eq!(world.run_at(FIELD, "FT.SEARCH lots @kg<10 LIMIT 0 0"), "[8]");
}

#[test]
fn a_dark_neighbours_forwarded_writes_leave_it_its_room() {
    let spec = CellSpec { neighbors: [FIELD.into()].into(), ..CellSpec::new("truck", Tier::Field) };
    let mut world = World::meshed_with(3, vec![spec]);
    let is_core = |cell: &usize| *cell < CORES.len();
    let pairs = world.sim.all().cartesian_product(world.sim.all());
    world.sim.block_only(pairs.filter(|(from, to)| is_core(from) != is_core(to)).collect());
    world.pass(Duration::from_secs(30));
    assert_eq!(world.run_at("truck", "SET {own}a 1; MESH ONCE t INCR {own}n"), "OK; 1");
    set_space(&mut world, SHORT);
    let replies = world.run_at("truck", "SET {own}b 1; MESH ONCE t INCR {own}n; DEL {own}a; GET {own}b");
    assert_eq!(replies, "-MISCONF; 1; 1; nil");
    assert_eq!(world.run_at(FIELD, "SET {own}b 2"), "OK");
}
