//! All that a cell has heard: the writes in reach, those that are due, and where it has still to hear.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector, without};
use cellmesh_replica::Replica;

use super::blanks::Blanks;
use super::severed::Severed;
use super::source::Source;
use super::timeline::Timeline;
use super::{Doubt, Holdings, doubt, doubted, marked, unsettled};
use crate::knowledge::outline;
use crate::{Config, Mode, Neighbor};

#[derive(Default)]
pub(crate) struct Reach {
    pub config: Config,
    /// By link. One outlasts its link, since its list stays true.
    pub sources: BTreeMap<u64, Source>,
    pub timeline: Timeline,
    /// What the replica lacked of the writes in reach.
    pub in_reach: Knowledge,
    pub holdings: Holdings,
    /// Where a backlog was overdue before the start. Its link counts as long as one that has ended.
    pub recalled: Spans,
    blanks: Blanks,
    /// Where `MERGED` reads were in doubt because of a link that has since gone, and until when that counts.
    left_in_doubt: (Spans, Duration),
    /// The spans of this cell's failing links, and until when they count. Other links take them up only once those have ended.
    failing: (Spans, Duration),
    severed: Severed,
    /// The doubts that those raise.
    severed_doubts: Knowledge,
    /// Where a read of each mode cannot tell what it must show, until a peer has spoken.
    unheard_merged: Spans,
    unheard_strict: Spans,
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
    /// The links that have come up since then.
    pub new_links: Vec<u64>,
    /// When an announcement or a ping is late. From then on this may be out of date for a `STRICT` read.
    pub strict_until: Option<Duration>,
}

