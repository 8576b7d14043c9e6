//! The map changes about once a second, while words, maps, fetches and dials come late. No link is cut.

use std::panic::catch_unwind;
use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_sim::{SimLane, TaskKind};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::voyage::{BYSTANDER, DEPOTS, SHIP, Voyage, key, seconds};

/// `CELLMESH_CHURN_SEEDS` sets another count.
const SEEDS: u64 = 24;

fn churn(seed: u64) -> Voyage {
    let (random, copies) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), 1 + seed as usize % 3);
    let held_lanes = &[SimLane::SyncBulk, SimLane::Fetch][..random.random_range(0..=2)];
    let mut voyage = Voyage::new(copies, held_lanes, seconds(61));
    [Mode::Strict, Mode::Merged].into_iter().for_each(|mode| voyage.read(mode));
    let [slow_turns, late_words, late_maps, late_fetches, slow_dials] =
        [0, 1, 2, 3, 4].map(|bit| (seed / 3) >> bit & 1 == 1);
    voyage.sim.slow(SHIP, TaskKind::Dial, slow_dials.then_some(seconds(2)));
    for cell in (0..=SHIP).filter(|_| slow_turns) {
        voyage.sim.slow(cell, TaskKind::Ahead, Some(Duration::from_millis(random.random_range(10..700))));
    }
    for _ in 0..[20, 60][random.random_range(0..2)] {
        let (key, time) = (key(random.random_range(0..10_000)), Duration::from_millis(random.random_range(10..2000)));
        let [cell, peer] = [(); 2].map(|()| random.random_range(0..=SHIP));
        let ((homes, others), at) = (voyage.depots(&key), Position::of(key.as_bytes()));
        let (holder, held) = (voyage.sim.cells[BYSTANDER + cell % 2].spec.name.clone(), "{a}".parse().unwrap());
        match random.random_range(0..60) {
            0..10 => voyage.move_slot(&key, *homes.choose(random).unwrap(), *others.choose(random).unwrap()),
            10 => voyage.sim.command(Change::Split { slot: voyage.sim.map.slot_at(at).id, at }),
            11 => voyage.sim.command(Change::Release(holder, held)),
            12 | 13 => voyage.sim.command(Change::Hold(holder, held)),
            14..24 if slow_turns => voyage.sim.slow(cell, TaskKind::Ahead, random.random_bool(0.7).then_some(time / 3)),
            24..38 if late_words => voyage.delay((cell, peer), SimLane::Goals, time),
            38..46 if late_maps => (0..DEPOTS).for_each(|depot| voyage.delay((depot, cell), SimLane::Control, time)),
            46..54 if late_fetches && held_lanes.len() < 2 => {
                (0..DEPOTS).for_each(|depot| voyage.delay((SHIP, depot), SimLane::Fetch, 3 * time))
            }
            54..58 => (0..DEPOTS).for_each(|depot| voyage.delay((cell % DEPOTS, depot), SimLane::SyncBulk, 4 * time)),
            _ => (),
        }
        voyage.pass(Duration::from_millis(200));
    }
    let answered = voyage.answered;
    voyage.pass(seconds(8));
    assert!(voyage.answered > answered || held_lanes.len() > 1, "reads are refused for good");
    voyage
}

#[test]
fn no_read_gives_an_old_value_while_the_map_keeps_changing_and_all_moves_end_after_the_backlog() {
    let seeds = std::env::var("CELLMESH_CHURN_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let failed: Vec<u64> =
        (0..seeds).into_par_iter().filter(|seed| catch_unwind(|| churn(*seed).end()).is_err()).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}
