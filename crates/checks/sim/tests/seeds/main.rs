//! A slice of the simulator's seeds, its known cases, and proof that its checks can fail.

mod jobs;
mod sessions;

use std::collections::BTreeSet;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_sim::{
    Action, FINAL_SEEDS, FIRST_CARBON_SEED, FIRST_STORY_SEED, FIRST_WATCHED_SEED, KNOWN_CASES, KnownCase, QUERY_SEEDS,
    QUEUE_SEEDS, Script, Step, run, run_both,
};
use rayon::prelude::*;

const SEEDS: u64 = 1000;
const WATCHED_SEEDS: u64 = 100;
const STARVED_SEEDS: u64 = 100;
const CARBON_SEEDS: u64 = 100;
const SEEDS_WITH_FINALS: u64 = 100;
const JOINED_SEEDS: u64 = 20;
const STORY_SEEDS: u64 = 200;
/// Any change to the code shifts a run's timing, so each known case runs with this many.
const TIMINGS: u64 = 16;
/// A case that only one timing in ten takes down its path goes on until one has. Each of those must pass too.
const TIMINGS_MAX: u64 = 160;

/// Rare paths that the slice must reach, or it has stopped testing them.
const PROBES: [&str; 20] = [
    "a piece is filled",
    "fill: a giver loses its task",
    "fill: receipts come ahead of rows",
    "an expired key started anew",
    "a longer life kept what had lapsed",
    "sim: a read was current though its replica was not",
    "a frame is merged in pieces",
    "a swept frame scans",
    "a drop is replayed",
    "a voucher is passed on",
    "a journal spares a scan",
    "a journal drops its oldest marks",
    "a journal's leaf is split",
    "a journal's leaves are joined",
    "sync: a chunk is compared",
    "mesh: took a new actor after a drop",
    "mesh: a mark showed an old disk",
    "sync: a link took a shared window",
    "sync: a span rested on a full line",
    "sync: a busy range waited for its last window",
];

#[test]
fn the_first_seeds_pass_and_reach_the_rare_paths() {
    let probes_of = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let reached: BTreeSet<_> = (0..SEEDS).into_par_iter().flat_map_iter(probes_of).collect();
    assert_eq!(Vec::from_iter(PROBES.iter().filter(|probe| !reached.contains(*probe))), [&""; 0]);
    assert!(!reached.contains("a cell lacks a voucher for what it knows"), "no cell is stolen, so every claim has one");
}

#[test]
fn final_removals_hold_until_they_are_ended_and_their_records_go() {
    let probes_of = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (FINAL_SEEDS.start..FINAL_SEEDS.start + SEEDS_WITH_FINALS).into_par_iter();
    let reached: BTreeSet<_> = seeds.flat_map_iter(probes_of).collect();
    for probe in [
        "a write ends a key's seal",
        "a write ends a member's seal",
        "rounds: a seal stays to list its losers",
        "rounds: removed a seal",
    ] {
        assert!(reached.contains(probe), "{probe}");
    }
}

#[test]
fn replicas_stay_exact_beside_carbons() {
    let probes_of = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (FIRST_CARBON_SEED..FIRST_CARBON_SEED + CARBON_SEEDS).into_par_iter();
    let reached: BTreeSet<_> = seeds.flat_map_iter(probes_of).collect();
    assert!(reached.contains("a carbon is merged") && reached.contains("carbons are merged for a handover"));
}

#[test]
fn the_first_seeds_pass_while_their_cells_are_short_of_processor_time() {
    let has_waited = |seed: u64| {
        let mut script = Script::from_seed(seed);
        for at in (0..script.steps.len()).step_by(12).rev() {
            let task_ms = [1, 5, 20, 80][(at / 12 + seed as usize) % 4];
            script.steps.insert(at, Step { action: Action::Starve, arguments: [at / 12, 8000, task_ms] });
        }
        let report = run(&script, false).unwrap_or_else(|failure| panic!("{failure}\n{script}"));
        report.probes.contains_key("sim: a task waits for its processor")
    };
    assert!((0..STARVED_SEEDS).into_par_iter().filter(|seed| has_waited(*seed)).count() > 0);
}

