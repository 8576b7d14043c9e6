//! Causes a backlog that is long enough to watch reads run ahead of it.

use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Cluster, Cut, Shape, command};
use futures_util::future::try_join_all;
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};
use tokio::time::sleep;

use crate::history::Backlog;
use crate::rounds::Suite;

const LINK: Shape = Shape { bytes_per_second: Some(500e3), round_trip: Duration::from_millis(60) };
/// Values that each side writes, besides the load. They take the link about half a minute.
const BALLAST_VALUES: usize = 1000;
const BALLAST_VALUE_BYTES: usize = 20_000;
/// How long cells may take to link up and announce the backlog.
const GRACE: Duration = Duration::from_secs(10);

/// Cuts the cell with the index `field` off for half a round, and watches for as long once the grace is over.
pub async fn cause(suite: &Suite, cluster: &Cluster, field: usize, cut: Cut) -> Result<()> {
    let (name, half) = (&suite.cells[field].name, suite.options.round / 2);
    cluster.relay.isolate(name, cut);
    let ballast = async |cell: usize| {
        let write = |(number, tag)| {
            let value = Alphanumeric.sample_string(&mut rand::rng(), BALLAST_VALUE_BYTES);
            command!["SET", format!("{tag}:faults:ballast:{cell}:{number}"), value]
        };
        let writes = (0..BALLAST_VALUES).zip(suite.cells[field].holds.iter().cycle()).map(write).collect_vec();
        let mut client = suite.connect(cell).await?;
        // A refusal only shortens the backlog.
        for batch in writes.chunks(50) {
            client.pipeline(batch).await?;
        }
        anyhow::Ok(())
    };
    let (ballast, ()) = tokio::join!(try_join_all([0, field].map(ballast)), sleep(half));
    ballast?;
    cluster.relay.shape(name, LINK);
    cluster.relay.rejoin(name);
    let linked = suite.now();
    suite.log(format_args!("{name} is back"));
    sleep(GRACE).await;
    let (stale_before, start) = (stale_reads(suite).await?, suite.now());
    sleep(half).await;
    let (watched, counted_stale) = (start..suite.now(), stale_reads(suite).await? - stale_before);
    suite.conditions.lock().backlogs.push(Backlog { linked, watched, counted_stale });
    cluster.relay.shape(name, Shape::default());
    suite.log(format_args!("end of Backlog {name}"));
    Ok(())
}

/// A forwarded read is counted at its home, so only the sum says anything.
async fn stale_reads(suite: &Suite) -> Result<u64> {
    let ask = async |cell| anyhow::Ok(suite.connect(cell).await?.status().await?.stale_reads);
    Ok(try_join_all((0..suite.cells.len()).map(ask)).await?.into_iter().sum())
}
