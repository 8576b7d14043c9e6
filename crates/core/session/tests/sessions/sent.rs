//! `MESH SENT`, `MESH UNSENT` and `WAIT … CORE`. The simulator's seeds check that no key is ever said to be sent early.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Position, RING, Tier};
use cellmesh_map::{CellSpec, Change};
use cellmesh_replica::memory::Fault;
use cellmesh_session::Config;
use cellmesh_sim::{SimLane, TaskKind};
use itertools::{Itertools, izip};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::world::{CORES, FIELD, STEP, World};

const SECOND: Duration = Duration::from_secs(1);
const PER_LINK: Duration = Duration::from_secs(5);
/// Each is a neighbour of the next.
const CONVOY: [&str; 3] = [FIELD, "truck", "mule"];

fn convoy() -> World {
    let spec = |(before, name): (&str, &str)| CellSpec {
        holds: vec!["{own}".parse().unwrap()],
        neighbors: vec![CellId::from(before)],
        ..CellSpec::new(name, Tier::Field)
    };
    World::meshed_with(3, CONVOY.into_iter().tuple_windows().map(spec).collect())
}

/// Cuts just these cells off from the core.
fn cut_off(world: &mut World, cells: &[&str]) {
    let number = |name: &&str| world.sim.index_of(&(*name).into());
    let pairs = cells.iter().map(number).cartesian_product(CORES.iter().map(number).collect_vec());
    let pairs = pairs.flat_map(|(cell, core)| [(cell, core), (core, cell)]).collect();
    world.sim.block_only(pairs);
}

/// The same, and waits until their links have settled.
fn darken(world: &mut World, cells: &[&str]) {
    cut_off(world, cells);
    world.pass(15 * SECOND);
}

/// Has no link bring a frame from now on, as if each had a backlog of an hour.
fn hold_all_frames(world: &mut World) {
    let is_core = |cell: usize| world.sim.cells[cell].is_core();
    for (cell, peer) in world.sim.links().filter(|(cell, peer)| !is_core(*cell) || !is_core(*peer)).collect_vec() {
        world.sim.hold_back(peer, cell, &[SimLane::SyncBulk], world.sim.now + 3600 * SECOND);
    }
}

fn carry(world: &mut World, from: &str, to: &str) {
    world.sim.carry(world.sim.index_of(&from.into()), world.sim.index_of(&to.into()));
}

/// The answers as digits, with a dash for nil. They must come within a commit.
fn sent(world: &mut World, cell: &str, keys: &str) -> String {
    let started = world.sim.now;
    let reply = world.run_at(cell, &format!("MESH SENT {keys}"));
    assert!(world.sim.now - started <= 4 * STEP, "`MESH SENT` took {:?}", world.sim.now - started);
    reply.replace("nil", "-").replace(['[', ']', ' '], "")
}

/// All keys of a walk in order of name, and whether each page was complete.
fn unsent(world: &mut World, cell: &str, options: &str) -> (Vec<String>, bool) {
    let (mut cursor, mut keys, mut is_complete) = ("0".to_owned(), Vec::new(), true);
    loop {
        let page: Value =
            serde_json::from_str(&world.run_at(cell, &format!("MESH UNSENT {cursor} {options}"))).unwrap();
        keys.extend(page["keys"].as_array().unwrap().iter().map(|key| key.as_str().unwrap().to_owned()));
        is_complete &= page["complete"].as_bool().unwrap();
        cursor = page["cursor"].as_str().unwrap().into();
        if cursor == "0" {
            return (keys.into_iter().sorted().collect(), is_complete);
        }
    }
}

fn listed(world: &mut World, cell: &str) -> String {
    let (keys, is_complete) = unsent(world, cell, "");
    assert!(is_complete);
    keys.join(" ")
}

/// Waits until a cell has merged what makes a read give this.
fn await_merge(world: &mut World, cell: &str, read: &str, reply: &str) {
    let (cell, end) = (world.sim.index_of(&cell.into()), world.sim.now + 60 * SECOND);
    while world.sim.read(cell, read).as_deref() != Some(reply) {
        assert!(world.sim.now < end, "`{read}` never gives {reply}");
        world.step();
    }
}

fn names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}{number:06}")).collect()
}

fn write_all(world: &mut World, cell: &str, keys: &[String]) {
    for some in keys.chunks(400) {
        assert_eq!(world.run_at(cell, &format!("MSET {} 1", some.join(" 1 "))), "OK");
    }
}

fn delete_all(world: &mut World, cell: &str, keys: &[String]) {
    for some in keys.chunks(400) {
        assert_eq!(world.run_at(cell, &format!("DEL {}", some.join(" "))), some.len().to_string());
    }
}

