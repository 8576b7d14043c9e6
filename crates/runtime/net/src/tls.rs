//! Mutual TLS 1.3 under the cluster's own authority.

use std::error::Error;
use std::sync::Arc;

use cellmesh_settings::{Credentials, Identity, SERVER_NAME};
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::socket::Socket;
use crate::{Link, NetError};

pub(crate) type Stream = TlsStream<Socket>;

#[derive(Clone)]
pub(crate) struct Tls {
    pub(crate) identity: Identity,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(credentials: &Credentials) -> Result<Self, NetError> {
        Self::build(credentials).map_err(|error| NetError::Credentials(error.to_string()))
    }

    fn build(credentials: &Credentials) -> Result<Self, Box<dyn Error>> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(credentials.authority_pem.as_bytes())?)?;
        let roots = Arc::new(roots);
        let cell_pem = credentials.cell_pem.expose().as_bytes();
        let certificate = CertificateDer::from_pem_slice(cell_pem)?;
        let key = PrivateKeyDer::from_pem_slice(cell_pem)?;
        let identity = Identity::in_certificate(&certificate).ok_or("the certificate names no cell")?;

        let provider = crypto_provider();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate], key)?;
        // All cells share one server name, so a ticket from one would be offered to another.
        client.resumption = Resumption::disabled();
        server.send_tls13_tickets = 0;
        Ok(Self { identity, connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub(crate) async fn connect(&self, socket: Socket) -> Result<(Stream, Identity), NetError> {
        let name = ServerName::try_from(SERVER_NAME).expect("the constant is a host name");
        with_identity(self.connector.connect(name, socket).await?.into())
    }

    pub(crate) async fn accept(&self, socket: Socket) -> Result<(Stream, Identity), NetError> {
        with_identity(self.acceptor.accept(socket).await?.into())
    }
}

/// The ciphers for all TLS of a cell.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, whose shares would add 2 KB to each dial")]
pub fn crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // A server that has P-384 asks for it wherever it stands in the list. That costs a round trip, and the curve is slow
    // enough to stall a home in a reconnect storm.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(rustls::crypto::CryptoProvider { kx_groups, ..default_provider() })
}

/// The socket, once both ends have read all that the other has sent.
pub(crate) fn leave(stream: Stream) -> Socket {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0,
        TlsStream::Server(stream) => stream.into_inner().0,
    }
}

fn with_identity(stream: Stream) -> Result<(Stream, Identity), NetError> {
    let identity = stream.get_ref().1.peer_certificates().and_then(|chain| Identity::in_certificate(chain.first()?));
    Ok((stream, identity.ok_or(NetError::Protocol("its certificate names no cell"))?))
}

impl Link {
    /// The [time of issue](Identity::issued) of the peer's certificate.
    pub fn key_issued(&self) -> u64 {
        self.identity().issued
    }
}
