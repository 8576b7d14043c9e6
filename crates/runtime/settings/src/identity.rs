//! What a certificate says about its cell, and how that is written in it.

use cellmesh_crdt::{CellId, Tier};

use crate::CellEntry;

/// The host name in every cell's certificate. TLS checks this name; the cell is then told by its [`Identity`], so
/// a cell can change its address without a new certificate.
pub const SERVER_NAME: &str = "cell.cellmesh.invalid";

/// A cell's name and tier, as the cluster's authority signed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The cell's name.
    pub name: CellId,
    /// The cell's tier.
    pub tier: Tier,
}

impl From<&CellEntry> for Identity {
    fn from(entry: &CellEntry) -> Self {
        Self { name: entry.name.clone(), tier: entry.tier }
    }
}

impl Identity {
    /// The form that the certificate carries as a subject alternative name, such as `cellmesh://core/depot-1`.
    pub fn to_uri(&self) -> String {
        format!("cellmesh://{}/{}", self.tier, self.name)
    }

    /// The inverse of [`Identity::to_uri`].
    pub fn from_uri(uri: &str) -> Option<Self> {
        let (tier, name) = uri.strip_prefix("cellmesh://")?.split_once('/')?;
        let tier = [Tier::Core, Tier::Field].into_iter().find(|known| known.to_string() == tier)?;
        Some(Self { name: CellId::from(name), tier })
    }
}
