//! The second play of the first seeds, and proof that each of its checks can fail.

use std::collections::BTreeSet;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_sim::{Script, run_outage, run_sessions};
use rayon::prelude::*;

const SEEDS: u64 = 150;
const OUTAGE_SEEDS: u64 = 52;
/// Each planted bug shows in about one seed of a hundred, or in more.
const SEEDS_MAX: u64 = 2000;

const PROBES: [&str; 10] = [
    "session: a late request is taken back",
    "session: a request is steered to another home",
    "session: a forwarded write is uncertain",
    "session: a home is back with writes that were out of reach",
    "session: a home is slow",
    "session: a home refuses a forwarded request",
    "session: a request takes a detour",
    "session: a session is ended",
    "session: a write waits for one that was given up",
    "sim: a pool is owed a write during a fault",
];

#[test]
fn sessions_and_pools_see_their_past_in_the_first_seeds() {
    let probes_of = |seed| match run_sessions(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let reached: BTreeSet<_> = (0..SEEDS).into_par_iter().flat_map_iter(probes_of).collect();
    assert_eq!(Vec::from_iter(PROBES.iter().filter(|probe| !reached.contains(*probe))), [&""; 0]);
}

#[test]
fn pools_outlive_a_home_in_the_first_seeds() {
    (0..OUTAGE_SEEDS).into_par_iter().for_each(|seed| {
        run_outage(&Script::from_seed(seed), false).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    });
}

#[test]
fn the_second_play_replays_exactly() {
    for script in (0..4).map(Script::from_seed) {
        assert_eq!(run_sessions(&script, false), run_sessions(&script, false), "seed {}", script.seed);
    }
}

/// Runs seeds with the bug until each of these faults has been found.
fn assert_caught(bug: Bug, faults: &[&str]) {
    let mut missing = faults.to_vec();
    let width = rayon::current_num_threads() as u64;
    for first in (0..SEEDS_MAX).step_by(width as usize) {
        let failure_of = |seed| {
            planted::plant(Some(bug));
            let failure = run_sessions(&Script::from_seed(seed), false).err();
            planted::plant(None);
            failure
        };
        let failures = Vec::from_par_iter((first..first + width).into_par_iter().filter_map(failure_of));
        missing.retain(|fault| !failures.iter().any(|failure| failure.starts_with(fault)));
        if missing.is_empty() {
            return;
        }
    }
    panic!("with {bug:?}, no seed finds that {missing:?}");
}

#[test]
fn a_turn_that_owes_nothing_is_caught_by_every_check() {
    let faults = [
        "a session misses its own write",
        "a session misses its own removal",
        "a session goes back before a write",
        "a session goes back before a removal",
        "a pool misses an answered write",
        "a pool misses an answered removal",
    ];
    assert_caught(Bug::StaleSessionRead, &faults);
}

#[test]
fn each_planted_bug_of_turning_is_caught_by_the_check_that_it_breaks() {
    assert_caught(Bug::ForgottenRead, &["a session goes back"]);
    assert_caught(Bug::UnendedWitness, &["a session goes back"]);
    assert_caught(Bug::OvertakenRequest, &["a pipeline runs out of order"]);
    assert_caught(Bug::ForgottenForwards, &["a pool misses"]);
    assert_caught(Bug::UnfencedWrite, &["a session misses its own removal", "a pool misses an answered removal"]);
    assert_caught(Bug::ForgottenOwnWrite, &["a session misses its own"]);
}

#[test]
fn a_write_that_is_held_up_and_undoes_a_later_one_is_caught() {
    for bug in [Bug::LateTime, Bug::EarlyProbe, Bug::OutlastedLease] {
        assert_caught(bug, &["a write that was held up undoes"]);
    }
}

/// See `journal/bugs/seeds-10-a-backup-brings-back-an-uncertain-write.md`.
#[test]
fn an_uncertain_write_stays_removed_though_its_home_gets_a_new_disk_and_then_a_backup_of_the_old() {
    let script = "seed 52005954 cores 2 fields 1 copies 2 keys 2 members 1: hold 2 0 2; wait 13; add 0; wait 1000; \
                  isolate 2; delete 2; add 2 1; wait 50; backup 2; heal 2; wait 300; wipe 2; wait 1000; restore 2";
    run_sessions(&script.parse().unwrap(), false).unwrap();
}

/// The seeds that first showed seeds-12, and two views of one key that differed.
#[test]
fn a_pop_follows_its_pipelines_deletion_and_views_agree_as_a_home_leaves() {
    for seed in [52_009_276, 52_013_080] {
        run_sessions(&Script::from_seed(seed), false).unwrap();
    }
}
