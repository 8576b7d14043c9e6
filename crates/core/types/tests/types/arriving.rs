//! Keys that a cell has only in part, because damage or a release before 0.6 has left them so.

use cellmesh_types::testing::{Cell, START_MS, cells, merge_all};
use cellmesh_types::{delete_expired, sweep_some};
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

/// Three cells with the key `k` as release 0.5.1 left it in one case. The file is never written again.
fn left_by_0_5_1(case: &str) -> [Cell; 3] {
    let cases: Vec<(&str, Vec<Vec<u8>>)> = postcard::from_bytes(include_bytes!("half-merged-0.5.1.bin")).unwrap();
    let (mut cells, (_, saved)) = (cells(), cases.into_iter().find(|(name, _)| *name == case).unwrap());
    cells.iter_mut().zip(saved).for_each(|(cell, saved)| cell.restore("k", &saved));
    cells
}

/// Fields 100 to 139 had expired, the first cell removed them, and the second has that for those before 110.
#[test]
fn a_stored_shroud_hides_expired_members_until_their_removal_has_come_and_then_goes() {
    for (command, removal) in iproduct!(["HSET", "HINCRBY"], ["expired", "deleted", "erased"]) {
        let mut cells = left_by_0_5_1(&format!("shroud {command} {removal}"));
        let [a, b, _] = &mut cells;
        keep(b);
        assert_eq!(["HLEN k", "HGET k 130", "HINCRBY k 130 1"].map(|line| b.run(line)), ["0", "nil", "1"]);
        b.hear(a);
        merge_all(&mut cells);
        cells[0].with_key("k", |key| sweep_some(key, b""));
        keep(&mut cells[0]);
        merge_all(&mut cells);
        for mut cell in cells {
            assert_eq!(cell.run("HGETALL k"), "[130, 1]", "{command} {removal}");
            let has_shroud = cell.units("k").iter().any(|unit| !unit.versions(&[0, 0, 2]).is_empty());
            assert!(!has_shroud, "{command} {removal}");
        }
    }
}

/// The key was deleted under its deadline a minute ago, and has got the field `m` since.
#[test]
fn a_stored_shroud_that_is_due_settles_no_later_deadline_in_the_past() {
    let [mut a, mut b, _] = left_by_0_5_1("due shroud");
    assert_eq!(a.run("EXPIRE k 0"), "1");
    b.run("PERSIST k");
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 30_000)));
    a.hear(&b);
    assert_eq!(a.run("HGETALL k"), "[m, 1]");
}

/// The second cell had field 1 and lacked field 2 when it gave the key two seconds.
#[test]
fn members_with_stored_ties_follow_the_lives_after_theirs() {
    for (later, left) in [("TTL k", "[2, 7]"), ("PERSIST k", "[1, 6, 2, 7]"), ("EXPIRE k 50", "[1, 6, 2, 7]")] {
        let mut cells = left_by_0_5_1("ties");
        let [a, b, _] = &mut cells;
        assert!(!b.run(later).starts_with("ERR"));
        b.hear(a);
        merge_all(&mut cells);
        cells.iter_mut().for_each(|cell| cell.clock_ms += 3_000);
        assert_eq!(cells[2].run("HGETALL k"), left);
        keep(&mut cells[0]);
        assert_eq!(cells[0].run("HGETALL k"), left);
    }
}

/// The first cell has swept an erased key of two counters, and the second has that only for the erasure itself.
#[test]
fn a_stored_echo_hides_erased_members_until_their_sweep_has_come() {
    let mut cells = left_by_0_5_1("echo");
    let [a, b, _] = &mut cells;
    assert_eq!(["HLEN k", "HINCRBY k f 1"].map(|line| b.run(line)), ["0", "1"]);
    a.with_key("k", |key| sweep_some(key, b""));
    b.hear(a);
    merge_all(&mut cells);
    assert_eq!(
        cells.map(|mut cell| (cell.run("HGETALL k"), cell.conflicts("k").len())),
        [(); 3].map(|()| ("[f, 1]".into(), 0))
    );
}

