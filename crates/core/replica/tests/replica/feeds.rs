//! Each reader of history is handed only the records that touch its spans.

use cellmesh_crdt::{Border, Position, Spans};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Config, Feed};

use crate::support::{Cell, tiny};

/// A key in each of the cell's two ranges.
fn keys() -> [String; 2] {
    let is_low = |key: &String| Position::of(key.as_bytes()).0 <= u64::MAX / 2;
    [true, false]
        .map(|low| (0..100).map(|index| index.to_string()).find(|key| is_low(key) == low).expect("there is one"))
}

fn write(cell: &Cell, key: &str, count: usize) {
    for _ in 0..count {
        cell.put(key, "", "v");
        cell.settle().expect("the log syncs");
    }
}

#[test]
fn a_feed_passes_over_other_records_even_once_history_has_lost_them_but_misses_none_of_its_own() {
    let (cell, [own, other]) = (Cell::open(MemoryDisk::default(), Config { history_bytes: 8000, ..tiny() }, 1), keys());
    cell.settle().unwrap();
    let (feed, from) = (Feed::default(), cell.published().history.end);
    cell.feed(&feed, &Spans::from_iter([Border::around(Position(0)..=Position(1000))]));
    write(&cell, &other, 100);
    write(&cell, &own, 1);
    write(&cell, &other, 2);
    let history = cell.published().history;
    assert!(history.start > from, "history has not turned over");
    let (records, next) = cell.read_feed(&feed, from, usize::MAX).unwrap();
    assert_eq!((Vec::from_iter(records.iter().map(|(at, _)| *at)), next), (vec![history.end - 3], history.end));
    write(&cell, &other, 100);
    assert_eq!(cell.read_feed(&feed, from, usize::MAX), None);
    write(&cell, &own, 1);
    assert_eq!(cell.read_feed(&feed, from, usize::MAX), None);
    assert_eq!(cell.read_feed(&feed, next, usize::MAX).map(|(records, _)| records.len()), Some(1));
}
