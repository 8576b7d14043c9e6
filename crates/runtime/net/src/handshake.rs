//! The two messages that turn a TLS connection into the link between two cells.
//!
//! The dialer may have several connections under way, and sends its [`Hello`] on one. The acceptor's [`Answer`] settles
//! whether that one becomes the link. A field cell that expects a welcome from a core cell does not wait for it.

use std::time::Duration;

use bytes::BytesMut;
use cellmesh_crdt::CellId;
use cellmesh_settings::Identity;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::NetError;
use crate::detour::Route;
use crate::tls::Stream;

/// The version of the handshake and of `wire`. It leads each handshake message, so any release can read it.
const VERSION: u8 = 6;
/// The version, and the length of the rest.
const HEADER_BYTES: usize = 3;
/// More than a dialer sends in the round trip before the answer.
const EARLY_BYTES_MAX: u64 = 64 << 10;

/// Orders the handshake messages of one process, which travel on different connections and may overtake each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
    /// For a link's second connection, the stamp of the first one's hello.
    pub(crate) joins: Option<Stamp>,
    /// The cell that the acceptor is to [carry](crate::detour) the connection to, in place of a link.
    pub(crate) onward: Option<CellId>,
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
    /// The cells that this one dialed it through.
    pub(crate) route: Route,
}

impl Secured {
    pub(crate) async fn write(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        let body = postcard::to_stdvec(message).expect("handshake messages always encode");
        let length = u16::try_from(body.len()).expect("handshake messages are short");
        self.stream.write_all(&[&[VERSION], &length.to_be_bytes()[..], &body].concat()).await?;
        Ok(self.stream.flush().await?)
    }

    pub(crate) async fn read<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        let mut header = [0; HEADER_BYTES];
        self.stream.read_exact(&mut header).await?;
        let mut body = vec![0; body_bytes(header, &self.peer.name)?];
        self.stream.read_exact(&mut body).await?;
        decode(&body)
    }

    /// Says why there will be no link. Closing on what the dialer has sent since its hello could destroy the answer.
    pub(crate) async fn refuse(mut self, reason: String) -> Result<(), NetError> {
        self.write(&Answer::Refused(reason)).await?;
        _ = tokio::io::copy(&mut self.stream.take(EARLY_BYTES_MAX), &mut tokio::io::sink()).await;
        Ok(())
    }
}

impl Answer {
    /// Takes it from the front of a link's input, once it is whole.
    pub(crate) fn take(input: &mut BytesMut, peer: &CellId) -> Result<Option<Self>, NetError> {
        let Some(header) = input.first_chunk() else { return Ok(None) };
        let bytes = HEADER_BYTES + body_bytes(*header, peer)?;
        (input.len() >= bytes).then(|| decode(&input.split_to(bytes)[HEADER_BYTES..])).transpose()
    }

    pub(crate) fn welcome(self) -> Result<Stamp, NetError> {
        match self {
            Self::Welcome(stamp) => Ok(stamp),
            Self::Crossed => Err(NetError::Crossed),
            Self::Refused(reason) => Err(NetError::Refused(reason)),
        }
    }
}

fn body_bytes([version, length @ ..]: [u8; HEADER_BYTES], peer: &CellId) -> Result<usize, NetError> {
    if version != VERSION {
        return Err(NetError::Refused(format!("{peer} speaks link protocol {version}, and this cell {VERSION}")));
    }
    Ok(u16::from_be_bytes(length).into())
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, NetError> {
    postcard::from_bytes(body).map_err(|_| NetError::Protocol("a malformed handshake"))
}
