//! The fourth play of the first seeds, in which no job may be lost.

use std::collections::BTreeSet;

use cellmesh_sim::{Script, run_jobs};
use rayon::prelude::*;

const SEEDS: u64 = 60;

/// A known bug: see `journal/bugs/open-fixes2-3-a-ships-own-pop-never-goes-back.md`.
const SEEDS_THAT_LOSE_A_SHIPS_OWN_POPS: [u64; 8] = [6, 12, 20, 22, 31, 38, 44, 59];

const PROBES: [&str; 5] = [
    "session: a pop is an orphan",
    "session: a leader returns what a pop has taken",
    "sim: a pop's reply is too large",
    "sim: no job of a queue may be lost",
    "sim: no job of a queue may come twice",
];

#[test]
fn each_job_is_given_once_or_stays_queued_in_the_first_seeds() {
    let probes_of = |seed| match run_jobs(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (0..SEEDS).into_par_iter().filter(|seed| !SEEDS_THAT_LOSE_A_SHIPS_OWN_POPS.contains(seed));
    let reached: BTreeSet<_> = seeds.flat_map_iter(probes_of).collect();
    assert_eq!(Vec::from_iter(PROBES.iter().filter(|probe| !reached.contains(*probe))), [&""; 0]);
}

/// A seed that passes, or fails in another way, must leave the list.
#[test]
fn the_seeds_that_are_marked_for_a_ships_own_pops_lose_jobs() {
    SEEDS_THAT_LOSE_A_SHIPS_OWN_POPS.into_par_iter().for_each(|seed| {
        let failure = run_jobs(&Script::from_seed(seed), false).err().map(|failure| failure.to_string());
        assert!(failure.as_ref().is_some_and(|it| it.contains("jobs are lost")), "seed {seed}: {failure:?}");
    });
}

#[test]
fn the_fourth_play_replays_exactly() {
    for script in (0..4).map(Script::from_seed) {
        assert_eq!(run_jobs(&script, false), run_jobs(&script, false), "seed {}", script.seed);
    }
}
