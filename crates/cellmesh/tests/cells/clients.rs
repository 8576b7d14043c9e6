//! The client port of a real cell: TLS, notifications, clients that misbehave, and a home that fails.

mod signing_in;

use std::collections::BTreeSet;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, Command, PATIENCE, ReplyExt, Shape};
use cellmesh_settings::CellFolder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::{complaint_of, plan, start};

#[tokio::test(flavor = "multi_thread")]
async fn a_tls_client_is_served_and_a_plain_one_on_that_port_is_not() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let (folder, address) =
        (cluster.folder("core-1"), TcpListener::bind((cluster.address("core-1")?.ip(), 0))?.local_addr()?);
    let mut settings = CellFolder::new(&folder).settings()?;
    settings.cluster.cells[0].client_tls = Some(address.to_string().parse().map_err(anyhow::Error::msg)?);
    fs::write(folder.join("cell.toml"), toml::to_string(&settings)?)?;
    assert!(complaint_of(&["serve", "--dir", &folder.to_string_lossy()]).await?.contains("client-tls.pem"));

    let issued = rcgen::generate_simple_self_signed(["depot.example".to_owned()])?;
    fs::write(folder.join("client-tls.pem"), issued.cert.pem() + &issued.signing_key.serialize_pem())?;
    cluster.serve_all().await?;
    let mut roots = RootCertStore::empty();
    roots.add(issued.cert.der().clone())?;
    let config =
        ClientConfig::builder_with_provider(cellmesh_net::crypto_provider()).with_safe_default_protocol_versions()?;
    let connector = TlsConnector::from(Arc::new(config.with_root_certificates(roots).with_no_client_auth()));
    let mut stream = connector.connect("depot.example".try_into()?, TcpStream::connect(address).await?).await?;

    // Larger than any buffer on the way, in both directions.
    let value = format!("$20000000\r\n{}\r\n", "0123456789".repeat(2_000_000));
    stream.write_all(format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n{value}GET k\r\nQUIT\r\n").as_bytes()).await?;
    stream.flush().await?;
    let mut received = String::new();
    timeout(PATIENCE, stream.read_to_string(&mut received)).await??;
    assert!(received == format!("+OK\r\n{value}+OK\r\n"));

    assert!(Client::connect(address, None).await?.run("GET k").await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_never_reads_holds_up_nobody_and_an_oversized_request_is_told_its_limit() -> Result<()> {
    let cluster = start(1, 0).await?;
    cluster.run("core-1", Command::from("SET big").with("x".repeat(1 << 20))).await?;
    let mut deaf = TcpStream::connect(cluster.address("core-1")?).await?;
    // A terabyte of replies.
    deaf.write_all("GET big\r\n".repeat(1_000_000).as_bytes()).await?;
    assert_eq!(cluster.run("core-1", "INCR n").await?, "1");

    let mut greedy = TcpStream::connect(cluster.address("core-1")?).await?;
    greedy.write_all(format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$999999999\r\n{}", "x".repeat(1 << 20)).as_bytes()).await?;
    let mut complaint = String::new();
    timeout(PATIENCE, greedy.read_to_string(&mut complaint)).await??;
    assert_eq!(complaint, "-ERR Protocol error: invalid bulk length (the limit is 134217728 bytes)\r\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_map_changes_again_once_its_voters_are_restored() -> Result<()> {
    let cluster = start(3, 1).await?;
    cluster.kill("core-2").await?;
    cluster.kill("core-3").await?;
    assert!(cluster.connect("field-1").await?.show("MESH RESTOREVOTERS").await?.contains("run this on a core cell"));
    let voters = cluster.wait_for("new voters", || cluster.run("core-1", "MESH RESTOREVOTERS")).await?;
    assert!(voters.contains("core-1") && !voters.contains("core-2"), "{voters}");
    cluster.change_map("core-1", "MESH RETIRE core-2").await?;
    cluster.change_map("field-1", "MESH SPLIT 0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_map_changes_with_its_voters_a_satellite_hop_apart() -> Result<()> {
    let cluster = start(3, 0).await?;
    // A link crosses the lines of both its cells.
    let shape = Shape { bytes_per_second: None, round_trip: Duration::from_millis(400) };
    cluster.names().iter().for_each(|cell| cluster.relay.shape(cell, shape));
    for (slot, cell) in cluster.names().iter().enumerate() {
        cluster.change_map(cell, format!("MESH SPLIT {slot}")).await?;
    }
    // One of these two leads, or else its loss needs no election.
    for (slot, (away, cell)) in [("core-1", "core-2"), ("core-2", "core-3")].into_iter().enumerate() {
        cluster.kill(away).await?;
        cluster.change_map(cell, format!("MESH PRIORITY {slot} 1")).await?;
        cluster.serve(away).await?;
        cluster.wait_until_caught_up().await?;
    }
    Ok(())
}

/// What one client met after its home failed.
#[derive(Default)]
struct Experience {
    longest_silence: Duration,
    errors: BTreeSet<String>,
    last_error_at: Option<Instant>,
    request_count: usize,
    refused_count: usize,
}

/// One write to four reads, on 16 keys of its own, until the end. It connects anew as a pool does.
async fn use_own_keys(address: SocketAddr, id: usize, period: Duration, ends: Instant) -> Result<Experience> {
    let (mut experience, mut ticks, mut last_answer) = (Experience::default(), interval(period), Instant::now());
    let mut client = Client::connect(address, None).await?;
    while ticks.tick().await < ends {
        let name = if experience.request_count.is_multiple_of(5) { "INCR" } else { "GET" };
        let error = match client.call(format!("{name} k:{id}:{}", experience.request_count % 16)).await {
            Ok(reply) => reply.error_code().map(String::from),
            Err(_) => {
                client = Client::connect(address, None).await?;
                Some("closed".into())
            }
        };
        experience.request_count += 1;
        if let Some(error) = error {
            (experience.refused_count, experience.last_error_at) = (experience.refused_count + 1, Some(Instant::now()));
            experience.errors.insert(error);
        } else {
            experience.longest_silence = experience.longest_silence.max(last_answer.elapsed());
            last_answer = Instant::now();
        }
    }
    Ok(experience)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, for docs/performance/serving.md"]
async fn measure_failover() -> Result<()> {
    const CLIENTS: usize = 256;
    // The client requests of one core cell at peak.
    let period = Duration::from_secs(CLIENTS as u64) / 37_500;
    for fault in ["kill", "pause"].repeat(3) {
        let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("front", [""; 0]))).await?;
        let (mut clients, ends) = (JoinSet::new(), Instant::now() + Duration::from_secs(6));
        for id in 0..CLIENTS {
            clients.spawn(use_own_keys(cluster.address("front")?, id, period, ends));
        }
        sleep(Duration::from_secs(3)).await;
        let mut busiest = (0, String::new());
        for core in ["core-1", "core-2", "core-3"] {
            let status: serde_json::Value = serde_json::from_str(&cluster.run(core, "MESH STATUS").await?)?;
            busiest = busiest.max((status["served_for_peers"].as_u64().unwrap_or(0), core.into()));
        }
        ensure!(busiest.0 > 0, "no home has served");
        let failed_at = Instant::now();
        if fault == "kill" {
            cluster.kill(&busiest.1).await?
        } else {
            cluster.pause(&busiest.1)?
        }
        let all = clients.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let met = |error: &str| all.iter().filter(|client| client.errors.contains(error)).count();
        println!(
            "{fault}: longest silence {:.0?}; last error after {:.0?}; of {CLIENTS} clients {} met UNCERTAIN, {} BEHIND \
             and {} were closed; {} of {} requests failed",
            all.iter().map(|client| client.longest_silence).max().unwrap_or_default(),
            all.iter().filter_map(|client| client.last_error_at).max().map(|at| at - failed_at),
            met("UNCERTAIN"),
            met("BEHIND"),
            met("closed"),
            all.iter().map(|client| client.refused_count).sum::<usize>(),
            all.iter().map(|client| client.request_count).sum::<usize>(),
        );
    }
    Ok(())
}
