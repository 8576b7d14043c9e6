//! The stored form of a stock key, and the moves between its purses.
//!
//! Each purse is a number, at a place that names it. A plain part says that the key exists. Another for each cell
//! whose share was reclaimed says how often and under which map, so reclaiming moves nothing, and two cells may do it at once.

use cellmesh_crdt::{Blob, CellId, Closing, Key, Unit, Version};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Holder, Need, Site, Standing, UNIT};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::number::{self, Amount, Item};
use crate::payload;
use crate::value::ASSIGNMENT;

/// The first byte of the places of homes' purses.
const HOMES: &[u8] = &[0];
/// The first byte of the name of a part that counts reclaims. The cell's name follows.
const RECLAIMS: &[u8] = &[1];

const SHORT: Failure = Failure::new("SHORT this cell's share is too small, and no cell in reach gave it enough");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Purse {
    holder: Holder,
    /// How often the holder's share had been reclaimed before.
    reclaims: u64,
}

type Balances<T> = Vec<(T, i128)>;

/// A stock key's unit, with what reading it takes.
#[derive(Clone, Copy)]
struct Ledger<'a> {
    unit: &'a Unit,
    closings: &'a [Closing],
}

impl<'a> Ledger<'a> {
    fn purse_of(self, holder: &Holder) -> Purse {
        let reclaims = match holder {
            Holder::Home(..) => None,
            Holder::Field(cell) => self.unit.versions(&reclaims_part(cell)).iter().filter_map(payload::decode).max(),
        };
        Purse { holder: holder.clone(), reclaims: reclaims.unwrap_or(0) }
    }

    fn reclaimed_at(self, cell: &CellId) -> u64 {
        let records = self.unit.versions(&reclaims_part(cell)).iter().filter_map(payload::decode::<(u64, u64)>);
        records.map(|(_, map_version)| map_version).max().unwrap_or(0)
    }

    /// The lost homes for whose sake the purse is held back.
    fn lost_takers(self, purse: &Purse, site: &dyn Site, name: &[u8]) -> Vec<CellId> {
        let takers = || site.lost_takers(name, &purse.holder, &|cell| self.reclaimed_at(cell));
        self.is_of_core(purse).then(takers).unwrap_or_default()
    }

    fn balance(self, place: &[u8]) -> i128 {
        number::sum(self.unit, place, self.closings).and_then(|sum| sum.to_i128()).unwrap_or(0)
    }

    fn places(self, prefix: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        Item::all(number::parts_under(&self.unit.parts, prefix)).map(|item| item.place).dedup()
    }

    /// Every purse that is not empty.
    fn purses(self) -> impl Iterator<Item = (Purse, i128)> {
        let purses = self.places(b"").filter_map(move |at| Some((postcard::from_bytes(at).ok()?, self.balance(at))));
        purses.filter(|(_, balance)| *balance != 0)
    }

    fn is_reclaimed(self, purse: &Purse) -> bool {
        purse.reclaims < self.purse_of(&purse.holder).reclaims
    }

    fn is_of_core(self, purse: &Purse) -> bool {
        matches!(purse.holder, Holder::Home(..)) || self.is_reclaimed(purse)
    }

    fn core_share(self) -> i128 {
        // Every take at a home replies with this, so it looks at the field cells' purses only if it must.
        match payload::parts_under(&self.unit.parts, RECLAIMS).is_empty() {
            true => self.places(HOMES).map(|place| self.balance(place)).sum(),
            false => self.purses().filter(|(purse, _)| self.is_of_core(purse)).map(|(_, balance)| balance).sum(),
        }
    }
}

fn reclaims_part(cell: &CellId) -> payload::Buffer {
    payload::join(&[RECLAIMS, cell.as_str().as_bytes()])
}

pub(crate) fn is_visible(unit: &Unit, closings: &[Closing]) -> bool {
    !unit.versions(ASSIGNMENT).is_empty() || Ledger { unit, closings }.purses().next().is_some()
}

