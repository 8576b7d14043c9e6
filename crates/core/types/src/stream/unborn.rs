//! A group that an import writes in several pieces. Its birth comes last, so no reader finds a part of it.
//!
//! Until then it has a progress that names no birth. Any other way of making the group removes all that.

use cellmesh_crdt::Key;

use super::group::{self, Group};
use super::id::Id;
use super::layout::{self, Role};
use super::progress::Progress;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::sorted;
use crate::kind::for_each_unit;
use crate::value::ASSIGNMENT;

pub(super) fn begin(entry: &mut Entry, name: &[u8]) {
    group::remove(entry, name);
    layout::write(entry, &Role::Progress.name(name), &Progress::default());
}

pub(super) fn is_begun(key: &mut dyn Key, name: &[u8]) -> bool {
    !group::exists(key, name)
        && layout::read(key, &Role::Progress.name(name)).iter().any(|it: &Progress| it.births.is_empty())
}

/// Refuses a piece unless so many consumers and pending entries are there before it.
pub(crate) fn check(entry: &mut Entry, name: &[u8], ahead: usize) -> Outcome<()> {
    const LOST: Failure = Failure::new("ERR another client has removed the first rows of this group");
    let counts =
        [Role::Consumer, Role::Pending].map(|role| sorted(entry.shown()).ranks(&role.name_in(name, b"")).len());
    (ahead == 0 || (is_begun(entry, name) && counts.iter().sum::<usize>() >= ahead)).then_some(()).ok_or(LOST)
}

pub(super) fn finish(entry: &mut Entry, name: &[u8], id: Id, read_count: Option<u64>) {
    let mut group = Group::unborn(entry, name);
    for_each_unit(entry, &Role::Pending.name_in(name, b""), |unit| {
        for delivery in unit.versions(ASSIGNMENT) {
            let last = group.progress.readers.entry(delivery.dot.actor).or_default();
            *last = delivery.dot.sequence.max(*last);
        }
    });
    group.start_at(entry, id, read_count);
}
