//! A core cell keeps on disk how far the messages of its last runs went, so that it can tell cells that have missed some.
//!
//! Saving each number would cost a sync. So while it publishes, the disk says only that the run is *open*. If it crashes then, nobody
//! can know what it had yet to send, and all subscribers are closed.

use std::time::Duration;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{Dot, Now, Tier};
use cellmesh_replica::{Note, Replica};

use super::recent::KEPT_TIME;
use super::turns::{Point, RUNS_TOLD};
use super::{Notifier, Publication};

const NOTE: &[u8] = b"notify/ends";
/// A run's last number is saved once it has published nothing for this long.
const QUIET_TIME: Duration = Duration::from_secs(1);
/// The last number of an open run. No message has it.
const OPEN: u64 = u64::MAX / 2;

/// A run's last stamp, and the Unix time of that unless it is not known yet.
type End = (Dot, Option<u64>);

pub(super) struct Ends {
    /// The oldest first.
    earlier: Vec<End>,
    are_taken_in: bool,
    /// While this run is open, when it last had messages.
    busy_at: Option<Now>,
}

impl Ends {
    pub fn open(replica: &Replica) -> Self {
        let saved = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes(&note).ok());
        Self { earlier: saved.unwrap_or_default(), are_taken_in: false, busy_at: None }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.busy_at.map(|at| at.uptime + QUIET_TIME)
    }

    /// On a full disk the note stays as it was.
    fn save(&self, own: Option<End>, replica: &Replica) {
        let all = Vec::from_iter(self.earlier.iter().copied().chain(own));
        let value =
            postcard::to_stdvec(&all[all.len().saturating_sub(RUNS_TOLD)..]).expect("a vector takes any message");
        drop(replica.put_notes(vec![Note { name: NOTE.into(), value: Some(value.into()) }]));
    }
}

impl Notifier {
    /// Call it before any message is sent again.
    pub(super) fn take_in_earlier_runs(&mut self, now: Now) {
        if std::mem::replace(&mut self.ends.are_taken_in, true) {
            return;
        }
        let has_crashed = self.ends.earlier.iter().any(|(_, at_ms)| at_ms.is_none());
        self.ends.earlier.iter_mut().for_each(|(_, at_ms)| _ = at_ms.get_or_insert(now.unix_ms));
        for (last, at_ms) in self.ends.earlier.clone() {
            let age_ms = at_ms.map_or(0, |at_ms| now.unix_ms.saturating_sub(at_ms)).try_into().unwrap_or(u32::MAX);
            match last.sequence {
                // It is kept for the field cells that turn to this one.
                OPEN => self.take_in((Some(last), age_ms), &Publication::loss(None, ""), None, now),
                _ => self.messages.turns.note_ended(last.actor, Point::new(last.sequence, age_ms, now.uptime)),
            }
            if Duration::from_millis(age_ms.into()) < KEPT_TIME {
                self.messages.passed_at = Some(now.uptime);
            }
        }
        if has_crashed {
            self.ends.save(None, &self.executor.replica);
        }
    }

    /// Call it whenever a message of this cell's clients is about to leave.
    pub(super) fn open_run(&mut self, now: Now) {
        let replica = &self.executor.replica;
        if self.post.tier == Tier::Core && replica.allows(V8) && self.ends.busy_at.replace(now).is_none() {
            self.ends.save(Some((Dot { actor: replica.actor(), sequence: OPEN }, None)), replica);
        }
    }

    pub(super) fn close_run_if_quiet(&mut self, now: Now) {
        if self.ends.wake_at().is_some_and(|at| at <= now.uptime) {
            match self.first_message.is_none() && self.executor.channels.is_empty() {
                true => self.close_run(),
                false => self.open_run(now),
            }
        }
    }

    /// Each message must have its stamp by now.
    pub(super) fn close_run(&mut self) {
        if let Some(busy_at) = self.ends.busy_at.take() {
            let own = self.messages.last_stamp.map(|(last, _)| (last, Some(busy_at.unix_ms)));
            self.ends.save(own, &self.executor.replica);
        }
    }
}
