//! Torn writes, full and failing disks, and damage.

use cellmesh_crdt::{Actor, Border, Dot, Frame, KeyDelta, Now, Position, RING, Removals, Span, Spans, Vector};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Access, Config, Refusal, Source, StorageError, TokenId};

use crate::support::{Cell, tiny};

#[test]
fn a_failed_sync_stops_writes_and_a_torn_block_is_all_or_nothing() {
    let long = "v".repeat(2000);
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..40 {
        let mut cell = Cell::new(1);
        cell.put("saved", "", "v");
        cell.write_log().unwrap();
        let saved = cell.synced();
        cell.put("first", "", &long);
        cell.put("second", "", &long);
        cell.disk.set_fault(Fault::FailingSync);
        assert!(matches!(cell.write_log(), Err(Refusal::Stopped(StorageError::Failed(_)))));
        cell.disk.set_fault(Fault::None);
        assert!(matches!(cell.write_log(), Err(Refusal::Stopped(_))), "a second sync would pass without the bytes");
        assert!(matches!(cell.try_write("k", |key| key.clear()), Err(Refusal::Stopped(_))));
        assert_eq!((cell.show("saved"), cell.synced()), (vec!["=v".into()], saved));

        cell.crash(seed, 2);
        cell.put("later", "", "v");
        cell.write_log().unwrap();
        cell.crash(seed, 3);
        outcomes.insert(["saved", "first", "second", "later"].map(|key| cell.show(key).len()));
    }
    assert_eq!(Vec::from_iter(outcomes), [[1, 0, 0, 1], [1, 1, 1, 1]]);
}

#[test]
fn a_cell_whose_sync_has_failed_still_tells_of_every_write_that_it_has_answered() {
    let cell = Cell::new(1);
    let answered = cell.put("answered", "", "v");
    cell.write_log().unwrap();
    cell.put("unanswered", "", "v");
    cell.disk.set_fault(Fault::FailingSync);
    assert!(matches!(cell.write_log(), Err(Refusal::Stopped(_))));
    let (known, lsn) = cell.latest(&RING);
    assert_eq!((Vec::from_iter(known.most(&RING).dots()), lsn), (Vec::from_iter(answered.dot), cell.synced()));
}

#[test]
fn a_full_disk_refuses_writes_and_serves_reads_also_after_a_restart() {
    let mut cell = Cell::new(1);
    cell.put("saved", "", "v");
    cell.write_log().unwrap();
    cell.disk.set_fault(Fault::Full);
    for actor in [2, 3] {
        assert_eq!(cell.prepare_log(), Err(Refusal::DiskFull));
        assert_eq!(cell.try_write("k", |key| key.clear()).unwrap_err(), Refusal::DiskFull);
        assert_eq!(cell.show("saved"), ["=v"]);
        cell.crash(0, actor);
    }
    cell.disk.set_fault(Fault::None);
    cell.prepare_log().unwrap();
    cell.put("k", "", "v");
}

#[test]
fn a_write_that_meets_a_full_disk_is_saved_once_there_is_room() {
    let mut cell = Cell::new(1);
    let lsn = cell.put("k", "", &"v".repeat(5000)).lsn;
    cell.disk.set_fault(Fault::Full);
    assert_eq!((cell.write_log(), cell.write_back()), (Err(Refusal::DiskFull), Err(Refusal::DiskFull)));
    assert!(cell.synced() < lsn);
    cell.disk.set_fault(Fault::None);
    cell.prepare_log().unwrap();
    assert!(cell.synced() >= lsn && cell.health().is_ok());
    cell.crash(0, 2);
    assert_eq!(cell.show("k").len(), 1);
}

#[test]
fn a_disk_that_was_full_frees_its_log_before_it_takes_writes_again() {
    let cell = Cell::new(1);
    while !cell.is_trim_due() {
        cell.put("k", "", &"v".repeat(1000));
        cell.write_back().unwrap();
        cell.prepare_log().unwrap();
    }
    cell.disk.set_fault(Fault::Full);
    assert_eq!(cell.prepare_log(), Err(Refusal::DiskFull));
    cell.disk.set_fault(Fault::None);
    cell.prepare_log().unwrap();
    assert!(cell.health().is_ok() && !cell.is_trim_due());
}

