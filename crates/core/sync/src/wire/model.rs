//! Codes a thin link's long payloads by PPMd, which predicts each byte from those before it.
//!
//! Its model lasts from batch to batch, as a zstd stream does. It takes as long to unpack as to pack, so only the
//! strongest effort uses it. See `journal/compression.md`.

use std::collections::VecDeque;
use std::io::{self, Read, Write};

use ppmd_rust::{Ppmd8Decoder, Ppmd8Encoder, RestoreMethod};
use serde::{Deserialize, Serialize};

use super::Malformed;
use super::meter::UNPACKED_BYTES_MAX;

/// How many bytes before it a prediction goes by, and the memory at each end. A full model starts again.
const ORDER: u32 = 8;
const MEMORY_BYTES: u32 = 4 << 20;
/// The decoder reads this far ahead of what the encoder had written at the same symbol.
const LOOKAHEAD_BYTES: usize = 4;
/// Less text is not worth a model, or the filler that ends a batch.
const OPENING_BYTES_MIN: usize = 8 << 10;
const BYTES_MIN: usize = 256;
/// A model finds no long repeats, and makes noise longer. After it has lost to zstd, so many batches go without.
const RESTING_BATCHES: u8 = 15;

/// What the decoder must know of one batch's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Modelled {
    is_opening: bool,
    /// The symbols before the text, which pushed the end of the last one out of the encoder.
    filler_count: u8,
    text_bytes: usize,
}

/// The library's coders hold raw pointers, and so are not `Send` by themselves.
struct Owned<T>(T);

#[expect(unsafe_code, reason = "a link's jobs run on any thread")]
// SAFETY: the pointers lead only into a buffer that the coder allocates, owns alone and frees. It has no other state.
unsafe impl Send for Owned<Ppmd8Encoder<Vec<u8>>> {}

#[expect(unsafe_code, reason = "a link's jobs run on any thread")]
// SAFETY: as for the encoder.
unsafe impl Send for Owned<Ppmd8Decoder<VecDeque<u8>>> {}

#[derive(Default)]
pub(super) struct Modeller {
    encoder: Option<Box<Owned<Ppmd8Encoder<Vec<u8>>>>>,
    filler_count: u8,
    /// The last filler, from which the next follows.
    filler: u64,
    resting_batches_left: u8,
}

impl Modeller {
    pub fn is_open(&self) -> bool {
        self.encoder.is_some()
    }

    /// Codes the text, unless zstd is likely to do better.
    pub fn pack(&mut self, text: &[u8]) -> Option<(Modelled, Vec<u8>)> {
        if text.len() < if self.encoder.is_some() { BYTES_MIN } else { OPENING_BYTES_MIN } {
            return None;
        }
        if let Some(left) = self.resting_batches_left.checked_sub(1) {
            self.resting_batches_left = left;
            return None;
        }
        let rival_bytes = zstd::bulk::compress(text, 1).map_or(text.len(), |packed| packed.len());
        let is_noise = rival_bytes > text.len() / 8 * 7;
        let coded = (!is_noise).then(|| self.code(text).expect("coding in memory fails only when memory does"))?;
        if coded.1.len() <= rival_bytes {
            return Some(coded);
        }
        // The decoder never sees this text, so the next one opens a new model.
        (self.encoder, self.resting_batches_left) = (None, RESTING_BATCHES);
        None
    }

    fn code(&mut self, text: &[u8]) -> io::Result<(Modelled, Vec<u8>)> {
        let is_opening = self.encoder.is_none();
        let filler_count = std::mem::take(&mut self.filler_count) * u8::from(!is_opening);
        let Owned(encoder) = &mut **match &mut self.encoder {
            Some(encoder) => encoder,
            slot => {
                let encoder = Ppmd8Encoder::new(Vec::new(), ORDER, MEMORY_BYTES, RestoreMethod::Restart);
                slot.insert(Box::new(Owned(encoder.map_err(io::Error::other)?)))
            }
        };
        encoder.write_all(text)?;
        // The coder cannot be flushed and go on. Bytes that it cannot predict push out all that the decoder needs.
        let needed_bytes = encoder.get_ref().len() + LOOKAHEAD_BYTES;
        while encoder.get_ref().len() < needed_bytes {
            self.filler = xxhash_rust::xxh3::xxh3_64(&self.filler.to_le_bytes());
            encoder.write_all(&[self.filler as u8])?;
            self.filler_count += 1;
        }
        Ok((Modelled { is_opening, filler_count, text_bytes: text.len() }, std::mem::take(encoder.get_mut())))
    }
}

