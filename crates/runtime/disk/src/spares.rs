//! Second copies of those bytes of the store whose loss would cost far more than they hold.
//!
//! Nothing tells which keys an unreadable block had, so it puts every key between its neighbours in doubt, in all
//! tables. A small table's one block spans the ring. The same goes for a table's index, for the notes and the manifest.
//!
//! RocksDB only ever appends to a file. A spare is named `<file>@<length>`, and has the start and the end of the file's
//! first so many bytes, then the format's version (1) and an xxh3 of all that (8). A table of items that its spare does not
//! hold whole also has a [parity](crate::parity), named `<file>@parity`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cellmesh_durable::sync;
use cellmesh_replica::{Store, Table};
use xxhash_rust::xxh3::Xxh3;

use crate::aside::names_in;
use crate::manifest;
use crate::options::table_name;
use crate::parity::{Pages, parity_bytes};
use crate::rocks::{RocksStore, file_name, holds_payloads};
use crate::segment_files::read_past_bad_sectors;
use crate::volume::has_room_for;

/// The folder within the store's, so that the spares never outlast their store.
pub const SPARES: &str = "spares";
const UNFINISHED: &str = "unfinished";
const PARITY: &str = "parity";
const FORMAT_VERSION: u8 = 1;
const TRAILER_BYTES: u64 = 9;
/// A file takes whole ones.
const PAGE_BYTES: u64 = 4096;
/// It has a blob file's header.
const START_BYTES: u64 = 4096;
/// It has a blob file's footer.
const BLOB_END_BYTES: u64 = 4096;
/// Of a table of items or of ingested payloads this much is kept, or this share if that is more. It has the index and the filter.
const ITEMS_END_BYTES_MIN: u64 = 1 << 20;
const PAYLOADS_END_BYTES_MIN: u64 = 128 << 10;
const ITEMS_END_SHARE: u64 = 16;
/// A small disk has small tables, and keeps this share of a full one.
const SMALL_ITEMS_END_SHARE: u64 = 8;
/// One call reads about this much, so that a large store that has no spares yet does not hold up a stop.
const STEP_BYTES: u64 = 64 << 20;
const PIECE_BYTES: u64 = 256 << 10;

/// The spares of one store.
pub(crate) struct Spares {
    store: PathBuf,
    folder: PathBuf,
    /// For each file, the length that it had.
    lengths: BTreeMap<String, u64>,
    /// The files that have a parity.
    parities: BTreeSet<String>,
}

/// What is worth keeping of a file.
struct Worth {
    length: u64,
    end_bytes: u64,
    has_parity: bool,
}

type Wanted = BTreeMap<String, Worth>;

impl Spares {
    pub fn of(store: &Path) -> io::Result<Self> {
        Self::within(&store.join(SPARES), store)
    }

    /// The same, by another path to their folder.
    pub fn within(folder: &Path, store: &Path) -> io::Result<Self> {
        let (mut lengths, mut parities) = (BTreeMap::new(), BTreeSet::new());
        for name in names_in(folder)? {
            let Some((file, kind)) = name.split_once('@') else { continue };
            parities.extend((kind == PARITY).then(|| file.to_owned()));
            if let Ok(length) = kind.parse::<u64>() {
                lengths.entry(file.to_owned()).and_modify(|other| *other = length.max(*other)).or_insert(length);
            }
        }
        Ok(Self { store: store.to_owned(), folder: folder.to_owned(), lengths, parities })
    }

    /// The files that have one.
    pub fn files(&self) -> impl Iterator<Item = &String> {
        self.lengths.keys()
    }

    /// Leaves out the tables that compactions have deleted, since making one again would pass for a repair.
    pub fn leave_out_deleted(&mut self, listed: &BTreeSet<String>) {
        self.lengths
            .retain(|file, _| !file.ends_with(".sst") || listed.contains(file) || self.store.join(file).exists());
    }

    fn path(&self, file: &str, kind: impl std::fmt::Display) -> PathBuf {
        self.folder.join(format!("{file}@{kind}"))
    }

