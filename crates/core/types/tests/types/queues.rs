//! Streams and lists across cells that are apart.

use cellmesh_crdt::{Actor, CellId, Dot};
use cellmesh_types::testing::queues::{Answer, Queues};
use cellmesh_types::testing::{Cell, merge_all};
use cellmesh_types::{Setting, key_info};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Cells whose actors have the bits of their names, as real ones do.
pub fn sites<const COUNT: usize>() -> [Cell; COUNT] {
    std::array::from_fn(|index| Cell::new(Actor::of_cell(&CellId::from(&*format!("site-{index}")), 0)))
}

pub fn restart(cell: &mut Cell, random: &mut StdRng) {
    cell.actor = cell.actor.successor(random.random());
}

fn answer(cell: &mut Cell, line: &str) -> Option<Answer> {
    let seen = cell.known.clone();
    let reply = cell.call(&Vec::from_iter(line.split(' ').map(str::as_bytes)));
    Some(Answer { reply, seen, dot: Some(Dot { actor: cell.actor, sequence: cell.known.get(cell.actor) }) })
}

/// The values of the entries that the group `g` of `s` has not been given.
pub fn read_all(cell: &mut Cell) -> String {
    let reply = cell.run("XREADGROUP GROUP g c STREAMS s >");
    reply.split("[n, ").skip(1).filter_map(|rest| rest.split(']').next()).collect::<Vec<_>>().join(" ")
}

#[test]
fn no_job_is_lost_or_comes_back_in_random_histories_with_restarts_and_wrong_clocks() {
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut cells = sites::<4>();
        let mut queues = Queues::new("s".into(), "l".into());
        let hearing = random.random_range(2..30);
        for _ in 0..400 {
            let [here, other] = [(); 2].map(|()| random.random_range(0..cells.len()));
            match random.random_range(0..100) {
                0..4 => restart(&mut cells[here], &mut random),
                4 => cells[here].clock_ms += 3_600_000,
                5 => cells[here].clock_ms -= 3_600_000,
                6..12 => cells[here].clock_ms += 3,
                draw if draw < 12 + hearing => _ = cells.get_disjoint_mut([here, other]).map(|[a, b]| a.hear(b)),
                _ => _ = queues.step(random.random_range(0..10_000), &mut |line| answer(&mut cells[here], line)),
            }
        }
        merge_all(&mut cells);
        for read in ["XINFO STREAM s FULL COUNT 0", "LRANGE l 0 -1"] {
            let first = cells[0].run(read);
            cells.iter_mut().for_each(|cell| assert_eq!(cell.run(read), first, "seed {seed}"));
        }
        cells.iter_mut().for_each(|cell| queues.check(&mut |line| answer(cell, line)).unwrap());
    }
}

#[test]
fn a_groups_metadata_grows_neither_with_restarts_nor_with_what_was_acknowledged() {
    for cleaning in [None, Some("XDEL s ID"), Some("XTRIM s MAXLEN 3")] {
        let ([mut cell], mut random) = (sites(), StdRng::seed_from_u64(0));
        cell.run("XGROUP CREATE s g $ MKSTREAM");
        let mut bytes_after = |runs: usize| {
            for job in 0..runs * 5 {
                (job % 5 == 0).then(|| restart(&mut cell, &mut random));
                let id = cell.run("XADD s * n 1");
                assert_eq!(read_all(&mut cell), "1");
                assert_eq!(cell.run(&format!("XACK s g {id}")), "1");
                cleaning.map(|line| cell.run(&line.replace("ID", &id)));
            }
            cell.run("COPY s bare REPLACE");
            cell.run("XGROUP DESTROY bare g");
            let [all, bare] = ["s", "bare"]
                .map(|name| cell.with_key(name, |key| key_info(key, |unit| unit.content_bytes()).metadata_bytes));
            if cleaning.is_some() { all } else { all - bare }
        };
        let [early, late] = [bytes_after(3), bytes_after(200)];
        assert!(late < early + 16, "{early} bytes became {late} with {cleaning:?}");
    }
}

