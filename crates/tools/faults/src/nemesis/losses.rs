//! Rounds in which one cell goes for good or comes back on an old disk, and nothing else fails.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cut, Shape, command};
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::ballast::Ballast;
use super::{Fault, Nemesis, START_GRACE};
use crate::history::Time;

const DRAINED_LINK: Shape = Shape { bytes_per_second: Some(250e3), round_trip: Duration::from_millis(60) };
/// The ballast alone takes that link a minute, and the load shares it.
const DRAIN_PATIENCE: Duration = Duration::from_mins(8);
/// Enough keys for the ballast to be among those that one cell keeps.
const CANDIDATE_KEYS: usize = 8000;

impl Nemesis<'_> {
    /// A core cell dies a quarter into the round. Its peers hear a reset, or nothing, as when it loses power.
    pub(super) async fn kill_home(&self, end: Time) -> Result<()> {
        let (suite, relay) = (self.suite, &self.cluster.relay);
        sleep(suite.options.round / 4).await;
        let (cell, cut) = (self.any_core(), self.pick(&[Cut::Reset, Cut::BlackHole]));
        let name = self.name(cell);
        self.announce(Fault::DeadHome, &format!("{name} ({cut:?})"));
        relay.isolate(name, cut);
        let died = self.note_stop(cell);
        self.cluster.kill(name).await?;
        sleep(end.saturating_sub(suite.now())).await;
        suite.conditions.lock().dead_homes.push((cell, died..suite.now()));
        relay.rejoin(name);
        self.cluster.serve(name).await?;
        self.note_outage(cell, died);
        Ok(())
    }

    /// A cell is backed up, takes writes, and is restored where it reaches nobody. Its clients repeat their tokens.
    pub(super) async fn restore_in_the_dark(&self, start: Time) -> Result<()> {
        let (suite, relay) = (self.suite, &self.cluster.relay);
        let cell = self.pick(&[self.any_field(), self.any_field(), self.any_core()]);
        let (name, cut) = (self.name(cell), self.pick(&[Cut::Reset, Cut::Stall, Cut::BlackHole]));
        let backup = self.cluster.file_path().with_file_name(format!("backup-{}", start.as_millis()));
        self.run_on(cell, "backup", "--to", &backup).await?;
        sleep(suite.options.round / 4).await;
        self.announce(Fault::DarkRestore, &format!("{name} ({cut:?})"));
        relay.isolate(name, cut);
        let stopped = self.note_stop(cell);
        self.cluster.kill(name).await?;
        self.cluster.wipe(name)?;
        self.run_on(cell, "restore", "--from", &backup).await?;
        self.cluster.serve(name).await?;
        self.note_lost_disk(cell, start..suite.now());
        self.note_outage(cell, stopped);
        suite.conditions.lock().outages.push((cell, start..stopped));
        // By now it serves, unless it is a core cell, whose repeats mostly find no home.
        sleep(START_GRACE / 2).await;
        if !suite.cells[cell].holds.is_empty() {
            suite.repeat_held_tokens(cell).await?;
        }
        relay.rejoin(name);
        suite.log(format_args!("end of DarkRestore {name}"));
        Ok(std::fs::remove_dir_all(backup)?)
    }

    /// Follows the runbook for removing a core cell that has a backlog on a slow link, and then destroys its disk, which
    /// excuses no loss. It joins again empty, for the rounds to come.
    pub(super) async fn remove_core_cell(&self) -> Result<()> {
        let (suite, cluster, cell) = (self.suite, self.cluster, self.any_core());
        let (name, other) = (self.name(cell), (cell + 1) % usize::from(suite.options.core));
        // An earlier drain would leave too few cells for the copies.
        cluster.change_map(name, command!["MESH", "ADMIT", self.name(usize::from(suite.options.core) - 1)]).await?;
        let keys = (0..CANDIDATE_KEYS).map(|number| format!("faults:ballast:{number}")).collect_vec();
        let locations = suite.connect(cell).await?.locate_all(&keys).await?;
        let kept = keys.into_iter().zip(locations).filter(|(_, at)| at.replicas.iter().any(|home| home == name));
        self.announce(Fault::Removal, name);
        let began = suite.now();
        cluster.relay.shape(name, DRAINED_LINK);
        let ballast = Ballast::write(suite, cell, kept.map(|(key, _)| key)).await?;
        suite.log(format_args!("draining {name}"));
        self.operate(other, &["drain", name, "--wait"]).await?;
        let stopped = self.note_stop(cell);
        suite.conditions.lock().note_backlog(began, began..stopped);
        suite.log(format_args!("stopping and retiring {name}"));
        cluster.stop(name).await?;
        self.operate(other, &["retire", name]).await?;
        cluster.wipe(name)?;
        ballast.read_all(suite, other).await?;
        cluster.relay.shape(name, Shape::default());
        cluster.change_map(self.name(other), command!["MESH", "ADMIT", name]).await?;
        cluster.serve(name).await?;
        suite.conditions.lock().new_disks.push((cell, stopped..Time::MAX));
        self.note_outage(cell, stopped);
        Ok(())
    }

    async fn operate(&self, cell: usize, arguments: &[&str]) -> Result<()> {
        let (address, mut command) = (self.cluster.address(self.name(cell))?, self.cluster.program());
        command.args(arguments).args([format!("--host={}", address.ip()), format!("--port={}", address.port())]);
        let output = timeout(DRAIN_PATIENCE, command.kill_on_drop(true).output()).await;
        let output = output.with_context(|| format!("{arguments:?} did not end"))??;
        ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