    /// Makes those that are due, the latest files first, and deletes the rest. Returns whether more are due.
    ///
    /// Those of large tables of items leave `kept_bytes` free, which a field cell's own writes need more. The others are
    /// *vital*, and their room [counts as taken](Self::owed_bytes) before they are made.
    pub fn keep(mut self, store: &RocksStore, kept_bytes: u64) -> io::Result<bool> {
        let (wanted, mut read_bytes) = (self.wanted(store)?, 0);
        self.forget_all_but(&wanted)?;
        for (file, &Worth { length, end_bytes, has_parity }) in wanted.iter().rev() {
            let kept_bytes =
                || if has_parity { store.upkeep_bytes() + kept_bytes } else { store.upkeep().compacting_bytes };
            let has_room = |bytes| has_room_for(&self.store, bytes + kept_bytes());
            let is_spare_due = self.lengths.get(file) < Some(&length) && has_room(end_bytes.min(length));
            let is_parity_due =
                has_parity && !self.parities.contains(file) && has_room(end_bytes + parity_bytes(length));
            if !is_spare_due && !is_parity_due {
                continue;
            }
            if read_bytes >= STEP_BYTES {
                return Ok(true);
            }
            // A compaction may have deleted the file, and one that cannot be read must not cost the others their spares.
            let parity = is_parity_due.then(|| self.make_parity(file, length));
            for made in parity.into_iter().chain(is_spare_due.then(|| self.make(file, length, end_bytes))) {
                match made {
                    Ok(bytes) => read_bytes += bytes,
                    Err(error) => tracing::debug!(%error, file, "cannot make a spare"),
                }
            }
        }
        Ok(false)
    }

    /// What the vital ones of tables and blob files will take that are not made yet, beyond those that they replace.
    pub fn owed_bytes(store: &RocksStore) -> io::Result<u64> {
        let (spares, tables) = (Self::of(store.folder())?, Self::wanted_of_tables(store)?);
        let blobs = BTreeSet::from_iter(spares.blob_files()?);
        let vital = tables.iter().filter(|(_, worth)| !worth.has_parity);
        let kept = vital.map(|(file, worth)| (file, worth.length.min(START_BYTES + worth.end_bytes)));
        let kept = kept.chain(blobs.iter().map(|file| (file, START_BYTES + BLOB_END_BYTES)));
        let due = kept.filter(|(file, _)| !spares.lengths.contains_key(*file));
        let due_bytes: u64 = due.map(|(_, bytes)| (bytes + TRAILER_BYTES).next_multiple_of(PAGE_BYTES)).sum();
        let is_stale = |file: &String| file.ends_with(".sst") && !tables.contains_key(file);
        let stale =
            spares.lengths.iter().filter(|(file, _)| is_stale(file)).map(|(file, length)| spares.path(file, length));
        let taken = stale.chain([spares.folder.join(UNFINISHED)]).flat_map(fs::metadata);
        Ok(due_bytes.saturating_sub(taken.map(|file| file.len()).sum()))
    }

    /// Deletes the spares of files that are gone. It must follow each opening, since their numbers may be used again.
    pub fn forget_stale(mut self, store: &RocksStore) -> io::Result<()> {
        self.forget_all_but(&self.wanted(store)?)
    }

    fn blob_files(&self) -> io::Result<impl Iterator<Item = String>> {
        Ok(names_in(&self.store)?.into_iter().filter(|name| name.ends_with(".blob")))
    }

    fn wanted_of_tables(store: &RocksStore) -> io::Result<Wanted> {
        let end_bytes_min = ITEMS_END_BYTES_MIN.min(store.config.memtable_bytes_max as u64 / SMALL_ITEMS_END_SHARE);
        let mut wanted = Wanted::new();
        for table in store.database().live_files().map_err(io::Error::other)? {
            let (length, is_items) = (table.size as u64, table.column_family_name == table_name(Table::Items));
            let end_bytes = if is_items {
                end_bytes_min.max(length / ITEMS_END_SHARE)
            } else if holds_payloads(&table) {
                PAYLOADS_END_BYTES_MIN.max(length / ITEMS_END_SHARE)
            } else {
                length
            };
            wanted.insert(
                file_name(&table),
                Worth { length, end_bytes, has_parity: is_items && length > START_BYTES + end_bytes },
            );
        }
        Ok(wanted)
    }

