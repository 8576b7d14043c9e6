//! The work during which a call fails. In each, the victim has the only copy of some keys.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{ClusterPlan, Cut, PATIENCE, command};
use tokio::process::Command;
use tokio::time::timeout;

use super::rig::{FALSE_ALARM, Fault, Rig};
use crate::plan;

const DEPOT: &str = "core-1";
const SHIP: &str = "field-1";
const CRATES: &str = "{crates}";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scene {
    /// A depot takes the only copy of a slot.
    Fill,
    /// A depot gives it away, and drops it.
    HandOver,
    /// A depot takes a ship's large backlog.
    Stowing,
    /// A depot takes one value that crosses in pieces.
    LargeValue,
    /// A dark ship flushes so often that its store compacts.
    Compaction,
    /// A dark ship salvages a store in which nothing is damaged.
    Salvage,
    /// A dark ship takes writes, flushes them and frees its log.
    Flush,
    /// A dark ship is backed up for the second time.
    Backup,
    /// A dark ship replays its log, and is stopped.
    Start,
    /// The map changes, with so many voters.
    Voting(usize),
}

impl Scene {
    pub const ALL: [Self; 11] = [
        Self::Fill,
        Self::HandOver,
        Self::Stowing,
        Self::LargeValue,
        Self::Compaction,
        Self::Salvage,
        Self::Flush,
        Self::Backup,
        Self::Start,
        Self::Voting(1),
        Self::Voting(3),
    ];

    pub async fn set_up(self, fault: Fault) -> Result<Rig> {
        let (plan, victim) = match self {
            Self::Fill | Self::HandOver => (plan(2, 0), DEPOT),
            Self::Stowing | Self::LargeValue => (plan(1, 1), DEPOT),
            Self::Compaction | Self::Salvage | Self::Flush | Self::Backup | Self::Start => (plan(1, 1), SHIP),
            Self::Voting(count) => (plan(count, 0), DEPOT),
        };
        Rig::start(ClusterPlan { copies: Some(1), test_logs: None, ..plan }, victim, fault).await
    }

    /// Returns whether the fault came.
    pub async fn play(self, rig: &mut Rig) -> Result<bool> {
        let has_fired = match self {
            Self::Fill => move_crates(rig, "core-2", DEPOT).await,
            Self::HandOver => move_crates(rig, DEPOT, "core-2").await,
            Self::Stowing => take_backlog(rig, 600, 20_000).await,
            Self::LargeValue => take_backlog(rig, 1, 6_000_000).await,
            Self::Compaction => compact(rig).await,
            Self::Salvage => start(rig, true).await,
            Self::Flush => flush(rig).await,
            Self::Backup => back_up(rig).await,
            Self::Start => start(rig, false).await,
            Self::Voting(_) => vote(rig).await,
        }?;
        rig.check(rig.victim, "").await?;
        rig.stop().await?;
        rig.resume().await?;
        rig.check(rig.victim, "").await.context("after one more restart")?;
        rig.cluster.relay.heal();
        for cell in rig.cluster.names().iter().filter(|cell| *cell != rig.victim) {
            rig.check(cell, "").await?;
        }
        Ok(has_fired)
    }
}

/// Leaves the victim with small and large values in its store, and more in its log. A ship goes dark first.
async fn write_old_keys(rig: &mut Rig) -> Result<()> {
    if rig.cluster.names().iter().any(|cell| cell == SHIP) {
        rig.cluster.relay.isolate(SHIP, Cut::Reset);
    }
    for is_stored in [true, false] {
        rig.write(rig.victim, "small", 200, 100).await?;
        rig.write(rig.victim, "large", if is_stored { 100 } else { 0 }, 8000).await?;
        if is_stored {
            ensure!(back_up_to(rig, &rig.cluster.folder(rig.victim).join("backups")).await?, "a backup failed");
        }
    }
    Ok(())
}

/// Returns whether that succeeded. It flushes the store.
async fn back_up_to(rig: &Rig, folder: &Path) -> Result<bool> {
    let mut command = Command::from(rig.program());
    command.kill_on_drop(true).args(["backup", "--dir"]).arg(rig.cluster.folder(rig.victim)).arg("--to").arg(folder);
    Ok(timeout(PATIENCE, command.output()).await.context("the backup hangs")??.status.success())
}

async fn recover(rig: &mut Rig) -> Result<bool> {
    let has_fired = rig.get_past_fault().await?;
    rig.resume().await?;
    // A cell can say that it is well while its store takes nothing.
    let flushed = rig.cluster.folder("flushed");
    let flush = || async { back_up_to(rig, &flushed).await?.then_some(()).context("the backup failed") };
    rig.cluster.wait_for("the store to be flushed", flush).await?;
    Ok(has_fired)
}

