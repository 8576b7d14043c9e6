//! One step of a query, over all the ranges that its cell asks this replica for.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Key, Knowledge, Now, Position};
use cellmesh_map::Stretch;
use cellmesh_query::{Pace, Positions, Query, Schema, Site, Step};
use cellmesh_replica::{Access, Loan, Lsn, Refusal};
use cellmesh_types::glob_matches;
use itertools::Itertools;

use super::{Caller, Executor, Ran, Stop};
use crate::access::User;
use crate::commands::Builtin;
use crate::config::RESULT_COPIES;
pub(crate) use crate::wire::{Found, KnowledgeThere, Patterns, Scope, Search};

/// The clock is read once for so much work.
const WORK_PER_LOOK: usize = 1024;

pub(crate) fn positions_of<'a>(stretches: impl IntoIterator<Item = &'a Stretch>) -> Positions {
    stretches.into_iter().map(|stretch| stretch.start.0..=stretch.end.0).collect()
}

pub(crate) fn stretches_of(positions: &Positions) -> impl Iterator<Item = Stretch> {
    positions.iter().map(|range| Stretch { start: Position(*range.start()), end: Position(*range.end()) })
}

pub(crate) fn too_slow(time_max: Duration) -> String {
    format!("ERR the query has passed its time limit of {time_max:?}; narrow it")
}

pub(crate) fn too_large(bytes_max: usize) -> String {
    format!("ERR the query needs more than its limit of {bytes_max} bytes; ask for fewer rows or groups")
}

/// This cell, for one step.
struct Here<'a> {
    executor: &'a Executor,
    search: &'a Search,
    /// A field cell is not believed about its user's rights.
    user: Option<&'a User>,
    now: Now,
    /// When its work began. Before that it may have waited for a write-back, which says nothing of the query.
    began: Option<Duration>,
    time_max: Duration,
    work: usize,
    look_at_work: usize,
    pace: Pace,
    lsn: Lsn,
    loan: Loan<'a>,
}

impl Site for Here<'_> {
    #[inline]
    fn may_read(&self, key: &[u8]) -> bool {
        self.search.readable.as_ref().is_none_or(|patterns| patterns.0.iter().any(|pattern| glob_matches(pattern, key)))
            && self.user.is_none_or(|user| user.may_read(key))
    }

    fn read(&mut self, key: &[u8], look: &mut dyn FnMut(&mut dyn Key)) -> Result<(), Refusal> {
        let executed = self.executor.ahead.execute(&[key], Access::Browse, self.now, |locked, _| look(locked[0]))?;
        self.lsn = self.lsn.max(executed.lsn);
        Ok(())
    }

    #[inline]
    fn pace(&mut self, work: usize, bytes: usize) -> Pace {
        let limits = &self.executor.config.query;
        self.work += work;
        if self.work >= self.look_at_work {
            self.look_at_work = self.work + WORK_PER_LOOK;
            let uptime = self.executor.host.uptime(self.now);
            self.pace = match uptime.saturating_sub(*self.began.get_or_insert(uptime)) {
                taken if taken > self.time_max => Pace::GiveUp,
                taken if taken > limits.step_time => Pace::Pause,
                _ => Pace::GoOn,
            };
        }
        let is_enough = self.work > limits.step_work || bytes > self.search.pause_bytes.min(limits.bytes_max / 2);
        if is_enough && self.pace == Pace::GoOn { Pace::Pause } else { self.pace }
    }

    #[inline]
    fn borrow(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.loan.grow_to(RESULT_COPIES * bytes)
    }
}

