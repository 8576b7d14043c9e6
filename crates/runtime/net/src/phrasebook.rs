//! Packs the long messages in which a field cell and the core say what they hold and know.
//!
//! As a link begins, several protocols each list all of the field cell's tags, some of them many times. So that cell names its tags
//! once, tightly, and both ends make a compression dictionary of them. It changes no message, and a wrong one costs only bytes.

use std::io::{self, BufRead, Read};

use bytes::Bytes;
use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Packed, Position, Span, Spans, Vector};

use crate::{Lane, NetError};

/// Fewer tags are not worth a book. So many fit one piece, and the rest are spelled out each time.
const TAGS_MIN: usize = 8;
const TAGS_MAX: usize = 10_000;

/// Shorter messages seldom shrink. Longer ones go as they are, which bounds what a stolen cell can have unpacked.
const PACKED_BYTES_MIN: usize = 256;
pub(crate) const PACKED_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct Phrasebook {
    /// The steps from each tag's number to the next, as they cross.
    pub(crate) steps: Vec<u8>,
    dictionary: Vec<u8>,
}

fn tag_width() -> u64 {
    Position(0).tag_range().end().0 + 1
}

fn tag_span(number: u64) -> Option<Span> {
    Some(Border::around(Position(number.checked_mul(tag_width())?).tag_range()))
}

impl Phrasebook {
    /// That of the whole tags among these spans, if they are enough.
    pub(crate) fn of(held: &Spans) -> Option<Self> {
        let number = |span: &Span| {
            Some(span.start.position()?.0 / tag_width()).filter(|it| tag_span(*it).as_ref() == Some(span))
        };
        let numbers = held.iter().filter_map(number).take(TAGS_MAX);
        let steps = Vec::from_iter(numbers.scan(0, |last, number| Some(number - std::mem::replace(last, number))));
        let bytes = postcard::to_extend(&steps, Vec::new()).expect("numbers always encode");
        (steps.len() >= TAGS_MIN).then(|| Self::read(&bytes).expect("it was just written"))
    }

    /// The dictionary has the tags in each form that messages give them: as positions, as spans, and as stretches of knowledge.
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, NetError> {
        const MALFORMED: NetError = NetError::Protocol("a malformed phrasebook");
        let steps: Vec<u64> = postcard::from_bytes(bytes).or(Err(MALFORMED))?;
        let mut last = 0_u64;
        let mut next = |step: &u64| last.checked_add(*step).inspect(|number| last = *number).and_then(tag_span);
        let spans: Option<Vec<Span>> = steps.iter().take(TAGS_MAX).map(&mut next).collect();
        let spans = spans.ok_or(MALFORMED)?;
        let vector = Vector::from_iter([Dot { actor: Actor(1), sequence: 1 }]);
        let mut knowledge = Knowledge::default();
        spans.iter().for_each(|span| knowledge.set(span.clone(), vector.clone()));
        let positions = spans.iter().filter_map(|span| span.start.position().map(Position::tag_range));
        let forms = (Vec::from_iter(positions), &spans, Packed::of(&knowledge).1);
        let dictionary = postcard::to_extend(&forms, Vec::new()).expect("they always encode");
        Ok(Self { steps: bytes.into(), dictionary })
    }

    #[cfg(test)]
    pub(crate) fn dictionary(&self) -> &[u8] {
        &self.dictionary
    }

    /// The message packed, if that makes it shorter.
    pub(crate) fn pack(&self, message: &[u8]) -> Option<Bytes> {
        let compressor = zstd::bulk::Compressor::with_dictionary(zstd::DEFAULT_COMPRESSION_LEVEL, &self.dictionary);
        let packed = compressor.and_then(|mut it| it.compress(message)).expect("compressing into memory cannot fail");
        (packed.len() < message.len()).then(|| packed.into())
    }

    /// Also for a message that was packed with no book.
    pub(crate) fn unpack(&self, packed: impl BufRead) -> Result<Vec<u8>, NetError> {
        let mut message = Vec::new();
        let read = |mut decoder: zstd::Decoder<_>| -> io::Result<usize> {
            decoder.window_log_max(PACKED_BYTES_MAX.ilog2())?;
            decoder.take(PACKED_BYTES_MAX as u64 + 1).read_to_end(&mut message)
        };
        match zstd::Decoder::with_dictionary(packed, &self.dictionary).and_then(read) {
            Ok(..=PACKED_BYTES_MAX) => Ok(message),
            _ => Err(NetError::Protocol("a message does not unpack")),
        }
    }
}

/// The other lanes carry data, which is packed where that pays.
pub(crate) fn is_worth_packing(lane: Lane, message: &[u8]) -> bool {
    matches!(lane, Lane::Control | Lane::Goals | Lane::SyncControl)
        && (PACKED_BYTES_MIN..=PACKED_BYTES_MAX).contains(&message.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_too_long_damaged_or_of_another_book_is_refused() {
        let held = Spans::from_iter((0..100_u32).map(|tag| Border::around(Position::of_tag(&tag.to_le_bytes()))));
        let (book, none) = (Phrasebook::of(&held).unwrap(), Phrasebook::default());
        let message = postcard::to_extend(&held, Vec::new()).unwrap();
        let packed = book.pack(&message).unwrap();
        assert_eq!(book.unpack(&packed[..]).unwrap(), message);
        assert_eq!(book.unpack(&none.pack(&message).unwrap()[..]).unwrap(), message);
        assert!(none.unpack(&packed[..]).is_err());
        assert!(book.unpack(&packed[..packed.len() - 1]).is_err());
        assert!(none.unpack(&none.pack(&vec![0; PACKED_BYTES_MAX + 1]).unwrap()[..]).is_err());
        assert!(Phrasebook::read(&postcard::to_extend(&[u64::MAX][..], Vec::new()).unwrap()).is_err());
    }
}
