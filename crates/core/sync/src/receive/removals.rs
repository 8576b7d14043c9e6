//! Finds what a sweep's sender has removed: the versions here, among those that both have seen, that it lacks.
//!
//! Once this cell covers what both have seen, it never gains such a version. So any snapshot from then on will
//! do, and the two sides need not hold one each for the whole exchange.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Frame, KeyDelta, Part, Position, Span, Unit, Version, overlap, probe};
use cellmesh_replica::{Refusal, Snapshot, StoredUnit};
use itertools::Itertools;

use crate::fingerprint::Fingerprinter;
use crate::sketch::{self, Evidence, Need, Summary, Symbol};
use crate::spans::{border_between, push_unit};

/// How far the search for one chunk's removals has come.
pub(super) enum Search {
    /// Symbols are here, and this cell's side has not been scanned.
    Unscanned { tallies: Vec<i8>, symbols: Vec<Symbol> },
    /// This cell's side is scanned. `asked` is whether more evidence is on its way.
    Comparing { tallies: Vec<i8>, symbols: Vec<Symbol>, mine: Vec<u64>, positions: Vec<Position>, asked: bool },
    /// The sender's whole set is here, in order.
    Listed(Vec<u64>),
    /// The frame lists its removals.
    Done,
}

impl Search {
    pub fn new(summary: Option<Summary>) -> Self {
        match summary {
            Some(Summary { tallies, evidence: Evidence::Symbols(symbols), .. }) => Self::Unscanned { tallies, symbols },
            Some(Summary { evidence: Evidence::List(list), .. }) => Self::listed(list),
            None => Self::Done,
        }
    }

    fn listed(list: Vec<[u8; 8]>) -> Self {
        Self::Listed(list.into_iter().map(u64::from_le_bytes).sorted_unstable().collect())
    }

    /// Whether nothing can be done until evidence comes.
    pub fn is_waiting(&self) -> bool {
        matches!(self, Self::Comparing { asked: true, .. })
    }

    pub fn handle_evidence(&mut self, evidence: Evidence) {
        match (&mut *self, evidence) {
            (Self::Comparing { symbols, asked: asked @ true, .. }, Evidence::Symbols(more)) => {
                symbols.extend(more);
                *asked = false;
            }
            (Self::Comparing { .. }, Evidence::List(list)) => *self = Self::listed(list),
            _ => (),
        }
    }

    /// Lists the removals in the frame, or says what is needed for that. The snapshot must cover what both have seen.
    pub fn compare(
        &mut self,
        frame: &mut Frame,
        snapshot: &Snapshot,
        items_max: usize,
    ) -> Result<Option<Need>, Refusal> {
        if let Self::Unscanned { tallies, symbols } = self {
            let (tallies, symbols) = (std::mem::take(tallies), std::mem::take(symbols));
            let (mut mine, mut positions) = (Vec::new(), Vec::new());
            // The sender's side of a chunk is bounded, but this side may be vast if the sender removed much.
            let end = scan(snapshot, frame, &frame.span, 4 * items_max, |stored, fingerprint| {
                mine.push(fingerprint);
                positions.push(stored.position);
                false
            })?
            .1;
            if end != frame.span.end {
                probe!("sync: a chunk was too large here to compare");
                *self = Self::Comparing { tallies, symbols, mine: Vec::new(), positions: Vec::new(), asked: true };
                return Ok(Some(Need::List));
            }
            *self = Self::Comparing { tallies, symbols, mine, positions, asked: false };
        }
        let Self::Comparing { tallies, symbols, mine, positions, asked } = self else { return Ok(None) };
        let difference = match if mine.is_empty() { Ok(Vec::new()) } else { sketch::difference(mine, symbols, tallies) }
        {
            Ok(difference) => difference,
            Err(need) => {
                probe!("sync: more symbols were needed");
                *asked = true;
                return Ok(Some(need));
            }
        };
        let differs = |fingerprint: u64| difference.binary_search(&fingerprint).is_ok();
        let places = mine.iter().zip(&*positions).filter(|(fingerprint, _)| differs(**fingerprint));
        let mut removals = Vec::new();
        for position in places.map(|(_, position)| *position).dedup() {
            probe!("sync: symbols showed a removal");
            let span = overlap(&frame.span, &Border::around(position..=position)).expect("the scan passed it");
            removals.extend(scan(snapshot, frame, &span, usize::MAX, |_, fingerprint| differs(fingerprint))?.0);
        }
        frame.keys = KeyDelta::merge(std::mem::take(&mut frame.keys), removals);
        *self = Self::Done;
        Ok(None)
    }
}

