//! A cell whose clock is far off.

use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result};
use cellmesh_harness::{Cluster, Cut, ReplyExt};
use serde_json::Value;

use crate::{PROGRAM, plan};

const TEN_YEARS_SECONDS: i64 = 10 * 365 * 86_400;

async fn check_with_shift(shift_seconds: i64) -> Result<()> {
    let cluster = Cluster::provision(plan(1, 2)).await?;
    let mut wrong_clock = Command::new(PROGRAM);
    wrong_clock.env("CELLMESH_CLOCK_SHIFT_SECONDS", shift_seconds.to_string());
    cluster.spawn_through("field-1", wrong_clock)?;
    cluster.spawn("field-2")?;
    cluster.spawn("core-1")?;
    cluster.wait_until_caught_up().await?;
    cluster.run("core-1", "SET permit valid EX 3600").await?;

    // Each of these writes has seen the one before, so it wins whatever the clocks say.
    for cell in ["core-1", "field-1", "core-1", "field-1"] {
        cluster.run(cell, format!("SET last {cell}")).await?;
        cluster.wait_for_reply_everywhere("GET last", cell).await?;
    }
    cluster.wait_for_reply_everywhere("GET permit", "valid").await?;
    let status: Value = cluster.connect("field-1").await?.run("MESH STATUS").await?.json()?;
    assert_eq!((&status["time_source"], &status["given_up_keys"]), (&"agreed".into(), &0.into()));
    let lag_ms = status["time_guess_lag_ms"].as_i64().context("no lag is shown")?;
    assert!((lag_ms / 1000 + shift_seconds).abs() < 60, "{lag_ms}");
    for cell in cluster.names() {
        let seconds_left: i64 = cluster.run(&cell, "TTL permit").await?.parse()?;
        assert!((3000..=3660).contains(&seconds_left), "{seconds_left} s are left at {cell}");
    }

    // The core has taken in more of that cell's writes than the other has. If its clock had been dragged along, its
    // earlier write would win.
    cluster.relay.isolate("field-2", Cut::Reset);
    cluster.run("field-1", "SET more 1").await?;
    cluster.wait_for_reply("core-1", "GET more", "1").await?;
    cluster.run("core-1", "SET race earlier").await?;
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    cluster.run("field-2", "SET race later").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET race", "later").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clock_ten_years_fast_loses_nothing_and_drags_nobody_along() -> Result<()> {
    check_with_shift(TEN_YEARS_SECONDS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clock_at_1970_loses_nothing_and_drags_nobody_along() -> Result<()> {
    check_with_shift(-i64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?).await
}
