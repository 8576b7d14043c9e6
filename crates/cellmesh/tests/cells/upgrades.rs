//! This release and the next run in one fleet. The next is this program with a new protocol planted in it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, room_for};
use serde_json::Value;
use tempfile::TempDir;

use crate::{CHECKER_CELLS, cellmesh, plan};

const PROGRAM: &str = env!("CARGO_BIN_EXE_cellmesh");

async fn upgrade(cluster: &Cluster, cell: &str) -> Result<()> {
    let mut next = Command::new(PROGRAM);
    next.env("CELLMESH_PLANT", "next-release");
    cluster.stop(cell).await?;
    cluster.spawn_through(cell, next)?;
    cluster.wait_until_caught_up().await
}

async fn is_finished(cluster: &Cluster, cell: &str) -> Result<bool> {
    Ok(serde_json::from_str::<Value>(&cluster.run(cell, "MESH STATUS").await?)?["upgrade_finished"] == true)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_drill_passes_on_a_fleet_of_two_releases() -> Result<()> {
    room_for(CHECKER_CELLS).await;
    let folder = TempDir::new()?;
    let next = folder.path().join("next-release");
    fs::write(&next, format!("#!/bin/sh\nCELLMESH_PLANT=next-release exec '{PROGRAM}' \"$@\"\n"))?;
    fs::set_permissions(&next, Permissions::from_mode(0o755))?;
    let small = ["--core=4", "--field=3", "--dark=2", "--data=1MB", "--keys=100", "--rate=300", "--calm=1s"];
    let drill = cellmesh().args(["drill", "--upgrade-to"]).arg(next).args(small).output().await?;
    ensure!(drill.status.success(), "{}", String::from_utf8([drill.stderr, drill.stdout].concat())?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_release_brings_waits_until_the_upgrade_is_finished_and_then_no_cell_goes_back() -> Result<()> {
    let cluster = Cluster::start(plan(2, 1)).await?;
    let reply = async |cell, command| cluster.connect(cell).await?.show(command).await;
    assert!(is_finished(&cluster, "core-1").await?, "a new cluster starts finished");

    upgrade(&cluster, "core-1").await?;
    upgrade(&cluster, "field-1").await?;
    assert!(!is_finished(&cluster, "core-1").await?);
    assert!(reply("core-1", "MESH NEXT").await?.contains("only after MESH UPGRADE FINISH"));
    for (cell, command) in [("field-1", "MESH UPGRADE FINISH"), ("core-2", "MESH UPGRADE FINISH FORCE")] {
        let refusal = reply(cell, command).await?;
        assert!(refusal.contains("not known to be upgraded: core-2;"), "{refusal}");
    }

    upgrade(&cluster, "core-2").await?;
    assert!(cluster.log("core-1")?.contains("greeted in the next protocol"));
    cluster.run("field-1", "MESH UPGRADE FINISH").await?;
    cluster.wait_for_reply_everywhere("MESH NEXT", "OK").await?;
    for cell in cluster.names() {
        assert!(!cluster.log(&cell)?.contains("malformed"), "{cell} was sent what it cannot read");
    }

    cluster.stop("core-2").await?;
    let old = cluster.program().arg("serve").arg("--dir").arg(cluster.folder("core-2")).kill_on_drop(true).output();
    let complaint = String::from_utf8(tokio::time::timeout(cellmesh_harness::PATIENCE, old).await??.stderr)?;
    ensure!(complaint.contains("has format version"), "{complaint}");
    Ok(())
}
