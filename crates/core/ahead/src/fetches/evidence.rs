//! What peers' answers have shown of single keys.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Frame, Vector};

use crate::overlay::{Overlay, versions};
use crate::{Config, Name};

/// What an entry takes besides its vector.
const ENTRY_BYTES: usize = 128;

/// The entries that are looked at in one go, since reads wait for them meanwhile.
const ENTRIES_PER_STEP: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct Checked {
    /// Writes beyond the replica's knowledge, of which the key lacks none.
    pub writes: Vector,
    pub at: Duration,
    /// A `STRICT` read that came no later than this has had all that it waited for.
    pub strict_until: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Evidence {
    keys: BTreeMap<Name, Checked>,
    bytes: usize,
    cursor: Name,
}

impl Evidence {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn of(&self, name: &Name) -> Checked {
        self.keys.get(name).cloned().unwrap_or_default()
    }

    pub fn add(&mut self, name: &Name, writes: &Vector, strict_until: Option<Duration>, now: Duration) {
        let old = self.forget(name);
        let checked =
            Checked { writes: old.writes.join(writes), at: now, strict_until: old.strict_until.max(strict_until) };
        self.bytes += ENTRY_BYTES + checked.writes.memory_bytes();
        self.keys.insert(name.clone(), checked);
    }

    pub fn forget(&mut self, name: &Name) -> Checked {
        self.keys.remove(name).inspect(|old| self.bytes -= ENTRY_BYTES + old.writes.memory_bytes()).unwrap_or_default()
    }

    /// A backlog replays the past, so it can bring a version that a peer had removed when it answered "same".
    pub fn before_merge(&mut self, frame: &Frame, overlay: &Overlay) {
        for delta in &frame.keys {
            let name = (delta.position, delta.key.clone());
            let Some(checked) = self.keys.get(&name).filter(|checked| !frame.upto.covers(&checked.writes)) else {
                continue;
            };
            let (kept, mut dots) = (overlay.upto(&delta.key), versions(&delta.units).map(|version| version.dot));
            if dots.any(|dot| checked.writes.has(dot) && !frame.base.has(dot) && !kept.has(dot)) {
                self.forget(&name);
            }
        }
    }

    /// Forgets some answers, if there is no more use or no more room for them. A read that was woken still finds its own.
    pub fn tidy(&mut self, is_needed: bool, config: &Config, now: Duration) {
        if is_needed && self.bytes <= config.memory_bytes / 4 {
            return;
        }
        let mut entries = self.keys.range(std::mem::take(&mut self.cursor)..);
        let old = entries.by_ref().take(ENTRIES_PER_STEP).filter(|(_, checked)| now >= checked.at + config.gap());
        let old = Vec::from_iter(old.map(|(name, _)| name.clone()));
        self.cursor = entries.next().map(|(name, _)| name.clone()).unwrap_or_default();
        old.iter().for_each(|name| _ = self.forget(name));
    }
}
