//! The edges of bringing a key back: writes that a dark cell had seen in part, pages, rounds, and what cannot be known.

use cellmesh_crdt::protocol::{V7, V8};
use cellmesh_types::collect::census;
use cellmesh_types::delete_expired;
use cellmesh_types::testing::{Cell, merge_all};
use itertools::Itertools;

use crate::folding::run_round;
use crate::revival::{backup_of, future, pages, revive, with_writes_of};
use crate::script::play;

/// Deletes `k` and brings it back, with a client's commands after the first page.
fn delete_and_revive(cell: &mut Cell, meanwhile: &[&str]) {
    let saved = pages(cell);
    assert_eq!(cell.run("DEL k"), "1");
    for (number, page) in saved.iter().enumerate() {
        assert_eq!(revive(cell, page), "1");
        if number == 0 {
            meanwhile.iter().for_each(|line| _ = cell.run(line));
        }
    }
}

fn check_dark_deadline(shared: &str, unseen: &str, read: &str, due: &str) {
    let [plain, revived] = [false, true].map(|is_revived| {
        let mut cells = play(&format!("{shared}; merge; b: EXPIRE k 25; {unseen}"));
        if is_revived {
            delete_and_revive(&mut cells[0], &[]);
        }
        merge_all(&mut cells);
        cells[0].clock_ms += 50_000;
        cells[0].run(read)
    });
    assert_eq!(plain, due);
    assert_eq!(revived, due, "an expired write stays");
}

#[test]
fn a_dark_deadline_takes_the_part_of_a_number_that_it_had_seen() {
    check_dark_deadline("a: INCRBY k 10", "c: INCRBY k 3; a hears c", "GET k", "3");
}

fn check_set_of_single_writes(count: usize) {
    let unseen = (0..count).map(|member| format!("a: SADD k {member}")).join("; ");
    check_dark_deadline("a: SADD k seen", &unseen, "SCARD k", &count.to_string());
}

#[test]
fn a_dark_deadline_takes_just_the_members_that_it_had_seen() {
    [40, 25_000].into_iter().for_each(check_set_of_single_writes);
}

/// See `journal/bugs/undelete-1-a-dark-deadline-spares-too-much.md`.
#[test]
fn a_dark_deadline_takes_just_what_it_had_seen_of_a_key_of_very_many_writes() {
    check_set_of_single_writes(275_000);
}

#[test]
fn no_page_writes_the_heirs_of_earlier_ones_again_and_a_second_undelete_has_them_all() {
    let unseen = (0..45_000).map(|member| format!("a: SADD k {member}")).join("; ");
    for protocol in [V7, V8] {
        let mut cells = play(&format!("a: SADD k seen; merge; b: EXPIRE k 25; {unseen}"));
        cells[0].protocol = protocol;
        delete_and_revive(&mut cells[0], &[]);
        let heirs = Vec::from_iter(cells[0].units("k")[0].parts.iter().map(|part| part.versions[0].payload.len()));
        assert_eq!(heirs.iter().all(|bytes| *bytes < 45_000), protocol == V8, "{heirs:?}");
        delete_and_revive(&mut cells[0], &[]);
        merge_all(&mut cells);
        cells[0].clock_ms += 50_000;
        assert_eq!(cells[0].run("SCARD k"), "45000");
    }
}

#[test]
fn a_deadline_that_comes_before_the_last_page_takes_just_what_it_had_seen() {
    let members = |name: &str| (0..6000).map(|number| format!("{number}{name}")).join(" ");
    for pages_before in 0..=2 {
        let mut cells = play(&format!("a: SADD k {}; merge; b: EXPIRE k 25; a: SADD k {}", members("a"), members("b")));
        let saved = pages(&mut cells[0]);
        cells[0].run("DEL k");
        for some in [&saved[..pages_before], &saved[pages_before..]] {
            some.iter().for_each(|page| assert_eq!(revive(&mut cells[0], page), "1"));
            merge_all(&mut cells);
        }
        cells[0].clock_ms += 50_000;
        assert_eq!(cells[0].run("SCARD k"), "6000", "after {pages_before} pages");
    }
}

