//! Reading many rows whose keys are in order.

use std::ops::ControlFlow;

use cellmesh_crdt::Blob;

use super::{Rows, Table};
use crate::StorageError;

/// Fewer rows are each looked up.
const WALK_KEYS_MIN: usize = 8;
/// A walk gives up once it has passed this many rows for each key, since lookups are then cheaper.
const WALK_ROWS_PER_KEY: usize = 6;

/// The values of these rows of items. It walks the store beside them for as long as that pays, and looks up the others.
pub(crate) fn read_sorted(store: &dyn Rows, names: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Blob>>, StorageError> {
    let mut rows = Vec::with_capacity(names.len());
    if let [first, .., last] = names
        && names.len() >= WALK_KEYS_MIN
    {
        let (mut passed, mut gave_up) = (0, false);
        store.scan(Table::Items, first.as_ref()..&[last.as_ref(), &[0]].concat()[..], &mut |row, value| {
            let reached = names[rows.len()..].iter().map(AsRef::as_ref).take_while(|name| *name <= row);
            rows.extend(reached.map(|name| (name == row).then(|| Blob::new(value))));
            passed += 1;
            gave_up = passed > (rows.len() + 2) * WALK_ROWS_PER_KEY;
            Ok(if gave_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if !gave_up {
            rows.resize(names.len(), None);
        }
    }
    rows.extend(store.get_many(Table::Items, names[rows.len()..].iter().map(|name| name.as_ref().to_vec()).collect())?);
    Ok(rows)
}