#[test]
fn seeds_pass_while_holds_come_and_go_and_their_ranges_are_joined() {
    let has_joined = |seed: u64| {
        let (mut script, step) = (Script::from_seed(seed), |action, arguments| Step { action, arguments });
        for at in (0..script.steps.len()).step_by(10).rev() {
            let (job, is_hold) = ([at / 20, at / 20 + seed as usize, 0], at % 20 == 0);
            let steps =
                [step(if is_hold { Action::Hold } else { Action::Release }, job), step(Action::Wait, [2000, 0, 0])];
            script.steps.splice(at..at, steps);
        }
        script.steps.splice(..0, [step(Action::Finish, [0; 3]), step(Action::Wait, [1000, 0, 0])]);
        let report = run_both(&script, false).unwrap_or_else(|failure| panic!("{failure}\n{script}"));
        report.probes.contains_key("mesh: asked to join ranges")
    };
    assert!((0..JOINED_SEEDS).into_par_iter().filter(|seed| has_joined(*seed)).count() > 0);
}

#[test]
fn consumers_subscribers_and_stock_end_right_in_the_first_watched_seeds() {
    let issues_stock = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.contains_key("sim: a cell has stock to issue"),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (FIRST_WATCHED_SEED..FIRST_WATCHED_SEED + WATCHED_SEEDS).into_par_iter();
    assert!(seeds.filter(|seed| issues_stock(*seed)).count() > 0);
}

#[test]
fn streams_and_lists_lose_nothing_and_bring_nothing_back_in_the_first_seeds_that_have_them() {
    let reads_apart = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.contains_key("a group was read at two cells apart"),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (QUEUE_SEEDS.start..QUEUE_SEEDS.start + WATCHED_SEEDS).into_par_iter();
    assert!(seeds.filter(|seed| reads_apart(*seed)).count() > 0);
}

#[test]
fn keys_with_real_lives_end_with_the_right_values_in_the_first_story_seeds() {
    let probes_of = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.into_keys(),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (FIRST_STORY_SEED..FIRST_STORY_SEED + STORY_SEEDS).into_par_iter();
    let reached: BTreeSet<_> = seeds.flat_map_iter(probes_of).collect();
    for probe in
        ["sim: a courier brought news", "sim: a story kept marks beside a short life", "rounds: deleted an expired key"]
    {
        assert!(reached.contains(probe), "no seed reaches `{probe}`");
    }
}

#[test]
fn the_known_cases_pass_and_still_reach_what_they_were_kept_for() {
    KNOWN_CASES.par_iter().for_each(|KnownCase { script, probe }| {
        let probes_of = |seed| {
            let script = Script { seed, ..script.clone() };
            run(&script, false).unwrap_or_else(|failure| panic!("{script}: {failure}")).probes.into_keys()
        };
        let reached: BTreeSet<_> = (script.seed..script.seed + TIMINGS).flat_map(probes_of).collect();
        // Only one timing in ten to twenty takes these cases to their paths.
        let timings_max = if [8016069, 615860].contains(&script.seed) { TIMINGS_MAX } else { TIMINGS };
        let mut later = (script.seed + TIMINGS..script.seed + timings_max).flat_map(probes_of);
        let is_reached = |probe| reached.contains(probe) || later.any(|other| other == probe);
        assert!(probe.is_none_or(is_reached), "{script} no longer reaches {probe:?}");
    });
}

/// This seed has slow links with one frame in flight, and keepers that may call the roll several times a second.
#[test]
fn roll_calls_end_though_an_answer_takes_longer_than_the_gap_between_two() {
    let script: Script = "seed 8014593 cores 3 fields 0 copies 2 keys 12 members 8: burst 0 60".parse().unwrap();
    run(&script, false).unwrap();
}

