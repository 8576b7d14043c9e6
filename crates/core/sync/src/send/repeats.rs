//! Takes from a window's frame what the peer has got another way.
//!
//! That is much when a field cell changes homes, or homes go round a slow link. A sweep would spare the link the same, but would
//! cost a cell that is already behind a snapshot and a scan.

use cellmesh_crdt::{Frame, KeyDelta, Part, Vector};

/// Raises the frame's base to what the peer knows, and leaves out the items that no later write has touched.
///
/// A key that is touched as a whole must list all its items, so it stays as it is. So does a unit that lists all its counts.
pub(super) fn leave_out(frame: &mut Frame, theirs: &Vector) {
    let Frame { span, base, upto, keys, removals, .. } = frame;
    if !theirs.covers(&removals.forgotten) || theirs.retracts_from(upto) || upto.retracts_from(theirs) {
        return;
    }
    *base = base.join(&theirs.meet(upto));
    *removals = removals.between(span, base, upto);
    keys.retain_mut(|KeyDelta { position, key, whole, units }| {
        if !*whole {
            units.retain(|unit| {
                let is_news = |part: &Part| {
                    part.versions.is_empty()
                        || part.versions.iter().any(|version| !base.has(version.dot))
                        || removals.name(*position, key, &unit.name, &part.name)
                };
                if !unit.lists_all_counts() {
                    unit.parts.retain(|part| is_news(part));
                }
                !unit.parts.is_empty()
            });
        }
        *whole || !units.is_empty()
    });
}
