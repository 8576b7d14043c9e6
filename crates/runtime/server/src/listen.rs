//! Binds a cell's ports, with errors that say what to change.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use cellmesh_net::{Names, PendingListener};
use cellmesh_settings::Address;
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

/// Sixty cells return at once, and a client pool opens all its connections at once.
const BACKLOG: u32 = 4096;

/// Nothing tells a program that a name resolves again. A start waits no longer than this for the name of a port that it can do without.
const BIND_AGAIN_EVERY: Duration = Duration::from_secs(1);

/// Listens on `address`. `purpose` says for whom, in the error.
pub(crate) async fn listen(names: &Names, address: &Address, purpose: &str) -> Result<TcpListener> {
    bind(names, address).await.map_err(|error| explain(&error, address, purpose))
}

/// The same for a port that a cell can serve its clients without. Its address may come and go with a link, so this
/// fails only for what will not pass by itself.
pub(crate) async fn listen_if_set(
    names: &Arc<Names>,
    address: Option<&Address>,
    purpose: &'static str,
) -> Result<Option<PendingListener>> {
    let Some(address) = address else { return Ok(None) };
    match timeout(BIND_AGAIN_EVERY, bind(names, address)).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(listener) => Ok(Some(Box::pin(async { listener }))),
        Err(error) if matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::PermissionDenied) => {
            Err(explain(&error, address, purpose))
        }
        Err(error) => {
            tracing::warn!("{}; the cell starts without, and will keep trying", explain(&error, address, purpose));
            Ok(Some(Box::pin(bind_when_possible(names.clone(), address.clone(), purpose))))
        }
    }
}

async fn bind_when_possible(names: Arc<Names>, address: Address, purpose: &str) -> TcpListener {
    loop {
        sleep(BIND_AGAIN_EVERY).await;
        if let Ok(listener) = bind(&names, &address).await {
            tracing::info!("listening for {purpose} on {address}");
            return listener;
        }
    }
}

fn explain(error: &io::Error, address: &Address, purpose: &str) -> anyhow::Error {
    let cause = match error.kind() {
        ErrorKind::AddrInUse => format!("port {} is already in use by another program", address.port()),
        ErrorKind::AddrNotAvailable => "this host does not have that address".into(),
        _ => error.to_string(),
    };
    anyhow!("cannot listen for {purpose} on {address}: {cause}")
}

async fn bind(names: &Names, address: &Address) -> io::Result<TcpListener> {
    let listen = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted cell must not wait for its old connections to time out.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    names.bind(&address.to_string(), listen).await
}