#[test]
fn a_handover_is_confirmed_by_a_home_that_had_a_lost_map_when_it_was_asked() {
    let script = "cores 5 fields 2 copies 2 keys 4 members 2: isolate 355 32 24; hold 506 59 35; \
                  release 660 26 25; wait 536; isolate 546 3 4; hold 834 39 16; wait 653; release 163 18 7; wait 845; \
                  isolate 284 8 35; refound 833 57 5; wait 1021";
    // About one seed in thirty gives the order of messages that matters.
    for seed in [161, 190, 262, 270, 304, 306, 326, 328, 360, 366, 381, 390, 396, 420, 489, 493, 552, 569, 2000002426] {
        run(&format!("seed {seed} {script}").parse().unwrap(), false).unwrap();
    }
}

/// See `journal/bugs/tests-3-seeds-that-failed.md`.
#[test]
fn a_strict_read_is_fresh_in_seed_131019915() {
    run(&Script::from_seed(131019915), false).unwrap();
}

#[test]
fn rounds_and_moves_end_in_seed_131007018() {
    run(&Script::from_seed(131007018), false).unwrap();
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
fn indexes_give_what_reading_every_key_gives() {
    let uses_an_index = |seed| match run(&Script::from_seed(seed), false) {
        Ok(report) => report.probes.contains_key("sim: an index alone finds keys"),
        Err(failure) => panic!("seed {seed}: {failure}"),
    };
    let seeds = (QUERY_SEEDS.start..QUERY_SEEDS.start + WATCHED_SEEDS).into_par_iter();
    assert!(seeds.filter(|seed| uses_an_index(*seed)).count() > 0);
}

#[test]
fn every_planted_bug_is_caught() {
    for (bug, name) in Bug::ALL {
        planted::plant(Some(bug));
        assert!((0..SEEDS).any(|seed| run(&Script::from_seed(seed), false).is_err()), "{name} went unnoticed");
    }
}

/// See `journal/bugs/seeds-2-seven-seeds-that-fail.md`.
#[test]
fn seven_seeds_that_once_failed_pass() {
    [1004555, 1018779, 1009967, 1009614, 1016536, 1011022, 1018579].into_par_iter().for_each(|seed| {
        run(&Script::from_seed(seed), false).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    });
}

#[test]
fn the_check_of_stock_sends_a_refused_reclaim_again() {
    run(&Script::from_seed(1_211_000_086), false).unwrap();
}

#[test]
fn the_seeds_of_a_wrong_consumer_and_an_old_read_pass() {
    let seeds = [1_312_000_598, 312_002_531];
    let failed = Vec::from_iter(seeds.into_iter().filter(|seed| run(&Script::from_seed(*seed), false).is_err()));
    assert!(failed.is_empty(), "{failed:?}");
}

#[test]
fn a_restored_depot_links_to_one_that_was_admitted_after_its_backup_and_has_lost_its_warrant() {
    let script = "cores 2 fields 0 copies 1 keys 6 members 1: wipe 0; wait 4074; retire 0; wait 5582; \
                  backup 1; admit 0; drain 1; wait 4922; wipe 0; restore 1";
    // About one timing in three shows it.
    for seed in 0..TIMINGS_MAX {
        run(&format!("seed {seed} {script}").parse().unwrap(), false).unwrap();
    }
}

/// The admission goes with the restored disk, and is made again. See `journal/bugs/seeds-7-admissions-that-a-restore-forgets.md`.
#[test]
fn a_depot_that_was_admitted_just_before_a_restore_joins() {
    let script = "cores 2 fields 0 copies 1 keys 6 members 1: wipe 0; retire 0; wait 5582; retire 2; wait 500; backup 1; \
                  retire 2; wait 500; admit 0; drain 1; wait 3; retire 641 6 38; wait 2; restore 1";
    // About one seed in eight has the timing.
    for seed in 2_100_015_330..2_100_015_430_u64 {
        run(&format!("seed {seed} {script}").parse().unwrap(), false).unwrap();
    }
}

/// As above, but a cut keeps the two depots apart from the admission until just before the restore.
#[test]
fn a_depot_that_was_admitted_behind_a_cut_before_a_restore_joins() {
    let script = "cores 2 fields 0 copies 1 keys 6 members 1: ask 0 0 4; ask 1 0 4; ask 2 0 4; ask 3 0 4; \
                  wait 3000; wipe 0; wait 6000; wipe 2; wait 6000; add 0; wipe 0; wait 4074; retire 0; wait 5582; \
                  backup 1; admit 0; cut 430 27 12; wait 5609; drain 1; wait 4922; add 34 43 4; wait 3539; \
                  heal 472 2 26; wait 835; restore 5";
    // Only some seeds have the timing.
    for seed in 52_002_846..52_002_946_u64 {
        run(&format!("seed {seed} {script}").parse().unwrap(), false).unwrap();
    }
}

/// Its links carry one item for each round trip. With another timing the replicas took 69 s: see seeds-11.
#[test]
fn the_replicas_agree_within_a_minute_in_seed_52003691() {
    run(&Script::from_seed(52_003_691), false).unwrap();
}

/// Its links carry one item for each round trip, which no real cell's do. See `journal/bugs/seeds-6-moves-that-never-end.md`.
#[test]
#[should_panic(expected = "no convergence: the replicas know different things")]
fn the_replicas_agree_within_a_minute_in_seed_1577001643() {
    run(&Script::from_seed(1_577_001_643), false).unwrap();
}

#[test]
#[cfg(feature = "planted")]
fn cuts_a_full_disk_and_a_retirement_need_no_repair() {
    let script = "seed 2110019080 cores 4 fields 1 copies 3 keys 4 members 1: cut 536 42 16; wait 194; admit 511 35 \
                  24; wait 5453; wait 693; reset 729 48 22; wait 4752; cut 645 43 56; wait 5492; delete 96 30 53; \
                  wait 1224; reset 410 3 7; wait 4137; add 234 13 27; wait 2145; wait 168; cut-one-way 318 11 22; \
                  wait 1711; wait 2156; wait 4764; cut 614 40 45; wait 5844; burst 142 35 33; wait 253; fill 282 27; \
                  wait 1166; add 727 27 55; wait 311; add 562 47 56; wait 474; connect 457 1 45; wait 534; add 174 \
                  58; wait 547; restart 398 48 43; wait 4817; connect 401 8 59; wait 621; wait 1857; retire 379 15 \
                  28";
    run(&script.parse().unwrap(), false).unwrap();
}

/// Its connections forward one read for each round trip, which no real cell's do. See `journal/bugs/seeds-8-repairs-and-a-slow-consumer.md`.
#[test]
#[should_panic(expected = "consumer Some(2) has None for")]
fn a_consumer_at_a_slow_ship_catches_up_in_time() {
    let script = "seed 2110006608 cores 2 fields 1 copies 2 keys 34 members 24: wait 58; burst 309 53 35";
    run(&script.parse().unwrap(), false).unwrap();
}

/// See `journal/bugs/seeds-9-a-slow-clock-ages-a-lost-disk.md`.
#[test]
fn a_token_counts_once_though_a_slow_clock_has_dated_its_cells_lost_disk() {
    run(&Script::from_seed(52_000_595), false).unwrap();
}

/// They are kept apart from the known cases, since each new one of those changes the script of every third seed.
#[test]
fn the_shrunk_scripts_of_seeds_that_once_failed_pass() {
    Vec::from_iter(include_str!("shrunk.txt").split("\n\n")).into_par_iter().for_each(|case| {
        let script: Script = case.split_once('\n').expect("a comment comes first").1.parse().unwrap();
        run(&script, false).unwrap_or_else(|failure| panic!("{script}: {failure}"));
    });
}

#[test]
fn no_unsent_reply_is_judged_and_no_stray_frame_is_made_of_a_fill() {
    let scripts = [
        "seed 1512001184 cores 1 fields 1 copies 3 keys 5 members 1: add 215 16; wait 3823; wait 2; add 428 56 47; \
         wait 2; wait 2; wait 2; fail-sync 504 47 6; assign 314 27 23",
        "seed 1512000689 cores 4 fields 2 copies 2 keys 2 members 1: retire 542 37 11; add 764 49 8; wait 315; \
         reset 673 50 57; retire 690 43 15; wait 611; stray 408 25 14",
    ];
    for script in scripts {
        run(&script.parse().unwrap(), false).unwrap_or_else(|failure| panic!("{script}: {failure}"));
    }
}
