//! Whoever has a field cell's folder can edit its settings, and must gain nothing by that.

use std::fs;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{PATIENCE, wait_for};
use cellmesh_settings::{CellFolder, ClusterFile};
use rustix::process::{Pid, Signal, kill_process};

use crate::cellmesh;
use crate::up::{Up, free_ports};

#[tokio::test(flavor = "multi_thread")]
async fn a_field_cell_with_edited_settings_gets_only_its_ranges_and_cannot_change_the_map() -> Result<()> {
    let dir = tempfile::tempdir()?;
    Up::start(dir.path(), &["--core", "1", "--field", "1", "--port", &free_ports()]).await?.stop().await?;
    let file = dir.path().join("cluster.toml");
    let mut cluster = ClusterFile::load(&file)?;
    cluster.password = Some("sesame".to_owned().into());
    cluster.cells[1].holds = vec!["{east}".into()];
    let dir = tempfile::tempdir()?;
    cluster.save(&dir.path().join("cluster.toml"))?;
    let up = Up::start(dir.path(), &[]).await?;
    let mut core = up.connect(0, Some("sesame")).await?;
    core.run("MSET {east}stock 1 {west}stock 2").await?;
    assert_eq!(up.connect(1, Some("sesame")).await?.show("GET {west}stock").await?, "2");

    // The cell comes back on an empty disk, with no password, and claims to hold everything.
    kill_process(Pid::from_raw(up.cells[1][2].parse()?).context("no pid")?, Signal::KILL)?;
    let folder = CellFolder::new(dir.path().join("field-1"));
    wait_for("the cell to end", PATIENCE, || async { Ok(folder.lock().map(drop)?) }).await?;
    fs::remove_dir_all(folder.data_path())?;
    let mut settings = folder.settings()?;
    settings.users.clear();
    settings.cluster.cells[1].holds = vec!["*".into()];
    fs::write(folder.path().join("cell.toml"), toml::to_string(&settings)?)?;
    let _cell = cellmesh().args(["serve", "--dir"]).arg(folder.path()).stderr(Stdio::null()).spawn()?;
    let mut field = wait_for("its own range", PATIENCE, || async {
        let mut field = up.connect(1, None).await?;
        ensure!(field.status().await?.caught_up && field.show("GET {east}stock").await? == "1");
        Ok(field)
    })
    .await?;

    for command in ["GET {west}stock", "SET {west}stock 0", "KEYS *", "FLUSHALL", "MESH HOLD field-1 *", "MESH SPLIT 0"]
    {
        let reply = field.show(command).await?;
        assert!(reply.starts_with("NOPERM") || reply.starts_with("NOREPLICA"), "{command}: {reply}");
    }
    let log = fs::read_to_string(dir.path().join("core-1.log"))?;
    assert!(log.contains("a wrong password for the user default from field-1"), "{log}");
    assert_eq!(core.show("GET {west}stock").await?, "2");
    assert_eq!(core.locate("{west}stock").await?.replicas, ["core-1"]);
    up.stop().await
}
