//! Large payloads that reach the store ahead of their merge.

use std::sync::{Arc, Once};

use cellmesh_crdt::{Frame, Position, RING, Spans};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Config, Event, Lot};

use crate::support::{Cell, tiny};

const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

fn value(key: &str) -> String {
    key.repeat(900)
}

fn backlog() -> Vec<Frame> {
    let ship = Cell::new(1);
    KEYS.into_iter().for_each(|key| _ = ship.put(key, "", &value(key)));
    ship.frames().into_iter().map(|frame| Frame { swept: true, ..frame }).collect()
}

fn stow(home: &Cell, frames: &[Frame]) -> Lot {
    home.stow(frames).expect("the disk works").expect("they are worth stowing")
}

fn assert_has_backlog(home: &Cell) {
    KEYS.into_iter().for_each(|key| assert_eq!(home.show(key), [format!("={}", value(key))]));
}

/// Once the store has ended the lots that are no longer used.
fn payload_count(home: &Cell) -> usize {
    home.put("other", "", "");
    home.write_back().expect("the store takes it");
    home.disk.payload_count()
}

#[test]
fn stowed_payloads_are_not_logged_and_outlive_any_loss_of_power() {
    let logged_bytes = |home: &Cell| home.disk.log_writes().iter().map(|(_, part)| part.len()).sum::<usize>();
    let (frames, by_log) = (backlog(), Cell::new(2));
    by_log.merge_all(&frames);
    by_log.write_log().unwrap();
    for seed in 0..20 {
        let mut home = Cell::new(2);
        let lot = stow(&home, &frames);
        home.merge_all(&frames);
        drop(lot);
        home.write_log().unwrap();
        assert!(logged_bytes(&home) < logged_bytes(&by_log) / 3);
        (seed % 2 == 0).then(|| home.write_back().unwrap());
        for actor in [3, 4] {
            home.crash(seed + actor, actor);
            assert_has_backlog(&home);
            assert_eq!((home.lost_key_count(), payload_count(&home)), (0, KEYS.len()));
        }
    }
}

#[test]
fn a_lot_that_is_never_merged_shows_nothing_and_leaves_nothing() {
    for crashes in [false, true] {
        let mut home = Cell::new(2);
        let lot = stow(&home, &backlog());
        assert_eq!((home.show("a"), payload_count(&home)), (vec![], KEYS.len()));
        crashes.then(|| home.crash(1, 3));
        drop(lot);
        assert_eq!(payload_count(&home), 0);
        assert_eq!(home.notes(b"replica/stowed/", b"", 1), Ok(vec![]));
    }
}

#[test]
fn a_lot_that_is_given_up_while_it_is_written_leaves_nothing() {
    let (frames, mut home) = (backlog(), Cell::new(2));
    home.disk.hold_reads();
    assert!(stow(&home, &frames).is_being_written());
    home.merge_all(&frames);
    assert_eq!((payload_count(&home), home.disk.hold_reads()), (KEYS.len(), 1));
    assert_eq!((home.disk.payload_count(), payload_count(&home)), (2 * KEYS.len(), KEYS.len()));
    home.crash(1, 3);
    assert_has_backlog(&home);
}

#[test]
fn a_lot_hides_no_write_that_is_made_before_its_merge() {
    let (frames, mut home) = (backlog(), Cell::new(2));
    let lot = stow(&home, &frames);
    home.put("a", "", "a concurrent value");
    home.write_back().unwrap();
    home.merge_all(&frames);
    drop(lot);
    home.put("b", "", "a later value");
    home.write("c", |key| key.clear());
    for actor in [3, 4] {
        assert_eq!(home.show("a"), [format!("={}", value("a")), "=a concurrent value".to_owned()]);
        assert_eq!((home.show("b"), home.show("c")), (vec!["=a later value".to_owned()], vec![]));
        assert_eq!(payload_count(&home), KEYS.len());
        home.crash(actor, actor);
    }
}

