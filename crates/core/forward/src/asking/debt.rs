//! What a range's server is not known to have of all that was [shown](super::floors).
//!
//! No request goes by it. It only says whether connections may run the range themselves, and what a check has to look for.

use std::collections::BTreeSet;

use cellmesh_crdt::Knowledge;
use cellmesh_map::Stretch;

use super::peers::PeerIndex;

#[derive(Clone, Debug, Default)]
pub(super) struct Debt {
    pub owed: Knowledge,
    /// Every replica that has answered for the range.
    pub sources: BTreeSet<PeerIndex>,
    /// Answered writes that no cell in reach has. They are owed again when one of `absent` is back.
    dormant: Knowledge,
    absent: BTreeSet<PeerIndex>,
}

impl Debt {
    #[inline]
    pub fn is_paid(&self) -> bool {
        self.owed.is_empty()
    }

    /// The debt of a part of the range.
    pub fn within(&self, stretch: Stretch) -> Self {
        let (owed, dormant) = (self.owed.within(&stretch.span()), self.dormant.within(&stretch.span()));
        Self { owed, dormant, sources: self.sources.clone(), absent: self.absent.clone() }
    }

    /// Adds the debt of the next range.
    pub fn absorb(&mut self, next: Self) {
        self.owed.join(&next.owed);
        self.dormant.join(&next.dormant);
        self.sources.extend(next.sources);
        self.absent.extend(next.absent);
    }

    /// Keeps these lost writes until one of these peers is back.
    pub fn put_to_sleep(&mut self, writes: &Knowledge, absent: Vec<PeerIndex>) {
        if !absent.is_empty() {
            self.dormant.join(writes);
            self.absent.extend(absent);
        }
    }

    /// The writes that are to be owed again now that this peer is back, if it may have any.
    pub fn wake(&mut self, peer: PeerIndex) -> Option<Knowledge> {
        self.absent.take(&peer)?;
        self.absent.clear();
        Some(std::mem::take(&mut self.dormant))
    }
}
