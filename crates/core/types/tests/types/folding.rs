//! Rounds on keys that have deadlines. The same history must give the same answers with rounds as without.

use cellmesh_crdt::{Actor, Closing, Dot, Key, KeyDelta, Position, Vector};
use cellmesh_types::collect::{self, census};
use cellmesh_types::testing::{Cell, cells, merge_all};
use cellmesh_types::{Kind, events};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::script::play;

pub const STEPS: usize = 5;

/// A round that the first cell keeps. Every cell reports before each step, and may write between them.
#[derive(Default)]
pub struct Round {
    number: u64,
    steps_taken: usize,
    stable: Vector,
}

impl Round {
    pub fn step(&mut self, cells: &mut [Cell; 3]) {
        let keeper = &mut cells[0];
        let units = keeper.units("k");
        let mut on_each = |work: &dyn Fn(&mut dyn Key, &[u8])| {
            keeper.with_key("k", |key| units.iter().for_each(|unit| work(key, &unit.name)));
        };
        match self.steps_taken % STEPS {
            0 => {
                self.number += 1;
                keeper.known = keeper.known.with(Dot { actor: Actor::ROUND, sequence: self.number });
            }
            1 => {
                on_each(&|key, unit| collect::anchor(key, unit, self.number, &|_| false));
                self.stable = keeper.known.clone();
            }
            2 => on_each(&|key, unit| collect::review(key, unit, self.number)),
            3 => {
                let dot = Dot { actor: keeper.actor, sequence: keeper.known.get(keeper.actor) };
                let closing = Closing { round: self.number, dot, known: keeper.known.clone() };
                keeper.closings = keeper.closings.iter().cloned().chain([closing]).collect();
            }
            _ => on_each(&|key, unit| collect::collect(key, unit, self.number, &self.stable)),
        }
        self.steps_taken += 1;
    }

    /// The fold comes some time after the last roll call.
    pub fn needs_roll_call(&self) -> bool {
        self.steps_taken % STEPS != STEPS - 1
    }
}

pub fn run_round(cells: &mut [Cell; 3]) {
    let mut round = Round::default();
    for _ in 0..STEPS {
        merge_all(cells);
        round.step(cells);
    }
    merge_all(cells);
}

#[test]
fn a_counter_with_a_deadline_is_folded_and_still_ends() {
    let mut cells = play("a: INCR k; b: INCR k; merge; b: EXPIRE k 100; merge; c: INCR k; a: INCR k");
    run_round(&mut cells);
    for cell in &mut cells {
        let left = cell.with_key("k", census);
        assert_eq!((left.runs, left.cuts, left.folds), (0, 0, 1));
        assert_eq!([cell.run("GET k"), cell.run("TTL k")], ["4", "100"]);
        cell.clock_ms += 101_000;
        assert_eq!([cell.run("GET k"), cell.run("INCR k")], ["nil", "1"]);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Run(usize, &'static str),
    Hear(usize, usize),
    Round,
    Wait,
}

fn step() -> impl Strategy<Value = Step> {
    const INCREMENTS: [&str; 4] = ["INCRBY k 1", "INCRBY k 100", "INCRBY k 10000", "INCRBY k 1000000"];
    const OTHERS: [&str; 7] =
        ["EXPIRE k 1", "EXPIRE k 4", "EXPIRE k 9", "PERSIST k", "SET k 7", "SET k 9 KEEPTTL", "DEL k"];
    let run = |commands: &'static [&str]| (0..3_usize, select(commands)).prop_map(|(at, line)| Step::Run(at, line));
    prop_oneof![
        6 => run(&INCREMENTS),
        6 => run(&OTHERS),
        8 => (0..3_usize, 1..3_usize).prop_map(|(here, ahead)| Step::Hear(here, (here + ahead) % 3)),
        12 => Just(Step::Round),
        2 => Just(Step::Wait),
    ]
}

fn take(step: &Step, cells: &mut [Cell; 3], round: &mut Round, has_rounds: bool) {
    match *step {
        Step::Run(at, line) => _ = cells[at].run(line),
        Step::Hear(here, there) => {
            let [listener, speaker] = cells.get_disjoint_mut([here, there]).unwrap();
            listener.hear(speaker);
        }
        Step::Round => {
            if round.needs_roll_call() {
                merge_all(cells);
            }
            if has_rounds {
                round.step(cells);
            }
        }
        Step::Wait => cells.iter_mut().for_each(|cell| cell.clock_ms += 2_000),
    }
    cells.iter_mut().for_each(|cell| cell.clock_ms += 20);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 20_000, ..ProptestConfig::with_cases(2_000) })]

    #[test]
    fn rounds_change_no_answer_under_any_deadlines(steps in vec(step(), 0..150)) {
        let (mut plain, mut folded, mut round) = (cells::<3>(), cells::<3>(), Round::default());
        let answers = |cell: &mut Cell| [cell.run("GET k"), cell.run("PTTL k"), cell.conflicts("k").len().to_string()];
        for step in &steps {
            take(step, &mut plain, &mut round, false);
            take(step, &mut folded, &mut round, true);
            prop_assert_eq!(plain.each_mut().map(answers), folded.each_mut().map(answers));
        }
    }
}

#[test]
fn a_cell_that_has_only_an_earlier_deadline_takes_what_it_would_without_the_round() {
    use Step::{Hear, Round as Next, Run, Wait};
    let writes = [Run(0, "INCR k"), Run(1, "INCR k"), Next, Next, Run(1, "EXPIRE k 1"), Next, Next];
    let (mut cells, mut round) = (cells(), Round::default());
    for step in writes.iter().chain(&[Run(0, "EXPIRE k 4"), Wait, Run(1, "INCR k"), Next, Hear(0, 1)]) {
        take(step, &mut cells, &mut round, true);
    }
    assert_eq!([cells[1].run("GET k"), cells[0].run("GET k")], ["1", "3"]);
}

#[test]
fn a_fold_that_outlives_a_deadline_from_an_old_disk_is_a_conflict() {
    for life in ["a: GET k", "a: EXPIRE k 500"] {
        let mut cells = play(&format!("a: INCR k; {life}; merge; b: INCRBY k 10"));
        let mut old_disk = Cell::new(Actor(9));
        old_disk.hear(&cells[0]);
        let mut round = Round::default();
        (0..STEPS).for_each(|_| take(&Step::Round, &mut cells, &mut round, true));
        old_disk.run("EXPIRE k 10");
        let keeper = &mut cells[0];
        keeper.hear(&old_disk);
        keeper.clock_ms += 11_000;
        assert_eq!((keeper.run("GET k"), keeper.conflicts("k")), ("11".to_owned(), vec!["=11".to_owned()]));
        assert_eq!((keeper.run("INCR k"), keeper.conflicts("k")), ("12".to_owned(), vec!["=11".to_owned()]));
    }
}

#[test]
fn increments_that_arrive_as_a_fold_have_an_event() {
    let mut cells = cells::<3>();
    cells.iter_mut().for_each(|cell| _ = cell.run("INCR k"));
    run_round(&mut cells);
    assert_eq!(cells[0].with_key("k", census).runs, 0);
    let units = cells[0].units("k").into_iter().collect();
    let delta = KeyDelta { position: Position::of(b"k"), key: b"k".into(), whole: false, units };
    assert_eq!(events(&delta, || Some(Kind::String)), ["incrby"]);
}
