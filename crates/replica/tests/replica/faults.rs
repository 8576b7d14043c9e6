//! Torn writes, full and failing disks, and damage.

use cellmesh_replica::memory::Fault;
use cellmesh_replica::{Refusal, StorageError};

use crate::support::Cell;

#[test]
fn a_failed_sync_stops_writes_and_a_torn_block_is_all_or_nothing() {
    let long = "v".repeat(2000);
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..40 {
        let mut cell = Cell::new(1);
        cell.put("saved", "", "v");
        cell.write_log().unwrap();
        let saved = cell.synced();
        cell.put("first", "", &long);
        cell.put("second", "", &long);
        cell.disk.set_fault(Fault::FailingSync);
        assert!(matches!(cell.write_log(), Err(Refusal::Stopped(StorageError::Failed(_)))));
        cell.disk.set_fault(Fault::None);
        assert!(matches!(cell.write_log(), Err(Refusal::Stopped(_))), "a second sync would pass without the bytes");
        assert!(matches!(cell.try_write("k", |key| key.clear()), Err(Refusal::Stopped(_))));
        assert_eq!((cell.show("saved"), cell.synced()), (vec!["=v".into()], saved));

        cell.crash(seed, 2);
        cell.put("later", "", "v");
        cell.write_log().unwrap();
        cell.crash(seed, 3);
        outcomes.insert(["saved", "first", "second", "later"].map(|key| cell.show(key).len()));
    }
    assert_eq!(Vec::from_iter(outcomes), [[1, 0, 0, 1], [1, 1, 1, 1]]);
}

#[test]
fn a_full_disk_refuses_writes_and_serves_reads_also_after_a_restart() {
    let mut cell = Cell::new(1);
    cell.put("saved", "", "v");
    cell.write_log().unwrap();
    cell.disk.set_fault(Fault::Full);
    for actor in [2, 3] {
        assert_eq!(cell.prepare_log(), Err(Refusal::DiskFull));
        assert_eq!(cell.try_write("k", |key| key.clear()).unwrap_err(), Refusal::DiskFull);
        assert_eq!(cell.show("saved"), ["=v"]);
        cell.crash(0, actor);
    }
    cell.disk.set_fault(Fault::None);
    cell.prepare_log().unwrap();
    cell.put("k", "", "v");
}

#[test]
fn a_write_that_meets_a_full_disk_is_saved_once_there_is_room() {
    let mut cell = Cell::new(1);
    let lsn = cell.put("k", "", &"v".repeat(5000)).lsn;
    cell.disk.set_fault(Fault::Full);
    assert_eq!((cell.write_log(), cell.write_back()), (Err(Refusal::DiskFull), Err(Refusal::DiskFull)));
    assert!(cell.synced() < lsn);
    cell.disk.set_fault(Fault::None);
    cell.prepare_log().unwrap();
    assert!(cell.synced() >= lsn && cell.health().is_ok());
    cell.crash(0, 2);
    assert_eq!(cell.show("k").len(), 1);
}
