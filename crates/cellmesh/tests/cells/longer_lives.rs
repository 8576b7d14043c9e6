//! A dark cell adds to keys that look expired, while the core has given them a longer life.

use anyhow::Result;
use cellmesh_harness::Cut;

use crate::start;

const SHIP: &str = "field-1";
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
