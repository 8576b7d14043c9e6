//! A cluster that began with one depot, whose settings and old backups name none of the later ones.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Cut, ReplyExt, render};

use crate::data::{run_when_ready, start_unbalanced};
use crate::output_of;

/// Returns the cluster of three, and a backup that the first depot made while it was alone.
async fn grown() -> Result<(Cluster, PathBuf)> {
    let cluster = start_unbalanced(1, 0, 3).await?;
    cluster.run("core-1", "SET stock old").await?;
    let (folder, backup) = (cluster.folder("core-1"), cluster.folder("backup"));
    output_of(&["backup", "--dir", &folder.display().to_string(), "--to", &backup.display().to_string()]).await?;
    for depot in ["core-2", "core-3"] {
        cluster.add(CellPlan::core(depot)).await?;
    }
    let has_three_homes = || async {
        let slots = cluster.connect("core-1").await?.slots().await?;
        ensure!(slots.iter().all(|slot| slot.homes.len() == 3 && !slot.moving), "{slots:?}");
        Ok(())
    };
    cluster.wait_for("the new depots to fill", has_three_homes).await?;
    cluster.run("core-1", "SET stock new").await?;
    cluster.change_map("core-1", "MESH SPLIT 0").await?;
    cluster.wait_for_reply_everywhere("GET stock", "new").await?;
    cluster.wait_until_caught_up().await?;
    cluster.kill("core-1").await?;
    cluster.wipe("core-1")?;
    Ok((cluster, backup))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_depot_on_an_empty_disk_founds_no_cluster_of_its_own() -> Result<()> {
    let (cluster, _) = grown().await?;
    cluster.relay.isolate("core-1", Cut::Reset);
    ["core-2", "core-3"].into_iter().try_for_each(|depot| cluster.pause(depot))?;
    cluster.serve("core-1").await?;
    let has_given_up = || cluster.log("core-1").is_ok_and(|log| log.contains("MESH RESTOREVOTERS"));
    let waits = || async {
        let reply = cluster.connect("core-1").await?.call("SET stock none NX").await?;
        assert!(reply.error_code().is_some(), "it answered {}", render(&reply));
        ensure!(has_given_up(), "it is still waiting for the others to dial in");
        Ok(())
    };
    cluster.wait_for("the empty depot to ask for an operator", waits).await?;
    cluster.relay.heal();
    ["core-2", "core-3"].into_iter().try_for_each(|depot| cluster.resume(depot))?;
    assert_eq!(run_when_ready(&cluster, "core-1", "GET stock").await?, "new");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_first_depot_gives_way_to_the_cluster_that_has_grown() -> Result<()> {
    let (cluster, backup) = grown().await?;
    let slot_count = cluster.connect("core-2").await?.slots().await?.len();
    let folder = cluster.folder("core-1").display().to_string();
    output_of(&["restore", "--dir", &folder, "--from", &backup.display().to_string()]).await?;
    // The others find it only at their next dial.
    ["core-2", "core-3"].into_iter().try_for_each(|depot| cluster.pause(depot))?;
    cluster.serve("core-1").await?;
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        ["core-2", "core-3"].into_iter().try_for_each(|depot| cluster.resume(depot))
    };
    assert_eq!(tokio::try_join!(run_when_ready(&cluster, "core-1", "GET stock"), resume)?.0, "new");
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.connect("core-2").await?.slots().await?.len(), slot_count);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_starts_empty_after_the_first_depot_has_left_the_cluster_file() -> Result<()> {
    let (cluster, _) = grown().await?;
    let mut file: toml::Table = fs::read_to_string(cluster.file_path())?.parse()?;
    let cells = file["cell"].as_array_mut().into_iter().flat_map(std::mem::take).skip(1);
    let without_routes = |mut cell: toml::Value| {
        cell["via"].as_table_mut().map(|routes| routes.remove("core-1"));
        cell
    };
    file["cell"] = Vec::from_iter(cells.map(without_routes)).into();
    fs::write(cluster.file_path(), file.to_string())?;
    let [path, out] = [cluster.file_path(), cluster.folder("")].map(|path| path.display().to_string());
    output_of(&["provision", &path, "--out", &out, "--update"]).await?;
    for depot in ["core-2", "core-3"] {
        cluster.kill(depot).await?;
        cluster.wipe(depot)?;
    }
    cluster.serve("core-2").await?;
    cluster.serve("core-3").await?;
    assert_eq!(run_when_ready(&cluster, "core-2", "MESH RESTOREVOTERS").await?, "[core-2, core-3]");
    assert_eq!(run_when_ready(&cluster, "core-3", "INCR stock").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_that_was_away_when_the_voters_were_restored_votes_again() -> Result<()> {
    let cluster = crate::start(3, 0).await?;
    for depot in ["core-3", "core-2"] {
        cluster.kill(depot).await?;
    }
    cluster.serve("core-2").await?;
    cluster.wait_for_reply("core-1", "MESH RESTOREVOTERS", "[core-1, core-2]").await?;
    cluster.serve("core-3").await?;
    let changes_without_the_first = || async {
        cluster.wait_until_caught_up().await?;
        // Enrolling needs the first.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        cluster.pause("core-1")?;
        let changed = cluster.run("core-2", "MESH BALANCE OFF").await;
        cluster.resume("core-1").and(changed).map(drop)
    };
    cluster.wait_for("the third voter", changes_without_the_first).await
}
