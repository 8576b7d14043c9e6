//! Names a value by how many others were used since its last use. Keys of one family go together and repeat their
//! fields, so these ranks are small where a name's own bytes would be too short for the compressor to gain from.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;

use super::Malformed;
use super::column::{Column, Cursor};

/// The rank that says that a value is new, and the number of values that are kept.
const NEW: u8 = u8::MAX;

/// A larger value is not kept, so that an idle link holds little.
const KEPT_BYTES_MAX: usize = 64;

/// So many hashes are compared at once.
const LANES: usize = 32;

pub(crate) trait Word: Clone + Eq + Hash {
    fn bytes(&self) -> usize;
}

/// The values that a stream had last. Both ends keep the same list.
///
/// The shares of a counter with many writers come round in turn, so each has a high rank. The values therefore never move.
#[derive(Default)]
pub(crate) struct Recent<T> {
    values: Vec<T>,
    /// Their indexes, the latest last.
    order: Vec<u8>,
    /// Their hashes in that order, which only the writer needs.
    hashes: Vec<u16>,
}

impl<T: Word> Recent<T> {
    /// Writes the rank of the latest value, if that is the one. Mostly it is, and then none need be made or hashed.
    #[inline]
    pub fn put_again(&self, is_it: impl FnOnce(&T) -> bool, ranks: &mut Column) -> bool {
        self.at(0).is_some_and(is_it).then(|| ranks.0.push(0)).is_some()
    }

    /// Writes the value's rank. A new value must then be written by `write`.
    pub fn put(&mut self, value: T, ranks: &mut Column, write: impl FnOnce(&T)) {
        let hash = FixedState::default().hash_one(&value) as u16;
        let rank = self.rank_of(&value, hash).unwrap_or(NEW);
        ranks.bytes(&[rank]);
        if rank == NEW {
            write(&value);
        }
        if value.bytes() <= KEPT_BYTES_MAX {
            self.bring_forward(rank, || value).map(|place| self.hashes.remove(place));
            self.hashes.push(hash);
        }
    }

    /// Reads a rank, and with `read` the value if it is new.
    #[inline]
    pub fn get(&mut self, ranks: &mut Cursor, read: impl FnOnce() -> Result<T, Malformed>) -> Result<T, Malformed> {
        let rank = ranks.byte()?;
        let value = match rank {
            NEW => read()?,
            _ => self.at(rank).ok_or(Malformed("a rank names nothing"))?.clone(),
        };
        if rank > 0 && value.bytes() <= KEPT_BYTES_MAX {
            self.bring_forward(rank, || value.clone());
        }
        Ok(value)
    }

    #[inline]
    fn at(&self, rank: u8) -> Option<&T> {
        self.order.iter().nth_back(rank.into()).map(|index| &self.values[usize::from(*index)])
    }

    fn rank_of(&self, value: &T, hash: u16) -> Option<u8> {
        let mut likely = self.hashes.chunks(LANES).enumerate().filter(|(_, hashes)| hashes.contains(&hash));
        likely.find_map(|(number, hashes)| {
            let places = hashes.iter().enumerate().filter(|(_, known)| **known == hash);
            let mut ranks = places.map(|(lane, _)| (self.hashes.len() - 1 - number * LANES - lane) as u8);
            ranks.find(|rank| self.at(*rank) == Some(value))
        })
    }

    /// Makes the value of this rank the latest. Returns the place in the order that was given up, if any.
    fn bring_forward(&mut self, rank: u8, new: impl FnOnce() -> T) -> Option<usize> {
        let count = self.order.len() as u8;
        if rank == NEW && count < NEW {
            self.values.push(new());
            self.order.push(count);
            return None;
        }
        let place = usize::from((count - 1).saturating_sub(rank));
        let index = self.order.remove(place);
        self.order.push(index);
        if rank == NEW {
            self.values[usize::from(index)] = new();
        }
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::Blob;

    use super::*;

    #[test]
    fn a_rank_counts_the_other_values_since_the_last_use() {
        let (mut writer, mut latest_first) = (Recent::<Blob>::default(), Vec::new());
        for step in 0..20_000u64 {
            let (value, mut ranks) = (FixedState::default().hash_one(step) % 300, Column::default());
            writer.put(Blob::from(format!("{value}")), &mut ranks, |_| ());
            let rank = latest_first.iter().take(NEW.into()).position(|known| *known == value);
            assert_eq!(ranks.0, [rank.map_or(NEW, |rank| rank as u8)]);
            latest_first.retain(|known| *known != value);
            latest_first.insert(0, value);
        }
    }

    #[test]
    fn both_ends_forget_the_same_values() {
        let (mut writer, mut reader) = (Recent::<Blob>::default(), Recent::default());
        let mut is_new = |number: usize| {
            let (value, mut ranks, mut written) = (Blob::from(format!("{number}")), Column::default(), None);
            writer.put(value.clone(), &mut ranks, |value| written = Some(value.clone()));
            assert_eq!(reader.get(&mut Cursor(&ranks.0), || written.clone().ok_or(Malformed("unwritten"))), Ok(value));
            written.is_some()
        };
        assert!((0..255).all(&mut is_new));
        assert!(!(0..255).any(&mut is_new));
        assert_eq!([0, 255, 0, 1].map(is_new), [false, true, false, true]);
    }
}
