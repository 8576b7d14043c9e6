//! Drives client connections. Each belongs to one worker, which runs its commands and does its IO.

mod arrivals;
mod client;
mod cluster_port;
mod pulse;
mod socket;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use cellmesh_net::Names;
use cellmesh_session::{Connection, Entrance, Service};
use cellmesh_settings::{CellFolder, CellSettings};
use client::Client;
use cluster_port::ClusterPort;
pub(crate) use pulse::Pulse;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use socket::Socket;
use tokio::net::{TcpListener, TcpStream};

use crate::listen::listen;
use crate::workers::Workers;

/// The certificate chain and key for `client_tls`, in the cell's folder.
const CERTIFICATE_FILE: &str = "client-tls.pem";

/// What the cell shows to clients that use TLS.
pub(crate) struct ClientTls {
    path: PathBuf,
    config: ArcSwap<ServerConfig>,
}

impl ClientTls {
    fn open(path: PathBuf) -> Result<Self> {
        Ok(Self { config: ArcSwap::from_pointee(Self::load(&path)?), path })
    }

    /// Uses the file's present content for new connections.
    pub fn reload(&self) -> Result<()> {
        self.config.store(Arc::new(Self::load(&self.path)?));
        Ok(())
    }

    fn load(path: &Path) -> Result<ServerConfig> {
        let load = || {
            let chain = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
            let builder = ServerConfig::builder_with_provider(cellmesh_net::crypto_provider());
            let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
            anyhow::Ok(builder.with_single_cert(chain, PrivateKeyDer::from_pem_file(path)?)?)
        };
        load().with_context(|| format!("`client_tls` needs a certificate chain and its key in {}", path.display()))
    }
}

/// The ports that clients connect to, bound but not served yet.
pub(crate) struct ClientPorts {
    plain: TcpListener,
    secure: Option<(TcpListener, Arc<ClientTls>)>,
    cluster: Option<ClusterPort>,
    has_cluster_tls: bool,
}

impl ClientPorts {
    pub async fn bind(names: &Names, settings: &CellSettings, folder: &CellFolder) -> Result<Self> {
        let secure = match &settings.cell().client_tls {
            Some(address) => {
                let tls = ClientTls::open(folder.path().join(CERTIFICATE_FILE))?;
                Some((listen(names, address, "TLS clients").await?, Arc::new(tls)))
            }
            None => None,
        };
        let plain = listen(names, &settings.cell().client, "clients").await?;
        Ok(Self {
            plain,
            secure,
            cluster: ClusterPort::bind(names, settings).await?,
            has_cluster_tls: settings.cluster.cluster_tls,
        })
    }

    pub fn cluster_address(&self) -> Option<(String, u16)> {
        self.cluster.as_ref().map(|port| port.address.clone())
    }

    pub fn serve(self, service: Arc<Service>, workers: Arc<Workers>, pulse: &Arc<Pulse>) -> Option<Arc<ClientTls>> {
        let reception = |entrance: fn(SocketAddr) -> Entrance| Reception {
            service: service.clone(),
            workers: workers.clone(),
            pulse: pulse.clone(),
            entrance,
        };
        let entrance = |has_tls| if has_tls == self.has_cluster_tls { Entrance::Client } else { Entrance::Apart };
        let cluster_tls = self.secure.as_ref().filter(|_| self.has_cluster_tls).map(|(_, tls)| tls.clone());
        tokio::spawn(reception(entrance(false)).accept(self.plain, None));
        self.cluster.map(|port| tokio::spawn(reception(Entrance::Cluster).accept(port.listener, cluster_tls)));
        let (listener, tls) = self.secure?;
        tokio::spawn(reception(entrance(true)).accept(listener, Some(tls.clone())));
        Some(tls)
    }
}

struct Reception {
    service: Arc<Service>,
    workers: Arc<Workers>,
    pulse: Arc<Pulse>,
    entrance: fn(SocketAddr) -> Entrance,
}

impl Reception {
    /// A cell that stops closes its ports. A client could not tell whether what it sent on a new connection had run.
    async fn accept(self, listener: TcpListener, tls: Option<Arc<ClientTls>>) {
        while !self.service.is_stopping() {
            let accepted = listener.accept().await.context("accepting");
            if let Err(error) =
                accepted.and_then(|(stream, address)| self.adopt(stream, address.to_string(), tls.as_deref()))
            {
                tracing::warn!("cannot serve a client: {error:#}");
                tokio::time::sleep(cellmesh_net::PAUSE_AFTER_ACCEPT_ERROR).await;
            }
        }
    }

    fn adopt(&self, stream: TcpStream, address: String, tls: Option<&ClientTls>) -> Result<()> {
        let entrance = (self.entrance)(stream.local_addr()?);
        let socket = Socket::new(stream.into_std()?, tls.map(|tls| tls.config.load_full()))?;
        let connection = Connection::new(self.service.clone(), address).through(entrance);
        self.workers.adopt(Box::new(Client::new(socket, connection, self.pulse.clone())))?;
        Ok(())
    }
}