#[derive(Default)]
pub(super) struct Unmodeller(Option<Box<Owned<Ppmd8Decoder<VecDeque<u8>>>>>);

impl Unmodeller {
    /// Appends the text.
    pub fn unpack(&mut self, modelled: Modelled, coded: &[u8], output: &mut Vec<u8>) -> Result<(), Malformed> {
        /// The rest of a filler's code, which is read with the next batch.
        const LEFT_BYTES_MAX: usize = 64;
        const DAMAGED: Malformed = Malformed("a batch does not decompress");
        if modelled.text_bytes > UNPACKED_BYTES_MAX.saturating_sub(output.len()) {
            return Err(Malformed("a batch is too large"));
        }
        let Owned(decoder) = &mut **match &mut self.0 {
            slot if modelled.is_opening => {
                let decoder = Ppmd8Decoder::new(coded.to_vec().into(), ORDER, MEMORY_BYTES, RestoreMethod::Restart);
                slot.insert(Box::new(Owned(decoder.map_err(|_| DAMAGED)?)))
            }
            slot => {
                let decoder = slot.as_mut().ok_or(Malformed("a batch continues no stream"))?;
                decoder.0.get_mut().extend(coded);
                decoder
            }
        };
        let start = output.len();
        output.resize(start + modelled.text_bytes, 0);
        decoder.read_exact(&mut [0; 1 << u8::BITS][..modelled.filler_count.into()]).map_err(|_| DAMAGED)?;
        decoder.read_exact(&mut output[start..]).map_err(|_| DAMAGED)?;
        (decoder.get_ref().len() <= LEFT_BYTES_MAX).then_some(()).ok_or(DAMAGED)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn records(random: &mut StdRng, count: usize) -> Vec<u8> {
        let record = |_| format!(r#"{{"lot":{},"grams":{}}}"#, random.random::<u32>(), random.random::<u8>());
        String::from_iter((0..count).map(record)).into()
    }

    #[test]
    fn each_batch_can_be_read_before_the_next_comes_and_is_smaller_than_by_zstd() {
        let random = &mut StdRng::seed_from_u64(1);
        let (mut modeller, mut unmodeller, mut totals) = (Modeller::default(), Unmodeller::default(), [0; 2]);
        // The model fills and starts again several times.
        for batch in 0..2_000 {
            let (text, mut read) = (records(random, if batch % 100 == 0 { 2_000 } else { 20 }), Vec::new());
            let Some((modelled, coded)) = modeller.pack(&text) else { continue };
            unmodeller.unpack(modelled, &coded, &mut read).unwrap();
            assert!(read == text, "batch {batch}");
            totals = [totals[0] + coded.len(), totals[1] + zstd::bulk::compress(&text, 3).unwrap().len()];
        }
        assert!(totals[0] > 400_000 && totals[0] * 10 < totals[1] * 9, "{totals:?}");
    }

    #[test]
    fn noise_and_long_repeats_are_left_to_zstd() {
        let random = &mut StdRng::seed_from_u64(1);
        let noise = Vec::from_iter((0..20_000).map(|_| random.random::<u8>()));
        for text in [noise, records(random, 100).repeat(50)] {
            assert_eq!(Modeller::default().pack(&text), None);
        }
    }

    #[test]
    fn bytes_that_no_encoder_wrote_end_in_an_error_or_in_text_of_the_told_length() {
        let random = &mut StdRng::seed_from_u64(1);
        let (modelled, sound) = Modeller::default().pack(&records(random, 400)).unwrap();
        for _ in 0..300 {
            let (mut coded, mut read) = (sound[..random.random_range(1..=sound.len())].to_vec(), Vec::new());
            let at = random.random_range(0..coded.len());
            coded[at] = random.random();
            assert!(
                Unmodeller::default().unpack(modelled, &coded, &mut read).is_err() || read.len() == modelled.text_bytes
            );
        }
        let huge = Modelled { text_bytes: usize::MAX, ..modelled };
        assert!(Unmodeller::default().unpack(huge, &sound, &mut Vec::new()).is_err());
    }
}
