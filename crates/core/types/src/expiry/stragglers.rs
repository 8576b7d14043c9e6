//! A *straggler* is an increment that crossed a counter's first deadline on its way between two linked homes.
//!
//! By the rules of merging it would outlive that deadline, and a rate limit would never start afresh. So the setter claims it.

use cellmesh_crdt::{Actor, Dot, Key};

use super::record::NEVER;
use super::stretches::only;
use super::writing::terms_under;
use super::{Expiry, read};
use crate::entry::Entry;
use crate::kind::Kind;
use crate::number;
use crate::value::ASSIGNMENT;

const COUNTER: &[u8] = &[Kind::String.tag()];

/// Whether the key shows a string that only increments have made.
fn is_counter(entry: &mut Entry) -> bool {
    entry.kind() == Some(Kind::String) && entry.unit(COUNTER).is_some_and(|unit| unit.versions(ASSIGNMENT).is_empty())
}

/// Whether a deadline that is set now could have stragglers.
pub fn is_counter_without_deadline(key: &mut dyn Key) -> bool {
    Entry::despite_loss(key, |entry| is_counter(entry) && entry.deadline_ms().is_none())
}

/// Puts these actors' increments under a counter's deadline, unless they have one or were told to have none.
pub fn claim_stragglers(key: &mut dyn Key, is_linked: impl Fn(Actor) -> bool) {
    let Some(end_ms) = Entry::despite_loss(key, |entry| is_counter(entry).then(|| entry.deadline_ms())?) else {
        return;
    };
    let expiry = read(key);
    let runs = key.unit(COUNTER).into_iter().flat_map(number::runs).map(|run| run.item.version.dot);
    for run in Vec::from_iter(runs.filter(|run| is_linked(run.actor) && is_under_no_life(&expiry, *run))) {
        terms_under(&expiry, end_ms, key.clock_ms()).put_closed(key, only(run));
    }
}

/// That also holds if a second setter has replaced the life that it was made under.
fn is_under_no_life(expiry: &Expiry, write: Dot) -> bool {
    expiry.end_ms(write) == NEVER && !expiry.records().any(|record| record.writes.has(write))
}
