//! Deleting very many expired members in steps. Each number leaves a stub, and beside survivors each member takes a removal, so
//! one write would not fit in memory.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Key, Unit};

use super::shroud::is_due_only_for_shrouds;
use super::{EXPIRY_UNIT, delete_ended_of, has_all_ended, may_survive, read_settled};
use crate::kind::{Kind, scan_prefix};
use crate::{erasure, index};

const UNITS_PER_STEP: usize = 4096;

/// Deletes what has expired of some members from this name on, if the key is too large for
/// [`delete_expired`](super::delete_expired). Returns where the next step starts, or none once that can do the rest.
///
/// The first step starts at the empty name. What it deletes is hidden already, so no read sees a step.
pub fn delete_some_expired(key: &mut dyn Key, settled_ms: u64, from: &[u8]) -> Option<Blob> {
    let settled_ms = settled_ms.min(key.clock_ms());
    (key.index().is_some() && !erasure::is_unswept(key)).then_some(())?;
    key.unit(EXPIRY_UNIT).filter(|unit| !is_due_only_for_shrouds(unit, settled_ms))?;
    let expiry = read_settled(key, settled_ms);
    (!expiry.ended(settled_ms).is_empty()).then_some(())?;
    // A key of few numbers is cleared by one record, if nothing of it survives.
    if from.is_empty() && index::numbered_count(key) <= Some(UNITS_PER_STEP) {
        let survives = |unit: &Unit| {
            if may_survive(unit, &expiry, settled_ms) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        (!has_all_ended(key, &expiry, settled_ms) && scan_prefix(key, b"", survives)).then_some(())?;
    }
    let mut names = Vec::new();
    key.scan(from, &mut |unit| {
        names.extend(Kind::of(unit).map(|_| unit.name.clone()));
        if names.len() > UNITS_PER_STEP { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    let next = (names.len() > UNITS_PER_STEP).then(|| names.pop()).flatten();
    delete_ended_of(key, names, &expiry, settled_ms);
    next
}
