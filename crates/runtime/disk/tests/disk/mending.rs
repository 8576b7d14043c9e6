//! Faults in the small files of the store, and in the vital parts of large ones, cost nothing.
#![allow(clippy::unwrap_used)]

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, slice};

use cellmesh_crdt::Actor;
use cellmesh_disk::Disk;
use cellmesh_replica::{Note, Refusal, StorageError};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::support::{copy, files, open, read, value, write};

const KEYS: u32 = 620;

/// It has notes, a table for each of these batches, and the rest of the keys in its log.
///
/// With two batches it is one flush short of a compaction, which would overtake a copy.
fn filled(folder: &Path, batches: &[Range<u32>]) -> Disk {
    let disk = open(folder, 1);
    let note = |index: u32| Note { name: format!("token {index}").into(), value: Some(value(index)) };
    disk.replica().put_notes((0..300).map(note).collect()).unwrap();
    for keys in batches {
        write(disk.replica(), keys.clone());
        disk.replica().shrink_log().unwrap();
    }
    write(disk.replica(), 610..KEYS);
    disk
}

/// A killed cell's folder with a table of many keys, and a later one of few.
fn killed_folder(has_spares: bool) -> TempDir {
    let (folder, killed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = filled(folder.path(), &[0..600, 600..610]);
    while has_spares && disk.keep_spares() {}
    copy(folder.path(), killed.path());
    killed
}

fn store_file(folder: &Path, name: &str) -> PathBuf {
    let files = fs::read_dir(folder.join("store")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.to_string_lossy().contains(name)).max().unwrap()
}

/// Reads all as a cell would, starting again once it finds damage.
fn assert_whole(folder: &Path, case: &str) {
    for actor in 2..4 {
        let disk = open(folder, actor);
        let values: Result<Vec<_>, _> = (0..KEYS).map(|index| read(disk.replica(), index)).collect();
        match values.and_then(|values| Ok((values, disk.replica().notes(b"token", b"", usize::MAX)?.len()))) {
            Err(Refusal::Stopped(StorageError::Damaged(cause))) => disk.flag_damage(&cause).unwrap(),
            found => {
                assert!(
                    found == Ok(((0..KEYS).map(|index| Some(value(index))).collect(), 300)),
                    "{case}: {:?}",
                    found.err()
                );
                return assert_eq!((disk.replica().damaged().len(), disk.replica().loss()), (0, Ok(None)), "{case}");
            }
        }
    }
    panic!("{case}: the damage stays");
}

#[test]
fn a_flipped_bit_a_cut_end_or_a_removal_is_mended() {
    let sound = killed_folder(true);
    let targets = files(sound.path()).into_iter().map(|file| file.strip_prefix(sound.path()).unwrap().to_owned());
    // Large values and the log's last block have no second copy.
    let is_mendable = |file: &PathBuf| !file.starts_with("log") && file.extension().is_none_or(|it| it != "blob");
    for (file, seed) in targets.filter(is_mendable).flat_map(|file| (0..5).map(move |seed| (file.clone(), seed))) {
        let folder = tempfile::tempdir().unwrap();
        copy(sound.path(), folder.path());
        let (path, mut bytes) = (folder.path().join(&file), fs::read(sound.path().join(&file)).unwrap());
        let Some(at) = (xxh3_64_with_seed(file.as_os_str().as_encoded_bytes(), seed) as usize).checked_rem(bytes.len())
        else {
            continue;
        };
        match seed {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::write(path, &bytes[..at]).unwrap(),
            _ => {
                bytes[at] ^= 1 << seed;
                fs::write(path, bytes).unwrap();
            }
        }
        assert_whole(folder.path(), &format!("{file:?}, seed {seed}"));
    }
}

#[test]
fn a_manifest_record_that_the_power_tore_costs_nothing() {
    let (folder, killed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = filled(folder.path(), slice::from_ref(&(0..610)));
    copy(folder.path(), killed.path());
    let manifest = store_file(killed.path(), "MANIFEST");
    let synced_bytes = fs::read(&manifest).unwrap().len();
    // The flush has written its tables and its records, and the log is not trimmed yet.
    disk.replica().trim_log().unwrap();
    copy(&folder.path().join("store"), &killed.path().join("store"));
    let whole = fs::read(&manifest).unwrap();
    for start in (synced_bytes..whole.len()).step_by(97) {
        let (torn, mut bytes) = (tempfile::tempdir().unwrap(), whole.clone());
        copy(killed.path(), torn.path());
        bytes[start..whole.len().min(start + 200)].fill(0);
        fs::write(store_file(torn.path(), "MANIFEST"), bytes).unwrap();
        assert_whole(torn.path(), &format!("torn at {start}"));
        assert!(!files(torn.path()).iter().any(|file| file.to_string_lossy().contains("store.")), "it is no damage");
    }
}

#[test]
fn the_latest_manifest_is_found_without_its_name() {
    for name in [None, Some("MANIFEST-000999\n"), Some("MANIFEST"), Some("")] {
        let folder = killed_folder(false);
        let current = folder.path().join("store/CURRENT");
        name.map_or_else(|| fs::remove_file(&current), |name| fs::write(&current, name)).unwrap();
        assert_whole(folder.path(), &format!("{name:?}"));
    }
}

#[test]
fn tables_that_a_damaged_manifest_no_longer_lists_are_kept() {
    for is_cut_between_records in [false, true] {
        let folder = killed_folder(false);
        let tables = Vec::from_iter(
            files(folder.path()).into_iter().filter(|file| file.extension().is_some_and(|it| it == "sst")),
        );
        let manifest = store_file(folder.path(), "MANIFEST");
        let mut bytes = fs::read(&manifest).unwrap();
        let after = |start: &usize| {
            bytes.get(start + 4..start + 6).map(|it| start + 7 + usize::from(it[0]) + 256 * usize::from(it[1]))
        };
        let starts = Vec::from_iter(std::iter::successors(Some(0), after));
        let first_key = bytes.windows(4).position(|window| window == b"key ").unwrap();
        let start = starts[starts.partition_point(|start| *start < first_key) - 1];
        if is_cut_between_records {
            bytes.truncate(start)
        } else {
            bytes[start + 5] ^= 0x10
        }
        fs::write(manifest, bytes).unwrap();
        assert!(open(folder.path(), 2).replica().loss().unwrap().is_some());
        assert!(
            tables.iter().all(|table| folder.path().join("store.as-found").join(table.file_name().unwrap()).exists())
        );
        assert!(!files(&folder.path().join("log.damaged")).is_empty());
    }
}

#[test]
fn a_first_start_that_was_cut_off_is_no_damage() {
    for manifest in [None, Some([0; 40])] {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().join("store");
        fs::create_dir(&store).unwrap();
        fs::write(store.join("CURRENT"), "MANIFEST-000001\n").unwrap();
        manifest.inspect(|bytes| fs::write(store.join("MANIFEST-000001"), bytes).unwrap());
        assert!(open(folder.path(), 1).replica().damaged().is_empty());
    }
}

#[test]
fn a_row_that_passes_its_checksum_and_does_not_decode_stops_the_start() {
    let folder = killed_folder(false);
    let disk = open(folder.path(), 2);
    disk.replica().put_notes(vec![Note { name: "replica/damaged".into(), value: Some([255].into()) }]).unwrap();
    disk.replica().shrink_log().unwrap();
    drop(disk);
    let refusal = Disk::open(folder.path(), &Default::default(), &Default::default(), Actor(3)).err();
    assert!(matches!(refusal, Some(StorageError::Malformed(_))), "{refusal:?}");
    assert!(!folder.path().join("store.damaged").exists());
}

#[test]
fn the_manifest_that_each_flush_copies_stays_small() {
    let folder = tempfile::tempdir().unwrap();
    let disk = open(folder.path(), 1);
    let table_count = || {
        let files = fs::read_dir(folder.path().join("store")).unwrap().flatten();
        files.filter(|file| file.path().extension().is_some_and(|extension| extension == "sst")).count()
    };
    // A table's first and last keys stand in the manifest.
    for flush in 0..150 {
        let name = format!("{flush}{}", "z".repeat(8000));
        disk.replica().put_notes(vec![Note { name: format!("z{name}").into(), value: None }]).unwrap();
        disk.replica().trim_log().unwrap();
        // The manifest must list every live table, and other tests share the threads that compact those.
        let flushed_at = Instant::now();
        while table_count() > 5 {
            assert!(flushed_at.elapsed() < Duration::from_secs(300), "the tables are never compacted");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
    drop(disk);
    assert!(fs::metadata(store_file(folder.path(), "MANIFEST")).unwrap().len() < 512 << 10);
}
