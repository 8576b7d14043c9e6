//! Flipped bits in the store's files are found, never served, and cost little besides the data that they hit.

use std::fs;
use std::path::Path;

use cellmesh_crdt::{Border, Frame, Key, Now, Position, RING, Spans, Vector};
use cellmesh_disk::Disk;
use cellmesh_replica::{Access, Notes, Refusal, Replica, Source, StorageError};
use tempfile::TempDir;

use crate::support::{copy, files, key, open, read, value, write};

const STORED: u32 = 5000;
const KEYS: u32 = 5500;

/// A killed cell's folder, with most keys in the store and the rest only in the log.
fn killed_folder() -> TempDir {
    let (folder, killed) = (tempfile::tempdir().expect("a folder"), tempfile::tempdir().expect("a folder"));
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..STORED);
    disk.replica().prepare_log().expect("a spare is made");
    write(disk.replica(), 0..STORED);
    disk.replica().trim_log().expect("the log is trimmed");
    write(disk.replica(), STORED..KEYS);
    copy(folder.path(), killed.path());
    killed
}

/// Flips a bit in the largest file whose name has this in it, at a share of its length.
fn flip(folder: &Path, name: &str, percent: usize) {
    let named = files(&folder.join("store")).into_iter().filter(|file| file.to_string_lossy().contains(name));
    let file = named.max_by_key(|file| file.metadata().expect("it has a size").len()).expect("there is such a file");
    let mut bytes = fs::read(&file).expect("the file is read");
    let index = (bytes.len() - 1) * percent / 100;
    bytes[index] ^= 1;
    fs::write(file, bytes).expect("the file is written");
}

/// Reads every key as a cell would, starting again once it finds damage. Returns how many keys are lost.
fn lost_keys(folder: &Path) -> usize {
    let mut disk = open(folder, 2);
    let is_whole =
        |replica: &Replica, index| !replica.damaged().contains(&Border::before(Position::of(key(index).as_bytes())));
    let refusal = (0..KEYS)
        .filter(|index| is_whole(disk.replica(), *index))
        .filter_map(|index| read(disk.replica(), index).inspect(|found| assert_eq!(*found, Some(value(index)))).err())
        .find(|refusal| !matches!(refusal, Refusal::PayloadLost(_)));
    if let Some(refusal) = refusal {
        let Refusal::Stopped(StorageError::Damaged(cause)) = refusal else { panic!("{refusal}") };
        assert!(disk.replica().snapshot(&RING).is_err(), "damage could spread");
        disk.flag_damage(&cause).expect("the flag is written");
        drop(disk);
        disk = open(folder, 3);
    }
    let known = disk.replica().latest(&RING).0;
    let is_lost = |&index: &u32| {
        let is_known = !known.at(&Border::before(Position::of(key(index).as_bytes()))).is_empty();
        let found = match read(disk.replica(), index) {
            Err(Refusal::PayloadLost(_)) => {
                assert!(is_known && is_whole(disk.replica(), index), "a lost payload must cost no knowledge");
                return true;
            }
            found => found.expect("a salvaged store reads"),
        };
        assert_eq!(found, is_known.then(|| value(index)), "knowledge must be forgotten with the data");
        assert!(is_known || !is_whole(disk.replica(), index), "a lost key would be served");
        !is_known
    };
    (0..KEYS).filter(is_lost).count()
}

#[test]
fn a_damaged_block_costs_only_the_keys_around_it() {
    for percent in [0, 30, 60] {
        let folder = killed_folder();
        flip(folder.path(), ".sst", percent);
        let lost = lost_keys(folder.path());
        assert!((1..100).contains(&lost), "{lost} keys are lost");
    }
}

#[test]
fn a_damaged_payload_costs_one_key() {
    let folder = killed_folder();
    flip(folder.path(), ".blob", 50);
    assert_eq!(lost_keys(folder.path()), 1);
}

