//! The name of a cell.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const HEAD_BYTES: usize = 16;

/// A cell's name, as in the cluster file and in its certificate. It sorts like its text.
///
/// Names are the keys of most tables, so a short one is compared as one number, and copied without a count.
#[derive(Clone, PartialEq, Eq)]
pub struct CellId {
    /// The first bytes, and then zeros.
    head: [u8; HEAD_BYTES],
    /// The name, unless the head tells it.
    long: Option<Arc<String>>,
}

impl CellId {
    /// The most bytes in the name of a provisioned cell.
    pub const LENGTH_MAX: usize = 63;

    /// Whether a cell can be provisioned under this name.
    pub fn is_well_formed(&self) -> bool {
        let name = self.as_str();
        name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.len() <= Self::LENGTH_MAX
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter))
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        self.long.as_deref().map(String::as_str).unwrap_or_else(|| {
            let zeros = u128::from_be_bytes(self.head).trailing_zeros() as usize / 8;
            str::from_utf8(&self.head[..HEAD_BYTES - zeros]).expect("the head is all of a text")
        })
    }
}

impl From<&str> for CellId {
    fn from(name: &str) -> Self {
        let (mut head, count) = ([0; HEAD_BYTES], name.len().min(HEAD_BYTES));
        head[..count].copy_from_slice(&name.as_bytes()[..count]);
        Self { head, long: (name.len() > HEAD_BYTES || name.ends_with('\0')).then(|| Arc::new(name.into())) }
    }
}

impl Ord for CellId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.head).cmp(&u128::from_be_bytes(other.head)).then_with(|| self.long.cmp(&other.long))
    }
}

impl PartialOrd for CellId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for CellId {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.as_str().hash(hasher);
    }
}

impl Serialize for CellId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'a> Deserialize<'a> for CellId {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        String::deserialize(input).map(|name| name.as_str().into())
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for CellId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_name_reads_sorts_and_is_stored_like_its_text(one in "(a{14})?[\0abé]{0,5}", other in "(a{14})?[\0abé]{0,5}") {
            let [left, right] = [&one, &other].map(|name| CellId::from(name.as_str()));
            prop_assert_eq!(left.as_str(), &one);
            prop_assert_eq!((left.cmp(&right), left == right), (one.cmp(&other), one == other));
            prop_assert_eq!(postcard::to_stdvec(&left), postcard::to_stdvec(&one));
        }
    }
}
