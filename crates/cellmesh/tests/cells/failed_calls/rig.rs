//! Cells of which one has a disk that fails one call, and the record of what they have acknowledged.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, PATIENCE, Reply, ReplyExt, command, render};
use rustix::io::Errno;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::data::noise;
use crate::{PROGRAM, output_of, shims};

/// The cause that a test gives for a salvage.
pub const FALSE_ALARM: &str = "a false alarm";
/// How long a disk has no room.
const MOMENT: Duration = Duration::from_millis(700);

/// How a call fails, and what the operator does then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// `EIO`, and a clean stop.
    BrokenAndStopped,
    /// `EIO`, and a kill.
    BrokenAndKilled,
    /// `ENOSPC` for that call alone, and nothing.
    FullOnce,
    /// `ENOSPC` for a moment, and nothing.
    Full,
    /// `ENOSPC` until after a clean stop.
    FullAndStopped,
    /// `ENOSPC` until after a kill.
    FullAndKilled,
}

impl Failure {
    pub const ALL: [Self; 6] = [
        Self::BrokenAndStopped,
        Self::BrokenAndKilled,
        Self::FullOnce,
        Self::Full,
        Self::FullAndStopped,
        Self::FullAndKilled,
    ];
}

/// See `shim.c`.
#[derive(Clone, Debug)]
pub struct Fault {
    pub site: String,
    pub nth: usize,
    pub failure: Failure,
}

/// A value that was sent. Its key has the value's noise in a field, and a number beside it that one increment has made.
struct Written {
    seed: usize,
    size_bytes: usize,
    is_saved: Option<bool>,
}

pub struct Rig {
    pub cluster: Cluster,
    /// The cell with the fault.
    pub victim: &'static str,
    fault: Fault,
    shim: PathBuf,
    scratch: TempDir,
    written: BTreeMap<String, Written>,
}

impl Rig {
    pub async fn start(plan: ClusterPlan, victim: &'static str, fault: Fault) -> Result<Self> {
        let (cluster, scratch) = (Cluster::provision(plan).await?, tempfile::tempdir()?);
        let shim = shims::compile(include_str!("shim.c"), scratch.path())?;
        let rig = Self { cluster, victim, fault, shim, scratch, written: BTreeMap::new() };
        for cell in rig.cluster.names() {
            rig.cluster.spawn_through(&cell, rig.program())?;
        }
        rig.cluster.wait_until_caught_up().await?;
        rig.cluster.change_map("core-1", "MESH BALANCE OFF").await?;
        Ok(rig)
    }

    /// The program, with the fault in the victim's folder.
    pub fn program(&self) -> Command {
        let (Fault { site, nth, failure }, mut command) = (&self.fault, Command::new(PROGRAM));
        let (error, lasts) = match failure {
            Failure::BrokenAndStopped | Failure::BrokenAndKilled => (Errno::IO, "0"),
            Failure::FullOnce => (Errno::NOSPC, "0"),
            Failure::Full | Failure::FullAndStopped | Failure::FullAndKilled => (Errno::NOSPC, "1"),
        };
        let root = self.cluster.folder(self.victim).canonicalize().expect("it is provisioned");
        command.env("LD_PRELOAD", &self.shim).env("ROOT", root).env("SITE", site).env("NTH", nth.to_string());
        command.env("ERROR", error.raw_os_error().to_string()).env("LASTS", lasts);
        command.envs(["ARMED", "FIRED", "COUNT", "CALLS"].map(|name| (name, self.file(name))));
        command
    }

