//! Data that a release stored opens whole. Each archive is a cell's `data` folder after a clean stop, more writes and a
//! kill, so it has rows in the store and entries in the log. An archive is never made again.

use anyhow::{Result, ensure};
use cellmesh_harness::Cluster;
use tokio::process::Command;

use crate::plan;

/// What every archive holds: each data type, a token, and a map with a split slot.
const CONTENT: [(&str, &str); 11] = [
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

async fn check_folder(release: &str, more_content: &[(&str, &str)]) -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let archive = format!("{}/tests/cells/release-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xzf", &archive, "-C"]).arg(cluster.folder("core-1")).status().await?;
    ensure!(unpacked.success(), "tar ended with {unpacked}");
    cluster.serve_all().await?;
    for &(command, reply) in CONTENT.iter().chain(more_content) {
        assert_eq!(cluster.connect("core-1").await?.show(command).await?, reply, "{command}");
    }
    Ok(())
}

#[tokio::test]
async fn a_folder_of_the_first_release_opens_with_every_data_type_its_tokens_and_its_map() -> Result<()> {
    check_folder("0.1.0", &[("DBSIZE", "9")]).await
}

#[tokio::test]
async fn a_folder_of_the_second_release_opens_with_its_receipts_and_a_large_keys_index_too() -> Result<()> {
    let content = [
        ("DBSIZE", "10"),
        ("MESH ONCE order-2 DECRBY stock 5", "37"),
        ("MESH ONCE order-2 INCR other", "ERR this token was used for another command"),
        ("ZCARD queue", "32999"),
        ("ZRANK queue 20000", "19999"),
        ("ZRANGE queue 6 7", "[00006, 00008]"),
    ];
    check_folder("0.2.0", &content).await
}

#[tokio::test]
async fn a_folder_of_the_third_release_opens_with_its_stock_and_its_journals_too() -> Result<()> {
    let content = [
        ("DBSIZE", "12"),
        ("MESH ONCE order-3 STOCK.TAKE blankets 30", "70"),
        ("STOCK.GET blankets", "[70, 70]"),
        ("GET limit", "1"),
        ("ZCARD queue", "32999"),
        ("EXISTS gone kept", "0"),
    ];
    check_folder("0.3.0", &content).await
}
