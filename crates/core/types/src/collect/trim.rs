//! Removes the cuts that others outrank, where many cells reset a number at once.
//!
//! Each reset cuts every run that it sees, and only a run's highest cut counts. The merge cannot drop the others by itself:
//! the highest may be removed meanwhile, and replicas would then differ. So a home removes them with a write of its own.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, CROWDED_VERSIONS, Dot, Key, Part, Unit, Version, probe};

use crate::number::{self, Cut, Item, OwnStub, Role, Run};

/// Trims each number of the unit on one of whose runs many cuts have gathered.
pub fn trim(key: &mut dyn Key, unit_name: &[u8]) {
    crate::refuse_lost_records(key);
    for (part, kept) in key.unit(unit_name).map(plan).unwrap_or_default() {
        probe!("outranked cuts are trimmed");
        key.retain(unit_name, &part, &|version| kept.contains(&version.dot));
    }
}

/// The parts to trim, each with the versions that stay.
fn plan(unit: &Unit) -> Vec<(Blob, [Dot; 2])> {
    let ranked = |least_versions: usize| {
        let parts = number::number_parts(unit).iter().filter(move |part| part.versions.len() >= least_versions);
        let with_item = parts.filter_map(|part| Some((part, items(part).next()?)));
        with_item.filter(|(_, item)| matches!(item.role, Role::Cut | Role::OwnStub))
    };
    // Every link lists what a trim touches, so one after each merge would cost more than it saves.
    let mut places = BTreeSet::from_iter(ranked(CROWDED_VERSIONS).map(|(_, item)| item.place));
    // Even a low cut tells an estate what a dark assignment had seen.
    places.retain(|place| !Item::at(unit, place, b"").filter_map(Run::decode).any(|run| run.is_heir()));
    if places.is_empty() {
        return Vec::new();
    }
    let trimmed = ranked(2).filter(|(_, item)| places.contains(item.place));
    trimmed.filter_map(|(part, _)| Some((part.name.clone(), strongest(part)?.map(|version| version.dot)))).collect()
}

fn items(part: &Part) -> impl Iterator<Item = Item<'_>> {
    Item::all(std::slice::from_ref(part))
}

/// The versions that say all that a cut or an own stub does. Ties go by the dot, so that all homes keep the same.
fn strongest(part: &Part) -> Option<[&Version; 2]> {
    let ranks = |item: Item| match item.role {
        Role::Cut => Cut::decode(item).map(|cut| [cut.seen_sequence; 2]),
        _ => OwnStub::decode(&item).map(|own| [own.last.sequence, own.overtaken]),
    };
    let ranked: Vec<_> = items(part).map(|item| Some((ranks(item)?, item.version))).collect::<Option<_>>()?;
    let best = |by: usize| ranked.iter().max_by_key(|(ranks, version)| (ranks[by], ranks[1 - by], version.dot));
    Some([best(0)?.1, best(1)?.1])
}
