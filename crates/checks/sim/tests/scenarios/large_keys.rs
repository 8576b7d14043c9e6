//! A large key has a stored index and packed rows. It must answer as it would with neither.

use cellmesh_crdt::{Actor, Closing, Dot, Key, Now, Position, RING, Spans, Vector};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, LargeKeys, Replica, Source, Verdict};
use cellmesh_resp::Reply;
use cellmesh_types::{Command, collect, conflicts, fuse_final};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// `M` and `N` stand for members, and `S` for a score.
const WRITES: [&str; 12] = [
    "ZADD z S M S N",
    "ZADD z S M",
    "ZINCRBY z S M",
    "ZREM z M",
    "ZADD lex 0 M",
    "ZREM lex M",
    "HSET h M S",
    "HINCRBYFLOAT h M 1",
    "HDEL h M",
    "SADD s M N",
    "EDGE.ADD g M N 1.5",
    "EDGE.ADD g M m7 3",
];
const RARE_WRITES: [&str; 14] = [
    "ZPOPMIN z 30",
    "ZREMRANGEBYSCORE z S 500",
    "ZREMRANGEBYRANK lex 0 -1",
    "DEL z",
    "DEL h",
    "DEL s",
    "EDGE.DEL g M m7",
    "SADD h M",
    "PEXPIRE s 200",
    "PEXPIRE z 500",
    "PEXPIRE s 20",
    "PEXPIRE g 5",
    "PEXPIRE lex 30",
    "PERSIST s",
];
const READS: [&str; 19] = [
    "ZRANK z M",
    "ZREVRANK z M WITHSCORE",
    "ZRANGE z 3 9 WITHSCORES",
    "ZRANGE z 0 -1 WITHSCORES",
    "ZRANGE z (S S BYSCORE",
    "ZCOUNT z S inf",
    "ZCARD z",
    "ZRANGE lex (M [N BYLEX",
    "ZLEXCOUNT lex [M +",
    "HLEN h",
    "HGET h M",
    "TYPE h",
    "HSCAN h 0 COUNT 7",
    "SCARD s",
    "SISMEMBER s M",
    "EDGE.IN g m7",
    "EDGE.IN g M",
    "EDGE.OUT g M",
    "EDGE.COUNT g",
];

struct Cell {
    disk: MemoryDisk,
    replica: Replica,
    /// How much of its history the other cell has.
    sent: u64,
}

impl Cell {
    fn open(disk: MemoryDisk, config: &Config, actor: u64) -> Self {
        let replica = disk.open(config.clone(), Actor(actor)).expect("the disk opens");
        replica.set_served(vec![Position(0)..=Position(u64::MAX)]);
        replica.set_accepted(Spans::from_iter([RING.clone()]));
        Self { disk, sent: replica.published().history.end, replica }
    }

    fn with_key<T>(&self, key: &str, unix_ms: u64, work: impl FnOnce(&mut dyn Key) -> T) -> T {
        let now = Now { uptime: std::time::Duration::from_millis(unix_ms * 20), unix_ms };
        let executed = self.replica.execute(&[key.as_bytes()], Access::Write, now, |keys, _| work(keys[0]));
        self.replica.settle().expect("the disk works");
        executed.expect("the key is served").value
    }

    fn run(&self, line: &str, unix_ms: u64) -> Reply {
        let mut args = line.split(' ').map(str::as_bytes).collect();
        fuse_final(&mut args, 0);
        let command = Command::find(args[0]).expect("a data command");
        self.with_key(str::from_utf8(args[1]).expect("a key"), unix_ms, |key| command.run(&args, &mut [key]))
    }

    fn tell(&mut self, other: &Self) {
        for record in self.replica.history(self.sent, usize::MAX).expect("history reaches back") {
            let frame = record.frame(record.span.clone());
            let verdict = other.replica.accept(&frame, Source(1), Now::default());
            assert!(matches!(verdict, Ok(Verdict::Accepted(_) | Verdict::Staged { .. })));
            other.replica.finish_shut_keys(Now::default()).expect("the disk works");
        }
        other.replica.settle().expect("the disk works");
        self.sent = self.replica.published().history.end;
    }
}

fn plain() -> Config {
    Config { shards: 1, segment_bytes_min: 1 << 16, ..Config::default() }
}