/// Flips the same bit in a block of up to 512 bytes and in its twin. The offset counts only the first of each pair.
fn damage_both_copies(cell: &Cell, offset: usize) {
    [0, 512].into_iter().for_each(|twin| cell.disk.damage_log(offset + offset / 512 * 512 + twin));
}

#[test]
fn a_bad_block_costs_nothing_even_if_it_is_large_or_the_last_before_power_fails() {
    for (value_bytes, step) in [(300, 7), (40_000, 997), (200_000, 9973)] {
        for offset in (0..8 * value_bytes).step_by(step) {
            let mut cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
            for index in 0..4 {
                cell.put(&index.to_string(), "", &"v".repeat(value_bytes));
                cell.write_log().unwrap();
            }
            cell.disk.crash(offset as u64);
            cell.disk.damage_log(offset + offset / 3);
            cell = Cell::open(cell.disk.clone(), Config::default(), 2);
            assert!((0..4).all(|index| cell.show(&index.to_string()).len() == 1), "offset {offset}");
            assert_eq!((cell.damaged().len(), cell.loss()), (0, Ok(None)), "offset {offset}");
        }
    }
}

#[test]
fn damage_to_both_copies_of_a_block_costs_no_later_write() {
    let mut cell = Cell::unrepeated(1);
    for key in ["damaged", "sound"] {
        cell.put(key, "", &"v".repeat(300));
        cell.write_log().unwrap();
    }
    damage_both_copies(&cell, 100);
    cell = Cell::open(cell.disk.clone(), tiny(), 2);
    assert_eq!(cell.show("sound").len(), 1, "the sound write is lost");
}

/// All that a cell has, as a sweep for a peer that has nothing would send it.
fn whole_state(cell: &Cell) -> Vec<Frame> {
    cell.settle().expect("the log syncs");
    let (position, key) = (Position::of(b"k"), "k".into());
    let keys = [KeyDelta { position, key, whole: true, units: cell.units("k").into() }];
    let frame = |(span, upto): (&Span, &Vector)| Frame {
        swept: true,
        keys: KeyDelta::all_within(&keys, span).collect(),
        removals: Removals::unknown(upto),
        ..Frame::rise(span.clone(), Vector::default(), upto.clone())
    };
    cell.latest(&RING).0.iter().map(frame).collect()
}

/// Here the later write builds on the lost one, so it cannot be replayed.
#[test]
fn a_lost_block_that_was_handed_over_removes_nothing_elsewhere_and_brings_nothing_back() {
    let (mut cell, peer) = (Cell::unrepeated(1), Cell::new(2));
    for part in ["lost", "later"] {
        cell.write("k", |key| key.put(b"", part.as_bytes(), 0, part.repeat(60).as_str().into()));
        cell.write_log().unwrap();
    }
    cell.disk.set_fault(Fault::FailingSync);
    peer.merge_all(&cell.frames());
    peer.write("k", |key| key.remove(b"", b"later"));
    cell.disk.set_fault(Fault::None);
    damage_both_copies(&cell, 100);
    cell = Cell::open(cell.disk.clone(), tiny(), 3);
    assert!(!cell.damaged().is_empty());

    peer.merge_all(&whole_state(&cell));
    cell.merge_all(&whole_state(&peer));
    let parts =
        |cell: &Cell| Vec::from_iter(cell.units("k").into_iter().flat_map(|unit| unit.parts).map(|part| part.name));
    assert_eq!([parts(&cell), parts(&peer)], [["lost".into()], ["lost".into()]]);
}

