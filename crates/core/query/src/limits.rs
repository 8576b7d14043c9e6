//! The limits of queries.

use std::time::Duration;

/// What one query may take.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Its time, unless it has a `TIMEOUT`. Stock clients give up after 5 s.
    pub time_max: Duration,
    /// The memory of its rows and groups, at each cell.
    pub bytes_max: usize,
    /// A step pauses after this, so that other clients get a turn.
    pub step_time: Duration,
    /// Or after the work of passing so many entries.
    pub step_work: usize,
    /// One that has found no place to pause by then fails, before its asker would take the cell for dead.
    pub step_time_max: Duration,
    /// Where a replica has no index and at most this much data, it reads every key.
    pub unindexed_bytes_usual: u64,
    /// If no other home has the index either, it does so up to this much.
    pub unindexed_bytes_max: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            time_max: Duration::from_millis(3500),
            bytes_max: 64 << 20,
            step_time: Duration::from_millis(100),
            step_work: 1 << 20,
            step_time_max: Duration::from_secs(2),
            unindexed_bytes_usual: 2 << 20,
            unindexed_bytes_max: 256 << 20,
        }
    }
}
