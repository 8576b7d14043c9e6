//! What a replica does with a frame, apart from the merge that the model checks.

use cellmesh_crdt::{Actor, Border, Dot, Frame, Key, Knowledge, Now, Position, RING, Spans, Vector};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Lsn, Origin, Refusal, Source, Verdict};

use crate::support::{Cell, NOW, tiny};

#[test]
fn a_frame_is_rejected_until_its_base_is_known_and_logged_once() {
    let (sender, receiver) = (Cell::new(1), Cell::new(2));
    sender.put("k", "", "first");
    sender.settle().unwrap();
    sender.put("k", "", "second");
    let frames = sender.frames();
    let start = receiver.appended();
    assert_eq!(receiver.merge(&frames[1]), Verdict::Rejected { known: Knowledge::default(), lsn: start });
    receiver.merge_all(&frames);
    receiver.merge_all(&frames);
    assert_eq!((receiver.show("k"), receiver.appended()), (vec!["=second".into()], Lsn(start.0 + 2)));
}

#[test]
fn a_frame_outside_the_accepted_spans_is_refused() {
    let (sender, receiver) = (Cell::new(1), Cell::new(2));
    sender.put("{tag}k", "", "v");
    receiver.set_accepted(Spans::from_iter([Border::around(Position::of_tag(b"tag"))]));
    assert_eq!(receiver.accept(&sender.frames()[0], Source(1), NOW), Err(Refusal::NotAccepted));
}

#[test]
fn the_pieces_of_a_frame_are_one_record_again() {
    let (sender, receiver) = (Cell::new(1), Cell::new(2));
    (0..50).for_each(|index| _ = sender.put(&format!("{{tag}}{index}"), "", "v"));
    let frames = sender.frames();
    let start = receiver.appended();
    receiver.merge_all(&frames);
    assert_eq!((receiver.appended(), receiver.frames()), (Lsn(start.0 + 6), frames.clone()));
    let origin = Origin::Frame { source: Source(1), upto: frames[0].upto.clone(), swept: false };
    assert_eq!(receiver.history(1, 1).unwrap()[0].origin, origin);
}

#[test]
fn hybrid_time_follows_a_near_clock_and_not_a_wild_one() {
    let (sender, receiver) = (Cell::new(1), Cell::new(2));
    sender.write("near", |key| key.put(b"", b"", NOW.unix_ms + 5000, "v".into()));
    sender.write("wild", |key| key.put(b"", b"", NOW.unix_ms + 60_001, "v".into()));
    receiver.merge_all(&sender.frames());
    assert_eq!(receiver.write("k", |key| key.hybrid_time_ms()).value, NOW.unix_ms + 5001);
}

#[test]
fn a_command_keeps_its_time_whatever_the_cell_writes_or_merges_while_it_runs() {
    let cell = Cell::new(1);
    for keys in [&[&b"k"[..]][..], &[b"k", b"other"]] {
        let before_ms = cell.write("k", |key| key.hybrid_time_ms()).value;
        let held = cell.execute(keys, Access::Write, NOW, |keys, _| {
            cell.pass_time(before_ms + 5000, NOW);
            Vec::from_iter(keys.iter_mut().map(|key| key.hybrid_time_ms()))
        });
        assert_eq!(held.unwrap().value, vec![before_ms; keys.len()]);
    }
}

#[test]
fn a_round_reaches_commands_by_frames_and_survives_a_restart() {
    let (sender, mut receiver) = (Cell::new(1), Cell::new(2));
    sender.open_round(&RING, 3).unwrap();
    receiver.merge_all(&sender.frames());
    assert_eq!([&sender, &receiver].map(|cell| cell.write("k", |key| key.round()).value), [3, 3]);
    receiver.write_log().unwrap();
    receiver.crash(0, 3);
    assert_eq!(receiver.write("k", |key| (key.round(), key.seen().get(Actor::ROUND))).value, (3, 3));
}

#[test]
fn history_says_when_it_no_longer_reaches() {
    let cell = Cell::open(MemoryDisk::default(), Config { history_bytes: 2000, ..tiny() }, 1);
    let start = cell.published().history.start;
    for _ in 0..20 {
        cell.put("k", "", "v");
        cell.settle().unwrap();
    }
    let history = cell.published().history;
    assert_eq!((history.end, cell.history(start, 1)), (start + 20, None));
    assert_eq!(cell.history(history.start, 100).unwrap().len() as u64, history.end - history.start);
}

#[test]
fn history_goes_on_from_a_snapshot() {
    let cell = Cell::new(1);
    cell.put("k", "", "before");
    cell.settle().unwrap();
    let snapshot = cell.snapshot(&RING).unwrap();
    cell.put("k", "", "after");
    cell.write_back().unwrap();
    let [record] = &cell.history(snapshot.history_position(), 10).unwrap()[..] else { panic!("not one record") };
    assert_eq!(snapshot.knowledge().least(&record.span), record.before);
}

/// A cell that has merged a sweep of 1,000 keys, and has not written back.
fn after_a_sweep(bundled_keys_min: usize) -> Cell {
    let config = Config { cache_bytes: 1 << 20, bundled_keys_min, ..tiny() };
    let (sender, receiver) = (Cell::new(1), Cell::open(MemoryDisk::default(), config, 2));
    (0..1000).for_each(|index| _ = sender.put(&index.to_string(), "", "v"));
    receiver.merge_all(&sender.frames().into_iter().map(|frame| Frame { swept: true, ..frame }).collect::<Vec<_>>());
    receiver
}

