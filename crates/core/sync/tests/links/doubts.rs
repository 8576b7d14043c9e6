//! A doubt lasts until the word that it waits for has been passed on, and no longer.

use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::{Blob, Spans};
use cellmesh_sim::SimLane;

use crate::ahead::{FAR, HOME, SHIP, SHORT_HISTORY, late, read_in};
use crate::costs::fill;
use crate::net::{LANES, Net, TICK, everything};
use crate::words::{answers_at_once, assert_never_old, calm, seconds, sync, withhold};

/// Runs with pings, which keep the links from falling silent.
fn run_with_pings(net: &mut Net, links: &[(usize, usize)], time: Duration) {
    let end = net.now + time;
    while net.now < end {
        for &(one, other) in links {
            net.congest(one, other, 2 * TICK);
            net.congest(other, one, 2 * TICK);
        }
        net.run(20 * TICK);
    }
}

/// The ship's home is gone, and the ship takes long to give it up. Meanwhile it has a new value, and an idle link to the far
/// home. Returns a third home, which that value has been in reach of for longer than two links allow.
fn ship_with_a_dead_home(key: &str) -> (Net, usize) {
    let mut net = calm(key);
    let reader = net.add_cell();
    [reader, SHIP].into_iter().for_each(|cell| net.connect(cell, FAR));
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.run(seconds(20));
    net.cut(HOME, FAR);
    let until = net.now + seconds(100);
    [(HOME, SHIP), (SHIP, HOME)].into_iter().for_each(|(from, to)| net.hold_back(from, to, &LANES, until));
    net.set(SHIP, key, b"new");
    run_with_pings(&mut net, &[(SHIP, FAR), (reader, FAR)], seconds(11));
    assert!(!answers_at_once(&net, reader, key, Mode::Strict), "the far home raises no doubt");
    (net, reader)
}

#[test]
fn other_homes_wait_from_the_end_of_a_ships_dead_link_until_it_has_spoken_on_the_next() {
    let [key] = late();
    let (mut net, reader) = ship_with_a_dead_home(&key);
    net.cut(SHIP, HOME);
    assert_never_old(&mut net, Mode::Strict, &[FAR, reader], &key, seconds(3));
    sync(&mut net, (SHIP, FAR), everything());
    assert_never_old(&mut net, Mode::Strict, &[FAR, reader], &key, seconds(1));
    assert!(answers_at_once(&net, reader, &key, Mode::Strict), "the doubt outlasts the word");
}

#[test]
fn a_write_that_overtakes_the_word_that_ends_a_doubt_is_announced_with_that_end() {
    let [key] = late();
    let (mut net, reader) = ship_with_a_dead_home(&key);
    let until = net.now + seconds(100);
    net.hold_back(FAR, reader, &[SimLane::SyncBulk], until);
    net.starve(SHIP, seconds(1));
    net.cut(SHIP, HOME);
    sync(&mut net, (SHIP, FAR), everything());
    assert_never_old(&mut net, Mode::Strict, &[reader], &key, seconds(5));
    assert!(answers_at_once(&net, reader, &key, Mode::Strict), "the key is never fetched");
}

#[test]
fn a_ships_writes_stay_in_reach_while_a_full_buffer_still_brings_it_the_bytes_of_a_dead_home() {
    let [key] = late();
    let mut net = calm(&key);
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    let until = net.now + seconds(100);
    net.hold_back(SHIP, HOME, &[SimLane::SyncBulk, SimLane::Fetch], until);
    net.set(SHIP, &key, b"new");
    run_with_pings(&mut net, &[(SHIP, FAR)], seconds(12));
    net.cut(HOME, FAR);
    net.congest(HOME, SHIP, seconds(10));
    net.hold_back(SHIP, HOME, &LANES, until);
    for _ in 0..100 {
        run_with_pings(&mut net, &[(SHIP, FAR)], 20 * TICK);
        assert!(!answers_at_once(&net, FAR, &key, Mode::Strict), "a read goes without the ship's write");
    }
    net.cut(SHIP, HOME);
    sync(&mut net, (SHIP, FAR), everything());
    assert_eq!(read_in(Mode::Strict, &mut net, FAR, &key).0, [Blob::from("new")]);
}

