//! Keeps a large reply from crossing a thin link twice.
//!
//! Such a reply comes after its request's deadline, and the client sends that again. The home runs it again, so the answer is as
//! fresh as any. But both ends remember the chunks of the large messages that have crossed, and those are only named.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use fastcdc::v2020::FastCDC;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::wire::{self, Part, WireError};

/// The least, usual and most bytes of a chunk. Chunks end where their content says, so any offset gives the same ones.
const CHUNK_BYTES: [usize; 3] = [256, 1024, 4096];
/// A message is remembered if it is this long, and takes its link this long.
const MESSAGE_BYTES_MIN: usize = 2048;
const MESSAGE_TIME_MIN: Duration = Duration::from_millis(500);
/// The oldest message is forgotten once the later ones take more than this.
const KEPT_BYTES: usize = 32 << 20;
/// All are forgotten this long after the last should have crossed.
const KEPT_TIME: Duration = Duration::from_secs(300);

/// What a home has sent on its link to a field cell.
#[derive(Default)]
pub struct SentChunks {
    seed: u64,
    /// By their hashes. They are numbered in the order in which they crossed.
    numbers: HashMap<u128, u64>,
    /// The hashes and bytes of each message's new chunks.
    messages: VecDeque<(Vec<u128>, usize)>,
    bytes: usize,
    forgotten: u64,
    kept_until: Duration,
}

impl SentChunks {
    /// The seed must be random, so that no client can make two chunks with one hash.
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// What to send in place of a message of answers, before any later result of this call.
    pub fn shorten(&mut self, message: Vec<u8>, bytes_per_second: u64, now: Duration) -> Vec<u8> {
        let time = Duration::from_secs_f64(message.len() as f64 / bytes_per_second.max(1000) as f64);
        let (is_large, has_lapsed) =
            (message.len() >= MESSAGE_BYTES_MIN && time >= MESSAGE_TIME_MIN, now > self.kept_until);
        if !is_large && (!has_lapsed || self.messages.is_empty()) {
            return message;
        }
        while let Some((hashes, bytes)) =
            self.messages.pop_front_if(|(_, bytes)| has_lapsed || self.bytes - *bytes > KEPT_BYTES)
        {
            hashes.iter().for_each(|hash| _ = self.numbers.remove(hash));
            (self.forgotten, self.bytes) = (self.forgotten + hashes.len() as u64, self.bytes - bytes);
        }
        let mut parts = vec![Part::ForgetBefore(self.forgotten)];
        if is_large {
            self.kept_until = self.kept_until.max(now + time + KEPT_TIME);
            self.cut(&message, &mut parts);
        } else {
            self.numbers.shrink_to_fit();
            parts.push(Part::Unkept(&message));
        }
        wire::shortened(&parts)
    }

    fn cut<'a>(&mut self, message: &'a [u8], parts: &mut Vec<Part<'a>>) {
        let ([least, usual, most], mut hashes, mut bytes) = (CHUNK_BYTES, Vec::new(), 0);
        for chunk in FastCDC::new(message, least, usual, most).map(|at| &message[at.offset..][..at.length]) {
            let (hash, next) = (xxh3_128_with_seed(chunk, self.seed), self.forgotten + self.numbers.len() as u64);
            match (*self.numbers.entry(hash).or_insert(next), parts.last_mut()) {
                (number, _) if number == next => {
                    parts.push(Part::New(chunk));
                    hashes.push(hash);
                    bytes += chunk.len();
                }
                (number, Some(Part::Kept { first, count })) if *first + *count == number => *count += 1,
                (first, _) => parts.push(Part::Kept { first, count: 1 }),
            }
        }
        self.bytes += bytes;
        self.messages.extend((bytes > 0).then_some((hashes, bytes)));
    }
}

/// What a field cell keeps of that.
#[derive(Default)]
pub struct KeptChunks {
    chunks: VecDeque<Box<[u8]>>,
    forgotten: u64,
}

impl KeptChunks {
    /// The message that was [shortened](SentChunks::shorten) to this.
    pub fn restore(&mut self, shortened: &[u8]) -> Result<Vec<u8>, WireError> {
        let mut message = Vec::new();
        for part in wire::read_parts(shortened)? {
            match part {
                Part::ForgetBefore(number) => {
                    let count = self.index_of(number)?;
                    (self.chunks, self.forgotten) = (self.chunks.split_off(count), number);
                }
                Part::Unkept(bytes) => message.extend_from_slice(bytes),
                Part::New(chunk) => {
                    message.extend_from_slice(chunk);
                    self.chunks.push_back(chunk.into());
                }
                Part::Kept { first, count } => {
                    let indexes = self.index_of(first)?..self.index_of(first.saturating_add(count))?;
                    self.chunks.range(indexes).for_each(|chunk| message.extend_from_slice(chunk));
                }
            }
        }
        Ok(message)
    }

    fn index_of(&self, number: u64) -> Result<usize, WireError> {
        let index = number.checked_sub(self.forgotten).filter(|index| *index <= self.chunks.len() as u64);
        index.map(|index| index as usize).ok_or(WireError::Short)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn noise(seed: u64, bytes: u64) -> Vec<u8> {
        (0..bytes / 8).flat_map(|index| xxh3_64(&(seed << 32 | index).to_le_bytes()).to_le_bytes()).collect()
    }

    #[test]
    fn a_reply_crosses_once_at_any_offset_until_both_ends_have_forgotten_it() {
        let (mut sent, mut kept) = (SentChunks::new(7), KeptChunks::default());
        let mut crosses_whole = |message: Vec<u8>, seconds| {
            let shortened = sent.shorten(message.clone(), 250_000, Duration::from_secs(seconds));
            assert!(kept.restore(&shortened).unwrap() == message);
            (shortened.len() > message.len() / 10, kept.chunks.iter().map(|chunk| chunk.len()).sum::<usize>() >> 20)
        };
        let photo = noise(1, 2 << 20);
        assert_eq!(crosses_whole(photo.clone(), 1), (true, 2));
        assert_eq!(crosses_whole([b"another reply", &photo[..], b"items"].concat(), 2), (false, 2));
        assert_eq!(crosses_whole(noise(2, 40 << 20), 3), (true, 42));
        assert_eq!(crosses_whole(noise(2, 40 << 20), 4), (false, 40));
        assert_eq!(crosses_whole(photo.clone(), 5), (true, 42));
        assert_eq!(crosses_whole(b"small".into(), 1000), (true, 0));
        assert_eq!(crosses_whole(photo, 1001), (true, 2));
    }
}
