//! Streams: entries by id, and groups that are given each entry however late it comes.
//!
//! A dark cell adds entries whose ids lie in the past, so no id can say how far a group has read. Each entry therefore has a
//! *ticket* too: its place in the [*lane*](lanes) of the run that added it. A [group](group) keeps a *mark* for each lane. See
//! `journal/streams.md`.

pub(crate) mod backlog;
pub(crate) mod bridges;
mod doubts;
mod dropped;
pub(crate) mod entries;
pub(crate) mod group;
pub(crate) mod id;
pub(crate) mod lanes;
pub(crate) mod layout;
mod leftovers;
mod passed;
pub(crate) mod pending;
pub(crate) mod portable;
mod progress;
mod replays;
pub(crate) mod saved;
mod settling;
mod shelf;
mod tickets;
pub(crate) mod trim;
pub(crate) mod unborn;

use cellmesh_crdt::{Blob, Dot, Key, Unit};
use smallvec::{SmallVec, smallvec};

use self::entries::Stamp;
use self::id::Id;
use self::layout::Role;
use self::pending::Holder;
use self::progress::Birth;
use crate::index::sorted;
use crate::value::{self, ASSIGNMENT};
use crate::{payload, removal};

/// Whether the unit makes its stream exist. What a reader leaves beside a concurrent deletion does not.
pub(crate) fn is_visible(unit: &Unit) -> bool {
    Role::of(&unit.name).is_some_and(|role| role <= Role::Birth) && !unit.versions(ASSIGNMENT).is_empty()
}

pub(crate) fn exists(key: &mut dyn Key) -> bool {
    !sorted(key).between(&Role::Entry.prefix(), &Role::Birth.prefix()).is_empty()
}

/// Whether the unit's concurrent versions all count, so that none of them is a conflict.
pub(crate) fn is_record(unit_name: &[u8]) -> bool {
    Role::of(unit_name).is_some_and(|role| role != Role::Entry)
}

/// The units that only describe a group or some entries. They last as long as those, whatever deadline they were written under.
/// Only [`leftovers`] do not.
pub(crate) const DEPENDENT: [Role; 4] = [Role::Consumer, Role::Pending, Role::Progress, Role::Link];

pub(crate) fn is_dependent(unit_name: &[u8]) -> bool {
    Role::of(unit_name).is_some_and(|role| DEPENDENT.contains(&role))
}

/// Whether it is a consumer or a pending entry, and all its writes have ended.
pub(crate) fn is_expired_dependent(unit: &Unit, has_ended: impl Fn(Dot) -> bool) -> bool {
    matches!(Role::of(&unit.name), Some(Role::Consumer | Role::Pending))
        && !unit.parts.is_empty()
        && unit
            .parts
            .iter()
            .filter(|part| *part.name != *pending::TIE)
            .flat_map(|part| &part.versions)
            .all(|version| has_ended(version.dot))
}

/// Removes those of these dependent units that describe nothing in the stored key, or only what has ended of them.
pub(crate) fn remove_orphans(
    stored: &mut dyn Key,
    unit_names: &[Blob],
    spares_reads: bool,
    has_ended: &dyn Fn(Dot) -> bool,
) {
    let mut has_links = false;
    for name in unit_names {
        let group = match Role::of(name) {
            Some(Role::Link) => {
                has_links = true;
                continue;
            }
            Some(Role::Progress) => layout::rest_of(name),
            _ => layout::group_and_rest(name).0,
        };
        let is_orphan = !group::exists(stored, group);
        if is_orphan && spares_reads {
            removal::remove_plain_versions(stored, name, b"", |_, dot| has_ended(dot));
        } else if is_orphan || leftovers::is_over(stored, name, has_ended) {
            removal::remove_unit(stored, name);
        }
    }
    if has_links {
        lanes::spent_links(stored).iter().for_each(|name| stored.remove(name, ASSIGNMENT));
    }
}

/// The unit's name. An entry is also found by its ticket, and a pending one by its consumer.
pub(crate) fn index_entries(unit: &Unit) -> SmallVec<[Blob; 2]> {
    let Some((role, payload)) = Role::of(&unit.name).zip(value::assigned(unit)) else { return SmallVec::new() };
    let second = match role {
        Role::Entry => Stamp::split(payload).map(|(stamp, _)| layout::by_ticket(stamp.ticket, Id::ending(&unit.name))),
        Role::Pending => match Holder::of(unit) {
            Some(holder) => Some(layout::by_consumer(&unit.name, &holder.consumer)),
            None => return SmallVec::new(),
        },
        Role::Progress => return SmallVec::new(),
        _ => None,
    };
    let mut entries = smallvec![unit.name.clone()];
    Extend::extend(&mut entries, second.map(|entry| Blob::new(&entry)));
    entries
}

/// The keyspace event for a change to a unit, and whether it is a removal.
pub(crate) fn event(unit: &Unit) -> Option<(&'static str, bool)> {
    let written = value::winner(unit.versions(ASSIGNMENT));
    let is_moved = || written.and_then(payload::decode).is_some_and(|birth: Birth| birth.is_moved);
    let name = match (Role::of(&unit.name)?, written) {
        (Role::Entry, Some(_)) => "xadd",
        (Role::Entry, None) => "xdel",
        (Role::Birth, Some(_)) if is_moved() => "xgroup-setid",
        (Role::Birth, Some(_)) => "xgroup-create",
        (Role::Birth, None) => "xgroup-destroy",
        (Role::Header, None) => "del",
        _ => return None,
    };
    Some((name, written.is_none()))
}
