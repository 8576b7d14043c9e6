//! Where a link has a backlog, and does not only trail the writes by seconds.
//!
//! A link that needs an hour for one range keeps up with the others meanwhile. Fetching there would only take its time.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};

use super::HOPS_MAX;
use crate::Config;
pub(super) use crate::wire::Slow;

impl Slow {
    /// Those of some links and behind them, as far as they lie in these spans.
    pub(super) fn gather<'a>(links: impl Iterator<Item = (&'a Backlog, &'a Self)>, within: &Spans) -> Self {
        let mut by_hops = Vec::<Spans>::new();
        for (own, behind) in links {
            by_hops.resize_with(HOPS_MAX, Spans::new);
            by_hops[0].extend(own.spans.iter().cloned());
            let layers = by_hops[1..].iter_mut().zip(&behind.0);
            layers.for_each(|(all, spans)| all.extend(spans.iter().filter(|span| !span.is_empty()).cloned()));
        }
        let (mut open, mut nearest) = (within.clone(), Vec::new());
        for spans in by_hops {
            nearest.push(Vec::from_iter(&spans & &open));
            open = if spans.is_empty() { open } else { without(&open, &spans) };
        }
        while nearest.pop_if(|spans| spans.is_empty()).is_some() {}
        Self(nearest)
    }

    pub fn spans(&self) -> Spans {
        self.0.iter().flatten().filter(|span| !span.is_empty()).cloned().collect()
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// What the link offered when the last round began, and the one before.
    offered: [Knowledge; 2],
    began_at: Duration,
    pub spans: Spans,
}

impl Backlog {
    /// Takes in what the link offers in spans that are new to it. Those writes may have waited for any time.
    pub fn add_first(&mut self, offer: &Knowledge) {
        self.offered.iter_mut().for_each(|offered| offered.join(offer));
    }

    /// `time_left` is what the link needs for all that it has to carry.
    pub fn follow(&mut self, [offer, known]: [&Knowledge; 2], time_left: Duration, config: &Config, now: Duration) {
        if now >= self.began_at + config.round() {
            (self.offered, self.began_at) = ([offer.clone(), std::mem::take(&mut self.offered[0])], now);
        }
        let is_slow = !offer.is_empty() && time_left >= config.round();
        self.spans = if is_slow { &self.offered[1].lacked_by(known).spans() & &offer.spans() } else { Spans::new() };
    }
}
