//! What `KEY.READ … WITHENDS` says of keys whose writes end at different times.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::script::play;

const END: &str = "4000000000000";

/// Cell `a` makes the key and gives it a deadline, while `b` writes to it.
fn read_after(first: &str, concurrent: &str) -> String {
    let [mut cell, ..] = play(&format!("a: {first}; merge; a: PEXPIREAT k {END}; {concurrent}; merge"));
    cell.run("KEY.READ k 0 COUNT 10 WITHENDS").replace(END, "END")
}

#[test]
fn each_member_has_its_own_end() {
    let cases = [
        ("SADD k m n", "b: SADD k n o", "[set, END, [0, [m, n, o]], [END, -1, -1]]"),
        ("HSET k f 1 g 2", "b: HINCRBY k g 1", "[hash, END, [0, [f, 1, g, 3]], [END, -1]]"),
        ("ZADD k 2 m", "b: ZADD k 1 n", "[zset, END, [0, [n, 1, m, 2]], [-1, END]]"),
        ("EDGE.ADD k x y 1", "b: EDGE.ADD k x z 2", "[graph, END, [0, [x, y, 1, nil, x, z, 2, nil]], [END, -1]]"),
    ];
    for (first, concurrent, reply) in cases {
        assert_eq!(read_after(first, concurrent), reply);
    }
}

#[test]
fn a_value_ends_with_the_last_of_its_writes() {
    assert_eq!(read_after("INCRBY k 5", "b: INCRBY k 100"), "[string, END, 105, [-1]]");
    assert_eq!(read_after("SET k 5", "b: INCRBY k 100"), "[string, END, 105, [-1]]");
    for edit in ["JSON.SET k $.m 2", "JSON.NUMINCRBY k $.n 1"] {
        let reply = read_after(r#"JSON.SET k $ {"n":1}"#, &format!("b: {edit}"));
        assert!(reply.ends_with("[-1]]"), "{reply}");
    }
}

#[test]
fn a_value_does_not_live_on_by_one_that_has_lost_to_it() {
    for loser in ["SET k lost", "INCR k", "SADD k lost"] {
        let [mut cell, ..] = play(&format!("b: {loser}; a: SET k won PXAT {END}; merge"));
        assert_eq!(cell.run("KEY.READ k 0 WITHENDS"), format!("[string, {END}, won, [{END}]]"), "{loser}");
    }
}

#[test]
fn a_key_that_ends_whole_has_no_ends_of_its_own() {
    assert_eq!(read_after("SADD k m", "merge; b: SADD k n"), "[set, END, [0, [m, n]], []]");
    assert_eq!(read_after("INCRBY k 5", "merge; b: INCRBY k 100"), "[string, END, 105, []]");
    assert_eq!(read_after("SADD k m", "b: PERSIST k; b: EXPIRE k 9; b: PERSIST k"), "[set, -1, [0, [m]], []]");
    play("a: SADD k m; a: KEY.READ k 0 = [set, -1, [0, [m]]]; a: KEY.READ none 0 WITHENDS = nil");
}

#[test]
fn nor_has_one_that_replaced_counters_of_another_type() {
    for counting in ["HINCRBY k f 1", "ZINCRBY k 1 m"] {
        let [mut cell, ..] = play(&format!("a: {counting}; a: SET k v PXAT {END}"));
        assert_eq!(cell.run("KEY.READ k 0 WITHENDS"), format!("[string, {END}, v, []]"), "{counting}");
    }
}

#[test]
fn members_last_as_long_as_it_says_in_random_histories() {
    let writes = [("SADD k #", "SISMEMBER"), ("HINCRBY k # 1", "HEXISTS"), ("HSET k # 1", "HEXISTS")];
    let others = ["EXPIRE k 5", "EXPIRE k 50", "EXPIRE k 500", "PERSIST k", "DEL k"];
    let mut staggered_count = 0;
    for seed in 0..3_000 {
        let (mut rng, (write, is_member)) = (StdRng::seed_from_u64(seed), writes[seed as usize % writes.len()]);
        let mut step = |_| {
            let [cell, other] = [(); 2].map(|()| *["a", "b", "c"].choose(&mut rng).unwrap());
            match rng.random_range(0..10) {
                0..4 => format!("{cell}: {}", write.replace('#', ["m", "n", "o"].choose(&mut rng).unwrap())),
                4..7 => format!("{cell}: {}", others.choose(&mut rng).unwrap()),
                7..9 if cell != other => format!("{cell} hears {other}"),
                _ => "wait 3".into(),
            }
        };
        let script = (0..14).map(&mut step).join("; ") + "; merge";
        let [mut cell, ..] = play(&script);
        let reply = cell.run("KEY.READ k 0 WITHENDS");
        let Some((page, ends)) = reply.rsplit_once(", [") else { continue };
        let ends = Vec::from_iter(ends.trim_end_matches(']').split(", ").filter_map(|end| end.parse::<i64>().ok()));
        let deadline: i64 = cell.run("PEXPIRETIME k").parse().unwrap();
        let members = page.split(['[', ']', ',', ' ']).filter(|word| ["m", "n", "o"].contains(word));
        let due = members.enumerate().map(|(index, member)| (member, *ends.get(index).unwrap_or(&deadline)));
        let due = due.collect_vec();
        staggered_count += usize::from(!ends.is_empty());
        let times = due.iter().filter(|(_, end)| *end > 0).flat_map(|(_, end)| [*end, end + 1]);
        for time in times.chain([cell.clock_ms as i64 + 1_000_000]).sorted() {
            cell.clock_ms = time as u64;
            for (member, end) in &due {
                let shows = cell.run(&format!("{is_member} k {member}")) == "1";
                assert_eq!(shows, *end < 0 || time <= *end, "{member} at {time} of {reply} after: {script}");
            }
        }
    }
    assert!(staggered_count > 100, "{staggered_count}");
}

#[test]
fn a_renamed_or_copied_key_lives_until_the_last_of_its_writes_ends() {
    for (first, concurrent, left) in [
        ("HSET k f 1", "b: HSET k g 2", "-1"),
        ("INCRBY k 5", "b: INCRBY k 100", "-1"),
        (r#"JSON.SET k $ {"n":1}"#, "b: JSON.SET k $.m 2", "-1"),
        ("SADD k m", "b: TTL k", "8"),
    ] {
        for command in ["RENAME", "COPY"] {
            play(&format!(
                "a: {first}; merge; a: EXPIRE k 8; {concurrent}; all: TTL k = 8; a: {command} k to; all: TTL to = {left}"
            ));
        }
    }
}

/// See `journal/bugs/vclients-2-rename-ends-writes-early.md`.
#[test]
#[should_panic(expected = "left: \"[m, n]\"")]
fn known_bug_a_copy_keeps_all_of_a_key_until_its_last_end() {
    play("a: SADD k m; a: EXPIRE k 8; b: SADD k n; merge; a: COPY k to; wait 9; a: SMEMBERS to = [n]");
}
