//! The sizes and timers of fills.

use std::time::Duration;

/// The sizes and timers of fills. Sizes of spans are those that a store estimates.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A smaller span costs less as frames than the syncs of an ingestion do.
    pub span_bytes_min: u64,
    /// A span is cut into pieces for all its homes while those are no smaller than this.
    pub piece_bytes_min: u64,
    /// A cut or a crash loses this much of each giver's work.
    pub piece_bytes_max: u64,
    /// A row with more, its payloads included, is left to frames, which need not hold it in memory.
    pub row_bytes_max: usize,
    /// What one message is filled to.
    pub chunk_bytes: usize,
    /// How many receipts are read for one message.
    pub receipts_per_read: usize,
    /// How many pieces a cell takes at once.
    pub pieces_at_once: usize,
    /// How much of each may be on its way.
    pub credit_bytes: usize,
    /// A giver that sends nothing for this long loses its piece to another, and is not asked for as long again.
    pub patience: Duration,
    /// A piece that has taken this long, and needs as long again, may go to an idle giver that is much faster.
    pub takeover_time: Duration,
    /// How soon to look again when the store is behind, or other givers have all the turns.
    pub retry: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            span_bytes_min: 1 << 20,
            piece_bytes_min: 4 << 20,
            piece_bytes_max: 32 << 20,
            row_bytes_max: 4 << 20,
            chunk_bytes: 512 << 10,
            receipts_per_read: 4096,
            pieces_at_once: 3,
            credit_bytes: 8 << 20,
            patience: Duration::from_secs(10),
            takeover_time: Duration::from_secs(2),
            retry: Duration::from_millis(50),
        }
    }
}

impl Config {
    /// For a cell that may hold this much of what it takes.
    pub fn for_memory(bytes: usize) -> Self {
        let most = Self::default();
        Self { credit_bytes: (bytes / most.pieces_at_once).clamp(2 * most.chunk_bytes, most.credit_bytes), ..most }
    }
}
