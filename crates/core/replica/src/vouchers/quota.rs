//! Bounds the knowledge that a field cell can make another cell keep.
//!
//! A thief can make up runs of its own cell, or cut a range into stretches, and no such entry is ever collected. An honest
//! cell's frames can have the same form. So beyond a quota they are only put off, until an operator raises that.
//! See `journal/bugs/guards-8-floods-on-two-lanes.md`.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Dot, RING, Vector, probe};

use super::{Claim, Vouchers};
use crate::Replica;

pub(super) const KNOWLEDGE_ENTRIES: u64 = 1 << 17;
/// A run counts as one entry, and each further write of it at which some stretch ends as so many fifths of one. Every key that
/// is read ahead of a backlog can add such a write, and the default must be above all that clients can read so.
const FURTHER_END_FIFTHS: u64 = 3;
/// A cell may pass on this many times as much of another's. So a thief that has used up its quota stops no neighbour.
pub(super) const CARRIED_FACTOR: u64 = 8;
/// The knowledge is weighed again once a link has brought this part of its quota.
pub(super) const WEIGHINGS_PER_QUOTA: u64 = 8;

/// The [name bits](cellmesh_crdt::Actor::name_bits) of the cell that an entry counts against. Those of early releases prove none.
type Account = Option<u32>;

/// A cell's quota, if an operator has set one.
type QuotaOf = Box<dyn Fn(&CellId) -> Option<u64> + Send + Sync>;

#[derive(Default)]
pub(super) struct Quotas {
    of_cell: Option<QuotaOf>,
    /// Counts the changes to that.
    edition: u64,
    exceeded_by: BTreeSet<CellId>,
}

/// What one link knows of the accounts.
#[derive(Default)]
pub(super) struct Scales {
    /// That of the quotas at the last weighing.
    edition: Option<u64>,
    quota: u64,
    /// Each account's entries. One that many stretches have counts once, since this cell's own clients can cut those.
    weights: BTreeMap<Account, u64>,
    heaviest: u64,
    unweighed_entries: u64,
}

impl Scales {
    /// Whether a field cell's frame keeps every account that it adds to within the quota.
    pub fn allow(&mut self, from: &CellId, Claim { span, base, upto }: Claim, replica: &Replica) -> bool {
        let (vouchers, entries) = (&replica.vouchers, upto.beyond(base).count() as u64);
        self.unweighed_entries += entries;
        let edition = vouchers.quotas.read().edition;
        if self.edition.replace(edition) != Some(edition) || self.unweighed_entries > self.quota / WEIGHINGS_PER_QUOTA {
            self.weigh(from, replica);
        }
        if self.heaviest + entries <= self.quota {
            return true;
        }
        let (known, mut weights) = (replica.latest(span).0.least(span), self.weights.clone());
        let fits = upto.beyond(&known).all(|dot| {
            let account = vouchers.account_of(dot);
            let factor = if account.is_some() && dot.actor.is_of(from) { 1 } else { CARRIED_FACTOR };
            *weights.entry(account).and_modify(|weight| *weight += 1).or_insert(1) <= self.quota.saturating_mul(factor)
        });
        if !fits {
            replica.note_put_off(from);
        }
        fits
    }

    fn weigh(&mut self, from: &CellId, replica: &Replica) {
        let (known, mut before) = (replica.latest(&RING).0, &Vector::default());
        let (mut ends, mut last_actor) = (BTreeSet::new(), None);
        for (_, vector) in known.iter() {
            ends.extend(vector.differences(before).map(|(actor, sequence, _)| (actor, sequence)));
            before = vector;
        }
        self.weights.clear();
        for (actor, sequence) in ends.into_iter().filter(|(_, sequence)| *sequence > 0) {
            let fifths = if last_actor.replace(actor) == Some(actor) { FURTHER_END_FIFTHS } else { 5 };
            *self.weights.entry(replica.vouchers.account_of(Dot { actor, sequence })).or_default() += fifths;
        }
        self.weights.values_mut().for_each(|fifths| *fifths /= 5);
        (self.quota, self.unweighed_entries) = (replica.knowledge_quota(from).unwrap_or(KNOWLEDGE_ENTRIES), 0);
        self.heaviest = self.weights.values().copied().max().unwrap_or(0);
    }
}

impl Vouchers {
    fn account_of(&self, dot: Dot) -> Account {
        (!dot.is_retraction() && !self.may_be_early(dot.actor)).then(|| dot.actor.name_bits())
    }
}

impl Replica {
    /// Says how many entries of knowledge each field cell may add from now on.
    pub fn set_knowledge_quotas(&self, of_cell: QuotaOf) {
        let mut quotas = self.vouchers.quotas.write();
        *quotas = Quotas { of_cell: Some(of_cell), edition: quotas.edition + 1, exceeded_by: BTreeSet::new() };
    }

    /// The quota that an operator has set for a cell.
    pub(super) fn knowledge_quota(&self, cell: &CellId) -> Option<u64> {
        self.vouchers.quotas.read().of_cell.as_ref().and_then(|of_cell| of_cell(cell))
    }

    pub(super) fn note_put_off(&self, cell: &CellId) {
        probe!("a frame beyond its cell's quota of knowledge is put off");
        self.vouchers.quotas.write().exceeded_by.insert(cell.clone());
    }

    /// Whether a frame of this cell has been put off since the quotas were set.
    pub fn has_put_off(&self, cell: &CellId) -> bool {
        self.vouchers.quotas.read().exceeded_by.contains(cell)
    }
}
