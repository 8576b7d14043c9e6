//! Users whose passwords are kept as they are, since hashing them would make a run slow.

use std::future::ready;
use std::sync::Arc;

use cellmesh_crdt::Blob;
use cellmesh_session::{FirstUser, Passwords, Pending, RulesError, Secret, Users, UsersSetup};
use xxhash_rust::xxh3::xxh3_64;

struct PlainPasswords;

impl Passwords for PlainPasswords {
    fn check(&self, _: &str, _: Option<&str>, hashes: Vec<Blob>, password: &[u8]) -> Pending<Option<Blob>> {
        Box::pin(ready(hashes.into_iter().find(|hash| **hash == *password)))
    }

    fn hash(&self, (Secret::Password(bytes) | Secret::Digest(bytes)): &Secret) -> Pending<Blob> {
        Box::pin(ready(bytes.clone()))
    }

    fn fits(&self, hash: &Blob, (Secret::Password(bytes) | Secret::Digest(bytes)): &Secret) -> Pending<bool> {
        Box::pin(ready(hash == bytes))
    }

    fn id(&self, hash: &Blob) -> String {
        format!("{:064x}", xxh3_64(hash))
    }
}

/// The users of a cell on the host with this secret, from each one's name, password and rules. With none it is open to all.
pub fn plain_users(plans: &[(&str, &str, &str)], host_secret: &[u8]) -> Result<Users, RulesError> {
    let first = plans.iter().map(|&(name, password, rules)| FirstUser {
        name: name.into(),
        rules: rules.into(),
        password: password.into(),
    });
    let (passwords, host_secret) = (Arc::new(PlainPasswords), host_secret.into());
    Users::new(UsersSetup { first: first.collect(), passwords, host_secret, is_exposed: false })
}
