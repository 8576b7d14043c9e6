//! Finds what a sweep's sender has removed: the versions here, among those that both have seen, that it lacks.
//!
//! Once this cell covers what both have seen, it never gains such a version. So any snapshot from then on will
//! do, and the two sides need not hold one each for the whole exchange.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Frame, KeyDelta, Part, Position, Spans, Unit, Vector, Version, probe};
use cellmesh_replica::{BLOCK_UNITS, Refusal, Snapshot, StoredUnit};
use itertools::Itertools;

use crate::fingerprint::Fingerprinter;
use crate::sieve::{Sieve, Sifted};
use crate::sketch::{self, Evidence, FINGERPRINT_BYTES, Need, Summary, Supply, Symbol};
use crate::spans::{border_between, push_unit, within};
use crate::wire::Malformed;

/// The sender's side of a chunk is bounded, but this side may be vast if the sender removed much. It is held only if it
/// is at most this many times the bound.
const OWN_SIDE_FACTOR: usize = 4;

/// A scan may pass its bound by one part in this many to end a key, so that no small key is cut.
const UNCUT_SHARE: usize = 64;

/// The search for one chunk's removals. It may compare blocks first, and then only the items of those that differ.
pub(super) struct Search {
    stage: Stage,
    /// Where there may be removals.
    scope: Spans,
    /// What the sender has said of its set so far.
    count: usize,
    tallies: Vec<i8>,
    theirs: Theirs,
    /// Whether more is on its way.
    has_asked: bool,
    /// About what the sender keeps for it beyond its credit.
    pub uncredited_bytes: usize,
}

enum Theirs {
    Symbols(Vec<Symbol>),
    /// In order.
    List(Vec<u64>),
}

enum Stage {
    /// The set is of blocks. This cell's own count only if it knew this much when it made them.
    Blocks(Vector),
    /// So many blocks differ, and their items have not been asked for.
    Narrowed(usize),
    /// The set is of items, and this cell's side has not been scanned.
    Unscanned,
    Comparing(Mine),
}

/// This cell's versions, in order.
#[derive(Default)]
struct Mine {
    compared: Vec<(u64, Position)>,
    /// Those that the sender is known to lack.
    removed: Vec<(u64, Position)>,
    /// One that was asked for, and then what it has shown.
    sieve: Option<Sieve>,
    next_need: Option<Need>,
}

/// What came of a step of a search.
pub(super) enum Found {
    /// The frame lists its removals now.
    All,
    /// The start of the frame, with its removals. What is left of the frame, if anything, comes second.
    Start(Box<(Frame, Option<Frame>)>),
    Needs(Need),
    /// The next step takes room at the sender: see [`Search::is_waiting`].
    Nothing,
}

impl Theirs {
    fn list(list: Vec<[u8; 8]>) -> Self {
        Self::List(list.into_iter().map(u64::from_le_bytes).sorted_unstable().collect())
    }

    /// Whether the sender lacks each of these, if that can be told yet.
    fn lacks(&self, mine: &[u64]) -> Option<Vec<bool>> {
        match self {
            Self::List(list) => Some(mine.iter().map(|it| list.binary_search(it).is_err()).collect()),
            Self::Symbols(_) if mine.is_empty() => Some(Vec::new()),
            Self::Symbols(symbols) => {
                let difference = sketch::difference(mine, symbols)?;
                Some(mine.iter().map(|it| difference.binary_search(it).is_ok()).collect())
            }
        }
    }

    fn more_symbols(&self, differences: usize) -> Need {
        probe!("sync: more symbols were needed");
        let had = if let Self::Symbols(symbols) = self { symbols.len() } else { 0 };
        Need::Symbols(sketch::more_symbols(had, differences))
    }
}

impl Search {
    pub fn new(Summary { count, tallies, evidence, of_blocks }: Summary, scope: Spans) -> Self {
        let theirs = match evidence {
            Evidence::Symbols(symbols) => Theirs::Symbols(symbols),
            Evidence::List(list) => Theirs::list(list),
        };
        let stage = of_blocks.map_or(Stage::Unscanned, Stage::Blocks);
        Self { stage, scope, count, tallies, theirs, has_asked: false, uncredited_bytes: 0 }
    }