    fn file(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn arm(&self) -> Result<()> {
        Ok(fs::write(self.file("ARMED"), "")?)
    }

    pub fn has_fired(&self) -> bool {
        self.file("FIRED").exists()
    }

    /// The calls that were made while it was armed, one to a line.
    pub fn calls(&self) -> Result<String> {
        Ok(fs::read_to_string(self.file("CALLS"))?)
    }

    /// Waits until some work is done, or the fault has come.
    pub async fn wait_for(&self, what: &str, attempt: impl AsyncFn() -> Result<()>) -> Result<()> {
        self.cluster.wait_for(what, || async { if self.has_fired() { Ok(()) } else { attempt().await } }).await
    }

    /// Ends the fault as its failure says. Returns whether it had come.
    pub async fn get_past_fault(&self) -> Result<bool> {
        if fs::remove_file(self.file("ARMED")).is_ok() {
            return Ok(false);
        }
        match self.fault.failure {
            _ if self.cluster.process_id(self.victim).is_none() => {}
            Failure::BrokenAndStopped | Failure::FullAndStopped => self.stop().await?,
            Failure::BrokenAndKilled | Failure::FullAndKilled => self.cluster.kill(self.victim).await?,
            Failure::FullOnce | Failure::Full => sleep(MOMENT).await,
        }
        fs::remove_file(self.file("FIRED"))?;
        Ok(true)
    }

    pub async fn stop(&self) -> Result<()> {
        timeout(PATIENCE, self.cluster.stop(self.victim)).await.context("SIGTERM does not end it")?.map(drop)
    }

    /// Starts the victim unless it runs, and waits until it takes writes.
    pub async fn resume(&mut self) -> Result<()> {
        if self.cluster.process_id(self.victim).is_none() {
            self.cluster.spawn_through(self.victim, self.program())?;
        }
        let is_writable = || async {
            let status = self.status(self.victim).await?;
            ensure!(status["writable"] == true, "{}", status["disk"]);
            self.cluster.run(self.victim, "SET {crates}probe 1").await
        };
        self.cluster.wait_for("the disk to take writes", is_writable).await.map(drop)
    }

    async fn status(&self, cell: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.cluster.run(cell, "MESH STATUS").await?)?)
    }

    /// Writes new keys that begin with this prefix. Until the fault comes, those that are refused are sent again.
    pub async fn write(&mut self, cell: &str, prefix: &str, count: usize, size_bytes: usize) -> Result<()> {
        let mut keys =
            Vec::from_iter((self.written.len()..).take(count).map(|seed| (format!("{prefix}:{seed}"), seed)));
        let send_all = async {
            while !keys.is_empty() {
                self.send(cell, &keys, size_bytes).await?;
                keys.retain(|(key, _)| self.written[key].is_saved == Some(false) && !self.has_fired());
            }
            Ok(())
        };
        timeout(PATIENCE, send_all).await.context("writes are refused with no fault")?
    }

    async fn send(&mut self, cell: &str, keys: &[(String, usize)], size_bytes: usize) -> Result<()> {
        let transaction = |(key, seed): &(String, usize)| {
            let set = command!["HSET", key, "noise", noise(*seed, size_bytes)];
            [command!["MULTI"], set, command!["HINCRBY", key, "count", 1], command!["EXEC"]]
        };
        let commands = Vec::from_iter(keys.iter().flat_map(transaction));
        let replies = match async { self.cluster.connect(cell).await?.pipeline(&commands).await }.await {
            // The cell may be starting itself again.
            Err(_) if self.has_fired() => Vec::new(),
            replies => replies?,
        };
        let mut replies = replies.into_iter().skip(3).step_by(4);
        for (key, seed) in keys.iter().cloned() {
            let is_saved = match replies.next().as_ref().map(|reply| (reply.error_code(), reply)) {
                Some((None, _)) => Some(true),
                None | Some((Some("UNCERTAIN"), _)) => None,
                Some(_) => Some(false),
            };
            self.written.insert(key, Written { seed, size_bytes, is_saved });
        }
        Ok(())
    }

    /// Fails unless the newest backup in a folder has each saved value whose key has this prefix.
    pub async fn check_backup(&self, folder: &Path, prefix: &str) -> Result<()> {
        let file = self.file("backup.jsonl");
        output_of(&["export", &file.to_string_lossy(), "--backup", &folder.to_string_lossy()]).await?;
        let rows = fs::read_to_string(file)?;
        for (key, it) in self.written.iter().filter(|(key, it)| key.starts_with(prefix) && it.is_saved == Some(true)) {
            ensure!(rows.contains(&noise(it.seed, it.size_bytes)), "the backup lacks {key}");
        }
        Ok(())
    }

    /// Waits until a cell gives each key with this prefix as its reply said. It must report no damage.
    pub async fn check(&self, cell: &str, prefix: &str) -> Result<()> {
        let written = || self.written.iter().filter(|(key, _)| key.starts_with(prefix));
        let reads = Vec::from_iter(written().map(|(key, _)| command!["HMGET", key, "noise", "count"]));
        let has_all = || async {
            for ((key, it), reply) in written().zip(self.cluster.connect(cell).await?.pipeline(&reads).await?) {
                let whole = Reply::Array([noise(it.seed, it.size_bytes), "1".into()].map(Reply::bulk).into());
                let absent = Reply::Array(vec![Reply::Null; 2]);
                let is_due =
                    (reply == whole && it.is_saved != Some(false)) || (reply == absent && it.is_saved != Some(true));
                ensure!(is_due, "{key} is {:.200} at {cell}, and was saved: {:?}", render(&reply), it.is_saved);
            }
            self.status(cell).await
        };
        let status = self.cluster.wait_for("every key", has_all).await?;
        ensure!(status["damaged_spans"] == 0 && status["lost_disks"] == json!([]), "a loss is reported: {status}");
        let log = self.cluster.log(cell)?;
        let is_damage = |line: &&str| ["damage took", "is damaged"].iter().any(|words| line.contains(words));
        log.lines()
            .filter(|line| !line.contains(FALSE_ALARM))
            .find(is_damage)
            .map_or(Ok(()), |line| bail!("sound data was taken for damaged: {line}"))
    }
}
