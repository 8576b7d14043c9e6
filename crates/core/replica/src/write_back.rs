//! Bringing the store up to one place in the log, and freeing the log below it.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cellmesh_crdt::{Actor, Border, Knowledge};
use parking_lot::Mutex;

use crate::journal::{Audit, BackfillStep, Before, Journals};
use crate::log::entry::Head;
use crate::log::tail::LockedTail;
use crate::snapshot::Stored;
use crate::store::meta::Foundation;
use crate::store::{Batch, row_key};
use crate::watched_units::WatchedUnits;
use crate::{Lsn, Refusal, Replica, StorageError};

/// An ended epoch, encoded.
pub(crate) struct Cut {
    batch: Batch,
    lsn: Lsn,
    /// The journals as the batch leaves them.
    journals: Journals,
    has_meta: bool,
}

/// What one write-back leaves for the next.
pub(crate) struct WriteBacks {
    /// Held for a whole write-back. It keeps an epoch that found the disk full.
    pub unstored_cut: Mutex<Option<Cut>>,
    /// The journals, if an ingestion has changed them since the last cut.
    pub ingested_journals: Mutex<Option<Journals>>,
    /// Held while the log is trimmed.
    trimming: Mutex<()>,
    /// Whether the store was flushed since its last batch.
    pub was_flushed: AtomicBool,
    pub audit: Audit,
    foundation: Mutex<Foundation>,
    pub watched: Mutex<Option<WatchedUnits>>,
}

impl WriteBacks {
    pub fn new(actor: Actor) -> Self {
        let (unstored_cut, ingested_journals, trimming, was_flushed, foundation, watched) = Default::default();
        Self { unstored_cut, ingested_journals, trimming, was_flushed, audit: Audit::new(actor), foundation, watched }
    }
}

impl Replica {
    /// Writes all that has changed to the store, and returns whether anything had.
    ///
    /// It syncs and publishes the log as far as it needs to, since the store takes only synced changes.
    pub fn write_back(&self) -> Result<bool, Refusal> {
        self.write_back_with(&mut self.write_backs.unstored_cut.lock(), || Ok(None))
    }

    /// Brings the store up to this place at least. Callers that wait at the same time share one write-back.
    pub(crate) fn write_back_to(&self, lsn: Lsn) -> Result<bool, Refusal> {
        let mut unstored = self.write_backs.unstored_cut.lock();
        let is_there = self.stored.lock().lsn >= lsn;
        if is_there { Ok(false) } else { self.write_back_with(&mut unstored, || Ok(None)) }
    }

    /// Writes back even if nothing has changed, so that the replica lets go of its snapshot of the store.
    pub fn renew_snapshot(&self) -> Result<bool, Refusal> {
        self.health()?;
        self.write_back_with(&mut self.write_backs.unstored_cut.lock(), || {
            self.log.append_nothing(0);
            Ok(None)
        })
    }

    /// Makes history reach back to a store that takes no writes, unless the log cannot be read either.
    pub(crate) fn bridge_to_store(&self) {
        let _unstored = self.write_backs.unstored_cut.lock();
        let stored = self.stored.lock().clone();
        drop(self.reread_history(&stored));
    }

    /// Reads some more of a store from before the journals, and gives it [what a return needs](crate::Block).
    /// Returns whether any is left.
    pub fn backfill(&self) -> Result<bool, Refusal> {
        /// The marks of a step take a small part of what a batch may.
        const UNWRITTEN_BYTES_PER_UNIT: usize = 1024;
        let is_lacking = || {
            let stored = self.stored.lock();
            stored.journals.lacks_backfill(&stored.knowledge)
        };
        if is_lacking() {
            self.health()?;
            self.write_back_with(&mut self.write_backs.unstored_cut.lock(), || {
                self.log.append_nothing(0);
                // The log that was replayed may have forgotten removals too, so the blocks must come after it.
                let Some(stored) = Some(self.stored.lock().clone()).filter(|it| it.history_position() > 0) else {
                    return Ok(None);
                };
                BackfillStep::read(
                    &self.snapshot_of(stored),
                    self.config.unwritten_bytes_max / UNWRITTEN_BYTES_PER_UNIT,
                )
            })?;
        }
        Ok(is_lacking())
    }

