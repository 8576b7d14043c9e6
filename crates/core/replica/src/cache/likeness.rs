//! Bytes as their differences from a model. Neighbouring rows share most of theirs, and not only at the start.
//!
//! The form is the length, a bit for each of the first bytes, those of them that differ, and the rest as it is.

use std::cmp::Ordering;

use smallvec::SmallVec;

/// The bytes that are compared, filled up with zeros.
pub(super) type Model = [u8; u32::BITS as usize];
pub(super) type Buffer = SmallVec<[u8; 128]>;

const MODEL_BYTES: usize = size_of::<Model>();

pub(super) fn model_of(text: &[u8]) -> Model {
    let (mut model, compared) = (Model::default(), text.len().min(MODEL_BYTES));
    model[..compared].copy_from_slice(&text[..compared]);
    model
}

pub(super) fn encode(text: &[u8], model: &Model, output: &mut Buffer) {
    put_length(text.len(), output);
    let (compared, rest) = text.split_at(text.len().min(MODEL_BYTES));
    let (mut bits, mut differing, mut count) = (0_u32, Model::default(), 0);
    for (index, (byte, usual)) in compared.iter().zip(model).enumerate() {
        bits |= u32::from(byte != usual) << index;
        differing[count] = *byte;
        count += usize::from(byte != usual);
    }
    for piece in [&bits.to_le_bytes()[..compared.len().div_ceil(8)], &differing[..count], rest] {
        output.extend_from_slice(piece);
    }
}

/// Takes the start of what [`encode`] wrote off the input: the text's length, and which of its first bytes differ.
#[inline]
fn take_shape(input: &mut &[u8]) -> (usize, u32) {
    let length = take_length(input);
    let bit_bytes = input.split_off(..length.min(MODEL_BYTES).div_ceil(8)).unwrap_or_default();
    (length, bit_bytes.iter().rev().fold(0, |bits, byte| bits << 8 | u32::from(*byte)))
}

/// The order of an encoded text and another. If they are equal, the first is taken off the input.
///
/// Decoding it first would take several times as long, since bytes that were just copied are slow to read one by one.
#[inline]
pub(super) fn compare(input: &mut &[u8], model: &Model, other: &[u8]) -> Ordering {
    let (length, bits) = take_shape(input);
    let mut taken = 0;
    for (index, theirs) in other.iter().enumerate().take(length) {
        let differs = index >= MODEL_BYTES || bits >> index & 1 == 1;
        let own = if differs { input[taken] } else { model[index] };
        if own != *theirs {
            return own.cmp(theirs);
        }
        taken += usize::from(differs);
    }
    *input = &input[taken..];
    length.cmp(&other.len())
}

/// Takes what [`encode`] wrote off the input, and appends the text.
#[inline]
pub(super) fn decode(input: &mut &[u8], mut model: Model, output: &mut Buffer) {
    let (length, mut bits) = take_shape(input);
    let (compared, mut rest) = (length.min(MODEL_BYTES), *input);
    while bits != 0 {
        (model[bits.trailing_zeros() as usize], rest) = (rest[0], &rest[1..]);
        bits &= bits - 1;
    }
    output.extend_from_slice(&model[..compared]);
    if length > compared {
        output.extend_from_slice(&rest[..length - compared]);
    }
    *input = &rest[length - compared..];
}

pub(super) fn put_length(mut length: usize, output: &mut Buffer) {
    while length >= 0x80 {
        output.push(length as u8 | 0x80);
        length >>= 7;
    }
    output.push(length as u8);
}

#[inline]
pub(super) fn take_length(input: &mut &[u8]) -> usize {
    let (mut length, mut shift) = (0, 0);
    while let Some(byte) = input.split_off_first() {
        length |= usize::from(byte & 0x7f) << shift;
        if *byte < 0x80 {
            break;
        }
        shift += 7;
    }
    length
}
