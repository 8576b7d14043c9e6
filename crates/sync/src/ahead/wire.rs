//! The messages of a fetch lane. Each holds some notes, and a batch with one frame for each note that has a key.

use bytes::Bytes;
use cellmesh_crdt::{Frame, RING, Span, overlap};
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

use super::Freshness;
use super::overlay::Fetched;
use crate::Error;
use crate::wire::{self, Batch, Compressor, Decompressor, FrameCodec, Malformed, Parcel};

/// What is said about one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Note {
    /// Send the key, unless you have one of these digests for it. The frame's `base` is what I know of it.
    Ask { digests: [Option<[u8; 8]>; 2], hops: u8 },
    /// I have the digest with this index.
    Same { digest: u8, freshness: Freshness },
    /// The frame is the key.
    State(Freshness),
    /// The link cannot bring it in time, or I cannot read it.
    Refused,
}

#[derive(Serialize, Deserialize)]
struct Message {
    pending: Option<Vec<(Span, u8)>>,
    notes: Vec<Note>,
    batch: Batch,
}

/// What one message says.
pub(super) struct Contents<K = Frame> {
    /// A new announcement.
    pub pending: Option<Vec<(Span, u8)>>,
    pub keys: Vec<(Note, K)>,
}

impl Default for Contents {
    fn default() -> Self {
        Self { pending: None, keys: Vec::new() }
    }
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
    pub fn encode(&mut self, Contents { pending, keys }: Contents, replica: &Replica) -> Bytes {
        if pending.as_ref().is_some_and(Vec::is_empty) {
            self.compressor.close();
        }
        // The key says where a frame lies. One span for all keeps the codec's memory of spans small.
        let widen = |(note, frame): (Note, Frame)| {
            let closings = replica.closings_between(&frame.span, &frame.base, &frame.upto);
            (note, Parcel { closings, ..Frame { span: RING.clone(), ..frame }.into() })
        };
        let (notes, parcels): (Vec<_>, Vec<_>) = keys.into_iter().map(widen).unzip();
        let (packing, bytes) = self.compressor.pack(&self.encoder.encode(&parcels), zstd::DEFAULT_COMPRESSION_LEVEL);
        wire::encode(&Message { pending, notes, batch: Batch { packing, bytes: bytes.into() } })
    }

    pub fn decode(&mut self, bytes: &[u8]) -> Result<Contents<Fetched>, Error> {
        let Message { pending, notes, batch } = wire::decode(bytes)?;
        if pending.as_ref().is_some_and(Vec::is_empty) {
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
        Ok(Contents { pending, keys: notes.into_iter().zip(parcels).map(one_key).collect::<Result<_, _>>()? })
    }
}
