//! The drill passes on the real program, and fails when a bug is planted in it.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::cellmesh;

const SMALL: &str = "drill --json --core 4 --copies 2 --field 2 --data 2MB --keys 200 --rate 1000 --calm 500ms";

/// Whether the program ended well, and its report.
async fn drill(arguments: &str, bug: &str) -> Result<(bool, Value)> {
    let arguments = SMALL.split(' ').chain(arguments.split_whitespace());
    let output = cellmesh().args(arguments).env("CELLMESH_PLANT", bug).output().await?;
    let report = serde_json::from_slice(&output.stdout);
    Ok((output.status.success(), report.with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?))
}

async fn assert_catches(bug: &str) -> Result<()> {
    let (succeeded, report) = drill("--patience 10s", bug).await?;
    assert!(!succeeded && report["wrong_answers"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn it_passes_with_every_held_slot_split_and_moved() -> Result<()> {
    let (succeeded, report) = drill("", "").await?;
    assert!(succeeded && report["wrong_answers"] == 0, "{report:#}");
    assert_eq!(report["splits"], 4);
    assert!(report["moves"].as_u64() >= Some(2 * 5) && report["items_checked_exactly"].as_u64() > Some(3000));
    Ok(())
}

#[tokio::test]
async fn it_catches_a_lost_delta() -> Result<()> {
    assert_catches("lost-delta").await
}

#[tokio::test]
async fn it_catches_a_doubled_increment() -> Result<()> {
    assert_catches("doubled-increment").await
}

#[tokio::test]
async fn it_catches_a_revived_removal() -> Result<()> {
    assert_catches("revived-removal").await
}
