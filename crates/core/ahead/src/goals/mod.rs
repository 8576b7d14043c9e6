//! What is in reach, and since when.
//!
//! A cell tells each peer a *goal*: the writes that it or the cells behind it have, and that the peer has not confirmed.
//! Only writes that have waited for a while are named, so a link that keeps up carries no goals at all. Reach belongs to
//! links, and age to writes. So a backlog that changes links keeps its age, and any link may bring it.
//!
//! A read needs a recent word from each linked replica that nothing else joins to this cell. On a link that has nothing to
//! announce, that word is the peer's clock, which comes with all its bytes and stands still while it has more to say.
//!
//! Slowness must never pass for darkness, so three rules keep a goal while its links work:
//!
//! - A link that has not spoken for a span, or whose word is late, puts the span in *doubt*. Doubts are passed on like
//!   goals, and reads wait for them to end.
//! - A field cell whose span has left a link goes on naming its writes there, until another link has spoken for the span.
//!   Such a *stray* goal is passed to all core cells, since its first hearer may no longer be a home.
//! - A goal that leaves a link is *parked* for longer than any link may be slow to speak, and for as long as one is.

mod announce;
mod blanks;
mod darkness;
mod echoes;
mod expected;
mod inventory;
mod overdue;
mod reach;
mod severed;
mod source;
mod tenure;
mod timeline;

use std::time::Duration;

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Spans, Vector};
use serde::{Deserialize, Serialize};

pub(crate) use self::announce::{Announcer, Own};
pub(crate) use self::darkness::{Darkness, Standing};
pub(crate) use self::expected::Holdings;
pub(crate) use self::inventory::Inventory;
pub(crate) use self::overdue::Overdue;
pub(crate) use self::reach::{Reach, Watch};
pub(crate) use self::source::Source;
pub(crate) use self::tenure::{Ages, Tenure, Tenures};
use crate::knowledge::{Outline, Packed, outline};

/// Links form a tree, but may hold a cycle. A goal whose writes have gone out of reach dies after this many links.
const HOPS_MAX: usize = 10;

/// The writes in reach through one cell, by the number of links that lie between it and the nearest that has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Goal(Vec<Packed>);

impl Goal {
    /// A cell's own writes and the goals that it passes on, each over some spans and from at most so many links away,
    /// less what the peer has.
    fn gather<'a>(
        own: Knowledge,
        heard: impl IntoIterator<Item = (&'a Self, &'a Spans, usize)>,
        confirmed: &Knowledge,
    ) -> Self {
        let mut by_hops = vec![Packed(own)];
        by_hops.resize_with(HOPS_MAX, Packed::default);
        for (goal, spans, hops_max) in heard {
            let layers = by_hops[1..].iter_mut().zip(goal.by_hops().take(hops_max));
            layers
                .filter(|(_, writes)| !writes.is_empty())
                .for_each(|(all, writes)| all.0.join(&writes.over(spans.iter())));
        }
        let mut nearer = Knowledge::default();
        for Packed(writes) in by_hops.iter_mut().filter(|writes| !writes.0.is_empty()) {
            *writes = writes.lacked_by(&nearer).lacked_by(confirmed);
            nearer.join(writes);
        }
        while by_hops.pop_if(|writes| writes.0.is_empty()).is_some() {}
        Self(by_hops)
    }

    fn by_hops(&self) -> impl Iterator<Item = &Knowledge> {
        self.0.iter().take(HOPS_MAX).map(|packed| &packed.0)
    }

    fn over(&self, spans: &Spans) -> Self {
        Self(self.by_hops().map(|writes| Packed(writes.over(spans.iter()))).collect())
    }

    /// What peers must hear of at once when it changes. A goal that only goes round a cycle is further away each time.
    fn outline(&self) -> Vec<Outline> {
        self.by_hops().map(outline).collect()
    }

    fn all(&self) -> Knowledge {
        Knowledge::joined(self.by_hops())
    }
}

/// Which reads a doubt holds up. Each includes those before it.
#[derive(Clone, Copy)]
enum Doubt {
    Strict = 1,
    /// Its sender has yet to hear of the span, so its word there counts as none. `MERGED` reads wait where they need one.
    Unheard,
    Merged,
}

/// A doubt travels as a write that nobody has.
fn doubt(level: Doubt) -> Vector {
    Vector::from_iter([Dot { actor: Actor::ROUND, sequence: level as u64 }])
}

/// Where these doubts are of at least this level.
fn doubted(doubts: &Knowledge, level: Doubt) -> Spans {
    marked(doubts, &doubt(level))
}

fn marked(doubts: &Knowledge, mark: &Vector) -> Spans {
    doubts.iter().filter(|(_, said)| said.covers(mark)).map(|(span, _)| span.clone()).collect()
}

/// This travels among the doubts, but holds up no read by itself. It says that a link on the way may be about to end, so
/// that a replica beyond it must speak over any other link that it has.
fn unsettled() -> Vector {
    Vector::from_iter([Dot { actor: Actor(u64::MAX), sequence: 1 }])
}

/// A goal on the wire. It replaces the last.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// The sender's uptime.
    at: Duration,
    /// The spans that it speaks for. What the goal names elsewhere is stray.
    spans: Vec<Span>,
    goal: Goal,
    doubts: Goal,
    /// Some of its writes, with the time until they are due: at least those that the last one did not name.
    dates: Vec<timeline::Dated>,
    /// Those that the sender had at its start, so that they may be older than their dates.
    undated: Packed,
    /// Whether another follows within two ticks.
    goes_on: bool,
}
