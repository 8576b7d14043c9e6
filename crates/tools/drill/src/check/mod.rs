//! Holds what the replicas store against an oracle: at the end, and while they merge.

mod faults;
mod floor;
mod replicas;
mod watch;

use std::sync::Arc;
use std::time::Duration;

pub use self::faults::Faults;
pub use self::floor::floor;
pub use self::watch::{Targets, take_sample};
use crate::cells::Cells;
use crate::oracle::Oracle;

#[derive(Clone)]
pub struct Checker {
    pub cells: Arc<Cells>,
    pub oracle: Arc<Oracle>,
    /// How long replicas may stay wrong with no progress.
    pub patience: Duration,
    /// How long to wait before looking again for keys that have not merged.
    pub poll_pause: Duration,
}
