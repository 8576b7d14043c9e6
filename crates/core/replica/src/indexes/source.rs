//! Reading keys from rows, past the cache.

use std::ops::Range;

use cellmesh_crdt::{Blob, Border, Position};

use crate::store::{Batch, Change, Hop, RowVisitor, Rows, Table, row_key};
use crate::{KeyPage, Positions, StorageError};

pub(super) type KeyName = (Position, Blob);

/// Some keys' rows, as they will be once a batch is written.
pub(super) struct AfterBatch<'a> {
    store: &'a dyn Rows,
    cleared: &'a [(Table, Range<Vec<u8>>)],
    /// In order. Of two with one key, the later counts.
    changed: Vec<Change<'a>>,
}

impl<'a> AfterBatch<'a> {
    /// Also gives the wanted keys that the batch changes, in order. Only those can be read.
    pub fn new(
        store: &'a dyn Rows,
        batch: &'a Batch,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<(Self, Vec<KeyName>), StorageError> {
        let (mut keys, mut changed) = (Vec::<KeyName>::new(), Vec::new());
        for change in batch.changes() {
            if change.table == Table::Payloads {
                changed.push(change);
            } else if change.table == Table::Items && row_key::glance(change.key).is_some() {
                let row = row_key::parse(change.key)?;
                if is_wanted(&row.key) {
                    changed.push(change);
                    let name = (row.position, row.key);
                    keys.extend((keys.last() != Some(&name)).then_some(name));
                }
            }
        }
        keys.sort_unstable();
        keys.dedup();
        changed.sort_by_key(|change| (change.table, change.key));
        Ok((Self { store, cleared: &batch.cleared, changed }, keys))
    }

    /// What the batch makes of a row, if anything.
    fn change_of(&self, table: Table, key: &[u8]) -> Option<Option<Blob>> {
        let end = self.changed.partition_point(|change| (change.table, change.key) <= (table, key));
        let last = self.changed[..end].last().filter(|change| (change.table, change.key) == (table, key));
        let is_cleared = || self.cleared.iter().any(|(of, rows)| *of == table && row_key::borrow(rows).contains(&key));
        last.map(|change| change.value.map(Blob::new)).or_else(|| is_cleared().then_some(None))
    }
}

impl Rows for AfterBatch<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Blob>, StorageError> {
        self.change_of(table, key).map_or_else(|| self.store.get(table, key), Ok)
    }

    fn get_many(&self, table: Table, keys: Vec<Vec<u8>>) -> Result<Vec<Option<Blob>>, StorageError> {
        let changes = Vec::from_iter(keys.iter().map(|key| self.change_of(table, key)));
        let unchanged = keys.into_iter().zip(&changes).filter(|(_, change)| change.is_none()).map(|(key, _)| key);
        let mut stored = self.store.get_many(table, unchanged.collect())?.into_iter();
        Ok(changes.into_iter().map(|change| change.or_else(|| stored.next()).flatten()).collect())
    }

    fn scan(&self, _: Table, _: Range<&[u8]>, _: &mut RowVisitor) -> Result<(), StorageError> {
        unreachable!("a record is made from named rows")
    }
}

/// The wanted ones among the first keys in a range: about `count`, after passing some dozens of times as many at most.
pub(super) fn first_keys(
    rows: &dyn Rows,
    positions: Positions,
    count: usize,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> Result<KeyPage, StorageError> {
    /// Passing a key takes about this much less time than reading one.
    const PASSED_PER_WANTED: usize = 32;
    let mut page = KeyPage { keys: Vec::new(), next: None };
    let (mut work, mut last) = (0, None);
    rows.hop(Table::Items, row_key::borrow(&row_key::span(&Border::around(positions))), &mut |row, _| {
        let row = row_key::parse(row)?;
        if row.unit.is_some() {
            return Ok(Hop::To(row_key::units_from(row.position, &row.key, &[]).end));
        }
        if last.replace(row.position).is_some_and(|last| last < row.position) && work / PASSED_PER_WANTED >= count {
            page.next = Some(row.position);
            return Ok(Hop::Stop);
        }
        work += if is_wanted(&row.key) { PASSED_PER_WANTED } else { 1 };
        page.keys.extend(is_wanted(&row.key).then_some((row.position, row.key)));
        Ok(Hop::Next)
    })?;
    Ok(page)
}
