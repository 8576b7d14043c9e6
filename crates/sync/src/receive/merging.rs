//! Merges held frames into the replica, once their removals are found.

use cellmesh_crdt::{Frame, Now, Span, probe};
use cellmesh_replica::{Refusal, Replica, Snapshot, Verdict};

use super::removals::{self, Search};
use super::{Attempt, Held, Receiver};
use crate::wire::{Message, ToSender};
use crate::{Config, Error, Lane, Step};

impl Receiver {
    /// Merges held frames to the end of the first batch, or until one has to wait.
    pub(super) fn merge_batch(&mut self, replica: &Replica, now: Now, step: &mut Step) -> Result<Attempt, Error> {
        let batch = self.held.front().map(|held| held.id.batch);
        while let Some(mut held) = self.held.pop_front_if(|held| Some(held.id.batch) == batch) {
            match self.attempt(&mut held, replica, now, step) {
                Ok(Attempt::Merged) => (),
                Ok(Attempt::Rejected) | Err(Refusal::NotAccepted) => self.answer(ToSender::Reject(held.id)),
                Ok(unfinished) => {
                    self.held.push_front(held);
                    return Ok(unfinished);
                }
                Err(Refusal::Busy | Refusal::DiskFull) => {
                    self.held.push_front(held);
                    return Ok(Attempt::Later);
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
        Ok(Attempt::Merged)
    }

    fn attempt(&mut self, held: &mut Held, replica: &Replica, now: Now, step: &mut Step) -> Result<Attempt, Refusal> {
        if !self.is_wanted(&held.frame.span) {
            return Ok(Attempt::Rejected);
        }
        if !held.closings.is_empty() {
            if !replica.latest(&held.frame.span).0.covers(&held.frame.span, &held.frame.base) {
                return Ok(Attempt::Rejected);
            }
            replica.add_closings(&held.closings)?;
            held.closings.clear();
        }
        if held.search.can_compare() || matches!(held.search, Search::Listed(_)) {
            let (known, _) = replica.latest(&held.frame.span);
            if !known.covers(&held.frame.span, &held.frame.base) {
                return Ok(Attempt::Rejected);
            }
            if known.covers(&held.frame.span, &held.frame.upto) {
                held.search = Search::Done;
            } else {
                replica.check_writable()?;
                let Some(snapshot) = snapshot_for(&held.frame, replica)? else { return Ok(Attempt::Later) };
                if let Search::Listed(list) = &held.search {
                    let (first, rest) =
                        removals::by_list(&held.frame, list, &snapshot, self.config.compared_items_max)?;
                    return Ok(match (self.accept(&first, replica, now)?, rest) {
                        (Attempt::Merged, Some(rest)) => {
                            held.frame = rest;
                            Attempt::Continued
                        }
                        (attempt, _) => attempt,
                    });
                }
                compare(held, &snapshot, &self.config, step)?;
            }
        }
        if matches!(held.search, Search::Done) { self.accept(&held.frame, replica, now) } else { Ok(Attempt::Waiting) }
    }

    fn is_wanted(&self, span: &Span) -> bool {
        self.wanted.gaps(span).next().is_none()
    }

    fn accept(&mut self, frame: &Frame, replica: &Replica, now: Now) -> Result<Attempt, Refusal> {
        Ok(match replica.accept(frame, self.source, now)? {
            Verdict::Accepted(lsn) => {
                self.lsn = self.lsn.max(lsn);
                Attempt::Merged
            }
            Verdict::Rejected { .. } => Attempt::Rejected,
        })
    }

    /// Compares one chunk that is not yet first. Returns whether there was one.
    pub(super) fn compare_ahead(&mut self, replica: &Replica, step: &mut Step) -> Result<bool, Refusal> {
        let Some(held) = self.held.iter_mut().find(|held| held.search.can_compare() && !held.early) else {
            return Ok(false);
        };
        probe!("sync: a chunk was compared ahead of its turn");
        match snapshot_for(&held.frame, replica)? {
            Some(snapshot) => compare(held, &snapshot, &self.config, step)?,
            None => held.early = true,
        }
        Ok(true)
    }
}

/// A snapshot with all that both this cell and the frame's sender have seen. The store's last one costs nothing.
fn snapshot_for(frame: &Frame, replica: &Replica) -> Result<Option<Snapshot>, Refusal> {
    let both = frame.base.meet(&frame.upto);
    let will_do = |snapshot: &Snapshot| snapshot.knowledge().covers(&frame.span, &both);
    let stored = replica.stored_snapshot(&frame.span)?;
    Ok(Some(if will_do(&stored) { stored } else { replica.snapshot(&frame.span)? }).filter(will_do))
}

fn compare(held: &mut Held, snapshot: &Snapshot, config: &Config, step: &mut Step) -> Result<(), Refusal> {
    if let Some(need) = held.search.compare(&mut held.frame, snapshot, config.compared_items_max)? {
        step.send(Lane::Control, &Message::ToSender(ToSender::Need(held.id, need)));
    }
    Ok(())
}
