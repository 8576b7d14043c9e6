//! One chunk of a sweep: the items that the peer lacks, and the fingerprints of all the others.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Part, Position, Span, Vector, probe};
use cellmesh_replica::{Refusal, Replica, Snapshot};

use crate::fingerprint::Fingerprinter;
use crate::spans::{border_between, name_between, push_unit};
use crate::weight;

/// What is left of a batch.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub weight: usize,
    pub compared_items: usize,
    /// A unit of more weight ends the chunk.
    pub unit_weight: usize,
}

impl Room {
    pub fn is_used_up(self) -> bool {
        self.weight == 0 || self.compared_items == 0
    }
}

/// The snapshot to sweep a span from, for a peer that knows `theirs`.
///
/// A fresh one makes the replica write back, which takes every key lock. So the store's last one is used while it has
/// news for the peer, and history reaches well past it.
pub(super) fn snapshot(replica: &Replica, span: &Span, theirs: &Knowledge) -> Result<Snapshot, Refusal> {
    let (stored, history) = (replica.stored_snapshot(span)?, replica.published().history);
    let is_in_reach = stored.history_position() >= history.start + (history.end - history.start) / 3;
    if is_in_reach && !theirs.covers_all(&stored.knowledge().within(span)) {
        Ok(stored)
    } else {
        replica.snapshot(span)
    }
}

pub(super) struct Chunk {
    /// Every item with a version that `base` lacks.
    pub frame: Frame,
    /// The versions of all other items. Whatever else the peer has, of what both have seen, was removed here.
    pub fingerprints: Vec<u64>,
    /// The bytes of all that was passed, sent or not.
    pub scanned_bytes: usize,
    /// The first and last position that held anything.
    pub scanned: Option<(Position, Position)>,
    /// The last position if it has an oversize unit, and the number of fingerprints before it.
    oversize: Option<(Position, usize)>,
}

impl Chunk {
    /// About the bytes between this chunk and a later position, if they lie as thickly as here.
    ///
    /// Keys are spread evenly over their hash tag's range, and keys with no tag over the ring.
    pub fn bytes_ahead(&self, end: Position) -> Option<f64> {
        let (first, last) = self.scanned.filter(|(first, last)| first < last)?;
        let tag = last.tag_range();
        let end = if tag.contains(&first) { end.min(*tag.end()) } else { end };
        Some(self.scanned_bytes as f64 * end.0.saturating_sub(last.0) as f64 / (last.0 - first.0) as f64)
    }

    /// Takes an oversize key off the end, so that the rest need not wait for it.
    pub fn split_oversize(&mut self) -> Option<Self> {
        let (position, fingerprints) = self.oversize.take()?;
        let (Frame { span, .. }, border) = (&self.frame, Border::before(position));
        let [rest, last] = [span.start.clone()..border.clone(), border..span.end.clone()];
        let (rest, frame) = self.frame.within(&rest).zip(self.frame.within(&last))?;
        self.frame = rest;
        let fingerprints = self.fingerprints.split_off(fingerprints);
        Some(Self { frame, fingerprints, scanned_bytes: 0, scanned: None, oversize: None })
    }

    /// Scans from the start of the span until the room is used up. The snapshot must know `upto` all over it.
    pub fn scan(snapshot: &Snapshot, span: Span, base: Vector, upto: Vector, room: &mut Room) -> Result<Self, Refusal> {
        let frame = Frame { span: span.clone(), base, upto, swept: true, keys: Vec::new() };
        let mut chunk = Self { frame, fingerprints: Vec::new(), scanned_bytes: 0, scanned: None, oversize: None };
        let Self { frame: Frame { span: reached, base, keys, .. }, fingerprints, scanned_bytes, scanned, oversize } =
            &mut chunk;
        let is_new = |part: &Part| part.versions.iter().any(|version| !base.has(version.dot));
        // A key may take as much room again before it is cut, so that only large collections are.
        let (spare, mut spare_left) = (*room, *room);
        let (mut last, mut failure): (Option<(Position, Blob)>, _) = (None, Ok(()));
        let (mut last_unit, mut compared_before_position) = (Blob::default(), 0);
        snapshot.scan(&span, |stored| {
            if oversize.is_some_and(|(position, _)| position != stored.position) {
                return ControlFlow::Break(());
            }
            let same_key = last.as_ref().is_some_and(|last| (last.0, &last.1) == (stored.position, &stored.key));
            if let Some((position, key)) = &last
                && room.is_used_up()
                && (!same_key || spare_left.is_used_up())
            {
                if same_key {
                    probe!("sync: a chunk ended inside a key");
                }
                let unit = name_between(&last_unit, &stored.unit.name);
                reached.end = border_between((*position, key), stored.position, &stored.key, unit);
                return ControlFlow::Break(());
            }
            let (mut weight, compared_before) = (0, fingerprints.len());
            last_unit = stored.unit.name.clone();
            if last.as_ref().is_none_or(|(position, _)| *position != stored.position) {
                compared_before_position = compared_before;
            }
            if !same_key {
                (last, spare_left) = (Some((stored.position, stored.key.clone())), spare);
                *scanned_bytes += stored.key.len();
                scanned.get_or_insert((stored.position, stored.position)).1 = stored.position;
            }
            *scanned_bytes += stored.content_bytes();
            for part in stored.unit.parts.iter().filter(|part| !is_new(part)) {
                let fingerprinter = Fingerprinter::new(&stored.key, &stored.unit.name);
                fingerprints.extend(part.versions.iter().map(|version| fingerprinter.of(&part.name, version.dot)));
            }
            if stored.unit.parts.iter().any(is_new) {
                match snapshot.load(&stored, is_new) {
                    Ok(unit) => {
                        weight = weight::OVERHEAD_BYTES + stored.key.len() + weight::of_unit(&unit);
                        push_unit(keys, stored.position, &stored.key, unit);
                    }
                    Err(refusal) => {
                        failure = Err(refusal);
                        return ControlFlow::Break(());
                    }
                }
            }
            if weight > room.unit_weight && oversize.is_none() {
                *oversize = Some((stored.position, compared_before_position));
                reached.end = Border::after(stored.position).min(span.end.clone());
                // The key's small units, such as its deadline, still fit.
                spare_left.weight += weight;
            }
            for room in [&mut *room, &mut spare_left] {
                room.weight = room.weight.saturating_sub(weight);
                room.compared_items = room.compared_items.saturating_sub(fingerprints.len() - compared_before);
            }
            ControlFlow::Continue(())
        })?;
        failure.map(|()| chunk)
    }
}
