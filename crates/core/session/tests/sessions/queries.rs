//! Queries beside other clients, and where an index or its definition is missing.

use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::{Change, Setting, Settings};
use cellmesh_mesh::View;
use cellmesh_query::{Limits, Schema};
use cellmesh_session::Config;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, FIELD, World};

const LOTS: usize = 300;
const COUNT: &str = "FT.SEARCH lots * LIMIT 0 0";

/// The field cell holds every lot. All cells have these limits, and build no index yet.
fn world_with_lots(query: Limits) -> World {
    let mut world = World::meshed(2);
    world.allow_indexes();
    world.set_config(Config { query, ..Config::default() });
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.reboot(cell));
    world.pass(Duration::from_secs(15));
    let writes = (0..LOTS).map(|lot| format!("HSET {{own}}{lot} kg {lot}")).join(";");
    assert!(!world.run_at(FIELD, &writes).contains('-'));
    world.pass(Duration::from_secs(1));
    for cell in CORES.into_iter().chain([FIELD]) {
        world[cell].replica.write_back().unwrap();
        world.hold(cell, TaskKind::BuildIndexes, true);
    }
    let words = "ON HASH PREFIX 1 {own} SCHEMA kg NUMERIC".split(' ').map(str::as_bytes).collect_vec();
    let (value, mut edits) = (Some(Schema::parse(&words).unwrap().definition().clone()), Settings::default());
    edits.put("index/lots".into(), Setting { revision: 1, value });
    world.command(Change::EditSettings { seen: Settings::default(), edits });
    world.pass(Duration::from_secs(2));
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
