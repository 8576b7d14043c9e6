//! Connections that other cells carry between two cells that have no route to each other.
//!
//! The dialer proves who it is to the carrier, and names the cell that it wants. Both then leave TLS, and the carrier passes
//! bytes on. The two ends shake hands through it as usual, so it can neither read nor forge what they say. With several
//! carriers, the dialer does the same with each through those before it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::time::timeout;

use crate::NetError;
use crate::budget::Pass;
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

/// The cells that carry a connection, from its dialer on. A direct one has none.
pub(crate) type Route = Vec<CellId>;

/// Dials the peer by the route.
pub(crate) async fn connect(
    network: Arc<Shared>,
    peer: CellId,
    route: Route,
    pass: Arc<Pass>,
) -> Result<Secured, NetError> {
    let mut secured = crate::dial::connect(network.clone(), route.first().unwrap_or(&peer).clone(), pass).await?;
    for (carrier, next) in route.iter().zip(route.iter().skip(1).chain([&peer])) {
        secured.write(&Hello { stamp: network.next_stamp(), joins: None, onward: Some(next.clone()) }).await?;
        secured.read::<Answer>().await?.welcome()?;
        secured = secure(&network, leave(secured.stream), next, &format!("{carrier}'s address for {next}")).await?;
    }
    secured.route = route;
    Ok(secured)
}

/// Joins the dialer to a cell that this one is linked to. A core cell carries only to the core, and a field cell only from the field.
pub(crate) async fn carry(network: Arc<Shared>, mut from: Secured, to: CellId) -> Result<(), NetError> {
    let may_carry = network.link(&to).is_some_and(|link| match network.tier {
        Tier::Core => link.peer_tier() == Tier::Core,
        Tier::Field => from.peer.tier == Tier::Field,
    });
    let permit = network.permit_to_carry(&from.peer.name).filter(|_| may_carry);
    let Some(permit) = permit else { return from.refuse(format!("{} carries no link to {to}", network.name)).await };
    let (onward, _) = first_of_addresses(&network, &to, |network, address, turn| {
        let to = to.clone();
        async move { open(&network, &to, &address, turn).await }
    })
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
