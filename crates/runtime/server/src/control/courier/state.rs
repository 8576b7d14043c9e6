//! A replica's state of some spans at one moment, as the records of a courier file.

use std::io::Write;

use anyhow::Result;
use cellmesh_courier::{Chunk, Limits, Writer, chunks, unstored};
use cellmesh_crdt::{Knowledge, Now, Spans, without};
use cellmesh_replica::{Replica, Snapshot};

pub(crate) struct State<'a> {
    replica: &'a Replica,
    spans: Spans,
    snapshot: Snapshot,
    /// What is saved, and has not reached the store.
    latest: Vec<Chunk>,
    /// All that it has, also beyond the spans.
    pub packed: Knowledge,
}

impl<'a> State<'a> {
    pub fn take(replica: &'a Replica, spans: Spans, now: Now) -> Result<Self> {
        // What a failed disk has published can still leave.
        _ = replica.finish_shut_keys(now);
        _ = replica.settle();
        replica.publish();
        let saved = replica.published().knowledge;
        let snapshot = replica.snapshot_to_hand_over()?;
        // What the cell has dropped since is no longer its to hand over.
        let spans = without(&spans, &without(&snapshot.knowledge().spans(), &replica.published().knowledge.spans()));
        let latest = unstored(replica, &snapshot, &spans, &saved)?;
        let mut packed = (**snapshot.knowledge()).clone();
        latest.iter().for_each(|chunk| packed.raise(&chunk.span, chunk.known()));
        Ok(Self { replica, spans, snapshot, latest, packed })
    }

    /// What it has within the spans.
    pub fn known(&self) -> Knowledge {
        self.packed.over(self.spans.iter())
    }

    /// Writes what a reader that knows `theirs` lacks, and returns the number of its units.
    pub fn write(
        &self,
        writer: &mut Writer<impl Write>,
        theirs: &Knowledge,
        mut after_chunk: impl FnMut() -> Result<()>,
    ) -> Result<u64> {
        let (replica, known, mut units) = (self.replica, self.known(), 0);
        writer.write_floor(replica.floor_between(&Knowledge::default(), &known))?;
        for receipts in replica.receipts_in(&known) {
            writer.write_receipts(receipts?)?;
        }
        let mut write = |chunk: &Chunk| {
            writer.write(chunk)?;
            units += chunk.units() as u64;
            after_chunk()
        };
        chunks(replica, &self.snapshot, (&self.spans, theirs), Limits::default())
            .try_for_each(|chunk| write(&chunk?))?;
        self.latest.iter().try_for_each(write)?;
        known.cut_keys().try_for_each(|key| writer.write_uneven(replica.uneven(&key)))?;
        Ok(units)
    }
}
