//! All that a cell has heard: the writes in reach, those that are due, and where it has still to hear.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector};
use cellmesh_replica::Replica;

use super::source::Source;
use super::timeline::Timeline;
use super::{Announcement, Goal, Greeting, Tenure, doubted};
use crate::knowledge::{is_empty, joined, lacked, meet, most, outline, spans, without};
use crate::{Config, Mode, Neighbor};

#[derive(Default)]
pub(crate) struct Reach {
    /// By link. One outlasts its link, since its list stays true.
    pub sources: BTreeMap<u64, Source>,
    pub(super) timeline: Timeline,
    /// What the replica lacked of the writes in reach, and of those that are due.
    in_reach: Knowledge,
    due: Knowledge,
    /// Where a read of each mode cannot tell what it must show, until a peer has spoken.
    unheard_merged: Spans,
    unheard_strict: Spans,
    /// By link: the doubts that its lateness raises, and the spans that are new to this cell and wait for its word.
    lateness: BTreeMap<u64, Knowledge>,
    awaited: BTreeMap<u64, Spans>,
    /// The spans of the replica for which some peer has spoken, or none needs to.
    heard: Spans,
    /// A cell that has been held up has not read its links, so their silence says nothing.
    updated_at: Duration,
    listening_since: Duration,
}

/// Where a read must look further. Elsewhere the replica has all that is in reach.
#[derive(Default)]
pub(crate) struct Watch {
    pub behind: Spans,
    /// The spans that peers have spoken for, and others that a link has begun to sync since this was worked out.
    pub heard: Spans,
    pub unexamined: Spans,
    /// From these times on, that and the goals may be out of date, for a `MERGED` and a `STRICT` read. The first passes
    /// when a write falls due, and the second when an announcement is late.
    pub merged_until: Option<Duration>,
    pub strict_until: Option<Duration>,
}

impl Reach {
    pub fn add_link(&mut self, neighbor: &Neighbor, tenure: Tenure, config: &Config, now: Duration) {
        self.sources.insert(neighbor.id, Source::new(neighbor, tenure, config, now));
    }

    pub fn handle_greeting(&mut self, link: u64, greeting: Greeting, config: &Config) {
        if let Some(source) = self.sources.get_mut(&link) {
            source.handle_greeting(greeting, config);
        }
    }

    /// Returns whether other peers should hear of it at once.
    pub fn handle_announcement(
        &mut self,
        from: &Neighbor,
        announcement: Announcement,
        config: &Config,
        now: Duration,
    ) -> bool {
        let source = self.sources.get_mut(&from.id);
        source.is_some_and(|source| source.handle_announcement(announcement, from, &mut self.timeline, config, now))
    }

    /// Works out what follows from all that was heard.
    pub fn update(&mut self, neighbors: &[Neighbor], replica: &Replica, config: &Config, now: Duration) -> Watch {
        let (known, accepted, can_ask) =
            (&*replica.published().knowledge, &replica.accepted(), replica.health().is_ok());
        if now > std::mem::replace(&mut self.updated_at, now) + 2 * config.tick() {
            self.listening_since = now;
        }
        let links = BTreeMap::from_iter(neighbors.iter().map(|neighbor| (neighbor.id, neighbor)));
        for (id, source) in &mut self.sources {
            source.follow(links.get(id).copied(), (accepted, can_ask), self.listening_since, config, now);
        }
        let mut kept = self.find_unheard(known, accepted, config, now);
        let is_stuck = |source: &Source| source.announced_at.is_some_and(|at| now >= at + config.patience());
        kept.extend(
            self.working().filter(|(_, it)| !it.is_holder && is_stuck(it)).flat_map(|(_, it)| it.spoken.clone()),
        );
        self.sources.values_mut().for_each(|source| source.unpark(&kept, now));
        self.sources.retain(|_, source| !source.is_spent(config, now));

        let in_reach = lacked(&joined(self.sources.values().map(|source| &source.writes)), known);
        self.timeline.advance(&self.in_reach, &in_reach, known, config, now);
        (self.due, self.in_reach) = (lacked(&meet(&in_reach, &self.timeline.due), known), in_reach);
        let announced_at = self.working().filter_map(|(_, source)| source.announced_at);
        Watch {
            behind: &(&spans(&self.in_reach) | &self.unheard_strict) | &self.unheard_merged,
            heard: self.heard.clone(),
            unexamined: Spans::new(),
            merged_until: self.timeline.first_due(&self.in_reach).map(|at| at + config.margin() / 2),
            strict_until: announced_at.min().map(|at| at + config.strict - config.lag()).filter(|at| *at > now),
        }
    }

    fn working(&self) -> impl Iterator<Item = (u64, &Source)> {
        self.behind(None).filter(|(_, source)| source.is_working())
    }

