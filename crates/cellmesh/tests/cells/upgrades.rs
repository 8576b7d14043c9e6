//! This release and the next run in one fleet. The next is this program with a new protocol planted in it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Cut, room_for};
use serde_json::Value;
use tempfile::TempDir;

use crate::{CHECKER_CELLS, cellmesh, output_of, plan};

const PROGRAM: &str = env!("CARGO_BIN_EXE_cellmesh");

fn spawn_next(cluster: &Cluster, cell: &str) -> Result<()> {
    let mut next = Command::new(PROGRAM);
    next.env("CELLMESH_PLANT", "next-release");
    cluster.spawn_through(cell, next)
}

async fn upgrade(cluster: &Cluster, cell: &str) -> Result<()> {
    cluster.stop(cell).await?;
    spawn_next(cluster, cell)?;
    cluster.wait_until_caught_up().await
}

async fn check_folder_is_refused(cluster: &Cluster, cell: &str) -> Result<()> {
    let old = cluster.program().arg("serve").arg("--dir").arg(cluster.folder(cell)).kill_on_drop(true).output();
    let complaint = String::from_utf8(tokio::time::timeout(cellmesh_harness::PATIENCE, old).await??.stderr)?;
    ensure!(complaint.contains("has format version"), "{complaint}");
    Ok(())
}

/// Runs `cellmesh courier` with these words on the one file of a test.
async fn courier(cluster: &Cluster, cell: &str, words: &[&str]) -> Result<String> {
    let [file, dir] = ["courier", cell].map(|name| cluster.folder(name).display().to_string());
    output_of(&[&["courier"], words, &[&file, "--dir", &dir]].concat()).await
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
    for (cell, command) in [
        ("field-1", "MESH UPGRADE FINISH"),
        ("core-1", "MESH UPGRADE FINISH FORCE"),
        ("core-2", "MESH UPGRADE FINISH FORCE"),
    ] {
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
    check_folder_is_refused(&cluster, "core-2").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_program_refuses_the_folder_of_a_cell_that_was_killed_right_after_the_finish() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0)).await?;
    upgrade(&cluster, "core-1").await?;
    cluster.wait_for("the finish", || cluster.run("core-1", "MESH UPGRADE FINISH")).await?;
    cluster.run("core-1", "MESH NEXT").await?;
    cluster.kill("core-1").await?;
    check_folder_is_refused(&cluster, "core-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_ship_takes_courier_files_until_the_finish_and_then_refuses_them() -> Result<()> {
    let cluster = Cluster::start(plan(1, 1)).await?;
    upgrade(&cluster, "core-1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let carry = async |write: &str| {
        cluster.run("core-1", write).await?;
        courier(&cluster, "core-1", &["pack", "--for", "field-1"]).await?;
        courier(&cluster, "field-1", &["unpack"]).await
    };
    carry("SET cargo before").await?;
    fs::remove_file(cluster.folder("courier"))?;
    cluster.wait_for("the finish", || cluster.run("core-1", "MESH UPGRADE FINISH FORCE")).await?;
    let refusal = format!("{:?}", carry("SET cargo after").await);
    ensure!(refusal.contains("the file has format"), "{refusal}");
    cluster.wait_for_reply("field-1", "GET cargo", "before").await?;

    cluster.stop("field-1").await?;
    spawn_next(&cluster, "field-1")?;
    cluster.wait_for("the ship to take the file", || courier(&cluster, "field-1", &["unpack"])).await?;
    cluster.wait_for_reply("field-1", "GET cargo", "after").await?;
    cluster.kill("field-1").await?;
    check_folder_is_refused(&cluster, "field-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_ship_does_not_split_a_core_that_has_gone_back_and_is_upgraded_again() -> Result<()> {
    let (cluster, cores) = (Cluster::start(plan(2, 1)).await?, ["core-1", "core-2"]);
    let mut backups = Vec::new();
    for cell in cores {
        backups.push(cluster.back_up(cell).await?);
    }
    for cell in cluster.names() {
        upgrade(&cluster, &cell).await?;
    }
    cluster.wait_for("the finish", || cluster.run("core-1", "MESH UPGRADE FINISH")).await?;
    cluster.wait_for_reply_everywhere("MESH NEXT", "OK").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    for (cell, backup) in cores.into_iter().zip(&backups) {
        cluster.restore(cell, backup).await?;
    }
    cluster.stop("core-1").await?;
    spawn_next(&cluster, "core-1")?;
    let knows_the_other = || async {
        let fleet = cluster.run("core-1", "MESH FLEET ALL").await?;
        let fleet = serde_json::from_str::<Value>(&fleet)?;
        let mut cells = fleet.as_array().into_iter().flatten();
        ensure!(cells.any(|it| it["name"] == "core-2" && it["release"].is_string()), "{fleet}");
        Ok(())
    };
    cluster.wait_for("the depots to meet", knows_the_other).await?;
    cluster.relay.heal();
    let is_refused = || cluster.log("field-1").is_ok_and(|log| log.contains("waits until each core cell is upgraded"));
    cluster.wait_until("the ship to be refused", is_refused).await?;
    cluster.wait_for("a write", || cluster.run("core-2", "SET cargo rice")).await?;
    cluster.wait_for_reply("core-1", "GET cargo", "rice").await?;
    courier(&cluster, "field-1", &["pack"]).await?;
    let refusal = format!("{:?}", courier(&cluster, "core-1", &["unpack"]).await);
    ensure!(refusal.contains("once each core cell is upgraded"), "{refusal}");
    assert!(!is_finished(&cluster, "core-1").await?);

    upgrade(&cluster, "core-2").await?;
    cluster.wait_for_reply_everywhere("GET cargo", "rice").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_ship_that_was_linked_at_the_finish_does_not_bring_it_to_a_core_that_has_gone_back() -> Result<()> {
    let cluster = Cluster::start(plan(1, 1)).await?;
    let backup = cluster.back_up("core-1").await?;
    upgrade(&cluster, "core-1").await?;
    cluster.wait_for("the finish", || cluster.run("core-1", "MESH UPGRADE FINISH FORCE")).await?;
    let is_refused = || cluster.log("field-1").is_ok_and(|log| log.contains("needs an upgrade"));
    cluster.wait_until("the ship to be refused", is_refused).await?;
    cluster.restore("core-1", &backup).await?;
    cluster.run("field-1", "SET cargo rice").await?;
    cluster.wait_for_reply("core-1", "GET cargo", "rice").await?;
    cluster.wait_until_caught_up().await?;
    upgrade(&cluster, "core-1").await?;
    assert!(!is_finished(&cluster, "core-1").await?);
    Ok(())
}
