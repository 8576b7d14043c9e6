//! Gathers a fast backlog's batches, so that the replica can [stow](Replica::stow) their large payloads together.

use std::time::Duration;

use cellmesh_replica::{Lot, Refusal, Replica};

use super::Receiver;
use crate::{Error, Step};

/// More batches are awaited for as long as their large payloads have come at this many bytes a second. Slower ones hardly
/// burden the log.
const RATE_MIN: f64 = 25e6;
/// A batch with less than this part of the least lot is merged at once.
const FIRST_BATCH_SHARE: usize = 16;

/// How a held frame's large payloads reach the disk.
pub(super) enum Stowing {
    /// That is open, for so many bytes that were unpacked then.
    Undecided { bytes: usize, since: Duration },
    /// By the log, unless there is a lot.
    Decided { _lot: Option<Lot> },
}

impl Receiver {
    /// Decides how the next frames are merged. Returns until when it would rather wait for more.
    pub(super) fn gather(
        &mut self,
        replica: &Replica,
        now: Duration,
        step: &mut Step,
    ) -> Result<Option<Duration>, Error> {
        let Some(&Stowing::Undecided { since, .. }) = self.held.front().map(|held| &held.stowing) else {
            return Ok(None);
        };
        let bytes_min = self.config.lot_bytes_min;
        // The sender fills the rest of its credit meanwhile.
        while (bytes_min.div_ceil(FIRST_BATCH_SHARE)..self.confirmed.1 / 2).contains(&self.gathered_bytes())
            && self.held_weight() < self.share.bytes(&self.config)
        {
            if !self.unpack(replica, now, step)? {
                let until = since + Duration::from_secs_f64(self.gathered_bytes() as f64 / RATE_MIN);
                if now < until && self.confirmed.1 / 2 >= bytes_min {
                    return Ok(Some(until));
                }
                break;
            }
        }
        let mut lot = None;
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
            held.stowing = Stowing::Decided { _lot: lot.clone() };
        }
        Ok(None)
    }

    fn gathered_bytes(&self) -> usize {
        self.held.iter().map(|held| if let Stowing::Undecided { bytes, .. } = held.stowing { bytes } else { 0 }).sum()
    }
}
