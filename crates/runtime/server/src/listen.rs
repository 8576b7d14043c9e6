//! Binds a cell's ports, with errors that say what to change.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use cellmesh_settings::Address;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// Sixty cells return at once, and a client pool opens all its connections at once.
const BACKLOG: u32 = 4096;

/// Accepting fails when file descriptors run out; trying again at once would spin.
pub(crate) const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);

/// Listens on `address`. `purpose` says for whom, in the error.
pub(crate) async fn listen(address: &Address, purpose: &str) -> Result<TcpListener> {
    bind(address).await.map_err(|error| {
        let cause = match error.kind() {
            ErrorKind::AddrInUse => format!("port {} is already in use by another program", address.port()),
            ErrorKind::AddrNotAvailable => "this host does not have that address".into(),
            _ => error.to_string(),
        };
        anyhow!("cannot listen for {purpose} on {address}: {cause}")
    })
}

/// The same for a port that a cell need not have.
pub(crate) async fn listen_if_set(address: Option<&Address>, purpose: &str) -> Result<Option<TcpListener>> {
    let Some(address) = address else { return Ok(None) };
    listen(address, purpose).await.map(Some)
}

async fn bind(address: &Address) -> io::Result<TcpListener> {
    let resolved = lookup_host((address.host(), address.port())).await?.min_by_key(SocketAddr::is_ipv6);
    let resolved = resolved.ok_or(ErrorKind::AddrNotAvailable)?;
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted cell must not wait for its old connections to time out.
    socket.set_reuseaddr(true)?;
    socket.bind(resolved)?;
    socket.listen(BACKLOG)
}
