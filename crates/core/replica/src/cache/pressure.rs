//! When a large key's pages must give way.

/// The state of a cache that is over its budget, when its hand comes to a key.
#[derive(Clone, Copy)]
pub(crate) struct Pressure {
    /// The uptime of the latest command.
    pub second: u32,
    pub bytes: usize,
    pub budget_bytes: usize,
}

impl Pressure {
    /// Whether even pages in use must go: nothing else has given way, or they crowd out all other keys. The key's own
    /// slots are no reason, since they go once they are stored.
    pub(super) fn is_high(self, slot_bytes: usize, page_bytes: usize) -> bool {
        self.bytes.saturating_sub(slot_bytes) > self.budget_bytes + self.budget_bytes / 32
            || page_bytes > self.budget_bytes - self.budget_bytes / 16
    }
}

/// What a key is asked to do about its pages.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub second: u32,
    /// Whether even pages in use must go.
    pub is_high: bool,
    /// Whether slots have just given way. They are ten times as large and cheap to make again, so they go first.
    pub is_met: bool,
}

/// Whether a key's pages are used enough to be worth their memory.
#[derive(Default)]
pub(super) struct Demand {
    pub uses: usize,
    since_second: Option<u32>,
    is_low: bool,
}

impl Demand {
    /// Each page must be used about once in this many seconds.
    const PATIENCE_SECONDS: usize = 16;
    const PAGES_PER_VISIT: usize = 16;

    pub fn pages_to_drop(&mut self, pages: usize, Need { second, is_high, is_met }: Need) -> usize {
        let since = self.since_second.replace(second).unwrap_or(second);
        if let seconds @ 1.. = second.saturating_sub(since) as usize {
            self.is_low = std::mem::take(&mut self.uses) * Self::PATIENCE_SECONDS < pages * seconds;
        }
        let is_idle = self.is_low && !is_met;
        let wanted = if is_idle { pages / 64 } else { 0 };
        pages.min(wanted + Self::PAGES_PER_VISIT * usize::from(is_idle || is_high))
    }
}
