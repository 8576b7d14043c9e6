//! A backlog that outlasts the minute: default reads do not wait before it is over, and none is stale after it.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, Shape, command, render};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::data::{Crates, noise, placement, run_all, start_unbalanced};

const SHIP: &str = "field-1";
const LINK: Shape = Shape { bytes_per_second: Some(250e3), round_trip: Duration::from_millis(60) };
const CRATES: Crates = Crates { count: 1500, size_bytes: 2000 };
const COUNTERS: usize = 20_000;
const STATES: usize = 40_000;

fn counter(index: usize) -> String {
    format!("{{crates}}:count:{index}")
}

fn state(index: usize) -> String {
    format!("{{crates}}:state:{index}")
}

/// The ship changes every key in the dark, behind five minutes of ballast that goes first.
async fn write_in_the_dark(cluster: &Cluster) -> Result<()> {
    cluster.change_map("core-1", "MESH PRIORITY {ballast} 1").await?;
    run_all(cluster, "core-1", (0..COUNTERS).map(|index| command!["INCR", counter(index)])).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    let gap_is_over = Instant::now() + Duration::from_secs(17);
    let ballast = (0..5000).map(|index| command!["SET", format!("{{ballast}}:{index}"), noise(index, 20_000)]);
    run_all(cluster, SHIP, ballast).await?;
    CRATES.write(cluster, SHIP).await?;
    run_all(cluster, SHIP, (0..COUNTERS).map(|index| command!["INCRBY", counter(index), 10])).await?;
    run_all(cluster, SHIP, (0..STATES).map(|index| command!["SET", state(index), "packed"])).await?;
    sleep_until(gap_is_over).await;
    Ok(())
}

/// Sends reads again for as long as they are refused, which a slow machine may cause. An older value is a failure.
async fn expect(client: &mut Client, mut reads: Vec<(Command, String)>) -> Result<()> {
    let give_up_at = Instant::now() + cellmesh_harness::PATIENCE;
    while !reads.is_empty() {
        let replies = client.pipeline(&Vec::from_iter(reads.iter().map(|(read, _)| read.clone()))).await?;
        let mut refused = Vec::new();
        for (read, reply) in reads.into_iter().zip(replies.iter().map(render)) {
            let may_try_again = reply.contains("BEHIND") && Instant::now() < give_up_at;
            ensure!(reply == read.1 || may_try_again, "{:?} gives {reply:.100}", read.0);
            refused.extend((reply != read.1).then_some(read));
        }
        reads = refused;
    }
    Ok(())
}