/// The core's share, and each field cell's that is not zero.
pub(super) fn shares(unit: &Unit, closings: &[Closing]) -> (i128, Balances<CellId>) {
    let ledger = Ledger { unit, closings };
    let of_fields = ledger.purses().filter(|(purse, _)| !ledger.is_of_core(purse));
    (ledger.core_share(), of_fields.map(|(purse, balance)| (purse.holder.cell().clone(), balance)).sorted().collect())
}

/// Each purse that is below zero or that an old disk has put in doubt: its cell, the amount, and a write to it.
pub(crate) fn overdrafts<'a>(unit: &'a Unit, closings: &'a [Closing]) -> Vec<(String, String, &'a Version)> {
    let (ledger, mut found) = (Ledger { unit, closings }, Vec::new());
    for place in ledger.places(b"") {
        let Ok(Purse { holder, .. }) = postcard::from_bytes(place) else { continue };
        let (number, balance) = (number::Number::read(unit, place, closings), ledger.balance(place));
        let versions = number.counted().map(|(version, _)| version).filter(|_| balance < 0);
        let overdraft = versions.max_by_key(|version| version.dot.actor.is_of(holder.cell()));
        let amounts = overdraft.map(|version| (version, balance.to_string())).into_iter();
        let amounts = amounts.chain(number.doubted().map(|(version, worth)| (version, worth.to_string())));
        found.extend(amounts.map(|(version, amount)| (holder.cell().to_string(), amount, version)));
    }
    found
}

/// One cell's access to one stock key.
pub(super) struct Till<'t, 'e> {
    entry: &'t mut Entry<'e>,
    name: &'t [u8],
    site: &'t dyn Site,
    own: Purse,
    place: Blob,
}

impl<'t, 'e> Till<'t, 'e> {
    pub(super) fn open(entry: &'t mut Entry<'e>, name: &'t [u8], site: &'t dyn Site) -> Outcome<Self> {
        entry.expect(Kind::Stock)?;
        let holder = site.holder(name)?;
        let own = entry.read(UNIT, |unit, closings| Some(Ledger { unit, closings }.purse_of(&holder)));
        let own = own.unwrap_or(Purse { holder, reclaims: 0 });
        Ok(Self { entry, name, site, place: payload::encode(&own), own })
    }

    fn read<T: Default>(&mut self, read: impl FnOnce(Ledger, &Purse, &[u8]) -> T) -> T {
        let (own, place) = (&self.own, &self.place);
        self.entry.read(UNIT, |unit, closings| Some(read(Ledger { unit, closings }, own, place))).unwrap_or_default()
    }

    pub(super) fn exists(&mut self) -> bool {
        self.entry.exists()
    }

    pub(super) fn total(&mut self) -> i128 {
        self.read(|ledger, _, _| ledger.purses().map(|(_, balance)| balance).sum())
    }

    pub(super) fn share(&mut self) -> i128 {
        self.read(|ledger, own, place| match own.holder {
            Holder::Home(..) => ledger.core_share(),
            Holder::Field(_) => ledger.balance(place),
        })
    }

    /// What each purse that is held back holds, with the lost homes that may have taken from it.
    fn held_back(&mut self) -> Balances<Vec<CellId>> {
        let (site, name) = (self.site, self.name);
        self.read(|ledger, _, _| {
            let purses = ledger.purses().map(|(purse, balance)| (ledger.lost_takers(&purse, site, name), balance));
            purses.filter(|(takers, balance)| !takers.is_empty() && *balance > 0).collect()
        })
    }

    fn short(&mut self) -> Failure {
        let held_back = self.held_back();
        let Some(cell) = held_back.first().and_then(|(takers, _)| takers.first()) else { return SHORT };
        let amount: i128 = held_back.iter().map(|(_, balance)| balance).sum();
        format!(
            "SHORT {amount} are held back, because {cell} may have issued them before it was lost; see STOCK.RECLAIM"
        )
        .into()
    }

