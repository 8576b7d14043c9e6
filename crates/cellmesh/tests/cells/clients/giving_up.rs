//! A paused cell starts no write that its client has given up, whatever hides the hang-up or the write's age.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Cluster, PATIENCE};
use cellmesh_settings::CellFolder;
use itertools::iproduct;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::plan;

/// So many increments fill a cell's socket, and the rest fits the client's.
const LONG_PIPELINE: usize = 12_000;

trait Stream: AsyncBufRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncBufRead + AsyncWrite + Unpin + Send> Stream for T {}

struct Depot {
    cluster: Cluster,
    tls_address: SocketAddr,
    connector: TlsConnector,
}

impl Depot {
    async fn start() -> Result<Self> {
        let cluster = Cluster::provision(plan(1, 0)).await?;
        let (folder, host) = (cluster.folder("core-1"), cluster.address("core-1")?.ip());
        let tls_address = TcpListener::bind((host, 0))?.local_addr()?;
        let mut settings = CellFolder::new(&folder).settings()?;
        settings.cluster.cells[0].client_tls = Some(tls_address.into());
        fs::write(folder.join("cell.toml"), toml::to_string(&settings)?)?;
        let issued = rcgen::generate_simple_self_signed(["depot.example".to_owned()])?;
        fs::write(folder.join("client-tls.pem"), issued.cert.pem() + &issued.signing_key.serialize_pem())?;
        cluster.serve_all().await?;
        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.der().clone())?;
        let config = ClientConfig::builder_with_provider(cellmesh_net::crypto_provider());
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        Ok(Self { cluster, tls_address, connector: Arc::new(config).into() })
    }

    async fn connect(&self, library: &str, has_tls: bool) -> Result<Box<dyn Stream>> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_send_buffer_size(1 << 20)?;
        let socket: TcpStream =
            socket.connect(if has_tls { self.tls_address } else { self.cluster.address("core-1")? }).await?;
        let mut stream: Box<dyn Stream> = match has_tls {
            true => Box::new(BufReader::new(self.connector.connect("depot.example".try_into()?, socket).await?)),
            false => Box::new(BufReader::new(socket)),
        };
        send(&mut stream, &format!("CLIENT SETINFO LIB-NAME {library}\r\n")).await?;
        assert_eq!(next_line(&mut stream).await?, "+OK\r\n");
        Ok(stream)
    }

    /// A signal takes a moment to stop every thread.
    async fn pause(&self) -> Result<()> {
        self.cluster.pause("core-1")?;
        sleep(Duration::from_millis(200)).await;
        Ok(())
    }
}

async fn send(stream: &mut Box<dyn Stream>, text: &str) -> Result<()> {
    timeout(PATIENCE, stream.write_all(text.as_bytes())).await??;
    Ok(timeout(PATIENCE, stream.flush()).await??)
}

async fn next_line(stream: &mut Box<dyn Stream>) -> Result<String> {
    let mut line = String::new();
    timeout(PATIENCE, stream.read_line(&mut line)).await??;
    Ok(line)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_starts_whose_hang_up_is_behind_a_full_socket_or_comes_by_tls() -> Result<()> {
    let depot = Depot::start().await?;
    let mut clients = Vec::new();
    for (library, has_tls, count) in iproduct!(["redis-py", "go-redis", "other"], [false, true], [1, LONG_PIPELINE]) {
        clients.push((depot.connect(library, has_tls).await?, format!("{library}-{has_tls}-{count}"), count));
    }
    depot.pause().await?;
    for (stream, key, count) in &mut clients {
        send(stream, &format!("INCR {key}\r\n").repeat(*count)).await?;
    }
    sleep(Duration::from_millis(4500)).await;
    for (stream, ..) in &mut clients {
        timeout(PATIENCE, stream.shutdown()).await??;
    }
    depot.cluster.resume("core-1")?;
    for (stream, key, _) in &mut clients {
        // A socket that is closed with unread bytes is reset.
        _ = timeout(PATIENCE, tokio::io::copy(stream, &mut tokio::io::sink())).await?;
        assert_eq!(depot.cluster.run("core-1", format!("EXISTS {key}")).await?, "0", "{key}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_as_old_as_the_first_byte_of_its_pipeline_and_the_next_pipeline_runs() -> Result<()> {
    let depot = Depot::start().await?;
    let mut clients = Vec::new();
    for (has_tls, count) in iproduct!([false, true], [1, LONG_PIPELINE]) {
        clients.push((depot.connect("redis-py", has_tls).await?, format!("INCR rice-{has_tls}-{count}\r\n"), count));
    }
    depot.pause().await?;
    for (stream, write, count) in &mut clients {
        send(stream, &write.repeat(*count)).await?;
    }
    sleep(Duration::from_millis(4500)).await;
    for (stream, write, _) in &mut clients {
        send(stream, write).await?;
    }
    depot.cluster.resume("core-1")?;
    for (stream, write, count) in &mut clients {
        for _ in 0..=*count {
            let reply = next_line(stream).await?;
            assert!(reply.starts_with("-BEHIND"), "{write} gives {reply}");
        }
        send(stream, write).await?;
        assert_eq!(next_line(stream).await?, ":1\r\n");
    }
    Ok(())
}
