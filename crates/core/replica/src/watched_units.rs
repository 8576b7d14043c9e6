//! Tells an observer of the units of one name that go to the store, so that it need not walk the store to find them.

use cellmesh_crdt::{Position, Unit};

use crate::store::row::RowCodec;
use crate::store::{Batch, Change, Table, row_key};
use crate::{Replica, StorageError};

type Observer = Box<dyn Fn(Position, &Unit) + Send + Sync>;

pub(crate) struct WatchedUnits {
    name: &'static [u8],
    observer: Observer,
}

impl Replica {
    /// Has each later write-back show the observer the units of this name, which must sort before all others.
    ///
    /// It sees no large payload, no removal and nothing that a fill brings. It replaces any earlier one.
    pub fn watch_units(&self, name: &'static [u8], observer: impl Fn(Position, &Unit) + Send + Sync + 'static) {
        *self.write_backs.watched.lock() = Some(WatchedUnits { name, observer: Box::new(observer) });
    }

    pub(crate) fn show_watched_units(&self, batch: &Batch) -> Result<(), StorageError> {
        let Some(WatchedUnits { name, observer }) = &*self.write_backs.watched.lock() else { return Ok(()) };
        for Change { table, key: row, value } in batch.changes() {
            let (Table::Items, Some(value)) = (table, value) else { continue };
            if !RowCodec::starts_with_unit(value, name) && !row.ends_with(name) {
                continue;
            }
            let Some(row) = row_key::glance(row).map(|_| row_key::parse(row)).transpose()? else { continue };
            let units = self.cache.backing.codec.decode(row.unit, value)?.units;
            units.first().filter(|unit| *unit.name == **name).inspect(|unit| observer(row.position, unit));
        }
        Ok(())
    }
}
