//! Commands that are undone, because they would not fit in memory.

use cellmesh_crdt::{Blob, Derived, Key, Unit};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Held, LargeKeys, Refusal, Source};
use proptest::prelude::*;

use crate::support::{Cell, NOW, tiny};

const KEYS: [&str; 2] = ["a", "b"];
const REQUESTS: Held = Held { passing_bytes: 0, lasting_bytes: 1 << 20 };

/// A key, and a change to a run of parts in one of its units.
type Change = (usize, u8, std::ops::Range<u16>, Action);

#[derive(Clone, Copy, Debug)]
enum Action {
    Put(usize),
    Remove,
    Clear,
}

fn changes() -> impl Strategy<Value = Vec<Change>> {
    let parts = prop_oneof![8 => (0..3_u16).prop_map(|at| at..at + 1), 1 => (0..200_u16).prop_map(|at| at..at + 300)];
    let action =
        prop_oneof![6 => (0..12_usize).prop_map(Action::Put), 3 => Just(Action::Remove), 1 => Just(Action::Clear)];
    prop::collection::vec((0..KEYS.len(), 0..5_u8, parts, action), 0..12)
}

fn make(keys: &mut [&mut dyn Key], changes: &[Change]) {
    for (key, unit, parts, action) in changes {
        for part in parts.clone().map(u16::to_be_bytes) {
            match action {
                Action::Put(bytes) => keys[*key].put(&[*unit], &part, 0, Blob::new(&vec![*unit; *bytes])),
                Action::Remove => keys[*key].remove(&[*unit], &part),
                Action::Clear => keys[*key].clear(),
            }
        }
    }
}

fn content(cell: &Cell) -> [Vec<Unit>; 2] {
    KEYS.map(|key| cell.units(key))
}

proptest! {
    #[test]
    fn a_command_with_no_room_leaves_no_trace(rounds in prop::collection::vec((changes(), changes(), 0..3), 1..5)) {
        let (mut cell, twin, keys) = (Cell::new(1), Cell::new(1), KEYS.map(str::as_bytes));
        for (saved, undone, writes_back) in rounds {
            for cell in [&cell, &twin] {
                cell.execute(&keys, Access::Write, NOW, |keys, _| make(keys, &saved)).unwrap();
            }
            if writes_back > 0 {
                cell.write_back().unwrap();
                // With no cache, the second key is in memory only while the command has it.
                cell.set_cache_share(f64::from(writes_back - 1));
            }
            let refused = cell.execute(&keys, Access::Write, NOW, |keys, _| {
                make(keys, &undone);
                keys[0].take_room(1 << 20, 1 << 20);
            });
            prop_assert_eq!(refused.unwrap_err(), Refusal::NoRoom);
            prop_assert_eq!((content(&cell), cell.last_dot()), (content(&twin), twin.last_dot()));
        }
        let replica = Cell::new(2);
        replica.merge_all(&cell.frames());
        cell.trim_log().unwrap();
        cell.crash(0, 3);
        prop_assert_eq!([content(&cell), content(&replica)], [content(&twin), content(&twin)]);
    }
}

#[test]
fn buffers_take_room_from_large_commands_but_never_from_small_ones() {
    let cell = Cell::open(MemoryDisk::default(), Config { room_bytes: 1 << 20, ..tiny() }, 1);
    let add = |count: u16| {
        cell.try_write("k", |key| (0..count).for_each(|unit| key.put(&unit.to_be_bytes(), b"", 0, "v".into()))).err()
    };
    assert_eq!([add(1000), add(5000)], [None, Some(Refusal::NoRoom)]);
    cell.note_buffers(Held::default(), REQUESTS);
    assert_eq!([add(10), add(1000)], [None, Some(Refusal::NoRoom)]);
    cell.note_buffers(REQUESTS, Held::default());
    assert_eq!((add(1000), cell.units("k").len()), (None, 1000));
}

#[test]
fn one_value_within_the_limit_can_be_written_in_parts() {
    let cell = Cell::open(MemoryDisk::default(), Config { room_bytes: 1 << 20, value_bytes_max: 1 << 20, ..tiny() }, 1);
    let add = |units: u8, parts: u8| {
        let put = |key: &mut dyn Key, part| key.put(&[part % units], &[part], 0, vec![0; 50_000].into());
        cell.try_write("k", |key| (0..parts).for_each(|part| put(key, part))).err()
    };
    assert_eq!([add(10, 10), add(1, 100), add(1, 10)], [Some(Refusal::NoRoom), Some(Refusal::NoRoom), None]);
}

