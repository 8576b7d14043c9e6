//! What a range keeps of its finished collection rounds.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Dot, Vector};

/// What a home knew when it closed a round. Reads use it to spot work that an old disk brought in too late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The round.
    pub round: u64,
    /// The write that closed it.
    pub dot: Dot,
    /// The home's knowledge.
    pub known: Vector,
}

/// A range's closings, in order of round. Clones share their memory, and an empty list costs nothing to clone.
#[derive(Clone, Debug, Default, Eq)]
pub struct Closings(Option<Arc<[Closing]>>);

/// Commands compare a key's closings with those that its indexes were built for, which are nearly always the same list.
impl PartialEq for Closings {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq::<[Closing]>(&**self, &**other) || **self == **other
    }
}

impl Deref for Closings {
    type Target = [Closing];

    fn deref(&self) -> &[Closing] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl FromIterator<Closing> for Closings {
    fn from_iter<I: IntoIterator<Item = Closing>>(closings: I) -> Self {
        let mut closings = Vec::from_iter(closings);
        closings.sort_by_key(|closing| (closing.round, closing.dot));
        Self((!closings.is_empty()).then(|| closings.into()))
    }
}
