//! How making, setting and expiring a group merge with a dark cell's reads and acknowledgements.

use cellmesh_crdt::Unit;
use cellmesh_types::delete_expired;
use cellmesh_types::testing::{Cell, merge_all};

use crate::folding::{Round, STEPS};
use crate::queues::{read_all, sites};

fn run(cell: &mut Cell, lines: &str) {
    for line in lines.split("; ") {
        let reply = cell.run(line);
        assert!(!reply.starts_with("ERR") && !reply.starts_with("NOGROUP"), "{line}: {reply}");
    }
}

/// A depot and a ship that both have these writes.
fn both_with(lines: &str) -> [Cell; 2] {
    let mut cells = sites();
    run(&mut cells[0], lines);
    merge_all(&mut cells);
    cells
}

fn pending_count(cell: &mut Cell) -> usize {
    cell.run("XPENDING s g - + 100").matches(", c, ").count()
}

fn lag(cell: &mut Cell) -> String {
    cell.run("XINFO GROUPS s").rsplit("lag, ").next().unwrap().replace(']', "")
}

#[test]
fn a_dark_ships_read_does_not_undo_a_replay() {
    let [mut depot, mut ship] = both_with(
        "XADD s 1 n a; XADD s 3 n b; XADD s 4 n c; XGROUP CREATE s g 0; XREADGROUP GROUP g c NOACK STREAMS s >",
    );
    let [.., mut other] = sites::<3>();
    run(&mut other, "XADD s 2 n late");
    ship.hear(&other);
    run(&mut ship, "XREADGROUP GROUP g c STREAMS s >; XACK s g 2");
    run(&mut depot, "XGROUP SETID s g 2; XREADGROUP GROUP g c COUNT 1 STREAMS s >");
    depot.hear(&ship);
    assert_eq!((pending_count(&mut depot), &*read_all(&mut depot)), (1, "c"));
}

#[test]
fn setting_a_group_forward_keeps_its_acknowledgements_and_makes_none() {
    let [mut depot, mut ship] = both_with("XADD s 1 n a; XADD s 2 n b; XADD s 3 n c; XGROUP CREATE s g 0");
    assert_eq!(read_all(&mut ship), "a b c");
    run(&mut depot, "XREADGROUP GROUP g c COUNT 1 STREAMS s >; XGROUP SETID s g 2; XREADGROUP GROUP g c STREAMS s >");
    run(&mut depot, "XACK s g 1 3; XGROUP SETID s g $");
    depot.hear(&ship);
    assert_eq!(depot.run("XPENDING s g"), "[1, 2-0, 2-0, [[c, 1]]]");
}

#[test]
fn a_group_that_is_set_beyond_the_end_passes_over_only_what_is_added_in_sight_of_that() {
    for setting in ["XGROUP CREATE s g 10", "XGROUP CREATE s g 0; XGROUP SETID s g 10"] {
        let [mut depot, mut ship] = both_with("XADD s 1 n old");
        run(&mut ship, "XADD s 2 n dark");
        run(&mut depot, setting);
        ship.hear(&depot);
        run(&mut ship, "XADD s 3 n early; XADD s 11 n new");
        depot.hear(&ship);
        assert_eq!([lag(&mut depot), read_all(&mut depot)], ["2", "dark new"]);
    }
}

#[test]
fn a_deadline_undoes_no_read_acknowledgement_or_replacement_of_what_outlives_it() {
    let [mut depot, mut ship] = sites();
    run(&mut ship, "XGROUP CREATE s g 0 MKSTREAM; XADD s 1 n done; XADD s 2 n open; RPUSH l todo");
    run(&mut depot, "XADD s 3 n depot; RPUSH l depot; EXPIRE s 20; EXPIRE l 20");
    ship.hear(&depot);
    ship.actor = ship.actor.successor(7);
    let index = ship.run("LPOS l todo");
    run(&mut ship, &format!("XADD s 4 n new; XREADGROUP GROUP g c STREAMS s >; XACK s g 1 3 4; LSET l {index} done"));
    ship.clock_ms += 21_000;
    for _ in 0..2 {
        assert_eq!([read_all(&mut ship), ship.run("XPENDING s g")], ["", "[1, 2-0, 2-0, [[c, 1]]]"]);
        assert_eq!([ship.run("LRANGE l 0 -1"), ship.run("TTL l"), ship.run("TTL s")], ["[done]", "-1", "-1"]);
        for name in ["s", "l"] {
            ship.with_key(name, |key| delete_expired(key, u64::MAX));
        }
    }
}