#[test]
fn no_payload_is_adopted_that_a_drop_or_its_replay_would_delete() {
    let (frames, mut home) = (backlog(), Cell::new(2));
    let lot = stow(&home, &frames);
    home.set_served(Vec::new());
    home.drop_range(Position(0)..=Position(u64::MAX), Vec::new()).unwrap();
    home.write_back().unwrap();
    assert!(home.stow(&frames).unwrap().is_none());
    home.set_accepted(Spans::from_iter([RING.clone()]));
    home.merge_all(&frames);
    drop(lot);
    home.write_log().unwrap();
    home.crash(1, 3);
    assert_has_backlog(&home);

    let home = Cell::new(2);
    home.set_served(Vec::new());
    home.drop_range(Position(0)..=Position(u64::MAX), Vec::new()).unwrap();
    home.trim_log().unwrap();
    stow(&home, &frames);
}

#[test]
fn a_stowed_payload_that_damage_takes_before_the_replay_is_listed_as_lost() {
    let (frames, home) = (backlog(), Cell::new(2));
    let _lot = stow(&home, &frames);
    home.merge_all(&frames);
    home.write_log().unwrap();
    let salvaged = Cell::open(home.disk.without_payloads(|_| true).unwrap(), tiny(), 3);
    assert_eq!(salvaged.lost_key_count(), KEYS.len());
}

#[test]
fn history_that_is_read_back_from_the_log_has_the_stowed_payloads() {
    let (frames, home) = (backlog(), Cell::open(MemoryDisk::default(), Config { history_bytes: 1, ..tiny() }, 2));
    let _lot = stow(&home, &frames);
    home.merge_all(&frames);
    home.settle().unwrap();
    home.disk.set_fault(Fault::Full);
    home.snapshot(&RING).unwrap();
    home.disk.set_fault(Fault::None);
    let other = Cell::new(3);
    other.merge_all(&home.frames());
    assert_has_backlog(&other);
}

#[test]
fn another_link_adopts_no_payload_before_the_store_has_it() {
    let (frames, home, merged) = (backlog(), Arc::new(Cell::new(2)), Arc::new(Once::new()));
    let (own, same_frames, once) = (Arc::downgrade(&home), frames.clone(), merged.clone());
    // The lot's note is synced after its file is written, and before that is ingested.
    home.observe(move |event| {
        if let (Event::Synced(_), Some(home)) = (event, own.upgrade()) {
            once.call_once(|| {
                home.merge_all(&same_frames);
                assert_has_backlog(&home);
            });
        }
    });
    drop(stow(&home, &frames));
    assert!(merged.is_completed());
    assert_eq!(payload_count(&home), KEYS.len());
    assert_has_backlog(&home);
}

#[test]
fn the_replay_of_a_short_log_keeps_no_more_stowed_payloads_in_memory_than_may_be_unwritten() {
    const UNWRITTEN_BYTES: usize = 200_000;
    let config = Config { unwritten_bytes_max: UNWRITTEN_BYTES, bundled_keys_min: 1, ..Config::default() };
    let (ship, mut home) = (Cell::new(1), Cell::open(MemoryDisk::default(), config, 2));
    let value = |index: usize| format!("{index:05}").repeat(10_000);
    for index in 0..40 {
        ship.put(&index.to_string(), "", &value(index));
        let frames = [Frame { swept: true, ..ship.frames().pop().unwrap() }];
        let _lot = stow(&home, &frames);
        home.merge_all(&frames);
        home.settle().unwrap();
    }
    for seed in 0..4 {
        home.crash(seed, 3 + seed);
        assert!(home.disk.largest_batch_bytes() <= UNWRITTEN_BYTES);
        (0..40).for_each(|index| assert_eq!(home.show(&index.to_string()), [format!("={}", value(index))]));
        assert_eq!(home.disk.payload_count(), 40);
    }
}
