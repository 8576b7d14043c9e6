//! Carbons: a commit's writes, as the log has them, which a second home saves without merging them.
//!
//! That puts them on a second disk for the price of copying bytes. Sync brings them as usual, and the carbon is then thrown
//! away. Only if it does not are they made into the frames that their writer would have sent.

mod keeping;
mod tracing;

use cellmesh_crdt::{Actor, Blob, Dot, Knowledge, Vector};
pub(crate) use keeping::KeptCarbons;
pub use keeping::Writer;
use serde::{Deserialize, Serialize};
pub(crate) use tracing::Tap;
pub use tracing::{Sheet, Tracer};

use crate::log::entry::WrittenRange;
use crate::store::put;

/// The writes of one or more commits to the ranges of one home.
///
/// Knowledge may be long and changes seldom, so a carbon leaves out what an earlier one of its *series* has said.
#[derive(Debug, Serialize, Deserialize)]
pub struct Carbon {
    actor: Actor,
    series: u64,
    /// Its place in the series, from 0.
    number: u64,
    pages: Vec<Page>,
}

/// Writes that followed each other in one range, with no other change between them.
#[derive(Debug, Serialize, Deserialize)]
struct Page {
    range: WrittenRange,
    /// What the writer knew there, unless that is as on the range's last page. Its own entry may be older than `before`.
    basis: Option<Knowledge>,
    /// The sequence numbers of its last write there before these, or 0, and of the last of these.
    before: u64,
    last: u64,
    /// Whether its writer may show them once it is kept. If not, it is there only for later pages to build on.
    counts: bool,
    entries: Blob,
}

impl Carbon {
    /// An empty one.
    pub fn new(actor: Actor, series: u64, number: u64) -> Self {
        Self { actor, series, number, pages: Vec::new() }
    }

    /// Adds a sheet that has a basis, and says that too if the series has yet to.
    pub fn add(&mut self, sheet: &Sheet, is_basis_new: bool, counts: bool) {
        let basis = sheet.basis.as_deref().expect("a sheet with no basis goes by sync alone");
        assert_eq!(sheet.last.actor, self.actor, "a series has one actor");
        let (range, before, last, entries) = (sheet.range, sheet.before, sheet.last.sequence, sheet.entries[..].into());
        self.pages.push(Page { range, basis: is_basis_new.then(|| basis.clone()), before, last, counts, entries });
    }

    /// What [`Replica::keep_carbon`](crate::Replica::keep_carbon) takes.
    pub fn encode(&self) -> Blob {
        let mut bytes = Vec::with_capacity(self.pages.iter().map(|page| page.entries.len() + 256).sum());
        put(&mut bytes, self);
        bytes.into()
    }
}

fn only(actor: Actor, sequence: u64) -> Vector {
    Vector::from_iter((sequence > 0).then_some(Dot { actor, sequence }))
}
