//! The messages of a link, and their bytes.
//!
//! Each end has a sending half and a receiving half. A message is the format's version, the half that it is for,
//! and its postcard encoding. Batches go on the bulk lane and all else on the control lane.

mod column;
mod compress;
mod effort;
mod frames;
mod items;
mod listing;
mod meter;
mod model;
mod oversize;
pub(crate) mod parts;
mod patches;
mod recent;
mod removals;
#[cfg(test)]
mod tests;
mod vectors;
mod vouchers;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Knowledge, Packed, Span, Spans, Vector, probe};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use cellmesh_crdt::short_list;
use column::{Column, Cursor};
pub(crate) use compress::{Compressor, Decompressor, Packing};
pub(crate) use effort::Effort;
pub(crate) use frames::{FirstKnown, FrameCodec, Parcel};
pub(crate) use listing::Listing;
use model::{Modelled, Modeller, Unmodeller};
pub(crate) use oversize::{OFFERS_MAX, Offer, Piece, Response, Then};
pub(crate) use patches::{ASKED_NAME_BYTES_MAX, ASKED_UNITS_MAX, Answer, Patches, Question, diff};

use self::parts::{Backlog, Need, Page, Supply};
use crate::Error;

/// The version of this format.
pub(crate) const VERSION: u8 = 1;

/// Why some bytes are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub(crate) &'static str);

/// Names a frame on a link: the number of its batch, from 0, and its index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FrameId {
    pub batch: u64,
    pub index: usize,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    Batch(Delivery),
    ToSender(ToSender),
    ToReceiver(ToReceiver),
    /// Those of the writes in the batches that follow on the bulk lane.
    Receipts(Page),
    /// Your earlier links have sent me the receipts of all this.
    ReceiptsHad(#[serde(with = "Packed")] Knowledge),
    /// I may lack these receipts. Send those that you can vouch for.
    ReceiptsWanted(cellmesh_replica::ReceiptFloor),
    /// Somebody waits for you to confirm my first so many batches.
    Awaited(u64),
    /// These two keep the numbers that 0.6 has for shipping the log. No cell sends them.
    Shipment,
    ShipAnew,
    /// From a cell of 0.6: my last batch has writes that no other cell has. This release keeps no batch long anyway.
    SoleCopy,
    /// A batch whose first frames are bare, and have their keys and removals in these. Only a core cell sends it.
    BatchWithListings(Batch, #[serde(deserialize_with = "short_list")] Vec<Listing>),
    /// Keep telling me what homes have of these actors' writes, in place of those that I last named. Each has the number
    /// of links over which the question may still go. Only a field cell asks.
    HomedWanted(Vector),
    /// Homes have this on their disks.
    Homed(#[serde(with = "Packed")] Knowledge),
    /// Between neighbours, in place of the last: I do not know which keys these writes have removed from.
    NamesWanted(#[serde(with = "Packed")] Knowledge),
    Names(cellmesh_replica::RemovalNames),
}

/// Frames, packed. Batches are numbered by their order on the bulk lane.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub packing: Packing,
    pub bytes: Bytes,
    /// What follows them, and was not packed in that way: squeezed payloads, unless it is modelled.
    pub tail: Bytes,
    pub modelled: Option<Modelled>,
    /// Those that came with it in [`Message::BatchWithListings`].
    #[serde(skip)]
    pub listings: Vec<Listing>,
}

impl Batch {
    pub fn wire_bytes(&self) -> usize {
        self.bytes.len() + self.tail.len() + self.listed_bytes()
    }

    pub fn listed_bytes(&self) -> usize {
        self.listings.iter().map(|listing| listing.bytes.len()).sum()
    }

    fn ends_streams(&self) -> bool {
        self.packing == Packing::Plain && self.modelled.is_none()
    }
}

/// A batch on the bulk lane. With a piece of an oversize frame, it holds that piece's given bytes instead of frames.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub piece: Option<Piece>,
    pub batch: Batch,
}

impl Delivery {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.batch.wire_bytes()
            + self.piece.as_ref().map_or(0, |piece| size_of_val(&piece.runs[..]))
    }
}

/// Makes a link's batches, each of which builds on the ones before it.
#[derive(Default)]
pub(crate) struct Packer {
    codec: FrameCodec,
    pub compressor: Compressor,
    modeller: Modeller,
    /// Those of the next batch's first frames.
    pub listings: Vec<Listing>,
}

