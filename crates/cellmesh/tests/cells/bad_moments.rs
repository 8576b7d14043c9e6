//! One failed call, a moment with no room or a kill may cost a restart. It costs no data, and the cell goes on.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Cut, PATIENCE, command};
use futures_util::future::try_join_all;
use rustix::io::Errno;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::data::{Crates, noise, placement, run_all, run_when_ready};
use crate::growth::peak_mebibytes;
use crate::{PROGRAM, output_of, plan, shims};

const CRATES: Crates = Crates { count: 1000, size_bytes: 20_000 };
const OLD_KEYS: usize = 1000;
/// How long a disk has no room.
const MOMENT: Duration = Duration::from_secs(1);

/// See `bad_moments.c`.
#[derive(Clone, Copy)]
struct Fault {
    call: &'static str,
    nth: usize,
    error: Errno,
    is_ingesting: bool,
    sync_time: Duration,
}

const FAILED_SYNC: Fault =
    Fault { call: "fdatasync", nth: 1, error: Errno::IO, is_ingesting: true, sync_time: Duration::ZERO };

/// Cells whose disks have a fault that waits to be armed.
struct Rig {
    cluster: Cluster,
    scratch: TempDir,
}

impl Rig {
    async fn start(plan: ClusterPlan, fault: Fault) -> Result<Self> {
        let rig = Self { cluster: Cluster::provision(plan).await?, scratch: tempfile::tempdir()? };
        let shim = shims::compile(include_str!("bad_moments.c"), rig.scratch.path())?;
        for cell in rig.cluster.names() {
            let mut command = Command::new(PROGRAM);
            command.env("LD_PRELOAD", &shim).envs(["ARMED", "FIRED"].map(|flag| (flag, rig.flag(&cell, flag))));
            command.env("CALL", fault.call).env("NTH", fault.nth.to_string());
            command.env("ERROR", fault.error.raw_os_error().to_string());
            command.env("INGESTING", u8::from(fault.is_ingesting).to_string());
            command.env("SYNC_US", fault.sync_time.as_micros().to_string());
            rig.cluster.spawn_through(&cell, command)?;
        }
        rig.cluster.wait_until_caught_up().await?;
        run_when_ready(&rig.cluster, "core-1", "MESH BALANCE OFF").await?;
        Ok(rig)
    }

    fn flag(&self, cell: &str, name: &str) -> PathBuf {
        self.scratch.path().join(format!("{cell}-{name}"))
    }

    fn arm(&self, cell: &str) -> Result<()> {
        Ok(fs::write(self.flag(cell, "ARMED"), "")?)
    }

    async fn wait_for_fault(&self, cell: &str) -> Result<()> {
        self.cluster.wait_until("the fault", || self.flag(cell, "FIRED").exists()).await
    }

    async fn pass_full_moment(&self, cell: &str) -> Result<()> {
        self.wait_for_fault(cell).await?;
        sleep(MOMENT).await;
        Ok(fs::remove_file(self.flag(cell, "FIRED"))?)
    }

    /// Saves keys all over the ring, and has every depot flush them.
    async fn write_old_keys(&self) -> Result<()> {
        let writes = (0..OLD_KEYS).map(|index| command!["SET", format!("old:{index}"), noise(index, 8000)]);
        run_all(&self.cluster, "core-1", writes).await?;
        self.cluster.wait_until_caught_up().await?;
        for cell in self.cluster.names() {
            let (folder, backup) = (self.cluster.folder(&cell), self.flag(&cell, "backup"));
            output_of(&["backup", "--dir", &folder.to_string_lossy(), "--to", &backup.to_string_lossy()]).await?;
        }
        Ok(())
    }

    async fn check_all(&self, cell: &str) -> Result<()> {
        CRATES.wait_for_all(&self.cluster, cell).await?;
        self.cluster.wait_until_caught_up().await?;
        let mut client = self.cluster.connect(cell).await?;
        for index in 0..OLD_KEYS {
            let reply = client.show(format!("GET old:{index}")).await?;
            ensure!(reply == noise(index, 8000), "old:{index} gives {reply:.200}");
        }
        ensure!(!self.cluster.log(cell)?.contains("the store is damaged"), "a sound store was taken for damaged");
        Ok(())
    }
}

