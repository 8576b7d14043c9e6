//! The [steps](crate::leaders::walks) that another cell's cluster clients send to this one as their leader.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_forward::{Answer, Batches, Run};
use cellmesh_map::Stretch;

use crate::Service;
use crate::forward::{Failure, Outcome};
use crate::leaders::Layout;
use crate::leaders::relay::Errand;
use crate::leaders::walks::{Gate, WalkStep};
use crate::work::{Stop, Work};

/// A step waits this long for a takeover. Then it goes back, since its client may be gone.
const HOLD_MAX: Duration = Duration::from_secs(1);

/// The steps that this cell has forwarded, as it does its own clients' commands there.
#[derive(Default)]
pub(super) struct LedSteps(Vec<Forwarded>);

struct Forwarded {
    number: u64,
    errand: Errand,
    ends_at: Duration,
    _layout: Arc<Layout>,
}

impl LedSteps {
    /// Gives the work to run on the replica and the layout to keep meanwhile, unless [`Self::poll`] will answer.
    pub fn admit(
        &mut self,
        (step, run): (&WalkStep, &Run<Work>),
        waited: Duration,
        service: &Arc<Service>,
        reader: (u64, &Waker),
        now: Now,
    ) -> Result<Option<(Work, Arc<Layout>)>, Stop> {
        let (layout, table) = (service.executor.leaders.layout.load_full(), service.executor.table.load());
        match service.executor.gate_for(step, &layout, reader, now) {
            Gate::Open => {}
            Gate::NotYet if run.may_wait && waited < HOLD_MAX => return Err(Stop::Busy),
            Gate::NotYet | Gate::OtherLeader => return Err(Stop::NotServed),
        }
        let (mut step, is_local) = (step.clone(), |stretch: &Stretch| table.is_local(stretch.start));
        if let WalkStep::Search(search) = &mut step {
            // One replica must have them all.
            match search.stretches.iter().any(is_local) {
                true => search.stretches.retain(is_local),
                false => search.stretches.truncate(1),
            }
        }
        let (is_local, job) = (step.stretches().iter().all(is_local), step.into_job());
        if is_local || job.is_write {
            return Ok(Some((job.work, layout)));
        }
        let (errand, ends_at) =
            (Errand::start(service, vec![job], now.uptime), now.uptime + service.config.forward.wait_max);
        self.0.push(Forwarded { number: run.number, errand, ends_at, _layout: layout });
        Ok(None)
    }

    /// Answers those that have ended. Returns the uptime at which the next is given up.
    #[inline]
    pub fn poll(&mut self, batches: &mut Batches, waker: &Waker, now: Now) -> Option<Duration> {
        self.0.retain(|&Forwarded { number, ref errand, ends_at, .. }| {
            let refusal = match errand.collect(waker).next().map(|(_, outcome)| outcome) {
                None if now.uptime < ends_at => return true,
                Some(Outcome::Done { reply, lsn, .. }) => {
                    batches.saved.lsn = batches.saved.lsn.max(lsn);
                    batches.saved.reply(number, (None, None), |message| message.extend_from_slice(&reply));
                    return false;
                }
                Some(Outcome::Failed(failure @ (Failure::NoReplica | Failure::Refused(_)))) => {
                    Answer::Failed(failure.to_string())
                }
                _ => Answer::NotServed,
            };
            batches.prompt.answers.push((number, refusal));
            false
        });
        self.0.iter().map(|forwarded| forwarded.ends_at).min()
    }
}
