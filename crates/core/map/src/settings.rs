//! The settings that belong to the whole cluster, such as its users: a table of named values that only their owners read.
//!
//! The voters order its changes. But they can lose a part of their history, and a removed user must not come back then. So
//! each entry has a revision that means the same in every history, and any two tables join. See `journal/users.md`.

mod forgetting;

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, CellId, protocol};
use serde::{Deserialize, Serialize};

pub(crate) use self::forgetting::Sweeps;
use crate::{Change, Map, Refusal, Version};

/// Orders the changes to settings: their time in Unix milliseconds, or one more than the last if that is higher.
pub type Revision = u64;

/// Every cell keeps the table, and a new one gets it whole over its link.
const BYTES_MAX: usize = 512 << 10;
/// New users and indexes leave this much to revocations, passwords and the like.
const RESERVED_BYTES: usize = 32 << 10;
/// What an entry takes besides its name and value.
const ENTRY_BYTES: usize = 16;

const FINISHED_PROTOCOL: &str = "finished-protocol";
const FLUSH: &str = "flush";
const FLUSH_BAN_PREFIX: &str = "flush-ban/";
const OLDEST_KEY_PREFIX: &str = "oldest-key/";

/// One entry. Of two, the greater wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    /// That of its last change.
    pub revision: Revision,
    /// There is none once it is removed.
    pub value: Option<Blob>,
}

impl Setting {
    /// What it takes of the table's limit under this name.
    fn bytes(&self, name: &str) -> usize {
        ENTRY_BYTES + name.len() + self.value.as_ref().map_or(0, |value| value.len())
    }
}

/// An operator's latest `MESH FLUSH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlushSwitch {
    /// Whether commands may delete every key.
    pub is_on: bool,
    /// The change that set it.
    pub revision: Revision,
}

/// The table, or some of its entries. Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings(Arc<BTreeMap<String, Setting>>);

impl Settings {
    /// For values that come from a cell's files. Any operator's change wins over them, whenever they are offered.
    pub const FIRST_REVISION: Revision = 1;

    /// Whether it has no entry, not even a removed one.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// That of the latest change, or 0.
    pub fn revision(&self) -> Revision {
        self.0.values().map(|setting| setting.revision).max().unwrap_or(0)
    }

    /// The revision for a change that is made at this time.
    pub fn next_revision(&self, unix_ms: u64) -> Revision {
        self.revision().max(Self::FIRST_REVISION).saturating_add(1).max(unix_ms)
    }

    /// The value with this name, unless it is removed.
    pub fn value(&self, name: &str) -> Option<&Blob> {
        self.0.get(name)?.value.as_ref()
    }

