//! Deadlines at a cell that has merged only the start of a large key.

use cellmesh_crdt::Actor;
use cellmesh_types::testing::{Cell, START_MS, merge_all};
use cellmesh_types::{delete_expired, pledge_some};
use itertools::iproduct;

use crate::script::play;

/// Fields 100 to 199, each by a write of its own, and the first of them last.
fn fill(command: &str) -> String {
    Vec::from_iter((100..200).rev().map(|field| format!("a: {command} k {field} 5"))).join("; ")
}

pub fn keep(cell: &mut Cell) {
    cell.clock_ms += 1_000;
    cell.with_key("k", |key| delete_expired(key, u64::MAX));
}

#[test]
fn expired_members_stay_hidden_while_their_removal_arrives() {
    let removals: [fn(&mut Cell); 4] = [
        keep,
        |cell| _ = cell.run("DEL k"),
        |cell| {
            cell.run("HSET k 100 new");
            keep(cell);
            cell.run("HDEL k 100");
        },
        |cell| {
            cell.with_key("k", |key| pledge_some(key, b""));
            cell.deletions_max = 0;
            cell.run("DEL k");
        },
    ];
    for (command, remove) in ["HSET", "HINCRBY"].into_iter().flat_map(|it| removals.map(|remove| (it, remove))) {
        let mut cells = play(&format!("{}; a: EXPIRE k 3; merge; wait 4; all: HLEN k = 0", fill(command)));
        let [a, b, _] = &mut cells;
        remove(a);
        b.hear_start(a, b"110");
        assert_eq!(["HLEN k", "HGET k 150", "HINCRBY k 150 1"].map(|line| b.run(line)), ["0", "nil", "1"]);
        b.hear(a);
        merge_all(&mut cells);
        assert_eq!(cells.map(|mut cell| cell.run("HGETALL k")), ["[150, 1]"; 3]);
    }
}

#[test]
fn the_keeper_lifts_another_cells_shroud_only_at_its_second_visit() {
    let [mut a, ..] = play(&format!("{}; a: EXPIRE k 3; merge; b: DEL k; merge", fill("HSET")));
    let left = [(); 2].map(|()| {
        keep(&mut a);
        a.units("k").len()
    });
    assert_eq!(left, [1, 0]);
}

#[test]
fn a_deadline_takes_no_member_that_had_yet_to_arrive() {
    let at_once = (100..200).fold("a: HSET k".to_owned(), |line, field| format!("{line} {field} 5"));
    for writes in [fill("HSET"), fill("HINCRBY"), fill("HSET") + "; a: EXPIRE k 1000", at_once] {
        let mut cells = play(&writes);
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"110");
        assert_eq!(["HLEN k", "EXPIRE k 2", "TTL k"].map(|line| b.run(line)), ["10", "1", "2"]);
        b.hear(a);
        merge_all(&mut cells);
        for cell in &mut cells {
            cell.clock_ms += 3_000;
            assert_eq!(["HLEN k", "HGET k 109", "HGET k 110"].map(|line| cell.run(line)), ["90", "nil", "5"]);
        }
    }
}

#[test]
fn members_that_are_tied_to_a_life_follow_the_lives_after_it() {
    for (later, left) in [("TTL k", "[2, 7]"), ("PERSIST k", "[1, 6, 2, 7]"), ("EXPIRE k 50", "[1, 6, 2, 7]")] {
        let mut cells = play("a: HINCRBY k 2 7; a: HSET k 1 1; a: HINCRBY k 1 5");
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"2");
        ["EXPIRE k 1", "EXPIRE k 2", later].into_iter().for_each(|line| _ = b.run(line));
        b.hear(a);
        merge_all(&mut cells);
        cells.iter_mut().for_each(|cell| cell.clock_ms += 3_000);
        assert_eq!(cells[2].run("HGETALL k"), left);
        keep(&mut cells[0]);
        assert_eq!(cells[0].run("HGETALL k"), left);
    }

    let mut cells = play("a: SADD k 1 2; a: HINCRBY n 1 5");
    let [a, b, _] = &mut cells;
    b.hear_start(a, b"2");
    assert_eq!(["EXPIRE k 1", "EXPIRE n 1"].map(|line| b.run(line)), ["1"; 2]);
    a.run("HINCRBY n 1 3");
    b.clock_ms += 2_000;
    assert_eq!(["SADD k 0", "EXPIRE k 9", "SMEMBERS k"].map(|line| b.run(line)), ["1", "1", "[0]"]);
    b.hear(a);
    assert_eq!(["SMEMBERS k", "HGET n 1"].map(|line| b.run(line)), ["[0, 2]", "3"]);
}

