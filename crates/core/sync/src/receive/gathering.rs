//! Gathers a fast backlog's batches, so that the replica can [stow](Replica::stow) their large payloads together.
//!
//! While one lot is written, the one before it is merged and the next is unpacked.

use std::time::Duration;

use cellmesh_replica::{Lot, Refusal, Replica};

use super::{Held, Receiver};
use crate::{Error, Step};

/// More batches are awaited for as long as their large payloads have come at this many bytes a second. Slower ones hardly
/// burden the log. Nor does a link to another home hold a backlog to less.
const RATE_MIN: f64 = 25e6;
/// A batch with less than this part of the least lot is merged at once.
const FIRST_BATCH_SHARE: usize = 16;

/// The sender's credit must cover the lot that is written, one that is part merged and part unpacked, and what is under way.
const LOTS_PER_CREDIT: usize = 3;

/// How a held frame's large payloads reach the disk.
pub(super) enum Stowing {
    /// That is open, for so many bytes that were unpacked then.
    Undecided { bytes: usize, since: Duration },
    /// They are in this lot of so many bytes. In its turn, it waits until then at most for links to pass on the last.
    Stowed { lot: Lot, bytes: usize, until: Option<Duration> },
    /// The frame may be merged. They go by the log, unless there is a lot.
    Ready { lot: Option<Lot> },
}

impl Receiver {
    /// Gets the next frames ready. Returns when to look again, if they are not.
    pub(super) fn gather(
        &mut self,
        replica: &Replica,
        now: Duration,
        step: &mut Step,
    ) -> Result<Option<Duration>, Error> {
        loop {
            let has_lot = self.has_whole_lot();
            if has_lot && !self.waits_for_store(replica, now) {
                self.decide(replica)?;
            }
            self.begin_lot(replica, now);
            let since = match self.held.front().map(|held| &held.stowing) {
                None | Some(Stowing::Ready { .. }) => return Ok(None),
                Some(&Stowing::Undecided { since, .. }) => since,
                Some(Stowing::Stowed { .. }) => {
                    if self.may_unpack_ahead() && self.unpack(replica, now, step)? {
                        continue;
                    }
                    return Ok(Some(now + self.config.retry / 50));
                }
            };
            let (bytes, bytes_min) = (self.gathered().0, self.config.lot_bytes_min);
            if !has_lot && bytes >= bytes_min.div_ceil(FIRST_BATCH_SHARE) {
                let until = since + time_for(bytes);
                if self.unpack(replica, now, step)? {
                    continue;
                } else if now < until && self.lot_bytes() >= bytes_min {
                    return Ok(Some(until));
                }
            }
            if self.waits_for_store(replica, now) {
                return Ok(Some(now + self.config.retry / 5));
            }
            self.decide(replica)?;
        }
    }

    /// Whether lots are under way, and the next has room for another batch.
    pub(super) fn may_unpack_ahead(&self) -> bool {
        let is_in_lot = |held: &Held| matches!(held.stowing, Stowing::Stowed { .. } | Stowing::Ready { lot: Some(_) });
        self.held.front().is_some_and(is_in_lot)
            && self.held_weight() < self.share.bytes(&self.config)
            && !self.has_whole_lot()
    }

    /// Readies the first lot's frames, if their turn has come.
    fn begin_lot(&mut self, replica: &Replica, now: Duration) {
        let Some(Held { stowing: Stowing::Stowed { lot, bytes, until }, .. }) = self.held.front_mut() else { return };
        self.share.note_lot(now);
        let is_patient = now < *until.get_or_insert(now + time_for(*bytes));
        // Until it is published, the last lot takes memory that the log does not count.
        let is_unpublished = replica.published().lsn < self.lsn && replica.health().is_ok();
        if lot.is_being_written() || is_unpublished || (is_patient && !self.share.is_passed_on(self.lsn)) {
            return replica.expect_sync(self.lsn);
        }
        let first = lot.clone();
        let is_of_first = |held: &&mut Held| matches!(&held.stowing, Stowing::Stowed { lot, .. } if *lot == first);
        for held in self.held.iter_mut().take_while(is_of_first) {
            held.stowing = Stowing::Ready { lot: Some(first.clone()) };
        }
    }

    /// Stows the undecided frames, or leaves them to the log.
    fn decide(&mut self, replica: &Replica) -> Result<(), Error> {
        let (bytes, frames) = (self.gathered().0, self.held.iter().filter(|held| is_undecided(held)));
        let lot = match (bytes >= self.config.lot_bytes_min).then(|| replica.stow(frames.map(|held| &held.frame))) {
            // The merge finds that out too, and waits.
            None | Some(Err(Refusal::DiskFull | Refusal::Stopped(_))) => None,
            Some(stowed) => stowed?,
        };
        for held in self.held.iter_mut().filter(|held| is_undecided(held)) {
            held.stowing =
                lot.clone().map_or(Stowing::Ready { lot: None }, |lot| Stowing::Stowed { lot, bytes, until: None });
        }
        Ok(())
    }

    /// New writes do not wait, unless they are as heavy as a lot.
    fn waits_for_store(&self, replica: &Replica, now: Duration) -> bool {
        (self.share.takes_backlog() || self.gathered().0 >= self.config.lot_bytes_min) && replica.holds_backlogs(now)
    }

    fn lot_bytes(&self) -> usize {
        self.confirmed.1 / LOTS_PER_CREDIT
    }

    fn has_whole_lot(&self) -> bool {
        let (bytes, weight) = self.gathered();
        bytes > self.lot_bytes() || weight > self.share.bytes(&self.config) / 2
    }

    /// The large payloads' bytes and the weight of the undecided frames.
    fn gathered(&self) -> (usize, usize) {
        self.held.iter().fold((0, 0), |sums, held| match held.stowing {
            Stowing::Undecided { bytes, .. } => (sums.0 + bytes, sums.1 + held.weight),
            _ => sums,
        })
    }
}

fn is_undecided(held: &Held) -> bool {
    matches!(held.stowing, Stowing::Undecided { .. })
}

fn time_for(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / RATE_MIN)
}
