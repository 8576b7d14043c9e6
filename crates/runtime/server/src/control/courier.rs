//! Drives the courier: decides from the map what a file may hold, and moves chunks between it and the replica.

use std::fs::File;
use std::io::Seek;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_courier::{Label, Limits, Reader, Record, Writer, chunks, frames};
use cellmesh_crdt::{Border, CellId, Frame, RING, Spans, Tier};
use cellmesh_map::{Cell, Map};
use cellmesh_replica::{Lsn, Refusal, Snapshot, Source, Verdict};
use itertools::Itertools;

use super::{Channel, Control, Report};

/// One file's worth of work between this cell and a field cell, which may be this cell itself.
struct Errand {
    map: Arc<Map>,
    me: CellId,
    label: Label,
    courier_key: Vec<u8>,
    snapshot: Snapshot,
    /// What this cell could not do its part for.
    left_out: Spans,
    units: usize,
}

impl Errand {
    fn field_cell(&self) -> &Cell {
        self.map.cell(&self.label.field_cell).expect("an errand starts only for a cell on the map")
    }

    /// Few homes that between them have all that was left out.
    fn report(self) -> Report {
        let mut other_homes: Vec<CellId> = Vec::new();
        for range in self.map.ranges_over(&self.left_out) {
            let homes = range.active_homes().filter(|home| **home != self.me).collect_vec();
            if !homes.iter().any(|home| other_homes.contains(home)) {
                other_homes.extend(homes.into_iter().next().cloned());
            }
        }
        let Label { field_cell, writer, .. } = self.label;
        other_homes.retain(|_| field_cell != self.me);
        Report::Carried { field_cell, writer, units: self.units as u64, other_homes }
    }
}

impl Control {
    fn errand(&self, label: Label) -> Result<Errand> {
        let view = self.view.borrow().clone();
        let map = view.map.clone().context("this cell has no map yet; it must reach another cell once")?;
        let name = &label.field_cell;
        let cell = map.cell(name).with_context(|| format!("there is no cell {name} on the map"))?;
        ensure!(!cell.is_core(), "{name} is a core cell; a courier goes between a field cell and the core");
        ensure!(!cell.is_retired(), "{name} is retired");
        Ok(Errand {
            courier_key: self.folder.courier_key(name)?,
            snapshot: self.storage.replica().snapshot(&RING)?,
            me: view.cell.clone(),
            map,
            label,
            left_out: Spans::new(),
            units: 0,
        })
    }

    pub(super) fn pack(&self, field_cell: Option<CellId>, mut file: &File, channel: &mut Channel) -> Result<()> {
        let me = self.folder.settings()?.cell().clone();
        let field_cell = field_cell.or_else(|| (me.tier == Tier::Field).then(|| me.name.clone()));
        let field_cell = field_cell.context("a core cell must be told which field cell the file is for, with --for")?;
        let mut errand = self.errand(Label::new(field_cell, me.name, rand::random()))?;
        // A field cell also hands over what it is leaving.
        let spans = match me.tier {
            Tier::Field => [RING.clone()].into_iter().collect(),
            Tier::Core => errand.map.held_by(&errand.label.field_cell),
        };
        let kept = errand.map.held_by(&errand.me);
        errand.left_out = spans.iter().flat_map(|span| kept.gaps(span)).collect();
        let mut writer = Writer::new(file, &errand.courier_key, &errand.label)?;
        let known = errand.snapshot.knowledge().over(spans.iter());
        for receipts in self.storage.replica().receipts_in(&known) {
            writer.write_receipts(receipts?)?;
        }
        for chunk in chunks(self.storage.replica(), &errand.snapshot, &spans, Limits::default()) {
            let chunk = chunk?;
            writer.write(&chunk)?;
            errand.units += chunk.units();
            channel.report(&Report::Progress { bytes: file.stream_position()? })?;
        }
        writer.finish()?.sync_all()?;
        channel.report(&errand.report())
    }

    pub(super) fn unpack(&self, mut file: &File, channel: &mut Channel) -> Result<()> {
        let mut errand = self.errand(Label::read(&mut file)?)?;
        let mut lsn = self.storage.replica().synced();
        let merged = self.merge_file(&mut errand, file, &mut lsn, channel);
        self.runtime.block_on(self.storage.synced(lsn))?;
        match merged {
            Ok(()) => channel.report(&errand.report()),
            Err(error) => bail!("{error:#}; the {} changes before that point are merged", errand.units),
        }
    }

    fn merge_file(&self, errand: &mut Errand, mut file: &File, lsn: &mut Lsn, channel: &mut Channel) -> Result<()> {
        // Whoever has the field cell's disk can write its files, so they count only where its link would.
        let granted = errand.field_cell().granted.clone();
        // The link to the writer then knows not to send these changes back.
        let source = cellmesh_sync::source_of(&errand.label.writer);
        let mut reader = Reader::new(file, &errand.courier_key, &errand.label);
        loop {
            let chunk = match reader.read()? {
                Record::End => return Ok(()),
                Record::Chunk(chunk) => chunk,
                Record::Receipts(mut receipts) => {
                    receipts.retain(|receipt| granted.contains(&Border::before(receipt.position)));
                    self.storage.replica().add_receipts(&receipts)?;
                    continue;
                }
            };
            let spans: Spans = granted.intersection(&[chunk.span.clone()].into_iter().collect()).collect();
            for range in errand.map.ranges_over(&spans) {
                for span in spans.intersection(&[range.span()].into_iter().collect()) {
                    if self.storage.replica().accepted().overlaps(&span) {
                        self.storage.replica().add_closings(&chunk.closings(&span))?;
                    }
                    for frame in frames(&errand.snapshot, &chunk, &span, Limits::default()) {
                        let frame = frame?;
                        let Some(accepted) = self.accept(&frame, source)? else {
                            errand.left_out.insert(span);
                            break;
                        };
                        *lsn = accepted.max(*lsn);
                        errand.units += frame.keys.iter().map(|delta| delta.units.len()).sum::<usize>();
                    }
                }
            }
            channel.report(&Report::Progress { bytes: file.stream_position()? })?;
        }
    }

    /// Returns none if the cell does not keep the frame's range, or no longer does.
    fn accept(&self, frame: &Frame, source: Source) -> Result<Option<Lsn>> {
        loop {
            match self.storage.replica().accept(frame, source, self.clock.now()) {
                Ok(Verdict::Accepted(lsn)) => return Ok(Some(lsn)),
                Ok(Verdict::Rejected { .. }) | Err(Refusal::NotAccepted) => return Ok(None),
                Err(Refusal::Busy) => self.runtime.block_on(self.storage.relieved()),
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }
}
