//! What a cell owes its clients in one range: all that they were shown and the range's server is not known to have.

use std::collections::BTreeSet;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Knowledge, Span};

use super::ledger::Loss;
use super::peers::PeerIndex;

#[derive(Clone, Debug, Default)]
pub(super) struct Debt {
    owed: Knowledge,
    /// Changes whenever a server has to be told anew. It is 0 while nothing is owed.
    edition: u64,
    /// Every replica that has answered for the range.
    pub sources: BTreeSet<PeerIndex>,
    /// Answered writes that no cell in reach has. They are owed again when one of `absent` is back.
    dormant: Knowledge,
    absent: BTreeSet<PeerIndex>,
}

impl Debt {
    pub fn owed(&self) -> &Knowledge {
        &self.owed
    }

    #[inline]
    pub fn edition(&self) -> u64 {
        self.edition
    }

    #[inline]
    pub fn is_paid(&self) -> bool {
        self.edition == 0
    }

    /// The debt of a part of the range.
    pub fn within(&self, span: &Span) -> Self {
        let (owed, dormant) = (self.owed.within(span), self.dormant.within(span));
        let mut part = Self { owed, dormant, sources: self.sources.clone(), absent: self.absent.clone(), ..*self };
        part.set_edition(self.edition);
        part
    }

    /// Adds the debt of the next range.
    pub fn absorb(&mut self, next: Self, edition: u64) {
        self.raise(&next.owed, edition);
        self.dormant.join(&next.dormant);
        self.sources.extend(next.sources);
        self.absent.extend(next.absent);
    }

    /// Owes this too.
    pub fn raise(&mut self, shown: &Knowledge, edition: u64) {
        if !planted::on(Bug::StaleSessionRead) {
            self.owed.join(shown);
            self.set_edition(edition);
        }
    }

    /// Owes no more what the server has. It need not be told, since it checks for itself.
    pub fn pay(&mut self, shown: &Knowledge) {
        if !self.is_paid() {
            self.owed = self.owed.beyond(shown);
            self.set_edition(self.edition);
        }
    }

    /// Owes no more what is lost, but for these writes when one of these peers is back.
    pub fn waive(&mut self, loss: &Loss, writes: &Knowledge, absent: Vec<PeerIndex>, edition: u64) {
        loss.cut(&mut self.owed);
        self.set_edition(edition);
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

    fn set_edition(&mut self, edition: u64) {
        self.edition = if self.owed.stretch_count() == 0 { 0 } else { edition };
    }
}
