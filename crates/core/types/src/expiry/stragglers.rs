//! A *straggler* is an increment that has crossed a counter's first deadline on its way between two homes.
//!
//! By the rules of merging it would outlive that deadline, and a rate limit would never start afresh. So a setter that hears of it
//! before it replies claims it, as if the deadline had been set only then.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::{Dot, Key, Vector};

use super::life::Life;
use super::record::NEVER;
use super::stretches::only;
use super::writing::terms_under;
use super::{Expiry, read};
use crate::entry::Entry;
use crate::kind::{Kind, scan_prefix};
use crate::number;
use crate::value::ASSIGNMENT;

/// For this long after a counter's first deadline, another cell that has counted may be about to set its own.
const RIVALRY_MS: u64 = 2000;
/// A hash or a sorted set is a counter if one of its first so many members is. Each `EXPIRE` at a home looks at those.
const MEMBERS_SEARCHED: usize = 32;
/// So many of its members can have stragglers.
const MEMBERS_CLAIMED: usize = 1024;

/// Visits the last increment of each run in the strings, fields and scores that only increments have made.
fn scan_counts(entry: &mut Entry, mut members_left: usize, mut visit: impl FnMut(Dot) -> ControlFlow<()>) {
    let Some(kind @ (Kind::String | Kind::Hash | Kind::Ranked)) = entry.kind() else { return };
    scan_prefix(entry, &[kind.tag()], |unit| {
        if unit.versions(ASSIGNMENT).is_empty() {
            number::runs(unit).try_for_each(|run| visit(run.item.version.dot))?;
        }
        members_left -= 1;
        if members_left > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
}

fn is_counter(entry: &mut Entry) -> bool {
    let mut is_found = false;
    scan_counts(entry, MEMBERS_SEARCHED, |_| {
        is_found = true;
        ControlFlow::Break(())
    });
    is_found
}

/// The last increment of each run in a counter. Any other key has none.
pub fn counted_increments(key: &mut dyn Key) -> Vec<Dot> {
    let mut dots = Vec::new();
    Entry::despite_loss(key, |entry| {
        scan_counts(entry, MEMBERS_CLAIMED, |dot| {
            dots.push(dot);
            ControlFlow::Continue(())
        })
    });
    dots
}

/// Whether a deadline that this cell set now would be its first for a counter.
///
/// Several cells may each have counted 1. The deadline of one may come before another sets its own, which then replaces it.
pub fn is_before_first_deadline(key: &mut dyn Key) -> bool {
    match Entry::despite_loss(key, |entry| is_counter(entry).then(|| entry.deadline_ms())) {
        None => false,
        Some(None) => true,
        Some(Some(_)) => {
            let (actor, clock_ms) = (key.actor(), key.clock_ms());
            let is_rivals = |life: &Life| {
                clock_ms < life.began_ms.saturating_add(RIVALRY_MS)
                    && life.record.roots.iter().chain([&life.record.dot]).all(|dot| dot.actor != actor)
            };
            read(key).lives.iter().all(is_rivals) && counted_increments(key).iter().any(|dot| dot.actor == actor)
        }
    }
}

/// Puts those of a counter's increments that are among these writes under its deadline, unless they have one, or were told
/// to have none. A life that is over claims none: they may have been made after it.
pub fn claim_stragglers(key: &mut dyn Key, writes: &Vector) {
    let Some(end_ms) = Entry::despite_loss(key, Entry::deadline_ms) else { return };
    let expiry = read(key);
    let runs = counted_increments(key).into_iter().filter(|run| writes.has(*run) && is_under_no_life(&expiry, *run));
    for run in BTreeSet::from_iter(runs) {
        terms_under(&expiry, end_ms, key.clock_ms()).put_closed(key, only(run));
    }
}

/// That holds too for a write under a life that another has replaced unawares.
fn is_under_no_life(expiry: &Expiry, write: Dot) -> bool {
    expiry.end_ms(write) == NEVER && !expiry.records().any(|record| record.writes.has(write))
}
