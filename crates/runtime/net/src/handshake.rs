//! The two messages that turn a TLS connection into the link between two cells.
//!
//! The dialer may have several connections under way, and sends its [`Hello`] on one. The acceptor's [`Answer`] settles
//! whether that one becomes the link. A field cell that expects a welcome from a core cell does not wait for it.
//!
//! Each message names the protocols that its sender speaks, and the link has the latest that both do.

use std::time::Duration;

use bytes::BytesMut;
use cellmesh_crdt::{CellId, planted, protocol};
use cellmesh_settings::Identity;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::NetError;
use crate::detour::Route;
use crate::tls::Stream;

/// The earliest protocol that the sender still speaks, where any release can read it, and the length of the rest.
/// The sender's latest protocol leads that.
const HEADER_BYTES: usize = 3;
/// The releases before this protocol spoke only one, and did not name a latest.
const FIRST_WITH_RANGE: u8 = 6;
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
    /// The earliest protocol that this cell speaks.
    oldest: u8,
    /// The one that is agreed, or the earliest until the peer has been heard.
    pub(crate) protocol: u8,
}

impl Secured {
    pub(crate) fn new(stream: Stream, peer: Identity, round_trip: Duration, oldest: u8) -> Self {
        Self { stream, peer, round_trip, route: Route::new(), oldest, protocol: oldest }
    }

    pub(crate) async fn write(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        let mut body =
            postcard::to_extend(message, vec![protocol::latest()]).expect("handshake messages always encode");
        body.extend(planted::is_next_release().then_some(b"a new field").into_iter().flatten());
        let length = u16::try_from(body.len()).expect("handshake messages are short");
        self.stream.write_all(&[&[self.oldest], &length.to_be_bytes()[..], &body].concat()).await?;
        Ok(self.stream.flush().await?)
    }

    pub(crate) async fn read<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        let envelope = self.read_envelope().await?;
        self.open(&envelope)
    }

    pub(crate) fn open<T: DeserializeOwned>(&mut self, envelope: &Envelope) -> Result<T, NetError> {
        self.protocol = envelope.agree(self.oldest, &self.peer.name)?;
        envelope.open()
    }

    pub(crate) async fn read_envelope(&mut self) -> Result<Envelope, NetError> {
        let mut header = [0; HEADER_BYTES];
        self.stream.read_exact(&mut header).await?;
        let mut body = vec![0; body_bytes(header)];
        self.stream.read_exact(&mut body).await?;
        Ok(Envelope { oldest: header[0], body })
    }

    /// Says why there will be no link. Closing on what the dialer has sent since its hello could destroy the answer.
    pub(crate) async fn refuse(mut self, reason: String) -> Result<(), NetError> {
        self.write(&Answer::Refused(reason)).await?;
        _ = tokio::io::copy(&mut self.stream.take(EARLY_BYTES_MAX), &mut tokio::io::sink()).await;
        Ok(())
    }
}

impl Answer {
    pub(crate) fn welcome(self) -> Result<Stamp, NetError> {
        match self {
            Self::Welcome(stamp) => Ok(stamp),
            Self::Crossed => Err(NetError::Crossed),
            Self::Refused(reason) => Err(NetError::Refused(reason)),
        }
    }
}

fn body_bytes([_, length @ ..]: [u8; HEADER_BYTES]) -> usize {
    u16::from_be_bytes(length).into()
}

/// A handshake message of any release.
pub(crate) struct Envelope {
    oldest: u8,
    body: Vec<u8>,
}

impl Envelope {
    fn latest(&self) -> u8 {
        self.body.first().copied().filter(|_| self.oldest >= FIRST_WITH_RANGE).unwrap_or(self.oldest)
    }

    /// Takes it from the front of a link's input, once it is whole.
    pub(crate) fn take(input: &mut BytesMut) -> Option<Self> {
        let header = *input.first_chunk()?;
        let bytes = HEADER_BYTES + body_bytes(header);
        (input.len() >= bytes).then(|| Self { oldest: header[0], body: input.split_to(bytes)[HEADER_BYTES..].into() })
    }

    /// Whether its sender speaks only protocols before this one.
    pub(crate) fn is_before(&self, protocol: u8) -> bool {
        self.latest() < protocol
    }

    /// Whether its sender speaks only protocols after this one.
    pub(crate) fn is_after(&self, protocol: u8) -> bool {
        self.oldest > protocol
    }

    /// The latest protocol that both cells speak.
    pub(crate) fn agree(&self, own_oldest: u8, peer: &CellId) -> Result<u8, NetError> {
        let (oldest, latest, own_latest) = (self.oldest, self.latest(), protocol::latest());
        if self.is_before(own_oldest) {
            Err(NetError::Refused(format!(
                "{peer} speaks link protocol {latest}, and needs an upgrade to {own_oldest}"
            )))
        } else if self.is_after(own_latest) {
            Err(NetError::Refused(format!(
                "{peer} needs link protocol {oldest}, so its peer, which speaks {own_latest}, needs an upgrade"
            )))
        } else {
            Ok(latest.min(own_latest))
        }
    }

    /// A later release may add fields at the end.
    pub(crate) fn open<T: DeserializeOwned>(&self) -> Result<T, NetError> {
        postcard::from_bytes(self.body.get(1..).unwrap_or_default())
            .or(Err(NetError::Protocol("a malformed handshake")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_link_if_they_have_a_protocol_in_common_whatever_a_later_release_adds() {
        const CROSSED: u8 = 1;
        let own = protocol::latest();
        let judge = |oldest, body: &[u8]| {
            let envelope = Envelope { oldest, body: body.into() };
            assert!(matches!(envelope.open(), Ok(Answer::Crossed)));
            (envelope.agree(own, &"ship".into()).ok(), envelope.is_before(own))
        };
        assert_eq!(judge(own, &[own + 1, CROSSED, 42, 42]), (Some(own), false));
        assert_eq!(judge(own + 1, &[own + 2, CROSSED]), (None, false));
        assert_eq!(judge(5, &[own, CROSSED]), (None, true));
    }
}
