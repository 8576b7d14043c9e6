//! Data that a release stored opens whole. Each archive is a cell's `data` folder after a clean stop, more writes and a
//! kill, so it has rows in the store and entries in the log. An archive is never made again.

use anyhow::{Result, ensure};
use cellmesh_harness::Cluster;
use tokio::process::Command;

use crate::plan;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cells/release-0.1.0.tar.gz");

const CONTENT: [(&str, &str); 12] = [
    ("DBSIZE", "9"),
    ("GET note", "two pallets"),
    ("GET fuel", "2.5"),
    ("HGETALL depot", "[bays, 3, city, Mombasa]"),
    ("SMEMBERS crew", "[ana, cy]"),
    ("ZRANGE urgent 0 -1 WITHSCORES", "[water, 2, tents, 4]"),
    ("EDGE.GET routes port camp", r#"[7.5, {"road":"dirt"}]"#),
    ("JSON.GET shipment", r#"{"count":3,"stops":["port","camp"]}"#),
    ("EXPIRETIME permit", "9000000000"),
    ("MESH ONCE order-1 INCRBY stock 2", "42"),
    ("GET stock", "37"),
    ("MESH SPLIT 2", "OK"),
];

#[tokio::test]
async fn a_folder_of_the_first_release_opens_with_every_data_type_its_tokens_and_its_map() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let unpacked = Command::new("tar").args(["-xzf", ARCHIVE, "-C"]).arg(cluster.folder("core-1")).status().await?;
    ensure!(unpacked.success(), "tar ended with {unpacked}");
    cluster.serve_all().await?;
    for (command, reply) in CONTENT {
        assert_eq!(cluster.run("core-1", command).await?, reply, "{command}");
    }
    Ok(())
}