fn indexed(cache_bytes: usize, page_bytes_max: usize) -> Config {
    let large_keys = LargeKeys { units_min: 8, page_bytes_max, derive: Some(cellmesh_types::derive) };
    Config { cache_bytes, large_keys, units_per_row_max: 4, units_cached_by_scan_max: 16, ..plain() }
}

fn fill_in(template: &str, random: &mut StdRng) -> String {
    let word = |word: &str| {
        let number = random.random_range(0..300);
        let (bracket, letter) = word.split_at(usize::from(word.starts_with(['(', '['])));
        match (letter, number) {
            ("M" | "N", _) if number % 50 == 0 => format!("{bracket}m{number}{}", "-long".repeat(9)),
            ("M" | "N", _) => format!("{bracket}m{number}"),
            ("S", 0..20) => format!("{bracket}{}", ["-0", "0", "inf", "-inf"][number % 4]),
            ("S", _) => format!("{bracket}{}", number as f64 / 4.0 - 20.0),
            _ => word.to_owned(),
        }
    };
    template.split(' ').map(word).join(" ")
}

#[test]
fn answers_stay_the_same_through_merges_evictions_and_restarts() {
    compare_answers(0..24, false);
}

#[test]
fn answers_and_conflicts_stay_the_same_beside_final_removals() {
    compare_answers(0..12, true);
}

fn compare_answers(seeds: std::ops::Range<u64>, has_finals: bool) {
    for seed in seeds {
        let mut random = StdRng::seed_from_u64(seed);
        let small = indexed([1, 20_000, 100_000][seed as usize % 3], [32, 64, 256, 1024][seed as usize % 4]);
        // Half of the runs begin as an older release did, with no index.
        let first = if seed % 8 < 4 { small.clone() } else { plain() };
        let mut worlds = [plain(), first].map(|config| [1, 2].map(|at| Cell::open(MemoryDisk::default(), &config, at)));
        for step in 1..4_000 {
            let (at, choice) = (random.random_range(0..2), random.random_range(0..1_000));
            let templates = match choice {
                0..550 => &WRITES[..],
                550..562 => &RARE_WRITES,
                _ => &READS,
            };
            let line = fill_in(templates.choose(&mut random).expect("there are some"), &mut random);
            let is_removal = ["DEL ", "HDEL ", "ZREM ", "EDGE.DEL "].iter().any(|name| line.starts_with(name));
            let line = if has_finals && is_removal && random.random() { format!("MESH FINAL {line}") } else { line };
            // A page counts what deletions have left, and only a key with an index is erased for its seals.
            let line = if has_finals { line.replace("COUNT 7", "COUNT 999") } else { line };
            for key in ["z", "h", "s", "g"].into_iter().filter(|_| has_finals && step % 200 == 0) {
                let listed =
                    |cell: &Cell| cell.with_key(key, step, conflicts).into_iter().map(|it| (it.path, it.value));
                assert!(
                    listed(&worlds[0][at]).eq(listed(&worlds[1][at])),
                    "seed {seed}, step {step}: conflicts of {key}"
                );
            }
            let [right, found] = worlds.each_ref().map(|cells| format!("{:?}", cells[at].run(&line, step)));
            assert_eq!(found, right, "seed {seed}, step {step}: {line}");
            for ([one, other], config) in worlds.iter_mut().zip([&plain(), &small]) {
                if choice % 10 == 0 {
                    [&*one, &*other][at].replica.write_back().expect("the disk works");
                } else if choice % 50 == 1 {
                    one.tell(other);
                    other.tell(one);
                }
                if choice % 500 == 1 {
                    one.disk.crash(step);
                    *one = Cell::open(one.disk.clone(), config, 10 + step);
                }
            }
        }
    }
}

