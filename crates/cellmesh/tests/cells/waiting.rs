//! `WAIT` covers every write that the cell has answered, whichever connection asks.

use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{CellPlan, Cluster, Cut};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::data::run_when_ready;
use crate::plan;

const CORES: [&str; 3] = ["core-1", "core-2", "core-3"];

async fn start_with_ship() -> Result<Cluster> {
    let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("ship", ["{own}"]))).await?;
    cluster.wait_until_caught_up().await?;
    Ok(cluster)
}

/// Leaves the ship with one home, which reaches no other.
fn strand_with_first_home(cluster: &Cluster) {
    for other in &CORES[1..] {
        ["core-1", "ship"].into_iter().for_each(|cell| cluster.relay.separate(cell, other, Cut::Reset));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_on_another_connection_counts_the_fewest_copies_even_after_a_crash() -> Result<()> {
    // The ship saves the first write, and its one home has a copy. That home saves the second, and nobody has a copy.
    for (key, stranded_copies, all_copies) in [("{own}rice", "1", "3"), ("rice", "0", "2")] {
        let cluster = start_with_ship().await?;
        strand_with_first_home(&cluster);
        cluster.wait_for("the write", || cluster.run("ship", format!("SET {key} 1"))).await?;
        cluster.wait_for_reply("ship", "WAIT 2 200", stranded_copies).await?;
        cluster.kill("ship").await?;
        cluster.serve("ship").await?;
        run_when_ready(&cluster, "ship", "EXISTS {own}rice").await?;
        cluster.wait_for_reply("ship", "WAIT 2 200", stranded_copies).await?;
        assert_eq!(cluster.run("ship", "WAIT 2 1000").await?, stranded_copies);
        cluster.relay.heal();
        assert_eq!(cluster.run("ship", format!("WAIT {all_copies} 0")).await?, all_copies);
        assert_eq!(cluster.run("ship", "WAIT 4 200").await?, all_copies);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_confirms_nothing_after_a_write_went_with_its_homes_disk_until_an_operator_accepts_that() -> Result<()> {
    let cluster = start_with_ship().await?;
    strand_with_first_home(&cluster);
    cluster.wait_for("the write", || cluster.run("ship", "SET rice 1")).await?;
    cluster.kill("core-1").await?;
    cluster.wipe("core-1")?;
    cluster.relay.heal();
    cluster.serve("core-1").await?;
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.run("ship", "WAIT 1 1000").await?, "0");
    // A restart forgets how far the lost writes went.
    cluster.kill("ship").await?;
    cluster.serve("ship").await?;
    run_when_ready(&cluster, "ship", "SET rice 2").await?;
    assert_eq!(cluster.run("ship", "WAIT 1 1000").await?, "0");

    assert!(cluster.connect("core-2").await?.show("MESH ACCEPTLOSS core-3").await?.contains("not known"));
    let accept = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.run("core-2", "MESH ACCEPTLOSS core-1").await
    };
    assert_eq!(tokio::try_join!(cluster.run("ship", "WAIT 1 0"), accept)?.0, "0", "it was asked about the lost write");
    assert_eq!(cluster.run("ship", "WAIT 2 0").await?, "2");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_follows_writes_through_splits_and_moves_and_ignores_ranges_without_any() -> Result<()> {
    let cluster = Cluster::start(plan(6, 0).with(CellPlan::field("ship", ["{own}"]))).await?;
    cluster.wait_until_caught_up().await?;
    let slot = cluster.slot_of("core-1", "{own}rice").await?;
    let home = &slot.homes[0];
    cluster.run(home, "MSET {own}rice 1 {own}oil 2").await?;
    // Its other ranges have no copy at the ship.
    assert_eq!(cluster.run(home, "WAIT 3 0").await?, "3");
    cluster.change_map(home, format!("MESH SPLIT {}", slot.id)).await?;
    cluster.move_to_other_homes(home, slot.id).await?;
    assert_eq!(cluster.run(home, "WAIT 3 0").await?, "3");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_wait_sends_pushes_to_redis_py_and_to_no_other_client() -> Result<()> {
    let cluster = start_with_ship().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", "SET {own}rice 1").await?;
    let lines_after_greeting = async |protocol: u8, library: &str| {
        let mut stream = BufReader::new(TcpStream::connect(cluster.address("ship")?).await?);
        let greeting =
            format!("HELLO {protocol}\r\nCLIENT SETINFO LIB-NAME {library}\r\nCLIENT SETINFO LIB-VER 8.2.1\r\n");
        stream.write_all((greeting + "PING\r\nWAIT 1 6000\r\nQUIT\r\n").as_bytes()).await?;
        let (mut lines, mut all) = (stream.lines(), Vec::new());
        while let Some(line) = lines.next_line().await? {
            all.push(line);
        }
        anyhow::Ok(all.rsplit(|line| line == "+PONG").next().unwrap_or_default().join(" "))
    };
    let (python, older, other) = tokio::try_join!(
        lines_after_greeting(3, "redis-py"),
        lines_after_greeting(2, "redis-py"),
        lines_after_greeting(3, "go-redis")
    )?;
    assert!(python.starts_with(">1 $7 waiting ") && python.ends_with("waiting :0 +OK"), "{python}");
    assert_eq!([older, other], [":0 +OK"; 2]);
    Ok(())
}
