//! The journals of changes, against a scan of all rows and a record of all removals.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Blob, Border, Frame, KeyDelta, Knowledge, Position, RING, Removal, Spans, Vector};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Config, Difference, JournalLimits, Snapshot, StoredUnit};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Cell, tiny};

fn cell(actor: u64, journal: JournalLimits) -> Cell {
    Cell::open(MemoryDisk::default(), Config { journal, ..tiny() }, actor)
}

fn known(cell: &Cell) -> Knowledge {
    cell.latest(&RING).0
}

fn snapshot(cell: &Cell) -> Snapshot {
    cell.settle().expect("the log syncs");
    cell.snapshot(&RING).expect("the store is read")
}

/// All pages of the listing.
fn changed_keys(snapshot: &Snapshot, theirs: &Knowledge, keys_max: usize) -> (BTreeSet<Blob>, Spans) {
    let (mut keys, mut forgotten, mut rest) = (BTreeSet::new(), Spans::new(), RING.clone());
    while !rest.is_empty() {
        let page = snapshot.changed_keys(&rest, theirs, keys_max).expect("the store is read");
        keys.extend(page.keys.into_iter().map(|(_, key)| key));
        forgotten.extend(page.forgotten);
        rest.start = page.end;
    }
    (keys, forgotten)
}

fn change(cell: &Cell, random: &mut StdRng) {
    let key = format!("key-{}", random.random_range(0..40) * random.random_range(0..3));
    let unit = [random.random_range(0..12_u8)];
    cell.write(&key, |key| match random.random_range(0..20) {
        0 => key.clear(),
        1..6 => key.remove(&unit, b""),
        _ => key.put(&unit, b"", 0, "value".into()),
    });
}

/// Checks that the journals show every write and every removal that `theirs` lacks, or say that they cannot.
fn check(cell: &Cell, theirs: &Knowledge, removals: &[Removal], keys_max: usize) {
    let (snapshot, mut written, mut visited) = (snapshot(cell), BTreeSet::new(), BTreeSet::new());
    let scan = snapshot.scan(&RING, |stored| {
        written.extend(stored.is_beyond(&theirs.at(&stored.border())).then(|| (stored.border(), stored.key)));
        ControlFlow::Continue(())
    });
    scan.expect("the store is read");
    for (mut rest, base) in theirs.pieces(&RING) {
        while !rest.is_empty() {
            let difference = snapshot.difference(&rest, &base, 100 * keys_max).expect("the store is read");
            let scan = snapshot.scan_difference(&difference, |stored| {
                assert!(visited.insert((stored.border(), stored.key)), "a unit comes twice");
                ControlFlow::Continue(())
            });
            scan.expect("the store is read");
            let is_due = |it: &&Removal| it.meets(&difference.span) && difference.upto.has(it.dot) && !base.has(it.dot);
            for Removal { key, item, dot, .. } in removals.iter().filter(is_due) {
                let names =
                    |it: &Removal| (&it.key, &it.item, it.dot.actor) == (key, item, dot.actor) && it.dot >= *dot;
                assert!(difference.removals.forgotten.has(*dot) || difference.removals.named.iter().any(names));
            }
            rest.start = difference.span.end;
        }
    }
    assert_eq!(Vec::from_iter(written.difference(&visited)), [] as [&(Border, Blob); 0]);
    let (listed, forgotten) = changed_keys(&snapshot, theirs, keys_max);
    let is_due = |it: &&Removal| {
        let start = it.start();
        snapshot.knowledge().at(&start).has(it.dot) && !theirs.at(&start).has(it.dot) && !forgotten.contains(&start)
    };
    let mut due = written.iter().map(|(_, key)| key).chain(removals.iter().filter(is_due).map(|it| &it.key));
    assert_eq!(due.find(|key| !listed.contains(*key)), None);
}

#[test]
fn the_journals_hide_no_write_and_no_removal_whatever_their_limits() {
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let bytes_min = [0, 100, 1000, 1 << 20][seed as usize % 4];
        let limits = JournalLimits { bytes_min, leaf_bytes_max: random.random_range(20..400), pages_max: 4 };
        let (mut own, other) = (cell(1, limits), cell(2, limits));
        let (mut pasts, mut removals) = (vec![Knowledge::default()], Vec::new());
        for round in 0..30 {
            for cell in [&own, &other] {
                (0..random.random_range(0..20)).for_each(|_| change(cell, random));
            }
            let frames = other.frames();
            removals.extend(own.frames().iter().chain(&frames).flat_map(|frame| frame.removals.named.clone()));
            removals.sort();
            removals.dedup();
            if random.random_bool(0.5) {
                own.merge_all(&frames);
            }
            own.settle().expect("the log syncs");
            pasts.extend([known(&own), known(&other)]);
            if random.random_bool(0.2) {
                own.crash(random.random(), 10 + round);
            }
            check(&own, &pasts[random.random_range(0..pasts.len())], &removals, random.random_range(1..20));
            assert_eq!(own.journal_faults(), 0);
        }
    }
}

