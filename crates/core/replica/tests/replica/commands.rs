//! Commands, notes, and what is served.

use cellmesh_crdt::{Actor, Blob, Border, Dot, Position, RING};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Lsn, Note, Refusal, Store, Table};

use crate::support::{Cell, NOW, tiny};

fn note(name: &str, value: Option<&str>) -> Note {
    Note { name: name.into(), value: value.map(Blob::from) }
}

#[test]
fn a_read_waits_for_the_write_that_it_saw() {
    let cell = Cell::new(1);
    let written = cell.put("k", "", "v").lsn;
    let read = |key: &str| cell.execute(&[key.as_bytes()], Access::Read, NOW, |_, _| ()).unwrap().lsn;
    assert_eq!((read("k"), read("other"), cell.synced()), (written, Lsn(0), Lsn(0)));
    assert!(cell.published().knowledge.iter().next().is_none());
    cell.write_log().unwrap();
    assert_eq!(cell.synced(), written);
}

#[test]
fn a_write_raises_the_own_entry_over_its_range_until_all_are_raised() {
    let cell = Cell::new(7);
    let dot = cell.put("k", "", "v").dot.unwrap();
    assert_eq!(dot, Dot { actor: Actor(7), sequence: 1 });
    assert_eq!(cell.latest(&RING).0.pieces(&RING).len(), 2);
    cell.raise_own_entry().unwrap();
    assert_eq!(cell.latest(&RING).0.pieces(&RING), [(RING.clone(), [dot].into_iter().collect())]);
    let raised = cell.appended();
    cell.raise_own_entry().unwrap();
    assert_eq!(cell.appended(), raised);
}

#[test]
fn an_actor_that_is_replaced_ends_with_one_entry_for_all_ranges() {
    let cell = Cell::new(7);
    let dot = cell.put("k", "", "v").dot.unwrap();
    cell.renew_actor(Actor(8));
    assert_eq!(cell.latest(&RING).0.pieces(&RING), [(RING.clone(), [dot].into_iter().collect())]);
}

#[test]
fn keys_outside_the_served_ranges_are_refused_together() {
    let cell = Cell::new(1);
    cell.set_served(vec![Position::of_tag(b"here")]);
    let before = cell.appended();
    let refused = cell.execute(&[b"{here}k", b"{there}k"], Access::Write, NOW, |keys, _| keys[0].clear());
    assert_eq!((refused.unwrap_err(), cell.appended()), (Refusal::NotServed, before));
}

#[test]
fn writes_to_a_hot_key_share_one_record() {
    let cell = Cell::new(1);
    for count in 1..=100 {
        cell.put("hot", "", &count.to_string());
    }
    let [frame] = &cell.frames()[..] else { panic!("there is not one record") };
    let version = &frame.keys[0].units[0].parts[0].versions[0];
    assert_eq!((frame.keys.len(), version.dot.sequence, &*version.payload), (1, 100, &b"100"[..]));
}

#[test]
fn a_commands_keys_and_notes_are_saved_together_or_not_at_all() {
    for (synced, expected) in [(false, (0, 0, None)), (true, (1, 1, Some(Blob::from("reply"))))] {
        let mut cell = Cell::new(1);
        let executed = cell.execute(&[b"a", b"b"], Access::Write, NOW, |keys, notes| {
            keys.iter_mut().for_each(|key| key.put(b"", b"", 0, "v".into()));
            notes.put(b"token", Some("reply".into()));
        });
        executed.unwrap();
        if synced {
            cell.write_log().unwrap();
        }
        cell.crash(0, 2);
        assert_eq!((cell.show("a").len(), cell.show("b").len(), cell.note(b"token").unwrap()), expected);
    }
}

#[test]
fn notes_are_listed_across_the_store_and_memory() {
    let cell = Cell::new(1);
    let stored = ["a/1", "a/2", "a/4", "a/5", "b/1"].map(|name| note(name, Some("old")));
    cell.put_notes(stored.into()).unwrap();
    cell.write_back().unwrap();
    cell.put_notes(vec![note("a/2", None), note("a/3", Some("new")), note("a/4", Some("new"))]).unwrap();
    let listed = |from: &str, count| {
        let notes = cell.notes(b"a/", from.as_bytes(), count).unwrap().into_iter();
        notes.map(|(name, value)| format!("{}={}", name.escape_ascii(), value.escape_ascii())).collect::<Vec<_>>()
    };
    assert_eq!(listed("", 10), ["a/1=old", "a/3=new", "a/4=new", "a/5=old"]);
    assert_eq!(listed("a/2", 2), ["a/3=new", "a/4=new"]);
}

#[test]
fn no_snapshot_lies_before_a_drop() {
    let cell = Cell::new(1);
    cell.put("{gone}stored", "", "v");
    cell.write_back().unwrap();
    let span = Border::around(Position::of_tag(b"gone"));
    let stretches_known = || cell.stored_snapshot(&span).unwrap().knowledge().within(&span).iter().count();
    assert_eq!(stretches_known(), 1);
    cell.set_served(Vec::new());
    cell.drop_range(Position::of_tag(b"gone"), Vec::new()).unwrap();
    assert_eq!(stretches_known(), 0);
}

