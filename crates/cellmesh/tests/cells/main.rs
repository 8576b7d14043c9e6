//! Tests of the real program: each cell is a process, and each link goes through a relay.

mod bad_input;
mod checkers;
mod clocks;
mod data;
mod disks;
mod growth;
mod links;
mod merge_table;
mod moves;
mod redis_crate;
mod transfer;

use anyhow::Result;
use cellmesh_harness::{Cluster, ClusterPlan};
use tokio::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_cellmesh");

/// The program, to be run with more arguments.
fn cellmesh() -> Command {
    let mut command = Command::new(PROGRAM);
    command.kill_on_drop(true);
    command
}

/// `core-1`… and `field-1`…, with field cells that hold everything.
fn plan(core_count: usize, field_count: usize) -> ClusterPlan {
    ClusterPlan::new(PROGRAM, core_count, field_count)
}

async fn start(core_count: usize, field_count: usize) -> Result<Cluster> {
    Cluster::start(plan(core_count, field_count)).await
}