#[test]
fn members_that_had_yet_to_arrive_under_a_deadline_get_the_longer_one() {
    for writes in [fill("HSET") + "; a: EXPIRE k 8", format!("a: HSET k 100 5; a: EXPIRE k 8; {}", fill("HINCRBY"))] {
        for (lives, counts) in
            [([12, 12], ["100", "100", "0"]), ([2, 3], ["90", "0", "0"]), ([2, 12], ["100", "100", "0"])]
        {
            let mut cells = play(&writes);
            let [a, b, _] = &mut cells;
            b.hear_start(a, b"110");
            lives.into_iter().for_each(|seconds| _ = b.run(&format!("EXPIRE k {seconds}")));
            b.hear(a);
            for count in counts {
                b.clock_ms += 5_000;
                assert_eq!(b.run("HLEN k"), count, "{lives:?}");
            }
        }
    }
}

#[test]
fn a_deadline_that_two_cells_have_shortened_stays_short() {
    let at_whole: [&[&str]; 4] = [
        &["EXPIRE k 4"],
        &["EXPIRE k 2", "EXPIRE k 1"],
        &["EXPIRE k 0"],
        &["EXPIRE k 0", "HSET k new 1", "EXPIRE k 50"],
    ];
    let at_part: [&[&str]; 3] = [&["EXPIRE k 4"], &["EXPIRE k 9", "EXPIRE k 4"], &["EXPIRE k 4", "DEL k"]];
    for (add, setter, first, second) in iproduct!(["HSET", "HINCRBY"], ["a", "c"], at_whole, at_part) {
        let mut cells = play(&format!("{}; c hears a; {setter}: EXPIRE k 1000; a hears c", fill(add)));
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"110");
        second.iter().for_each(|line| assert_eq!(b.run(line), "1"));
        cells.iter_mut().for_each(|cell| cell.clock_ms += 5_000);
        let [a, b, _] = &mut cells;
        first.iter().for_each(|line| assert_eq!(a.run(line), "1"));
        b.hear(a);
        merge_all(&mut cells);
        for cell in &mut cells {
            cell.clock_ms += 5_000;
            assert_eq!(cell.run("HGET k 150"), "nil", "{add} {setter} {first:?} {second:?}");
            keep(cell);
            assert_eq!(cell.run("HGET k 150"), "nil", "{add} {setter} {first:?} {second:?}");
        }
    }
}

#[test]
fn members_that_had_yet_to_arrive_get_the_longer_of_two_new_deadlines() {
    for (whole, part, counts) in [
        ("EXPIRE k 4", "EXPIRE k 4", ["0", "0"]),
        ("EXPIRE k 2", "EXPIRE k 8", ["100", "0"]),
        ("EXPIRE k 8", "EXPIRE k 2", ["100", "0"]),
        ("EXPIRE k 2000", "EXPIRE k 2", ["100", "100"]),
        ("PERSIST k", "EXPIRE k 2", ["100", "100"]),
    ] {
        let mut cells = play(&(fill("HSET") + "; a: EXPIRE k 1000"));
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"110");
        assert_eq!([a.run(whole), b.run(part)], ["1"; 2]);
        b.hear(a);
        for count in counts {
            b.clock_ms += 5_000;
            assert_eq!(b.run("HLEN k"), count, "{whole}, {part}");
        }
    }
}

#[test]
fn a_cell_that_had_a_key_only_after_it_had_shrunk_leaves_a_shroud() {
    let removed = Vec::from_iter((101..200).map(|field| field.to_string())).join(" ");
    let start = format!("{}; a: EXPIRE k 3; b hears a; a: HDEL k {removed}", fill("HSET"));
    let [_, mut b, c] = play(&format!("{start}; c hears a; c: DEL k; wait 4; b: HLEN k = 0"));
    b.hear_start(&c, b"110");
    assert!(b.run("HGET k 150") == "nil", "an expired member is back");
}

