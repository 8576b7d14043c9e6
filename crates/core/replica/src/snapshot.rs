//! Snapshots: rows and the knowledge that they amount to, for a sweep to walk at its own pace.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Blob, Border, KeyDelta, Knowledge, Part, Position, RING, Span, Unit, Vector, Version};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::health::Health;
use crate::journal::{Journals, OpenLeaves};
use crate::store::row::{Apart, Decoded, RowCodec, fill};
use crate::store::{Rows, Table, row_key};
use crate::{Lsn, Refusal, Replica, StorageError};

/// The store after its latest batch.
pub(crate) struct Stored {
    pub rows: Box<dyn Rows>,
    pub knowledge: Arc<Knowledge>,
    pub lsn: Lsn,
    pub history_position: AtomicU64,
    pub journals: Journals,
    pub open_leaves: OpenLeaves,
}

impl Stored {
    pub fn history_position(&self) -> u64 {
        self.history_position.load(Ordering::Acquire)
    }

    pub fn set_history_position(&self, position: u64) {
        self.history_position.store(position, Ordering::Release);
    }
}

/// A unit with all its dots. Its large payloads are empty until [`Snapshot::load`] reads them.
#[derive(Clone, Debug)]
pub struct StoredUnit {
    /// The key's position.
    pub position: Position,
    /// The key.
    pub key: Blob,
    /// The unit.
    pub unit: Unit,
    apart: Vec<Apart>,
    has_own_row: bool,
}

impl StoredUnit {
    /// The border just before it.
    pub fn border(&self) -> Border {
        Border::At { position: self.position, key: self.key.clone(), unit: self.unit.name.clone() }
    }

    fn row(&self) -> Vec<u8> {
        match self.has_own_row {
            true => row_key::unit(self.position, &self.key, &self.unit.name),
            false => row_key::head(self.position, &self.key),
        }
    }

    /// Whether it has a version that the vector lacks.
    pub fn is_beyond(&self, known: &Vector) -> bool {
        self.unit.parts.iter().flat_map(|part| &part.versions).any(|version| !known.has(version.dot))
    }

    /// The bytes of the unit's name, and of the names and payloads of some of its parts.
    pub fn bytes_of(&self, wanted: impl Fn(&Part) -> bool) -> usize {
        self.bytes_at(&SmallVec::<[usize; 8]>::from_iter(self.unit.parts.iter().positions(wanted)))
    }

    /// The same for the parts with these indexes, which are in order.
    pub fn bytes_at(&self, parts: &[usize]) -> usize {
        let of_part = |part: &Part| part.name.len() + part.versions.iter().map(Version::full_bytes).sum::<usize>();
        let apart = self.apart.iter().filter(|apart| parts.binary_search(&apart.part).is_ok()).map(|apart| apart.bytes);
        self.unit.name.len() + parts.iter().map(|part| of_part(&self.unit.parts[*part])).chain(apart).sum::<usize>()
    }

    /// Whether its key is large, and so is stored as one row for each unit.
    pub fn has_own_row(&self) -> bool {
        self.has_own_row
    }

    /// The bytes of the unit's names and payloads, the large ones included.
    pub fn content_bytes(&self) -> usize {
        self.bytes_of(|_| true)
    }
}

/// One span's synced state at one moment. It keeps the store from freeing space, so hold it no longer than needed.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) stored: Arc<Stored>,
    pub(crate) codec: Arc<RowCodec>,
    history_position: u64,
    pub(crate) health: Arc<Health>,
    pub(crate) swept_units: Arc<AtomicU64>,
}

impl Snapshot {
    /// The knowledge that the rows amount to.
    pub fn knowledge(&self) -> &Arc<Knowledge> {
        &self.stored.knowledge
    }

    /// Where the span's history goes on from.
    pub fn history_position(&self) -> u64 {
        self.history_position
    }

    /// Visits the units in a span, in order, until the visitor breaks.
    pub fn scan(&self, span: &Span, mut visit: impl FnMut(StoredUnit) -> ControlFlow<()>) -> Result<(), Refusal> {
        scan_rows(&*self.stored.rows, &self.codec, span, &mut visit).map_err(|error| self.health.read_failed(error))
    }

    /// The wanted parts of a unit, with all their payloads.
    pub fn load(&self, stored: &StoredUnit, wanted: impl Fn(&Part) -> bool) -> Result<Unit, Refusal> {
        let unit = &stored.unit;
        let mut loaded = Unit::named(unit.name.clone());
        for (index, part) in unit.parts.iter().enumerate().filter(|(_, part)| wanted(part)) {
            let mut part = part.clone();
            for apart in stored.apart.iter().filter(|apart| apart.part == index) {
                let read = apart.read(&*self.stored.rows, &stored.row(), &mut part.versions[apart.version]);
                read.map_err(|error| self.health.read_failed(error))?;
            }
            loaded.parts.push(part);
        }
        loaded.expand();
        Ok(loaded)
    }

    /// An empty list for a frame's items.
    pub fn listing(&self) -> Listing<'_> {
        Listing { snapshot: self, keys: Vec::new(), rows: Vec::new(), unread: Vec::new() }
    }
}

/// Stored items for a frame. Their large payloads are read together at the end, and stay squeezed.
pub struct Listing<'a> {
    snapshot: &'a Snapshot,
    keys: Vec<KeyDelta>,
    /// The row key of each large payload, and where it belongs, by the index of its key.
    rows: Vec<Vec<u8>>,
    unread: Vec<(usize, Apart)>,
}

