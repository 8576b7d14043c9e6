//! Damage inside a large key costs the members that it hits, and the cell claims no write to those.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use cellmesh_crdt::{Blob, Border, Key, Now, Position, RING, Version};
use cellmesh_replica::{Access, Replica};

use crate::support::{EVERYWHERE, copy, files, open, value};

const KEY: &[u8] = b"cargo";
const STORED: u32 = 5000;
const MEMBERS: u32 = 5500;

/// Those that are only in the log lie all among the others.
fn name(member: u32) -> Vec<u8> {
    format!("crate {}", member * 7919 % MEMBERS).into()
}

fn with_key<T>(replica: &Replica, access: Access, work: impl FnOnce(&mut dyn Key) -> T) -> T {
    replica.execute(&[KEY], access, Now::default(), |keys, _| work(keys[0])).expect("the key is served").value
}

fn put(replica: &Replica, members: std::ops::Range<u32>) {
    members.for_each(|member| with_key(replica, Access::Write, |key| key.put(&name(member), b"", 0, value(member))));
    replica.settle().expect("the log syncs");
}

/// Flips a bit in this member's value, kills the cell, and returns the members that are lost after its repair.
fn lost_members(victim: u32) -> Vec<u32> {
    let (folder, killed) = (tempfile::tempdir().expect("a folder"), tempfile::tempdir().expect("a folder"));
    let disk = open(folder.path(), 1);
    put(disk.replica(), 0..STORED);
    disk.replica().trim_log().expect("the log is trimmed");
    put(disk.replica(), STORED..MEMBERS);
    disk.flag_damage("a flipped bit").expect("the flag is written");
    copy(folder.path(), killed.path());
    flip(killed.path(), &value(victim)[20..40]);

    let lost = lost_in(open(killed.path(), 2).replica());
    let disk = open(killed.path(), 3);
    assert_eq!(lost_in(disk.replica()), lost, "a restart has changed what is lost");
    for member in 0..MEMBERS {
        with_key(disk.replica(), Access::Write, |key| key.remove(&name(member), b""));
    }
    disk.replica().trim_log().expect("the log is trimmed");
    drop(disk);
    let left = open(killed.path(), 4).replica().scan_keys(EVERYWHERE, 10).expect("the store reads").keys;
    assert!(left.is_empty(), "the key's members were miscounted");
    lost
}

fn flip(folder: &Path, wanted: &[u8]) {
    let find = |file| {
        let bytes = fs::read(&file).expect("the file is read");
        bytes.windows(wanted.len()).position(|found| found == wanted).map(|at| (file, bytes, at))
    };
    let mut stored = files(&folder.join("store")).into_iter().filter(|file| !file.to_string_lossy().contains('@'));
    let (file, mut bytes, at) = stored.find_map(find).expect("the value is stored");
    bytes[at] ^= 1;
    fs::write(file, bytes).expect("the file is written");
}

fn lost_in(replica: &Replica) -> Vec<u32> {
    let (known, damaged) = (replica.latest(&RING).0, replica.damaged());
    let snapshot = replica.snapshot(&RING).expect("a salvaged store reads");
    assert_eq!(**snapshot.knowledge(), known, "links would claim other knowledge");
    let is_lost = |&member: &u32| {
        let border = Border::at(Position::of(KEY), KEY, &name(member));
        let is_known = !known.at(&border).is_empty();
        let read = |key: &mut dyn Key| key.unit(&name(member)).map(|unit| unit.parts[0].versions[0].clone());
        let found = with_key(replica, Access::Read, read);
        if found.as_ref().is_some_and(Version::is_lost) {
            assert!(is_known && damaged.is_empty(), "a lost payload must cost no knowledge");
            return true;
        }
        let found: Option<Blob> = found.map(|version| version.payload);
        assert_eq!(found, is_known.then(|| value(member)), "knowledge must be forgotten with the data");
        assert!(is_known || damaged.contains(&border), "a lost member would be served");
        !is_known
    };
    let (lost, mut swept) = (Vec::from_iter((0..MEMBERS).filter(is_lost)), 0);
    let count = |stored| {
        swept += snapshot.load(&stored, |_| true).expect("its payloads are there").parts.len();
        ControlFlow::Continue(())
    };
    snapshot.scan(&RING, count).expect("a salvaged store reads");
    assert_eq!(swept + lost.len() - replica.lost_key_count(), MEMBERS as usize);
    lost
}

