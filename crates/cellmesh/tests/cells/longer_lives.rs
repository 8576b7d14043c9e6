//! A dark cell adds to keys that look expired, while the core has given them a longer life.

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, Shape};
use serde_json::Value;

use crate::data::Crates;
use crate::{output_of, plan, start};

const SHIP: &str = "field-1";
const OTHER_SHIP: &str = "field-2";
const DEPOT: &str = "core-1";

/// A write with `K` for the key and `#` for a number, a read, and its reply after three such writes.
const TYPES: [[&str; 3]; 6] = [
    ["INCRBY K #", "GET K", "111"],
    ["SADD K #", "SMEMBERS K", "[1, 10, 100]"],
    ["HINCRBY K f #", "HGET K f", "111"],
    ["ZADD K # #", "ZRANGE K 0 -1", "[1, 10, 100]"],
    ["EDGE.ADD K # z 1", "EDGE.COUNT K", "3"],
    [r##"JSON.MERGE K $ {"#":0}"##, "JSON.OBJLEN K", "3"],
];
const LIVES: [&str; 2] = ["PERSIST K", "EXPIRE K 1000"];

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_life_keeps_the_old_data_and_a_rate_limit_starts_afresh() -> Result<()> {
    let cluster = start(1, 1).await?;
    let cases = LIVES.iter().flat_map(|life| TYPES.map(|[write, read, reply]| [life, write, read, reply]));
    let cases = cases.enumerate().map(|(index, lines)| {
        let [life, write, read, reply] = lines.map(|line| line.replace(" K", &format!(" key{index}")));
        (format!("key{index}"), life, move |number: &str| write.replace('#', number), read, reply)
    });
    let cases: Vec<_> = cases.collect();
    for (key, _, write, ..) in &cases {
        cluster.run(DEPOT, write("100")).await?;
        cluster.run(DEPOT, format!("EXPIRE {key} 6")).await?;
    }
    cluster.run(DEPOT, "SET limit 100 EX 6").await?;
    cluster.wait_for_reply(SHIP, "GET limit", "100").await?;
    cluster.wait_until_caught_up().await?;

    cluster.relay.isolate(SHIP, Cut::Reset);
    for (_, life, write, ..) in &cases {
        assert_eq!(cluster.run(DEPOT, life.as_str()).await?, "1");
        cluster.run(SHIP, write("10")).await?;
    }
    cluster.wait_for_reply_everywhere("EXISTS limit", "0").await?;
    for (_, _, write, ..) in &cases {
        cluster.run(SHIP, write("1")).await?;
    }
    for cell in [SHIP, DEPOT] {
        assert_eq!(cluster.run(cell, "INCR limit").await?, "1");
        cluster.run(cell, "EXPIRE limit 1000").await?;
    }
    cluster.kill(SHIP).await?;
    cluster.serve(SHIP).await?;
    cluster.wait_for_reply(SHIP, "GET key0", "1").await?;

    cluster.relay.heal();
    for (key, _, _, read, reply) in &cases {
        cluster.wait_for_reply_everywhere(read.as_str(), reply).await?;
        assert_eq!(cluster.run(SHIP, format!("MESH CONFLICTS {key}")).await?, "[]");
    }
    cluster.wait_for_reply_everywhere("GET limit", "2").await
}

/// One depot, which looks for expired keys every tenth of the horizon, and two ships.
async fn start_with_horizon(horizon: &str) -> Result<Cluster> {
    let ships = [SHIP, OTHER_SHIP].map(|ship| CellPlan::field(ship, ["{crates}"]));
    let plan = ClusterPlan { horizon: Some(horizon.into()), ..plan(1, 0) };
    Cluster::start(ships.into_iter().fold(plan, ClusterPlan::with)).await
}

/// Waits until the depot has deleted a new key, and so has passed those that had expired before.
async fn wait_for_the_keeper(cluster: &Cluster, key: &str) -> Result<()> {
    cluster.run(DEPOT, format!("SET {key} 1 PX 1")).await?;
    let is_deleted = || async {
        let sizes: Value = serde_json::from_str(&cluster.run(DEPOT, format!("MESH KEYINFO {key}")).await?)?;
        ensure!(sizes["metadata_bytes"] == 0, "it keeps {sizes}");
        Ok(())
    };
    cluster.wait_for("the keeper to delete a key", is_deleted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_came_by_courier_waits_for_the_ship_that_sent_it() -> Result<()> {
    let (cluster, drive) = (start_with_horizon("1s").await?, tempfile::tempdir()?);
    let file = drive.path().join("in").display().to_string();
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.run(SHIP, "SET {crates}:permit valid EX 1000").await?;
    for (cell, step) in [(SHIP, "pack"), (DEPOT, "unpack")] {
        output_of(&["courier", step, &file, "--dir", &cluster.folder(cell).display().to_string()]).await?;
    }
    cluster.run(SHIP, "PERSIST {crates}:permit").await?;
    assert_eq!(cluster.run(DEPOT, "PEXPIRE {crates}:permit 1").await?, "1");
    wait_for_the_keeper(&cluster, "{crates}:witness").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET {crates}:permit", "valid").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_waits_for_the_ship_that_read_it_ahead_of_a_backlog() -> Result<()> {
    let cluster = start_with_horizon("1s").await?;
    cluster.relay.isolate(OTHER_SHIP, Cut::Reset);
    Crates { count: 20_000, size_bytes: 2000 }.write(&cluster, OTHER_SHIP).await?;
    let keys = Vec::from_iter((0..5).map(|index| format!("{{crates}}:permit{index}")));
    for key in &keys {
        cluster.run(OTHER_SHIP, format!("SET {key} valid EX 1000")).await?;
    }
    cluster.relay.shape(OTHER_SHIP, Shape { bytes_per_second: Some(50e3), ..Shape::default() });
    cluster.relay.heal();
    let (read, all_valid) = (format!("MGET {}", keys.join(" ")), "[valid, valid, valid, valid, valid]");
    let shows_them = || async {
        let mut client = cluster.connect(SHIP).await?;
        client.run("MESH READS STRICT").await?;
        let reply = client.show(read.as_str()).await?;
        ensure!(reply == all_valid, "it gives {reply}");
        Ok(())
    };
    cluster.wait_for("the keys to be read ahead", shows_them).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    let is_dark = || async {
        let fleet: Vec<Value> = serde_json::from_str(&cluster.run(DEPOT, "MESH FLEET").await?)?;
        ensure!(fleet.iter().any(|cell| cell["name"] == SHIP && cell["state"] == "dark"));
        Ok(())
    };
    cluster.wait_for("the link to end", is_dark).await?;
    cluster.relay.shape(OTHER_SHIP, Shape::default());
    for key in &keys {
        assert_eq!(cluster.run(SHIP, format!("PERSIST {key}")).await?, "1");
        assert_eq!(cluster.run(DEPOT, format!("PEXPIRE {key} 1")).await?, "1");
    }
    wait_for_the_keeper(&cluster, "{crates}:witness").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere(read.as_str(), all_valid).await
}
