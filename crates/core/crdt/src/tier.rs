//! The two kinds of cell.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Whether a cell is trusted with the whole dataset and the map, or only with what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    /// A well-connected cell that is a home of slots.
    Core,
    /// A cell that replicates its holds, dials out, and may go dark.
    Field,
}

impl fmt::Display for Tier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Core => "core",
            Self::Field => "field",
        })
    }
}
