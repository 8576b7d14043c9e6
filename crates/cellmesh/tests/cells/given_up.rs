//! Sound writes that are given up beside damage come back from the file that the cell writes.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, command};
use itertools::Itertools;

use crate::data::{noise, run_all, run_when_ready};
use crate::{output_of, start};

const SHIP: &str = "field-1";
const DEPOT: &str = "core-1";

/// Flips a bit in each copy of the text.
fn damage(folder: &Path, text: &str) -> Result<()> {
    let mut count = 0;
    for path in fs::read_dir(folder)?.flatten().map(|entry| entry.path()).filter(|path| path.is_file()) {
        let mut bytes = fs::read(&path)?;
        let places = bytes.windows(text.len()).positions(|window| window == text.as_bytes()).collect_vec();
        places.iter().for_each(|at| bytes[*at] ^= 1);
        if !places.is_empty() {
            fs::write(path, bytes)?;
            count += 1;
        }
    }
    ensure!(count > 0, "no file has the text");
    Ok(())
}

/// Returns the file's text.
async fn import_given_up(cluster: &Cluster, folder: &str) -> Result<String> {
    let file = cluster.folder(SHIP).join("data").join(folder).join("given-up.jsonl");
    cluster.wait_until("the file", || file.exists()).await?;
    let address = cluster.address(DEPOT)?;
    let (host, port) = (address.ip().to_string(), address.port().to_string());
    output_of(&["import", &file.to_string_lossy(), "--host", &host, "--port", &port]).await?;
    Ok(fs::read_to_string(file)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn those_that_follow_a_lost_block_of_the_log() -> Result<()> {
    let cluster = start(1, 1).await?;
    let sent = ["HSET hash sent 1", "INCRBY count 10", r#"JSON.SET document $ {"a":1}"#, "RPUSH list a"];
    run_all(&cluster, SHIP, sent.map(Command::from)).await?;
    cluster.wait_for_reply(DEPOT, "LLEN list", "1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    // One block that is too large to be repeated has all the keys.
    let large =
        (0..500).fold(command!["HSET", "hash"], |large, field| large.with(field.to_string()).with(noise(field, 100)));
    let lost =
        ["MULTI", "INCR count", "JSON.SET document $.lost 1", "RPUSH list lost", "SET note lost"].map(Command::from);
    run_all(&cluster, SHIP, lost.into_iter().chain([large, "EXEC".into()])).await?;
    let later = [
        "HSET hash later 2",
        "HSET hash gone 3",
        "HDEL hash gone",
        "INCRBY count 100",
        "JSON.SET document $.b 2",
        "RPUSH list b",
        "SET note later",
        "SET other kept",
    ];
    for write in later {
        cluster.run(SHIP, write).await?;
    }
    cluster.kill(SHIP).await?;
    damage(&cluster.folder(SHIP).join("data/log"), &noise(250, 100)[..12])?;
    cluster.serve(SHIP).await?;
    let rows = import_given_up(&cluster, "log.damaged").await?;
    assert!(!["sent", "gone", "other"].iter().any(|name| rows.contains(name)), "{rows}");
    cluster.relay.heal();
    for (read, expected) in [
        ("HMGET hash sent later gone", "[1, 2, nil]"),
        ("GET count", "111"),
        ("JSON.GET document .b", "2"),
        ("LRANGE list 0 -1", "[a, b]"),
        ("MGET note other", "[later, kept]"),
    ] {
        cluster.wait_for_reply_everywhere(read, expected).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn those_in_a_sound_table_beside_a_block_that_is_lost_with_its_parity() -> Result<()> {
    const FIELDS: usize = 6000;
    let cluster = start(1, 1).await?;
    let set = |field: usize, bytes| command!["HSET", "hash", format!("{field:05}"), noise(field, bytes)];
    run_all(&cluster, SHIP, (0..FIELDS).step_by(2).map(|field| set(field, 200))).await?;
    cluster.wait_for_reply(DEPOT, "HLEN hash", &(FIELDS / 2).to_string()).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.stop(SHIP).await?;
    cluster.serve(SHIP).await?;
    run_when_ready(&cluster, SHIP, "HLEN hash").await?;
    let size = |field| if field % 10 == 1 { 2000 } else { 20 };
    run_all(&cluster, SHIP, (1..FIELDS).step_by(2).map(|field| set(field, size(field)))).await?;
    cluster.stop(SHIP).await?;
    let data = cluster.folder(SHIP).join("data");
    fs::remove_dir_all(data.join("store/spares"))?;
    damage(&data.join("store"), &noise(3000, 200)[..40])?;
    fs::write(data.join("store.is-damaged"), "a flipped bit")?;
    cluster.serve(SHIP).await?;
    assert!(!import_given_up(&cluster, "store.damaged").await?.is_empty());
    cluster.relay.heal();
    cluster.wait_for_reply(DEPOT, "HLEN hash", &FIELDS.to_string()).await?;
    let mut client = cluster.connect(DEPOT).await?;
    for field in (1..FIELDS).step_by(2) {
        assert!(client.show(format!("HGET hash {field:05}")).await? == noise(field, size(field)), "field {field}");
    }
    Ok(())
}
