//! Notes of deleted deadlines that had replaced or met another.
//!
//! A dark cell may have written under the other one. Without a note, that write would end at the time it was made
//! under, although a longer life had overruled it.
//!
//! While a cell is dark no note can go, and a rate limit may start its key anew every second. So the notes lie in
//! *tiers* of growing size, one part each, and adding one seldom rewrites the older ones.

use cellmesh_crdt::{Dot, Key, Part, Unit, Vector, probe};
use serde::{Deserialize, Serialize};

use super::life::Life;
use super::record::{Dots, NEVER, distinct};
use super::{EXPIRY_UNIT, has_passed};
use crate::payload;

/// The most notes in the first tier.
const FIRST_TIER_NOTES: usize = 8;
/// How many times as many each tier holds as the one before.
const TIER_GROWTH: usize = 4;

/// The first tier's part is named by a zero, and each other by a zero and its number. Other parts' names are longer.
pub(super) fn holds_notes(part: &Part) -> bool {
    matches!(part.name.len(), 1 | 2)
}

fn tier_name(tier: u8) -> Vec<u8> {
    if tier == 0 { vec![0] } else { vec![0, tier] }
}

/// The deadlines that one deletion removed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Retired {
    /// The latest time of these deadlines and of all that they replaced. No cell writes under any of them after that.
    pub(super) needed_until_ms: u64,
    /// The end of the longest life, or `None` for `PERSIST`.
    pub(super) at_ms: Option<u64>,
    pub(super) roots: Dots,
    pub(super) deadlines: Dots,
    /// The highest dot of each actor that their setters saw.
    pub(super) seen: Dots,
}

impl Retired {
    /// The note that a cell leaves when it deletes these lives. The first and only one of a line needs none.
    pub(super) fn of(lives: &[&Life], last_write: impl FnOnce() -> Dot) -> Option<Self> {
        if lives.len() <= 1 && lives.iter().all(|life| *life.record.roots == [life.record.dot]) {
            return None;
        }
        let seen = || lives.iter().flat_map(|life| life.all_seen());
        // A deadline of this very transaction came after all of the actor's others.
        let own = seen().any(|dot| dot.is_pending()).then(last_write);
        Some(Self {
            needed_until_ms: lives.iter().map(|life| life.latest_ms).max()?,
            at_ms: lives.iter().map(|life| life.record.end_ms).max().filter(|end_ms| *end_ms != NEVER),
            roots: distinct(lives.iter().flat_map(|life| &life.record.roots)),
            deadlines: distinct(lives.iter().map(|life| &life.record.dot)),
            seen: Vector::from(Vec::from_iter(seen().filter(|dot| !dot.is_pending()).chain(own))).dots().collect(),
        })
    }

    pub(super) fn read_all(expiry: &Unit) -> impl Iterator<Item = Self> {
        let versions = expiry.parts.iter().filter(|part| holds_notes(part)).flat_map(|part| &part.versions);
        versions.filter_map(payload::decode::<Vec<Self>>).flatten()
    }

    /// Puts notes in the first tier that has room for them and for all in the tiers before it.
    pub(super) fn add(key: &mut dyn Key, mut notes: Vec<Self>) {
        let mut room = FIRST_TIER_NOTES;
        for name in (0..).map(tier_name) {
            let versions = key.unit(EXPIRY_UNIT).map_or(&[][..], |unit| unit.versions(&name));
            notes.extend(versions.iter().filter_map(payload::decode::<Vec<Self>>).flatten());
            notes.sort_unstable();
            notes.dedup();
            if notes.len() <= room {
                return key.put(EXPIRY_UNIT, &name, 0, payload::encode(&notes));
            }
            probe!("notes of deleted deadlines move to a larger tier");
            key.remove(EXPIRY_UNIT, &name);
            room *= TIER_GROWTH;
        }
    }

    /// The recent notes of endless lives, such as `SET` leaves, and the others in their tier. The next deadline goes on
    /// with the lines of the former, and so says all that they did.
    pub(super) fn recent(key: &mut dyn Key) -> (Vec<Self>, Vec<Self>) {
        let clock_ms = key.clock_ms();
        let versions = key.unit(EXPIRY_UNIT).map_or(&[][..], |unit| unit.versions(&tier_name(0)));
        // A keeper may or may not have removed one whose time has passed.
        let goes_on = |note: &Self| note.at_ms.is_none() && !has_passed(note.needed_until_ms, clock_ms);
        versions.iter().filter_map(payload::decode::<Vec<Self>>).flatten().partition(goes_on)
    }

    pub(super) fn replace_recent(key: &mut dyn Key, notes: Vec<Self>) {
        key.remove(EXPIRY_UNIT, &tier_name(0));
        if !notes.is_empty() {
            Self::add(key, notes);
        }
    }

    /// Whether they took the place of a deadline of this line.
    pub(super) fn replaced(&self, deadline: Dot, roots: &Dots) -> bool {
        roots.iter().any(|root| self.roots.contains(root))
            && !self.deadlines.contains(&deadline)
            && self.seen.iter().any(|last| last.actor == deadline.actor && last.sequence >= deadline.sequence)
    }
}
