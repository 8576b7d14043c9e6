//! A write to a large key goes straight to its packed rows, which are then newer than the store.

use cellmesh_crdt::{Actor, Dot, Frame};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Config, LargeKeys};

use crate::support::Cell;

/// A cell whose key `k` has 40 units, all packed and none in a slot but the first half.
fn packed(cache_bytes: usize) -> Cell {
    let large_keys = LargeKeys { units_min: 30, ..Config::default().large_keys };
    let config = Config { shards: 1, cache_bytes, large_keys, ..Config::default() };
    let mut cell = Cell::open(MemoryDisk::default(), config, 1);
    (0..40).for_each(|unit| _ = cell.put("k", &unit.to_string(), "old"));
    cell.trim_log().expect("the disk works");
    cell.crash(0, 2);
    (0..20).for_each(|unit| assert!(cell.write("k", |key| key.unit(unit.to_string().as_bytes()).is_some()).value));
    cell
}

fn has_new_unit(cell: &Cell) -> bool {
    cell.write("k", |key| key.unit(b"new").is_some()).value
}

#[test]
fn a_swept_frame_removes_a_unit_that_only_a_page_has() {
    let cell = packed(1 << 16);
    cell.put("k", "new", "v");
    let frame = cell.frames().pop().unwrap();
    let upto = frame.upto.with(Dot { actor: Actor(9), sequence: 1 });
    cell.merge(&Frame {
        removals: cellmesh_crdt::Removals::unknown(&upto),
        upto,
        swept: true,
        keys: Vec::new(),
        ..frame
    });
    assert_eq!((has_new_unit(&cell), cell.units("k").len()), (false, 40));
}

#[test]
fn a_unit_that_only_a_page_has_outlasts_a_scan_and_eviction() {
    let cell = packed(1 << 16);
    cell.put("k", "new", "v");
    (0..20).for_each(|unit| _ = cell.write("k", |key| key.remove(unit.to_string().as_bytes(), b"")));
    assert_eq!(cell.units("k").len(), 21);
    cell.set_cache_share(0.0);
    assert!(has_new_unit(&cell));
}

#[test]
fn writes_to_a_packed_key_take_less_memory_than_decoded_units() {
    let cell = packed(4 << 20);
    let bytes_before = cell.cache_bytes();
    (0..5000).for_each(|unit| _ = cell.put("k", &format!("new {unit}"), "v"));
    assert!(cell.cache_bytes() - bytes_before < 5000 * 100);
}
