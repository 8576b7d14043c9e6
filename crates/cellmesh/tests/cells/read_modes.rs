//! Behind a backlog, every kind of read keeps the promise of its mode or is refused.

mod overdue;
mod starved;

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, Shape, command, render};

use crate::data::{Crates, placement, run_all, start_unbalanced};

/// A field cell that is back with these writes, behind ten minutes of crates that go first.
pub async fn behind_a_backlog(before: &[&str], dark: &[&str]) -> Result<Cluster> {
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
            ensure!(refusal.contains("BEHIND"), "SCAN gives {refusal}");
            Ok(())
        };
        cluster.wait_for("the backlog to be announced", is_announced).await?;
    }
    Ok(cluster)
}

pub async fn strict(cluster: &Cluster, cell: &str) -> Result<Client> {
    let mut client = cluster.connect(cell).await?;
    client.run("MESH READS STRICT").await?;
    Ok(client)
}

async fn transaction(client: &mut Client, steps: &[&str]) -> Result<String> {
    let commands: Vec<Command> = ["MULTI"].iter().chain(steps).chain(&["EXEC"]).map(|&step| step.into()).collect();
    Ok(render(&client.pipeline(&commands).await?[steps.len() + 1]))
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_transactions_and_paths_fetch_their_keys() -> Result<()> {
    let dark = [
        "SET {crates}:a 1",
        "SET {crates}:b 2",
        "SET {crates}:c 3",
        "SET {crates}:d 4",
        "EDGE.ADD {crates}:roads a b 1",
    ];
    let cluster = behind_a_backlog(&[], &dark).await?;
    let (_, homes, others) = placement(&cluster, "{crates}:a").await?;
    let mut client = strict(&cluster, &others[0]).await?;
    assert_eq!(transaction(&mut client, &["GET {crates}:c", "INCR {crates}:visits"]).await?, "[3, 1]");
    let mut at_home = strict(&cluster, &homes[0]).await?;
    assert_eq!(transaction(&mut at_home, &["DECR {crates}:d", "GET {crates}:d"]).await?, "[3, 3]");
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
    let path = client.show(command!["EDGE.PATH", 2, "{crates}:roads", local_graph, "a", "c"]).await?;
    assert_eq!(path, "[3, [a, b, c]]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_does_not_wait_and_shows_what_was_fetched() -> Result<()> {
    let cluster = behind_a_backlog(&["SET {crates}:gone 1"], &["SET {crates}:new 1", "DEL {crates}:gone"]).await?;
    let mut client = cluster.connect("core-1").await?;
    assert_eq!(client.show("KEYS {crates}:[a-z]*").await?, "[{crates}:gone]");
    client.run("MESH READS STRICT").await?;
    assert_eq!(client.show("EXISTS {crates}:new {crates}:gone").await?, "1");
    client.run("MESH READS MERGED").await?;
    assert_eq!(client.show("KEYS {crates}:[a-z]*").await?, "[{crates}:new]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strict_listing_is_complete_or_refused() -> Result<()> {
    let cluster =
        behind_a_backlog(&["SET {crew}:gone 1", "SET {crew}:old 1"], &["SET {crew}:new 1", "DEL {crew}:gone"]).await?;
    cluster.change_map("core-1", "MESH PRIORITY {crew} 2").await?;
    for cell in ["core-1", "core-2"] {
        let list = || async { Ok(render(&strict(&cluster, cell).await?.run("KEYS {crew}:*").await?)) };
        let listed = cluster.wait_for("the span to arrive", list).await?;
        assert!(["[{crew}:new, {crew}:old]", "[{crew}:old, {crew}:new]"].contains(&&*listed), "{listed}");
    }
    assert!(strict(&cluster, "core-1").await?.show("DBSIZE").await?.contains("BEHIND"));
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

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_values_are_read_ahead_and_then_replaced() -> Result<()> {
    let writes = Vec::from_iter((0..2000).map(|index| format!("SET {{crates}}:state:{index} packed")));
    let cluster = behind_a_backlog(&[], &Vec::from_iter(writes.iter().map(String::as_str))).await?;
    let (_, homes, _) = placement(&cluster, "{crates}:a").await?;
    let mut client = strict(&cluster, &homes[0]).await?;
    for first in (0..2000).step_by(200) {
        let keys = (first..first + 200).map(|index| format!("{{crates}}:state:{index}"));
        let commands = Vec::from_iter(keys.flat_map(|key| [command!["GET", key], command!["SET", key, "sent"]]));
        let replies = Vec::from_iter(client.pipeline(&commands).await?.iter().map(render));
        assert_eq!(replies, ["packed", "OK"].repeat(200));
    }
    Ok(())
}

/// Each case has a write that both cells have, one made in the dark, a read, a write after it, and the read's last reply.
const WRITES_AFTER_READS: [[&str; 5]; 12] = [
    ["SET K 1", "SET K 50", "GET K", "INCR K", "51"],
    ["SET K 1", "INCRBY K 5", "GET K", "SET K 7", "7"],
    ["SET K 1", "DEL K", "GET K", "INCR K", "1"],
    ["SET K 0.1", "INCRBYFLOAT K 0.5", "GET K", "INCRBYFLOAT K 0.25", "0.85"],
    ["SADD K a", "SADD K b", "SCARD K", "SADD K c", "3"],
    ["SADD K a", "SADD K b", "SCARD K", "SREM K b", "1"],
    ["SADD K a", "SADD K b", "SCARD K", "DEL K", "0"],
    ["ZADD K 2 a", "ZADD K 1 b", "ZRANGE K 0 -1", "ZPOPMIN K", "[a]"],
    ["HSET K f 1", "HSET K f 2", "HGET K f", "HSET K f 3", "3"],
    ["JSON.SET K $ [1]", "JSON.ARRAPPEND K $ 2", "JSON.GET K", "JSON.ARRAPPEND K $ 3", "[1,2,3]"],
    [r#"JSON.SET K $ {"a":1,"b":1}"#, "JSON.SET K $.a 2", "JSON.GET K", "JSON.SET K $.b 3", r#"{"a":2,"b":3}"#],
    [r#"JSON.SET K $ {"a":1}"#, r#"JSON.SET K $ {"a":5}"#, "JSON.GET K", "JSON.NUMINCRBY K $.a 1", r#"{"a":6}"#],
];

#[tokio::test(flavor = "multi_thread")]
async fn a_write_after_a_fetch_ends_as_if_the_backlog_had_come_first() -> Result<()> {
    let column = |column: usize| {
        let cases = WRITES_AFTER_READS.iter().enumerate();
        Vec::from_iter(cases.map(|(index, case)| case[column].replace(" K", &format!(" {{crates}}:case:{index}"))))
    };
    let [before, dark, reads, writes, replies] = [0, 1, 2, 3, 4].map(column);
    let [before, dark] = [&before, &dark].map(|writes| Vec::from_iter(writes.iter().map(String::as_str)));
    let cluster = behind_a_backlog(&before, &dark).await?;
    let home = placement(&cluster, "{crates}:a").await?.1.remove(0);
    let mut client = strict(&cluster, &home).await?;
    for ((read, write), reply) in reads.iter().zip(&writes).zip(&replies) {
        client.run(read.as_str()).await?;
        client.run(write.as_str()).await?;
        assert_eq!(client.show(read.as_str()).await?, *reply, "after {write}");
    }
    cluster.relay.shape("field-1", Shape::default());
    cluster.wait_until_caught_up().await?;
    for (read, reply) in reads.iter().zip(&replies) {
        assert_eq!(cluster.connect_local("field-1").await?.show(read.as_str()).await?, *reply, "{read}");
    }
    assert_eq!(client.show("MESH CONFLICTS {crates}:case:8").await?, "[]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_field_cell_refuses_no_strict_read() -> Result<()> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    cluster.run("field-1", "SET {crates}:a 1").await?;
    cluster.wait_until_caught_up().await?;
    let mut client = strict(&cluster, "field-1").await?;
    // Only pings cross its links, several of them.
    for _ in 0..20 {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(client.show("GET {crates}:a").await?, "1");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strict_drop_of_an_index_says_that_a_backlog_may_have_more_of_its_keys() -> Result<()> {
    let before = ["MESH FLUSH ON", "FT.CREATE lots PREFIX 1 {crates}:lot SCHEMA kg NUMERIC"];
    let cluster = behind_a_backlog(&before, &["HSET {crates}:lot kg 1"]).await?;
    let reply = strict(&cluster, "core-1").await?.show("FT.DROPINDEX lots DD").await?;
    ensure!(reply.contains("UNCERTAIN"), "{reply}");
    Ok(())
}
