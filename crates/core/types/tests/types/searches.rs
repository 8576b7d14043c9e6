//! How much of a large key a write reads or changes.

use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Blob, Key, Memo, NAME_BYTES, Step, Unit, Vector, Version};
use cellmesh_types::Command;
use cellmesh_types::testing::{Cell, cells};
use itertools::Itertools;

use crate::script::play;

#[derive(Default)]
struct Counts {
    scanned: usize,
    changed: usize,
    put_off: usize,
}

/// Counts what a command does to a key.
struct Counting<'a>(&'a mut dyn Key, Counts);

impl Key for Counting<'_> {
    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.0.scan(from, &mut |unit| {
            self.1.scanned += 1;
            visit(unit)
        });
    }
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.0.unit(name)
    }
    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        self.1.changed += 1;
        self.0.put(unit, part, time_ms, payload);
    }
    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.1.changed += 1;
        self.0.retain(unit, part, keep);
    }
    fn clear(&mut self) {
        self.0.clear();
    }
    fn number_pending(&mut self) -> cellmesh_crdt::Dot {
        self.0.number_pending()
    }
    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.0.memo()
    }
    fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        self.0.has_room_to_delete(count, bytes)
    }
    fn put_off(&mut self, _: Step) -> bool {
        self.1.put_off += 1;
        true
    }
    fn refuse_lost(&mut self, _: &dyn Fn(&[u8], &[u8]) -> bool) {}
    fn actor(&self) -> Actor {
        self.0.actor()
    }
    fn round(&mut self) -> u64 {
        self.0.round()
    }
    fn seen(&mut self) -> Vector {
        self.0.seen()
    }
    fn hybrid_time_ms(&mut self) -> u64 {
        self.0.hybrid_time_ms()
    }
    fn clock_ms(&self) -> u64 {
        self.0.clock_ms()
    }
    fn allows(&self, protocol: u8) -> bool {
        self.0.allows(protocol)
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.0.fresh_name()
    }
}

fn counts(cell: &mut Cell, line: &str) -> Counts {
    let args = line.split(' ').map(str::as_bytes).collect_vec();
    cell.with_key("k", |key| {
        let mut counting = Counting(key, Counts::default());
        Command::find(args[0]).unwrap().run(&args, &mut [&mut counting]);
        counting.1
    })
}

/// A long list, in which the only score with a deadline has lost.
fn list_with_a_loser() -> String {
    let members = (0..500).map(|index| format!("{index} m{index}")).join(" ");
    format!("b: ZADD k 1 z; b: EXPIRE k 1000; a: ZADD k {members} 2 z; a hears b; a: TTL k = -1")
}

#[test]
fn a_deadline_of_a_losing_value_makes_only_one_write_scan_the_key() {
    let [mut a, ..] = play(&format!("{}; a: ZADD k 1 first", list_with_a_loser()));
    for index in 0..10 {
        let count = counts(&mut a, &format!("ZADD k 1 n{index}")).scanned;
        assert!(count < 50, "{count} units scanned");
    }
}

#[test]
fn a_hidden_or_deleted_type_makes_only_one_write_scan_the_key() {
    let fields = |command: &str| (0..500).map(|index| format!("a: {command} k {index} 1")).join("; ");
    for (history, write) in [
        (format!("b: SADD k m; b: EXPIRE k 1000; {}; a hears b; a: TTL k = -1", fields("HSET")), "HSET k f"),
        (format!("{}; a: DEL k; a: SADD k m; a: EXPIRE k 1000; a: TTL k = 1000", fields("HINCRBY")), "SADD k"),
    ] {
        let [mut a, ..] = play(&format!("{history}; a: {write} first"));
        for line in (0..10).flat_map(|index| [format!("{write} {index}"), "TTL k".into()]) {
            let count = counts(&mut a, &line).scanned;
            assert!(count < 50, "{line}: {count} units scanned");
        }
    }
}

#[test]
fn a_hidden_type_that_comes_to_show_has_its_deadline() {
    let fields = (0..500).map(|index| format!("{index} v")).join(" ");
    play(&format!(
        "b: SADD k m; b: EXPIRE k 1000; c: HSET k {fields}; a hears b; a: TTL k = 1000; a hears c; a: TTL k = -1; \
         c: DEL k; a hears c; a: TTL k = 1000"
    ));
}

#[test]
fn a_losing_value_that_comes_to_win_shows_its_deadline() {
    let members = (0..500).map(|index| format!("{index} m{index}")).join(" ");
    play(&format!(
        "b: ZADD k 1 z; b: EXPIRE k 1000; c: ZADD k {members} 2 z; a hears b; a hears c; a: TTL k = -1; \
         c: ZREM k z; a hears c; a: ZSCORE k z = 1; a: TTL k = 1000"
    ));
}

#[test]
fn a_much_edited_document_has_the_longer_life() {
    let edits = (0..40).map(|index| format!("a: JSON.SET k $.f{index} 1")).join("; ");
    let start = format!("a: JSON.SET k $ {{}}; a: EXPIRE k 6; {edits}; a: EXPIRE k 6; merge");
    let shorter = "a: JSON.SET k $.late 1; a: EXPIRE k 6; wait 7; a: EXISTS k = 0";
    play(&format!("{start}; b: EXPIRE k 50; {shorter}; all: JSON.OBJLEN k = 41; wait 50; all: EXISTS k = 0"));
}

/// Each try would otherwise make and undo a large deletion, and the next would wait for the store.
#[test]
fn a_deletion_is_put_off_before_it_has_removed_anything() {
    let [mut a, mut b, _] = cells();
    (0..6_000).for_each(|field| _ = a.run(&format!("HINCRBY k {field} 1")));
    b.hear(&a);
    b.deletions_max = 10_000;
    let Counts { put_off, changed, .. } = counts(&mut b, "DEL k");
    assert_eq!((put_off, changed), (1, 0));
}
