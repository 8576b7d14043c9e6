//! What a cell owes its clients in one range: all that they were shown and the range's server is not known to have.

use std::collections::BTreeSet;

use cellmesh_crdt::Knowledge;
use cellmesh_crdt::planted::{self, Bug};
use cellmesh_map::Stretch;

use super::exposure::Usage;
use super::ledger::Loss;
use super::peers::PeerIndex;
use super::place::Place;

#[derive(Clone, Debug, Default)]
pub(super) struct Debt {
    owed: Knowledge,
    /// What of that a request for a key has to wait for. Without it, that is all.
    usage: Option<Usage>,
    /// Whether the requests that are under way may need less than their server was told.
    pub is_narrowed: bool,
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

    /// Whether some keys need less than is owed.
    #[inline]
    pub fn has_usage(&self) -> bool {
        self.usage.is_some()
    }

    /// Whether the server has all that was seen at this place, although it lacks some of the debt.
    pub fn is_free_at(&self, place: Place) -> bool {
        self.usage.as_ref().is_some_and(|usage| usage.is_free_at(place))
    }

    /// The debt of a part of the range.
    pub fn within(&self, stretch: Stretch) -> Self {
        let (owed, dormant) = (self.owed.within(&stretch.span()), self.dormant.within(&stretch.span()));
        let (usage, sources) = (self.usage.as_ref().map(|usage| usage.within(stretch)), self.sources.clone());
        let mut part = Self { owed, usage, dormant, sources, absent: self.absent.clone(), ..*self };
        part.set_edition(self.edition);
        part
    }

    /// Adds the debt of the next range.
    pub fn absorb(&mut self, next: Self, edition: u64) {
        self.raise(&next.owed, next.usage, edition);
        self.dormant.join(&next.dormant);
        self.sources.extend(next.sources);
        self.absent.extend(next.absent);
    }

    /// Owes this too.
    pub fn raise(&mut self, shown: &Knowledge, usage: Option<Usage>, edition: u64) {
        if !planted::on(Bug::StaleSessionRead) {
            if self.usage.is_some() || usage.is_some() {
                let earlier = self.usage.take().unwrap_or_else(|| Usage::all_of(&self.owed));
                self.usage = earlier.join(usage.unwrap_or_else(|| Usage::all_of(shown)));
            }
            self.owed.join(shown);
            self.set_edition(edition);
        }
    }

    /// Owes no more what the server has. It need not be told, since it checks for itself.
    pub fn pay(&mut self, shown: &Knowledge) {
        if !self.is_paid() {
            self.owed = self.owed.beyond(shown);
            self.is_narrowed |= self.usage.as_mut().is_some_and(|usage| usage.pay(shown));
            self.set_edition(self.edition);
        }
    }

    /// Owes no more what is lost, but for these writes when one of these peers is back. Returns the only positions
    /// where it may have been seen, unless it may have been anywhere.
    pub fn waive(
        &mut self,
        loss: &Loss,
        writes: &Knowledge,
        absent: Vec<PeerIndex>,
        edition: u64,
    ) -> Option<BTreeSet<Place>> {
        loss.cut(&mut self.owed);
        let positions = self.usage.as_mut().and_then(|usage| usage.waive(loss));
        self.set_edition(edition);
        if !absent.is_empty() {
            self.dormant.join(writes);
            self.absent.extend(absent);
        }
        positions
    }

    /// The writes that are to be owed again now that this peer is back, if it may have any.
    pub fn wake(&mut self, peer: PeerIndex) -> Option<Knowledge> {
        self.absent.take(&peer)?;
        self.absent.clear();
        Some(std::mem::take(&mut self.dormant))
    }

    fn set_edition(&mut self, edition: u64) {
        self.edition = if self.owed.stretch_count() == 0 { 0 } else { edition };
        self.usage.take_if(|_| self.edition == 0);
    }
}