#[test]
fn an_assignment_that_had_seen_the_deletion_replaces_all_that_comes_back() {
    for has_round in [false, true] {
        let mut cells = play("a: INCRBY k 1; b: INCRBY k 2; c: INCRBY k 4; merge");
        let saved = pages(&mut cells[0]);
        cells[0].run("DEL k");
        has_round.then(|| run_round(&mut cells));
        merge_all(&mut cells);
        cells[1].run("SET k 100");
        assert_eq!([revive(&mut cells[0], &saved[0]), cells[0].run("GET k")], ["1", "7"]);
        merge_all(&mut cells);
        assert_eq!(cells[0].run("GET k"), "100", "{has_round}");
    }
}

#[test]
fn of_two_backups_that_come_back_at_once_the_later_counts() {
    for (later, due) in [("INCRBY k 1", "16"), ("SET k 50", "50"), ("SET k 50; INCRBY k 1", "51")] {
        for order in [[0, 1], [1, 0]] {
            let mut cells = play("c: SET k 10; c: INCRBY k 5");
            let earlier = pages(&mut cells[2]);
            later.split("; ").for_each(|line| _ = cells[2].run(line));
            let saved = [earlier, pages(&mut cells[2])];
            cells[2].run("DEL k");
            merge_all(&mut cells);
            order.iter().zip(saved).for_each(|(at, saved)| assert_eq!(revive(&mut cells[*at], &saved[0]), "1"));
            run_round(&mut cells);
            assert_eq!(cells[0].run("GET k"), due, "{later}");
        }
    }
}

#[test]
fn a_round_folds_a_number_that_has_come_back() {
    let mut cells = play("a: INCRBY k 1; c: INCRBY k 2; merge; b: SET k 100; c: INCRBY k 4; a hears c");
    delete_and_revive(&mut cells[0], &[]);
    run_round(&mut cells);
    let left = cells[0].with_key("k", census);
    assert_eq!((&*cells[0].run("GET k"), left.runs + left.cuts + left.stubs, left.folds), ("104", 0, 1));
}

/// So no undelete can tell the two histories apart.
#[test]
fn a_dark_removal_leaves_nothing_that_the_deletion_does_not() {
    for (made, removal) in [
        ("SET k v", "DEL k"),
        ("SADD k m n", "SREM k m"),
        ("HSET k f 1 g 2", "HDEL k f"),
        ("ZADD k 1 m 2 n", "ZPOPMIN k"),
        ("RPUSH k x y", "LPOP k"),
        ("JSON.SET k $ []; a: JSON.ARRAPPEND k $ 1", "JSON.ARRPOP k $"),
        ("XADD k 1 n 1; a: XGROUP CREATE k g 0; a: XREADGROUP GROUP g c STREAMS k >", "XACK k g 1"),
    ] {
        let [with, without] = [removal, "SET other 1"].map(|dark| {
            play(&format!("a: {made}; merge; b: {dark}; a: DEL k; merge")).map(|cell| (cell.units("k"), cell.known))
        });
        assert_eq!(with, without, "{removal}");
    }
}

/// Nor can a ship that is still dark tell its own removal from a part of the mistake.
#[test]
fn a_dark_removal_leaves_what_a_mistake_does_that_the_ship_heard_in_part() {
    let [own, heard] = [["other", "k"], ["k", "other"]].map(|[at_depot, at_ship]| {
        let made = "a: RPUSH k x y; a: RPUSH other x y; merge";
        play(&format!("{made}; a: LPOP {at_depot}; b hears a; b: LPOP {at_ship}; a: DEL k other"))
            .map(|cell| (cell.units("k"), cell.units("other"), cell.known))
    });
    assert_eq!(own, heard);
}

