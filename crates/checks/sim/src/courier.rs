//! A courier file between a field cell and a core cell, whatever the network lets through.

use cellmesh_courier::{Limits, chunks, frames};
use cellmesh_crdt::{Knowledge, RING, Spans, probe};
use cellmesh_mesh::note_courier_file;
use cellmesh_replica::{Claim, Verdict};
use itertools::Itertools;

use crate::signing::vouch_for;
use crate::world::World;

/// Small, so that a key can lie in several chunks.
const LIMITS: Limits = Limits { content_bytes: 1 << 20, units: 5 };

impl World {
    /// One cell packs what both serve, and the other unpacks it.
    pub fn carry(&mut self, from: usize, to: usize) {
        if self.cells[from].spec.tier != self.cells[to].spec.tier && self.pack_and_unpack(from, to).is_some() {
            self.follow_replica(from);
            self.follow_replica(to);
        }
    }

    fn pack_and_unpack(&self, from: usize, to: usize) -> Option<()> {
        let (writer, reader) = (self.awake(from)?, self.awake(to)?);
        let spans: Spans = &writer.view().served & &reader.view().served;
        let (writer, reader, source) =
            (&writer.replica, &reader.replica, cellmesh_sync::source_of(&self.cells[from].spec.name));
        writer.settle().ok()?;
        let snapshot = writer.snapshot(&RING).ok()?;
        let known = snapshot.knowledge().over(spans.iter());
        vouch_for(&Vec::from_iter(Claim::all_of(&known)), &self.cells[from], &self.cells[to]).then_some(())?;
        note_courier_file(writer, &known).and_then(|()| note_courier_file(reader, &known)).ok()?;
        writer.settle().ok()?;
        reader.raise_floor(&writer.floor_between(&Knowledge::default(), &known)).ok()?;
        for chunk in chunks(writer, &snapshot, (&spans, &Knowledge::default()), LIMITS) {
            let chunk = chunk.ok()?;
            self.cells[from].is_core().then(|| reader.note_homed_in(&chunk.span, chunk.known()));
            reader.add_closings(&chunk.closings(&chunk.span)).ok()?;
            reader.settle().ok()?;
            let (snapshot, staged) = (reader.snapshot(&chunk.span).ok()?, reader.latest_with_staged(&chunk.span));
            for frame in frames((&snapshot, &staged), &chunk, &chunk.span, LIMITS).collect_vec() {
                let verdict = reader.accept(&frame.ok()?, source, self.cells[to].now(self.now)).ok()?;
                (!matches!(verdict, Verdict::Rejected { .. })).then_some(())?;
                probe!("sim: a courier brought news");
            }
        }
        reader.settle().ok().map(drop)
    }
}
