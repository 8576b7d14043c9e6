//! Whoever has a field cell's folder can edit its settings and write its courier files, and must gain nothing by that.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_courier::{Label, Limits, Reader, Record, Writer, chunks};
use cellmesh_crdt::{Actor, Frame, Knowledge, Now, RING, Vector};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, PATIENCE, wait_for};
use cellmesh_replica::Source;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_settings::{CellFolder, ClusterFile};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::up::{Up, free_ports};
use crate::{cellmesh, output_of, plan, start};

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
    // Once it has linked, it has the cluster's users again. A connection from before that stays.
    let depot = Pid::from_raw(up.cells[0][2].parse()?).context("no pid")?;
    kill_process(depot, Signal::STOP)?;
    let _cell = cellmesh().args(["serve", "--dir"]).arg(folder.path()).stderr(Stdio::null()).spawn()?;
    let early = wait_for("the cell to listen", PATIENCE, || async {
        let mut field = up.connect(1, None).await?;
        field.run("PING").await.map(|_| field)
    });
    let early = early.await;
    kill_process(depot, Signal::CONT)?;
    let mut field = early?;
    let has_its_range = async {
        while !(field.status().await?.caught_up && field.show("GET {east}stock").await? == "1") {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(PATIENCE, has_its_range).await??;
    assert!(up.connect(1, None).await?.show("GET {east}stock").await?.starts_with("NOAUTH"));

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

async fn courier(cluster: &Cluster, cell: &str, verb: &str, file: &Path) -> Result<String> {
    output_of(&["courier", verb, &file.to_string_lossy(), "--dir", &cluster.folder(cell).to_string_lossy()]).await
}

/// The writes of its own that a field cell's file brings.
fn own_writes(cluster: &Cluster, cell: &str, file: &Path) -> Result<Knowledge> {
    let mut file = fs::File::open(file)?;
    let (label, key) = (Label::read(&mut file)?, CellFolder::new(cluster.folder(cell)).courier_key(&cell.into())?);
    let mut reader = Reader::new(file, &key, &label);
    loop {
        match reader.read()? {
            Record::Own(writes) => return Ok(writes),
            record => ensure!(!matches!(record, Record::End), "the file does not say"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_courier_file_that_claims_another_cells_writes_is_refused() -> Result<()> {
    let (thief, ship) = ("field-1", "field-2");
    let cluster = start(1, 2).await?;
    let file = cluster.folder("file");
    cluster.relay.isolate(ship, Cut::Reset);
    cluster.run(ship, "SET saved aboard").await?;
    courier(&cluster, ship, "pack", &file).await?;
    let claimed = own_writes(&cluster, ship, &file)?.most(&RING);

    let forger = MemoryDisk::default().open(Default::default(), Actor(1))?;
    forger.set_accepted([RING.clone()].into());
    forger.accept(&Frame::rise(RING.clone(), Vector::default(), claimed), Source(0), Now::default())?;
    forger.settle()?;
    let key = CellFolder::new(cluster.folder(thief)).courier_key(&thief.into())?;
    for named_writer in [thief, ship, "core-1"] {
        let label = Label::new(thief.into(), named_writer.into(), rand::random(), cellmesh_crdt::protocol::latest());
        let (mut writer, snapshot) = (Writer::new(fs::File::create(&file)?, &key, &label)?, forger.snapshot(&RING)?);
        for chunk in chunks(&forger, &snapshot, (&[RING.clone()].into(), &Knowledge::default()), Limits::default()) {
            writer.write(&chunk?)?;
        }
        writer.finish()?;
        let complaint = courier(&cluster, "core-1", "unpack", &file).await.err().context("the file was merged")?;
        assert!(format!("{complaint:#}").contains("no voucher"), "{complaint:#}");
    }
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET saved", "aboard").await
}

#[tokio::test(flavor = "multi_thread")]
async fn others_writes_reach_a_restored_home_by_neighbour_and_courier_after_every_key_is_renewed() -> Result<()> {
    let (ship, truck) = ("field-1", "truck");
    let neighbor = CellPlan { neighbors: vec![ship.into()], ..CellPlan::field(truck, ["*"]) };
    let cluster = Cluster::start(plan(1, 1).with(neighbor)).await?;
    let (file, old_disk) = (cluster.folder("file"), cluster.back_up("core-1").await?);
    cluster.wait_until_caught_up().await?;
    [ship, truck].iter().for_each(|cell| cluster.relay.separate(cell, "core-1", Cut::Reset));
    cluster.run("core-1", "SADD crew depot").await?;
    let (path, depot) = (file.to_string_lossy(), cluster.folder("core-1"));
    output_of(&["courier", "pack", &path, "--for", ship, "--dir", &depot.to_string_lossy()]).await?;
    courier(&cluster, ship, "unpack", &file).await?;
    cluster.run(ship, "SADD crew ship").await?;
    cluster.wait_for_reply(truck, "SMEMBERS crew", "[depot, ship]").await?;
    // The truck must have them in its store, and not only have read them ahead.
    cluster.run(truck, "SADD crew truck").await?;
    cluster.wait_for_reply(ship, "SMEMBERS crew", "[depot, ship, truck]").await?;

    for cell in [ship, truck, "core-1"] {
        cluster.kill(cell).await?;
        output_of(&["renew", cell, "--out", &cluster.folder("").to_string_lossy()]).await?;
    }
    cluster.serve(truck).await?;
    cluster.serve("core-1").await?;
    fs::remove_file(&file)?;
    cluster.wait_for("the truck to pack a file", || courier(&cluster, truck, "pack", &file)).await?;
    for is_by_courier in [true, false] {
        cluster.restore("core-1", &old_disk).await?;
        if is_by_courier {
            cluster.wait_for("the depot to take the file", || courier(&cluster, "core-1", "unpack", &file)).await?;
        } else {
            cluster.relay.heal();
        }
        cluster.wait_for_reply("core-1", "SMEMBERS crew", "[depot, ship, truck]").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_trusts_a_retired_depot_only_if_another_has_admitted_it_again() -> Result<()> {
    let (ship, depot) = ("field-1", "core-3");
    let cluster = Cluster::start(ClusterPlan { copies: Some(2), ..plan(3, 1) }).await?;
    let state = async |cell: &str| {
        let fleet: Value = serde_json::from_str(&cluster.run(cell, "MESH FLEET ALL").await?)?;
        Ok::<_, anyhow::Error>(fleet[2]["state"].clone())
    };
    cluster.relay.isolate(depot, Cut::Reset);
    cluster.run("core-1", "MESH RETIRE core-3 FORCE").await?;
    let version = cluster.connect("core-1").await?.status().await?.map_version;
    let has_heard = || async {
        ensure!(cluster.connect(ship).await?.status().await?.map_version >= version);
        Ok(())
    };
    cluster.wait_for("the ship to hear of it", has_heard).await?;
    let leave_only_the_depot = || {
        cluster.relay.heal();
        ["core-1", "core-2"].iter().for_each(|other| cluster.relay.separate(ship, other, Cut::Reset));
    };
    leave_only_the_depot();
    let is_turned_away = |line: &str| line.contains("link down") && line.contains(depot) && line.contains("is retired");
    cluster
        .wait_until("the ship to ask for a warrant", || {
            cluster.log(ship).is_ok_and(|it| it.lines().any(is_turned_away))
        })
        .await?;
    assert_eq!(state(ship).await?, "retired");

    cluster.run("core-1", "MESH ADMIT core-3").await?;
    cluster
        .wait_for("the ship to believe the depot", || async {
            (state(ship).await? != "retired").then_some(()).context("it is retired there")
        })
        .await?;
    cluster.wait_for("the ship to write", || cluster.run(ship, "SET from ship")).await?;
    cluster.wait_for_reply("core-1", "GET from", "ship").await
}
