//! What is in reach, and since when.
//!
//! A cell tells each peer a *goal*: the writes that it or the cells behind it have, and that the peer has not confirmed.
//! Only writes that have waited for a while are named, so a link that keeps up carries no goals at all.
//!
//! Reach belongs to links, and age to writes. So a backlog that changes links keeps its age, and any link may bring it.

mod announce;
mod reach;
mod source;
mod tenure;
mod timeline;

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span};
use serde::{Deserialize, Serialize};

pub(crate) use self::announce::{Announcer, Own};
pub(crate) use self::reach::{Reach, Watch};
pub(crate) use self::tenure::{Tenure, Tenures};
use crate::knowledge::{Packed, joined};

/// Links form a tree, but may hold a cycle. A goal whose writes have gone out of reach dies after this many links.
const HOPS_MAX: usize = 10;

/// The writes in reach through one cell, by the number of links that lie between it and the nearest that has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Goal(Vec<Packed>);

impl Goal {
    fn by_hops(&self) -> impl Iterator<Item = &Knowledge> {
        self.0.iter().take(HOPS_MAX).map(|packed| &packed.0)
    }

    fn map(&self, change: impl Fn(&Knowledge) -> Knowledge) -> Self {
        Self(self.by_hops().map(|writes| Packed(change(writes))).collect())
    }

    fn all(&self) -> Knowledge {
        joined(self.by_hops())
    }
}

/// What a cell says first on a link.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub tenure: Tenure,
    /// What a field cell holds. The link may soon sync any of it.
    pub holds: Vec<Span>,
}

/// A goal on the wire. It replaces the last.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// The spans that it speaks for.
    spans: Vec<Span>,
    goal: Goal,
    /// Some of its writes, with the time until they are due: at least those that the last one did not name.
    dates: Vec<(Duration, Packed)>,
    /// Whether another follows within two ticks.
    goes_on: bool,
}
