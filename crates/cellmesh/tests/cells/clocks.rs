//! A cell whose clock is far off.

use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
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

/// A machine with no battery boots at 1970, so its cell goes on from the last time that it had saved.
#[tokio::test(flavor = "multi_thread")]
async fn keys_last_their_time_though_a_dark_ships_time_stood_still_while_it_was_off() -> Result<()> {
    const OFF_SECONDS: u64 = 6;
    let cluster = crate::start(1, 1).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.stop("field-1").await?;
    tokio::time::sleep(std::time::Duration::from_secs(OFF_SECONDS)).await;
    // Namespaces of its own need no root.
    let (mut rebooted, script) = (Command::new("unshare"), r#"mount --bind /dev/null "$0" && exec "$@""#);
    rebooted.args(["-rm", "sh", "-c", script, "/proc/sys/kernel/random/boot_id", PROGRAM]);
    rebooted.env("CELLMESH_CLOCK_SHIFT_SECONDS", format!("-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs()));
    cluster.spawn_through("field-1", rebooted)?;
    crate::data::run_when_ready(&cluster, "field-1", "SET ready 1").await?;
    let earliest_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() + 3_600_000;
    let mut ship = cluster.connect("field-1").await?;
    for line in ["SET plain v EX 3600", "MESH ONCE t SET once v EX 3600", "MULTI", "SETEX joined 3600 v", "EXEC"] {
        ship.run(line).await?;
    }
    let guessed_ms: u128 = cluster.run("field-1", "PEXPIRETIME plain").await?.parse()?;
    let latest_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() + 3_600_000;
    assert!(guessed_ms + u128::from(OFF_SECONDS) * 1000 <= latest_ms, "the ship's time is not behind");
    cluster.relay.heal();
    for key in ["plain", "once", "joined"] {
        let has_its_time = async || {
            let end_ms: u128 = cluster.run("core-1", format!("PEXPIRETIME {key}")).await?.parse()?;
            // The ship measures its lag to within 2 s.
            ensure!((earliest_ms - 2000..latest_ms + 2000).contains(&end_ms), "{end_ms} for {earliest_ms}");
            Ok(())
        };
        cluster.wait_for(&format!("{key} to have its time"), has_its_time).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clock_at_1970_loses_nothing_and_drags_nobody_along() -> Result<()> {
    check_with_shift(-i64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?).await
}
