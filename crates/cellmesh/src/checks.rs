//! The subcommands that load or check a cluster from outside, and end with a report.

use std::env::current_exe;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cellmesh_drill::{bench, blackout, storm};
use cellmesh_harness::verify;
use cellmesh_settings::{ClusterFile, Secret};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The cluster file, which gives each cell's client address
    #[arg(default_value = "cellmesh-data/cluster.toml")]
    file: PathBuf,
    /// The password [default: the one in the cluster file]
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// How long keys that differ may take to come to agree
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    patience: Duration,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn drill(options: blackout::Options) -> Result<()> {
    if let Some(file) = options.cluster_file() {
        print!("{}", file?);
        return Ok(());
    }
    let as_json = options.json;
    let report = run_and_print(blackout::run(current_exe()?, options), as_json)?;
    ensure!(report.passed, "the drill failed");
    Ok(())
}

pub fn storm(options: storm::Options) -> Result<()> {
    let as_json = options.json;
    let Some(report) = run_until_signal(storm::run(current_exe()?, options))? else { return Ok(()) };
    print(&report, as_json)?;
    ensure!(report.passed, "the storm failed");
    Ok(())
}

pub fn faults(options: cellmesh_faults::Options) -> Result<()> {
    let as_json = options.json;
    let report = run_and_print(cellmesh_faults::run(current_exe()?, options), as_json)?;
    ensure!(report.passed, "a promise was broken");
    Ok(())
}

pub fn bench(options: bench::Options) -> Result<()> {
    let as_json = options.json;
    ensure!(run_and_print(bench::run(options), as_json)?.passed, "some answers were wrong, or some requests refused");
    Ok(())
}

pub fn verify(arguments: &VerifyArguments) -> Result<()> {
    let cluster = ClusterFile::load(&arguments.file)?;
    let cells = cluster.cells.iter().map(|cell| (cell.name.to_string(), cell.client.to_string())).collect();
    let password = arguments.password.as_deref().or(cluster.password.as_ref().map(Secret::expose));
    let report = run_and_print(verify::run(&cells, password, arguments.patience), arguments.json)?;
    ensure!(report.passed, "the replicas were not all shown to agree");
    Ok(())
}

fn run_and_print<R: Display + Serialize>(job: impl Future<Output = Result<R>>, as_json: bool) -> Result<R> {
    let report = run_until_signal(job)?;
    print(&report, as_json)?;
    Ok(report)
}

fn print(report: &(impl Display + Serialize), as_json: bool) -> Result<()> {
    println!("{}", if as_json { serde_json::to_string_pretty(report)? } else { report.to_string() });
    Ok(())
}

/// A signal drops the job instead of ending the process, so that its cells and their folders are cleared away.
fn run_until_signal<R>(job: impl Future<Output = Result<R>>) -> Result<R> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            _ = terminate.recv() => bail!("terminated"),
            report = job => report,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })
}
