//! A session's deciding commands: they go to their key's leader, and a home that sends one has the result on its disk before it replies.
//! One that has run here waits for a second home.

use std::collections::{BTreeSet, VecDeque};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Border, Now, Position, Vector};
use cellmesh_forward::{Work as _, succession_at};
use cellmesh_replica::Lsn;
use cellmesh_types::Command;

use super::Session;
use crate::forward::{Job, Outcome, Ticket, Written};
use crate::leaders::{Decision, Unconfirmed};
use crate::work::Work;

/// A leader that has answered, and then sends nothing for this long, is not waited for.
const RESULT_WAIT: Duration = Duration::from_millis(800);
/// Sync gets this long to bring the result. Then the leader is asked to send it by express, again after each pause.
const SYNC_TIME: Duration = Duration::from_millis(300);
const EXPRESS_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Deciding {
    /// Whether such a job has gone to the router since the session was last settled.
    is_under_way: bool,
    /// Whether the first of them went in this turn. The rest of its pipeline then follows it without waiting.
    pub is_opening: bool,
    /// Outcomes that wait for this cell's replica, each until an uptime.
    results: VecDeque<(Ticket, Outcome, Duration)>,
    /// The keys of the jobs whose results it may come to wait for.
    keys: VecDeque<(Ticket, Vec<Blob>)>,
    /// When their leaders are next asked for those that are late.
    express_at: Duration,
    /// When the other homes are next asked to send the first of those at once, and the pause before that.
    hurry: (Duration, Duration),
    unconfirmed: Unconfirmed<(Ticket, Outcome)>,
    first_watched: Option<Position>,
}

impl Session {
    /// The key whose leader must run the command, if any must.
    #[inline]
    pub fn decided_at(&self, command: &Command, args: &[&[u8]], positions: &[Position]) -> Option<Position> {
        let is_watched = || command.keys(args).iter().all(|&key| self.watched.contains_key(&Blob::new(key)));
        let reads_watched =
            !self.watched.is_empty() && !command.is_write && is_watched() && self.is_one_range(positions);
        (command.decides(args) || reads_watched)
            .then(|| self.service.executor.decided_at(positions, self.ahead.mode))?
    }

    /// The first key of the present watch, which this one may be about to begin. Its leader judges them all.
    pub fn first_watched(&mut self, new: Option<Position>) -> Option<Position> {
        if self.watched.is_empty() {
            self.deciding.first_watched = new;
        }
        self.deciding.first_watched
    }

    /// Call it for each job that goes to the router, before the session counts as diverted for it.
    #[inline]
    pub(super) fn note_routed(&mut self, ticket: Ticket, job: &Job) {
        let Some(position) = job.work.decided_at() else { return };
        let executor = &self.service.executor;
        let view = executor.view.load();
        if let Some(map) = view.map.as_ref().filter(|_| view.serves(position)) {
            self.deciding.is_opening |= !self.is_diverted;
            self.deciding.is_under_way = true;
            self.deciding.keys.push_back((ticket, job.work.keys()));
            // The leader waits for what this cell has written.
            succession_at(map, position).first().inspect(|leader| executor.host.hurry_to(leader));
        }
    }

    /// Delivers the outcome of a job that has run here, once its decision is confirmed.
    #[inline]
    pub(super) fn deliver_own(&mut self, ticket: Ticket, (outcome, decision): (Outcome, Option<Box<Decision>>)) {
        match decision {
            Some(mut decision) => {
                decision.await_stragglers_until(self.deadline.due_at(self.turn_began_at));
                self.deciding.unconfirmed.push(decision, (ticket, outcome));
            }
            None => self.deliver(ticket, outcome),
        }
    }

