//! The client port of a real cell: TLS, notifications, and clients that misbehave.

mod giving_up;
mod signing_in;

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Client, Cluster, Command, PATIENCE, Shape};
use cellmesh_settings::CellFolder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::{complaint_of, output_of, plan, start};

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

    // A cluster client is not referred to a port without TLS.
    stream.write_all(b"CLUSTER SLOTS\r\n").await?;
    let named = format!(
        "*1\r\n*3\r\n:0\r\n:16383\r\n*4\r\n${}\r\n{}\r\n:{}\r\n",
        address.ip().to_string().len(),
        address.ip(),
        address.port()
    );
    let mut slots = Vec::new();
    while !slots.ends_with(b"core-1\r\n") {
        slots.push(timeout(PATIENCE, stream.read_u8()).await??);
    }
    assert!(slots.starts_with(named.as_bytes()));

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
async fn the_tools_speak_tls_and_so_does_the_cluster_port_if_it_is_told_to() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let (folder, host) = (cluster.folder("core-1"), cluster.address("core-1")?.ip());
    let listeners = [TcpListener::bind((host, 0))?, TcpListener::bind((host, 0))?];
    let [secure, for_clusters] = listeners.map(|it| it.local_addr().unwrap());
    let mut settings = CellFolder::new(&folder).settings()?;
    settings.cluster.cluster_tls = true;
    let cell = &mut settings.cluster.cells[0];
    (cell.client_tls, cell.cluster_client) = (Some(secure.into()), Some(for_clusters.into()));
    fs::write(folder.join("cell.toml"), toml::to_string(&settings)?)?;
    let [issued, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed([host.to_string()]).unwrap());
    fs::write(folder.join("client-tls.pem"), issued.cert.pem() + &issued.signing_key.serialize_pem())?;
    let [trusted, wrong] = ["trusted.pem", "wrong.pem"].map(|name| folder.join(name).to_string_lossy().into_owned());
    fs::write(&trusted, issued.cert.pem()).and_then(|()| fs::write(&wrong, other.cert.pem()))?;
    cluster.serve_all().await?;
    cluster.run("core-1", "SET key sealed").await?;

    let (host, ports) = (host.to_string(), [secure, for_clusters].map(|address| address.port().to_string()));
    for port in &ports {
        let status = ["status", "--host", &host, "--port", port];
        assert!(output_of(&[&status[..], &["--cacert", &trusted]].concat()).await?.contains("core-1"));
        assert!(complaint_of(&[&status[..], &["--cacert", &wrong]].concat()).await?.contains("certificate"));
        assert!(complaint_of(&status).await?.contains("--tls"));
    }
    let file = folder.join("export.jsonl").to_string_lossy().into_owned();
    output_of(&["export", &file, "--host", &host, "--port", &ports[0], "--cacert", &trusted]).await?;
    assert!(fs::read_to_string(file)?.contains("sealed"));
    // A client without TLS is not referred to a port with it.
    assert!(!cluster.run("core-1", "CLUSTER SLOTS").await?.contains(&ports[1]));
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
    cluster.change_map("core-1", "MESH RETIRE core-2 FORCE").await?;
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