#[test]
fn a_damaged_payload_costs_one_key_if_much_of_its_file_is_garbage() {
    let folder = tempfile::tempdir().expect("a folder");
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..KEYS);
    disk.replica().trim_log().expect("the log is trimmed");
    drop(disk);
    // The damaged value is the only one of its file that is never written again.
    let blob = files(folder.path()).into_iter().find(|file| file.extension().is_some_and(|it| it == "blob"));
    let blob = blob.expect("there is a blob file");
    let mut bytes = fs::read(&blob).expect("the file is read");
    let at = bytes.windows(32).position(|found| *found == value(0)[800..832]).expect("the value is there");
    bytes[at] ^= 1;
    fs::write(blob, bytes).expect("the file is written");
    let disk = open(folder.path(), 5);
    // Compactions empty only the oldest quarter of the files.
    for fifth in 0..5 {
        write(disk.replica(), (fifth * KEYS / 5).max(1)..(fifth + 1) * KEYS / 5);
        disk.replica().trim_log().expect("the log is trimmed");
    }
    drop(disk);
    assert_eq!(lost_keys(folder.path()), 1);
}

/// A folder whose key `k` has two unsent members, of which `large` is damaged.
fn folder_with_a_damaged_member() -> TempDir {
    let folder = tempfile::tempdir().expect("a folder");
    let disk = open(folder.path(), 1);
    for (member, index) in [(b"large", 0), (b"small", 1)] {
        let put = |keys: &mut [&mut dyn Key], _: &mut Notes| keys[0].put(member, b"", 0, value(index));
        disk.replica().execute(&[b"k"], Access::Write, Now::default(), put).expect("the write is taken");
    }
    disk.replica().settle().and_then(|()| disk.replica().trim_log()).expect("the log is trimmed");
    disk.flag_damage("a flipped bit").expect("the flag is written");
    drop(disk);
    flip(folder.path(), ".blob", 50);
    folder
}

#[test]
fn a_damaged_payload_costs_no_other_member_of_its_key() {
    let folder = folder_with_a_damaged_member();
    let has_small = |keys: &mut [&mut dyn Key], _: &mut Notes| keys[0].unit(b"small").is_some();
    let read = open(folder.path(), 2).replica().execute(&[b"k"], Access::Read, Now::default(), has_small);
    assert!(read.expect("a salvaged store reads").value, "the sound member is gone");
}

#[test]
fn a_key_with_a_damaged_payload_stays_whole() {
    let folder = folder_with_a_damaged_member();
    let disk = open(folder.path(), 2);
    let replica = disk.replica();
    let has_arrived = |keys: &mut [&mut dyn Key], _: &mut Notes| {
        let dot = keys[0].unit(b"small").expect("the sound member is there").parts[0].versions[0].dot;
        keys[0].seen().has(dot)
    };
    let read = replica.execute(&[b"k"], Access::Read, Now::default(), has_arrived);
    assert!(read.expect("a salvaged store reads").value, "the key is still arriving");
}

#[test]
fn a_dropped_key_that_has_come_back_is_whole_after_an_accepted_loss_or_earlier_damage() {
    for has_earlier_damage in [false, true] {
        let folder = killed_folder();
        let damage = |actor, name| {
            let disk = open(folder.path(), actor);
            write(disk.replica(), 0..STORED);
            disk.replica().trim_log().expect("the log is trimmed");
            disk.flag_damage("a flipped bit").expect("the flag is written");
            let known = disk.replica().latest(&RING).0.most(&RING);
            drop(disk);
            flip(folder.path(), name, 50);
            (open(folder.path(), actor + 1), known)
        };
        if has_earlier_damage {
            let (disk, _) = damage(2, "MANIFEST");
            disk.replica().mark_refilled(&RING).and_then(|_| disk.replica().settle()).expect("the note is taken");
        }
        let (disk, known) = damage(4, ".sst");
        let (replica, spans) = (disk.replica(), disk.replica().damaged());
        if !has_earlier_damage {
            replica.accept_loss().expect("the note is taken");
        }
        replica.mark_regained().expect("the log takes notes");
        assert!(!spans.is_empty() && replica.damaged() == spans);
        for span in spans {
            let frame = Frame::rise(span, Vector::default(), known.clone());
            replica.accept(&frame, Source(1), Now::default()).expect("the frame merges");
        }
        replica.settle().and_then(|()| replica.mark_regained()).expect("the log takes notes");
        assert!(replica.damaged().is_empty(), "{has_earlier_damage}");
    }
}

