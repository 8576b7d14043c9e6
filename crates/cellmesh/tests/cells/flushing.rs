//! `FLUSHALL` beyond loopback, and the lines that it leaves in the log.

use std::fs;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, ReplyExt, render};
use serde_json::Value;

use crate::{output_of, plan, start};

async fn wait_for_switch(cluster: &Cluster, cell: &str, word: &str) -> Result<()> {
    let shows = || async {
        let status: Value = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
        ensure!(status["flush"] == word, "{status}");
        Ok(())
    };
    cluster.wait_for("the switch", shows).await
}

async fn wait_for_lines(cluster: &Cluster, cell: &str, words: &str, count: usize) -> Result<()> {
    let is_whole = |line: &&str| [words, "user=default", "address=127."].iter().all(|part| line.contains(part));
    cluster.wait_until(words, || cluster.log(cell).is_ok_and(|log| log.lines().filter(is_whole).count() == count)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_an_address_beyond_loopback_is_flushed_only_while_an_operator_allows_it() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 1)).await?;
    // This cell never starts, and nobody dials it.
    let far = "[[cell]]\nname = \"far\"\ntier = \"field\"\nclient = \"127.0.0.1:1\"\npeer = \"192.0.2.1:7400\"\n";
    fs::write(cluster.file_path(), fs::read_to_string(cluster.file_path())? + far)?;
    let [file, cells] = [cluster.file_path(), cluster.folder("")].map(|path| path.display().to_string());
    output_of(&["provision", &file, "--out", &cells, "--update"]).await?;
    cluster.serve_all().await?;

    let mut ship = cluster.connect("field-1").await?;
    ship.run("SET crate 1").await?;
    assert!(render(&ship.call("FLUSHDB").await?).contains("MESH FLUSH ON"));
    ship.pipeline(&["MULTI", "FLUSHALL", "EXEC"].map(Into::into)).await?;
    assert_eq!(ship.show("EXISTS crate").await?, "1");
    wait_for_lines(&cluster, "field-1", "a flush was refused", 2).await?;

    ship.run("MESH FLUSH ON").await?;
    wait_for_switch(&cluster, "field-1", "on").await?;
    for cell in ["core-1", "field-1"] {
        cluster.kill(cell).await?;
        cluster.serve(cell).await?;
    }
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.run("field-1", "FLUSHALL").await?, "OK");
    cluster.wait_for_reply_everywhere("EXISTS crate", "0").await?;
    wait_for_lines(&cluster, "field-1", "a flush has begun", 1).await?;
    wait_for_lines(&cluster, "field-1", "a flush has ended", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_on_loopback_is_flushed_until_an_operator_forbids_it() -> Result<()> {
    let cluster = start(1, 1).await?;
    assert_eq!(cluster.run("field-1", "FLUSHALL").await?, "OK");
    cluster.change_map("core-1", "MESH FLUSH OFF").await?;
    wait_for_switch(&cluster, "field-1", "off").await?;
    assert!(render(&cluster.connect("field-1").await?.call("FLUSHALL").await?).contains("MESH FLUSH ON"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn depots_that_crash_just_after_flushing_was_forbidden_do_not_allow_it_again() -> Result<()> {
    let cluster = start(2, 0).await?;
    cluster.run("core-1", "MESH FLUSH OFF").await?;
    wait_for_switch(&cluster, "core-2", "off").await?;
    tokio::try_join!(cluster.kill("core-1"), cluster.kill("core-2"))?;
    // Each starts alone, so that no majority can tell it of the change again.
    for cell in ["core-1", "core-2"] {
        cluster.serve(cell).await?;
        assert!(render(&cluster.connect(cell).await?.call("FLUSHALL").await?).contains("MESH FLUSH ON"), "{cell}");
        cluster.kill(cell).await?;
    }
    Ok(())
}
