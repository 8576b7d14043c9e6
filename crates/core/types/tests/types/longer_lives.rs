//! Adding to a key that looks expired, while another cell has given it a longer life.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Dot};
use cellmesh_types::testing::{Cell, START_MS, cells, merge_all};
use cellmesh_types::{Command, EXPIRY_UNIT, delete_expired, key_rests_on};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::script::play;

const LONGER_LIVES: [&str; 3] = ["a: PERSIST k", "a: EXPIRE k 500", "a: EXPIRE k 300; a: EXPIRE k 500"];

#[test]
fn a_longer_life_keeps_a_counter_that_went_on_after_the_shorter() {
    for (life, start) in LONGER_LIVES.into_iter().cartesian_product(["a: SET k 100 EX 6", "b: SET k 100 EX 6"]) {
        let dark = format!("{start}; merge; {life}; b: INCRBY k 10; wait 7; b: INCR k = 1; b: GET k = 1");
        play(&format!("{dark}; all: GET k = 111; all: CONFLICTS k = []; c: INCR k = 112; b: INCR k; all: GET k = 113"));
        play(&format!("{dark}; b: EXPIRE k 6; wait 7; b: INCR k = 1; b: EXPIRE k 6; wait 7; all: GET k = 112"));
    }
    play("a: INCRBY k 100; merge; b: EXPIRE k 6; wait 7; b: INCR k = 1; a: PERSIST k; all: GET k = 101");
    play("a: SET k 100 EX 6; merge; a: EXPIRE k 50; wait 7; b: INCR k; all: GET k = 101; wait 50; all: GET k = 1");
}

