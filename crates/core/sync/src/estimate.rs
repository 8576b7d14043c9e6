//! About how many bytes a link will take for what a peer lacks, from a sample of it that is packed as a batch would be.

use std::time::Duration;

use cellmesh_crdt::{Border, Frame, KeyDelta, Knowledge, Part, RING, Removals, Span, Vector};
use cellmesh_replica::{Refusal, Replica, Snapshot};

use crate::spans::push_unit;
use crate::weight;
use crate::wire::{Effort, FirstKnown, Packer};

/// A unit of more weight is mostly payload, and packs quite unlike the others.
const LIGHT_WEIGHT_MAX: usize = 1 << 10;
/// This much of each kind shows how well it packs. One large unit may take that up to the second limit.
const READ_WEIGHT_ENOUGH: usize = 128 << 10;
const READ_WEIGHT_MAX: usize = 512 << 10;
/// About what it takes for each unit that is held, to find many removals that the journal has forgotten.
const COMPARED_BYTES: f64 = 1.25;
/// About what a sample takes for each byte of the journals, and for each item of the rows that it reads.
const JOURNAL_BYTE_NANOSECONDS: usize = 10;
const PART_NANOSECONDS: usize = 200;

/// About the bytes on a link for all that a cell that knows `theirs` lacks of a snapshot, within the span.
pub fn backlog_bytes(replica: &Replica, snapshot: &Snapshot, span: &Span, theirs: &Knowledge) -> Result<u64, Refusal> {
    Ok(sizes(replica, snapshot, span, theirs, Effort::Strong)?.0.iter().map(|(_, bytes)| bytes).sum())
}

/// The same at this effort, shared out among some places, with about the processor time that finding it took.
pub(crate) fn sizes(
    replica: &Replica,
    snapshot: &Snapshot,
    span: &Span,
    theirs: &Knowledge,
    effort: Effort,
) -> Result<(Vec<(Border, u64)>, Duration), Refusal> {
    let mut sample = replica.sample(snapshot, span, theirs)?;
    let parts: usize = sample.written.iter().chain(&sample.compared).map(|(stored, _)| stored.unit.parts.len()).sum();
    let cost =
        Duration::from_nanos((sample.journal_bytes * JOURNAL_BYTE_NANOSECONDS + parts * PART_NANOSECONDS) as u64);
    sample.written.sort_by_cached_key(|(stored, _)| stored.border());
    sample.written.dedup_by_key(|(stored, _)| stored.border());
    let [mut light, mut heavy, mut removed] = [(); 3].map(|()| Kind::default());
    for (stored, times) in &sample.written {
        let known = theirs.at(&stored.border());
        let is_new = |part: &Part| part.versions.iter().any(|version| !known.has(version.dot));
        let parts_weight = weight::OVERHEAD_BYTES * stored.unit.parts.iter().filter(|part| is_new(part)).count();
        let weight = weight::OVERHEAD_BYTES + stored.key.len() + parts_weight + stored.bytes_of(is_new);
        let kind = if weight > LIGHT_WEIGHT_MAX { &mut heavy } else { &mut light };
        kind.weights.push((stored.border(), weight as f64 * times));
        if kind.read_weight < READ_WEIGHT_ENOUGH && kind.read_weight + weight <= READ_WEIGHT_MAX {
            kind.read_weight += weight;
            push_unit(&mut kind.keys, stored.position, &stored.key, snapshot.load(stored, is_new)?);
        }
    }
    removed.weights.extend(sample.removed.iter().map(|(removal, times)| (removal.start(), *times)));
    removed.read_weight = removed.weights.len();
    removed.removals =
        Removals::new(sample.removed.into_iter().map(|(removal, _)| removal).collect(), Vector::default());
    let compared =
        sample.compared.iter().map(|(stored, times)| (stored.border(), (times * COMPARED_BYTES).round() as u64));
    Ok(([light, heavy, removed].into_iter().flat_map(|kind| kind.sizes(effort)).chain(compared).collect(), cost))
}

/// Sampled changes that pack alike.
#[derive(Default)]
struct Kind {
    /// The weight that each stands for.
    weights: Vec<(Border, f64)>,
    /// Those that were read, and their own weight.
    keys: Vec<KeyDelta>,
    removals: Removals,
    read_weight: usize,
}

impl Kind {
    fn sizes(self, effort: Effort) -> impl Iterator<Item = (Border, u64)> {
        let Self { weights, keys, removals, read_weight } = self;
        let bytes_per_weight =
            if read_weight == 0 { 1.0 } else { packed_bytes(keys, removals, effort) as f64 / read_weight as f64 };
        weights.into_iter().map(move |(border, weight)| (border, (weight * bytes_per_weight).ceil() as u64))
    }
}

fn packed_bytes(keys: Vec<KeyDelta>, removals: Removals, effort: Effort) -> usize {
    let parts = keys.iter().flat_map(|delta| &delta.units).flat_map(|unit| &unit.parts);
    let dots = parts.flat_map(|part| &part.versions).map(|version| version.dot);
    let upto = dots.chain(removals.named.iter().map(|removal| removal.dot)).collect();
    let keys = KeyDelta::merge(removals.deltas(), keys);
    let frame = Frame { keys, removals, ..Frame::rise(RING.clone(), Vector::default(), upto) };
    Packer::default().pack(&[frame.into()], &FirstKnown::default(), effort).len()
}
