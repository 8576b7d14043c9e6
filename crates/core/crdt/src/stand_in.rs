//! What a version holds in place of a payload that damage took.
//!
//! Such a version keeps its dot, so it is stored, logged, sent, replaced and removed like any other. A *stand-in* names
//! the dot of its version. A client cannot know the dot that its write will get, so no value is mistaken for one.

use crate::{Actor, Blob, Dot, Version};

/// No varint is this long, so none of the data types' records decodes from it.
const OPENING: &[u8; 16] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xfflost";
const STAND_IN_BYTES: usize = OPENING.len() + 3 * size_of::<u64>();

impl Version {
    /// The stand-in for the payload of this write, whose loss this run has found.
    pub fn stand_in(dot: Dot, finder: Actor) -> Blob {
        let words = [dot.actor.0, dot.sequence, finder.0].map(u64::to_le_bytes);
        Blob::fused(OPENING, words.as_flattened())
    }

    /// Whether its payload is a stand-in.
    #[inline]
    pub fn is_lost(&self) -> bool {
        self.finder().is_some()
    }

    /// The run that found its payload to be lost, if it is.
    #[inline]
    pub fn finder(&self) -> Option<Actor> {
        if self.payload.len() != STAND_IN_BYTES {
            return None;
        }
        let finder = Actor(u64::from_le_bytes(*self.payload.last_chunk()?));
        ((*self.payload).starts_with(OPENING) && self.payload == Self::stand_in(self.dot, finder)).then_some(finder)
    }
}
