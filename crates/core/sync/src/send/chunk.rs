//! One chunk of a sweep: the items that the peer lacks, and those that were removed from.
//!
//! The journals say which they are. Only if the removals are forgotten does a chunk fingerprint all the other items, or
//! the blocks of them that the store has summed up since.

use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Blob, Border, Frame, KeyDelta, Knowledge, Part, Position, Span, Vector, probe};
use cellmesh_replica::{BLOCK_UNITS, Block, Difference, Refusal, Replica, Snapshot};
use itertools::Itertools;

use super::compared::{Unread, add_unlisted};
use crate::borrower::LinkLoan;
use crate::spans::{border_between, name_between};
use crate::weight;

/// What is left of a batch.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub weight: usize,
    pub compared_items: usize,
    /// A unit of more weight ends the chunk.
    pub unit_weight: usize,
    /// A key of less weight is never cut, however little room is left.
    pub uncut_weight: usize,
}

impl Room {
    pub fn is_used_up(self) -> bool {
        self.weight == 0 || self.compared_items == 0
    }
}

/// The snapshot to sweep a span from, for a peer that knows `theirs`.
///
/// A fresh one makes the replica write back, which takes every key lock. So the store's last one is used while it has
/// news for the peer, and history reaches well past it. So is one that has reached `fresh_at` in history: a batch may have
/// hundreds of spans, and must not cost a write-back for each.
pub(super) fn snapshot(replica: &Replica, span: &Span, theirs: &Knowledge, fresh_at: u64) -> Result<Snapshot, Refusal> {
    let (stored, history) = (replica.stored_snapshot(span)?, replica.published().history);
    let is_in_reach = stored.history_position() >= history.start + (history.end - history.start) / 3;
    let is_fresh = stored.history_position() >= fresh_at;
    if is_in_reach && (is_fresh || !theirs.covers_all(&stored.knowledge().within(span))) {
        Ok(stored)
    } else {
        replica.snapshot(span)
    }
}

/// The blocks that can stand in for a chunk's items, with the knowledge that they amount to. The chunk ends with them.
///
/// They can if all forgotten removals were made before them. The journal names the later ones.
fn blocks_for(
    snapshot: &Snapshot,
    difference: &mut Difference,
    room: &mut Room,
) -> Result<Option<(Vec<Block>, Vector)>, Refusal> {
    let (span, known) = snapshot.blocks_known().first_piece(&difference.span);
    if !difference.hides_removals() || !known.covers(&difference.removals.forgotten) {
        return Ok(None);
    }
    // Of two blocks, the second does not end in a small key at the chunk's start.
    let blocks = snapshot.blocks(&span, room.compared_items.div_ceil(BLOCK_UNITS).max(2))?;
    let end = blocks.last().map_or(span.end.clone(), |last| last.span.end.clone());
    difference.span.end = end.start_of_cut_key().filter(|key| *key > span.start && end < span.end).unwrap_or(end);
    room.compared_items = room.compared_items.saturating_sub(blocks.len() * BLOCK_UNITS / 2);
    Ok(Some((blocks, known)))
}

pub(super) struct Chunk {
    /// Every item with a version that `base` lacks, or with a removal that is named.
    pub frame: Frame,
    /// The versions of all other items. Whatever else the peer has, of what both have seen, was removed here.
    pub fingerprints: Option<Vec<u64>>,
    /// If the fingerprints are of blocks, where their items can be read.
    pub unread: Option<Arc<Unread>>,
    /// The last position if it has an oversize unit, and the number of fingerprints before it.
    oversize: Option<(Position, usize)>,
}

impl Chunk {
    /// Takes an oversize key off the end, so that the rest need not wait for it.
    pub fn split_oversize(&mut self) -> Option<Self> {
        let (position, fingerprints) = self.oversize.take()?;
        let (Frame { span, .. }, border) = (&self.frame, Border::before(position));
        let [rest, last] = [span.start.clone()..border.clone(), border..span.end.clone()];
        let (rest, frame) = self.frame.within(&rest).zip(self.frame.within(&last))?;
        self.frame = rest;
        // All blocks stay with the first part, so the second is compared by its items.
        let at = |all: &Vec<u64>| if self.unread.is_some() { all.len() } else { fingerprints };
        let fingerprints = self.fingerprints.as_mut().map(|all| all.split_off(at(all)));
        Some(Self { frame, fingerprints, unread: self.unread.clone(), oversize: None })
    }

