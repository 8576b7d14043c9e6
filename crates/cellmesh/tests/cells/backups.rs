//! Many backups in one folder: what they share, which one is read, and which are pruned.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use cellmesh_harness::{Cluster, Cut, ReplyExt, command};
use serde_json::Value;
use walkdir::WalkDir;

use crate::damaged_files::damage_and_repair;
use crate::data::{Crates, noise, placement, start_unbalanced};
use crate::leaving::at;
use crate::{complaint_of, output_of, start};

const CELL: &str = "core-1";
const CRATES: Crates = Crates { count: 1000, size_bytes: 10_000 };

fn text(path: impl AsRef<Path>) -> String {
    path.as_ref().display().to_string()
}

async fn back_up(cluster: &Cluster, to: &Path, options: &[&str]) -> Result<String> {
    let (dir, to) = (text(cluster.folder(CELL)), text(to));
    output_of(&[&["backup", "--dir", &dir, "--to", &to], options].concat()).await
}

/// Starts the cell from a backup, and returns the day that it has.
async fn restored_day(cluster: &Cluster, from: &Path, options: &[&str]) -> Result<String> {
    cluster.stop(CELL).await?;
    cluster.wipe(CELL)?;
    let (dir, from) = (text(cluster.folder(CELL)), text(from));
    output_of(&[&["restore", "--dir", &dir, "--from", &from], options].concat()).await?;
    cluster.serve(CELL).await?;
    CRATES.wait_for_all(cluster, CELL).await?;
    cluster.run(CELL, "GET day").await
}

/// Each file once, however many names it has.
fn files(folder: &Path) -> BTreeMap<u64, (u64, PathBuf)> {
    let entries = WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    entries.filter_map(|it| it.metadata().ok().map(|data| (data.ino(), (data.len(), it.into_path())))).collect()
}

fn bytes_in(folder: &Path) -> u64 {
    files(folder).values().map(|(bytes, _)| bytes).sum()
}

fn backup_count(folder: &Path) -> usize {
    files(folder).values().filter(|(_, path)| path.ends_with("backup.json")).count()
}

async fn last_backup_ms(cluster: &Cluster) -> Result<Option<u64>> {
    Ok(cluster.connect(CELL).await?.run("MESH STATUS").await?.json::<Value>()?["last_backup_time"].as_u64())
}

