//! The [gate](crate::work::Gate) for a script that runs on its connection's thread. Keys that call for any wait send it to the router.

use std::task::{Poll, Waker};

use cellmesh_ahead::Freshness;
use cellmesh_crdt::{Blob, Now, Position};
use itertools::Itertools;

use super::{Reads, Session};
use crate::forward::{Failure, Job};
use crate::work::{FOREIGN_KEY, Stop, Work};

impl Session {
    pub(super) fn admit_found(&mut self, job: &Job, found: &[Blob], now: Now) -> Result<(), Stop> {
        let positions = found.iter().map(|key| Position::of(key)).collect_vec();
        let is_foreign = |at: &&Position| !job.positions.iter().any(|named| named.tag_range().contains(at));
        if self.is_on_cluster_port() && positions.iter().any(|at| is_foreign(&at)) {
            let all = job.positions.iter().chain(positions.iter().filter(is_foreign)).copied().collect_vec();
            self.refusal_for(&all, now).map_or(Ok(()), Err)?;
        }
        if job.positions.is_empty() {
            // A token is bound to its replica before the script runs.
            let has_token = job.work.script().is_some_and(|script| script.attempt.is_some());
            return Err(if has_token { Stop::Failed(FOREIGN_KEY.into()) } else { Stop::Beyond(positions) });
        }
        let reads = Reads { keys: found.to_vec(), mode: self.ahead.mode };
        let freshness = || reads.poll(&self.service.executor, (self.id, now.uptime), Waker::noop(), now);
        let has_causes = !self.lacks_causes(&positions, now)
            && self.service.executor.poll_found((&job.positions, found), self.id, Waker::noop(), now);
        if self.is_local(&positions) && has_causes && freshness() == Poll::Ready(Freshness::Current) {
            Ok(())
        } else {
            Err(Stop::Busy)
        }
    }

    /// Makes a script go where it would if it had named the first keys that it has found. That is for one whose
    /// [first key](crate::work::Program::first_key) was not known beforehand.
    pub(super) fn place(&self, job: &mut Job, found: &[Position]) -> Result<(), Failure> {
        let Work::Script(script) = &mut job.work else { unreachable!("only a script finds keys") };
        script.decided_at = self.service.executor.decided_at(found, self.ahead.mode).filter(|_| job.is_write);
        job.positions = found.into();
        // No later command has run yet.
        let passed = script.passed.take();
        script.widen(found).map(|()| script.passed = passed)
    }
}
