//! Clients' accounts. A cell's folder holds only hashes of their passwords, because field cells get stolen.

use std::num::NonZeroU32;
use std::sync::OnceLock;

use ring::rand::{SystemRandom, generate};
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

use crate::Secret;
use crate::authority::Authority;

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

impl User {
    /// Every run of `provision` gives the same hash, or keeps an earlier release's, so that all cells' files are alike.
    pub(crate) fn new(entry: &UserEntry, authority: &Authority, earlier: &[Self]) -> Self {
        let password = entry.password.expose().as_bytes();
        let kept = earlier.iter().find(|user| user.name == entry.name && user.password.verify(password));
        let password =
            kept.map_or_else(|| PasswordHash::salted(password, authority.salt(entry)), |user| user.password.clone());
        Self { name: entry.name.clone(), rules: entry.rules.clone(), password }
    }
}

/// A salted PBKDF2-HMAC-SHA256 hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PasswordHash {
    iterations: NonZeroU32,
    #[serde(with = "hex")]
    pub(crate) salt: [u8; 16],
    #[serde(with = "hex")]
    hash: [u8; digest::SHA256_OUTPUT_LEN],
    /// Whether it is of the password's [digest](Self::digest_of), which is all that `ACL SETUSER` may be given.
    #[serde(skip)]
    is_of_digest: bool,
    /// A fast hash of the password, kept in memory once a client has given it. Pools authenticate all the time.
    #[serde(skip)]
    known: OnceLock<Vec<u8>>,
}

impl PartialEq for PasswordHash {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl PasswordHash {
    /// Hashes a password with a fresh salt.
    pub fn new(password: &[u8]) -> Self {
        Self::salted(password, generate(&SystemRandom::new()).expect("the system has a random source").expose())
    }

    pub(crate) fn salted(password: &[u8], salt: [u8; 16]) -> Self {
        let mut hash = [0; digest::SHA256_OUTPUT_LEN];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, &salt, password, &mut hash);
        Self { iterations: ITERATIONS, salt, hash, is_of_digest: false, known: OnceLock::new() }
    }

    /// Hashes the password that has this digest.
    pub fn from_digest(digits: &[u8]) -> Self {
        Self { is_of_digest: true, ..Self::new(digits) }
    }

    /// For its own password: a hash with the same id, which that password's digest can be checked against.
    #[must_use]
    pub fn by_digest(&self, password: &[u8]) -> Self {
        Self { is_of_digest: true, ..Self::salted(Self::digest_of(password).as_bytes(), self.salt) }
    }

    /// The hex digits of a password's SHA-256, as Redis writes them.
    pub fn digest_of(password: &[u8]) -> String {
        hex::encode(digest::digest(&digest::SHA256, password))
    }

    /// Names it, and tells nothing of the password.
    pub fn id(&self) -> String {
        Self::digest_of(&self.salt)
    }

    /// As the cluster's settings keep it.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&[self.is_of_digest.into()][..], &self.iterations.get().to_le_bytes(), &self.salt, &self.hash].concat()
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (kind, rest) = bytes.split_first().filter(|(kind, _)| **kind <= 1)?;
        let (iterations, rest) = rest.split_first_chunk()?;
        let (salt, hash) = rest.split_first_chunk()?;
        let (iterations, hash) = (NonZeroU32::new(u32::from_le_bytes(*iterations))?, hash.try_into().ok()?);
        Some(Self { iterations, salt: *salt, hash, is_of_digest: *kind == 1, known: OnceLock::new() })
    }

    /// Whether it is known to be of the password with this digest. It takes about 20 ms.
    pub fn verify_digest(&self, digits: &[u8]) -> bool {
        self.is_of_digest && self.is_of(digits)
    }

    fn is_of(&self, bytes: &[u8]) -> bool {
        // HMAC pads its key with zeros, so the password with any of those after it has the same hash.
        !bytes.ends_with(&[0])
            && pbkdf2::verify(pbkdf2::PBKDF2_HMAC_SHA256, self.iterations, &self.salt, bytes, &self.hash).is_ok()
    }

    /// Whether this is the password. It takes about 20 ms until the right one has been seen.
    pub fn verify(&self, password: &[u8]) -> bool {
        self.verify_quickly(password).unwrap_or_else(|| {
            let is_right =
                if self.is_of_digest { self.is_of(Self::digest_of(password).as_bytes()) } else { self.is_of(password) };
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
