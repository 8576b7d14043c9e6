//! The bytes of an established link: a sequence of short pieces, so that no message holds up a more urgent one.
//!
//! A piece is a kind byte, a 16-bit length, and that many bytes. The version is agreed in the handshake.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::buffers::{Account, Buffer};
use crate::phrasebook::Phrasebook;
use crate::{Lane, NetError};

pub(crate) const HEADER_BYTES: usize = 3;
/// With its header, a piece fits one TLS record.
pub(crate) const PIECE_BYTES_MAX: usize = 16 * 1024 - HEADER_BYTES;

/// A lane's number is the kind of its pieces. It has the first bit on a message's last piece, and the second on the
/// piece that gives its next message's number, where that is not one more than the last on this connection.
const LAST: u8 = 0x20;
/// On a last piece: the message is [packed](crate::phrasebook).
const PACKED: u8 = 0x10;
const NUMBER: u8 = 0x40;
const PING: u8 = 0x80;
const ACK: u8 = 0x81;
const RELEASE: u8 = 0x82;
const LOSSY: u8 = 0x83;
const CLOCK: u8 = 0x84;
const GRACE: u8 = 0x85;
const RATE: u8 = 0x86;
const RETIRING: u8 = 0x87;
const FINISHED: u8 = 0x88;
const PHRASEBOOK: u8 = 0x89;
const ACK_BYTES: u16 = 20;
/// Milliseconds, for 34 years.
const CLOCK_BYTES: u16 = 5;

/// The receiver's report on its progress.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Ack {
    /// All the bytes of all pieces but acknowledgements that it has read, headers included.
    pub(crate) received_bytes: u64,
    /// When it read the last of them, by its own clock since the link came up.
    pub(crate) received_at: Duration,
    /// How long it held this report back.
    pub(crate) delay: Duration,
}

/// What one piece meant.
#[derive(Debug, PartialEq)]
pub(crate) enum Piece {
    /// A part of a message, and the message with its number if this completed it.
    Data {
        wire_bytes: usize,
        lane: Lane,
        message: Option<(u64, Bytes)>,
    },
    /// The sender wants the link, and an acknowledgement.
    Ping,
    /// The sender no longer wants the link, so its silence will be no failure.
    Release,
    Ack(Ack),
    /// The sender has seen packets lost, and asks for a second connection.
    Lossy,
    /// The sender had said all that it knew this long after the link came up. Like an `Ack`, it is not acknowledged.
    Clock(Duration),
    /// The sender keeps being held up, and may be silent for this much longer than usual. It is not acknowledged either.
    Grace(Duration),
    /// A field cell wants at most this many bytes a second on this link. Nor is this acknowledged.
    Rate(Option<u64>),
    /// The sender is about to replace the link, and what is then unanswered is lost. Nor is this acknowledged.
    Retiring,
    /// What follows may have the forms of this protocol. Nor is this acknowledged.
    Finished(u8),
    /// A field cell's, for all that follows on its first connection. Nor is this acknowledged.
    Phrasebook(Bytes),
}

/// Where in its message a piece of data lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Early,
    Last,
    LastOfPacked,
}

pub(crate) fn put_data(out: &mut BytesMut, lane: Lane, place: Place, payload: &[u8]) {
    let flags = match place {
        Place::Early => 0,
        Place::Last => LAST,
        Place::LastOfPacked => LAST | PACKED,
    };
    out.put_u8(lane as u8 | flags);
    out.put_u16(u16::try_from(payload.len()).expect("pieces are cut to PIECE_BYTES_MAX"));
    out.put_slice(payload);
}

pub(crate) fn put_ping_or_release(out: &mut BytesMut, wanted: bool) {
    out.put_u8(if wanted { PING } else { RELEASE });
    out.put_u16(0);
}

pub(crate) fn put_lossy(out: &mut BytesMut) {
    out.put_slice(&[LOSSY, 0, 0]);
}

pub(crate) fn put_retiring(out: &mut BytesMut) {
    out.put_slice(&[RETIRING, 0, 0]);
}

pub(crate) fn put_finished(out: &mut BytesMut, protocol: u8) {
    out.put_slice(&[FINISHED, 0, 1, protocol]);
}

pub(crate) fn put_phrasebook(out: &mut BytesMut, book: &Phrasebook) {
    out.put_u8(PHRASEBOOK);
    out.put_u16(u16::try_from(book.steps.len()).expect("a book has few enough tags"));
    out.put_slice(&book.steps);
}

pub(crate) fn put_clock(out: &mut BytesMut, reading: Duration) {
    out.put_u8(CLOCK);
    out.put_u16(CLOCK_BYTES);
    out.put_uint(reading.as_millis() as u64, CLOCK_BYTES.into());
}

pub(crate) fn put_grace(out: &mut BytesMut, seconds: u8) {
    out.put_slice(&[GRACE, 0, 1, seconds]);
}

pub(crate) fn put_rate(out: &mut BytesMut, bytes_per_second: Option<u64>) {
    out.put_slice(&[RATE, 0, 8]);
    out.put_u64(bytes_per_second.unwrap_or(0));
}

