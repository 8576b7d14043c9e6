//! Walks over keys, such as `SCAN`. They name no key to fetch, so peers are asked to send their whole span first.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Span, overlap};

use super::Table;
use crate::ahead::{Lag, Neighbor};

/// How often a peer is asked again, so that it sends the latest writes and passes on a refusal.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// The most spans that one peer is asked for at a time.
const SPANS_MAX: usize = 256;

/// A span that a peer was asked to send first.
pub(in crate::ahead) struct Haste {
    pub span: Span,
    pub since: Duration,
    asked_at: Option<Duration>,
    is_refused: bool,
}

impl Table {
    /// Is ready once nothing is pending in the span, or once a link cannot bring it in time.
    pub fn require_span(&mut self, span: &Span, from: Option<&Neighbor>, hops: u8, now: Duration) -> Poll<Lag> {
        let (mut poll, config) = (Poll::Ready(Lag::Level), &self.config);
        for (link, source) in self.sources.iter_mut().filter(|(_, source)| source.pending.overlaps(span)) {
            if from.is_some_and(|from| !from.hears_of(*link, source.is_uplink)) {
                continue;
            }
            let covers = |haste: &Haste| overlap(&haste.span, span).as_ref() == Some(span);
            if !source.hastes.iter().any(covers) && source.hastes.len() < SPANS_MAX {
                source.hastes.push(Haste { span: span.clone(), since: now, asked_at: None, is_refused: false });
            }
            let is_alive = |it: &Haste| !it.is_refused && now < it.since + config.wait_max && source.lost_at.is_none();
            let Some(haste) = source.hastes.iter_mut().find(|it| covers(it) && is_alive(it)) else {
                return Poll::Ready(Lag::Unknown);
            };
            if haste.asked_at.is_none_or(|at| now >= at + ASK_EVERY) {
                haste.asked_at = Some(now);
                self.span_asks.push((*link, haste.span.clone(), hops));
                self.worker.take().into_iter().for_each(Waker::wake);
            }
            poll = Poll::Pending;
        }
        let awaited = self.handovers.spans().filter_map(|awaited| overlap(awaited, span));
        let ends = awaited.filter_map(|it| self.handovers.waits_until(&it.start, from.map(|it| it.link), config));
        match ends.min() {
            Some(until) if now >= until => Poll::Ready(Lag::Unknown),
            Some(_) => Poll::Pending,
            None => poll,
        }
    }

    /// The peer's link cannot bring this span in time.
    pub fn note_span_refused(&mut self, link: u64, span: &Span) {
        let hastes = self.sources.get_mut(&link).into_iter().flat_map(|source| &mut source.hastes);
        hastes.filter(|haste| haste.span == *span).for_each(|haste| haste.is_refused = true);
    }
}