/// A depot with a group that has read its three entries, and a ship that has added three earlier ones in the dark.
pub fn after_a_blackout() -> [Cell; 2] {
    let [mut depot, mut ship] = sites();
    (1..=3).for_each(|n| _ = ship.run(&format!("XADD s * n ship{n}")));
    depot.clock_ms += 3 * 24 * 3_600_000;
    (1..=3).for_each(|n| _ = depot.run(&format!("XADD s * n depot{n}")));
    depot.run("XGROUP CREATE s g $");
    depot.hear(&ship);
    [depot, ship]
}

#[test]
fn trims_spare_late_entries_until_each_group_has_acknowledged_them() {
    let [mut depot, _] = after_a_blackout();
    depot.run("XGROUP CREATE s slow 0");
    assert_eq!(depot.run("XTRIM s MAXLEN 1"), "2");
    depot.run("XADD s MAXLEN 1 * n depot4");
    assert_eq!(read_all(&mut depot), "ship1 ship2 ship3 depot4");
    assert_eq!(depot.run("XTRIM s MAXLEN 1"), "0");
    depot.run("XREADGROUP GROUP slow c COUNT 2 NOACK STREAMS s >");
    assert_eq!([depot.run("XTRIM s MAXLEN 1"), depot.run("XGROUP DELCONSUMER s g c")], ["0", "4"]);
    assert_eq!(depot.run("XTRIM s MAXLEN 1"), "2");
}

#[test]
fn a_trim_at_the_ship_spares_its_own_late_entries() {
    let [mut depot, mut ship] = after_a_blackout();
    ship.hear(&depot);
    assert_eq!(ship.run("XTRIM s MAXLEN 1"), "2");
    depot.hear(&ship);
    assert_eq!(read_all(&mut depot), "ship1 ship2 ship3");
}

#[test]
fn a_group_that_is_set_beyond_the_end_makes_no_entry_late() {
    let [mut cell] = sites();
    cell.run("XGROUP CREATE s g 100 MKSTREAM");
    (1..=3).for_each(|id| _ = cell.run(&format!("XADD s {id} n 1")));
    assert_eq!(cell.run("XTRIM s MAXLEN 1"), "2");
}

#[test]
fn reprieves_do_not_pile_up_while_a_group_is_not_read() {
    let mut cells = sites::<2>();
    cells[0].run("XGROUP CREATE s g $ MKSTREAM");
    for _ in 0..200 {
        merge_all(&mut cells);
        for cell in &mut cells {
            cell.clock_ms += 100;
            cell.run("XADD s MAXLEN 10 * n 1");
        }
    }
    let length: usize = cells[0].run("XLEN s").parse().unwrap();
    assert!(length > 100 && cells[0].units("s").len() < length + 10);
}

#[test]
fn trims_spare_late_entries_for_no_longer_than_the_horizon() {
    let [mut depot, _] = after_a_blackout();
    assert_eq!(depot.run("XTRIM s MAXLEN 0"), "3");
    depot.clock_ms += Setting::HORIZON.as_millis() as u64 - 1;
    assert_eq!(depot.run("XTRIM s MAXLEN 0"), "0");
    depot.clock_ms += 1;
    assert_eq!(depot.run("XTRIM s MAXLEN 0"), "3");
    depot.run("XGROUP DESTROY s g");
    assert_eq!(depot.units("s").len(), 1, "only the header is left");
}

#[test]
fn trims_take_another_cells_unread_entries_that_came_in_time() {
    let [mut depot, mut ship] = sites();
    depot.run("XGROUP CREATE s g $ MKSTREAM");
    ship.run("XADD s * n ship");
    depot.hear(&ship);
    depot.run("XADD s MAXLEN 1 * n depot");
    assert_eq!(read_all(&mut depot), "depot");
}

