//! The steps of a cluster client's walk: a `SCAN`, a query, a page of changes or of conflicts.
//!
//! Only a leader is sure to have what cluster ports have answered, and only once it has taken over, while its lease lasts,
//! and where it owes nothing. So each step goes to the cell that this one names, and runs only if that passes its own
//! [gate](Executor::gate_for). A step that is turned away is sent again, to whoever is named by then.

use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, Position};
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::{Layout, Lead, relay};
use crate::connection::Port;
use crate::forward::{Failure, Goal, Job};
pub(crate) use crate::wire::WalkStep;
use crate::work::{Executor, Purpose, Work, encode_request};

/// The pause before a step that was turned away is sent again.
const RETRY: Duration = Duration::from_millis(20);

/// Whether this cell may take a step for a cluster client.
#[derive(PartialEq, Eq)]
pub(crate) enum Gate {
    Open,
    /// It names itself, but has yet to take over or to get what it owes.
    NotYet,
    OtherLeader,
}

impl WalkStep {
    pub fn stretches(&self) -> Vec<Stretch> {
        match self {
            Self::Scan(scan) => vec![scan.stretch],
            Self::Search(search) => search.stretches.clone(),
            Self::Changes(changes) => vec![changes.stretch],
            Self::Delete(key) => vec![Stretch { start: Position::of(key), end: Position::of(key) }],
        }
    }

    /// The job that takes it at the usual replica.
    pub fn into_job(self) -> Job {
        let positions = self.stretches().iter().map(|stretch| stretch.start).collect();
        let (is_write, work) = match self {
            Self::Scan(scan) => (scan.purpose == Purpose::Delete, Work::Scan(scan)),
            Self::Search(search) => (false, Work::Search(search)),
            Self::Changes(changes) => (false, Work::Changes(changes)),
            Self::Delete(key) => (true, Work::Command(encode_request(&[b"del", &key]))),
        };
        Job { work, positions, is_write, goal: Goal::Run }
    }

    /// Cuts it down to what its first leader leads, and names that. Every walk plans again what an answer leaves out.
    fn narrow<'a>(&mut self, layout: &'a Layout) -> Option<&'a CellId> {
        let leader = layout.leader_at(self.stretches().first()?.start)?;
        match self {
            Self::Scan(scan) => scan.stretch = layout.clip(scan.stretch),
            Self::Changes(changes) => changes.stretch = layout.clip(changes.stretch),
            Self::Search(search) => search.stretches.retain_mut(|stretch| {
                *stretch = layout.clip(*stretch);
                layout.leader_at(stretch.start) == Some(leader)
            }),
            Self::Delete(_) => {}
        }
        Some(leader)
    }
}

impl Executor {
    /// `layout` must be the latest. Keys that a query waits for are fetched for this reader.
    pub fn gate_for(&self, step: &WalkStep, layout: &Layout, (reader, waker): (u64, &Waker), now: Now) -> Gate {
        let own_lead = |stretch: Stretch| {
            let lead = layout.lead_at(stretch.start)?;
            (lead.leader.cell == self.cell && stretch.end <= lead.stretch().end).then_some((lead, stretch))
        };
        let Some(parts) = step.stretches().into_iter().map(own_lead).collect::<Option<Vec<_>>>() else {
            return Gate::OtherLeader;
        };
        self.leaders.note_use(&self.replica);
        // The cell may have been paused since the turn began.
        let uptime = self.host.uptime(now);
        if !parts.iter().all(|(lead, _)| lead.is_confirmed(uptime)) {
            self.leaders.await_lease();
            return Gate::NotYet;
        }
        let owes = |(lead, stretch): &&(&Lead, Stretch)| match step {
            _ if !lead.debt.is_owed() => false,
            WalkStep::Scan(_) | WalkStep::Changes(_) => lead.debt.holds_up_listings(),
            // These go by values, which the last leader may have read ahead.
            WalkStep::Search(_) | WalkStep::Delete(_) => {
                !self.poll_cover_span(&stretch.span(), &lead.debt.within(&stretch.span()), reader, waker, now)
            }
        };
        let reads = matches!(step, WalkStep::Scan(_) | WalkStep::Search(_));
        let lacks = reads && parts.iter().any(|(_, stretch)| self.missing_in(&stretch.span()).is_some());
        if parts.iter().filter(owes).count() > 0 || lacks { Gate::NotYet } else { Gate::Open }
    }

