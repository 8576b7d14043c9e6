//! For how long two cells have been joined. No write has been in reach over their link for longer.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_replica::Source;
use serde::{Deserialize, Serialize};

use crate::{Config, Neighbor};

/// One end's account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    with_peer: Duration,
    /// A cell that changes homes stays joined to the core, which counts as one.
    with_core: Duration,
}

impl Tenure {
    pub fn long_in_core(self, config: &Config) -> Self {
        Self { with_core: config.merged, ..self }
    }

    /// An end that has restarted remembers less than the other.
    pub fn agreed_with(self, other: Self) -> Duration {
        self.with_peer.max(other.with_peer).max(self.with_core.min(other.with_core))
    }
}

/// By peer, and under no name for the core: when the cell was joined to it, and when it last heard from it.
#[derive(Default)]
pub(crate) struct Tenures(BTreeMap<Option<Source>, (Duration, Duration)>);

impl Tenures {
    /// Notes a link that is up. Give the old ones first, since only a new one can follow a gap.
    pub fn note(&mut self, neighbor: &Neighbor, is_new: bool, config: &Config, now: Duration) -> Tenure {
        let mut since = |name| {
            let (since, heard_at) = self.0.entry(name).or_insert((now, now));
            if is_new && now >= *heard_at + config.gap() {
                *since = now;
            }
            *heard_at = now.saturating_sub(neighbor.silence).max(*heard_at);
            now - *since
        };
        let (link, with_peer) = (neighbor.link, since(Some(neighbor.link.source())));
        let with_core = match link.is_to_holder() {
            true => config.merged,
            false if link.is_uplink() || link.is_in_core() => since(None),
            false => Duration::ZERO,
        };
        Tenure { with_peer, with_core }
    }
}