pub(crate) fn put_number(out: &mut BytesMut, lane: Lane, number: u64) {
    out.put_slice(&[lane as u8 | NUMBER, 0, 8]);
    out.put_u64(number);
}

pub(crate) fn put_ack(out: &mut BytesMut, ack: Ack) {
    out.put_u8(ACK);
    out.put_u16(ACK_BYTES);
    out.put_u64(ack.received_bytes);
    out.put_u64(ack.received_at.as_micros() as u64);
    out.put_u32(u32::try_from(ack.delay.as_micros()).unwrap_or(u32::MAX));
}

/// Joins pieces into messages.
pub(crate) struct Decoder {
    account: Arc<Account>,
    partial: [Option<Buffer>; Lane::ALL.len()],
    numbers: [u64; Lane::ALL.len()],
    pub(crate) book: Option<Arc<Phrasebook>>,
}

impl Decoder {
    pub(crate) fn new(account: Arc<Account>) -> Self {
        Self { account, partial: Default::default(), numbers: Default::default(), book: None }
    }

    /// Takes the next piece off `input`, if all of it is there.
    pub(crate) fn next(&mut self, input: &mut BytesMut) -> Result<Option<Piece>, NetError> {
        let Some(&[kind, high, low]) = input.first_chunk() else { return Ok(None) };
        let length = u16::from_be_bytes([high, low]);
        let wire_bytes = HEADER_BYTES + usize::from(length);
        let Some(mut payload) = input.get(HEADER_BYTES..wire_bytes) else { return Ok(None) };
        let piece = match (kind, length) {
            (PING, 0) => Piece::Ping,
            (RELEASE, 0) => Piece::Release,
            (LOSSY, 0) => Piece::Lossy,
            (RETIRING, 0) => Piece::Retiring,
            (FINISHED, 1) => Piece::Finished(payload.get_u8()),
            (PHRASEBOOK, _) => Piece::Phrasebook(Bytes::copy_from_slice(payload)),
            (CLOCK, CLOCK_BYTES) => Piece::Clock(Duration::from_millis(payload.get_uint(CLOCK_BYTES.into()))),
            (GRACE, 1) => Piece::Grace(Duration::from_secs(payload.get_u8().into())),
            (RATE, 8) => Piece::Rate(Some(payload.get_u64()).filter(|rate| *rate > 0)),
            (NUMBER..PING, 8) => {
                let lane = lane_of(kind & !NUMBER)?;
                self.numbers[lane as usize] = payload.get_u64();
                Piece::Data { wire_bytes, lane, message: None }
            }
            (ACK, ACK_BYTES) => Piece::Ack(Ack {
                received_bytes: payload.get_u64(),
                received_at: Duration::from_micros(payload.get_u64()),
                delay: Duration::from_micros(payload.get_u32().into()),
            }),
            _ => {
                let is_packed = kind & (LAST | PACKED) == LAST | PACKED;
                let lane = lane_of(kind & !(LAST | if is_packed { PACKED } else { 0 }))?;
                let partial = &mut self.partial[lane as usize];
                partial.get_or_insert_with(|| Buffer::new(self.account.clone())).push(lane, payload)?;
                if let Some(packed) = partial.take_if(|_| is_packed) {
                    let message = self.book.clone().unwrap_or_default().unpack(packed.as_ref())?;
                    partial.insert(Buffer::new(self.account.clone())).push(lane, &message)?;
                }
                let number = self.numbers[lane as usize];
                let message = partial.take_if(|_| kind & LAST != 0).map(|whole| (number, whole.into_message()));
                self.numbers[lane as usize] = number.wrapping_add(message.is_some().into());
                Piece::Data { wire_bytes, lane, message }
            }
        };
        input.advance(wire_bytes);
        Ok(Some(piece))
    }
}

fn lane_of(number: u8) -> Result<Lane, NetError> {
    Lane::ALL.get(usize::from(number)).copied().ok_or(NetError::Protocol("an unknown piece"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn decoder() -> Decoder {
        Decoder::new(Account::new(Arc::default(), cellmesh_crdt::Tier::Field))
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

        #[test]
        fn any_bytes_decode_or_fail_without_a_panic(bytes in prop::collection::vec(prop_oneof![0u8..20, any::<u8>()], 0..200)) {
            let mut input = BytesMut::from(&bytes[..]);
            let mut decoder = decoder();
            while let Ok(Some(_)) = decoder.next(&mut input) {}
        }
    }

    #[test]
    fn a_piece_is_decoded_only_once_it_is_whole() {
        let ack = Ack { received_bytes: 70_000, received_at: Duration::from_secs(9), delay: Duration::from_millis(3) };
        let mut encoded = BytesMut::new();
        put_ack(&mut encoded, ack);
        let mut input = encoded.split_to(encoded.len() - 1);
        let mut decoder = decoder();
        assert_eq!(decoder.next(&mut input).unwrap(), None);
        input.unsplit(encoded);
        assert_eq!(decoder.next(&mut input).unwrap(), Some(Piece::Ack(ack)));
    }
}
