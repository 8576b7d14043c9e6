//! A list element's *precedents*: writes to other keys that came with its push, such as the job whose id it is.
//!
//! They are stored beside the element, since keys cross links in any order. No pop gives an element before them.

use cellmesh_crdt::protocol::V7;
use cellmesh_crdt::{Actor, Blob, Dot, Key};
use cellmesh_resp::Reply;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::value::{self, ASSIGNMENT};
use crate::{Command, payload};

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

/// Whether a pop may give an element.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It may.
    Given,
    /// The pop passes over it.
    Withheld,
    /// The same, and over the later pushes of its actor, which so keep their order.
    WithheldWithLater,
    /// The pop changes nothing, and its cell runs it again once it knows.
    Unknown,
}

/// What pushes and pops ask of the cell that runs them.
pub trait Precedence {
    /// The precedents of an element that is pushed now.
    fn of_push(&self, element: &[u8]) -> Vec<Precedent>;

    /// Judges an element that is next for a pop. One that is given counts as handed out.
    fn judge(&self, push: Dot, age_ms: u64, precedents: Vec<Precedent>) -> Verdict;

    /// Shows it a command that has run, with its keys in the order of [`Command::keys`].
    fn review(&self, command: &Command, args: &[&[u8]], keys: &mut [&mut dyn Key], reply: &Reply);
}

/// Stores those of an element that has just been pushed.
pub(crate) fn store(entry: &mut Entry, unit: &[u8], element: &[u8]) {
    let precedents = entry.precedence.map(|it| it.of_push(element)).unwrap_or_default();
    if !precedents.is_empty() && entry.allows(V7) {
        let stored = payload::encode(&(entry.clock_ms() / 1000, precedents));
        entry.put(unit, PRECEDENTS, 0, stored);
    }
}

/// Chooses the elements of one pop.
#[derive(Default)]
pub(crate) struct Choice {
    /// Each actor's first push from which on all are withheld.
    withheld: Vec<(Actor, u64)>,
    is_unknown: bool,
}

impl Choice {
    /// Whether the pop takes this element, which is the next from its end.
    pub fn takes(&mut self, entry: &mut Entry, unit: &[u8]) -> bool {
        let (Some(precedence), clock_ms) = (entry.precedence, entry.clock_ms()) else { return true };
        let read = entry.read(unit, |unit, _| {
            let push = value::winner(unit.versions(ASSIGNMENT))?.dot;
            let stored = unit.versions(PRECEDENTS).iter().find(|it| it.dot == push);
            Some((push, stored.and_then(|it| postcard::from_bytes::<(u64, Vec<Precedent>)>(&it.payload).ok())))
        });
        let Some((push, stored)) = read else { return true };
        if self.withheld.iter().any(|&(actor, first)| actor == push.actor && first <= push.sequence) {
            return false;
        }
        let Some((second, precedents)) = stored else { return true };
        let verdict = precedence.judge(push, clock_ms.saturating_sub(second.saturating_mul(1000)), precedents);
        self.withheld.extend((verdict == Verdict::WithheldWithLater).then_some((push.actor, push.sequence)));
        self.is_unknown |= verdict == Verdict::Unknown;
        matches!(verdict, Verdict::Given | Verdict::Unknown)
    }

    /// Fails unless every verdict is known.
    pub fn finish(self) -> Outcome<()> {
        const UNKNOWN: Failure = Failure::new("BEHIND a write that came with the next element has not arrived");
        if self.is_unknown { Err(UNKNOWN) } else { Ok(()) }
    }
}
