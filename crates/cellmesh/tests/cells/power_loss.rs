//! Power that fails under a cell or a tool, and leaves little more than what was synced.

mod fills;
mod machine;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, Cut, PATIENCE, ReplyExt};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::time::timeout;
use walkdir::WalkDir;

use self::machine::{Fuse, Machine, NO_FUSE};
use crate::data::run_when_ready;
use crate::{plan, start};

const SHIP: &str = "field-1";

/// A ship on a machine of its own, which counts up.
struct Ship {
    cluster: Cluster,
    machine: Machine,
    /// The count that it has answered, and the one that it may have saved unanswered.
    saved: u64,
    sent: u64,
}

impl Ship {
    /// Its folder is as a copy leaves it: nothing in it is synced.
    async fn new() -> Result<Self> {
        let cluster = Cluster::provision(plan(1, 1)).await?;
        std::os::unix::fs::symlink(".", cluster.folder("core-1").join("current"))?;
        cluster.serve("core-1").await?;
        Ok(Self { machine: Machine::new(&cluster.folder(SHIP))?, cluster, saved: 0, sent: 0 })
    }

    fn serve(&self, fuse: Fuse) -> Result<Child> {
        let mut command = self.machine.program(fuse);
        command.args(["serve", "--threads=1", "--dir"]).arg(self.cluster.folder(SHIP));
        Ok(command.stderr(File::create(self.log_path())?).spawn()?)
    }

    fn log_path(&self) -> PathBuf {
        self.cluster.file_path().with_file_name("ship.log")
    }

    /// Starts it, checks its count and adds to that, and ends it with the signal unless the fuse blows first.
    async fn run(&mut self, fuse: Fuse, signal: Signal) -> Result<()> {
        let mut cell = self.serve(fuse)?;
        let process = cell.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process")?;
        tokio::select! {
            counted = self.count() => counted.and_then(|()| Ok(kill_process(process, signal)?))?,
            _ = cell.wait() => {}
        }
        let status = timeout(PATIENCE, cell.wait()).await??;
        ensure!(status.code().unwrap_or(0) == 0, "it did not start: {}", fs::read_to_string(self.log_path())?);
        Ok(())
    }

    async fn status(&self) -> Result<Value> {
        self.cluster.connect(SHIP).await?.run("MESH STATUS").await?.json()
    }

    async fn count(&mut self) -> Result<()> {
        // Until then it would forward the count, and hold nothing once it is cut off.
        let has_joined = async || {
            ensure!(self.sent > 0 || self.status().await?["caught_up"] == true);
            Ok(())
        };
        self.cluster.wait_for("the ship to join", has_joined).await?;
        let found = run_when_ready(&self.cluster, SHIP, "GET count").await?.parse().unwrap_or(0);
        ensure!((self.saved..=self.sent).contains(&found), "{} writes were saved, and {found} are left", self.saved);
        self.saved = found;
        for _ in 0..3 {
            self.sent = self.saved + 1;
            let Ok(reply) = self.cluster.run(SHIP, "INCR count").await else { break };
            self.saved = reply.parse()?;
        }
        Ok(())
    }

