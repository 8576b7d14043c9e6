//! A cell that was away: what its return costs, and what it says beforehand that it will cost.

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Command, Cut, Reply, ReplyExt, Shape, command};
use serde_json::Value;

use crate::data::{noise, placement, run_all, run_when_ready};
use crate::plan;

async fn status(cluster: &Cluster, cell: &str) -> Result<Value> {
    cluster.connect(cell).await?.run("MESH STATUS").await?.json()
}

async fn start_with_ship(core_count: usize) -> Result<Cluster> {
    let plan = ClusterPlan { copies: Some(1), ..plan(core_count, 0) };
    let cluster = Cluster::start(plan.with(CellPlan::field("ship", ["{east}"]))).await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    Ok(cluster)
}

async fn restart(cluster: &Cluster, cell: &str) -> Result<()> {
    cluster.kill(cell).await?;
    cluster.serve(cell).await
}

fn pallet(index: usize) -> String {
    format!("{{east}}:pallet:{index}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_after_a_move_and_restarts_reads_what_changed_and_not_what_is_held() -> Result<()> {
    const HELD: usize = 20_000;
    let cluster = start_with_ship(2).await?;
    let fill = |index| [command!["SET", pallet(index), "old"], command!["SADD", "{east}:crew", index]];
    run_all(&cluster, "ship", (0..HELD).flat_map(fill)).await?;
    cluster.wait_until_caught_up().await?;
    let (slot, homes, others) = placement(&cluster, "{east}:crew").await?;

    cluster.relay.isolate("ship", Cut::Reset);
    for (cell, first) in [("ship", 0), ("core-1", 100)] {
        let change = |index: usize| {
            let (set, add) = (command!["SET", pallet(index), "new"], command!["SADD", "{east}:crew", HELD + index]);
            [set, add, command!["DEL", pallet(index + 50)], command!["SREM", "{east}:crew", index]]
        };
        run_all(&cluster, cell, (first..first + 20).flat_map(change)).await?;
    }
    cluster.move_slot("core-1", slot, &homes[0], &others[0]).await?;
    for cell in cluster.names() {
        restart(&cluster, &cell).await?;
    }
    run_when_ready(&cluster, &others[0], "EXISTS {east}:crew").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;

    for cell in ["ship", &others[0]] {
        let reads = Vec::from_iter((0..HELD).map(|index| command!["GET", pallet(index)]));
        for (index, reply) in cluster.connect_local(cell).await?.pipeline(&reads).await?.into_iter().enumerate() {
            let right = match index {
                0..20 | 100..120 => Reply::bulk("new"),
                50..70 | 150..170 => Reply::Null,
                _ => Reply::bulk("old"),
            };
            assert_eq!(reply, right, "{} at {cell}", pallet(index));
        }
        assert_eq!(cluster.run(cell, "SMISMEMBER {east}:crew 19 20 119 20019 20119").await?, "[0, 1, 0, 1, 1]");
        assert_eq!(cluster.run(cell, "SCARD {east}:crew").await?, HELD.to_string());
        let swept = status(&cluster, cell).await?["swept_units"].as_u64().context("it has no swept_units")?;
        assert!((40..500).contains(&swept), "{cell} read {swept} units");
    }
    Ok(())
}

/// Fails unless the ship's `backlog_bytes` is within a quarter of what it sends: in the dark, after a restart there,
/// and halfway through the merge.
async fn check_backlog(held: impl Iterator<Item = Command>, dark: impl Iterator<Item = Command>) -> Result<()> {
    let cluster = start_with_ship(1).await?;
    let backlog = async || status(&cluster, "ship").await?["backlog_bytes"].as_u64().context("it has no backlog_bytes");
    run_all(&cluster, "ship", held).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    run_all(&cluster, "ship", dark).await?;
    let count = || async { Some(backlog().await?).filter(|bytes| *bytes > 0).context("it is 0") };
    cluster.wait_for("a count", count).await?;
    cluster.stop("ship").await?;
    cluster.serve("ship").await?;
    let foreseen = cluster.wait_for("a count after the restart", count).await?;

    let before = cluster.relay.traffic("ship").sent_bytes;
    let sent = || cluster.relay.traffic("ship").sent_bytes - before;
    cluster.relay.shape("ship", Shape { bytes_per_second: Some(foreseen as f64 / 10.0), ..Shape::default() });
    cluster.relay.heal();
    let has_sent_a_third = cluster.wait_until("a third of the backlog", || sent() > foreseen / 3).await;
    has_sent_a_third.with_context(|| format!("{} bytes were foreseen as {foreseen}", sent()))?;
    let foreseen_meanwhile = backlog().await? + sent();
    cluster.relay.shape("ship", Shape::default());
    cluster.wait_until_caught_up().await?;
    for bytes in [foreseen, foreseen_meanwhile] {
        ensure!(
            bytes.abs_diff(sent()) < sent() / 4,
            "{} bytes were foreseen as {foreseen}, and later as {foreseen_meanwhile}",
            sent()
        );
    }
    cluster.wait_for("no backlog", || async { (backlog().await? == 0).then_some(()).context("there is one") }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_goes_dark_before_any_write_counts_each_burst() -> Result<()> {
    let cluster = start_with_ship(1).await?;
    cluster.relay.isolate("ship", Cut::Reset);
    for burst in 1..=2 {
        let set = |index| command!["SET", pallet(burst * 10_000 + index), noise(burst * 10_000 + index, 2000)];
        run_all(&cluster, "ship", (0..5000).map(set)).await?;
        let is_counted = || async {
            let bytes = status(&cluster, "ship").await?["backlog_bytes"].as_u64().unwrap_or(0) as usize;
            ensure!((burst * 6_000_000..burst * 9_000_000).contains(&bytes), "it counts {bytes} bytes");
            Ok(())
        };
        cluster.wait_for("the count", is_counted).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_counts_the_writes_of_a_range_that_it_is_leaving() -> Result<()> {
    let cluster = start_with_ship(1).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    run_all(&cluster, "ship", (0..4000).map(|index| command!["SET", pallet(index), noise(index, 2000)])).await?;
    cluster.change_map("core-1", "MESH RELEASE ship {east}").await?;
    let released = status(&cluster, "core-1").await?["map_version"].as_u64();
    cluster.relay.shape("ship", Shape { bytes_per_second: Some(50_000.0), ..Shape::default() });
    cluster.relay.heal();
    let has = async |field: &str, least: Option<u64>| {
        let status = status(&cluster, "ship").await?;
        ensure!(status[field].as_u64() >= least && least.is_some(), "{status}");
        Ok(())
    };
    cluster.wait_for("the release to be heard", || has("map_version", released)).await?;
    cluster.stop("ship").await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.serve("ship").await?;
    cluster.wait_for("the count", || has("backlog_bytes", Some(1_000_000))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_foresees_a_backlog_of_edits_and_a_few_large_values() -> Result<()> {
    let held = (0..5000).map(|index| command!["HSET", pallet(index), "manifest", noise(index, 2000), "state", "new"]);
    let edits = (0..5000).map(|index| command!["HSET", pallet(index), "state", noise(index, 200)]);
    let scans = (0..10).map(|index| command!["SET", format!("{{east}}:scan:{index}"), noise(index, 150_000)]);
    check_backlog(held, edits.chain(scans)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_foresees_a_backlog_of_more_small_keys_than_its_journal_keeps() -> Result<()> {
    let set = |index| command!["SET", pallet(index), noise(index, 12)];
    let removals = (0..10_000).map(|index| command!["DEL", pallet(index)]);
    check_backlog((0..20_000).map(set), (20_000..270_000).map(set).chain(removals)).await
}
