//! Deadlines at a cell that has merged only the start of a large key.

use cellmesh_types::testing::{Cell, START_MS, merge_all};
use cellmesh_types::{delete_expired, pledge_some};
use itertools::iproduct;

use crate::script::play;

/// Fields 100 to 199, each by a write of its own, and the first of them last.
fn fill(command: &str) -> String {
    Vec::from_iter((100..200).rev().map(|field| format!("a: {command} k {field} 5"))).join("; ")
}

fn keep(cell: &mut Cell) {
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

/// See `journal/bugs/vcore-1-a-shrunken-key-loses-its-deadline.md`.
#[test]
#[should_panic(expected = "an expired member is back")]
fn known_bug_a_cell_that_had_a_key_only_after_it_had_shrunk_leaves_no_shroud() {
    let removed = Vec::from_iter((101..200).map(|field| field.to_string())).join(" ");
    let start = format!("{}; a: EXPIRE k 3; b hears a; a: HDEL k {removed}", fill("HSET"));
    let [_, mut b, c] = play(&format!("{start}; c hears a; c: DEL k; wait 4; b: HLEN k = 0"));
    b.hear_start(&c, b"110");
    assert!(b.run("HGET k 150") == "nil", "an expired member is back");
}

/// See `journal/bugs/wcore-1-a-refilled-key-shows-expired-members.md`.
#[test]
#[should_panic(expected = "an expired member is back")]
fn known_bug_a_small_key_that_is_refilled_as_a_large_one_leaves_no_shroud() {
    let refilled = format!("a: HSET k old 1; a: EXPIRE k 3; merge; a: DEL k; {}", fill("HSET"));
    let [a, mut b, _] = play(&format!("{refilled}; wait 4; b: HLEN k = 0"));
    b.hear_start(&a, b"110");
    assert!(b.run("HGET k old") == "nil", "an expired member is back");
}

/// Whether a field that a write has replaced shows at a cell that has merged only the key's start.
fn shows_a_replaced_field(before: &str) -> bool {
    let [a, mut b, _] = play(&format!("{before}; merge; a: DEL k; a: HSET k x 2; {}", fill("HSET")));
    b.hear_start(&a, b"110");
    b.run("HGET k x") != "nil"
}

#[test]
fn the_members_of_a_small_or_lasting_key_show_while_their_successors_merge() {
    assert!(shows_a_replaced_field("a: HSET k x 1; a: EXPIRE k 3600"));
    assert!(shows_a_replaced_field(&format!("{}; a: HSET k x 1; a: EXPIRE k 3600; a: PERSIST k", fill("HSET"))));
}

/// See `journal/bugs/yvalues-1-a-shroud-hides-replaced-members.md`.
#[test]
#[should_panic(expected = "a live member is hidden")]
fn known_bug_those_of_a_large_key_with_a_deadline_do_not() {
    let before = format!("{}; a: HSET k x 1; a: EXPIRE k 3600", fill("HSET"));
    assert!(shows_a_replaced_field(&before), "a live member is hidden");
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

#[test]
fn a_shroud_that_is_due_settles_no_later_deadline_in_the_past() {
    let remade = format!("{}; a: EXPIRE k 9; a: DEL k; a: HSET k m 1; merge; wait 60", fill("HSET"));
    let [mut a, b, _] = play(&format!("{remade}; a: EXPIRE k 0; b: PERSIST k"));
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 30_000)));
    a.hear(&b);
    assert_eq!(a.run("HGETALL k"), "[m, 1]");
}
