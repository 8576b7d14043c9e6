//! A key that has lost a payload answers as it would with it, or is refused. Once the payload is back, nothing differs.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Now, Position};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Kept, LargeKeys, LostCursor, Refusal, Replica};
use cellmesh_types::{Command, give_up_lost, testing};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// Each makes the key `k` at time 0. `LARGE` stands for text that is stored apart, and is then lost.
const KEYS: [&[&str]; 12] = [
    &["SET k LARGE"],
    &["SET k LARGE EX 100"],
    &["SET k LARGE PX 5"],
    &["HSET k a LARGE"],
    &["HSET k a LARGE b 1", "HINCRBY k c 1", "EXPIRE k 100"],
    &["HSET k a LARGE b 1", "PEXPIRE k 5"],
    &["HSET k b 1 c 2 d 3 e 4 f 5 g 6 h 7 i 8 j 9 a LARGE"],
    &[r#"JSON.SET k $ {"a":"LARGE","b":[1],"c":1}"#, "JSON.NUMINCRBY k $.c 1", "JSON.ARRAPPEND k $.b 2"],
    &[r#"JSON.SET k $ {"b":[1],"c":1}"#, r#"JSON.SET k $.a "LARGE""#, "EXPIRE k 100"],
    &[r#"JSON.SET k $ {"a":"LARGE"}"#, "PEXPIRE k 5"],
    &[r#"EDGE.ADD k a b 1 "LARGE""#, "EDGE.ADD k b c 1"],
    &[r#"EDGE.ADD k a b 1 "LARGE""#, "EDGE.ADD k b a 1", "EDGE.ADD k b c 1", "EDGE.ADD k c b 1", "EDGE.ADD k c a 2"],
];
const WORDS: [&str; 20] = [
    "k", "other", "a", "a", "b", "b", "c", "0", "1", "1", "-1", "$", "$", "$.a", "$.b", "$.c", "get", "nx", "ex",
    "ifeq",
];
const LATER_MS: u64 = 1000;

struct Cell(Replica);

impl Cell {
    /// Keys of five units are split into rows, and have a stored index.
    fn open(disk: &MemoryDisk, actor: u64) -> Self {
        let large_keys = LargeKeys { units_min: 5, page_bytes_max: 64, derive: Some(cellmesh_types::derive) };
        let config =
            Config { shards: 1, segment_bytes_min: 1 << 14, units_per_row_max: 4, large_keys, ..Config::default() };
        let replica = disk.open(config, Actor(actor)).expect("the disk opens");
        replica.set_served(vec![Position(0)..=Position(u64::MAX)]);
        Self(replica)
    }

    /// The reply, and whether the command wrote.
    fn run(&self, line: &str, unix_ms: u64) -> Result<(String, bool), Refusal> {
        let line = line.replace("LARGE", &"x".repeat(2000));
        let args = line.split(' ').map(str::as_bytes).collect_vec();
        let (command, now) = (Command::find(args[0]).expect("a data command"), Now { unix_ms, ..Now::default() });
        let executed = self.0.execute(&command.keys(&args), Access::Write, now, |keys, _| command.run(&args, keys))?;
        Ok((testing::show(&executed.value), executed.dot.is_some()))
    }

    fn reply(&self, line: &str) -> String {
        self.run(line, LATER_MS).map_or_else(|refusal| refusal.to_string(), |(reply, _)| reply)
    }

    fn contents(&self) -> [String; 2] {
        ["KEY.READ k 0", "KEY.READ other 0"].map(|read| self.reply(read))
    }

    fn restore_from(&self, sound: &Self) {
        for value in self.0.lost_values(&LostCursor::default(), usize::MAX).expect("the notes are read") {
            let Ok(Kept::Payload(payload)) = sound.0.kept_of(&value, Now::default()) else {
                panic!("{value:?} is gone")
            };
            self.0.restore_payload(&value, payload).expect("the disk works");
        }
        assert_eq!(self.0.lost_key_count(), 0);
    }
}

/// A disk with these writes, and the same after damage.
fn disks(writes: &[&str]) -> (MemoryDisk, MemoryDisk) {
    let disk = MemoryDisk::default();
    let cell = Cell::open(&disk, 1);
    writes.iter().for_each(|write| _ = cell.run(write, 0).expect("the write is taken"));
    cell.0.trim_log().expect("the disk works");
    let damaged = disk.without_payloads(|_| true).expect("it is salvaged");
    (disk, damaged)
}

fn random_line(command: &Command, rng: &mut StdRng) -> String {
    let count = command.arity.unsigned_abs() - 1 + if command.arity < 0 { rng.random_range(0..3) } else { 0 };
    let first = command.key_count_position().map_or(vec!["k"], |at| vec!["other", "1", "k"].split_off(2 - at));
    let words = std::iter::repeat_with(|| *WORDS.choose(rng).expect("there are words"));
    [command.name].into_iter().chain(first.into_iter().chain(words).take(count as usize)).join(" ")
}

#[test]
fn every_command_answers_as_with_the_payload_or_is_refused() {
    let (mut rng, mut refused) = (StdRng::seed_from_u64(0), BTreeSet::new());
    for writes in KEYS {
        let (sound_disk, damaged_disk) = disks(writes);
        let open = || (Cell::open(&sound_disk.copy(), 2), Cell::open(&damaged_disk.copy(), 2));
        let (mut sound, mut damaged) = open();
        assert_eq!(damaged.0.lost_key_count(), 1, "{writes:?}");
        for command in Command::all().flat_map(|command| [command; 25]) {
            let line = random_line(command, &mut rng);
            match damaged.run(&line, LATER_MS) {
                Err(Refusal::PayloadLost(key)) if *key == *b"k" => _ = refused.insert(command.name),
                outcome => {
                    assert_eq!(outcome, sound.run(&line, LATER_MS), "{line} after {writes:?}");
                    if outcome.is_ok_and(|(_, has_written)| has_written) {
                        damaged.restore_from(&sound);
                        assert_eq!(damaged.contents(), sound.contents(), "{line} after {writes:?}");
                        (sound, damaged) = open();
                    }
                }
            }
        }
        damaged.restore_from(&sound);
        assert_eq!(damaged.contents(), sound.contents(), "{writes:?}");
    }
    for name in ["get", "mget", "append", "rename", "hget", "hgetall", "json.get", "edge.in", "edge.path", "key.read"] {
        assert!(refused.contains(name), "{name} was never refused");
    }
}

#[test]
fn a_lost_value_can_be_replaced_or_deleted_and_the_rest_of_its_key_is_served() {
    let hash = "HSET k a LARGE b 1";
    for (write, line, reply, is_still_lost) in [
        ("SET k LARGE", "SET k new", "OK", false),
        ("SET k LARGE", "DEL k", "1", false),
        ("SET k LARGE EX 9", "TTL k", "8", true),
        (hash, "HSET k a new", "0", false),
        (hash, "HDEL k a", "1", false),
        (hash, "HINCRBY k b 1", "2", true),
        (hash, "HLEN k", "2", true),
        (r#"JSON.SET k $ ["LARGE"]"#, "JSON.SET k $ []", "OK", false),
        (r#"JSON.SET k $ ["LARGE"]"#, "DEL k", "1", false),
        (r#"EDGE.ADD k a b 1 "LARGE""#, "EDGE.DEL k a b", "1", false),
    ] {
        let (_, disk) = disks(&[write]);
        let cell = Cell::open(&disk, 2);
        assert_eq!(cell.reply(line), reply, "{line}");
        cell.0.settle().expect("the disk works");
        for cell in [cell, Cell::open(&disk.copy(), 3)] {
            assert_eq!(cell.0.lost_key_count(), usize::from(is_still_lost), "{line}");
            assert_eq!(cell.run("KEY.READ k 0", LATER_MS).is_err(), is_still_lost, "{line}");
        }
    }
}

#[test]
fn a_restored_payload_outlives_a_crash_and_so_does_its_absence() {
    for (writes, seed) in KEYS.into_iter().cartesian_product(0..4) {
        let (sound, disk) = disks(writes);
        let sound = Cell::open(&sound, 2);
        drop(Cell::open(&disk, 2));
        disk.crash(seed);
        let cell = Cell::open(&disk, 3);
        assert!(cell.run("KEY.READ k 0", 0).is_err(), "{writes:?}");
        cell.restore_from(&sound);
        cell.0.settle().expect("the disk works");
        disk.crash(seed);
        assert_eq!(Cell::open(&disk, 4).run("KEY.READ k 0", 0), sound.run("KEY.READ k 0", 0), "{writes:?}");
    }
}

#[test]
fn giving_a_value_up_takes_nothing_else_but_the_deadline_of_a_key_that_it_empties() {
    for (writes, line, reply) in [
        (&["HSET k a LARGE b 1", "EXPIRE k 9"][..], "HGETALL k", "[b, 1]"),
        (&["HSET k a LARGE b 1", "EXPIRE k 9"], "TTL k", "8"),
        (&[r#"JSON.SET k $ {"b":1}"#, r#"JSON.SET k $.a "LARGE""#], "JSON.GET k", r#"{"b":1}"#),
        (&["SET k LARGE EX 9"], "APPEND k new\nTTL k", "-1"),
    ] {
        let cell = Cell::open(&disks(writes).1, 2);
        for lost in cell.0.lost_values(&LostCursor::default(), usize::MAX).expect("the notes are read") {
            let give_up = cell.0.execute(&[&lost.key], Access::Upkeep, Now::default(), |keys, _| {
                give_up_lost(keys[0], &lost.unit, &lost.part, lost.dot);
            });
            give_up.expect("the write is taken");
        }
        assert_eq!(line.lines().map(|line| cell.reply(line)).collect_vec().last(), Some(&reply.into()), "{writes:?}");
    }
}