    fn wanted(&self, store: &RocksStore) -> io::Result<Wanted> {
        let mut wanted = Self::wanted_of_tables(store)?;
        for blob in self.blob_files()? {
            let worth = |length| Worth { length, end_bytes: BLOB_END_BYTES, has_parity: false };
            wanted.extend(fs::metadata(self.store.join(&blob)).map(|file| (blob, worth(file.len()))));
        }
        if let Some(name) = manifest::current(&self.store)? {
            let length = manifest::sound_bytes(&self.store, &name)?;
            wanted.insert(name, Worth { length, end_bytes: length, has_parity: false });
        }
        Ok(wanted)
    }

    fn forget_all_but(&mut self, wanted: &Wanted) -> io::Result<()> {
        self.lengths.retain(|file, _| wanted.contains_key(file));
        self.parities.retain(|file| wanted.contains_key(file));
        let folder = &self.folder;
        let is_kept = |name: &String| match name.split_once('@') {
            Some((file, PARITY)) => self.parities.contains(file),
            Some((file, length)) => self.lengths.get(file).is_some_and(|kept| length.parse() == Ok(*kept)),
            None => false,
        };
        let stale = Vec::from_iter(names_in(folder)?.into_iter().filter(|name| !is_kept(name)));
        stale.iter().try_for_each(|name| fs::remove_file(folder.join(name)))?;
        if stale.is_empty() { Ok(()) } else { sync(folder) }
    }

    /// Returns the spare's size.
    fn make(&self, file: &str, length: u64, end_bytes: u64) -> io::Result<u64> {
        let (source, kept_bytes) = (File::open(self.store.join(file))?, length.min(START_BYTES + end_bytes));
        self.save(&self.path(file, length), |spare| {
            let mut hash = Xxh3::new();
            for piece in pieces(length, kept_bytes) {
                let bytes = read(&source, piece)?;
                hash.update(&bytes);
                spare.write_all(&bytes)?;
            }
            spare.write_all(&trailer(hash))
        })?;
        self.lengths.get(file).map_or(Ok(()), |earlier| fs::remove_file(self.path(file, earlier)))?;
        Ok(kept_bytes)
    }

    /// Returns how much it has read.
    fn make_parity(&self, file: &str, length: u64) -> io::Result<u64> {
        let table = &File::open(self.store.join(file))?;
        self.save(&self.path(file, PARITY), |parity| Pages { table, length }.write_parity(parity)).map(|()| length)
    }

    fn save(&self, path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        let folder = &self.folder;
        fs::create_dir_all(folder)?;
        let mut unfinished = File::create(folder.join(UNFINISHED))?;
        write(&mut unfinished)?;
        unfinished.sync_data()?;
        fs::rename(folder.join(UNFINISHED), path)?;
        sync(folder)
    }

    /// Mends every file as far as its spare goes. If none needed it, the parities are tried, which reads their tables whole.
    /// Returns the files that were mended.
    pub fn mend_all(&self) -> io::Result<Vec<&String>> {
        let by = |mend: fn(&Self, &str) -> io::Result<bool>| -> io::Result<Vec<&String>> {
            self.files()
                .filter_map(|file| mend(self, file).map(|is_mended| is_mended.then_some(file)).transpose())
                .collect()
        };
        by(Self::mend).and_then(|mended| if mended.is_empty() { by(Self::mend_by_parity) } else { Ok(mended) })
    }

