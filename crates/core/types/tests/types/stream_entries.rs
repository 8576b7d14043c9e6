//! Neither an `XADD` nor a trim takes an entry that is still needed.

use cellmesh_crdt::{KeyDelta, Position};
use cellmesh_types::events;
use cellmesh_types::testing::merge_all;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::queues::{after_a_blackout, read_all, sites};

#[test]
fn a_reader_by_id_passes_over_a_late_entry_and_a_group_is_given_it() {
    let [mut depot, mut ship] = sites();
    depot.run("XGROUP CREATE s g $ MKSTREAM");
    ship.run("XADD s 1 n late");
    depot.run("XADD s 2 n first");
    let read = "XREADGROUP GROUP g c STREAMS s >";
    assert_eq!([depot.run("XREAD STREAMS s 0"), depot.run(read)], ["[[s, [[2-0, [n, first]]]]]"; 2]);
    depot.hear(&ship);
    assert_eq!([depot.run("XREAD STREAMS s 2-0"), depot.run(read)], ["nil", "[[s, [[1-0, [n, late]]]]]"]);
}

#[test]
fn a_chosen_id_must_be_above_all_that_the_cell_has_seen() {
    let [mut depot, mut ship] = sites();
    assert_eq!(depot.run("XADD s 20270109000000-* n a"), "20270109000000-0");
    ship.hear(&depot);
    assert!(ship.run("XADD s 20270109000000-0 n b").contains("equal or smaller"));
    assert_eq!(ship.run("XADD s 20270109000000-* n c"), "20270109000000-1");
    ship.run("XDEL s 20270109000000-1");
    depot.hear(&ship);
    assert_eq!(depot.run("XADD s 20270109000000-* n d"), "20270109000000-2");
}

#[test]
fn the_ids_of_a_burst_fit_a_float_and_keep_to_the_clock() {
    for adding in ["XADD s * n 1", "XADD s MAXLEN 0 * n 1"] {
        let mut cells = sites::<2>();
        let mut sequences = Vec::new();
        for turn in 0..20 {
            let cell = &mut cells[turn % 2];
            for _ in 0..100 {
                let id = cell.run(adding);
                sequences.push(id.strip_prefix(&format!("{}-", cell.clock_ms)).unwrap().parse::<u64>().unwrap());
            }
            merge_all(&mut cells);
        }
        assert!(sequences.is_sorted_by(|left, right| left < right) && sequences.iter().all(|it| *it < 1 << 53));
    }
}

#[test]
fn a_new_id_follows_one_of_63_bits() {
    let [mut cell] = sites();
    cell.run(&format!("XADD s {}-{} n 1", cell.clock_ms, 1_u64 << 60));
    assert!(cell.run("XADD s * n 2").starts_with(&format!("{}-", cell.clock_ms + 1)));
}

#[test]
fn a_late_entry_is_spared_while_it_is_pending() {
    let [mut depot, _] = after_a_blackout();
    assert_eq!(read_all(&mut depot), "ship1 ship2 ship3");
    assert_eq!(depot.run("XTRIM s MAXLEN 0"), "3");
    let claimed = depot.run("XAUTOCLAIM s g heir 0 0 JUSTID");
    let second = claimed.split(", ").nth(2).unwrap();
    assert_eq!([depot.run(&format!("XACK s g {second}")), depot.run("XTRIM s MAXLEN 0")], ["1", "1"]);
}

#[test]
fn a_pending_entry_stays_late_when_the_first_one_above_it_has_gone() {
    let [mut depot, mut ship] = sites();
    ship.run("XADD s 1 n late");
    for line in ["XADD s 2 n a", "XADD s 3 n b", "XDEL s 2", "XGROUP CREATE s g $"] {
        depot.run(line);
    }
    depot.hear(&ship);
    assert_eq!([read_all(&mut depot), depot.run("XTRIM s MAXLEN 1")], ["late", "0"]);
}

#[test]
fn deleting_a_cells_last_entry_does_not_make_its_earlier_ones_late() {
    let [mut depot, mut ship] = sites();
    (1..=200).for_each(|id| _ = depot.run(&format!("XADD s {id} n depot")));
    ship.hear(&depot);
    ship.run("XADD s 201 n ship");
    depot.hear(&ship);
    depot.run("XGROUP CREATE s g 0");
    read_all(&mut depot);
    assert_eq!([depot.run("XDEL s 200"), depot.run("XTRIM s MAXLEN 1")], ["1", "199"]);
}

#[test]
fn an_entry_below_a_deleted_one_of_its_cell_can_still_be_late() {
    let [mut depot, mut ship] = sites();
    ship.run("XADD s 5 n first");
    depot.hear(&ship);
    _ = ["XADD s 7 n depot", "XDEL s 5", "XGROUP CREATE s g 0"].map(|line| depot.run(line));
    _ = ["DEL s", "XADD s 3 n late"].map(|line| ship.run(line));
    depot.hear(&ship);
    read_all(&mut depot);
    assert_eq!(depot.run("XTRIM s MAXLEN 1"), "0");
}

/// Protocol 7 has no bridges.
#[test]
fn entries_that_deletions_have_put_in_doubt_are_spared_only_while_they_are_pending() {
    let [mut depot, mut ship] = sites();
    depot.protocol = 7;
    let earlier = [(); 200].map(|()| depot.run("XADD s * n depot"));
    ship.hear(&depot);
    let later = [(); 3].map(|()| ship.run("XADD s * n ship"));
    depot.hear(&ship);
    depot.run("XGROUP CREATE s g 0");
    read_all(&mut depot);
    assert_eq!(depot.run(&format!("XDEL s {} {}", earlier[199], later[2])), "2");
    for (done, count) in [(&earlier[150..199], "49"), (&earlier[..150], "150")] {
        depot.run(&format!("XACK s g {}", done.join(" ")));
        assert_eq!(depot.run("XTRIM s MAXLEN 2"), count);
    }
}

