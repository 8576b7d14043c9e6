//! Behind a backlog, every kind of read is right, counted as stale or refused.

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, Shape, command, render};

use crate::data::{Crates, placement, run_all, start_unbalanced};

/// A field cell that is back with these writes, behind ten minutes of crates that go first.
async fn behind_a_backlog(before: &[&str], dark: &[&str]) -> Result<Cluster> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    cluster.change_map("core-1", "MESH PRIORITY {crates} 1").await?;
    run_all(&cluster, "core-1", before.iter().map(|&write| write.into())).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    Crates { count: 20_000, size_bytes: 2000 }.write(&cluster, "field-1").await?;
    run_all(&cluster, "field-1", dark.iter().map(|&write| write.into())).await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(50e3), ..Shape::default() });
    cluster.relay.heal();
    for cell in ["core-1", "core-2"] {
        let is_announced = || async {
            let refusal = strict(&cluster, cell).await?.show("SCAN 0 MATCH {crates}*").await?;
            ensure!(refusal.contains("TRYAGAIN"), "SCAN gives {refusal}");
            Ok(())
        };
        cluster.wait_for("the backlog to be announced", is_announced).await?;
    }
    Ok(cluster)
}

async fn strict(cluster: &Cluster, cell: &str) -> Result<Client> {
    let mut client = cluster.connect(cell).await?;
    client.run("MESH READS STRICT").await?;
    Ok(client)
}

async fn stale_reads(cluster: &Cluster, cell: &str) -> Result<u64> {
    Ok(cluster.connect(cell).await?.status().await?.stale_reads)
}

async fn transaction(client: &mut Client, steps: &[&str]) -> Result<String> {
    let commands: Vec<Command> = ["MULTI"].iter().chain(steps).chain(&["EXEC"]).map(|&step| step.into()).collect();
    Ok(render(&client.pipeline(&commands).await?[steps.len() + 1]))
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_transactions_and_paths_fetch_their_keys() -> Result<()> {
    let dark = ["SET {crates}:a 1", "SET {crates}:b 2", "SET {crates}:c 3", "EDGE.ADD {crates}:roads a b 1"];
    let cluster = behind_a_backlog(&[], &dark).await?;
    let (_, homes, others) = placement(&cluster, "{crates}:a").await?;
    let mut client = strict(&cluster, &others[0]).await?;
    let mixed = transaction(&mut client, &["GET {crates}:c", "INCR {crates}:visits"]).await?;
    assert!(mixed.contains("TRYAGAIN") || mixed == "[3, 1]", "a read beside a write gave {mixed}");
    assert_eq!(transaction(&mut client, &["GET {crates}:a", "GET {crates}:b"]).await?, "[1, 2]");

    let mut local_graph = None;
    for key in (0..100).map(|index| format!("ferries:{index}")) {
        if placement(&cluster, &key).await?.1 != homes {
            local_graph = Some(key);
            break;
        }
    }
    let local_graph = local_graph.expect("both cells have slots");
    client.run(command!["EDGE.ADD", local_graph, "b", "c", 2]).await?;
    let path = cluster.run(&others[0], command!["EDGE.PATH", 2, "{crates}:roads", local_graph, "a", "c"]).await?;
    assert_eq!(path, "[3, [a, b, c]]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_is_counted_and_lists_what_was_fetched() -> Result<()> {
    let cluster = behind_a_backlog(&["SET {crates}:gone 1"], &["SET {crates}:new 1", "DEL {crates}:gone"]).await?;
    for cell in ["core-1", "core-2"] {
        let mut client = cluster.connect(cell).await?;
        assert_eq!(client.show("EXISTS {crates}:new {crates}:gone").await?, "1");
        let before = stale_reads(&cluster, cell).await?;
        assert_eq!(client.show("KEYS {crates}:[a-z]*").await?, "[{crates}:new]");
        assert_eq!(stale_reads(&cluster, cell).await?, before + 1);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_counters_are_read_ahead_while_they_are_incremented() -> Result<()> {
    let writes = Vec::from_iter((0..2000).map(|index| format!("INCRBY {{crates}}:count:{index} 10")));
    let cluster = behind_a_backlog(&[], &Vec::from_iter(writes.iter().map(String::as_str))).await?;
    let (_, homes, _) = placement(&cluster, "{crates}:a").await?;
    let mut client = strict(&cluster, &homes[0]).await?;
    for first in (0..2000).step_by(100) {
        let keys = (first..first + 100).map(|index| format!("{{crates}}:count:{index}"));
        let commands = Vec::from_iter(keys.flat_map(|key| ["GET", "INCR", "GET"].map(|name| command![name, key])));
        let replies = Vec::from_iter(client.pipeline(&commands).await?.iter().map(render));
        assert_eq!(replies, ["10", "11", "11"].repeat(100));
    }
    Ok(())
}
