//! Where in history a peer can carry on, and where it must be swept.

use std::collections::HashSet;

use cellmesh_crdt::{Blob, Border, KeyDelta, Knowledge, Position, Span, Spans, Vector, probe};
use cellmesh_replica::{Origin, Record, Replica, Source};
use itertools::Itertools;
use rangemap::RangeMap;

use crate::spans::{overlay, within};
use crate::{Config, weight};

/// A sweep scans this many bytes in the time that a slow link takes for one.
const SCANNED_BYTES_PER_LINK_BYTE: usize = 256;

/// For each part of the span that history serves best, the first record that the peer lacks.
///
/// `window_bytes` is what one window can coalesce.
pub(super) fn cursors(
    replica: &Replica,
    config: &Config,
    peer: Source,
    theirs: &Knowledge,
    span: &Span,
    window_bytes: usize,
) -> RangeMap<Border, u64> {
    let published = replica.published();
    let (mut current, mut search) = (RangeMap::new(), Search::default());
    let mut blank = Spans::new();
    search.units = config.keeps_transactions_whole.then(HashSet::new);
    for (piece, mine, theirs) in overlay(&published.knowledge, theirs, span) {
        if theirs.covers(&mine) {
            current.insert(piece, published.history.end);
        } else if !theirs.is_empty() {
            search.open.insert(piece);
        } else if config.keeps_transactions_whole {
            search.open.insert(piece.clone());
            blank.insert(piece);
        }
    }
    // A peer that is behind the oldest records is behind them all, and the walk would read the whole of history in vain.
    if !config.keeps_transactions_whole && !search.open.is_empty() {
        let oldest = replica.history(replica.published().history.start, config.records_per_read);
        oldest.iter().flatten().for_each(|record| search.give_up_behind(record, theirs));
    }
    let mut end = published.history.end;
    while !search.open.is_empty() && end > published.history.start {
        let start = end.saturating_sub(config.records_per_read as u64).max(published.history.start);
        let Some(records) = replica.history(start, (end - start) as usize) else { break };
        for (offset, record) in records.iter().enumerate().rev() {
            search.step_back(record, start + offset as u64, peer, theirs);
        }
        end = start;
    }
    // A sweep would tear transactions, so they are worth up to twice the bytes.
    if search.has_transaction && search.known_bytes + search.repeated_bytes <= window_bytes.max(search.all_bytes / 2) {
        probe!("sync: history was chosen for its transactions");
        current.extend(search.found);
        return current;
    }
    // Otherwise a peer that knows nothing is swept: history would tell it of all that is long gone.
    blank.into_iter().for_each(|piece| search.found.remove(piece));
    // Beyond one window, hot items go more than once.
    let wasted = search.known_bytes + search.all_bytes.saturating_sub(window_bytes) / 4;
    let notable = wasted > config.waste_bytes_free && wasted > search.all_bytes / 16;
    if notable && wasted.saturating_mul(SCANNED_BYTES_PER_LINK_BYTE) as u64 > super::stored_bytes(replica, span) {
        probe!("sync: a sweep cost less than history");
    } else {
        current.extend(search.found);
    }
    current
}

/// A walk back through history.
#[derive(Default)]
struct Search {
    /// Where the peer covers none of the states passed so far.
    open: Spans,
    /// Where the oldest record has been looked at.
    looked_at: Spans,
    found: RangeMap<Border, u64>,
    /// The weight of the records passed.
    all_bytes: usize,
    /// The weight in them of items that the peer has, and that cannot be [left out](super::repeats).
    known_bytes: usize,
    /// The units passed, if the link keeps transactions whole, and the weight of those that came again.
    units: Option<HashSet<(Position, Blob)>>,
    repeated_bytes: usize,
    has_transaction: bool,
}

impl Search {
    fn give_up_behind(&mut self, oldest: &Record, theirs: &Knowledge) {
        for open in self.looked_at.gaps(&oldest.span).flat_map(|gap| within(&self.open, &gap)).collect_vec() {
            let behind = theirs.pieces(&open).into_iter().filter(|(_, theirs)| !theirs.covers(&oldest.before));
            behind.for_each(|(piece, _)| self.open.remove(piece));
            self.looked_at.insert(open);
        }
    }

    fn step_back(&mut self, record: &Record, position: u64, peer: Source, theirs: &Knowledge) {
        for (piece, theirs) in within(&self.open, &record.span).iter().flat_map(|open| theirs.pieces(open)) {
            match &record.origin {
                Origin::Drop | Origin::Retraction | Origin::Ingested => {
                    self.open.remove(piece);
                    continue;
                }
                Origin::Frame { source, upto, .. } if *source == peer && theirs.covers(upto) => (),
                _ if piece == record.span => record.keys.iter().for_each(|delta| self.weigh(delta, &theirs)),
                _ => KeyDelta::all_within(&record.keys, &piece).for_each(|delta| self.weigh(&delta, &theirs)),
            }
            self.has_transaction |= record.has_transaction && self.units.is_some();
            if theirs.covers(&record.before) {
                self.open.remove(piece.clone());
                self.found.insert(piece, position);
            }
        }
    }

    fn weigh(&mut self, delta: &KeyDelta, theirs: &Vector) {
        self.all_bytes += weight::of_key(delta);
        self.known_bytes += if delta.whole { weight::known(delta, theirs) } else { 0 };
        if let Some(units) = &mut self.units {
            let repeated = delta.units.iter().filter(|unit| !units.insert((delta.position, unit.name.clone())));
            self.repeated_bytes += repeated.map(|unit| weight::OVERHEAD_BYTES + weight::of_unit(unit)).sum::<usize>();
        }
    }
}
