//! A tag that many cells hold and write. Trouble on one of its links must not make more work for the others.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, KeyDelta, Position, Removals, Vector};
use cellmesh_replica::{Record, Source};
use cellmesh_sync::Pace;

use crate::costs::{LONG_HISTORY, fill};
use crate::net::{Net, TICK};
use crate::versions::Change;

const HOME: usize = 0;
const SHIP: usize = 1;

/// A home and a ship that are level, and some cells with no links.
fn home_and_ship(others: usize) -> Net {
    let mut net = Net::new(2 + others, LONG_HISTORY);
    net.config.pace = Pace { least: Pace::FIELD.most, ..Pace::FIELD };
    net.set(HOME, "{stock}:0", b"first");
    net.connect(HOME, SHIP);
    net.catch_up();
    net
}

fn records_with_keys(net: &Net, cell: usize) -> Vec<Arc<Record>> {
    let replica = &net.cells[cell].replica;
    let records = replica.history(replica.published().history.start, usize::MAX);
    records.into_iter().flatten().filter(|record| !record.keys.is_empty()).collect()
}

fn merge(net: &Net, cell: usize, frame: &Frame) {
    net.cells[cell].replica.accept(frame, Source(0), net.clock(cell)).expect("the frame is taken");
    net.cells[cell].replica.settle().expect("the merge is saved");
}

/// Merges a key's last write as a fetch does, which names no removals.
fn merge_fetched(net: &Net, from: usize, to: usize, key: &str) {
    let span = Border::around_key(Position::of(key.as_bytes()), key.as_bytes());
    let mut frame = records_with_keys(net, from).last().expect("it has a write").frame(span);
    frame.keys.retain(|delta| delta.units.iter().any(|unit| unit.all_versions().next().is_some()));
    merge(net, to, &Frame { base: Vector::default(), swept: true, removals: Removals::unknown(&frame.upto), ..frame });
}

#[test]
fn sweeps_of_thirty_returning_ships_reach_another_in_its_windows() {
    let mut net = home_and_ship(0);
    net.limits.replica.history_bytes = 1;
    let ships = Vec::from_iter((0..30).map(|_| net.add_cell()));
    for &ship in &ships {
        (0..20).for_each(|key| net.write(ship, &format!("{{stock}}:{key}"), Change::Put(0, ship as u8, [1].into())));
    }
    let before = net.counters(HOME, SHIP).tail_frames_sent;
    ships.iter().for_each(|ship| net.connect(HOME, *ship));
    net.catch_up();
    assert!(ships.iter().all(|ship| net.counters(*ship, HOME).chunks_sent > 0));
    let frames = net.counters(HOME, SHIP).tail_frames_sent - before;
    assert!(frames <= 6, "{frames} frames");
}

#[test]
fn a_key_that_is_merged_by_itself_again_and_again_crosses_once_in_a_window() {
    let mut net = home_and_ship(1);
    let before = net.counters(HOME, SHIP).tail_frames_sent;
    for turn in 0..100_u8 {
        net.set(2, "{stock}:1", &[turn]);
        merge_fetched(&net, 2, HOME, "{stock}:1");
        net.tick();
    }
    net.catch_up();
    let frames = net.counters(HOME, SHIP).tail_frames_sent - before;
    assert!(frames <= 3, "{frames} frames");
}

#[test]
fn a_window_removes_a_ships_write_that_was_gone_before_it_reached_the_home() {
    let mut net = home_and_ship(1);
    net.run(Duration::from_secs(3));
    // This leaves at once, so the home's next window stays open.
    net.set(HOME, "{stock}:0", b"second");
    net.run(10 * TICK);
    net.set(SHIP, "{stock}:1", b"gone");
    merge_fetched(&net, SHIP, 2, "{stock}:1");
    net.write(2, "{stock}:1", Change::Remove(0, 0));
    merge_fetched(&net, 2, HOME, "{stock}:1");
    net.set(SHIP, "{stock}:2", b"later");
    // It holds every cell against the oracle.
    net.catch_up();
}

#[test]
fn an_item_that_comes_a_second_time_is_not_passed_on_again() {
    for has_changed_since in [false, true] {
        let mut net = home_and_ship(0);
        net.set(SHIP, "{stock}:1", b"old");
        net.catch_up();
        net.cut(HOME, SHIP);
        has_changed_since.then(|| net.set(HOME, "{stock}:1", b"new"));
        net.set(SHIP, "{stock}:2", b"news");
        let [.., old, news] = &records_with_keys(&net, SHIP)[..] else { panic!("it has written twice") };
        let keys = KeyDelta::merge(old.keys.clone(), news.keys.clone());
        let frame = Frame { base: old.before.clone(), keys, ..news.frame(news.span.clone()) };
        merge(&net, HOME, &frame);
        assert_eq!(records_with_keys(&net, HOME).last().unwrap().keys, news.keys);
    }
}

#[test]
fn a_ship_that_changes_homes_goes_on_from_history() {
    let (mut net, new_home) = (home_and_ship(1), 2);
    net.set(new_home, "{stock}:early", b"the ship lacks this");
    let bytes = fill(&mut net, HOME, "{stock}", 2000, 50);
    net.catch_up();
    net.cut(HOME, SHIP);
    net.write(HOME, "{stock}:7", Change::Remove(0, 0));
    net.connect(HOME, new_home);
    net.catch_up();
    net.take_bytes();
    net.connect(new_home, SHIP);
    net.catch_up();
    assert_eq!(net.counters(new_home, SHIP).chunks_sent, 0);
    assert!(net.take_bytes() < bytes / 20);
}