/// Reads counters that nobody has read before, one at a time at every cell, until `work` is done.
async fn read_counters_beside(
    cluster: &Cluster,
    indexes: Range<usize>,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let cells = Vec::from_iter(cluster.names().into_iter().filter(|cell| cell != SHIP));
    let read = async |(first, cell): (usize, &String)| {
        let mut client = cluster.connect(cell).await?;
        for index in indexes.clone().skip(first).step_by(cells.len()).cycle() {
            expect(&mut client, vec![(command!["GET", counter(index)], "11".into())]).await?;
            sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        failure = try_join_all(cells.iter().enumerate().map(read)) => failure.map(drop),
        done = work => done,
    }
}

async fn read_in_bulk(cluster: &Cluster, cell: &str) -> Result<()> {
    let reads = (0..CRATES.count).map(|index| (command!["GET", Crates::key(index)], noise(index, CRATES.size_bytes)));
    expect(&mut cluster.connect(cell).await?, reads.collect()).await
}

async fn read_and_rewrite(cluster: &Cluster, cell: &str, mut client: Client) -> Result<()> {
    for first in (0..STATES).step_by(1000) {
        let keys = Vec::from_iter((first..first + 1000).map(state));
        expect(&mut client, keys.iter().map(|key| (command!["GET", key], "packed".into())).collect()).await?;
        run_all(cluster, cell, keys.iter().map(|key| command!["SET", key, "sent"])).await?;
    }
    Ok(())
}

async fn move_twice(cluster: &Cluster, slot: u64) -> Result<()> {
    for _ in 0..2 {
        cluster.move_to_other_homes("core-1", slot).await?;
        sleep(Duration::from_secs(3)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn default_reads_wait_only_after_a_minute_and_are_then_never_stale() -> Result<()> {
    let cluster = start_unbalanced(4, 2, 2).await?;
    write_in_the_dark(&cluster).await?;
    cluster.relay.shape(SHIP, LINK);
    cluster.relay.heal();
    let healed_at = Instant::now();

    let is_announced = || async {
        let (_, homes, _) = placement(&cluster, &counter(0)).await?;
        ensure!(!cluster.connect(&homes[0]).await?.status().await?.caught_up, "no backlog is known");
        Ok(())
    };
    cluster.wait_for("the ship to be back", is_announced).await?;
    for cell in cluster.names() {
        let is_fetched = || async {
            ensure!(cluster.run(&cell, command!["GET", counter(0)]).await? == "11", "the counter is old at {cell}");
            Ok(())
        };
        cluster.wait_for("a key that is read to be fetched", is_fetched).await?;
        let waits = cluster.connect(&cell).await?.status().await?.fetched_reads;
        ensure!(waits == 0 || healed_at.elapsed() > Duration::from_secs(45), "{waits} reads have waited at {cell}");
    }

    sleep_until(healed_at + Duration::from_secs(60)).await;
    let (slot, homes, _) = placement(&cluster, &counter(0)).await?;
    read_counters_beside(&cluster, 1..5000, read_in_bulk(&cluster, &homes[0])).await?;
    read_counters_beside(&cluster, 5000..10_000, move_twice(&cluster, slot)).await?;
    let (_, homes, _) = placement(&cluster, &counter(0)).await?;
    let job = read_and_rewrite(&cluster, &homes[0], cluster.connect(&homes[0]).await?);
    read_counters_beside(&cluster, 10_000..COUNTERS, job).await?;
    ensure!(!cluster.connect(SHIP).await?.status().await?.caught_up, "the backlog ended too soon");

    cluster.relay.shape(SHIP, Shape::default());
    cluster.wait_until_caught_up().await?;
    let states = (0..STATES).map(|index| (command!["GET", state(index)], "sent".into()));
    expect(&mut cluster.connect_local(SHIP).await?, states.collect()).await
}

/// Every key that the job rewrites is merged by itself, and no order of the backlog can mend that soon.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_rewrites_many_keys_that_lie_among_the_bulk_of_a_backlog() -> Result<()> {
    let cluster = start_unbalanced(4, 2, 2).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    let bulk = (0..5000).map(|index| command!["SET", format!("{{crates}}:bulk:{index}"), noise(index, 20_000)]);
    run_all(&cluster, SHIP, bulk).await?;
    run_all(&cluster, SHIP, (0..STATES).map(|index| command!["SET", state(index), "packed"])).await?;
    cluster.relay.shape(SHIP, LINK);
    cluster.relay.heal();

    let (_, homes, _) = placement(&cluster, &state(0)).await?;
    let mut client = cluster.connect(&homes[0]).await?;
    client.pipeline(&[command!["MESH", "READS", "STRICT"]]).await?;
    let is_back = || async {
        ensure!(cluster.run(&homes[0], command!["GET", state(0)]).await? == "packed", "the ship is not back");
        Ok(())
    };
    cluster.wait_for("the ship to be back", is_back).await?;
    read_and_rewrite(&cluster, &homes[0], client).await?;
    ensure!(!cluster.connect(SHIP).await?.status().await?.caught_up, "the backlog ended too soon");

    cluster.relay.shape(SHIP, Shape::default());
    cluster.wait_until_caught_up().await?;
    let states = (0..STATES).map(|index| (command!["GET", state(index)], "sent".into()));
    expect(&mut cluster.connect_local(SHIP).await?, states.collect()).await
}
