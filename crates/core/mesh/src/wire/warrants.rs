//! What cells say about whether a core cell is in service.

use cellmesh_map::Version;
use cellmesh_replica::Signature;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warrant {
    pub version: Version,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// For the receiver to keep.
    Give(Warrant),
    /// The sender knows the receiver as retired.
    Ask,
    Show(Vec<Warrant>),
}