    /// Delivers the router's outcomes in their order, as far as they may be.
    #[inline]
    pub(super) fn deliver_all(&mut self, outcomes: Vec<(Ticket, Outcome)>, waker: &Waker, now: Now) {
        self.deciding.is_opening = false;
        for ((ticket, mut outcome), verdict) in self.deciding.unconfirmed.take_due(&self.service.executor, waker, now) {
            match (&mut outcome, verdict) {
                (Outcome::Done { lsn, .. }, Ok(confirmed_at)) => *lsn = confirmed_at.max(*lsn),
                (Outcome::Done { reply, .. }, Err(error)) => *reply = error,
                _ => {}
            }
            self.deliver(ticket, outcome);
        }
        if !self.deciding.is_under_way {
            return outcomes.into_iter().for_each(|(ticket, outcome)| self.deliver(ticket, outcome));
        }
        let until = self.due_at(now).min(now.uptime + RESULT_WAIT);
        self.deciding.results.extend(outcomes.into_iter().map(|(ticket, outcome)| (ticket, outcome, until)));
        if !self.deciding.results.is_empty() {
            self.service.executor.replica.wake_when_published(waker);
        }
        while let Some((ticket, mut outcome, until)) = self.deciding.results.pop_front() {
            let place = self.deciding.keys.iter().position(|(its, _)| *its == ticket);
            if let Outcome::Done { lsn, written: Some(written), .. } = &mut outcome {
                let keys = place.map_or(&[][..], |place| &self.deciding.keys[place].1);
                match self.merged_at(written).or_else(|| self.expressed_at(written, keys)) {
                    Some(merged_at) => *lsn = merged_at.max(*lsn),
                    None if now.uptime < until => {
                        self.hurry_result(written.positions[0], now);
                        self.deciding.results.push_front((ticket, outcome, until));
                        return self.ask_for_results(now);
                    }
                    None => {}
                }
            }
            self.deciding.hurry = Default::default();
            place.inspect(|place| _ = self.deciding.keys.remove(*place));
            self.deliver(ticket, outcome);
        }
        self.deciding.is_under_way = !self.is_settled();
        if !self.deciding.is_under_way {
            self.deciding.keys.clear();
        }
    }

    /// Asks the leaders for the keys of the results that are late, each up to the last of them.
    fn ask_for_results(&mut self, now: Now) {
        let Deciding { results, keys, express_at, .. } = &mut self.deciding;
        let is_late = |until: &Duration| now.uptime + RESULT_WAIT >= *until + SYNC_TIME;
        if now.uptime < *express_at {
            return;
        }
        *express_at = now.uptime + EXPRESS_PAUSE;
        let (mut keys, mut asked) = (keys.iter(), BTreeSet::new());
        let late = results.iter().take_while(|(.., until)| is_late(until) && self.service.executor.replica.allows(V9));
        let late = Vec::from_iter(late.filter_map(|(ticket, outcome, _)| {
            let Outcome::Done { written: Some(written), .. } = outcome else { return None };
            Some((written.dots.first()?, &keys.find(|(its, _)| its == ticket)?.1))
        }));
        for ((leader, dot), keys) in late.into_iter().rev().filter(|(_, keys)| asked.insert(*keys)) {
            self.outbox.push((Ticket::Nobody, Job::ask(Work::SendResult(*dot, keys.clone()), leader.clone()), true));
        }
    }

    /// The place in the log from which on this cell's replica has the write at each of these keys.
    fn expressed_at(&self, Written { dots, .. }: &Written, keys: &[Blob]) -> Option<Lsn> {
        let writes = Vector::from_iter(dots.iter().map(|(_, dot)| *dot));
        let known_at = |key: &Blob| {
            let span = Border::around_key(Position::of(key), key);
            let (known, lsn) = self.service.executor.replica.latest(&span);
            known.covers(&span, &writes).then_some(lsn)
        };
        keys.iter().map(known_at).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// A result may come by way of another home, which would keep it for its next window.
    fn hurry_result(&mut self, position: Position, now: Now) {
        let (executor, (due_at, pause)) = (&self.service.executor, self.deciding.hurry);
        if now.uptime < due_at {
            return;
        }
        let (view, pause) = (executor.view.load(), executor.config.tick.max(pause * 2));
        self.deciding.hurry = (now.uptime + pause, pause);
        let homes = view.map.iter().flat_map(|map| map.range_at(position).active_homes());
        let homes = homes.filter(|home| view.linked.contains(home));
        self.outbox.extend(homes.map(|home| (Ticket::Nobody, Job::ask(Work::Hurry, home.clone()), true)));
    }

    /// The uptime at which to look at what waits for a replica.
    #[inline]
    pub(super) fn result_due_at(&self, waker: &Waker, now: Now) -> Option<Duration> {
        let result_at = self
            .deciding
            .results
            .front()
            .map(|(.., until)| self.deciding.hurry.0.min(self.deciding.express_at).min(*until));
        result_at.into_iter().chain(self.deciding.unconfirmed.due_at(&self.service.executor, waker, now)).min()
    }

    /// The place in the log from which on this cell's replica has the write, wherever it serves its keys.
    fn merged_at(&self, Written { dots, positions, .. }: &Written) -> Option<Lsn> {
        let executor = &self.service.executor;
        let writes = Vector::from_iter(dots.iter().map(|(_, dot)| *dot));
        let Some(&position) = positions.iter().find(|at| executor.view.load().serves(**at)) else {
            return Some(Lsn::default());
        };
        let span = Border::around(position..=position);
        let (known, lsn) = executor.replica.latest(&span);
        // A write to several ranges raises the knowledge of only those that it has changed.
        (known.covers(&span, &writes) || !self.is_one_range(positions)).then_some(lsn)
    }
}
