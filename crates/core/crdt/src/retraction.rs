//! Reads the entries with which releases 0.5.0 and 0.5.1 took back a forged claim to an actor's writes. None is made now.
//!
//! A *retraction* is one more entry of a vector. It says that a vector without it is not to be believed about one actor
//! beyond a floor. A cell gains it only with the writes above that floor, so where two vectors meet, the one that lacks it
//! is lowered first. Its own id is random.

use std::collections::HashMap;

use crate::{Actor, Dot, Knowledge, Vector};

/// The top two bits of a retraction's sequence number. No actor makes so many writes.
const TAG: u64 = 1;
const TAG_SHIFT: u32 = 62;
/// The lowest bits of that number are the floor.
const FLOOR_BITS: u32 = 42;
/// The actor is named by its random bits. This many are the lowest of the entry's id, and the rest lie above the floor.
const LOW_NAME_BITS: u32 = 24;
const NAME_BITS: u32 = LOW_NAME_BITS + TAG_SHIFT - FLOOR_BITS;

fn lowest(bits: u32, of: u64) -> u64 {
    of & ((1 << bits) - 1)
}

impl Dot {
    /// Whether this entry is a retraction.
    pub fn is_retraction(self) -> bool {
        self.retracted().is_some()
    }

    /// Whether it retracts claims to this actor's writes.
    pub fn retracts(self, actor: Actor) -> bool {
        self.retracted().is_some_and(|(name, _)| name == lowest(NAME_BITS, actor.0))
    }

    /// The actor's name and the floor, if this is a retraction.
    fn retracted(self) -> Option<(u64, u64)> {
        let name =
            (lowest(TAG_SHIFT, self.sequence) >> FLOOR_BITS) << LOW_NAME_BITS | lowest(LOW_NAME_BITS, self.actor.0);
        let is_retraction = self.sequence >> TAG_SHIFT == TAG && self.actor != Actor::ROUND;
        is_retraction.then_some((name, lowest(FLOOR_BITS, self.sequence)))
    }
}

impl Vector {
    fn retractions_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (u64, u64)> + 'a {
        self.beyond(other).filter(|dot| dot.is_retraction() && other.get(dot.actor) == 0).filter_map(Dot::retracted)
    }

    /// Whether this has a retraction that the other lacks.
    pub fn retracts_from(&self, other: &Self) -> bool {
        self.retractions_beyond(other).next().is_some()
    }

    /// What is left of this beside the other's retractions.
    #[must_use]
    pub fn believed_by(&self, other: &Self) -> Self {
        if !other.retracts_from(self) {
            return self.clone();
        }
        let mut floors = HashMap::new();
        for (name, floor) in other.retractions_beyond(self) {
            floors.entry(name).and_modify(|least| *least = floor.min(*least)).or_insert(floor);
        }
        self.changed(self.dots().filter(|dot| dot.actor != Actor::ROUND && dot.retracted().is_none()).filter_map(
            |dot| {
                let floor = *floors.get(&lowest(NAME_BITS, dot.actor.0))?;
                Some(Dot { sequence: floor.min(dot.sequence), ..dot })
            },
        ))
    }
}

impl Knowledge {
    /// What is left of this beside the other's retractions, place by place.
    #[must_use]
    pub fn believed_by(&self, other: &Self) -> Self {
        let mut believed = self.clone();
        for (span, mine, theirs) in self.gains(other).filter(|(_, mine, theirs)| theirs.retracts_from(mine)) {
            believed.set(span, mine.believed_by(theirs));
        }
        believed
    }
}