impl Reach {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// Works out what follows from all that was heard.
    pub fn update(&mut self, neighbors: &[Neighbor], replica: &Replica, now: Duration) -> Watch {
        let (config, known, accepted) = (self.config, &*replica.published().knowledge, &replica.accepted());
        // Neither a long pause of this cell's own nor its disk's trouble is held against its peers.
        if now >= self.updated_at + config.patience() || replica.health().is_err() {
            self.sources.values_mut().for_each(|source| source.withholds_since = None);
        }
        // Nor is the time that a link of its own takes to fail, in which it expects the word of every linked replica.
        if !self.failing.0.is_empty() {
            let starts = self.sources.values_mut().filter_map(|source| source.withholds_since.as_mut());
            starts.for_each(|since| *since += now.saturating_sub(self.updated_at));
        }
        if now > std::mem::replace(&mut self.updated_at, now) + 2 * config.tick() {
            self.listening_since = now;
        }
        let links = BTreeMap::from_iter(neighbors.iter().map(|neighbor| (neighbor.id, neighbor)));
        if now >= self.left_in_doubt.1 {
            self.left_in_doubt.0.clear();
        }
        let blanks = self.blanks.follow(accepted, &doubted(&self.doubts(), Doubt::Strict), &config, now);
        for (id, source) in &mut self.sources {
            source.date_the_forgotten(&blanks, &mut self.timeline);
            let (was_working, had_ended) = (source.is_working(), source.has_ended);
            source.follow(links.get(id).copied(), accepted, self.listening_since, now);
            if source.is_failing(now) || (source.has_ended && !had_ended) {
                self.severed.note(source, &config, now);
            }
            if was_working && !source.is_working() {
                let left = doubted(&Knowledge::joined(source.all_doubts()), Doubt::Merged);
                if !left.is_empty() {
                    self.left_in_doubt = (&self.left_in_doubt.0 | &left, now + config.gap());
                }
            }
        }
        let failing = self.sources.values().filter(|source| source.is_failing(now));
        let failing = Spans::from_iter(failing.flat_map(|source| source.synced.clone()));
        let ended = self.sources.values().filter(|source| source.has_ended).flat_map(|source| source.synced.clone());
        let lingering = if now < self.failing.1 { &self.failing.0 & &ended.collect() } else { Spans::new() };
        self.failing = (&failing | &lingering, if failing.is_empty() { self.failing.1 } else { now + config.lag() });
        let unsettled = &(&self.failing.0 | &marked(&self.doubts(), &unsettled())) & accepted;
        let placed = without(&self.sources.values().flat_map(|source| source.placed(now)).collect(), &unsettled);
        let is_unsettled = !unsettled.is_empty();
        let leaving = self.sources.values().filter(|source| !source.is_working()).map(|source| &source.writes);
        let leaving = Knowledge::joined(leaving).meet(&self.timeline.due).lacked_by(known).spans();
        let lost = &(&self.timeline.lost_due_spans(known) | &leaving) | &self.left_in_doubt.0;
        self.settle_inventories(known);
        for source in self.sources.values_mut() {
            source.expect(accepted, &placed, is_unsettled, now);
            source.judge_lateness([&lost, &unsettled], now);
        }
        let hears = self.sources.values().filter(|source| source.is_sound_in_core(now));
        let hears = hears.map(|source| (source.peer, source.has_spoken())).collect();
        // A full buffer goes on bringing the bytes of a home that is gone, so the other homes must not count on that one.
        let timely = self.sources.values().filter(|source| !source.is_late_home(now));
        let timely = &Spans::from_iter(timely.flat_map(|source| source.placed(now))) & &placed;
        self.holdings = Holdings::new(accepted, &timely, is_unsettled || timely != placed, hears);
        self.judge_severed(accepted, &lost, now);
        let mut kept = self.find_unheard(accepted, now);
        let is_stuck = |it: &&Source| !it.is_holder && it.word_at().is_some_and(|at| now >= at + config.patience());
        kept.extend(self.working(None).filter(is_stuck).flat_map(|source| source.spoken.clone()));
        let awaits = |source: &&Source| !source.is_holder || source.is_slow(now);
        kept.extend(self.working(None).filter(awaits).flat_map(|source| source.unspoken.clone()));
        kept.extend(self.working(None).flat_map(Source::unsure));
        self.sources.values_mut().for_each(|source| source.unpark(&kept, now));
        self.sources.retain(|_, source| !source.is_spent(now));

        let in_reach = Knowledge::joined(self.sources.values().map(|source| &source.writes)).lacked_by(known);
        self.timeline.advance(&self.in_reach, &in_reach, known, config.gap(), now);
        self.in_reach = in_reach;
        self.await_recalled(accepted, now);
        let announced_at = self.working(None).filter_map(|source| source.announced_at);
        let announced_by = announced_at.map(|at| at + config.strict - config.lag());
        let pinged_by = self.sources.values().filter(|it| it.is_core && !it.has_ended).map(|source| source.pinged_by);
        Watch {
            behind: &(&self.in_reach.spans() | &self.unheard_strict) | &self.unheard_merged,
            heard: self.heard.clone(),
            unexamined: Spans::new(),
            new_links: Vec::new(),
            strict_until: announced_by.chain(pinged_by).filter(|at| *at > now).min(),
        }
    }

    /// `MERGED` reads wait only where writes that were or may have been due are `lost`.
    fn judge_severed(&mut self, accepted: &Spans, lost: &Spans, now: Duration) {
        let spans = &self.severed.follow(&self.sources, &self.config, now) & accepted;
        self.severed_doubts = Knowledge::default();
        for (spans, level) in [(&spans & lost, Doubt::Merged), (spans, Doubt::Strict)] {
            spans.iter().for_each(|span| self.severed_doubts.raise(span, &doubt(level)));
        }
    }

    /// That backlog's link may be back at another cell, whose word of it has yet to come.
    fn await_recalled(&mut self, accepted: &Spans, now: Duration) {
        let is_open = now < self.config.silence;
        self.recalled = if is_open { without(&self.recalled, &self.in_reach.spans()) } else { Spans::new() };
        if self.working(None).next().is_some() {
            let spans = &self.recalled & accepted;
            self.unheard_merged.extend(spans.clone());
            self.unheard_strict.extend(spans);
        }
    }

    /// Where the replica lacks writes that are due.
    pub fn overdue(&self, known: &Knowledge) -> Spans {
        self.in_reach.meet(&self.timeline.due).lacked_by(known).spans()
    }

    fn settle_inventories(&mut self, known: &Knowledge) {
        if self.working(None).any(|source| source.owed.is_open()) {
            let offered = Knowledge::joined(self.working(None).map(|source| &source.offer));
            for source in self.sources.values_mut() {
                [known, &offered].into_iter().for_each(|heard| source.owed.settle(heard));
            }
        }
    }

