//! Power that fails under a cell while it is being filled.

use anyhow::{Result, ensure};
use cellmesh_harness::{ReplyExt, command};
use serde_json::Value;

use super::machine::{Machine, NO_FUSE};
use crate::data::{placement, run_all, start_unbalanced};

const KEY_COUNT: u64 = 12_000;

/// Text that hardly compresses. Every other one is stored apart from its row.
fn text(index: u64) -> String {
    let word = |at: u64| format!("{:016x}", (index << 16 | at).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (0..if index.is_multiple_of(2) { 300 } else { 1 }).map(word).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_home_that_loses_power_in_mid_fill_ends_with_every_value() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 3).await?;
    let (slot, homes, others) = placement(&cluster, "{cargo}").await?;
    let (home, new) = (&homes[0], &others[0]);
    run_all(&cluster, home, (0..KEY_COUNT).map(|it| command!["SET", format!("{{cargo}}:{it}"), text(it)])).await?;
    let count = async |cell: &str, name: &str| {
        let status: Value = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
        anyhow::Ok(status[name].as_u64().unwrap_or(0))
    };
    for home in &homes {
        let is_stored = || async {
            ensure!(count(home, "stored_bytes").await? > 20 << 20);
            Ok(())
        };
        cluster.wait_for("a flush", is_stored).await?;
    }
    cluster.stop(new).await?;
    let machine = Machine::new(&cluster.folder(new))?;
    machine.settle()?;
    cluster.change_map(home, command!["MESH", "MOVE", slot, &homes[2], new]).await?;
    for (seed, bytes) in [(1, 12 << 20), (2, 1 << 20)] {
        let mut cell = machine.program(NO_FUSE).args(["serve", "--dir"]).arg(cluster.folder(new)).spawn()?;
        let has_begun = || async {
            let is_over = seed > 1 && count(home, "moving_slots").await? == 0;
            ensure!(is_over || count(new, "filled_bytes").await? > bytes);
            Ok(())
        };
        cluster.wait_for("rows to come", has_begun).await?;
        cell.kill().await?;
        machine.cut(0.5, seed)?;
    }
    cluster.serve(new).await?;
    cluster
        .wait_for("the move", || async {
            ensure!(count(home, "moving_slots").await? == 0);
            Ok(())
        })
        .await?;
    cluster.wait_until_caught_up().await?;
    let mut client = cluster.connect(new).await?;
    for index in 0..KEY_COUNT {
        ensure!(client.run(format!("GET {{cargo}}:{index}")).await?.text()? == text(index), "key {index} differs");
    }
    for name in ["forwarded", "journal_faults", "damaged_spans"] {
        ensure!(count(new, name).await? == 0, "{name}");
    }
    Ok(())
}