#[test]
fn a_deletion_is_never_refused_but_excuses_nothing_else() {
    let cell = Cell::open(MemoryDisk::default(), Config { room_bytes: 1 << 20, ..tiny() }, 1);
    let delete_then_add = |count: u16| {
        let written = cell.try_write("k", |key| {
            key.set_deleting(true);
            (0..5000_u16).for_each(|unit| key.put(&unit.to_be_bytes(), b"stub", 0, "".into()));
            key.set_deleting(false);
            (0..count).for_each(|unit| key.put(&unit.to_be_bytes(), b"", 0, "v".into()));
        });
        written.err()
    };
    assert_eq!([delete_then_add(1000), delete_then_add(5000)], [None, Some(Refusal::NoRoom)]);
    cell.note_buffers(Held::default(), REQUESTS);
    assert_eq!([delete_then_add(10), delete_then_add(1000)], [None, Some(Refusal::NoRoom)]);
}

#[test]
fn a_value_may_not_grow_past_the_limit_but_one_that_was_merged_may_shrink() {
    let [cell, other] =
        [1, 2].map(|actor| Cell::open(MemoryDisk::default(), Config { value_bytes_max: 5000, ..tiny() }, actor));
    let put = |cell: &Cell, part: &str, bytes| {
        cell.try_write("k", |key| key.put(b"", part.as_bytes(), 0, vec![0; bytes].into())).err()
    };
    assert_eq!([put(&cell, "a", 4000), put(&cell, "b", 4000)], [None, Some(Refusal::ValueTooLarge(5000))]);
    assert_eq!(put(&other, "c", 4000), None);
    cell.merge_all(&other.frames());
    assert_eq!([put(&cell, "a", 4001), put(&cell, "a", 3000)], [Some(Refusal::ValueTooLarge(5000)), None]);
}

#[test]
fn a_long_name_cannot_be_added_but_one_that_was_merged_can_be_changed_and_removed() {
    let (cell, other) = (Cell::open(MemoryDisk::default(), Config { name_bytes_max: 100, ..tiny() }, 1), Cell::new(2));
    let put = |bytes| cell.try_write("k", |key| key.put(&vec![b'm'; bytes], b"", 0, "new".into())).err();
    assert_eq!([put(200), put(100)], [Some(Refusal::NameTooLong(100)), None]);
    other.put("k", &"m".repeat(200), "old");
    cell.merge_all(&other.frames());
    assert_eq!(put(200), None);
    cell.write("k", |key| key.remove(&[b'm'; 200], b""));
    assert_eq!(cell.units("k").len(), 1);
}

#[test]
fn only_another_large_deletion_waits_until_the_store_has_a_large_deletion() {
    let config = Config { room_bytes: 1 << 20, unwritten_bytes_max: 64 << 10, ..tiny() };
    let cell = Cell::open(MemoryDisk::default(), config, 1);
    let delete = |name| {
        let written = cell.try_write(name, |key| {
            key.set_deleting(true);
            (0..5000_u16).for_each(|unit| key.put(&unit.to_be_bytes(), b"stub", 0, "".into()));
        });
        written.err()
    };
    assert_eq!(delete("a"), None);
    assert_eq!(cell.try_write("a", |key| key.put(b"", b"", 0, "v".into())).err(), None);
    assert_eq!((delete("b"), cell.units("b").len()), (Some(Refusal::Busy), 0));
    cell.write_back().unwrap();
    assert_eq!(delete("b"), None);
}

#[test]
fn a_key_whose_order_would_crowd_a_small_cache_gets_an_index() {
    let has_index = [8 << 20, 512 << 20].map(|bytes| {
        let config = Config::for_memory(bytes);
        let derive = |_: &Unit| Derived { tallies: 0, entries: Default::default() };
        let large_keys = LargeKeys { derive: Some(derive), ..config.large_keys };
        let cell = Cell::open(MemoryDisk::default(), Config { large_keys, ..config }, 1);
        for unit in 0..6000 {
            cell.put("k", &unit.to_string(), "v");
            (unit % 500 == 499).then(|| cell.write_back().unwrap());
        }
        cell.write("k", |key| key.index().is_some()).value
    });
    assert_eq!(has_index, [true, false]);
}