#[tokio::test(flavor = "multi_thread")]
async fn later_backups_copy_little_and_each_that_is_kept_restores_whole() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    CRATES.write(&cluster, CELL).await?;
    assert_eq!(last_backup_ms(&cluster).await?, None);
    let (mut evenings, mut sizes, mut noted_ms) = (Vec::new(), Vec::new(), Vec::new());
    for day in 1..=4 {
        cluster.run(CELL, format!("SET day {day}")).await?;
        back_up(&cluster, drive.path(), &["--keep", "3"]).await?;
        evenings.push(humantime::format_rfc3339_micros(SystemTime::now()).to_string());
        sizes.push(bytes_in(drive.path()));
        noted_ms.push(last_backup_ms(&cluster).await?.context("no backup is noted")?);
    }
    assert!(sizes[0] > CRATES.total_bytes() / 2 && sizes[3] < sizes[0] + sizes[0] / 5, "{sizes:?}");
    assert!(noted_ms.is_sorted_by(|earlier, later| earlier < later), "{noted_ms:?}");
    assert_eq!(backup_count(drive.path()), 3);

    let (file, folder) = (text(cluster.folder("day.jsonl")), text(drive.path()));
    let complaint = complaint_of(&["export", &file, "--backup", &folder, "--before", &evenings[0]]).await?;
    assert!(complaint.contains("has no backup from before then"), "{complaint}");
    assert_eq!(restored_day(&cluster, drive.path(), &["--before", &evenings[1]]).await?, "2");
    assert_eq!(restored_day(&cluster, drive.path(), &["--before", &evenings[2]]).await?, "3");
    assert_eq!(restored_day(&cluster, drive.path(), &[]).await?, "4");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_has_rotted_in_an_earlier_backup_is_copied_anew() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    CRATES.write(&cluster, CELL).await?;
    cluster.run(CELL, "SET day 1").await?;
    back_up(&cluster, drive.path(), &[]).await?;
    let (bytes, largest) = files(drive.path()).into_values().max().context("it is empty")?;
    fs::File::options().write(true).open(largest)?.write_all_at(b"rot", bytes / 2)?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!((backup_count(drive.path()), restored_day(&cluster, drive.path(), &[]).await?), (1, "1".into()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backup_of_an_emptied_cell_prunes_nothing_and_another_cells_is_refused() -> Result<()> {
    let (cluster, drive) = (start(2, 0).await?, tempfile::tempdir()?);
    back_up(&cluster, drive.path(), &[]).await?;
    let other = ["backup", "--dir", &text(cluster.folder("core-2")), "--to", &text(drive.path())];
    assert!(complaint_of(&other).await?.contains("has a backup of core-1, not of core-2"));
    cluster.stop(CELL).await?;
    cluster.wipe(CELL)?;
    cluster.relay.isolate(CELL, Cut::Reset);
    cluster.serve(CELL).await?;
    // Its ports are open before it has started.
    cluster.run(CELL, "PING").await?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!((backup_count(drive.path()), last_backup_ms(&cluster).await?), (2, None));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_backup_of_an_emptied_cell_replaces_the_good_one_whether_it_runs_or_not() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    CRATES.write(&cluster, CELL).await?;
    cluster.run(CELL, "SET day 1").await?;
    back_up(&cluster, drive.path(), &[]).await?;
    cluster.stop(CELL).await?;
    cluster.wipe(CELL)?;
    cluster.serve(CELL).await?;
    cluster.run(CELL, "PING").await?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    cluster.stop(CELL).await?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!(backup_count(drive.path()), 3);
    cluster.serve(CELL).await?;
    cluster.run(CELL, "PING").await?;
    assert_eq!(restored_day(&cluster, drive.path(), &[]).await?, "1");
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!(backup_count(drive.path()), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_has_writes_which_its_cell_has_lost_is_kept_and_never_passed_over_unasked() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    CRATES.write(&cluster, CELL).await?;
    cluster.run(CELL, "SET day 1").await?;
    back_up(&cluster, drive.path(), &[]).await?;
    let evening = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    cluster.run(CELL, "SET day 2").await?;
    back_up(&cluster, drive.path(), &[]).await?;
    assert_eq!(restored_day(&cluster, drive.path(), &["--before", &evening]).await?, "1");
    for _ in 0..2 {
        back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
        assert_eq!(backup_count(drive.path()), 2);
    }
    let complaint = complaint_of(&["restore", "--dir", &text(cluster.folder(CELL)), "--from", &text(&drive)]).await?;
    let times = Vec::from_iter(complaint.split("--before ").skip(1).filter_map(|rest| rest.split(' ').next()));
    assert!(complaint.contains("lacks writes") && times.len() == 2, "{complaint}");
    for (time, day) in times.into_iter().zip(["2", "1"]) {
        assert_eq!(restored_day(&cluster, drive.path(), &["--before", time]).await?, day);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_that_has_lost_nothing_makes_no_earlier_backup_needed() -> Result<()> {
    let (cluster, drive) = (start(4, 0).await?, tempfile::tempdir()?);
    for key in 0..30 {
        cluster.run(CELL, format!("MSET {{{key}}}kept 1 {{{key}}}gone 1")).await?;
        cluster.run(CELL, format!("DEL {{{key}}}gone")).await?;
    }
    cluster.wait_until_caught_up().await?;
    back_up(&cluster, drive.path(), &[]).await?;
    cluster.stop(CELL).await?;
    cluster.wipe(CELL)?;
    cluster.serve(CELL).await?;
    cluster.wait_until_caught_up().await?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!(backup_count(drive.path()), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_kept_if_its_cell_has_lost_only_a_deletion() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    cluster.run(CELL, "SET day 1").await?;
    let before = cluster.back_up(CELL).await?;
    cluster.run(CELL, "DEL day").await?;
    back_up(&cluster, drive.path(), &[]).await?;
    cluster.restore(CELL, &before).await?;
    cluster.wait_for_reply(CELL, "GET day", "1").await?;
    back_up(&cluster, drive.path(), &["--keep", "1"]).await?;
    assert_eq!(backup_count(drive.path()), 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_after_one_that_was_cut_off_does_not_ask_to_stop_the_cell() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    back_up(&cluster, drive.path(), &[]).await?;
    cluster.stop(CELL).await?;
    fs::create_dir(cluster.folder(CELL).join("data").join(cellmesh_settings::CellFolder::RESTORE_STAGE))?;
    let complaint = complaint_of(&["restore", "--dir", &text(cluster.folder(CELL)), "--from", &text(&drive)]).await?;
    assert!(complaint.contains("was cut off") && !complaint.contains("stop the cell"), "{complaint}");
    Ok(())
}

async fn back_up_cell(cluster: &Cluster, cell: &str, to: &Path) -> Result<String> {
    output_of(&["backup", "--dir", &text(cluster.folder(cell)), "--to", &text(to), "--keep", "1"]).await
}

/// Has the cut-off cell lose the value of the key `doc`, and starts it again.
async fn lose_value(cluster: &Cluster, cell: &str, value: &str) -> Result<()> {
    cluster.stop(cell).await?;
    damage_and_repair(cluster, cell, "doc", &[value]).await?;
    cluster.serve(cell).await?;
    cluster.wait_for_reply(cell, "PING", "PONG").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_a_value_that_damage_took_is_kept_and_the_later_one_gives_all_other_keys() -> Result<()> {
    let (cluster, drive, value) = (start(1, 0).await?, tempfile::tempdir()?, noise(0, 5000));
    let [both, sound, later] = ["both", "sound", "later"].map(|name| drive.path().join(name));
    cluster.run(CELL, command!["MSET", "doc", value, "other", 1]).await?;
    for folder in [&both, &sound] {
        back_up_cell(&cluster, CELL, folder).await?;
    }
    lose_value(&cluster, CELL, &value).await?;
    cluster.wait_until_caught_up().await?;
    let noted_ms = last_backup_ms(&cluster).await?;
    for folder in [&both, &both, &later] {
        back_up_cell(&cluster, CELL, folder).await?;
    }
    assert_eq!((backup_count(&both), last_backup_ms(&cluster).await?), (2, noted_ms));
    let complaint = complaint_of(&["restore", "--dir", &text(cluster.folder(CELL)), "--from", &text(&both)]).await?;
    assert!(complaint.contains("lacks writes"), "{complaint}");

    let (file, sound, later) = (text(drive.path().join("all.jsonl")), text(sound), text(later));
    assert!(complaint_of(&["export", &file, "--backup", &later]).await?.contains("1 keys are left out"));
    assert!(fs::read_to_string(file)?.contains("other"));
    cluster.wait_for_reply(CELL, "DEL doc other", "2").await?;
    let complaint = at(&cluster, CELL, &["undelete", "--match", "*", "--backup", &later], complaint_of).await?;
    assert!(complaint.contains("1 keys are left out"), "{complaint}");
    assert_eq!(cluster.run(CELL, "MGET doc other").await?, "[nil, 1]");
    at(&cluster, CELL, &["undelete", "--match", "*", "--backup", &later, &sound], output_of).await?;
    assert!(cluster.run(CELL, "GET doc").await? == value);
    back_up_cell(&cluster, CELL, &both).await?;
    assert_eq!(backup_count(&both), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_courier_file_brings_a_value_that_damage_took() -> Result<()> {
    let (cluster, value) = (start(1, 1).await?, noise(0, 5000));
    cluster.run(CELL, command!["SET", "doc", value]).await?;
    cluster.wait_for_reply_everywhere("STRLEN doc", &value.len().to_string()).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    lose_value(&cluster, CELL, &value).await?;
    let file = text(cluster.folder("file"));
    output_of(&["courier", "pack", &file, "--dir", &text(cluster.folder("field-1"))]).await?;
    let unpack = ["courier", "unpack", &file, "--dir", &text(cluster.folder(CELL))];
    cluster.wait_for("the unpacking", || output_of(&unpack)).await?;
    cluster.wait_for_reply(CELL, "GET doc", &value).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_unsent_writes_outlasts_their_move_only_if_they_were_lost() -> Result<()> {
    for (is_lost, is_restored, counts) in [(true, false, 2), (true, true, 1), (false, false, 1)] {
        let (cluster, drive) = (start_unbalanced(3, 0, 2).await?, tempfile::tempdir()?);
        let (slot, homes, others) = placement(&cluster, "unsent").await?;
        let (home, heir) = (&*homes[0], &*others[0]);
        cluster.relay.isolate(home, Cut::Reset);
        cluster.wait_for_reply(home, "SET unsent 1", "OK").await?;
        back_up_cell(&cluster, home, drive.path()).await?;
        if is_lost {
            cluster.stop(home).await?;
            cluster.wipe(home)?;
            if is_restored {
                output_of(&["restore", "--dir", &text(cluster.folder(home)), "--from", &text(&drive)]).await?;
            }
            cluster.serve(home).await?;
        }
        cluster.relay.heal();
        cluster.wait_until_caught_up().await?;
        cluster.move_slot(heir, slot, home, heir).await?;
        cluster.wait_until_caught_up().await?;
        for _ in 0..2 {
            back_up_cell(&cluster, home, drive.path()).await?;
            assert_eq!(backup_count(drive.path()), counts, "{is_lost}, {is_restored}");
        }
    }
    Ok(())
}
