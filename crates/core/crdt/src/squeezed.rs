//! A large payload is *squeezed* once, and keeps that form in frames, logs, stores and on fast links.
//!
//! A squeezed payload names the dot of its version, as a [stand-in](crate::Version::stand_in) does, so no value is mistaken
//! for one. The form belongs to a copy of a version and not to the version, so replicas may differ in it. Data types never
//! see it. See `journal/squeezing-once.md`.

use std::cell::RefCell;

use lz4::block::{compress_to_buffer, decompress_to_buffer};

use crate::{Blob, Dot, KeyDelta, Unit, Version};

/// No varint that a data type writes starts so.
const OPENING: [u8; 2] = [0x80, 0];
/// The opening and the dot's hash. The full length follows, and then an LZ4 block.
const LABEL_BYTES: usize = OPENING.len() + size_of::<u64>();
const HEAD_BYTES: usize = LABEL_BYTES + size_of::<u32>();

/// Shorter payloads compress well only beside others. Longer ones cross links as differences, which need their own bytes.
const SQUEEZED_BYTES: std::ops::RangeInclusive<usize> = 1 << 10..=512 << 10;

fn label(dot: Dot) -> [u8; LABEL_BYTES] {
    let mut label = [0; LABEL_BYTES];
    label[..OPENING.len()].copy_from_slice(&OPENING);
    label[OPENING.len()..].copy_from_slice(&(dot.actor.0 ^ dot.sequence.rotate_left(32)).to_le_bytes());
    label
}

impl Version {
    /// Its payload's length when that is not squeezed.
    #[inline]
    pub fn full_bytes(&self) -> usize {
        self.squeezed_from().unwrap_or(self.payload.len())
    }

    /// Whether its payload is squeezed.
    #[inline]
    pub fn is_squeezed(&self) -> bool {
        self.squeezed_from().is_some()
    }

    #[inline]
    fn squeezed_from(&self) -> Option<usize> {
        self.stored_from().filter(|bytes| SQUEEZED_BYTES.contains(bytes))
    }

    /// The full length of a payload of any size, if it looks as [`Self::squeeze_for_store`] leaves it.
    #[inline]
    pub fn stored_from(&self) -> Option<usize> {
        let (own, length) = self.payload.first_chunk::<HEAD_BYTES>()?.split_first_chunk::<LABEL_BYTES>()?;
        let bytes = u32::from_le_bytes(*length.first_chunk()?) as usize;
        (*own == label(self.dot) && bytes > self.payload.len()).then_some(bytes)
    }

    /// Squeezes its payload, if that is of a size for it and gains an eighth.
    #[inline]
    pub fn squeeze(&mut self) {
        if SQUEEZED_BYTES.contains(&self.payload.len()) {
            self.squeeze_for_store();
        }
    }

    /// The same for any size. Only a store, which knows each payload's full length, can tell that this was done.
    pub fn squeeze_for_store(&mut self) {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        const BUFFER_BYTES_MAX: usize = 64 << 10;
        let (full, room) = (self.payload.len(), self.payload.len() / 8 * 7);
        let Some(length) = u32::try_from(full).ok().filter(|_| room > HEAD_BYTES && !self.is_squeezed()) else {
            return;
        };
        let squeeze = |buffer: &mut [u8]| {
            let (head, block) = buffer[..room].split_at_mut(HEAD_BYTES);
            head[..LABEL_BYTES].copy_from_slice(&label(self.dot));
            head[LABEL_BYTES..].copy_from_slice(&length.to_le_bytes());
            let bytes = compress_to_buffer(&self.payload, None, false, block).ok()?;
            Some(Blob::new(&buffer[..HEAD_BYTES + bytes]))
        };
        let squeezed = match room {
            ..=BUFFER_BYTES_MAX => BUFFER.with_borrow_mut(|buffer| {
                buffer.resize(buffer.len().max(room), 0);
                squeeze(buffer)
            }),
            _ => squeeze(&mut vec![0; room]),
        };
        squeezed.into_iter().for_each(|payload| self.payload = payload);
    }