impl Executor {
    pub(super) fn search(&self, search: &Search, caller: Caller, now: Now) -> Result<Ran, Stop> {
        let table = self.table.load();
        let stretches = search.stretches.iter().map(|stretch| table.clip(*stretch)).collect_vec();
        let starts = stretches.iter().map(|stretch| stretch.start).collect_vec();
        let mut ends = stretches.iter().flat_map(|stretch| [stretch.start, stretch.end]);
        self.permit(caller, Some(&mut ends), |user| user.check(Builtin::query_action(search.form)))?;
        let is_served = || stretches.iter().all(|it| self.view.load().served.gaps(&it.span()).next().is_none());
        if !is_served() {
            return Err(Stop::NotServed);
        }
        let has_backlog = || !stretches.iter().all(|stretch| self.ahead.is_complete(&stretch.span()));
        let lacks_writes = match &search.scope {
            Scope::InPlaceOf(known) => !self.knowledge_in(stretches.iter().copied()).covers_all(known),
            _ => false,
        };
        let is_overdue = stretches.iter().any(|stretch| self.ahead.is_overdue(&stretch.span(), now.uptime));
        if lacks_writes || (search.is_strict && has_backlog()) {
            let put_off = Found { is_put_off: true, ..Found::default() };
            return Ok(Ran::value(&(put_off, Duration::ZERO, is_overdue), Lsn::default(), &[]));
        }
        let behind_seconds = if search.asks_how_far_behind && has_backlog() { self.backlog_seconds() } else { 0 };
        let user = caller.user.filter(|user| !caller.is_trusted && !user.may_use_all_keys(false));
        let (began, pace, lsn, loan) = (None, Pace::GoOn, Lsn::default(), self.replica.loan());
        let (query, limits) = (parse(search)?, &self.config.query);
        let time_max = query.timeout.filter(|it| !it.is_zero()).unwrap_or(Duration::MAX).min(limits.step_time_max);
        let mut here =
            Here { executor: self, search, user, now, began, time_max, work: 0, look_at_work: 0, pace, lsn, loan };
        let found = self.take_step(&query, positions_of(&stretches), &mut here).map_err(|stop| match stop {
            cellmesh_query::Stop::Refused(refusal) => Stop::from(refusal),
            cellmesh_query::Stop::TooSlow => too_slow(time_max).into(),
            cellmesh_query::Stop::TooLarge => too_large(limits.bytes_max).into(),
            cellmesh_query::Stop::Unreadable(key) => {
                format!("ERR a path visits too many values in the key '{}'", key.escape_ascii()).into()
            }
        })?;
        // A range that was dropped meanwhile must not pass for an empty one.
        if !is_served() {
            return Err(Stop::NotServed);
        }
        let time = here.began.map_or(Duration::ZERO, |began| self.host.uptime(now).saturating_sub(began));
        Ok(Ran::value(&(Found { behind_seconds, ..found }, time, is_overdue), here.lsn, &starts))
    }

    fn take_step(&self, query: &Query, mut asked: Positions, here: &mut Here) -> Result<Found, cellmesh_query::Stop> {
        let (search, clock_ms, mut found) = (here.search, here.now.unix_ms, Found::default());
        let mut step = Step::new(query, here, clock_ms, self.config.query.bytes_max);
        if let Scope::Keys(keys) = &search.scope {
            step.judge_keys(keys.iter().unique().filter(|key| asked.contains(&Position::of(key).0)))?;
            return Ok(Found {
                table: step.finish(None, usize::MAX)?,
                judged: stretches_of(&asked).collect(),
                ..found
            });
        }
        // These first, since a key leaves them once the replica has it.
        let fetched = stretches_of(&asked).flat_map(|stretch| self.ahead.keys(stretch.positions(), usize::MAX));
        let view = step.view(&self.replica, &asked, fetched.collect())?;
        found.unindexed = stretches_of(&(&asked & &view.unindexed)).collect();
        let unindexed_bytes = found.unindexed.iter().map(|stretch| self.replica.bytes_in(stretch.positions())).sum();
        if unindexed_bytes > self.config.query.unindexed_bytes_usual && !matches!(search.scope, Scope::All) {
            found.unindexed.iter().for_each(|stretch| asked.remove(stretch.start.0..=stretch.end.0));
            found.handed_back =
                Some((unindexed_bytes, KnowledgeThere(self.knowledge_in(found.unindexed.iter().copied()))));
        }
        step.judge(&view, &asked)?.into_iter().for_each(|rest| asked.remove(rest));
        Ok(Found {
            table: step.finish(Some(&view), search.shown_max)?,
            judged: stretches_of(&asked).collect(),
            ..found
        })
    }

    fn knowledge_in(&self, stretches: impl Iterator<Item = Stretch>) -> Knowledge {
        let mut known = Knowledge::default();
        stretches.for_each(|stretch| known.join(&self.knowledge_shown(&stretch.span()).within(&stretch.span())));
        known
    }

    /// About how long its slowest link still needs, given that there is a backlog.
    fn backlog_seconds(&self) -> u64 {
        let status = self.host.status();
        let links = status.get("links").and_then(|links| links.as_array()).into_iter().flatten();
        links.filter_map(|link| link["backlog_seconds"].as_u64()).fold(1, u64::max)
    }
}

fn parse(search: &Search) -> Result<Query, String> {
    let request = cellmesh_resp::RequestParser::parse_first(Default::default(), &search.words);
    let words = request.ok_or("ERR a forwarded query is malformed")?.args;
    Query::parse(Arc::new(Schema::from_definition(&search.definition)?), search.form, &words)
}
