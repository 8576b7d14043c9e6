//! Bounds the stretches that a field cell's frames cut another cell's knowledge into.
//!
//! A cell is charged only for the borders that its own frames have made, and only while they last. So neither the keys that this
//! cell merges ahead of a backlog count, nor a sweep, whose next frame closes the border of the last.

use std::collections::BTreeMap;

use cellmesh_crdt::{Border, CellId, Dot, Knowledge, RING};

use super::Claim;
use super::quota::{KNOWLEDGE_ENTRIES, WEIGHINGS_PER_QUOTA};
use crate::{Lsn, MemoryLimit, Replica};

/// A border counts once more for each so many bytes that the vectors on its two sides do not share.
const VECTOR_BYTES_PER_CUT: usize = 4 << 10;
/// What sweeps that were broken off may leave, however small a replica is.
const SPARE_CUTS: usize = 1024;
const UNWEIGHED_CUTS_MIN: u64 = 64;

/// A frame is still on its way until its `news` is known at the border.
fn weight_of(border: &Border, news: Dot, known: &Knowledge) -> u64 {
    let [before, after] = known.around(border);
    let own = if before == after { 0 } else { 1 + after.memory_bytes_beside(&before) / VECTOR_BYTES_PER_CUT };
    let inner = match border {
        Border::At { position, key, .. } => {
            known.stretch_count_over(&Border::around_key(*position, key)).saturating_sub(1)
        }
        Border::End => 0,
    };
    (own + inner).max((!before.has(news) && !after.has(news)).into()) as u64
}

/// Those of one cell. They outlast its links.
#[derive(Default)]
pub(super) struct Cuts {
    /// Each with a write that its frame brought. Those inside a key are noted at its start, since its pieces wait on disk and mostly leave none.
    cuts: BTreeMap<Border, Dot>,
    weight: u64,
    unweighed: u64,
    /// The end of the log at the last weighing.
    weighed_at: Lsn,
}

impl Cuts {
    fn weigh(&mut self, replica: &Replica) {
        self.weighed_at = replica.appended();
        let (known, kept) = (replica.latest(&RING).0, replica.kept());
        (self.weight, self.unweighed) = (0, 0);
        self.cuts.retain(|border, news| {
            let weight = if kept.contains(border) { weight_of(border, *news, &known) } else { 0 };
            self.weight += weight;
            weight > 0
        });
    }
}

impl Replica {
    /// Whether a field cell's frame keeps it within so many times its quota of cuts. If so, it is charged for them.
    pub(super) fn allows_cuts(&self, from: &CellId, factor: u64, Claim { span, upto, .. }: Claim) -> bool {
        let known = self.published().knowledge;
        let new_cut = |border: &Border| {
            let [before, after] = known.around(border);
            let news = (before == after).then(|| upto.beyond(&after).next())??;
            Some((border.start_of_cut_key().unwrap_or_else(|| border.clone()), news))
        };
        let new = Vec::from_iter([&span.start, &span.end].into_iter().filter_map(new_cut));
        if new.is_empty() {
            return true;
        }
        let quota = self.knowledge_quota(from).unwrap_or_else(|| self.usual_cuts_max()).saturating_mul(factor);
        let mut all = self.vouchers.cuts.lock();
        let cuts = all.entry(from.clone()).or_default();
        let is_due = cuts.unweighed > UNWEIGHED_CUTS_MIN.max(cuts.weight / WEIGHINGS_PER_QUOTA);
        let has_changed = cuts.unweighed > 0 || cuts.weighed_at != self.appended();
        if is_due || (has_changed && cuts.weight + cuts.unweighed >= quota) {
            cuts.weigh(self);
        }
        if cuts.weight >= quota {
            self.note_put_off(from);
            return false;
        }
        cuts.unweighed += new.len() as u64;
        cuts.cuts.extend(new);
        true
    }

    /// It is above what an honest cell can be asked for: a large key that is read ahead of its backlog comes as a frame.
    fn usual_cuts_max(&self) -> u64 {
        let own = self.own_memory_limit().map(|own| MemoryLimit::stretches_left(own.bytes, true, 0));
        own.map_or(KNOWLEDGE_ENTRIES, |stretches| (stretches + stretches / 4 + SPARE_CUTS) as u64)
    }
}
