//! Queries beside other clients, and where an index or its definition is missing.

use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::{Change, Setting, Settings};
use cellmesh_mesh::View;
use cellmesh_query::{Limits, Schema};
use cellmesh_session::Config;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::led_walks::let_all_take_over;
use crate::world::{CORES, FIELD, World};

const LOTS: usize = 300;
const COUNT: &str = "FT.SEARCH lots * LIMIT 0 0";

/// All its cells have these limits.
pub fn indexing_world(copies: usize, query: Limits) -> World {
    let mut world = World::meshed(copies);
    world.allow_indexes();
    world.set_config(Config { query, ..Config::default() });
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.reboot(cell));
    world.pass(Duration::from_secs(15));
    world
}

/// The field cell holds every lot. No cell builds the index yet.
fn world_with_lots(query: Limits) -> World {
    let mut world = indexing_world(2, query);
    let writes = (0..LOTS).map(|lot| format!("HSET {{own}}{lot} kg {lot}")).join(";");
    assert!(!world.run_at(FIELD, &writes).contains('-'));
    world.pass(Duration::from_secs(1));
    for cell in CORES.into_iter().chain([FIELD]) {
        world[cell].replica.write_back().unwrap();
        world.hold(cell, TaskKind::BuildIndexes, true);
    }
    create(&mut world, "ON HASH PREFIX 1 {own} SCHEMA kg NUMERIC");
    world
}

/// Makes the index `lots`.
pub fn create(world: &mut World, schema: &str) {
    let words = schema.split(' ').map(str::as_bytes).collect_vec();
    let (value, mut edits) = (Some(Schema::parse(&words).unwrap().definition().clone()), Settings::default());
    edits.put("index/lots".into(), Setting { revision: 1, value });
    world.command(Change::EditSettings { seen: Settings::default(), edits });
    world.pass(Duration::from_secs(2));
}

/// Its cells build the index.
pub fn world_with_index(copies: usize, schema: &str) -> World {
    let mut world = indexing_world(copies, Limits::default());
    create(&mut world, schema);
    world
}

#[test]
fn a_query_over_much_that_no_replica_has_indexed_is_refused_until_one_has() {
    let mut world = world_with_lots(Limits { unindexed_bytes_usual: 0, unindexed_bytes_max: 0, ..Limits::default() });
    assert_eq!(world.run_at(FIELD, COUNT), "-NOTREADY");
    for cell in CORES.into_iter().chain([FIELD]) {
        world.hold(cell, TaskKind::BuildIndexes, false);
    }
    world.pass(Duration::from_secs(10));
    assert_eq!(world.run_at(FIELD, COUNT), format!("[{LOTS}]"));
}

#[test]
fn a_query_over_little_that_is_unindexed_reads_every_key() {
    assert_eq!(world_with_lots(Limits::default()).run_at(FIELD, COUNT), format!("[{LOTS}]"));
}

#[test]
fn long_queries_give_other_clients_a_turn_between_their_steps() {
    let mut world = world_with_lots(Limits { step_work: 1, ..Limits::default() });
    let (askers, other) = ([(); 20].map(|()| world.connect(FIELD)), world.connect(FIELD));
    askers.iter().for_each(|asker| world.send(*asker, COUNT));
    assert_eq!(world.run(other, "HGET {own}7 kg"), "7");
    askers.iter().for_each(|asker| assert_eq!(world.take(*asker), "", "a query has run in one turn"));
    askers.iter().for_each(|asker| assert_eq!(world.receive(*asker, 1), format!("[{LOTS}]")));
}

#[test]
fn a_cell_on_an_empty_disk_does_not_say_that_there_is_no_such_index() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, &format!("{COUNT}; FT._LIST")), "-Unknown; []");
    world.tell_view(FIELD, View::empty(CellId::from(FIELD)));
    assert_eq!(world.run_at(FIELD, &format!("{COUNT}; FT._LIST")), "-NOTREADY; -NOTREADY");
}

