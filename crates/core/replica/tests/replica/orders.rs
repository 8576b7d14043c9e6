//! When a key gets a stored order.

use cellmesh_crdt::{Derived, Unit};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Config, LargeKeys, Space};

use crate::support::Cell;

fn cell() -> Cell {
    let derive = |unit: &Unit| Derived { tallies: 0, entries: unit.parts.iter().map(|_| unit.name.clone()).collect() };
    let config = Config::for_memory(8 << 20);
    let large_keys = LargeKeys { derive: Some(derive), ..config.large_keys };
    Cell::open(MemoryDisk::default(), Config { large_keys, ..config }, 1)
}

fn add(cell: &Cell, units: std::ops::Range<usize>, name_bytes: usize) {
    for unit in units {
        cell.put("k", &format!("{unit:x<name_bytes$}"), "v");
        (unit % 50 == 49).then(|| cell.write_back().expect("the store takes it"));
    }
}

fn entry_count(cell: &Cell) -> Option<usize> {
    let counted = cell.write("k", |key| {
        key.ensure_index();
        key.index().map(|index| index.rank(&[u8::MAX]))
    });
    counted.value
}

#[test]
fn the_order_of_long_members_never_comes_all_at_once() {
    let cell = cell();
    add(&cell, 0..5000, 4000);
    assert_eq!(entry_count(&cell), Some(5000));
    assert!(cell.disk.largest_batch_bytes() < 2 << 20, "a batch had {} bytes", cell.disk.largest_batch_bytes());
}

#[test]
fn an_order_waits_for_room_on_the_disk() {
    let cell = cell();
    let leave = |bytes: u64| {
        cell.disk.set_space(Space { free_bytes: (10 << 20) + bytes, reserve_bytes: 10 << 20, total_bytes: 200 << 20 });
        cell.trim_log().unwrap();
    };
    add(&cell, 0..4000, 100);
    leave(1 << 20);
    add(&cell, 4000..5000, 100);
    assert_eq!(entry_count(&cell), None);
    leave(100 << 20);
    assert_eq!(entry_count(&cell), Some(5000));
}
