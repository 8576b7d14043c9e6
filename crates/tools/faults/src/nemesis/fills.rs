//! A round in which a large tag moves to a slow home, which is filled, while another of its homes lags.
//!
//! Sessions wait at the lagging home, which then asks the new one for their keys in the midst of its fill.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cut, Shape, Tier, command};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::ballast::Ballast;
use super::seeded::Seeded;
use super::{Fault, Nemesis};
use crate::keys::Tag;

const LAGGING_LINK: Shape = Shape { bytes_per_second: Some(12_500.0), round_trip: Duration::ZERO };
/// A home lags for this long before a move, and for this long at most during it.
const LEAD: Duration = Duration::from_secs(4);
const LAG_MAX: Duration = Duration::from_secs(12);
/// Each is 20 MB, so a core cell gets more than the memory that it has by default.
const BALLASTS: usize = 6;
const TAG_POSITIONS: u64 = 1 << 24;
/// It holds its key for about half a second.
const SLOW_SCRIPT: &str = "redis.call('GET', KEYS[1]) for n = 1, 100000000 do end";
/// A cell's keys share so many locks, by their positions. A fill takes those in order, so the first ones hold it up longest.
const KEY_LOCKS: u64 = 1024;
const FIRST_KEY_LOCKS: u64 = 64;

impl Nemesis<'_> {
    /// Stores the data for such rounds, if the run has any. The tag's comes first, since a fill needs it to be flushed.
    pub async fn outgrow_memory(&self) -> Result<()> {
        for index in (0..BALLASTS).filter(|_| self.can_cause(Fault::LaggingFill)) {
            let tag = if index == 0 { Tag::Stock.to_string() } else { String::new() };
            let keys = (0..).map(|number| format!("{tag}:faults:stored:{index}:{number}"));
            let ballast = Ballast::write(self.suite, 0, keys).await?;
            self.stored.lock().push(Arc::new(ballast));
        }
        Ok(())
    }

    /// Goes on for as long as a round. One field cell is dark meanwhile.
    pub(super) async fn fill_beside_a_lagging_home(&self) -> Result<()> {
        let (suite, dark) = (self.suite, self.any_field());
        let slot = self.set_apart(Tag::Stock).await?;
        let seeded = Seeded::write(suite, Tag::Stock).await?;
        self.cluster.wait_until_caught_up().await?;
        self.cluster.relay.isolate(self.name(dark), Cut::Reset);
        let end = suite.now() + suite.options.round;
        let moves = async {
            while suite.now() < end {
                self.move_beside_lag(slot).await?;
            }
            anyhow::Ok(())
        };
        seeded.use_during(suite, moves).await?;
        self.cluster.relay.rejoin(self.name(dark));
        self.cluster.wait_until_caught_up().await?;
        seeded.check(suite).await;
        let stored = self.stored.lock().clone();
        try_join_all(stored.iter().map(|ballast| ballast.read_all(suite, 0))).await.map(drop)
    }

    /// Gives a tag a slot of its own, which only this round moves.
    async fn set_apart(&self, tag: Tag) -> Result<u64> {
        let (cluster, operator, tag) = (self.cluster, self.name(0), tag.to_string());
        cluster.change_map(operator, "MESH BALANCE OFF").await?;
        let position = cluster.connect(operator).await?.locate(&tag).await?.position;
        let first = u64::from_str_radix(&position, 16)? / TAG_POSITIONS * TAG_POSITIONS;
        for border in [first, first + TAG_POSITIONS].map(|border| format!("{border:016x}")) {
            let is_split = || async {
                let mut client = cluster.connect(operator).await?;
                let slots = client.slots().await?;
                let slot = slots.iter().rfind(|slot| slot.start <= border).context("the slots have a gap")?;
                if slot.start != border {
                    client.run(command!["MESH", "SPLIT", slot.id, border]).await?;
                }
                ensure!(slot.start == border && !slot.moving, "it is {slot:?}");
                Ok(())
            };
            cluster.wait_for("a tag's own slot", is_split).await?;
        }
        Ok(cluster.slot_of(operator, &tag).await?.id)
    }

    async fn move_beside_lag(&self, slot: u64) -> Result<()> {
        let (cluster, operator) = (self.cluster, self.name(0));
        let homes = cluster.slot_of(operator, &Tag::Stock.to_string()).await?.homes;
        let cores = cluster.names_in(Tier::Core);
        let joiner = self.pick(&cores.iter().positions(|core| !homes.contains(core)).collect_vec());
        let (lagging, leaving, joining) = (&homes[0], self.pick(&homes), self.name(joiner));
        let shape = |shape| homes[1..].iter().for_each(|home| cluster.relay.shape_between(lagging, home, shape));
        let filled_bytes = async || anyhow::Ok(cluster.connect(joining).await?.status().await?.filled_bytes);
        let filled_before = filled_bytes().await?;
        self.announce(Fault::LaggingFill, &format!("{leaving} to {joining}, while {lagging} lags"));
        self.note_stop(joiner);
        shape(LAGGING_LINK);
        sleep(LEAD).await;
        cluster.change_map(operator, command!["MESH", "MOVE", slot, leaving, joining]).await?;
        let serves = || async {
            let location = cluster.connect(operator).await?.locate(&Tag::Stock.to_string()).await?;
            let state = location.replicas.iter().zip(&location.states).find(|(cell, _)| *cell == joining);
            ensure!(state.is_some_and(|(_, state)| state == "active"), "it is {state:?}");
            Ok(())
        };
        tokio::select! {
            joined = timeout(LAG_MAX, cluster.wait_for("a home to join", serves)) => joined.unwrap_or(Ok(()))?,
            failed = self.run_slow_scripts(joiner) => match failed? {},
        }
        shape(Shape::default());
        self.note_running(joiner);
        let has_moved = || async {
            let slot = cluster.slot_of(operator, &Tag::Stock.to_string()).await?;
            ensure!(!slot.moving && !slot.homes.contains(&leaving), "it is {slot:?}");
            Ok(())
        };
        cluster.wait_for("a move to end", has_moved).await?;
        (filled_bytes().await? > filled_before).then(|| self.suite.tally("moves with a fill"));
        Ok(())
    }

    /// Keeps one of a cell's first key locks busy, by a key that nothing else uses.
    async fn run_slow_scripts(&self, cell: usize) -> Result<Infallible> {
        let mut client = self.cluster.connect_local(self.name(cell)).await?;
        let keys = (0..KEY_LOCKS).map(|number| format!("faults:slow:{number}")).collect_vec();
        let locations = client.locate_all(&keys).await?;
        let (key, _) = (keys.iter().zip(locations))
            .filter(|(_, location)| location.replicas.iter().any(|replica| replica == self.name(cell)))
            .find(|(_, it)| u64::from_str_radix(&it.position, 16).is_ok_and(|at| at % KEY_LOCKS < FIRST_KEY_LOCKS))
            .context("the cell has no key under its first locks")?;
        loop {
            client.call(command!["EVAL_RO", SLOW_SCRIPT, 1, key]).await?;
        }
    }
}
