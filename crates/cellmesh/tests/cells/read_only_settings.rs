//! Cells whose settings are mounted read-only, as in a container.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use cellmesh_harness::Cluster;

use crate::data::run_when_ready;
use crate::disks::never_denies;
use crate::{PROGRAM, plan};

/// Starts a cell in namespaces of its own, which need no root, after this script has run in its folder.
async fn serve_after(cluster: &Cluster, cell: &str, script: &str) -> Result<()> {
    let mut command = Command::new("unshare");
    let script =
        format!(r#"ro() {{ mount --bind "$1" "$2" && mount -o remount,bind,ro "$2"; }}; {script} && exec "$@""#);
    command.args(["-rm", "sh", "-c", &script, "sh", PROGRAM]).current_dir(cluster.folder(cell));
    cluster.spawn_through(cell, command)?;
    cluster.wait_for("the cell to listen", || cluster.connect(cell)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_depot_that_cannot_delete_first_start_founds_no_cluster_on_an_empty_volume() -> Result<()> {
    let scripts = [
        // The whole folder, with a volume for the data.
        r#"mkdir -p data ../volume && ro . "$PWD" && mount --bind ../volume "$PWD/data""#,
        // The file alone.
        "ro first-start first-start",
        // A link to it, which is made anew at each start.
        "ro ../secret ../secret && ln -sf ../secret/first-start first-start",
    ];
    let run = async |script| {
        let cluster = Cluster::provision(plan(1, 0)).await?;
        fs::create_dir(cluster.folder("secret"))?;
        fs::copy(cluster.folder("core-1").join("first-start"), cluster.folder("secret").join("first-start"))?;
        serve_after(&cluster, "core-1", script).await?;
        // A new cluster needs an operator's word then.
        cluster.connect("core-1").await?.call("MESH RESTOREVOTERS").await?;
        run_when_ready(&cluster, "core-1", "SET crate 1").await?;
        cluster.kill("core-1").await?;
        serve_after(&cluster, "core-1", script).await?;
        assert_eq!(run_when_ready(&cluster, "core-1", "GET crate").await?, "1");

        cluster.kill("core-1").await?;
        cluster.wipe("core-1")?;
        _ = fs::remove_dir_all(cluster.folder("volume"));
        serve_after(&cluster, "core-1", script).await?;
        never_denies(&cluster, "crate").await.context(script)?;
        assert!(cluster.log("core-1")?.contains("could not delete `first-start`"));
        anyhow::Ok(())
    };
    tokio::try_join!(run(scripts[0]), run(scripts[1]), run(scripts[2])).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_starts_beside_a_read_only_file_that_cannot_be_synced() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 1)).await?;
    cluster.serve("core-1").await?;
    // This file system refuses a sync as squashfs and erofs do, which only root may mount.
    serve_after(&cluster, "field-1", "touch release && ro /proc/version release").await?;
    run_when_ready(&cluster, "field-1", "SET crate 1").await.map(drop)
}
