//! What a folder holds when it is opened again, and what it takes up.

use std::path::Path;

use cellmesh_crdt::{Now, RING};
use cellmesh_replica::{Access, Replica};

use crate::support::{EVERYWHERE, copy, files, open, read, value, write};

fn assert_holds(replica: &Replica, count: u32) {
    assert!((0..count).all(|index| read(replica, index) == Ok(Some(value(index)))));
    assert_eq!((read(replica, count), replica.damaged().is_empty()), (Ok(None), true));
}

fn bytes_of(folder: &Path, extensions: &[&str]) -> u64 {
    let wanted =
        files(folder).into_iter().filter(|file| extensions.iter().any(|it| file.extension() == Some(it.as_ref())));
    // A compaction may delete a file meanwhile.
    wanted.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
}

#[test]
fn a_killed_process_leaves_every_synced_write() {
    let (folder, killed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = open(folder.path(), 1);
    for round in 0..6 {
        write(disk.replica(), round * 500..(round + 1) * 500);
        disk.replica().prepare_log().unwrap();
        match round {
            2 => disk.replica().trim_log().unwrap(),
            4 => assert!(disk.replica().write_back().unwrap()),
            _ => {}
        }
    }
    copy(folder.path(), killed.path());
    let reopened = open(killed.path(), 2);
    assert_holds(reopened.replica(), 3000);
    assert_eq!(reopened.replica().latest(&RING).0, disk.replica().latest(&RING).0);
}

#[test]
fn a_checkpoint_holds_what_was_saved_before_it() {
    let (folder, backups) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..100);
    disk.checkpoint(&backups.path().join("data")).unwrap();
    write(disk.replica(), 100..200);
    disk.replica().trim_log().unwrap();
    assert_holds(open(&backups.path().join("data"), 2).replica(), 100);
}

#[test]
fn a_dropped_range_gives_its_space_back() {
    let folder = tempfile::tempdir().unwrap();
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..50_000);
    disk.replica().trim_log().unwrap();
    let stored_bytes = disk.replica().bytes_in(EVERYWHERE);
    assert!((10_000_000..16_000_000).contains(&stored_bytes), "{stored_bytes} bytes");
    disk.replica().set_served(Vec::new());
    disk.replica().drop_range(EVERYWHERE, Vec::new()).unwrap();
    disk.replica().shrink_log().unwrap();
    disk.reclaim();
    drop(disk);
    assert!(bytes_of(folder.path(), &["sst", "blob"]) < 50_000);
}

#[test]
fn a_dropped_range_that_may_wait_gives_its_space_back_once_writes_have_stopped() {
    let folder = tempfile::tempdir().unwrap();
    let patient = cellmesh_disk::StoreConfig { cleared_patience: std::time::Duration::MAX, ..Default::default() };
    write(open(folder.path(), 1).replica(), 0..50_000);
    let disk =
        cellmesh_disk::Disk::open(folder.path(), &Default::default(), &patient, cellmesh_crdt::Actor(2)).unwrap();
    disk.replica().trim_log().unwrap();
    disk.replica().drop_range(EVERYWHERE, Vec::new()).unwrap();
    disk.replica().shrink_log().unwrap();
    disk.reclaim();
    std::thread::sleep(std::time::Duration::from_secs(5));
    disk.replica().shrink_log().unwrap();
    disk.reclaim();
    drop(disk);
    assert!(bytes_of(folder.path(), &["sst", "blob"]) < 50_000);
}

#[test]
fn a_large_key_is_cleared_and_filled_again_in_one_batch() {
    let folder = tempfile::tempdir().unwrap();
    for (actor, members) in [(1, 10_000u32), (2, 100), (3, 50), (4, 0)] {
        let disk = open(folder.path(), actor);
        let replaced = disk.replica().execute(&[b"large"], Access::Write, Now::default(), |keys, _| {
            let mut before = 0;
            keys[0].scan(b"", &mut |_| {
                before += 1;
                std::ops::ControlFlow::Continue(())
            });
            keys[0].clear();
            (0..members).for_each(|member| keys[0].put(&member.to_be_bytes(), b"", 0, "".into()));
            before
        });
        assert_eq!(replaced.unwrap().value, [0, 10_000, 100, 50][actor as usize - 1]);
        disk.replica().trim_log().unwrap();
    }
}