    /// The purses that this cell may take from, and the others. Neither has any that is empty or held back.
    fn divide(&mut self) -> (Balances<Purse>, Balances<Option<Holder>>) {
        let (site, name) = (self.site, self.name);
        self.read(|ledger, own, _| {
            let purses = ledger.purses().filter(|(purse, _)| ledger.lost_takers(purse, site, name).is_empty());
            purses.partition_map(|(purse, balance)| {
                let is_estate = ledger.is_of_core(&purse) && site.inherits(name, &purse.holder);
                match purse == *own || is_estate {
                    true => itertools::Either::Left((purse, balance)),
                    false => {
                        itertools::Either::Right(((!ledger.is_reclaimed(&purse)).then_some(purse.holder), balance))
                    }
                }
            })
        })
    }

    pub(super) fn standing(&mut self, need: Need) -> Standing {
        let unsigned = |amount: i128| u64::try_from(amount.max(0)).unwrap_or(u64::MAX);
        let ((own, others), share) = (self.divide(), self.share());
        let held: i128 = own.iter().map(|(_, balance)| balance).sum();
        let may_issue = self.site.check_memory(self.name).is_ok();
        let spendable = if may_issue { unsigned(held.min(share)) } else { 0 };
        let wanted = match need {
            Need::Amount(amount) => amount,
            Need::WholeShare if share == self.total() => unsigned(share),
            Need::WholeShare => 0,
        };
        let lacking = wanted.saturating_sub(spendable);
        Standing { spendable, lacking, others: others.into_iter().map(|(of, sum)| (of, unsigned(sum))).collect() }
    }

    fn change(&mut self, place: &[u8], amount: i128) {
        number::increment(self.entry, UNIT, place, &Amount::whole(amount));
    }

    pub(super) fn add(&mut self, amount: u64) {
        if self.read(|ledger, _, _| ledger.unit.versions(ASSIGNMENT).len()) == 0 {
            self.entry.put(UNIT, ASSIGNMENT, 0, Blob::default());
        }
        if amount > 0 {
            self.change(&self.place.clone(), amount.into());
        }
    }

    /// Returns the share that is left.
    pub(super) fn take(&mut self, amount: u64) -> Outcome<i128> {
        self.site.check_memory(self.name)?;
        let (amount, share) = (i128::from(amount), self.share());
        let is_field = matches!(self.own.holder, Holder::Field(_));
        if share < amount {
            return Err(self.short());
        }
        if !is_field && self.read(|ledger, _, place| ledger.balance(place)) < amount {
            let (purses, _) = self.divide();
            if purses.iter().map(|(_, balance)| balance).sum::<i128>() < amount {
                return Err(self.short());
            }
            for (estate, balance) in purses.into_iter().filter(|(purse, _)| *purse != self.own).collect_vec() {
                self.change(&payload::encode(&estate), -balance);
                self.change(&self.place.clone(), balance);
            }
        }
        if amount > 0 {
            self.change(&self.place.clone(), -amount);
        }
        Ok(share - amount)
    }

    pub(super) fn give(&mut self, recipient: &Holder, amount: u64) -> Outcome<()> {
        self.take(amount)?;
        if amount > 0 {
            let purse = self.read(|ledger, _, _| Some(ledger.purse_of(recipient)));
            self.change(&payload::encode(&purse.expect("it has just been taken from")), amount.into());
        }
        Ok(())
    }

    /// Makes a field cell's purse an estate, or ends the wait for a lost home. Returns how much that frees.
    pub(super) fn reclaim(&mut self, cell: &CellId, map_version: u64) -> i128 {
        let (balance, reclaims) = self.read(|ledger, _, _| {
            let purse = ledger.purse_of(&Holder::Field(cell.clone()));
            (ledger.balance(&payload::encode(&purse)), purse.reclaims)
        });
        let held_back = self.held_back().into_iter().filter(|(takers, _)| takers.contains(cell));
        let freed = held_back.fold(balance, |sum, (_, balance)| sum + balance);
        if freed != 0 {
            self.entry.put(UNIT, &reclaims_part(cell), 0, payload::encode(&(reclaims + 1, map_version)));
        }
        freed
    }

    /// Whether deleting the key would take only what this cell could issue itself.
    pub(super) fn has_everything(&mut self) -> Outcome<bool> {
        self.site.check_memory(self.name)?;
        Ok(self.held_back().is_empty() && self.divide().1.iter().all(|(_, balance)| *balance < 0))
    }
}
