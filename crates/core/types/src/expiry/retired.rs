//! Notes of deleted deadlines that had replaced or met another.
//!
//! A dark cell may have written under the other one. Without a note, that write would end at the time it was made
//! under, although a longer life had overruled it.
//!
//! While a cell is dark no note can go, and a rate limit may start its key anew every second. So the notes lie in
//! *tiers* of growing size, one part each, and adding one seldom rewrites the older ones.

use cellmesh_crdt::{Dot, Key, Part, Unit, probe};
use serde::{Deserialize, Serialize};

use super::EXPIRY_UNIT;
use super::stored::Dots;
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
        let versions = key.unit(EXPIRY_UNIT).map_or(&[][..], |unit| unit.versions(&tier_name(0)));
        versions.iter().filter_map(payload::decode::<Vec<Self>>).flatten().partition(|note| note.at_ms.is_none())
    }

    pub(super) fn replace_recent(key: &mut dyn Key, notes: Vec<Self>) {
        key.remove(EXPIRY_UNIT, &tier_name(0));
        if !notes.is_empty() {
            Self::add(key, notes);
        }
    }

    pub(super) fn replaced(&self, deadline: Dot) -> bool {
        !self.deadlines.contains(&deadline)
            && self.seen.iter().any(|last| last.actor == deadline.actor && last.sequence >= deadline.sequence)
    }
}