#[test]
fn a_large_key_gets_its_first_index_within_memory() {
    let config = Config { room_bytes: 1 << 20, ..Config::for_memory(8 << 20) };
    let cell = Cell::open(MemoryDisk::default(), config.clone(), 1);
    for unit in 0..50_000 {
        cell.put("k", &format!("{unit:x<200}"), "v");
        (unit % 500 == 499).then(|| cell.write_back().unwrap());
    }
    cell.trim_log().unwrap();
    let derive = |unit: &Unit| Derived { tallies: 0, entries: unit.parts.iter().map(|_| unit.name.clone()).collect() };
    let large_keys = LargeKeys { derive: Some(derive), ..config.large_keys };
    let mut cell = Cell::open(cell.disk.copy(), Config { large_keys, ..config }, 2);
    let mut names = std::collections::BTreeSet::from_iter((0..50_000).map(|unit| format!("{unit:x<200}")));
    // The first index is lost in a crash with one of its entries, the second is stored, and the third is that one.
    for round in 0..3 {
        let (added, removed) = (format!("{round}y"), format!("{round:x<200}"));
        cell.put("k", &added, "v");
        cell.write("k", |key| key.ensure_index());
        assert!(cell.cache_bytes() < 8 << 20, "the index was built in one piece of {} bytes", cell.cache_bytes());
        cell.write("k", |key| {
            let part = key.unit(removed.as_bytes()).unwrap().parts[0].name.clone();
            key.remove(removed.as_bytes(), &part);
        });
        names.extend([added]);
        names.remove(&removed);
        let mut entries = Vec::new();
        cell.write("k", |key| {
            key.index().unwrap().entries(0..usize::MAX, &mut |entry| {
                entries.push(String::from_utf8_lossy(entry).into_owned());
                std::ops::ControlFlow::Continue(())
            });
        });
        assert!(entries.iter().eq(&names), "round {round} has {} entries", entries.len());
        if round == 0 {
            cell.settle().unwrap();
            cellmesh_replica::Store::flush(&cell.disk).unwrap();
        } else {
            cell.trim_log().unwrap();
        }
        cell.crash(0, 3 + round);
    }
}

#[test]
fn not_even_a_deletion_may_pass_what_a_log_entry_holds() {
    let cell = Cell::open(MemoryDisk::default(), Config { entry_bytes_max: 20_000, ..tiny() }, 1);
    let write = |parts: std::ops::Range<u16>, action| {
        let written = cell.execute(&[b"a"], Access::Write, NOW, |keys, _| {
            keys[0].set_deleting(true);
            make(keys, &[(0, 1, parts, action)]);
        });
        written.map(drop)
    };
    (0..3).for_each(|step| write(step * 100..step * 100 + 100, Action::Put(1)).unwrap());
    let before = content(&cell);
    assert_eq!(write(0..300, Action::Remove), Err(Refusal::WriteTooLarge(20_000)));
    assert_eq!(content(&cell), before);
}

#[test]
fn a_command_that_is_put_off_is_undone_and_its_steps_are_taken() {
    let cell = Cell::new(1);
    let refused = cell.execute(&[b"a"], Access::Write, NOW, |keys, _| {
        keys[0].put(b"undone", b"", 0, Blob::default());
        keys[0].put_off(|key, from| {
            key.put(&[from.len() as u8], b"", 0, Blob::default());
            (from.len() < 2).then(|| Blob::fused(from, b"x"))
        })
    });
    assert_eq!(refused.unwrap_err(), Refusal::Busy);
    assert_eq!(Vec::from_iter(cell.units("a").iter().map(|unit| unit.name[0])), [0, 1, 2]);
}

#[test]
fn the_smallest_cell_goes_on_merging_while_its_store_takes_a_large_batch() {
    let cell = Cell::open(MemoryDisk::default(), Config::for_memory(4 << 20), 1);
    for key in 0..100 {
        cell.put(&key.to_string(), "unit", &"v".repeat(10_000));
        cell.settle().unwrap();
        assert_eq!(cell.check_writable(), Ok(()), "merges wait after {key} writes");
    }
}

#[test]
fn merges_keep_a_bounded_share_of_a_store_that_clients_have_put_behind() {
    let config =
        Config { unwritten_bytes_max: 1 << 20, unpublished_bytes_max: 1 << 30, log_trim_bytes: 1 << 30, ..tiny() };
    let (ship, cell, value) = (Cell::new(2), Cell::open(MemoryDisk::default(), config, 1), "v".repeat(10_000));
    let write = |index: &usize| cell.try_write(&index.to_string(), |key| key.put(b"", b"", 0, value.as_str().into()));
    assert!((0..1000).any(|index| write(&index).is_err()));
    let merged = (0..1000).take_while(|index| {
        ship.put(&format!("merged {index}"), "", &value);
        cell.accept(ship.frames().last().unwrap(), Source(1), NOW).is_ok()
    });
    let count = merged.count();
    assert!((15..30).contains(&count), "{count} were merged");
}
