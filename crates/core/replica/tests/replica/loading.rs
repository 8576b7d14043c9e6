//! A key that is read with no lock held never comes back in an older state.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Position, RING};
use cellmesh_replica::{Access, Replica, Wanted};

use crate::support::{Cell, NOW, frame_of};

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
