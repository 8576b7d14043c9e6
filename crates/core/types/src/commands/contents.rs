//! What a key shows, as assignments with no history, to be written elsewhere.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Key};

use super::lifetimes::Deadline;
use crate::entry::Entry;
use crate::expiry::{self, End};
use crate::kind::Kind;
use crate::precedents::{self, PRECEDENTS};
use crate::stream::portable;
use crate::value::{self, ASSIGNMENT};

pub(super) struct Contents {
    pub kind: Kind,
    /// Each member with its payload.
    pub members: Vec<(Blob, Blob)>,
    pub deadline_ms: Option<u64>,
    /// Whether that was counted from a clock that the cell is unsure of.
    pub is_counted: bool,
    /// One for each member, unless they all end whole at the deadline.
    pub ends: Vec<End>,
    /// Those of a list's elements that have any.
    pub precedents: BTreeMap<Blob, Blob>,
}

impl Contents {
    pub fn endless(kind: Kind, members: Vec<(Blob, Blob)>) -> Self {
        Self { kind, members, deadline_ms: None, is_counted: false, ends: Vec::new(), precedents: BTreeMap::new() }
    }

    pub fn read(entry: &mut Entry) -> Option<Self> {
        let kind = entry.kind()?;
        let members = match kind {
            Kind::Stream => portable::copy(entry),
            // A copy shows what was parked, until a pop parks it there too.
            Kind::List => entry.members(kind, |unit, _| crate::list::kept_element(unit).cloned()),
            _ => entry.members(kind, value::plain),
        };
        let mut ends = expiry::ends_of_values(entry, members.iter().map(|(member, _)| kind.unit_name(member)));
        let deadline_ms = ends.first().map_or_else(|| entry.deadline_ms(), |end| end.last_ms);
        if ends.iter().all(|end| !end.is_in_parts && end.last_ms == deadline_ms) {
            ends.clear();
        }
        let precedents = (kind == Kind::List).then(|| entry.members(kind, |unit, _| precedents::for_copy(unit)));
        let is_counted = deadline_ms.is_some() && entry.counted_ms() == deadline_ms;
        Some(Self {
            kind,
            members,
            deadline_ms,
            is_counted,
            ends,
            precedents: precedents.into_iter().flatten().collect(),
        })
    }

    /// Whether some value will change at a deadline. No assignment does that.
    pub fn has_value_in_parts(&self) -> bool {
        self.ends.iter().any(|end| end.is_in_parts)
    }

    /// Makes the key hold just this, unless it exists and may not be replaced.
    pub fn write(self, entry: &mut Entry, replaces: bool) -> bool {
        if !replaces && entry.exists() {
            return false;
        }
        // An empty result is no value, and so only deletes.
        _ = if self.members.is_empty() { crate::parked::delete_shown(entry) } else { entry.delete() };
        let Self { kind, members, deadline_ms, is_counted, ends, precedents } = self;
        if ends.is_empty() {
            put(entry, kind, members, &precedents);
            deadline_ms.inspect(|at_ms| Deadline { at_ms: *at_ms, is_counted }.give_to(entry, None));
        } else {
            for (end_ms, members) in by_end(ends.iter().map(|end| end.last_ms).zip(members)) {
                entry.write_until(end_ms, |entry| put(entry, kind, members, &precedents));
            }
        }
        true
    }

    /// Adds the members that the collection lacks, under the deadline that it has.
    pub fn add_absent(mut self, entry: &mut Entry) {
        self.members.retain(|(member, _)| !entry.has_unit(&self.kind.unit_name(member)));
        put(entry, self.kind, self.members, &self.precedents);
    }
}

/// Gathers the things that have one end, or none.
pub(super) fn by_end<T>(things: impl Iterator<Item = (Option<u64>, T)>) -> BTreeMap<Option<u64>, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    things.for_each(|(end_ms, thing)| groups.entry(end_ms).or_default().push(thing));
    groups
}

fn put(entry: &mut Entry, kind: Kind, members: Vec<(Blob, Blob)>, precedents: &BTreeMap<Blob, Blob>) {
    let time_ms = if kind == Kind::Set { 0 } else { entry.hybrid_time_ms() };
    for (member, payload) in members {
        match kind {
            Kind::Document => crate::json::replace(entry, &payload),
            _ => entry.put(&kind.unit_name(&member), ASSIGNMENT, time_ms, payload),
        }
        precedents.get(&member).inspect(|it| entry.put(&kind.unit_name(&member), PRECEDENTS, 0, (*it).clone()));
    }
}
