//! What reading ahead shares with a link: single keys in the same wire format, their fingerprints and their receipts.

use bytes::Bytes;
use cellmesh_crdt::{Blob, Border, Closing, Frame, Now, Position, RING, Span, Spans, Unit, Vector, overlap};
use cellmesh_replica::{Claim, Replica, Voucher, VoucherGiver};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fingerprint::Fingerprinter;
pub use crate::receipts::Receipts;
use crate::wire::{self, Compressor, Decompressor, Effort, FrameCodec, Parcel};
use crate::{Error, LinkSync, Malformed};

/// One key of a message.
pub struct Carried {
    /// The key.
    pub key: Blob,
    /// What the receiver must know of it.
    pub base: Vector,
    /// What the sender knew of it.
    pub upto: Vector,
    /// Its units.
    pub units: Vec<Unit>,
    /// The closings of collection rounds that it adds.
    pub closings: Vec<(Span, Closing)>,
    /// For this key and later ones.
    pub vouchers: Vec<Voucher>,
}

impl Carried {
    /// Refuses a key whose state names a collection round that a field cell must have made up.
    pub fn check_rounds(&self, link: &LinkSync, replica: &Replica) -> Result<(), Malformed> {
        let span = Border::around_key(Position::of(&self.key), &self.key);
        link.config.check_rounds(&span, &self.upto, &self.closings, replica)
    }

    /// Hands its vouchers to the link. Call it for every key, in order.
    pub fn take_vouchers(&mut self, link: &LinkSync, replica: &Replica) {
        if !self.vouchers.is_empty() {
            link.vouchers.lock().take(std::mem::take(&mut self.vouchers), replica);
        }
    }

    /// Whether the link's vouchers allow for merging its state.
    pub fn is_vouched(&self, link: &LinkSync, replica: &Replica) -> bool {
        let span = &Border::around_key(Position::of(&self.key), &self.key);
        link.vouchers.lock().believes(Claim { span, base: &self.base, upto: &self.upto }, replica)
    }

    /// The same for a key that is to be merged at once.
    pub fn may_be_merged(&self, link: &LinkSync, replica: &Replica) -> bool {
        let span = &Border::around_key(Position::of(&self.key), &self.key);
        link.vouchers.lock().allows(Claim { span, base: &self.base, upto: &self.upto }, replica)
    }
}

/// Both directions of an ordered lane. A message is a head, and frames of one key each.
#[derive(Default)]
pub struct Stream {
    encoder: FrameCodec,
    compressor: Compressor,
    decoder: FrameCodec,
    decompressor: Decompressor,
    giver: Option<VoucherGiver>,
    /// Those for the next message.
    vouchers: Vec<Voucher>,
}

impl Stream {
    /// Gives the next message vouchers for these of its frames, which the peer may merge.
    pub fn vouch_for<'a>(&mut self, frames: impl Iterator<Item = &'a Frame>, link: &LinkSync, replica: &Replica) {
        let giver = self.giver.get_or_insert_with(|| VoucherGiver::new(link.config.peer_tier()));
        self.vouchers.extend(giver.give(frames.map(Claim::from), |span, writes| link.confirms(span, writes), replica));
    }

    /// The next message.
    pub fn pack(&mut self, head: &impl Serialize, frames: Vec<Frame>, replica: &Replica) -> Bytes {
        // The key says where a frame lies. One span for all keeps the codec's memory of spans small.
        let widen = |frame: Frame| {
            let closings = replica.closings_between(&frame.span, &frame.base, &frame.upto);
            Parcel { closings, ..Frame { span: RING.clone(), ..frame }.into() }
        };
        let mut parcels = Vec::from_iter(frames.into_iter().map(widen));
        if let Some(first) = parcels.first_mut() {
            first.vouchers = std::mem::take(&mut self.vouchers);
        }
        let mut columns = if parcels.is_empty() { Vec::new() } else { self.encoder.encode(&parcels) };
        columns.insert(0, Default::default());
        columns[0].put(head);
        let (packing, bytes) = self.compressor.pack(&columns, Effort::Light);
        wire::encode(&(packing, Bytes::from(bytes)))
    }

    /// Reads the next message from the other end.
    pub fn unpack<T: DeserializeOwned>(&mut self, bytes: &[u8]) -> Result<(T, Vec<Carried>), Error> {
        let (packing, bytes): (_, Bytes) = wire::decode(bytes)?;
        let unpacked = self.decompressor.unpack(packing, &bytes)?;
        let (head, rest) = postcard::take_from_bytes(&unpacked).map_err(|_| Malformed("a fetch is cut short"))?;
        let parcels = if rest.is_empty() { Vec::new() } else { self.decoder.decode(rest)? };
        let one_key = |Parcel { frame: Frame { base, upto, keys, .. }, closings, vouchers, .. }| {
            let [delta] = <[_; 1]>::try_from(keys).map_err(|_| Malformed("a fetch has not just one key"))?;
            let around = Border::around_key(delta.position, &delta.key);
            let is_inside = closings.iter().all(|(span, _)| overlap(span, &around).as_ref() == Some(span));
            let carried = Carried { key: delta.key, base, upto, units: delta.units.into_vec(), closings, vouchers };
            is_inside.then_some(carried).ok_or(Malformed("a closing lies outside its key"))
        };
        Ok((head, parcels.into_iter().map(one_key).collect::<Result<_, _>>()?))
    }

    /// Frees the compressor. The next small message has the other end do the same.
    pub fn rest(&mut self) {
        self.compressor.close();
    }
}

impl Malformed {
    /// For a fetch that breaks the protocol.
    pub fn new(reason: &'static str) -> Self {
        Self(reason)
    }
}

/// About how much memory a unit takes.
pub fn weight(unit: &Unit) -> usize {
    crate::weight::of_unit(unit)
}

/// Equal for two states of a unit with the same live versions.
pub fn digest(unit: &Unit) -> u64 {
    let fingerprinter = Fingerprinter::new(&[], &unit.name);
    let versions = unit.parts.iter().flat_map(|part| part.versions.iter().map(|version| (&part.name, version.dot)));
    versions.fold(0, |digest, (part, dot)| digest ^ fingerprinter.of(part, dot))
}

/// The receipts that must go with a key, since the peer may merge it. None if they cannot be read or do not fit.
pub fn receipts(frame: &Frame, link: &LinkSync, room_bytes: usize, replica: &Replica) -> Option<Receipts> {
    crate::receipts::of_fetch(frame, link.is_to_holder(), room_bytes, replica)
}

/// The same for a home.
pub fn receipts_for_home(frame: &Frame, room_bytes: usize, replica: &Replica) -> Option<Receipts> {
    crate::receipts::of_fetch(frame, false, room_bytes, replica)
}

/// Logs the receipts that came with a key. Returns whether that worked.
pub fn save_receipts(receipts: Receipts, link: &LinkSync, replica: &Replica, now: Now) -> bool {
    save_receipts_in(receipts, || link.spans(), replica, now)
}

/// The same, from a cell that may speak for these spans.
pub fn save_receipts_in(mut receipts: Receipts, spans: impl FnOnce() -> Spans, replica: &Replica, now: Now) -> bool {
    (receipts.is_empty() && !receipts.has_floor())
        || receipts.save(&spans(), replica).inspect(|()| _ = replica.settle_repeats(None, now)).is_ok()
}