/// Splits off the start of a frame, with the removals that the sender's whole set shows there.
///
/// Returns the rest too, if the scan stopped early. The snapshot must cover what both have seen.
pub(super) fn by_list(
    frame: &Frame,
    list: &[u64],
    snapshot: &Snapshot,
    items_max: usize,
) -> Result<(Frame, Option<Frame>), Refusal> {
    let is_removed = |_: &StoredUnit, fingerprint: u64| list.binary_search(&fingerprint).is_err();
    let (removals, end) = scan(snapshot, frame, &frame.span, items_max, is_removed)?;
    let mut first = frame.within(&(frame.span.start.clone()..end.clone())).expect("a scan passes at least one unit");
    first.keys = KeyDelta::merge(first.keys, removals);
    Ok((first, frame.within(&(end..frame.span.end.clone()))))
}

/// Asks of each version here that both sides have seen, in an item that the frame does not list, whether it was
/// removed. Returns the items that lose one, and where the scan ended.
fn scan(
    snapshot: &Snapshot,
    frame: &Frame,
    span: &Span,
    items_max: usize,
    mut is_removed: impl FnMut(&StoredUnit, u64) -> bool,
) -> Result<(Vec<KeyDelta>, Border), Refusal> {
    let both = frame.base.meet(&frame.upto);
    let (mut removals, mut end, mut items) = (Vec::new(), span.end.clone(), 0);
    let mut last: Option<(Position, Blob)> = None;
    let first = frame.keys.partition_point(|delta| Some(delta.position) < span.start.position());
    let mut listed_keys = frame.keys[first..].iter().peekable();
    snapshot.scan(span, |stored| {
        let order = (stored.position, &*stored.key);
        if let Some((position, key)) = last.as_ref().filter(|_| items >= items_max) {
            end = border_between((*position, key), stored.position, &stored.key, &stored.unit.name);
            return ControlFlow::Break(());
        }
        while listed_keys.next_if(|delta| delta.order() < order).is_some() {}
        let listed = listed_keys.peek().filter(|delta| delta.order() == order).and_then(|delta| {
            Some(&delta.units[delta.units.binary_search_by(|unit| unit.name.cmp(&stored.unit.name)).ok()?])
        });
        let fingerprinter = Fingerprinter::new(&stored.key, &stored.unit.name);
        let mut losses = Unit::named(stored.unit.name.clone());
        for part in stored.unit.parts.iter().filter(|part| listed.is_none_or(|unit| unit.find(&part.name).is_err())) {
            let shared = || part.versions.iter().filter(|version| both.has(version.dot));
            let mut survives = |version: &&Version| !is_removed(&stored, fingerprinter.of(&part.name, version.dot));
            // The merge never takes a payload from a version that it covers, so none is read.
            let bare = |version: &Version| Version { payload: Blob::default(), ..*version };
            let kept = Part { name: part.name.clone(), versions: shared().filter(&mut survives).map(bare).collect() };
            let count = shared().count();
            items += count;
            losses.parts.extend((kept.versions.len() < count).then_some(kept));
        }
        if !losses.parts.is_empty() {
            push_unit(&mut removals, stored.position, &stored.key, losses);
        }
        last = Some((stored.position, stored.key));
        ControlFlow::Continue(())
    })?;
    Ok((removals, end))
}