    pub(crate) fn write_back_with(
        &self,
        unstored: &mut Option<Cut>,
        read_step: impl FnOnce() -> Result<Option<BackfillStep>, Refusal>,
    ) -> Result<bool, Refusal> {
        // Stretches that differ only in the own entry coalesce once it is raised.
        drop(self.lock_knowledge());
        let retried = self.store_synced(unstored)?;
        *unstored = self.cut(read_step()?, |tail| self.log.append_head(tail, &Head::Cut).lsn)?;
        Ok(self.store_synced(unstored)? || retried)
    }

    pub(crate) fn store_synced(&self, unstored: &mut Option<Cut>) -> Result<bool, Refusal> {
        let Some(cut) = unstored else { return Ok(false) };
        self.settle()?;
        let (knowledge, history_position) = self.publisher.lock().at_cut.clone();
        self.store_cut(cut, knowledge, history_position).map_err(|error| self.health.write_failed(error))?;
        *unstored = None;
        Ok(true)
    }

    /// Ends the epoch and encodes it, unless nothing was logged in it. `place` says where in the log it ends.
    pub(crate) fn cut(
        &self,
        step: Option<BackfillStep>,
        place: impl FnOnce(LockedTail) -> Lsn,
    ) -> Result<Option<Cut>, Refusal> {
        if self.log.lock_tail().is_cut() {
            return Ok(None);
        }
        let ended_lots = self.cache.stowage.take_ended();
        let mut unsent = self.unsent.removals.lock();
        let mut shards = self.cache.lock_all();
        self.health.check_not_stopped()?;
        let (epoch, layout) = (shards[0].ledger.epoch, shards[0].ledger.layout.clone());
        shards.iter_mut().for_each(|shard| shard.cut());
        // With these two held as well, nothing else can be logged.
        let (knowledge, mut notes) = (self.knowledge.lock(), self.notes.lock());
        let next_knowledge = knowledge.clone();
        notes.cut();
        let removals = take(&mut *self.removals.lock());
        let lsn = place(self.log.lock_tail());
        let mut tail = self.log.lock_tail();
        (tail.cut, tail.cut_bytes) = (lsn, take(&mut tail.dirty_bytes));
        drop((tail, notes, knowledge, shards));
        let unsent_notes = unsent.as_mut().map(|unsent| unsent.end_epoch(&removals, lsn, self));
        drop(unsent);

        let mut batch = self.cache.write_cut();
        unsent_notes.iter().flatten().for_each(|note| note.write(&mut batch));
        self.show_watched_units(&batch).map_err(|error| self.health.read_failed(error))?;
        let notes = self.notes.lock().cut.clone();
        notes.write(&mut batch);
        ended_lots.into_iter().for_each(|lot| lot.write(&mut batch));
        let dropped = layout.dropped.iter().filter(|(_, deleted_in)| *deleted_in == epoch);
        let dropped = Vec::from_iter(dropped.map(|(positions, _)| Border::around(positions.clone())));
        dropped.iter().for_each(|span| batch.clear_items(row_key::span(span)));
        let (stored, backing) = (self.stored.lock().clone(), &self.cache.backing);
        let is_unsound = !self.write_backs.audit.check_more(&self.snapshot_of(stored.clone()))?;
        let before = Before {
            is_unsound,
            store: &*backing.store,
            codec: &backing.codec,
            knowledge: &stored.knowledge,
            next_knowledge: &next_knowledge,
            was_flushed: self.write_backs.was_flushed.swap(false, Ordering::Relaxed),
            dropped: &dropped,
            limits: self.config.journal,
        };
        let ingested = self.write_backs.ingested_journals.lock().take();
        let journals = (ingested.as_ref().unwrap_or(&stored.journals))
            .after(&mut batch, (removals.into(), step), &before)
            .map_err(|error| self.health.read_failed(error))?;
        self.derive_indexes(&mut batch, &dropped).map_err(|error| self.health.read_failed(error))?;
        Ok(Some(Cut { batch, lsn, journals, has_meta: false }))
    }