    /// Those of the sources [behind](Self::behind) a link whose own links work.
    pub(super) fn working(&self, link: Option<u64>) -> impl Iterator<Item = &Source> {
        self.behind(link).map(|(_, source)| source).filter(|source| source.is_working())
    }

    /// The doubts that a link's peer is to hear of as this cell's own.
    pub(super) fn own_doubts(&self, link: u64, now: Duration) -> Knowledge {
        let mut doubts = Knowledge::joined(self.working(Some(link)).map(|source| &source.lateness));
        doubts.join(&self.severed_doubts);
        // A link may carry bytes one way only.
        let own = self.sources.get(&link).filter(|source| source.is_faltering(now)).map(|source| &source.synced);
        own.into_iter()
            .chain([&self.failing.0])
            .flat_map(Spans::iter)
            .for_each(|span| doubts.raise(span, &unsettled()));
        doubts
    }

    fn doubts(&self) -> Knowledge {
        Knowledge::joined(self.working(None).flat_map(Source::all_doubts).chain([&self.severed_doubts]))
    }

    /// Returns all the spans that are in doubt for `MERGED` reads, also those that this cell only passes on.
    fn find_unheard(&mut self, accepted: &Spans, now: Duration) -> Spans {
        let towards_core = || self.working(None).filter(|source| !source.is_holder);
        let by_homes = Spans::from_iter(towards_core().flat_map(|source| source.spoken.clone()));
        // The first to speak may be as new here as this cell is.
        let unspoken = Spans::from_iter(towards_core().flat_map(|source| &source.unspoken | &source.unsure()));
        // What was heard before a blackout or a long silence no longer counts, on whichever link the span is next.
        let outdated = towards_core().filter(|source| now < source.grace_until || source.is_slow(now));
        let heard = without(&self.heard, &outdated.flat_map(|source| source.unspoken.clone()).collect());
        self.heard = &(&heard | &without(&by_homes, &unspoken)) & accepted;
        for source in self.sources.values_mut() {
            // A span that is new to this cell may have a backlog that is due elsewhere.
            let is_awaited = (!source.is_holder || source.follows_start) && now >= source.grace_until;
            source.awaited = if is_awaited { without(&source.unspoken, &self.heard) } else { Spans::new() };
        }
        let forgotten = self.await_first_words(accepted, now);
        let (doubts, has_lost_writes) =
            (self.doubts(), self.timeline.has_lost_writes() || !self.left_in_doubt.0.is_empty());
        // Nothing beyond a young link is due here, however late it is there.
        let counts = |source: &&Source| now >= source.young_until || has_lost_writes;
        let told = self.working(None).filter(counts).flat_map(|source| source.doubts.by_hops());
        let own = self.working(None).map(|source| &source.lateness).chain([&self.severed_doubts]);
        let due = Knowledge::joined(told.chain(own));
        let (mut merged, mut strict) = (doubted(&due, Doubt::Merged), doubted(&doubts, Doubt::Strict));
        merged.extend(forgotten);
        for source @ Source { expected, awaited, unspoken, follows_start, grace_until, .. } in self.working(None) {
            merged.extend(awaited.clone());
            if now >= source.young_until.max(*grace_until) {
                merged.extend(without(&source.unsure(), &self.heard));
            }
            if *follows_start && now >= *grace_until {
                merged.extend(without(&expected.spans, &self.heard));
            }
            strict.extend(unspoken | &expected.spans);
        }
        (self.unheard_merged, self.unheard_strict) = (&merged & accepted, &strict & accepted);
        &merged | &doubted(&doubts, Doubt::Merged)
    }

