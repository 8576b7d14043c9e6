//! A batch of frames as columns. Each batch builds on the ones before it, so they must be read in order.

use std::sync::Arc;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Border, Closing, Frame, KeyDelta, Knowledge, Span, Vector, overlap};
use cellmesh_replica::{Claim, RemovalNames, Replica, Voucher};

use super::Malformed;
use super::column::{Column, Cursor};
use super::items::{self, COLUMNS, Memory};
use super::meter::Meter;
use super::parts::Summary;
use super::removals;
use super::vectors::{Actors, get_span, get_vector, put_span, put_vector};
use super::vouchers::VoucherCodec;
use crate::Config;

const SWEPT: u8 = 1;
const HAS_REMOVALS: u8 = 2;
const HAS_VOUCHERS: u8 = 4;
const HAS_NAMES: u8 = 8;

/// A frame on the wire. A chunk that cannot name its removals comes with a summary of what it leaves out, from which
/// the receiver finds them before it merges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Parcel {
    pub frame: Frame,
    pub summary: Option<Summary>,
    /// The closings of collection rounds that the frame adds to the knowledge: nearly always none.
    pub closings: Vec<(Span, Closing)>,
    /// For this frame and later ones. A batch has all of its own with its first frame.
    pub vouchers: Vec<Voucher>,
    /// From protocol 9 on, between neighbours: the keys that its nameless removals are from, unless a home has those.
    pub names: Option<Box<RemovalNames>>,
}

impl Parcel {
    /// Adds what goes with the frame's knowledge.
    pub fn finish(&mut self, config: &Config, replica: &Replica) {
        let Frame { span, base, upto, .. } = &self.frame;
        self.closings = replica.closings_between(span, base, upto);
        if config.is_from_field && !config.is_to_holder && replica.allows(V9) {
            self.names = replica.name_removals_of(&self.frame).map(Box::new);
        }
    }

    pub fn claim(&self) -> Claim<'_> {
        Claim::from(&self.frame)
    }
}

impl From<Frame> for Parcel {
    fn from(frame: Frame) -> Self {
        Self { frame, summary: None, closings: Vec::new(), vouchers: Vec::new(), names: None }
    }
}

/// The first knowledge that a stream's receiver told its sender of each place. It spares the first frame there a whole
/// vector. Later word never replaces it, so both ends have the same however batches and answers cross.
#[derive(Clone, Default)]
pub(crate) struct FirstKnown(Arc<Knowledge>);

impl FirstKnown {
    pub fn add(&mut self, told: &Knowledge) {
        for (span, vector) in told.iter() {
            for (piece, _) in self.0.pieces(span).into_iter().filter(|(_, first)| first.is_empty()) {
                Arc::make_mut(&mut self.0).set(piece, vector.clone());
            }
        }
    }
}

/// What both ends remember of the frames so far.
pub(crate) struct FrameCodec {
    actors: Actors,
    /// The last `upto` of each stretch, which is nearly always the next `base` there.
    uptos: Knowledge,
    pub first_known: FirstKnown,
    /// Whether large payloads are written squeezed. Either form is read.
    pub squeezes: bool,
    span: Span,
    base: Vector,
    upto: Vector,
    items: Memory,
    vouchers: VoucherCodec,
}

impl Default for FrameCodec {
    fn default() -> Self {
        let (actors, uptos, first_known, base, upto, items, vouchers) = Default::default();
        Self {
            actors,
            uptos,
            first_known,
            squeezes: false,
            span: Border::End..Border::End,
            base,
            upto,
            items,
            vouchers,
        }
    }
}

