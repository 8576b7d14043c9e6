//! A cluster client's `SCAN`, which walks the cells one by one.

use std::time::Duration;

use cellmesh_map::Change;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::leaders::{leader_among, run_at_cluster_port};
use crate::world::{CORES, World};

const KEY_COUNT: usize = 90;

fn filled_world(copies: usize) -> World {
    let mut world = World::meshed(copies);
    world.run_at("a", &format!("MSET {}; WAIT 1 0", (0..KEY_COUNT).map(|key| format!("k{key} 1")).join(" ")));
    world
}

/// Adds the keys of one page, and returns the next cursor unless it was the last.
fn page(world: &mut World, cell: &str, cursor: &str, keys: &mut Vec<String>) -> Option<String> {
    let page = run_at_cluster_port(world, cell, &format!("SCAN {cursor} COUNT 5")).replace(['[', ']'], "");
    let mut words = page.split_whitespace().map(str::to_owned);
    let next = words.next().filter(|cursor| cursor.parse::<u64>().expect(&page) != 0);
    keys.extend(words);
    next
}

/// The keys of one cell's whole walk, with this much time after each page.
fn walk(world: &mut World, cell: &str, rest: Duration) -> Vec<String> {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    while let Some(next) = page(world, cell, &cursor, &mut keys) {
        cursor = next;
        world.pass(rest);
    }
    keys
}

fn walk_all(world: &mut World, cells: &[&str]) -> Vec<String> {
    cells.iter().flat_map(|cell| walk(world, cell, Duration::ZERO)).collect()
}

#[test]
fn a_scan_of_all_cells_has_every_key_though_the_last_is_drained_meanwhile() {
    for (is_slow, is_restarted) in [(false, false), (true, false), (false, true)] {
        let mut world = filled_world(2);
        let mut keys = walk(&mut world, "a", Duration::ZERO);
        world.command(Change::Drain("c".into()));
        world.pass(Duration::from_secs(20));
        if is_restarted {
            world.crash("c");
            world.start_meshed("c");
        }
        keys.extend(walk(&mut world, "b", Duration::from_secs(if is_slow { 25 } else { 0 })));
        assert_eq!(run_at_cluster_port(&mut world, "c", "DBSIZE"), "0");
        keys.extend(walk(&mut world, "c", Duration::ZERO));
        assert_eq!(keys.iter().unique().count(), KEY_COUNT, "{is_slow}, {is_restarted}");
    }
}

#[test]
fn a_scan_of_all_cells_has_every_key_though_one_that_it_knows_nothing_of_returns() {
    let mut world = filled_world(2);
    let key = (0..).map(|key| format!("k{key}")).find(|key| leader_among(&mut world, &CORES, key) == "c").unwrap();
    world.crash("c");
    leader_among(&mut world, &["a", "b"], &key);
    let mut keys = walk(&mut world, "a", Duration::ZERO);
    world.start_meshed("c");
    keys.extend(walk(&mut world, "b", Duration::ZERO));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT);
}

#[test]
fn a_scan_gives_each_key_once_unless_leaders_have_changed_since_scans_last_paused() {
    let mut world = filled_world(2);
    assert_eq!(walk_all(&mut world, &CORES).len(), KEY_COUNT);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(80));
    assert_eq!(walk_all(&mut world, &CORES).len(), KEY_COUNT);
}

#[test]
fn a_cell_that_still_lists_what_it_once_led_shows_no_key_that_the_leader_has_deleted() {
    let mut world = filled_world(2);
    let key = (0..).map(|key| format!("k{key}")).find(|key| leader_among(&mut world, &CORES, key) == "c").unwrap();
    world.crash("c");
    let heir = leader_among(&mut world, &["a", "b"], &key);
    walk_all(&mut world, &["a", "b"]);
    world.start_meshed("c");
    assert!(walk(&mut world, heir, Duration::ZERO).contains(&key));
    world.hold("c", TaskKind::Send, true);
    assert_eq!(run_at_cluster_port(&mut world, "c", &format!("DEL {key}")), "1");
    assert!(!walk(&mut world, heir, Duration::ZERO).contains(&key));
}

#[test]
fn a_scan_gives_each_key_once_while_two_leaders_cannot_ask_each_other() {
    let mut world = filled_world(3);
    world.tell_fleets();
    world.tell_link_down("a", "b");
    assert_eq!(walk_all(&mut world, &CORES).len(), KEY_COUNT);
}

/// See `journal/bugs/scan-1-a-cluster-scan-misses-keys.md`.
#[test]
fn a_scan_that_begins_anew_after_a_rest_of_minutes_has_every_key_whose_leader_changed() {
    let mut world = filled_world(2);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(120));
    keys.extend(walk(&mut world, "c", Duration::ZERO));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT);
    assert_eq!(walk_all(&mut world, &CORES).iter().unique().count(), KEY_COUNT);
}