#[test]
fn a_group_is_given_the_entries_that_a_longer_life_brings_back() {
    for (start, given) in [("0", "c"), ("$", "")] {
        for id in [1, 9] {
            let [mut depot, mut ship] = both_with("XADD s 5 n a; XADD s 6 n b; EXPIRE s 20");
            run(&mut ship, "PERSIST s");
            depot.clock_ms += 21_000;
            run(&mut depot, &format!("XADD s {id} n c; XGROUP CREATE s g {start}"));
            assert_eq!(read_all(&mut depot), given);
            depot.hear(&ship);
            assert_eq!([lag(&mut depot), read_all(&mut depot), read_all(&mut depot)], ["2", "a b", ""]);
        }
    }
}

#[test]
fn the_lag_is_exact_when_all_entries_of_one_cell_have_gone() {
    let [mut depot, mut ship] = sites();
    run(&mut ship, "XADD s 1 n a; XADD s 2 n b");
    run(&mut depot, "XADD s 3 n c; XTRIM s MAXLEN 0; XGROUP CREATE s g $");
    ship.hear(&depot);
    assert_eq!(lag(&mut ship), "2");
    run(&mut ship, "XADD s 4 n d; XDEL s 4");
    assert_eq!(lag(&mut ship), "2");
}

#[test]
fn a_group_from_before_the_upgrade_keeps_its_place_and_what_it_passed_over() {
    let mut cells = both_with("XADD s 1 n a; XADD s 2 n b");
    cells.iter_mut().for_each(|cell| cell.protocol = 6);
    run(&mut cells[0], "XGROUP CREATE s g 1; XREADGROUP GROUP g c STREAMS s >; XACK s g 2");
    run(&mut cells[1], "XGROUP CREATE s g 0; XREADGROUP GROUP g c STREAMS s >");
    cells[0].protocol = 7;
    run(&mut cells[0], "XGROUP SETID s g $; XADD s 3 n c");
    merge_all(&mut cells);
    assert_eq!([cells[0].run("XPENDING s g"), read_all(&mut cells[0])], ["[1, 1-0, 1-0, [[c, 1]]]", "c"]);
}

/// The roles, which are the second bytes of the names of a group's units.
const CONSUMERS_AND_PENDING: [u8; 2] = [3, 4];
const PROGRESS: [u8; 1] = [5];

/// Runs commands that, in release 0.6, left the stored units in these roles as they were.
fn run_as_0_6(cell: &mut Cell, lines: &str, roles: &[u8]) {
    let is_left = |unit: &Unit| unit.name.get(1).is_some_and(|role| roles.contains(role));
    let units = Vec::from_iter(cell.units("s").into_iter().filter(is_left));
    run(cell, lines);
    let saved = postcard::to_stdvec(&(cell.clock_ms, cell.clock_ms + 100, &cell.known, &cell.known, units));
    cell.restore("s", &saved.unwrap());
}

#[test]
fn a_group_that_0_6_has_set_ahead_is_not_given_the_entries_before_its_id() {
    let [mut cell] = sites();
    cell.protocol = 6;
    run(&mut cell, "XGROUP CREATE s g 3 MKSTREAM");
    run_as_0_6(&mut cell, "XADD s 1 n a; XADD s 3 n b; XADD s 4 n c; XADD s 5 n d", &PROGRESS);
    cell.protocol = 7;
    assert_eq!(cell.run("XREADGROUP GROUP g c COUNT 1 STREAMS s >"), "[[s, [[4-0, [n, c]]]]]");
    assert_eq!((read_all(&mut cell), lag(&mut cell)), ("d".into(), "0".into()));
}

