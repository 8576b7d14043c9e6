//! A cell that gets the processor only now and then is slow, and not dark.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, command};
use tokio::time::sleep;

use super::{behind_a_backlog, strict};
use crate::data::placement;

const KEYS: usize = 500;
/// They grow, as a machine's load does. The last two outlast the silence that makes a link count as down.
const PAUSES_SECONDS: [u64; 6] = [2, 2, 3, 3, 7, 7];

fn key(index: usize) -> String {
    format!("{{late}}:{index}")
}

async fn starve(cluster: &Cluster, cell: &str) -> Result<()> {
    for seconds in PAUSES_SECONDS {
        cluster.pause(cell)?;
        sleep(Duration::from_secs(seconds)).await;
        cluster.resume(cell)?;
        sleep(Duration::from_secs(2)).await;
    }
    Ok(())
}

/// Reads keys that have not been fetched yet. Returns only with a failure.
async fn read_new_keys(cluster: &Cluster, cell: &str) -> Result<()> {
    let mut client = strict(cluster, cell).await?;
    for index in (0..KEYS).cycle() {
        let reply = client.show(command!["GET", key(index)]).await?;
        ensure!(reply == "new" || reply.contains("BEHIND"), "{} is {reply} at {cell}", key(index));
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_keeps_being_held_up_stays_in_reach() -> Result<()> {
    let writes = Vec::from_iter((0..KEYS).map(|index| format!("SET {} new", key(index))));
    let cluster = behind_a_backlog(&[], &Vec::from_iter(writes.iter().map(String::as_str))).await?;
    let (_, homes, _) = placement(&cluster, &key(0)).await?;
    let mut client = strict(&cluster, &homes[0]).await?;
    while client.show(command!["GET", key(0)]).await? != "new" {
        sleep(Duration::from_millis(100)).await;
    }
    tokio::select! {
        failure = read_new_keys(&cluster, &homes[0]) => failure,
        done = starve(&cluster, "field-1") => done,
    }
}
