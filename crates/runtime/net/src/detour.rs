//! Connections that a core cell carries between two cells that have no route to each other.
//!
//! The dialer proves who it is to the carrier, and names the cell that it wants. Both then leave TLS, and the carrier passes
//! bytes on. The two ends shake hands through it as usual, so it can neither read nor forge what they say.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::time::timeout;

use crate::NetError;
use crate::dial::{first_of_addresses, open, secure};
use crate::handshake::{Answer, Hello, Secured};
use crate::network::Shared;
use crate::socket::Socket;
use crate::tls::leave;

/// The most that one cell may have another carry. A link takes up to two.
pub(crate) const CARRIED_PER_PEER_MAX: usize = 96;
/// Twice the time between the pings of a link's second connection.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const BUFFER_BYTES: usize = 16 * 1024;

/// Dials the peer through the carrier.
pub(crate) async fn connect(network: Arc<Shared>, peer: CellId, carrier: CellId) -> Result<Secured, NetError> {
    let mut outer = crate::dial::connect(network.clone(), carrier.clone()).await?;
    outer.write(&Hello { stamp: network.next_stamp(), joins: None, onward: Some(peer.clone()) }).await?;
    outer.read::<Answer>().await?.welcome()?;
    let secured = secure(&network, leave(outer.stream), &peer, &format!("{carrier}'s address for {peer}")).await?;
    Ok(Secured { carrier: Some(carrier), ..secured })
}

/// Joins the dialer to a core cell that this one is linked to.
pub(crate) async fn carry(network: Arc<Shared>, mut from: Secured, to: CellId) -> Result<(), NetError> {
    let is_linked = network.link(&to).is_some_and(|link| link.peer_tier() == Tier::Core);
    let permit = network.permit_to_carry(&from.peer.name).filter(|_| is_linked && network.tier == Tier::Core);
    let Some(permit) = permit else { return from.refuse(format!("{} carries no link to {to}", network.name)).await };
    let onward =
        first_of_addresses(&network, &to, |network, address, turn| async move { open(&network, &address, turn).await })
            .await?;
    from.write(&Answer::Welcome(network.next_stamp())).await?;
    tokio::spawn(async move {
        let ended = splice(leave(from.stream), onward).await;
        tracing::debug!(from = %from.peer.name, %to, ?ended, "a carried connection ended");
        drop(permit);
    });
    Ok(())
}

/// Until either end closes or falls silent.
async fn splice(one: Socket, other: Socket) -> io::Result<()> {
    let ((from_one, to_one), (from_other, to_other)) = (split(one), split(other));
    tokio::select! {
        ended = pass_on(from_one, to_other) => ended,
        ended = pass_on(from_other, to_one) => ended,
    }
}

async fn pass_on(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        match timeout(SILENCE_MAX, from.read(&mut buffer)).await?? {
            0 => return Ok(()),
            count => timeout(SILENCE_MAX, to.write_all(&buffer[..count])).await??,
        }
    }
}
