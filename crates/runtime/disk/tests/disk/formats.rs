//! A folder that version 1 of the formats wrote still opens whole.
//!
//! The archive is never written again. A new version adds its own, with the ignored test below.

use std::ops::ControlFlow;
use std::path::Path;
use std::process::Command;

use cellmesh_crdt::{Actor, Border, Dot, Frame, Key, KeyDelta, Now, Part, Position, RING, Unit, Vector, Version};
use cellmesh_disk::Disk;
use cellmesh_replica::{Access, Note, Replica, Source, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use crate::support::{EVERYWHERE, copy, open, read, value, write};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disk/version-1.tar.gz");
const LARGE_KEY: &[u8] = b"large\0key";
const PEER: Actor = Actor(77);

fn tar(arguments: [&str; 2], folder: &Path, members: &[&str]) {
    let status = Command::new("tar").args(arguments).arg("-C").arg(folder).args(members).status();
    assert!(status.expect("tar runs").success());
}

fn run<R>(replica: &Replica, key: &[u8], command: impl FnOnce(&mut dyn Key) -> R) -> R {
    replica.execute(&[key], Access::Write, Now::default(), |keys, _| command(keys[0])).expect("the command runs").value
}

/// A peer's write to the key `merged`, in a unit of its own.
fn peer_frame(sequence: u64) -> Frame {
    let dot = Dot { actor: PEER, sequence };
    let part =
        Part { name: "part".into(), versions: [Version { dot, time_ms: 1234, payload: "theirs".into() }].into() };
    let unit = Unit { name: sequence.to_string().into(), parts: [part].into() };
    let delta =
        KeyDelta { position: Position::of(b"merged"), key: "merged".into(), whole: false, units: [unit].into() };
    Frame { keys: vec![delta], ..Frame::rise(RING.clone(), Vector::default(), Vector::from_iter([dot])) }
}

/// Writes every kind of row and of log entry. Step 0 goes to the store, and step 1 stays in the log.
fn fill(replica: &Replica, step: u8) {
    let first = u32::from(step) * 20;
    write(replica, first..first + 20);
    run(replica, LARGE_KEY, |key| {
        (first * 2..first * 2 + 40).for_each(|unit| key.put(&unit.to_be_bytes(), b"", 0, value(unit)))
    });
    replica.accept(&peer_frame(u64::from(step) + 1), Source(0), Now::default()).expect("the frame is taken");
    replica.open_round(&RING, u64::from(step) + 1).expect("the round opens");
    replica.put_notes(vec![Note { name: [step].into(), value: Some("note".into()) }]).expect("the note is taken");
}

#[test]
#[ignore = "writes the archive"]
fn write_the_archive() {
    let (folder, killed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = open(folder.path(), 1);
    let replica = disk.replica();
    fill(replica, 0);
    run(replica, b"{dropped}key", |key| key.put(b"", b"", 0, "gone".into()));
    replica.trim_log().unwrap();
    fill(replica, 1);
    replica.set_served(Vec::new());
    replica.drop_range(Position::of_tag(b"dropped"), Vec::new()).unwrap();
    replica.write_back().unwrap();
    copy(folder.path(), killed.path());
    tar(["-czf", ARCHIVE], killed.path(), &["--owner=0", "--group=0", "--exclude=LOG", "store", "log"]);
}

#[test]
fn version_1_opens_whole() {
    let folder = tempfile::tempdir().unwrap();
    tar(["-xzf", ARCHIVE], folder.path(), &[]);
    let disk = open(folder.path(), 2);
    let replica = disk.replica();
    let units = |key| {
        let mut units = Vec::new();
        run(replica, key, |key| {
            key.scan(b"", &mut |unit| {
                units.push(unit.clone());
                ControlFlow::Continue(())
            });
        });
        units
    };

    assert!((0..40).all(|index| read(replica, index) == Ok(Some(value(index)))));
    let members = units(LARGE_KEY).into_iter().map(|unit| (unit.name, unit.parts[0].versions[0].payload.clone()));
    assert!(members.eq((0..80).map(|unit: u32| (unit.to_be_bytes().into(), value(unit)))));
    assert_eq!(units(b"merged"), [1, 2].map(|sequence| peer_frame(sequence).keys[0].units[0].clone()));
    assert_eq!(units(b"{dropped}key"), []);
    assert_eq!([[0], [1]].map(|name| replica.note(&name).unwrap()), [Some("note".into()), Some("note".into())]);

    let known = [(Actor::ROUND, 2), (Actor(1), 43), (PEER, 2)].map(|(actor, sequence)| Dot { actor, sequence });
    let mut expected = cellmesh_crdt::Knowledge::default();
    expected.set(RING.clone(), known.into_iter().collect());
    expected.set(Border::around(Position::of_tag(b"dropped")), Vector::default());
    assert_eq!((replica.latest(&RING).0, replica.damaged().is_empty()), (expected, true));
    replica.write_back().unwrap();
    assert_eq!(replica.scan_keys(EVERYWHERE, 100).unwrap().keys.len(), 42);
}

#[test]
fn the_progress_file_is_read_in_both_versions_and_a_later_one_is_refused() {
    let is_behind = |progress: &[u8]| {
        let folder = tempfile::tempdir().unwrap();
        tar(["-xzf", ARCHIVE], folder.path(), &[]);
        std::fs::write(folder.path().join("progress"), progress).unwrap();
        let disk = Disk::open(folder.path(), &Default::default(), &Default::default(), Actor(2));
        disk.map(|disk| !disk.replica().damaged().is_empty())
    };
    let versioned = |version: u8, place: u64| {
        let content = [&[version][..], &place.to_le_bytes()].concat();
        [&content[..], &xxh3_64(&content).to_le_bytes()].concat()
    };
    for (place, expected) in [(2, false), (1000_u64, true)] {
        assert_eq!(is_behind([place, !place].map(u64::to_le_bytes).as_flattened()), Ok(expected));
        assert_eq!(is_behind(&versioned(2, place)), Ok(expected));
    }
    assert_eq!(is_behind(&versioned(2, 1000)[1..]), Ok(false));
    assert!(matches!(is_behind(&versioned(3, 2)), Err(StorageError::Format { found: 3, .. })));
}

/// A cell reads and mends some of RocksDB's own files. `journal/assumptions.md` lists what to check before this is changed.
#[test]
fn the_store_is_the_release_of_rocksdb_whose_files_are_known() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let _disk = open(folder.path(), 1);
    let files = std::fs::read_dir(folder.path().join("store"))?.flatten();
    let mut options = files.filter(|file| file.file_name().to_string_lossy().starts_with("OPTIONS-"));
    let text = std::fs::read_to_string(options.next().expect("RocksDB saves its options").path())?;
    assert_eq!(text.lines().find_map(|line| line.trim().strip_prefix("rocksdb_version=")), Some("11.8.1"));
    Ok(())
}
