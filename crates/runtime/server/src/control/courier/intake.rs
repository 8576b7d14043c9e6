//! Merges the records of courier files into this cell's replica.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cellmesh_courier::{Chunk, Limits, Record, frames};
use cellmesh_crdt::{Border, CellId, Frame, Knowledge, Span, Spans};
use cellmesh_map::Map;
use cellmesh_mesh::{View, note_courier_file};
use cellmesh_replica::{LostCursor, Refusal, Source, Verdict};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::{Clock, Storage};

/// The part of a record that one cell is to merge, and whose file it comes from.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub field_cell: CellId,
    pub writer: CellId,
    pub spans: Spans,
}

/// What became of a share.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Merged {
    /// How many were news.
    pub units: u64,
    /// What the cell does not keep.
    pub left_out: Spans,
}

#[derive(Clone)]
pub(crate) struct Intake {
    pub storage: Storage,
    pub view: watch::Receiver<Arc<View>>,
    pub clock: Clock,
    pub runtime: Handle,
}

impl Intake {
    /// The map, and where it lets a field cell's files count. Whoever has that cell's disk can write them, so that is
    /// only where its link would.
    pub(super) fn grant(&self, name: &CellId) -> Result<(Arc<Map>, Spans)> {
        let map =
            self.view.borrow().map.clone().context("this cell has no map yet; it must reach another cell once")?;
        let cell = map.cell(name).with_context(|| format!("there is no cell {name} on the map"))?;
        ensure!(!cell.is_core(), "{name} is a core cell; a courier goes between a field cell and the core");
        ensure!(!cell.is_retired(), "{name} is retired");
        let granted = cell.granted.clone();
        Ok((map, granted))
    }

    /// Merges what this cell keeps of a share, and waits until that is on its disk.
    pub(super) fn merge(&self, share: &Share, record: &Record) -> Result<Merged> {
        let (map, granted) = self.grant(&share.field_cell)?;
        // The link to the writer then knows not to send these changes back.
        let source = cellmesh_sync::source_of(&share.writer);
        self.merge_granted(&map, (&share.spans, &granted), source, record)
    }

    /// The same for some spans of a record, where its file counts.
    pub(crate) fn merge_granted(
        &self,
        map: &Map,
        (spans, granted): (&Spans, &Spans),
        source: Source,
        record: &Record,
    ) -> Result<Merged> {
        let replica = self.storage.replica();
        let kept = &(spans & granted) & &replica.accepted();
        let mut merged = Merged { units: 0, left_out: spans.iter().flat_map(|span| kept.gaps(span)).collect() };
        match record {
            Record::End | Record::Own(_) | Record::Vouchers(_) | Record::Settings(_) => {}
            Record::Receipts(receipts) => {
                let receipts = receipts.iter().filter(|receipt| kept.contains(&Border::before(receipt.position)));
                replica.add_receipts(&Vec::from_iter(receipts.cloned()))?;
            }
            Record::Floor(floor) => replica.raise_floor(&floor.over(kept.iter()))?,
            Record::Uneven(uneven) => replica.accept_uneven(&uneven.over(kept.iter()), source, self.clock.now())?,
            Record::Chunk(chunk) => {
                let mut known = Knowledge::default();
                kept.iter().for_each(|span| known.raise(span, chunk.known()));
                note_courier_file(replica, &known)?;
                for range in map.ranges_over(&kept) {
                    for span in kept.intersection(&Spans::from_iter([range.span()])) {
                        self.merge_chunk(chunk, span, source, &mut merged)?;
                    }
                }
                merged.units += self.restore_payloads(chunk, &kept)?;
            }
        }
        // The next record may build on a key that this one has completed, and the last must leave all of them readable.
        replica.finish_shut_keys(self.clock.now())?;
        self.runtime.block_on(self.storage.synced(replica.appended()))?;
        Ok(merged)
    }

    fn merge_chunk(&self, chunk: &Chunk, span: Span, source: Source, merged: &mut Merged) -> Result<()> {
        let replica = self.storage.replica();
        let closings = chunk.closings(&span);
        ensure!(
            replica.believes_rounds(&span, chunk.known(), &closings),
            "the file names a collection round that is later than any that the core can have opened"
        );
        replica.add_closings(&closings)?;
        // It may build on the chunk before it.
        replica.publish();
        let (snapshot, staged) = (replica.snapshot(&span)?, replica.latest_with_staged(&span));
        for frame in frames((&snapshot, &staged), chunk, &span, Limits::default()) {
            let frame = frame?;
            if !self.accept(&frame, source)? {
                merged.left_out.insert(span);
                break;
            }
            merged.units += frame.keys.iter().map(|delta| delta.units.len() as u64).sum::<u64>();
        }
        Ok(())
    }

    /// No frame brings a payload that damage took, since its write is known. Returns how many the chunk had.
    fn restore_payloads(&self, chunk: &Chunk, kept: &Spans) -> Result<u64> {
        const PAGE: usize = 256;
        let (replica, mut count) = (self.storage.replica(), 0);
        let positions = (replica.lost_key_count() > 0).then(|| chunk.positions().minmax().into_option());
        let Some((first, last)) = positions.flatten() else { return Ok(0) };
        let mut page = replica.lost_values(&LostCursor::before(first), PAGE)?;
        while let Some(end) = page.last().filter(|_| page[0].position() <= last) {
            for value in page.iter().filter(|value| kept.contains(&Border::before(value.position()))) {
                if let Some(payload) = chunk.payload_of(value) {
                    replica.restore_payload(value, payload.clone())?;
                    count += 1;
                }
            }
            page = replica.lost_values(&LostCursor::after(end), PAGE)?;
        }
        Ok(count)
    }

    /// Returns whether the cell still keeps the frame's range.
    fn accept(&self, frame: &Frame, source: Source) -> Result<bool> {
        /// How often it looks whether the store has caught up.
        const STORE_LOOK_GAP: std::time::Duration = std::time::Duration::from_millis(10);
        while self.storage.replica().holds_backlogs(self.clock.now().uptime) {
            std::thread::sleep(STORE_LOOK_GAP);
        }
        loop {
            match self.storage.replica().accept(frame, source, self.clock.now()) {
                Ok(Verdict::Accepted(_) | Verdict::Staged { .. }) => return Ok(true),
                Ok(Verdict::Rejected { .. }) | Err(Refusal::NotAccepted) => return Ok(false),
                Err(Refusal::Busy) => self.runtime.block_on(self.storage.relieved()),
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }
}
