//! Turns what comes on the bulk lane into frames: it unpacks batches, and joins the pieces of oversize frames.
//!
//! Pieces go to the cell's [`Spool`], so a frame takes memory only from its last piece until it is merged.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Seek};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, KeyDelta, Position, Spans};
use cellmesh_replica::{Inflow, Replica, Source};

use super::bases::Bases;
use super::unfit::Unfit;
use crate::difference::{self, Signature};
use crate::spool::{Partial, Reserved, Spool, Turn};
use crate::wire::{Delivery, FirstKnown, Malformed, OFFERS_MAX, Offer, Parcel, Piece, Response, Then, Unpacker};
use crate::{Background, Error};

/// What one system call copies.
const COPIED_BYTES: usize = 256 << 10;
/// More than the longest key, with the start of a unit's name.
const NAME_BYTES_MAX: usize = 128 << 10;
/// The most that one entry of the log can hold. Any smaller frame is taken, whatever the cell's memory, since its writes
/// were saved. It is writers that are held to a limit.
const FRAME_BYTES_MAX: usize = u32::MAX as usize;
/// Far more than the frames that can be on offer between one's rejection and its next offer.
const MISLED_MAX: usize = 1024;

pub(super) struct Intake {
    unpacker: Unpacker,
    pub bases: Bases,
    spool: Arc<Spool>,
    turn: Turn,
    /// Those that wait for a response, each with the end of its wait if it has been too large for the disk.
    offers: VecDeque<(Offer, Option<Duration>)>,
    unfit: Unfit,
    arriving: BTreeMap<u64, Arriving>,
    /// The memory of whole frames, each with the number of its batch.
    reserved: VecDeque<(u64, Reserved)>,
    /// Where the last frames lie that came out wrong. They are taken with no basis, which cannot fail that way again.
    misled: VecDeque<Position>,
    /// Whether the last frame that became whole had waited in vain for room on the disk.
    pub was_last_unfit: bool,
}

struct Arriving {
    /// None if even the pieces would take a field cell's own room. They are then thrown away, and the frame is rejected.
    partial: Option<Partial>,
    left_bytes: u64,
    bytes: usize,
    weight: usize,
    is_unfit: bool,
}

impl Intake {
    pub fn new(spool: Arc<Spool>, peer: Source) -> Self {
        let (unpacker, bases, offers, unfit, arriving, reserved, misled) = Default::default();
        Self {
            unpacker,
            bases,
            turn: spool.turn_for(peer),
            spool,
            offers,
            unfit,
            arriving,
            reserved,
            misled,
            was_last_unfit: false,
        }
    }

    pub fn handle_offer(&mut self, offer: Offer) -> Result<(), Malformed> {
        let is_modest = self.offers.len() < OFFERS_MAX
            && offer.key.len() + offer.unit.len() <= NAME_BYTES_MAX
            && offer.bytes.max(offer.weight) <= FRAME_BYTES_MAX;
        is_modest.then(|| self.offers.push_back((offer, None))).ok_or(Malformed("too much is on offer"))
    }

    pub fn has_offers(&self) -> bool {
        !self.offers.is_empty()
    }

    pub fn owes_a_response(&self) -> bool {
        self.has_offers() || self.bases.has_questions()
    }

    /// Responds to the next offer, if there is room for it. A signature shows data, so only `wanted` spans get one.
    pub fn respond(
        &mut self,
        wanted: &Spans,
        now: Duration,
        replica: &Replica,
        threads: &(dyn Background + 'static),
    ) -> Result<Option<(u64, Response)>, Error> {
        let has_room = self.arriving.len() < OFFERS_MAX && self.turn.has_come();
        let may_respond = self.has_offers() && has_room && replica.check_writable().is_ok();
        let Some(offer) = may_respond.then(|| self.next_offer(now, replica)).flatten() else { return Ok(None) };
        let Offer { id, key, unit, dot, bytes, weight } = offer;
        let seed = now.subsec_micros() ^ id as u32;
        if !self.leaves_own_room(bytes, replica) {
            self.arriving
                .insert(id, Arriving { partial: None, left_bytes: bytes as u64, bytes, weight, is_unfit: true });
            return Ok(Some((id, Response { seed, signature: Signature::of(&mut io::empty(), seed)? })));
        }
        let position = Position::of(&key);
        let has_basis = wanted.contains(&Border::at(position, &key, &unit)) && !self.misled.contains(&position);
        let shelved = has_basis.then(|| self.spool.unshelve(&key, &unit)).flatten();
        let own = if has_basis && shelved.is_none() { replica.unit(&key, &unit)? } else { None };
        let (partial, signature) = threads.get(|| {
            let mut partial = match shelved {
                Some(partial) => Partial { dot, ..partial },
                None => self.spool.begin(key.clone(), unit.clone(), dot)?,
            };
            // What lies beyond may be from an attempt that got further, or from this cell's own version.
            let Partial { basis, arrived, .. } = &mut partial;
            basis.rewind()?;
            arrived.rewind()?;
            io::copy(arrived, basis)?;
            arrived.rewind()?;
            let mut versions = own.iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions);
            let mut buffered = io::BufWriter::new(&mut *basis);
            versions.try_for_each(|version| io::Write::write_all(&mut buffered, &version.payload))?;
            buffered.into_inner()?;
            Signature::of(basis, seed).map(|signature| (partial, signature))
        })?;
        self.arriving.insert(
            id,
            Arriving {
                partial: Some(partial),
                left_bytes: bytes as u64,
                bytes,
                weight,
                is_unfit: !replica.can_book(bytes),
            },
        );
        Ok(Some((id, Response { seed, signature })))
    }

