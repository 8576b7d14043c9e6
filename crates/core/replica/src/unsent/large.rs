//! Finds an unsent version among a large key's rows.
//!
//! The journal of writes points to those, unless many unsent writes to other keys have pushed their marks out. The rows are
//! then scanned, so what a look has found to be sent is remembered, and the next look goes on from there.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Knowledge, Position, Span};

use super::Homed;
use crate::{Refusal, Replica, Snapshot};

const KEYS_MAX: usize = 1024;
const STEP_BYTES: usize = 64 << 10;

/// For some large keys, unhomed writes that have left no version there.
pub(super) type Cleared = BTreeMap<Blob, Knowledge>;

/// The border before the first unit in the span with a version that `known` lacks.
fn first_beyond(snapshot: &Snapshot, span: &Span, known: &Knowledge) -> Result<Option<Border>, Refusal> {
    let mut found = None;
    for (mut rest, base, _) in known.gains(&snapshot.knowledge().within(span)) {
        while found.is_none() && !rest.is_empty() {
            let difference = snapshot.difference(&rest, base, STEP_BYTES)?;
            snapshot.scan_difference(&difference, |stored| {
                found = stored.is_beyond(&difference.base).then(|| stored.border());
                if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            rest.start = difference.span.end;
        }
    }
    Ok(found)
}

impl Replica {
    pub(super) fn has_unsent_row(&self, snapshot: &Snapshot, key: &[u8], homed: &Homed) -> Result<bool, Refusal> {
        let (name, span) = (Blob::new(key), Border::around_key(Position::of(key), key));
        let mut known = homed.part_of(snapshot, &span);
        self.unsent.cleared.lock().get(&name).inspect(|cleared| known.join(cleared));
        let first = first_beyond(snapshot, &span, &known)?;
        let passed = span.start.clone()..first.clone().unwrap_or(span.end);
        known.join(&snapshot.knowledge().within(&passed));
        let (unhomed, mut cleared) = (homed.lacked_of(&known), self.unsent.cleared.lock());
        if unhomed.is_empty() {
            cleared.remove(&name);
        } else if cleared.insert(name, unhomed).is_none() && cleared.len() > KEYS_MAX {
            cleared.clear();
        }
        Ok(first.is_some())
    }
}
