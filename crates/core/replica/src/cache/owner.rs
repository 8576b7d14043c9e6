//! A large key's way to its rows in the store.

use std::ops::ControlFlow;

use cellmesh_crdt::Position;

use super::Backing;
use super::slots::Slot;
use crate::StorageError;
use crate::store::{RowVisitor, Table, malformed, row_key};

const LONG_ENTRY_BYTES: usize = 128;

/// The key that an overlay belongs to, and where its rows are.
pub(super) struct Owner<'a> {
    pub backing: &'a Backing,
    pub position: Position,
    pub key: &'a [u8],
}

impl Owner<'_> {
    /// Whether a key of this many units is worth an index, and its rows are worth packing.
    pub fn is_large(&self, units: u64) -> bool {
        units >= self.backing.large_keys.units_min
    }

    /// A key's order is stored from this size on too, or it would come all at once, in memory and on the disk.
    pub fn order_bytes_min(&self) -> usize {
        (self.backing.large_keys.units_min as usize).saturating_mul(LONG_ENTRY_BYTES)
    }

    pub fn decode(&self, name: &[u8], value: &[u8]) -> Result<Slot, StorageError> {
        let decoded = self.backing.codec.decode_unit(name, value)?;
        let row = if decoded.apart.is_empty() { Vec::new() } else { row_key::unit(self.position, self.key, name) };
        let (mut units, payloads) = decoded.complete(&*self.backing.store, &row)?;
        let unit = units.pop().ok_or_else(|| malformed("a unit's row is empty"))?;
        Ok(Slot::new(unit, 0, payloads))
    }

    pub fn read(&self, name: &[u8]) -> Result<Slot, StorageError> {
        let value = self.backing.store.get(Table::Items, &row_key::unit(self.position, self.key, name))?;
        value.map_or_else(|| Ok(Slot::absent(name)), |value| self.decode(name, &value))
    }

    /// Visits the names and rows of the stored units at or after `from`.
    pub fn scan(&self, from: &[u8], visit: &mut RowVisitor) -> Result<(), StorageError> {
        let rows = row_key::units_from(self.position, self.key, from);
        let name_offset = rows.start.len() - from.len();
        self.backing
            .store
            .scan(Table::Items, row_key::borrow(&rows), &mut |row, value| visit(&row[name_offset..], value))
    }

    /// The key of one of the index's rows.
    pub fn index_row(&self, kind: u8, name: &[u8]) -> Vec<u8> {
        row_key::of_index(row_key::unit(self.position, self.key, &[&[kind], name].concat()))
    }

    /// Visits the index's rows of one kind from a name on, up to another or to the last.
    pub fn scan_index(
        &self,
        kind: u8,
        (from, to): (&[u8], Option<&[u8]>),
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let start = self.index_row(kind, from);
        let end = to.map_or_else(|| self.index_row(kind + 1, &[]), |to| self.index_row(kind, to));
        let name_offset = start.len() - from.len();
        self.backing.store.scan(Table::Items, &start[..]..&end[..], &mut |row, value| {
            visit(&row[name_offset..], value).map(ControlFlow::Continue)
        })
    }
}
