//! The newest report of each doubt, by the cell that raised it.
//!
//! A cell numbers what it says of its own links, and a higher number replaces a lower one wherever they meet. A cell passes on
//! only the newest, never back where it came from, and takes no number twice. So no doubt goes round a cycle, none is copied,
//! and none outlives its cause: the report that ends it ends it on every way. That report travels with the goals, so a cell that
//! has it has also heard of what the late word named.
//!
//! If the way to a doubt's cell breaks, no newer report may ever come. The doubt is then *lost*. What was behind it may be back
//! after a short gap, behind another late word. So it counts wherever a word is from before the end of that gap, and is then spent.
//! Only open doubts keep a lost one, so trouble that goes on keeps none for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Border, Span, Spans, overlap, without};
use rangemap::RangeMap;

use super::doubts::{Doubts, Kind};
use super::words::Expiries;
pub(super) use crate::wire::Report;
use crate::wire::{Doubt, State, Subject, Topic};
use crate::{Config, ExpiredWord};

impl Doubt {
    fn expires_at(&self) -> Duration {
        self.expiry.max(self.young_until)
    }

    fn counts(&self) -> bool {
        matches!(self.state, State::Open | State::Lost(..))
    }
}

impl Report {
    /// As this cell has it from a peer that speaks for these spans. `own_time` turns the peer's times into this cell's.
    pub fn heard(
        self,
        (spoken, young_until): (&Spans, Duration),
        own_time: impl Fn(Duration, Duration) -> Duration,
        config: &Config,
    ) -> Vec<Self> {
        let Self { subject, span, doubt } = self;
        let state = match doubt.state {
            State::Lost(until, peer) => State::Lost(own_time(until, config.gap()), peer),
            other => other,
        };
        let [expiry, told_young_until] = [doubt.expiry, doubt.young_until].map(|at| own_time(at, config.word_life()));
        let doubt = Doubt { state, expiry, young_until: told_young_until.max(young_until), ..doubt };
        let pieces = (!span.is_empty()).then(|| parts(&span, spoken)).into_iter().flatten();
        pieces.map(|span| Self { subject, span, doubt }).collect()
    }

    pub fn is_open(&self) -> bool {
        self.doubt.state == State::Open
    }

    /// What the open ones among these amount to.
    pub(super) fn worst(all: &[Self]) -> Doubts {
        let mut worst = Doubts::default();
        for Self { subject, span, doubt } in all.iter().filter(|report| report.is_open()) {
            if let Topic::Links(kind) = subject.topic {
                worst.raise_each(kind, [(span.clone(), doubt.expires_at())]);
            }
        }
        worst
    }
}

/// The link by which a cell has a doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Via {
    pub link: u64,
    pub peer: u64,
    pub is_uplink: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    doubt: Doubt,
    via: Via,
    /// This cell's own number when the entry last changed.
    changed: u64,
}

/// What a peer has been told: up to which of this cell's numbers, for which spans, and which doubts of the cell's own.
#[derive(Default)]
pub(super) struct Told {
    number: u64,
    spans: Spans,
    own: Doubts,
}

/// The missing words behind which what was lost may be back: all, and those of the cell's own links.
pub(super) struct Hiding {
    pub anywhere: Expiries,
    pub near: Expiries,
}

impl Hiding {
    /// The core keeps its own account of a home. So only a field cell's own links can hide the word that one owed to that cell.
    fn of(&self, is_own: bool, via: Via) -> &Expiries {
        if is_own && via.is_uplink { &self.near } else { &self.anywhere }
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    config: Config,
    run: u64,
    /// That of this cell's next reports. It goes in twos, since whoever hears a peer again ends its owed word with the next.
    number: u64,
    entries: BTreeMap<Subject, RangeMap<Border, Entry>>,
    /// The open doubts that each link last told of, the newest or not.
    heard: BTreeMap<u64, Vec<(Subject, Span)>>,
    /// Where this cell has raised a doubt of each kind, and when its end may be forgotten.
    raised: [RangeMap<Border, Duration>; Kind::ALL.len()],
}

impl Ledger {
    pub fn new(run: u64, config: Config) -> Self {
        Self { config, run, ..Self::default() }
    }

