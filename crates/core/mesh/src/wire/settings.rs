//! What cells say about the cluster's settings.

use std::collections::BTreeSet;

use cellmesh_crdt::CellId;
use cellmesh_map::{Revision, Settings};
use cellmesh_replica::Signature;
use serde::{Deserialize, Serialize};

/// A whole table, with the signature of a core cell that had it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signed {
    pub settings: Settings,
    pub signature: Signature,
}

/// Tells tables apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub revision: Revision,
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender can show this table. Until it says so, it has none.
    Have(Summary),
    Show(Signed),
    /// A field cell has these core cells' signatures on the table with this digest.
    Signers(u64, BTreeSet<CellId>),
    /// One more core cell's signature on the table with this digest.
    Second(u64, Signature),
    /// The signature on the table with this digest, which is the receiver's own with these entries joined in.
    News(u64, Signed),
    /// That has led to another table, so the sender needs it whole.
    Resend,
}
