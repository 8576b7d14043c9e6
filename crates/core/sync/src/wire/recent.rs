//! Names a value by how many others were used since its last use. Keys of one family go together and repeat their
//! fields, so these ranks are small where a name's own bytes would be too short for the compressor to gain from.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;

use super::Malformed;
use super::column::{Column, Cursor};

/// The rank that says that a value is new, and the number of values that are kept.
const NEW: u8 = u8::MAX;

/// A larger value is not kept, so that an idle link holds little.
const KEPT_BYTES_MAX: usize = 64;

pub(crate) trait Word: Clone + Eq + Hash {
    fn bytes(&self) -> usize;
}

/// The values that a stream had last, the latest first. Both ends keep the same list.
#[derive(Default)]
pub(crate) struct Recent<T> {
    values: VecDeque<T>,
    /// Their hashes, which only the writer needs.
    hashes: VecDeque<u32>,
}

impl<T: Word> Recent<T> {
    /// Writes the rank of the latest value, if that is the one. Mostly it is, and then none need be made or hashed.
    #[inline]
    pub fn put_again(&self, is_it: impl FnOnce(&T) -> bool, ranks: &mut Column) -> bool {
        self.values.front().is_some_and(is_it).then(|| ranks.0.push(0)).is_some()
    }

    /// Writes the value's rank. A new value must then be written by `write`.
    pub fn put(&mut self, value: T, ranks: &mut Column, write: impl FnOnce(&T)) {
        let hash = FixedState::default().hash_one(&value) as u32;
        let find = || self.hashes.iter().zip(&self.values).position(|known| known == (&hash, &value));
        let rank = self.hashes.contains(&hash).then(find).flatten();
        let rank = rank.map_or(NEW, |rank| rank as u8);
        ranks.bytes(&[rank]);
        if rank == NEW {
            write(&value);
        }
        if value.bytes() <= KEPT_BYTES_MAX {
            bring_forward(&mut self.hashes, rank, hash);
            bring_forward(&mut self.values, rank, value);
        }
    }

    /// Reads a rank, and with `read` the value if it is new.
    #[inline]
    pub fn get(&mut self, ranks: &mut Cursor, read: impl FnOnce() -> Result<T, Malformed>) -> Result<T, Malformed> {
        let rank = ranks.byte()?;
        let value = match rank {
            NEW => read()?,
            _ => self.values.get(usize::from(rank)).ok_or(Malformed("a rank names nothing"))?.clone(),
        };
        if rank > 0 && value.bytes() <= KEPT_BYTES_MAX {
            bring_forward(&mut self.values, rank, value.clone());
        }
        Ok(value)
    }
}

fn bring_forward<T>(list: &mut VecDeque<T>, rank: u8, value: T) {
    list.remove(rank.min(NEW - 1).into());
    list.push_front(value);
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::Blob;

    use super::*;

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
