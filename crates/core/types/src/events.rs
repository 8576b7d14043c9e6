//! Names a change for keyspace notifications. A merged write comes with no command, so the name is read off its items.

use cellmesh_crdt::{KeyDelta, Unit};
use itertools::Itertools;

use crate::erasure::{ERASURE_UNIT, ERASURES};
use crate::expiry::{DEADLINES, EXPIRY_UNIT};
use crate::kind::Kind;
use crate::number::{Item, Role, is_number_part, number_parts};
use crate::{list, stream};

const DELETED: &str = "del";

/// The Redis events that describe a change, each once. `shown` gives the type that the key shows now, if any.
pub fn events(delta: &KeyDelta, shown: impl FnOnce() -> Option<Kind>) -> Vec<&'static str> {
    let changes = delta.units.iter().filter_map(change).unique().collect_vec();
    let has_removed = delta.whole || changes.iter().any(|(_, is_removal)| *is_removal);
    let named = changes.into_iter().filter(|(name, is_removal)| *name != DELETED && !(*is_removal && delta.whole));
    let mut names = named.map(|(name, _)| name).collect_vec();
    match has_removed.then(shown) {
        Some(None) => {
            names.retain(|name| *name != "json.del");
            names.push(DELETED);
        }
        // A concurrent write has outlived the key's deletion, so the key has changed and is not gone.
        Some(Some(kind)) if names.is_empty() => {
            let [assigned, _, removed] = names_of(kind);
            names.push(if removed == DELETED { assigned } else { removed });
        }
        // A stream with no entry has only its header to show for itself.
        None if names.is_empty()
            && delta.units.iter().any(|unit| *unit.name == stream::layout::Role::Header.prefix()) =>
        {
            names.push("xsetid");
        }
        _ => {}
    }
    names
}

/// A type's events for an assignment, an increment and a removal.
fn names_of(kind: Kind) -> [&'static str; 3] {
    match kind {
        Kind::String => ["set", "incrby", DELETED],
        Kind::Document => ["json.set", "json.numincrby", "json.del"],
        Kind::Hash => ["hset", "hincrby", "hdel"],
        Kind::Ranked => ["zadd", "zincr", "zrem"],
        Kind::Set => ["sadd", "sadd", "srem"],
        Kind::Stock => ["stock", "stock", DELETED],
        Kind::Graph => ["edge.add", "edge.add", "edge.del"],
        Kind::List => ["rpush", "rpush", "lrem"],
        Kind::Stream => ["xadd", "xadd", "xdel"],
    }
}

/// The event for one unit, and whether it is a removal. A fold may bring increments that this cell never had.
fn change(unit: &Unit) -> Option<(&'static str, bool)> {
    let is_assigned = unit.parts.iter().any(|part| !is_number_part(part) && !part.versions.is_empty());
    if *unit.name == *EXPIRY_UNIT {
        // A write under a deadline adds a claim to this unit, which is no event.
        return (!unit.versions(DEADLINES).is_empty()).then_some(("expire", false));
    }
    if *unit.name == *ERASURE_UNIT {
        return (!unit.versions(ERASURES).is_empty()).then_some((DELETED, true));
    }
    let [assigned, incremented, removed] = match Kind::of(unit)? {
        Kind::Stream => return stream::event(unit),
        Kind::List if crate::parked::is_marked(unit) => return Some(("lrem", true)),
        Kind::List if matches!(&unit.parts[..], [only] if *only.name == *crate::parked::MARK) => {
            return Some(("rpush", false));
        }
        Kind::List if !unit.versions(list::REPLACEMENT).is_empty() => return Some(("lset", false)),
        kind => names_of(kind),
    };
    let has = |role| Item::all(number_parts(unit)).any(|item| item.role == role);
    if is_assigned {
        Some((assigned, false))
    } else if [Role::Run, Role::Void, Role::Fold].into_iter().any(has) {
        Some((incremented, false))
    } else {
        (![Role::Anchor, Role::Mark, Role::Notch, Role::Pledge, Role::Rerun, Role::Tie, Role::Forfeit]
            .into_iter()
            .any(has))
        .then_some((removed, true))
    }
}
