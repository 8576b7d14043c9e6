//! Runs many seeds, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;

use cellmesh_sim::{Limping, Report, Script, run_both, run_jobs, run_outage, run_sessions, shrink};
use clap::Parser;
use indicatif::ParallelProgressIterator;
use rayon::prelude::*;

/// One seed in this many runs twice, to show that it replays exactly.
const REPLAY_PERIOD: u64 = 50;
const FAILURES_SHOWN: usize = 20;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run seeds on all cores, and list those that fail
    Seeds {
        /// How many
        count: u64,
        /// The first
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[command(flatten)]
        plays: Plays,
    },
    /// Measure how requests fare while some depots are short of processors
    Limp(Limping),
    /// Cut a failing seed down to the steps that matter, and print that script
    Shrink { seed: u64 },
    /// Run a script, or a seed's, and print all that happens
    Trace {
        #[arg(value_parser = script_or_seed)]
        script: Script,
        #[command(flatten)]
        plays: Plays,
    },
}

#[derive(Clone, Copy, clap::Args)]
#[group(multiple = false)]
struct Plays {
    /// Only the second play, which checks the session guarantees
    #[arg(long)]
    sessions: bool,
    /// Only the third play, which checks that pools outlive a home
    #[arg(long)]
    outage: bool,
    /// Only the fourth play, which checks that no job is lost
    #[arg(long)]
    jobs: bool,
}

impl Plays {
    fn run(self) -> fn(&Script, bool) -> Result<Report, String> {
        match self {
            Self { sessions: true, .. } => run_sessions,
            Self { outage: true, .. } => run_outage,
            Self { jobs: true, .. } => run_jobs,
            _ => run_both,
        }
    }
}

fn script_or_seed(text: &str) -> Result<Script, String> {
    text.parse().map(Script::from_seed).or_else(|_| text.parse())
}

fn main() -> ExitCode {
    let command = Command::parse();
    if !matches!(command, Command::Trace { .. } | Command::Limp(_)) {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let passed = match command {
        Command::Seeds { count, from, plays } => run_seeds(from, count, plays.run()),
        Command::Trace { script, plays } => plays.run()(&script, true)
            .map(|report| report.probes.keys().for_each(|probe| println!("reached {probe}")))
            .is_ok(),
        Command::Limp(plan) => {
            println!("{}", plan.run(|second, tally| println!("second {second}: {tally}")));
            true
        }
        Command::Shrink { seed } => {
            let script = shrink(Script::from_seed(seed));
            run_both(&script, false).inspect_err(|failure| println!("{script}\n{failure}")).is_ok()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(from: u64, count: u64, run: fn(&Script, bool) -> Result<Report, String>) -> bool {
    let run_seed = |seed: u64| {
        let script = Script::from_seed(seed);
        let report = run(&script, false)?;
        let differs = seed.is_multiple_of(REPLAY_PERIOD) && run(&script, false).as_ref() != Ok(&report);
        if differs { Err("a second run went differently".to_owned()) } else { Ok(report) }
    };
    let seeds = (from..from + count).into_par_iter().progress_count(count);
    let outcomes: Vec<_> = seeds.map(|seed| (seed, run_seed(seed))).collect();
    let mut probes: BTreeMap<&str, u64> = BTreeMap::new();
    let mut failed = 0;
    for (seed, outcome) in &outcomes {
        match outcome {
            Ok(report) => report.probes.keys().for_each(|probe| *probes.entry(probe).or_default() += 1),
            Err(failure) => {
                failed += 1;
                if failed <= FAILURES_SHOWN {
                    println!("seed {seed}: {}", failure.lines().next().unwrap_or_default());
                }
            }
        }
    }
    probes.iter().for_each(|(probe, seeds)| println!("{seeds:>8} seeds: {probe}"));
    println!("{} passed, {failed} failed", outcomes.len() - failed);
    failed == 0
}
