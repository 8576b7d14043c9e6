//! Putting sorted files into the store together with their knowledge, past the log and the cache.
//!
//! The store gets both at once, and durably. Only then does the log say that the knowledge has risen, so that it is
//! published and confirmed like any other rise.

use std::sync::atomic::Ordering;

use cellmesh_crdt::{Knowledge, probe};

use crate::journal::Before;
use crate::log::entry::Head;
use crate::pairing::Turn;
use crate::store::meta::{self, Meta};
use crate::{Batch, Excerpt, Lsn, Positions, Refusal, Replica, SortedFiles, StorageError, Table};

/// Rows of whole keys, with all that must reach the store together with them.
pub(crate) struct Ingestion {
    /// Each row replaces the store's.
    pub files: Vec<SortedFiles>,
    /// What they add to the knowledge.
    pub gain: Knowledge,
    /// What they add to the journals.
    pub marks: Excerpt,
}

impl Replica {
    /// Returns the place in the log after which the gain may be told. It takes a write-back and a flush.
    ///
    /// The range must be empty, and the caller keeps merges and writes off it. Fetches may look at its keys meanwhile.
    pub(crate) fn ingest(
        &self,
        range: &Positions,
        Ingestion { files, gain, marks }: Ingestion,
    ) -> Result<Lsn, Refusal> {
        let (backing, mut unstored) = (&self.cache.backing, self.write_backs.unstored_cut.lock());
        self.health()?;
        // The files must come after each drop and change that the log has of their spans.
        self.write_back_with(&mut unstored, || Ok(None))?;
        probe!("sorted files are ingested");
        let (stored, mut batch) = (self.stored.lock().clone(), Batch::default());
        let next_knowledge = Knowledge::joined([&*stored.knowledge, &gain]);
        let before = Before {
            store: &*backing.store,
            codec: &backing.codec,
            knowledge: &stored.knowledge,
            next_knowledge: &next_knowledge,
            was_flushed: self.write_backs.was_flushed.swap(true, Ordering::Relaxed),
            is_unsound: false,
            dropped: &[],
            limits: self.config.journal,
        };
        let journals = stored.journals.after(&mut batch, (marks, None), &before);
        let journals = journals.map_err(|error| self.health.read_failed(error))?;
        batch.set(
            Table::Meta,
            meta::ROW_KEY,
            Some(&Meta::encode(self.format_version(), stored.lsn, &next_knowledge, &backing.codec.actors)),
        );
        self.note_ingestion(&gain.spans(), &mut batch).map_err(|error| self.health.read_failed(error))?;
        self.hide_arrivals(Some(range));
        if let Err(error) = backing.store.ingest(&batch, files, &gain.spans()) {
            // A full disk has taken nothing. Any other failure may have left some of the rows, and stops the replica.
            (error == StorageError::Full).then(|| self.hide_arrivals(None));
            return Err(self.health.write_failed(error));
        }
        // Snapshots stay as they are until the next write-back, since none may be ahead of what is published.
        *self.write_backs.ingested_journals.lock() = Some(journals);

        let lsn = self.turn_over((range, Turn::Arrived), |mut knowledge| {
            let mut lsn = Lsn::default();
            for (span, gain) in gain.iter() {
                knowledge.raise(span, gain);
                let head = Head::Ingested { span: span.clone(), gain: gain.clone() };
                lsn = self.log.append_head(self.log.lock_tail(), &head).lsn;
            }
            lsn
        });
        assert!(lsn > stored.lsn, "rows are ingested with no knowledge");
        Ok(lsn)
    }
}
