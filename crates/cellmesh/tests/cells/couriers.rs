//! A courier's file counts as merged only if a home has all of it.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use cellmesh_courier::{Label, Reader, Record, Writer};
use cellmesh_harness::{CellPlan, Cluster, Cut, Shape, command};
use cellmesh_settings::CellFolder;

use crate::data::{noise, placement, run_all, run_when_ready, start_unbalanced};
use crate::operations::courier;
use crate::plan;

/// Enough for four chunks.
const FIELDS: usize = 60_000;

/// A dark ship's file with one large hash, in a cluster of two depots with one copy. Also gives the home and the other depot.
async fn pack_a_large_key(file: &str) -> Result<(Cluster, [String; 2])> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    let (_, homes, others) = placement(&cluster, "manifest").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, "field-1", (0..FIELDS).map(|index| command!["HSET", "manifest", index, noise(index, 20)]))
        .await?;
    courier(&cluster, "field-1", &["pack", file]).await?;
    Ok((cluster, [homes[0].clone(), others[0].clone()]))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_key_is_whole_after_an_unpacking_that_has_met_a_move_and_succeeded() -> Result<()> {
    let drive = tempfile::tempdir()?;
    let file = drive.path().join("file").to_string_lossy().into_owned();
    let (cluster, [home, depot]) = pack_a_large_key(&file).await?;
    cluster.relay.shape(&depot, Shape { bytes_per_second: Some(200_000.0), ..Shape::default() });
    let move_in_mid_key = async {
        let has_staged = || async {
            let status: serde_json::Value = serde_json::from_str(&cluster.run(&home, "MESH STATUS").await?)?;
            ensure!(status["staged_bytes"] != 0);
            Ok(())
        };
        cluster.wait_for("the first piece", has_staged).await?;
        cluster.move_slot(&depot, placement(&cluster, "manifest").await?.0, &home, &depot).await
    };
    let unpack = ["unpack", &file];
    let (unpacked, moved) = tokio::join!(courier(&cluster, &depot, &unpack), move_in_mid_key);
    moved?;
    if let Err(complaint) = unpacked {
        assert!(format!("{complaint:#}").contains("unpack the file again"), "{complaint:#}");
        courier(&cluster, &depot, &unpack).await?;
    }
    cluster.wait_for_reply(&depot, "HLEN manifest", &FIELDS.to_string()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unpacking_fails_if_a_home_lacks_a_piece_of_a_large_key_at_its_end() -> Result<()> {
    let drive = tempfile::tempdir()?;
    let [whole, holed] = ["whole", "holed"].map(|name| drive.path().join(name).to_string_lossy().into_owned());
    let (cluster, depots) = pack_a_large_key(&whole).await?;
    let mut input = File::open(&whole)?;
    let label = Label::read(&mut input)?;
    let key = CellFolder::new(cluster.folder("field-1")).courier_key(&label.field_cell)?;
    let (mut reader, mut writer) =
        (Reader::new(input, &key, &label), Writer::new(File::create(&holed)?, &key, &label)?);
    loop {
        match reader.read()? {
            Record::End => break,
            Record::Vouchers(vouchers) => writer.write_vouchers(vouchers)?,
            // To a home, this is as if it had dropped the piece.
            Record::Chunk(chunk) if chunk.span.start.cut_key().is_none() && chunk.span.end.cut_key().is_some() => {}
            Record::Chunk(chunk) => writer.write(&chunk)?,
            _ => {}
        }
    }
    writer.finish()?;
    for depot in &depots {
        let complaint = courier(&cluster, depot, &["unpack", &holed]).await.err().context("it succeeded")?;
        assert!(format!("{complaint:#}").contains("large key"), "{complaint:#}");
    }
    courier(&cluster, &depots[1], &["unpack", &whole]).await?;
    cluster.wait_for_reply(&depots[0], "HLEN manifest", &FIELDS.to_string()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_has_lost_another_ships_write_refuses_a_file_that_leaves_it_out() -> Result<()> {
    let ships = ["ship-1", "ship-2"];
    let cluster =
        Cluster::start(ships.iter().fold(plan(1, 0), |all, it| all.with(CellPlan::field(*it, ["*"])))).await?;
    let drive = tempfile::tempdir()?;
    let file = drive.path().join("file").to_string_lossy().into_owned();
    let backup = cluster.back_up("core-1").await?;
    cluster.run("ship-2", "SET delivery done").await?;
    cluster.wait_for_reply_everywhere("GET delivery", "done").await?;
    let leaves_it_out = || async {
        let summary = courier(&cluster, "ship-1", &["pack", &file, "--changes"]).await?;
        std::fs::remove_file(&file)?;
        ensure!(summary.contains(" 0 items"), "{summary}");
        Ok(())
    };
    cluster.wait_for("the core to confirm the write", leaves_it_out).await?;
    ships.iter().for_each(|ship| cluster.relay.isolate(ship, Cut::Reset));
    cluster.restore("core-1", &backup).await?;
    assert_eq!(run_when_ready(&cluster, "core-1", "EXISTS delivery").await?, "0");

    courier(&cluster, "ship-1", &["pack", &file, "--changes"]).await?;
    let complaint = courier(&cluster, "core-1", &["unpack", &file]).await.err().context("it succeeded")?;
    assert!(format!("{complaint:#}").contains("without --changes"), "{complaint:#}");
    Ok(())
}
