//! The limits and timings of a link.
//!
//! Sizes are weights: about the memory that decoded items take, which is their bytes and a fixed amount for each.

use std::time::Duration;

use cellmesh_crdt::{Closing, Span, Tier, Vector};
use cellmesh_replica::Replica;

use crate::{Malformed, Rationing};

/// The limits and timings of a link.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long a window stays open.
    pub pace: Pace,
    // It gains shared ranges crossing first on all of a ship's links; that was not measured on its own. It is off
    // because links in the core share no line; `between` turns it on towards a core cell. See
    // journal/order-of-a-backlog.md.
    /// Whether this link leaves by the same line as the cell's other such links, so that priorities hold across them.
    pub shares_line: bool,
    // It gains a ship's link: all receipts of 20,000 tokens a second would take 5 Mbit/s. It is off because a home
    // needs them all; `between` turns it on from a core cell to a field cell. See journal/token-receipts.md.
    /// Whether this link leads from a core cell to a field cell, which may be spared receipts.
    pub is_to_holder: bool,
    /// When such links share a window.
    pub sharing: Sharing,
    /// When a field cell keeps their busy ranges to a share of its line.
    pub rationing: Rationing,
    /// Whether the peer is a field cell, which may be stolen.
    pub is_from_field: bool,
    /// How many receipts of other cells' clients such a field cell is sent at once, after a quiet spell.
    pub receipts_at_once: usize,
    /// Whether this link joins two core cells.
    pub is_in_core: bool,
    /// How many receipts are read at a time, which is also the most in a message.
    pub receipts_per_read: usize,
    // It gains whole transactions after a lost disk, for 34 µs an MSET against 35 µs, or 281 µs against 270 µs with
    // ten keys in any slots. It is off because a depot's bytes to field cells are dear; `between` turns it on for all
    // other links. See journal/whole-transactions.md.
    /// Whether history that has transactions is sent in their order, in frames that are not cut. The peer then has each
    /// whole or not at all, should this cell's disk be lost in mid-upload. It is also told of them ahead of their frames.
    pub keeps_transactions_whole: bool,
    /// A window with transactions closes at this weight. One that is lighter coalesces less, and one that is heavier
    /// takes a slow link longer.
    pub transactions_bytes_max: usize,
    /// A batch is what the link carries in about this time. A cut link loses half a batch on average.
    pub batch_time: Duration,
    /// The least weight that a batch is filled to, if there is that much to send.
    pub batch_bytes_min: usize,
    /// The greatest weight that a batch is filled to. A key that is begun may add as much again.
    pub batch_bytes_max: usize,
    /// A unit of more weight crosses in pieces, which other frames pass and a cut does not lose. On a link that has
    /// proved to be fast, the limit is higher.
    pub oversize_bytes: usize,
    /// In a backlog, a payload of this size may cross as its difference from the peer's own.
    pub patched_bytes_min: usize,
    /// A backlog's batch of this many bytes on the wire is packed and unpacked in the [`Background`](crate::Background).
    pub heavy_wire_bytes: usize,
    /// A backlog's large payloads are [stowed](Replica::stow) once this much of them waits. Less is not worth a file's syncs.
    pub lot_bytes_min: usize,
    /// The most items that a sweep compares in one batch, and that a receiver scans for removals in one step.
    pub compared_items_max: usize,
    /// What each half of a link may hold, however many links share the [`Budget`](crate::Budget).
    pub share_bytes_min: usize,
    /// What each half of a link may hold, however few links share the [`Budget`](crate::Budget).
    pub share_bytes_max: usize,
    /// The most that a receiver lets be under way, in packed bytes.
    pub credit_bytes_max: usize,
    /// History that would send less than this in vain is always preferred to a sweep.
    pub waste_bytes_free: usize,
    /// How many history records are read at a time.
    pub records_per_read: usize,
    /// How many batches one stretch is swept for before the next has a turn.
    pub batches_per_turn: u32,
    /// How soon to look again when the replica is busy, or does not yet accept a span.
    pub retry: Duration,
    /// How often the peer is told of a backlog.
    pub report_every: Duration,
    /// How often a peer with a longer backlog than this is told again what this end knows.
    pub retell_every: Duration,
    /// How long after all was sent the peer is asked about what it has not confirmed.
    pub stall_patience: Duration,
    /// How long an idle link keeps its compressor.
    pub compressor_idle: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            pace: Pace::CORE,
            shares_line: false,
            is_to_holder: false,
            sharing: Sharing { links_min: 4, window_bytes_min: 64 << 10, repeated_share_max: 0.125 },
            rationing: Rationing::default(),
            is_in_core: false,
            is_from_field: false,
            keeps_transactions_whole: false,
            transactions_bytes_max: 64 << 10,
            receipts_at_once: 4096,
            receipts_per_read: 4096,
            batch_time: Duration::from_millis(200),
            batch_bytes_min: 32 << 10,
            batch_bytes_max: 1 << 20,
            oversize_bytes: 128 << 10,
            patched_bytes_min: 512,
            heavy_wire_bytes: 8 << 10,
            lot_bytes_min: 1536 << 10,
            compared_items_max: 1 << 16,
            share_bytes_min: 1 << 20,
            share_bytes_max: 48 << 20,
            credit_bytes_max: 12 << 20,
            waste_bytes_free: 16 << 10,
            records_per_read: 256,
            batches_per_turn: 64,
            retry: Duration::from_millis(50),
            report_every: Duration::from_secs(1),
            retell_every: Duration::from_secs(8),
            stall_patience: Duration::from_secs(10),
            compressor_idle: Duration::from_secs(10),
        }
    }
}