impl FrameCodec {
    /// The columns of a batch. The first holds the others' lengths and the frames' headers.
    pub fn encode(&mut self, parcels: &[Parcel]) -> Vec<Column> {
        let mut headers = Column::default();
        headers.count(parcels.len());
        for Parcel { frame, summary, closings, vouchers, names } in parcels {
            put_span(&frame.span, &self.span, &mut headers);
            let (last_here, first_here) = (self.uptos.at(&frame.span.start), self.first_known.0.at(&frame.span.start));
            // Where this end has heard nothing, word may be on its way. Of two equal references the later is not chosen.
            let first_here = if first_here.is_empty() { &last_here } else { &first_here };
            put_vector(&frame.base, &[&last_here, &self.base, first_here], &mut self.actors, &mut headers);
            put_vector(&frame.upto, &[&frame.base, &self.upto], &mut self.actors, &mut headers);
            let flags = u8::from(frame.swept) * SWEPT
                + u8::from(!frame.removals.is_empty()) * HAS_REMOVALS
                + u8::from(!vouchers.is_empty()) * HAS_VOUCHERS
                + u8::from(names.is_some()) * HAS_NAMES;
            headers.put(&(flags, summary, closings.len()));
            for (span, Closing { round, dot, known }) in closings {
                headers.put(&(span, round, dot));
                put_vector(known, &[&frame.upto], &mut self.actors, &mut headers);
            }
            names.iter().for_each(|names| headers.put(names));
            self.remember(frame);
        }
        for Parcel { vouchers, .. } in parcels.iter().filter(|parcel| !parcel.vouchers.is_empty()) {
            self.vouchers.encode(vouchers, (parcels, &self.uptos), &mut self.actors, &mut headers);
        }
        let frames = parcels.iter().map(|parcel| &parcel.frame);
        put_contents(&headers, frames, self.squeezes, &mut self.actors, &mut self.items)
    }

    /// Reads the columns of [`Self::encode`], laid end to end.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Vec<Parcel>, Malformed> {
        self.decode_parts((bytes, &[]), 0)
    }

    /// Reads the columns of [`Self::encode`], of which the last may come apart. A known weight may be more than any batch has.
    pub fn decode_parts(&mut self, (bytes, last): (&[u8], &[u8]), weight: usize) -> Result<Vec<Parcel>, Malformed> {
        let (mut input, mut meter) = (Cursor(bytes), Meter::new(weight));
        let lengths = get_lengths(&mut input)?;
        let (mut parcels, mut have_removals, mut with_vouchers) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..input.count()? {
            meter.charge(size_of::<Parcel>())?;
            let span = get_span(&self.span, &mut input)?;
            let (last_here, first_here) = (self.uptos.at(&span.start), self.first_known.0.at(&span.start));
            let base = get_vector(&[&last_here, &self.base, &first_here], &mut self.actors, &mut input, &mut meter)?;
            let upto = get_vector(&[&base, &self.upto], &mut self.actors, &mut input, &mut meter)?;
            let ((flags, summary), mut closings): ((u8, _), _) = (input.get()?, Vec::new());
            have_removals.push(flags & HAS_REMOVALS != 0);
            with_vouchers.extend((flags & HAS_VOUCHERS != 0).then_some(parcels.len()));
            for _ in 0..input.count()? {
                let (span, round, dot) = input.get()?;
                let known = get_vector(&[&upto], &mut self.actors, &mut input, &mut meter)?;
                meter.charge(size_of::<(Span, Closing)>())?;
                closings.push((span, Closing { round, dot, known }));
            }
            let names: Option<Box<RemovalNames>> = (flags & HAS_NAMES != 0).then(|| input.get()).transpose()?;
            meter.charge(names.as_ref().map_or(0, |names| names.memory_bytes()))?;
            let frame = Frame { swept: flags & SWEPT != 0, ..Frame::rise(span, base, upto) };
            self.remember(&frame);
            parcels.push(Parcel { frame, summary, closings, vouchers: Vec::new(), names });
        }
        for index in with_vouchers {
            parcels[index].vouchers =
                self.vouchers.decode((&parcels, &self.uptos), &mut self.actors, &mut input, &mut meter)?;
        }
        let state = (&mut self.actors, &mut self.items);
        get_contents((input, last), lengths, &mut parcels, have_removals, state, &mut meter)?;
        Ok(parcels)
    }

    fn remember(&mut self, frame: &Frame) {
        self.uptos.set(frame.span.clone(), frame.upto.clone());
        (self.span, self.base, self.upto) = (frame.span.clone(), frame.base.clone(), frame.upto.clone());
    }
}

