//! Concurrent assignments that lost. Once every replica has seen the winner, whoever removes it removes them too.

use cellmesh_crdt::{Blob, Dot, Part, Unit, Version};

use super::Stable;
use crate::expiry::Expiry;
use crate::number::{Item, Role, number_parts};
use crate::value::{self, ASSIGNMENT};
use crate::{Kind, json, stream};

/// How long `MESH CONFLICTS` lists a value that lost.
pub const CONFLICT_KEPT_MS: u64 = 30 * 24 * 60 * 60 * 1_000;

pub(super) struct Loser<'a> {
    pub part: &'a Blob,
    pub dot: Dot,
    /// When it may go. One that equals the winner is no conflict, and may go at once.
    pub due_at_ms: u64,
}

/// The stable versions that lost to a stable one, but for those that may outlive it, and the notes of reruns.
pub(super) fn find<'a>(unit: &'a Unit, expiry: &'a Expiry, stable: &'a Stable) -> impl Iterator<Item = Loser<'a>> {
    let is_assignment = |part: &&Part| match Kind::of(unit) {
        Some(Kind::Document) => json::is_assignment(part),
        kind => kind.is_some() && *part.name == *ASSIGNMENT && !stream::is_record(&unit.name),
    };
    // Under a deadline that it has yet to see replaced, a replica may take the winner alone.
    let parts = if expiry.is_set_within(stable.has) { &unit.parts[..] } else { &[] };
    let reruns =
        Item::all(number_parts(unit)).filter(|item| item.role == Role::Rerun).map(|Item { part, version, .. }| Loser {
            part,
            dot: version.dot,
            due_at_ms: version.time_ms.saturating_add(CONFLICT_KEPT_MS),
        });
    let losers = parts.iter().filter(|part| part.versions.len() > 1).filter(is_assignment).flat_map(|part| {
        let is_rival = |version: &&Version| (stable.has)(version.dot) && expiry.has_common_fate(version.dot);
        let rivals: Vec<Version> = part.versions.iter().filter(is_rival).cloned().collect();
        let winner = value::winner(&rivals).cloned();
        rivals.into_iter().filter_map(move |rival| {
            let winner = winner.as_ref().filter(|winner| winner.dot != rival.dot)?;
            let due_at_ms =
                if rival.payload == winner.payload { 0 } else { winner.time_ms.saturating_add(CONFLICT_KEPT_MS) };
            Some(Loser { part: &part.name, dot: rival.dot, due_at_ms })
        })
    });
    losers.chain(reruns)
}