impl Packer {
    /// The whole message.
    pub fn pack(&mut self, parcels: &[Parcel], first: &FirstKnown, effort: Effort) -> Bytes {
        self.pack_after(Vec::new(), parcels, first, effort)
    }

    /// The same for a batch that the receiver keeps bases for.
    pub fn pack_patched(&mut self, parcels: &[Parcel], patches: Patches, first: &FirstKnown, effort: Effort) -> Bytes {
        self.pack_after(patches.into_columns().into(), parcels, first, effort)
    }

    fn pack_after(
        &mut self,
        mut columns: Vec<Column>,
        parcels: &[Parcel],
        first: &FirstKnown,
        effort: Effort,
    ) -> Bytes {
        (self.codec.first_known, self.codec.squeezes) = (first.clone(), effort == Effort::Lightest);
        columns.extend(self.codec.encode(parcels));
        let squeezed = columns.pop().unwrap_or_default();
        self.compress(None, (columns, squeezed.0), effort)
    }

    /// Whether either end keeps a stream or a model.
    pub fn is_open(&self) -> bool {
        self.compressor.is_open() || self.modeller.is_open()
    }

    pub fn pack_piece(&mut self, piece: Piece, given: Vec<u8>, effort: Effort) -> Bytes {
        self.compress(Some(piece), (vec![Column(given)], Vec::new()), effort)
    }

    /// The last of the columns has the long payloads, and the tail those that are squeezed.
    fn compress(
        &mut self,
        piece: Option<Piece>,
        (mut columns, mut tail): (Vec<Column>, Vec<u8>),
        effort: Effort,
    ) -> Bytes {
        let text = columns.last().filter(|_| effort == Effort::Strongest && tail.is_empty());
        let modelled = text.and_then(|text| self.modeller.pack(&text.0)).map(|(modelled, coded)| {
            probe!("sync: a batch's payloads were modelled");
            columns.pop();
            tail = coded;
            modelled
        });
        let (packing, bytes) = self.compressor.pack(&columns, effort);
        let batch = Batch { packing, bytes: bytes.into(), tail: tail.into(), modelled, listings: Vec::new() };
        if batch.ends_streams() {
            self.modeller = Modeller::default();
        }
        let delivery = Delivery { piece, batch };
        let buffer = Vec::with_capacity(delivery.memory_bytes());
        match std::mem::take(&mut self.listings) {
            listings if listings.is_empty() => encode_in(buffer, &Message::Batch(delivery)),
            listings => encode_in(buffer, &Message::BatchWithListings(delivery.batch, listings)),
        }
    }
}

/// Reads what a [`Packer`] made, in order.
#[derive(Default)]
pub(crate) struct Unpacker {
    codec: FrameCodec,
    decompressor: Decompressor,
    unmodeller: Unmodeller,
}

impl Unpacker {
    pub fn unpack(&mut self, batch: &Batch, first: &FirstKnown) -> Result<Vec<Parcel>, Malformed> {
        self.codec.first_known = first.clone();
        let (bytes, squeezed) = self.decompress(batch)?;
        let mut parcels = self.codec.decode_parts((&bytes, squeezed), 0)?;
        Listing::fill(&batch.listings, &mut parcels).map(|()| parcels)
    }

    /// Reads what [`Packer::pack_patched`] made. A frame that came out wrong is none.
    pub fn unpack_patched(
        &mut self,
        batch: &Batch,
        bases: &[Blob],
        first: &FirstKnown,
    ) -> Result<Vec<Option<Parcel>>, Malformed> {
        self.codec.first_known = first.clone();
        let (bytes, squeezed) = self.decompress(batch)?;
        let mut input = Cursor(&bytes);
        let (patches, mut parcels) = (Patches::read(&mut input)?, self.codec.decode_parts((input.0, squeezed), 0)?);
        let wrong = patches.apply(&mut parcels, bases)?;
        Listing::fill(&batch.listings, &mut parcels)?;
        Ok(parcels
            .into_iter()
            .enumerate()
            .map(|(index, parcel)| wrong.binary_search(&index).is_err().then_some(parcel))
            .collect())
    }

