//! What a cell says of its own commands and clients: `SLOWLOG`, `INFO`, `MEMORY USAGE` and `CLIENT KILL`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, Reply, Shape, command, render};
use itertools::Itertools;

use crate::data::{noise, run_all};
use crate::{plan, start};

async fn info(client: &mut Client, section: &str) -> Result<String> {
    Ok(render(&client.run(command!["INFO", section]).await?))
}

/// The latest slow command, and the microseconds of one of its waits.
async fn last_slow(client: &mut Client, wait: &str) -> Result<(String, i64)> {
    let Reply::Array(entries) = client.run("SLOWLOG GET 1 WITHWAITS").await? else { bail!("no list") };
    let Some(Reply::Array(entry)) = entries.first() else { bail!("no slow command") };
    let waits = render(&entry[6]);
    let mut words = waits.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty());
    Ok((render(&entry[3]), words.by_ref().skip_while(|word| *word != wait).nth(1).context(waits.clone())?.parse()?))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slow_log_says_whether_a_command_ran_long_or_waited_for_a_link() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let members = |part| format!("SADD {{east}}crew {}", (part * 1000..(part + 1) * 1000).join(" ")).into();
    run_all(&cluster, "ship", (0..300).map(members)).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.shape("ship", Shape { bytes_per_second: None, round_trip: Duration::from_millis(400) });
    let mut client = cluster.connect("ship").await?;

    client.run("SET elsewhere 1").await?;
    let (command, micros) = last_slow(&mut client, "link").await?;
    assert!(command == "[SET, elsewhere, 1]" && (390_000..4_000_000).contains(&micros), "{command}: {micros}");
    let waits = info(&mut client, "waits").await?;
    let total = waits.lines().find_map(|line| line.strip_prefix("wait_link_usec:")).context(waits.clone())?;
    assert!(total.trim().parse::<i64>()? >= micros, "{waits}");

    client.run("SLOWLOG RESET").await?;
    client.run("CONFIG SET slowlog-log-slower-than 2000").await?;
    client.run("SMEMBERS {east}crew").await?;
    let (command, micros) = last_slow(&mut client, "running").await?;
    assert!(command == "[SMEMBERS, {east}crew]" && micros >= 2000, "{command}: {micros}");

    client.run("CONFIG SET slowlog-log-slower-than 0").await?;
    client.run(command!["SET", "{east}k", "x".repeat(200)]).await?;
    let (command, micros) = last_slow(&mut client, "disk").await?;
    assert!(command.ends_with("x... (72 more bytes)]") && micros > 0, "{command}: {micros}");
    client.call("AUTH someone secret").await?;
    assert_eq!(last_slow(&mut client, "link").await?, ("[AUTH, (redacted)]".into(), 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn info_counts_every_call_and_failure_whether_pipelined_or_forwarded() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let mut client = cluster.connect("ship").await?;
    client.run("CONFIG RESETSTAT").await?;
    for key in ["{east}k", "elsewhere"] {
        let calls = [(100, "INCR"), (300, "GET"), (7, "SCARD")].map(|(count, name)| vec![command![name, key]; count]);
        client.pipeline(&calls.concat()).await?;
    }
    client.run("MESH ONCE token INCR elsewhere").await?;
    let calls = info(&mut client, "commandstats").await?;
    for (name, count, failed) in [("incr", 201, 0), ("get", 600, 0), ("scard", 14, 14)] {
        let line = calls.lines().find(|line| line.starts_with(&format!("cmdstat_{name}:calls={count},")));
        assert!(line.is_some_and(|line| line.ends_with(&format!("failed_calls={failed}"))), "{name}: {calls}");
    }
    assert!(info(&mut client, "errorstats").await?.contains("errorstat_WRONGTYPE:count=14\r"));
    assert!(info(&mut client, "latencystats").await?.contains("latency_percentiles_usec_get:p50="));
    assert!(!info(&mut client, "default").await?.contains("cmdstat"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn info_counts_the_keys_that_exist_and_memory_usage_sizes_them_at_any_cell() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let mut client = cluster.connect("core-1").await?;
    assert!(!info(&mut client, "keyspace").await?.contains("db0"));
    for write in ["INCR gone", "DEL gone", "SET over 1 PX 1", "SET brief 1 EX 1000"] {
        client.run(write).await?;
    }
    client.run(command!["SET", "photo", noise(0, 50_000)]).await?;
    let has_count = async |count: usize| {
        let text = info(&mut cluster.connect("core-1").await?, "keyspace").await?;
        ensure!(text.contains(&format!("db0:keys={count},expires=1,avg_ttl=9")), "{text}");
        Ok(())
    };
    cluster.wait_for("the count", || has_count(2)).await?;
    run_all(&cluster, "core-1", (0..30_000).map(|index| command!["SET", format!("key:{index}"), 1])).await?;
    cluster.wait_for("the count of a larger store", || has_count(30_002)).await?;

    for cell in cluster.names() {
        let bytes: usize = cluster.run(&cell, "MEMORY USAGE photo SAMPLES 0").await?.parse()?;
        assert!((50_000..50_200).contains(&bytes), "{bytes}");
        assert_eq!(cluster.connect(&cell).await?.run("MEMORY USAGE gone").await?, Reply::Null);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn client_kill_closes_idle_and_blocked_clients_and_spares_the_others() -> Result<()> {
    let cluster = start(1, 0).await?;
    let connect = || cluster.connect("core-1");
    let (mut killer, mut idle, mut blocked, mut other) = tokio::try_join!(connect(), connect(), connect(), connect())?;
    let id = render(&idle.run("CLIENT ID").await?);
    blocked.run("CLIENT SETNAME blocked").await?;
    blocked.run("SET k 1").await?;
    assert_eq!(killer.run(command!["CLIENT", "KILL", "ID", &id]).await?, Reply::Integer(1));
    assert_eq!(killer.run(command!["CLIENT", "KILL", "ID", &id]).await?, Reply::Integer(0));
    assert!(idle.call("PING").await.is_err());

    let has_blocked = async |count: usize| {
        let text = info(&mut connect().await?, "clients").await?;
        ensure!(text.contains(&format!("blocked_clients:{count}\r")), "{text}");
        Ok(())
    };
    let kill = async {
        cluster.wait_for("it to block", || has_blocked(1)).await?;
        killer.run("CLIENT KILL NAME blocked TYPE normal").await
    };
    let (waited, killed) = tokio::join!(blocked.call("WAIT 5 0"), kill);
    assert!(waited.is_err_and(|error| !error.to_string().contains("no reply")) && killed? == Reply::Integer(1));
    other.run("PING").await?;
    cluster.wait_for("its end", || has_blocked(0)).await?;

    assert_eq!(render(&killer.call("CLIENT KILL 192.0.2.1:1").await?).trim_start_matches('-'), "ERR No such client");
    let id = render(&killer.run("CLIENT ID").await?);
    assert_eq!(killer.run(command!["CLIENT", "KILL", "ID", &id, "SKIPME", "no"]).await?, Reply::Integer(1));
    assert!(killer.call("PING").await.is_err());
    Ok(())
}
