//! A *straggler* is an increment that has crossed a counter's first deadline on its way between two homes.
//!
//! By the rules of merging it would outlive that deadline, and a rate limit would never start afresh. So a setter that has it
//! before it replies claims it, as if the deadline had been set only then.

use cellmesh_crdt::{Dot, Key};

use super::life::Life;
use super::record::NEVER;
use super::stretches::only;
use super::writing::terms_under;
use super::{Expiry, read};
use crate::entry::Entry;
use crate::kind::Kind;
use crate::number;
use crate::value::ASSIGNMENT;

/// For this long after a counter's first deadline, another cell that has counted may be about to set its own.
const RIVALRY_MS: u64 = 2000;
const COUNTER: &[u8] = &[Kind::String.tag()];

/// Whether the key shows a string that only increments have made.
fn is_counter(entry: &mut Entry) -> bool {
    entry.kind() == Some(Kind::String) && entry.unit(COUNTER).is_some_and(|unit| unit.versions(ASSIGNMENT).is_empty())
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
            read(key).lives.iter().all(is_rivals)
                && key.unit(COUNTER).into_iter().flat_map(number::runs).any(|run| run.item.version.dot.actor == actor)
        }
    }
}

/// Puts a counter's increments under its deadline, unless they have one, or were told to have none.
pub fn claim_stragglers(key: &mut dyn Key) {
    let Some(end_ms) = Entry::despite_loss(key, |entry| is_counter(entry).then(|| entry.deadline_ms())?) else {
        return;
    };
    let expiry = read(key);
    let runs = key.unit(COUNTER).into_iter().flat_map(number::runs).map(|run| run.item.version.dot);
    for run in Vec::from_iter(runs.filter(|run| is_under_no_life(&expiry, *run))) {
        terms_under(&expiry, end_ms, key.clock_ms()).put_closed(key, only(run));
    }
}

/// That holds too for a write under a life that another has replaced unawares.
fn is_under_no_life(expiry: &Expiry, write: Dot) -> bool {
    expiry.end_ms(write) == NEVER && !expiry.records().any(|record| record.writes.has(write))
}
