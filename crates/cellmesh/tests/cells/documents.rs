//! Documents with thousands of edits, whose commands and merges change many parts at once.

use anyhow::Result;
use cellmesh_harness::{Cut, command};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::start;

const CELLS: [&str; 3] = ["core-1", "field-1", "field-2"];
const EDITS: usize = 2_000;

#[tokio::test(flavor = "multi_thread")]
async fn three_cells_edits_merge_whole_and_outlast_broad_commands_and_a_crash() -> Result<()> {
    let cluster = start(1, 2).await?;
    let counts = |count: usize| Value::from_iter((0..EDITS).map(|index| (format!("c{index}"), count)));
    cluster.run(CELLS[0], command!["JSON.MERGE", "d", "$", json!({"log": [], "counts": counts(0)})]).await?;
    cluster.wait_for_reply_everywhere("JSON.ARRLEN d .log", "0").await?;
    cluster.relay.isolate(CELLS[0], Cut::Reset);
    for cell in CELLS {
        let members = Value::from_iter((0..EDITS).map(|index| (format!("{cell}-{index}"), index)));
        let mut edits = (0..EDITS).map(|index| command!["JSON.ARRAPPEND", "d", "$.log", index]).collect_vec();
        edits.extend([command!["JSON.MERGE", "d", "$.seen", members], "JSON.NUMINCRBY d $.counts.* 1".into()]);
        cluster.connect(cell).await?.pipeline(&edits).await?;
    }
    cluster.relay.heal();
    let log = Value::from_iter((0..3 * EDITS).map(|index| index % EDITS));
    cluster.wait_for_reply_everywhere("JSON.GET d .log", &log.to_string()).await?;
    cluster.wait_for_reply_everywhere("JSON.GET d .counts", &counts(3).to_string()).await?;
    cluster.wait_for_reply_everywhere("JSON.OBJLEN d .seen", &(3 * EDITS).to_string()).await?;

    // Each command of a transaction must see what the one before it changed.
    let commands = [
        "MULTI",
        "JSON.ARRTRIM d $.log 1 2",
        "JSON.ARRAPPEND d $.log 9",
        "JSON.DEL d $.seen[?(@>=0)]",
        "JSON.SET d $.counts.* 5",
        "JSON.NUMINCRBY d $.counts.* 2",
        "EXEC",
    ];
    cluster.connect(CELLS[1]).await?.pipeline(&commands.map(Into::into)).await?;
    cluster.kill(CELLS[1]).await?;
    cluster.serve(CELLS[1]).await?;
    let left = json!({"log": [1, 2, 9], "counts": counts(7), "seen": {}});
    cluster.wait_for_reply_everywhere("JSON.GET d", &left.to_string()).await?;
    assert_eq!(cluster.run(CELLS[2], "MESH CONFLICTS d").await?, "[]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn inserts_in_the_middle_of_an_array_leave_little_metadata() -> Result<()> {
    let cluster = start(1, 0).await?;
    let mut client = cluster.connect(CELLS[0]).await?;
    client.run("JSON.SET d $ []").await?;
    client
        .pipeline(&(0..EDITS).map(|index| command!["JSON.ARRINSERT", "d", "$", index / 2, index]).collect_vec())
        .await?;
    let info: Value = serde_json::from_str(&client.show("MESH KEYINFO d").await?)?;
    assert!(info["metadata_bytes"].as_u64().is_some_and(|bytes| bytes < 100 * EDITS as u64), "{info}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn flushall_clears_the_conflicts_of_a_deleted_document() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.run("core-1", "JSON.SET d $ [1]").await?;
    cluster.wait_for_reply_everywhere("JSON.GET d", "[1]").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("core-1", "DEL d").await?;
    cluster.run("field-1", "JSON.ARRAPPEND d $ 2").await?;
    cluster.relay.heal();
    let is_listed = || async {
        anyhow::ensure!(cluster.run("core-1", "MESH CONFLICTS d").await? != "[]", "the append has not come");
        Ok(())
    };
    cluster.wait_for("the conflict", is_listed).await?;
    assert_eq!(cluster.run("core-1", "FLUSHALL").await?, "OK");
    cluster.wait_for_reply_everywhere("MESH CONFLICTS d", "[]").await
}
