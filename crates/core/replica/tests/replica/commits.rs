//! What a commit costs, and when merges ask for one.

use std::sync::mpsc;

use cellmesh_crdt::{Actor, RING};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Config, Event, Lsn};

use crate::support::{Cell, tiny};

fn commit(cell: &Cell, key: &str) -> Lsn {
    let lsn = cell.put(key, "", "v").lsn;
    cell.write_log().expect("the log syncs");
    lsn
}

#[test]
fn a_last_block_that_is_lost_with_the_power_is_missed_though_it_reads_as_never_written() {
    let config = Config { segment_bytes_min: 16 << 10, segment_bytes_max: 16 << 10, ..tiny() };
    for earlier_count in 0..70 {
        let mut cell = Cell::open(MemoryDisk::default(), config.clone(), 1);
        for round in 0..earlier_count {
            commit(&cell, &round.to_string());
            (round % 16 == 0).then(|| cell.trim_log().unwrap());
            cell.prepare_log().unwrap();
        }
        let earlier = cell.disk.log_writes();
        commit(&cell, "last");
        let last = cell.disk.log_writes().into_iter().filter(|write| !earlier.contains(write));
        last.for_each(|(segment, part)| cell.disk.wipe_log(segment, part));
        cell.crash(0, 2);
        assert!(cell.show("last").is_empty());
        assert_eq!(cell.may_lack_saved_writes(), Ok(true), "a loss after {earlier_count} commits is not reported");
    }
}

#[test]
fn a_segment_that_is_lost_with_the_power_is_missed_though_the_store_has_its_start() {
    let mut cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
    commit(&cell, "stored");
    cell.trim_log().unwrap();
    commit(&cell, "logged");
    cell.disk.crash(0);
    cell.disk.log_writes().into_iter().for_each(|(segment, part)| cell.disk.wipe_log(segment, part));
    cell.crash(0, 2);
    assert_eq!((cell.show("logged").len(), cell.damaged().len()), (0, 1));
}

#[test]
fn a_torn_block_in_a_reused_segment_is_no_damage() {
    let config = Config { segment_bytes_min: 16 << 10, segment_bytes_max: 16 << 10, ..tiny() };
    for seed in 0..100 {
        let mut cell = Cell::open(MemoryDisk::default(), config.clone(), 1);
        for round in 0..60 + seed {
            commit(&cell, &round.to_string());
            (round % 16 == 0).then(|| cell.trim_log().unwrap());
            cell.prepare_log().unwrap();
        }
        cell.disk.set_fault(Fault::FailingSync);
        cell.put("torn", "", &"v".repeat(1500));
        assert!(cell.write_log().is_err());
        cell.disk.set_fault(Fault::None);
        cell.crash(seed, 2);
        assert_eq!((cell.show(&(59 + seed).to_string()).len(), cell.damaged().len()), (1, 0), "{seed}");
    }
}

#[test]
fn merges_ask_for_a_commit_only_once_somebody_waits_for_them() {
    let (cell, peer, (sender, heard)) = (Cell::new(1), Cell::new(2), mpsc::channel());
    cell.settle().unwrap();
    let riders = sender.clone();
    cell.let_merges_ride(move || _ = riders.send("rider"));
    cell.observe(move |event| _ = (event == Event::LogPending).then(|| sender.send("commit")));
    let merge = |key| {
        peer.put(key, "", "v");
        cell.merge_all(&peer.frames());
        cell.appended()
    };
    let (before, first, _) = (cell.appended(), merge("a"), merge("b"));
    cell.expect_sync(before);
    assert_eq!(Vec::from_iter(heard.try_iter()), ["rider"]);
    [first, first].into_iter().for_each(|lsn| cell.expect_sync(lsn));
    assert_eq!(Vec::from_iter(heard.try_iter()), ["commit"]);
    cell.write_log().unwrap();
    merge("c");
    cell.put_notes(Vec::from([cellmesh_replica::Note { name: "note".into(), value: None }])).unwrap();
    assert_eq!(Vec::from_iter(heard.try_iter()), ["rider", "commit"]);
}

#[test]
fn the_knowledge_of_a_synced_write_needs_no_later_sync_before_it_is_published() {
    let cell = Cell::new(1);
    let synced = commit(&cell, "a");
    let unsynced = cell.put("a", "", "later").lsn;
    let last_write = |since| {
        let (known, lsn) = cell.known_since(&RING, since);
        (known.most(&RING).get(Actor(1)), lsn)
    };
    assert_eq!([synced, unsynced].map(last_write), [(1, synced), (2, unsynced)]);
}