#[test]
fn a_longer_life_keeps_the_members_of_every_type() {
    let types = [
        ("SADD k # x", "SMEMBERS k = [1, 2, 3, x]"),
        ("HSET k # v", "HGETALL k = [1, v, 2, v, 3, v]"),
        ("HINCRBY k f #", "HGET k f = 6"),
        ("ZADD k # #", "ZRANGE k 0 -1 = [1, 2, 3]"),
        ("ZINCRBY k # m", "ZSCORE k m = 6"),
        ("EDGE.ADD k # z 1", "EDGE.COUNT k = 3"),
        (r##"JSON.MERGE k $ {"#":0}"##, "JSON.OBJLEN k = 3"),
    ];
    for (life, (add, check)) in LONGER_LIVES.into_iter().cartesian_product(types) {
        let [first, second, third] = ["1", "2", "3"].map(|member| add.replace('#', member));
        play(&format!("a: {first}; a: EXPIRE k 6; merge; {life}; b: {second}; wait 7; b: {third}; all: {check}"));
        play(&format!(
            "a: {first}; a: EXPIRE k 6; merge; {life}; wait 7; b: {second}; b: EXPIRE k 6; wait 7; b: {third}; \
             b: EXPIRE k 6; all: {check}; wait 100; all: {check}"
        ));
    }
}

#[test]
fn a_longer_life_brings_back_nothing_that_was_removed_or_replaced() {
    let dark = "a: HSET k f 1 g 2; a: HINCRBY k f 10; a: EXPIRE k 6; merge; a: PERSIST k; wait 7";
    play(&format!("{dark}; a: HDEL k g; b: HSET k h 3; all: HGETALL k = [f, 11, h, 3]"));
    play(&format!("{dark}; b: HSET k f 5; all: HGETALL k = [f, 5, g, 2]; all: CONFLICTS k = []"));
    play(&format!("{dark}; b: HINCRBY k f 5; b: HDEL k f; b: EXISTS k = 0; all: HGETALL k = [g, 2]"));
    play(&format!("{dark}; b: HSET k h 3; b: DEL k; all: EXISTS k = 0"));
    play(&format!("{dark}; b: HSET k h 3; b: SET k x; all: GET k = x; all: CONFLICTS k = []"));
    let dark =
        r#"a: JSON.SET k $ {"m":1,"n":1}; a: JSON.NUMINCRBY k $.n 1; a: EXPIRE k 6; merge; a: PERSIST k; wait 7"#;
    play(&format!(r#"{dark}; b: JSON.MERGE k $ {{"n":5}}; all: JSON.GET k = {{"m":1,"n":5}}"#));
    play(&format!(r#"{dark}; b: JSON.SET k $ {{"o":5}}; all: JSON.GET k = {{"o":5}}"#));
}

#[test]
fn emptying_a_key_that_started_anew_ends_its_deadline_and_nothing_older() {
    let emptied = "a: SADD k m; a: EXPIRE k 6; merge; a: PERSIST k; wait 7; b: SADD k n; b: EXPIRE k 6; b: SPOP k = n";
    play(&format!("{emptied}; b: EXISTS k = 0; b: SADD k o; b: TTL k = -1; all: SMEMBERS k = [m, o]"));
}

#[test]
fn an_assignment_that_lifted_the_deadline_keeps_what_was_added_under_it() {
    play("a: SET k 7 EX 6; merge; a: SET k 100; b: DECRBY k 3; wait 7; b: INCR k = 1; all: GET k = 98");
}

#[test]
fn a_longer_life_counts_for_a_key_that_two_cells_made_apart() {
    play("a: SADD k m; a: EXPIRE k 500; b: SADD k n; b: EXPIRE k 6; wait 7; b: SADD k o; all: SMEMBERS k = [m, n, o]");
}

#[test]
fn a_longer_life_keeps_a_write_under_a_deadline_that_a_third_cell_saw_end() {
    play(
        "a: SADD k m; merge; a: PERSIST k; b: EXPIRE k 6; c hears b; c: SADD k n; wait 7; b: SADD k o; \
         all: SMEMBERS k = [m, n, o]",
    );
}

#[test]
fn a_rate_limit_starts_afresh_at_each_cell() {
    let window = |cell: &str| format!("{cell}: INCR k = 1; {cell}: EXPIRE k 6; {cell}: INCR k = 2");
    let (at_a, at_b) = (window("a"), window("b"));
    for (a_windows, b_windows) in (0..4).cartesian_product(0..4) {
        let earlier = format!("{at_a}; wait 7; ").repeat(a_windows) + &format!("{at_b}; wait 7; ").repeat(b_windows);
        let start = format!("{at_a}; merge; a: INCR k; b: INCR k; wait 7; {earlier}");
        play(&format!("{start}{at_a}; wait 3; {at_b}; all: GET k = 4; wait 7; all: GET k = nil"));
    }
    // Each slides the deadline in the dark, and both lives end.
    let slid = "a: INCR k; b: INCR k; merge; a: EXPIRE k 6; merge; b: INCR k; b: EXPIRE k 6; wait 20";
    play(&format!("{slid}; a: INCR k = 1; a: EXPIRE k 60; all: GET k = 1; b: INCR k = 2; all: GET k = 2"));
}

#[test]
fn a_life_keeps_only_what_had_not_ended_when_it_was_set() {
    let window = "a: INCR k; a: EXPIRE k 6; wait 7; ";
    for (before, after) in (0..8).cartesian_product(0..8) {
        let (before, later) = (window.repeat(before), window.repeat(after));
        play(&format!(
            "{before}a: INCRBY k 100; a: EXPIRE k 6; merge; b: PERSIST k; wait 7; {later}all: GET k = {}",
            100 + after
        ));
    }
}

/// A cell that knows its clock to be wrong reads it as 0.
#[test]
fn a_deadline_in_the_past_is_no_longer_life_at_a_cell_with_no_clock() {
    let [mut a, mut b, _] =
        play("a: SET k old; merge; a: PEXPIRE k 0; b: PEXPIRE k 0; b: SADD k new; b: PERSIST k; merge");
    a.clock_ms = 0;
    assert_eq!([a.run("SMEMBERS k"), b.run("SMEMBERS k")], ["[new]"; 2]);
}

#[test]
fn a_cell_whose_clock_is_ahead_ends_no_other_cells_life() {
    let [mut a, mut b, _] = play("a: SADD k m; a: EXPIRE k 10; merge; a: SADD k n; a: EXPIRE k 20");
    b.clock_ms += 10 * 365 * 86_400_000;
    b.run("SADD k o");
    a.hear(&b);
    assert_eq!(a.run("SMEMBERS k"), "[m, n, o]");
}

fn stored_bytes(cell: &Cell) -> usize {
    cell.units("k").iter().map(|unit| unit.content_bytes()).sum()
}

#[test]
fn a_rate_limit_does_not_grow_with_its_windows() {
    let window = "a: INCR k; a: EXPIRE k 1; merge; b: INCR k; a: INCR k; merge; wait 2";
    let [few, many] = [130, 1_000].map(|count| stored_bytes(&play(&vec![window; count].join("; "))[0]));
    assert!(many <= few + 16, "{few} B, then {many} B");
}

#[test]
fn what_had_ended_is_deleted_once_it_is_settled() {
    let [mut a, ..] = play("a: SADD k m; a: EXPIRE k 6; wait 7; a: SADD k n");
    assert!(a.with_key("k", |key| delete_expired(key, u64::MAX)));
    assert_eq!((a.run("SMEMBERS k"), a.units("k").len()), ("[n]".to_owned(), 1));
}

#[test]
fn a_deadline_in_the_past_waits_for_reports_from_after_it_was_set() {
    let [mut a, b, _] = play("a: SADD k m; merge; wait 5; b: PERSIST k; a: EXPIRE k 0");
    a.with_key("k", |key| delete_expired(key, START_MS + 1_000));
    a.hear(&b);
    assert_eq!(a.run("SMEMBERS k"), "[m]");
}

#[test]
fn a_key_that_never_stops_starting_anew_loses_its_earlier_lives() {
    let [mut a, ..] = cells::<3>();
    for second in 0..100 {
        a.run(&format!("SADD k {second}"));
        a.run("PEXPIRE k 900");
        let settled_ms = a.clock_ms - 3_000;
        if second % 10 == 9 {
            a.with_key("k", |key| delete_expired(key, settled_ms));
        }
        assert_eq!(a.run("SMEMBERS k"), format!("[{second}]"));
        assert!(a.units("k").len() <= 22, "after {second} s");
        a.clock_ms += 1_000;
    }
}

#[test]
fn setting_a_key_and_its_deadline_again_and_again_does_not_grow_it() {
    let start = "a: SET k 1; a: EXPIRE k 1000; merge; b: INCRBY k 5";
    let again = |count| format!("{start}{}", "; a: SET k 1; a: EXPIRE k 1000".repeat(count));
    let [few, many] = [130, 1_000].map(|count| stored_bytes(&play(&again(count))[0]));
    assert_eq!(few, many);
    play(&format!("{}; all: GET k = 6; wait 1001; all: GET k = 5", again(3)));
}

#[test]
fn a_key_rests_on_what_a_dark_cell_had_of_it_whatever_came_since() {
    let rests = |had: &str, since: &str| {
        let [mut a, b, _] = play(&format!("a: {had}; merge; a: {since}"));
        a.with_key("k", |key| key_rests_on(key, &|dot| b.known.has(dot)))
    };
    let changes = ["EXPIRE k 5", "INCR k; a: EXPIRE k 5", "SET k 2 EX 5; a: SET k 3 EX 5", "SET k 2; a: EXPIRE k 5"];
    for (had, since) in ["SET k 1", "SET k 1 EX 9", "INCR k"].into_iter().cartesian_product(changes) {
        assert!(rests(had, since), "{had}; {since}");
    }
    assert!(rests("SET k 1", "SET k 2; a: SET k 3 EX 5"));
    assert!(rests("SADD k m", "SADD k n; a: SREM k m; a: EXPIRE k 5"));
    assert!(rests("JSON.SET k $ 1", "JSON.SET k $ 2; a: EXPIRE k 5"));
    for new in
        ["SET k 1 EX 9", "SET k 1 EX 9; a: SET k 2 EX 9; a: SET k 3 EX 9; a: EXPIRE k 5", "INCR k; a: EXPIRE k 5"]
    {
        assert!(!rests("SET other 1", new), "{new}");
    }

    let [mut a, b, _] = play("a: SET k 1; merge");
    a.with_key("k", |key| {
        for args in [[&b"SET"[..], b"k", b"2"], [b"EXPIRE", b"k", b"5"]] {
            Command::find(args[0]).unwrap().run(&args, &mut [&mut *key]);
        }
    });
    assert!(a.with_key("k", |key| key_rests_on(key, &|dot| b.known.has(dot))), "in one transaction");
}

#[test]
fn an_endless_life_keeps_all_that_its_cell_had_not_seen_end() {
    for (is_counter, is_last_write_shared) in [false, true].into_iter().cartesian_product([false, true]) {
        check_endless_lives(is_counter, is_last_write_shared);
    }
}

/// One cell gives the key an endless life in the dark. The others add to it, slide its deadline and let it expire.
/// In the end it holds all that was added, but for what that cell saw as ended.
fn check_endless_lives(is_counter: bool, is_last_write_shared: bool) {
    for seed in 0..700 {
        let (mut random, mut cells) = (StdRng::seed_from_u64(seed), cells::<3>());
        let add = |cell: &mut Cell, step: u32| match is_counter {
            true => cell.run(&format!("INCRBY k {}", 1_u64 << step)),
            false => cell.run(&format!("SADD k {step}")),
        };
        let added = |cell: &mut Cell| -> BTreeSet<u32> {
            let count: u64 = if is_counter { cell.run("GET k").parse().unwrap_or(0) } else { 0 };
            let shows = |step: &u32| count >> step & 1 == 1 || cell.run(&format!("SISMEMBER k {step}")) == "1";
            (0..60).filter(shows).collect()
        };
        let (dark_from, mut expected) = (random.random_range(0..30), BTreeSet::new());
        for step in 0..60 {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
            let here = random.random_range(usize::from(step > dark_from)..3);
            if step == dark_from {
                merge_all(&mut cells);
                add(&mut cells[0], step);
                if is_last_write_shared {
                    merge_all(&mut cells);
                }
                cells[0].run("PERSIST k");
                expected = added(&mut cells[0]);
                continue;
            }
            match random.random_range(0..20) {
                0..8 => {
                    add(&mut cells[here], step);
                    expected.insert(step);
                }
                8..13 => _ = cells[here].run(&format!("PEXPIRE k {}", random.random_range(1..400))),
                13 => cells[here].actor = Actor(10 + u64::from(step)),
                _ if step < dark_from => merge_all(&mut cells),
                _ => {
                    let [listener, speaker] = cells.get_disjoint_mut([here, 3 - here]).unwrap();
                    listener.hear(speaker);
                }
            }
        }
        merge_all(&mut cells);
        for cell in &mut cells {
            assert_eq!(added(cell), expected, "seed {seed}, {}", if is_counter { "counter" } else { "set" });
        }
    }
}

#[test]
fn an_endless_life_keeps_a_counter_whose_deadline_a_third_cell_saw_end() {
    let start = "a: INCRBY k 100; merge; a: EXPIRE k 6; b hears a; a: INCRBY k 10; c: PERSIST k; wait 7; b: INCR k = 1";
    play(&format!("{start}; all: GET k = 111; all: TTL k = -1"));
    play(&format!("{start}; b: EXPIRE k 6; all: GET k = 111; wait 7; all: GET k = 111"));
}

#[test]
fn an_endless_life_counts_though_other_data_had_just_ended() {
    play(
        "b: SADD k temp; b: EXPIRE k 10; a: SADD k ann; merge; a: SADD k bo; a: EXPIRE k 1; wait 11; b: PERSIST k; \
         all: SMEMBERS k = [ann, bo]",
    );
}

#[test]
fn a_member_has_the_longer_life_though_its_own_was_deleted() {
    play(
        "a: SADD k first; a: EXPIRE k 15; b hears a; a: SADD k late; c: SADD k truck; c: EXPIRE k 1000; b: DEL k; \
         wait 16; all: SMEMBERS k = [late, truck]; a: EXPIRE k 1000; all: SMEMBERS k = [late, truck]",
    );
}

#[test]
fn what_a_longer_life_brought_back_ends_with_it() {
    play(
        "a: SADD k m; a: EXPIRE k 12; b: SADD k expired; b: EXPIRE k 1; wait 2; b: SADD k new; all: SCARD k = 3; \
         wait 11; all: SMEMBERS k = [new]",
    );
    play(
        "a: INCR k; merge; a: INCRBY k 10; b hears a; c: EXPIRE k 14; b: EXPIRE k 1; wait 2; b: INCRBY k 100; \
         all: GET k = 111; wait 13; all: GET k = 100; a: INCRBY k 1000 = 1100; all: GET k = 1100",
    );
}

#[test]
fn a_key_shows_a_deadline_while_anything_of_it_is_to_end() {
    play(
        "a: SADD k ann; a: EXPIRE k 15; merge; a: SREM k ann; a: SADD k bo; b: SADD k cy; all: TTL k = 15; wait 16; \
         all: SMEMBERS k = [bo]; all: TTL k = -1",
    );
    let midnight = format!("PEXPIREAT k {}", START_MS + 15_000);
    play(&format!(
        "a: INCRBY k 100; merge; a: {midnight}; b hears a; a: DEL k; b: INCR k; c: {midnight}; all: TTL k = 15"
    ));
}

#[test]
fn a_deadline_takes_no_edit_from_a_text_that_outlives_it() {
    play(
        r#"a: JSON.SET k $ {"id":7}; merge; a: EXPIRE k 12; b: JSON.SET k $.o {"s":"open","p":5,"t":[1,2],"n":10};
           merge; a: JSON.SET k $.o.s "paid"; a: JSON.DEL k $.o.p; a: JSON.ARRPOP k $.o.t 0;
           a: JSON.NUMINCRBY k $.o.n -10; wait 13; all: JSON.GET k = {"o":{"s":"paid","t":[2],"n":0}};
           a: EXPIRE k 5; all: JSON.GET k = {"o":{"s":"paid","t":[2],"n":0}}; wait 6; all: EXISTS k = 0"#,
    );
}

#[test]
fn a_document_that_started_anew_keeps_its_deadline_when_it_is_replaced() {
    let writes = [r#"JSON.SET k $ {"c":1}"#, "JSON.CLEAR k $", "JSON.MERGE k $ 5"];
    for (old, write) in [r#"JSON.SET k $ {"a":1}"#, "SADD k m"].into_iter().cartesian_product(writes) {
        play(&format!(
            r#"a: {old}; a: EXPIRE k 1; wait 2; a: JSON.MERGE k $ {{"b":1}}; a: EXPIRE k 500; a: {write};
               all: TTL k = 500; wait 501; all: EXISTS k = 0"#
        ));
    }
}

#[test]
fn a_set_of_many_members_has_the_same_lives() {
    let many = |prefix: &str| (0..40).map(|index| format!("{prefix}{index}")).join(" ");
    let day = |cell: &str, name: &str| format!("{cell}: SADD k {}; {cell}: EXPIRE k 6; {cell}: EXPIRE k 6", many(name));
    let start = format!("{}; merge; a: TTL k; a: SADD k late; merge", day("a", "m"));
    let (first, second) = (day("b", "n"), day("b", "o"));
    play(&format!("{start}; a: PERSIST k; wait 7; {first}; wait 7; {second}; all: SCARD k = 121"));
    play(&format!("{start}; wait 7; {first}; wait 7; {second}; {}; all: SCARD k = 80", day("a", "p")));
}

/// The records are those of 0.3.0: a lapse with a write under its last life, and a `PERSIST` of that line.
#[test]
fn a_stored_life_spares_no_write_that_its_cell_saw_end() {
    let [_, mut b, _] = play("a: TTL k; a: SADD k expired; b: SADD k new; merge");
    let [life, write] = [1, 2].map(|sequence| Dot { actor: Actor(1), sequence });
    let (ended, claimed) = (vec![(1_u64, life)], vec![(2_u64, write)]);
    let lapse = ((START_MS, START_MS, &ended), 0_u64, &claimed, (vec![life], vec![life]));
    let persist =
        ((None::<u64>, vec![life], vec![write]), START_MS, None::<Dot>, (START_MS, START_MS, vec![(1_u64, write)]));
    b.with_key("k", |key| {
        key.put(EXPIRY_UNIT, &[0; 3], 0, postcard::to_stdvec(&lapse).unwrap().into());
        key.put(EXPIRY_UNIT, b"", START_MS, postcard::to_stdvec(&persist).unwrap().into());
    });
    assert_eq!(b.run("SMEMBERS k"), "[new]");
}

/// The records are those of 0.3.0: a write under a life that `DEL` removed, and a later life that began before it ended.
fn with_a_stored_life_and_an_earlier_claim() -> Cell {
    let [_, mut b, _] = play("a: TTL k; a: SADD k expired; b: SADD k new; merge");
    let life = Dot { actor: Actor(1), sequence: 1 };
    let claim = (Some(START_MS + 8_000), 2_u64, vec![life], vec![life], START_MS);
    let later_life = (Some(START_MS + 1_000_000), Vec::<Dot>::new(), Vec::<Dot>::new());
    b.with_key("k", |key| {
        let name = postcard::to_stdvec(&(Actor(1), 0_u32, 2_u64)).unwrap();
        key.put(EXPIRY_UNIT, &name, 0, postcard::to_stdvec(&claim).unwrap().into());
        key.put(EXPIRY_UNIT, b"", START_MS + 20, postcard::to_stdvec(&later_life).unwrap().into());
    });
    b
}

#[test]
fn a_stored_life_brings_back_no_write_that_had_its_own_end() {
    let mut b = with_a_stored_life_and_an_earlier_claim();
    assert_eq!(b.run("SMEMBERS k"), "[expired, new]");
    b.clock_ms += 9_000;
    assert_eq!([b.run("SMEMBERS k"), b.run("TTL k")], ["[new]", "991"]);
}

#[test]
fn nothing_ends_before_the_time_that_ttl_shows() {
    play(
        "a: SADD k m; a: EXPIRE k 1000; b hears a; b: SADD k n; a: DEL k; a: SADD k o; a: EXPIRE k 9; \
         all: TTL k = 9; wait 10; all: SMEMBERS k = [n]; all: TTL k = 990",
    );
    play(
        "a: SADD k m; a: EXPIRE k 6; merge; b: EXPIRE k 12; wait 7; a: SADD k n; a: EXPIRE k 1000; \
         all: TTL k = 1000; wait 10; all: SMEMBERS k = [m, n]",
    );
}

#[test]
fn keys_that_were_made_apart_have_the_longer_life_whenever_their_cells_meet() {
    let cases = [
        ("b: INCRBY k 10; b: EXPIRE k 1000; a: INCR k; a: EXPIRE k 12", "GET k = 11"),
        ("b: ZINCRBY k 1 bo; b: PERSIST k; a: ZINCRBY k 1 ann; a: EXPIRE k 12", "ZRANGE k 0 -1 = [ann, bo]"),
        ("b: SET k earlier EX 1000; a: SET k later EX 12", "GET k = later"),
        (
            "a: HINCRBY k f 1; merge; a: DEL k; a: HINCRBY k f 10; a: EXPIRE k 10; b: HINCRBY k f 100; b: EXPIRE k 1000",
            "HGET k f = 110",
        ),
    ];
    for (apart, check) in cases {
        play(&format!("{apart}; all: {check}; wait 13; all: {check}"));
        play(&format!("{apart}; wait 13; all: {check}"));
    }
}

#[test]
fn a_longer_life_keeps_what_ended_within_it_though_the_other_cell_set_a_new_life() {
    for (add, check) in [("SADD k", "SMEMBERS k = [1, 10, 100]"), ("INCRBY k", "GET k = 111")] {
        let again = format!("b: {add} 10; b: EXPIRE k 6; wait 7; b: {add} 100; b: EXPIRE k 6");
        play(&format!("a: {add} 1; a: EXPIRE k 500; {again}; all: {check}; wait 7; all: {check}"));
    }
}

#[test]
fn a_rate_limit_leaves_out_the_window_that_had_ended_at_an_idle_cell() {
    for count in 0..3 {
        let windows = "a: INCR k; a: EXPIRE k 6; wait 7; ".repeat(count);
        play(&format!("b: INCRBY k 100; b: EXPIRE k 6; wait 7; {windows}a: INCR k; a: EXPIRE k 60; all: GET k = 1"));
    }
}

#[test]
fn rate_limits_that_ran_apart_share_only_the_windows_that_overlap() {
    let window = "a: INCR k; a: EXPIRE k 6; wait 3; b: INCRBY k 100; b: EXPIRE k 6; wait 4; ";
    for count in 1..10 {
        play(&format!("{}a: INCR k; a: EXPIRE k 6; all: GET k = 102; wait 7; all: GET k = nil", window.repeat(count)));
    }
}

/// What a read gives at a cell that runs these writes in one transaction, and then beside a concurrent `PERSIST`.
fn read_after_transaction(start: &str, writes: &[&str], read: &str) -> [String; 2] {
    let [mut a, mut b, _] = play(&format!("{start}; merge; a: PERSIST k"));
    b.with_key("k", |key| {
        for args in writes.iter().map(|line| line.split(' ').map(str::as_bytes).collect_vec()) {
            Command::find(args[0]).unwrap().run(&args, &mut [&mut *key]);
        }
    });
    a.hear(&b);
    [b.run(read), a.run(read)]
}

#[test]
fn a_longer_life_overrules_a_past_deadline_with_a_write_after_it_in_one_transaction() {
    for maker in ["a", "b"] {
        for (add, read, due) in [
            ("SADD k", "SMEMBERS k", ["[10]", "[1, 10]"]),
            ("INCRBY k", "GET k", ["10", "11"]),
            ("HINCRBY k f", "HGET k f", ["10", "11"]),
        ] {
            let (start, write) = (format!("{maker}: {add} 1"), format!("{add} 10"));
            assert_eq!(read_after_transaction(&start, &["EXPIRE k 0", &write], read), due);
            assert_eq!(read_after_transaction(&start, &["EXPIRE k 0", &write, "EXPIRE k 5"], read), due);
        }
    }
}

/// So many are not copied, but read through a screen.
#[test]
fn very_many_additions_to_an_expired_key_show_as_few_do() {
    const COUNT: usize = 30_000;
    let mut cells = play("a: ZADD k 1 old 2 5 3 zz; a: ZINCRBY k 7 n; a: EXPIRE k 1; merge; b: PERSIST k; wait 2");
    let [a, b, _] = &mut cells;
    for batch in &(0..COUNT).chunks(1_000) {
        assert_eq!(a.run(&format!("ZADD k {}", batch.map(|at| format!("{at} {at}")).join(" "))), "1000");
    }
    let lines = ["ZCARD k", "ZSCORE k old", "ZINCRBY k -1 n", "ZREM k 0 zz", "ZRANGE k 0 2", "ZCARD k", "TTL k"];
    assert_eq!(lines.map(|line| a.run(line)), ["30000", "nil", "-1", "1", "[n, 1, 2]", "30000", "-1"]);
    let bytes = a.with_key("k", |key| key.memo().as_ref().map_or(0, |memo| memo.memory_bytes()));
    assert!(bytes < COUNT * 160, "it keeps {bytes} B");
    let lines = ["EXPIRE k 5", "ZADD k -2 !", "ZRANGE k 0 1", "ZCARD k", "TTL k"];
    assert_eq!(lines.map(|line| a.run(line)), ["1", "1", "[!, n]", "30001", "5"]);
    a.clock_ms += 6_000;
    assert_eq!(["ZCARD k", "ZADD k 1 last", "ZRANGE k 0 -1"].map(|line| a.run(line)), ["0", "1", "[last]"]);
    a.hear(b);
    assert_eq!(["ZCARD k", "ZSCORE k n"].map(|line| a.run(line)), ["30004", "6"]);
}

#[test]
fn ttl_shows_an_end_within_a_life_that_an_earlier_release_stored() {
    let mut cell = with_a_stored_life_and_an_earlier_claim();
    let (members, left_ms) = (cell.run("SMEMBERS k"), cell.run("PTTL k").parse::<u64>().unwrap());
    cell.clock_ms += left_ms - 1;
    assert!(cell.run("SMEMBERS k") == members, "it ended before the time that TTL showed");
    cell.run("SADD k later");
    cell.run("COPY k copy");
    cell.clock_ms += 2_000;
    assert_eq!(["SMEMBERS k", "TTL k", "TTL copy"].map(|line| cell.run(line)), ["[later, new]", "990", "990"]);
}

#[test]
fn deleting_an_expired_document_brings_back_no_element_that_an_edit_had_replaced() {
    for (edit, array) in
        [("JSON.SET k $.c[0] 4", "[2,3]"), ("JSON.DEL k $.c[0]", "[2,3]"), ("JSON.SET k $.c[2] 4", "[1,2]")]
    {
        play(&format!(
            r#"a: JSON.SET k $ {{"c":[1,2]}}; a: JSON.ARRAPPEND k $.c 3; merge; a: EXPIRE k 2; b: {edit}; b: JSON.SET k $.x 9;
               a hears b; wait 3; a: JSON.DEL k $.x = 1; a: EXISTS k = 0; b: EXPIRE k 50; all: JSON.GET k .c = {array}"#
        ));
    }
}

#[test]
fn a_merge_into_an_expired_document_leaves_the_edits_of_its_arrays_to_a_longer_life() {
    for (edit, array) in [
        ("JSON.SET k $.c[0] 4", "[4,2]"),
        ("JSON.DEL k $.c[0]", "[2]"),
        ("JSON.NUMINCRBY k $.c[1] 5", "[1,7]"),
        ("JSON.ARRAPPEND k $.c 3", "[1,2,3]"),
    ] {
        for (merge, alone) in [
            (r#"a: JSON.MERGE k $ {"c":{"c":8}}"#, r#"{"c":{"c":8}}"#),
            (r#"a: JSON.MERGE k $ {"x":{}}"#, r#"{"x":{}}"#),
            (r#"a: JSON.MERGE k $ {}; a: JSON.MERGE k $.c {"c":8}"#, r#"{"c":{"c":8}}"#),
        ] {
            play(&format!(
                r#"a: JSON.SET k $ {{"c":[1,2]}}; merge; a: EXPIRE k 2; b: {edit}; a hears b; wait 3;
                   {merge}; a: JSON.GET k = {alone}; b: EXPIRE k 50; all: JSON.GET k .c = {array}"#
            ));
        }
    }
}
