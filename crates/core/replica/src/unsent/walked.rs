//! The stored keys that earlier walks have found to be unsent.
//!
//! The journal gives only their positions, and finding a name there costs more the more the store holds. So each is found
//! once, and the next walk asks the journal only for what has been stored since.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Knowledge, Position};

use super::{Homed, Page};
use crate::{Refusal, Snapshot};

/// What it may take of memory. Further keys are found anew by each walk.
const BYTES_MAX: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Walked {
    /// It starts afresh when more is homed, so that it never has many keys that are sent.
    homed: Arc<Homed>,
    /// Each key with a version that this covers and that is not homed is listed.
    known: Knowledge,
    keys: BTreeSet<(Position, Blob)>,
    key_bytes: usize,
}

impl Walked {
    /// Gives a page the snapshot's keys from `first` on that may have unsent versions.
    pub fn add_to(
        &mut self,
        page: &mut Page,
        snapshot: &Snapshot,
        first: Position,
        homed: &Arc<Homed>,
    ) -> Result<(), Refusal> {
        if !Arc::ptr_eq(&self.homed, homed) {
            *self = Self { homed: homed.clone(), ..Self::default() };
        }
        _ = self.keys.range((first, Blob::default())..).try_for_each(|(position, key)| page.add(*position, key));
        let span = Border::around(first..=page.last);
        let mut known = homed.part_of(snapshot, &span);
        known.join(&self.known.meet(&snapshot.knowledge().within(&span)));
        let mut changed = snapshot.changed_keys(&span, &known, page.count)?;
        if let Some(last) = changed.end.position().filter(|_| changed.end < span.end) {
            let rest = changed.end..Border::after(last);
            changed.keys.extend(snapshot.changed_keys(&rest, &known, usize::MAX)?.keys);
            page.last = last;
        }
        let looked_at = homed.lacked_of(&snapshot.knowledge().within(&Border::around(first..=page.last)));
        _ = changed.keys.iter().try_for_each(|(position, key)| page.add(*position, key));
        self.keep(changed.keys, &looked_at);
        Ok(())
    }

    fn keep(&mut self, mut keys: Vec<(Position, Blob)>, looked_at: &Knowledge) {
        keys.retain(|name| !self.keys.contains(name));
        let new_bytes: usize = keys.iter().map(|name| size_of_val(name) + name.1.len()).sum();
        if self.key_bytes + new_bytes + self.known.memory_bytes() <= BYTES_MAX {
            self.key_bytes += new_bytes;
            self.keys.extend(keys);
            self.known.join(looked_at);
        }
    }
}