    /// Takes in a link's reports. What it no longer tells of is lost, with a gap that ends `until` then.
    pub fn hear(&mut self, via: Via, reports: &[Report], until: Duration, now: Duration) {
        reports.iter().for_each(|report| self.take(via, report));
        let open = reports.iter().filter(|report| report.is_open());
        let open = Vec::from_iter(open.map(|report| (report.subject, report.span.clone())));
        if let Some(before) = self.heard.remove(&via.link).filter(|before| *before != open) {
            let mut kept = BTreeMap::<Subject, Spans>::new();
            open.iter().for_each(|(subject, span)| kept.entry(*subject).or_default().insert(span.clone()));
            for (subject, span) in before {
                kept.entry(subject).or_default().gaps(&span).for_each(|gap| self.lose(subject, &gap, via, until, now));
            }
        }
        self.heard.extend((!open.is_empty()).then_some((via.link, open)));
    }

    fn take(&mut self, via: Via, &Report { subject, ref span, doubt }: &Report) {
        if subject.run == self.run && matches!(subject.topic, Topic::Links(_)) {
            return;
        }
        let changed = self.number;
        self.change(subject, span, |known| {
            let Some(known) = known else { return Some(Entry { doubt, via, changed }) };
            // Of two ways, the one that has stood for longer counts.
            let other_way = if known.doubt.counts() { known.doubt.young_until } else { Duration::MAX };
            let young_until = doubt.young_until.min(other_way);
            let is_lost_further_on = known.via == via && known.doubt.state == State::Open && doubt.state != State::Open;
            if doubt.number > known.doubt.number || (doubt.number == known.doubt.number && is_lost_further_on) {
                return Some(Entry { doubt: Doubt { young_until, ..doubt }, via, changed });
            }
            let is_older_way = known.doubt.counts() && young_until.max(known.doubt.expiry) < other_way;
            is_older_way.then_some(Entry { doubt: Doubt { young_until, ..known.doubt }, ..known })
        });
    }

    fn lose(&mut self, subject: Subject, span: &Span, via: Via, until: Duration, now: Duration) {
        let (config, changed) = (self.config, self.number);
        self.change(subject, span, |known| {
            let doubt = known.filter(|known| known.via == via && known.doubt.state == State::Open)?.doubt;
            let is_missed = doubt.expires_at() < config.expiry_within_margin(now);
            let state = if is_missed { State::Lost(until, via.peer) } else { State::Spent };
            Some(Entry { doubt: Doubt { state, ..doubt }, via, changed })
        });
    }

    /// Notes the words that a link still owed when it stopped speaking for their spans.
    pub fn note_owed(&mut self, via: Via, mut words: Expiries, until: Duration) {
        // The link may have been bringing back what an earlier one had lost: from the same peer, or from the core as a whole.
        let spans = words.spans();
        let earlier = self.lost_words(|peer| via.is_uplink || peer == via.peer);
        words.extend(earlier.within(&spans));
        let (subject, number) = (Subject { run: self.run, topic: Topic::Owed(via.peer) }, self.next_number());
        for (span, expiry) in words.iter() {
            let doubt = Doubt { number, state: State::Lost(until, via.peer), expiry, young_until: Duration::ZERO };
            self.entries.entry(subject).or_default().insert(span, Entry { doubt, via, changed: self.number });
        }
    }