#[test]
fn a_trim_takes_an_acknowledged_entry_behind_many_pending_late_ones() {
    let [mut depot, mut ship] = sites();
    (1..=102).for_each(|id| _ = ship.run(&format!("XADD s {id} n late")));
    depot.run("XADD s 200 n depot");
    depot.run("XGROUP CREATE s g 0");
    depot.hear(&ship);
    read_all(&mut depot);
    assert_eq!(depot.run("XACK s g 102"), "1");
    assert_eq!(depot.run("XTRIM s MAXLEN 1"), "1", "an acknowledged entry is spared");
    assert_eq!([depot.run("XACK s g 50 101"), depot.run("XTRIM s MAXLEN 1")], ["2", "2"]);
    ship.hear(&depot);
    assert_eq!([ship.run("XACK s g 70"), depot.run("XTRIM s MAXLEN 1")], ["1", "0"]);
    depot.hear(&ship);
    assert_eq!([depot.run("XTRIM s MAXLEN 1"), depot.run("XLEN s")], ["1", "99"]);
}

#[test]
fn a_returning_ship_that_goes_on_logging_keeps_what_it_logged_in_the_dark() {
    let mut cells = sites::<2>();
    cells[0].run("XGROUP CREATE s g $ MKSTREAM");
    merge_all(&mut cells);
    (0..150).for_each(|_| _ = cells[1].run("XADD s MAXLEN ~ 200 * n dark"));
    cells.iter_mut().for_each(|cell| cell.clock_ms += 1000);
    (0..300).for_each(|_| _ = cells[0].run("XADD s MAXLEN ~ 200 * n depot"));
    read_all(&mut cells[0]);
    for _ in 0..20 {
        merge_all(&mut cells);
        cells[1].run("XADD s MAXLEN ~ 200 * n back");
        cells[0].run("XREADGROUP GROUP g dying COUNT 10 STREAMS s >");
    }
    assert_eq!(cells[0].run("XREADGROUP GROUP g dying STREAMS s 0").matches("dark").count(), 150);
}

#[test]
fn the_copy_of_an_empty_stream_is_an_event() {
    let [mut cell] = sites();
    cell.run("XADD s MAXLEN 0 * n 1");
    cell.run("RENAME s t");
    let delta = KeyDelta { position: Position::of(b"t"), key: "t".into(), whole: false, units: cell.units("t").into() };
    assert_eq!(events(&delta, || None), ["xsetid"]);
}

/// Three cells take turns, and each has all that the others wrote. So no entry is late, whatever is deleted.
#[test]
fn a_stream_that_cells_write_in_turn_is_trimmed_as_at_a_lone_cell() {
    for seed in 0..400 {
        let (mut cells, mut random) = (sites::<3>(), StdRng::seed_from_u64(seed));
        let (mut live, mut here, mut last) = (Vec::new(), 0, 0);
        cells[0].run("XGROUP CREATE s g $ MKSTREAM");
        for _ in 0..80 {
            let cell = &mut cells[here];
            last += 1;
            match random.random_range(0..40) {
                0..8 => {
                    merge_all(&mut cells);
                    here = random.random_range(0..cells.len());
                }
                8..25 => live.push(cell.run(&format!("XADD s {last} n 1"))),
                25 => assert_eq!(cell.run(&format!("XSETID s {last}")), "OK"),
                26 => _ = read_all(cell),
                27 => {
                    let count = random.random_range(0..=live.len() / 2);
                    live.drain(..count);
                    assert_eq!(cell.run(&format!("XTRIM s MAXLEN {}", live.len())), count.to_string(), "seed {seed}");
                }
                _ => {
                    let share = 1.0 / (live.len() + 1) as f64;
                    let gone = live.extract_if(.., |_| random.random_bool(share)).join(" ");
                    cell.run(&format!("XDEL s 0-1 {gone}"));
                }
            }
        }
        assert_eq!(cells[here].run("XTRIM s MAXLEN 0"), live.len().to_string(), "seed {seed}");
    }
}

#[test]
fn entries_that_two_cells_delete_at_once_make_no_earlier_one_late() {
    for deleted in [[9, 10], [10, 11], [11, 12], [9, 12]] {
        let mut cells = sites::<2>();
        cells[0].run("XGROUP CREATE s g $ MKSTREAM");
        for id in 1..=20 {
            cells[usize::from(id > 10)].run(&format!("XADD s {id} n 1"));
            merge_all(&mut cells);
        }
        cells.iter_mut().zip(deleted).for_each(|(cell, id)| _ = cell.run(&format!("XDEL s {id} 20")));
        merge_all(&mut cells);
        assert_eq!(cells[0].run("XTRIM s MAXLEN 1"), "16", "{deleted:?}");
    }
}

#[test]
fn deletions_behind_an_entry_that_stays_leave_one_record_at_most() {
    let mut cells = sites::<2>();
    for id in 1..=200 {
        cells[id % 2].run(&format!("XADD s {id} n 1"));
        if id > 2 {
            cells[id % 2].run(&format!("XDEL s {}", id - 1));
        }
        merge_all(&mut cells);
    }
    assert_eq!(cells[0].units("s").len(), 4, "two entries, the header and a bridge");
    cells[0].run("XDEL s 1");
    assert_eq!(cells[0].units("s").len(), 2);
}