/// The ship adds 5 and is backed up, and returns after the depot's mistake.
fn with_a_saved_increment_left(seen: &str, later: &str, mistake: &str, has_round: bool) -> Cell {
    let mut cells = play(&format!("a: JSON.SET k $ [10]; merge; b: {seen}; merge; b: JSON.NUMINCRBY k $[0] 5"));
    let saved = pages(&mut backup_of(&cells[1]));
    cells[1].run(later);
    cells[0].run(mistake);
    merge_all(&mut cells);
    has_round.then(|| run_round(&mut cells));
    assert_eq!(revive(&mut cells[0], &saved[0]), "1");
    let [depot, ..] = cells;
    depot
}

#[test]
fn a_saved_increment_that_outlived_the_deletion_counts_once() {
    let add = |amount| if amount == 0 { "EXISTS k".into() } else { format!("JSON.NUMINCRBY k $[0] {amount}") };
    for (mistake, seen, later, has_round) in
        itertools::iproduct!(["DEL k", "EXPIRE k 0"], [0, 100], [0, 1000], [false, true])
    {
        let mut depot = with_a_saved_increment_left(&add(seen), &add(later), mistake, has_round);
        assert_eq!(depot.run("JSON.GET k"), format!("[{}]", 15 + seen + later), "{mistake}, {has_round}");
        assert_eq!(depot.conflicts("k"), [""; 0]);
    }
}

/// The ship has read an entry, and returns after the mistake. The keeper then deletes what has expired.
/// Returns what the group then gives, and what is pending after that.
fn read_before_the_undelete(mistake: &str) -> [String; 2] {
    let mut cells = play("a: XADD k 1 n 1; a: XGROUP CREATE k g 0; merge; b: XREADGROUP GROUP g c STREAMS k >");
    let saved = pages(&mut cells[0]);
    cells[0].run(mistake);
    merge_all(&mut cells);
    cells[0].clock_ms += 10_000;
    assert!(cells[0].with_key("k", |key| delete_expired(key, u64::MAX)));
    assert_eq!([cells[0].run("EXISTS k"), revive(&mut cells[0], &saved[0])], ["0", "1"]);
    ["XREADGROUP GROUP g d STREAMS k >", "XPENDING k g"].map(|line| cells[0].run(line))
}

#[test]
fn a_returned_ships_read_counts_though_a_deadline_in_the_past_was_cleared_away() {
    assert_eq!(read_before_the_undelete("EXPIRE k 0"), ["nil", "[1, 1-0, 1-0, [[c, 1]]]"]);
}

/// Nothing is left of the read. See `journal/what-merges-define.md`.
#[test]
fn an_entry_that_a_returned_ship_had_read_comes_again_once_the_expired_stream_was_cleared_away() {
    assert_eq!(read_before_the_undelete("EXPIRE k 5"), ["[[k, [[1-0, [n, 1]]]]]", "[1, 1-0, 1-0, [[d, 1]]]"]);
}

#[test]
fn a_deadline_in_the_past_leaves_of_a_stream_just_what_a_deletion_does() {
    let made = "a: XADD k 1 n 1; a: XADD k 2 n 2; a: XGROUP CREATE k g 0; merge; a: XREADGROUP GROUP g c STREAMS k >";
    for dark in ["EXISTS k", "XREADGROUP GROUP g c COUNT 1 STREAMS k >"] {
        let [deleted, expired] = ["DEL k", "EXPIRE k 0"].map(|removal| {
            let [mut cell, ..] = play(&format!("{made}; b: {dark}; a: {removal}; merge; wait 10"));
            cell.with_key("k", |key| delete_expired(key, u64::MAX));
            cell.units("k")
        });
        assert_eq!(expired, deleted, "{dark}");
    }
}

/// Compares a history with one in which the depot deletes the key and brings it back, before its last command.
fn check_like_no_deletion(history: &str, last: &str) {
    let [due, once, twice] = [0, 1, 2].map(|count| {
        let mut cells = play(history);
        (0..count).for_each(|_| delete_and_revive(&mut cells[0], &[]));
        cells[0].run(last);
        future(cells)
    });
    assert_eq!([&once, &twice], [&due; 2], "the undelete shows: {history}; {last}");
}