    /// Gives a squeezed payload its own bytes again. One that does not decode stays as it is, and does so at every cell.
    #[inline]
    pub fn expand(&mut self) {
        if self.is_squeezed() {
            self.expand_from_store();
        }
    }

    /// The same for one that [`Self::squeeze_for_store`] made.
    pub fn expand_from_store(&mut self) {
        let Some(bytes) = self.stored_from() else { return };
        let mut full = Blob::builder(bytes);
        let decoded = decompress_to_buffer(&self.payload[HEAD_BYTES..], i32::try_from(bytes).ok(), &mut full);
        let expanded = Self { payload: full.freeze(), ..*self };
        // Otherwise a forged one could be expanded twice at some cells.
        if decoded.is_ok_and(|decoded| decoded == bytes) && !expanded.is_squeezed() {
            *self = expanded;
        }
    }

    /// Its payload's own bytes.
    pub fn full_payload(&self) -> Blob {
        let mut copy = self.clone();
        copy.expand();
        copy.payload
    }
}

impl Unit {
    /// The versions of all its parts.
    pub fn all_versions(&self) -> impl Iterator<Item = &Version> {
        self.parts.iter().flat_map(|part| &part.versions)
    }

    fn all_versions_mut(&mut self) -> impl Iterator<Item = &mut Version> {
        self.parts.iter_mut().flat_map(|part| &mut part.versions)
    }

    /// [Expands](Version::expand) each payload.
    pub fn expand(&mut self) {
        self.all_versions_mut().for_each(Version::expand);
    }
}

impl KeyDelta {
    /// [Squeezes](Version::squeeze) each payload.
    pub fn squeeze(&mut self) {
        self.units.iter_mut().flat_map(Unit::all_versions_mut).for_each(Version::squeeze);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Actor;

    fn version(sequence: u64, payload: impl Into<Blob>) -> Version {
        Version { dot: Dot { actor: Actor(77), sequence }, time_ms: 0, payload: payload.into() }
    }

    fn squeezed(bytes: usize) -> Version {
        let mut version = version(1, Vec::from_iter(b"crate of rice, ".iter().copied().cycle().take(bytes)));
        version.squeeze();
        version
    }

    #[test]
    fn only_payloads_of_a_middle_size_are_squeezed_and_each_comes_back() {
        for (bytes, is_squeezed) in [(0, false), (1023, false), (1024, true), (512 << 10, true), (513 << 10, false)] {
            let mut version = squeezed(bytes);
            assert_eq!((version.is_squeezed(), version.full_bytes()), (is_squeezed, bytes));
            let full = version.full_payload();
            assert!(full.iter().eq(b"crate of rice, ".iter().cycle().take(bytes)));
            version.squeeze_for_store();
            version.expand_from_store();
            assert_eq!(version.payload, full);
        }
    }

    #[test]
    fn a_value_that_holds_another_writes_squeezed_bytes_stays_as_it_is() {
        let copy = version(2, squeezed(5_000).payload);
        assert!(!copy.is_squeezed() && copy.full_payload() == copy.payload);
    }

    #[test]
    fn bytes_that_do_not_decode_or_would_decode_twice_stay_as_they_are() {
        let sound = squeezed(5_000).payload;
        let cut = version(1, &sound[..sound.len() - 3]);
        assert_eq!(cut.full_payload(), cut.payload);

        let inner = [&sound[..], &[0; 2_000]].concat();
        let block = lz4::block::compress(&inner, None, false).unwrap();
        let nested = version(1, [&sound[..LABEL_BYTES], &(inner.len() as u32).to_le_bytes(), &block].concat());
        assert!(nested.is_squeezed() && nested.full_payload() == nested.payload);
    }
}
