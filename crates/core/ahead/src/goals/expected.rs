//! Where a linked replica must speak before reads go on, though its link syncs nothing there yet.
//!
//! A span is *placed* at a cell while some core cell speaks for it there. If it is not placed at one end of a link and the
//! other holds it too, nothing may join them but that link, and it is about to sync the span.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{RING, Span, Spans, without};

use crate::Config;
pub(crate) use crate::wire::Holdings;

impl Holdings {
    pub fn new(held: &Spans, placed: &Spans, is_unsettled: bool, hears: BTreeMap<u64, bool>) -> Self {
        Self {
            held: held.iter().cloned().collect(),
            unplaced: without(held, placed).into_iter().collect(),
            is_unsettled,
            hears,
            relays: false,
        }
    }

    /// The same, as if the cell did not hold these spans.
    pub(super) fn without(&self, spans: &Spans) -> Self {
        let rest = |all: &[Span]| all.iter().flat_map(|span| spans.gaps(span)).collect();
        Self { held: rest(&self.held), unplaced: rest(&self.unplaced), ..self.clone() }
    }

    pub(super) fn unplaced(&self) -> impl Iterator<Item = &Span> {
        self.unplaced.iter()
    }
}

#[derive(Default)]
pub(super) struct Expected {
    pub spans: Spans,
    pub has_heard: bool,
    pub held: Spans,
    unplaced: Spans,
    pub is_unsettled: bool,
    pub hears: BTreeMap<u64, bool>,
    pub relays: bool,
    /// What the peer has just placed, and when its word there will have come by way of that home.
    placing: Vec<(Spans, Duration)>,
    /// Since when it has had spans that are not placed, unless that is since it began to hold any.
    unplaced_since: Option<Duration>,
    /// The same, also for the first thing that it says, with when a word that is still on its way will be late at that home.
    newly_placed: Vec<(Spans, Duration)>,
    /// All that the link may come to sync, and until when. By then the two cells have agreed that it does not.
    open: (Spans, Duration),
}

impl Expected {
    /// A peer may hold anything until it has said otherwise. A core cell never says so to a field cell.
    pub fn new(is_uplink: bool) -> Self {
        let (held, unplaced) =
            (Spans::from_iter([RING.clone()]), (!is_uplink).then(|| RING.clone()).into_iter().collect());
        Self { held, unplaced, relays: true, ..Self::default() }
    }

    pub fn handle_holdings(&mut self, said: Holdings, config: &Config, now: Duration) {
        let [held, unplaced] =
            [said.held, said.unplaced].map(|all| all.into_iter().filter(|it| !it.is_empty()).collect());
        if self.unplaced.is_empty() {
            self.unplaced_since = (!self.held.is_empty()).then_some(now);
        }
        let placed = without(&std::mem::replace(&mut self.unplaced, unplaced), &self.unplaced);
        self.newly_placed.extend((!placed.is_empty()).then(|| (placed.clone(), now + config.lag())));
        if std::mem::replace(&mut self.has_heard, true) && !placed.is_empty() {
            // A brief change of homes needs no wait. What was announced before it is parked, and the rest is not due yet.
            let spell = self.unplaced_since.map_or(Duration::MAX, |since| now - since);
            let way = spell.saturating_sub(config.tick()).min(config.tick());
            // Each span has its own time, or a run of moves would keep them all shut.
            match self.placing.iter_mut().find(|(_, until)| (now + way..=now + way + config.look()).contains(until)) {
                Some((spans, _)) => spans.extend(placed),
                None => self.placing.push((placed, now + way + config.look())),
            }
        }
        (self.held, self.is_unsettled, self.hears) = (held, said.is_unsettled, said.hears);
        self.relays = said.relays;
    }

    /// What the peer holds, and no core cell speaks for there.
    pub fn unplaced(&self) -> &Spans {
        &self.unplaced
    }

    /// All that the link may come to sync, however long that has been so.
    pub fn open(&self) -> &Spans {
        &self.open.0
    }

    /// When the next of the spans that the peer has just placed needs its word no longer.
    pub fn next_placed(&self) -> Option<Duration> {
        let awaited = self.newly_placed.iter().filter(|_| !self.spans.is_empty());
        self.placing.iter().chain(awaited).map(|(_, until)| *until).min()
    }

    /// Takes in what this cell holds and has not placed, what the peer speaks for, and where it has writes that this cell has not
    /// heard of. Cells that are held up agree on nothing.
    pub fn follow(
        &mut self,
        [held, own_unplaced, spoken, owed]: [&Spans; 4],
        is_held_up: bool,
        config: &Config,
        now: Duration,
    ) {
        self.placing.retain(|(_, until)| now < *until);
        let mut unplaced = &self.unplaced | &(own_unplaced & &self.held);
        unplaced.extend(self.placing.iter().flat_map(|(spans, _)| spans.clone()));
        // A returning field cell's word may be behind the first burst of its backlog. One that takes longer raises a doubt
        // at its home.
        self.newly_placed.retain(|(_, until)| now < *until);
        let owed = owed & &self.held;
        unplaced.extend(self.newly_placed.iter().flat_map(|(spans, _)| spans & &owed));
        let open = &without(&unplaced, spoken) & held;
        // What they agreed on no longer holds once the peer's own way there is failing.
        let is_moving = self.is_unsettled && self.unplaced.iter().any(|span| open.overlaps(span));
        let is_news = is_moving
            || !without(&open, &self.open.0).is_empty()
            || ((is_held_up || self.is_unsettled) && !self.spans.is_empty());
        self.open = (open, if is_news { now + config.silence } else { self.open.1 });
        self.spans = if now < self.open.1 { self.open.0.clone() } else { Spans::new() };
    }
}