    /// Writes an epoch's batch, with the knowledge at its end.
    pub(crate) fn store_cut(
        &self,
        cut: &mut Cut,
        knowledge: Arc<Knowledge>,
        history_position: u64,
    ) -> Result<(), StorageError> {
        let backing = &self.cache.backing;
        // After a full disk the batch is written again, and has this row already.
        if !std::mem::replace(&mut cut.has_meta, true) {
            let (version, actors) = (self.format_version(), &backing.codec.actors);
            self.write_backs.foundation.lock().add_rows(&mut cut.batch, version, cut.lsn, &knowledge, actors);
        }
        backing.store.write(&cut.batch).inspect_err(|_| *self.write_backs.foundation.lock() = Foundation::default())?;
        let history_position = history_position.into();
        let (journals, open_leaves) = (take(&mut cut.journals), Default::default());
        let stored =
            Stored { rows: backing.store.snapshot(), knowledge, lsn: cut.lsn, history_position, journals, open_leaves };
        *self.stored.lock() = Arc::new(stored);
        self.history.write().is_kept_whole = false;
        let _notes = self.notes.lock().cut_is_stored();
        self.cache.cut_is_stored();
        let mut tail = self.log.tail.lock();
        tail.cut_bytes = 0;
        self.log.relieve(tail);
        Ok(())
    }

    /// Whether the log has grown enough for [`Replica::trim_log`].
    pub fn is_trim_due(&self) -> bool {
        self.log.is_trim_due()
    }

    /// Writes back, flushes the store, and frees the segments that a restart no longer needs.
    pub fn trim_log(&self) -> Result<(), Refusal> {
        // As much as is written between two trims is kept for reuse.
        self.trim(self.config.log_trim_bytes * 2)
    }

    /// Trims the log and gives its spare space back, as suits a cell that has gone quiet.
    pub fn shrink_log(&self) -> Result<(), Refusal> {
        self.write_back()?;
        match self.log.shrink() {
            // The trim may make room.
            Ok(()) | Err(StorageError::Full) => self.trim(0),
            Err(error) => Err(self.health.write_failed(error)),
        }
    }

    fn trim(&self, spare_bytes_max: usize) -> Result<(), Refusal> {
        let _trimming = self.write_backs.trimming.lock();
        let booked = self.bookings().booked();
        self.write_back()?;
        let (lsn, epoch) = (self.stored.lock().lsn, self.cache.stored_epoch());
        let trimmed = self.cache.backing.store.flush().and_then(|()| self.log.segments.trim(lsn, spare_bytes_max));
        trimmed.map_err(|error| self.health.write_failed(error))?;
        self.cache.stowage.note_flushed(epoch);
        self.settle_bookings(booked);
        self.write_backs.was_flushed.store(true, Ordering::Relaxed);
        self.log.relieve(self.log.tail.lock());
        Ok(())
    }

    /// Makes a spare log segment if there is none, and finds out whether the disk is full.
    ///
    /// Writes stay refused after [`Refusal::DiskFull`] until a call of this succeeds.
    pub fn prepare_log(&self) -> Result<(), Refusal> {
        self.health.check_not_stopped()?;
        self.look_for_order_room();
        if self.bookings().take_wish()
            || self.log.segments.is_too_large(self.kept_bytes() + self.upkeep_bytes())
            || (self.health().is_ok() && self.owes_more_than_fits())
        {
            // The log would take the room that the store is about to need.
            let _hold = self.hold_writes();
            self.shrink_log()?;
        }
        if !self.log.segments.has_room_for_spare(self.upkeep_bytes()) {
            self.health.set_disk_full(true);
            self.free_reserve()?;
            return Err(Refusal::DiskFull);
        }
        let was_full = self.health().is_err();
        if was_full {
            // A spare or new writes could take the room that the store needs, and then the log could never be freed.
            self.trim(0)?;
        }
        self.log.segments.prepare().map_err(|error| self.health.write_failed(error))?;
        if was_full {
            self.health.note_saving();
            self.health.set_disk_full(false);
        }
        Ok(())
    }
}