#[test]
fn the_members_of_a_small_key_stay_expired_while_it_merges_as_a_large_one() {
    let removals: [fn(&mut Cell); 4] = [
        |cell| _ = cell.run("DEL k"),
        |cell| _ = cell.run("HDEL k old"),
        |cell| _ = ["SET k v", "DEL k"].map(|line| cell.run(line)),
        |cell| {
            cell.clock_ms += 3_000;
            keep(cell);
        },
    ];
    for (command, (case, remove)) in iproduct!(["HSET", "HINCRBY"], removals.into_iter().enumerate()) {
        let [mut a, mut b, _] = play(&format!("a: {command} k old 1; a: EXPIRE k 3; merge"));
        remove(&mut a);
        (100..200).for_each(|field| _ = a.run(&format!("HSET k {field} 5")));
        b.clock_ms += 4_000;
        b.hear_start(&a, b"110");
        assert_eq!(["HGET k old", "HLEN k"].map(|line| b.run(line)), ["nil", "10"], "{command} {case}");
    }
}

#[test]
fn so_do_those_of_a_key_that_two_cells_had_emptied_between_them() {
    let emptied = "a: HSET k x 1 y 1; a: EXPIRE k 3; merge; a: HDEL k x; c: HDEL k y; a hears c; a: DEL k";
    let [a, mut b, _] = play(&format!("{emptied}; {}; wait 4", fill("HSET")));
    b.hear_start(&a, b"110");
    assert_eq!(b.run("HMGET k x y 100"), "[nil, nil, 5]");
}

#[test]
fn a_shroud_does_not_grow_with_the_deletions_of_its_key() {
    let turn = "a: SADD k m; a: EXPIRE k 9; b hears a; b: SADD k n; b: SET other 1; a hears b; a: DEL k; b: DEL other";
    let bytes = |count| play(&vec![turn; count].join("; "))[0].units("k")[0].content_bytes();
    assert!(bytes(500) <= bytes(100) + 4);
}

#[test]
fn nor_with_the_runs_of_its_writers_if_the_key_never_rests() {
    let [mut a, ..] = play("a: SADD k m; a: EXPIRE k 1");
    let bytes = Vec::from_iter((0..50).map(|run| {
        let mut writer = Cell::new(Actor(10 + run));
        a.clock_ms += 2_000;
        keep(&mut a);
        let bytes = a.units("k")[0].content_bytes();
        writer.clock_ms = a.clock_ms;
        writer.hear(&a);
        ["SADD k m", "EXPIRE k 1"].into_iter().for_each(|line| _ = writer.run(line));
        a.hear(&writer);
        bytes
    }));
    assert!(bytes[49] <= bytes[5] + 4, "{bytes:?}");
}

#[test]
fn a_shroud_that_is_due_settles_no_later_deadline_in_the_past() {
    let remade = "a: SADD k old; a: EXPIRE k 9; a: DEL k; a: SADD k m; merge; wait 60";
    let [mut a, b, _] = play(&format!("{remade}; a: EXPIRE k 0; b: PERSIST k"));
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 30_000)));
    a.hear(&b);
    assert_eq!(a.run("SMEMBERS k"), "[m]");
}

#[test]
fn members_that_were_written_again_beside_a_deadline_show_while_their_key_merges() {
    for later in ["HSET k 100 5", "EXPIRE k 9000", "PERSIST k", "HDEL k y"] {
        let rewritten = "a: HSET k x 1 y 1; merge; a: EXPIRE k 3600; c: HSET k x 2 y 2; a hears c; a: TTL k = -1";
        let [a, mut b, _] = play(&format!("{rewritten}; a: {later}; {}", fill("HSET")));
        b.hear_start(&a, b"110");
        assert_eq!(b.run("HGET k x"), "1", "{later}");
    }
}

/// See `journal/bugs/wcore-1-a-refilled-key-shows-expired-members.md`.
#[test]
#[should_panic(expected = "an expired member is back")]
fn known_bug_a_deadline_that_came_to_cover_nothing_leaves_no_shroud_beside_other_members() {
    let removed = "a: HSET k x 1; a: EXPIRE k 3; b hears a; c: HSET k y 1; a hears c; a: HDEL k x";
    let [a, mut b, _] = play(&format!("{removed}; {}; wait 4; b: HLEN k = 0", fill("HSET")));
    b.hear_start(&a, b"110");
    assert!(b.run("HGET k x") == "nil", "an expired member is back");
}