#[test]
fn swept_keys_leave_the_cache_once_they_are_stored() {
    for (bundled_keys_min, bytes) in [(usize::MAX, 200_000..1 << 20), (1, 20_000..60_000)] {
        let receiver = after_a_sweep(bundled_keys_min);
        assert!(bytes.contains(&receiver.cache_bytes()), "{}", receiver.cache_bytes());
        receiver.write_back().unwrap();
        assert_eq!((receiver.cache_bytes(), receiver.show("7")), (0, vec!["=v".into()]));
    }
}

#[test]
fn a_read_of_a_bundled_key_waits_until_its_merge_is_synced() {
    let receiver = after_a_sweep(1);
    let read = receiver.execute(&[b"7"], Access::Read, NOW, |keys, _| keys[0].unit(b"").is_some()).unwrap();
    assert!(read.value && read.lsn > receiver.synced());
}

#[test]
fn a_dropped_range_takes_its_bundled_keys_and_leaves_the_others() {
    let (receiver, middle) = (after_a_sweep(1), Position(u64::MAX / 3));
    receiver.set_served(Vec::new());
    receiver.drop_range(Position(0)..=middle, Vec::new()).and_then(|_| receiver.write_back()).unwrap();
    let left = receiver.scan_keys(Position(0)..=Position(u64::MAX), 2000).unwrap().keys;
    let kept = (0..1000).filter(|index: &u32| Position::of(index.to_string().as_bytes()) > middle);
    assert_eq!((left.len(), receiver.cache_bytes()), (kept.count(), 0));
}

#[test]
fn a_write_to_a_shattered_range_makes_one_record_until_the_next_write_back() {
    let (sender, receiver) = (Cell::new(1), Cell::new(2));
    let keys: Vec<_> = (0..100).map(|index| format!("{{tag}}{index}")).collect();
    keys.iter().for_each(|key| _ = sender.put(key, "", "v"));
    let frame = sender.frames().remove(0);
    for key in &keys {
        receiver.merge(&frame.within(&Border::around_key(Position::of(key.as_bytes()), key.as_bytes())).unwrap());
    }
    let merged = receiver.frames().len();
    receiver.put(&keys[0], "", "mine");
    assert_eq!(receiver.frames().len(), merged + 1);
    receiver.write_back().unwrap();
    assert_eq!((receiver.frames().len(), &*receiver.published().knowledge), (merged + 201, &receiver.latest(&RING).0));
    let relayed = Cell::new(3);
    relayed.merge_all(&receiver.frames());
    assert_eq!((relayed.show(&keys[0]), relayed.latest(&RING).0), (vec!["=mine".into()], receiver.latest(&RING).0));
}

#[test]
fn a_write_is_never_earlier_than_the_version_that_it_replaces() {
    let assign = |cell: &Cell, key: &str, unix_ms| {
        let write = |keys: &mut [&mut dyn Key]| {
            let time_ms = keys[0].hybrid_time_ms();
            keys[0].put(b"", b"", time_ms, "v".into());
        };
        cell.execute(&[key.as_bytes()], Access::Write, Now { unix_ms, ..NOW }, |keys, _| write(keys)).unwrap();
        let version = &cell.units(key)[0].parts[0].versions[0];
        (version.time_ms, version.dot)
    };
    let (other, cell, later_ms) = (Cell::new(2), Cell::new(1), NOW.unix_ms + 3_600_000);
    // Another thread read the clock earlier.
    assert!(assign(&cell, "k", NOW.unix_ms + 500) < assign(&cell, "k", NOW.unix_ms));
    cell.write("k", |key| key.clear());
    assert_eq!(assign(&cell, "k", NOW.unix_ms).0, NOW.unix_ms + 500);
    // The clock was far ahead, here or at another cell. That moves no other item.
    assert!(assign(&cell, "k", later_ms) < assign(&cell, "k", NOW.unix_ms));
    let theirs = assign(&other, "theirs", later_ms);
    cell.merge_all(&other.frames());
    assert!(theirs < assign(&cell, "theirs", NOW.unix_ms));
    assert_eq!(assign(&cell, "new", NOW.unix_ms).0, NOW.unix_ms);
}

#[test]
fn what_homes_have_of_dropped_ranges_is_kept_only_within_a_bound() {
    let (cell, held) = (Cell::new(1), Border::around(Position(0)..=Position(9)));
    cell.set_served(Vec::new());
    cell.set_accepted([held.clone()].into());
    let writes = |actor| Vector::from_iter([Dot { actor: Actor(actor), sequence: 1 }]);
    cell.note_homed_in(&held, &writes(2));
    for job in 10..5000 {
        let positions = Position(2 * job)..=Position(2 * job);
        let span = Border::around(positions.clone());
        cell.note_homed_in(&span, &writes(job));
        cell.drop_range(positions, Vec::new()).unwrap();
        cell.write_back().unwrap();
        assert!(cell.homed().covers(&span, &writes(job)) && cell.homed().covers(&held, &writes(2)), "job {job}");
    }
    assert!(cell.homed().memory_bytes() < 300 << 10 && cell.homed().stretch_count() < 4000);
}
