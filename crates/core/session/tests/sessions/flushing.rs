//! `MESH FLUSH`, at cells that have heard it and at those that have not.

use std::time::Duration;

use cellmesh_map::{Change, Revision, Settings};

use crate::leaders::run_at_cluster_port;
use crate::world::{CORES, FIELD, World};

const FILL: &str = "MSET k1 1 k2 1 k3 1 k4 1 k5 1 k6 1 k7 1 k8 1";

fn switch(is_on: bool, revision: Revision) -> Settings {
    let mut settings = Settings::default();
    settings.set_flush_switch(is_on, revision);
    settings
}

#[test]
fn no_port_and_no_form_of_a_flush_deletes_anything_while_it_is_off() {
    let mut world = World::meshed(2);
    world.run_at("a", &format!("{FILL}; SET {{own}}k 1"));
    world.command(Change::RecallSettings(switch(false, 2)));
    world.pass(Duration::from_secs(5));
    for flush in ["FLUSHALL", "FLUSHDB", "flushall async", "MESH ONCE t FLUSHALL"] {
        for cell in CORES {
            assert_eq!(run_at_cluster_port(&mut world, cell, flush), "-ERR", "{flush}");
        }
        for cell in ["a", FIELD] {
            assert_eq!(world.run_at(cell, &format!("{flush}; DBSIZE")), "-ERR; 9", "{flush}");
            assert!(world.run_at(cell, &format!("MULTI; {flush}; EXEC")).ends_with("-EXECABORT"), "{flush}");
        }
    }
    world.cut(FIELD, &CORES);
    world.reboot(FIELD);
    world.pass(Duration::from_secs(15));
    assert_eq!(world.run_at(FIELD, "FLUSHALL; GET {own}k"), "-ERR; 1");

    world.cut(FIELD, &[]);
    world.command(Change::RecallSettings(switch(true, 3)));
    world.pass(Duration::from_secs(15));
    assert_eq!(world.run_at(FIELD, "FLUSHALL; DBSIZE"), "OK; 0");
}

#[test]
fn the_later_word_decides_between_a_cell_and_the_homes_that_it_asks() {
    let mut world = World::new();
    world.run_at(FIELD, FILL);
    CORES.into_iter().for_each(|cell| world[cell].service.handle_settings(&switch(false, 2)));
    assert_eq!(world.run_at(FIELD, "FLUSHALL; DBSIZE"), "-ERR; 8");

    world[FIELD].service.handle_settings(&switch(true, 3));
    assert_eq!(world.run_at(FIELD, "FLUSHALL; DBSIZE"), "OK; 0");
}

#[test]
fn an_off_of_a_lost_history_wins_over_a_later_on_that_had_not_seen_it() {
    let set = |is_on, revision, seen: &Settings| {
        let mut settings = switch(is_on, revision);
        settings.set_flush_bans(is_on, revision, seen);
        settings
    };
    let (mut world, lost) = (World::meshed(2), set(false, 2, &Settings::default()));
    for (settings, due) in
        [(set(true, 3, &Settings::default()), "OK"), (lost.clone(), "-ERR"), (set(true, 4, &lost), "OK")]
    {
        world.command(Change::RecallSettings(settings));
        world.pass(Duration::from_secs(5));
        assert_eq!(world.run_at("a", "FLUSHALL"), due);
    }
}