#[test]
fn a_group_that_0_6_has_made_anew_has_nothing_of_the_expired_one() {
    for (reader, is_collected) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cells = sites::<2>();
        cells.iter_mut().for_each(|cell| cell.protocol = 6);
        run(&mut cells[0], "XGROUP CREATE s g $ MKSTREAM; XADD s 1 n a; EXPIRE s 1");
        merge_all(&mut cells);
        run(&mut cells[reader], "XREADGROUP GROUP g yesterday STREAMS s >");
        merge_all(&mut cells);
        cells.iter_mut().for_each(|cell| cell.clock_ms += 5000);
        run_as_0_6(&mut cells[0], "XGROUP CREATE s g $ MKSTREAM; XADD s 2 n b", &CONSUMERS_AND_PENDING);
        merge_all(&mut cells);
        run_as_0_6(&mut cells[reader], "XREADGROUP GROUP g c NOACK STREAMS s >", &CONSUMERS_AND_PENDING);
        let cell = &mut cells[reader];
        cell.protocol = 7;
        assert!(!is_collected || cell.with_key("s", |key| delete_expired(key, u64::MAX)));
        assert_eq!(cell.run("XPENDING s g"), "[0, nil, nil, nil]");
        assert!(!cell.run("XINFO CONSUMERS s g").contains("yesterday"));
        run(cell, "XADD s 3 n c; XREADGROUP GROUP g c STREAMS s >");
        assert_eq!([cell.run("XPENDING s g"), cell.run("XACK s g 1")], ["[1, 3-0, 3-0, [[c, 1]]]", "0"]);
    }
}

#[test]
fn the_lag_is_what_a_dark_deletion_has_left_to_read() {
    for (count, trim, due) in [(2, 9, 3), (10, 9, 3), (11, 9, 2), (10, 2, 2), (11, 2, 2)] {
        let mut cells = sites::<2>();
        (1..=10).for_each(|id| _ = cells[0].run(&format!("XADD s {id} n 1")));
        merge_all(&mut cells);
        cells[1].run("DEL s");
        run(&mut cells[0], "XGROUP CREATE s g 0; XADD s 11 n 1; XADD s 12 n 1; XADD s 13 n 1");
        cells[0].run(&format!("XREADGROUP GROUP g c COUNT {count} STREAMS s >"));
        merge_all(&mut cells);
        cells[0].run(&format!("XTRIM s MAXLEN {trim}"));
        let groups = cells[0].run("XINFO GROUPS s");
        assert!(groups.contains(&format!("lag, {due}]")), "{count}, {trim}: {groups}");
    }
}

/// What is pending once 0.6 has made a group anew at this id, and has read one entry. The expired group had entry 2
/// pending, which has outlived the deadline.
fn pending_after_0_6_starts_anew(start: &str) -> String {
    let mut cells = sites::<2>();
    cells.iter_mut().for_each(|cell| cell.protocol = 6);
    run(&mut cells[0], "XGROUP CREATE s g $ MKSTREAM; EXPIRE s 1");
    run(&mut cells[1], "XADD s 1 n done; XADD s 2 n a");
    merge_all(&mut cells);
    run(&mut cells[1], "XREADGROUP GROUP g yesterday STREAMS s >; XACK s g 1");
    merge_all(&mut cells);
    cells.iter_mut().for_each(|cell| cell.clock_ms += 5000);
    run_as_0_6(&mut cells[0], &format!("XGROUP CREATE s g {start} MKSTREAM; XADD s 3 n b"), &CONSUMERS_AND_PENDING);
    merge_all(&mut cells);
    run_as_0_6(&mut cells[1], "XREADGROUP GROUP g c COUNT 1 NOACK STREAMS s >", &CONSUMERS_AND_PENDING);
    cells[1].protocol = 7;
    let pending = cells[1].run("XPENDING s g");
    assert!(cells[1].with_key("s", |key| delete_expired(key, u64::MAX)));
    assert_eq!(cells[1].run("XPENDING s g"), pending);
    cells[1].run("XACK s g 2");
    assert_eq!(cells[1].run("XPENDING s g"), "[0, nil, nil, nil]");
    pending
}