#[test]
fn a_lost_payload_shuts_nothing_though_a_write_to_another_key_was_never_sent() {
    let (_folder, disk, _) = damaged_with_an_unsent_write(1, ".blob");
    assert!(disk.replica().damaged().is_empty() && disk.replica().lost_key_count() == 1);
}

/// A known bug: see `journal/bugs/vtools-9-an-unsent-write-keeps-a-lone-home-shut.md`.
#[test]
#[should_panic(expected = "it stays shut")]
fn a_damaged_block_that_has_come_back_is_whole_though_a_write_to_another_key_was_never_sent() {
    let (_folder, disk, sent) = damaged_with_an_unsent_write(STORED + 1, ".sst");
    assert!(!disk.replica().damaged().is_empty());
    for span in disk.replica().damaged() {
        let frame = Frame::rise(span, Vector::default(), sent.clone());
        disk.replica().accept(&frame, Source(1), Now::default()).expect("the frame merges");
    }
    disk.replica().settle().and_then(|()| disk.replica().mark_regained()).expect("the log takes notes");
    assert!(disk.replica().damaged().is_empty(), "it stays shut");
}

/// Also returns the writes that were sent.
fn damaged_with_an_unsent_write(sent_count: u32, file: &str) -> (TempDir, Disk, Vector) {
    let folder = tempfile::tempdir().expect("a folder");
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..sent_count);
    let sent = disk.replica().latest(&RING).0.most(&RING);
    write(disk.replica(), sent_count..sent_count + 1);
    disk.replica().trim_log().expect("the log is trimmed");
    disk.flag_damage("a flipped bit").expect("the flag is written");
    drop(disk);
    flip(folder.path(), file, 50);
    let disk = open(folder.path(), 2);
    (folder, disk, sent)
}

#[test]
fn a_missing_blob_file_costs_the_keys_that_had_a_value_in_it() {
    let folder = killed_folder();
    let blobs = files(folder.path()).into_iter().filter(|file| file.extension().is_some_and(|it| it == "blob"));
    blobs.for_each(|file| fs::remove_file(file).expect("the file is removed"));
    assert_eq!(lost_keys(folder.path()), STORED as usize / 10);
}

#[test]
fn a_store_that_cannot_be_opened_is_set_aside_and_nothing_is_served() {
    // The first start finds the log lacking only its first block, so it still gives the keys that this did not have.
    for (name, percent, lost) in [("MANIFEST", 10, STORED), (".sst", 100, KEYS)] {
        let folder = killed_folder();
        flip(folder.path(), name, percent);
        assert_eq!(lost_keys(folder.path()), lost as usize);
        assert_eq!(open(folder.path(), 4).replica().damaged(), Spans::from_iter([RING.clone()]));
        assert!(folder.path().join("store.damaged").is_dir());
    }
}

#[test]
fn a_store_that_has_lost_a_file_and_has_no_spare_is_set_aside() {
    for name in ["MANIFEST", ".sst"] {
        let folder = killed_folder();
        let lost = files(&folder.path().join("store")).into_iter().filter(|file| file.to_string_lossy().contains(name));
        lost.for_each(|file| fs::remove_file(file).expect("the file is removed"));
        assert_eq!(open(folder.path(), 2).replica().damaged(), Spans::from_iter([RING.clone()]), "{name}");
        assert!(files(&folder.path().join("store.damaged")).len() > 3, "{name}");
    }
}

#[test]
fn a_store_that_opens_without_its_last_flush_is_not_served() {
    let folder = tempfile::tempdir().expect("a folder");
    let disk = open(folder.path(), 1);
    write(disk.replica(), 0..STORED);
    disk.replica().shrink_log().expect("the log shrinks");
    drop(disk);
    let store_files = files(&folder.path().join("store"));
    let manifest = store_files.iter().find(|file| file.to_string_lossy().contains("MANIFEST")).expect("there is one");
    let bytes = fs::read(manifest).expect("the manifest is read");
    fs::write(manifest, &bytes[..bytes.len() - 20]).expect("the manifest is written");

    let disk = open(folder.path(), 2);
    assert_eq!(read(disk.replica(), 0), Ok(None), "the flush is still there");
    assert_eq!(disk.replica().damaged(), Spans::from_iter([RING.clone()]));
    disk.replica().mark_refilled(&RING).expect("the note is taken");
    disk.replica().settle().expect("the log syncs");
    drop(disk);
    assert!(open(folder.path(), 3).replica().damaged().is_empty());
}

