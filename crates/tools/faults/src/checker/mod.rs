//! Holds the record of one key against each promise.
//!
//! For each request it works out what the serving cell had to know: from the session's own past, from the other
//! sessions of that cell, and from the last time that all replicas agreed. A read must show all of that, and may show
//! only what somebody sent.

mod freshness;
mod service;
#[cfg(test)]
mod tests;
mod transactions;

use std::time::Duration;

use itertools::Itertools;
use serde::Serialize;

pub use self::freshness::{MERGED_BOUND, STRICT_AFTER_RETURN};
use crate::history::{Cell, Conditions, Event, Outcome, Reads, Source};
use crate::keys::{Action, ELEMENTS_MAX, Elements, Family, Key, LIFE_MAX, Model, Shown, each};

/// A link that comes back is in use within this time.
const RELINK_TIME: Duration = Duration::from_secs(5);

/// The promises, as `docs/guarantees.md` words them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    SavedWritesSurvive,
    RemovalsStay,
    ReplicasAgree,
    IncrementsCountOnce,
    SessionsSeeTheirPast,
    PoolsSeeAnsweredWrites,
    HeldKeysAreServed,
    RefusedMeansNotApplied,
    RepliesMakeSense,
    RequestsAreAnswered,
    RepeatsGetTheFirstReply,
    TransactionsAreWhole,
    ReadsAreFresh,
    ListingsAreComplete,
    PipelinesRunInOrder,
    ErrorsAreTruthful,
    SubscribersHearOfChanges,
    FollowersEndEqual,
    StockIsIssuedOnce,
    QueuesKeepTheirJobs,
    QueriesMatchReads,
    RepliesComeInTime,
    PoolsOutliveAHome,
    StoppingAndSlowHomesFailNothing,
    MovesRefuseNothing,
}

pub struct Violation {
    pub promise: Promise,
    pub detail: String,
    /// The index of the request that broke it, and the elements at fault.
    pub event: usize,
    pub elements: Elements,
}

/// Elements that were added, and those of them that were then removed.
#[derive(Clone, Copy, Default)]
struct Past {
    added: Elements,
    removed: Elements,
}

impl Past {
    fn join(self, other: Self) -> Self {
        Self { added: self.added | other.added, removed: self.removed | other.removed }
    }
}

/// What a request had to know, by the promise that says so.
#[derive(Clone, Copy, Default)]
struct Duties {
    settled: Past,
    session: Past,
    pool: Past,
}

pub struct Checker<'a> {
    pub key: Key,
    /// In the order sent.
    pub events: &'a [Event],
    pub cells: &'a [Cell],
    pub conditions: &'a Conditions,
}