#[test]
fn the_first_count_rank_deadline_or_deletion_reads_little_of_a_large_key() {
    let config = indexed(1 << 30, 256);
    let cell = Cell::open(MemoryDisk::default(), &config, 1);
    for member in 0..2_000 {
        for line in ["ZADD z M M", "HSET h M 1", "SADD s M", "EDGE.ADD g M M 1"] {
            cell.run(&line.replace(" M", &format!(" {member}")), 1);
        }
    }
    cell.run("HINCRBY h 5 1", 1);
    cell.run("PEXPIRE g 100", 1);
    cell.run("EDGE.ADD g a b 1", 1);
    cell.replica.trim_log().expect("the disk works");
    let reads = [("SCARD s", 2_000), ("ZRANK z 1500", 1_500), ("ZCOUNT z 10 (20", 10), ("HLEN h", 2_000), ("DEL h", 1)];
    for (line, answer) in reads.into_iter().chain([("EXPIRE h 9", 1), ("EXISTS g", 0), ("EDGE.ADD g 1 1 1", 1)]) {
        let cell = Cell::open(cell.disk.copy(), &config, 2);
        let rows_before = cell.disk.rows_read();
        assert_eq!(cell.run(line, 200), Reply::Integer(answer));
        assert!(cell.disk.rows_read() - rows_before < 400, "{line}");
    }
}

#[test]
fn a_fold_that_a_closing_missed_does_not_count_in_a_large_key() {
    let mut cell = Cell::open(MemoryDisk::default(), &indexed(1 << 30, 256), 1);
    (0..20).for_each(|member| _ = cell.run(&format!("ZADD z 1 {member}"), 1));
    cell.run("ZINCRBY z 2 folded", 1);
    cell = Cell::open(cell.disk.copy(), &indexed(1 << 30, 256), 2);
    cell.run("ZINCRBY z 3 folded", 1);
    cell.replica.open_round(&RING, 1).expect("the disk works");
    cell.with_key("z", 1, |key| collect::anchor(key, b"\x04folded", 1, &|_| false));
    cell.with_key("z", 1, |key| {
        let stable = key.seen();
        collect::collect(key, b"\x04folded", 1, &stable);
    });
    assert_eq!([cell.run("ZCARD z", 1), cell.run("ZCOUNT z 5 5", 1)], [21, 1].map(Reply::Integer));

    let dot = Dot { actor: Actor(9), sequence: 1 };
    let closing = Closing { round: 2, dot, known: Vector::from_iter([dot]) };
    cell.replica.add_closings(&[(RING.clone(), closing)]).expect("the disk works");
    assert_eq!([cell.run("ZCARD z", 1), cell.run("ZCOUNT z 5 5", 1)], [20, 0].map(Reply::Integer));
}

#[test]
fn random_members_of_a_large_key_take_little_memory_and_pops_never_repeat() {
    let cell = Cell::open(MemoryDisk::default(), &indexed(1 << 20, 256), 1);
    let add = |members: std::ops::Range<usize>| cell.run(&format!("SADD s {}", members.format(" ")), 1);
    let numbers = |reply: Reply| {
        let number = |member: &Reply| str::from_utf8(member.as_bytes()?).ok()?.parse::<usize>().ok();
        reply.as_list().expect("a list").iter().map(|member| number(member).expect("a member")).collect_vec()
    };
    add(0..20_000);
    let bytes_before = cell.replica.cache_bytes();
    let drawn = numbers(cell.run("SRANDMEMBER s -20000", 1));
    let tenths = drawn.iter().counts_by(|member| member / 2_000);
    assert!(tenths.len() == 10 && tenths.values().all(|count| (1_800..2_200).contains(count)), "{tenths:?}");
    assert!(!drawn.iter().map(usize::to_string).is_sorted());
    assert!(cell.replica.cache_bytes() < bytes_before + 4 * 20_000);
    add(20_000..25_000);

    let mut popped = Vec::new();
    for round in 0..40 {
        popped.extend(numbers(cell.run("SPOP s 700", 1)));
        add(25_000 + round * 300..25_300 + round * 300);
        cell.replica.write_back().expect("the disk works");
    }
    popped.extend(numbers(cell.run("SPOP s 99999", 1)));
    assert!(popped.into_iter().sorted().eq(0..37_000));
}

#[test]
fn a_key_that_grows_large_gives_up_its_orders_in_memory() {
    let bytes_after = |early: &str| {
        let cell = Cell::open(MemoryDisk::default(), &indexed(1 << 20, 256), 1);
        cell.run("ZADD z 1 first", 1);
        cell.run(early, 1);
        cell.run(&format!("ZADD z {}", (0..20_000).map(|member| format!("1 {member}")).join(" ")), 1);
        cell.replica.cache_bytes()
    };
    let usual = bytes_after("ZSCORE z first");
    assert_eq!([bytes_after("ZRANK z first"), bytes_after("ZRANDMEMBER z")], [usual; 2]);
}
