//! What operators turn on and off for the whole cluster.

use serde::{Deserialize, Serialize};

use crate::{Map, Version};

/// An operator's latest `MESH FLUSH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushSwitch {
    /// Whether commands may delete every key.
    pub is_on: bool,
    /// The version that set it.
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Switches {
    pub balancing: bool,
    pub flush: Option<FlushSwitch>,
}

/// The first two are stored like `false` and `true`, as releases up to 0.5 stored the balancer's switch. So their maps
/// keep their bytes, which digests and seals cover.
#[derive(Serialize, Deserialize)]
enum Stored {
    Still,
    Balancing,
    WithFlush(bool, FlushSwitch),
}

impl From<Switches> for Stored {
    fn from(Switches { balancing, flush }: Switches) -> Self {
        match flush {
            Some(flush) => Self::WithFlush(balancing, flush),
            None if balancing => Self::Balancing,
            None => Self::Still,
        }
    }
}

impl From<Stored> for Switches {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Still => Self { balancing: false, flush: None },
            Stored::Balancing => Self { balancing: true, flush: None },
            Stored::WithFlush(balancing, flush) => Self { balancing, flush: Some(flush) },
        }
    }
}

impl Map {
    /// Whether the balancer may split and move slots.
    pub fn is_balancing(&self) -> bool {
        self.policy.switches.balancing
    }

    /// What operators have said of flushing, if anything.
    pub fn flush_switch(&self) -> Option<FlushSwitch> {
        self.policy.switches.flush
    }
}
