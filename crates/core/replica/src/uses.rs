//! What a change wants the disk for. That says how far into the [reserve](crate::reserve) it may go, and into a field cell's
//! [own room](crate::own_room).

use cellmesh_crdt::{Frame, Part, Unit};

use crate::Replica;

/// Whether a part of this unit holds what a removal or a deadline leaves behind, and no value.
pub type IsTrace = fn(&Unit, &Part) -> bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    /// A frame that only adds or replaces.
    Merging,
    /// One that also removes. A replica that lags gets its removals in no other way.
    Trading,
    /// A write or a merge that has been let in, and needs the room for all its copies.
    Saving,
    /// A frame that adds nothing but [traces](IsTrace).
    Tracing,
    /// Deletions, and the cell's own notes and upkeep, without which nothing expires.
    Freeing,
}

impl Use {
    /// How many hundredths of the reserve it must leave.
    pub fn percent_left(self) -> u64 {
        match self {
            Self::Merging => 60,
            Self::Trading => 40,
            Self::Saving | Self::Tracing | Self::Freeing => 25,
        }
    }

    pub fn adds_values(self) -> bool {
        !matches!(self, Self::Tracing | Self::Freeing)
    }
}

impl Replica {
    pub(crate) fn use_of(&self, frame: &Frame) -> Use {
        let units = frame.keys.iter().flat_map(|key| &key.units);
        let mut parts = units.flat_map(|unit| unit.parts.iter().map(move |part| (unit, part)));
        // A part is listed with all its versions, also those that the receiver has.
        let is_new = |(_, part): &(&Unit, &Part)| part.versions.iter().any(|version| !frame.base.has(version.dot));
        let mut new = parts.clone().filter(is_new).peekable();
        if new.peek().is_none() {
            Use::Freeing
        } else if new.all(|(unit, part)| (self.config.is_trace)(unit, part)) {
            Use::Tracing
        } else if !frame.removals.forgotten.is_empty()
            || frame.keys.iter().any(|key| key.whole && key.units.is_empty())
            || parts.any(|(_, part)| part.versions.is_empty())
        {
            Use::Trading
        } else {
            Use::Merging
        }
    }
}
