//! A list element's *precedents*: writes to other keys that came with its push, such as the job whose id it is.
//!
//! They are stored beside the element, since keys cross links in any order. Whoever pops it must be able to read them.

use cellmesh_crdt::{Blob, Closing, Dot, Key, Unit};
use cellmesh_resp::Reply;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::{Command, Popped, payload};

/// The part of an element that has the second of its push, and its precedents.
pub(crate) const PRECEDENTS: &[u8] = &[2];

/// One write that came with a push.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedent {
    /// The key that it changed.
    pub key: Blob,
    /// Its name, unless it is of the push's own transaction.
    pub dot: Option<Dot>,
}

/// What pushes and pops ask of the cell that runs them.
pub trait Precedence {
    /// The precedents of an element that is pushed to this list now.
    fn of_push(&self, queue: &[u8], element: &[u8]) -> Vec<Precedent>;

    /// Takes those of an element that is to be popped now, and says whether it may be. If not, the command fails and changes nothing.
    fn hand_out(&self, push: Dot, age_ms: u64, precedents: Vec<Precedent>) -> bool;

    /// Takes a list's or a sorted set's unit that is about to be removed, or none if their whole key is.
    fn note_removal(&self, key: &[u8], unit: Option<&Unit>);

    /// Takes such a unit once more, if a pop or a move is to give its element.
    fn note_pop(&self, popped: Popped, unit: &Unit, closings: &[Closing]);

    /// Takes the unit of an element, a member or an entry that a client is given to work on, with the name of its key.
    fn note_given(&self, key: &[u8], unit: &Unit);

    /// Shows it a command that has run, with its keys in the order of [`Command::keys`].
    fn review(&self, command: &Command, args: &[&[u8]], keys: &mut [&mut dyn Key], reply: &Reply);
}

/// Stores those of an element that has just been pushed.
pub(crate) fn store(entry: &mut Entry, unit: &[u8], element: &[u8]) {
    let precedents = entry.precedence.map(|it| it.of_push(entry.name, element)).unwrap_or_default();
    if !precedents.is_empty() {
        let stored = payload::encode(&(entry.clock_ms() / 1000, precedents));
        entry.put(unit, PRECEDENTS, 0, stored);
    }
}

/// Tells the cell those of an element that a pop is about to take. Returns whether it may.
pub(crate) fn hand_out(entry: &mut Entry, unit: &[u8]) -> bool {
    let Some(precedence) = entry.precedence else { return true };
    entry.read(unit, |unit, _| stored(unit)).is_none_or(|(push, (second, precedents))| {
        precedence.hand_out(push, entry.clock_ms().saturating_sub(second.saturating_mul(1000)), precedents)
    })
}

/// Tells the cell of a set's member or a stream's entry that a client is given to work on.
pub(crate) fn note_given(entry: &mut Entry, unit: &[u8]) {
    let (Some(precedence), key) = (entry.precedence, entry.name) else { return };
    entry.unit(unit).into_iter().for_each(|unit| precedence.note_given(key, unit));
}

/// Those of an element, each with the name of its write.
pub(crate) fn writes(unit: &Unit) -> Option<Vec<(Blob, Dot)>> {
    let (push, (_, precedents)) = stored(unit)?;
    Some(precedents.into_iter().map(|it| (it.key, it.dot.unwrap_or(push))).collect())
}

/// What a copy of the element is to store. That is another write, so it names the push.
pub(crate) fn for_copy(unit: &Unit) -> Option<Blob> {
    let (push, (second, mut precedents)) = stored(unit)?;
    precedents.iter_mut().for_each(|it| it.dot = it.dot.or((!push.is_pending()).then_some(push)));
    Some(payload::encode(&(second, precedents)))
}

fn stored(unit: &Unit) -> Option<(Dot, (u64, Vec<Precedent>))> {
    let version = unit.versions(PRECEDENTS).first()?;
    Some((version.dot, postcard::from_bytes(&version.payload).ok()?))
}