/// Each ship also has an idle link to a core cell, whose word it expects while a link of its home's is about to end.
#[test]
fn a_doubt_ends_though_neighbours_and_their_home_form_a_cycle() {
    let ([key], mut net) = (late(), Net::new(6, SHORT_HISTORY));
    let (home, ships, failing, bystander) = (0, [1, 2, 3], 4, 5);
    net.set(home, &key, b"old");
    ships.windows(2).for_each(|pair| net.connect(pair[0], pair[1]));
    (net.ships, net.config.is_in_core) = (ships.to_vec(), true);
    net.connect(failing, home);
    for ship in ships {
        [home, bystander].into_iter().for_each(|core| net.connect(ship, core));
        sync(&mut net, (ship, bystander), Spans::new());
    }
    let links = Vec::from_iter(net.links().filter(|(one, other)| one < other && *other != failing));
    run_with_pings(&mut net, &links, seconds(20));
    let until = net.now + seconds(100);
    net.hold_back(failing, home, &LANES, until);
    net.set(home, "unanswered", b"1");
    run_with_pings(&mut net, &links, seconds(5));
    assert!(ships.iter().all(|ship| !answers_at_once(&net, *ship, &key, Mode::Strict)), "no doubt is raised");
    net.cut(failing, home);
    run_with_pings(&mut net, &links, seconds(15));
    assert!(ships.iter().all(|ship| answers_at_once(&net, *ship, &key, Mode::Strict)), "the doubt still goes round");
}

#[test]
fn a_home_that_restarts_gets_no_new_minute_from_one_that_only_a_ship_had_joined_it_to() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(HOME, FAR);
    net.connect(SHIP, FAR);
    net.run(seconds(5));
    net.bytes_per_second = 20_000;
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    net.set(SHIP, &key, b"new");
    net.run(seconds(61));
    net.connect(HOME, FAR);
    net.run(seconds(5));
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(HOME, FAR);
    net.tick();
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
    assert_eq!(net.payloads(FAR, &key), [Blob::from("new")]);
}

#[test]
fn a_restarted_home_gets_no_new_minute_from_a_lately_returned_ship_that_is_the_only_source() {
    restart_beside_a_lately_returned_ship(65);
}

#[test]
fn a_restarted_home_gets_no_new_minute_for_writes_that_were_not_due_yet() {
    [30, 50].into_iter().for_each(restart_beside_a_lately_returned_ship);
}

/// The far home restarts when its backlog is this old, and the ship has been back for 15 s.
fn restart_beside_a_lately_returned_ship(age: u64) {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.run(seconds(70));
    let until = net.now + seconds(1000);
    net.hold_back(HOME, FAR, &[SimLane::SyncBulk], until);
    fill(&mut net, HOME, "bulk", 1000, 5000);
    net.set(HOME, &key, b"new");
    net.run(seconds(age - 15));
    net.connect(SHIP, HOME);
    net.run(seconds(15));
    assert_eq!(net.payloads(SHIP, &key), [Blob::from("new")]);
    [SHIP, FAR].into_iter().for_each(|cell| net.cut(HOME, cell));
    net.bytes_per_second = 20_000;
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(SHIP, FAR);
    net.run(seconds(60_u64.saturating_sub(age).max(5)));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
}

#[test]
fn the_time_that_a_ships_own_link_takes_to_fail_is_not_held_against_its_neighbour() {
    let ([key], mut net, neighbour) = (late(), Net::new(3, SHORT_HISTORY), FAR);
    net.set(SHIP, &key, b"old");
    net.connect(SHIP, neighbour);
    sync(&mut net, (SHIP, neighbour), Spans::new());
    (net.ships, net.may_withhold) = (vec![SHIP, neighbour], true);
    [SHIP, neighbour].into_iter().for_each(|ship| net.connect(ship, HOME));
    run_with_pings(&mut net, &[(SHIP, neighbour), (SHIP, HOME), (neighbour, HOME)], seconds(70));
    let until = net.now + seconds(1000);
    net.hold_back(HOME, SHIP, &LANES, until);
    run_with_pings(&mut net, &[(SHIP, neighbour), (neighbour, HOME)], seconds(35));
    withhold(&mut net, (neighbour, SHIP), seconds(5));
    net.cut(SHIP, HOME);
    sync(&mut net, (SHIP, neighbour), everything());
    withhold(&mut net, (neighbour, SHIP), seconds(65));
    assert!(net.is_linked(SHIP, neighbour), "it is disconnected though it was late for only 70 s");
    withhold(&mut net, (neighbour, SHIP), seconds(20));
    assert!(!net.is_linked(SHIP, neighbour));
}

#[test]
fn a_home_that_had_ceased_to_expect_a_ships_word_expects_it_again_when_that_ships_link_fails() {
    let [key] = late();
    let mut net = calm(&key);
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.cut(HOME, FAR);
    run_with_pings(&mut net, &[(SHIP, FAR), (SHIP, HOME)], seconds(20));
    assert!(answers_at_once(&net, FAR, &key, Mode::Strict));
    let until = net.now + seconds(100);
    [(HOME, SHIP), (SHIP, HOME)].into_iter().for_each(|(from, to)| net.hold_back(from, to, &LANES, until));
    net.set(SHIP, &key, b"new");
    run_with_pings(&mut net, &[(SHIP, FAR)], seconds(6));
    assert!(!answers_at_once(&net, FAR, &key, Mode::Strict), "a read goes without the ship's write");
    net.cut(SHIP, HOME);
    sync(&mut net, (SHIP, FAR), everything());
    assert_eq!(read_in(Mode::Strict, &mut net, FAR, &key).0, [Blob::from("new")]);
}

