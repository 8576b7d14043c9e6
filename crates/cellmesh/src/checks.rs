//! The subcommands that load or check a cluster from outside, and end with a report.

use std::env::current_exe;
use std::fmt::Display;

use anyhow::{Result, bail, ensure};
use cellmesh_drill::blackout;
use serde::Serialize;

pub fn drill(options: blackout::Options) -> Result<()> {
    let as_json = options.json;
    let report = run_and_print(blackout::run(current_exe()?, options), as_json)?;
    ensure!(report.passed, "the drill failed");
    Ok(())
}

pub fn faults(options: cellmesh_faults::Options) -> Result<()> {
    let as_json = options.json;
    let report = run_and_print(cellmesh_faults::run(current_exe()?, options), as_json)?;
    ensure!(report.passed, "a promise was broken");
    Ok(())
}

/// Ctrl-C drops the job instead of ending the process, so that its cells and their folders are cleared away.
fn run_and_print<R: Display + Serialize>(job: impl Future<Output = Result<R>>, as_json: bool) -> Result<R> {
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            report = job => report,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })?;
    println!("{}", if as_json { serde_json::to_string_pretty(&report)? } else { report.to_string() });
    Ok(report)
}