impl Listing<'_> {
    /// Adds the parts with these indexes, of a unit that comes after all others so far.
    pub fn push(&mut self, stored: StoredUnit, parts: &[usize]) {
        if self.keys.last().is_none_or(|last| last.order() != (stored.position, &stored.key)) {
            self.keys.push(KeyDelta { position: stored.position, key: stored.key.clone(), ..KeyDelta::default() });
        }
        let index = self.keys.len() - 1;
        let units = &mut self.keys[index].units;
        for apart in &stored.apart {
            if let Ok(part) = parts.binary_search(&apart.part) {
                self.rows.push(apart.row_key(&stored.row()));
                self.unread.push((index, Apart { unit: units.len(), part, ..*apart }));
            }
        }
        let mut unit = stored.unit;
        if parts.len() < unit.parts.len() {
            unit.parts = parts.iter().map(|part| std::mem::take(&mut unit.parts[*part])).collect();
        }
        units.push(unit);
    }

    /// All that was added.
    pub fn finish(self) -> Result<Vec<KeyDelta>, Refusal> {
        let Self { snapshot, mut keys, rows, unread } = self;
        let filled = snapshot.stored.rows.get_many(Table::Payloads, rows).and_then(|payloads| {
            unread.into_iter().zip(payloads).try_for_each(
                |((key, Apart { unit, part, version, bytes, .. }), stored)| {
                    fill(&mut keys[key].units[unit].parts[part].versions[version], bytes, stored)
                },
            )
        });
        filled.map(|()| keys).map_err(|error| snapshot.health.read_failed(error))
    }
}

/// Visits the stored units in a span, in order.
pub(crate) fn scan_rows(
    rows: &dyn Rows,
    codec: &RowCodec,
    span: &Span,
    visit: &mut dyn FnMut(StoredUnit) -> ControlFlow<()>,
) -> Result<(), StorageError> {
    let mut visit_row = |row: &[u8], value: &[u8]| visit_units(codec, (row, value), span, visit);
    if let Border::At { position, key, unit } = &span.start
        && !unit.is_empty()
    {
        let row = row_key::head(*position, key);
        if let Some(value) = rows.get(Table::Items, &row)?
            && visit_row(&row, &value)?.is_break()
        {
            return Ok(());
        }
    }
    if span.is_empty() {
        return Ok(());
    }
    rows.scan(Table::Items, row_key::borrow(&row_key::span(span)), &mut visit_row)
}

/// Visits those of a row's units that lie in the span.
pub(crate) fn visit_units(
    codec: &RowCodec,
    (row, value): (&[u8], &[u8]),
    span: &Span,
    visit: &mut dyn FnMut(StoredUnit) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, StorageError> {
    let row_key::Parsed { position, key, unit: name } = row_key::parse(row)?;
    let Decoded { units, apart } = codec.decode(name, value)?;
    let mut visit = |key: Blob, unit: Unit, apart| {
        let is_within =
            span.start.precedes(position, &key, &unit.name) && !span.end.precedes(position, &key, &unit.name);
        let stored = StoredUnit { position, key, unit, apart, has_own_row: name.is_some() };
        if is_within { visit(stored) } else { ControlFlow::Continue(()) }
    };
    Ok(match units.into_inner() {
        Ok([unit]) => visit(key, unit, apart),
        Err(units) => units.into_iter().enumerate().try_for_each(|(index, unit)| {
            visit(key.clone(), unit, apart.iter().filter(|apart| apart.unit == index).copied().collect())
        }),
    })
}

impl Replica {
    /// A snapshot that is valid within the span, and has all that was published there before the call.
    ///
    /// If the store is behind there, this writes back first. On a disk that takes no writes it is as recent as
    /// the store, and history goes on from it.
    pub fn snapshot(&self, span: &Span) -> Result<Snapshot, Refusal> {
        let (published, stored) = (self.published(), self.stored_snapshot(span)?);
        if stored.knowledge().within(span) == published.knowledge.within(span) {
            return Ok(Snapshot { history_position: published.history.end, ..stored });
        }
        // A failure is in the replica's health, and what the store has can still be sent.
        if self.write_back_to(published.lsn).is_err() {
            self.bridge_to_store();
        }
        self.stored_snapshot(span)
    }

    /// A snapshot as of the last write-back. It costs nothing, but may be seconds old, and out of history's reach.
    ///
    /// It never lies before a drop within the span. Callers count on the cell knowing at least what a snapshot does.
    pub fn stored_snapshot(&self, span: &Span) -> Result<Snapshot, Refusal> {
        if self.has_unstored_drop(span) {
            self.write_back()?;
        }
        let stored = self.stored.lock().clone();
        self.health.check_readable()?;
        Ok(self.snapshot_of(stored))
    }

    /// A [snapshot](Self::snapshot) of the ring, to hand all over. On a disk that takes no writes it may lie before a drop.
    pub fn snapshot_to_hand_over(&self) -> Result<Snapshot, Refusal> {
        self.snapshot(&RING).or_else(|_| {
            self.bridge_to_store();
            let stored = self.stored.lock().clone();
            self.health.check_readable().map(|()| self.snapshot_of(stored))
        })
    }

    pub(crate) fn snapshot_of(&self, stored: Arc<Stored>) -> Snapshot {
        let (codec, health) = (self.cache.backing.codec.clone(), self.health.clone());
        Snapshot {
            history_position: stored.history_position(),
            stored,
            codec,
            health,
            swept_units: self.swept_units.clone(),
        }
    }
}
