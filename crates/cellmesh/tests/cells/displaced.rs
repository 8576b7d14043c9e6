//! Folders that are mounted, renamed or relinked under a running cell.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, Cut, ReplyExt, Shape};
use serde_json::Value;
use walkdir::WalkDir;

use crate::data::{noise, run_when_ready};
use crate::{PROGRAM, complaint_of, start};

const SHIP: &str = "field-1";

async fn status(cluster: &Cluster) -> Result<Value> {
    cluster.connect(SHIP).await?.run("MESH STATUS").await?.json()
}

async fn wait_for_status(cluster: &Cluster, field: &str, value: Value) -> Result<()> {
    let has_it = async || {
        ensure!(status(cluster).await?[field] == value);
        Ok(())
    };
    cluster.wait_for(&format!("{field} to be {value}"), has_it).await
}

fn content(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let files = WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    files.map(|file| Ok((file.path().strip_prefix(folder)?.to_owned(), fs::read(file.path())?))).collect()
}

/// A stopped ship whose data, with 1 unsent in `crates`, lies in the folder `volume` beside its own.
async fn ship_with_a_volume() -> Result<(Cluster, PathBuf)> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(&cluster, SHIP, "INCRBY crates 1").await?;
    cluster.stop(SHIP).await?;
    let volume = cluster.folder("volume");
    fs::rename(cluster.folder(SHIP).join("data"), &volume)?;
    cluster.relay.heal();
    Ok((cluster, volume))
}

/// The ship has started on an empty folder. It fills, goes dark, and adds 10.
async fn write_in_the_wrong_folder(cluster: &Cluster) -> Result<()> {
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(cluster, SHIP, "INCRBY crates 10").await.map(drop)
}

