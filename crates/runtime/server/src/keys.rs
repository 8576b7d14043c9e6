//! Signs with the key of the cell's certificate, and checks other cells' signatures against the cluster's authority.
//!
//! Every folder has both, so this works in the dark and with no map.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use cellmesh_crdt::{Blob, CellId, Tier};
use cellmesh_replica::{Keys, Signature};
use cellmesh_settings::{Credentials, Identity};
use parking_lot::RwLock;
use rustls::SignatureScheme;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, SignatureVerificationAlgorithm, TrustAnchor, UnixTime};
use rustls::sign::Signer;
use webpki::{EndEntityCert, KeyUsage};

/// Those of the keys that `provision` and `renew` have ever made.
const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::ECDSA_NISTP256_SHA256, SignatureScheme::ECDSA_NISTP384_SHA384];

/// Certificates hold at any date, so no clock is asked.
const ANY_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::ZERO);

/// A renewed key is used from the next start. The old one stays valid.
pub(crate) struct CellKeys {
    certificate: Blob,
    signer: Box<dyn Signer>,
    authority: TrustAnchor<'static>,
    authority_certificate: CertificateDer<'static>,
    algorithms: Vec<&'static dyn SignatureVerificationAlgorithm>,
    /// The certificates that were found genuine. Only the authority can add to their number.
    known: RwLock<HashMap<Blob, Identity>>,
}

impl CellKeys {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let (cell_pem, provider) = (credentials.cell_pem.expose().as_bytes(), cellmesh_net::crypto_provider());
        let key = provider.key_provider.load_private_key(PrivateKeyDer::from_pem_slice(cell_pem)?)?;
        let authority = CertificateDer::from_pem_slice(credentials.authority_pem.as_bytes())?;
        let of_schemes = provider.signature_verification_algorithms.mapping.iter();
        let of_schemes = of_schemes.filter(|(scheme, _)| SCHEMES.contains(scheme));
        Ok(Self {
            certificate: CertificateDer::from_pem_slice(cell_pem)?.as_ref().into(),
            signer: key.choose_scheme(&SCHEMES).context("the cell's key is not of a kind that provision makes")?,
            authority: webpki::anchor_from_trusted_cert(&authority)?.to_owned(),
            authority_certificate: authority,
            algorithms: of_schemes.flat_map(|(_, algorithms)| algorithms.iter().copied()).collect(),
            known: RwLock::default(),
        })
    }

    /// Whether the cluster's authority has signed these bytes.
    pub fn is_of_authority(&self, bytes: &[u8], signature: &[u8]) -> bool {
        EndEntityCert::try_from(&self.authority_certificate).is_ok_and(|it| self.has_signed(&it, bytes, signature))
    }

    fn has_signed(&self, certificate: &EndEntityCert, bytes: &[u8], signature: &[u8]) -> bool {
        self.algorithms.iter().any(|algorithm| certificate.verify_signature(*algorithm, bytes, signature).is_ok())
    }

    fn identity_in(&self, bytes: &Blob, certificate: &EndEntityCert) -> Option<Identity> {
        if let Some(identity) = self.known.read().get(bytes) {
            return Some(identity.clone());
        }
        let (authority, usage) = (std::slice::from_ref(&self.authority), KeyUsage::client_auth());
        certificate.verify_for_usage(&self.algorithms, authority, &[], ANY_TIME, usage, None, None).ok()?;
        let identity = Identity::in_certificate(&CertificateDer::from(&bytes[..]))?;
        self.known.write().insert(bytes.clone(), identity.clone());
        Some(identity)
    }
}

impl Keys for CellKeys {
    fn sign(&self, bytes: &[u8]) -> Signature {
        let bytes = self.signer.sign(bytes).expect("the system gives random bits");
        Signature { certificate: self.certificate.clone(), bytes: bytes.into() }
    }

    fn signer(&self, bytes: &[u8], signature: &Signature) -> Option<(CellId, Tier)> {
        let encoded = CertificateDer::from(&signature.certificate[..]);
        let certificate = EndEntityCert::try_from(&encoded).ok()?;
        let Identity { name, tier, .. } = self.identity_in(&signature.certificate, &certificate)?;
        self.has_signed(&certificate, bytes, &signature.bytes).then_some((name, tier))
    }

    fn issued(&self, signature: &Signature) -> u64 {
        Identity::in_certificate(&CertificateDer::from(&signature.certificate[..]))
            .map_or(0, |identity| identity.issued)
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_settings::{CellEntry, CellFolder, ClusterFile, provision, renew};

    use super::*;

    fn provisioned() -> tempfile::TempDir {
        let cell = |name: &str, tier, port: u16| CellEntry {
            peer: format!("127.0.0.1:{port}").parse().ok(),
            ..CellEntry::new(name.into(), tier, format!("127.0.0.1:{}", port + 1).parse().unwrap())
        };
        let cells = vec![cell("depot", Tier::Core, 1), cell("ship", Tier::Field, 3)];
        let out = tempfile::tempdir().unwrap();
        provision(&ClusterFile { cells, ..ClusterFile::default() }, out.path()).unwrap();
        out
    }

    fn keys(out: &tempfile::TempDir, cell: &str) -> CellKeys {
        CellKeys::new(&CellFolder::new(out.path().join(cell)).credentials().unwrap()).unwrap()
    }

    #[test]
    fn a_signature_names_its_cell_and_tier_also_after_the_key_is_renewed() {
        let out = provisioned();
        let old = keys(&out, "ship").sign(b"words");
        renew(&"ship".into(), out.path()).unwrap();
        let (depot, ship) = (keys(&out, "depot"), keys(&out, "ship"));
        for signature in [old, ship.sign(b"words")] {
            assert_eq!(depot.signer(b"words", &signature), Some(("ship".into(), Tier::Field)));
        }
        assert_eq!(ship.signer(b"words", &depot.sign(b"words")), Some(("depot".into(), Tier::Core)));
    }

    #[test]
    fn other_words_a_borrowed_certificate_and_another_clusters_key_name_no_cell() {
        let out = provisioned();
        let (depot, ship) = (keys(&out, "depot"), keys(&out, "ship"));
        let borrowed = Signature { certificate: depot.certificate.clone(), ..ship.sign(b"words") };
        let cut_short = Signature { certificate: ship.certificate[..100].into(), ..ship.sign(b"words") };
        for signature in [ship.sign(b"other words"), borrowed, cut_short, keys(&provisioned(), "depot").sign(b"words")]
        {
            assert_eq!(depot.signer(b"words", &signature), None);
        }
    }
}