    /// Its columns end to end, and apart from them that of the squeezed payloads.
    pub fn decompress<'a>(&mut self, batch: &'a Batch) -> Result<(Vec<u8>, &'a [u8]), Malformed> {
        let (mut bytes, mut tail) = (self.decompressor.unpack(batch.packing, &batch.bytes)?, &batch.tail[..]);
        if let Some(modelled) = batch.modelled {
            self.unmodeller.unpack(modelled, std::mem::take(&mut tail), &mut bytes)?;
        }
        if batch.ends_streams() {
            self.unmodeller = Unmodeller::default();
        }
        Ok((bytes, tail))
    }
}

/// What a receiving half says.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ToSender {
    /// Send me these spans. I durably know this much of them, and you may go on from any staged part that you cover.
    Want {
        #[serde(deserialize_with = "short_list")]
        spans: Vec<Span>,
        #[serde(with = "Packed")]
        knowledge: Knowledge,
        #[serde(deserialize_with = "short_list")]
        staged: Vec<Progress>,
    },
    /// Send me these spans no more. I may drop them, so forget what my first `batches_sent` batches showed of them.
    Stop {
        #[serde(deserialize_with = "short_list")]
        spans: Vec<Span>,
        batches_sent: u64,
    },
    /// I did not merge all of this frame.
    Reject(FrameId),
    /// All else in the first `batches` batches is on my disk, and this much more may be under way. What they have added
    /// to the `staged` keys since my last confirmation does not show yet.
    Ack {
        batches: u64,
        credit_bytes: usize,
        #[serde(deserialize_with = "short_list")]
        staged: Vec<Span>,
    },
    /// What keeps me busy has changed. Only core cells tell each other.
    Load(Load),
    /// Only 0.7.0 sends it, and it is ignored.
    HoldWriters(std::time::Duration, u64),
    /// I need more to find the removals of this chunk.
    Need(FrameId, Need),
    /// The answer to the [`Offer`] with this id.
    Response(u64, Response),
    /// The answer to the [`Question`] about this batch.
    Answer(u64, Answer),
    /// My next batches may have parts of transactions, which are whole where all this is known.
    Transactions(#[serde(with = "Packed")] Knowledge),
    /// Pieces of some keys have left my stage, and I durably know this much of those now.
    Shown(#[serde(with = "Packed")] Knowledge),
    /// Backlogs fill my line, so keep each span's windows to these bytes a second. Zero ends that. Only a field cell says so.
    Ration(u64),
}

/// How far one sender has got with a key that the receiver has staged.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress(#[serde(with = "Packed")] pub Knowledge);

/// What a sending half says, besides batches.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ToReceiver {
    /// Say again what you know of this span.
    Ask(Span),
    /// The answer to [`ToSender::Need`].
    Supply(FrameId, Supply),
    /// About this much is still to come, besides the open window.
    Backlog(Backlog),
    /// What the link carries has changed. Only core cells tell each other.
    Cargo(Cargo),
    /// This frame is too large for a batch.
    Offer(Offer),
    Question(Question),
    /// I have these writes for only a part of a key that you have staged, so do not wait for more of them.
    Uneven(#[serde(with = "Packed")] Knowledge),
}

/// A message's bytes.
pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    encode_in(Vec::new(), message)
}

fn encode_in(buffer: Vec<u8>, message: &impl Serialize) -> Bytes {
    let mut out = Column(buffer);
    out.put(&(VERSION, message));
    out.0.into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let mut input = Cursor(bytes);
    match input.get()? {
        VERSION => Ok(input.get()?),
        theirs => Err(Error::Version { theirs }),
    }
}

/// What keeps a receiving home busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Whether this link's batches wait for a processor or the disk.
    pub has_batches_waiting: bool,
    /// Whether it has just merged some link's backlog.
    pub merges_backlog: bool,
}

/// What a link between homes carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cargo {
    /// Whether much of it is a backlog, for which no writer is to be held.
    pub has_backlog: bool,
    /// Whether new writes are so far behind that field cells' backlogs are to wait.
    pub is_lagging: bool,
}

/// The spans of a message as a set. The set's own type cannot hold an empty span.
pub(crate) fn span_set(spans: Vec<Span>) -> Spans {
    spans.into_iter().filter(|span| !span.is_empty()).collect()
}
