//! The authority's order to give an administrator a new password, for when nobody can sign in to do that.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};

use crate::authority::{AUTHORITY_FILE, Authority};
use crate::{CellFolder, PasswordHash, Secret, SettingsError, files};

/// No cell's name starts with `_`, so this cannot clash with a cell's folder.
const FILE: &str = "_password-reset.toml";
/// The hash's salt is this and the nanosecond of the order. A random password needs no random salt, and 0.6 rejects a file with a new field.
const DATED_SALT: &[u8; 8] = b"ordered ";

/// It takes effect once, from a core cell's folder.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PasswordReset {
    /// The user, who gets all rights.
    pub user: String,
    /// Of [`Self::signed_bytes`], by the authority's key.
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
    /// The user's only password from then on.
    pub password: PasswordHash,
}

impl PasswordReset {
    /// Writes one into the folder that `provision` wrote. Returns its path and the new password.
    pub fn write(user: &str, out: &Path) -> Result<(PathBuf, Secret), SettingsError> {
        let random: [u8; 16] = generate(&SystemRandom::new()).expect("the system has a random source").expose();
        let (password, path) = (hex::encode(random), out.join(FILE));
        let ordered_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let salt = [*DATED_SALT, ordered_ns.to_be_bytes()].concat().try_into().expect("it has two halves");
        let hash = PasswordHash::salted(password.as_bytes(), salt);
        let mut reset = Self { user: user.into(), signature: Vec::new(), password: hash };
        reset.signature = Authority::load(&out.join(AUTHORITY_FILE))?.sign(&reset.signed_bytes())?;
        files::write_toml(&path, "Put this file into a core cell's folder, and send the cell SIGHUP.", &reset)?;
        Ok((path, password.into()))
    }

    /// The one in a cell's folder, if there is one.
    pub fn find(folder: &CellFolder) -> Result<Option<Self>, SettingsError> {
        let path = folder.path().join(FILE);
        path.exists().then(|| files::read_toml(&path)).transpose()
    }

    /// Deletes it from a cell's folder, unless another has taken its place.
    pub fn remove(&self, folder: &CellFolder) -> Result<(), SettingsError> {
        if Self::find(folder)?.is_none_or(|found| found.signature != self.signature) {
            return Ok(());
        }
        let path = folder.path().join(FILE);
        let removed = std::fs::remove_file(&path).and_then(|()| cellmesh_durable::sync(folder.path()));
        removed.map_err(SettingsError::io("delete", &path))
    }

    /// When it was written, in Unix milliseconds. Releases before 0.7 did not say.
    pub fn ordered_ms(&self) -> Option<u64> {
        Some(u64::from_be_bytes(self.password.salt.strip_prefix(DATED_SALT)?.try_into().ok()?) / 1_000_000)
    }

    /// What the signature covers.
    pub fn signed_bytes(&self) -> Vec<u8> {
        [b"cellmesh password reset 1 ", &self.password.to_bytes()[..], self.user.as_bytes()].concat()
    }
}
