//! The folders that damage has left, as sources of the [writes that were given up](cellmesh_replica::writes_in_segment).

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use cellmesh_crdt::Blob;
use cellmesh_replica::{
    GivenUpVisitor, Positions, RowVisitor, Rows, StorageError, Table, rows_in_holes, writes_in_segment,
};
use rocksdb::{DB, Options};

use crate::aside::names_in;
use crate::folder::ignore_missing;
use crate::options::table_name;
use crate::rocks::{RocksStore, file_name, scan, storage_error};
use crate::salvage::DAMAGED_STORE;
use crate::segment_files::{DAMAGED_FOLDER, number_of, read_segment};

/// In a damaged store: the rows that its sound tables had in the holes, each after its length.
const ROWS: &str = "given-up.rows";
/// The database in which those tables are read apart from the damaged ones.
const SCRATCH: &str = "given-up.scratch";

/// A damaged log, or a damaged store that had holes.
pub struct Remains {
    /// Its folder.
    pub folder: PathBuf,
}

impl Remains {
    /// Those in a data folder.
    pub fn within(data: &Path) -> io::Result<Vec<Self>> {
        let has_writes = |name: &String| {
            name.starts_with(DAMAGED_FOLDER) || (name.starts_with(DAMAGED_STORE) && data.join(name).join(ROWS).exists())
        };
        Ok(names_in(data)?.into_iter().filter(has_writes).map(|name| Self { folder: data.join(name) }).collect())
    }

    /// Visits all its changes in order, also those that the cell still has.
    pub fn read(&self, visit: &mut GivenUpVisitor) -> Result<(), StorageError> {
        let mut segments =
            Vec::from_iter(names_in(&self.folder)?.into_iter().filter_map(|it| Some((number_of(&it)?, it))));
        segments.sort();
        for (number, name) in segments {
            writes_in_segment(number, &read_segment(&self.folder.join(name))?, visit)?;
        }
        if !self.folder.join(ROWS).exists() {
            return Ok(());
        }
        let mut rows = BufReader::new(File::open(self.folder.join(ROWS))?);
        while !rows.fill_buf()?.is_empty() {
            let (mut length, mut record) = ([0; 8], Vec::new());
            rows.read_exact(&mut length)?;
            rows.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut record)?;
            let (delta, dots) = postcard::from_bytes(&record)?;
            visit(delta, dots)?;
        }
        Ok(())
    }
}

/// Keeps the rows that a salvage has left in its holes, in the damaged store's folder.
///
/// A bad block ends each scan that passes it, whatever the other tables have there. So RocksDB repairs a database of links
/// to the tables, which leaves out what it cannot read.
pub(crate) fn keep_rows(damaged: &RocksStore, copy: &RocksStore, holes: &[Positions]) -> Result<(), StorageError> {
    let (scratch, kept) = (damaged.folder().join(SCRATCH), damaged.folder().join(ROWS));
    ignore_missing(fs::remove_dir_all(&scratch))?;
    fs::create_dir(&scratch)?;
    let keep = || {
        let tables = damaged.database().live_files().map_err(storage_error)?.into_iter();
        for table in tables.filter(|table| table.column_family_name == table_name(Table::Items)) {
            let [first, last] =
                [&table.start_key, &table.end_key].map(|row| cellmesh_replica::position_of_row(row.as_deref()?));
            if holes
                .iter()
                .any(|hole| first.is_none_or(|it| it <= *hole.end()) && last.is_none_or(|it| it >= *hole.start()))
            {
                ignore_missing(fs::hard_link(
                    damaged.folder().join(file_name(&table)),
                    scratch.join(file_name(&table)),
                ))?;
            }
        }
        let mut options = Options::default();
        options.set_disable_auto_compactions(true);
        DB::repair(&options, &scratch).map_err(storage_error)?;
        let sound = DB::open_cf_for_read_only(&options, &scratch, [table_name(Table::Items)], false);
        let mut file = BufWriter::new(File::create(scratch.join(ROWS))?);
        rows_in_holes((damaged, copy), &Sound(sound.map_err(storage_error)?), &mut |delta, dots| {
            let record = postcard::to_stdvec(&(delta, dots))?;
            Ok(file.write_all(&(record.len() as u64).to_le_bytes()).and_then(|()| file.write_all(&record))?)
        })?;
        file.flush().and_then(|()| file.get_ref().sync_all())?;
        Ok(fs::rename(scratch.join(ROWS), &kept).and_then(|()| cellmesh_durable::sync(damaged.folder()))?)
    };
    keep().and(fs::remove_dir_all(&scratch).map_err(StorageError::from))
}

/// It has only items.
struct Sound(DB);

impl Rows for Sound {
    fn get(&self, _: Table, _: &[u8]) -> Result<Option<Blob>, StorageError> {
        Ok(None)
    }

    fn scan(&self, table: Table, keys: Range<&[u8]>, visit: &mut RowVisitor) -> Result<(), StorageError> {
        scan(&self.0, Default::default(), table, keys, visit)
    }
}
