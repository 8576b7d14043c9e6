//! Tells an export of no rows in JSON Lines from one that was cut to nothing.
//!
//! Any byte would be a line that programs which read exports do not expect. So the mark is in the file's time, which a cut renews.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

const MARK_NANOSECONDS: u32 = 314_159_265;

pub(crate) fn mark_as_whole(file: &File) -> io::Result<()> {
    let second = u64::try_from(file.metadata()?.mtime()).unwrap_or(0);
    file.set_modified(UNIX_EPOCH + Duration::new(second.saturating_sub(1), MARK_NANOSECONDS))
}

pub(crate) fn may_be_cut_to_nothing(file: &Metadata) -> bool {
    file.is_file() && file.len() == 0 && file.mtime_nsec() != i64::from(MARK_NANOSECONDS)
}