#[test]
fn a_large_key_that_is_deleted_under_its_deadline_leaves_nothing() {
    let cells = play(&format!("{}; a: EXPIRE k 3; merge; b: DEL k; merge", fill("HSET")));
    assert_eq!(cells.map(|cell| cell.units("k").len()), [0; 3]);
}

#[test]
fn a_part_of_a_key_takes_no_deadline_that_could_end_the_members_to_come() {
    let at_once = (100..200).fold("a: HSET k".to_owned(), |line, field| format!("{line} {field} 5"));
    for writes in [fill("HSET"), fill("HINCRBY"), fill("HSET") + "; a: EXPIRE k 1000", at_once] {
        let [a, mut b, _] = play(&writes);
        b.hear_start(&a, b"110");
        let (reply, had_count) = (b.run("EXPIRE k 2"), b.run("HLEN k").parse::<usize>().unwrap());
        let ended_count = if reply.starts_with("ERR this cell has only a part of the key") { 0 } else { had_count };
        b.hear(&a);
        b.clock_ms += 3_000;
        assert_eq!(
            ["HLEN k", "EXPIRE k 2", "TTL k"].map(|line| b.run(line)),
            [&(100 - ended_count).to_string(), "1", "2"]
        );
    }
}

/// A known bug: see `journal/bugs/vtools-6-damage-costs-a-whole-key.md`.
#[test]
#[should_panic(expected = "only a part of the key")]
fn a_part_of_a_key_whose_rest_is_lost_takes_a_deadline() {
    let [a, mut b, _] = play(&fill("HSET"));
    b.hear_start(&a, b"110");
    assert_eq!(b.run("EXPIRE k 2"), "1");
}

#[test]
fn a_part_of_a_key_that_is_written_anew_takes_a_deadline() {
    let [a, mut b, _] = play(&fill("HSET"));
    b.hear_start(&a, b"110");
    assert_eq!(["DEL k", "HSET k new 1", "EXPIRE k 2"].map(|line| b.run(line)), ["1"; 3]);
    b.hear(&a);
    b.clock_ms += 3_000;
    assert_eq!(["HGET k new", "HGET k 110", "HGET k 199"].map(|line| b.run(line)), ["nil", "5", "5"]);
}

#[test]
fn a_part_of_a_key_takes_a_longer_life_for_the_members_to_come_as_well() {
    for writes in [fill("HSET") + "; a: EXPIRE k 8", format!("a: HSET k 100 5; a: EXPIRE k 8; {}", fill("HINCRBY"))] {
        for (line, counts) in [("EXPIRE k 12", ["100", "100", "0"]), ("PERSIST k", ["100"; 3])] {
            let [a, mut b, _] = play(&writes);
            b.hear_start(&a, b"110");
            assert_eq!(b.run(line), "1");
            b.hear(&a);
            for count in counts {
                b.clock_ms += 5_000;
                assert_eq!(b.run("HLEN k"), count, "{line}");
            }
        }
    }
}

#[test]
fn a_deadline_that_is_shortened_stays_short_beside_a_deletion_of_a_part() {
    let at_whole: [&[&str]; 4] = [
        &["EXPIRE k 4"],
        &["EXPIRE k 2", "EXPIRE k 1"],
        &["EXPIRE k 0"],
        &["EXPIRE k 0", "HSET k new 1", "EXPIRE k 50"],
    ];
    for (add, setter, lines) in iproduct!(["HSET", "HINCRBY"], ["a", "c"], at_whole) {
        let mut cells = play(&format!("{}; c hears a; {setter}: EXPIRE k 1000; a hears c", fill(add)));
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"110");
        assert_eq!(b.run("DEL k"), "1");
        lines.iter().for_each(|line| assert_eq!(a.run(line), "1"));
        b.hear(a);
        merge_all(&mut cells);
        for cell in &mut cells {
            cell.clock_ms += 5_000;
            assert_eq!(cell.run("HGET k 150"), "nil", "{add} {setter} {lines:?}");
        }
    }
}
