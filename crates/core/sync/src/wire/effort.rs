//! How hard a stream is compressed.
//!
//! zstd's own levels above 3 take short matches, which cost more than they save among ids and numbers, and tables for a
//! far longer window than a link has. `journal/compression.md` compares them with these.

use zstd::zstd_safe::CParameter::{
    self, ChainLog, CompressionLevel, HashLog, MinMatch, SearchLog, Strategy, WindowLog,
};
use zstd::zstd_safe::Strategy::{ZSTD_btopt, ZSTD_greedy, ZSTD_lazy2};

/// From the fastest to the tightest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effort {
    /// Large payloads cross squeezed, as they are stored, and all else as with the next.
    Lightest,
    Light,
    /// zstd's default.
    Usual,
    Firm,
    Strong,
    /// Long payloads are [modelled](super::model).
    Strongest,
}

impl Effort {
    pub(super) fn parameters(self) -> &'static [CParameter] {
        match self {
            // Their small tables find little further back, and many links' short windows stay in the processor's cache.
            Self::Lightest | Self::Light => &[CompressionLevel(1), WindowLog(18)],
            Self::Usual => &[],
            Self::Firm => &[Strategy(ZSTD_greedy), MinMatch(6), SearchLog(6), HashLog(17)],
            Self::Strong => &[Strategy(ZSTD_lazy2), MinMatch(6), SearchLog(6), HashLog(18)],
            Self::Strongest => &[
                Strategy(ZSTD_btopt),
                MinMatch(5),
                SearchLog(5),
                HashLog(17),
                ChainLog(20),
                CParameter::TargetLength(48),
            ],
        }
    }
}
