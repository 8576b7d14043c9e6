//! The changes that end answers and filters: a peer's later writes, and versions that it has removed again.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Dot};
use cellmesh_replica::Record;

use super::Table;
use crate::ahead::mark::Mark;
use crate::ahead::overlay::versions;

impl Table {
    /// A peer says that the keys with these marks were written at this time, or at one that it cannot tell.
    pub fn touch(&mut self, link: u64, marks: &BTreeSet<Mark>, at: Option<Duration>) {
        let Some(source) = self.sources.get_mut(&link) else { return };
        for mark in marks {
            source.filter.touch(*mark, at);
            let entries = self.entries.range_mut((*mark.positions().start(), Blob::default())..);
            let entries = entries.take_while(|((position, _), _)| mark.positions().contains(position));
            for check in entries.flat_map(|(_, entry)| &mut entry.checks).filter(|check| check.link == link) {
                match (&mut check.answer, at) {
                    (Some(answer), Some(at)) => _ = answer.outdated_at.get_or_insert(at),
                    (answer, _) => *answer = None,
                }
            }
        }
    }

    /// The keys in which a peer's frame has brought a version that the peer had already removed when it answered.
    ///
    /// A backlog replays the past, so this happens. No answer could name such a version, and the key is behind again.
    pub fn revived(&self, link: u64, record: &Record) -> BTreeSet<Mark> {
        let Some(source) = self.sources.get(&link) else { return BTreeSet::new() };
        let revived = record.keys.iter().filter(|delta| {
            let entry = self.entries.get(&(delta.position, delta.key.clone()));
            let (kept, check) = (entry.and_then(|it| it.kept.as_ref()), entry.and_then(|it| it.check(link)));
            let surveyed = source.filter.cleared_as_of(delta.position, &delta.key);
            let was_known = |dot: Dot| surveyed.iter().chain(check.map(|check| &check.upto)).any(|upto| upto.has(dot));
            let is_shown = |dot: Dot| !record.before.has(dot) && kept.is_none_or(|kept| !kept.upto().has(dot));
            source.pending.contains_key(&Border::before(delta.position))
                && versions(&delta.units).any(|version| is_shown(version.dot) && was_known(version.dot))
        });
        revived.map(|delta| Mark::of(delta.position, &delta.key)).collect()
    }
}
