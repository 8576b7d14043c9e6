//! What a cell may ask of the map for itself. A field cell can be stolen, so this is all that it can put on a link.
//!
//! A petition names no cell, and holds no other change, so it cannot speak for another or nest without end.

use cellmesh_crdt::{CellId, HASH_SLOTS, Position, Tier};
use cellmesh_map::{CellSpec, Change, Claim, Map, Stretch};
use itertools::Itertools;

use crate::Proof;
pub(crate) use crate::wire::parts::Petition;

/// Room for a cell's zone, address and a few hundred neighbours. Every cell keeps a copy.
const SPEC_BYTES_MAX: usize = 8 << 10;

impl Petition {
    /// The change for the cell with this certificate, cut down to what concerns that cell, unless it is far too long.
    ///
    /// A cell joins with no holds unless it has a permit for them.
    pub fn into_change(self, name: CellId, tier: Tier, proof: &Proof, map: Option<&Map>) -> Option<Change> {
        let is_granted = |stretch: Stretch| {
            map.and_then(|map| map.cell(&name))
                .is_some_and(|cell| cell.is_core() || cell.granted.overlaps(&stretch.span()))
        };
        let own = |mut claims: Vec<Claim>| {
            claims.retain(|claim| is_granted(claim.stretch));
            claims.truncate(map.map_or(0, |map| map.ranges().len()));
            claims
        };
        Some(match self {
            Self::Announce { spec, disk, replaces, permit } => {
                let mut spec = CellSpec { name: name.clone(), tier, ..spec };
                if !proof.permits(&spec, &permit) {
                    spec.holds.clear();
                }
                if postcard::to_stdvec(&spec).ok()?.len() > SPEC_BYTES_MAX + spec.holds.len() * size_of::<Stretch>() * 2
                {
                    return None;
                }
                Change::Announce { spec, disk, replaces }
            }
            Self::Activate(claims) => Change::Activate(name.clone(), own(claims)),
            Self::Rejoin(claims) => Change::Rejoin(name.clone(), own(claims)),
            Self::Remove(claims) => Change::Remove(name.clone(), own(claims)),
            Self::Relist(claims) => Change::Relist(name.clone(), own(claims)),
            Self::Restored(claims) => Change::Restored(name.clone(), own(claims)),
            Self::Pin(hash_slots) => {
                let is_held =
                    |slot: &u16| *slot < HASH_SLOTS && is_granted(Position::of_hash_slots(*slot..=*slot).into());
                Change::Pin(hash_slots.into_iter().unique().filter(is_held).collect())
            }
        })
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
            Change::Restored(_, claims) => Self::Restored(claims),
            Change::Pin(hash_slots) => Self::Pin(hash_slots),
            _ => return None,
        })
    }
}
