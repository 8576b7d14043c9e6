//! Listings and queries behind an overdue backlog are right or refused.

use std::time::Duration;

use cellmesh_map::Change;

use crate::overdue::make_overdue;
use crate::queries::create;
use crate::world::{CORES, FIELD, World, core_besides};

const COUNT: &str = "FT.SEARCH lots * LIMIT 0 0";

fn world_with_a_lot() -> World {
    let mut world = World::meshed(2);
    world.allow_indexes();
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.reboot(cell));
    world.pass(Duration::from_secs(15));
    create(&mut world, "ON HASH PREFIX 1 {own} SCHEMA kg NUMERIC");
    assert_eq!(world.run_at(FIELD, "HSET {own}old kg 1"), "1");
    world.pass(Duration::from_secs(2));
    world
}

#[test]
fn each_walk_is_refused_until_the_backlog_has_come_unless_it_may_be_partial() {
    let homes @ [home, _] = World::meshed(2).homes("{own}");
    for (writer, cell) in [(FIELD, home), (FIELD, core_besides(homes)), (home, FIELD)] {
        let mut world = world_with_a_lot();
        make_overdue(&mut world, writer, "DEL {own}old; HSET {own}a kg 1; HSET {own}b kg 1", true);
        let mut walks = vec![
            ("KEYS *", "[{own}old]"),
            ("DBSIZE", "1"),
            ("RANDOMKEY", "{own}old"),
            ("SCAN 0 MATCH {own}*", "[0 [{own}old]]"),
            (COUNT, "[1]"),
            ("FT.SEARCH lots * LIMIT 0 0 HELD", "[1]"),
            ("FT.AGGREGATE lots * GROUPBY 0 REDUCE COUNT 0 AS n", "[1 [n 1]]"),
        ];
        walks.extend((cell != core_besides(homes)).then_some(("MESH SCAN 0", "[0 [{own}old]]")));
        for (walk, merged) in walks {
            assert_eq!(world.run_at(cell, walk), "-BEHIND", "{walk} at {cell}");
            for choice in ["MESH QUERIES PARTIAL", "MESH READS LOCAL"] {
                assert_eq!(world.run_at(cell, &format!("{choice}; {walk}")), format!("OK; {merged}"), "at {cell}");
            }
        }
        assert_eq!(world.run_at(cell, "MESH QUERIES PARTIAL; MESH QUERIES ALL; DBSIZE"), "OK; OK; -BEHIND");
        for report in ["FT.INFO lots", "MESH CHANGES 0", "MESH CONFLICTS"] {
            assert!(!world.run_at(cell, report).starts_with('-'), "{report} at {cell}");
        }
        world.cut(FIELD, &CORES);
        world.pass(Duration::from_secs(15));
        assert_eq!(world.run_at(cell, COUNT), "[1]", "nothing that is out of reach is waited for");
        world.cut(FIELD, &[]);
        world.pass(Duration::from_secs(30));
        assert_eq!(world.run_at(cell, &format!("DBSIZE; {COUNT}")), "2; [2]");
    }
}

#[test]
fn a_cluster_clients_walks_are_refused_too() {
    let mut world = world_with_a_lot();
    let leader = crate::leaders::leader_among(&mut world, &CORES, "{own}");
    make_overdue(&mut world, FIELD, "HSET {own}a kg 1", true);
    for (cell, walk) in CORES.map(|cell| (cell, COUNT)).into_iter().chain([(leader, "DBSIZE"), (leader, "KEYS *")]) {
        assert_eq!(crate::leaders::run_at_cluster_port(&mut world, cell, walk), "-BEHIND", "{walk} at {cell}");
    }
}

#[test]
fn a_backlog_that_is_not_due_yet_holds_up_no_walk() {
    let mut world = world_with_a_lot();
    world.return_with("HSET {own}a kg 1");
    assert_eq!(CORES.map(|cell| world.run_at(cell, &format!("DBSIZE; {COUNT}"))), ["1; [1]"; 3]);
}

#[test]
fn a_walk_of_a_tag_in_which_the_backlog_has_changed_nothing_is_answered() {
    let mut world = World::meshed(3);
    world.command(Change::Hold(FIELD.into(), "*".parse().unwrap()));
    let writes = Vec::from_iter((0..40).map(|tag| format!("SET {{{tag}}}k 1")));
    world.run_at("a", &writes.join(";"));
    world.pass(Duration::from_secs(20));
    let writes = Vec::from_iter((0..40).step_by(2).map(|tag| format!("SET {{{tag}}}new 1")));
    make_overdue(&mut world, FIELD, &writes.join(";"), true);
    for (tag, cell) in (0..40).zip(CORES.into_iter().cycle()) {
        let expected = if tag % 2 == 0 { "-BEHIND".to_owned() } else { format!("[{{{tag}}}k]") };
        assert_eq!(world.run_at(cell, &format!("KEYS {{{tag}}}*")), expected, "tag {tag} at {cell}");
    }
}
