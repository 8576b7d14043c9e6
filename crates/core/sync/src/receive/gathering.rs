//! Gathers a fast backlog's batches, so that the replica can [stow](Replica::stow) their large payloads together.

use std::time::Duration;

use cellmesh_replica::{Lot, Lsn, Refusal, Replica};

use super::Receiver;
use crate::{Error, Step};

/// More batches are awaited for as long as their large payloads have come at this many bytes a second. Slower ones hardly
/// burden the log. Nor does a link to another home hold a backlog to less.
const RATE_MIN: f64 = 25e6;
/// A batch with less than this part of the least lot is merged at once.
const FIRST_BATCH_SHARE: usize = 16;

/// How a held frame's large payloads reach the disk.
pub(super) enum Stowing {
    /// That is open, for so many bytes that were unpacked then.
    Undecided { bytes: usize, since: Duration },
    /// They are in this lot. Until then it waits for links to pass on what was merged before, up to that place.
    Stowed { lot: Lot, until: Duration, after: Lsn },
    /// The frame may be merged. They go by the log, unless there is a lot.
    Ready { _lot: Option<Lot> },
}

impl Receiver {
    /// Gets the next frames ready. Returns when to look again, if they are not.
    pub(super) fn gather(
        &mut self,
        replica: &Replica,
        now: Duration,
        step: &mut Step,
    ) -> Result<Option<Duration>, Error> {
        if let Some(&Stowing::Undecided { since, .. }) = self.held.front().map(|held| &held.stowing)
            && let Some(until) = self.decide(since, replica, now, step)?
        {
            return Ok(Some(until));
        }
        if let Some(&Stowing::Stowed { until, after, .. }) = self.held.front().map(|held| &held.stowing) {
            self.share.note_lot(now);
            // Until it is published, the last lot takes memory that the log does not count.
            let is_unpublished = replica.published().lsn < after && replica.health().is_ok();
            if is_unpublished || (now < until && !self.share.is_passed_on(after)) {
                replica.expect_sync(after);
                return Ok(Some(now + self.config.retry / 25));
            }
            for held in &mut self.held {
                if let Stowing::Stowed { lot, .. } = &held.stowing {
                    held.stowing = Stowing::Ready { _lot: Some(lot.clone()) };
                }
            }
        }
        Ok(None)
    }

    /// Stows the undecided frames or leaves them to the log, unless it returns until when it would rather wait.
    fn decide(
        &mut self,
        since: Duration,
        replica: &Replica,
        now: Duration,
        step: &mut Step,
    ) -> Result<Option<Duration>, Error> {
        let until = |bytes: usize| since + Duration::from_secs_f64(bytes as f64 / RATE_MIN);
        let bytes_min = self.config.lot_bytes_min;
        // The sender fills the rest of its credit meanwhile.
        while (bytes_min.div_ceil(FIRST_BATCH_SHARE)..self.confirmed.1 / 2).contains(&self.gathered_bytes())
            && self.held_weight() < self.share.bytes(&self.config) / 2
        {
            if !self.unpack(replica, now, step)? {
                let until = until(self.gathered_bytes());
                if now < until && self.confirmed.1 / 2 >= bytes_min {
                    return Ok(Some(until));
                }
                break;
            }
        }
        let (mut lot, until, after) = (None, until(self.gathered_bytes()), self.lsn);
        if self.gathered_bytes() >= bytes_min {
            if replica.is_store_behind() && replica.health().is_ok() {
                return Ok(Some(now + self.config.retry / 5));
            }
            let undecided = self.held.iter().filter(|held| matches!(held.stowing, Stowing::Undecided { .. }));
            let frames = undecided.map(|held| &held.frame);
            lot = match replica.stow(frames) {
                // The merge finds that out too, and waits.
                Err(Refusal::DiskFull | Refusal::Stopped(_)) => None,
                stowed => stowed?,
            };
        }
        for held in self.held.iter_mut().filter(|held| matches!(held.stowing, Stowing::Undecided { .. })) {
            held.stowing =
                lot.clone().map_or(Stowing::Ready { _lot: None }, |lot| Stowing::Stowed { lot, until, after });
        }
        Ok(None)
    }

    fn gathered_bytes(&self) -> usize {
        self.held.iter().map(|held| if let Stowing::Undecided { bytes, .. } = held.stowing { bytes } else { 0 }).sum()
    }
}
