//! Others' writes leave a field cell the last tenth of its disk.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Cut, command};
use serde_json::Value;
use tokio::process::Child;

use crate::bad_disks::give_disk;
use crate::data::{Crates, noise, run_all};
use crate::plan;

const DISK_MEBIBYTES: usize = 96;
const OWN_BYTES: u64 = (DISK_MEBIBYTES as u64) * (1 << 20) / 10;

/// A truck that has stopped merging the crates, which are more than its disk has room for.
struct Scene {
    cluster: Cluster,
    filler: PathBuf,
    _disk: Child,
}

impl Scene {
    async fn new(crates: Crates) -> Result<Self> {
        let cluster = Cluster::provision(plan(1, 0).with(CellPlan::field("truck", ["{crates}", "{truck}"]))).await?;
        let (_disk, filler) = give_disk(&cluster, "truck", DISK_MEBIBYTES).await?;
        cluster.serve_all().await?;
        crates.write(&cluster, "core-1").await?;
        let scene = Self { cluster, filler, _disk };
        let has_stopped = || async {
            let before = scene.merged_count().await?;
            tokio::time::sleep(Duration::from_secs(7)).await;
            ensure!(before > 0 && before == scene.merged_count().await?, "{before} keys had merged");
            Ok(before)
        };
        let merged_count = scene.cluster.wait_for("the truck to stop merging", has_stopped).await?;
        ensure!((crates.count / 4..crates.count).contains(&merged_count), "{merged_count} crates have merged");
        scene.check_own_room().await?;
        scene.cluster.wait_for("the truck to show as merging", || scene.check_is_merging()).await?;
        Ok(scene)
    }

    async fn check_is_merging(&self) -> Result<()> {
        for cell in ["core-1", "truck"] {
            let fleet: Value = serde_json::from_str(&self.cluster.run(cell, "MESH FLEET").await?)?;
            let row = fleet.as_array().and_then(|rows| rows.iter().find(|row| row["name"] == "truck"));
            ensure!(row.is_some_and(|row| row["state"] == "merging" && row["writable"] == true), "{row:?} at {cell}");
        }
        Ok(())
    }

    async fn merged_count(&self) -> Result<usize> {
        let mut client = self.cluster.connect_local("truck").await?;
        let reply = client.call("KEYS {crates}*").await?;
        Ok(cellmesh_harness::render(&reply).matches("{crates}").count())
    }

    async fn check_own_room(&self) -> Result<()> {
        let status: Value = serde_json::from_str(&self.cluster.run("truck", "MESH STATUS").await?)?;
        let free_bytes = status["disk_free_bytes"].as_u64().context("no free space is shown")?;
        ensure!(free_bytes >= OWN_BYTES, "only {free_bytes} bytes are free");
        Ok(())
    }

    /// Every table has its spare.
    fn check_spares(&self) -> Result<()> {
        let store = self.filler.with_file_name("store");
        for table in fs::read_dir(&store)?.flatten().filter(|it| it.path().extension().is_some_and(|it| it == "sst")) {
            let spare = format!("{}@{}", table.file_name().display(), table.metadata()?.len());
            ensure!(store.join("spares").join(&spare).exists(), "there is no {spare}");
        }
        Ok(())
    }

    /// It writes values of a quarter of its room in the dark, and they reach the core.
    async fn write_in_the_dark(&self) -> Result<()> {
        let value = |index| noise(index, OWN_BYTES as usize / 4 / 20);
        self.cluster.relay.isolate("truck", Cut::Reset);
        let writes = (0..20).map(|index| command!["SET", format!("{{truck}}:{index}"), value(index)]);
        run_all(&self.cluster, "truck", writes).await?;
        self.cluster.relay.rejoin("truck");
        for index in 0..20 {
            self.cluster.wait_for_reply("core-1", command!["GET", format!("{{truck}}:{index}")], &value(index)).await?;
        }
        Ok(())
    }

    /// Writes to its own tag arrive again.
    async fn wait_for_merges(&self) -> Result<()> {
        self.cluster.run("core-1", "SET {truck}:order go").await?;
        self.cluster.wait_until_caught_up().await?;
        self.cluster.wait_for_reply("truck", "GET {truck}:order", "go").await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fetched_keys_leave_it_too_and_the_truck_goes_on_once_other_files_are_removed() -> Result<()> {
    let crates = Crates { count: 2500, size_bytes: 24_000 };
    let scene = Scene::new(crates).await?;
    let mut client = scene.cluster.connect("truck").await?;
    client.call("MESH READS STRICT").await?;
    let mut refusal = None;
    for index in 0..crates.count {
        let reply = cellmesh_harness::render(&client.call(command!["GET", Crates::key(index)]).await?);
        if reply.contains("BEHIND") {
            refusal = Some(reply);
            break;
        }
        ensure!(reply == noise(index, crates.size_bytes), "crate {index} is {reply:.40}");
    }
    ensure!(refusal.is_some(), "all crates were fetched");
    scene.check_is_merging().await?;
    scene.check_own_room().await?;
    scene.cluster.wait_for("the spares of the fetched keys", || async { scene.check_spares() }).await?;
    scene.check_own_room().await?;
    scene.write_in_the_dark().await?;
    fs::remove_file(&scene.filler)?;
    crates.wait_for_all(&scene.cluster, "truck").await
}

#[tokio::test(flavor = "multi_thread")]
async fn large_values_leave_it_too_and_the_truck_goes_on_once_their_range_is_released() -> Result<()> {
    let scene = Scene::new(Crates { count: 30, size_bytes: 2_000_000 }).await?;
    scene.write_in_the_dark().await?;
    scene.cluster.change_map("core-1", "MESH RELEASE truck {crates}").await?;
    scene.wait_for_merges().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_truck_goes_on_once_it_has_deleted_what_filled_its_disk() -> Result<()> {
    let crates = Crates { count: 250, size_bytes: 200_000 };
    let scene = Scene::new(crates).await?;
    run_all(&scene.cluster, "truck", (0..crates.count).map(|index| command!["DEL", Crates::key(index)])).await?;
    scene.wait_for_merges().await
}
