//! What one peer has said of its backlog, and how long its answers hold.
//!
//! An answer has no expiry. It holds until the peer marks its key as written again, or renews its span.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Position, Span, Spans, Vector};
use rangemap::RangeMap;

use super::Lag;
use super::announce::{Pending, add};
use super::filter::Filter;
use crate::spans::{entries_within, without};

/// The most places that wait for a survey.
const MISSES_MAX: usize = 64;

/// No survey starts for this long after the peer wrote too much to mark, since its filter would not last.
const UNMARKED_PAUSE: Duration = Duration::from_secs(10);

/// A peer that has announced pending spans.
#[derive(Default)]
pub(super) struct Source {
    pub pending: Pending,
    pub filter: Filter,
    /// Where reads lately found no filter, and when.
    pub misses: BTreeMap<Position, Duration>,
    /// The fetches under way, oldest first. Those that have ended go when they reach the front.
    pub asked: VecDeque<(Duration, Blob)>,
    /// When its link ended.
    pub lost_at: Option<Duration>,
    /// Rises with each event that ends answers, so that it tells those before it from those after.
    serial: u64,
    renewed: RangeMap<Border, u64>,
    /// When the peer last wrote too much to mark.
    unmarked: Option<(u64, Duration)>,
}

/// One key at one peer.
#[derive(Default)]
pub(super) struct Check {
    pub link: u64,
    pub asked_at: Option<Duration>,
    pub refused_at: Option<Duration>,
    pub answer: Option<Answer>,
    /// What the peer knew of the key when it answered, beyond what this cell did.
    pub upto: Vector,
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    serial: u64,
    at: Duration,
    /// The time of the first write that it is known to lack.
    pub outdated_at: Option<Duration>,
}

impl Check {
    /// What it takes beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.upto.dots())
    }

    /// Whether no fetch is under way, and none has ended for this long.
    pub fn is_at_rest(&self, time: Duration, now: Duration) -> bool {
        let ended_at = self.answer.map(|answer| answer.at).max(self.refused_at);
        self.asked_at.is_none() && ended_at.is_none_or(|at| now >= at + time)
    }
}

impl Source {
    pub fn pending_spans(&self) -> Spans {
        self.pending.iter().map(|(span, _)| span.clone()).collect()
    }

    /// Takes an announcement. Returns the spans to renew at other peers.
    pub fn announce(&mut self, pending: Pending, renewed: &Pending) -> Pending {
        let before = self.pending_spans();
        self.pending = pending;
        let after = self.pending_spans();
        let mut anew: Pending = after.iter().flat_map(|span| entries_within(renewed, span)).collect();
        for (span, origin) in without(&after, &before).iter().flat_map(|span| entries_within(&self.pending, span)) {
            add(&mut anew, span, origin);
        }
        self.serial += 1;
        for span in without(&before, &after) {
            self.filter.forget(&span);
            self.renewed.remove(span);
        }
        for (span, _) in anew.iter() {
            self.filter.forget(span);
            self.renewed.insert(span.clone(), self.serial);
        }
        // Others may be waiting for a ship, even if it has nothing pending.
        let of_ships = renewed.iter().filter(|(_, origin)| !origin.ships.is_empty());
        of_ships.for_each(|(span, origin)| add(&mut anew, span.clone(), origin.clone()));
        anew
    }

    /// Lets a link that has begun to sync some spans speak in place of this lost one, if it has word of the same ships.
    pub fn yield_to(&mut self, pending: &Pending, renewed: &Pending) {
        for (span, lost) in Vec::from_iter(renewed.iter().flat_map(|(span, _)| entries_within(&self.pending, span))) {
            let heard = entries_within(pending, &span).into_iter().filter(|(_, it)| it.ships.is_superset(&lost.ships));
            let ended = if lost.ships.is_empty() { vec![span] } else { heard.map(|(span, _)| span).collect() };
            ended.into_iter().for_each(|span| self.pending.remove(span));
        }
    }

    /// Any key may have been written just now.
    pub fn touch_all(&mut self, now: Duration) {
        self.serial += 1;
        (self.unmarked, self.filter) = (Some((self.serial, now)), Filter::default());
    }

    /// An answer that has just come, unless it says nothing.
    pub fn answer(&self, lag: Lag, now: Duration) -> Option<Answer> {
        let outdated_at = match lag {
            Lag::Level => None,
            Lag::Behind(lag) => Some(now.saturating_sub(lag)),
            Lag::Unknown => return None,
        };
        Some(Answer { serial: self.serial, at: now, outdated_at })
    }

    /// How far what this cell shows of a key is behind the peer, going by its last answer.
    pub fn lag(&self, position: Position, check: &Check, now: Duration) -> Lag {
        let renewed = self.renewed.get(&Border::before(position));
        let Some(answer) = check.answer.filter(|answer| renewed.is_some_and(|serial| answer.serial >= *serial)) else {
            return Lag::Unknown;
        };
        let unmarked_at = self.unmarked.filter(|(serial, _)| answer.serial < *serial).map(|_| answer.at);
        answer.outdated_at.into_iter().chain(unmarked_at).min().map_or(Lag::Level, |at| Lag::since(at, now))
    }

    /// Asks for a survey around this place. Returns whether that is news.
    pub fn note_miss(&mut self, position: Position, now: Duration) -> bool {
        let is_missing = !self.filter.opened().contains(&Border::before(position));
        let would_last = self.unmarked.is_none_or(|(_, at)| now >= at + UNMARKED_PAUSE);
        is_missing && would_last && self.misses.len() < MISSES_MAX && self.misses.insert(position, now).is_none()
    }

    /// The pending parts of the span that have no complete filter.
    pub fn unsurveyed(&self, span: &Span) -> impl Iterator<Item = Span> {
        let pending = entries_within(&self.pending, span).into_iter();
        pending.flat_map(|(span, _)| Vec::from_iter(self.filter.complete().gaps(&span)))
    }
}