#[test]
fn a_fresh_key_counts_once_where_another_home_answers_in_this_cells_place() {
    let mut world = indexing_world(3, Limits { unindexed_bytes_usual: 0, ..Limits::default() });
    assert_eq!(world.run_at("a", "HSET {x} kg 1; HSET {y} kg 1; WAIT 2 0"), "1; 1; 2");
    world["a"].replica.write_back().unwrap();
    world.hold("a", TaskKind::BuildIndexes, true);
    create(&mut world, "ON HASH PREFIX 2 {x} {y} SCHEMA kg NUMERIC");
    world.pass(Duration::from_secs(10));
    for _ in ["the index", "one of its tags"] {
        assert_eq!(world["a"].replica.build_indexes(), Ok(true));
    }
    world["a"].replica.settle().unwrap();
    world["a"].replica.write_back().unwrap();
    world.hold("a", TaskKind::WriteBack, true);
    assert_eq!(world.run_at("a", &format!("HSET {{x}} note fresh; HSET {{y}} note fresh; {COUNT}")), "1; 1; [2]");
}

#[test]
fn a_read_is_no_older_than_a_query_that_another_home_has_answered() {
    let mut world = world_with_lots(Limits { unindexed_bytes_usual: 0, ..Limits::default() });
    CORES.into_iter().for_each(|cell| world.hold(cell, TaskKind::BuildIndexes, false));
    world.pass(Duration::from_secs(10));
    world.hold(FIELD, TaskKind::Receive, true);
    assert_eq!(world.run_at(world.homes("{own}7")[0], "HSET {own}7 kg 1000"), "0");
    world.pass(Duration::from_millis(500));
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "FT.SEARCH lots @kg>999"), "[1 {own}7 [kg 1000]]");
    world.send(client, "HGET {own}7 kg");
    assert_eq!(world.run_at(FIELD, "HSET {own}8 kg 1"), "0", "a write to a held key waits for no link");
    world.pass(Duration::from_millis(100));
    world.hold(FIELD, TaskKind::Receive, false);
    assert_eq!(world.receive(client, 1), "1000");
}

#[test]
fn a_cluster_clients_query_shows_what_the_leaders_have_answered() {
    let mut world = world_with_index(3, "ON HASH SCHEMA kg NUMERIC");
    let leader = leader_among(&mut world, &CORES, "{t}new");
    assert_eq!(run_at_cluster_port(&mut world, leader, "HSET {t}old kg 1; WAIT 2 0"), "1; 2");
    let_all_take_over(&mut world);
    others(leader).into_iter().for_each(|other| world.hold(other, TaskKind::Receive, true));
    assert_eq!(run_at_cluster_port(&mut world, leader, "HSET {t}new kg 2; DEL {t}old"), "1; 1");
    for cell in CORES {
        assert_eq!(run_at_cluster_port(&mut world, cell, "FT.SEARCH lots *"), "[1 {t}new [kg 2]]", "at {cell}");
    }
}

#[test]
fn a_cluster_clients_query_reaches_a_leader_by_way_of_a_third_cell() {
    let mut world = world_with_index(3, "ON HASH SCHEMA kg NUMERIC");
    world.cut("a", &["b"]);
    for _ in 0..15 {
        world.tell_fleets();
        world.pass(Duration::from_secs(1));
    }
    let key =
        (0..).map(|number| format!("k{number}")).find(|key| leader_among(&mut world, &CORES, key) == "b").unwrap();
    assert_eq!(run_at_cluster_port(&mut world, "b", &format!("HSET {key} kg 2")), "1");
    assert_eq!(run_at_cluster_port(&mut world, "a", "FT.SEARCH lots *"), format!("[1 {key} [kg 2]]"));
}

#[test]
fn one_step_keeps_to_the_querys_timeout() {
    let mut world = world_with_lots(Limits::default());
    world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(1);
    assert_eq!(world.run_at(FIELD, &format!("{COUNT} TIMEOUT 1; {COUNT} TIMEOUT 1000")), format!("-ERR; [{LOTS}]"));
}