async fn move_crates(rig: &mut Rig, from: &str, to: &str) -> Result<bool> {
    let slot = rig.cluster.slot_of(DEPOT, CRATES).await?;
    if slot.homes == [to] {
        rig.cluster.move_slot(DEPOT, slot.id, to, from).await?;
        rig.cluster.wait_until_caught_up().await?;
    }
    rig.write(from, CRATES, 300, 20_000).await?;
    rig.cluster.stop(from).await?;
    rig.cluster.spawn_through(from, rig.program())?;
    rig.cluster.wait_until_caught_up().await?;
    write_old_keys(rig).await?;
    rig.arm()?;
    let has_moved = async |rig: &Rig| {
        let now = rig.cluster.slot_of("core-2", CRATES).await?;
        if now.homes == [from] && !now.moving {
            rig.cluster.run("core-2", command!["MESH", "MOVE", slot.id, from, to]).await?;
        }
        ensure!(now.homes == [to] && !now.moving, "the slot is {now:?}");
        Ok(())
    };
    rig.wait_for("the move", async || has_moved(rig).await).await?;
    let has_fired = recover(rig).await?;
    rig.cluster.wait_for("the move", || has_moved(rig)).await?;
    Ok(has_fired)
}

async fn take_backlog(rig: &mut Rig, count: usize, size_bytes: usize) -> Result<bool> {
    write_old_keys(rig).await?;
    rig.write(SHIP, CRATES, count, size_bytes).await?;
    rig.cluster.stop(SHIP).await?;
    rig.cluster.spawn_through(SHIP, rig.program())?;
    rig.arm()?;
    rig.cluster.relay.heal();
    let is_sent = async || {
        ensure!(rig.cluster.connect(SHIP).await?.status().await?.caught_up, "the ship is behind");
        Ok(())
    };
    rig.wait_for("the backlog", is_sent).await?;
    recover(rig).await
}

async fn flush(rig: &mut Rig) -> Result<bool> {
    write_old_keys(rig).await?;
    rig.arm()?;
    for size_bytes in [100, 20_000, 100_000] {
        rig.write(SHIP, CRATES, 20, size_bytes).await?;
    }
    let has_spares = async || {
        let calls = rig.calls()?;
        let later = calls.rsplit_once("sync data/store/MANIFEST").map(|(_, later)| later);
        ensure!(later.is_some_and(|calls| calls.contains("sync data/store/spares")), "there are no new spares");
        Ok(())
    };
    rig.wait_for("the flush", has_spares).await?;
    rig.write(SHIP, CRATES, 20, 100).await?;
    recover(rig).await
}

async fn compact(rig: &mut Rig) -> Result<bool> {
    write_old_keys(rig).await?;
    rig.arm()?;
    for _ in 0..6 {
        rig.write(SHIP, "again", 20, 2000).await?;
        if !back_up_to(rig, &rig.cluster.folder("flushed")).await? {
            break;
        }
    }
    recover(rig).await
}

async fn back_up(rig: &mut Rig) -> Result<bool> {
    write_old_keys(rig).await?;
    rig.write(SHIP, CRATES, 20, 20_000).await?;
    let backups = rig.cluster.folder(SHIP).join("backups");
    rig.arm()?;
    let is_done = back_up_to(rig, &backups).await?;
    let has_fired = recover(rig).await?;
    rig.check_backup(&backups, if is_done { "" } else { "large" }).await?;
    ensure!(back_up_to(rig, &backups).await?, "the next backup failed");
    rig.check_backup(&backups, "").await.context("in the next backup")?;
    Ok(has_fired)
}

async fn start(rig: &mut Rig, salvages: bool) -> Result<bool> {
    write_old_keys(rig).await?;
    rig.write(SHIP, CRATES, 20, 20_000).await?;
    rig.cluster.kill(SHIP).await?;
    if salvages {
        fs::write(rig.cluster.folder(SHIP).join("data/store.is-damaged"), FALSE_ALARM)?;
    }
    rig.arm()?;
    // With its input at an end, it stops as soon as it has started. It may as well fail to start.
    let mut command = Command::from(rig.program());
    command.args(["serve", "--threads=2", "--stop-with-stdin", "--dir"]).arg(rig.cluster.folder(SHIP));
    let ended = timeout(PATIENCE, command.stdin(Stdio::null()).kill_on_drop(true).output()).await;
    let ended = ended.context("it neither stops nor fails")??;
    ensure!(ended.status.success() || (ended.status.code() == Some(1) && rig.has_fired()), "{ended:?}");
    recover(rig).await
}

async fn vote(rig: &mut Rig) -> Result<bool> {
    write_old_keys(rig).await?;
    let slots = rig.cluster.connect(DEPOT).await?.slots().await?;
    let splits = slots.iter().map(|slot| {
        let border = format!("{:016x}", u64::from_str_radix(&slot.start, 16).expect("it is hexadecimal") + (1 << 50));
        (command!["MESH", "SPLIT", slot.id, &border], border)
    });
    rig.arm()?;
    let mut borders = Vec::new();
    for (split, border) in splits.take(2).take_while(|_| !rig.has_fired()) {
        borders.extend(rig.cluster.run(DEPOT, split).await.is_ok().then_some(border));
    }
    let has_fired = recover(rig).await?;
    let has_all = || async {
        rig.cluster.run(DEPOT, "MESH PRIORITY {crates} 5").await?;
        for cell in rig.cluster.names() {
            let slots = rig.cluster.connect(&cell).await?.slots().await?;
            ensure!(
                borders.iter().all(|border| slots.iter().any(|slot| slot.start == *border)),
                "{cell} lacks a split"
            );
        }
        Ok(())
    };
    rig.cluster.wait_for("the map to have each acknowledged change, and to take another", has_all).await?;
    Ok(has_fired)
}
