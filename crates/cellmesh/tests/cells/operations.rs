//! Backups, courier files, renewed certificates and retired cells.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Cut, unused_loopback};
use cellmesh_settings::CellFolder;
use rustix::process::{Pid, Signal, kill_process};

use crate::data::{Crates, placement, run_when_ready, start_unbalanced};
use crate::{complaint_of, output_of, plan, start};

fn text(path: impl AsRef<Path>) -> String {
    path.as_ref().to_string_lossy().into_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_taken_under_load_has_every_earlier_write_and_merges_after_a_restore() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let (dir, backup) = (text(cluster.folder("field-1")), text(drive.path().join("monday")));
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "INCRBY stock 5").await?;
    let mut client = cluster.connect("field-1").await?;
    let load = async {
        loop {
            client.run("INCR busy").await?;
        }
    };
    let arguments = ["backup", "--dir", &dir, "--to", &backup];
    tokio::select! { output = output_of(&arguments) => output, failed = load => failed }?;
    assert!(complaint_of(&["backup", "--dir", &dir, "--to", &text(drive.path())]).await?.contains("is not empty"));

    let restore = ["restore", "--dir", &dir, "--from", &backup];
    assert!(complaint_of(&restore).await?.contains("stop the cell first"));
    cluster.kill("field-1").await?;
    assert!(complaint_of(&restore).await?.contains("move it aside first"));
    let elsewhere = ["restore", "--dir", &text(cluster.folder("core-1")), "--from", &backup];
    assert!(complaint_of(&elsewhere).await?.contains("is a backup of field-1, not of core-1"));

    cluster.wipe("field-1")?;
    output_of(&restore).await?;
    cluster.run("core-1", "INCRBY stock 2").await?;
    cluster.serve("field-1").await?;
    cluster.wait_for_reply("field-1", "GET stock", "5").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("field-1", "GET stock", "7").await?;
    cluster.wait_for_reply("core-1", "GET stock", "7").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_a_restore_work_when_the_data_folder_is_a_link_to_a_mount_point() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let (dir, backup) = (text(cluster.folder("core-1")), text(drive.path().join("monday")));
    cluster.run("core-1", "SET manifest insulin").await?;
    cluster.stop("core-1").await?;
    let (data, disk) = (cluster.folder("core-1").join("data"), cluster.folder("core-1").join("disk"));
    std::fs::rename(&data, &disk)?;
    std::os::unix::fs::symlink(&disk, &data)?;
    std::fs::create_dir(disk.join("lost+found"))?;
    output_of(&["backup", "--dir", &dir, "--to", &backup]).await?;

    std::fs::remove_dir_all(&disk)?;
    std::fs::create_dir_all(disk.join("lost+found"))?;
    output_of(&["restore", "--dir", &dir, "--from", &backup]).await?;
    cluster.serve("core-1").await?;
    cluster.wait_for_reply("core-1", "GET manifest", "insulin").await
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_keys_come_back_from_the_backup_of_one_depot_among_five() -> Result<()> {
    let (cluster, drive) = (start(5, 0).await?, tempfile::tempdir()?);
    let home = &cluster.slot_of("core-1", "{east}").await?.homes[0];
    let (backup, file) = (text(drive.path().join("monday")), text(drive.path().join("east.jsonl")));
    let large = "x".repeat(5000);
    for write in
        [&format!("SET {{east}}note {large}"), "SADD {east}crew a b", "INCRBY {east}rice 7", "SET {east}:not 1"]
    {
        cluster.run(home, write).await?;
    }
    output_of(&["backup", "--dir", &text(cluster.folder(home)), "--to", &backup]).await?;
    cluster.run(home, "DEL {east}note {east}crew {east}rice {east}:not").await?;

    let said = output_of(&["export", &file, "--backup", &backup, "--match", "{east}[^:]*"]).await?;
    assert!(said.starts_with(&format!("exported 4 rows, from what {home} held at")), "{said}");
    let address = cluster.address(home)?;
    output_of(&["import", &file, "--host", &address.ip().to_string(), "--port", &address.port().to_string()]).await?;
    for (read, expected) in
        [("GET {east}note", &*large), ("SCARD {east}crew", "2"), ("GET {east}rice", "7"), ("EXISTS {east}:not", "0")]
    {
        assert_eq!(cluster.run(home, read).await?, expected);
    }
    // The export has left the backup as it was.
    cluster.stop(home).await?;
    cluster.wipe(home)?;
    output_of(&["restore", "--dir", &text(cluster.folder(home)), "--from", &backup]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_cluster_comes_back_from_its_backups_and_can_change_its_map() -> Result<()> {
    let (cluster, drive) = (start(3, 0).await?, tempfile::tempdir()?);
    cluster.run("core-1", "SET manifest insulin").await?;
    for cell in cluster.names() {
        output_of(&["backup", "--dir", &text(cluster.folder(&cell)), "--to", &text(drive.path().join(&cell))]).await?;
    }
    for cell in cluster.names() {
        cluster.kill(&cell).await?;
        cluster.wipe(&cell)?;
        output_of(&["restore", "--dir", &text(cluster.folder(&cell)), "--from", &text(drive.path().join(&cell))])
            .await?;
    }
    cluster.serve_all().await?;
    cluster.wait_for_reply("core-3", "GET manifest", "insulin").await?;
    cluster.change_map("core-1", "MESH SPLIT 0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backup_of_a_ship_whose_clock_is_fast_is_read_by_the_corrected_time() -> Result<()> {
    const DAY: Duration = Duration::from_secs(86_400);
    let (cluster, drive) = (Cluster::provision(plan(1, 1)).await?, tempfile::tempdir()?);
    let mut fast_clock = std::process::Command::new(crate::PROGRAM);
    fast_clock.env("CELLMESH_CLOCK_SHIFT_SECONDS", DAY.as_secs().to_string());
    cluster.spawn_through("field-1", fast_clock)?;
    cluster.spawn("core-1")?;
    cluster.wait_until_caught_up().await?;
    cluster.run("core-1", "SET permit valid EX 36000").await?;
    cluster.wait_for_reply("field-1", "GET permit", "valid").await?;
    let (backup, file) = (text(drive.path().join("ship")), text(drive.path().join("all.jsonl")));
    output_of(&["backup", "--dir", &text(cluster.folder("field-1")), "--to", &backup]).await?;
    // The shift does not reach the tool.
    let path = drive.path().join("ship/backup.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
    manifest["taken"] = humantime::format_rfc3339(std::time::SystemTime::now() + DAY).to_string().into();
    fs::write(path, manifest.to_string())?;
    let said = output_of(&["export", &file, "--backup", &backup]).await?;
    assert!(said.starts_with("exported 1 rows"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_waits_for_its_turn_is_dated_after_that() -> Result<()> {
    use cellmesh_server::{Channel, Request};
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let folder = cellmesh_settings::CellFolder::new(cluster.folder("core-1"));
    let mut other_job = Channel::open(&folder, &Request::Checkpoint, None)?.expect("the cell is running");
    other_job.next_report()?;
    let arguments = ["backup", "--dir", &text(cluster.folder("core-1")), "--to", &text(drive.path())];
    let end_other_job = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let ended_at = std::time::SystemTime::now();
        drop(other_job);
        Ok(ended_at)
    };
    let (_, ended_at) = tokio::try_join!(output_of(&arguments), end_other_job)?;
    let manifest: serde_json::Value = serde_json::from_slice(&fs::read(drive.path().join("backup.json"))?)?;
    assert!(humantime::parse_rfc3339(manifest["taken"].as_str().unwrap_or_default())? >= ended_at, "{manifest}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_backup_is_refused_and_leaves_the_folder_empty() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let (dir, backup) = (text(cluster.folder("core-1")), text(drive.path()));
    cluster.stop("core-1").await?;
    output_of(&["backup", "--dir", &dir, "--to", &backup]).await?;
    cluster.wipe("core-1")?;
    fs::write(drive.path().join("data/store/CURRENT"), "MANIFEST-999999\n")?;
    let complaint = complaint_of(&["restore", "--dir", &dir, "--from", &backup]).await?;
    assert!(complaint.contains("is damaged: store/CURRENT"), "{complaint}");
    assert_eq!(fs::read_dir(cluster.folder("core-1").join("data"))?.count(), 0);
    let file = text(cluster.folder("core-1").join("all.csv"));
    let complaint = complaint_of(&["export", &file, "--backup", &backup]).await?;
    assert!(complaint.contains("is damaged: store/CURRENT"), "{complaint}");
    Ok(())
}

pub async fn courier(cluster: &Cluster, cell: &str, arguments: &[&str]) -> Result<String> {
    output_of(&[&["courier"], arguments, &["--dir", &text(cluster.folder(cell))]].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_whose_write_went_by_courier_is_not_applied_again_on_a_new_disk() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let file = text(drive.path().join("home"));
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "MESH ONCE order-1 INCR stock").await?;
    courier(&cluster, "field-1", &["pack", &file]).await?;
    courier(&cluster, "core-1", &["unpack", &file]).await?;
    cluster.kill("field-1").await?;
    cluster.wipe("field-1")?;
    cluster.relay.heal();
    cluster.serve("field-1").await?;
    cluster.wait_until_caught_up().await?;
    let reply = cluster.connect("field-1").await?.show("MESH ONCE order-1 INCR stock").await?;
    assert!(reply.starts_with("UNCERTAIN"), "{reply}");
    cluster.wait_for_reply_everywhere("GET stock", "1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_courier_syncs_a_dark_ship_both_ways_and_the_link_then_sends_nothing_again() -> Result<()> {
    let cluster = Cluster::start(plan(2, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let drive = tempfile::tempdir()?;
    let [home, out, torn] = ["home", "out", "torn"].map(|name| text(drive.path().join(name)));
    cluster.run("core-1", "SADD {east}crew ana bo").await?;
    cluster.wait_for_reply("ship", "SCARD {east}crew", "2").await?;
    cluster.relay.isolate("ship", Cut::Reset);
    let scan = format!("SET {{east}}scan {}", (0..100_000).map(|_| rand::random_range('a'..='z')).collect::<String>());
    for (cell, write) in [
        ("ship", "SREM {east}crew bo"),
        ("ship", "INCRBY {east}stock 3"),
        ("ship", &scan),
        ("core-1", "INCRBY {east}stock 4"),
    ] {
        cluster.run(cell, write).await?;
    }

    courier(&cluster, "ship", &["pack", &home, "--changes"]).await?;
    let whole = fs::read(&home)?;
    fs::write(&torn, &whole[..whole.len() - 1])?;
    assert!(
        format!("{:#}", courier(&cluster, "core-1", &["unpack", &torn]).await.err().context("no error")?)
            .contains("cut short")
    );
    courier(&cluster, "core-1", &["unpack", &home]).await?;
    assert!(courier(&cluster, "core-1", &["unpack", &home]).await?.starts_with("merged 0 items from ship"));
    courier(&cluster, "core-1", &["pack", &out, "--for", "ship"]).await?;
    courier(&cluster, "ship", &["unpack", &out]).await?;
    for cell in cluster.names() {
        cluster.wait_for_reply(&cell, "GET {east}stock", "7").await?;
        cluster.wait_for_reply(&cell, "SCARD {east}crew", "1").await?;
    }

    let before = cluster.relay.traffic("ship");
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    let after = cluster.relay.traffic("ship");
    assert!(after.sent_bytes - before.sent_bytes + after.received_bytes - before.received_bytes < 40_000);
    assert_eq!(cluster.run("ship", "GET {east}stock").await?, "7");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clones_write_that_went_by_courier_stays_removed_after_a_retirement() -> Result<()> {
    let (cluster, drive) = (start(1, 2).await?, tempfile::tempdir()?);
    let [backup, clone, file] = ["backup", "clone", "file"].map(|name| text(drive.path().join(name)));
    let original = cluster.folder("field-1");
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "SADD crew ana bo").await?;
    output_of(&["backup", "--dir", &text(&original), "--to", &backup]).await?;

    // The clone has the same name and keys, and only other addresses.
    fs::create_dir(&clone)?;
    for entry in fs::read_dir(&original)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::copy(entry.path(), Path::new(&clone).join(entry.file_name()))?;
        }
    }
    let mut settings = CellFolder::new(&original).settings()?;
    let own = settings.cluster.cells.iter_mut().find(|entry| entry.name.as_str() == "field-1").context("no entry")?;
    let address = format!("{}:{}", unused_loopback(), cluster.address("field-1")?.port());
    (own.client, own.peer, own.listen) = (address.parse().map_err(anyhow::Error::msg)?, None, None);
    fs::write(Path::new(&clone).join("cell.toml"), toml::to_string(&settings)?)?;
    output_of(&["restore", "--dir", &clone, "--from", &backup]).await?;
    let mut running = cluster.program().args(["serve", "--threads=2", "--dir", &clone]).kill_on_drop(true).spawn()?;
    let pack = ["courier", "pack", &file, "--dir", &clone];
    cluster.wait_for("the clone to pack a file", || output_of(&pack)).await?;
    running.kill().await?;

    courier(&cluster, "core-1", &["unpack", &file]).await?;
    cluster.wait_for_reply("core-1", "SCARD crew", "2").await?;
    cluster.run("core-1", "SREM crew bo").await?;
    assert_eq!(cluster.run("core-1", "MESH RETIRE field-2 FORCE").await?, "OK");
    cluster.run("field-1", "SADD crew cy").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "SISMEMBER crew cy", "1").await?;
    cluster.run("core-1", "SADD crew di").await?;
    cluster.wait_for_reply("field-1", "SISMEMBER crew di", "1").await?;
    for cell in ["core-1", "field-1"] {
        cluster.wait_for_reply(cell, "SISMEMBER crew bo", "0").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_courier_file_that_is_cut_short_lacks_is_listed_once_its_ship_is_lost() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let file = text(drive.path().join("file"));
    cluster.relay.isolate("field-1", Cut::Reset);
    Crates { count: 100, size_bytes: 50_000 }.write(&cluster, "field-1").await?;
    courier(&cluster, "field-1", &["pack", &file]).await?;
    let whole = fs::read(&file)?;
    fs::write(&file, &whole[..whole.len() / 2])?;
    ensure!(courier(&cluster, "core-1", &["unpack", &file]).await.is_err());
    cluster.change_map("core-1", "MESH RETIRE field-1 FORCE").await?;
    let is_listed = || async {
        let status: serde_json::Value = serde_json::from_str(&cluster.run("core-1", "MESH STATUS").await?)?;
        ensure!(status["lost_writes"][0]["cell"] == "field-1", "{status}");
        Ok(())
    };
    cluster.wait_for("the ranges in lost_writes", is_listed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_that_is_no_home_passes_a_courier_file_on_or_fails() -> Result<()> {
    let (cluster, drive) = (start_unbalanced(2, 1, 1).await?, tempfile::tempdir()?);
    let (file, crates) = (text(drive.path().join("home")), Crates { count: 30, size_bytes: 100_000 });
    let (_, homes, others) = placement(&cluster, &Crates::key(0)).await?;
    let (home, depot) = (&homes[0], &others[0]);
    cluster.relay.isolate("field-1", Cut::Reset);
    crates.write(&cluster, "field-1").await?;
    cluster.run("field-1", "MESH ONCE order-1 INCR {crates}:stock").await?;
    courier(&cluster, "field-1", &["pack", &file]).await?;

    cluster.kill(home).await?;
    let complaint = format!("{:#}", courier(&cluster, depot, &["unpack", &file]).await.err().context("no error")?);
    assert!(complaint.contains(home), "{complaint}");
    cluster.serve(home).await?;
    run_when_ready(&cluster, depot, "GET {crates}:stock").await?;
    let summary = courier(&cluster, depot, &["unpack", &file]).await?;
    assert!(summary.starts_with("merged 31 items") && summary.contains(home), "{summary}");
    crates.check(&cluster, home, |_| true).await?;
    assert!(courier(&cluster, depot, &["unpack", &file]).await?.starts_with("merged 0 items"));
    cluster.wait_for_reply(depot, "GET {crates}:stock", "1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_cell_is_shut_out_by_link_and_by_courier_and_opens_no_other_file() -> Result<()> {
    let (cluster, drive) = (start(1, 2).await?, tempfile::tempdir()?);
    let [stolen, others] = ["stolen", "others"].map(|name| text(drive.path().join(name)));
    let refusal = async |cell, file| {
        anyhow::Ok(format!("{:#}", courier(&cluster, cell, &["unpack", file]).await.err().context("it merged")?))
    };
    cluster.change_map("core-1", "MESH RETIRE field-1").await?;
    cluster
        .wait_until("the refusal", || cluster.log("field-1").is_ok_and(|log| log.contains("field-1 is retired")))
        .await?;
    // It had stopped taking writes for its retirement, and takes them again once it has heard of that.
    run_when_ready(&cluster, "field-1", "SET planted 1").await?;
    courier(&cluster, "field-1", &["pack", &stolen]).await?;
    assert!(refusal("core-1", &stolen).await?.contains("field-1 is retired"));
    assert_eq!(cluster.run("core-1", "EXISTS planted").await?, "0");

    courier(&cluster, "core-1", &["pack", &others, "--for", "field-2"]).await?;
    assert!(refusal("field-1", &others).await?.contains("field-1 has no key for the files of field-2"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_renews_without_a_restart_and_a_dark_cell_gets_back_in() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "SET while dark").await?;
    output_of(&["renew", "core-1", "--out", &text(cluster.folder("core-1").join(".."))]).await?;
    let pid = cluster.process_id("core-1").and_then(|pid| Pid::from_raw(pid as i32)).context("it is not running")?;
    kill_process(pid, Signal::HUP)?;
    cluster.wait_until("the reload", || cluster.log("core-1").is_ok_and(|log| log.contains("loaded the key"))).await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET while", "dark").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_courier_file_with_keys_that_the_map_does_not_grant_is_not_reported_as_merged() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let (old, file) = (cluster.back_up("core-1").await?, text(cluster.folder("file")));
    cluster.change_map("core-1", "MESH HOLD ship {west}").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", "SET {west}crate 1").await?;
    courier(&cluster, "ship", &["pack", &file]).await?;
    cluster.restore("core-1", &old).await?;
    run_when_ready(&cluster, "core-1", "GET {east}crate").await?;
    let complaint = format!("{:#}", courier(&cluster, "core-1", &["unpack", &file]).await.err().context("no error")?);
    assert!(complaint.contains("1 items lie outside"), "{complaint}");
    cluster.change_map("core-1", "MESH HOLD ship {west}").await?;
    courier(&cluster, "core-1", &["unpack", &file]).await?;
    cluster.wait_for_reply("core-1", "GET {west}crate", "1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_that_is_being_refilled_packs_no_courier_file_and_says_so_of_its_backup() -> Result<()> {
    let (cluster, crates) = (start(2, 1).await?, Crates { count: 1000, size_bytes: 5000 });
    crates.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.kill("core-2").await?;
    cluster.wipe("core-2")?;
    cluster.relay.shape("core-2", cellmesh_harness::Shape { bytes_per_second: Some(20e3), ..Default::default() });
    cluster.serve("core-2").await?;
    run_when_ready(&cluster, "core-2", "MESH LOCATE a").await?;
    let [file, dir, backup] = ["file", "core-2", "backup"].map(|name| text(cluster.folder(name)));
    let said = courier(&cluster, "core-2", &["pack", &file, "--for", "field-1"]).await;
    let said = said.unwrap_or_else(|error| format!("{error:#}"));
    assert!(said.contains("at: core-1"), "{said}");
    let output = crate::cellmesh().args(["backup", "--dir", &dir, "--to", &backup]).output().await?;
    assert!(String::from_utf8(output.stderr)?.contains("had yet to catch up"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_changes_is_refused_by_a_home_that_has_lost_what_it_leaves_out() -> Result<()> {
    let cluster = start(1, 1).await?;
    let (old, file) = (cluster.back_up("core-1").await?, text(cluster.folder("file")));
    run_when_ready(&cluster, "field-1", "SET crate 1").await?;
    cluster.wait_for_reply("field-1", "WAIT 1 1000", "1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let is_left_out = || async {
        _ = fs::remove_file(&file);
        ensure!(courier(&cluster, "field-1", &["pack", &file, "--changes"]).await?.starts_with("packed 0 items"));
        Ok(())
    };
    cluster.wait_for("a file with no news", is_left_out).await?;
    cluster.restore("core-1", &old).await?;
    run_when_ready(&cluster, "core-1", "GET other").await?;
    let complaint = format!("{:#}", courier(&cluster, "core-1", &["unpack", &file]).await.err().context("no error")?);
    assert!(complaint.contains("lacks what came before"), "{complaint}");
    Ok(())
}
