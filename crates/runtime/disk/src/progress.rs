//! A small file with the place up to which the log was synced. Data that opens at an earlier one has lost saved writes.
//!
//! Nothing else tells that the log's last block or segment is gone. Nor does anything else show that RocksDB
//! has taken a damaged last record of its manifest for a torn one, and has opened without that flush.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cellmesh_replica::{Lsn, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use crate::segment_files::read_past_bad_sectors;

const FILE: &str = "progress";
const FORMAT_VERSION: u8 = 2;

pub(crate) struct Progress {
    file: File,
    /// What the file said when it was opened, if it was whole.
    pub found: Option<Lsn>,
}

impl Progress {
    pub fn open(folder: &Path) -> Result<Self, StorageError> {
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(folder.join(FILE))?;
        let found = decode(&read_past_bad_sectors(&file)?)?;
        if found.is_none() {
            file.set_len(0)?;
        }
        Ok(Self { file, found })
    }

    pub fn save(&self, synced: Lsn) -> io::Result<()> {
        let mut bytes = [FORMAT_VERSION; 17];
        bytes[1..9].copy_from_slice(&synced.0.to_le_bytes());
        let checksum = xxh3_64(&bytes[..9]);
        bytes[9..].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_data()
    }
}

fn decode(bytes: &[u8]) -> Result<Option<Lsn>, StorageError> {
    let Some((content, check)) = bytes.split_last_chunk() else { return Ok(None) };
    let check = u64::from_le_bytes(*check);
    let place = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_le_bytes).map(Lsn);
    match content {
        [FORMAT_VERSION, rest @ ..] if xxh3_64(content) == check => Ok(place(rest)),
        [found, ..] if xxh3_64(content) == check => {
            Err(StorageError::Format { what: "progress file", found: *found, supported: FORMAT_VERSION })
        }
        // Version 1 is the place and its complement.
        _ => Ok(place(content).filter(|place| place.0 == !check)),
    }
}
