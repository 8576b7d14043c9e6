//! Finding the versions that a swept frame removes without naming them.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Frame, KeyDelta, Position, Span, Unit, probe};
use itertools::Itertools;

use super::Merge;
use crate::snapshot::{scan_rows, visit_units};
use crate::{StorageError, StoredUnit};

impl Merge<'_> {
    /// The units here that may hold a version which the swept frame removes without naming it.
    ///
    /// No key is locked meanwhile. Other merges are shut out, and a command can only add versions beyond `upto`.
    pub(super) fn suspects(&self, span: &Span) -> Result<BTreeSet<(Position, Blob, Blob)>, StorageError> {
        probe!("a swept frame scans");
        let Frame { base, upto, .. } = self.frame;
        let mut suspects = BTreeSet::new();
        let mut examine = |position: Position, key: &Blob, unit: &Unit| {
            let mut dots = unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot);
            let within =
                span.start.precedes(position, key, &unit.name) && !span.end.precedes(position, key, &unit.name);
            if within && dots.any(|dot| upto.has(dot) && !base.has(dot)) {
                suspects.insert((position, key.clone(), unit.name.clone()));
            }
        };
        let cache = &self.replica.cache;
        let [first, last] = [&span.start, &span.end].map(|border| border.position().unwrap_or(Position(u64::MAX)));
        cache.for_each_unstored(&(first..=last), |entry| {
            entry.for_each_recent_unit(&cache.backing, |unit| examine(entry.position, &entry.key, unit));
        });
        let mut visit = |stored: StoredUnit| {
            examine(stored.position, &stored.key, &stored.unit);
            ControlFlow::Continue(())
        };
        cache
            .bundles
            .scan(&(first..=last), |row, value| visit_units(&cache.backing.codec, (row, value), span, &mut visit))?;
        scan_rows(&*cache.backing.store, &cache.backing.codec, span, &mut visit)?;
        Ok(suspects)
    }
}

/// Adds each suspect to the sorted deltas as a unit with no parts, unless it is listed already.
pub(super) fn add(deltas: Vec<KeyDelta>, suspects: BTreeSet<(Position, Blob, Blob)>) -> Vec<KeyDelta> {
    let by_key = suspects.into_iter().chunk_by(|(position, key, _)| (*position, key.clone()));
    let suspects = by_key.into_iter().map(|((position, key), units)| KeyDelta {
        position,
        key,
        whole: false,
        units: units.map(|(_, _, name)| Unit::named(name)).collect(),
    });
    let pairs = deltas.into_iter().merge_join_by(suspects, |listed, suspect| listed.order().cmp(&suspect.order()));
    let join = |mut listed: KeyDelta, suspect: KeyDelta| {
        let units =
            take(&mut listed.units).into_iter().merge_join_by(suspect.units, |left, right| left.name.cmp(&right.name));
        KeyDelta { units: units.map(|pair| pair.into_left()).collect(), ..listed }
    };
    pairs.map(|pair| pair.reduce(join)).collect()
}
