//! A core cell keeps on disk how far the messages of its last runs went, so that it can tell cells that have missed some.
//!
//! Saving each number would cost a sync. So while it publishes, the disk says only that the run is *open*. If it crashes then, nobody
//! can know what it had yet to send, and all subscribers are closed. No publisher is answered before the disk says so.

use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Dot, Now, Tier};
use cellmesh_replica::{Lsn, Note, Replica};

use super::recent::KEPT_TIME;
use super::turns::{Point, RUNS_TOLD};
use super::{Notifier, Publication};
use crate::work::Executor;

const NOTE: &[u8] = b"notify/ends";
/// Then an open run.
const OPEN_PREFIX: &[u8] = b"notify/open/";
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
    /// When this run last had messages, unless its end has been saved since.
    busy_at: Option<Now>,
}

impl Ends {
    pub fn open(replica: &Replica) -> Self {
        let saved = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes(&note).ok());
        let mut earlier: Vec<End> = saved.unwrap_or_default();
        let open = replica.notes(OPEN_PREFIX, b"", usize::MAX).unwrap_or_default().into_iter();
        for actor in open.filter_map(|(name, _)| Some(Actor(u64::from_be_bytes(*name.last_chunk()?)))) {
            earlier.retain(|(last, _)| last.actor != actor);
            earlier.push((Dot { actor, sequence: OPEN }, None));
        }
        Self { earlier, are_taken_in: false, busy_at: None }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.busy_at.map(|at| at.uptime + QUIET_TIME)
    }

    /// Returns whether it has. On a full disk the notes stay as they were.
    fn save(&self, own: Option<End>, replica: &Replica) -> bool {
        let all = Vec::from_iter(self.earlier.iter().copied().chain(own));
        let value =
            postcard::to_stdvec(&all[all.len().saturating_sub(RUNS_TOLD)..]).expect("a vector takes any message");
        let closed = all.iter().map(|(last, _)| Note { name: open_name(last.actor), value: None });
        replica.put_notes(closed.chain([Note { name: NOTE.into(), value: Some(value.into()) }]).collect()).is_ok()
    }
}

fn open_name(run: Actor) -> Blob {
    Blob::fused(OPEN_PREFIX, &run.0.to_be_bytes())
}

/// Logs that a core cell's run is open. A full disk takes that once, since it closes none.
pub(super) fn open_run(executor: &Executor) -> Option<Lsn> {
    let replica = &executor.replica;
    (!executor.is_field()).then_some(())?;
    replica.put_notes_in_reserve(vec![Note { name: open_name(replica.actor()), value: Some(Blob::new(&[0])) }]).ok()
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
    pub(super) fn note_busy(&mut self, now: Now) {
        self.ends.busy_at = (self.post.tier == Tier::Core).then_some(now);
    }

    pub(super) fn close_run_if_quiet(&mut self, now: Now) {
        if self.ends.wake_at().is_some_and(|at| at <= now.uptime) {
            match self.first_message.is_none() && self.executor.channels.is_empty() {
                true => self.close_run(),
                false => self.note_busy(now),
            }
        }
    }

    /// Each message must have its stamp by now.
    pub(super) fn close_run(&mut self) {
        if let Some(busy_at) = self.ends.busy_at.take() {
            let own = self.messages.last_stamp.map(|(last, _)| (last, Some(busy_at.unix_ms)));
            self.executor.channels.close_run(|| own.is_some() && self.ends.save(own, &self.executor.replica));
        }
    }
}
