//! A transaction merges as its commands would, had they been sent one by one.

use cellmesh_types::Command;
use cellmesh_types::testing::{Cell, show};
use itertools::Itertools;

use crate::script::play;

/// What `b` replies to the commands, and then what `read` gives there and at `a`, which hears of them, now and later.
fn outcome(before: &str, lines: &[&str], read: &str, run: impl Fn(&mut Cell, &[&str]) -> Vec<String>) -> Vec<String> {
    let [mut a, mut b, _] = play(before);
    let mut seen = run(&mut b, lines);
    a.hear(&b);
    for wait_ms in [0, 10_000, 1_000_000] {
        for cell in [&mut b, &mut a] {
            cell.clock_ms += wait_ms;
            seen.push(cell.run(read));
        }
    }
    seen
}

fn one_by_one(cell: &mut Cell, lines: &[&str]) -> Vec<String> {
    lines.iter().map(|line| cell.run(line)).collect()
}

fn together(cell: &mut Cell, lines: &[&str]) -> Vec<String> {
    cell.with_key("k", |key| {
        let requests = lines.iter().map(|line| line.split(' ').map(str::as_bytes).collect_vec());
        requests.map(|args| show(&Command::find(args[0]).unwrap().run(&args, &mut [&mut *key]))).collect()
    })
}

/// Tries each transaction of four of these writes or deadlines that has one in the past.
fn check_all(start: &str, writes: &[&str], read: &str) {
    let commands = writes.iter().copied().chain(["EXPIRE k 0", "EXPIRE k 5"]);
    let all = std::iter::repeat_n(commands, 4).multi_cartesian_product().filter(|lines| lines.contains(&"EXPIRE k 0"));
    let lives = ["a: PERSIST k", "a: EXPIRE k 500"];
    for (lines, maker, life) in itertools::iproduct!(all, ["a", "b"], lives) {
        let before = format!("{maker}: {start}; merge; {life}");
        let [found, due] = [together, one_by_one].map(|run| outcome(&before, &lines, read, run));
        assert_eq!(found, due, "{lines:?} after: {before}");
    }
}

#[test]
fn a_longer_life_keeps_the_members_that_a_transaction_wrote_before_a_past_deadline() {
    check_all("SADD k 1", &["SADD k 1", "SADD k 2", "SADD k 3", "SREM k 2", "DEL k"], "SMEMBERS k");
    check_all("HSET k f 1", &["HSET k f 2", "HSET k g 3", "HDEL k g"], "HGETALL k");
    check_all("ZADD k 1 m", &["ZADD k 2 n", "ZINCRBY k 10 m", "ZREM k n"], "ZRANGE k 0 -1 WITHSCORES");
}

#[test]
fn a_longer_life_keeps_the_increments_that_a_transaction_made_before_a_past_deadline() {
    check_all("INCRBY k 1", &["INCRBY k 10", "INCRBY k 100", "SET k 1000 KEEPTTL"], "GET k");
    check_all("HINCRBY k f 1", &["HINCRBY k f 10", "HINCRBY k g 100", "HDEL k g"], "HGETALL k");
}

#[test]
fn a_longer_life_keeps_the_edits_that_a_transaction_made_before_a_past_deadline() {
    let writes = ["JSON.SET k $.m 2", "JSON.NUMINCRBY k $.n 10", r#"JSON.MERGE k $ {"o":3}"#];
    check_all(r#"JSON.SET k $ {"n":1}"#, &writes, "JSON.GET k");
}
