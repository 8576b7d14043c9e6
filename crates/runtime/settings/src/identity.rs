//! What a certificate says about its cell, and how that is written in it.

use cellmesh_crdt::{CellId, Tier};

use rustls::pki_types::CertificateDer;

use crate::CellEntry;

const ISSUED_PREFIX: &str = "cellmesh-issued:";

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
    /// Orders the cell's certificates. It is 0 for the first, and the time in Unix seconds for one from `renew`.
    pub issued: u64,
}

impl From<&CellEntry> for Identity {
    fn from(entry: &CellEntry) -> Self {
        Self { name: entry.name.clone(), tier: entry.tier, issued: 0 }
    }
}

impl Identity {
    /// The subject alternative names that the certificate carries, such as `cellmesh://core/depot-1`.
    pub(crate) fn to_uris(&self) -> impl Iterator<Item = String> {
        let issued = (self.issued > 0).then(|| format!("{ISSUED_PREFIX}{}", self.issued));
        [format!("cellmesh://{}/{}", self.tier, self.name)].into_iter().chain(issued)
    }

    /// What a certificate says. It does not check who signed that.
    pub fn in_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let after = |prefix| certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(prefix));
        let (tier, name) = after("cellmesh://")?.split_once('/')?;
        let tier = [Tier::Core, Tier::Field].into_iter().find(|known| known.to_string() == tier)?;
        let issued = after(ISSUED_PREFIX).map_or(Some(0), |digits| digits.parse().ok())?;
        Some(Self { name: CellId::from(name), tier, issued })
    }
}
