//! The fourth play of the first seeds, in which no job may be lost.

use std::collections::BTreeSet;

use cellmesh_sim::{Script, run_jobs};
use rayon::prelude::*;

const SEEDS: u64 = 60;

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
    let reached: BTreeSet<_> = (0..SEEDS).into_par_iter().flat_map_iter(probes_of).collect();
    assert_eq!(Vec::from_iter(PROBES.iter().filter(|probe| !reached.contains(*probe))), [&""; 0]);
}

#[test]
fn the_fourth_play_replays_exactly() {
    for script in (0..4).map(Script::from_seed) {
        assert_eq!(run_jobs(&script, false), run_jobs(&script, false), "seed {}", script.seed);
    }
}