#[test]
fn a_cell_lists_what_it_once_led_though_it_cannot_ask_the_present_leader() {
    for copies in [2, 3] {
        let mut world = filled_world(copies);
        let key = (0..).map(|key| format!("k{key}")).find(|key| leader_among(&mut world, &CORES, key) == "c").unwrap();
        world.crash("c");
        let heir = leader_among(&mut world, &["a", "b"], &key);
        walk_all(&mut world, &["a", "b"]);
        world.start_meshed("c");
        world.tell_fleets();
        world.tell_link_down(heir, "c");
        // With two homes, it leads without the other's word only after this.
        if copies == 2 {
            world.pass(Duration::from_secs(5));
        }
        assert!(walk(&mut world, heir, Duration::ZERO).contains(&key));
        // No other home hears of this.
        world.hold("c", TaskKind::Send, true);
        assert_eq!(run_at_cluster_port(&mut world, "c", &format!("DEL {key}")), "1");
        assert!(!walk(&mut world, heir, Duration::ZERO).contains(&key));
    }
}

#[test]
fn a_scan_of_all_cells_has_every_key_though_one_that_the_first_cannot_ask_is_drained_meanwhile() {
    let mut world = filled_world(2);
    world.tell_fleets();
    world.tell_link_down("b", "c");
    // Then it leads without the word of that home.
    world.pass(Duration::from_secs(5));
    let mut keys = walk(&mut world, "b", Duration::ZERO);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(20));
    keys.extend(walk_all(&mut world, &["a", "c"]));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT);
}

#[test]
fn a_flush_by_an_old_list_of_cells_deletes_the_keys_of_one_that_has_returned() {
    let mut world = filled_world(3);
    let key = (0..).map(|key| format!("k{key}")).find(|key| leader_among(&mut world, &CORES, key) == "c").unwrap();
    world.crash("c");
    leader_among(&mut world, &["a", "b"], &key);
    let clients = ["a", "b"].map(|cell| world.connect_to_cluster_port(cell));
    world.start_meshed("c");
    assert_eq!(clients.map(|client| world.run(client, "FLUSHALL")), ["OK", "OK"]);
    world.pass(Duration::from_secs(1));
    assert_eq!(run_at_cluster_port(&mut world, "c", &format!("EXISTS {key}")), "0");
    assert_eq!(world.run_at("a", "DBSIZE"), "0");
}

#[test]
fn a_flush_at_one_cluster_port_deletes_what_another_leader_has_just_answered() {
    let mut world = filled_world(3);
    let key = (0..).map(|key| format!("new{key}")).find(|key| leader_among(&mut world, &CORES, key) == "c").unwrap();
    world.hold("c", cellmesh_sim::TaskKind::Send, true);
    assert_eq!(run_at_cluster_port(&mut world, "c", &format!("SET {key} 1")), "OK");
    assert_eq!(run_at_cluster_port(&mut world, "a", "FLUSHALL"), "OK");
    assert_eq!(run_at_cluster_port(&mut world, "c", &format!("EXISTS {key}")), "0");
    world.hold("c", cellmesh_sim::TaskKind::Send, false);
    world.pass(Duration::from_secs(2));
    assert_eq!(world.run_at("b", "DBSIZE"), "0");
}

#[test]
fn a_scan_has_every_key_though_it_rests_for_minutes_while_leaders_change() {
    for (seconds, walked) in itertools::iproduct!([20, 120], [1, 2]) {
        let mut world = filled_world(2);
        let mut keys = walk_all(&mut world, &CORES[..walked]);
        world.command(Change::Drain("c".into()));
        for cell in &CORES[walked..] {
            world.pass(Duration::from_secs(seconds));
            keys.extend(walk(&mut world, cell, Duration::ZERO));
        }
        assert_eq!(keys.iter().unique().count(), KEY_COUNT, "keys are missing after a rest of {seconds} s");
        world.pass(Duration::from_secs(80));
        assert_eq!(walk_all(&mut world, &CORES).len(), KEY_COUNT);
    }
}

#[test]
fn a_resting_scan_has_every_key_though_another_has_walked_its_last_cell() {
    let mut world = filled_world(2);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    walk_all(&mut world, &CORES);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(120));
    keys.extend(walk(&mut world, "c", Duration::ZERO));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT, "keys are missing");
}

#[test]
fn a_resting_scan_has_every_key_though_another_ended_just_before_it() {
    let mut world = filled_world(2);
    walk_all(&mut world, &CORES);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(120));
    keys.extend(walk(&mut world, "c", Duration::ZERO));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT, "keys are missing");
}

#[test]
fn a_scan_that_rests_in_the_middle_of_a_cell_has_every_key_though_another_runs() {
    let mut world = filled_world(2);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    let cursor = page(&mut world, "c", "0", &mut keys);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(120));
    walk_all(&mut world, &CORES);
    std::iter::successors(cursor, |cursor| page(&mut world, "c", cursor, &mut keys)).for_each(drop);
    assert_eq!(keys.iter().unique().count(), KEY_COUNT);
}