#[test]
fn a_dropped_range_stays_dropped_whatever_reached_the_store() {
    for (seed, write_back) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cell = Cell::new(1);
        cell.put("{gone}stored", "", "a payload that is stored apart");
        cell.put("{kept}k", "", "v");
        cell.trim_log().unwrap();
        cell.put("{gone}logged", "", "v");
        cell.set_served(vec![Position::of_tag(b"kept")]);
        cell.drop_range(Position::of_tag(b"gone"), vec![note("dropped", Some("yes"))]).unwrap();
        cell.write_log().unwrap();
        if write_back {
            cell.write_back().unwrap();
        }
        cell.crash(seed, 2);
        assert!(cell.show("{gone}stored").is_empty() && cell.show("{gone}logged").is_empty());
        assert_eq!((cell.show("{kept}k"), cell.note(b"dropped").unwrap()), (vec!["=v".into()], Some("yes".into())));
        assert_eq!(cell.latest(&Border::around(Position::of_tag(b"gone"))).0.iter().count(), 0);
        cell.write_back().unwrap();
        assert_eq!(cell.bytes_in(Position::of_tag(b"gone")), 0);
    }
}

#[test]
fn removed_keys_leave_nothing_in_the_store() {
    let cell = Cell::new(1);
    for unit in ["a", "b", "c", "d"] {
        cell.put("cleared", unit, "a payload that is stored apart");
        cell.put("emptied", unit, "a payload that is stored apart");
        cell.write_back().unwrap();
    }
    cell.write("cleared", |key| key.clear());
    cell.write("emptied", |key| [b"a", b"b", b"c", b"d"].into_iter().for_each(|unit| key.remove(unit, b"")));
    cell.write_back().unwrap();
    assert_eq!(cell.bytes_in(Position(0)..=Position(u64::MAX)), 0);
}

#[test]
fn the_cache_stays_near_its_budget() {
    let cell = Cell::open(MemoryDisk::default(), Config { cache_bytes: 20_000, ..tiny() }, 1);
    for index in 0..2000 {
        cell.put(&format!("key {index}"), "", "value");
        cell.put("large", &format!("member {index}"), "");
        if index % 10 == 0 {
            cell.write_back().unwrap();
        }
        assert!(cell.cache_bytes() < 40_000, "{} bytes after {index} keys", cell.cache_bytes());
    }
    assert_eq!((cell.show("key 3"), cell.show("large").len()), (vec!["=value".into()], 2000));
}

#[test]
fn keys_that_are_read_whole_do_not_outrun_eviction() {
    const BUDGET_BYTES: usize = 4 << 20;
    let config = Config { cache_bytes: BUDGET_BYTES, ..Config::default() };
    let mut cell = Cell::open(MemoryDisk::default(), config, 1);
    // The last key alone is five times the budget.
    let keys = Vec::from_iter((0..=100).map(|key| (key.to_string(), if key < 100 { 100 } else { 20_000 })));
    for (name, value_bytes) in &keys {
        let value = Blob::new(&vec![0; *value_bytes]);
        cell.write(name, |key| (0..1000_u16).for_each(|unit| key.put(&unit.to_be_bytes(), b"", 0, value.clone())));
        cell.trim_log().unwrap();
    }
    cell.crash(0, 2);
    for (name, _) in &keys {
        let mut peak_bytes = 0;
        let read = cell.execute(&[name.as_bytes()], Access::Read, NOW, |keys, _| {
            keys[0].scan(b"", &mut |_| std::ops::ControlFlow::Continue(()));
            peak_bytes = cell.cache_bytes();
        });
        read.unwrap();
        assert!(peak_bytes.max(cell.cache_bytes()) < BUDGET_BYTES / 4 * 5, "{} at key {name}", cell.cache_bytes());
    }
    assert_eq!(cell.units("100").len(), 1000);
}

#[test]
fn writes_wait_while_the_store_is_behind() {
    let cell = Cell::open(MemoryDisk::default(), Config { unwritten_bytes_max: 2000, ..tiny() }, 1);
    let write = |index: usize| cell.try_write(&index.to_string(), |key| key.put(b"", b"", 0, "v".into()));
    assert_eq!((0..100).find_map(|index| write(index).err()), Some(Refusal::Busy));
    assert_eq!(cell.show("0"), ["=v"]);
    cell.write_back().unwrap();
    assert!(write(0).is_ok());
}

#[test]
fn a_merge_that_puts_the_store_behind_holds_up_merges_but_not_a_few_writes() {
    let (ship, cell) =
        (Cell::new(2), Cell::open(MemoryDisk::default(), Config { unwritten_bytes_max: 8000, ..tiny() }, 1));
    ship.put("manifest", "", &"x".repeat(10_000));
    cell.merge_all(&ship.frames());
    assert_eq!(cell.check_writable(), Err(Refusal::Busy));
    let write = |index: usize| cell.try_write(&index.to_string(), |key| key.put(b"", b"", 0, "v".into()));
    assert!((3..1000).contains(&(0..1000).take_while(|index| write(*index).is_ok()).count()));
}

