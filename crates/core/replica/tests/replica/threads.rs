//! Commands, merges and every step at once, on real threads.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cellmesh_crdt::{Actor, Frame, Key, Position, RING, Unit};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config};

use crate::support::{Cell, NOW, frame_of, tiny};

const WRITERS: u64 = 3;
const WRITES: u64 = 3000;

fn count(unit: &Unit) -> u64 {
    let versions = unit.parts.iter().flat_map(|part| &part.versions);
    versions.map(|version| u64::from_le_bytes((*version.payload).try_into().expect("a count is 8 bytes"))).sum()
}

/// Adds one to the actor's own part of a unit.
fn increment(key: &mut dyn Key, unit: &[u8]) {
    let part = key.actor().0.to_le_bytes();
    let own = key.unit(unit).and_then(|unit| unit.versions(&part).first().cloned());
    let own = own.map_or(0, |version| u64::from_le_bytes((*version.payload).try_into().expect("a count is 8 bytes")));
    key.put(unit, &part, 0, (own + 1).to_le_bytes().into());
}

fn total(cell: &Cell) -> u64 {
    (0..7).flat_map(|key| cell.units(&key.to_string())).map(|unit| count(&unit)).sum()
}

/// Each write adds one, so a consistent snapshot holds as many as its knowledge says.
fn check_snapshot(cell: &Cell, actor: Actor) {
    let snapshot = cell.snapshot(&RING).expect("a snapshot is made");
    let mut stored = 0;
    let scanned = snapshot.scan(&RING, |unit| {
        stored += count(&snapshot.load(&unit, |part| *part.name == actor.0.to_le_bytes()).expect("payloads load"));
        ControlFlow::Continue(())
    });
    let known = snapshot.knowledge().iter().map(|(_, vector)| vector.get(actor)).max();
    assert_eq!((scanned, stored), (Ok(()), known.unwrap_or(0)));
}

/// Merges the history from this position on, and returns where it ends.
fn relay(from: &Cell, to: &Cell, position: u64) -> u64 {
    from.settle().expect("the log syncs");
    let records = from.history(position, usize::MAX).expect("history is whole");
    to.merge_all(&records.iter().map(|record| frame_of(record)).collect::<Vec<_>>());
    position + records.len() as u64
}

#[test]
fn no_increment_is_lost_or_doubled() {
    let mut cells = [Cell::new(1), Cell::new(2)];
    let done = AtomicBool::new(false);
    let until_done = |step: &mut dyn FnMut()| {
        while !done.load(Ordering::Relaxed) {
            step();
            std::thread::yield_now();
        }
    };
    std::thread::scope(|scope| {
        let mut writers = Vec::new();
        for (cell, other) in [(&cells[0], &cells[1]), (&cells[1], &cells[0])] {
            let write =
                |index: u64| _ = cell.write(&(index % 7).to_string(), |key| increment(key, &[(index % 5) as u8]));
            writers.extend((0..WRITERS).map(|_| scope.spawn(move || (0..WRITES).for_each(write))));
            scope.spawn(|| until_done(&mut || check_snapshot(cell, cell.actor())));
            scope.spawn(|| until_done(&mut || cell.prepare_log().and_then(|()| cell.trim_log()).unwrap()));
            // Two relays send the same frames, so their merges overlap.
            for mut position in [1, 1] {
                scope.spawn(move || until_done(&mut || position = relay(cell, other, position)));
            }
        }
        let ended: Vec<_> = writers.into_iter().map(|writer| writer.join()).collect();
        done.store(true, Ordering::Relaxed);
        assert!(ended.iter().all(Result::is_ok));
    });
    relay(&cells[0], &cells[1], 1);
    relay(&cells[1], &cells[0], 1);
    for cell in &mut cells {
        cell.write_log().unwrap();
        assert_eq!(total(cell), 2 * WRITERS * WRITES);
        cell.crash(1, 9);
        assert_eq!(total(cell), 2 * WRITERS * WRITES);
    }
}

#[test]
fn work_on_a_heavy_key_holds_up_no_other_key() {
    let cell = Cell::new(1);
    cell.write("heavy", |key| (0..5000_u16).for_each(|part| key.put(b"", &part.to_be_bytes(), 0, "v".into())));
    // There are two ordinary shards, so half of these were in the heavy key's.
    let write_others = || (0..20).for_each(|key| _ = cell.put(&key.to_string(), "", "v"));
    cell.write("heavy", |_| std::thread::scope(|scope| _ = scope.spawn(write_others)));
    cell.write_back().unwrap();
    assert_eq!((cell.show("heavy").len(), cell.show("7").len()), (5000, 1));
}

