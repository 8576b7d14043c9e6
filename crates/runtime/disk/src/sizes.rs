//! Estimates what a range of rows takes. RocksDB's own estimate leaves out blob files.

use std::ops::Range;
use std::sync::Arc;

use cellmesh_replica::Table;

use crate::options::table_name;
use crate::rocks::{RocksStore, family, holds_payloads};

/// The tables of payloads, as of one version of the store's list of files.
#[derive(Default)]
pub(crate) struct PayloadTables {
    version: u64,
    /// The size of those that only point into blob files.
    pointer_bytes: u64,
    /// The keys of those that were ingested, in order and apart.
    ingested: Vec<Range<Vec<u8>>>,
}

impl RocksStore {
    pub(crate) fn estimate_bytes(&self, table: Table, keys: Range<&[u8]>) -> u64 {
        let of = |keys: Range<&[u8]>| {
            let range = [rocksdb::Range::new(keys.start, keys.end)];
            self.database().get_approximate_sizes_cf(family(self.database(), table), &range)[0]
        };
        let (bytes, blob_bytes) = (of(keys.clone()), self.property(table, "rocksdb.live-blob-file-size"));
        if blob_bytes == 0 {
            return bytes;
        }
        // Blob files are shared out in proportion to the pointers.
        let tables = self.payload_tables();
        let ingested = tables.ingested.iter().map(|it| keys.start.max(&it.start)..keys.end.min(&it.end));
        let ingested_bytes = ingested.filter(|keys| !keys.is_empty()).map(of).sum();
        let pointer_bytes = bytes.saturating_sub(ingested_bytes).min(tables.pointer_bytes);
        bytes + (u128::from(pointer_bytes) * u128::from(blob_bytes) / u128::from(tables.pointer_bytes.max(1))) as u64
    }

    fn payload_tables(&self) -> Arc<PayloadTables> {
        let version = self.property(Table::Payloads, "rocksdb.current-super-version-number");
        let mut known = self.payload_tables.lock();
        if known.version != version {
            let mut files = self.database().live_files().unwrap_or_default();
            files.retain(|file| file.column_family_name == table_name(Table::Payloads));
            files.sort_by(|left, right| left.start_key.cmp(&right.start_key));
            let mut tables = PayloadTables { version, ..PayloadTables::default() };
            for file in files {
                if !holds_payloads(&file) {
                    tables.pointer_bytes += file.size as u64;
                    continue;
                }
                let keys = file.start_key.unwrap_or_default()..[file.end_key.unwrap_or_default(), vec![0]].concat();
                match tables.ingested.last_mut() {
                    Some(last) if last.end >= keys.start => last.end = keys.end.max(last.end.clone()),
                    _ => tables.ingested.push(keys),
                }
            }
            *known = Arc::new(tables);
        }
        known.clone()
    }
}
