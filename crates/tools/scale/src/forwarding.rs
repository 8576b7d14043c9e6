//! What a request of the relief mix costs among depots that are far enough apart to keep a beat.
//!
//! Twelve depots have as many links as a team of the storm. The links of one that takes 20,000 requests a second are as busy too.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use cellmesh_drill::bench;
use cellmesh_harness::{Cluster, ClusterPlan, Shape};
use clap::{Args, FromArgMatches};
use itertools::Itertools;
use tokio::time::sleep;

use crate::gauges::Gauges;

const SEEDING: Duration = Duration::from_secs(5);
const WARMING: Duration = Duration::from_secs(2);
const MEASURING: Duration = Duration::from_secs(8);
const CONNECTIONS_PER_DEPOT: usize = 16;

#[derive(Args)]
pub struct Forwarding {
    /// How many of the depots have clients
    #[arg(long, default_value_t = 1)]
    asking: usize,
    /// The round trip between two depots, in milliseconds
    #[arg(long, default_value_t = 2)]
    round_trip_ms: u64,
}

impl Forwarding {
    /// A link keeps the least round trip that it has had, so the lines are shaped first.
    pub async fn start(&self, plan: ClusterPlan) -> Result<Cluster> {
        let serve_arguments = ["--threads=4", "--memory=512MiB"].map(String::from).into();
        let cluster = Cluster::provision(ClusterPlan { serve_arguments, ..plan }).await?;
        let shape = Shape { bytes_per_second: None, round_trip: Duration::from_millis(self.round_trip_ms) / 2 };
        cluster.names().iter().for_each(|cell| cluster.relay.shape(cell, shape));
        cluster.serve_all().await.map(|()| cluster)
    }

    pub async fn measure(&self, cluster: &Cluster, rate: u32) -> Result<()> {
        let names = cluster.names();
        ensure!((1..=names.len()).contains(&self.asking), "--asking must be from 1 to the number of depots");
        let total_rate = rate * self.asking as u32;
        let defaults = bench::Options::augment_args(clap::Command::new("bench")).try_get_matches_from(["bench"])?;
        let options = bench::Options {
            address: names[..self.asking]
                .iter()
                .map(|it| cluster.address(it).map(|it| it.to_string()))
                .try_collect()?,
            tests: vec![bench::Test::Mix],
            duration: WARMING + MEASURING,
            connections: (CONNECTIONS_PER_DEPOT * self.asking) as u32,
            rate: Some(total_rate),
            start_at: Some(SystemTime::now() + SEEDING),
            ..bench::Options::from_arg_matches(&defaults)?
        };
        let read = || futures_util::future::try_join_all(names.iter().map(|cell| Gauges::of(cluster, cell)));
        let watch = async {
            sleep(SEEDING + WARMING).await;
            let before = read().await?;
            sleep(MEASURING).await;
            anyhow::Ok((before, read().await?))
        };
        let (report, (before, after)) = tokio::try_join!(bench::run(options), watch)?;
        let requests = f64::from(total_rate) * MEASURING.as_secs_f64();
        let rises = |gauge| crate::gauges::rises(&before, &after, gauge);
        let (times, bytes) = (rises(|it| it.cpu_seconds * 1e6), rises(|it| it.link_bytes_sent as f64));
        let [asking, all, bytes] = [&times[..self.asking], &times, &bytes].map(|it| it.iter().sum::<f64>() / requests);
        println!("{report}");
        println!(
            "a request took {all:.1} us in all, {asking:.1} us at the depots with clients, and {bytes:.0} bytes of links"
        );
        ensure!(report.passed, "some requests were refused or answered wrongly");
        Ok(())
    }
}
