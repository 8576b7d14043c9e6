//! Cuts a snapshot into chunks, each of which can be merged without the others.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Closing, Knowledge, Position, Removals, Span, Spans, Unit, Vector, overlap};
use cellmesh_replica::{LostValue, Refusal, Replica, Snapshot, StoredUnit};
use serde::{Deserialize, Serialize};

/// The sizes at which chunks and frames are cut.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The bytes of keys, names and payloads. One large unit may pass it.
    pub content_bytes: usize,
    /// The number of units.
    pub units: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { content_bytes: 4 << 20, units: 16_384 }
    }
}

/// Says where a scan ends that has reached its limits. It goes a little further to end a key, since each frame shows at once.
pub(crate) struct Cutter {
    limits: Limits,
    last_key: Option<Blob>,
}

impl Cutter {
    /// A key may pass the limits by one part in this many.
    const UNCUT_SHARE: usize = 128;

    pub fn new(limits: Limits) -> Self {
        Self { limits, last_key: None }
    }

    /// The end before the scan's next unit, if this many units and bytes are enough.
    pub fn end_before(&mut self, next: &StoredUnit, units: usize, content_bytes: usize) -> Option<Border> {
        let is_in_key = self.last_key.replace(next.key.clone()).is_some_and(|last| last == next.key);
        let bound = |limit: usize| limit.saturating_add(if is_in_key { limit / Self::UNCUT_SHARE } else { 0 });
        let is_enough = units >= bound(self.limits.units) || content_bytes >= bound(self.limits.content_bytes);
        is_enough.then(|| if is_in_key { next.border() } else { Border::at(next.position, &next.key, &[]) })
    }
}

/// What a cell has in a span of uniform knowledge: all of it, or what a reader that knows `base` lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Where it lies.
    pub span: Span,
    /// What the writer knew there. Unless there is a `base`, a version that this covers and the chunk lacks was removed.
    pub(crate) known: Vector,
    pub(crate) entries: Vec<Entry>,
    /// The closings of collection rounds that go with that knowledge.
    pub(crate) closings: Vec<(Span, Closing)>,
    /// What a reader must know already.
    pub(crate) base: Vector,
    /// Those between `base` and `known`. With a `base` none is forgotten.
    pub(crate) removals: Removals,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) position: Position,
    pub(crate) key: Blob,
    pub(crate) unit: Unit,
}

impl Entry {
    pub(crate) fn place(&self) -> (Position, &[u8], &[u8]) {
        (self.position, &self.key, &self.unit.name)
    }

    pub(crate) fn is_before(&self, border: &Border) -> bool {
        !border.precedes(self.position, &self.key, &self.unit.name)
    }
}

impl Chunk {
    /// Reads one of formats 1 and 2, which had no base and named no removals.
    pub(crate) fn from_early_bytes(bytes: &[u8]) -> postcard::Result<Self> {
        let (span, known, entries, closings) = postcard::from_bytes(bytes)?;
        Ok(Self { removals: Removals::unknown(&known), span, known, entries, closings, base: Vector::default() })
    }

    /// One with no news, which only a reader that lacks these writes refuses.
    pub fn demanding(span: Span, known: Vector) -> Self {
        let (entries, closings, removals) = Default::default();
        Self { span, base: known.clone(), known, entries, closings, removals }
    }

    /// What the writer knew in its span.
    pub fn known(&self) -> &Vector {
        &self.known
    }

    /// How many units it holds.
    pub fn units(&self) -> usize {
        self.entries.len()
    }

