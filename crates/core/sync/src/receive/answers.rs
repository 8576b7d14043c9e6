//! What the receiving half has to say, while it waits for the log.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Span, Vector};
use cellmesh_replica::{Lsn, Replica};

use crate::wire::ToSender;

/// A request for spans waits this long for a log that is only slow.
const ASK_AFTER: Duration = Duration::from_millis(500);

/// Answers in order, each with the place in the log that must be synced before it leaves.
#[derive(Default)]
pub(super) struct Answers {
    queue: VecDeque<(Lsn, ToSender)>,
    /// Since when a request for spans has been among them.
    asking_since: Option<Duration>,
    /// The time of the window that the first of them is to leave with.
    rides_at: Option<Duration>,
}

impl Answers {
    pub fn push(&mut self, lsn: Lsn, answer: ToSender) {
        self.queue.push_back((lsn, answer));
    }

    /// Until when they all wait to share a window's packet, if they are only confirmations.
    pub fn ride(&mut self, next_window_at: Duration, now: Duration) -> Option<Duration> {
        let may_ride = !self.queue.is_empty() && !self.has_word();
        may_ride.then(|| *self.rides_at.get_or_insert(next_window_at)).filter(|at| now < *at)
    }

    /// Those that may leave now.
    ///
    /// A peer says what is in reach only for spans that it has been asked for, and reads wait for that word. So if the log
    /// stands still, requests go ahead of confirmations, and tell only what is on the disk already.
    pub fn take_ready(&mut self, replica: &Replica, now: Duration) -> Vec<ToSender> {
        let synced = replica.synced();
        let ready = std::iter::from_fn(|| self.queue.pop_front_if(|(lsn, _)| *lsn <= synced));
        let mut ready = Vec::from_iter(ready.map(|(_, answer)| answer));
        let is_asking = self.queue.iter().any(|(_, answer)| matches!(answer, ToSender::Want { .. }));
        self.asking_since = is_asking.then(|| self.asking_since.unwrap_or(now));
        if self.asking_since.take_if(|since| now >= *since + ASK_AFTER || replica.health().is_err()).is_some() {
            let saved = replica.published().knowledge;
            for (lsn, answer) in std::mem::take(&mut self.queue) {
                match answer {
                    ToSender::Want { spans, knowledge, .. } => {
                        ready.push(ToSender::Want { spans, knowledge: knowledge.meet(&saved), staged: Vec::new() })
                    }
                    ToSender::Stop { ref spans, .. } => {
                        self.forget_shown(spans);
                        ready.push(answer);
                    }
                    _ => self.push(lsn, answer),
                }
            }
        }
        self.rides_at.take_if(|_| !ready.is_empty());
        ready
    }

    /// What was shown of spans before their stop must not be told after it.
    fn forget_shown(&mut self, stopped: &[Span]) {
        for (_, answer) in &mut self.queue {
            if let ToSender::Shown(known) = answer {
                stopped.iter().for_each(|span| known.set(span.clone(), Vector::default()));
            }
        }
    }

    /// The place in the log that the next one waits for.
    pub fn awaited(&self) -> Option<Lsn> {
        self.queue.front().map(|(lsn, _)| *lsn)
    }

    /// Whether one is more than a confirmation.
    pub fn has_word(&self) -> bool {
        self.queue.iter().any(|(_, answer)| !matches!(answer, ToSender::Ack { .. }))
    }

    /// When a request will have waited for long enough.
    pub fn ask_at(&self) -> Option<Duration> {
        self.asking_since.map(|since| since + ASK_AFTER)
    }
}