    fn mend_by_parity(&self, file: &str) -> io::Result<bool> {
        let path = self.store.join(file);
        if !self.parities.contains(file) || !path.exists() {
            return Ok(false);
        }
        let parity = read_past_bad_sectors(&File::open(self.path(file, PARITY))?)?;
        let length = self.lengths[file];
        // The parity may have been made after the damage, and must not bring back what the spare has mended.
        let kept_bytes = self.sound_spare(file)?.map_or(0, |(_, kept_bytes)| kept_bytes);
        let start = kept_bytes.min(START_BYTES);
        let table = &File::options().read(true).write(true).open(path)?;
        Pages { table, length }.mend(parity, start..start + length - kept_bytes)
    }

    /// A file's spare and how many of its bytes that has, unless it is damaged.
    fn sound_spare(&self, file: &str) -> io::Result<Option<(File, u64)>> {
        let Some(&length) = self.lengths.get(file) else { return Ok(None) };
        let spare = File::open(self.path(file, length))?;
        let kept_bytes = spare.metadata()?.len().saturating_sub(TRAILER_BYTES);
        Ok((kept_bytes <= length && is_sound(&spare, kept_bytes)).then_some((spare, kept_bytes)))
    }

    /// Writes a sound spare over its file where the two differ. Returns whether they did, and no longer do.
    pub fn mend(&self, file: &str) -> io::Result<bool> {
        let Some((spare, kept_bytes)) = self.sound_spare(file)? else { return Ok(false) };
        let (length, path) = (self.lengths[file], self.store.join(file));
        if kept_bytes < length && !path.exists() {
            return Ok(false);
        }
        let target = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let (mut offset, mut is_mended) = (0, false);
        for piece in pieces(length, kept_bytes) {
            let bytes = read(&spare, offset..offset + piece.end - piece.start)?;
            offset += bytes.len() as u64;
            let is_same = || read(&target, piece.clone()).is_ok_and(|found| found == bytes);
            if !is_same() {
                target.write_all_at(&bytes, piece.start)?;
                target.sync_data().and_then(|()| sync(&self.store))?;
                is_mended |= is_same();
            }
        }
        Ok(is_mended)
    }
}

/// The parts of a file that a spare of this size holds, in its order.
fn pieces(length: u64, kept_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let start_bytes = kept_bytes.min(START_BYTES);
    let end = (length - (kept_bytes - start_bytes)..length).step_by(PIECE_BYTES as usize);
    std::iter::once(0..start_bytes).chain(end.map(move |start| start..length.min(start + PIECE_BYTES)))
}

fn read(file: &File, part: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (part.end - part.start) as usize];
    file.read_exact_at(&mut bytes, part.start).map(|()| bytes)
}

fn trailer(mut hash: Xxh3) -> Vec<u8> {
    hash.update(&[FORMAT_VERSION]);
    [&[FORMAT_VERSION][..], &hash.digest().to_le_bytes()].concat()
}

fn is_sound(spare: &File, kept_bytes: u64) -> bool {
    let mut hash = Xxh3::new();
    pieces(kept_bytes, kept_bytes).try_for_each(|piece| read(spare, piece).map(|bytes| hash.update(&bytes))).is_ok()
        && read(spare, kept_bytes..kept_bytes + TRAILER_BYTES).is_ok_and(|found| found == trailer(hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parity_that_was_made_after_the_damage_does_not_undo_the_spare() -> io::Result<()> {
        const LENGTH: u64 = 300_000;
        const END_BYTES: u64 = 50_000;
        for bad in [0, LENGTH - END_BYTES, LENGTH - 1] {
            let (store, sound) = (tempfile::tempdir()?, vec![7; LENGTH as usize]);
            let path = store.path().join("1.sst");
            fs::write(&path, &sound)?;
            Spares::of(store.path())?.make("1.sst", LENGTH, END_BYTES)?;
            File::options().write(true).open(&path)?.write_all_at(&[8], bad)?;
            Spares::of(store.path())?.make_parity("1.sst", LENGTH)?;
            let spares = Spares::of(store.path())?;
            assert_eq!([spares.mend_all()?.len(), spares.mend_all()?.len()], [1, 0]);
            assert!(fs::read(&path)? == sound);
        }
        Ok(())
    }
}
