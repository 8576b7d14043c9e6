//! The authority's order to give an administrator a new password, for when nobody can sign in to do that.

use std::path::{Path, PathBuf};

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
        let mut reset =
            Self { user: user.into(), signature: Vec::new(), password: PasswordHash::new(password.as_bytes()) };
        reset.signature = Authority::load(&out.join(AUTHORITY_FILE))?.sign(&reset.signed_bytes())?;
        files::write_toml(&path, "Put this file into a core cell's folder, and send the cell SIGHUP.", &reset)?;
        Ok((path, password.into()))
    }

    /// The one in a cell's folder, if there is one.
    pub fn find(folder: &CellFolder) -> Result<Option<Self>, SettingsError> {
        let path = folder.path().join(FILE);
        path.exists().then(|| files::read_toml(&path)).transpose()
    }

    /// What the signature covers.
    pub fn signed_bytes(&self) -> Vec<u8> {
        [b"cellmesh password reset 1 ", &self.password.to_bytes()[..], self.user.as_bytes()].concat()
    }
}
