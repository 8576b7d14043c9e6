//! A bound on the lists in messages.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// The longest list that is read.
const LIST_ENTRIES_MAX: usize = 1 << 17;

/// For `#[serde(deserialize_with)]` on a list whose entries are much larger in memory than on the wire.
pub fn short_list<'a, D: Deserializer<'a>, T: Deserialize<'a>>(input: D) -> Result<Vec<T>, D::Error> {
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
