//! What a range keeps of its finished collection rounds.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Actor, Dot, Vector};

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

impl Closing {
    /// What a *summary* knows: a second closing of the same round, which stands in for all earlier ones that the first
    /// had seen. It is told apart by a round entry that no round has, so that stored closings keep their form.
    pub fn summary_of(known: &Vector) -> Vector {
        known.with(Dot { actor: Actor::ROUND, sequence: u64::MAX })
    }

    /// Whether [`Closing::summary_of`] made its knowledge.
    pub fn is_summary(&self) -> bool {
        self.known.get(Actor::ROUND) == u64::MAX
    }

    /// Whether the other closing is no longer needed beside this one.
    pub fn stands_in_for(&self, other: &Self) -> bool {
        self.is_summary() && other.round < self.round && self.known.has(other.dot)
    }
}

/// A range's closings, in order of round, less those that a summary stands in for.
///
/// Clones share their memory, and an empty list costs nothing to clone.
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
        let summaries = Vec::from_iter(closings.iter().filter(|closing| closing.is_summary()).cloned());
        closings.retain(|closing| !summaries.iter().any(|summary| summary.stands_in_for(closing)));
        closings.sort_by_key(|closing| (closing.round, closing.dot));
        Self((!closings.is_empty()).then(|| closings.into()))
    }
}
