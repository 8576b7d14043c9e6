//! Acts on the links and the cells: through the relay and the harness, or on other hosts through the user's commands.

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cut, Tier, Traffic};
use futures_util::future::try_join_all;

use super::Drill;

/// Runs a shell command that acts on cells on other hosts.
pub async fn run_hook(command: &str) -> Result<()> {
    let status = tokio::process::Command::new("sh").args(["-c", command]).stdout(std::io::stderr()).status().await;
    let status = status.with_context(|| format!("cannot run `{command}`"))?;
    ensure!(status.success(), "`{command}` ended with {status}");
    Ok(())
}

impl Drill {
    pub(super) async fn cap_links(&self) -> Result<()> {
        self.cells
            .cluster
            .names_in(Tier::Field)
            .iter()
            .for_each(|cell| self.cells.cluster.relay.shape(cell, self.options.link()));
        if let Some(command) = &self.options.cap {
            run_hook(command).await?;
        }
        Ok(())
    }

    /// Restarts every cell, since after days no memory has the changes. Waits until all serve, and the linked ones agree.
    pub(super) async fn restart_cells(&self) -> Result<()> {
        match &self.options.restart {
            Some(command) => run_hook(command).await?,
            None if self.options.hosts.is_empty() => {
                self.cells.restart(&self.cells().collect::<Vec<_>>()).await?;
            }
            None => {}
        }
        let is_ready = |cell| self.cells.check_ready(cell, self.options.dark_cells().contains(&cell));
        self.cells
            .cluster
            .wait_for("the cells to serve again", || try_join_all(self.cells().map(is_ready)))
            .await
            .map(drop)
    }

    pub(super) async fn cut_links(&self) -> Result<()> {
        match &self.options.cut {
            Some(command) => run_hook(command).await?,
            None => self.dark_names().iter().for_each(|cell| self.cells.cluster.relay.isolate(cell, Cut::BlackHole)),
        }
        Ok(())
    }

    /// Returns the time of the return, on the oracle's clock.
    pub(super) async fn restore_links(&self) -> Result<u64> {
        if let Some(command) = &self.options.restore {
            run_hook(command).await?;
        }
        let return_ns = self.oracle.note_return();
        self.cells.cluster.relay.heal();
        Ok(return_ns)
    }

    /// What each dark cell's link has carried. With no relay to count it, the cell's own count must do.
    pub(super) async fn traffic(&self) -> Result<Vec<Traffic>> {
        try_join_all(self.dark_names().iter().map(async |cell| {
            if self.options.hosts.is_empty() {
                return Ok(self.cells.cluster.relay.traffic(cell));
            }
            let status = self.cells.cluster.connect(cell).await?.status().await?;
            Ok(Traffic { sent_bytes: status.link_bytes_sent, received_bytes: status.link_bytes_received })
        }))
        .await
    }
}