    /// Homes that have all just started cannot tell anybody of a field cell's old backlog. Returns the spans that wait for
    /// that cell's own first word, here or at another replica, and raises a doubt of the former.
    fn await_first_words(&mut self, accepted: &Spans, now: Duration) -> Spans {
        let remembering = self.working(None).filter(|source| source.is_core && !source.has_forgotten);
        let forgotten = without(accepted, &remembering.flat_map(|source| source.spoken.clone()).collect());
        let (has_uplink, mut all) = (self.working(None).any(|source| source.is_uplink), Spans::new());
        for source in self.sources.values_mut().filter(|source| source.is_working() && source.follows_start) {
            if !(source.grace_until..source.linked_at + self.config.patience()).contains(&now) {
                continue;
            }
            // Neighbours may form a cycle, in which doubts go round. So one raises none unless it is known to have old writes.
            if source.is_holder || (!source.is_core && has_uplink && source.owed.is_known()) {
                let spans = &(&(&source.unspoken | &source.expected.spans) & &forgotten) & &source.owed.old_spans();
                spans.iter().for_each(|span| source.lateness.raise(span, &doubt(Doubt::Unheard)));
                all.extend(spans);
            }
            if source.is_core || source.is_holder {
                all.extend(&source.unsure() & &forgotten);
            }
        }
        all
    }

    /// What peers must hear of at once when it changes.
    pub fn outline(&self) -> impl PartialEq + use<> {
        let strays = Spans::from_iter(self.sources.values().flat_map(|source| source.stray.clone()));
        (outline(&self.in_reach), strays, self.doubts(), self.unheard_merged.clone(), self.failing.0.clone())
    }

    /// When a link that offers something will have been silent for too long, or reads have waited for long enough.
    pub fn next_deadline(&self) -> Option<Duration> {
        let offering = self.sources.values().filter(|source| !source.is_down && !source.offer.is_empty());
        let placed = self.working(None).filter_map(|source| source.expected.next_placed());
        offering.map(|source| source.heard_at + self.config.silence).chain(placed).min()
    }

    /// When other core cells must be told that one has missed its ping, unless it has come by then.
    pub fn next_missed_ping(&self, now: Duration) -> Option<Duration> {
        let sound = self.sources.values().filter(|source| source.is_sound_in_core(now));
        sound.map(|source| source.pinged_by).min().filter(|at| *at < now + self.config.gap())
    }

    /// The writes in the span that a read of this mode must show now.
    pub fn goal(&self, mode: Mode, span: &Span, now: Duration) -> Vector {
        let in_reach = self.in_reach.most(span);
        if mode == Mode::Strict { in_reach } else { in_reach.meet(&self.timeline.due_at(span, now)) }
    }

    pub fn is_unheard(&self, mode: Mode, span: &Span) -> bool {
        if mode == Mode::Strict { &self.unheard_strict } else { &self.unheard_merged }.overlaps(span)
    }

    /// The sources that a link's peer hears of through this cell. Homes hear of each other without a field cell between them,
    /// unless they are so far apart that it syncs a span with both.
    pub fn behind(&self, link: Option<u64>) -> impl Iterator<Item = (u64, &Source)> {
        let uplink = link.and_then(|link| self.sources.get(&link)).filter(|source| source.is_uplink);
        let is_passed_on = move |source: &Source| {
            let is_bridged =
                |to: &Source| !source.has_ended && source.synced.iter().any(|span| to.synced.overlaps(span));
            !source.is_uplink || uplink.is_none_or(is_bridged)
        };
        let sources = self.sources.iter().map(|(id, source)| (*id, source));
        sources.filter(move |(id, source)| Some(*id) != link && is_passed_on(source))
    }

    /// What is in reach in the span, for this cell or through it for a link's peer.
    pub fn within(&self, span: &Span, link: Option<u64>) -> Vector {
        self.behind(link).fold(Vector::default(), |all, (_, source)| all.join(&source.writes.most(span)))
    }

    /// Whether the cell is in the field, and has its homes' word for all that it holds.
    pub fn is_placed(&self) -> bool {
        self.holdings.are_placed() && self.working(None).any(|source| source.is_uplink)
    }

    /// Whether it has a peer's word, waits for no other, and has heard of no backlog.
    pub fn is_clear(&self) -> bool {
        let has_heard = self.working(None).next().is_some() && self.unheard_strict.is_empty();
        has_heard && self.in_reach.is_empty() && !self.timeline.has_lost_writes()
    }

    /// Whether time alone changes nothing.
    pub fn is_idle(&self) -> bool {
        let has_heard_all = self.unheard_strict.is_empty() && self.failing.0.is_empty() && self.severed.is_empty();
        has_heard_all && !self.timeline.has_lost_writes() && self.sources.values().all(Source::is_idle)
    }
}
