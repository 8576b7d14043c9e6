//! Gets RocksDB's list of its files ready for opening, after a loss of power or damage.
//!
//! RocksDB refuses a manifest whose last record is torn. Worse, it takes some damage for the manifest's end, and a missing
//! `CURRENT` for a new store, and then deletes every table that it does not know of.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use cellmesh_durable::sync;
use cellmesh_replica::StorageError;
use crc::{CRC_32_ISCSI, Crc, Table};
use rocksdb::{DB, LiveFile};

use crate::StoreConfig;
use crate::aside::{AsFound, names_in};
use crate::segment_files::read_past_bad_sectors;
use crate::spares::Spares;

const CURRENT: &str = "CURRENT";
const PREFIX: &str = "MANIFEST-";
const BLOCK_BYTES: usize = 32 << 10;
/// A masked checksum (4), a length (2) and a kind (1).
const HEADER_BYTES: usize = 7;
/// The kinds that end a record: all of it, and the last of several pieces.
const ENDING_KINDS: [u8; 2] = [1, 4];
static CHECKSUM: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);

/// Whether this file of the store holds rows.
pub(crate) fn holds_rows(name: &str) -> bool {
    name.ends_with(".sst") || name.ends_with(".blob")
}

/// The manifest that `CURRENT` names, unless that is damaged.
pub(crate) fn current(store: &Path) -> io::Result<Option<String>> {
    let name = |bytes: Vec<u8>| Some(String::from_utf8(bytes).ok()?.strip_suffix('\n')?.to_owned());
    Ok(name(read(&store.join(CURRENT))?).filter(|name| number(name).is_some()))
}

/// How much of a manifest is whole records that pass their checksums.
pub(crate) fn sound_bytes(store: &Path, name: &str) -> io::Result<u64> {
    Ok(sound_end(&read(&store.join(name))?) as u64)
}

/// The tables that a closed store lists, missing ones too, unless it is too damaged to say. It writes nothing.
pub(crate) fn tables(store: &Path, config: &StoreConfig) -> Option<Vec<LiveFile>> {
    let (mut options, tables) = config.options(store);
    options.set_paranoid_checks(false);
    DB::open_cf_descriptors_read_only(&options, store, tables, false).and_then(|listed| listed.live_files()).ok()
}

/// Leaves a store whose `CURRENT` names a sound manifest, or one that has never held a row.
///
/// That manifest may end too early. The log is trimmed only behind a synced record, so after a loss of power it has the
/// rest, and after damage its replay finds a gap. Until that is known, the tables are kept as they were found.
///
/// Returns whether it has cut an end off the manifest of a store with rows.
pub(crate) fn prepare(store: &Path, as_found: &AsFound) -> Result<bool, StorageError> {
    let (files, spares, named) = (names_in(store)?, Spares::of(store)?, current(store)?);
    let mut known = Vec::from_iter(files.iter().chain(spares.files()).filter(|name| number(name).is_some()));
    known.sort_by_key(|name| (named.as_ref() == Some(name), number(name)));
    let has_rows = files.iter().chain(spares.files()).any(|name| holds_rows(name));
    let Some(name) = known.pop() else { return give_up(store, has_rows).map(|()| false) };
    if spares.mend(name)? {
        tracing::error!(file = name, "a damaged file of the store is mended from its spare");
    }
    let (path, is_named) = (store.join(name), named.as_ref() == Some(name));
    let bytes = read(&path)?;
    let (sound, rest) = bytes.split_at(sound_end(&bytes));
    if sound.is_empty() {
        return give_up(store, has_rows).map(|()| false);
    }
    if !is_named || !rest.is_empty() || !spares.files().any(|spared| spared == name) {
        as_found.keep_tables(store, &files)?;
    }
    if !rest.is_empty() {
        tracing::warn!(file = name, bytes = rest.len(), "the end of the store's manifest is torn or damaged");
        as_found.keep_bytes(&format!("{name}.end"), rest)?;
        File::options().write(true).open(&path)?.set_len(sound.len() as u64)?;
        sync(&path)?;
    }
    if !is_named {
        tracing::warn!(file = name, "the store names no manifest that it has; taking the latest");
        fs::write(store.join(CURRENT), format!("{name}\n"))?;
        sync(&store.join(CURRENT)).and_then(|()| sync(store))?;
    }
    Ok(has_rows && !rest.is_empty())
}

/// A store with no rows is made anew, as the first start may have been cut off while it made it.
fn give_up(store: &Path, has_rows: bool) -> Result<(), StorageError> {
    if has_rows {
        return Err(StorageError::Damaged("the store has no manifest that can be read".to_owned()));
    }
    Ok(crate::folder::ignore_missing(fs::remove_dir_all(store))?)
}

fn number(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

/// A file that is missing reads as empty.
fn read(path: &Path) -> io::Result<Vec<u8>> {
    if path.try_exists()? { read_past_bad_sectors(&File::open(path)?) } else { Ok(Vec::new()) }
}

fn sound_end(manifest: &[u8]) -> usize {
    let (mut sound, mut start) = (0, 0);
    while let Some((kind, end)) = piece_at(manifest, start) {
        sound = if ENDING_KINDS.contains(&kind) { end } else { sound };
        start = if BLOCK_BYTES - end % BLOCK_BYTES < HEADER_BYTES { end.next_multiple_of(BLOCK_BYTES) } else { end };
    }
    sound
}

/// The kind and the end of the piece of a record that starts here, if it passes its checksum.
fn piece_at(manifest: &[u8], start: usize) -> Option<(u8, usize)> {
    let (stored, rest) = manifest.get(start..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let covered = rest.get(..=usize::from(u16::from_le_bytes(*length)))?;
    let masked = CHECKSUM.checksum(covered).rotate_right(15).wrapping_add(0xa282_ead8);
    (masked == u32::from_le_bytes(*stored)).then(|| (covered[0], start + HEADER_BYTES - 1 + covered.len()))
}
