//! The two messages that turn a TLS connection into the link between two cells.
//!
//! The dialer may have several connections under way, and sends its [`Hello`] on one. The acceptor's [`Answer`] settles
//! whether that one becomes the link.

use std::time::Duration;

use cellmesh_settings::Identity;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::NetError;
use crate::tls::Stream;

/// The version of the handshake and of `wire`. It leads each handshake message, so any release can read it.
const VERSION: u8 = 2;

/// Orders the handshake messages of one process, which travel on different connections and may overtake each other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) process: u64,
    pub(crate) sequence: u64,
}

impl Stamp {
    pub(crate) fn is_before(self, other: Self) -> bool {
        self.process == other.process && self.sequence < other.sequence
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) stamp: Stamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Welcome(Stamp),
    /// Both cells dialed at once, and the other connection wins.
    Crossed,
    Refused(String),
}

/// A connection whose peer has proved who it is.
pub(crate) struct Secured {
    pub(crate) stream: Stream,
    pub(crate) peer: Identity,
    /// The time that the TLS handshake took: the first estimate of the round trip.
    pub(crate) round_trip: Duration,
}

impl Secured {
    pub(crate) async fn write(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        let body = postcard::to_stdvec(message).expect("handshake messages always encode");
        let length = u16::try_from(body.len()).expect("handshake messages are short");
        self.stream.write_all(&[&[VERSION], &length.to_be_bytes()[..], &body].concat()).await?;
        Ok(self.stream.flush().await?)
    }

    pub(crate) async fn read<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        let version = self.stream.read_u8().await?;
        if version != VERSION {
            let name = &self.peer.name;
            return Err(NetError::Refused(format!("{name} speaks link protocol {version}, and this cell {VERSION}")));
        }
        let mut body = vec![0; self.stream.read_u16().await?.into()];
        self.stream.read_exact(&mut body).await?;
        postcard::from_bytes(&body).map_err(|_| NetError::Protocol("a malformed handshake"))
    }
}