/// The columns of the frames' keys. Ahead of them goes one with their lengths, the headers and the removals.
pub(super) fn put_contents<'a>(
    headers: &Column,
    frames: impl Iterator<Item = &'a Frame> + Clone,
    squeezes: bool,
    actors: &mut Actors,
    memory: &mut Memory,
) -> Vec<Column> {
    let mut of_removals: [Column; removals::COLUMNS] = Default::default();
    let with_removals = frames.clone().filter(|frame| !frame.removals.is_empty());
    with_removals.for_each(|frame| removals::encode(frame, &mut of_removals));
    let columns = items::encode(&Vec::from_iter(frames.map(|frame| &frame.keys[..])), squeezes, actors, memory);
    let mut head = Column::default();
    columns.iter().for_each(|column| head.count(column.0.len()));
    head.bytes(&headers.0);
    if !of_removals[0].0.is_empty() {
        of_removals.iter().for_each(|column| head.put(&&column.0[..]));
    }
    std::iter::once(head).chain(columns).collect()
}

/// Reads what [`put_contents`] wrote before the headers.
pub(super) fn get_lengths(input: &mut Cursor) -> Result<Vec<usize>, Malformed> {
    (0..COLUMNS).map(|_| input.count()).collect()
}

/// Reads what it wrote after them, of which the last column may come apart.
pub(super) fn get_contents<'a>(
    (mut input, last): (Cursor<'a>, &'a [u8]),
    lengths: Vec<usize>,
    parcels: &mut [Parcel],
    have_removals: Vec<bool>,
    (actors, memory): (&mut Actors, &mut Memory),
    meter: &mut Meter,
) -> Result<(), Malformed> {
    let mut of_removals = [Cursor::default(); removals::COLUMNS];
    for column in of_removals.iter_mut().filter(|_| have_removals.contains(&true)) {
        *column = Cursor(input.get()?);
    }
    let (mut columns, mut last) = ([Cursor::default(); COLUMNS], Cursor(last));
    for (column, length) in columns.iter_mut().zip(lengths) {
        let is_apart = input.0.is_empty();
        *column = Cursor(if is_apart { &mut last } else { &mut input }.bytes(length)?);
    }
    let keys = items::decode(columns, parcels.len(), actors, memory, meter)?;
    for ((Parcel { frame, closings, .. }, keys), has_removals) in parcels.iter_mut().zip(keys).zip(have_removals) {
        frame.keys = keys;
        if has_removals {
            frame.removals = removals::decode(frame, &mut of_removals, meter)?;
        }
        check(frame, closings)?;
    }
    Ok(())
}

/// Refuses a frame that would leave the replica with data that its knowledge does not account for.
fn check(frame: &Frame, closings: &[(Span, Closing)]) -> Result<(), Malformed> {
    let belongs = |(span, closing): &(Span, Closing)| {
        overlap(span, &frame.span).as_ref() == Some(span) && frame.upto.has(closing.dot)
    };
    if !closings.iter().all(belongs) {
        return Err(Malformed("a frame carries a closing that it does not cover"));
    }
    let inside = |delta: &KeyDelta| {
        let mut ends = delta.units.first().into_iter().chain(delta.units.last());
        overlap(&frame.span, &Border::around_key(delta.position, &delta.key)).is_some()
            && ends.all(|unit| frame.span.contains(&Border::at(delta.position, &delta.key, &unit.name)))
    };
    if !frame.keys.first().into_iter().chain(frame.keys.last()).all(inside) {
        return Err(Malformed("a frame lists an item outside its span"));
    }
    let parts = frame.keys.iter().flat_map(|delta| &delta.units).flat_map(|unit| &unit.parts);
    let covered = parts.flat_map(|part| &part.versions).all(|version| frame.upto.has(version.dot));
    covered.then_some(()).ok_or(Malformed("a frame lists a version that it does not cover"))
}
