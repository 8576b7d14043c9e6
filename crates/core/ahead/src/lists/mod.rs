//! Lists of changed keys, which spare every other key its fetch.
//!
//! A cell whose peer stays behind names the keys that the peer lacks a write to, a page at a time. Each page says up to
//! which writes the list is now complete there. Later rounds add what was written since, and what other peers have listed.
//! A list never becomes wrong: it only falls behind the goal.
//!
//! Keys are listed by short marks. The first small or shared ones also come by name, so that they can be fetched before they are read.

mod heard;
mod mark;
mod pages;

use cellmesh_crdt::{Knowledge, Spans, without};
use cellmesh_replica::Replica;

pub(crate) use self::heard::List;
pub(crate) use self::pages::{Lister, Rounds};
use crate::knowledge::Packed;
pub(crate) use crate::wire::Page;

/// The most keys that one list names, and the longest name.
const NAMES_MAX: usize = 1 << 14;
const NAME_BYTES_MAX: usize = 96;

/// What each link's peer has listed.
pub(crate) type Lists = std::collections::BTreeMap<u64, List>;

impl Page {
    /// Keeps what it lists only in these spans, and only where it joins on to the list or to the replica's knowledge.
    pub fn checked(self, list: &List, allowed: &Spans, replica: &Replica) -> Self {
        if self.span.is_empty() {
            return self;
        }
        let had = Knowledge::joined([&replica.latest(&self.span).0, &list.listed.within(&self.span)]);
        let joins_on = without(allowed, &had.lacks(&self.base.0));
        Self { listed: Packed(self.listed.0.within(&self.span).over(joins_on.iter())), ..self }
    }
}
