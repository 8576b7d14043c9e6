//! Rounds in which a core cell stops cleanly or is slow, and the other cells' clients must not notice.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::{Fault, Nemesis};
use crate::history::Time;

/// The slow cell stands still for this long, and then runs for this long. No one pause makes it count as silent.
const STOPPED: Duration = Duration::from_millis(400);
const RUNNING: Duration = Duration::from_millis(50);

impl Nemesis<'_> {
    /// Restarts core cells one at a time, as in an upgrade.
    pub(super) async fn restart_in_turn(&self, end: Time) -> Result<()> {
        self.wait_for_calm().await?;
        loop {
            let (cell, began) = (self.any_core(), self.suite.now());
            self.bounce(Fault::RollingRestart, &[cell]).await?;
            self.cluster.wait_until_caught_up().await?;
            self.suite.conditions.lock().avoided_homes.push((cell, began..self.suite.now()));
            if self.suite.now() >= end {
                return Ok(());
            }
        }
    }

    /// Gives one core cell a ninth of its processor time.
    pub(super) async fn slow_home(&self, end: Time) -> Result<()> {
        self.wait_for_calm().await?;
        let cell = self.any_core();
        self.announce(Fault::SlowHome, self.name(cell));
        let began = self.note_stop(cell);
        while self.suite.now() < end {
            self.cluster.pause(self.name(cell))?;
            sleep(STOPPED).await;
            self.cluster.resume(self.name(cell))?;
            sleep(RUNNING).await;
        }
        self.note_running(cell);
        self.suite.conditions.lock().avoided_homes.push((cell, began..self.suite.now()));
        Ok(())
    }

    async fn wait_for_calm(&self) -> Result<()> {
        sleep(self.suite.options.round / 4).await;
        self.cluster.wait_until_caught_up().await
    }
}
