//! What peers' answers have shown of single keys.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Border, Dot, Frame, KeyDelta, Spans, Unit, Vector};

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

/// Whether the units have a version that an answer about these writes did not reckon with. A backlog replays the past, so
/// it can bring one that the peer had removed by then. The key then lacks that removal.
pub(super) fn is_from_the_past(units: &[Unit], writes: &Vector, is_reckoned: impl Fn(Dot) -> bool) -> bool {
    versions(units).any(|version| writes.has(version.dot) && !is_reckoned(version.dot))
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

    pub fn forget_spans(&mut self, spans: &Spans) {
        let names = self.keys.keys().filter(|(position, _)| spans.contains(&Border::before(*position)));
        Vec::from_iter(names.cloned()).iter().for_each(|name| _ = self.forget(name));
    }

    /// The key is about to gain these units' versions, but for those that it `had`.
    pub fn before_gain(&mut self, name: &Name, units: &[Unit], had: impl Fn(Dot) -> bool) {
        if self.keys.get(name).is_some_and(|checked| is_from_the_past(units, &checked.writes, had)) {
            self.forget(name);
        }
    }

    /// Call it with the keys locked.
    pub fn before_merge(&mut self, frame: &Frame, keys: &[KeyDelta], overlay: &Overlay) {
        for delta in keys.iter().take(if self.is_empty() { 0 } else { usize::MAX }) {
            let name = (delta.position, delta.key.clone());
            if self.keys.get(&name).is_some_and(|checked| !frame.upto.covers(&checked.writes)) {
                let kept = overlay.upto(&delta.key);
                self.before_gain(&name, &delta.units, |dot| frame.base.has(dot) || kept.has(dot));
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
