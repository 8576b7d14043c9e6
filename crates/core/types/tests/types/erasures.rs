//! Deleting a key by an erasure. The same history must give the same answers as with plain deletions.

use cellmesh_crdt::{Actor, KeyDelta, Position};
use cellmesh_types::testing::{Cell, cells, merge_all};
use cellmesh_types::{ERASURE_UNIT, delete_expired, events, pledge_some, sweep_some};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::folding::{Round, run_round};
use crate::script::play;

#[derive(Clone, Debug)]
enum Step {
    Run(usize, &'static str),
    /// The pledges, and then a command that deletes the key.
    Delete(usize, &'static str),
    /// The pledges of a deletion that never ran.
    Pledge(usize),
    Hear(usize, usize),
    Restart(usize),
    Sweep,
    Round,
    Wait,
}

fn step() -> impl Strategy<Value = Step> {
    const INCREMENTS: [&str; 4] = ["HINCRBY k f 1", "HINCRBY k f 100", "HINCRBY k g 10000", "HINCRBY k h 1000000"];
    const OTHERS: [&str; 8] =
        ["EXPIRE k 1", "EXPIRE k 9", "PERSIST k", "HSET k f 7", "HSET k i 9", "HDEL k f", "HDEL k g h", "DEL k"];
    const DELETIONS: [&str; 4] = ["DEL k", "DEL k", "DEL k", "SET k 5"];
    prop_oneof![
        12 => (0..3_usize, select(&INCREMENTS[..])).prop_map(|(at, line)| Step::Run(at, line)),
        5 => (0..3_usize, select(&OTHERS[..])).prop_map(|(at, line)| Step::Run(at, line)),
        3 => (0..3_usize, select(&DELETIONS[..])).prop_map(|(at, line)| Step::Delete(at, line)),
        1 => (0..3_usize).prop_map(Step::Pledge),
        1 => (0..3_usize).prop_map(Step::Restart),
        8 => (0..3_usize, 1..3_usize).prop_map(|(here, ahead)| Step::Hear(here, (here + ahead) % 3)),
        1 => Just(Step::Sweep),
        6 => Just(Step::Round),
        1 => Just(Step::Wait),
    ]
}

fn take(step: &Step, index: usize, cells: &mut [Cell; 3], round: &mut Round, erases: bool) {
    match *step {
        Step::Run(at, line) => _ = cells[at].run(line),
        Step::Pledge(at) => _ = cells[at].with_key("k", |key| erases.then(|| pledge_some(key, b""))),
        Step::Delete(at, line) => {
            take(&Step::Pledge(at), index, cells, round, erases);
            cells[at].deletions_max = if erases { 0 } else { usize::MAX };
            cells[at].run(line);
            cells[at].deletions_max = usize::MAX;
        }
        Step::Hear(here, there) => {
            let [listener, speaker] = cells.get_disjoint_mut([here, there]).unwrap();
            listener.hear(speaker);
        }
        Step::Restart(at) => cells[at].actor = Actor(10 + index as u64),
        Step::Sweep => _ = cells[0].with_key("k", |key| sweep_some(key, b"")),
        Step::Round => {
            if round.needs_roll_call() {
                merge_all(cells);
                cells[0].with_key("k", |key| delete_expired(key, 0));
            }
            round.step(cells);
        }
        Step::Wait => cells.iter_mut().for_each(|cell| cell.clock_ms += 2_000),
    }
    cells.iter_mut().for_each(|cell| cell.clock_ms += 20);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 20_000, ..ProptestConfig::with_cases(1_500) })]

    #[test]
    fn an_erasure_merges_as_a_plain_deletion_does(steps in vec(step(), 0..120)) {
        let mut worlds = [false, true].map(|erases| (cells::<3>(), Round::default(), erases));
        let answers = |cell: &mut Cell| {
            (["HGETALL k", "HLEN k", "GET k", "PTTL k"].map(|read| cell.run(read)), cell.conflicts("k").len())
        };
        for (index, step) in steps.iter().enumerate() {
            let [plain, erased] = worlds.each_mut().map(|(cells, round, erases)| {
                take(step, index, cells, round, *erases);
                cells.each_mut().map(answers)
            });
            prop_assert_eq!(plain, erased);
        }
    }
}

fn erase(cell: &mut Cell) {
    cell.with_key("k", |key| pledge_some(key, b""));
    cell.deletions_max = 0;
    assert_eq!(cell.run("DEL k"), "1");
    assert!(cell.units("k").iter().any(|unit| *unit.name == *ERASURE_UNIT));
}

#[test]
fn an_erased_key_leaves_nothing_once_it_is_swept_and_collected() {
    let mut cells = play("a: ZINCRBY k 1 m; b: ZINCRBY k 2 m; b: ZADD k 3 n; merge");
    erase(&mut cells[1]);
    let units = cells[1].units("k").pop().into_iter().collect();
    assert_eq!(
        events(&KeyDelta { position: Position::of(b"k"), key: b"k".into(), whole: false, units }, || None),
        ["del"]
    );
    merge_all(&mut cells);
    assert_eq!(cells[0].with_key("k", |key| sweep_some(key, b"")), None);
    (0..2).for_each(|_| run_round(&mut cells));
    assert_eq!(cells.map(|cell| cell.units("k").len()), [0; 3]);
}

#[test]
fn a_fold_that_outlives_an_erasure_from_an_old_disk_is_a_conflict() {
    let mut cells = play("a: HINCRBY k f 1; merge; b: HINCRBY k f 10");
    let mut old_disk = Cell::new(Actor(9));
    old_disk.hear(&cells[0]);
    run_round(&mut cells);
    erase(&mut old_disk);
    let keeper = &mut cells[0];
    keeper.hear(&old_disk);
    for _ in 0..2 {
        assert_eq!((keeper.run("HGET k f"), keeper.conflicts("k")), ("11".to_owned(), vec!["f=11".to_owned()]));
        keeper.with_key("k", |key| sweep_some(key, b""));
    }
}