    /// Returns all the spans that are in doubt for `MERGED` reads, also those that this cell only passes on.
    fn find_unheard(&mut self, known: &Knowledge, accepted: &Spans, config: &Config, now: Duration) -> Spans {
        let towards_core = || self.working().filter(|(_, source)| !source.is_holder);
        let by_homes = Spans::from_iter(towards_core().flat_map(|(_, source)| source.spoken.clone()));
        // The first to speak may be as new here as this cell is.
        let unspoken = Spans::from_iter(towards_core().flat_map(|(_, source)| source.unspoken.clone()));
        let heard = &(&self.heard | &without(&by_homes, &unspoken)) & accepted;
        // A span that is new to this cell may have a backlog that is due elsewhere.
        let past_grace = towards_core().filter(|(_, source)| now >= source.grace_until);
        let awaited = BTreeMap::from_iter(past_grace.map(|(id, source)| (id, without(&source.unspoken, &heard))));
        let lost = self.timeline.lost_due_spans(known);
        let lateness =
            BTreeMap::from_iter(self.working().map(|(id, source)| (id, source.lateness(&lost, config, now))));
        let doubts = joined(lateness.values().chain(self.working().flat_map(|(_, source)| source.doubts.by_hops())));
        let (mut merged, mut strict) = (doubted(&doubts, Mode::Merged), doubted(&doubts, Mode::Strict));
        merged.extend(awaited.values().flat_map(Spans::clone));
        for (_, source) in self.working() {
            strict.extend(source.unspoken.clone());
            strict.extend(if source.is_holder {
                source.expected.clone()
            } else {
                without(&source.expected, &by_homes)
            });
        }
        (self.unheard_merged, self.unheard_strict) = (&merged & accepted, &strict & accepted);
        (self.heard, self.awaited, self.lateness) = (heard, awaited, lateness);
        merged
    }

    /// The doubts that a link's peer is to hear of.
    pub(super) fn doubts_for(&self, link: u64, spans: &Spans) -> Goal {
        let others = || self.behind(Some(link)).filter(|(_, source)| source.is_working());
        let own = joined(others().filter_map(|(id, _)| self.lateness.get(&id))).over(spans.iter());
        Goal::gather(own, others().map(|(_, source)| (&source.doubts, spans, usize::MAX)), &Knowledge::default())
    }

    /// The spans that this cell cannot speak for on a link, since it has yet to hear of them on another.
    pub(super) fn awaited_beside(&self, link: u64) -> Spans {
        self.behind(Some(link)).filter_map(|(id, _)| self.awaited.get(&id)).flat_map(Spans::clone).collect()
    }

    /// The spans that another link towards the core has taken over.
    pub(super) fn spoken_beside(&self, link: u64) -> Spans {
        let others = self.working().filter(|(id, source)| *id != link && !source.is_holder);
        others.flat_map(|(_, source)| &source.spoken & &source.synced).collect()
    }

    /// What peers must hear of at once when it changes.
    pub fn outline(&self) -> impl PartialEq + use<> {
        let strays = Spans::from_iter(self.sources.values().flat_map(|source| source.stray.clone()));
        let doubts = self.lateness.values().chain(self.working().flat_map(|(_, source)| source.doubts.by_hops()));
        (outline(&self.in_reach), strays, joined(doubts), self.unheard_merged.clone())
    }

    /// When a link that offers something will have been silent for too long.
    pub fn next_silence(&self, config: &Config) -> Option<Duration> {
        let offering = self.sources.values().filter(|source| !source.is_down && !is_empty(&source.offer));
        offering.map(|source| source.heard_at + config.silence).min()
    }

    /// The writes that a read of this mode must show.
    pub fn goal(&self, mode: Mode) -> &Knowledge {
        if mode == Mode::Strict { &self.in_reach } else { &self.due }
    }

    pub fn is_unheard(&self, mode: Mode, span: &Span) -> bool {
        if mode == Mode::Strict { &self.unheard_strict } else { &self.unheard_merged }.overlaps(span)
    }

    /// The sources that a link's peer hears of through this cell. Homes hear of each other without a field cell between them.
    pub fn behind(&self, link: Option<u64>) -> impl Iterator<Item = (u64, &Source)> {
        let is_uplink = link.and_then(|link| self.sources.get(&link)).is_some_and(|source| source.is_uplink);
        let sources = self.sources.iter().map(|(id, source)| (*id, source));
        sources.filter(move |(id, source)| Some(*id) != link && !(is_uplink && source.is_uplink))
    }

    /// What is in reach in the span, for this cell or through it for a link's peer.
    pub fn within(&self, span: &Span, link: Option<u64>) -> Vector {
        self.behind(link).fold(Vector::default(), |all, (_, source)| all.join(&most(&source.writes, span)))
    }

    /// Whether the link's peer has spoken for all that the link syncs.
    pub fn has_heard(&self, link: u64) -> bool {
        self.sources
            .get(&link)
            .is_some_and(|source| !source.is_down && without(&source.synced, &source.spoken).is_empty())
    }

    /// Whether the replica has all that is in reach over the link.
    pub fn has_brought_all(&self, link: u64, known: &Knowledge) -> bool {
        self.sources.get(&link).is_none_or(|source| known.covers_all(&source.offer))
    }

    /// Whether time alone changes nothing.
    pub fn is_idle(&self) -> bool {
        let has_heard_all = self.unheard_strict.is_empty();
        has_heard_all && !self.timeline.has_lost_writes() && self.sources.values().all(Source::is_idle)
    }
}
