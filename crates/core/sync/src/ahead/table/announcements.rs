//! Applies what peers announce, and what becomes of that when their links change.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Span, Spans};

use super::Table;
use crate::ahead::Neighbor;
use crate::ahead::announce::{Announcement, Origin, Pending, add};
use crate::ahead::handover::{Owner, Wait};
use crate::spans::{entries_within, within, without};
use crate::wire::span_set;

fn clip(all: &Pending, spans: &Spans) -> Pending {
    spans.iter().flat_map(|span| entries_within(all, span)).collect()
}

fn of(owner: Owner, all: &Pending) -> Spans {
    all.iter().filter(|(_, origin)| origin.owners.contains(&owner)).map(|(span, _)| span.clone()).collect()
}

impl Table {
    /// Takes a peer's announcement. Returns the spans in which its earlier answers no longer hold.
    pub fn announce(&mut self, neighbor: &Neighbor, announcement: Announcement, now: Duration) -> Option<Pending> {
        let Announcement { shared, pending, renewed, reached, waits } = announcement;
        let source = self.sources.entry(neighbor.id).or_default();
        (source.is_uplink, source.is_in_core) = (neighbor.link.is_uplink(), neighbor.link.is_in_core());
        let (owner, said) = (Owner::behind(neighbor.link), &mut source.said);
        let unpack = |spans: Vec<(Span, Origin)>| -> Pending {
            let own = |origin: Origin| Origin { owners: owner.map_or(origin.owners, |it| [it].into()), ..origin };
            spans.into_iter().filter(|(span, _)| !span.is_empty()).map(|(span, origin)| (span, own(origin))).collect()
        };
        (said.shared, said.pending, said.applied_to) = (span_set(shared), unpack(pending), None);
        let itself = owner.map(|_| said.shared.iter().map(|span| (span.clone(), Origin::default())).collect());
        itself.or(reached).into_iter().for_each(|reached| said.reached = unpack(reached));
        let spans = neighbor.link.spans();
        for wait in waits.into_iter().filter(|wait| !wait.span.is_empty() && wait.owner.is_named_on(neighbor.link)) {
            for span in within(&spans, &wait.span) {
                self.handovers.expect(Wait { span, ..wait.clone().turned(now) });
            }
        }
        self.follow_link(neighbor, &unpack(renewed), now)
    }

    /// Cuts a peer's announcement to what the two sync. What falls away has mostly gone to another link.
    /// Returns none if neither has changed.
    pub fn follow_link(&mut self, neighbor: &Neighbor, renewed: &Pending, now: Duration) -> Option<Pending> {
        let spans = neighbor.link.spans();
        let source = self.sources.get_mut(&neighbor.id).filter(|it| it.said.applied_to.as_ref() != Some(&spans))?;
        let shared = &spans & &source.said.shared;
        // A home hands over all that it has before it leaves, so no link need follow its own backlog.
        for (span, origin) in source.pending.iter() {
            for (span, &owner) in itertools::iproduct!(shared.gaps(span), &origin.owners) {
                self.handovers.expect(Wait { owner, span, since: now });
            }
        }
        let (reached, renewed) = (clip(&source.said.reached, &shared), clip(renewed, &shared));
        // The same if the peer drops a backlog without having lost its link. Outdated word of it may have ended a wait.
        let has_new_reach = reached != source.reached;
        let owners = source.pending.iter().filter(|_| has_new_reach).flat_map(|(_, origin)| &origin.owners);
        for &owner in BTreeSet::from_iter(owners) {
            let before = &of(owner, &source.pending) & &of(owner, &source.reached);
            for span in without(&before, &(&of(owner, &reached) | &of(owner, &source.said.pending))) {
                self.handovers.expect(Wait { owner, span, since: now });
            }
        }
        self.has_new_reach |= has_new_reach;
        (source.reached, source.said.applied_to) = (reached, Some(spans));
        let anew = source.announce(clip(&source.said.pending, &shared), &renewed, self.config.wait_max, now);
        // Only a home speaks for all others. Any other link may have taken a backlog over from another.
        if !neighbor.link.is_uplink() {
            self.handed_over_at = now;
        }
        self.end_waits(&renewed, now);
        Some(anew)
    }

    /// Stops waiting for backlogs that a link speaks for again.
    pub(super) fn end_waits(&mut self, renewed: &Pending, now: Duration) {
        let has_lost_source = self.sources.values().any(|it| it.lost_at.is_some() && !it.pending.is_empty());
        if has_lost_source || self.handovers.spans().next().is_some() {
            self.handed_over_at = now;
            let mut reached = Pending::new();
            for (span, origin) in self.sources.values().flat_map(|source| source.reached.iter()) {
                add(&mut reached, span.clone(), origin.clone());
            }
            self.handovers.note_reached(&reached);
            self.handovers.forget_unlisted();
            let lost = self.sources.values_mut().filter(|source| source.lost_at.is_some());
            lost.for_each(|source| source.yield_to(&reached, renewed));
        }
        self.wake_all();
    }
}
