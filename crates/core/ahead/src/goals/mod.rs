//! What is in reach, and since when.
//!
//! A cell tells each peer a *goal*: the writes that it or the cells behind it have, and that the peer has not confirmed.
//! Only writes that have waited for a while are named, so a link that keeps up carries no goals at all. Reach belongs to
//! links, and age to writes. So a backlog that changes links keeps its age, and any link may bring it.
//!
//! A read needs a *word* from each linked replica that nothing else joins to this cell. On a link that has nothing to
//! announce, that word is the peer's clock, which comes with all its bytes and stands still while it has more to say.
//!
//! Slowness must never pass for darkness. One rule sees to that: **a cell knows what is in reach only as of its oldest word.**
//!
//! - A word that is late puts its spans in *doubt*, with the time at which it expires (`doubts`, `words`). `STRICT` reads wait
//!   for any doubt, and `MERGED` ones for an expired one.
//! - Of each cell's doubts, only the newest report counts and is passed on (`ledger`). It keeps its time, so lateness adds up.
//! - What has gone out of reach counts as back while a doubt leaves that open (`losses`, and `ledger` for words).
//!
//! Two things keep a goal while its span changes links, which no word need be late for:
//!
//! - A field cell whose span has left a link goes on naming its writes there, until another link has spoken for the span.
//!   Such a *stray* goal is passed to all core cells, since its first hearer may no longer be a home.
//! - A goal that leaves a link is *parked* for the length of a gap. It is passed on with its end, so no later move renews it.

mod announce;
mod arrears;
mod backlog;
mod barren;
mod blanks;
mod darkness;
mod dating;
mod doubts;
mod expected;
mod inventory;
mod ledger;
mod losses;
mod news;
mod offers;
mod overdue;
mod own;
mod pulse;
mod reach;
mod respites;
mod severed;
mod source;
mod speaker;
mod stragglers;
mod tenure;
mod timeline;
mod watch;
mod words;

use cellmesh_crdt::{Knowledge, Spans};

pub(crate) use self::arrears::Lead;
use self::expected::Holdings;
pub(crate) use self::offers::Offers;
use self::reach::Reach;
use self::source::Source;
pub(crate) use self::speaker::Speaker;
use self::tenure::{Ages, Tenure, Tenures};
pub(crate) use self::watch::{Age, Watch};
use crate::knowledge::{Packed, have_same_outline};
pub(crate) use crate::wire::{Announcement, Goal, Next};

/// Links form a tree, but may hold a cycle. A goal whose writes have gone out of reach dies after this many links.
const HOPS_MAX: usize = 10;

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
            *writes = writes.lacked_by(confirmed).lacked_by(&nearer);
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

    fn is_empty(&self) -> bool {
        self.by_hops().all(Knowledge::is_empty)
    }

    /// Both goals, each write at each of its distances.
    fn with(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.0.resize_with(self.0.len().max(other.0.len()), Packed::default);
        both.0.iter_mut().zip(other.by_hops()).for_each(|(all, writes)| all.0.join(writes));
        both
    }

    /// If not, peers must hear of it at once. A goal that only goes round a cycle is further away each time.
    fn has_outline_of(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.by_hops().zip(other.by_hops()).all(|(a, b)| have_same_outline(a, b))
    }

    fn all(&self) -> Knowledge {
        Knowledge::joined(self.by_hops())
    }
}