    /// Ends the words that peers owed to any cell, where they now speak to this one. They tell of their own doubts there.
    ///
    /// `speaking` gives a peer's link and spans, and the expiry before which it may have forgotten what it owed.
    pub fn hear_again<'a>(&mut self, speaking: impl Fn(u64) -> Option<(Via, &'a Spans, Duration)>, now: Duration) {
        let ends = Vec::from_iter(self.iter().filter_map(|(subject, span, Entry { doubt, .. })| {
            let (Topic::Owed(peer), State::Lost(..)) = (subject.topic, doubt.state) else { return None };
            let (via, spoken, _) = speaking(peer).filter(|(.., remembers_from)| doubt.expiry >= *remembers_from)?;
            let (number, expiry) = (doubt.number.saturating_add(1), now + self.config.word_life());
            let doubt = Doubt { number, state: State::Ended, expiry, ..*doubt };
            Some((via, Vec::from_iter(parts(span, spoken).map(|span| Report { subject, span, doubt }))))
        }));
        ends.into_iter().for_each(|(via, reports)| reports.iter().for_each(|report| self.take(via, report)));
    }

    /// Spends the lost doubts that no late word can be hiding, and forgets what no other cell can still need.
    pub fn expire(&mut self, hiding: &Hiding, now: Duration) {
        let (life, gap) = (self.config.word_life(), self.config.gap());
        for (subject, entries) in &mut self.entries {
            let is_over = |doubt: &Doubt| match doubt.state {
                State::Open => false,
                State::Lost(until, _) => now >= until,
                State::Spent | State::Ended => now >= doubt.expiry + gap,
            };
            let over = entries.iter().filter(|(_, entry)| is_over(&entry.doubt));
            for (span, entry) in Vec::from_iter(over.map(|(span, entry)| (span.clone(), *entry))) {
                if let State::Lost(until, _) = entry.doubt.state {
                    let spent =
                        Entry { doubt: Doubt { state: State::Spent, expiry: now + life, ..entry.doubt }, ..entry };
                    let late = hiding.of(subject.run == self.run, entry.via);
                    entries.extend(late.before(until + life).gaps(&span).map(|span| (span, spent)));
                } else {
                    entries.remove(span);
                }
            }
        }
        self.entries.retain(|_, entries| !entries.is_empty());
        for raised in self.raised.iter_mut().filter(|raised| raised.iter().any(|(_, expiry)| now >= *expiry + gap)) {
            *raised = std::mem::take(raised).into_iter().filter(|(_, expiry)| now < *expiry + gap).collect();
        }
    }

    /// Notes this cell's own doubts, so that it can tell of their end.
    pub fn note_raised(&mut self, own: &Doubts, now: Duration) {
        own.iter().for_each(|(kind, span, _)| self.raised[kind as usize].insert(span, now + self.config.word_life()));
    }

    /// Call it after each round of announcements.
    pub fn next_number(&mut self) -> u64 {
        self.number += 2;
        self.number
    }

    /// What a link's peer is to hear next, and what it has been told then. `feeds` says which links it hears of.
    pub fn reports(
        &self,
        (peer, told): (u64, &Told),
        spans: &Spans,
        own: Doubts,
        feeds: impl Fn(Via) -> bool,
    ) -> (Vec<Report>, Told) {
        let (mut reports, new_spans) = (Vec::new(), without(spans, &told.spans));
        for (subject, span, &Entry { doubt, via, changed }) in self.iter().take_while(|_| !spans.is_empty()) {
            let untold = if doubt.state == State::Open || changed > told.number { spans } else { &new_spans };
            // A cell would never hear the end of the word that it owed itself.
            let is_of_use = doubt.state != State::Spent && subject.topic != Topic::Owed(peer);
            if is_of_use && !untold.is_empty() && untold.overlaps(span) && feeds(via) {
                reports.extend(parts(span, untold).map(|span| Report { subject, span, doubt }));
            }
        }
        for (kind, raised) in Kind::ALL.into_iter().zip(&self.raised) {
            let subject = Subject { run: self.run, topic: Topic::Links(kind) };
            let report = |state, span, expiry| {
                let doubt = Doubt { number: self.number, state, expiry, young_until: Duration::ZERO };
                Report { subject, span, doubt }
            };
            reports.extend(own.of_kind(kind).iter().map(|(span, expiry)| report(State::Open, span, expiry)));
            let (before, open) = (told.own.of_kind(kind).within(spans), own.of_kind(kind));
            let ended = before.map(|(span, _)| span).chain(new_spans.iter().cloned());
            let ended = Spans::from_iter(ended.flat_map(|span| open.gaps(&span)));
            for (span, expiry) in raised.iter().take_while(|_| !ended.is_empty()) {
                reports.extend(parts(span, &ended).map(|span| report(State::Ended, span, *expiry)));
            }
        }
        (reports, Told { number: self.number, spans: spans.clone(), own })
    }

    /// The doubts that other cells have.
    pub fn open(&self) -> Doubts {
        let mut open = Doubts::default();
        for (subject, span, Entry { doubt, .. }) in self.iter() {
            if let (Topic::Links(kind), State::Open) = (subject.topic, doubt.state) {
                open.raise_each(kind, [(span.clone(), doubt.expires_at())]);
            }
        }
        open
    }

    /// The doubts whose way has broken while another link still tells of them. Until that brings a newer number, this cell
    /// raises them itself, with no age.
    pub fn astray(&self, now: Duration) -> Doubts {
        let mut astray = Doubts::default();
        for (subject, span) in self.heard.values().flatten() {
            let (Topic::Links(kind), Some(entries)) = (subject.topic, self.entries.get(subject)) else { continue };
            let cut_off =
                entries.overlapping(span).filter(|(_, it)| matches!(it.doubt.state, State::Lost(..) | State::Spent));
            astray.raise_each(
                kind,
                cut_off.filter_map(|(it, _)| Some((overlap(it, span)?, now + self.config.word_life()))),
            );
        }
        astray
    }

    /// Each lost word with the end of its gap, and the cell beyond the break.
    fn lost(&self) -> impl Iterator<Item = (Subject, &Span, &Entry, (Duration, u64))> {
        self.iter().filter_map(|(subject, span, entry)| match (subject.topic, entry.doubt.state) {
            (Topic::Links(Kind::Late) | Topic::Owed(_), State::Lost(until, peer)) => {
                Some((subject, span, entry, (until, peer)))
            }
            _ => None,
        })
    }

    /// Those that were lost beyond some cells.
    pub fn lost_words(&self, is_one: impl Fn(u64) -> bool) -> Expiries {
        self.lost()
            .filter(|(.., (_, peer))| is_one(*peer))
            .map(|(_, span, it, _)| (span.clone(), it.doubt.expires_at()))
            .collect()
    }

    /// The lost words whose cells may be back.
    pub fn hidden_words(&self, hiding: &Hiding) -> Expiries {
        let hidden = self.lost().flat_map(|(subject, span, entry, (until, _))| {
            let late = hiding.of(subject.run == self.run, entry.via);
            late.before_within(until + self.config.word_life(), span).map(|span| (span, entry.doubt.expires_at()))
        });
        hidden.collect()
    }

    pub fn has_lost_words(&self) -> bool {
        self.lost().next().is_some()
    }

    /// Those of its words that have expired.
    pub fn expired(&self, now: Duration) -> impl Iterator<Item = ExpiredWord> {
        let words = self.iter().filter(|(it, ..)| matches!(it.topic, Topic::Links(Kind::Late) | Topic::Owed(_)));
        words
            .filter(move |(.., it)| match it.doubt.state {
                State::Open => it.doubt.expires_at() <= now,
                State::Lost(..) => it.doubt.expires_at() + self.config.lost_word_grace() <= now,
                State::Spent | State::Ended => false,
            })
            .map(move |(subject, _, entry)| {
                let age = now + self.config.word_life() - entry.doubt.expires_at();
                let (cell, is_lost) = match entry.doubt.state {
                    State::Lost(_, peer) => (peer, true),
                    _ => (entry.via.peer, false),
                };
                ExpiredWord { age, cell, is_passed_on: matches!(subject.topic, Topic::Links(_)), is_lost }
            })
    }

    /// How many cells' doubts it keeps.
    pub fn subject_count(&self) -> usize {
        self.entries.len()
    }

    fn iter(&self) -> impl Iterator<Item = (Subject, &Span, &Entry)> {
        self.entries.iter().flat_map(|(subject, entries)| entries.iter().map(|(span, entry)| (*subject, span, entry)))
    }

    /// Replaces each of a subject's entries in the span, and each gap between them, for which `new` gives one.
    fn change(&mut self, subject: Subject, span: &Span, new: impl Fn(Option<Entry>) -> Option<Entry>) {
        let entries = self.entries.entry(subject).or_default();
        let known = entries.overlapping(span).filter_map(|(piece, entry)| Some((overlap(piece, span)?, Some(*entry))));
        let pieces = known.chain(entries.gaps(span).map(|gap| (gap, None)));
        let changes = Vec::from_iter(pieces.filter_map(|(piece, known)| Some((piece, new(known)?))));
        entries.extend(changes);
    }
}

/// The parts of the span that lie in the others.
fn parts<'a>(span: &'a Span, within: &'a Spans) -> impl Iterator<Item = Span> + 'a {
    within.overlapping(span).filter_map(|other| overlap(span, other))
}
