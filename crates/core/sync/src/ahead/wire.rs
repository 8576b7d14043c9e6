//! The messages of a fetch lane. Each holds some notes, and a batch with one frame for each note that has a key.

use bytes::Bytes;
use cellmesh_crdt::{Frame, RING, Span, overlap};
use cellmesh_replica::{Receipt, Replica};
use serde::{Deserialize, Serialize};

use super::Lag;
use super::announce::Announcement;
use super::mark::PackedMarks;
use super::overlay::Fetched;
use super::survey::Signal;
use crate::Error;
use crate::wire::{self, Batch, Compressor, Decompressor, Effort, FrameCodec, Malformed, Parcel};

/// What is said about one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Note {
    /// Send the key, unless you have this digest for it. The frame's `base` is what I know of it. With no
    /// digest, I can take it only as frames.
    Ask { digest: Option<[u8; 8]>, hops: u8 },
    /// I have nothing for you, or no more than the frames that you have confirmed. The frame's `upto` is what I know of the key.
    Same(Lag),
    /// The frame is the key. The receipts are those of its writes beyond the `base`.
    State(Lag, Vec<Receipt>),
    /// The key comes as frames, and the answer after them.
    Coming,
    /// The link cannot bring it in time, or I cannot read it.
    Refused,
}

/// Says that some keys in the pending spans were just written.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Touched {
    pub hops: u8,
    /// Whether the writes are old ones, which have only now come to show.
    pub is_old: bool,
    /// None if they were too many to mark.
    pub marks: Option<PackedMarks>,
}

/// What a message says besides its keys. The announcement counts before those, and the rest after them.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct News {
    pub announcement: Option<Announcement>,
    pub signals: Vec<(u8, Signal)>,
    pub touched: Vec<Touched>,
    /// Spans to send first, each with the hops of that wish, and those of the peer's that would take too long.
    pub wanted_spans: Vec<(Span, u8)>,
    pub refused_spans: Vec<Span>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        let has_spans = !self.wanted_spans.is_empty() || !self.refused_spans.is_empty();
        self.announcement.is_none() && self.signals.is_empty() && self.touched.is_empty() && !has_spans
    }

    fn ends_backlog(&self) -> bool {
        self.announcement.as_ref().is_some_and(|announcement| announcement.pending.is_empty())
    }
}

#[derive(Serialize, Deserialize)]
struct Message {
    news: News,
    notes: Vec<Note>,
    batch: Batch,
}

/// Both directions of one lane.
#[derive(Default)]
pub(super) struct Codec {
    encoder: FrameCodec,
    compressor: Compressor,
    decoder: FrameCodec,
    decompressor: Decompressor,
}

impl Codec {
    pub fn encode(&mut self, news: News, keys: Vec<(Note, Frame)>, replica: &Replica) -> Bytes {
        if news.ends_backlog() {
            self.compressor.close();
        }
        // The key says where a frame lies. One span for all keeps the codec's memory of spans small.
        let widen = |(note, frame): (Note, Frame)| {
            let closings = replica.closings_between(&frame.span, &frame.base, &frame.upto);
            (note, Parcel { closings, ..Frame { span: RING.clone(), ..frame }.into() })
        };
        let (notes, parcels): (Vec<_>, Vec<_>) = keys.into_iter().map(widen).unzip();
        let (packing, bytes) = self.compressor.pack(&self.encoder.encode(&parcels), Effort::Light);
        wire::encode(&Message { news, notes, batch: Batch { packing, bytes: bytes.into() } })
    }

    pub fn decode(&mut self, bytes: &[u8]) -> Result<(News, Vec<(Note, Fetched)>), Error> {
        let Message { news, notes, batch } = wire::decode(bytes)?;
        if news.ends_backlog() {
            // This end has only asked, so the stream that it keeps is of no more use.
            self.compressor.close();
        }
        let parcels = self.decoder.decode(&self.decompressor.unpack(batch.packing, &batch.bytes)?)?;
        let one_key = |(note, Parcel { frame, closings, .. }): (Note, Parcel)| {
            let [delta] = <[_; 1]>::try_from(frame.keys).map_err(|_| Malformed("a fetch has not just one key"))?;
            let fetched = Fetched::new(delta.key, frame.base, frame.upto, delta.units.into_vec());
            let inside = closings.iter().all(|(span, _)| overlap(span, &fetched.frame.span).as_ref() == Some(span));
            inside.then_some((note, Fetched { closings, ..fetched })).ok_or(Malformed("a closing lies outside its key"))
        };
        Ok((news, notes.into_iter().zip(parcels).map(one_key).collect::<Result<_, _>>()?))
    }
}
