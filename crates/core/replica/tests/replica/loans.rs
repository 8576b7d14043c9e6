//! Large values: they wait for others' memory, and must fit every replica.

use cellmesh_crdt::{Actor, Blob, Border, Position};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Access, Config, Held, MemoryLimit, Refusal, StorageError};

use crate::support::{Cell, NOW};

const ROOM_BYTES: usize = 1 << 20;

fn put(cell: &Cell, key: &str, bytes: usize) -> Option<Refusal> {
    let refusal = cell.try_write(key, |key| key.put(b"", b"", 0, Blob::new(&vec![1; bytes]))).err();
    cell.write_back().expect("the store is written");
    refusal
}

#[test]
fn one_large_value_waits_for_replies_and_work_but_never_for_requests() {
    let cell = Cell::open(MemoryDisk::default(), Config { room_bytes: ROOM_BYTES, ..Config::default() }, 1);
    let work = cell.loan();
    work.grow_to(ROOM_BYTES).unwrap();
    assert_eq!([put(&cell, "k", 100), put(&cell, "k", 100_000)], [None, Some(Refusal::Busy)]);
    drop(work);
    let replies = Held { passing_bytes: ROOM_BYTES, lasting_bytes: 0 };
    cell.note_buffers(Held::default(), replies);
    assert_eq!(put(&cell, "k", 100_000), Some(Refusal::Busy));
    cell.note_buffers(replies, Held { passing_bytes: 0, lasting_bytes: ROOM_BYTES });
    assert_eq!((put(&cell, "k", 2 * ROOM_BYTES), cell.lent_bytes()), (None, ROOM_BYTES));
}

#[test]
fn a_value_that_is_over_its_limit_can_be_edited_and_moved_but_not_copied() {
    const MOST: usize = MemoryLimit::value_bytes_max(MemoryLimit::BYTES_MIN);
    let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
    assert_eq!(put(&cell, "{held}old", 2 * MOST), None);
    let spans = [Border::around(Position::of(b"{held}old").tag_range())].into();
    cell.set_memory_limits(vec![MemoryLimit::of_other(spans, MemoryLimit::BYTES_MIN)]);
    assert_eq!(cell.try_write("{held}old", |key| key.put(b"", b"deadline", 0, "soon".into())).err(), None);
    for (is_moved, refusal) in [(false, Some(Refusal::ValueTooLarge(MOST))), (true, None)] {
        cell.write_back().unwrap();
        let written = cell.execute(&[b"{held}old", b"{held}new"], Access::Write, NOW, |keys, _| {
            keys[1].put(b"", b"", 0, Blob::new(&vec![1; 2 * MOST]));
            keys[0].retain(b"", b"", &|_| !is_moved);
        });
        assert_eq!(written.err(), refusal);
    }
}

#[test]
fn no_value_grows_beyond_what_its_smallest_replica_can_merge() {
    const MOST: usize = MemoryLimit::value_bytes_max(MemoryLimit::BYTES_MIN);
    for other_fields in [0, 100] {
        let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
        (0..other_fields).for_each(|field| _ = cell.put("held", &field.to_string(), "v"));
        assert_eq!(put(&cell, "held", 2 * MOST), None);
        let spans = [Border::around(Position::of(b"held").tag_range())].into();
        cell.set_memory_limits(vec![MemoryLimit::of_other(spans, MemoryLimit::BYTES_MIN)]);
        let sizes = [3 * MOST, 2 * MOST, 1, MOST, MOST + 1];
        let too_large = || Some(Refusal::ValueTooLarge(MOST));
        assert_eq!(sizes.map(|bytes| put(&cell, "held", bytes)), [too_large(), None, None, None, too_large()]);
        assert_eq!(put(&cell, "other", 3 * MOST), None);
    }
}

#[test]
fn slow_downloads_hold_up_no_write_that_the_budget_has_room_for() {
    const MIB: usize = 1 << 20;
    let cell = Cell::open(MemoryDisk::default(), Config { room_bytes: 32 * MIB, ..Config::default() }, 1);
    cell.set_memory_limits(vec![MemoryLimit::own(128 << 20)]);
    cell.note_buffers(Held::default(), Held { passing_bytes: 24 * MIB, lasting_bytes: 0 });
    assert_eq!([8, 12].map(|size| put(&cell, "k", size * MIB)), [None, Some(Refusal::Busy)]);
    assert_eq!(cell.loan().grow_to(12 * MIB), Err(Refusal::Busy), "further replies must stay within the room");
}

#[test]
fn a_start_on_a_full_disk_replays_no_more_than_its_memory_holds() {
    let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
    for key in 0..40 {
        cell.put(&key.to_string(), "", &"v".repeat(100_000));
        cell.write_log().unwrap();
    }
    let config = |room_bytes| Config { room_bytes, unwritten_bytes_max: ROOM_BYTES, ..Config::default() };
    cell.disk.set_fault(Fault::Full);
    assert_eq!(cell.disk.open(config(8 * ROOM_BYTES), Actor(2)).err(), None);
    assert_eq!(cell.disk.open(config(ROOM_BYTES), Actor(3)).err(), Some(StorageError::Full));
    cell.disk.set_fault(Fault::None);
    let cell = Cell::open(cell.disk.clone(), config(ROOM_BYTES), 4);
    assert!((0..40).all(|key| cell.units(&key.to_string()).len() == 1));
}
