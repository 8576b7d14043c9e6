//! Time as an argument, so that the server and the simulator drive the same code.

use std::time::Duration;

/// One reading of a cell's two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since this process started. It never goes back, so every timeout uses it.
    pub uptime: Duration,
    /// Milliseconds since 1970 by the cell's own clock, which may be wrong by years and may jump.
    pub unix_ms: u64,
}