#[test]
fn a_query_waits_for_a_slow_home_no_longer_than_its_timeout() {
    let mut world = world_with_index(1, "ON HASH SCHEMA kg NUMERIC");
    assert_eq!(world.run_at("a", COUNT), "[0]");
    world.delay("b", "a", Duration::from_millis(600));
    let began = world.sim.now;
    assert_eq!(world.run_at("a", &format!("{COUNT} TIMEOUT 200")), "-BEHIND");
    assert!(world.sim.now - began < Duration::from_millis(350));
}

#[test]
fn a_query_waits_for_a_link_that_comes_back() {
    let mut world = world_with_index(1, "ON HASH SCHEMA kg NUMERIC");
    world.cut("a", &["b"]);
    world.pass(Duration::from_secs(15));
    assert_eq!(world.run_at("a", COUNT), "-NOREPLICA");
    let client = world.connect("a");
    world.send(client, COUNT);
    world.pass(Duration::from_millis(100));
    world.cut("a", &[]);
    assert_eq!(world.receive(client, 1), "[0]");
}

/// Saves a document of 150,000 lines, which lie this deep.
fn save_large_document(world: &mut World, depth: usize) {
    let lines = format!("{}{}{}", "[".repeat(depth), vec!["{\"n\":0}"; 150_000].join(","), "]".repeat(depth));
    let (json, mut request) = (format!(r#"{{"lines":{lines},"kg":7}}"#), Vec::new());
    cellmesh_resp::write_request(&["JSON.SET", "large", "$", &json], &mut request);
    let client = world.connect("a");
    world.send_bytes(client, &request);
    assert_eq!(world.receive(client, 1), "OK");
}

#[test]
fn costly_paths_do_not_make_the_later_fields_of_a_large_document_absent() {
    let costly = (0..8).map(|number| format!("$..f{number} AS f{number} TAG")).join(" ");
    let mut world = world_with_index(3, &format!("ON JSON SCHEMA {costly} $.kg AS kg NUMERIC"));
    save_large_document(&mut world, 1);
    for _ in ["recent", "indexed"] {
        assert_eq!(world.run_at("a", "FT.SEARCH lots @kg==7 NOCONTENT; FT.SEARCH lots -@kg==7"), "[1 large]; [0]");
        world["a"].replica.write_back().unwrap();
    }
}

#[test]
fn a_path_that_is_too_broad_for_a_document_fails_the_query() {
    const BROAD: &str = "$..*..*.f";
    for (field, query) in [
        (BROAD, "FT.SEARCH lots -@f==1 NOCONTENT".into()),
        ("$.kg", format!("FT.SEARCH lots * RETURN 1 {BROAD}")),
        ("$.kg", format!("FT.AGGREGATE lots * LOAD 1 {BROAD}")),
    ] {
        let mut world = world_with_index(3, &format!("ON JSON SCHEMA {field} AS f NUMERIC"));
        save_large_document(&mut world, 20);
        for _ in ["recent", "indexed"] {
            assert_eq!(world.run_at("a", &query), "-ERR", "{query}");
            world["a"].replica.write_back().unwrap();
        }
    }
}

#[test]
fn a_condition_matches_only_what_it_says_or_is_refused() {
    let mut world = world_with_index(3, "ON HASH SCHEMA kg NUMERIC note TEXT");
    world.run_at("a", "HSET high kg inf; HSET low kg -inf note covid");
    for _ in ["recent", "indexed"] {
        for (query, due) in [
            ("@kg>inf", "[0]"),
            ("@kg<-inf", "[0]"),
            ("@kg>=inf", "[1 high]"),
            ("@note:cov*", "[1 low]"),
            ("@note:*", "-Syntax"),
            ("co*id", "-Syntax"),
        ] {
            assert_eq!(world.run_at("a", &format!("FT.SEARCH lots {query} NOCONTENT")), due, "{query}");
        }
        world["a"].replica.write_back().unwrap();
    }
}