    /// Reads from the start of the span, for a peer that knows `base` there, at most until the room is used up.
    ///
    /// It gives [`Refusal::Busy`] if it comes to a large value for which there is no memory now.
    pub fn read(
        snapshot: &Snapshot,
        span: &Span,
        base: &Vector,
        room: &mut Room,
        loan: &mut LinkLoan,
    ) -> Result<Self, Refusal> {
        // A removed item takes about as much in the frame as its removal.
        let mut difference = snapshot.difference_of_whole_keys(span, base, room.weight / 3, room.uncut_weight)?;
        let blocks = blocks_for(snapshot, &mut difference, room)?;
        let is_compared = difference.hides_removals() && blocks.is_none();
        if is_compared {
            probe!("sync: a chunk is compared");
            difference.widen();
        }
        let (span, mut reached) = (&difference.span, difference.span.clone());
        let (mut listing, mut fingerprints, mut oversize) = (snapshot.listing(), Vec::new(), None::<(Position, usize)>);
        // A key may take as much room again before it is cut, so that only large collections are.
        let compared_items = room.compared_items.max(room.uncut_weight / weight::OVERHEAD_BYTES);
        let spare = Room { weight: room.weight.max(room.uncut_weight), compared_items, ..*room };
        let mut spare_left = spare;
        let (mut last, mut listed) = (None::<(Position, Blob)>, Vec::new());
        let (mut last_unit, mut compared_before_position) = (Blob::default(), 0);
        let mut listed_weight = 0;
        snapshot.scan_difference(&difference, |stored| {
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
            }
            let is_listed = |part: &Part| difference.lists(&stored, part);
            if is_compared {
                add_unlisted(&stored, &difference, &mut fingerprints);
            }
            let position = stored.position;
            listed.clear();
            listed.extend(stored.unit.parts.iter().positions(is_listed));
            if !listed.is_empty() {
                weight = weight::OVERHEAD_BYTES * (listed.len() + 1) + stored.key.len() + stored.bytes_at(&listed);
                listing.push(stored, &listed);
                listed_weight += weight;
            }
            if weight > room.unit_weight && oversize.is_none() {
                oversize = Some((position, compared_before_position));
                reached.end = Border::after(position).min(span.end.clone());
                // The key's small units, such as its deadline, still fit.
                spare_left.weight += weight;
            }
            let compared = (fingerprints.len() - compared_before).max(usize::from(weight == 0));
            for room in [&mut *room, &mut spare_left] {
                room.weight = room.weight.saturating_sub(weight);
                room.compared_items = room.compared_items.saturating_sub(compared);
            }
            ControlFlow::Continue(())
        })?;
        loan.cover(oversize.map_or(0, |_| listed_weight))?;
        let keys = listing.finish()?;
        let Difference { base, upto, removals, .. } = &difference;
        let removals = removals.between(&reached, base, upto);
        let frame = Frame { swept: true, keys, removals, ..Frame::rise(reached, base.clone(), upto.clone()) };
        let Some((blocks, blocks_known)) = blocks else {
            return Ok(Self { frame, fingerprints: is_compared.then_some(fingerprints), unread: None, oversize });
        };
        let digests = blocks.iter().take_while(|it| it.span.start < frame.span.end).map(|it| it.digest).collect();
        let unread = Unread { snapshot: snapshot.clone(), difference, blocks_known };
        Ok(Self { frame, fingerprints: Some(digests), unread: Some(Arc::new(unread)), oversize })
    }

    /// Lists the items that were removed from, and takes the room for them.
    pub fn list_removals(&mut self, room: &mut Room) {
        let Frame { keys, removals, .. } = &mut self.frame;
        let removed = if planted::on(Bug::RevivedRemoval) { Vec::new() } else { removals.deltas() };
        let weight = removals.memory_bytes() + removed.iter().map(weight::of_key).sum::<usize>();
        room.weight = room.weight.saturating_sub(weight);
        *keys = KeyDelta::merge(removed, std::mem::take(keys));
    }
}
