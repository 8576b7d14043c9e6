//! Links that are cut, slow or flapping, and data that is too large for them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, ReplyExt, Shape, command};

use crate::data::{Crates, noise, placement, run_all, run_when_ready, start_unbalanced};
use crate::{plan, start};

fn capped(bytes_per_second: f64) -> Shape {
    Shape { bytes_per_second: Some(bytes_per_second), ..Shape::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cell_takes_what_it_holds_and_refuses_the_rest_even_after_a_crash() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    assert_eq!(cluster.run("ship", "INCR {west}:stock").await?, "1");
    cluster.relay.isolate("ship", Cut::BlackHole);
    cluster.run("ship", "INCR {east}:stock").await?;
    cluster.kill("ship").await?;
    cluster.serve("ship").await?;
    assert_eq!(run_when_ready(&cluster, "ship", "INCR {east}:stock").await?, "2");
    let mut client = cluster.connect("ship").await?;
    assert_eq!(client.call("INCR {west}:stock").await?.error_code(), Some("NOREPLICA"));
    assert_eq!(client.call("GET {west}:stock").await?.error_code(), Some("NOREPLICA"));
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("MGET {east}:stock {west}:stock", "[2, 1]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_neighbour_carries_writes_to_and_from_the_core() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".to_owned()], ..CellPlan::field("truck", ["{east}"]) };
    let cluster = Cluster::start(plan(1, 1).with(truck)).await?;
    cluster.relay.separate("truck", "core-1", Cut::BlackHole);
    cluster.run("truck", "INCRBY {east}:stock 1").await?;
    cluster.run("core-1", "INCRBY {east}:stock 10").await?;
    cluster.wait_for_reply_everywhere("GET {east}:stock", "11").await
}

