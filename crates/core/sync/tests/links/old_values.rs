//! What a cell has not heard, or no longer knows, never passes for an answer.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Mode, Neighbor};
use cellmesh_crdt::{Blob, Spans, without};
use cellmesh_replica::memory::Fault;
use cellmesh_sim::SimLane;
use cellmesh_sync::Path;

use crate::ahead::{FAR, HOME, SHIP, late};
use crate::costs::fill;
use crate::net::{Net, TICK, everything, tag};
use crate::words::{answers_at_once, assert_never_old, calm, seconds, sync};

fn hold_backlog(net: &mut Net, from: usize, to: usize) {
    let until = net.now + seconds(1000);
    net.hold_back(from, to, &[SimLane::SyncBulk], until);
}

#[test]
fn a_list_that_a_ship_begins_to_pass_on_between_two_homes_has_its_earlier_marks() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(HOME, FAR);
    net.connect(SHIP, FAR);
    [(HOME, SHIP), (SHIP, FAR)].into_iter().for_each(|(from, to)| hold_backlog(&mut net, from, to));
    net.set(HOME, &key, b"new");
    fill(&mut net, SHIP, "bulk", 100, 100);
    for [with_home, with_far] in [[true, false], [false, true], [true, true]] {
        for (home, is_synced) in [(HOME, with_home), (FAR, with_far)] {
            sync(&mut net, (SHIP, home), if is_synced { everything() } else { Spans::new() });
        }
        net.run(seconds(70));
    }
    assert_never_old(&mut net, Mode::Strict, &[FAR], &key, seconds(2));
    assert!(answers_at_once(&net, FAR, &key, Mode::Strict));
}

#[test]
fn a_strict_read_that_waits_for_its_cells_turn_of_words_goes_by_what_that_turn_finds() {
    let [key] = late();
    let mut net = calm(&key);
    let until = net.now + seconds(1000);
    net.hold_back(SHIP, HOME, &[SimLane::SyncBulk, SimLane::Fetch], until);
    net.starve(HOME, seconds(9));
    net.set(SHIP, &key, b"new");
    net.run(seconds(8));
    let read = (0, net.now);
    assert!(net.poll_read(HOME, &key, Mode::Strict, read).is_pending());
    // Fetches have a thread of their own, which is not held up.
    net.cells[HOME].ahead.poll_keys(Vec::new(), &[], Waker::noop(), net.clock(HOME));
    net.run(seconds(2));
    assert_eq!(net.poll_read(HOME, &key, Mode::Strict, read), Poll::Pending);
}

#[test]
fn a_quiet_ship_whose_link_brings_only_pings_answers_strict_reads() {
    let [key] = late();
    let mut net = calm(&key);
    let mut turn_at = Some(Duration::ZERO);
    for _ in 0..200 {
        let (ship, now) = (&net.cells[SHIP], net.clock(SHIP));
        if turn_at.is_some_and(|at| at <= now.uptime) {
            let (end, [silence, pause_max, delay]) = (&ship.ends[&HOME], [0, 3, 0].map(seconds));
            let home =
                Neighbor { id: end.connection, link: &end.link, path: Path::default(), silence, pause_max, delay };
            turn_at = ship.ahead.poll_words(Vec::new(), &[home], now).again;
        }
        assert!(answers_at_once(&net, SHIP, &key, Mode::Strict), "refused at {:?}", net.now);
        net.now += 20 * TICK;
    }
}

#[test]
fn handing_over_fetched_keys_leaves_the_fill_of_another_range_alone() {
    let (mut net, filled) = (calm("{left}key"), Spans::from_iter([tag("filled")]));
    let (home, held) = (net.add_cell(), without(&everything(), &filled));
    let replica = net.cells[home].replica.clone();
    replica.set_accepted(held);
    replica.reserve_for_fills(&filled);
    net.connect(SHIP, home);
    net.run(seconds(10));
    hold_backlog(&mut net, SHIP, home);
    net.set(SHIP, "{left}key", b"new");
    net.run(seconds(6));
    assert_never_old(&mut net, Mode::Strict, &[home], "{left}key", seconds(2));
    assert!(answers_at_once(&net, home, "{left}key", Mode::Strict));
    replica.merge_fetched(&tag("left"), net.clock(home)).unwrap();
    assert_eq!(replica.reserved(), filled);
}

#[test]
fn a_restarted_home_gets_no_new_minute_for_a_backlog_in_over_a_thousand_stretches() {
    let gaps = Spans::from_iter((0..1100).map(|number| tag(&format!("gap{number}"))));
    restart_behind_an_overdue_backlog(without(&everything(), &gaps), Fault::None);
}

#[test]
fn a_home_that_restarts_after_its_disk_has_failed_gets_no_new_minute() {
    restart_behind_an_overdue_backlog(everything(), Fault::FailingSync);
}

#[test]
fn a_home_that_restarts_after_its_disk_has_failed_gets_no_new_minute_from_a_writer_whose_neighbour_was_back_first() {
    restart_between_a_neighbour_and_the_writer(Fault::FailingSync, false);
}

#[test]
fn nor_does_it_if_that_writer_has_restarted_too() {
    restart_between_a_neighbour_and_the_writer(Fault::FailingSync, true);
}

#[test]
fn a_home_that_restarts_gets_no_new_minute_from_a_writer_whose_neighbour_was_back_first() {
    restart_between_a_neighbour_and_the_writer(Fault::None, false);
}

fn restart_between_a_neighbour_and_the_writer(fault: Fault, restarts_writer: bool) {
    let [key] = late();
    let mut net = calm(&key);
    let neighbour = net.add_cell();
    net.ships.push(neighbour);
    net.cut(SHIP, HOME);
    net.connect(SHIP, neighbour);
    net.set(SHIP, &key, b"new");
    net.run(seconds(70));
    net.cut(SHIP, neighbour);
    net.cells[FAR].set_fault(fault);
    net.read(FAR, "SET own 1");
    net.run(seconds(1));
    net.connect(neighbour, FAR);
    hold_backlog(&mut net, neighbour, FAR);
    net.run(seconds(65));
    [HOME, neighbour].into_iter().for_each(|cell| net.cut(cell, FAR));
    if restarts_writer {
        net.restart(SHIP, net.cells[SHIP].disk.clone());
    }
    net.cells[FAR].set_fault(Fault::None);
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(SHIP, FAR);
    hold_backlog(&mut net, SHIP, FAR);
    net.run(seconds(5));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
}

/// The far home has had the fault since before the backlog. Its source dies, and a ship that is back for 15 s has all of it.
fn restart_behind_an_overdue_backlog(spans: Spans, fault: Fault) {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.run(seconds(70));
    net.cells[FAR].set_fault(fault);
    net.read(FAR, "SET own 1");
    net.run(seconds(1));
    sync(&mut net, (HOME, FAR), spans);
    hold_backlog(&mut net, HOME, FAR);
    fill(&mut net, HOME, "bulk", 100, 100);
    net.set(HOME, &key, b"new");
    net.run(seconds(50));
    net.connect(SHIP, HOME);
    net.run(seconds(15));
    assert_eq!(net.payloads(SHIP, &key), [Blob::from("new")]);
    [SHIP, FAR].into_iter().for_each(|cell| net.cut(HOME, cell));
    net.cells[FAR].set_fault(Fault::None);
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(SHIP, FAR);
    hold_backlog(&mut net, SHIP, FAR);
    net.run(seconds(5));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
}
