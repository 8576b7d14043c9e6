//! Bounds the memory that a peer's bytes take once they are decoded, which may be thousands of times their length.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::Malformed;

/// No batch unpacks to more bytes. A sender fills one to a megabyte or a few, and sends what is larger in pieces.
pub(super) const UNPACKED_BYTES_MAX: usize = 16 << 20;

/// Nor does one take more than this when decoded, beyond the weight that was announced for it.
const DECODED_BYTES_MAX: usize = 32 << 20;

/// The longest list in a message outside a batch.
const LIST_ENTRIES_MAX: usize = 1 << 17;

pub(super) struct Meter {
    left_bytes: usize,
}

impl Meter {
    pub fn new(announced_weight: usize) -> Self {
        Self { left_bytes: announced_weight + DECODED_BYTES_MAX }
    }

    pub fn charge(&mut self, bytes: usize) -> Result<(), Malformed> {
        self.left_bytes = self.left_bytes.checked_sub(bytes).ok_or(Malformed("a batch takes too much memory"))?;
        Ok(())
    }
}

/// For `#[serde(deserialize_with)]` on a list whose entries are much larger in memory than on the wire.
pub(crate) fn short_list<'a, D: Deserializer<'a>, T: Deserialize<'a>>(input: D) -> Result<Vec<T>, D::Error> {
    struct List<T>(Vec<T>);

    impl<'a, T: Deserialize<'a>> Visitor<'a> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "at most {LIST_ENTRIES_MAX} entries")
        }

        fn visit_seq<A: SeqAccess<'a>>(mut self, mut entries: A) -> Result<Vec<T>, A::Error> {
            while let Some(entry) = entries.next_element()? {
                if self.0.len() == LIST_ENTRIES_MAX {
                    return Err(A::Error::invalid_length(LIST_ENTRIES_MAX + 1, &self));
                }
                self.0.push(entry);
            }
            Ok(self.0)
        }
    }

    input.deserialize_seq(List(Vec::new()))
}