#[test]
fn a_group_that_0_6_has_made_anew_has_no_old_delivery_of_an_entry_that_it_was_not_given() {
    assert_eq!(["$", "0"].map(pending_after_0_6_starts_anew), ["[0, nil, nil, nil]"; 2]);
}

/// It may be the new group's own. See `journal/what-merges-define.md`.
#[test]
fn a_group_that_0_6_has_made_anew_keeps_an_old_delivery_of_an_entry_that_it_read_with_no_ack() {
    assert_eq!(pending_after_0_6_starts_anew("1"), "[1, 2-0, 2-0, [[yesterday, 1]]]");
}

#[test]
fn a_group_from_before_the_upgrade_that_outlives_a_deadline_keeps_its_own_deliveries() {
    let (read, force) = ("XREADGROUP GROUP g c COUNT 1 STREAMS s >", "XCLAIM s g c 0 1 FORCE");
    let import = r#"XGROUP CREATECONSUMER s g c; KEY.PUT s stream ["pending","g","1-0"] ["c",0,1]"#;
    for (start, taker, protocol, taking, meanwhile) in [
        ("0", 1, 6, read, "EXISTS s"),
        ("0", 1, 6, read, "XGROUP SETID s g $; XGROUP SETID s g 0"),
        ("$", 0, 6, import, "EXISTS s"),
        ("$", 1, 7, import, "EXISTS s"),
        ("$", 1, 7, force, "EXISTS s"),
    ] {
        let mut cells = sites::<3>();
        cells.iter_mut().for_each(|cell| cell.protocol = 6);
        run(&mut cells[0], &format!("XADD s 1 n a; XGROUP CREATE s g {start}"));
        let [maker, other, dark] = &mut cells;
        dark.hear(maker);
        run(dark, meanwhile);
        run(other, "XADD s 2 n b; EXPIRE s 1");
        merge_all(&mut cells[..2]);
        cells[taker].protocol = protocol;
        run(&mut cells[taker], taking);
        merge_all(&mut cells);
        (cells[0].protocol, cells[0].clock_ms) = (7, cells[0].clock_ms + 5000);
        assert_eq!(cells[0].run("XPENDING s g"), "[1, 1-0, 1-0, [[c, 1]]]", "{taking} at {taker}, {meanwhile}");
    }
}

#[test]
fn an_entry_whose_delivery_a_new_group_has_dropped_is_not_lost_when_a_third_cell_unites_the_groups() {
    for does_new_group_read in [false, true] {
        let mut cells = sites::<3>();
        let [reader, remaker, third] = &mut cells;
        run(remaker, "XGROUP CREATE s g 0 MKSTREAM");
        reader.hear(remaker);
        run(reader, "XADD s 1 n first; XREADGROUP GROUP g c STREAMS s >");
        run(remaker, "XGROUP DESTROY s g; XGROUP CREATE s g 0");
        run(third, "XGROUP CREATE s g 0 MKSTREAM");
        remaker.hear(reader);
        run(remaker, if does_new_group_read { "XREADGROUP GROUP g d STREAMS s >" } else { "XACK s g 9" });
        reader.hear(third);
        run(reader, "XADD s 2 n second; XREADGROUP GROUP g c STREAMS s >");
        merge_all(&mut cells);
        read_all(&mut cells[2]);
        merge_all(&mut cells);
        assert!(cells[0].run("XPENDING s g").starts_with("[2, 1-0, 2-0"), "{}", cells[0].run("XPENDING s g"));
        run(&mut cells[0], "XACK s g 1 2");
        merge_all(&mut cells);
        cells.iter_mut().for_each(|cell| assert_eq!(read_all(cell), ""));
    }
}

