//! A slice of the simulator's seeds, its known cases, and proof that its checks can fail.

use std::collections::BTreeSet;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_sim::{KNOWN_CASES, Script, run};
use rayon::prelude::*;

const SEEDS: u64 = 1000;

/// Rare paths that the slice must reach, or it has stopped testing them.
const PROBES: [&str; 5] = [
    "a frame is merged in pieces",
    "a swept frame scans",
    "a drop is replayed",
    "mesh: took a new actor after a drop",
    "mesh: a mark showed an old disk",
];

#[test]
fn the_first_seeds_pass_and_reach_the_rare_paths() {
    let probes_of = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let reached: BTreeSet<_> = (0..SEEDS).into_par_iter().flat_map_iter(probes_of).collect();
    assert_eq!(Vec::from_iter(PROBES.iter().filter(|probe| !reached.contains(*probe))), [&""; 0]);
}

#[test]
fn the_known_cases_pass() {
    KNOWN_CASES.par_iter().for_each(|script| assert_eq!(run(script, false).err(), None, "{script}"));
}

#[test]
fn a_seed_replays_exactly_from_its_text() {
    for seed in 0..20 {
        let script = Script::from_seed(seed);
        let parsed: Script = script.to_string().parse().unwrap();
        assert_eq!(run(&parsed, false), run(&script, false), "seed {seed}");
    }
}

#[test]
fn every_planted_bug_is_caught() {
    for (bug, name) in Bug::ALL {
        planted::plant(Some(bug));
        assert!((0..SEEDS).any(|seed| run(&Script::from_seed(seed), false).is_err()), "{name} went unnoticed");
    }
}
