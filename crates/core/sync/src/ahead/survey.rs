//! A survey finds the keys in a pending span that really are pending, a page at a time and without their values.
//!
//! The peer marks each key that has a version which the asker has not seen, and those that its own peers have pending.
//! It cannot name what it has removed. So it adds a sketch of its other keys, from which the asker works that out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Border, Position, Span, Spans, Vector, overlap, probe};
use cellmesh_replica::Refusal;
use serde::{Deserialize, Serialize};

use super::announce::whole_positions;
use super::mark::{Mark, PackedMarks};
use super::tally::{self, UNITS_MAX};
use super::{Neighbor, ReadAhead};
use crate::Path;
use crate::sketch::{self, Evidence, Need, Summary, Symbol};
use crate::spans::without;
use crate::wire::Malformed;

/// The most pages under way on one link. Each has a slot, which names it in signals.
const SLOTS: u8 = 8;

/// Surveys take at most this part of a link.
const LINK_DIVISOR: u64 = 10;

/// A new link shows far less than its rate, and a page that was paid for at that would stop surveys for minutes.
const LINK_BYTES_PER_SECOND_MIN: u64 = 50_000;

/// Fetches wait behind a page, so its marks take at most this long on the link.
const PAGE_TIME: Duration = Duration::from_millis(40);
const PAGE_MARKS_MIN: usize = 2048;
const MARK_WIRE_BYTES: usize = 3;

/// The symbols that come with a page. They spare a round trip where there are few removals.
const FIRST_SYMBOLS: usize = 32;

/// What a link has not spent on surveys for this long, it may spend at once.
const BURST: Duration = Duration::from_secs(1);

