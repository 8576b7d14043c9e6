//! Deleting an expired key of very many numbers in steps. Each number leaves a stub, so one write would not fit in memory.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Key};

use super::{EXPIRY_UNIT, deadline_ms, expire_unit, has_passed, read_settled};
use crate::erasure::ERASURE_UNIT;
use crate::index;
use crate::kind::Kind;

const UNITS_PER_STEP: usize = 4096;

/// Deletes what has expired of some members from this name on, if the key is too large for
/// [`delete_expired`](super::delete_expired). Returns where the next step starts, or none once that can do the rest.
///
/// The first step starts at the empty name. What it deletes is hidden already, so no read sees a step.
pub fn delete_some_expired(key: &mut dyn Key, settled_ms: u64, from: &[u8]) -> Option<Blob> {
    let settled_ms = settled_ms.min(key.clock_ms());
    (key.index().is_some() && key.unit(ERASURE_UNIT).is_none()).then_some(())?;
    key.unit(EXPIRY_UNIT).and_then(deadline_ms).filter(|deadline| has_passed(*deadline, settled_ms))?;
    if from.is_empty() {
        let (tags, mut count) = (index::tags(key), 0);
        index::for_each_numbered(key, tags, |_| count += 1);
        (count > UNITS_PER_STEP).then_some(())?;
    }
    let expiry = read_settled(key, settled_ms);
    (!expiry.ended(settled_ms).is_empty()).then_some(())?;
    let mut names = Vec::new();
    key.scan(from, &mut |unit| {
        names.extend(Kind::of(unit).map(|_| unit.name.clone()));
        if names.len() > UNITS_PER_STEP { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    let next = (names.len() > UNITS_PER_STEP).then(|| names.pop()).flatten();
    names.iter().for_each(|name| expire_unit(key, name, &expiry, settled_ms));
    next
}
