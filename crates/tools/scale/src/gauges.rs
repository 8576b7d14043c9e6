//! What each cell says of itself.

use anyhow::Result;
use cellmesh_harness::{Cluster, ReplyExt, Tier};
use futures_util::future::try_join_all;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Gauges {
    pub link_bytes_sent: u64,
    pub link_bytes_received: u64,
    pub key_uses: u64,
    pub stored_bytes: u64,
    pub backlog_bytes: u64,
    #[serde(default)]
    pub journal_bytes: u64,
    #[serde(default)]
    pub knowledge_bytes: u64,
    #[serde(default)]
    pub known_actors: u64,
    pub moving_slots: usize,
    pub map_version: u64,
    pub balancer: String,
    links: Vec<LinkGauges>,
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
}

#[derive(Deserialize)]
struct LinkGauges {
    up: bool,
}

impl Gauges {
    pub async fn of(cluster: &Cluster, cell: &str) -> Result<Self> {
        cluster.connect(cell).await?.run("MESH STATUS").await?.json()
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

/// How much a gauge rose at each cell.
pub fn rises(before: &[Gauges], after: &[Gauges], gauge: fn(&Gauges) -> f64) -> Vec<f64> {
    before.iter().zip(after).map(|(before, after)| gauge(after) - gauge(before)).collect()
}
