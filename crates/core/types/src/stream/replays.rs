//! Tells the acknowledgement of an entry from that of its earlier turn, if the entry has come again as new.
//!
//! A side that was given an entry and has no delivery of it ends all concurrent deliveries. That is wrong if those were made after the
//! entry had been taken back, and the birth cannot always tell: a rewind may expire, and a removed group may be kept by a third cell.
//! So whatever takes entries back leaves a *replay* in the progress. A side that lacks it ends no such delivery unseen.

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{Dot, Key};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::group::fresh_name;
use super::id::Id;
use super::layout::{self, Role};
use super::progress::{Birth, Progress};
use super::tickets;
use crate::entry::Entry;
use crate::expiry::stretches::Stretches;
use crate::payload;

/// Beyond this many, the two lowest become one.
const REPLAYS_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Replay {
    /// The lowest and the highest id that was taken back.
    span: [Id; 2],
    name: u64,
}

impl Replay {
    /// For the entries that a command takes back, if there are any.
    pub fn new(entry: &mut Entry, taken: &Stretches) -> Option<Self> {
        let span = tickets::span(entry.stored(), taken).filter(|_| entry.allows(V8))?;
        Some(Self { span, name: fresh_name(entry) })
    }

    /// For those that a merge takes back of a side. Each cell that merges that side comes to the same name.
    pub fn of_side(stored: &mut dyn Key, side: &Progress, taken: &Stretches) -> Option<Self> {
        let span = tickets::span(stored, taken).filter(|_| stored.allows(V8))?;
        let writes = Vec::from_iter(side.readers.iter().map(|(&actor, &sequence)| Dot { actor, sequence }));
        Some(Self { span, name: xxh3_64(&payload::encode(&writes)) })
    }

    /// For a side of a group that has been removed.
    pub fn of_foreign(stored: &mut dyn Key, side: &Progress) -> Option<Self> {
        let given = side.given(stored, &Birth::default());
        Self::of_side(stored, side, &given)
    }

    fn joined(self, other: Self) -> Self {
        let span = [self.span[0].min(other.span[0]), self.span[1].max(other.span[1])];
        Self { span, name: xxh3_64(&payload::encode(&(self.name, other.name))) }
    }
}

impl Progress {
    pub(super) fn add_replays(&mut self, more: impl IntoIterator<Item = Replay>) {
        let replays = &mut self.setbacks.replays;
        replays.extend(more);
        replays.sort_unstable();
        replays.dedup();
        while replays.len() > REPLAYS_MAX {
            let lowest = replays.remove(0);
            replays[0] = lowest.joined(replays[0]);
        }
    }

    /// Whether this side may have finished only an earlier turn of the entry than the other's.
    pub(super) fn lacks_replay_of(&self, other: &Self, id: Id) -> bool {
        let covers = |it: &&Replay| (it.span[0]..=it.span[1]).contains(&id);
        other.setbacks.replays.iter().filter(covers).any(|it| !self.setbacks.replays.contains(it))
    }
}

/// Notes what a group that is about to be removed has been given. One record stands for all of a stream's.
pub(super) fn note_removal(entry: &mut Entry, group: &[u8]) {
    let sides: Vec<Progress> = layout::read(entry.stored(), &Role::Progress.name(group));
    let given = sides.iter().map(|side| side.given(entry.stored(), &Birth::default()));
    let given = given.reduce(|all, it| all.with(&it));
    if let Some(new) = given.and_then(|given| Replay::new(entry, &given)) {
        let all = of_removals(entry.stored()).into_iter().fold(new, Replay::joined);
        layout::write(entry, &Role::Replay.prefix(), &all);
    }
}

/// What a new group may give again.
pub(super) fn of_removals(stored: &mut dyn Key) -> Vec<Replay> {
    layout::read(stored, &Role::Replay.prefix())
}