#[test]
fn figures_do_not_wait_for_a_long_command() {
    let cell = std::sync::Arc::new(Cell::new(1));
    cell.put("k", "", "v");
    let before = cell.use_count();
    cell.write("k", |_| {
        let (sender, figures) = std::sync::mpsc::channel();
        let replica = cell.clone();
        std::thread::spawn(move || sender.send((replica.use_count(), replica.hot_keys(NOW), replica.take_heat())));
        let (uses, ..) = figures.recv_timeout(std::time::Duration::from_secs(60)).expect("they came meanwhile");
        assert_eq!(uses, before);
    });
}

/// A known bug: see `journal/bugs/guards-3-one-slow-read.md`.
#[test]
#[should_panic(expected = "another key waited for the long command")]
fn a_long_command_holds_up_only_its_own_key() {
    let cell = std::sync::Arc::new(Cell::new(1));
    let has_ended = cell.write("k", |_| {
        let (sender, ended) = std::sync::mpsc::channel();
        let others = cell.clone();
        std::thread::spawn(move || {
            sender.send((0..100).map(|key| others.units(&key.to_string()).len()).sum::<usize>())
        });
        ended.recv_timeout(std::time::Duration::from_secs(3)).is_ok()
    });
    assert!(has_ended.value, "another key waited for the long command");
}

/// A known bug: see `journal/bugs/moves-3-a-depot-stalls-while-slots-arrive.md`.
#[test]
#[should_panic(expected = "the view waited for the long command")]
fn a_long_command_holds_up_no_view_of_other_keys() {
    let cell = std::sync::Arc::new(Cell::new(1));
    let has_ended = cell.write("k", |_| {
        let ((sender, ended), viewed, at) = (std::sync::mpsc::channel(), cell.clone(), Position::of(b"other"));
        std::thread::spawn(move || sender.send(viewed.index_view(b"", at..=at, |_, _| true).is_ok()));
        ended.recv_timeout(std::time::Duration::from_secs(3)).is_ok()
    });
    assert!(has_ended.value, "the view waited for the long command");
}

#[test]
fn a_merge_past_the_cache_hides_no_write_that_is_made_beside_it() {
    const KEYS: u64 = 40;
    const ROUNDS: u64 = 400;
    let (sender, receiver, done) = (Cell::new(1), &Cell::new(2), &AtomicBool::new(false));
    let add_one = |cell: &Cell, key: u64| _ = cell.write(&(key % KEYS).to_string(), |key| increment(key, b""));
    let written = std::thread::scope(|scope| {
        let steps =
            || (0..u64::MAX).take_while(|_| !done.load(Ordering::Relaxed)).inspect(|_| std::thread::yield_now());
        scope.spawn(move || steps().for_each(|_| _ = receiver.prepare_log().and_then(|()| receiver.trim_log())));
        let writer = scope.spawn(move || steps().map(|step| add_one(receiver, step * 7)).count());
        let mut position = 1;
        for _ in 0..ROUNDS {
            (0..KEYS).for_each(|key| add_one(&sender, key));
            sender.prepare_log().and_then(|()| sender.trim_log()).unwrap();
            let records = sender.history(position, usize::MAX).unwrap();
            position += records.len() as u64;
            receiver.merge_all(&Vec::from_iter(records.iter().map(|it| Frame { swept: true, ..frame_of(it) })));
        }
        done.store(true, Ordering::Relaxed);
        writer.join().unwrap() as u64
    });
    let total: u64 = (0..KEYS).flat_map(|key| receiver.units(&key.to_string())).map(|unit| count(&unit)).sum();
    assert_eq!(total, written + KEYS * ROUNDS);
}

#[test]
fn a_key_that_is_evicted_at_the_end_of_a_write_back_does_not_go_back_to_its_bundle() {
    let (sender, receiver) = (Cell::new(1), Cell::open(MemoryDisk::default(), Config { cache_bytes: 1, ..tiny() }, 2));
    sender.write("k", |key| increment(key, b""));
    receiver.merge_all(&Vec::from_iter(sender.frames().into_iter().map(|it| Frame { swept: true, ..it })));
    receiver.write("k", |key| increment(key, b""));
    let replica = Arc::new(receiver.replica);
    replica.run_between_steps(|replica, _| {
        let read = |name: &[u8]| replica.execute(&[name], Access::Read, NOW, |keys, _| keys[0].unit(b"").map(count));
        (0..20).for_each(|other| drop(read(&[other])));
        assert_eq!(read(b"k").unwrap().value, Some(2));
    });
    assert!(replica.write_back().unwrap());
}
