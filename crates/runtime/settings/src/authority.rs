//! The cluster's certificate authority. Its key stays where `provision` runs and is in no cell's folder.

use std::path::Path;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::CellSpec;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    SanType, SigningKey, date_time_ymd,
};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::{CellEntry, Credentials, Identity, SERVER_NAME, Secret, SettingsError, UserEntry, files};

/// No cell's name starts with `_`, so this cannot clash with a cell's folder.
pub(crate) const AUTHORITY_FILE: &str = "_authority.toml";
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Authority {
    format: u32,
    /// The cells of the first `provision`. They form the cluster; later cells join it.
    pub(crate) founders: Vec<CellId>,
    certificate: String,
    key: Secret,
}

impl Authority {
    pub(crate) fn generate(founders: Vec<CellId>) -> Result<Self, SettingsError> {
        let key = new_key()?;
        let certificate = authority_params().self_signed(&key)?.pem();
        Ok(Self { format: FORMAT, founders, certificate, key: key.serialize_pem().into() })
    }

    pub(crate) fn load(path: &Path) -> Result<Self, SettingsError> {
        let authority: Self = files::read_toml(path)?;
        files::check_format(path, authority.format, FORMAT)?;
        Ok(authority)
    }

    pub(crate) fn save(&self, path: &Path) -> Result<(), SettingsError> {
        files::write_toml(path, "Whoever has this file can add cells. Keep it safe, and copy it to no cell.", self)
    }

    /// What a cell keeps to seal courier files: core cells share one key, from which each field cell's is derived.
    pub(crate) fn courier_key(&self, identity: &Identity) -> Vec<u8> {
        match identity.tier {
            Tier::Core => self.core_secret(),
            Tier::Field => derive_key(&self.core_secret(), identity.name.as_str()),
        }
    }

    /// What shows a core cell that a field cell was given these holds, and did not write them into its settings itself.
    pub(crate) fn permit(&self, cell: &CellEntry) -> Vec<u8> {
        if cell.holds.is_empty() {
            return Vec::new();
        }
        let holds: Vec<_> = cell.holds.iter().map(|what| what.parse().expect("the file was validated")).collect();
        derive_key(&self.core_secret(), &CellSpec::holds_text(&cell.name, &holds))
    }

    /// No cell has the key that it comes from, so it is of no help in guessing the password.
    pub(crate) fn salt(&self, user: &UserEntry) -> [u8; 16] {
        let of_user = derive_key(self.key.expose().as_bytes(), &format!("salt of {}", user.name));
        *derive_key(&of_user, user.password.expose()).first_chunk().expect("a key has 32 bytes")
    }

    fn core_secret(&self) -> Vec<u8> {
        derive_key(self.key.expose().as_bytes(), "courier")
    }

    pub(crate) fn sign(&self, bytes: &[u8]) -> Result<Vec<u8>, SettingsError> {
        Ok(KeyPair::from_pem(self.key.expose())?.sign(bytes)?)
    }

    /// Makes a new key for a cell, and signs it.
    pub(crate) fn issue(&self, identity: &Identity) -> Result<Credentials, SettingsError> {
        let mut params = timeless_params(identity.name.as_str());
        params.subject_alt_names = vec![SanType::DnsName(SERVER_NAME.try_into()?)];
        for uri in identity.to_uris() {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(self.key.expose())?);
        let key = new_key()?;
        let cell_pem = params.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        Ok(Credentials { authority_pem: self.certificate.clone(), cell_pem: cell_pem.into() })
    }
}

/// A key that reveals nothing of its parent or its siblings.
pub(crate) fn derive_key(parent: &[u8], name: &str) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, parent), name.as_bytes()).as_ref().to_vec()
}

/// P-256 has fast code where P-384 has not, and a home may have to shake hands with a thousand cells at once.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params() -> CertificateParams {
    let mut params = timeless_params("cellmesh authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// A certificate is valid at any date. A cell with a flat clock battery, or one that was dark through a renewal, must
/// still get back in; the map, not the calendar, shuts a cell out.
fn timeless_params(common_name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params.distinguished_name.push(DnType::CommonName, common_name);
    params
}
