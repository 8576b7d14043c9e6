//! Writes the archives of the release that `CELLMESH` names. `make archives` runs these.

use std::env;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Cut, Shape};
use itertools::{Itertools, iproduct};
use serde_json::Value;

use super::archive::{Archive, COPIES, DEPOT, FOLDERS, REFITTED, SHIP, STAGED, path};
use super::content::parts_of;
use crate::data::{noise, run_when_ready};

/// Returns its number too. No cell runs yet.
async fn provision_release() -> Result<(Cluster, String)> {
    let program = env::var_os("CELLMESH").context("set CELLMESH to the release's program")?;
    let cluster = Cluster::provision(ClusterPlan::new(program, 1, 1)).await?;
    let version = run_tool(&cluster, &["--version"]).await?;
    Ok((cluster, version.split_whitespace().nth(1).context("it has no version")?.to_owned()))
}

async fn run_tool(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    let output = cluster.program().args(arguments).output().await?;
    ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

async fn run_all(cluster: &Cluster, cell: &str, commands: &str) -> Result<()> {
    run_when_ready(cluster, cell, "EXISTS fuel").await?;
    // An element names only the writes of its own connection.
    let mut client = cluster.connect(cell).await?;
    for command in commands.lines().map(str::trim) {
        client.run(command).await?;
    }
    Ok(())
}

/// The keys go with the data, which holds signatures.
async fn write_folders(archive: Archive, release: &str, cluster: &Cluster) -> Result<()> {
    let members = iproduct!([DEPOT, SHIP], ["data", "authority.crt", "cell.pem", "courier.key"]);
    archive.write(release, cluster, &members.map(|(cell, member)| format!("{cell}/{member}")).collect_vec()).await
}

/// Scores and members for `ZADD`.
fn members(count: usize) -> String {
    (0..count).map(|number| format!("{number} {number:05}")).join(" ")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a release's archives"]
async fn write_a_releases_folders_backup_and_courier_file() -> Result<()> {
    let (cluster, release) = &provision_release().await?;
    cluster.serve_all().await?;
    for part in parts_of(release) {
        run_all(cluster, DEPOT, &part.shared.replace("{members}", &members(33_000))).await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_all(cluster, DEPOT, "SET carried yes\n DEL left").await?;
    let [file, depot, ship] = ["file", DEPOT, SHIP].map(|member| path(cluster, member));
    run_tool(cluster, &["courier", "pack", &file, "--dir", &depot, "--for", SHIP]).await?;
    write_apart(cluster, release, 1).await?;
    for cell in [SHIP, DEPOT] {
        cluster.stop(cell).await?;
        cluster.serve(cell).await?;
    }
    // This puts a merge, with a removal, in the ship's log.
    run_when_ready(cluster, SHIP, "EXISTS fuel").await?;
    run_tool(cluster, &["courier", "unpack", &file, "--dir", &ship]).await?;
    write_apart(cluster, release, 2).await?;
    for cell in [SHIP, DEPOT] {
        cluster.kill(cell).await?;
    }
    write_folders(FOLDERS, release, cluster).await?;
    write_copies().await
}

async fn write_apart(cluster: &Cluster, release: &str, step: usize) -> Result<()> {
    for part in parts_of(release) {
        for (cell, commands) in [(SHIP, part.at_ship), (DEPOT, part.at_depot)] {
            let commands = commands.replace("{step}", &step.to_string()).replace("{photo}", &noise(step, 5000));
            run_all(cluster, cell, &commands).await?;
        }
    }
    Ok(())
}

async fn write_copies() -> Result<()> {
    let (cluster, release) = &provision_release().await?;
    FOLDERS.unpack(release, cluster).await?;
    cluster.serve(SHIP).await?;
    run_when_ready(cluster, SHIP, "EXISTS fuel").await?;
    let [backup, file, ship] = ["backup", "courier", SHIP].map(|member| path(cluster, member));
    run_tool(cluster, &["backup", "--dir", &ship, "--to", &backup]).await?;
    run_tool(cluster, &["courier", "pack", &file, "--dir", &ship]).await?;
    COPIES.write(release, cluster, &["backup", "courier"].map(String::from)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a release's archives"]
async fn write_a_releases_folders_in_mid_merge() -> Result<()> {
    let (cluster, release) = &provision_release().await?;
    cluster.serve_all().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_all(cluster, SHIP, &format!("ZADD queue {}", members(60_000))).await?;
    cluster.relay.shape(SHIP, Shape { bytes_per_second: Some(10e3), ..Shape::default() });
    cluster.relay.rejoin(SHIP);
    let has_staged = || async {
        let status: Value = serde_json::from_str(&cluster.run(DEPOT, "MESH STATUS").await?)?;
        status["staged_bytes"].as_u64().filter(|&bytes| bytes > 100_000).context("too little has come")
    };
    cluster.wait_for("a part of the key", has_staged).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    ensure!(cluster.connect_local(DEPOT).await?.show("EXISTS queue").await? == "0", "all of the key has come");
    for cell in [SHIP, DEPOT] {
        cluster.stop(cell).await?;
    }
    write_folders(STAGED, release, cluster).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "wrote an archive of 0.3.0"]
async fn write_the_folders_of_a_ship_on_its_second_disk() -> Result<()> {
    let (cluster, release) = &provision_release().await?;
    cluster.serve_all().await?;
    cluster.kill(SHIP).await?;
    cluster.wipe(SHIP)?;
    cluster.serve(SHIP).await?;
    cluster.wait_until_caught_up().await?;
    run_all(cluster, DEPOT, "STOCK.ADD rice 100\nSTOCK.GIVE rice field-1 100").await?;
    cluster.wait_for_reply(SHIP, "STOCK.TAKE rice 10", "90").await?;
    cluster.wait_until_caught_up().await?;
    for cell in [SHIP, DEPOT] {
        cluster.stop(cell).await?;
    }
    write_folders(REFITTED, release, cluster).await
}
