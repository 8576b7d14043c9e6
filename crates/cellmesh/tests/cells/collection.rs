//! Collection on real cells, with a short horizon. The ignored tests are the same at full size, and print figures.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, command};
use futures_util::future::try_join_all;
use serde_json::Value;

use crate::data::run_all;
use crate::{output_of, plan};

const COUNTER: &str = "{stock}:water";

async fn start(field_count: usize) -> Result<Cluster> {
    let fields = (1..=field_count).map(|index| CellPlan::field(format!("field-{index}"), ["{stock}"]));
    let cluster =
        Cluster::start(fields.fold(ClusterPlan { horizon: Some("1s".into()), ..plan(3, 0) }, ClusterPlan::with));
    cluster.await
}

async fn ask(cluster: &Cluster, cell: &str, command: &str) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.run(cell, command).await?)?)
}

async fn metadata_bytes(cluster: &Cluster, cell: &str, key: &str) -> Result<u64> {
    ask(cluster, cell, &format!("MESH KEYINFO {key}")).await?["metadata_bytes"].as_u64().context("no size")
}

/// Waits until no cell keeps more than this for the key, and returns the most that any does.
async fn wait_for_metadata(cluster: &Cluster, key: &str, bytes_max: u64) -> Result<u64> {
    let mut most = 0;
    for cell in cluster.names() {
        let is_small = || async {
            let bytes = metadata_bytes(cluster, &cell, key).await?;
            ensure!(bytes <= bytes_max, "{cell} keeps {bytes} bytes");
            Ok(bytes)
        };
        most = most.max(cluster.wait_for(&format!("{key} to be collected"), is_small).await?);
    }
    Ok(most)
}

