//! What one peer has said of its backlog, and how long its answers hold.
//!
//! An answer has no expiry. It holds until the peer marks its key as written again, or renews its span.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Border, Position, Span, Spans, Vector};
use rangemap::RangeMap;

use super::Lag;
use super::announce::{Origin, Pending, add};
use super::filter::Filter;
use super::table::Haste;
use crate::spans::{entries_within, without};

/// The most places that wait for a survey.
const MISSES_MAX: usize = 64;

/// No survey starts for this long after the peer wrote too much to mark, since its filter would not last.
const UNMARKED_PAUSE: Duration = Duration::from_secs(10);

/// Between core cells, no survey starts until reads have missed a filter for this long with no such pause. A slot that
/// moves is pending for less, and fetches would wait behind its survey.
const MISSING_IN_CORE: Duration = Duration::from_millis(500);

/// A peer's last announcement.
#[derive(Default)]
pub(super) struct Said {
    pub shared: Spans,
    pub pending: Pending,
    pub reached: Pending,
    /// The link's spans when that was last applied.
    pub applied_to: Option<Spans>,
}

/// A peer that has announced pending spans.
#[derive(Default)]
pub(super) struct Source {
    pub said: Said,
    pub is_uplink: bool,
    pub is_in_core: bool,
    /// What it has said is pending, and whom it reaches, in the spans that the link syncs.
    pub pending: Pending,
    pub reached: Pending,
    pub filter: Filter,
    /// Where reads lately found no filter, and when.
    pub misses: BTreeMap<Position, Duration>,
    /// The first and the last of the latest run of misses.
    missing: Option<(Duration, Duration)>,
    /// When the fetches were asked that no later one has overtaken. Only their wait says how full the link is.
    pub asked_at: VecDeque<Duration>,
    pub fetches_under_way: usize,
    pub hastes: Vec<Haste>,
    /// When its link ended.
    pub lost_at: Option<Duration>,
    /// Rises with each event that ends answers, so that it tells those before it from those after.
    serial: u64,
    /// For each pending span, the serials and times of its renewals, from the last that a waiting read may predate.
    renewed: RangeMap<Border, Vec<(u64, Duration)>>,
    /// When the peer last wrote too much to mark.
    unmarked: Option<(u64, Duration)>,
}

/// One key at one peer.
#[derive(Default)]
pub(super) struct Check {
    pub link: u64,
    pub asked_at: Option<Duration>,
    /// The last answer, if it said nothing.
    pub refusal: Option<Answer>,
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
        self.upto.memory_bytes()
    }

    /// Whether no fetch is under way, and none has ended for this long.
    pub fn is_at_rest(&self, time: Duration, now: Duration) -> bool {
        let ended_at = self.answer.iter().chain(&self.refusal).map(|answer| answer.at).max();
        self.asked_at.is_none() && ended_at.is_none_or(|at| now >= at + time)
    }
}

impl Source {
    pub fn pending_spans(&self) -> Spans {
        self.pending.iter().map(|(span, _)| span.clone()).collect()
    }

    /// Takes an announcement. Returns the spans to renew at other peers.
    pub fn announce(&mut self, pending: Pending, renewed: &Pending, wait_max: Duration, now: Duration) -> Pending {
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
            let earlier = entries_within(&self.renewed, span);
            self.renewed.insert(span.clone(), vec![(self.serial, now)]);
            for (span, mut renewals) in earlier {
                renewals.drain(..renewals.partition_point(|(_, at)| *at + wait_max < now).saturating_sub(1));
                renewals.push((self.serial, now));
                self.renewed.insert(span, renewals);
            }
        }
        anew
    }

    /// Lets other links speak in place of this lost one: where they reach its owners, or begin if it has none.
    pub fn yield_to(&mut self, reached: &Pending, renewed: &Pending) {
        for (span, Origin { owners, .. }) in self.pending.clone() {
            let speaking = entries_within(if owners.is_empty() { renewed } else { reached }, &span).into_iter();
            speaking.filter(|(_, it)| it.owners.is_superset(&owners)).for_each(|(span, _)| self.pending.remove(span));
        }
    }

    /// Any key may have been written just now.
    pub fn touch_all(&mut self, now: Duration) {
        self.serial += 1;
        (self.unmarked, self.filter) = (Some((self.serial, now)), Filter::default());
    }

    /// Notes an answer that has just come.
    pub fn note_answer(&self, check: &mut Check, lag: Lag, now: Duration) {
        let answer = |outdated_at| Some(Answer { serial: self.serial, at: now, outdated_at });
        (check.answer, check.refusal) = match lag {
            Lag::Level => (answer(None), None),
            Lag::Behind(lag) => (answer(Some(now.saturating_sub(lag))), None),
            Lag::Unknown => (check.answer, answer(None)),
        };
    }

    /// The serial from which answers counted at that time, if the key was pending by then.
    fn renewal(&self, position: Position, as_of: Duration) -> Option<u64> {
        let renewals = self.renewed.get(&Border::before(position))?;
        renewals.iter().rfind(|(_, at)| *at <= as_of).map(|(serial, _)| *serial)
    }

    pub fn refused_at(&self, position: Position, check: &Check) -> Option<Duration> {
        let renewal = self.renewal(position, Duration::MAX)?;
        check.refusal.filter(|refusal| refusal.serial >= renewal).map(|refusal| refusal.at)
    }

    /// How far what this cell shows of a key is behind the peer, going by its last answer and its word until `as_of`.
    pub fn lag(&self, position: Position, check: &Check, as_of: Duration, now: Duration) -> Lag {
        let Some(renewal) = self.renewal(position, as_of) else { return Lag::Level };
        let Some(answer) = check.answer.filter(|answer| answer.serial >= renewal) else { return Lag::Unknown };
        let unmarked_at = self.unmarked.filter(|(serial, _)| answer.serial < *serial).map(|_| answer.at);
        answer.outdated_at.into_iter().chain(unmarked_at).min().map_or(Lag::Level, |at| Lag::since(at, now))
    }

    /// Asks for a survey around this place. Returns whether that is news.
    pub fn note_miss(&mut self, position: Position, now: Duration) -> bool {
        let is_missing = !self.filter.opened().contains(&Border::before(position));
        let would_last = self.unmarked.is_none_or(|(_, at)| now >= at + UNMARKED_PAUSE);
        is_missing
            && would_last
            && self.keeps_missing(now)
            && self.misses.len() < MISSES_MAX
            && self.misses.insert(position, now).is_none()
    }

    fn keeps_missing(&mut self, now: Duration) -> bool {
        let first = self.missing.filter(|(_, last)| now < *last + MISSING_IN_CORE).map_or(now, |(first, _)| first);
        self.missing = Some((first, now));
        !self.is_in_core || now >= first + MISSING_IN_CORE
    }

    /// The pending parts of the span that have no complete filter.
    pub fn unsurveyed(&self, span: &Span) -> impl Iterator<Item = Span> {
        let pending = entries_within(&self.pending, span).into_iter();
        pending.flat_map(|(span, _)| Vec::from_iter(self.filter.complete().gaps(&span)))
    }
}
