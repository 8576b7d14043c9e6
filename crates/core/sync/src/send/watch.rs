//! Notices that the peer lacks writes which this end takes as sent.
//!
//! At a moment when nothing waits to be sent, the sender notes what it knows. Some seconds later, and once those batches are
//! through, the peer must have confirmed that. Where it has not, it is asked. It may have the rest on its stage, since a large
//! key takes long to merge. Otherwise nothing would ever bring it, and the span is [repaired](Sender::repair).

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, probe};
use cellmesh_replica::Replica;

use super::{Sender, ask};
use crate::{Step, Trouble};

#[derive(Default)]
pub(super) struct Watch {
    goal: Option<Goal>,
    /// What the peer had not confirmed of the last goal, until it answers.
    asked: Knowledge,
}

/// What the peer must have of some spans, once so many batches are through.
struct Goal {
    knowledge: Arc<Knowledge>,
    spans: Spans,
    batches: u64,
    due_at: Duration,
}

impl Watch {
    /// Expects nothing of a span that is to start again.
    pub fn forget(&mut self, span: &Span) {
        self.goal.iter_mut().for_each(|goal| goal.spans.remove(span.clone()));
        self.asked.set(span.clone(), Default::default());
    }
}

impl Sender {
    pub(super) fn keep_watch(&mut self, replica: &Replica, now: Duration, step: &mut Step) {
        let due_at = now + self.config.stall_patience;
        if self.watch.goal.as_ref().is_none_or(|goal| now >= goal.due_at) {
            let (published, peer) = (replica.published(), self.peer.lock());
            if let Some(goal) = self.watch.goal.take_if(|goal| peer.batches_confirmed() >= goal.batches) {
                let lacked = &peer.confirmed.lacks(&goal.knowledge) & &goal.spans;
                self.watch.asked = goal.knowledge.over(lacked.iter());
                lacked.into_iter().for_each(|span| ask(span, step));
                // An idle link sets no timer.
                if (&peer.confirmed.lacks(&published.knowledge) & &self.running).is_empty() {
                    return;
                }
            }
            let has_read_all = self.tail.cursor().is_some_and(|cursor| cursor >= published.history.end);
            if let Some(goal) = &mut self.watch.goal {
                goal.due_at = due_at;
            } else if has_read_all && !self.tail.has_open_window() && !self.has_backlog() {
                let (spans, batches) = (self.running.clone(), peer.batches_sent());
                self.watch.goal = Some(Goal { knowledge: published.knowledge, spans, batches, due_at });
            }
        }
        self.watch.goal.iter().for_each(|goal| step.again_at(goal.due_at));
    }

    /// Takes the peer's word of what it has merged of these spans, and of the staged pieces that this end can build on.
    pub(super) fn check_answer(&mut self, spans: &Spans, had: [&Knowledge; 2], replica: &Replica, step: &mut Step) {
        if self.watch.asked.is_empty() {
            return;
        }
        let stalled = &Knowledge::joined(had).lacks(&self.watch.asked) & spans;
        spans.iter().for_each(|span| self.watch.asked.set(span.clone(), Default::default()));
        for span in stalled {
            probe!("sync: a span that stalled is repaired");
            self.repair(&span, Trouble::Stalled, replica, step);
        }
    }
}
