//! What a cell may ask of the map for itself. A field cell can be stolen, so this is all that it can put on a link.
//!
//! A petition names no cell, and holds no other change, so it cannot speak for another or nest without end.

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{CellSpec, Change, Claim, DiskId, Version};
use serde::{Deserialize, Serialize};

use crate::Proof;

/// Each variant stands for the [`Change`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Petition {
    Announce { spec: CellSpec, disk: DiskId, replaces: Version, permit: Vec<u8> },
    Activate(Vec<Claim>),
    Rejoin(Vec<Claim>),
    Remove(Vec<Claim>),
    Relist(Vec<Claim>),
    Pin(Vec<u16>),
}

impl Petition {
    /// The change for the cell with this certificate. It joins with no holds unless it has a permit for them.
    pub fn into_change(self, name: CellId, tier: Tier, proof: &Proof) -> Change {
        match self {
            Self::Announce { spec, disk, replaces, permit } => {
                let mut spec = CellSpec { name, tier, ..spec };
                if !proof.permits(&spec, &permit) {
                    spec.holds.clear();
                }
                Change::Announce { spec, disk, replaces }
            }
            Self::Activate(claims) => Change::Activate(name, claims),
            Self::Rejoin(claims) => Change::Rejoin(name, claims),
            Self::Remove(claims) => Change::Remove(name, claims),
            Self::Relist(claims) => Change::Relist(name, claims),
            Self::Pin(hash_slots) => Change::Pin(hash_slots),
        }
    }

    /// The petition that stands for the change, if there is one.
    pub fn of(change: Change, proof: &Proof) -> Option<Self> {
        Some(match change {
            Change::Announce { spec, disk, replaces } => {
                Self::Announce { spec, disk, replaces, permit: proof.permit().into() }
            }
            Change::Activate(_, claims) => Self::Activate(claims),
            Change::Rejoin(_, claims) => Self::Rejoin(claims),
            Change::Remove(_, claims) => Self::Remove(claims),
            Change::Relist(_, claims) => Self::Relist(claims),
            Change::Pin(hash_slots) => Self::Pin(hash_slots),
            _ => return None,
        })
    }
}