/// Moves the only copy of the crates to a depot that has the fault, and returns that depot.
async fn fill(fault: Fault) -> Result<(Rig, String)> {
    let rig = Rig::start(ClusterPlan { copies: Some(1), ..plan(2, 0) }, fault).await?;
    CRATES.write(&rig.cluster, "core-1").await?;
    rig.write_old_keys().await?;
    let (slot, homes, mut others) = placement(&rig.cluster, &Crates::key(0)).await?;
    let (old, new) = (&homes[0], others.remove(0));
    rig.arm(&new)?;
    rig.cluster.run(old, format!("MESH MOVE {slot} {old} {new}")).await?;
    Ok((rig, new))
}

#[tokio::test(flavor = "multi_thread")]
async fn one_failed_sync_in_a_fill_loses_nothing() -> Result<()> {
    for nth in [1, 2] {
        let (rig, depot) = fill(Fault { nth, ..FAILED_SYNC }).await?;
        rig.wait_for_fault(&depot).await?;
        rig.cluster.stop(&depot).await?;
        rig.cluster.serve(&depot).await?;
        rig.check_all(&depot).await.with_context(|| format!("after sync {nth}"))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fill_goes_on_by_itself_after_a_moment_with_no_room() -> Result<()> {
    for call in ["write", "fdatasync"] {
        let (rig, depot) = fill(Fault { call, error: Errno::NOSPC, ..FAILED_SYNC }).await?;
        rig.pass_full_moment(&depot).await?;
        rig.check_all(&depot).await.with_context(|| format!("after a {call}"))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_failed_sync_while_a_backlog_is_stowed_loses_nothing() -> Result<()> {
    let rig = Rig::start(plan(1, 1), FAILED_SYNC).await?;
    rig.write_old_keys().await?;
    rig.cluster.relay.isolate("field-1", Cut::Reset);
    Crates { count: 5000, ..CRATES }.write(&rig.cluster, "field-1").await?;
    rig.cluster.stop("field-1").await?;
    rig.cluster.serve("field-1").await?;
    rig.arm("core-1")?;
    rig.cluster.relay.heal();
    rig.wait_for_fault("core-1").await?;
    rig.cluster.stop("core-1").await?;
    rig.cluster.serve("core-1").await?;
    rig.check_all("core-1").await
}

fn small_depot() -> ClusterPlan {
    let mut plan = plan(1, 0);
    plan.serve_arguments.extend(["--memory", "256MiB"].map(String::from));
    plan
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_cell_takes_writes_and_stops_after_moments_with_no_room() -> Result<()> {
    let sync_time = Duration::from_millis(40);
    let fault = Fault { call: "write", nth: 6, error: Errno::NOSPC, is_ingesting: false, sync_time };
    for _ in 0..3 {
        let (rig, value) = (Rig::start(small_depot(), fault).await?, noise(0, 100_000));
        let load = async |writer: usize| -> Result<()> {
            let mut client = rig.cluster.connect("core-1").await?;
            for round in (0..15).cycle() {
                let writes = (0..20).map(|index| command!["SET", format!("scan:{writer}:{round}:{index}"), &value]);
                client.pipeline(&Vec::from_iter(writes)).await?;
            }
            Ok(())
        };
        rig.arm("core-1")?;
        tokio::select! {
            loaded = try_join_all((0..3).map(load)) => drop(loaded?),
            passed = rig.pass_full_moment("core-1") => passed?,
        }
        let write = || async { timeout(PATIENCE, CRATES.write(&rig.cluster, "core-1")).await? };
        rig.cluster.wait_for("bulk writes to be taken", write).await?;
        ensure!(timeout(PATIENCE, rig.cluster.stop("core-1")).await.context("it does not stop")??.success());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_after_small_edits_of_large_values_stays_within_its_memory() -> Result<()> {
    const COUNT: usize = 4000;
    let (cluster, value) = (Cluster::start(small_depot()).await?, "rice 40 kg to Lamu; ".repeat(15_000));
    for first in (0..COUNT).step_by(20) {
        let writes = (first..first + 20).map(|index| command!["SET", format!("manifest:{index}"), &value]);
        run_all(&cluster, "core-1", writes).await?;
    }
    cluster.stop("core-1").await?;
    cluster.serve_all().await?;
    for first in (0..COUNT).step_by(100) {
        let edits = (first..first + 100).map(|index| format!("EXPIRE manifest:{index} 86400").into());
        run_all(&cluster, "core-1", edits).await?;
    }
    cluster.kill("core-1").await?;
    cluster.serve_all().await?;
    let peak_mib = peak_mebibytes(&cluster, "core-1")?;
    ensure!(peak_mib <= 256, "the start took {peak_mib} MiB");
    ensure!(cluster.run("core-1", format!("TTL manifest:{}", COUNT - 1)).await?.parse::<i64>()? > 0);
    Ok(())
}