async fn all_arrives(cluster: &Cluster, volume: &Path, sum: &str) -> Result<()> {
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET crates", sum).await?;
    wait_for_status(cluster, "handovers_waiting", 0.into()).await?;
    ensure!(!volume.join("store.damaged").exists() && !volume.join("log.damaged").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_is_mounted_late_keeps_its_writes_and_gets_those_made_meanwhile() -> Result<()> {
    let (cluster, volume) = ship_with_a_volume().await?;
    // Namespaces of its own need no root.
    let script =
        r#"(until [ -e ../go ]; do sleep 0.1; kill -0 $$ || exit; done; mount --bind ../volume data) & exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["-rm", "sh", "-c", script, "sh", PROGRAM]).current_dir(cluster.folder(SHIP));
    cluster.spawn_through(SHIP, command)?;
    write_in_the_wrong_folder(&cluster).await?;
    fs::write(cluster.folder("go"), "")?;
    cluster.wait_for_reply(SHIP, "GET crates", "11").await?;
    all_arrives(&cluster, &volume, "11").await
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_comes_with_the_whole_folder() -> Result<()> {
    let (cluster, volume) = ship_with_a_volume().await?;
    let (home, whole) = (cluster.folder(SHIP), cluster.folder("whole"));
    ensure!(Command::new("cp").arg("-a").args([&home, &whole]).status()?.success());
    symlink(&volume, whole.join("data"))?;
    cluster.serve(SHIP).await?;
    write_in_the_wrong_folder(&cluster).await?;
    fs::rename(&home, cluster.folder("beneath"))?;
    fs::rename(&whole, &home)?;
    cluster.wait_for_reply(SHIP, "GET crates", "11").await?;
    all_arrives(&cluster, &volume, "11").await
}

/// Starts the ship with no privileges and no temporary folder. The core gets 100 from it, and it adds 10 in the dark.
async fn write_unprivileged_in_the_wrong_folder(cluster: &Cluster) -> Result<()> {
    let mut command = Command::new("unshare");
    command.args(["--map-user=1", "--map-group=1", PROGRAM]).env("TMPDIR", cluster.folder("missing"));
    cluster.spawn_through(SHIP, command)?;
    cluster.wait_until_caught_up().await?;
    run_when_ready(cluster, SHIP, "INCRBY crates 100").await?;
    cluster.wait_for_reply("core-1", "GET crates", "100").await?;
    write_in_the_wrong_folder(cluster).await
}

fn link_data_to(cluster: &Cluster, volume: &Path) -> Result<()> {
    let data = cluster.folder(SHIP).join("data");
    cluster.pause(SHIP)?;
    fs::rename(&data, cluster.folder("beneath"))?;
    symlink(volume, &data)?;
    cluster.resume(SHIP)
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_with_folders_that_the_cell_may_not_read_and_with_no_temporary_folder() -> Result<()> {
    let (cluster, volume) = ship_with_a_volume().await?;
    let foreign = ["lost+found", "quotas"].map(|name| volume.join(name));
    foreign.iter().try_for_each(|folder| fs::DirBuilder::new().mode(0o000).create(folder))?;
    write_unprivileged_in_the_wrong_folder(&cluster).await?;
    link_data_to(&cluster, &volume)?;
    cluster.wait_for_reply(SHIP, "GET crates", "111").await?;
    all_arrives(&cluster, &volume, "111").await?;
    Ok(foreign.iter().try_for_each(fs::remove_dir)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_a_dark_ship_has_no_room_to_look_at_gets_all_of_its_writes() -> Result<()> {
    let (cluster, volume) = ship_with_a_volume().await?;
    write_unprivileged_in_the_wrong_folder(&cluster).await?;
    fs::write(cluster.folder(SHIP).join("data/other-data.scratch"), "no folder can be made here")?;
    link_data_to(&cluster, &volume)?;
    wait_for_status(&cluster, "data_displaced", true.into()).await?;
    ensure!(cluster.stop(SHIP).await?.success());
    cluster.serve(SHIP).await?;
    assert_eq!(run_when_ready(&cluster, SHIP, "GET crates").await?, "111");
    all_arrives(&cluster, &volume, "111").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_goes_on_in_a_folder_that_is_moved_and_hands_its_unsent_writes_to_the_next() -> Result<()> {
    let run = async |moved: &str, is_copied: bool| {
        let cluster = start(1, 1).await?;
        cluster.relay.isolate(SHIP, Cut::Reset);
        run_when_ready(&cluster, SHIP, "INCRBY crates 1").await?;
        let (name, aside) = (cluster.folder(SHIP).join(moved), cluster.folder("aside"));
        cluster.pause(SHIP)?;
        fs::rename(&name, &aside)?;
        match is_copied {
            true => ensure!(Command::new("cp").arg("-a").args([&aside, &name]).status()?.success()),
            false => fs::create_dir(&name)?,
        }
        let untouched = content(&name)?;
        cluster.resume(SHIP)?;
        wait_for_status(&cluster, "data_displaced", true.into()).await?;
        assert_eq!(cluster.run(SHIP, "INCRBY crates 10").await?, "11");
        ensure!(cluster.stop(SHIP).await?.success());
        let mut after = content(&name)?;
        after.retain(|file, _| file.extension().is_none_or(|it| it != "handover"));
        ensure!(after == untouched, "the cell has changed a folder that it did not open");
        cluster.serve(SHIP).await?;
        cluster.relay.heal();
        cluster.wait_for_reply_everywhere("GET crates", "11").await?;
        wait_for_status(&cluster, "handovers_waiting", 0.into()).await
    };
    for (moved, is_copied) in [("data", false), ("data", true), ("data/log", true), ("data/store", true)] {
        run(moved, is_copied).await.with_context(|| format!("{moved}, copied: {is_copied}"))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_another_cell_is_left_alone_and_a_stop_says_where_unsent_writes_are() -> Result<()> {
    let cluster = start(1, 2).await?;
    cluster.stop("field-2").await?;
    cluster.stop(SHIP).await?;
    cluster.serve(SHIP).await?;
    write_in_the_wrong_folder(&cluster).await?;
    let (data, foreign) = (cluster.folder(SHIP).join("data"), cluster.folder("field-2").join("data"));
    let untouched = content(&foreign)?;
    fs::rename(&data, cluster.folder("aside"))?;
    symlink(&foreign, &data)?;
    let has_looked = async || {
        ensure!(cluster.log(SHIP)?.contains("another cell or cluster"));
        Ok(())
    };
    cluster.wait_for("the ship to look at it", has_looked).await?;
    assert_eq!(cluster.run(SHIP, "INCRBY crates 1").await?, "11");
    assert!(!cluster.stop(SHIP).await?.success());
    assert!(cluster.log(SHIP)?.contains(&format!("opened as {}", cluster.folder("aside").display())));
    assert!(content(&foreign)? == untouched);
    let complaint = complaint_of(&["serve", "--dir", &cluster.folder(SHIP).to_string_lossy()]).await?;
    assert!(complaint.contains("has the data of another cell"), "{complaint}");
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kill {
    /// The old folder is then out of reach, too.
    AfterHandover,
    BeforeHandover,
    /// The same, and no path leads to the old folder any more.
    BeneathMount,
}

/// The dark ship gets an empty folder, adds 10 and is killed. Returns its sum and its log once it is linked again.
async fn sum_after_a_kill(kill: Kill) -> Result<(String, String)> {
    let awaits_handover = kill == Kill::AfterHandover;
    let cluster = start(1, 1).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(&cluster, SHIP, "INCRBY crates 1").await?;
    let data = cluster.folder(SHIP).join("data");
    fs::rename(&data, cluster.folder("aside"))?;
    fs::create_dir(&data)?;
    let has_renewed = async |before: &BTreeMap<PathBuf, Vec<u8>>| {
        let mut files = content(&data)?;
        files.retain(|file, _| file.extension().is_some_and(|it| it == "handover"));
        ensure!(files != *before);
        Ok(files)
    };
    let first = cluster.wait_for("a handover", async || has_renewed(&BTreeMap::new()).await).await?;
    run_when_ready(&cluster, SHIP, "INCRBY crates 10").await?;
    if awaits_handover {
        cluster.wait_for("the next handover", async || has_renewed(&first).await).await?;
    }
    cluster.kill(SHIP).await?;
    if !awaits_handover {
        // The kill came before the next one.
        first.iter().try_for_each(|(file, bytes)| fs::write(data.join(file), bytes))?;
    }
    if kill != Kill::BeforeHandover {
        fs::rename(cluster.folder("aside"), cluster.folder("hidden"))?;
    }
    cluster.serve(SHIP).await?;
    cluster.relay.heal();
    wait_for_status(&cluster, "handovers_waiting", 0.into()).await?;
    cluster.wait_until_caught_up().await?;
    let sum = run_when_ready(&cluster, SHIP, "GET crates").await?;
    cluster.wait_for_reply("core-1", "GET crates", &sum).await?;
    Ok((sum, cluster.log(SHIP)?))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_cell_that_is_killed_has_handed_over_its_earlier_writes() -> Result<()> {
    assert_eq!(sum_after_a_kill(Kill::AfterHandover).await?.0, "11");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn and_the_next_start_fetches_its_last_ones() -> Result<()> {
    assert_eq!(sum_after_a_kill(Kill::BeforeHandover).await?.0, "11");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn also_from_beneath_a_mount_whose_folder_stays_whole() -> Result<()> {
    for is_killed in [true, false] {
        let cluster = start(1, 1).await?;
        cluster.stop(SHIP).await?;
        let (home, volume) = (cluster.folder(SHIP), cluster.folder("volume"));
        fs::create_dir(&volume)?;
        let serve_in = |script: &str| {
            let mut command = Command::new("unshare");
            command.args(["-rm", "sh", "-c", script, "sh", PROGRAM]).current_dir(&home);
            cluster.spawn_through(SHIP, command)
        };
        serve_in(
            r#"(until [ -e ../go ]; do sleep 0.1; kill -0 $$ || exit; done; mount --bind ../volume data) & exec "$@""#,
        )?;
        write_in_the_wrong_folder(&cluster).await?;
        fs::write(cluster.folder("go"), "")?;
        let find_handover = async || {
            let mut files = content(&volume)?.into_iter();
            files.find(|(file, _)| file.extension().is_some_and(|it| it == "handover")).context("there is none")
        };
        let (handover, first) = cluster.wait_for("a handover", find_handover).await?;
        assert_eq!(cluster.run(SHIP, "INCRBY crates 1").await?, "11");
        if is_killed {
            cluster.kill(SHIP).await?;
            // The kill came before the next one.
            fs::write(volume.join(handover), first)?;
            serve_in(r#"mount --bind ../volume data && exec "$@""#)?;
            cluster.relay.heal();
            cluster.wait_for_reply_everywhere("GET crates", "11").await?;
        }
        ensure!(cluster.stop(SHIP).await?.success());
        assert_eq!(home.join("data/store").is_symlink(), is_killed);
        cluster.relay.isolate(SHIP, Cut::Reset);
        cluster.serve(SHIP).await?;
        assert_eq!(run_when_ready(&cluster, SHIP, "GET crates").await?, "11");
    }
    Ok(())
}

/// Twice the ship starts before its mount, and is killed with a write that no handover has.
async fn be_killed_after_two_late_mounts(deletes_what_is_left: bool) -> Result<()> {
    let cluster = start(1, 1).await?;
    let home = cluster.folder(SHIP);
    for (name, sum) in [("one", "11"), ("two", "22")] {
        cluster.stop(SHIP).await?;
        let volume = cluster.folder(name);
        fs::create_dir(&volume)?;
        let serve_in = |script: &str| {
            let mut command = Command::new("unshare");
            command.args(["-rm", "sh", "-c", script, "sh", PROGRAM]).current_dir(&home);
            cluster.spawn_through(SHIP, command)
        };
        let mount = format!("mount --bind ../{name} data");
        serve_in(&format!(
            r#"(until [ -e ../{name}.go ]; do sleep 0.1; kill -0 $$ || exit; done; {mount}) & exec "$@""#
        ))?;
        write_in_the_wrong_folder(&cluster).await?;
        fs::write(volume.with_extension("go"), "")?;
        let find_handover = async || {
            let mut files = content(&volume)?.into_iter();
            files.find(|(file, _)| file.extension().is_some_and(|it| it == "handover")).context("there is none")
        };
        let (handover, first) = cluster.wait_for("a handover", find_handover).await?;
        assert_eq!(cluster.run(SHIP, "INCRBY crates 1").await?, sum);
        cluster.kill(SHIP).await?;
        fs::write(volume.join(handover), first)?;
        serve_in(&format!(r#"{mount} && exec "$@""#))?;
        all_arrives(&cluster, &volume, sum).await?;
        if deletes_what_is_left {
            fs::remove_dir_all(fs::read_link(home.join("data/store"))?.parent().context("it lies in a folder")?)?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn and_from_beneath_the_next_late_mount() -> Result<()> {
    be_killed_after_two_late_mounts(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_starts_before_its_mount_though_the_covered_store_was_deleted() -> Result<()> {
    be_killed_after_two_late_mounts(true).await
}

/// A known bug: see `journal/bugs/reports-1-a-late-mount.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the last write is hidden")]
async fn also_from_a_folder_that_is_out_of_reach() {
    let (sum, log) = sum_after_a_kill(Kill::BeneathMount).await.unwrap();
    assert!(log.contains("lies beneath a mount"), "the start has not said so");
    assert_eq!(sum, "11", "the last write is hidden");
}

/// Gives the dark ship an empty folder in place of its own, and starts it on that.
async fn swap_for_an_empty_folder(cluster: &Cluster) -> Result<()> {
    let data = cluster.folder(SHIP).join("data");
    fs::rename(&data, cluster.folder("aside"))?;
    fs::create_dir(&data)?;
    ensure!(cluster.stop(SHIP).await?.success());
    cluster.serve(SHIP).await?;
    wait_for_status(cluster, "handovers_waiting", 1.into()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refilled_cell_serves_nothing_before_it_has_merged_its_handover() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(&cluster, SHIP, "INCRBY crates 10").await?;
    swap_for_an_empty_folder(&cluster).await?;
    cluster.relay.heal();
    // Until it serves the key it refuses it, since the depot cannot have that write yet.
    let mut connection = cluster.connect(SHIP).await?;
    let deadline = Instant::now() + Duration::from_secs(60);
    while !connection.run("MESH KEYINFO crates").await?.json::<Value>().is_ok_and(|info| info["served"] == true) {
        ensure!(Instant::now() < deadline, "the ship never serves the key");
    }
    assert_eq!(connection.run("INCRBY crates 1").await?.as_integer(), Some(11));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cell_does_not_leave_its_data_for_a_folder_that_was_never_filled() -> Result<()> {
    let (cluster, volume) = ship_with_a_volume().await?;
    let (data, beneath) = (cluster.folder(SHIP).join("data"), cluster.folder("beneath"));
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.serve(SHIP).await?;
    cluster.stop(SHIP).await?;
    fs::rename(&data, &beneath)?;
    fs::rename(&volume, &data)?;
    cluster.serve(SHIP).await?;
    cluster.wait_for_reply(SHIP, "GET crates", "1").await?;
    cluster.pause(SHIP)?;
    fs::rename(&data, &volume)?;
    symlink(&beneath, &data)?;
    cluster.resume(SHIP)?;
    let has_looked = async || {
        ensure!(cluster.log(SHIP)?.contains("starting again on the"));
        Ok(())
    };
    cluster.wait_for("the ship to look at it", has_looked).await?;
    ensure!(cluster.log(SHIP)?.contains("it was never filled"), "the ship has left its data");
    assert_eq!(cluster.run(SHIP, "INCRBY crates 10").await?, "11");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handover_for_a_released_range_waits_and_arrives_once_that_is_held_again() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(&cluster, SHIP, "INCRBY {east}crates 10").await?;
    assert_eq!(cluster.run("core-1", "MESH RELEASE field-1 {east}").await?, "OK");
    swap_for_an_empty_folder(&cluster).await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.run("core-1", "MESH HOLD field-1 {east}").await?, "OK");
    cluster.wait_for_reply_everywhere("GET {east}crates", "10").await?;
    wait_for_status(&cluster, "handovers_waiting", 0.into()).await
}

/// An empty disk forwards, and no home has the handover's writes yet.
#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_is_still_refilling_refuses_the_keys_of_its_handover_and_forwards_the_others() -> Result<()> {
    let cluster = start(1, 1).await?;
    run_when_ready(&cluster, "core-1", "MSET {crates}deleted 1 {crates}other 2").await?;
    cluster.wait_for_reply(SHIP, "GET {crates}other", "2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_when_ready(&cluster, "core-1", &format!("SET {{crates}}photo {}", noise(0, 4 << 20))).await?;
    run_when_ready(&cluster, SHIP, "INCRBY crates 10").await?;
    assert_eq!(cluster.run(SHIP, "DEL {crates}deleted").await?, "1");
    swap_for_an_empty_folder(&cluster).await?;
    cluster.relay.shape(SHIP, Shape { bytes_per_second: Some(20e3), ..Shape::default() });
    cluster.relay.heal();
    assert_eq!(run_when_ready(&cluster, SHIP, "GET {crates}other").await?, "2");
    let mut ship = cluster.connect(SHIP).await?;
    for line in ["EXISTS crates", "INCR crates", "GET {crates}deleted", "WATCH crates", "EVAL return(1) 1 crates"] {
        let reply = ship.show(line).await?;
        assert!(reply.contains("BEHIND"), "{line}: {reply}");
    }
    cluster.relay.shape(SHIP, Shape::default());
    assert_eq!(run_when_ready(&cluster, SHIP, "GET crates").await?, "10");
    assert_eq!(run_when_ready(&cluster, SHIP, "EXISTS {crates}deleted").await?, "0");
    Ok(())
}