    /// Whether nothing can be done until the sender answers, or has room for more items.
    pub fn is_waiting(&self, has_room: bool) -> bool {
        self.has_asked || (!has_room && matches!(self.stage, Stage::Narrowed(_)))
    }

    pub fn handle_supply(&mut self, supply: Supply) -> Result<(), Malformed> {
        let unasked = Malformed("evidence came that was not asked for");
        std::mem::take(&mut self.has_asked).then_some(()).ok_or(unasked)?;
        match (supply, &mut self.stage, &mut self.theirs) {
            (Supply::Items(summary), Stage::Narrowed(_), _) if summary.of_blocks.is_none() => {
                let scope = std::mem::take(&mut self.scope);
                *self = Self { uncredited_bytes: summary.kept_bytes(), ..Self::new(summary, scope) };
            }
            (Supply::Evidence(Evidence::Symbols(more)), _, Theirs::Symbols(symbols)) => symbols.extend(more),
            (Supply::Evidence(Evidence::List(list)), _, theirs) => *theirs = Theirs::list(list),
            (Supply::Sieve(full), Stage::Comparing(mine), theirs) => {
                let sieve = mine.sieve.take().ok_or(unasked)?;
                let Sifted { is_kept, unmatched, left } = sieve.sift(&full, &mine.fingerprints())?;
                mine.set_apart(is_kept.into_iter().map(|is_kept| !is_kept));
                mine.next_need = Some(Need::Rest { sieve, unmatched, symbols: sketch::symbols_for(left) });
                (*theirs, self.tallies) = (Theirs::Symbols(Vec::new()), Vec::new());
            }
            _ => return Err(unasked),
        }
        Ok(())
    }

    /// Goes on as far as it can. The snapshot must cover what both cells have seen.
    pub fn step(&mut self, frame: &mut Frame, snapshot: &Snapshot, items_max: usize) -> Result<Found, Refusal> {
        let found = match (&self.stage, &self.theirs) {
            (Stage::Blocks(known), _) => self.compare_blocks(&known.clone(), frame, snapshot, items_max)?,
            (&Stage::Narrowed(blocks), _) => {
                self.uncredited_bytes = blocks.min(items_max / BLOCK_UNITS + 1) * BLOCK_UNITS * FINGERPRINT_BYTES;
                let (spans, symbols) = (self.scope.iter().cloned().collect(), sketch::symbols_for(2 * blocks));
                Found::Needs(Need::Items { spans, symbols })
            }
            (_, Theirs::List(list)) => by_list(frame, (list, &self.scope), snapshot, items_max)?,
            _ => self.compare_items(frame, snapshot, items_max)?,
        };
        self.has_asked = matches!(found, Found::Needs(_));
        Ok(found)
    }

    /// A block that both cells have had no forgotten removal: see [`cellmesh_replica::Block`].
    fn compare_blocks(
        &mut self,
        known: &Vector,
        frame: &Frame,
        snapshot: &Snapshot,
        items_max: usize,
    ) -> Result<Found, Refusal> {
        let mut blocks = snapshot.blocks(&frame.span, OWN_SIDE_FACTOR * items_max.div_ceil(BLOCK_UNITS))?;
        blocks.retain(|block| snapshot.blocks_known().covers(&block.span, known));
        let mine = blocks.iter().map(|block| block.digest).collect_vec();
        let Some(lacked) = self.theirs.lacks(&mine) else {
            return Ok(Found::Needs(self.theirs.more_symbols(sketch::estimate(&mine, &self.tallies))));
        };
        let shared = blocks.into_iter().zip(lacked).filter(|(_, is_lacked)| !is_lacked).collect_vec();
        self.stage = Stage::Narrowed(self.count.min(items_max).saturating_sub(shared.len()).max(1));
        shared.into_iter().for_each(|(block, _)| self.scope.remove(block.span));
        Ok(if self.scope.is_empty() { Found::All } else { Found::Nothing })
    }