#[test]
fn each_kind_of_change_is_unsent_until_a_home_has_it_whatever_crashes_come_between() {
    let changes = [
        ("", "SET KEY a"),
        ("SET KEY a", "DEL KEY"),
        ("", "SET KEY a; DEL KEY"),
        ("INCR KEY", "INCR KEY"),
        ("INCR KEY", "DEL KEY"),
        ("SADD KEY a b", "SREM KEY a"),
        ("HSET KEY a 1 b 2", "HDEL KEY b"),
        ("SET KEY a", "EXPIRE KEY 1000"),
        ("SET KEY a EX 1000", "PERSIST KEY"),
        ("RPUSH KEY a b", "LPOP KEY"),
        ("XADD KEY 1-1 a b", "XDEL KEY 1-1"),
        (r#"JSON.SET KEY $ '{"a":1,"b":2}'"#, "JSON.DEL KEY $.a"),
        ("STOCK.ADD KEY 5", "STOCK.TAKE KEY 1"),
    ];
    let (mut world, keys) = (World::meshed(3), names("{own}", changes.len()));
    let run_each = |world: &mut World, commands: &mut dyn Iterator<Item = &str>| {
        for (commands, key) in commands.zip(&keys).filter(|(commands, _)| !commands.is_empty()) {
            assert!(!world.run_at(FIELD, &commands.replace("KEY", key)).starts_with('-'), "{commands}");
        }
    };
    let asked = format!("{} {{own}}untouched {{own}}never {{far}}key", keys.join(" "));
    let answers = |digit: &str| digit.repeat(keys.len()) + "11-";
    world.run_at(FIELD, "SET {own}untouched 1; SET {far}key 1");
    run_each(&mut world, &mut changes.iter().map(|(before, _)| *before));
    world.pass(PER_LINK);
    // Nobody has asked yet.
    darken(&mut world, &[FIELD]);
    world.reboot(FIELD);
    world.pass(15 * SECOND);
    assert_eq!((sent(&mut world, FIELD, &asked), listed(&mut world, FIELD)), (answers("1"), "".into()));

    run_each(&mut world, &mut changes.iter().map(|(_, change)| *change));
    world.run_at(FIELD, "DEL {own}never; SREM {own}never a; SET {own}untouched 2 NX");
    // They are in the log, then in the store, and then in a store that a replay has written.
    for rest in [Duration::ZERO, 5 * SECOND, 5 * SECOND] {
        assert_eq!((sent(&mut world, FIELD, &asked), listed(&mut world, FIELD)), (answers("0"), keys.join(" ")));
        world.pass(rest);
        world.reboot(FIELD);
        world.pass(15 * SECOND);
    }
    assert_eq!(sent(&mut world, "a", &asked), "1".repeat(keys.len() + 3));
    assert_eq!(listed(&mut world, "a"), "");

    world.cut(FIELD, &[]);
    await_merge(&mut world, "a", &format!("EXISTS {}", keys[0]), "1");
    world.pass(PER_LINK);
    assert_eq!((sent(&mut world, FIELD, &asked), listed(&mut world, FIELD)), (answers("1"), "".into()));
}

#[test]
fn a_write_that_is_not_saved_yet_is_unsent() {
    let mut world = World::meshed(3);
    let reply = world.run_at(FIELD, "SET {own}k 1; MESH SENT {own}k; MESH UNSENT 0");
    assert!(reply.starts_with("OK; [0]; ") && reply.contains(r#""keys":["{own}k"]"#), "{reply}");
    world.pass(PER_LINK);
    let reply = world.run_at(FIELD, "MESH SENT {own}k; DEL {own}k; MESH SENT {own}k; MESH UNSENT 0");
    assert!(reply.starts_with("[1]; 1; [0]; ") && reply.contains(r#""keys":["{own}k"]"#), "{reply}");
}

#[test]
fn a_tick_outlives_a_crash_that_comes_right_after_it() {
    let mut world = World::meshed(3);
    for key in names("{own}", 4) {
        world.run_at(FIELD, &format!("SET {key} 1"));
        while sent(&mut world, FIELD, &key) == "0" {}
    }
    world.cut(FIELD, &CORES);
    world.reboot(FIELD);
    world.pass(15 * SECOND);
    assert_eq!(sent(&mut world, FIELD, &names("{own}", 4).join(" ")), "1111");
}

#[test]
fn a_neighbours_copy_does_not_count_and_word_of_a_homes_comes_over_each_link() {
    let (mut world, keys) = (convoy(), "{own}order {own}note {own}old {own}kept");
    assert_eq!(world.run_at("a", "MSET {own}old 1 {own}kept 1; WAIT 5 0"), "OK; 5");
    darken(&mut world, &CONVOY);
    world.run_at("mule", "SET {own}note 1; DEL {own}old");
    let client = world.connect(FIELD);
    assert_eq!(
        world.run(client, "SET {own}order 1; WAIT 1 5000; WAIT 1 5000 CORE; WAIT 1 100 OWN CORE"),
        "OK; 1; 0; 0"
    );
    for cell in CONVOY {
        assert_eq!(sent(&mut world, cell, keys), "0001");
        assert_eq!(listed(&mut world, cell), "{own}note {own}old {own}order");
    }

    cut_off(&mut world, &CONVOY[..2]);
    await_merge(&mut world, "a", "EXISTS {own}order", "1");
    for cell in CONVOY.into_iter().rev() {
        world.pass(PER_LINK);
        assert_eq!((sent(&mut world, cell, keys), listed(&mut world, cell)), ("1111".into(), "".into()));
    }
    assert_ne!(world.run(client, "WAIT 1 5000 CORE"), "0");
    assert_ne!(world.run(client, "SET {own}order 2; WAIT 1 15000 OWN CORE"), "OK; 0");
    assert_eq!(world.run_at("truck", "SET {own}note 2; WAIT 1 1500 CORE"), "OK; 1");
}

#[test]
fn what_a_courier_has_brought_home_is_sent_though_no_frame_crosses_any_link() {
    for (dark, link_count) in [(&[][..], 1), (&CONVOY[..1], 2), (&CONVOY[..2], 3)] {
        let mut world = convoy();
        world.run_at(FIELD, "SET {own}old 1");
        darken(&mut world, dark);
        hold_all_frames(&mut world);
        world.run_at(FIELD, "SET {own}order 1; DEL {own}old");
        world.pass(3 * SECOND);
        assert_eq!(sent(&mut world, FIELD, "{own}order {own}old"), "00");
        carry(&mut world, FIELD, "b");
        world.run_at(FIELD, "SET {own}later 1");
        world.pass(link_count * PER_LINK);
        assert_eq!(sent(&mut world, FIELD, "{own}order {own}old {own}later"), "110", "over {link_count} links");
    }
}

#[test]
fn a_file_from_the_core_tells_a_dark_ship() {
    let mut world = World::meshed(3);
    darken(&mut world, &[FIELD]);
    world.run_at(FIELD, "SET {own}order 1");
    carry(&mut world, FIELD, "a");
    world.run_at(FIELD, "SET {own}later 1");
    assert_eq!(sent(&mut world, FIELD, "{own}order {own}later"), "00");
    carry(&mut world, "a", FIELD);
    assert_eq!(sent(&mut world, FIELD, "{own}order {own}later"), "10");
}

#[test]
fn a_key_that_was_fetched_from_a_neighbour_counts_as_one_that_has_merged() {
    let mut world = convoy();
    assert_eq!(world.run_at("a", "SET {own}old 1; WAIT 5 0"), "OK; 5");
    darken(&mut world, &CONVOY);
    hold_all_frames(&mut world);
    world.run_at("truck", "SET {own}note 1; DEL {own}old");
    world.pass(10 * SECOND);
    assert_eq!(sent(&mut world, FIELD, "{own}note {own}old"), "11");
    assert_eq!(world.run_at(FIELD, "MESH READS STRICT; GET {own}note; GET {own}old"), "OK; 1; nil");
    assert_eq!(sent(&mut world, FIELD, "{own}note {own}old"), "00");
    assert_eq!(listed(&mut world, FIELD), "{own}note {own}old");
    carry(&mut world, "truck", "a");
    carry(&mut world, "a", "truck");
    world.pass(PER_LINK);
    assert_eq!(sent(&mut world, FIELD, "{own}note {own}old"), "11");
}

#[test]
fn writes_that_come_from_the_core_are_sent_at_once_and_expiry_is_no_change() {
    let mut world = convoy();
    world.run_at(FIELD, "SET {own}permit 1 EX 40; INCR {own}tally; INCR {own}gone; WAIT 5 0");
    // The truck brings the core's writes, and the ship has unsent ones beside them all along.
    darken(&mut world, &[FIELD]);
    world.run_at("a", "INCR {own}tally; DEL {own}gone");
    let is_stored =
        |world: &mut World| !world.run_at(FIELD, "MESH KEYINFO {own}permit").contains(r#""metadata_bytes":0"#);
    let end = world.sim.now + 600 * SECOND;
    while is_stored(&mut world) {
        assert!(world.sim.now < end, "the expired key is never deleted");
        world.pass(SECOND / 10);
        let reply = world.run_at(FIELD, "INCR {own}busy; MESH SENT {own}permit {own}tally {own}gone {own}busy");
        assert!(reply.ends_with("[1 1 1 0]"), "{reply}");
    }
    assert_eq!(sent(&mut world, FIELD, "{own}permit"), "1");

    world.run_at("mule", "SET {own}far 1");
    darken(&mut world, &[]);
    world.run_at("mule", "DEL {own}far");
    await_merge(&mut world, FIELD, "EXISTS {own}far", "0");
    assert_eq!(sent(&mut world, FIELD, "{own}far"), "1");
}

#[test]
fn the_answers_stay_through_splits_moves_and_holds_that_join_ranges() {
    let (mut world, keys) = (World::meshed(2), "{own}sent {own}gone {own}unsent {own}removed");
    world.run_at(FIELD, "MSET {own}sent 1 {own}gone 1 {own}removed 1; DEL {own}gone");
    world.pass(PER_LINK);
    hold_all_frames(&mut world);
    world.hold(FIELD, TaskKind::Send, true);
    world.run_at(FIELD, "SET {own}unsent 1; DEL {own}removed");
    let (slot, [home, other]) = (world.slot_of("{own}sent"), world.homes("{own}sent"));
    let to = crate::world::core_besides([home, other]).into();
    let at = Position::of(b"{own}sent").max(Position::of(b"{own}unsent"));
    let near = "{own}".parse::<cellmesh_map::Stretch>().unwrap();
    let part = cellmesh_map::Stretch { start: at, ..near };
    for change in [
        Change::Hold("ship".into(), part),
        Change::Move { slot, from: home.into(), to },
        Change::Split { slot, at },
        Change::Hold("ship".into(), near),
    ] {
        world.command(change);
        for _ in 0..20 {
            world.pass(SECOND / 2);
            assert_eq!(sent(&mut world, FIELD, keys), "1100");
            assert_eq!(listed(&mut world, FIELD), "{own}removed {own}unsent");
        }
    }
    // A range that it is leaving still has its unsent keys.
    world.command(Change::Release("ship".into(), near));
    world.pass(3 * SECOND);
    assert_eq!(sent(&mut world, FIELD, keys), "--00");
    assert_eq!(listed(&mut world, FIELD), "{own}removed {own}unsent");
    world.hold(FIELD, TaskKind::Send, false);
    world.reboot(FIELD);
    world.pass(30 * SECOND);
    assert_eq!((sent(&mut world, FIELD, keys), listed(&mut world, FIELD)), ("----".into(), "".into()));
    world.command(Change::Hold("ship".into(), near));
    world.pass(15 * SECOND);
    assert_eq!((sent(&mut world, FIELD, keys), listed(&mut world, FIELD)), ("1111".into(), "".into()));
}

#[test]
fn a_sent_key_is_not_unsent_when_its_range_is_held_again_and_a_neighbour_brings_it_first() {
    let (mut world, near) = (convoy(), "{own}".parse::<cellmesh_map::Stretch>().unwrap());
    world.run_at(FIELD, "SET {own}sent 1");
    world.pass(PER_LINK);
    assert_eq!(sent(&mut world, FIELD, "{own}sent"), "1");
    world.command(Change::Release(FIELD.into(), near));
    world.pass(15 * SECOND);
    world.command(Change::Hold(FIELD.into(), near));
    let ship = world.sim.index_of(&FIELD.into());
    while world.sim.cells[ship].view().map.as_deref() != Some(&world.sim.map)
        || world.sim.map.held_by(&FIELD.into()).is_empty()
    {
        world.pass(STEP);
    }
    cut_off(&mut world, &[FIELD]);
    for _ in 0..150 {
        world.pass(SECOND / 10);
        assert_ne!(sent(&mut world, FIELD, "{own}sent"), "0");
    }
    darken(&mut world, &[]);
    assert_eq!(sent(&mut world, FIELD, "{own}sent"), "1");
}

/// Seed 76002059 of release 0.8.0. A new replica is not told the names of many past removals.
#[test]
fn nor_is_it_if_that_neighbour_has_an_unsent_write_and_leaves_out_the_names_of_old_removals() {
    let (mut world, near) = (convoy(), "{own}".parse::<cellmesh_map::Stretch>().unwrap());
    world.run_at(FIELD, "SET {own}sent 1");
    for change in [write_all, delete_all] {
        change(&mut world, "truck", &names("{own}gone", 200));
        world.pass(PER_LINK);
    }
    assert_eq!(sent(&mut world, FIELD, "{own}sent"), "1");
    world.command(Change::Release(FIELD.into(), near));
    world.pass(15 * SECOND);
    darken(&mut world, &[FIELD, "mule"]);
    let truck = world.sim.index_of(&"truck".into());
    for (_, peer) in world.sim.links().filter(|(cell, _)| *cell == truck).collect_vec() {
        if world.sim.cells[peer].is_core() {
            world.sim.hold_back(truck, peer, &[SimLane::SyncBulk], world.sim.now + 3600 * SECOND);
        }
    }
    assert_eq!(world.run_at("truck", "SET {own}unsent 1"), "OK");
    world.pass(PER_LINK);
    world.command(Change::Hold(FIELD.into(), near));
    for _ in 0..150 {
        world.pass(SECOND / 10);
        assert_ne!(sent(&mut world, FIELD, "{own}sent"), "0");
    }
    assert_eq!(sent(&mut world, FIELD, "{own}unsent"), "0");
}

#[test]
fn a_restored_ship_says_what_its_backup_had_heard_until_it_links() {
    let (mut world, keys) = (World::meshed(3), "{own}early {own}late {own}never");
    world.run_at(FIELD, "SET {own}early 1");
    darken(&mut world, &[]);
    darken(&mut world, &[FIELD]);
    world.run_at(FIELD, "SET {own}late 1");
    let backup = world[FIELD].disk.copy();
    darken(&mut world, &[]);
    world.reboot_on(FIELD, backup);
    darken(&mut world, &[FIELD]);
    assert_eq!(sent(&mut world, FIELD, keys), "101");
    darken(&mut world, &[]);
    assert_eq!(sent(&mut world, FIELD, keys), "111");
}

#[test]
fn a_write_that_a_neighbour_has_run_is_unsent_also_once_that_has_gone() {
    for (parts, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut world, keys) = (convoy(), "{own}order {own}gone");
        assert_eq!(world.run_at("a", "MSET {own}old 1 {own}gone 1; WAIT 5 0"), "OK; 5");
        darken(&mut world, &[]);
        let backup = world[FIELD].disk.copy();
        world.run_at(FIELD, "SET {own}lost 1");
        darken(&mut world, &[]);
        darken(&mut world, &CONVOY);
        world.run_at("truck", "SET {own}note 1");
        world.reboot_on(FIELD, backup);
        cut_off(&mut world, &CONVOY);
        for _ in 0..10 * SECOND.as_millis() / STEP.as_millis() {
            hold_all_frames(&mut world);
            world.step();
        }
        assert_eq!(world.run_at(FIELD, "SET {own}order 1; DEL {own}gone; MESH SENT {own}order"), "OK; 1; [0]");
        assert_eq!(world.run_at(FIELD, "GET {own}note; MESH SENT {own}note"), "1; [0]");
        assert_eq!(world.sim.read(world.sim.index_of(&FIELD.into()), "EXISTS {own}order").as_deref(), None);
        parts.then(|| world.cut(FIELD, &[&CORES[..], &CONVOY[1..]].concat()));
        restarts.then(|| world.reboot(FIELD));
        world.pass(30 * SECOND);
        assert_eq!((sent(&mut world, FIELD, keys), unsent(&mut world, FIELD, "").1), ("00".into(), false));
        assert!(restarts || sent(&mut world, FIELD, "{own}old") == "1");

        world.reboot("truck");
        darken(&mut world, &[]);
        world.pass(60 * SECOND);
        assert_eq!((sent(&mut world, FIELD, keys), listed(&mut world, FIELD)), ("11".into(), "".into()));
    }
}

/// Saves a value that is large enough to be kept apart from its row.
fn save_form(world: &mut World, cell: &str) {
    let mut random = StdRng::seed_from_u64(0);
    let form = String::from_iter((0..20_000).map(|_| random.sample(rand::distr::Alphanumeric) as char));
    assert_eq!(world.run_at(cell, &format!("SET {{own}}form {form}; SET {{own}}note 1")), "OK; OK");
    world.pass(PER_LINK);
}

fn lose_payloads(world: &mut World, cell: &str) {
    world[cell].replica.trim_log().unwrap();
    let disk = world[cell].disk.copy().without_payloads(|_| true).unwrap();
    world.reboot_on(cell, disk);
    assert_eq!(world[cell].replica.lost_key_count(), 1);
}

#[test]
fn a_value_that_damage_took_is_unsent_until_a_home_has_the_write_that_replaced_it() {
    let (mut world, keys) = (convoy(), "{own}form {own}note");
    world.cut(FIELD, &[&CORES[..], &CONVOY[1..]].concat());
    world.pass(15 * SECOND);
    save_form(&mut world, FIELD);
    lose_payloads(&mut world, FIELD);
    darken(&mut world, &[]);
    for cell in CONVOY {
        assert_eq!((sent(&mut world, cell, keys), listed(&mut world, cell)), ("01".into(), "{own}form".into()));
    }
    assert_eq!(world.run_at(FIELD, "SET {own}form again"), "OK");
    world.pass(PER_LINK);
    for cell in CONVOY {
        assert_eq!((sent(&mut world, cell, keys), listed(&mut world, cell)), ("11".into(), "".into()));
    }
}

#[test]
fn a_value_that_a_relay_lost_on_its_way_is_unsent_until_a_home_has_it_whole() {
    let (mut world, keys) = (convoy(), "{own}form {own}note");
    darken(&mut world, &CONVOY);
    save_form(&mut world, "mule");
    world.crash("mule");
    world.crash("truck");
    lose_payloads(&mut world, FIELD);
    darken(&mut world, &[]);
    darken(&mut world, &CONVOY);
    world.start_meshed_apart("truck", &CORES);
    world.start_meshed_apart("mule", &CORES);
    for _ in 0..2 {
        darken(&mut world, &CONVOY);
        world.pass(3 * PER_LINK);
        assert_eq!(world[FIELD].replica.lost_key_count(), 0);
        for cell in CONVOY {
            assert_eq!((sent(&mut world, cell, keys), listed(&mut world, cell)), ("01".into(), "{own}form".into()));
        }
        world.reboot(FIELD);
    }
    darken(&mut world, &CONVOY[1..]);
    world.pass(3 * PER_LINK);
    assert_eq!(world.run_at("a", "STRLEN {own}form"), "20000");
    for cell in CONVOY {
        assert_eq!((sent(&mut world, cell, keys), listed(&mut world, cell)), ("11".into(), "".into()));
    }
}

/// A known bug: see `journal/bugs/open-reports-12-a-lost-value-gets-its-tick.md`.
#[test]
#[should_panic(expected = "no home has the value")]
fn nor_is_it_sent_as_its_writer_links_to_homes_that_have_only_its_stand_in() {
    let mut world = convoy();
    darken(&mut world, &CONVOY);
    save_form(&mut world, "mule");
    world.crash("mule");
    world.crash("truck");
    lose_payloads(&mut world, FIELD);
    darken(&mut world, &[]);
    let is_lost = |world: &World| CORES.iter().all(|home| world[*home].replica.lost_key_count() == 1);
    assert!(is_lost(&world));
    world.start_meshed_apart("mule", &CORES);
    world.pass(PER_LINK);
    assert_eq!(sent(&mut world, "mule", "{own}form"), "0");
    world.cut("mule", &CORES[1..]);
    let ([mule, home], end) = (["mule", "a"].map(|it| world.sim.index_of(&it.into())), world.sim.now + 60 * SECOND);
    while !world.sim.links().contains(&(mule, home)) || !world.sim.links().contains(&(home, mule)) {
        assert!(world.sim.now < end, "they never link");
        world.sim.run_for(Duration::from_micros(20));
    }
    // The home's greeting comes at once, and its question for the payload two seconds late.
    world.sim.hold_back(mule, home, &[SimLane::Control], world.sim.now + SECOND / 5);
    world.pass(SECOND / 10);
    world.sim.hold_back(home, mule, &[SimLane::Control], world.sim.now + 2 * SECOND);
    while sent(&mut world, "mule", "{own}form") == "0" {
        assert!(world.sim.now < end, "it is never sent");
    }
    assert!(!is_lost(&world), "it has its tick, and no home has the value");
}

#[test]
fn a_depots_write_that_is_read_ahead_leaves_the_tick_whoever_else_writes_beside_it() {
    for dark in [&[][..], &CONVOY[..1]] {
        let (mut world, keys) = (convoy(), names("{own}", 20));
        write_all(&mut world, FIELD, &keys);
        darken(&mut world, &[]);
        darken(&mut world, dark);
        let ship = world.sim.index_of(&FIELD.into());
        for (_, peer) in world.sim.links().filter(|(cell, _)| *cell == ship).collect_vec() {
            world.sim.hold_back(peer, ship, &[SimLane::SyncBulk], world.sim.now + 3600 * SECOND);
        }
        assert_eq!(world.run_at("mule", "SET {own}other 1; WAIT 3 5000 CORE"), "OK; 3");
        assert_eq!(world.run_at("a", &format!("MSET {} 2", keys.join(" 2 "))), "OK");
        world.pass(10 * SECOND);
        for key in &keys {
            assert_eq!(world.run_at(FIELD, &format!("MESH READS STRICT; GET {key}; MESH SENT {key}")), "OK; 2; [1]");
        }
        world.cut(FIELD, &[&CORES[..], &CONVOY[1..]].concat());
        world.reboot(FIELD);
        world.pass(15 * SECOND);
        assert_eq!((sent(&mut world, FIELD, &keys.join(" ")), listed(&mut world, FIELD)), ("1".repeat(20), "".into()));
    }
}

#[test]
fn one_member_of_a_large_key_makes_it_unsent() {
    let mut world = World::meshed(3);
    let members = names("m", 3000).join(" ");
    for key in ["added", "removed", "same"] {
        assert_eq!(world.run_at(FIELD, &format!("SADD {{own}}{key} {members}")), "3000");
    }
    darken(&mut world, &[]);
    darken(&mut world, &[FIELD]);
    world.run_at(FIELD, "SADD {own}added m001500x; SREM {own}removed m001500");
    for _ in 0..3 {
        assert_eq!(sent(&mut world, FIELD, "{own}added {own}removed {own}same"), "001");
        assert_eq!(listed(&mut world, FIELD), "{own}added {own}removed");
        world.reboot(FIELD);
        world.pass(15 * SECOND);
    }
}

#[test]
fn a_large_key_is_not_scanned_again_when_unsent_writes_have_overrun_the_journal() {
    let mut world = World::meshed(3);
    let members = names("m", 3000).join(" ");
    for key in ["added", "same"] {
        assert_eq!(world.run_at(FIELD, &format!("SADD {{own}}{key} {members}")), "3000");
    }
    darken(&mut world, &[]);
    darken(&mut world, &[FIELD]);
    world.run_at(FIELD, "SADD {own}added z");
    for some in names("{own}", 300_000).chunks(50_000) {
        write_all(&mut world, FIELD, some);
        world.pass(PER_LINK);
    }
    world.reboot(FIELD);
    world.pass(15 * SECOND);
    let rows_read = |world: &mut World, answers: &str| {
        let before = world[FIELD].replica.swept_units();
        assert_eq!(sent(world, FIELD, "{own}added {own}same"), answers);
        world[FIELD].replica.swept_units() - before
    };
    let first = rows_read(&mut world, "01");
    assert!(first >= 3000, "the journal still has its marks: {first} rows were read");
    assert!(rows_read(&mut world, "01") <= 2);
    world.run_at(FIELD, "SADD {own}same a");
    world.pass(PER_LINK);
    assert!(rows_read(&mut world, "00") <= 4);
}

/// The truck is about to meet a neighbour with 20,000 unsent removals from one set, and 1,000 of keys.
fn before_many_removals() -> World {
    let mut world = convoy();
    let members = Vec::from_iter(
        (0..20_000_u64).map(|it| format!("{:032x}", u128::from(it).wrapping_mul(u128::MAX / 997)).repeat(6)),
    );
    let on_members = |world: &mut World, command: &str| {
        for some in members.chunks(250) {
            assert_eq!(world.run_at(FIELD, &format!("{command} {{own}}set {}", some.join(" "))), "250");
            // The journal drops names only as it rewrites its pages.
            world.pass(SECOND / 10);
        }
    };
    let gone = names("{own}gone", 1000);
    write_all(&mut world, FIELD, &gone);
    on_members(&mut world, "SADD");
    world.run_at(FIELD, "SADD {own}set left; SET {own}kept 1");
    darken(&mut world, &[]);
    world.cut(FIELD, &[&CORES[..], &CONVOY[1..]].concat());
    world.pass(15 * SECOND);
    delete_all(&mut world, FIELD, &gone);
    on_members(&mut world, "SREM");
    world.pass(PER_LINK);
    // Its history would have their names.
    world.reboot(FIELD);
    cut_off(&mut world, &CONVOY);
    world
}

#[test]
fn the_other_keys_keep_their_ticks_while_such_removals_arrive() {
    let (mut world, others) = (before_many_removals(), names("{own}", 20).join(" ") + " {own}kept");
    let (mule, end) = (world.sim.index_of(&"mule".into()), world.sim.now + 60 * SECOND);
    while world.sim.read(mule, "SCARD {own}set").as_deref() != Some("1") {
        assert!(world.sim.now < end);
        for cell in &CONVOY[1..] {
            assert_eq!(sent(&mut world, cell, &others), "1".repeat(21), "a tick has gone at {cell}");
        }
    }
    world.cut("truck", &[&CORES[..], &[FIELD, "mule"]].concat());
    world.pass(PER_LINK);
    world.reboot("truck");
    world.pass(15 * SECOND);
    assert_eq!(sent(&mut world, "truck", &format!("{others} {{own}}set {{own}}gone000007")), "1".repeat(21) + "00");
}

/// A known bug: see `journal/bugs/sent-1-a-neighbours-removals-have-no-names.md`.
#[test]
#[should_panic(expected = "the tick has gone")]
fn they_keep_them_through_a_crash_just_after_the_removals() {
    let mut world = before_many_removals();
    await_merge(&mut world, "truck", "SCARD {own}set", "1");
    world.cut("truck", &[&CORES[..], &[FIELD, "mule"]].concat());
    assert_eq!(sent(&mut world, "truck", "{own}kept {own}set"), "10");
    world["truck"].replica.write_log().unwrap();
    world.reboot("truck");
    world.pass(15 * SECOND);
    assert_eq!(world.run_at("truck", "SCARD {own}set"), "1");
    assert_eq!(sent(&mut world, "truck", "{own}kept"), "1", "the tick has gone");
}

#[test]
fn a_neighbours_many_removals_from_one_key_leave_the_others_sent() {
    let mut world = before_many_removals();
    await_merge(&mut world, "truck", "SCARD {own}set", "1");
    world.pass(PER_LINK);
    assert_eq!(sent(&mut world, "truck", "{own}set"), "0");
    let answers = (sent(&mut world, "truck", "{own}kept {own}never"), unsent(&mut world, "truck", ""));
    assert_eq!(
        answers,
        ("11".into(), (names("{own}gone", 1000).into_iter().chain(["{own}set".into()]).collect(), true)),
        "other keys have lost their ticks"
    );
    assert_eq!(sent(&mut world, "truck", &names("{own}", 20).join(" ")), "1".repeat(20));
}

#[test]
fn a_key_that_was_fetched_from_a_neighbour_is_sent_before_that_neighbours_later_writes() {
    let mut world = convoy();
    darken(&mut world, &CONVOY);
    hold_all_frames(&mut world);
    world.run_at("truck", "SET {own}note 1");
    carry(&mut world, "truck", "a");
    carry(&mut world, "a", "truck");
    world.run_at("truck", "SET {own}later 1");
    world.pass(10 * SECOND);
    assert_eq!(world.run_at(FIELD, "MESH READS STRICT; GET {own}note"), "OK; 1");
    world.pass(2 * PER_LINK);
    assert_eq!(sent(&mut world, "truck", "{own}note"), "1");
    assert_eq!(sent(&mut world, FIELD, "{own}note"), "1", "the fetched key waits for other writes");
    world.reboot(FIELD);
    world.pass(STEP);
    assert_eq!(sent(&mut world, FIELD, "{own}note"), "1");
}

#[test]
fn a_fetched_key_is_unsent_until_a_home_has_its_removals_too() {
    let (mut world, mut random, keys) = (convoy(), StdRng::seed_from_u64(0), names("{own}", 8));
    darken(&mut world, &CONVOY);
    hold_all_frames(&mut world);
    // Adds or removes a member of some sets at the far end of the convoy.
    let mut change_some = |world: &mut World, sets: &[BTreeSet<u8>]| {
        let change = |(key, set): (&String, &BTreeSet<u8>)| {
            let member = random.random_range(0..6);
            if member >= 2 {
                return set.clone();
            }
            let verb = if set.contains(&member) { "SREM" } else { "SADD" };
            assert_eq!(world.run_at("mule", &format!("{verb} {key} {member}")), "1");
            set ^ &BTreeSet::from([member])
        };
        keys.iter().zip(sets).map(change).collect_vec()
    };
    let (mut sets, mut ticks) = (vec![BTreeSet::new(); keys.len()], String::new());
    for round in 0..6 {
        let homed = change_some(&mut world, &sets);
        carry(&mut world, "mule", "a");
        carry(&mut world, "a", "mule");
        let latest = change_some(&mut world, &homed);
        // A member that came and went between two fetches leaves nothing to fetch, so the reader has neither write.
        let tick = |(read, homed, latest): (&BTreeSet<u8>, &BTreeSet<u8>, _)| {
            if homed == latest || (read == latest && homed.len() > read.len()) { '1' } else { '0' }
        };
        (ticks, sets) = (izip!(&sets, &homed, &latest).map(tick).collect(), latest);
        world.pass(20 * SECOND);
        for read in keys.iter().map(|key| format!("MESH READS STRICT; SMEMBERS {key}")) {
            assert_eq!(world.run_at(FIELD, &read), world.run_at("mule", &read));
        }
        world.pass(3 * PER_LINK);
        let answers = [FIELD, "truck"].map(|cell| sent(&mut world, cell, &keys.join(" ")));
        assert_eq!(answers, [&ticks[..]; 2], "in round {round}");
    }
    let lacking = keys.iter().zip(ticks.chars()).filter(|(_, tick)| *tick == '0').map(|(key, _)| key);
    assert_eq!(listed(&mut world, FIELD), lacking.format(" ").to_string());
}

#[test]
fn wait_core_counts_each_home_that_lies_beyond_a_neighbour() {
    let mut world = convoy();
    darken(&mut world, &[FIELD]);
    assert_eq!(world.run_at(FIELD, "SET {own}k 1; WAIT 3 15000 CORE"), "OK; 3", "too few homes are counted");
    darken(&mut world, &CONVOY[..2]);
    assert_eq!(world.run_at(FIELD, "SET {own}k 2; WAIT 3 15000 OWN CORE"), "OK; 3");
    assert_eq!(world.run_at(FIELD, "SET {own}k 2; WAIT 5 15000"), "OK; 5");
    world.crash("c");
    world.pass(15 * SECOND);
    assert_eq!(world.run_at(FIELD, "SET {own}k 3; WAIT 3 10000 CORE"), "OK; 2");
    darken(&mut world, &CONVOY);
    assert_eq!(world.run_at(FIELD, "SET {own}k 4; WAIT 1 10000 CORE"), "OK; 0");
}

#[test]
fn the_names_of_unsent_removals_have_512_kib_to_themselves() {
    const NAME_BYTES: usize = 128;
    let mut world = World::meshed(3);
    world.command(Change::Hold("ship".into(), "{two}".parse().unwrap()));
    darken(&mut world, &[]);
    let long = |tag: &str, count| names(&format!("{tag:x<0$}", NAME_BYTES - 6), count);
    let (keys, earlier, members) = (long("{own}", 4097), long("{own}earlier", 9000), names("m", 60_000));
    let (last, keys) = (keys[4095..].to_vec(), &keys[..4095]);
    [keys, &last, &earlier].into_iter().for_each(|keys| write_all(&mut world, FIELD, keys));
    let on_members = |world: &mut World, command: &str| {
        for some in members.chunks(5000) {
            assert_eq!(world.run_at(FIELD, &format!("{command} {{own}}set {}", some.join(" "))), "5000");
        }
    };
    on_members(&mut world, "SADD");
    world.run_at(FIELD, "SADD {own}set left; MSET {own}kept 1 {two}kept 1");
    // Neither removals that were sent count, nor each member.
    earlier.chunks(3000).for_each(|some| {
        delete_all(&mut world, FIELD, some);
        world.pass(PER_LINK);
    });
    darken(&mut world, &[FIELD]);
    delete_all(&mut world, FIELD, keys);
    on_members(&mut world, "SREM");
    let all = ["{own}set".to_owned()].into_iter().chain(keys.iter().cloned()).collect_vec();
    for _ in 0..2 {
        assert_eq!(unsent(&mut world, FIELD, ""), (all.clone(), true));
        assert_eq!(sent(&mut world, FIELD, "{own}kept {own}never {two}kept"), "111");
        world.reboot(FIELD);
        world.pass(15 * SECOND);
    }

    delete_all(&mut world, FIELD, &last);
    for _ in 0..2 {
        assert_eq!(sent(&mut world, FIELD, &format!("{} {{two}}kept", last.join(" "))), "001");
        assert!(!unsent(&mut world, FIELD, "").1 && unsent(&mut world, FIELD, "MATCH {two}*").1);
        world.reboot(FIELD);
        world.pass(15 * SECOND);
    }
    darken(&mut world, &[]);
    assert_eq!((sent(&mut world, FIELD, "{own}kept {own}never"), listed(&mut world, FIELD)), ("11".into(), "".into()));
}

/// A link that breaks in mid-sweep leaves that, and so does a crash soon after one.
#[test]
fn a_walk_reads_no_sent_keys_where_homes_are_known_to_have_more_than_elsewhere() {
    let mut world = World::meshed(3);
    darken(&mut world, &[FIELD]);
    let keys = names("{own}", 2000);
    write_all(&mut world, FIELD, &keys);
    let homed = world[FIELD].replica.published().knowledge;
    let keys = keys.into_iter().sorted_by_key(|key| Position::of(key.as_bytes())).collect_vec();
    write_all(&mut world, FIELD, &keys[..1]);
    world.pass(PER_LINK);
    let (replica, unhomed) = (&world[FIELD].replica, &keys[1990..]);
    replica.note_homed(&homed.within(&(RING.start.clone()..Border::before(Position::of(unhomed[0].as_bytes())))));
    let read_before = replica.swept_units();
    assert_eq!(unsent(&mut world, FIELD, "").0, unhomed.iter().chain(&keys[..1]).cloned().sorted().collect_vec());
    let read = world[FIELD].replica.swept_units() - read_before;
    assert!(read <= 11, "it has read {read} units");
}

#[test]
fn a_walk_lists_each_unsent_key_once_and_reads_no_others() {
    let mut world = World::meshed(3);
    let keys = names("{own}", 20_000);
    write_all(&mut world, FIELD, &keys);
    darken(&mut world, &[]);
    darken(&mut world, &[FIELD]);
    let changed = keys.iter().step_by(500).cloned().collect_vec();
    write_all(&mut world, FIELD, &changed[..15]);
    delete_all(&mut world, FIELD, &changed[15..20]);
    world.pass(PER_LINK);
    write_all(&mut world, FIELD, &changed[10..15]);
    write_all(&mut world, FIELD, &changed[20..35]);
    delete_all(&mut world, FIELD, &changed[35..]);
    let read_before = world[FIELD].replica.swept_units();
    assert_eq!(unsent(&mut world, FIELD, ""), (changed.clone(), true));
    assert!(world[FIELD].replica.swept_units() - read_before <= 40);
    world.pass(PER_LINK);
    assert_eq!(unsent(&mut world, FIELD, "").0, changed);
    let read_before = world[FIELD].replica.swept_units();
    assert_eq!(unsent(&mut world, FIELD, "").0, changed);
    assert_eq!(world[FIELD].replica.swept_units(), read_before, "a second walk has read the store again");
    for count in [1, 2, 7] {
        assert_eq!(unsent(&mut world, FIELD, &format!("COUNT {count}")).0, changed);
    }
    assert_eq!(
        unsent(&mut world, FIELD, "MATCH *01?000 COUNT 3").0,
        Vec::from_iter(changed[20..].iter().step_by(2).cloned())
    );
    assert_eq!(unsent(&mut world, FIELD, "MATCH {far}*").0, [""; 0]);

    let client = world.connect(FIELD);
    world.send_bytes(client, b"*3\r\n$3\r\nSET\r\n$6\r\n{own}\xff\r\n$1\r\n1\r\n");
    assert_eq!(world.receive(client, 1), "OK");
    assert!(world.run(client, "MESH UNSENT 0").contains(r#""binary_keys":["e293bn3/"]"#));
    let bad =
        "MESH SENT; MESH UNSENT; MESH UNSENT x; MESH UNSENT 0 COUNT 0; MESH UNSENT 0 TYPE set; MESH UNSENT 0 MATCH";
    assert_eq!(world.run(client, bad), ["-ERR"; 6].join("; "));
}

#[test]
fn a_disk_that_is_full_or_has_failed_still_answers() {
    for fault in [Fault::Full, Fault::FailingSync] {
        let mut world = World::meshed(3);
        world.run_at(FIELD, "SET {own}sent 1");
        world.pass(PER_LINK);
        world.hold(FIELD, TaskKind::Send, true);
        world.run_at(FIELD, "SET {own}late 1");
        let ship = world.sim.index_of(&FIELD.into());
        world.sim.cells[ship].set_fault(fault);
        assert!(world[FIELD].replica.trim_log().is_err());
        assert_eq!(
            (sent(&mut world, FIELD, "{own}sent {own}late"), listed(&mut world, FIELD)),
            ("10".into(), "{own}late".into())
        );
        world.hold(FIELD, TaskKind::Send, false);
        world.pass(2 * PER_LINK);
        assert_eq!(sent(&mut world, FIELD, "{own}sent {own}late"), "11", "{fault:?}");
    }
}

#[test]
fn both_need_the_right_to_read_a_key_and_no_other() {
    let users = [("default", "secret", "~* +@all"), ("clerk", "pen", "%R~{own}order* %W~{own}pay +@read +@connection")];
    let mut world = World::with(Config::default(), &users);
    world.run_at(FIELD, "AUTH secret; MSET {own}order 1 {own}pay 1");
    let reply =
        world.run_at(FIELD, "AUTH clerk pen; MESH SENT {own}order; MESH SENT {own}order {own}pay; MESH UNSENT 0");
    assert!(reply.starts_with("OK; [0]; -NOPERM; ") && reply.contains(r#""keys":["{own}order"]"#), "{reply}");
    assert_eq!(world.run_at("a", "MESH SENT k; AUTH clerk pen; MESH SENT k"), "-NOAUTH; OK; -NOPERM");
}

#[test]
fn wait_core_counts_homes_and_never_the_cell_that_is_asked() {
    let mut world = convoy();
    assert_eq!(
        world.run_at("a", "WAIT 9 100 CORE; WAIT 1 100 OWN CORE; WAIT 1 1 CORE CORE; WAIT 1 1 HOMES"),
        "2; -ERR; -ERR; -ERR"
    );
    for (cell, write, counts) in [
        (FIELD, "SET {own}k 1", "5; 3; 3"),
        ("a", "SET {own}k 1", "5; 2; 2"),
        ("b", "SET {own}one 1 NX", "5; 2; 2"),
        ("c", "SET {own}two 1 NX", "5; 2; 2"),
        ("truck", "SET {far}k 1", "2; 2; 2"),
    ] {
        let reply = world.run_at(cell, &format!("{write}; WAIT 9 4000; WAIT 9 100 CORE; WAIT 9 100 OWN CORE"));
        assert_eq!(reply, format!("OK; {counts}"), "{write} at {cell}");
    }
    // What an earlier `WAIT` has found counts in the dark too, for each count by itself.
    darken(&mut world, &CONVOY);
    assert_eq!(world.run_at(FIELD, "WAIT 4 100 CORE; SET {own}k 2; WAIT 1 4000; WAIT 1 100 CORE"), "3; OK; 1; 0");
}
