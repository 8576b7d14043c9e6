//! Lists RocksDB's blob files, and the keys in one. Its C interface tells neither.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use crate::aside::names_in;

const FILE_HEADER_BYTES: u64 = 30;
/// The lengths of the key and of the payload, which follow it, an expiry (8 each) and two checksums (4 each).
const RECORD_HEADER_BYTES: usize = 32;

/// One that may still be being written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlobFile {
    pub number: u64,
    pub bytes: u64,
}

impl BlobFile {
    /// All in a store's folder, the oldest first.
    pub fn list(store: &Path) -> io::Result<Vec<Self>> {
        let describe = |name: String| {
            let number = name.strip_suffix(".blob")?.parse().ok()?;
            Some(Self { number, bytes: fs::metadata(store.join(&name)).ok()?.len() })
        };
        let mut files = Vec::from_iter(names_in(store)?.into_iter().filter_map(describe));
        files.sort_unstable();
        Ok(files)
    }

    fn path(self, store: &Path) -> PathBuf {
        store.join(format!("{:06}.blob", self.number))
    }

    /// Visits each record's key and the length of its payload. It checks no sum, so after damage they may be wrong or missing.
    pub fn for_each_record(self, store: &Path, mut visit: impl FnMut(Vec<u8>, u64)) -> io::Result<()> {
        let (mut file, mut left_bytes) = (BufReader::new(File::open(self.path(store))?), self.bytes);
        let mut skipped_bytes = FILE_HEADER_BYTES;
        // The footer is as long as a record's header, and its first word is no length that would fit.
        while let Some(rest_bytes) = left_bytes.checked_sub(skipped_bytes + RECORD_HEADER_BYTES as u64) {
            let mut header = [0; RECORD_HEADER_BYTES];
            file.seek_relative(skipped_bytes as i64).and_then(|()| file.read_exact(&mut header))?;
            let [key_bytes, payload_bytes] = [0, 1].map(|word| u64::from_le_bytes(header.as_chunks().0[word]));
            if key_bytes.saturating_add(payload_bytes) > rest_bytes {
                break;
            }
            let mut key = vec![0; key_bytes as usize];
            file.read_exact(&mut key)?;
            visit(key, payload_bytes);
            (left_bytes, skipped_bytes) = (rest_bytes - key_bytes, payload_bytes);
        }
        Ok(())
    }
}
