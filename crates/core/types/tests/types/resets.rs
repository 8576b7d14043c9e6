//! Numbers that many actors reset: what they keep, and that it changes no answer.

use cellmesh_crdt::protocol::{V7, V8};
use cellmesh_crdt::{Actor, Part};
use cellmesh_types::collect::{self, census};
use cellmesh_types::testing::{Cell, cells, merge_all};
use itertools::{Itertools, iproduct};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::folding::run_round;
use crate::revival::{backup_of, pages, revive};

/// For each type: how its number is assigned, added to and read.
const TYPES: [[&str; 3]; 4] = [
    ["SET k #", "INCRBY k #", "GET k"],
    ["HSET k n #", "HINCRBY k n #", "HGET k n"],
    ["ZADD k # n", "ZINCRBY k # n", "ZSCORE k n"],
    [r#"JSON.SET k $ {"n":#}"#, "JSON.NUMINCRBY k $.n #", "JSON.GET k .n"],
];

fn run(cell: &mut Cell, command: &str, amount: u64) {
    cell.clock_ms += 10;
    cell.run(&command.replace('#', &amount.to_string()));
}

/// Restarts the cell so many times. Each run adds to the number and assigns it.
fn reset_in_turn(cell: &mut Cell, [assign, add, _]: [&str; 3], count: u64) {
    for _ in 0..count {
        cell.actor = Actor(cell.actor.0 + 100);
        [assign, add, assign].into_iter().for_each(|command| run(cell, command, 7));
    }
}

fn parts(cell: &Cell) -> Vec<Part> {
    cell.units("k").into_iter().flat_map(|unit| unit.parts).collect()
}

fn longest_payload(cell: &Cell) -> usize {
    parts(cell).iter().flat_map(|part| &part.versions).map(|version| version.payload.len()).max().unwrap()
}

fn trim(cell: &mut Cell) {
    let units = cell.units("k");
    cell.with_key("k", |key| units.iter().for_each(|unit| collect::trim(key, &unit.name)));
}

#[test]
fn a_reset_writes_no_more_after_many_restarts() {
    for commands in TYPES {
        let [mut cell] = cells();
        let written = [20, 500].map(|restarts| {
            reset_in_turn(&mut cell, commands, restarts);
            let before = parts(&cell);
            reset_in_turn(&mut cell, commands, 1);
            let changed = parts(&cell).into_iter().filter(|part| !before.contains(part));
            changed.map(|part| part.name.len() + part.versions[0].payload.len()).sum::<usize>()
        });
        assert!(written[1] <= written[0] + 20 && written[1] < 200, "{commands:?}: {written:?}");
    }
}

#[test]
fn a_long_list_stays_until_the_upgrade_is_finished_and_then_shrinks_away() {
    let mut cells = cells::<3>();
    cells[0].protocol = V7;
    reset_in_turn(&mut cells[0], TYPES[1], 200);
    cells[0].run("DEL k");
    assert_eq!(cells[0].with_key("k", census).stubs, 1, "release 0.7.0 knows no other");
    assert!(longest_payload(&cells[0]) > 1700);
    cells[0].protocol = V8;
    for _ in 0..8 {
        merge_all(&mut cells);
        cells.iter_mut().for_each(|cell| _ = cell.run("HSET k n 1"));
    }
    merge_all(&mut cells);
    assert!(longest_payload(&cells[0]) < 100);
    run_round(&mut cells);
    assert_eq!(cells[0].with_key("k", census).stubs, 0);
}

#[test]
fn a_trim_leaves_the_highest_cut_on_each_run() {
    let mut cells = cells::<8>();
    for index in 1..8 {
        cells[0].run("INCR k");
        cells.get_disjoint_mut([index, 0]).map(|[cell, writer]| cell.hear(writer)).unwrap();
        cells[index].run("SET k 100");
    }
    cells[0].run("INCRBY k 5");
    merge_all(&mut cells);
    assert_eq!(cells[0].with_key("k", census).cuts, 7);
    cells[..2].iter_mut().for_each(trim);
    merge_all(&mut cells);
    assert_eq!((cells[0].with_key("k", census).cuts, &*cells[0].run("GET k")), (1, "105"));
}

#[test]
fn a_trim_spares_the_cuts_that_tell_an_undelete_what_a_dark_assignment_had_seen() {
    let mut cells = cells::<8>();
    cells[0].run("INCRBY k 1");
    merge_all(&mut cells);
    cells[0].run("INCRBY k 20");
    cells[1..7].iter_mut().for_each(|ship| _ = ship.run("SET k 300"));
    cells.get_disjoint_mut([7, 0]).map(|[depot, writer]| depot.hear(writer)).unwrap();
    let page = pages(&mut backup_of(&cells[7])).remove(0);
    cells[7].run("DEL k");
    assert_eq!(revive(&mut cells[7], &page), "1");
    merge_all(&mut cells);
    trim(&mut cells[7]);
    assert_eq!(cells[7].run("GET k"), "320");
}

/// What a number shows after a mistake and an undelete. Many resets come before the backup, between it and the ship's going dark,
/// or in the dark. The ship's last sets it to 5000, and has not seen an increment of 300 unless some came between.
fn after_undelete(commands: [&str; 3], [before, between, dark]: [u64; 3], mistake: &str, protocol: u8) -> String {
    let ([assign, add, read], mut cells) = (commands, cells());
    cells.iter_mut().for_each(|cell| cell.protocol = protocol);
    let [mut depot, mut ship, mut other] = cells;
    run(&mut other, assign, 0);
    reset_in_turn(&mut other, commands, before);
    run(&mut other, add, 1);
    depot.hear(&other);
    run(&mut depot, add, 20);
    ship.hear(&depot);
    run(&mut depot, add, 300);
    let page = pages(&mut backup_of(&depot)).remove(0);
    if between > 0 {
        run(&mut depot, assign, 9);
        other.hear(&depot);
        reset_in_turn(&mut other, commands, between - 1);
        depot.hear(&other);
        ship.hear(&depot);
    }
    ship.clock_ms += 10_000;
    reset_in_turn(&mut ship, commands, dark);
    run(&mut ship, assign, 5000);
    depot.run(mistake);
    assert_eq!(revive(&mut depot, &page), "1");
    depot.hear(&ship);
    depot.run(read)
}

#[test]
fn an_undelete_takes_just_what_a_dark_assignment_had_seen_however_many_have_reset_the_number() {
    let (counts, removals) = ([0, 1, 7, 8, 9, 20], ["DEL k", "HDEL k n", "ZREM k n", "DEL k"]);
    for ((commands, removal), before, between, dark) in
        iproduct!(TYPES.into_iter().zip(removals), counts, counts, counts)
    {
        let (counts, due) = ([before, between, dark], if between > 0 { "5000" } else { "5300" });
        for (mistake, protocol) in iproduct!([removal, "DEL k", "EXPIRE k 0"], [V7, V8]) {
            assert_eq!(after_undelete(commands, counts, mistake, protocol), due, "{commands:?} {counts:?} {mistake}");
        }
    }
}

/// What a counter shows that so many cells had reset before, once a faulty script has deleted it at twelve, one after another.
/// A dark ship has reset it in so many runs, has set it to 5000, and has not seen an increment of 300.
fn after_twelve_deletions(resets_before: u64, resets_in_the_dark: u64) -> String {
    let [mut depot, mut ship, mut other] = cells();
    reset_in_turn(&mut other, TYPES[0], resets_before);
    run(&mut other, "INCRBY k #", 20);
    ship.hear(&other);
    run(&mut other, "INCRBY k #", 300);
    depot.hear(&other);
    let page = pages(&mut backup_of(&depot)).remove(0);
    ship.clock_ms += 10_000;
    reset_in_turn(&mut ship, TYPES[0], resets_in_the_dark);
    run(&mut ship, "SET k #", 5000);
    for _ in 0..12 {
        depot.actor = Actor(depot.actor.0 + 1000);
        ["INCR k", "DEL k"].into_iter().for_each(|command| run(&mut depot, command, 0));
    }
    assert_eq!(revive(&mut depot, &page), "1");
    depot.hear(&ship);
    depot.run("GET k")
}

#[test]
fn an_undelete_keeps_what_a_dark_assignment_had_not_seen_however_many_cells_made_the_mistake() {
    for (before, dark) in iproduct!([0, 1, 7, 8, 9, 20, 200], [0, 1, 7]) {
        assert_eq!(after_twelve_deletions(before, dark), "5300", "{before} {dark}");
    }
}

/// A known bug: see "Stubs" in `journal/cheap-resets.md`.
#[test]
#[should_panic(expected = "an increment is missing")]
fn an_undelete_keeps_it_too_though_many_runs_have_reset_the_number_in_the_dark() {
    assert_eq!(after_twelve_deletions(0, 20), "5300", "an increment is missing");
}

#[derive(Clone, Debug)]
enum Step {
    Run(usize),
    Delete,
    Hear(usize),
    HearAll,
    Restart,
    Trim,
}

const CELLS: usize = 8;

fn steps() -> impl Strategy<Value = Vec<(usize, Step)>> {
    let step = prop_oneof![
        8 => (0..2_usize).prop_map(Step::Run),
        2 => Just(Step::Delete),
        2 => (0..CELLS).prop_map(Step::Hear),
        1 => Just(Step::HearAll),
        2 => Just(Step::Restart),
        2 => Just(Step::Trim),
    ];
    vec((0..CELLS, step), 0..150)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    /// Some cells keep to protocol 7 throughout, as a ship does that went dark before the upgrade.
    #[test]
    fn own_stubs_and_trims_change_no_answer(commands in select(&TYPES[..]), steps in steps(), old_count in 0..CELLS) {
        let [due, got] = [CELLS, old_count].map(|old_count| {
            let (mut cells, mut shown) = (cells::<CELLS>(), Vec::new());
            cells[..old_count].iter_mut().for_each(|cell| cell.protocol = V7);
            for cell in &mut cells {
                run(cell, commands[0], 0);
                run(cell, commands[1], 1);
            }
            merge_all(&mut cells);
            for (amount, (at, step)) in (1..).zip(&steps) {
                cells.iter_mut().for_each(|cell| cell.clock_ms += 1000);
                match *step {
                    Step::Run(command) => run(&mut cells[*at], commands[command], amount),
                    Step::Delete => run(&mut cells[*at], "DEL k", 0),
                    Step::Hear(other) => _ = cells.get_disjoint_mut([*at, other]).map(|[one, other]| one.hear(other)),
                    Step::HearAll => merge_all(&mut cells),
                    Step::Restart => cells[*at].actor.0 += 100,
                    Step::Trim if *at >= old_count => trim(&mut cells[*at]),
                    Step::Trim => {}
                }
                shown.push(cells[*at].run(commands[2]));
            }
            merge_all(&mut cells);
            assert!(cells.iter().map(parts).all_equal());
            (shown, cells[0].run(commands[2]), cells[0].conflicts("k"))
        });
        prop_assert_eq!(got, due);
    }
}
