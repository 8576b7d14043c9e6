//! How a leader tells the other homes of writes that sync is late with, so that its replies need not wait for the writes themselves.
//!
//! A notice names places and dots, and goes as forwarded work, which passes bulk sync. A home keeps it as [missing](super::missing).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Knowledge, Vector, probe};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;
use parking_lot::Mutex;

use super::lease::Line;
use crate::Service;
use crate::forward::{Job, Ticket};
use crate::work::{Executor, Work};

/// The notices that leave together.
#[derive(Default)]
pub(super) struct Batch {
    writes: BTreeMap<CellId, Knowledge>,
    /// They wait for this place in the log, since a home would wait for ever for a write that a crash has undone.
    lsn: Lsn,
    answers: Arc<Answers>,
}

/// What has become of a batch.
#[derive(Default)]
pub(crate) struct Answers(Mutex<BTreeMap<CellId, bool>>);

impl Answers {
    /// Whether one of these homes has taken its notice, unless one is still to answer.
    pub fn have_reached(&self, homes: &BTreeSet<CellId>) -> Option<bool> {
        let answers = self.0.lock();
        let is_taken = homes.iter().any(|home| answers.get(home) == Some(&true));
        (is_taken || homes.iter().all(|home| answers.contains_key(home))).then_some(is_taken)
    }

    /// Whether all of them have, unless one is still to answer.
    pub fn have_reached_all<'a>(&self, mut homes: impl Iterator<Item = &'a CellId>) -> Option<bool> {
        let answers = self.0.lock();
        homes.try_fold(true, |all, home| Some(all & answers.get(home)?))
    }
}

impl Executor {
    /// Has these homes told of this run's writes in a stretch of one range, up to this one.
    pub fn give_notice(&self, stretch: Stretch, last: Dot, homes: &BTreeSet<CellId>) -> Arc<Answers> {
        probe!("session: a leader gives notice of a late write");
        let span = stretch.span();
        let (known, lsn) = self.replica.latest(&span);
        // The last write of a hash slot may lie in another range, and is then never known here.
        let writes = Vector::from_iter([last]).meet(&known.least(&span));
        let mut open = self.leaders.notices.lock();
        let is_first = open.is_none();
        let batch = open.get_or_insert_default();
        homes.iter().for_each(|home| batch.writes.entry(home.clone()).or_default().raise(&span, &writes));
        batch.lsn = batch.lsn.max(lsn);
        let answers = batch.answers.clone();
        drop(open);
        if is_first {
            self.leaders.wake();
        }
        answers
    }
}

/// Sends the batches, and takes their answers.
#[derive(Default)]
pub(super) struct Notices {
    line: Line,
    unsynced: Option<Batch>,
    sent: BTreeMap<u64, (CellId, Arc<Answers>)>,
    sent_count: u64,
}

impl Notices {
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Duration) {
        for (ticket, outcome) in self.line.collect(waker) {
            if let Ticket::Task(number, _) = ticket
                && let Some((home, answers)) = self.sent.remove(&number)
            {
                answers.0.lock().insert(home, outcome.into_reply().is_ok());
                service.executor.replica.note_confirmation();
            }
        }
        let (leaders, replica) = (&service.executor.leaders, &service.executor.replica);
        while let Some(batch) = self.unsynced.take().or_else(|| leaders.notices.lock().take()) {
            if replica.synced() < batch.lsn {
                replica.wake_when_synced(batch.lsn, waker);
                self.unsynced = Some(batch);
                return;
            }
            let jobs = Vec::from_iter(batch.writes.into_iter().map(|(home, writes)| {
                self.sent_count += 1;
                self.sent.insert(self.sent_count, (home.clone(), batch.answers.clone()));
                (Ticket::Task(self.sent_count, 0), Job::ask(Work::Notice(writes.into()), home), true)
            }));
            self.line.post(jobs, service, waker, now);
        }
    }
}
