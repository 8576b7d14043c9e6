//! For how long two cells have been joined. No write has been in reach over their link for longer.
//!
//! A gap starts the tenure again. What was in reach before a short one keeps its age all the same, since the timelines
//! remember it.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_replica::Source;
use serde::{Deserialize, Serialize};

use crate::{Config, Neighbor};

/// One end's account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// A cell that changes homes stays joined to the core, which counts as one.
    pub with_core: Duration,
    /// Across short gaps, for a peer that has lost its timeline in a restart. None if they have not met.
    pub with_peer: Option<Duration>,
}

impl Tenure {
    pub fn agreed_with(self, other: Self) -> Duration {
        self.with_core.min(other.with_core).max(self.with_peer.xor(other.with_peer).unwrap_or_default())
    }
}

/// By peer, and under no name for the core: when the cell was joined to it, and when it last heard from it.
#[derive(Default)]
pub(crate) struct Tenures(BTreeMap<Option<Source>, (Duration, Duration)>);

impl Tenures {
    /// Notes a link that is up. Give the old ones first, since only a new one can follow a gap.
    pub fn note(&mut self, neighbor: &Neighbor, is_new: bool, config: &Config, now: Duration) -> Tenure {
        let (link, has_met) = (neighbor.link, self.0.contains_key(&Some(neighbor.link.source())));
        let mut tenure = |name, gap: Duration| {
            let (since, heard_at) = self.0.entry(name).or_insert((now, now));
            if is_new && now >= *heard_at + gap {
                *since = now;
            }
            *heard_at = now.saturating_sub(neighbor.silence).max(*heard_at);
            now - *since
        };
        let with_peer = Some(tenure(Some(link.source()), config.gap())).filter(|_| has_met);
        let with_core = match link.is_to_holder() {
            true => config.merged,
            // An idle link is silent for as long as one that is down.
            false if link.is_uplink() || link.is_in_core() => tenure(None, config.silence * 5 / 4),
            false => Duration::ZERO,
        };
        Tenure { with_core, with_peer }
    }
}