    fn compare_items(&mut self, frame: &mut Frame, snapshot: &Snapshot, items_max: usize) -> Result<Found, Refusal> {
        let Stage::Comparing(mine) = &mut self.stage else {
            let mut mine = Mine::default();
            let (_, end) = scan(snapshot, frame, &self.scope, OWN_SIDE_FACTOR * items_max, |stored, fingerprint| {
                mine.compared.push((fingerprint, stored.position));
                false
            })?;
            if end.is_some() {
                probe!("sync: a chunk was too large here to compare");
                return Ok(Found::Needs(Need::List));
            }
            self.stage = Stage::Comparing(mine);
            return self.compare_items(frame, snapshot, items_max);
        };
        if let Some(need) = mine.next_need.take() {
            return Ok(Found::Needs(need));
        }
        let fingerprints = mine.fingerprints();
        let Some(lacked) = self.theirs.lacks(&fingerprints) else {
            let differences = sketch::estimate(&fingerprints, &std::mem::take(&mut self.tallies));
            // It takes one more round trip, so it must save something.
            mine.sieve = Sieve::choose(self.count.min(OWN_SIDE_FACTOR * items_max), differences, items_max / 16);
            mine.sieve.inspect(|_| probe!("sync: a chunk was sieved"));
            return Ok(Found::Needs(mine.sieve.map_or_else(|| self.theirs.more_symbols(differences), Need::Sieve)));
        };
        mine.set_apart(lacked.into_iter());
        let places = Spans::from_iter(mine.removed.iter().map(|(_, at)| Border::around(*at..=*at)));
        places.iter().next().inspect(|_| probe!("sync: symbols showed a removal"));
        let removed = mine.removed.iter().map(|(fingerprint, _)| *fingerprint).sorted_unstable().collect_vec();
        let is_removed = |_: &StoredUnit, fingerprint| removed.binary_search(&fingerprint).is_ok();
        let (removals, _) = scan(snapshot, frame, &places.intersection(&self.scope).collect(), usize::MAX, is_removed)?;
        frame.keys = KeyDelta::merge(std::mem::take(&mut frame.keys), removals);
        Ok(Found::All)
    }
}

impl Mine {
    fn fingerprints(&self) -> Vec<u64> {
        self.compared.iter().map(|(fingerprint, _)| *fingerprint).collect()
    }

    /// Takes those that the sender lacks out of the comparison.
    fn set_apart(&mut self, mut is_lacked: impl Iterator<Item = bool>) {
        self.removed.extend(self.compared.extract_if(.., |_| is_lacked.next() == Some(true)));
    }
}

/// Splits off the start of a frame, with the removals that the sender's whole set shows there.
fn by_list(
    frame: &Frame,
    (list, scope): (&[u64], &Spans),
    snapshot: &Snapshot,
    items_max: usize,
) -> Result<Found, Refusal> {
    let is_removed = |_: &StoredUnit, fingerprint: u64| list.binary_search(&fingerprint).is_err();
    let (removals, end) = scan(snapshot, frame, scope, items_max, is_removed)?;
    let end = end.unwrap_or(frame.span.end.clone());
    let mut first = frame.within(&(frame.span.start.clone()..end.clone())).expect("a scan passes at least one unit");
    first.keys = KeyDelta::merge(first.keys, removals);
    Ok(Found::Start(Box::new((first, frame.within(&(end..frame.span.end.clone()))))))
}

/// Asks of each version here that both sides have seen, in an item that the frame does not list, whether it was
/// removed. Returns the items that lose one, and where the scan stopped if it did not reach the end.
fn scan(
    snapshot: &Snapshot,
    frame: &Frame,
    scope: &Spans,
    items_max: usize,
    mut is_removed: impl FnMut(&StoredUnit, u64) -> bool,
) -> Result<(Vec<KeyDelta>, Option<Border>), Refusal> {
    let both = frame.base.meet(&frame.upto);
    let (mut removals, mut end, mut items) = (Vec::new(), None, 0);
    let mut last: Option<(Position, Blob)> = None;
    let mut listed_keys = frame.keys.iter().peekable();
    let mut visit = |stored: StoredUnit| {
        let order = (stored.position, &*stored.key);
        let is_over = |(_, key): &&(Position, Blob)| {
            items >= items_max && (*key != stored.key || items - items_max >= items_max / UNCUT_SHARE)
        };
        if let Some((position, key)) = last.as_ref().filter(is_over) {
            end = Some(border_between((*position, key), stored.position, &stored.key, &stored.unit.name));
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
    };
    let mut flow = ControlFlow::Continue(());
    for span in within(scope, &frame.span) {
        snapshot.scan(&span, |stored| {
            flow = visit(stored);
            flow
        })?;
        if flow.is_break() {
            break;
        }
    }
    Ok((removals, end))
}