    /// The first that the disk has room for, or that has waited [for long enough](super::unfit).
    fn next_offer(&mut self, now: Duration, replica: &Replica) -> Option<Offer> {
        let index = (0..self.offers.len()).find(|index| {
            let bytes = self.offers[*index].0.bytes;
            (replica.can_book(bytes) && self.leaves_own_room(bytes, replica))
                || now >= *self.offers[*index].1.get_or_insert_with(|| self.unfit.begin_wait(now))
        })?;
        self.offers.remove(index).map(|(offer, _)| offer)
    }

    /// Whether a field cell can take a frame of this size beside those that are arriving.
    fn leaves_own_room(&self, bytes: usize, replica: &Replica) -> bool {
        let kept = self.arriving.values().filter(|arriving| arriving.partial.is_some());
        replica.has_room_for_others(Inflow::Merged, bytes + kept.map(|arriving| arriving.bytes).sum::<usize>())
    }

    fn ended_by(&self, delivery: &Delivery) -> Option<&Arriving> {
        let Some(Piece { offer, then: Then::Done(_), .. }) = &delivery.piece else { return None };
        self.arriving.get(offer)
    }

    /// The weight of the frame whose last piece this is, if any.
    pub fn weight_ended_by(&self, delivery: &Delivery) -> usize {
        self.ended_by(delivery).map_or(0, |arriving| arriving.weight)
    }

    /// Whether the cell has the memory to unpack this batch now. If so, it is kept until [`Self::note_merged`].
    pub fn admits(&mut self, delivery: &Delivery, number: u64) -> bool {
        let Some(Arriving { bytes, weight, .. }) = self.ended_by(delivery) else { return true };
        self.spool.reserve(bytes + weight).map(|reserved| self.reserved.push_back((number, reserved))).is_some()
    }

    /// The first so many batches are through.
    pub fn note_merged(&mut self, batches: u64) {
        self.reserved.retain(|(number, _)| *number >= batches);
    }

    /// The frames of the next batch, but none for one that came out wrong and must be rejected.
    pub fn unpack(
        &mut self,
        delivery: &Delivery,
        number: u64,
        first_known: &FirstKnown,
    ) -> Result<Vec<Option<Parcel>>, Error> {
        let Some(Piece { offer, runs, then }) = &delivery.piece else {
            let mut parcels: Vec<_> = match &self.bases.take(number)[..] {
                [] => self.unpacker.unpack(&delivery.batch, first_known)?.into_iter().map(Some).collect(),
                bases => self.unpacker.unpack_patched(&delivery.batch, bases, first_known)?,
            };
            // The log, the store and the links to other homes all take them so.
            parcels.iter_mut().flatten().flat_map(|parcel| &mut parcel.frame.keys).for_each(KeyDelta::squeeze);
            return Ok(parcels);
        };
        let (given, _) = self.unpacker.decompress(&delivery.batch)?;
        let unknown = Malformed("a piece belongs to no offer");
        let Arriving { partial, left_bytes, .. } = self.arriving.get_mut(offer).ok_or(unknown)?;
        if let Some(Partial { basis, arrived, .. }) = partial {
            let mut out = io::BufWriter::with_capacity(COPIED_BYTES, arrived);
            *left_bytes -= difference::apply(runs, &given, basis, &mut out, *left_bytes)?;
            out.into_inner().map_err(io::Error::from)?;
        }
        if *then == Then::More {
            return Ok(Vec::new());
        }
        let Arriving { partial, left_bytes, bytes, weight, is_unfit } = self.arriving.remove(offer).ok_or(unknown)?;
        let Some(mut partial) = partial else {
            return Ok(if matches!(then, Then::Done(_)) { vec![None] } else { Vec::new() });
        };
        let Then::Done(checksum) = then else {
            self.spool.shelve(partial);
            return Ok(Vec::new());
        };
        self.was_last_unfit = is_unfit;
        let mut whole = vec![0; bytes - left_bytes as usize];
        partial.arrived.rewind()?;
        partial.arrived.read_exact(&mut whole)?;
        let is_right = difference::checksum(&whole) == *checksum;
        let position = Position::of(&partial.key);
        self.misled.retain(|other| *other != position);
        if !is_right {
            self.misled.push_front(position);
            self.misled.truncate(MISLED_MAX);
        }
        Ok(vec![is_right.then(|| Parcel::from_bytes(&whole, weight)).transpose()?])
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        let partials = std::mem::take(&mut self.arriving).into_values().filter_map(|arriving| arriving.partial);
        partials.for_each(|partial| self.spool.shelve(partial));
    }
}