#[test]
fn a_killed_cell_notices_that_its_last_block_is_gone() {
    let (folder, killed) = (tempfile::tempdir().expect("a folder"), tempfile::tempdir().expect("a folder"));
    let disk = open(folder.path(), 1);
    write(disk.replica(), 1..2);
    write(disk.replica(), 2..3);
    copy(folder.path(), killed.path());
    for segment in files(&killed.path().join("log")) {
        let mut bytes = fs::read(&segment).expect("the segment is read");
        // Each block here takes a page in the first half, and its twin one in the second.
        let half_bytes = bytes.len() / 2;
        for half in bytes.chunks_mut(half_bytes) {
            let last_used = half.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            half[last_used / 4096 * 4096..].fill(0);
        }
        fs::write(segment, bytes).expect("the segment is written");
    }

    let disk = open(killed.path(), 2);
    assert_eq!([1, 2].map(|index| read(disk.replica(), index)), [Ok(Some(value(1))), Ok(None)]);
    assert_eq!(disk.replica().damaged(), Spans::from_iter([RING.clone()]));
}

#[test]
fn a_torn_manifest_is_damage_in_a_checkpoint_but_not_after_a_first_start() -> std::io::Result<()> {
    for is_checkpoint in [true, false] {
        let folder = tempfile::tempdir()?;
        let (log, store) = (folder.path().join("log"), folder.path().join("store"));
        open(folder.path(), 1).replica().trim_log().expect("the store is flushed");
        fs::remove_file(folder.path().join("progress"))?;
        fs::remove_dir_all(&log)?;
        if !is_checkpoint {
            fs::create_dir(log)?;
        }
        let manifest = store.join(fs::read_to_string(store.join("CURRENT"))?.trim());
        fs::write(&manifest, [fs::read(&manifest)?, b"torn".to_vec()].concat())?;
        assert_eq!(open(folder.path(), 2).replica().damaged().is_empty(), !is_checkpoint);
    }
    Ok(())
}

/// The folder of a cell that was killed after it had merged all keys with their payloads stowed. The store has only those,
/// unless it was flushed. The name of their file comes with it.
fn killed_after_stowing(is_flushed: bool) -> (TempDir, String) {
    let [ship, folder] = [(); 2].map(|()| tempfile::tempdir().expect("a folder"));
    let (ship, home) = (open(ship.path(), 9), open(folder.path(), 1));
    write(ship.replica(), 0..KEYS);
    let records = ship.replica().history(1, usize::MAX).expect("history is whole");
    let frames = Vec::from_iter(records.iter().map(|it| Frame { swept: true, ..it.frame(it.span.clone()) }));
    let lot = home.replica().stow(&frames).expect("the disk works").expect("they are stowed");
    while home.replica().is_stowing() {
        std::thread::yield_now();
    }
    let tables = files(&folder.path().join("store")).into_iter().filter(|it| it.extension() == Some("sst".as_ref()));
    let table = tables.max_by_key(|file| file.metadata().expect("it has a size").len()).expect("they have a file");
    for frame in &frames {
        home.replica().accept(frame, Source(1), Now::default()).expect("the frame is merged");
    }
    drop(lot);
    if is_flushed { home.replica().trim_log() } else { home.replica().settle() }.expect("the disk works");
    (folder, table.file_name().expect("it has a name").to_string_lossy().into_owned())
}

#[test]
fn stowed_payloads_outlive_a_kill_and_damage_costs_only_their_block() {
    for is_flushed in [false, true] {
        assert_eq!(lost_keys(killed_after_stowing(is_flushed).0.path()), 0);
        let (folder, table) = killed_after_stowing(is_flushed);
        flip(folder.path(), &table, 40);
        let lost_count = lost_keys(folder.path());
        assert!((1..=3).contains(&lost_count), "{lost_count} are lost");
    }
}