#[test]
fn a_deadline_after_the_undelete_replaces_the_one_that_a_dark_write_is_under() {
    for (setter, last) in
        itertools::iproduct!(["a", "b", "c"], ["EXPIRE k 25", "EXPIRE k 100", "EXPIRE k 500", "PERSIST k"])
    {
        check_like_no_deletion(&format!("a: HSET k f 1; merge; {setter}: EXPIRE k 100; merge; b: HSET k g 2"), last);
    }
}

/// The depot after this history, with `k` deleted and brought back before the cells merge.
fn after_a_forced_undelete(history: &str) -> Cell {
    let mut cells = play(history);
    delete_and_revive(&mut cells[0], &[]);
    merge_all(&mut cells);
    let [depot, ..] = cells;
    depot
}

const EDIT_BESIDE_A_DARK_TEXT: &str =
    r#"a: JSON.SET k $ {"n":1}; merge; a: JSON.SET k $.paid true; b: JSON.SET k $ {"n":2}"#;

/// A known bug: see `journal/bugs/undelete-5-a-dark-write-is-taken-to-have-seen-all.md`.
#[test]
#[should_panic(expected = "the undelete shows")]
fn a_saved_edit_stays_on_a_later_text_that_had_not_seen_it() {
    check_like_no_deletion(EDIT_BESIDE_A_DARK_TEXT, "EXISTS k");
}

#[test]
fn such_an_edit_shows_or_is_listed() {
    let mut depot = after_a_forced_undelete(EDIT_BESIDE_A_DARK_TEXT);
    let texts = [vec![depot.run("JSON.GET k")], depot.conflicts("k")].concat();
    assert!(texts.iter().any(|text| text.contains("paid")), "{texts:?}");
}

/// The same known bug.
#[test]
#[should_panic(expected = "the undelete shows")]
fn a_saved_value_outlives_a_later_one_that_had_not_seen_it() {
    check_like_no_deletion("a: HSET k f 1; merge; a: HSET k g 2; b: HSET k g 8; b: EXPIRE k 25", "EXISTS k");
}

#[test]
fn a_push_between_the_pages_of_a_list_ends_after_them_all() {
    for push in ["RPUSH", "LPUSH"] {
        let [mut cell, ..] = play(&(0..10_050).map(|element| format!("a: {push} k {element}")).join("; "));
        delete_and_revive(&mut cell, &["RPUSH k pushed"]);
        assert_eq!(cell.run("LLEN k"), "10051");
        assert_eq!(cell.run("LPOS k pushed"), "10050", "the push is not at the end of a list made by {push}");
    }
}

#[test]
fn jobs_that_a_dark_worker_has_finished_beside_a_stuck_one_do_not_come_again() {
    let jobs = (1..=30).map(|job| format!("a: XADD k {job} n 1")).join("; ");
    let read = "XREADGROUP GROUP g w COUNT 1 STREAMS k >";
    let mut cells = play(&format!("{jobs}; a: XGROUP CREATE k g 0; merge"));
    let saved = pages(&mut cells[0]);
    cells[0].run(read);
    merge_all(&mut cells);
    for job in 2..=30 {
        cells[1].run(read);
        assert_eq!(cells[1].run(&format!("XACK k g {job}")), "1");
    }
    cells[0].run("DEL k");
    assert_eq!(revive(&mut cells[0], &saved[0]), "1");
    merge_all(&mut cells);
    assert_eq!(cells[0].run("XREADGROUP GROUP g w STREAMS k >"), "[[k, [[1-0, [n, 1]]]]]");
}

/// See `journal/what-merges-define.md`.
#[test]
fn a_member_that_a_dark_cell_has_removed_comes_back() {
    assert_eq!(after_a_forced_undelete("a: SADD k m n; merge; b: SREM k m").run("SMISMEMBER k m n"), "[1, 1]");
}

