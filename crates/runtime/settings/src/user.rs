//! Clients' accounts. A cell's folder holds only hashes of their passwords, because field cells get stolen.

use std::num::NonZeroU32;
use std::sync::OnceLock;

use ring::rand::{SystemRandom, generate};
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

use crate::Secret;

/// About 20 ms of a current core. A cell pays it for each guess until it has seen the right password.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

/// One `[[user]]` table of the cluster file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UserEntry {
    /// The name given to `AUTH`.
    pub name: String,
    /// The password given to `AUTH`.
    pub password: Secret,
    /// What the user may do, in the words of Redis' `ACL SETUSER`, such as `~{stock}* +@read`.
    pub rules: String,
}

impl UserEntry {
    /// The user that `AUTH` with only a password means.
    pub const DEFAULT_NAME: &str = "default";

    pub(crate) fn with_all_rights(password: Secret) -> Self {
        Self { name: Self::DEFAULT_NAME.into(), password, rules: "~* &* +@all".into() }
    }
}

/// A user as a cell knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// The name given to `AUTH`.
    pub name: String,
    /// What the user may do, in the words of Redis' `ACL SETUSER`.
    pub rules: String,
    /// Checks the password given to `AUTH`.
    pub password: PasswordHash,
}

impl From<&UserEntry> for User {
    fn from(entry: &UserEntry) -> Self {
        let password = PasswordHash::new(entry.password.expose().as_bytes());
        Self { name: entry.name.clone(), rules: entry.rules.clone(), password }
    }
}

/// A salted PBKDF2-HMAC-SHA256 hash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PasswordHash {
    iterations: NonZeroU32,
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    hash: [u8; digest::SHA256_OUTPUT_LEN],
    /// A fast hash of the password, kept in memory once a client has given it. Pools authenticate all the time.
    #[serde(skip)]
    known: OnceLock<Vec<u8>>,
}

impl PasswordHash {
    /// Hashes a password with a fresh salt.
    pub fn new(password: &[u8]) -> Self {
        let salt: [u8; 16] = generate(&SystemRandom::new()).expect("the system has a random source").expose();
        let mut hash = [0; digest::SHA256_OUTPUT_LEN];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, &salt, password, &mut hash);
        Self { iterations: ITERATIONS, salt, hash, known: OnceLock::new() }
    }

    /// Whether this is the password. It takes about 20 ms until the right one has been seen.
    pub fn verify(&self, password: &[u8]) -> bool {
        self.verify_quickly(password).unwrap_or_else(|| {
            // HMAC pads its key with zeros, so the password with any of those after it has the same hash.
            let is_right = !password.ends_with(&[0])
                && pbkdf2::verify(pbkdf2::PBKDF2_HMAC_SHA256, self.iterations, &self.salt, password, &self.hash)
                    .is_ok();
            if is_right {
                self.known.get_or_init(|| hmac::sign(&self.key(), password).as_ref().to_vec());
            }
            is_right
        })
    }

    /// The same in a microsecond, once the right one has been seen.
    pub fn verify_quickly(&self, password: &[u8]) -> Option<bool> {
        Some(hmac::verify(&self.key(), password, self.known.get()?).is_ok())
    }

    fn key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.salt)
    }
}