    /// The other cell that a cluster client's step from this position on is sent to, if any.
    pub fn leader_to_ask(&self, start: Position) -> Option<CellId> {
        self.leaders.layout.load().leader_at(start).filter(|leader| self.can_ask(leader, start, false)).cloned()
    }

    /// A leader that is no home forwards only reads.
    fn can_ask(&self, leader: &CellId, start: Position, is_write: bool) -> bool {
        let is_home =
            || self.view.load().map.as_ref().is_some_and(|it| it.range_at(start).active_homes().contains(leader));
        *leader != self.cell && (!is_write || is_home())
    }

    /// The job for one try of a step, unless this cell leads there and its gate is shut.
    fn job_at_leader(&self, mut step: WalkStep, layout: &Layout, now: Now) -> Option<Job> {
        let Some(leader) = step.narrow(layout) else { return Some(step.into_job()) };
        if *leader == self.cell {
            return (self.gate_for(&step, layout, (0, Waker::noop()), now) == Gate::Open).then(|| step.into_job());
        }
        let mut job = step.clone().into_job();
        if self.can_ask(leader, job.positions[0], job.is_write) {
            job.goal = Goal::Ask(leader.clone());
            job.positions.retain(|_| job.is_write);
            job.work = Work::Led(step);
        }
        Some(job)
    }
}

/// Takes the steps side by side, each at its leader if the walk `is_led`. An answer may cover only the first part of its step.
pub(crate) async fn take_steps(
    port: &Port,
    steps: Vec<WalkStep>,
    is_led: bool,
    time_max: Option<Duration>,
) -> Vec<Result<Blob, Failure>> {
    if !is_led {
        return port.replies_within(steps.into_iter().map(WalkStep::into_job).collect(), time_max).await;
    }
    let (executor, ends_at) = (&port.service.executor, time_max.map(|time_max| port.now().uptime + time_max));
    let (mut answers, mut open) = (vec![Err(Failure::Loading); steps.len()], Vec::from_iter(0..steps.len()));
    loop {
        // No layout is kept over a wait, since the next leader waits for that.
        let (tries, jobs): (Vec<_>, Vec<_>) = {
            let (layout, mut tries) = (executor.leaders.layout.load(), Vec::new());
            for index in std::mem::take(&mut open) {
                match executor.job_at_leader(steps[index].clone(), &layout, port.now()) {
                    Some(job) => tries.push(((index, layout.number, job.goal == Goal::Run), job)),
                    None => {
                        answers[index] = Err(super::NOT_TAKEN_OVER.to_owned().into());
                        open.push(index);
                    }
                }
            }
            tries.into_iter().unzip()
        };
        let replies = relay::run_all(port, jobs, ends_at.map(|at| at.saturating_sub(port.now().uptime))).await;
        for ((index, layout_number, is_own), reply) in tries.into_iter().zip(replies) {
            let has_new_layout = executor.leaders.layout.load().number != layout_number;
            let (answer, is_open) = match reply {
                // Another cell may have taken over before it ran.
                Ok(_) if is_own && has_new_layout && !matches!(steps[index], WalkStep::Delete(_)) => {
                    (Err(Failure::Loading), true)
                }
                // A leader that has stopped or is starting may be named for a moment while no link leads to it.
                Err(Failure::NoReplica) => {
                    (reply, has_new_layout || (!is_own && !executor.leaders.linked().is_empty()))
                }
                Err(Failure::Loading | Failure::Interrupted) => (reply, true),
                Err(Failure::Refused(reason)) if reason == Failure::NoReplica.to_string() => {
                    (Err(Failure::NoReplica), false)
                }
                reply => (reply, false),
            };
            answers[index] = answer;
            open.extend(is_open.then_some(index));
        }
        if open.is_empty() {
            return answers;
        }
        // A deadline that has just been renewed shows only after this.
        port.sleep(RETRY).await;
        if port.now().uptime + RETRY >= port.deadline().min(ends_at.unwrap_or(Duration::MAX)) {
            return answers;
        }
    }
}
