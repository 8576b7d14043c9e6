//! A cell's links under what it cannot choose: a peer that sends too much, and addresses that are gone or silent.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, command};
use cellmesh_net::{Lane, Network};
use cellmesh_settings::{CellEntry, CellFolder};

use crate::data::run_when_ready;
use crate::{plan, start};

fn peak_bytes(cluster: &Cluster, cell: &str) -> Result<usize> {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.process_id(cell).context("it is down")?))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak is shown")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<usize>()? << 10)
}

/// Changes what a stopped cell's settings say of itself.
fn edit_entry(cluster: &Cluster, cell: &str, edit: impl FnOnce(&mut CellEntry) -> Result<()>) -> Result<()> {
    let folder = CellFolder::new(cluster.folder(cell));
    let mut settings = folder.settings()?;
    edit(settings.cluster.cells.iter_mut().find(|entry| entry.name.as_str() == cell).context("it has no entry")?)?;
    Ok(fs::write(folder.path().join("cell.toml"), toml::to_string(&settings)?)?)
}

/// A sync batch that is a zstd frame of this head and then so many blocks of 128 KiB of one byte.
fn batch(head: &[u8], byte: u8, blocks: usize) -> Vec<u8> {
    let block_header = |bytes: usize, kind: usize| (bytes << 3 | kind).to_le_bytes()[..3].to_vec();
    let run = [block_header(128 << 10, 2), vec![byte]].concat();
    let frame = [b"\x28\xb5\x2f\xfd\x00\x50", &block_header(head.len(), 0)[..], head, &run.repeat(blocks)].concat();
    // The format's version, a batch, no piece, packed alone, and the length in three bytes.
    let length = [frame.len() as u8 | 128, (frame.len() >> 7) as u8 | 128, (frame.len() >> 14) as u8];
    // After the bytes come the length of their tail, and that it is not modelled.
    [&[1, 0, 0, 3], &length[..], &frame, &[0, 0]].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_field_cell_sends_takes_a_home_past_its_memory() -> Result<()> {
    let cluster =
        Cluster::start(ClusterPlan { serve_arguments: vec!["--memory=256MiB".to_owned()], ..plan(1, 1) }).await?;
    cluster.kill("field-1").await?;
    let folder = CellFolder::new(cluster.folder("field-1"));
    let ship = Network::new(&folder.credentials()?, folder.settings()?.cell().via.clone())?;
    ship.start(None);
    let _want = ship.want(&"core-1".into());
    // The empty columns, and then the count of the frames. The first frame's span is the ring, and all others repeat it.
    let many_frames = [&[0; 21][..], &[0xff, 0xff, 0x7f], &[4, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0]].concat();
    let many_spans = [&[1, 1, 1, 0xff, 0xff, 0xff, 0x03][..], &vec![1; 16 << 20]].concat();
    let floods = [
        (Lane::SyncBulk, batch(&[], 0, 16_400), "a batch is too large"),
        (Lane::SyncBulk, batch(&many_frames, 0, 100), "bad sync message"),
        (Lane::SyncControl, many_spans, "bad sync message"),
        (Lane::Control, vec![0; 100 << 20], "too large for its lane"),
        (Lane::Forward, vec![0; 200 << 20], "fill this cell's buffers"),
    ];
    for (lane, message, complaint) in floods {
        let complaints = || cluster.log("core-1").map_or(0, |log| log.matches(complaint).count());
        let (complaints_before, link) = (complaints(), ship.connect(&"core-1".into()).await);
        link.send(lane, message);
        cluster.wait_until(complaint, || complaints() > complaints_before && !link.is_open()).await?;
        let peak_bytes = peak_bytes(&cluster, "core-1")?;
        ensure!(peak_bytes < 256 << 20, "the home took {peak_bytes} bytes before it said: {complaint}");
    }
    assert_eq!(cluster.run("core-1", "INCR stock").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_starts_serves_and_dials_while_the_address_of_its_link_is_gone() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.kill("field-1").await?;
    // No host has an address of this block, which is kept for documentation. It is only bound, never dialed.
    edit_entry(&cluster, "field-1", |entry| {
        entry.listen = Some("192.0.2.70:7380".parse().map_err(anyhow::Error::msg)?);
        Ok(())
    })?;
    cluster.serve("field-1").await?;
    assert_eq!(run_when_ready(&cluster, "field-1", "SET stock 5").await?, "OK");
    ensure!(cluster.log("field-1")?.contains("will keep trying"));
    cluster.wait_for_reply("core-1", "GET stock", "5").await
}

#[tokio::test(flavor = "multi_thread")]
async fn cells_link_again_when_their_settings_give_the_only_depot_a_new_address() -> Result<()> {
    let cluster = start(1, 1).await?;
    for cell in ["field-1", "core-1"] {
        cluster.kill(cell).await?;
        let folder = CellFolder::new(cluster.folder(cell));
        let mut settings = folder.settings()?;
        for entry in &mut settings.cluster.cells {
            entry.via.clear();
            if let Some(old) = entry.peer.as_ref().filter(|_| entry.name.as_str() == "core-1") {
                let new = format!("127.254.254.254:{}", old.port()).parse().map_err(anyhow::Error::msg)?;
                (entry.peer, entry.listen) = (Some(new), None);
            }
        }
        fs::write(folder.path().join("cell.toml"), toml::to_string(&settings)?)?;
        cluster.serve(cell).await?;
    }
    assert_eq!(run_when_ready(&cluster, "field-1", "SET stock 5").await?, "OK");
    cluster.wait_for_reply("core-1", "GET stock", "5").await
}

/// Makes `depot.test` resolve to two addresses.
const RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  typeof(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "depot.test")) return real(name, service, hints, found);
  real(SILENT, service, hints, found);
  return real(WORKING, service, hints, &(*found)->ai_next);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_name_whose_first_address_is_silent_is_reached_at_its_second() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.kill("field-1").await?;
    let mut working = None;
    edit_entry(&cluster, "field-1", |entry| {
        let address = entry.via.get_mut(&"core-1".into()).context("it has no route")?;
        working = Some(address.to_string().parse::<SocketAddr>()?);
        *address = format!("depot.test:{}", address.port()).parse().map_err(anyhow::Error::msg)?;
        Ok(())
    })?;
    let working = working.context("it has no address")?;
    // It takes connections and never reads them. Its address sorts first.
    let silent = std::net::TcpListener::bind(("127.0.0.0", working.port()))?;
    let (source, library) =
        (cluster.folder("field-1").join("resolver.c"), cluster.folder("field-1").join("resolver.so"));
    fs::write(&source, RESOLVER)?;
    let addresses = [format!("-DSILENT=\"{}\"", silent.local_addr()?.ip()), format!("-DWORKING=\"{}\"", working.ip())];
    ensure!(
        Command::new("cc")
            .args(["-shared", "-fPIC"])
            .args(addresses)
            .arg(source)
            .arg("-o")
            .arg(&library)
            .status()?
            .success()
    );
    let mut program = Command::new(crate::PROGRAM);
    program.env("LD_PRELOAD", library);
    cluster.spawn_through("field-1", program)?;
    cluster.run("core-1", "SET stock 5").await?;
    cluster.wait_for_reply("field-1", "GET stock", "5").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarded_request_that_a_home_has_no_memory_for_gets_an_error_and_the_link_stays() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    cluster.kill("core-1").await?;
    let mut small = Command::new("sh");
    small.args(["-c", r#"exec "$0" "$1" "$2" "$3" --memory=128MiB"#, crate::PROGRAM]);
    cluster.spawn_through("core-1", small)?;
    assert_eq!(run_when_ready(&cluster, "ship", "SET {west}photo small").await?, "OK");
    let mut client = cluster.connect("ship").await?;
    let reply = client.show(command!["SET", "{west}photo", "x".repeat(70 << 20)]).await?;
    ensure!(reply.starts_with("ERR the request is larger"), "{reply}");
    assert_eq!(client.show("GET {west}photo").await?, "small");
    ensure!(!cluster.log("core-1")?.contains("link down"));
    Ok(())
}