/// One cell reads two entries and acknowledges the second, while another makes the group anew. That hears of the read and writes.
fn with_a_shelved_read() -> [Cell; 3] {
    let mut cells = sites::<3>();
    run(&mut cells[1], "XGROUP CREATE s g 0 MKSTREAM; XADD s 1 n first; XADD s 2 n second; XADD s 3 n third");
    merge_all(&mut cells);
    let [reader, remaker, _] = &mut cells;
    run(reader, "XREADGROUP GROUP g c STREAMS s >; XACK s g 2");
    run(remaker, "XGROUP DESTROY s g; XGROUP CREATE s g 0");
    remaker.hear(reader);
    assert_eq!(remaker.run("XACK s g 1"), "0");
    assert!(remaker.run("XPENDING s g").starts_with("[0"));
    cells
}

#[test]
fn a_read_beside_a_new_group_counts_with_its_acknowledgements_once_a_third_cell_keeps_the_old_one() {
    let mut cells = with_a_shelved_read();
    run(&mut cells[0], "XACK s g 3");
    run(&mut cells[2], "XGROUP SETID s g 0");
    merge_all(&mut cells);
    for cell in &mut cells {
        assert_eq!(cell.run("XPENDING s g"), "[1, 1-0, 1-0, [[c, 1]]]");
        assert_eq!(read_all(cell), "");
    }
}

#[test]
fn what_a_group_that_is_made_anew_has_given_stays_pending_though_a_ship_keeps_the_old_one() {
    for old_read in ["XREADGROUP GROUP g c NOACK STREAMS s >", "XREADGROUP GROUP g c STREAMS s >; XACK s g 1"] {
        let mut cells = both_with(&format!("XADD s 1 n 1; XGROUP CREATE s g 0; {old_read}"));
        run(&mut cells[0], "XGROUP DESTROY s g; XGROUP CREATE s g 0; XREADGROUP GROUP g c STREAMS s >");
        run(&mut cells[1], "XGROUP SETID s g $");
        merge_all(&mut cells);
        assert_eq!(cells.each_mut().map(pending_count), [1; 2], "{old_read}");
    }
}

#[test]
fn an_acknowledgement_ends_a_concurrent_delivery_of_the_same_replay() {
    for replay in ["XGROUP SETID s g 0; ".repeat(6), "XGROUP DESTROY s g; XGROUP CREATE s g 0; ".repeat(6)] {
        let replay = replay.replace("g 0; ", "g 0; XREADGROUP GROUP g c NOACK STREAMS s >; ");
        let mut cells = both_with(&format!("XADD s 1 n 1; XGROUP CREATE s g $; {replay}XGROUP SETID s g 0"));
        run(&mut cells[0], "XREADGROUP GROUP g c STREAMS s >");
        run(&mut cells[1], "XREADGROUP GROUP g c STREAMS s >; XACK s g 1");
        merge_all(&mut cells);
        assert_eq!(cells.each_mut().map(pending_count), [0; 2], "{replay}");
    }
}

#[test]
fn a_read_beside_a_new_group_keeps_nothing_from_that_and_is_gone_after_two_rounds() {
    for rounds in [0, 2] {
        let mut cells = with_a_shelved_read();
        merge_all(&mut cells);
        let shelved = cells[0].units("s");
        let mut round = Round::default();
        (0..rounds * STEPS).for_each(|_| round.step(&mut cells));
        run(&mut cells[0], "XACK s g 9");
        let left = cells[0].units("s");
        assert_eq!(shelved.len() - left.len(), rounds);
        assert_eq!(left.iter().all(|unit| unit.parts.len() == 1), rounds > 0);
        assert_eq!(cells[0].run("XREADGROUP GROUP g d STREAMS s >").matches("-0").count(), 3);
        assert_eq!(cells[0].run("XPENDING s g"), "[3, 1-0, 3-0, [[d, 3]]]");
    }
}
