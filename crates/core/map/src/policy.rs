//! What the map says of the whole cluster, and how that is stored.

use std::sync::Arc;

use cellmesh_crdt::{Border, CellId};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::settings::{DatedSettings, Sweeps};
use crate::{Awaited, Reason, Version};

/// The settings that all cells share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredPolicy", into = "StoredPolicy")]
pub(crate) struct Policy {
    pub copies: usize,
    pub voters: Vec<CellId>,
    pub balancing: bool,
    pub awaited: Option<Awaited>,
    pub last_step: Option<(Version, Reason)>,
    pub priorities: RangeMap<Border, i64>,
    pub settings: DatedSettings,
    pub changed: Version,
}

impl Policy {
    /// With only the settings that changed after that version. The balancer changes the rest all the time.
    pub fn news_since(&self, since: Version) -> Arc<Self> {
        let news = self.settings.iter().filter(|(_, (version, _))| *version > since);
        let settings = Arc::new(news.map(|(name, dated)| (name.clone(), dated.clone())).collect());
        Arc::new(Self { settings, ..self.clone() })
    }

    /// Such news, with the older settings put back.
    pub fn on_top_of(&self, old: &Self) -> Arc<Self> {
        let mut whole = Self { settings: old.settings.clone(), ..self.clone() };
        for (name, setting) in self.settings.iter() {
            Arc::make_mut(&mut whole.settings).insert(name.clone(), setting.clone());
        }
        whole.drop_forgotten();
        Arc::new(whole)
    }

    pub fn drop_forgotten(&mut self) {
        let sweeps = Sweeps::among(self.settings.iter().map(|(name, (_, setting))| (name, setting)));
        if !self.settings.iter().all(|(name, (_, setting))| sweeps.spare(name, setting)) {
            Arc::make_mut(&mut self.settings).retain(|name, (_, setting)| sweeps.spare(name, setting));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredPolicy(usize, Vec<CellId>, Extras, Option<(Version, Reason)>, RangeMap<Border, i64>, Version);

/// The first two are stored like `false` and `true`, as releases up to 0.5 stored the balancer's switch. So their maps
/// keep their bytes, which digests and seals cover.
#[derive(Serialize, Deserialize)]
enum Extras {
    Still,
    Balancing,
    More(bool, Option<Awaited>, DatedSettings),
}

impl From<Policy> for StoredPolicy {
    fn from(policy: Policy) -> Self {
        let extras = match (policy.balancing, policy.awaited, policy.settings.is_empty()) {
            (false, None, true) => Extras::Still,
            (true, None, true) => Extras::Balancing,
            (balancing, awaited, _) => Extras::More(balancing, awaited, policy.settings),
        };
        Self(policy.copies, policy.voters, extras, policy.last_step, policy.priorities, policy.changed)
    }
}

impl From<StoredPolicy> for Policy {
    fn from(StoredPolicy(copies, voters, extras, last_step, priorities, changed): StoredPolicy) -> Self {
        let (balancing, awaited, settings) = match extras {
            Extras::Still => (false, None, Arc::default()),
            Extras::Balancing => (true, None, Arc::default()),
            Extras::More(balancing, awaited, settings) => (balancing, awaited, settings),
        };
        Self { copies, voters, balancing, awaited, last_step, priorities, settings, changed }
    }
}
