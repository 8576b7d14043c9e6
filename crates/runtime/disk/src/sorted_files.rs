//! Tables that are written beside the store, for it to [ingest](crate::ingest).

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use cellmesh_durable::{Pinned, sync, sync_name};
use cellmesh_replica::{Change, SortedFiles, SortedWriter, StorageError, Table};
use rocksdb::{LiveFile, Options, SstFileWriter};
use xxhash_rust::xxh3::xxh3_64;

use crate::aside::names_in;
use crate::options::table_name;
use crate::rocks::storage_error;

/// A file is synced after each so many bytes, since one large sync at its end would hold up those of the log.
const SYNC_BYTES: usize = 2 << 20;

/// Where the files wait. It lies beside the store, so that they outlast a salvage.
pub(crate) struct Dock {
    name: PathBuf,
    pub next_number: AtomicU64,
    options: [Options; Table::ALL.len()],
    file_bytes_max: usize,
    made: OnceLock<Pinned>,
}

impl Dock {
    pub fn new(name: PathBuf, options: [Options; Table::ALL.len()], file_bytes_max: usize) -> Self {
        Self { name, next_number: 0.into(), options, file_bytes_max, made: OnceLock::new() }
    }

    pub fn folder(&self) -> &Path {
        self.made.get().map_or(&self.name, |made| made)
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.folder().join(format!("{number}.sst"))
    }

    /// The second name of a file, by which it is found from what the store's manifest says of it.
    fn alias(&self, number: u64, table: Table, first_key: &[u8]) -> PathBuf {
        self.path(number).with_extension(mark(table_name(table), first_key))
    }

    /// The file that became this table of the store, if it is still here.
    pub fn source_of(&self, table: &LiveFile) -> io::Result<Option<PathBuf>> {
        let mark = mark(&table.column_family_name, table.start_key.as_deref().unwrap_or_default());
        let marked = names_in(self.folder())?.into_iter().filter(|name| name.ends_with(&mark));
        let is_as_long = |path: &PathBuf| fs::metadata(path).is_ok_and(|file| file.len() == table.size as u64);
        Ok(marked.map(|name| self.folder().join(name)).find(is_as_long))
    }

    fn make(&self) -> Result<(), StorageError> {
        if self.made.get().is_none() {
            let made = Pinned::make(&self.name)?;
            sync_name(&self.name)?;
            self.made.get_or_init(|| made);
        }
        Ok(())
    }
}

fn mark(table_name: &str, first_key: &[u8]) -> String {
    format!("{table_name}-{:016x}", xxh3_64(first_key))
}

/// A file in the dock, which is deleted with this.
pub(crate) struct Docked {
    dock: Arc<Dock>,
    pub table: Table,
    pub number: u64,
    alias: PathBuf,
    /// Whether the next start may need it, so that it stays.
    pub is_needed: bool,
}

impl Docked {
    pub fn let_go(&mut self) {
        self.is_needed = false;
    }
}

impl Drop for Docked {
    fn drop(&mut self) {
        // The next start deletes what is left.
        _ = self.is_needed
            || [&self.dock.path(self.number), &self.alias].into_iter().try_for_each(fs::remove_file).is_ok();
    }
}

self_cell::self_cell!(
    struct TableWriter {
        owner: Arc<Dock>,
        #[covariant]
        dependent: SstFileWriter,
    }
);

struct OpenFile {
    writer: TableWriter,
    file: File,
    /// The first byte of its keys. Rows of another kind lie far away, and the file would overlap all between.
    kind: Option<u8>,
    bytes: usize,
}

pub(crate) struct FileWriter {
    dock: Arc<Dock>,
    open: [Option<OpenFile>; Table::ALL.len()],
    files: Vec<Docked>,
}

impl FileWriter {
    pub fn new(dock: Arc<Dock>) -> Self {
        Self { dock, open: Default::default(), files: Vec::new() }
    }

    fn begin(&mut self, table: Table, first_key: &[u8]) -> Result<OpenFile, StorageError> {
        self.dock.make()?;
        let number = self.dock.next_number.fetch_add(1, Ordering::Relaxed);
        let (path, alias) = (self.dock.path(number), self.dock.alias(number, table, first_key));
        self.files.push(Docked { dock: self.dock.clone(), table, number, alias: alias.clone(), is_needed: false });
        let writer = TableWriter::new(self.dock.clone(), |dock| SstFileWriter::create(&dock.options[table as usize]));
        writer.borrow_dependent().open(&path).map_err(storage_error)?;
        fs::hard_link(&path, alias)?;
        Ok(OpenFile { writer, file: File::open(path)?, kind: first_key.first().copied(), bytes: 0 })
    }

    fn end(&mut self, table: Table) -> Result<(), StorageError> {
        let Some(mut open) = self.open[table as usize].take() else { return Ok(()) };
        open.writer.with_dependent_mut(|_, writer| writer.finish()).map_err(storage_error)
    }
}

impl SortedWriter for FileWriter {
    fn add(&mut self, Change { table, key, value }: Change) -> Result<(), StorageError> {
        let kind = key.first().copied();
        if self.open[table as usize].as_ref().is_none_or(|it| it.kind != kind || it.bytes >= self.dock.file_bytes_max) {
            self.end(table)?;
            self.open[table as usize] = Some(self.begin(table, key)?);
        }
        let open = self.open[table as usize].as_mut().expect("a file was just begun");
        let added = open.writer.with_dependent_mut(|_, writer| match value {
            Some(value) => writer.put(key, value),
            None => writer.delete(key),
        });
        added.map_err(storage_error)?;
        let syncs_before = open.bytes / SYNC_BYTES;
        open.bytes += key.len() + value.map_or(0, <[u8]>::len);
        Ok(if open.bytes / SYNC_BYTES > syncs_before { open.file.sync_data() } else { Ok(()) }?)
    }

    fn finish(mut self: Box<Self>) -> Result<SortedFiles, StorageError> {
        Table::ALL.into_iter().try_for_each(|table| self.end(table))?;
        if !self.files.is_empty() {
            sync(self.dock.folder())?;
        }
        Ok(SortedFiles(Box::new(self.files)))
    }
}
