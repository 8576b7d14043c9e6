//! A cell gets through when what it runs on is short or broken: its line, its name server, its log's reader or its volume.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, Shape, render};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::bad_disks::{give_disk, mount_disk};
use crate::{PROGRAM, plan};

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_returns_on_a_thin_line_shakes_hands_about_once_with_each_depot() -> Result<()> {
    let cluster = Cluster::start(plan(6, 1)).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "SET rice 40").await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(1200.0), round_trip: Duration::ZERO });
    let before = cluster.relay.traffic("field-1");
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET rice", "40").await?;
    let traffic = cluster.relay.traffic("field-1").since(before);
    ensure!(traffic.sent_bytes + traffic.received_bytes < 6 * 10_000, "{traffic:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_starts_and_links_by_the_addresses_that_its_names_last_had() -> Result<()> {
    let cluster = Cluster::provision(ClusterPlan { password: Some("sesame".into()), ..plan(1, 1) }).await?;
    let folder = cluster.folder("field-1");
    let mut settings: toml::Table = fs::read_to_string(folder.join("cell.toml"))?.parse()?;
    let (mut hosts, cells) = (String::new(), settings["cluster"]["cell"].as_array_mut().context("no cells")?);
    let ship = cells.last_mut().context("no ship")?;
    let mut give_name = |address: &mut toml::Value, name: &str| {
        let (host, port) = address.as_str()?.rsplit_once(':')?;
        hosts += &format!("{host} {name}\n");
        *address = format!("{name}:{port}").into();
        Some(())
    };
    give_name(&mut ship["client"], "ship.test").context("no client address")?;
    give_name(&mut ship["via"]["core-1"], "depot.test").context("no relay")?;
    fs::write(folder.join("cell.toml"), settings.to_string())?;
    // It looks names up in this file alone.
    fs::write(folder.join("nsswitch.conf"), "hosts: files\n")?;
    let start_with = |hosts: &str| {
        fs::write(folder.join("hosts"), hosts)?;
        let script =
            "for name in hosts nsswitch.conf; do mount --bind \"$0/$name\" /etc/$name || exit; done; exec \"$@\"";
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", script]).arg(&folder).arg(PROGRAM);
        cluster.spawn_through("field-1", command)
    };
    start_with(&hosts)?;
    cluster.spawn("core-1")?;
    cluster.wait_until_caught_up().await?;
    let is_saved = || fs::read_to_string(folder.join("data/addresses")).is_ok_and(|text| text.contains("depot.test"));
    cluster.wait_until("the address to be saved", is_saved).await?;

    cluster.kill("field-1").await?;
    start_with("")?;
    cluster.wait_for_reply("field-1", "SET rice 40", "OK").await?;
    cluster.wait_for_reply("core-1", "GET rice", "40").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let says_why = || async {
        let status = cluster.run("field-1", "MESH STATUS").await?;
        ensure!(status.contains("cannot look up depot.test"), "{status}");
        Ok(())
    };
    cluster.wait_for("the status to name the lookup", says_why).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_whose_log_nobody_reads_links_and_stops() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 1)).await?;
    let path = cluster.folder("core-1").with_extension("pipe");
    ensure!(Command::new("mkfifo").arg(&path).status()?.success());
    let mut pipe = File::options().read(true).write(true).open(&path)?;
    rustix::fs::fcntl_setfl(&pipe, rustix::fs::OFlags::NONBLOCK)?;
    while pipe.write(&[0]).is_ok() {}
    let mut command = Command::new("sh");
    command.args(["-c", "exec \"$@\" 2>\"$0\""]).arg(&path).arg(PROGRAM).stdin(Stdio::null());
    cluster.spawn_through("core-1", command)?;
    cluster.spawn("field-1")?;
    cluster.wait_for_reply("field-1", "SET rice 40", "OK").await?;
    cluster.wait_for_reply("core-1", "GET rice", "40").await?;
    ensure!(cluster.stop("core-1").await?.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_depot_is_ready_unless_another_has_room() -> Result<()> {
    let mut plan = plan(2, 0);
    plan.cells.iter_mut().for_each(|cell| cell.has_page = true);
    let cluster = Cluster::provision(plan).await?;
    let disks = [give_disk(&cluster, "core-1", 96).await?, give_disk(&cluster, "core-2", 96).await?];
    cluster.serve_all().await?;
    let gives = async |path: &str, code: &str| {
        // A write finds out that the disk is full.
        for cell in ["core-1", "core-2"] {
            cluster.connect(cell).await?.call("SET probe 1").await?;
        }
        let (mut stream, mut response) = (TcpStream::connect(cluster.page_address("core-1")?).await?, String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        stream.read_to_string(&mut response).await?;
        ensure!(response.split(' ').nth(1) == Some(code) && !response.contains("slow"), "{response}");
        Ok(())
    };
    for ((_, filler), code) in disks.iter().zip(["503", "200"]) {
        let free_bytes = rustix::fs::statvfs(filler).map(|disk| disk.f_bavail * disk.f_frsize)?;
        File::options().append(true).open(filler)?.write_all(&vec![0; free_bytes as usize - (3 << 20)])?;
        cluster.wait_for("readiness to follow", || gives("/ready", code)).await?;
        gives("/health", "503").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_starts_again_and_again_on_a_volume_with_no_inode_left() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0).with(CellPlan::field("ship", ["{ship}"]))).await?;
    let (_holder, disk) = mount_disk(&cluster, "ship", "size=96m,nr_inodes=1000").await?;
    cluster.serve_all().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", "SET {ship}rice 40").await?;
    fs::create_dir(disk.join("others"))?;
    let mut numbers = 0_u32..;
    for _ in 0..3 {
        cluster.kill("ship").await?;
        while numbers.next().is_some_and(|it| File::create(disk.join("others").join(it.to_string())).is_ok()) {}
        cluster.spawn("ship")?;
        cluster.wait_for_reply("ship", "GET {ship}rice", "40").await?;
    }
    let refusal = render(&cluster.connect("ship").await?.call("SET {ship}beans 1").await?);
    ensure!(refusal.contains("disk is full"), "{refusal}");
    fs::remove_dir_all(disk.join("others"))?;
    cluster.wait_for_reply("ship", "SET {ship}beans 2", "OK").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "MGET {ship}rice {ship}beans", "[40, 2]").await
}