/// Every cell increments one counter, until the keeper has folded it this many times.
async fn count_through_rounds(field_count: usize, pause: Duration, folds: usize) -> Result<()> {
    let cluster = &start(field_count).await?;
    let (total, is_done) = (&AtomicI64::new(0), &AtomicBool::new(false));
    let write = |cell: String| async move {
        let (mut client, mut last) = (cluster.connect_local(&cell).await?, 0);
        while last == 0 || !is_done.load(Ordering::Relaxed) {
            total.fetch_add(1, Ordering::Relaxed);
            let shown = client.run(command!["INCR", COUNTER]).await?.as_integer().context("no number")?;
            ensure!(last < shown && shown <= total.load(Ordering::Relaxed), "{cell} went from {last} to {shown}");
            last = shown;
            tokio::time::sleep(pause).await;
        }
        Ok(())
    };
    let writers = cluster.names().len() as u64;
    let watch = async {
        let most = &AtomicU64::new(0);
        // A run takes 14 to 20 bytes. A round gives each writer a second one, and its fold leaves one.
        let (unfolded, folded) = (writers * 28..=u64::MAX, 0..=writers * 20 + 30);
        for _ in 0..folds {
            for expected in [&unfolded, &folded] {
                let sample = || async {
                    let bytes = metadata_bytes(cluster, "core-1", COUNTER).await?;
                    most.fetch_max(bytes, Ordering::Relaxed);
                    ensure!(expected.contains(&bytes), "it has {bytes} bytes, and not {expected:?}");
                    Ok(())
                };
                cluster.wait_for("a round to go on", sample).await?;
            }
        }
        is_done.store(true, Ordering::Relaxed);
        Ok(most.load(Ordering::Relaxed))
    };
    let (_, most) = tokio::try_join!(try_join_all(cluster.names().into_iter().map(write)), watch)?;
    let stopped = Instant::now();
    assert!(most <= 2 * 48 * writers + 64, "{writers} writers took {most} bytes");
    let least = wait_for_metadata(cluster, COUNTER, 64).await?;
    println!("{writers} writers: at most {most} B while they wrote, and {least} B {:?} later", stopped.elapsed());
    cluster.wait_for_reply_everywhere(command!["GET", COUNTER], &total.load(Ordering::Relaxed).to_string()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counter_stays_exact_while_rounds_fold_its_writers() -> Result<()> {
    count_through_rounds(7, Duration::from_millis(20), 2).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "starts 280 cells"]
async fn a_counter_with_280_writers() -> Result<()> {
    count_through_rounds(277, Duration::from_millis(500), 3).await
}

/// Half are strings and half members. A counter that the dark cell had added to goes with them.
async fn remove_beside_a_dark_cell(count: usize) -> Result<()> {
    let cluster = &start(1).await?;
    let (key, members) = (|index| format!("{{stock}}:{index}"), "{stock}:crew");
    let writes = (0..count / 2).flat_map(|index| [command!["SET", key(index), "v"], command!["SADD", members, index]]);
    run_all(cluster, "core-1", writes).await?;
    cluster.run("field-1", command!["INCRBY", COUNTER, 7]).await?;
    cluster.wait_for_reply_everywhere(command!["GET", COUNTER], "7").await?;
    cluster.wait_for_reply_everywhere(command!["SCARD", members], &(count / 2).to_string()).await?;
    let member_bytes = metadata_bytes(cluster, "core-1", members).await? as f64 / (count / 2) as f64;
    println!("a member takes {member_bytes} B");
    assert!(member_bytes <= 16.0);

    cluster.relay.isolate("field-1", Cut::Reset);
    let removals = (0..count / 2).flat_map(|index| [command!["DEL", key(index)], command!["SREM", members, index]]);
    run_all(cluster, "core-1", removals.chain([command!["DEL", COUNTER]])).await?;
    assert_eq!(
        metadata_bytes(cluster, "core-1", members).await? + metadata_bytes(cluster, "core-1", &key(0)).await?,
        0
    );
    let is_named = || async {
        let late = &ask(cluster, "core-2", "MESH STATUS").await?["rounds_held_back_by"];
        ensure!(*late == serde_json::json!(["field-1"]), "it names {late}");
        Ok(())
    };
    cluster.wait_for("the dark cell to be named", is_named).await?;
    let kept = metadata_bytes(cluster, "core-1", COUNTER).await?;
    println!("a removed counter with one other writer keeps {kept} B");
    assert!((1..=64).contains(&kept));

    cluster.relay.rejoin("field-1");
    wait_for_metadata(cluster, COUNTER, 0).await?;
    wait_for_metadata(cluster, members, 0).await?;
    cluster.wait_for_reply_everywhere("KEYS *", "[]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn removals_keep_nothing_for_a_dark_cell_and_stay_removed() -> Result<()> {
    remove_beside_a_dark_cell(2_000).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes and removes a million items"]
async fn a_million_removals_beside_a_dark_cell() -> Result<()> {
    remove_beside_a_dark_cell(1_000_000).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_key_is_deleted_unless_a_dark_cell_gave_it_a_longer_life() -> Result<()> {
    let cluster = &start(1).await?;
    cluster.run("core-1", "MSET {stock}:ends 1 {stock}:lives 2").await?;
    cluster.wait_for_reply("field-1", "GET {stock}:lives", "2").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "EXPIRE {stock}:lives 100000").await?;
    run_all(cluster, "core-1", ["ends", "lives"].map(|key| command!["PEXPIRE", format!("{{stock}}:{key}"), 1])).await?;
    let is_waiting = || async {
        ensure!(ask(cluster, "core-1", "MESH STATUS").await?["rounds_held_back_by"][0] == "field-1");
        Ok(())
    };
    cluster.wait_for("the keeper to wait for the dark cell", is_waiting).await?;

    cluster.relay.rejoin("field-1");
    wait_for_metadata(cluster, "{stock}:ends", 0).await?;
    cluster.wait_for_reply_everywhere("GET {stock}:lives", "2").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cell_pins_only_the_expired_keys_that_it_may_have() -> Result<()> {
    let (cluster, drive) = (&start(2).await?, tempfile::tempdir()?);
    let file = drive.path().join("out").display().to_string();
    cluster.run("core-1", "SET {stock}:had 1").await?;
    cluster.wait_for_reply("field-1", "GET {stock}:had", "1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "PERSIST {stock}:had").await?;
    // This opens a round, whose roll call the dark cell holds up.
    run_all(cluster, "core-1", ["INCR", "DEL"].map(|write| command![write, COUNTER])).await?;
    let is_waiting = || async {
        ensure!(ask(cluster, "core-1", "MESH STATUS").await?["rounds_held_back_by"][0] == "field-1");
        Ok(())
    };
    cluster.wait_for("the keeper to wait for the dark cell", is_waiting).await?;

    cluster.run("core-1", "SET {stock}:carried 2").await?;
    for (cell, arguments) in [("core-1", &["pack", &file, "--for", "field-1"][..]), ("field-1", &["unpack", &file])] {
        let folder = cluster.folder(cell).display().to_string();
        output_of(&[&["courier"], arguments, &["--dir", &folder]].concat()).await?;
    }
    cluster.run("field-1", "PERSIST {stock}:carried").await?;
    cluster.run("core-1", "PEXPIRE {stock}:carried 1").await?;
    cluster.run("core-1", "SET {stock}:had 3 PX 1").await?;
    for (writer, key) in [("core-1", "{stock}:first"), ("field-2", "{stock}:second")] {
        cluster.run(writer, command!["SET", key, "v", "PX", 1]).await?;
        let is_deleted = || async {
            ensure!(metadata_bytes(cluster, writer, key).await? == 0);
            Ok(())
        };
        cluster.wait_for("a key that the dark cell lacks to be deleted", is_deleted).await?;
    }

    cluster.relay.rejoin("field-1");
    cluster.wait_for_reply_everywhere("MGET {stock}:had {stock}:carried", "[3, 2]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_replica_with_the_shares_from_before_a_fold_changes_no_total() -> Result<()> {
    let cluster = start(2).await?;
    // No round can end while one replica is dark, so the copy has each writer's share by itself.
    cluster.relay.isolate("field-2", Cut::Reset);
    for cell in cluster.names() {
        cluster.run(&cell, command!["INCRBY", COUNTER, 10]).await?;
    }
    cluster.wait_for_reply("field-1", command!["GET", COUNTER], "40").await?;
    assert!(metadata_bytes(&cluster, "field-1", COUNTER).await? > 48);
    let stale = cluster.back_up("field-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere(command!["GET", COUNTER], "50").await?;
    wait_for_metadata(&cluster, COUNTER, 48).await?;

    cluster.restore("field-1", &stale).await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere(command!["GET", COUNTER], "50").await
}
