//! What cells say about the purses of stock keys.

use cellmesh_crdt::{Blob, CellId, Dot};
use cellmesh_map::Claim;
use cellmesh_types::stock::Holder;
use serde::{Deserialize, Serialize};

use crate::wire::parts::Bundle;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// What do you know of these ranges? You have a map of at least these versions.
    Ask(Vec<Claim>),
    /// The answer.
    Known(Bundle<Claim>),
    /// Say what you could spare, and pass this on.
    Seek(Errand),
    /// Hand over what you offered, and pass this back.
    Bring(Errand),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Errand {
    pub id: u64,
    pub key: Blob,
    pub recipient: Holder,
    pub wanted: u64,
    /// Each cell that it has come to, in order, with that cell's offer. The first is the one that is short.
    pub way: Vec<(CellId, u64)>,
    /// The writes that have handed stock over.
    pub grants: Vec<Dot>,
}
