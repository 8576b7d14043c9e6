//! Bulk data for tests, and checks on it.

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Command, Reply, ReplyExt, command};
use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::plan;

pub const PIPELINE: usize = 2000;

/// Text that follows from `seed`. Compression saves a quarter of it.
pub fn noise(seed: usize, size_bytes: usize) -> String {
    SmallRng::seed_from_u64(seed as u64).sample_iter(Alphanumeric).take(size_bytes).map(char::from).collect()
}

/// A cluster whose slots stay where a test puts them.
pub async fn start_unbalanced(core_count: usize, field_count: usize, copies: usize) -> Result<Cluster> {
    let cluster = Cluster::start(ClusterPlan { copies: Some(copies), ..plan(core_count, field_count) }).await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    Ok(cluster)
}

/// The slot of `key`, its homes, and the other core cells.
pub async fn placement(cluster: &Cluster, key: &str) -> Result<(u64, Vec<String>, Vec<String>)> {
    let slot = cluster.slot_of("core-1", key).await?;
    let mut others = cluster.names_in(cellmesh_harness::Tier::Core);
    others.retain(|core| !slot.homes.contains(core));
    Ok((slot.id, slot.homes, others))
}

/// Runs the commands in one session. An error reply is an error.
pub async fn run_all(cluster: &Cluster, cell: &str, commands: impl IntoIterator<Item = Command>) -> Result<()> {
    let (mut client, mut commands) = (cluster.connect(cell).await?, commands.into_iter().peekable());
    while commands.peek().is_some() {
        let replies = client.pipeline(&commands.by_ref().take(PIPELINE).collect::<Vec<_>>()).await?;
        replies.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
    }
    Ok(())
}

/// The keys `{crates}:0`…, each set to its own noise.
#[derive(Clone, Copy)]
pub struct Crates {
    pub count: usize,
    pub size_bytes: usize,
}

impl Crates {
    pub fn key(index: usize) -> String {
        format!("{{crates}}:{index}")
    }

    pub fn total_bytes(self) -> u64 {
        (self.count * self.size_bytes) as u64
    }

    pub async fn write(self, cluster: &Cluster, cell: &str) -> Result<()> {
        let set = |index| command!["SET", Self::key(index), noise(index, self.size_bytes)];
        run_all(cluster, cell, (0..self.count).map(set)).await
    }

    /// Fails unless `cell` stores exactly those of the keys that are `wanted`.
    pub async fn check(self, cluster: &Cluster, cell: &str, wanted: fn(usize) -> bool) -> Result<()> {
        let reads: Vec<_> = (0..self.count).map(|index| command!["GET", Self::key(index)]).collect();
        for (index, reply) in cluster.connect_local(cell).await?.pipeline(&reads).await?.into_iter().enumerate() {
            let expected = if wanted(index) { Reply::bulk(noise(index, self.size_bytes)) } else { Reply::Null };
            ensure!(reply == expected, "{} is {:.40} at {cell}", Self::key(index), cellmesh_harness::render(&reply));
        }
        Ok(())
    }

    pub async fn wait_for_all(self, cluster: &Cluster, cell: &str) -> Result<()> {
        cluster.wait_for("the crates to arrive", || self.check(cluster, cell, |_| true)).await
    }
}

/// Waits until `cell` has stopped loading and answers `command`, which must be harmless to repeat when refused.
pub async fn run_when_ready(cluster: &Cluster, cell: &str, command: &str) -> Result<String> {
    cluster.wait_for(&format!("{cell} to take {command}"), || cluster.run(cell, command)).await
}