    /// Fails unless it has all that it saved, and reports no trouble with its disk.
    async fn check(&mut self) -> Result<Value> {
        let mut cell = self.serve(NO_FUSE)?;
        let damaged = self.cluster.wait_for("the ship to start", || self.status()).await?["damaged_spans"].clone();
        ensure!(damaged == 0 && !self.cluster.folder(SHIP).join("data/store.damaged").exists(), "it found damage");
        self.count().await?;
        let status = self.status().await?;
        cell.kill().await?;
        Ok(status["lost_disks"].clone())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_keeps_every_saved_write_wherever_its_power_fails() -> Result<()> {
    let mut ship = Ship::new().await?;
    ship.run(NO_FUSE, Signal::TERM).await?;
    ship.cluster.relay.isolate(SHIP, Cut::Reset);
    let places = [("MANIFEST", 7), ("/store", 30), ("", 70)];
    for seed in 0..42 {
        let (path, count) = places[seed % places.len()];
        let fuse = (path, seed / places.len() * count / 14 + 1);
        ship.run(fuse, Signal::TERM).await.with_context(|| format!("seed {seed}"))?;
        ship.machine.cut([0.5, 0.0, 0.5, 0.8][seed % 4], seed as u64)?;
        // An early fuse blows before any write, so some starts are left to add to the log.
        if seed % 5 == 0 {
            ship.run(NO_FUSE, Signal::KILL).await?;
            ship.machine.cut(0.5, seed as u64)?;
        }
    }
    assert_eq!(ship.check().await?, json!([]));
    assert!(ship.saved > 20, "only {} writes were saved", ship.saved);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_keeps_every_saved_write_if_its_power_fails_during_a_repair() -> Result<()> {
    let mut ship = Ship::new().await?;
    ship.run(NO_FUSE, Signal::TERM).await?;
    ship.cluster.relay.isolate(SHIP, Cut::Reset);
    for seed in 0..30 {
        fs::write(ship.cluster.folder(SHIP).join("data/store.is-damaged"), "a test")?;
        ship.machine.settle()?;
        ship.run(("/data$", seed % 6 + 1), Signal::TERM).await?;
        ship.machine.cut(0.5, seed as u64)?;
        ship.run(NO_FUSE, Signal::TERM).await.with_context(|| format!("seed {seed}"))?;
    }
    assert!(ship.saved >= 90, "only {} writes were saved", ship.saved);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_loss_of_power_takes_no_file_of_a_new_folder_and_is_not_taken_for_a_restore() -> Result<()> {
    let mut ship = Ship::new().await?;
    ship.run(NO_FUSE, Signal::KILL).await?;
    ship.cluster.relay.isolate(SHIP, Cut::Reset);
    ship.machine.cut(0.0, 0)?;
    assert!(ship.cluster.folder(SHIP).join("data/place").exists());
    assert_eq!(ship.check().await?, json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_on_top_of_a_copied_disk_outlive_the_power() -> Result<()> {
    let mut ship = Ship::new().await?;
    ship.run(NO_FUSE, Signal::TERM).await?;
    ship.cluster.relay.isolate(SHIP, Cut::Reset);
    ship.machine.settle()?;
    for (path, bytes) in files_under(&ship.cluster.folder(SHIP).join("data"))? {
        fs::remove_file(&path).and_then(|()| fs::write(&path, bytes))?;
    }
    ship.run(NO_FUSE, Signal::KILL).await?;
    ship.machine.cut(0.0, 0)?;
    ship.check().await.map(drop)
}

fn files_under(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let files = WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    files.map(|file| Ok((file.path().to_owned(), fs::read(file.path())?))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_tool_reports_as_done_outlives_the_power() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let machine = Machine::new(drive.path())?;
    let [file, ship] = [cluster.file_path(), cluster.folder(SHIP)].map(|path| path.display().to_string());
    let tools = [
        &["provision", &file, "--out", "new/cells"][..],
        &["backup", "--dir", &ship, "--to", "backups/monday"],
        &["courier", "pack", "from-ship", "--dir", &ship],
        &["export", "all.csv", "--backup", "backups/monday"],
    ];
    for arguments in tools {
        let output = machine.program(NO_FUSE).args(arguments).current_dir(&drive).output().await?;
        ensure!(output.status.success(), "{output:?}");
        let written = files_under(drive.path())?;
        machine.cut(0.0, 0)?;
        ensure!(files_under(drive.path())? == written, "the power took some of the work of {}", arguments[0]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_the_power_cuts_off_is_whole_or_marked() -> Result<()> {
    let (cluster, backups) = (start(1, 0).await?, tempfile::tempdir()?);
    let (folder, backup) = (cluster.folder("core-1"), backups.path().join("monday"));
    cluster.stop("core-1").await?;
    ensure!(
        cluster
            .program()
            .arg("backup")
            .arg("--dir")
            .arg(&folder)
            .arg("--to")
            .arg(&backup)
            .output()
            .await?
            .status
            .success()
    );
    let (machine, data) = (Machine::new(&folder)?, folder.join("data"));
    let whole = files_under(&data)?;
    for seed in 0.. {
        cluster.wipe("core-1")?;
        fs::create_dir(&data)?;
        machine.settle()?;
        let mut restore = machine.program(("/data", seed / 4 + 1));
        let is_done = restore
            .arg("restore")
            .arg("--dir")
            .arg(&folder)
            .arg("--from")
            .arg(&backup)
            .output()
            .await?
            .status
            .success();
        machine.cut(if is_done { 0.0 } else { 0.5 }, seed as u64)?;
        let (found, is_marked) = (files_under(&data)?, data.join("restoring").exists());
        ensure!(found == whole || (!is_done && (is_marked || found.is_empty())), "seed {seed} left a part");
        if is_done {
            break;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nightly_backup_that_the_power_cuts_off_leaves_a_whole_one_and_the_next_goes_on() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let (machine, out) = (Machine::new(drive.path())?, cluster.folder("day.csv"));
    let [cell, shelf, file] =
        [cluster.folder("core-1"), drive.path().join("shelf"), out.clone()].map(|path| path.display().to_string());
    let backup = ["backup", "--dir", &cell, "--to", &shelf, "--keep", "1"];
    let mut saved_day = None;
    for day in 0.. {
        cluster.run("core-1", format!("SET day day-{day}-")).await?;
        // The first is cut off too, and the second is not.
        let fuse = if day == 1 { NO_FUSE } else { ("/shelf", day + 3) };
        let is_done = machine.program(fuse).args(backup).output().await?.status.success();
        machine.cut(0.5, day as u64)?;
        saved_day = if is_done { Some(day) } else { saved_day };
        if let Some(saved_day) = saved_day {
            _ = fs::remove_file(&out);
            crate::output_of(&["export", &file, "--backup", &shelf]).await?;
            let rows = fs::read_to_string(&out)?;
            ensure!((saved_day..=day).any(|day| rows.contains(&format!("day-{day}-"))), "day {day}: {rows}");
        }
        if is_done && day > 1 {
            ensure!(day > 5, "hardly any was cut off");
            break;
        }
    }
    Ok(())
}