#[test]
fn a_member_of_a_large_set_has_under_sixteen_bytes_of_metadata() {
    let cell = Cell::open(MemoryDisk::default(), Config::default(), u64::MAX);
    (0..1000).for_each(|member| _ = cell.put("set", &format!("{member:04}"), ""));
    // Sequence numbers from 128 on take two bytes.
    let mut stored_bytes = 0;
    let mut add = |unit: &_| {
        stored_bytes += cell.stored_bytes(unit);
        std::ops::ControlFlow::Continue(())
    };
    cell.execute(&[b"set"], Access::Read, Default::default(), |keys, _| keys[0].scan(&[], &mut add)).unwrap();
    assert_eq!(stored_bytes, 4000 + 8 * 1000 - 127);
}

#[test]
fn the_median_halves_a_ranges_bytes() {
    let cell = Cell::new(1);
    let keys: Vec<String> = (100..200).map(|index| format!("{{tag}}{index}")).collect();
    keys.iter().for_each(|key| _ = cell.put(key, "", "value"));
    cell.settle().unwrap();
    let median = cell.median(Position(0)..=Position(u64::MAX)).unwrap().unwrap();
    assert_eq!(keys.iter().filter(|key| Position::of(key.as_bytes()) < median).count(), 50);
    assert_eq!(cell.median(Position::of_tag(b"empty")).unwrap(), None);
}

#[test]
fn an_ended_actor_is_stored_once_however_many_ranges_there_are() {
    const RUNS: u64 = 1000;
    let disk = MemoryDisk::default();
    for run in 1..=RUNS + 1 {
        let replica = disk.open(tiny(), Actor(run.wrapping_mul(0x9e37_79b9_7f4a_7c15))).unwrap();
        // Each run has other borders, and is killed without having raised its own entry.
        let width = u64::MAX / (run + 1);
        let last_of = |index| if index == run { u64::MAX } else { (index + 1) * width - 1 };
        replica.set_served((0..=run).map(|index| Position(index * width)..=Position(last_of(index))).collect());
        if run <= RUNS {
            let key = run.to_string();
            replica.execute(&[key.as_bytes()], Access::Write, NOW, |keys, _| keys[0].clear()).unwrap();
        }
        replica.trim_log().unwrap();
    }
    let meta_bytes = disk.approximate_bytes(Table::Meta, &b"m"[..]..&b"n"[..]);
    assert!((8 * RUNS..12 * RUNS).contains(&meta_bytes), "{meta_bytes} bytes");
}

/// Writes two members of a key under two dots, and calls `between` after the first has its own.
fn write_twice(cell: &Cell, key: &str, between: impl FnOnce()) -> Result<[Dot; 2], Refusal> {
    let executed = cell.try_write(key, |key| {
        key.put(b"early", b"", 0, "1".into());
        let early = key.number_pending();
        assert!(key.seen().has(early));
        between();
        key.put(b"late", b"", 0, "2".into());
        early
    })?;
    Ok([executed.value, executed.dot.expect("it has written")])
}

fn dots(cell: &Cell, key: &str) -> Vec<Dot> {
    cell.units(key).iter().map(|unit| unit.parts[0].versions[0].dot).collect()
}

#[test]
fn a_write_with_two_dots_is_saved_and_sent_as_one() {
    let (mut cell, peer) = (Cell::new(1), Cell::new(2));
    let before = cell.appended();
    let written = write_twice(&cell, "k", || ()).unwrap();
    assert!(written[0] < written[1] && dots(&cell, "k") == written);
    assert_eq!((cell.appended(), cell.frames().len()), (Lsn(before.0 + 1), 1));
    assert!(cell.put("next", "", "v").dot > Some(written[1]));
    peer.merge_all(&cell.frames());
    cell.crash(0, 3);
    assert_eq!([dots(&cell, "k"), dots(&peer, "k")], [written; 2]);
}

#[test]
fn a_write_with_two_dots_holds_up_no_other_and_shares_a_dot_with_none() {
    let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
    cell.put("k", "early", "old");
    let mut others = Vec::new();
    let mut try_beside_others = || {
        write_twice(&cell, "k", || {
            others.extend((0..1000).map(|_| cell.put("other", "", "v").dot.unwrap()));
            assert_eq!(write_twice(&cell, "second", || ()), Err(Refusal::Busy));
            cell.write_log().unwrap();
        })
    };
    assert_eq!(try_beside_others(), Err(Refusal::Busy));
    assert_eq!([cell.show("k"), cell.show("second")], [vec!["early=old"], vec![]]);
    let [early, _] = try_beside_others().unwrap();
    assert!(others.iter().all(|other| *other < early));
}
