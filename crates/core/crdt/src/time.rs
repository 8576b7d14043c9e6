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

impl Now {
    /// This reading by a wall clock that showed `origin_ms` at uptime zero, if one is given.
    #[must_use]
    pub fn corrected(self, origin_ms: Option<i64>) -> Self {
        let since_origin = |origin_ms| (self.uptime.as_millis() as u64).saturating_add_signed(origin_ms);
        Self { unix_ms: origin_ms.map_or(self.unix_ms, since_origin), ..self }
    }
}

/// How long ago something happened, by a cell's running time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// It was in this run.
    Exactly(Duration),
    /// The cell may have been off since, or have heard of it late.
    AtLeast(Duration),
    /// The same, of another cell's write whose date only that cell may correct.
    Held(Duration),
}