#[test]
fn a_journal_that_lacks_a_write_is_found_out_and_no_longer_trusted() {
    let (own, other) = (Cell::new(1), Cell::new(2));
    own.put("first", "", "value");
    other.merge_all(&own.frames());
    other.put("key", "theirs", "value");
    let before = known(&other);
    own.put("key", "own", "value");
    own.merge_all(&other.frames());
    planted::plant(Some(Bug::UnjournaledWrite));
    assert_eq!(changed_keys(&snapshot(&own), &before, 10).0.is_empty(), planted::ENABLED);
    planted::plant(None);
    for _ in 0..4 {
        own.put("later", "", "value");
        own.write_back().expect("the store is written");
    }
    assert_eq!(own.journal_faults(), u64::from(planted::ENABLED));
    assert_eq!(changed_keys(&snapshot(&own), &before, 10).0, ["key".into(), "later".into()].into());
}

/// Limits under which the share of the data is all that counts.
const SHARE_ALONE: JournalLimits = JournalLimits { bytes_min: 0, leaf_bytes_max: 1024, pages_max: 8 };

fn filled(count: usize) -> Cell {
    let cell = Cell::open(MemoryDisk::default(), Config { journal: SHARE_ALONE, ..Config::default() }, 1);
    for index in 0..count {
        cell.put(&format!("{{east}}:{index}"), "", "a value of some bytes");
        (index % 500 == 0).then(|| cell.write_back().expect("the store is written"));
    }
    cell
}

#[test]
fn few_changes_are_found_without_reading_the_rest_and_the_journals_stay_small() {
    let cell = filled(30_000);
    let before = known(&cell);
    (0..20).for_each(|index| _ = cell.put(&format!("{{east}}:{index}"), "", "new"));
    (20..40).for_each(|index| _ = cell.write(&format!("{{east}}:{index}"), |key| key.remove(b"", b"")));
    let snapshot = snapshot(&cell);
    let (keys, forgotten) = changed_keys(&snapshot, &before, 1000);
    assert_eq!(keys, (0..40).map(|index| format!("{{east}}:{index}").into()).collect());
    assert!(forgotten.is_empty());

    let (mut visited, mut rest) = (0, Border::around(Position::of_tag(b"east")));
    while !rest.is_empty() {
        let difference = snapshot.difference(&rest, &before.at(&rest.start), 1 << 20).expect("the store is read");
        let count = |_| {
            visited += 1;
            ControlFlow::Continue(())
        };
        snapshot.scan_difference(&difference, count).expect("the store is read");
        rest.start = difference.span.end;
    }
    assert!(visited < 25, "{visited} units were read");
    let stored_bytes = cell.bytes_in(Position(0)..=Position(u64::MAX));
    assert!(cell.journal_bytes() < stored_bytes / 20, "{} of {stored_bytes} bytes", cell.journal_bytes());
}

#[test]
fn the_journals_shrink_with_the_data_and_say_what_they_forgot() {
    let cell = filled(10_000);
    let before = known(&cell);
    for index in 0..10_000 {
        cell.write(&format!("{{east}}:{index}"), |key| key.remove(b"", b""));
        (index % 500 == 0).then(|| cell.write_back().expect("the store is written"));
    }
    // Each batch looks at one more leaf.
    for _ in 0..100 {
        cell.put("other", "", "value");
        cell.trim_log().expect("the store is flushed");
    }
    assert!(cell.journal_bytes() < 2000, "{} bytes", cell.journal_bytes());
    assert!(changed_keys(&snapshot(&cell), &before, 1000).1.contains(&Border::before(Position::of(b"{east}:7"))));
    assert_eq!(snapshot(&cell).difference(&RING, &Vector::default(), 1).map(|it| it.hides_removals()), Ok(false));
}

