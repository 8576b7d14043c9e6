//! Stock that cannot be issued twice: a counter that is divided into *purses*.
//!
//! Anyone may add to a purse, but only one cell takes from it, and never more than it sees there. All purses are
//! numbers of one unit, and a frame is never cut inside a unit. So whoever sees a withdrawal sees what paid for it, and
//! no purse is below zero at any replica.
//!
//! Each replica has a purse for each *term*, which ends when it leaves the range or loses a disk. The core's share is the
//! sum of many, so homes that are cut from each other never issue the same stock. The purses of former homes and the
//! reclaimed ones of field cells are *estates*, which one home at a time inherits. A purse that a cell may have taken
//! from unheard is *held back* until an operator reclaims it. A [`Site`] says who is who.

mod commands;
mod ledger;

use cellmesh_crdt::{CellId, Key};
use serde::{Deserialize, Serialize};

pub use self::commands::refusal_of_final;
pub(crate) use self::commands::{COMMANDS, OPERATORS_COMMANDS, check_deletion, check_final, protect};
use self::ledger::Till;
pub(crate) use self::ledger::{add_surety, holder_at, is_visible, overdrafts};
use crate::entry::Entry;
use crate::kind::Kind;

const UNIT: &[u8] = &[Kind::Stock.tag()];

/// The most that a key can begin with. Merging takes a total past 64 bits, and an import must be able to bring that back.
pub const OPENING_MAX: i128 = 1 << 96;

/// Who has a purse. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// A home, with the version of the map that listed it for the key.
    Home(CellId, u64),
    /// A field cell in its first term.
    Field(CellId),
    /// A field cell, with the version of the map that ended its previous term.
    Renewed(CellId, u64),
}

impl Holder {
    /// A field cell in this term. The first is 0.
    pub fn of_field(cell: CellId, term: u64) -> Self {
        if term == 0 { Self::Field(cell) } else { Self::Renewed(cell, term) }
    }

    /// Its name.
    pub fn cell(&self) -> &CellId {
        let (Self::Home(cell, _) | Self::Field(cell) | Self::Renewed(cell, _)) = self;
        cell
    }

    /// Whether it is a home.
    pub fn is_home(&self) -> bool {
        matches!(self, Self::Home(..))
    }

    fn term(&self) -> u64 {
        if let Self::Home(_, term) | Self::Renewed(_, term) = self { *term } else { 0 }
    }
}

/// What a map says of a cell whose share may be reclaimed.
#[derive(Clone, Copy, Debug)]
pub struct Gone {
    /// The map's version.
    pub map_version: u64,
    /// The field cell's present or next term. It is 0 if the map has ended none, though the cell has left.
    pub term: u64,
}

/// What stock needs to know of the cell that runs a command. An error is the text of a reply.
pub trait Site {
    /// This cell, as a replica of the key.
    fn holder(&self, key: &[u8]) -> Result<Holder, String>;

    /// Refuses while this cell may have forgotten what it took.
    fn check_memory(&self, key: &[u8]) -> Result<(), String>;

    /// Whether this cell, and no other, may take from the former holder's purse. `ended_by` is a version of the map by
    /// which a field cell's term had ended, if one is known.
    fn inherits(&self, key: &[u8], former: &Holder, ended_by: Option<u64>) -> bool;

    /// A field cell's present or next term.
    fn field_term(&self, _key: &[u8], _cell: &CellId) -> u64 {
        0
    }

    /// The lost homes whose withdrawals from that purse may be yet to arrive. `reclaimed_at` gives the version of the map
    /// under which a cell's share of the key was last reclaimed, or 0.
    fn lost_takers(&self, _key: &[u8], _former: &Holder, _reclaimed_at: &dyn Fn(&CellId) -> u64) -> Vec<CellId> {
        Vec::new()
    }

    /// Who gets what is given to the cell with this name.
    fn recipient(&self, key: &[u8], cell: &CellId) -> Result<Holder, String>;

    /// Refuses a cell that may still be issuing from all of its share.
    fn check_gone(&self, key: &[u8], cell: &CellId) -> Result<Gone, String>;
}

/// A cell that knows no map, and so has no part in any stock.
pub struct Nowhere;

impl Nowhere {
    fn refuse<T>() -> Result<T, String> {
        Err("NOTREADY this cell does not know its part in this stock yet".into())
    }
}

impl Site for Nowhere {
    fn holder(&self, _: &[u8]) -> Result<Holder, String> {
        Self::refuse()
    }

    fn check_memory(&self, _: &[u8]) -> Result<(), String> {
        Self::refuse()
    }

    fn inherits(&self, _: &[u8], _: &Holder, _: Option<u64>) -> bool {
        false
    }

    fn recipient(&self, _: &[u8], _: &CellId) -> Result<Holder, String> {
        Self::refuse()
    }

    fn check_gone(&self, _: &[u8], _: &CellId) -> Result<Gone, String> {
        Self::refuse()
    }
}

/// What a cell must have in its own purse for some commands on a key to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// This much.
    Amount(u64),
    /// All of the core's share, as `DEL` needs at a home.
    WholeShare,
}

/// A stock key as one cell sees it.
#[derive(Debug, Default)]
pub struct Standing {
    /// What this cell may issue now.
    pub spendable: u64,
    /// How much more it needs.
    pub lacking: u64,
    /// What each other purse holds, unless that is nothing or held back. A reclaimed one has no holder.
    pub others: Vec<(Option<Holder>, u64)>,
}

/// Reads a key for a cell that has this need. A key of another type lacks nothing, because no stock would help.
pub fn standing(key: &mut dyn Key, name: &[u8], site: &dyn Site, need: Need) -> Standing {
    Entry::with(key, |entry| Till::open(entry, name, site).map(|mut till| till.standing(need)).unwrap_or_default())
}

/// Moves as much as it can of an amount from this cell's purse to another's, and returns how much that was.
pub fn hand_over(key: &mut dyn Key, name: &[u8], site: &dyn Site, recipient: &Holder, amount: u64) -> u64 {
    Entry::with(key, |entry| {
        let mut till = Till::open(entry, name, site).ok()?;
        let amount = amount.min(till.standing(Need::Amount(0)).spendable);
        (amount > 0).then(|| till.give(recipient, amount).ok())?.map(|()| amount)
    })
    .unwrap_or(0)
}
