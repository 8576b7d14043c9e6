//! Cuts, restores and counts the dark cells' links: through the relay, or on other hosts through the user's commands.

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cut, Traffic};
use futures_util::future::try_join_all;

use super::Drill;

async fn run_hook(command: &str) -> Result<()> {
    let status = tokio::process::Command::new("sh").args(["-c", command]).stdout(std::io::stderr()).status().await;
    let status = status.with_context(|| format!("cannot run `{command}`"))?;
    ensure!(status.success(), "`{command}` ended with {status}");
    Ok(())
}

impl Drill {
    pub(super) async fn cut_links(&self) -> Result<()> {
        match &self.options.cut {
            Some(command) => run_hook(command).await?,
            None => self.dark_names().iter().for_each(|cell| self.cluster.relay.isolate(cell, Cut::BlackHole)),
        }
        Ok(())
    }

    /// Returns the time of the return, on the oracle's clock.
    pub(super) async fn restore_links(&self) -> Result<u64> {
        if let Some(command) = &self.options.restore {
            run_hook(command).await?;
        }
        let return_ns = self.oracle.note_return();
        self.cluster.relay.heal();
        Ok(return_ns)
    }

    /// What each dark cell's link has carried. With no relay to count it, the cell's own count must do.
    pub(super) async fn traffic(&self) -> Result<Vec<Traffic>> {
        try_join_all(self.dark_names().iter().map(async |cell| {
            if self.options.hosts.is_empty() {
                return Ok(self.cluster.relay.traffic(cell));
            }
            let status = self.cluster.connect(cell).await?.status().await?;
            Ok(Traffic { sent_bytes: status.link_bytes_sent, received_bytes: status.link_bytes_received })
        }))
        .await
    }
}