/// How long an asker waits after a refusal.
const REST: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Signal {
    /// Survey the start of this span, of which I know this much.
    Ask(Span, Vector),
    Page(Page),
    Need(Need),
    Evidence(Evidence),
    /// I cannot survey it now.
    Refused,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Page {
    end: Border,
    /// What I know there.
    upto: Vector,
    marks: PackedMarks,
    /// Sums up the keys that have no mark.
    summary: Summary,
}

/// The side of a link that asks.
#[derive(Default)]
pub(super) struct Inquirer {
    inquiries: BTreeMap<u8, (Span, Option<Comparison>)>,
    rests_until: Duration,
    /// Whether a page has ended before its span.
    has_long_spans: bool,
}

/// This cell's side of a page.
struct Comparison {
    /// The digest of each key with versions that the peer has seen, and its mark.
    digests: Vec<u64>,
    marks: Vec<Mark>,
    /// The keys that are pending whatever the sketch says.
    doubted: BTreeSet<Mark>,
    tallies: Vec<i8>,
    symbols: Vec<Symbol>,
}

impl Inquirer {
    /// Asks for the pages around the places where reads found no filter.
    pub fn ask(&mut self, link: u64, ahead: &ReadAhead, now: Duration) -> Vec<(u8, Signal)> {
        let mut table = ahead.table.lock();
        let is_able = now >= self.rests_until && self.inquiries.len() < SLOTS.into() && table.has_room_for_marks();
        let Some(source) = table.sources.get_mut(&link).filter(|source| is_able && !source.misses.is_empty()) else {
            return Vec::new();
        };
        let mut taken: Spans = source.filter.opened().clone();
        source.misses.retain(|position, _| !taken.contains(&Border::before(*position)));
        taken.extend(self.inquiries.values().map(|(span, _)| span.clone()));
        let (mut open, misses) =
            (without(&source.pending_spans(), &taken), Vec::from_iter(source.misses.keys().copied()));
        drop(table);
        let (mut signals, mut slots) =
            (Vec::new(), Vec::from_iter((0..SLOTS).filter(|slot| !self.inquiries.contains_key(slot))));
        let misses = Vec::from_iter(misses.into_iter().map(Border::before));
        for miss in &misses {
            let Some(gap) = open.get(miss).filter(|_| !slots.is_empty()) else { continue };
            let stretches = tally::stretches(&ahead.replica.published().knowledge, gap);
            let Some((mut span, base)) = stretches.into_iter().find(|(span, _)| span.contains(miss)) else { continue };
            // Pages of one span follow each other by a round trip, so a long one is shared among the slots.
            let later = Vec::from_iter(misses.iter().filter(|other| *other > miss && span.contains(other)));
            if self.has_long_spans
                && let Some(cut) = later.get(later.len() / slots.len())
            {
                span.end = (*cut).clone();
            }
            open.remove(span.clone());
            signals.extend(slots.pop().map(|slot| (slot, Signal::Ask(span.clone(), base))));
            self.inquiries.extend(signals.last().map(|(slot, _)| (*slot, (span, None))));
        }
        signals
    }

    /// Takes an answer, and returns the next signal for its slot.
    pub fn handle(
        &mut self,
        link: u64,
        (slot, signal): (u8, Signal),
        ahead: &ReadAhead,
        now: Duration,
    ) -> Result<Option<Signal>, Malformed> {
        let (span, comparison) =
            self.inquiries.remove(&slot).ok_or(Malformed("a survey was answered but never asked"))?;
        let (span, mut comparison, evidence) = match (signal, comparison) {
            (Signal::Page(page), None) if span.start < page.end && page.end <= span.end => {
                self.has_long_spans |= page.end < span.end;
                let Some(compared) = Comparison::start(link, span, page, ahead) else { return Ok(None) };
                compared
            }
            (Signal::Evidence(evidence), Some(comparison)) => (span, comparison, evidence),
            (Signal::Refused, _) => {
                self.rests_until = now + REST;
                return Ok(None);
            }
            _ => return Err(Malformed("a survey was answered out of turn")),
        };
        match comparison.find_removals(evidence) {
            Ok(marks) => {
                probe!("sync: a survey made a filter");
                if let Some(source) = ahead.table.lock().sources.get_mut(&link) {
                    source.filter.close(span, marks.into_iter());
                }
                Ok(None)
            }
            Err(need) => {
                self.inquiries.insert(slot, (span, Some(comparison)));
                Ok(Some(Signal::Need(need)))
            }
        }
    }
}

impl Comparison {
    /// Opens the page in the filter, and reads this cell's side of it. Returns the span that was read too.
    fn start(link: u64, asked: Span, page: Page, ahead: &ReadAhead) -> Option<(Span, Self, Evidence)> {
        let (span, marked) = (asked.start..page.end, page.marks.unpack());
        // It must have this cell's latest writes, since the peer may have seen and removed them.
        let snapshot = ahead.replica.snapshot(&span).ok()?;
        let (mut digests, mut marks) = (Vec::new(), Vec::new());
        let mut doubted = tally::exceptions(snapshot.knowledge(), &span);
        let walked = tally::walk(&snapshot, &span, &page.upto, 8 * UNITS_MAX, |tally| {
            if tally.is_unread {
                doubted.insert(tally.mark);
            } else if tally.covered != 0 && !marked.contains(&tally.mark) {
                digests.push(tally.covered);
                marks.push(tally.mark);
            }
            true
        });
        let (span, mut table) = (span.start..walked.ok()?, ahead.table.lock());
        let source = table.sources.get_mut(&link)?;
        for pending in Vec::from_iter(source.unsurveyed(&span)) {
            source.filter.open(pending, &page.upto, &marked);
        }
        let Summary { tallies, evidence } = page.summary;
        Some((span, Self { digests, marks, doubted, tallies, symbols: Vec::new() }, evidence))
    }

    /// The marks of the keys that the peer does not have as this cell does, or else what is needed to tell.
    fn find_removals(&mut self, evidence: Evidence) -> Result<BTreeSet<Mark>, Need> {
        let (digests, is_difference): (BTreeSet<u64>, _) = match evidence {
            _ if self.digests.is_empty() => (BTreeSet::new(), true),
            Evidence::List(list) => (list.into_iter().map(u64::from_le_bytes).collect(), false),
            Evidence::Symbols(more) => {
                self.symbols.extend(more);
                (sketch::difference(&self.digests, &self.symbols, &self.tallies)?.into_iter().collect(), true)
            }
        };
        let differing = self.digests.iter().zip(&self.marks).filter(|(it, _)| digests.contains(it) == is_difference);
        Ok(differing.map(|(_, mark)| *mark).chain(std::mem::take(&mut self.doubted)).collect())
    }
}

/// The side of a link that answers.
#[derive(Default)]
pub(super) struct Surveyor {
    /// By slot: the span, what the peer knows of it, and when it asked.
    questions: BTreeMap<u8, (Span, Vector, Duration)>,
    /// The digests of each slot's last page.
    digests: BTreeMap<u8, Vec<u64>>,
    /// When the signals so far will have had their share of the link.
    paid_at: Duration,
}

impl Surveyor {
    pub fn is_idle(&self) -> bool {
        self.questions.is_empty()
    }

    pub fn handle_ask(&mut self, slot: u8, span: &Span, base: Vector, now: Duration) -> Result<(), Malformed> {
        if slot >= SLOTS || span.is_empty() {
            return Err(Malformed("a survey has no slot or no span"));
        }
        self.questions.insert(slot, (whole_positions(span), base, now));
        Ok(())
    }

    pub fn handle_need(&mut self, slot: u8, need: &Need, path: Path, now: Duration) -> Signal {
        let Some(digests) = self.digests.get(&slot) else { return Signal::Refused };
        self.pay(Signal::Evidence(Evidence::of(digests, need)), path, now)
    }

    pub fn forget_pages(&mut self) {
        self.digests.clear();
    }

    /// Answers at most one question, so that fetches wait little. `pending` is what was announced to this peer.
    pub fn answer(
        &mut self,
        neighbor @ &Neighbor { path, .. }: &Neighbor,
        pending: &Spans,
        ahead: &ReadAhead,
        now: Duration,
    ) -> Option<(u8, Signal)> {
        let (slot, span) = self.questions.iter().find_map(|(slot, (span, _, asked_at))| {
            let shared = pending.get(&span.start).filter(|_| now < *asked_at + ahead.config.wait_max);
            let Some(shared) = shared else { return Some((*slot, None)) };
            let span = span.start.clone()..shared.end.clone().min(span.end.clone());
            Some((*slot, Some(surveyed_start(neighbor, span, ahead, now).filter(|_| now >= self.paid_at)?)))
        })?;
        let (_, base, _) = self.questions.remove(&slot)?;
        let page_marks = (path.bytes_per_second as f64 * PAGE_TIME.as_secs_f64()) as usize / MARK_WIRE_BYTES;
        let page = span.and_then(|span| page(neighbor, &span, &base, page_marks.max(PAGE_MARKS_MIN), ahead).ok());
        let Some((page, digests)) = page else { return Some((slot, Signal::Refused)) };
        self.digests.insert(slot, digests);
        Some((slot, self.pay(Signal::Page(page), path, now)))
    }

    fn pay(&mut self, signal: Signal, path: Path, now: Duration) -> Signal {
        let bytes = crate::wire::encode(&signal).len() as u64;
        let milliseconds = 1000 * bytes * LINK_DIVISOR / path.bytes_per_second.max(LINK_BYTES_PER_SECOND_MIN);
        self.paid_at = self.paid_at.max(now.saturating_sub(BURST)) + Duration::from_millis(milliseconds);
        signal
    }
}

/// As much of the span's start as the other peers' filters cover. Their own surveys are started for what follows.
fn surveyed_start(neighbor: &Neighbor, span: Span, ahead: &ReadAhead, now: Duration) -> Option<Span> {
    let (mut table, mut end) = (ahead.table.lock(), span.end.clone());
    for (_, source) in table.sources.iter_mut().filter(|(other, it)| neighbor.hears_of(**other, it.is_uplink)) {
        let Some(unsurveyed) = source.unsurveyed(&span).next() else { continue };
        source.note_miss(unsurveyed.start.position().unwrap_or(Position(u64::MAX)), now);
        end = end.min(unsurveyed.start);
    }
    // Nothing is known of a backlog that is between two homes.
    let awaited = table.handovers.waits_for(Some(neighbor.link)).filter_map(|wait| overlap(&wait.span, &span));
    end = awaited.fold(end, |end, awaited| end.min(awaited.start));
    Some(span.start..end).filter(|span| !span.is_empty())
}

/// A page from the start of the span, with the digests that it sums up.
fn page(
    neighbor: &Neighbor,
    span: &Span,
    base: &Vector,
    marks_max: usize,
    ahead: &ReadAhead,
) -> Result<(Page, Vec<u64>), Refusal> {
    ahead.replica.health()?;
    let snapshot = ahead.replica.snapshot(span)?;
    let (mut span, upto) = tally::stretches(snapshot.knowledge(), span).swap_remove(0);
    let mut heard = BTreeSet::new();
    for (_, source) in ahead.table.lock().sources.iter().filter(|(other, it)| neighbor.hears_of(**other, it.is_uplink))
    {
        heard.extend(source.filter.marks_in(&span).take(marks_max + 1));
    }
    if let Some(last) = heard.iter().nth(marks_max) {
        span.end = span.end.min(last.span().end);
    }
    let (mut marks, mut others) = (BTreeSet::new(), Vec::new());
    span.end = tally::walk(&snapshot, &span, base, UNITS_MAX, |tally| {
        if tally.has_others || tally.is_unread {
            marks.insert(tally.mark);
        } else {
            others.push((tally.mark, tally.covered));
        }
        marks.len() < marks_max
    })?;
    marks.extend(heard.into_iter().take_while(|mark| mark.span().start < span.end));
    marks.extend(tally::exceptions(snapshot.knowledge(), &span));
    let digests = Vec::from_iter(others.iter().filter(|(mark, _)| !marks.contains(mark)).map(|(_, digest)| *digest));
    let (marks, summary) = (PackedMarks::of(&marks), Summary::of(&digests, FIRST_SYMBOLS));
    Ok((Page { end: span.end, upto, marks, summary }, digests))
}