#[tokio::test(flavor = "multi_thread")]
async fn data_goes_on_without_a_majority_of_the_map() -> Result<()> {
    let cluster = start(3, 1).await?;
    cluster.kill("core-1").await?;
    cluster.kill("core-2").await?;
    cluster.run("core-3", "INCRBY stock 1").await?;
    cluster.run("field-1", "INCRBY stock 10").await?;
    cluster.wait_for_reply_everywhere("GET stock", "11").await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_equal_removals_is_enough() -> Result<()> {
    let cluster = start(1, 3).await?;
    cluster.run("core-1", "SADD crew ana bo").await?;
    cluster.wait_for_reply_everywhere("SCARD crew", "2").await?;
    cluster.relay.isolate("core-1", Cut::Reset);
    cluster.run("field-1", "SREM crew ana").await?;
    cluster.run("field-2", "SREM crew ana").await?;
    // The core hears the first removal and then the second, which changes nothing. The third cell hears only the core.
    for cell in ["field-2", "field-3"] {
        cluster.relay.isolate(cell, Cut::Reset);
    }
    cluster.relay.rejoin("core-1");
    cluster.wait_for_reply("core-1", "SMEMBERS crew", "[bo]").await?;
    cluster.kill("field-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("SMEMBERS crew", "[bo]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_or_a_key_larger_than_a_batch_syncs() -> Result<()> {
    let cluster = start(1, 2).await?;
    // One field cell follows the writes as they come, and the other gets them from a cell that has restarted since.
    cluster.relay.isolate("field-2", Cut::Reset);
    let crates = Crates { count: 1, size_bytes: 24_000_000 };
    crates.write(&cluster, "field-1").await?;
    let fields = (0..50_000).flat_map(|field| [field.to_string(), noise(field, 100)]);
    cluster.run("field-1", fields.fold(command!["HSET", "ledger"], |command, word| command.with(word))).await?;
    cluster.wait_for_reply("core-1", "HLEN ledger", "50000").await?;
    cluster.kill("core-1").await?;
    cluster.serve("core-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("HLEN ledger", "50000").await?;
    cluster.wait_for_reply_everywhere("HGET ledger 49999", &noise(49_999, 100)).await?;
    crates.wait_for_all(&cluster, "field-2").await
}

/// Sends one value that takes `seconds` to cross, and checks that no part of it was sent twice.
async fn send_one_slow_value(seconds: usize) -> Result<()> {
    const BYTES_PER_SECOND: usize = 20_000;
    let cluster = start(1, 1).await?;
    cluster.relay.shape("field-1", capped(BYTES_PER_SECOND as f64));
    let crates = Crates { count: 1, size_bytes: seconds * BYTES_PER_SECOND * 4 / 3 };
    let sent_before = cluster.relay.traffic("field-1").sent_bytes;
    let sent_bytes = || cluster.relay.traffic("field-1").sent_bytes - sent_before;
    crates.write(&cluster, "field-1").await?;
    for tenth in 1..=7 {
        cluster.wait_until("more bytes to cross", || sent_bytes() > crates.total_bytes() * tenth / 10).await?;
    }
    crates.wait_for_all(&cluster, "core-1").await?;
    ensure!(sent_bytes() < crates.total_bytes(), "{} bytes crossed", sent_bytes());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_outlasts_the_limit_on_silence_is_not_cut_off() -> Result<()> {
    send_one_slow_value(12).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes three minutes"]
async fn a_batch_that_takes_minutes_is_not_cut_off() -> Result<()> {
    send_one_slow_value(180).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catch_up_that_is_cut_again_and_again_under_writes_never_starts_over() -> Result<()> {
    const CUT_EVERY_BYTES: u64 = 1_500_000;
    let serve_arguments = vec!["--threads=2".to_owned(), "--memory=64MiB".to_owned()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 1) }).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let crates = Crates { count: 6000, size_bytes: 2000 };
    crates.write(&cluster, "field-1").await?;
    cluster.relay.shape("field-1", capped(2e6));
    let sent_bytes = || cluster.relay.traffic("field-1").sent_bytes;

    let is_done = AtomicBool::new(false);
    // These writes compress to nothing on the link, but each pipeline is more than such a cell keeps as history.
    let churn = async {
        while !is_done.load(Relaxed) {
            let set = |index| command!["SET", format!("{{crates}}:churn:{index}"), "x".repeat(100_000)];
            run_all(&cluster, "field-1", (0..30).map(set)).await?;
        }
        anyhow::Ok(())
    };
    let flap = async {
        let mut cut_count = 0;
        while crates.check(&cluster, "core-1", |_| true).await.is_err() {
            ensure!(sent_bytes() < crates.total_bytes() * 3 / 2, "{} bytes were not enough", sent_bytes());
            let limit_bytes = sent_bytes() + CUT_EVERY_BYTES;
            cluster.relay.heal();
            let is_due = || async {
                if sent_bytes() < limit_bytes { crates.check(&cluster, "core-1", |_| true).await } else { Ok(()) }
            };
            cluster.wait_for("more bytes to cross", is_due).await?;
            cluster.relay.isolate("field-1", Cut::Reset);
            cut_count += 1;
        }
        is_done.store(true, Relaxed);
        Ok(cut_count)
    };
    let ((), cut_count) = tokio::try_join!(churn, flap)?;
    assert!(cut_count >= 4);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn default_reads_are_right_long_before_a_backlog_has_crossed() -> Result<()> {
    let cluster = start(2, 1).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    // Each direction needs ten minutes.
    let crates = Crates { count: 20_000, size_bytes: 2000 };
    crates.write(&cluster, "field-1").await?;
    let depot_key = |index| format!("{{depot}}:{index}");
    let set = |index| command!["SET", depot_key(index), noise(index, crates.size_bytes)];
    run_all(&cluster, "core-1", (0..crates.count).map(set)).await?;
    cluster.relay.shape("field-1", Shape { round_trip: Duration::from_millis(100), ..capped(50e3) });
    cluster.relay.heal();

    let all_are_right = || async {
        for index in (0..crates.count).step_by(2000) {
            for (cell, key) in
                [("core-1", Crates::key(index)), ("core-2", Crates::key(index)), ("field-1", depot_key(index))]
            {
                let value = cluster.run(cell, command!["GET", key]).await?;
                ensure!(value == noise(index, crates.size_bytes), "{key} is {value:.20} at {cell}");
            }
        }
        Ok(())
    };
    cluster.wait_for("default reads to be right", all_are_right).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_never_goes_back_behind_what_it_read_ahead() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let crates = Crates { count: 10_000, size_bytes: 2000 };
    crates.write(&cluster, "core-1").await?;
    cluster.relay.shape("field-1", capped(50e3));
    cluster.relay.heal();
    let reads: Vec<_> = (0..crates.count).step_by(2000).map(|index| command!["GET", Crates::key(index)]).collect();
    let read_ahead = || async {
        let mut session = cluster.connect("field-1").await?;
        let values = session.pipeline(&reads).await?;
        ensure!(values.iter().all(|value| value.as_bytes().is_some()), "some are missing");
        Ok((session, values))
    };
    let (mut session, values) = cluster.wait_for("reads to run ahead", read_ahead).await?;

    session.run("MESH READS LOCAL").await?;
    assert!(session.pipeline(&reads).await? == values);
    session.run("MESH READS MERGED").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    assert!(session.pipeline(&reads).await? == values);
    let in_transaction = session.pipeline(&["MULTI".into(), reads[0].clone(), "EXEC".into()]).await?;
    assert!(in_transaction[2].elements()? == &values[..1]);
    assert_eq!(session.show(command!["APPEND", Crates::key(2000), "!"]).await?, "2001");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_reads_are_right_long_before_a_backlog_has_crossed() -> Result<()> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let crates = Crates { count: 20_000, size_bytes: 2000 };
    crates.write(&cluster, "field-1").await?;
    let (_, _, others) = placement(&cluster, &Crates::key(0)).await?;
    cluster.relay.shape("field-1", capped(50e3));
    cluster.relay.heal();
    let all_are_right = || async {
        for index in (0..crates.count).step_by(2000) {
            let value = cluster.run(&others[0], command!["GET", Crates::key(index)]).await?;
            ensure!(value == noise(index, crates.size_bytes), "{} is {value:.20}", Crates::key(index));
        }
        Ok(())
    };
    cluster.wait_for("forwarded reads to be right", all_are_right).await
}
