//! Cells whose syncs fail, or that run out of files.

use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Cut, command, render};
use tempfile::TempDir;

use crate::data::{Crates, run_when_ready};
use crate::{PROGRAM, cellmesh, plan, shims};

const DEPOT: &str = "core-1";
const SHIP: &str = "field-1";
const CRATES: Crates = Crates { count: 200, size_bytes: 100 };

/// Syncs fail while the file `FLAG` is there, with the error whose number is `ERROR`.
const FAILING_SYNCS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) {
    if (!access(getenv("FLAG"), F_OK)) return errno = atoi(getenv("ERROR")), -1;
    return ((typeof(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"#;

/// A dark ship that has saved the crates, and then met this error.
async fn failed_ship(error: rustix::io::Errno) -> Result<(Cluster, TempDir)> {
    let (cluster, scratch) = failing_ship(error).await?;
    fs::write(scratch.path().join("flag"), "")?;
    ensure!(cluster.run(SHIP, "SET probe 1").await.is_err());
    Ok((cluster, scratch))
}

/// The same, before its flag is written.
async fn failing_ship(error: rustix::io::Errno) -> Result<(Cluster, TempDir)> {
    let (cluster, scratch) = (Cluster::provision(plan(1, 1)).await?, tempfile::tempdir()?);
    let (mut command, flag) = (Command::new(PROGRAM), scratch.path().join("flag"));
    command.env("LD_PRELOAD", shims::compile(FAILING_SYNCS, scratch.path())?);
    command.env("FLAG", &flag).env("ERROR", error.raw_os_error().to_string());
    cluster.serve(DEPOT).await?;
    cluster.spawn_through(SHIP, command)?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    CRATES.write(&cluster, SHIP).await?;
    Ok((cluster, scratch))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_sync_fails_gets_a_reply_even_if_the_cell_then_starts_again() -> Result<()> {
    for error in [rustix::io::Errno::IO, rustix::io::Errno::MFILE] {
        let (cluster, scratch) = failing_ship(error).await?;
        let mut client = cluster.connect(SHIP).await?;
        client.run("INCR probe").await?;
        fs::write(scratch.path().join("flag"), "")?;
        let reply = client.show("INCR probe").await?;
        // Another sync may have failed first, and the write then never ran.
        assert!(reply.starts_with("UNCERTAIN") || reply.starts_with("MISCONF"), "{reply}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelines_in_a_failing_sync_show_only_saved_writes_and_keep_their_connections() -> Result<()> {
    let (cluster, scratch) = failing_ship(rustix::io::Errno::IO).await?;
    let count_until_refused = async |key: &str| -> Result<RangeInclusive<u64>> {
        let (mut client, mut saved, mut uncertain) = (cluster.connect(SHIP).await?, 0, 0);
        let round = [command!["INCR", key], command!["GET", key], command!["PING"]];
        loop {
            for replies in client.pipeline(&[round.clone(), round.clone()].concat()).await?.chunks(round.len()) {
                let [write, read, ping] = [0, 1, 2].map(|index| render(&replies[index]));
                saved += u64::from(write == (saved + 1).to_string());
                uncertain += u64::from(write.starts_with("UNCERTAIN"));
                let shown = if saved == 0 { "nil".to_owned() } else { saved.to_string() };
                ensure!(ping == "PONG" && (read == shown || read.starts_with("MISCONF")), "{replies:?}");
                if write.starts_with("MISCONF") {
                    return Ok(saved..=saved + uncertain);
                }
                ensure!(write == shown || write.starts_with("UNCERTAIN"), "{write} after {saved}");
            }
            if saved >= 20 {
                fs::write(scratch.path().join("flag"), "")?;
            }
        }
    };
    let (left, right) = tokio::try_join!(count_until_refused("left"), count_until_refused("right"))?;
    cluster.kill(SHIP).await?;
    cluster.serve(SHIP).await?;
    for (key, legal) in [("left", left), ("right", right)] {
        let count = run_when_ready(&cluster, SHIP, &format!("INCRBY {key} 0")).await?.parse()?;
        assert!(legal.contains(&count), "{count} is not in {legal:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_whose_disk_failed_sends_what_it_saved_and_serves_no_old_value() -> Result<()> {
    let (cluster, _scratch) = failed_ship(rustix::io::Errno::IO).await?;
    cluster.run(DEPOT, "SET orders new").await?;
    cluster.relay.heal();
    let has_arrived = || async {
        ensure!(cluster.connect_local(DEPOT).await?.show("DBSIZE").await? == (CRATES.count + 1).to_string());
        Ok(())
    };
    cluster.wait_for("the ship's writes", has_arrived).await?;
    let mut client = cluster.connect(SHIP).await?;
    client.run("MESH READS STRICT").await?;
    let read = client.show("GET orders").await?;
    assert!(read == "new" || read.starts_with("BEHIND"), "{read}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_courier_file_from_a_failed_disk_has_every_saved_write() -> Result<()> {
    let (cluster, scratch) = failed_ship(rustix::io::Errno::IO).await?;
    for (action, cell) in [("pack", SHIP), ("unpack", DEPOT)] {
        let mut courier = cellmesh();
        courier.args(["courier", action]).arg(scratch.path().join("file")).arg("--dir").arg(cluster.folder(cell));
        let output = courier.output().await?;
        ensure!(output.status.success(), "{output:?}");
    }
    CRATES.check(&cluster, DEPOT, |_| true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_was_short_of_files_writes_again_by_itself() -> Result<()> {
    let (cluster, scratch) = failed_ship(rustix::io::Errno::MFILE).await?;
    fs::remove_file(scratch.path().join("flag"))?;
    cluster.wait_for_reply(SHIP, command!["SET", "probe", "2"], "OK").await?;
    run_when_ready(&cluster, SHIP, "GET probe").await?;
    CRATES.check(&cluster, SHIP, |_| true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_a_write_that_was_never_saved_is_refused_and_keeps_its_connection() -> Result<()> {
    let (cluster, _scratch) = failed_ship(rustix::io::Errno::IO).await?;
    let mut client = cluster.connect(SHIP).await?;
    // Another sync may have failed first, and the write then never ran.
    for (read, without_it) in [("GET probe", "nil".to_owned()), ("DBSIZE", CRATES.count.to_string())] {
        let reply = client.show(read).await?;
        assert!(reply.starts_with("MISCONF") || reply == without_it, "{read}: {reply}");
    }
    Ok(())
}

/// The ballast has room for 900 KiB, and as on ext4 nothing is taken of a write that does not fit.
const WHOLE_WRITES: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t write(int file, const void *from, size_t count) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    int is_ballast = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/ballast");
    if (is_ballast && lseek(file, 0, SEEK_CUR) + count > 900 << 10) return errno = ENOSPC, -1;
    return ((typeof(&write))dlsym(RTLD_NEXT, "write"))(file, from, count);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn the_ballast_takes_what_room_there_is() -> Result<()> {
    let (cluster, scratch) = (Cluster::provision(plan(1, 0)).await?, tempfile::tempdir()?);
    let mut command = Command::new(PROGRAM);
    command.env("LD_PRELOAD", shims::compile(WHOLE_WRITES, scratch.path())?);
    cluster.spawn_through(DEPOT, command)?;
    run_when_ready(&cluster, DEPOT, "GET nothing").await?;
    assert_eq!(fs::metadata(cluster.folder(DEPOT).join("data/ballast"))?.len(), 900 << 10);
    Ok(())
}
