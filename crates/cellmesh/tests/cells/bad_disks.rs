//! Disks that are full or damaged.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Cut, Reply, ReplyExt, command, render};
use itertools::Itertools;
use serde_json::Value;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

use crate::data::{Crates, noise, run_when_ready};
use crate::{plan, start};

async fn give_small_disk(cluster: &Cluster, cell: &str) -> Result<(Child, PathBuf)> {
    give_disk(cluster, cell, 96).await
}

/// Gives a provisioned cell a disk of so many MiB, 48 of them taken by the file whose path is returned.
pub async fn give_disk(cluster: &Cluster, cell: &str, mebibytes: usize) -> Result<(Child, PathBuf)> {
    let (holder, disk) = mount_disk(cluster, cell, &format!("size={mebibytes}m")).await?;
    fs::write(disk.join("filler"), vec![0; 48 << 20])?;
    Ok((holder, disk.join("filler")))
}

/// The disk is mounted in a namespace of its own, which needs no root, and lasts as long as the returned process.
pub async fn mount_disk(cluster: &Cluster, cell: &str, options: &str) -> Result<(Child, PathBuf)> {
    let (data, mount_point) = (cluster.folder(cell).join("data"), cluster.folder(cell).join("small"));
    fs::create_dir(&mount_point)?;
    let script = &format!("mount -t tmpfs -o {options} none \"$0\" && echo && read -r _");
    let mut command = Command::new("unshare");
    command.args(["-rm", "sh", "-c", script]).arg(&mount_point).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = command.spawn()?;
    holder.stdout.as_mut().context("no output")?.read_u8().await.context("this test needs user namespaces")?;
    let disk = PathBuf::from(format!("/proc/{}/root{}", holder.id().context("no process")?, mount_point.display()));
    _ = fs::remove_dir(&data);
    symlink(&disk, data)?;
    Ok((holder, disk))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_fills_up_while_merging_holds_up_no_other_and_catches_up_once_it_has_room() -> Result<()> {
    let cluster = Cluster::provision(plan(3, 0)).await?;
    let (_holder, ballast) = give_small_disk(&cluster, "core-1").await?;
    // That leaves less than the crates take.
    fs::write(&ballast, vec![0; 72 << 20])?;
    cluster.serve_all().await?;
    let crates = Crates { count: 1500, size_bytes: 20_000 };
    let keys = (0..20).map(|number| format!("stock:{number}")).collect_vec();
    crates.write(&cluster, "core-2").await?;
    let is_full = || async {
        let reply = cluster.connect("core-1").await?.call("SET probe 1").await?;
        ensure!(render(&reply).contains("disk is full"), "{reply:?}");
        Ok(())
    };
    cluster.wait_for("the disk to fill", is_full).await?;
    // These fall in many slots, so the full home is the first home of some.
    for key in &keys {
        cluster.run("core-2", command!["INCR", key]).await?;
    }
    for key in &keys {
        cluster.wait_for_reply("core-3", command!["GET", key], "1").await?;
    }
    crates.wait_for_all(&cluster, "core-3").await?;
    fs::remove_file(ballast)?;
    crates.wait_for_all(&cluster, "core-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_does_not_take_the_room_that_the_store_needs() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let _disk = give_small_disk(&cluster, "core-1").await?;
    cluster.serve_all().await?;
    let mut client = cluster.connect("core-1").await?;
    // That is twice what the disk has free.
    for round in 0..500 {
        client.run(command!["SET", format!("key:{}", round % 10), noise(round, 200_000)]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_met_a_disk_with_no_byte_free_takes_writes_again_once_there_is_room() -> Result<()> {
    resume_after_no_byte_was_free(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_met_a_disk_with_no_byte_free_needs_no_room_for_a_whole_memtable() -> Result<()> {
    resume_after_no_byte_was_free(110 << 20).await
}

async fn resume_after_no_byte_was_free(still_taken_bytes: u64) -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let (_holder, ballast) = give_disk(&cluster, "core-1", 128).await?;
    cluster.serve_all().await?;
    run_when_ready(&cluster, "core-1", "INCR k").await?;
    // RocksDB needs room there to say so.
    let log = cluster.folder("core-1").join("data/store/LOG");
    ensure!(Command::new("fallocate").args(["--keep-size", "--length=512K"]).arg(&log).status().await?.success());
    let has_met_it = || async {
        _ = cluster.connect("core-1").await?.call("INCR k").await?;
        let mut filler = fs::File::options().append(true).open(&ballast)?;
        while filler.write_all(&[0; 4096]).is_ok() {}
        ensure!(fs::read_to_string(&log)?.contains("No space left"));
        Ok(())
    };
    cluster.wait_for("a flush to fail", has_met_it).await?;
    fs::File::options().write(true).open(&ballast)?.set_len(still_taken_bytes)?;
    cluster.wait_for_reply("core-1", "SET after 1", "OK").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_refuses_writes_serves_reads_and_keeps_what_it_saved() -> Result<()> {
    const SIZE_BYTES: usize = 20_000;
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let (_holder, ballast) = give_small_disk(&cluster, "core-1").await?;
    cluster.serve_all().await?;

    let (mut client, mut count) = (cluster.connect("core-1").await?, 0);
    let refusal = loop {
        match client.call(command!["SET", Crates::key(count), noise(count, SIZE_BYTES)]).await? {
            reply if reply == Reply::OK => count += 1,
            refusal => break render(&refusal),
        }
    };
    assert!(count > 100 && refusal.contains("disk is full"), "after {count} writes: {refusal}");
    let crates = Crates { count, size_bytes: SIZE_BYTES };
    crates.check(&cluster, "core-1", |_| true).await?;
    for _ in 0..3 {
        cluster.kill("core-1").await?;
        // Something else takes all that the last start has left.
        let mut filler = fs::File::options().append(true).open(&ballast)?;
        while filler.write_all(&[0; 4096]).is_ok() {}
        cluster.serve("core-1").await?;
        crates.wait_for_all(&cluster, "core-1").await?;
    }
    assert_eq!(cluster.run("core-1", command!["EXISTS", Crates::key(count)]).await?, "0");
    fs::remove_file(ballast)?;
    run_when_ready(&cluster, "core-1", "SET room again").await.map(drop)
}

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_never_served_or_spread_and_is_refilled() -> Result<()> {
    let cluster = start(3, 0).await?;
    let crates = Crates { count: 300, size_bytes: 2000 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "core-2").await?;
    cluster.kill("core-1").await?;
    let (victim, mut hit_count) = (noise(7, crates.size_bytes), 0);
    for file in files_under(&cluster.folder("core-1").join("data"))? {
        let mut bytes = fs::read(&file)?;
        if let Some(offset) = bytes.windows(32).position(|window| window == &victim.as_bytes()[100..132]) {
            bytes[offset] ^= 1;
            fs::write(file, bytes)?;
            hit_count += 1;
        }
    }
    assert!(hit_count > 0);

    cluster.serve("core-1").await?;
    let first_answer = run_when_ready(&cluster, "core-1", &format!("GET {}", Crates::key(7))).await?;
    ensure!(first_answer == victim, "core-1 served damage");
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("core-1", Cut::Reset);
    for cell in cluster.names() {
        crates.wait_for_all(&cluster, &cell).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_members_cost_a_dark_cell_no_other_write_to_their_key() -> Result<()> {
    let (cluster, [photo, note]) = (start(1, 1).await?, [1, 2].map(|seed| noise(seed, 20_000)));
    cluster.run("field-1", command!["HSET", "cargo", "photo", photo]).await?;
    cluster.wait_for_reply("core-1", "HLEN cargo", "1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let mut client = cluster.connect("field-1").await?;
    for number in 0..50 {
        client.run(command!["HINCRBY", "cargo", format!("crate-{number}"), 3]).await?;
    }
    let add_note = || command!["MESH", "ONCE", "token", "HSET", "cargo", "note", note];
    client.run(add_note()).await?;
    cluster.stop("field-1").await?;
    let data = cluster.folder("field-1").join("data");
    for file in files_under(&data.join("store"))? {
        let mut bytes = fs::read(&file)?;
        for victim in [&photo, &note] {
            let offset = bytes.windows(32).position(|window| window == &victim.as_bytes()[100..132]);
            offset.inspect(|offset| bytes[*offset] ^= 1);
        }
        fs::write(file, bytes)?;
    }

    cluster.serve("field-1").await?;
    let is_salvaged = async || {
        _ = cluster.run("field-1", "HGETALL cargo").await;
        ensure!(data.join("store.damaged/cause").exists(), "the damage was not met");
        Ok(())
    };
    cluster.wait_for("the salvage", is_salvaged).await?;
    cluster.relay.heal();
    let is_refilled = async || {
        ensure!(cluster.run("field-1", "MESH STATUS").await?.contains("damaged_spans\":0"), "it is still damaged");
        Ok(())
    };
    cluster.wait_for("the refill", is_refilled).await?;
    for cell in cluster.names() {
        cluster.wait_for_reply(&cell, "HLEN cargo", "52").await?;
        cluster.wait_for_reply(&cell, "HGET cargo crate-49", "3").await?;
        cluster.wait_for_reply(&cell, "HGET cargo photo", &photo).await?;
    }
    let repeat = render(&cluster.connect("field-1").await?.call(add_note()).await?);
    ensure!(repeat.contains("UNCERTAIN"), "a lost write got the reply {repeat}");
    cluster.wait_for("the report", || cluster.run("core-1", "MESH ACCEPTLOSS field-1")).await?;
    cluster.wait_for_reply_everywhere("HLEN cargo", "51").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_with_part_of_the_ring_is_whole_again_after_losing_its_store() -> Result<()> {
    let cluster = start(4, 0).await?;
    let crates = Crates { count: 100, size_bytes: 100 };
    crates.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.stop("core-1").await?;
    let data = cluster.folder("core-1").join("data");
    for file in files_under(&data.join("store"))?.iter().filter(|file| file.to_string_lossy().contains("MANIFEST")) {
        fs::write(file, "damaged")?;
    }

    cluster.serve("core-1").await?;
    // A cell listens before it opens its data, and answers only afterwards.
    cluster.run("core-1", "PING").await?;
    assert!(data.join("store.damaged").is_dir());
    let is_whole = async || {
        let status = cluster.run("core-1", "MESH STATUS").await?;
        ensure!(status.contains("damaged_spans\":0"), "{status}");
        Ok(())
    };
    cluster.wait_for("the damage to be refilled", is_whole).await?;
    crates.wait_for_all(&cluster, "core-1").await
}

/// Flips a bit a third into the largest of a stopped cell's store files with this extension.
fn damage_largest(cluster: &Cluster, cell: &str, extension: &str) -> Result<()> {
    let files = files_under(&cluster.folder(cell).join("data/store"))?;
    let files = files.into_iter().filter(|file| file.extension().is_some_and(|found| found == extension));
    let file =
        files.max_by_key(|file| file.metadata().map_or(0, |file| file.len())).context("there is no such file")?;
    let mut bytes = fs::read(&file)?;
    let index = bytes.len() / 3;
    bytes[index] ^= 1;
    Ok(fs::write(file, bytes)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_repaired_on_a_disk_with_no_room_for_a_copy() -> Result<()> {
    for (extension, size_bytes) in [("blob", 20_000), ("sst", 900)] {
        // The store is then larger than memory, as one that fills most of a real disk is.
        let serve_arguments = vec!["--threads=1".into(), "--memory=64MiB".into()];
        let cluster = Cluster::provision(ClusterPlan { serve_arguments, ..plan(2, 0) }).await?;
        let (_holder, ballast) = give_disk(&cluster, "core-1", 400).await?;
        fs::remove_file(&ballast)?;
        cluster.serve_all().await?;
        let crates = Crates { count: 90_000_000 / size_bytes, size_bytes };
        crates.write(&cluster, "core-1").await?;
        cluster.wait_until_caught_up().await?;
        cluster.stop("core-1").await?;
        damage_largest(&cluster, "core-1", extension)?;
        let data = cluster.folder("core-1").join("data");
        // Otherwise the table would be mended in place, and nothing copied.
        let mut parities = files_under(&data)?.into_iter().filter(|file| file.to_string_lossy().ends_with("@parity"));
        parities.try_for_each(fs::remove_file)?;
        let store_bytes: u64 = files_under(&data.join("store"))?.iter().flat_map(fs::metadata).map(|it| it.len()).sum();
        let disk = rustix::fs::statvfs(&data)?;
        fs::write(ballast, vec![0; (disk.f_bavail * disk.f_frsize - store_bytes * 2 / 3) as usize])?;

        cluster.serve("core-1").await?;
        let is_repaired = async || {
            crates.wait_for_all(&cluster, "core-1").await?;
            ensure!(data.join("store.damaged/cause").exists(), "the damage was not met");
            Ok(())
        };
        cluster.wait_for("the repair", is_repaired).await?;
        cluster.wait_until_caught_up().await?;
        cluster.relay.isolate("core-1", Cut::Reset);
        crates.wait_for_all(&cluster, "core-1").await?;
    }
    Ok(())
}

/// Makes reads of one page of one file fail, and has the kernel answer as Linux 4.10 does.
const BAD_HOST: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t count, off64_t at) {
    struct stat about;
    int is_bad = !fstat(file, &about) && about.st_ino == strtoul(getenv("BAD_INODE"), 0, 10);
    if (is_bad && at <= about.st_size / 3 && about.st_size / 3 < at + (off64_t)count) return errno = EIO, -1;
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(file, to, count, at);
}
ssize_t pread(int file, void *to, size_t count, off_t at) { return pread64(file, to, count, at); }
int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
    if (level == IPPROTO_TCP && name == TCP_INFO && *length > 192) *length = 192;
    return ((typeof(&getsockopt))dlsym(RTLD_NEXT, "getsockopt"))(socket, level, name, value, length);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_on_an_old_kernel_gets_past_a_bad_sector() -> Result<()> {
    let (cluster, scratch) = (start(2, 0).await?, tempfile::tempdir()?);
    let crates = Crates { count: 5000, size_bytes: 200 };
    crates.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.stop("core-1").await?;
    let library = crate::shims::compile(BAD_HOST, scratch.path())?;
    let data = cluster.folder("core-1").join("data");
    let tables =
        files_under(&data.join("store"))?.into_iter().filter(|file| file.extension().is_some_and(|it| it == "sst"));
    let largest = tables.flat_map(fs::metadata).max_by_key(|file| file.len()).context("there is no table")?;
    let mut command = std::process::Command::new(crate::PROGRAM);
    command.env("LD_PRELOAD", library).env("BAD_INODE", largest.ino().to_string());
    cluster.spawn_through("core-1", command)?;
    cluster.wait_for("the repair", || crates.wait_for_all(&cluster, "core-1")).await?;
    assert!(fs::read_to_string(data.join("store.damaged/cause"))?.contains("Input/output error"));
    cluster.wait_until_caught_up().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_a_running_cell_with_a_damaged_manifest_is_not_reported_as_done() -> Result<()> {
    let cluster = start(1, 0).await?;
    let [dir, first, second] = ["core-1", "first", "second"].map(|name| cluster.folder(name).display().to_string());
    cluster.run("core-1", "SET early 1").await?;
    ensure!(crate::cellmesh().args(["backup", "--dir", &dir, "--to", &first]).output().await?.status.success());
    let store = cluster.folder("core-1").join("data/store");
    let manifest = store.join(std::fs::read_to_string(store.join("CURRENT"))?.trim());
    let bytes = std::fs::read(&manifest)?;
    let file = std::fs::File::options().write(true).open(manifest)?;
    std::os::unix::fs::FileExt::write_all_at(&file, &[bytes[bytes.len() - 1] ^ 1], bytes.len() as u64 - 1)?;
    cluster.run("core-1", "SET late 1").await?;
    let complaint = crate::complaint_of(&["backup", "--dir", &dir, "--to", &second]).await?;
    assert!(complaint.contains("is not whole"), "{complaint}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_a_damaged_store_is_not_reported_as_done() -> Result<()> {
    let cluster = start(1, 0).await?;
    Crates { count: 100, size_bytes: 20_000 }.write(&cluster, "core-1").await?;
    cluster.stop("core-1").await?;
    damage_largest(&cluster, "core-1", "blob")?;
    let [dir, to] = ["core-1", "backup"].map(|name| cluster.folder(name).display().to_string());
    let complaint = crate::complaint_of(&["backup", "--dir", &dir, "--to", &to]).await?;
    assert!(complaint.contains("is not whole"), "{complaint}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_cell_repairs_the_damage_that_its_backup_finds() -> Result<()> {
    repair_after_a_backup(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_repaired_though_another_backup_takes_the_folder_during_the_restart() -> Result<()> {
    repair_after_a_backup(true).await
}

async fn repair_after_a_backup(is_folder_taken: bool) -> Result<()> {
    let cluster = start(2, 0).await?;
    Crates { count: 100, size_bytes: 20_000 }.write(&cluster, "core-1").await?;
    cluster.wait_for_reply("core-1", "WAIT 1 1000", "1").await?;
    cluster.stop("core-1").await?;
    cluster.serve("core-1").await?;
    cluster.wait_until_caught_up().await?;
    // Any earlier, the start itself might meet it.
    damage_largest(&cluster, "core-1", "blob")?;
    let [dir, first, second] = ["core-1", "first", "second"].map(|name| cluster.folder(name).display().to_string());
    if is_folder_taken {
        let folder = cluster.folder("core-1");
        let hold = |_lock| std::thread::sleep(std::time::Duration::from_secs(2));
        std::thread::spawn(move || cellmesh_settings::FolderLock::wait_for(&folder).map(hold));
    }
    let complaint = crate::complaint_of(&["backup", "--dir", &dir, "--to", &first]).await?;
    assert!(complaint.contains("is not whole"), "{complaint}");
    let is_repaired = async || {
        ensure!(cluster.log("core-1")?.contains("damage took values"), "it has not started again");
        let status = cluster.run("core-1", "MESH STATUS").await?;
        ensure!(status.contains("damaged_spans\":0") && status.contains("lost_key_count\":0"), "it is still damaged");
        Ok(())
    };
    cluster.wait_for("the repair", is_repaired).await?;
    let output = crate::cellmesh().args(["backup", "--dir", &dir, "--to", &second]).output().await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

/// Gives each cell a small disk, and writes photos at the first until it refuses them. Returns how many it took.
async fn fill_with_photos(cluster: &Cluster) -> Result<(Vec<Child>, usize)> {
    let mut holders = Vec::new();
    for cell in cluster.names() {
        let (holder, filler) = give_disk(cluster, &cell, 128).await?;
        fs::write(filler, vec![0; 90 << 20])?;
        holders.push(holder);
    }
    cluster.serve_all().await?;
    let (mut client, mut count) = (cluster.connect("core-1").await?, 0);
    let mut full_since = None::<Instant>;
    // The first refusal may end once the log is freed.
    while full_since.is_none_or(|since| since.elapsed() < Duration::from_secs(3)) {
        let set = command!["SET", format!("photo:{count}"), noise(count, 20_000)];
        let reply = render(&client.call(set).await?);
        if reply == "OK" {
            (count, full_since) = (count + 1, None);
        } else {
            ensure!(reply.contains("disk is full"), "{reply}");
            full_since.get_or_insert_with(Instant::now);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok((holders, count))
}

/// Waits until every cell's disk takes writes and has most of its room back.
async fn wait_for_room(cluster: &Cluster) -> Result<()> {
    for cell in &cluster.names() {
        let has_room = || async {
            let status: Value = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
            ensure!(status["writable"] == true && status["disk_free_bytes"].as_u64() > Some(16 << 20), "{status}");
            Ok(())
        };
        cluster.wait_for("room", has_room).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_at_one_of_three_full_homes_gives_all_of_them_room() -> Result<()> {
    let cluster = Cluster::provision(plan(3, 0)).await?;
    let (_holders, count) = fill_with_photos(&cluster).await?;
    let mut client = cluster.connect("core-1").await?;
    // Every file of the store keeps some.
    for index in (0..count).filter(|index| index % 5 > 0) {
        let key = format!("photo:{index}");
        // A token's receipt goes ahead of its write.
        let delete = if index % 50 == 1 { command!["MESH", "ONCE", &key, "DEL", &key] } else { command!["DEL", &key] };
        assert_eq!(client.run(delete).await?, Reply::Integer(1));
    }
    wait_for_room(&cluster).await?;
    cluster.wait_for_reply_everywhere("DBSIZE", &count.div_ceil(5).to_string()).await?;
    cluster.wait_for_reply_everywhere("GET photo:5", &noise(5, 20_000)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_expire_at_a_full_cell_and_give_it_room() -> Result<()> {
    let cluster = Cluster::provision(ClusterPlan { horizon: Some("10s".into()), ..plan(1, 0) }).await?;
    let (_holders, count) = fill_with_photos(&cluster).await?;
    let mut client = cluster.connect("core-1").await?;
    for index in 0..count {
        client.run(command!["PEXPIRE", format!("photo:{index}"), 2000]).await?;
    }
    wait_for_room(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_balancer_empties_a_disk_that_is_smaller_than_its_share() -> Result<()> {
    let cluster = Cluster::provision(ClusterPlan { copies: Some(2), ..plan(3, 0) }).await?;
    let (_holder, filler) = give_disk(&cluster, "core-3", 128).await?;
    fs::write(filler, vec![0; 90 << 20])?;
    cluster.serve_all().await?;
    // Its share is two thirds of that, and it has about 30 MiB.
    let mut client = cluster.connect("core-1").await?;
    let save = |index: usize| command!["SET", format!("photo:{index}"), noise(index, 20_000)];
    for page in Vec::from_iter((0..3000).map(save)).chunks(crate::data::PIPELINE) {
        client.pipeline(page).await?.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
    }
    let has_room = || async {
        let status: Value = cluster.connect("core-3").await?.run("MESH STATUS").await?.json()?;
        ensure!(status["balancer"].as_str().is_some_and(|it| it.contains("core-3, whose disk was")), "{status}");
        ensure!(status["writable"] == true && status["caught_up"] == true && status["moving_slots"] == 0, "{status}");
        Ok(())
    };
    cluster.wait_for("its slots to fit", has_room).await?;
    cluster.wait_for_reply_everywhere("DBSIZE", "3000").await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_burst_or_large_value_leaves_a_small_disk_too_full_to_delete() -> Result<()> {
    for (writer, count, size_bytes) in
        [("core-1", 1, 18_000_000), ("core-1", 40, 1_000_000), ("field-1", 1, 12_000_000)]
    {
        let cluster = Cluster::provision(plan(1, 1)).await?;
        let (_holder, filler) = give_small_disk(&cluster, "core-1").await?;
        fs::write(filler, vec![0; 62 << 20])?;
        cluster.serve_all().await?;
        let write = async |index: usize| {
            let set = command!["SET", format!("film:{index}"), noise(index, size_bytes)];
            cluster.connect(writer).await?.call(set).await
        };
        futures_util::future::try_join_all((0..count).map(write)).await?;
        // A value that does not fit never gets there.
        cluster.connect(writer).await?.call("WAIT 1 3000").await?;
        cluster.kill("field-1").await?;
        let empty = || async {
            cluster.run("core-1", format!("DEL film:{}", (0..count).join(" film:"))).await?;
            cluster.run("core-1", "SET after 1").await
        };
        cluster.wait_for(&format!("room after {count} of {size_bytes} bytes at {writer}"), empty).await?;
    }
    Ok(())
}