    /// Where those units and its named removals lie.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.entries.iter().map(|entry| entry.position).chain(self.removals.named.iter().map(|it| it.position))
    }

    /// How many of them lie outside the spans.
    pub fn units_outside(&self, spans: &Spans) -> usize {
        self.entries.iter().filter(|entry| !spans.contains(&Border::before(entry.position))).count()
    }

    /// The payload of a version that its reader has lost, unless the writer lacks it too.
    pub fn payload_of(&self, value: &LostValue) -> Option<&Blob> {
        let place = (value.position(), &*value.key, &*value.unit);
        let entry = &self.entries[self.entries.binary_search_by(|entry| entry.place().cmp(&place)).ok()?];
        entry.unit.versions(&value.part).iter().find(|it| it.dot == value.dot && !it.is_lost()).map(|it| &it.payload)
    }

    /// Its closings in a span. A replica must be given them before the frames there.
    pub fn closings(&self, span: &Span) -> Vec<(Span, Closing)> {
        self.closings.iter().filter_map(|(piece, closing)| Some((overlap(piece, span)?, closing.clone()))).collect()
    }

    /// Whether the chunk keeps the invariants that merging relies on.
    pub(crate) fn is_well_formed(&self) -> bool {
        let entry_is_sound = |entry: &Entry| {
            entry.position == Position::of(&entry.key)
                && !entry.is_before(&self.span.start)
                && entry.is_before(&self.span.end)
                && entry.unit.parts.is_sorted_by(|left, right| left.name < right.name)
                && entry.unit.parts.iter().all(|part| {
                    part.versions.is_sorted_by(|left, right| left.dot < right.dot)
                        && part.versions.iter().all(|version| self.known.has(version.dot))
                })
        };
        let Removals { named, forgotten } = &self.removals;
        !self.span.is_empty()
            && (self.base.is_empty() || forgotten.is_empty())
            && named.is_sorted()
            && named.iter().all(|removal| removal.position == Position::of(&removal.key))
            && self.entries.is_sorted_by(|left, right| left.place() < right.place())
            && self.entries.iter().all(entry_is_sound)
            && self.closings.iter().all(|(_, closing)| self.known.has(closing.dot))
    }
}

/// What a reader that knows `theirs` lacks of the snapshot within the spans, in order.
pub fn chunks<'a>(
    replica: &'a Replica,
    snapshot: &'a Snapshot,
    (spans, theirs): (&Spans, &Knowledge),
    limits: Limits,
) -> impl Iterator<Item = Result<Chunk, Refusal>> + use<'a> {
    let mine = snapshot.knowledge().over(spans.iter());
    let pieces = Vec::from_iter(theirs.gains(&mine).map(|(span, base, _)| (span, base.clone())));
    pieces.into_iter().flat_map(move |(mut rest, base)| {
        std::iter::from_fn(move || (!rest.is_empty()).then(|| next_chunk(replica, snapshot, &mut rest, &base, limits)))
    })
}

/// Takes one chunk off the front of `rest`.
fn next_chunk(
    replica: &Replica,
    snapshot: &Snapshot,
    rest: &mut Span,
    base: &Vector,
    limits: Limits,
) -> Result<Chunk, Refusal> {
    let difference_from = |span: &Span, base: &Vector| {
        snapshot.difference_of_whole_keys(span, base, limits.content_bytes, limits.content_bytes / Cutter::UNCUT_SHARE)
    };
    let mut difference = difference_from(rest, base)?;
    // A file cannot ask its reader anything, so where removals are forgotten it holds everything.
    if !base.is_empty() && !difference.removals.forgotten.is_empty() {
        difference = difference_from(&difference.span, &Vector::default())?;
    }
    let (mut stored, mut content_bytes, mut end) = (Vec::new(), 0, difference.span.end.clone());
    let mut cutter = Cutter::new(limits);
    snapshot.scan_difference(&difference, |next| {
        if let Some(border) = cutter.end_before(&next, stored.len(), content_bytes) {
            end = border;
            return ControlFlow::Break(());
        }
        if next.unit.parts.iter().any(|part| difference.lists(&next, part)) {
            content_bytes += next.key.len() + next.bytes_of(|part| difference.lists(&next, part));
            stored.push(next);
        }
        ControlFlow::Continue(())
    })?;
    let entries = stored.into_iter().map(|stored| {
        let unit = snapshot.load(&stored, |part| difference.lists(&stored, part))?;
        Ok(Entry { position: stored.position, key: stored.key, unit })
    });
    let entries = entries.collect::<Result<_, Refusal>>()?;
    let span = std::mem::replace(&mut rest.start, end.clone())..end;
    // The reader may know more than the writer did. It need only know what both do.
    let (base, known) = (difference.base.meet(&difference.upto), difference.upto);
    let (closings, removals) =
        (replica.closings_between(&span, &base, &known), difference.removals.between(&span, &base, &known));
    Ok(Chunk { span, known, entries, closings, base, removals })
}
