//! What `KEY.READ … WITHENDS` says of keys whose writes end at different times, and copies of such keys.

use cellmesh_types::testing::START_MS;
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
        ("HSET k f 1 g 2", "b: HINCRBY k g 1", "[hash, END, [0, [f, 1, g, 3]], [END, -1], [1]]"),
        ("ZADD k 2 m", "b: ZADD k 1 n", "[zset, END, [0, [n, 1, m, 2]], [-1, END]]"),
        ("EDGE.ADD k x y 1", "b: EDGE.ADD k x z 2", "[graph, END, [0, [x, y, 1, nil, x, z, 2, nil]], [END, -1]]"),
    ];
    for (first, concurrent, reply) in cases {
        assert_eq!(read_after(first, concurrent), reply);
    }
}

#[test]
fn a_value_ends_with_the_last_of_its_writes() {
    assert_eq!(read_after("INCRBY k 5", "b: INCRBY k 100"), "[string, END, 105, [-1], [0]]");
    assert_eq!(read_after("SET k 5", "b: INCRBY k 100"), "[string, END, 105, [-1], [0]]");
    for edit in ["JSON.SET k $.m 2", "JSON.NUMINCRBY k $.n 1"] {
        let reply = read_after(r#"JSON.SET k $ {"n":1}"#, &format!("b: {edit}"));
        assert!(reply.ends_with("[-1], [0]]"), "{reply}");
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
fn a_key_that_replaced_counters_of_another_type_has_no_ends_of_its_own() {
    for counting in ["HINCRBY k f 1", "ZINCRBY k 1 m"] {
        let [mut cell, ..] = play(&format!("a: {counting}; a: SET k v PXAT {END}"));
        assert_eq!(cell.run("KEY.READ k 0 WITHENDS"), format!("[string, {END}, v, []]"), "{counting}");
    }
}

const OTHERS: [&str; 5] = ["EXPIRE k 5", "EXPIRE k 50", "EXPIRE k 500", "PERSIST k", "DEL k"];

fn random_write(rng: &mut StdRng, write: &str) -> String {
    write.replace('#', ["m", "n", "o"].choose(rng).unwrap())
}

/// Three cells make this write to some members, and set deadlines. Then they merge.
fn random_history(rng: &mut StdRng, write: &str) -> String {
    let mut step = |_| {
        let [cell, other] = [(); 2].map(|()| *["a", "b", "c"].choose(rng).unwrap());
        match rng.random_range(0..10) {
            0..4 => format!("{cell}: {}", random_write(rng, write)),
            4..7 => format!("{cell}: {}", OTHERS.choose(rng).unwrap()),
            7..9 if cell != other => format!("{cell} hears {other}"),
            _ => "wait 3".into(),
        }
    };
    (0..14).map(&mut step).join("; ") + "; merge"
}

#[test]
fn members_last_as_long_as_it_says_in_random_histories() {
    let writes = [("SADD k #", "SISMEMBER"), ("HINCRBY k # 1", "HEXISTS"), ("HSET k # 1", "HEXISTS")];
    let mut staggered_count = 0;
    for seed in 0..3_000 {
        let (mut rng, (write, is_member)) = (StdRng::seed_from_u64(seed), writes[seed as usize % writes.len()]);
        let script = random_history(&mut rng, write);
        let [mut cell, ..] = play(&script);
        let reply = cell.run("KEY.READ k 0 WITHENDS");
        let Some((page, rest)) = reply.split_once("]], [") else { continue };
        let ends = rest.split("], [").next().unwrap();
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
fn each_member_of_a_renamed_or_copied_key_ends_when_it_would_have() {
    for (add, read) in [("SADD k #", "SMEMBERS to"), ("HSET k # v", "HKEYS to"), ("ZADD k 1 #", "ZRANGE to 0 -1")] {
        let [m, n] = ["m", "n"].map(|member| add.replace('#', member));
        for command in ["RENAME", "COPY"] {
            play(&format!(
                "a: {m}; a: EXPIRE k 8; b: {n}; merge; a: {command} k to;
                 all: TTL to = 8; all: {read} = [m, n]; wait 9; all: {read} = [n]; all: TTL to = -1"
            ));
        }
    }
}

#[test]
fn a_value_that_would_change_at_a_deadline_is_not_copied_until_it_has_one_end() {
    for (first, concurrent) in [
        ("INCRBY k 5", "INCRBY k 100"),
        ("HSET k f 1", "HINCRBY k f 2"),
        ("ZADD k 1 m", "ZINCRBY k 2 m"),
        (r#"JSON.SET k $ {"n":1}"#, "JSON.SET k $.m 2"),
    ] {
        for (command, cure) in
            ["RENAME", "RENAMENX", "COPY"].into_iter().zip(["PERSIST k", "EXPIRE k 8", "PEXPIRE k 1"])
        {
            let [mut cell, ..] =
                play(&format!("a: {first}; merge; a: EXPIRE k 8; b: {concurrent}; merge; a: SET taken 1"));
            let (before, copy) = (cell.units("k"), format!("{command} k to"));
            assert!(cell.run(&copy).starts_with("ERR a part of a value in 'k' expires before the rest"), "{first}");
            assert_eq!(["RENAME k k", "COPY k taken", "EXISTS to"].map(|line| cell.run(line)), ["OK", "0", "0"]);
            assert_eq!(cell.units("k"), before);
            cell.run(cure);
            assert!(matches!(&*cell.run(&copy), "OK" | "1"), "{first}");
        }
    }
}

#[test]
fn a_copy_is_refused_or_shows_what_its_source_does_at_all_times_and_after_the_same_writes() {
    let kinds = [
        ("SADD k #", "SMEMBERS k"),
        ("HSET k # 1", "HGETALL k"),
        ("HINCRBY k # 1", "HGETALL k"),
        ("ZADD k 1 #", "ZRANGE k 0 -1 WITHSCORES"),
        ("EDGE.ADD k x # 1", "EDGE.OUT k x"),
        ("INCR k", "GET k"),
    ];
    let of_copy = |line: &str| line.replacen(" k", " to", 1);
    let (mut staggered_count, mut refused_count) = (0, 0);
    for seed in 0..6_000 {
        let (mut rng, (write, read)) = (StdRng::seed_from_u64(seed), kinds[seed as usize % kinds.len()]);
        let mut script = random_history(&mut rng, write);
        if rng.random_bool(0.3) {
            script = format!("{}; {script}", random_history(&mut rng, write).replace(" k", " to"));
        }
        let [mut a, mut b, _] = play(&script);
        let is_staggered = !a.run("KEY.READ k 0 WITHENDS").ends_with("[]]");
        match &*a.run("COPY k to REPLACE") {
            "1" => staggered_count += usize::from(is_staggered),
            "0" => continue,
            _ => {
                assert!(write.contains("INCR"), "{script}");
                refused_count += 1;
                continue;
            }
        }
        b.hear(&a);
        let (cell, mut later) = (if rng.random() { &mut a } else { &mut b }, Vec::new());
        for wait_ms in [0, 0, 3_000, 3_000, 50_000, 500_000] {
            cell.clock_ms += wait_ms;
            assert_eq!(cell.run(&of_copy(read)), cell.run(read), "after {later:?} after: {script}");
            // Where a value ends and an equal one that had lost lives on, only the source shows a deadline for new writes.
            let [copied_ms, own_ms] =
                ["to", "k"].map(|key| cell.run(&format!("PEXPIRETIME {key}")).parse::<i64>().unwrap());
            assert!(own_ms.cast_unsigned() <= copied_ms.cast_unsigned(), "{later:?} after: {script}");
            let line = match rng.random_range(0..8) {
                _ if copied_ms != own_ms => read.into(),
                0 | 1 => random_write(&mut rng, write),
                2 => OTHERS.choose(&mut rng).unwrap().to_string(),
                _ => read.into(),
            };
            later.push((wait_ms, [cell.run(&of_copy(&line)), cell.run(&line), line]));
        }
    }
    assert!(staggered_count > 300 && refused_count > 100, "{staggered_count} and {refused_count}");
}

#[test]
fn added_members_have_their_own_ends_and_shorten_no_life() {
    let [soon, late] = [5_000, 50_000].map(|ms| START_MS + ms);
    let add = format!("a: KEY.ADD k set {soon} m -1 n {late} o 1 gone {late} p {soon} p = 4");
    for (before, left) in [
        ("wait 0", ["[n, o]", "[n]"]),
        (&*add, ["[n, o]", "[n]"]),
        ("b: SADD k m", ["[m, n, o]", "[m, n]"]),
        ("a: SADD k q; a: EXPIRE k 2; a: SADD k r", ["[n, o]", "[n]"]),
        ("a: SADD k q; a: EXPIRE k 20", ["[m, n, o, p, q]", "[n]"]),
    ] {
        play(&format!(
            "{before}; merge; {add}; wait 6; all: SMEMBERS k = {}; wait 50; all: SMEMBERS k = {}",
            left[0], left[1]
        ));
    }
    play(&format!(
        "a: HINCRBY k f 7; a: KEY.ADD k hash -1 f 1 {soon} g 2; all: HGETALL k = [f, 1, g, 2]; wait 6; all: HLEN k = 1"
    ));
    play(&format!("a: KEY.ADD k zset -1 m 1 {soon} n 2; wait 6; all: ZRANGE k 0 -1 WITHSCORES = [m, 1]"));
}

#[test]
fn a_bad_row_adds_no_member() {
    let [mut cell, ..] = play("a: SET text v");
    for line in ["k zset -1 m 1 -1 n nan", "k set -1 m -2 n", "k hash -1 f 1 -1 g", "k string -1 v", "text set -1 m"] {
        let reply = cell.run(&format!("KEY.ADD {line}"));
        assert!((reply.starts_with("ERR") || reply.starts_with("WRONGTYPE")) && cell.units("k").is_empty(), "{line}");
    }
}