#[test]
fn a_flipped_bit_in_the_log_is_never_taken_for_its_end() {
    let mut reported = 0;
    for offset in (0..10 * 512).step_by(7) {
        let mut cell = Cell::unrepeated(1);
        for index in 0..10 {
            cell.put(&index.to_string(), "", &"v".repeat(300));
            cell.write_log().unwrap();
        }
        // The cut of a write-back follows the last write, and shows that it was synced.
        cell.write_back().unwrap();
        damage_both_copies(&cell, offset);
        for actor in [2, 3] {
            cell = Cell::open(cell.disk.clone(), tiny(), actor);
            let is_kept = |index: &usize| cell.show(&index.to_string()) == [format!("={}", "v".repeat(300))];
            let lost = Vec::from_iter((0..10).filter(|index| !is_kept(index)));
            assert!(lost.is_empty() || lost == [offset / 512], "{lost:?} are lost to damage at {offset}");
            for index in 0..10 {
                let at = Border::before(Position::of(index.to_string().as_bytes()));
                let is_known = cell.latest(&RING).0.at(&at).get(Actor(1)) > index as u64;
                assert_eq!([!cell.damaged().contains(&at), is_known], [is_kept(&index); 2], "offset {offset}");
            }
            reported += lost.len();
        }
    }
    assert!(reported > 1000, "only {reported} flips hit a block");
}

#[test]
fn damage_to_the_last_block_is_not_taken_for_a_torn_write() {
    for (offset, loses_power) in (512..512 + 300).step_by(3).flat_map(|offset| [(offset, false), (offset, true)]) {
        let mut cell = Cell::unrepeated(1);
        for key in ["first", "last"] {
            cell.put(key, "", &"v".repeat(300));
            cell.write_log().unwrap();
        }
        if loses_power {
            cell.disk.crash(offset as u64);
        }
        damage_both_copies(&cell, offset);
        cell = Cell::open(cell.disk.clone(), tiny(), 2);
        assert_eq!(["first", "last"].map(|key| cell.show(key).len()), [1, 0]);
        assert_eq!(cell.damaged(), Spans::from_iter([RING.clone()]), "offset {offset}");

        cell.mark_refilled(&RING).unwrap();
        cell.write_log().unwrap();
        cell.crash(offset as u64, 3);
        assert!(cell.damaged().is_empty(), "the same damage was found twice");
    }
}

#[test]
fn a_refilled_span_stays_refilled() {
    let disk = MemoryDisk::default();
    cellmesh_replica::mark_all_damaged(&disk).unwrap();
    let mut cell = Cell::open(disk, tiny(), 1);
    let middle = Border::before(Position(1 << 63));
    cell.mark_refilled(&(RING.start.clone()..middle.clone())).unwrap();
    cell.write_log().unwrap();
    cell.crash(0, 2);
    assert_eq!(Vec::from_iter(cell.damaged()), [middle..Border::End]);
}

#[test]
fn a_frame_is_put_off_while_the_disk_is_too_far_behind_to_settle_a_repeat_in_it() {
    let cell = Cell::open(MemoryDisk::default(), Config { unwritten_bytes_max: 1 << 20, ..Config::default() }, 1);
    let (other, now) = (Cell::open(MemoryDisk::default(), Config::default(), 2), Now::default());
    cell.settle_repeats_with(|_, _| {});
    for key in 0..40 {
        other.put(&key.to_string(), "", &"v".repeat(100_000));
        other.settle().unwrap();
    }
    assert!(other.frames().iter().any(|frame| cell.accept(frame, Source(1), now).is_err()));
    for _ in 0..2 {
        let ran = cell.execute(&[b"k"], Access::Write, now, |keys, notes| {
            keys[0].put(b"", b"", 1, "1".into());
            notes.put_receipt(TokenId::new(&"cell".into(), None, b"t"), Vec::new());
        });
        ran.unwrap();
    }
    let frame = Frame::rise(RING.clone(), Vector::default(), Vector::from_iter([Dot { actor: Actor(3), sequence: 1 }]));
    assert_eq!(cell.accept_for_client(&frame, Source(1), now).err(), Some(Refusal::Busy));
    cell.write_back().unwrap();
    assert!(cell.accept_for_client(&frame, Source(1), now).is_ok());
}
