//! Makes the drill one of an upgrade, on a fleet of two programs.
//!
//! The depots roll while the field cells are dark, and those return on the old program. After the merge one depot goes back and
//! forth. The upgrade is then finished without the last field cell, which must work as a dark one until it is upgraded too.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::time::sleep;

use super::Drill;
use crate::load::Tally;

/// How long the load runs before and after each step.
const LOAD_TIME: Duration = Duration::from_millis(500);

impl Drill {
    /// Returns the tallies of the load meanwhile.
    pub(super) async fn roll_depots(&self, next: &Path) -> Result<Vec<Tally>> {
        self.announce("Upgrading the core cells one at a time, under load");
        let mut tallies = Vec::new();
        for depot in self.cells.cores() {
            tallies.extend(self.replace(depot, Some(next), |cell| !self.options.dark_cells().contains(cell)).await?);
        }
        self.expect_unfinished(self.cells.fields.clone()).await?;
        Ok(tallies)
    }

    pub(super) async fn finish_upgrade(&self, next: &Path) -> Result<Vec<Tally>> {
        let (cluster, fields) = (&self.cells.cluster, self.cells.fields.clone());
        let (depot, straggler) = (fields.start - 1, fields.end - 1);
        cluster.wait_until_caught_up().await?;
        self.announce("One core cell goes back to the old program, and all field cells but one are upgraded");
        let mut tallies = Vec::from(self.replace(depot, None, |_| true).await?);
        for field in fields.start..straggler {
            tallies.extend(self.replace(field, Some(next), |_| true).await?);
        }
        self.expect_unfinished([depot, straggler]).await?;
        tallies.extend(self.replace(depot, Some(next), |_| true).await?);

        self.announce("Finishing the upgrade without the last field cell, and then upgrading that");
        let load = self.start_foreground(self.cells());
        cluster.run(self.cells.name(0), "MESH UPGRADE FINISH FORCE").await?;
        cluster.wait_for("the last field cell to show as outdated", || self.check_state(straggler, "outdated")).await?;
        sleep(LOAD_TIME).await;
        tallies.extend(self.finish(load).await?);
        tallies.extend(self.replace(straggler, Some(next), |_| true).await?);
        Ok(tallies)
    }

    /// Restarts a cell on the next program or else the first, while the others that are linked may refuse nothing.
    async fn replace(&self, cell: u16, next: Option<&Path>, is_linked: impl Fn(&u16) -> bool) -> Result<[Tally; 2]> {
        let (cluster, name) = (&self.cells.cluster, self.cells.name(cell));
        let load = self.start_foreground(self.cells().filter(|other| *other != cell).filter(is_linked));
        sleep(LOAD_TIME).await;
        let status = cluster.stop(name).await?;
        ensure!(status.success(), "{name} ended with {status}");
        next.map_or_else(|| cluster.spawn(name), |next| cluster.spawn_through(name, Command::new(next)))?;
        cluster.wait_for(&format!("{name} to catch up"), || self.cells.check_ready(cell, false)).await?;
        sleep(LOAD_TIME).await;
        Ok(self.finish(load).await?.map(|mut tally| {
            if tally.refusals.count > 0 {
                self.announce(&format!("{} requests were refused while {name} restarted", tally.refusals.count));
            }
            tally.forbidden_refusals.absorb(std::mem::take(&mut tally.refusals));
            tally
        }))
    }

    /// Two programs with one protocol have nothing to finish, so they fail here.
    async fn expect_unfinished(&self, old: impl IntoIterator<Item = u16>) -> Result<()> {
        let reply = self.cells.connect(0).await?.show("MESH UPGRADE FINISH").await?;
        let is_named = |cell: &u16| reply.split([' ', ';']).any(|word| word == self.cells.name(*cell));
        ensure!(self.cells().filter(is_named).eq(old), "MESH UPGRADE FINISH does not name just the old cells: {reply}");
        Ok(())
    }

    async fn check_state(&self, cell: u16, state: &str) -> Result<()> {
        let fleet: Vec<Value> = serde_json::from_str(&self.cells.cluster.run(self.cells.name(0), "MESH FLEET").await?)?;
        let row = fleet.iter().find(|row| row["name"] == self.cells.name(cell)).context("it is not listed")?;
        ensure!(row["state"] == state, "{row}");
        Ok(())
    }
}