#[test]
fn a_damaged_payload_costs_one_member() {
    for victim in [0, 10, 4990] {
        let lost = lost_members(victim);
        assert!(lost == [victim], "{} members are lost", lost.len());
    }
}

#[test]
fn a_damaged_block_costs_only_the_members_in_it() {
    // The first and the last name are among them.
    let stored = || (0..STORED).filter(|member| !member.is_multiple_of(10));
    for victim in [stored().min_by_key(|it| name(*it)), Some(1234), stored().max_by_key(|it| name(*it))] {
        let victim = victim.expect("there are members");
        let lost = lost_members(victim);
        assert!(lost.contains(&victim) && lost.len() < 300, "{} members are lost", lost.len());
    }
}

/// How many members are wrong after this harm to a large table of old ones, beside a sound table of later writes among them.
fn wrong_beside_later_writes(harm: impl Fn(&Path)) -> (usize, usize) {
    let folder = tempfile::tempdir().expect("a folder");
    let disk = open(folder.path(), 1);
    let old = |member: u32| Blob::from_iter((1..9).flat_map(|word| value(10 * (MEMBERS + member) + word).to_vec()));
    let (replica, is_later) = (disk.replica(), |member: &u32| member % 2 == 1);
    with_key(replica, Access::Write, |key| (0..MEMBERS).for_each(|member| key.put(&name(member), b"", 0, old(member))));
    replica.settle().and_then(|()| replica.trim_log()).expect("the log is trimmed");
    let later = (0..MEMBERS).filter(is_later);
    with_key(replica, Access::Write, |key| later.for_each(|member| key.put(&name(member), b"", 0, value(member))));
    replica.settle().and_then(|()| replica.shrink_log()).expect("the log shrinks");
    while disk.keep_spares() {}
    disk.flag_damage("a flipped bit").expect("the flag is written");
    drop(disk);
    flip(folder.path(), &old(0)[20..40]);
    harm(folder.path());

    let disk = open(folder.path(), 2);
    let is_wrong = |member: &u32| {
        let read = |key: &mut dyn Key| key.unit(&name(*member)).map(|unit| unit.parts[0].versions[0].payload.clone());
        with_key(disk.replica(), Access::Read, read)
            != Some(if is_later(member) { value(*member) } else { old(*member) })
    };
    let (later, old): (Vec<u32>, Vec<u32>) = (0..MEMBERS).filter(is_wrong).partition(is_later);
    assert_eq!(disk.replica().damaged().is_empty(), old.is_empty(), "a loss must be reported, and only a loss");
    (old.len(), later.len())
}

#[test]
fn a_damaged_block_of_a_large_table_is_mended_from_its_parity() {
    assert_eq!(wrong_beside_later_writes(|_| ()), (0, 0));
}

#[test]
fn the_spare_of_a_deleted_table_does_not_pass_for_a_repair() {
    let add_stale_spare = |folder: &Path| {
        let spares = crate::support::files(&folder.join("store/spares"));
        let of_table =
            spares.iter().filter_map(|path| Some((path.to_str()?.split_once(".sst@")?.1.parse::<u64>().ok()?, path)));
        let (length, path) = of_table.min().expect("a small table has a whole spare");
        fs::copy(path, path.with_file_name(format!("000001.sst@{length}"))).expect("it is copied");
    };
    assert_eq!(wrong_beside_later_writes(add_stale_spare), (0, 0));
}

/// A known bug: see `journal/bugs/vtools-6-damage-costs-a-whole-key.md`.
#[test]
#[should_panic(expected = "writes in a sound table are lost")]
fn a_block_that_is_lost_with_its_parity_costs_no_write_in_a_sound_table() {
    let remove_spares = |folder: &Path| fs::remove_dir_all(folder.join("store/spares")).expect("there are spares");
    assert_eq!(wrong_beside_later_writes(remove_spares).1, 0, "writes in a sound table are lost");
}
