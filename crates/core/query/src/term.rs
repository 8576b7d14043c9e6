//! The terms that an index finds keys by. A term's entries lie in the order of the ring.
//!
//! ```text
//! tag, word   field  text  0
//! number      field  bucket  number (8)
//! place       field  bucket  band of latitudes (2)  longitude (8)
//! ```
//!
//! A range of numbers has many terms. The *bucket*, a sixteenth of the ring, lets a query read them for some positions only.

use std::ops::{Range, RangeInclusive};

use cellmesh_crdt::Position;

use crate::place::Place;

pub(crate) type Terms = Range<Vec<u8>>;

/// That of the keys which may have any values.
pub(crate) const UNKNOWN: u8 = 254;
/// A longer text is cut.
const TEXT_BYTES_MAX: usize = 128;
/// Stands for a zero in a text.
const NO_ZERO: u8 = 1;
const BUCKET_BITS: u32 = 4;
const BANDS_PER_DEGREE: f64 = 2.0;

/// Each bucket with its positions.
pub(crate) fn buckets() -> impl Iterator<Item = (u8, RangeInclusive<u64>)> {
    let first = |bucket: u8| u64::from(bucket) << (u64::BITS - BUCKET_BITS);
    (0..1 << BUCKET_BITS).map(move |bucket| (bucket, first(bucket)..=first(bucket) | u64::MAX >> BUCKET_BITS))
}

pub(crate) fn bucket_of(position: Position) -> u8 {
    (position.0 >> (u64::BITS - BUCKET_BITS)) as u8
}

pub(crate) fn band_of(latitude: f64) -> u16 {
    ((latitude + 90.0) * BANDS_PER_DEGREE) as u16
}

/// Bytes that sort as the numbers do.
fn in_order(number: f64) -> [u8; 8] {
    let bits = (number + 0.0).to_bits();
    (if number < 0.0 { !bits } else { bits | 1 << 63 }).to_be_bytes()
}

/// Appends what the terms of all texts that begin so start with.
pub(crate) fn put_start(field: usize, text: &[u8], term: &mut Vec<u8>) {
    term.push(field as u8 + 1);
    term.extend(text.iter().take(TEXT_BYTES_MAX).map(|byte| NO_ZERO.max(*byte)));
}

pub(crate) fn put_text(field: usize, text: &[u8], term: &mut Vec<u8>) {
    put_start(field, text, term);
    term.push(0);
}

/// The text of a tag's or a word's term, unless several have that term.
pub(crate) fn text_of(term: &[u8]) -> Option<&[u8]> {
    term.get(1..term.len() - 1).filter(|text| text.len() < TEXT_BYTES_MAX && !text.contains(&NO_ZERO))
}

pub(crate) fn put_number(field: usize, bucket: u8, number: f64, term: &mut Vec<u8>) {
    term.extend([field as u8 + 1, bucket].into_iter().chain(in_order(number)));
}

pub(crate) fn put_in_band(field: usize, bucket: u8, (band, longitude): (u16, f64), term: &mut Vec<u8>) {
    term.extend([field as u8 + 1, bucket].into_iter().chain(band.to_be_bytes()).chain(in_order(longitude)));
}

pub(crate) fn put_place(field: usize, bucket: u8, place: Place, term: &mut Vec<u8>) {
    put_in_band(field, bucket, (band_of(place.latitude), place.longitude), term);
}

/// The terms from the first that `put` makes, up to all that start with the last.
pub(crate) fn between<T: Copy>(bounds: &RangeInclusive<T>, put: impl Fn(T, &mut Vec<u8>)) -> Terms {
    let (mut start, mut end) = (Vec::new(), Vec::new());
    put(*bounds.start(), &mut start);
    put(*bounds.end(), &mut end);
    while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *end.last_mut().expect("a term starts with a low byte") += 1;
    start..end
}
