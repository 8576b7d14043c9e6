//! What a client can know about whether one request had seen another.

use std::ops::Range;
use std::sync::Arc;

/// Three-valued truth, ordered from no to yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seen {
    No,
    Maybe,
    Yes,
}

/// Where and when a request ran. All requests of one cell to one key go through one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub cell: u16,
    /// Different for each request of a cell.
    pub sent_ns: u64,
    /// [`Moment::NEVER`] until it is answered, and for good if the answer was `UNCERTAIN`.
    pub answered_ns: u64,
}

impl Moment {
    pub const NEVER: u64 = u64::MAX;

    pub fn is_saved(&self) -> bool {
        self.answered_ns != Self::NEVER
    }

    pub fn overlaps(&self, other: Self) -> bool {
        self.sent_ns <= other.answered_ns && other.sent_ns <= self.answered_ns
    }
}

/// What the drill did that orders requests at different cells.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// Every replica was seen to have all the writes answered before this.
    pub settled_ns: u64,
    /// These cells reached no other during `darkness_ns`.
    pub dark_cells: Range<u16>,
    pub darkness_ns: Range<u64>,
    /// How far each cell's clock is ahead of the slowest one. Empty if they share a clock.
    pub clock_leads_ns: Arc<[u64]>,
}

impl Timeline {
    /// The earliest time that a write may have been given, on the slowest clock.
    pub fn earliest_ns(&self, write: Moment) -> u64 {
        write.sent_ns + self.clock_lead_ns(write.cell)
    }

    /// The latest such time. A cell keeps up with the times of all the writes that it has heard of.
    pub fn latest_ns(&self, write: Moment) -> u64 {
        let was_dark = self.dark_cells.contains(&write.cell) && self.darkness_ns.contains(&write.answered_ns);
        let heard_until_ns = if was_dark { self.darkness_ns.start } else { write.answered_ns };
        let heard_ns = heard_until_ns.saturating_add(self.clock_leads_ns.iter().copied().max().unwrap_or(0));
        heard_ns.max(write.answered_ns.saturating_add(self.clock_lead_ns(write.cell)))
    }

    fn clock_lead_ns(&self, cell: u16) -> u64 {
        self.clock_leads_ns.get(usize::from(cell)).copied().unwrap_or(0)
    }

    /// Whether [`Self::saw`] can be [`Seen::Yes`]. It is quicker to ask.
    #[inline]
    pub fn may_be_sure(&self, request: Moment, write: Moment) -> bool {
        request.cell == write.cell || write.answered_ns <= self.settled_ns
    }

    /// Whether the cell that ran `request` had seen `write` by then.
    pub fn saw(&self, request: Moment, write: Moment) -> Seen {
        let is_same_session = request.cell == write.cell;
        let was_later_in_session = is_same_session && write.sent_ns > request.sent_ns && request.is_saved();
        if request == write || write.sent_ns > request.answered_ns || was_later_in_session {
            return Seen::No;
        }
        let was_earlier_in_session = is_same_session && write.sent_ns < request.sent_ns && write.is_saved();
        if was_earlier_in_session || (write.answered_ns..request.sent_ns).contains(&self.settled_ns) {
            return Seen::Yes;
        }
        let one_is_dark = self.dark_cells.contains(&request.cell) || self.dark_cells.contains(&write.cell);
        let throughout = self.darkness_ns.contains(&write.sent_ns) && self.darkness_ns.contains(&request.answered_ns);
        if !is_same_session && one_is_dark && throughout { Seen::No } else { Seen::Maybe }
    }
}