impl Checker<'_> {
    /// The first violation, if any. But a stale read may be only the first sign of a lost write, which is then named instead.
    pub fn check(&self) -> Result<(), Violation> {
        self.first_violation(true).map_err(|first| {
            let is_loss = |it: &Violation| matches!(it.promise, Promise::SavedWritesSurvive | Promise::RemovalsStay);
            let later = (first.promise == Promise::ReadsAreFresh).then(|| self.first_violation(false).err());
            later.flatten().filter(is_loss).unwrap_or(first)
        })
    }

    fn first_violation(&self, minds_freshness: bool) -> Result<(), Violation> {
        // What each earlier request did or showed.
        let mut effects = Vec::with_capacity(self.events.len());
        let mut ranking = Ranking::default();
        for (index, event) in self.events.iter().enumerate() {
            let duties = self.duties(event, &effects, |_| false);
            let known = duties.settled.join(duties.session).join(duties.pool).added;
            let verdict = match &event.outcome {
                Outcome::Read(shown) => self.check_read(event, *shown, duties, &ranking).and_then(|()| {
                    self.check_order(index, *shown, duties.session)?;
                    if minds_freshness { self.check_freshness(event, *shown, &effects, &ranking) } else { Ok(()) }
                }),
                Outcome::NoDocument => self.check_read(event, Shown::default(), duties, &ranking),
                Outcome::Nonsense(_) => Err((Promise::RepliesMakeSense, "it is no legal reply", 0)),
                Outcome::Refused(_) | Outcome::Silence if self.must_be_served(event) => {
                    Err((Promise::HeldKeysAreServed, "the cell holds this key", 0))
                }
                Outcome::Refused(text) if text.starts_with("NOREPLICA") && self.reaches_all(event) => {
                    Err((Promise::ErrorsAreTruthful, "every cell was in reach", 0))
                }
                Outcome::Refused(text) if text.starts_with("CROSSSLOT") && !event.spans_tags => {
                    Err((Promise::ErrorsAreTruthful, "its keys have one tag", 0))
                }
                Outcome::Uncertain if self.reaches_all(event) => {
                    Err((Promise::ErrorsAreTruthful, "no link or cell was lost", 0))
                }
                Outcome::Silence if !self.conditions.are_unknown => {
                    Err((Promise::RequestsAreAnswered, "no fault lasts that long", 0))
                }
                Outcome::Repeated { is_same: false } if !self.first_try_may_be_lost(event) => {
                    Err((Promise::RepeatsGetTheFirstReply, "the first try was saved", event.action.adds()))
                }
                _ => Ok(()),
            };
            verdict.map_err(|(promise, detail, elements)| Violation {
                promise,
                detail: format!("{detail} [{}]", each(elements).join(" ")),
                event: index,
                elements,
            })?;
            let effect = match (event.action, &event.outcome) {
                (Action::Add(element), Outcome::Saved { .. }) => Past { added: 1 << element, removed: 0 },
                (Action::Remove(element), Outcome::Saved { .. }) => Past { added: 0, removed: known & 1 << element },
                (Action::Clear | Action::Expire, Outcome::Saved { .. }) => Past { added: 0, removed: known },
                (Action::Reset, Outcome::Saved { .. }) => Past { added: 1, removed: known & !1 },
                (_, Outcome::Read(shown)) => Past { added: shown.elements, removed: known & !shown.elements },
                _ => Past::default(),
            };
            ranking.place(effect.added, known | self.given_up_before(index));
            effects.push(effect);
        }
        Ok(())
    }

    /// The uncertain writes that a saved one of the same session must beat. One with a token may be sent again later.
    fn given_up_before(&self, index: usize) -> Elements {
        let write = &self.events[index];
        let is_given_up = |other: &&Event| other.source == write.source && other.outcome == Outcome::Uncertain;
        let added = |all: Elements, event: &Event| all | event.action.adds();
        let given_up = self.events[..index].iter().filter(is_given_up).fold(0, added);
        let repeated = self.events.iter().filter(|event| event.is_repeat).fold(0, added);
        if write.is_saved() && !write.is_repeat { given_up & !repeated } else { 0 }
    }

    /// Saved writes that `is_owed` picks count as settled too.
    fn duties(&self, event: &Event, effects: &[Past], is_owed: impl Fn(&Event) -> bool) -> Duties {
        let earlier = || self.events.iter().zip(effects.iter().copied());
        let is_settling = event.source == Source::AllReplicas;
        let last_settling = earlier().rev().find(|(other, _)| other.source == Source::AllReplicas);
        let settled_at = if is_settling { Some(event.sent) } else { last_settling.map(|(other, _)| other.sent) };
        let mut duties = Duties::default();
        for (other, effect) in earlier() {
            if other.action == Action::Expire && event.sent < other.answered + LIFE_MAX {
                continue;
            }
            if other.source == Source::AllReplicas {
                duties.settled.added |= effect.added;
            } else if other.source == event.source {
                duties.session = duties.session.join(effect);
            } else if other.is_saved() && !self.may_be_lost(other) {
                if Some(other.answered) < settled_at || is_owed(other) {
                    duties.settled = duties.settled.join(effect);
                } else if self.shares_pool(other, event) {
                    duties.pool = duties.pool.join(effect);
                }
            }
        }
        duties
    }

    fn check_read(&self, read: &Event, shown: Shown, duties: Duties, ranking: &Ranking) -> Verdict {
        require_none(shown.repeated, Promise::IncrementsCountOnce, "it counts these more than once:")?;
        let (mut sent, mut removable) = (0, 0);
        let possible = || {
            let periods = self.events.iter().filter_map(|event| Some((event.action, event.possible_period()?)));
            periods.filter(|(_, period)| period.start <= read.answered)
        };
        for (action, period) in possible() {
            sent |= action.adds();
            let Action::Add(element) = action else { continue };
            if possible()
                .any(|(action, removal)| action.may_remove() >> element & 1 == 1 && period.start <= removal.end)
            {
                removable |= 1 << element;
            }
        }
        require_none(shown.elements & !sent, Promise::RefusedMeansNotApplied, "these were refused, or never sent:")?;
        for (past, on_loss, on_revival) in [
            (duties.settled, Promise::SavedWritesSurvive, Promise::RemovalsStay),
            (duties.session, Promise::SessionsSeeTheirPast, Promise::SessionsSeeTheirPast),
            (duties.pool, Promise::PoolsSeeAnsweredWrites, Promise::PoolsSeeAnsweredWrites),
        ] {
            if self.key.model.family() == Family::Assignments {
                require_none(ranking.above(shown.elements) & past.added, on_loss, "it is older than")?;
            } else {
                require_none(past.added & !shown.elements & !removable, on_loss, "it lacks")?;
                require_none(past.removed & shown.elements & !self.made_again(), on_revival, "it has the removed")?;
            }
        }
        Ok(())
    }

    /// A read shows nothing of what its own session wrote after it, also in the same pipeline.
    fn check_order(&self, index: usize, shown: Shown, session: Past) -> Verdict {
        let read = &self.events[index];
        let is_later =
            |(place, write): &(usize, &Event)| *place > index && write.source == read.source && write.is_saved();
        let possible = self.events.iter().enumerate().filter(|(_, write)| write.possible_period().is_some());
        let others = possible.filter(|write| !is_later(write)).map(|(_, write)| write.action).collect_vec();
        let added = others.iter().fold(0, |all, action| all | action.adds());
        require_none(shown.elements & !added, Promise::PipelinesRunInOrder, "its session wrote these after it:")?;
        let removable = others.iter().fold(0, |all, action| all | action.may_remove());
        let lacking = if self.key.model.family() == Family::Assignments { 0 } else { session.added & !shown.elements };
        require_none(lacking & !removable, Promise::PipelinesRunInOrder, "its session removed these after it:")
    }

    fn reaches_all(&self, event: &Event) -> bool {
        self.conditions.calm.iter().any(|calm| calm.start + RELINK_TIME <= event.sent && event.answered < calm.end)
    }

    fn holds_key(&self, cell: usize) -> bool {
        self.cells[cell].holds.contains(&self.key.tag)
    }

    /// Whether a saved write may have been on a destroyed disk alone.
    fn may_be_lost(&self, write: &Event) -> bool {
        let Some(cell) = write.cell() else { return false };
        let may_have_run_at =
            |other: usize| other == cell || (!self.holds_key(cell) && self.cells[other].holds.is_empty());
        let overlaps = |period: &std::ops::Range<_>| write.sent < period.end && period.start < write.answered;
        write.outcome != Outcome::Saved { is_copied: true }
            && self.conditions.lost_disks.iter().any(|(lost, period)| overlaps(period) && may_have_run_at(*lost))
    }

    fn first_try_may_be_lost(&self, repeat: &Event) -> bool {
        let mut tries = self.events.iter().filter(|other| other.action == repeat.action && other.sent <= repeat.sent);
        tries.any(|other| other.is_saved() && self.may_be_lost(other) || self.may_have_run(other))
    }

    /// A cell with a new disk may run a token's write again, and gives the reply to that from then on.
    fn may_have_run(&self, again: &Event) -> bool {
        let mut new_disks = self.conditions.new_disks.iter();
        again.is_repeat && new_disks.any(|(cell, new)| again.cell() == Some(*cell) && new.contains(&again.answered))
    }

    /// Only an increment is taken back when it has run twice. A document that was made again outlives its removal.
    fn made_again(&self) -> Elements {
        let makes_again = |event: &Event| event.action == Action::Add(0) && self.may_have_run(event);
        (self.key.model == Model::DocumentCounter && self.events.iter().any(makes_again)).into()
    }

    /// Whether `request` must see `write` because both went to one cell. A write that was forwarded may be out of reach.
    fn shares_pool(&self, write: &Event, request: &Event) -> bool {
        let is_calm =
            self.conditions.calm.iter().any(|calm| calm.contains(&write.sent) && calm.contains(&request.answered));
        write.cell() == request.cell() && write.answered < request.sent && (is_calm || self.ran_at_its_cell(write))
    }

    fn must_be_served(&self, event: &Event) -> bool {
        // A read that has to wait for its key may be refused, and takes its transaction with it.
        let may_wait = match event.reads() {
            Reads::Strict => true,
            Reads::Local => false,
            Reads::Merged => self.conditions.backlogs.iter().any(|backlog| {
                backlog.began + MERGED_BOUND <= event.answered + RELINK_TIME
                    && event.sent < backlog.linked.end + RELINK_TIME
            }),
        };
        self.ran_at_its_cell(event) && !event.spans_tags && !(may_wait && event.has_read)
    }

    fn ran_at_its_cell(&self, event: &Event) -> bool {
        event.cell().is_some_and(|cell| self.holds_key(cell)) && !self.is_in_outage(event)
    }

    /// Whether the session was open during an outage of its cell, when it may have been forwarded for any key.
    fn is_in_outage(&self, event: &Event) -> bool {
        let Source::Session { cell, opened, .. } = event.source else { return false };
        let mut outages = self.conditions.outages.iter();
        outages.any(|(other, period)| *other == cell && opened < period.end && period.start < event.answered)
    }
}

type Verdict = Result<(), (Promise, &'static str, Elements)>;

fn require_none(elements: Elements, promise: Promise, detail: &'static str) -> Verdict {
    if elements == 0 { Ok(()) } else { Err((promise, detail, elements)) }
}

/// Which assignments are known to beat which. Every replica must rank them in one order.
#[derive(Default)]
struct Ranking {
    beaten: [Elements; ELEMENTS_MAX as usize],
}

impl Ranking {
    /// Notes that `winner`, one element or none, was written or shown by a cell that had seen `known`.
    fn place(&mut self, winner: Elements, known: Elements) {
        let losers = each(known & !winner).fold(0, |all, loser| all | 1 << loser | self.beaten[usize::from(loser)]);
        let winners = if winner == 0 { 0 } else { winner | self.above(winner) };
        each(winners).for_each(|element| self.beaten[usize::from(element)] |= losers);
    }

    /// The elements that beat `shown`. Every one beats showing nothing.
    fn above(&self, shown: Elements) -> Elements {
        let beats = |element: &u8| self.beaten[usize::from(*element)] & shown == shown;
        (0..ELEMENTS_MAX).filter(beats).map(|element| 1 << element).sum()
    }
}
