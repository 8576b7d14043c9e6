//! What each cell says of itself, and what the kernel says of its process.

use std::fs;

use anyhow::{Context, Result};
use cellmesh_harness::{Cluster, ReplyExt, Tier};
use futures_util::future::try_join_all;
use serde::Deserialize;

const NANOSECONDS_PER_SECOND: f64 = 1e9;

#[derive(Deserialize)]
pub struct Gauges {
    pub link_bytes_sent: u64,
    pub link_bytes_received: u64,
    pub key_uses: u64,
    pub stored_bytes: u64,
    pub moving_slots: usize,
    pub map_version: u64,
    pub balancer: String,
    links: Vec<Link>,
    #[serde(skip)]
    pub cpu_seconds: f64,
    /// Without the program's own pages, which all cells on a machine share.
    #[serde(skip)]
    pub memory_bytes: u64,
}

#[derive(Deserialize)]
struct Link {
    up: bool,
}

impl Gauges {
    pub async fn of(cluster: &Cluster, cell: &str) -> Result<Self> {
        let mut gauges: Self = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
        let process = cluster.process_id(cell).with_context(|| format!("{cell} is not running"))?;
        for thread in fs::read_dir(format!("/proc/{process}/task"))? {
            // A thread may end at any moment.
            let schedule = fs::read_to_string(thread?.path().join("schedstat")).unwrap_or_default();
            let nanoseconds = schedule.split(' ').next().and_then(|number| number.parse::<f64>().ok());
            gauges.cpu_seconds += nanoseconds.unwrap_or(0.0) / NANOSECONDS_PER_SECOND;
        }
        let status = fs::read_to_string(format!("/proc/{process}/status"))?;
        let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB"));
        gauges.memory_bytes = kibibytes.context("the kernel gives no RssAnon")?.parse::<u64>()? << 10;
        Ok(gauges)
    }

    pub async fn of_tier(cluster: &Cluster, tier: Tier) -> Result<Vec<Self>> {
        try_join_all(cluster.names_in(tier).iter().map(|cell| Self::of(cluster, cell))).await
    }

    pub fn link_count(&self) -> usize {
        self.links.iter().filter(|link| link.up).count()
    }
}

/// The mean and the greatest.
pub fn spread(values: impl IntoIterator<Item = f64>) -> (f64, f64) {
    let values = Vec::from_iter(values);
    (values.iter().sum::<f64>() / values.len() as f64, values.into_iter().fold(0.0, f64::max))
}

/// How much a gauge rose at each cell. One that fell, because a thread ended, counts as 0.
pub fn rises(before: &[Gauges], after: &[Gauges], gauge: fn(&Gauges) -> f64) -> Vec<f64> {
    before.iter().zip(after).map(|(before, after)| (gauge(after) - gauge(before)).max(0.0)).collect()
}