#[test]
fn a_large_tag_keeps_its_removals_at_a_new_home_however_much_is_removed_around_it() {
    let old = filled(10_000);
    let before = known(&old);
    old.write("{east}:7", |key| key.remove(b"", b""));
    for index in 0..10_000 {
        old.put(&format!("session:{index}"), "", "soon gone");
        old.write(&format!("session:{index}"), |key| key.remove(b"", b""));
        (index % 500 == 0).then(|| old.write_back().expect("the store is written"));
    }
    let new = Cell::open(MemoryDisk::default(), Config { journal: SHARE_ALONE, ..Config::default() }, 2);
    let (source, mut rest) = (snapshot(&old), RING.clone());
    while !rest.is_empty() {
        let Difference { span, base, upto, removals, .. } =
            source.difference(&rest, &Vector::default(), 1 << 20).expect("the store is read");
        let mut keys = Vec::new();
        let scan = source.scan(&span, |StoredUnit { position, key, unit, .. }| {
            keys.push(KeyDelta { position, key, whole: false, units: [unit].into() });
            ControlFlow::Continue(())
        });
        scan.expect("the store is read");
        rest.start = span.end.clone();
        new.merge(&Frame { span, base, upto, swept: true, keys, removals });
        new.trim_log().expect("the store is flushed");
    }
    let tag = Border::around(Position::of_tag(b"east"));
    for cell in [old, new] {
        let (keys, forgotten) = changed_keys(&snapshot(&cell), &before, 1000);
        assert_eq!((keys.contains(&Blob::from("{east}:7")), forgotten.overlaps(&tag)), (true, false));
        assert!(!forgotten.is_empty());
    }
}

#[test]
fn a_peer_whose_knowledge_changes_all_through_a_large_key_is_shown_each_change() {
    let (cell, member) = (Cell::open(MemoryDisk::default(), Config::default(), 1), |index: u32| index.to_be_bytes());
    let (position, mut theirs) = (Position::of(b"crew"), Knowledge::default());
    for index in 0..2000 {
        cell.write("crew", |key| key.put(&member(index * 7 % 2000), b"", 0, "value".into()));
        cell.write("crew", |key| key.remove(&member(index * 13 % 2000), b""));
        if index % 40 == 0 {
            let start = index * 3 % 2000;
            let span =
                Border::at(position, b"crew", &member(start))..Border::at(position, b"crew", &member(start + 37));
            theirs.set(span.clone(), known(&cell).at(&span.start));
        }
    }
    let removals = Vec::from_iter(cell.frames().into_iter().flat_map(|frame| frame.removals.named));
    check(&cell, &theirs, &removals, 300);
}

#[test]
fn a_backfill_marks_old_rows_and_its_blocks_outlast_a_drop_beside_them() {
    let old = Cell::open(MemoryDisk::default(), Config::default(), 1);
    (0..5000).for_each(|index| _ = old.put(&index.to_string(), "", "old"));
    old.raise_own_entry().expect("the log is written");
    let before = known(&old);
    old.put("7", "", "new");
    old.trim_log().expect("the store is flushed");
    old.disk.remove_journals();
    let cell = Cell::open(old.disk.clone(), Config { unwritten_bytes_max: 1 << 20, ..Config::default() }, 2);
    let steps = std::iter::repeat_with(|| cell.backfill().expect("the store is read")).take_while(|more| *more).count();
    assert_eq!(changed_keys(&snapshot(&cell), &before, 1000).0, [Blob::from("7")].into());
    assert!(steps > 3 && cell.swept_units() < 10, "{steps} steps, and {} units read", cell.swept_units());

    let blocks = || {
        let all = snapshot(&cell).blocks(&RING, usize::MAX).expect("the store is read");
        Vec::from_iter(all.into_iter().map(|block| (block.span, block.digest)))
    };
    let (earlier, dropped) = (blocks(), Position(1 << 62)..=Position(1 << 63));
    cell.set_served(Vec::new());
    cell.drop_range(dropped.clone(), Vec::new()).expect("the log is written");
    let (dropped, mut expected) = (Border::around(dropped), earlier);
    expected.retain(|(span, _)| !dropped.contains(&span.end));
    expected
        .iter_mut()
        .filter(|(span, _)| dropped.contains(&span.start))
        .for_each(|it| it.0.start = dropped.start.clone());
    assert_eq!(blocks(), expected);
    assert_eq!(snapshot(&cell).blocks_known().within(&dropped).stretch_count(), 0);
    assert_eq!(cell.journal_faults(), 0);
}