impl Config {
    /// The defaults for a link from a cell of one tier to a cell of another.
    pub fn between(own: Tier, peer: Tier, core_pace: Pace) -> Self {
        match (own, peer) {
            (Tier::Core, Tier::Core) => {
                // Homes pass on all that field cells bring, so their shares stay larger.
                let (share_bytes_min, oversize_bytes) = (2 << 20, 512 << 10);
                Self {
                    pace: core_pace,
                    is_in_core: true,
                    keeps_transactions_whole: true,
                    transactions_bytes_max: 512 << 10,
                    share_bytes_min,
                    oversize_bytes,
                    ..Self::default()
                }
            }
            _ => Self {
                pace: Pace::FIELD,
                shares_line: peer == Tier::Core,
                is_to_holder: own == Tier::Core,
                is_from_field: peer == Tier::Field,
                keeps_transactions_whole: own == Tier::Field,
                ..Self::default()
            },
        }
    }

    pub(crate) fn peer_tier(&self) -> Tier {
        if self.is_from_field { Tier::Field } else { Tier::Core }
    }

    pub(crate) fn check_rounds(
        &self,
        span: &Span,
        upto: &Vector,
        closings: &[(Span, Closing)],
        replica: &Replica,
    ) -> Result<(), Malformed> {
        let is_believed = !self.is_from_field || replica.believes_rounds(span, upto, closings);
        is_believed.then_some(()).ok_or(Malformed("a collection round is later than any that the core can have opened"))
    }
}

/// When a home makes one window for many field cells. That takes more bytes than a link's own, which builds on its stream
/// and leaves out what came from the peer.
#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    /// How many links must follow the same span. Half as many must have the same pace.
    pub links_min: usize,
    /// The least that a window's records must weigh.
    pub window_bytes_min: usize,
    /// A link makes its own if its peer has more than this share of that weight.
    pub repeated_share_max: f64,
}

/// The time between windows. An item that changes many times in a window is sent once.
///
/// A write after a quiet spell leaves at once.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The least time. A quarter of the round trip is added.
    pub least: Duration,
    /// The same once windows have followed each other for a while.
    pub steady: Duration,
    /// The time once they have for long, whatever their bytes. All of a cell's links then close theirs together.
    pub sustained: Duration,
    /// Windows grow, up to `most`, to keep the link's bytes under this rate.
    pub frugal_bytes_per_second: u64,
    /// The most time until then, on a link with no backlog.
    pub most: Duration,
    /// The time on a link with a backlog, where every repeat of a hot key delays the rest.
    pub with_backlog: Duration,
    // It gains bytes: zstd's level 3 takes 1.00 of the floor's, where level 1 takes 1.01 and level -30 2.69. It is
    // off in the core, where lighter levels raised a merge from 106 to 195 MB/s; it is on for field links. See
    // journal/compression.md.
    /// Whether batches must be well compressed even when the link has room.
    pub bytes_are_dear: bool,
}

impl Pace {
    /// Windows that have followed each other for this long are steady.
    pub const STEADY_AFTER: Duration = Duration::from_secs(2);
    /// And after this long they are sustained.
    pub const SUSTAINED_AFTER: Duration = Duration::from_secs(10);

    /// The longest steady window between core cells.
    pub const CORE_STEADY_MAX: Duration = Duration::from_millis(75);

    /// Between core cells, where bytes are cheap and every hop delays all the cells behind it.
    pub const CORE: Self = Self {
        least: Duration::from_millis(4),
        steady: Duration::from_millis(25),
        sustained: Duration::from_millis(25),
        frugal_bytes_per_second: 200_000,
        most: Duration::from_millis(25),
        with_backlog: Duration::from_millis(200),
        bytes_are_dear: false,
    };

    /// To or from a field cell, where bytes are scarce and may be billed.
    pub const FIELD: Self = Self {
        least: Duration::from_millis(100),
        steady: Duration::from_millis(400),
        sustained: Duration::from_secs(1),
        frugal_bytes_per_second: 5_000,
        most: Duration::from_millis(700),
        with_backlog: Duration::from_secs(3),
        bytes_are_dear: true,
    };

    /// Between two of this many core cells. A window costs both ends several wake-ups and a sync however little it
    /// holds, so a cell that may have more links sends on each less often.
    pub fn among_core_cells(count: usize) -> Self {
        const LEAST_PER_CELL: Duration = Duration::from_micros(1250);
        const CELLS_COUNTED_MAX: usize = 40;
        let least = Self::CORE.least.max(LEAST_PER_CELL * count.min(CELLS_COUNTED_MAX) as u32);
        let steady = (3 * least).clamp(Self::CORE.steady, Self::CORE_STEADY_MAX);
        Self { least, steady, sustained: steady, most: steady, ..Self::CORE }
    }

    /// For a driver that polls only this often, at first and when steady, and so closes each window half of that late on average.
    #[must_use]
    pub fn on_beat(self, least_gap: Duration, steady_gap: Duration) -> Self {
        let least = self.least.saturating_sub(least_gap / 2);
        let [steady, most] = [self.steady, self.most].map(|time| time.saturating_sub(steady_gap / 2));
        Self { least, steady, most, ..self }
    }

    /// The time between the windows that links share.
    pub(crate) fn tick(&self, is_behind: bool) -> Duration {
        if is_behind { self.with_backlog } else { self.sustained }
    }

    /// The time from a window that took `last_bytes` on the wire to the next, with no backlog.
    pub(crate) fn after(&self, last_bytes: usize, round_trip: Duration, is_steady: bool) -> Duration {
        let frugal = Duration::from_secs_f64(last_bytes as f64 / self.frugal_bytes_per_second.max(1) as f64);
        frugal.max(if is_steady { self.steady } else { self.least } + round_trip / 4).min(self.most)
    }
}
