//! The authority's order to give an administrator a new password, for when nobody can sign in to do that.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};

use crate::authority::{AUTHORITY_FILE, Authority};
use crate::{CellFolder, PasswordHash, Secret, SettingsError, files};

/// No cell's name starts with `_`, so this cannot clash with a cell's folder.
const FILE: &str = "_password-reset.toml";

/// It takes effect once, from a core cell's folder.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PasswordReset {
    /// The user, who gets all rights.
    pub user: String,
    /// When it was written, in Unix milliseconds. Releases before 0.7 did not say.
    pub ordered_ms: Option<u64>,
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
        let ordered_ms = UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64);
        let mut reset = Self {
            user: user.into(),
            ordered_ms,
            signature: Vec::new(),
            password: PasswordHash::new(password.as_bytes()),
        };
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

    /// What the signature covers.
    pub fn signed_bytes(&self) -> Vec<u8> {
        let form = self.ordered_ms.map_or_else(|| "1".to_owned(), |ordered_ms| format!("2 {ordered_ms}"));
        [format!("cellmesh password reset {form} ").as_bytes(), &self.password.to_bytes()[..], self.user.as_bytes()]
            .concat()
    }
}