/// The ship's link to its second home has not come far enough to sync anything, and takes longer to end than the first.
#[test]
fn a_neighbour_expects_a_ships_word_until_all_of_that_ships_stalled_links_to_homes_have_ended() {
    let [key] = late();
    let mut net = calm(&key);
    let neighbour = net.add_cell();
    (net.ships, net.config.is_in_core) = (Vec::new(), false);
    net.connect(SHIP, neighbour);
    net.ships = vec![SHIP, neighbour];
    [SHIP, neighbour].into_iter().for_each(|ship| net.connect(ship, FAR));
    [neighbour, FAR].into_iter().for_each(|peer| sync(&mut net, (SHIP, peer), Spans::new()));
    let sound = [(SHIP, neighbour), (neighbour, FAR)];
    run_with_pings(&mut net, &[(SHIP, neighbour), (neighbour, FAR), (SHIP, HOME), (SHIP, FAR)], seconds(20));
    let until = net.now + seconds(100);
    for (from, to) in [(HOME, SHIP), (SHIP, HOME), (FAR, SHIP), (SHIP, FAR)] {
        net.hold_back(from, to, &LANES, until);
    }
    net.set(SHIP, &key, b"new");
    for step in 0..120 {
        match step {
            45 => net.cut(SHIP, HOME),
            110 => net.cut(SHIP, FAR),
            _ => (),
        }
        run_with_pings(&mut net, &sound, 20 * TICK);
        let is_stale = step >= 50 && answers_at_once(&net, neighbour, &key, Mode::Strict);
        assert!(!is_stale, "a read goes without the ship's write of {} ms before", 100 * step);
    }
    sync(&mut net, (SHIP, neighbour), everything());
    assert_eq!(read_in(Mode::Strict, &mut net, neighbour, &key).0, [Blob::from("new")]);
}

/// The home and its ship have been apart from the far home for over a minute, and have a backlog for it.
fn long_split(key: &str) -> Net {
    let mut net = calm(key);
    net.cut(HOME, FAR);
    fill(&mut net, HOME, "bulk", 1000, 5000);
    net.set(HOME, key, b"new");
    run_with_pings(&mut net, &[(SHIP, HOME)], seconds(70));
    net.bytes_per_second = 20_000;
    net
}

fn assert_has_its_minute(net: &mut Net, key: &str) {
    net.run(seconds(10));
    assert!(answers_at_once(net, FAR, key, Mode::Merged), "a read waits for a write that came in reach 10 s ago");
}

#[test]
fn the_backlog_of_a_home_that_returns_from_a_long_split_has_its_minute() {
    let [key] = late();
    let mut net = long_split(&key);
    net.connect(HOME, FAR);
    assert_has_its_minute(&mut net, &key);
}

#[test]
fn a_long_splits_backlog_has_its_minute_beyond_a_home_that_has_just_restarted() {
    let [key] = late();
    let mut net = long_split(&key);
    let third = net.add_cell();
    net.connect(third, FAR);
    net.run(seconds(70));
    net.restart(FAR, net.cells[FAR].disk.clone());
    [third, HOME].into_iter().for_each(|cell| net.connect(cell, FAR));
    net.run(seconds(10));
    assert!(answers_at_once(&net, third, &key, Mode::Merged), "a cell that has forgotten nothing waits too");
}

#[test]
fn a_ships_backlog_from_across_a_long_split_is_due_a_minute_after_its_link() {
    let [key] = late();
    let mut net = long_split(&key);
    net.connect(SHIP, FAR);
    net.run(seconds(60));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
}

#[test]
fn a_backlog_from_across_a_long_split_has_its_minute_at_a_home_that_has_just_restarted() {
    let [key] = late();
    let mut net = long_split(&key);
    // A home that was dark when it stopped has nothing to forget.
    let third = net.add_cell();
    net.connect(third, FAR);
    net.run(seconds(1));
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(HOME, FAR);
    assert_has_its_minute(&mut net, &key);
}

#[test]
fn a_long_splits_backlog_has_grace_though_its_ship_reaches_the_other_side_too() {
    let [key] = late();
    let mut net = long_split(&key);
    [HOME, SHIP].into_iter().for_each(|cell| net.connect(cell, FAR));
    assert_has_its_minute(&mut net, &key);
}