/// The tool prints it.
#[test]
fn only_the_winner_of_a_conflict_comes_back() {
    let [mut cell, ..] = play("a: HSET k f 1; b: HSET k f 2; merge");
    assert_eq!(cell.conflicts("k"), ["f=1"]);
    delete_and_revive(&mut cell, &[]);
    assert_eq!((cell.run("HGET k f"), cell.conflicts("k")), ("2".into(), vec![]));
}

#[test]
fn a_cell_has_seen_the_writes_of_a_number_that_expired_and_began_anew() {
    for add in ["INCRBY k 5", "HINCRBY k f 5", "ZINCRBY k 5 m"] {
        let [mut cell, ..] = play(&format!("a: {add}; a: EXPIRE k 1; wait 2; a: {add}"));
        let (mut backup, before) = (backup_of(&cell), cell.run("KEY.READ k 0"));
        cell.run("DEL k");
        assert_eq!(with_writes_of(&mut backup, &mut cell, &[b"KEY.SEEN", b"k"]), "1", "{add}");
        assert_eq!([revive(&mut cell, &pages(&mut backup)[0]), cell.run("KEY.READ k 0")], ["1".into(), before]);
    }
}

#[test]
fn a_key_that_exists_is_merged_once_and_only_if_it_was_noted_as_missing_and_not_replaced() {
    for (is_noted, later, due) in [
        (true, "EXISTS k", "105"),
        (true, "INCR k", "106"),
        (false, "EXISTS k", "5"),
        (true, "SET k 7", "7"),
        (true, "DEL k; INCR k", "1"),
    ] {
        for has_round in [false, true] {
            let mut cells = play("a: INCRBY k 100; merge; b: INCRBY k 5");
            let mut backup = backup_of(&cells[0]);
            assert_eq!(with_writes_of(&mut backup, &mut cells[0], &[b"KEY.AWAIT", b"k"]), "0");
            cells[0].run("DEL k");
            is_noted.then(|| with_writes_of(&mut backup, &mut cells[0], &[b"KEY.AWAIT", b"k"]));
            assert_eq!(cells[0].run("EXISTS k"), "0");
            merge_all(&mut cells);
            has_round.then(|| run_round(&mut cells));
            later.split("; ").for_each(|line| _ = cells[0].run(line));
            merge_all(&mut cells);
            let page = pages(&mut backup).remove(0);
            for at in [0, 2, 0] {
                with_writes_of(&mut backup, &mut cells[at], &[b"KEY.REVIVE", b"k", &page]);
            }
            merge_all(&mut cells);
            assert_eq!(cells[0].run("GET k"), due, "{is_noted}, {later}, {has_round}");
        }
    }
}

#[test]
fn a_members_final_removal_holds_through_an_undelete_also_if_it_empties_a_page() {
    let members = |count: usize| (0..count).map(|number| format!("{number:05}")).join(" ");
    for (made, removal, count) in [
        ("SADD k 1 2".into(), "SREM k 1".into(), "SCARD k"),
        ("HSET k f 1 g 1; a: HINCRBY k f 2".into(), "HDEL k f".into(), "HLEN k"),
        ("ZADD k 1 m; a: ZINCRBY k 2 n".into(), "ZREM k n".into(), "ZCARD k"),
        ("EDGE.ADD k x y 1; a: EDGE.ADD k y z 1".into(), "EDGE.DEL k x y".into(), "EDGE.COUNT k"),
        (format!("SADD k {}", members(10_001)), format!("SREM k {}", members(10_000)), "SCARD k"),
    ] {
        for life in ["PERSIST k", "EXPIRE k 100"] {
            let [mut cell, ..] = play(&format!("a: {made}; a: {life}"));
            let (saved, ttl) = (pages(&mut cell), cell.run("TTL k"));
            cell.run(&format!("MESH FINAL {removal}"));
            cell.run("DEL k");
            saved.iter().for_each(|page| assert_eq!(revive(&mut cell, page), "1"));
            assert_eq!([cell.run(count), cell.run("TTL k")], ["1".into(), ttl], "{count}, {life}");
            cell.clock_ms += 200_000;
            assert_eq!(cell.run(count), if life == "PERSIST k" { "1" } else { "0" });
        }
    }
}
