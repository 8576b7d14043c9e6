//! A key that is read with no lock held never comes back in an older state.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;

use cellmesh_crdt::{Actor, Blob, Position, RING};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Readers, Replica, RowVisitor, Rows, StorageError, Table, Wanted};

use crate::support::{Cell, NOW, frame_of, tiny};

/// What the key shows after `meanwhile` has run between the read of its row and its arrival in the cache.
fn after_loading(meanwhile: impl FnOnce(&Replica) + Send + 'static) -> Option<Vec<u8>> {
    let mut cell = Cell::new(1);
    cell.put("k", "", "old");
    cell.trim_log().expect("the log is trimmed");
    cell.crash(0, 2);
    let replica = Arc::new(cell.replica);
    let (loading, own) = (
        replica.load(vec![Wanted { key: "k".into(), units: Vec::new() }], Waker::noop()).expect("the key is cold"),
        replica.clone(),
    );
    cell.disk.after_next_read(move || meanwhile(&own));
    assert_eq!((loading.is_done(), cell.disk.hold_reads(), loading.is_done()), (false, 1, true));
    let read = replica.execute(&[b"k"], Access::Read, NOW, |keys, _| {
        keys[0].unit(b"").and_then(|unit| unit.parts[0].versions.last()).map(|version| version.payload.to_vec())
    });
    read.expect("the read is served").value
}

#[test]
fn a_loaded_key_gives_way_to_a_write_a_stored_merge_and_a_drop() {
    assert_eq!(after_loading(|_| ()).unwrap(), b"old");

    let write = |replica: &Replica| {
        replica.execute(&[b"k"], Access::Write, NOW, |keys, _| keys[0].put(b"", b"", 0, "new".into())).unwrap();
    };
    assert_eq!(after_loading(write).unwrap(), b"new");

    // A swept key leaves the cache as soon as it is stored.
    let other = Cell::new(3);
    other.put("k", "", "theirs");
    other.settle().unwrap();
    let records = other.history(other.published().history.start, usize::MAX).unwrap();
    let frame = cellmesh_crdt::Frame { swept: true, span: RING.clone(), ..frame_of(&records[0]) };
    let merge = move |replica: &Replica| {
        replica.accept(&frame, cellmesh_replica::Source(1), NOW).unwrap();
        replica.write_back().unwrap();
    };
    assert_eq!(after_loading(merge).unwrap(), b"theirs");

    let drop_all = |replica: &Replica| {
        let all = Position(0)..=Position(u64::MAX);
        replica.set_served(Vec::new());
        replica.drop_range(all.clone(), Vec::new()).unwrap();
        replica.set_served(vec![all]);
    };
    assert_eq!(after_loading(drop_all), None);
}

/// A disk whose memory answers only so many reads.
struct Warm(MemoryDisk, AtomicUsize);

impl Rows for Warm {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Blob>, StorageError> {
        let is_warm = self.1.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        if is_warm { self.0.get(table, key) } else { self.0.in_memory().get(table, key) }
    }

    fn scan(&self, table: Table, keys: Range<&[u8]>, visit: &mut RowVisitor) -> Result<(), StorageError> {
        self.0.in_memory().scan(table, keys, visit)
    }
}

impl Readers for Warm {
    fn is_disk_bound(&self) -> bool {
        true
    }

    fn in_memory(&self) -> &dyn Rows {
        self
    }

    fn spawn(&self, read: Box<dyn FnOnce() + Send>) {
        self.0.spawn(read);
    }

    fn spawn_write(&self, write: Box<dyn FnOnce() + Send>) {
        write();
    }

    fn for_each(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        self.0.for_each(count, read);
    }
}

#[test]
fn rows_that_memory_has_are_looked_up_once_and_a_key_that_it_has_in_part_stays_right() {
    const ROWS: usize = 3;
    for (warm_rows, merges) in (0..=ROWS).flat_map(|rows| [(rows, false), (rows, true)]) {
        let (cell, other) = (Cell::new(1), Cell::new(3));
        cell.put("k", "a", "a payload that lies apart");
        cell.put("k", "b", "and one more of those");
        cell.frames().iter().for_each(|frame| _ = other.merge(frame));
        cell.trim_log().unwrap();
        let (disk, mut cell) = (Arc::new(cell.disk.clone()), cell);
        let readers = Arc::new(Warm(cell.disk.clone(), warm_rows.into()));
        let replica = Arc::new(Replica::open(tiny(), disk.clone(), readers, disk.clone(), Actor(2)).unwrap());
        replica.set_served(vec![Position(0)..=Position(u64::MAX)]);
        replica.set_accepted([RING.clone()].into());

        let lookups = disk.lookups();
        let loading = replica.load(vec![Wanted { key: "k".into(), units: Vec::new() }], Waker::noop());
        assert_eq!((loading.is_none(), disk.lookups() - lookups), (warm_rows == ROWS, warm_rows));
        if merges {
            other.put("k", "a", "theirs");
            replica.accept(other.frames().last().unwrap(), cellmesh_replica::Source(1), NOW).unwrap();
            replica.write_back().unwrap();
        }
        disk.hold_reads();
        cell.replica = Arc::into_inner(replica).unwrap();
        let first = if merges { "a=theirs" } else { "a=a payload that lies apart" };
        assert_eq!(cell.show("k"), [first, "b=and one more of those"]);
        assert!(merges || warm_rows < ROWS || disk.lookups() - lookups == ROWS);
    }
}