#[test]
fn a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_or_old_disk() {
    for is_empty in [true, false] {
        let mut world = filled_world(2);
        let disk = if is_empty { Default::default() } else { world["c"].disk.copy() };
        let mut keys = walk_all(&mut world, &["a", "b"]);
        world.command(Change::Drain("c".into()));
        world.pass(Duration::from_secs(20));
        world.reboot_on("c", disk);
        world.pass(Duration::from_secs(20));
        assert_eq!(run_at_cluster_port(&mut world, "c", "DBSIZE"), "0");
        keys.extend(walk(&mut world, "c", Duration::ZERO));
        assert_eq!(keys.iter().unique().count(), KEY_COUNT, "{is_empty}");
    }
}

#[test]
fn a_scan_has_every_key_though_its_last_cell_is_back_on_an_empty_disk_and_the_walked_ones_have_restarted() {
    let mut world = filled_world(2);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(20));
    for cell in ["a", "b"] {
        world.crash(cell);
        world.start_meshed(cell);
    }
    world.reboot_on("c", Default::default());
    world.pass(Duration::from_secs(20));
    keys.extend(walk(&mut world, "c", Duration::ZERO));
    assert_eq!(walk_all(&mut world, &CORES).iter().unique().count(), KEY_COUNT);
    assert_eq!(keys.iter().unique().count(), KEY_COUNT, "keys are missing");
}

#[test]
fn a_scan_that_was_given_up_makes_keys_come_twice_for_an_hour() {
    let mut world = filled_world(2);
    walk_all(&mut world, &CORES);
    walk(&mut world, "a", Duration::ZERO);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(80));
    assert!(walk_all(&mut world, &CORES).len() > KEY_COUNT);
    rest_for_an_hour(&mut world);
    assert_eq!(walk_all(&mut world, &CORES).len(), KEY_COUNT);
}

fn rest_for_an_hour(world: &mut World) {
    world.sim.run_for(Duration::from_hours(1));
}

/// A known bug: see `journal/bugs/known-27-a-resting-scan-misses-keys.md`.
#[test]
#[should_panic(expected = "keys are missing")]
fn a_scan_has_every_key_though_it_rests_for_over_an_hour_while_others_run() {
    let mut world = filled_world(2);
    let mut keys = walk_all(&mut world, &["a", "b"]);
    world.command(Change::Drain("c".into()));
    world.pass(Duration::from_secs(80));
    walk_all(&mut world, &CORES);
    rest_for_an_hour(&mut world);
    walk_all(&mut world, &CORES);
    keys.extend(walk(&mut world, "c", Duration::ZERO));
    assert_eq!(keys.iter().unique().count(), KEY_COUNT, "keys are missing");
}

#[test]
fn the_living_cells_list_a_dead_leaders_keys_or_fail() {
    for (listing, stays_named) in ["SCAN 0 COUNT 1000", "KEYS *", "DBSIZE"].into_iter().cartesian_product([false, true])
    {
        let mut world = filled_world(3);
        world.tell_fleets();
        walk_all(&mut world, &CORES);
        // The fleet's reports go on naming it for a while.
        world.crash("c");
        let clients = ["a", "b"].map(|cell| world.connect_to_cluster_port(cell));
        clients.iter().for_each(|client| world.send(*client, listing));
        world.pass(Duration::from_millis(300));
        for cell in ["a", "b"].into_iter().filter(|_| !stays_named) {
            world[cell].service.handle_fleet(&Default::default(), world.clock(cell));
        }
        world.pass(Duration::from_secs(3));
        let replies = clients.map(|client| world.take(client));
        let count = |reply: &String| reply.parse().unwrap_or(reply.matches('k').count());
        match stays_named {
            true => assert_eq!(replies, ["-BEHIND"; 2], "{listing}"),
            false => assert_eq!(replies.iter().map(count).sum::<usize>(), KEY_COUNT, "{listing}: {replies:?}"),
        }
    }
}

/// Each reply is right for its own moment. See `journal/what-merges-define.md`.
#[test]
fn a_sum_over_cluster_ports_lacks_a_share_that_changes_leaders_meanwhile_and_the_list_of_slots_shows_that() {
    let count = |world: &mut World, cell| run_at_cluster_port(world, cell, "DBSIZE").parse::<usize>().unwrap();
    for dies in [false, true] {
        let mut world = filled_world(if dies { 3 } else { 2 });
        let slots = run_at_cluster_port(&mut world, "a", "CLUSTER SLOTS");
        let [first, second, last] = CORES.map(|cell| count(&mut world, cell));
        assert!(last > 0 && first + second + last == KEY_COUNT);
        assert_eq!(run_at_cluster_port(&mut world, "a", "CLUSTER SLOTS"), slots);
        match dies {
            true => world.crash("c"),
            false => world.command(Change::Drain("c".into())),
        }
        world.pass(Duration::from_secs(20));
        assert!(dies || count(&mut world, "c") == 0);
        assert_ne!(run_at_cluster_port(&mut world, "a", "CLUSTER SLOTS"), slots);
        assert_eq!(count(&mut world, "a") + count(&mut world, "b"), KEY_COUNT);
        assert_eq!(world.run_at("a", "DBSIZE"), KEY_COUNT.to_string());
    }
}