#[test]
fn ids_do_not_follow_a_clock_that_is_far_ahead_and_its_entries_do_not_push_others_out() {
    let [mut depot, mut ship] = sites();
    depot.run("XGROUP CREATE s g $ MKSTREAM");
    ship.clock_ms += 61_000;
    ship.run("XADD s * n fast");
    depot.hear(&ship);
    assert_eq!(read_all(&mut depot), "fast");
    assert!(depot.run("XADD s MAXLEN 1 * n right").starts_with(&format!("{}-", depot.clock_ms)));
    assert_eq!(read_all(&mut depot), "right");
}

#[test]
fn a_group_that_is_made_anew_takes_nothing_from_a_concurrent_reader_of_the_old_one() {
    let mut cells = sites::<2>();
    cells[0].run("XADD s 1 n a");
    cells[0].run("XGROUP CREATE s g 0");
    merge_all(&mut cells);
    assert_eq!(read_all(&mut cells[1]), "a");
    cells[0].run("XGROUP DESTROY s g");
    cells[0].run("XGROUP CREATE s g 0");
    merge_all(&mut cells);
    assert_eq!(cells[1].run("XPENDING s g"), "[0, nil, nil, nil]");
    assert_eq!(read_all(&mut cells[1]), "a");
}

#[test]
fn a_group_that_passed_over_an_entry_has_not_acknowledged_it() {
    let mut cells = sites::<2>();
    cells[0].run("XADD s 1 n a");
    merge_all(&mut cells);
    cells[0].run("XGROUP CREATE s g $");
    cells[1].run("XGROUP CREATE s g 0");
    assert_eq!(read_all(&mut cells[1]), "a");
    merge_all(&mut cells);
    assert_eq!(cells[0].run("XACK s g 1"), "1");
}

#[test]
fn entries_that_were_read_apart_and_then_trimmed_stay_pending() {
    let mut cells = sites::<2>();
    cells[0].run("XGROUP CREATE s g $ MKSTREAM");
    merge_all(&mut cells);
    for cell in &mut cells {
        let [first, _] = [(); 2].map(|()| cell.run("XADD s * n 1"));
        read_all(cell);
        cell.run(&format!("XACK s g {first}"));
    }
    merge_all(&mut cells);
    assert_eq!(cells[0].run("XTRIM s MAXLEN 0"), "3");
    cells[0].clock_ms += Setting::HORIZON.as_millis() as u64;
    assert_eq!(cells[0].run("XTRIM s MAXLEN 0"), "1");
    assert!(cells[0].run("XPENDING s g").starts_with("[2, "));
}

#[test]
fn a_copy_keeps_each_groups_place_among_late_entries() {
    let [mut depot, _] = after_a_blackout();
    depot.run("XREADGROUP GROUP g c COUNT 1 STREAMS s >");
    depot.run("EXPIRE s 100");
    let before = depot.run("XINFO STREAM s FULL");
    assert_eq!([depot.run("RENAME s t"), depot.run("RENAME t s"), depot.run("TTL s")], ["OK", "OK", "100"]);
    assert_eq!(depot.run("XINFO STREAM s FULL"), before);
    assert_eq!(read_all(&mut depot), "ship2 ship3");
    depot.clock_ms += 101_000;
    assert_eq!(depot.run("EXISTS s"), "0");
    assert_eq!([depot.run("XADD s 1 n a"), depot.run("XINFO GROUPS s")], ["1-0", "[]"]);
}

#[test]
fn deleting_again_removes_what_a_concurrent_reader_left() {
    let mut cells = after_a_blackout();
    merge_all(&mut cells);
    read_all(&mut cells[1]);
    cells[0].run("DEL s");
    merge_all(&mut cells);
    assert_eq!([cells[0].run("TYPE s"), cells[0].run("DEL s")], ["none", "0"]);
    assert_eq!(cells[0].units("s"), []);
}

#[test]
fn the_ranks_of_a_queue_stay_short() {
    let [mut cell] = sites();
    for [push, pop] in [["LPUSH l a b", "RPOP l"], ["RPUSH l a b", "LPOP l"]] {
        (0..2000).for_each(|_| _ = [cell.run(push), cell.run(pop)]);
        assert!(cell.units("l").iter().all(|unit| unit.name.len() == 26));
    }
}