    /// The entries whose names begin like this, removed ones too, each with the rest of its name.
    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Setting)> {
        let from = self.0.range(prefix.to_owned()..);
        from.map_while(move |(name, setting)| Some((name.strip_prefix(prefix)?, setting)))
    }

    /// The entries that have changed after this revision.
    #[must_use]
    pub fn since(&self, revision: Revision) -> Self {
        let news = self.0.iter().filter(|(_, setting)| setting.revision > revision);
        Self(Arc::new(news.map(|(name, setting)| (name.clone(), setting.clone())).collect()))
    }

    /// Adds an entry, unless a greater one has that name.
    pub fn put(&mut self, name: String, setting: Setting) {
        if !self.has(&name, &setting) {
            Arc::make_mut(&mut self.0).insert(name, setting);
        }
    }

    /// Takes the greater of each two entries, and drops what either table has forgotten.
    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, setting)| self.put(name.clone(), setting.clone()));
        let sweeps = Sweeps::among(self.0.iter());
        if !self.0.iter().all(|(name, setting)| sweeps.spare(name, setting)) {
            Arc::make_mut(&mut self.0).retain(|name, setting| sweeps.spare(name, setting));
        }
    }

    /// The same, as a new table.
    #[must_use]
    pub fn joined(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.join(other);
        both
    }

    /// Fails if the table is too large to be the result of any change to that one.
    pub fn check_growth(&self, before: &Self) -> Result<(), Refusal> {
        (self.bytes() <= BYTES_MAX.max(before.bytes())).then_some(()).ok_or(Refusal::SettingsTooLarge(BYTES_MAX))
    }

    /// Fails if the table is too large to be the result of adding a user or an index.
    pub fn check_reserve(&self) -> Result<(), Refusal> {
        let bytes_max = BYTES_MAX - RESERVED_BYTES;
        (self.bytes() <= bytes_max).then_some(()).ok_or(Refusal::SettingsTooLarge(bytes_max))
    }

    /// Whether joining the other would change nothing.
    pub fn covers(&self, other: &Self) -> bool {
        let sweeps = Sweeps::among(self.0.iter());
        other.0.iter().all(|(name, setting)| self.has(name, setting) || !sweeps.spare(name, setting))
    }

    /// The names of its entries that joining the other would remove, or give another value.
    pub fn changed_by(&self, other: &Self) -> Vec<String> {
        let joined = self.joined(other);
        self.0
            .keys()
            .filter(|name| self.value(name).is_some() && joined.value(name) != self.value(name))
            .cloned()
            .collect()
    }

    /// The cell's certificates that were issued before this are revoked.
    pub fn oldest_key(&self, cell: &CellId) -> u64 {
        let value = self.value(&format!("{OLDEST_KEY_PREFIX}{cell}"));
        value.and_then(|value| value.first_chunk()).map_or(0, |issued| u64::from_be_bytes(*issued))
    }

    /// Revokes those.
    pub fn set_oldest_key(&mut self, cell: &CellId, issued: u64, revision: Revision) {
        self.put(format!("{OLDEST_KEY_PREFIX}{cell}"), Setting { revision, value: Some(issued.to_be_bytes().into()) });
    }

    /// The protocol that the cluster began with, or has finished an upgrade to. There is none after an upgrade from 0.5.
    pub fn finished_protocol(&self) -> Option<u8> {
        self.value(FINISHED_PROTOCOL)?.first().copied()
    }

    /// The protocol that cells keep to. None may store or pass on what a later one brings.
    pub fn protocol_in_force(&self) -> u8 {
        self.finished_protocol().unwrap_or(0).clamp(protocol::OLDEST, protocol::latest())
    }

    /// Finishes an upgrade.
    pub fn set_finished_protocol(&mut self, protocol: u8, revision: Revision) {
        self.put(FINISHED_PROTOCOL.into(), Setting { revision, value: Some([protocol].into()) });
    }

    /// What operators have said of flushing, if anything.
    pub fn flush_switch(&self) -> Option<FlushSwitch> {
        let Setting { revision, value } = self.0.get(FLUSH)?;
        let is_banned = self.under(FLUSH_BAN_PREFIX).any(|(_, ban)| ban.value.is_some());
        Some(FlushSwitch { is_on: value.is_none() && !is_banned, revision: *revision })
    }

    /// Allows or forbids the commands that delete every key.
    pub fn set_flush_switch(&mut self, is_on: bool, revision: Revision) {
        // Off is the greater value, so that it wins a tie between two histories.
        self.put(FLUSH.into(), Setting { revision, value: (!is_on).then(Blob::default) });
    }

    /// Each `OFF` leaves a ban, and an `ON` lifts those that it has seen. So `OFF` wins if two histories have set the switch.
    pub fn set_flush_bans(&mut self, is_on: bool, revision: Revision, seen: &Self) {
        for (name, _) in seen.under(FLUSH_BAN_PREFIX).filter(|(_, ban)| ban.value.is_some()) {
            self.put(format!("{FLUSH_BAN_PREFIX}{name}"), Setting { revision, value: None });
        }
        if !is_on {
            self.put(format!("{FLUSH_BAN_PREFIX}{revision}"), Setting { revision, value: Some(Blob::default()) });
        }
    }

    fn has(&self, name: &str, setting: &Setting) -> bool {
        self.0.get(name).is_some_and(|own| own >= setting)
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(name, setting)| setting.bytes(name)).sum()
    }
}

/// The table as the map keeps it: each entry with the version that last changed it, so that a diff has only its news.
pub(crate) type DatedSettings = Arc<BTreeMap<String, (Version, Setting)>>;

impl Map {
    /// The table as the voters have it.
    pub fn settings(&self) -> Settings {
        let entries = self.policy.settings.iter().map(|(name, (_, setting))| (name.clone(), setting.clone()));
        Settings(Arc::new(entries.collect()))
    }

    /// As [`Settings::finished_protocol`].
    pub fn finished_protocol(&self) -> Option<u8> {
        self.policy.settings.get(FINISHED_PROTOCOL)?.1.value.as_ref()?.first().copied()
    }

    /// Whether the other map has this one's very table, as it does after most changes. It takes no time.
    pub fn shares_settings_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.policy.settings, &other.policy.settings)
    }

    /// Makes it the first map of a new cluster, which has no upgrade to finish.
    #[must_use]
    pub fn finished(mut self) -> Self {
        let mut settings = Settings::default();
        settings.set_finished_protocol(protocol::latest(), 0);
        self.join_settings(&settings);
        self
    }

    /// The short change that makes these edits to that table, if it is this map's and all voters know the form.
    pub fn change_of_settings(&self, seen: &Settings, edits: &Settings) -> Option<Change> {
        (self.finished_protocol() >= Some(protocol::V8) && self.settings() == *seen)
            .then(|| Change::EditMapSettings { seen: self.settings_stamp(), edits: edits.clone() })
    }

    pub(crate) fn settings_stamp(&self) -> (Version, Revision) {
        let stamps = self.policy.settings.values().map(|(version, setting)| (*version, setting.revision));
        stamps.fold((0, 0), |most, next| (most.0.max(next.0), most.1.max(next.1)))
    }

    pub(crate) fn edit_settings(&mut self, seen: &Settings, edits: &Settings) -> Result<(), Refusal> {
        let (present, edited) = (self.settings(), seen.joined(edits));
        if !seen.covers(&present) {
            return Err(Refusal::Overtaken(present));
        }
        edited.check_growth(seen)?;
        self.join_settings(&edited);
        Ok(())
    }

    pub(crate) fn join_settings(&mut self, other: &Settings) {
        let (present, version) = (self.settings(), self.version);
        for (name, setting) in present.joined(other).0.iter().filter(|(name, setting)| !present.has(name, setting)) {
            Arc::make_mut(&mut self.policy_mut().settings).insert(name.clone(), (version, setting.clone()));
        }
        if !present.covers(other) {
            self.policy_mut().drop_forgotten();
        }
    }
}
